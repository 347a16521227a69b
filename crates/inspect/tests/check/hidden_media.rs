//! B5031. Picture and sound that players leave out: what the check says, and what a copy keeps.

use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_inspect::{Coverage, Kind, clean::Refusal};

use crate::{
    build::*,
    cleaning::{clean, find},
    join, report,
};

/// Each track has so many samples of a second, in one chunk. Every fourth frame is a key frame.
const SAMPLES: usize = 12;
const SAMPLE_BYTES: usize = 9;

#[derive(Clone, Copy)]
struct Track<'a> {
    kind: &'a [u8; 4],
    is_on: bool,
    volume: u8,
    /// Where each part starts, and how long it is.
    edits: &'a [(usize, usize)],
    /// Whether its key frames are numbered on from the frames before them.
    is_open: bool,
    /// The milliseconds before its first part.
    pause: usize,
    /// Further boxes of its description.
    settings: &'a [u8],
}

const PICTURE: Track = Track {
    kind: b"vide",
    is_on: true,
    volume: 1,
    edits: &[],
    is_open: false,
    pause: 0,
    settings: &[],
};
const SOUND: Track = Track { kind: b"soun", ..PICTURE };

fn numbers(id: &[u8; 4], numbers: &[usize]) -> Vec<u8> {
    boxed(id, &Vec::from_iter(numbers.iter().copied().flat_map(be)))
}

fn mark(track: usize, sample: usize) -> Vec<u8> {
    format!("<{track}{sample:x}>").into()
}

fn trak(at: usize, track: &Track) -> Vec<u8> {
    let entry = match track.kind {
        b"soun" => boxed(b"Opus", &join![[0; 28], track.settings]),
        _ => boxed(
            b"avc1",
            &join![[0; 78], boxed(b"avcC", b"\x01\x64\0\x1f\xff\xe0\0"), track.settings],
        ),
    };
    let tables = join![
        boxed(b"stsd", &join![be(0), be(1), entry]),
        numbers(b"stts", &[0, 1, SAMPLES, 10]),
        if track.kind == b"soun" { vec![] } else { numbers(b"stss", &[0, 3, 1, 5, 9]) },
        numbers(b"stsc", &[0, 1, 1, SAMPLES, 1]),
        numbers(b"stsz", &[&[0, 0, SAMPLES][..], &[SAMPLE_BYTES; SAMPLES]].concat()),
        numbers(b"stco", &[0, 1, 24 + at * SAMPLES * SAMPLE_BYTES]),
    ];
    let media = join![
        numbers(b"mdhd", &[0, 0, 0, 10, 10 * SAMPLES, 0]),
        boxed(b"hdlr", &join![[0; 8], track.kind, [0; 13]]),
        boxed(b"minf", &boxed(b"stbl", &tables)),
    ];
    let edits = track.edits.iter().flat_map(|(start, len)| [1000 * len, 10 * start, 1 << 16]);
    let pause = (track.pause > 0).then_some([track.pause, u32::MAX as usize, 1 << 16]);
    let start = [0, track.edits.len() + pause.iter().len()].into_iter();
    let edits = Vec::from_iter(start.chain(pause.into_iter().flatten()).chain(edits));
    let volume = usize::from(track.volume) << 24;
    let header = numbers(b"tkhd", &[track.is_on.into(), 0, 0, at + 1, 0, 0, 0, 0, 0, volume]);
    boxed(
        b"trak",
        &join![header, boxed(b"edts", &numbers(b"elst", &edits)), boxed(b"mdia", &media)],
    )
}

fn film(tracks: &[Track]) -> Vec<u8> {
    let (mut media, mut header) = (Vec::new(), numbers(b"mvhd", &[0, 0, 0, 1000, 0]));
    for (at, track) in tracks.iter().enumerate() {
        for sample in 0..SAMPLES {
            let is_fresh = sample % 4 == 0 && !track.is_open;
            media.extend(join![be(5), [if is_fresh { 0x65 } else { 0x41 }], mark(at, sample)]);
        }
        header.extend(trak(at, track));
    }
    join![boxed(b"ftyp", b"isom\0\0\0\0"), boxed(b"mdat", &media), boxed(b"moov", &header)]
}

