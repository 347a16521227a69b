//! Hostile, damaged and unreadable files.

use std::io::{self, Cursor, Read, Seek, SeekFrom};

use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_inspect::{Reason::*, inspect};

use crate::{assert_holds, build::*, documents, join, media, report};

#[test]
fn files_are_opened_eight_deep() {
    let nest = |depth| (0..depth).fold(photo(), |inner, _| zip(&[("a", &inner)]));
    assert_holds(&nest(8), &[POSITION], &[]);
    assert_holds(&nest(9), &[], &[(&["a"; 9].join(" > "), TooDeep)]);
}

#[test]
fn deep_structures_stop_before_the_stack_does() {
    let deep =
        |wrap: &dyn Fn(&[u8]) -> Vec<u8>| (0..3000).fold(Vec::new(), |inner, _| wrap(&inner));
    let multipart =
        (0..3000).map(|n| format!("From: a\nContent-Type: multipart/a; boundary={n}\n\n--{n}\n"));
    for file in [
        deep(&|inner| boxed(b"moov", inner)),
        deep(&|inner| chunk(b"RIFF", &join![b"WAVE", inner])),
        mp3(&deep(&|inner| id3_frame(b"CHAP", &join![[0; 17], inner]))),
        ole(&[("PowerPoint Document", &deep(&|inner| join![le(15), counted(inner)]))]),
        pdf("[".repeat(500) + &"]".repeat(500)),
        "<svg>".repeat(100_000).into(),
        r"{\rtf".repeat(100_000).into(),
        "From: a\nContent-Type: message/rfc822\n\n".repeat(10_000).into(),
        multipart.collect::<String>().into(),
    ] {
        let report = report(&file);
        assert!(report.unread.iter().any(|part| part.reason == TooDeep), "{report:?}");
    }
    // The PDF library gives up on deeper ones by itself.
    assert_holds(&pdf("[".repeat(100_000)), &[], &[("", Damaged)]);
}

#[test]
fn bombs_stop_at_the_limits_and_keep_what_was_found() {
    let spaces = vec![b' '; 60 << 20];
    assert_holds(&docx("a.xml", &spaces), &["last handled by: Clerk"], &[("", TooLarge)]);
    let stream = pdf_stream("/Filter[/FlateDecode/FlateDecode]", &zlib(&zlib(&spaces)));
    assert_holds(&pdf(join![b"<</Author(Ann)>>", stream]), &["author: Ann"], &[("", TooLarge)]);
    // Enough noise pays for the work, but the member is past the limit on memory.
    let noise = png(&[(b"IDAT", &vec![1; 2 << 20])]);
    let archive = tar("a.gz", &gzip(&join![photo(), spaces]));
    let file = join![noise, archive];
    assert_holds(&file, &[POSITION], &[("data after the picture > a.gz", TooLarge)]);
}

#[test]
fn directories_that_point_to_each_other_are_read_once() {
    assert_holds(&tiff(&[(0x8769, 4, &le(8)), (0x13b, 2, b"Ann\0")]), &["author: Ann"], &[]);
}

#[test]
fn a_flood_of_one_kind_is_admitted_and_hides_no_other() {
    let addresses: String = (0..2000).map(|number| format!("ab{number}@example.org ")).collect();
    let file = docx("a.xml", format!("<a>{addresses}<b author='Ann'/></a>").as_bytes());
    assert_holds(&file, &["comment or change by: Ann"], &[("mail address", TooMany)]);
}

/// A file with one bad byte.
struct Failing(Cursor<Vec<u8>>, u64);

impl Read for Failing {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.0.position() == self.1 {
            return Err(io::Error::other("bad sector"));
        }
        let room = self.1.checked_sub(self.0.position()).unwrap_or(u64::MAX);
        self.0.by_ref().take(room).read(buffer)
    }
}

impl Seek for Failing {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.0.seek(to)
    }
}

#[test]
fn a_failed_read_is_an_error_and_not_damage() {
    let file = jpeg(&segment(0xfe, &[b'a'; 9000]));
    for offset in [0, 500, 5000] {
        let error = inspect(Failing(Cursor::new(file.clone()), offset)).unwrap_err();
        assert_eq!(error.to_string(), "bad sector");
    }
}

/// A panic would leave the rest of the file unread. `ROUNDS` in the environment makes the run longer.
#[test]
fn damaged_files_give_printable_reports() {
    let rounds = std::env::var("ROUNDS").map_or(500, |rounds| rounds.parse().unwrap());
    let mut rng = StdRng::seed_from_u64(1);
    for (sample, _) in media::samples().into_iter().chain(documents::samples()) {
        for _ in 0..rounds {
            let mut file = sample.clone();
            for _ in 0..rng.random_range(1..6) {
                let byte = [0, 1, 27, 255, rng.random()][rng.random_range(0..5)];
                let (at, len) =
                    (rng.random_range(0..sample.len()), [1, 1, 4, 8][rng.random_range(0..4)]);
                file[at..sample.len().min(at + len)].fill(byte);
            }
            file.truncate(rng.random_range(0..sample.len() * 4));
            let report = report(&file);
            let details = report.details.iter().flat_map(|detail| [&detail.value, &detail.part]);
            let mut texts = details.chain(report.unread.iter().map(|unread| &unread.part));
            assert!(texts.all(|text| !text.contains(char::is_control)), "{report:?}");
        }
    }
}