#[track_caller]
fn hidden_in(file: &[u8]) -> Vec<String> {
    let report = report(file);
    assert_eq!(report.coverage(), Coverage::Checked);
    let hidden = report.details.into_iter().filter(|it| it.kind == Kind::HiddenMedia);
    hidden.map(|it| it.value).collect()
}

fn samples_in(file: &[u8], track: usize) -> Vec<usize> {
    (0..SAMPLES).filter(|it| find(file, &mark(track, *it)).is_some()).collect()
}

#[test]
fn a_film_that_plays_whole_has_nothing_hidden() {
    let file = film(&[Track { edits: &[(0, SAMPLES)], ..PICTURE }, SOUND]);
    assert!(hidden_in(&file).is_empty());
    let copy = clean(&file).unwrap();
    assert_eq!([0, 1].map(|track| samples_in(&copy, track).len()), [SAMPLES; 2]);
}

#[test]
fn a_track_that_is_never_played_is_reported_and_not_copied() {
    let never = [
        (Track { is_on: false, ..SOUND }, "track 2, of sound, is switched off"),
        (Track { volume: 0, ..SOUND }, "track 2, of sound, is turned down to nothing"),
        (Track { kind: b"auxv", ..PICTURE }, "track 2, of picture, is switched off"),
    ];
    for (track, words) in never {
        let file = film(&[PICTURE, track, SOUND]);
        assert_eq!(hidden_in(&file), [words]);
        let copy = clean(&file).unwrap();
        assert_eq!([0, 1, 2].map(|track| samples_in(&copy, track).len()), [SAMPLES, 0, SAMPLES]);
        assert!(hidden_in(&copy).is_empty());
    }
    let copy = clean(&film(&[PICTURE, Track { edits: &[(50, 5)], ..SOUND }])).unwrap();
    assert!(samples_in(&copy, 1).is_empty());
    assert_eq!(clean(&film(&[Track { is_on: false, ..PICTURE }])), Err(Refusal::Layout));
}

#[test]
fn a_track_that_only_some_players_give_is_reported_in_the_copy_too() {
    let copy = clean(&film(&[SOUND, SOUND])).unwrap();
    let further = "track 2, of sound, is a further one, which most players leave out";
    assert_eq!(hidden_in(&copy), [further]);
}

#[test]
fn a_copy_keeps_of_trimmed_footage_only_what_decoding_needs() {
    let edits = &[(6, 4)];
    let file = film(&[Track { edits, ..PICTURE }, Track { edits, ..SOUND }]);
    let all = ["8.00 s of picture that was trimmed off", "8.00 s of sound that was trimmed off"];
    assert_eq!(hidden_in(&file), all);
    let copy = clean(&file).unwrap();
    assert_eq!(samples_in(&copy, 0), [4, 5, 6, 7, 8, 9]);
    assert_eq!(samples_in(&copy, 1), [5, 6, 7, 8, 9]);
    assert!(hidden_in(&copy).contains(&"2.00 s of picture that was trimmed off".into()));
    for table in [
        numbers(b"elst", &[0, 1, 4000, 20, 1 << 16]),
        numbers(b"stts", &[0, 1, 6, 10]),
        numbers(b"stss", &[0, 2, 1, 5]),
        numbers(b"stsc", &[0, 1, 1, 6, 1]),
        numbers(b"stco", &[0, 1, 24 + 4 * SAMPLE_BYTES]),
    ] {
        assert!(find(&copy, &table).is_some(), "{}", table.escape_ascii());
    }
    assert_eq!(clean(&copy).unwrap(), copy);
}

#[test]
fn a_cut_in_the_middle_goes_unless_the_next_key_frame_counts_on_it() {
    let track = Track { edits: &[(0, 2), (8, 2)], ..PICTURE };
    let copy = clean(&film(&[track])).unwrap();
    assert_eq!(samples_in(&copy, 0), [0, 1, 8, 9]);
    assert!(find(&copy, &numbers(b"elst", &[0, 2, 2000, 0, 1 << 16, 2000, 20, 1 << 16])).is_some());
    assert!(hidden_in(&copy).is_empty());
    let copy = clean(&film(&[Track { is_open: true, ..track }])).unwrap();
    assert_eq!(hidden_in(&copy), ["6.00 s of picture that was trimmed off"]);
}

/// B5035.
#[test]
fn a_clock_in_a_films_times_is_reported_and_not_copied() {
    let timed = |track, pause| Track { pause, edits: &[(0, SAMPLES)], ..track };
    let file = film(&[timed(PICTURE, 900_000_020), timed(SOUND, 900_000_000)]);
    assert!(report(&file).details.iter().any(|it| it.value.ends_with("from second 900000")));
    let copy = clean(&file).unwrap();
    assert!(report(&copy).details.is_empty());
    assert!(find(&copy, &join![b"elst", be(0), be(2), be(20), [0xff; 4]]).is_some());
}

/// B5035.
#[test]
fn a_copy_keeps_transparency_and_loses_the_name_in_a_layout_of_channels() {
    let alpha = boxed(b"auxi", b"\0\0\0\0urn:mpeg:mpegB:cicp:systems:auxiliary:alpha\0");
    let layout = boxed(b"esds", b"\x0dLavc59.37.100");
    let second = Track { kind: b"auxv", is_on: false, settings: &alpha, ..PICTURE };
    let file = film(&[PICTURE, second, Track { settings: &layout, ..SOUND }]);
    assert!(hidden_in(&file).is_empty());
    let copy = clean(&file).unwrap();
    assert!(samples_in(&copy, 1).len() == SAMPLES && find(&copy, &alpha).is_some());
    assert_eq!(find(&copy, b"Lavc"), None);
}

#[test]
fn b5448_the_time_of_day_is_a_clock_too_and_one_late_track_is_not() {
    let timed = |track, pause| Track { pause, edits: &[(0, SAMPLES)], ..track };
    let file = film(&[timed(PICTURE, 52_345_020), timed(SOUND, 52_345_000)]);
    assert!(report(&file).details.iter().any(|it| it.value.ends_with("from second 52345")));
    let copy = clean(&file).unwrap();
    assert!(report(&copy).details.is_empty());
    assert!(find(&copy, &join![b"elst", be(0), be(2), be(20), [0xff; 4]]).is_some());

    let edited = film(&[PICTURE, timed(SOUND, 300_000)]);
    assert!(report(&edited).details.is_empty());
    assert!(find(&clean(&edited).unwrap(), &join![be(300_000), [0xff; 4]]).is_some());
}

/// The advice to recode names them, since ffmpeg would also take a track that is not played (B5440).
#[test]
fn b5281_a_plan_names_the_tracks_that_are_played() {
    let (off, silenced) = (Track { is_on: false, ..PICTURE }, Track { volume: 0, ..SOUND });
    let file = film(&[off, silenced, SOUND, PICTURE, SOUND]);
    let plan = shelf_inspect::clean::plan(std::io::Cursor::new(file)).unwrap().unwrap();
    assert_eq!(plan.played_tracks, [4, 3]);
}

#[test]
fn damaged_edits_and_tables_never_panic() {
    let mut random = StdRng::seed_from_u64(31);
    let edits = &[(1, 2), (9, 2)];
    let whole = film(&[Track { edits, ..PICTURE }, Track { edits, ..SOUND }]);
    for _ in 0..20_000 {
        let mut file = whole.clone();
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(0..file.len());
            file[at] = [0, 1, 0x7f, 0xff, random.random()][random.random_range(0..5)];
        }
        report(&file);
        assert!(clean(&file).unwrap_or_default().len() <= file.len());
    }
}
