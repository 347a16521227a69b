//! Honest and hostile zips. Another library writes them.

use std::io::{Cursor, Write};

use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_zip::{Directory, Found, ZipError, ensure_no_bomb};
use zip::{CompressionMethod, ZipWriter, write::SimpleFileOptions};

const RECORD: &[u8] = b"PK\x01\x02";
const END: &[u8] = b"PK\x05\x06";

/// Each file holds its name many times. Every second one is stored, and every third is zip64.
fn zip_of(names: &[&str]) -> Vec<u8> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for (index, name) in names.iter().enumerate() {
        let method = [CompressionMethod::Deflated, CompressionMethod::Stored][index % 2];
        let options = SimpleFileOptions::default().compression_method(method);
        zip.start_file(*name, options.large_file(index % 3 == 2)).unwrap();
        if !name.ends_with('/') {
            zip.write_all(name.repeat(50).as_bytes()).unwrap();
        }
    }
    zip.finish().unwrap().into_inner()
}

/// As a reader does: from the end, and only as far back as it is told.
fn directory(zip: &[u8]) -> Result<Directory, ZipError> {
    let mut start = zip.len().saturating_sub(1024);
    for _ in 0..5 {
        match Directory::from_tail(&zip[start..], zip.len() as u64)? {
            Found::Directory(found) => {
                let outside = found.outside().map(|it| &zip[it.start as usize..it.end as usize]);
                return found.check(outside);
            }
            Found::Needs(offset) => start = offset as usize,
        }
    }
    panic!("it keeps asking for more");
}

fn unpack(zip: &[u8], path: &str) -> Result<Vec<u8>, ZipError> {
    let directory = directory(zip)?;
    let member = directory.file(path).unwrap();
    member.unpack(&zip[member.extent().start as usize..member.extent().end as usize])
}

fn paths(zip: &[u8]) -> Vec<String> {
    let mark = |(path, file): (&str, Option<_>)| format!("{path}{}", file.map_or("/", |_| ""));
    directory(zip).unwrap().walk("").map(mark).collect()
}

/// Writes `bytes` at `offset` from the last `mark`.
fn patched(mut zip: Vec<u8>, mark: &[u8], offset: usize, bytes: &[u8]) -> Vec<u8> {
    let at = zip.windows(mark.len()).rposition(|it| it == mark).unwrap() + offset;
    zip[at..][..bytes.len()].copy_from_slice(bytes);
    zip
}

#[test]
fn a_zip_is_a_tree_whether_or_not_it_lists_its_folders() {
    let zip = zip_of(&["a.txt", "a/b/c", "./a/b/d", "a b", "a\\e", "empty/", "/", "a/", "a/bb/f"]);
    let all = ["a/", "a/b/", "a/b/c", "a/b/d", "a/bb/", "a/bb/f", "a/e", "a b", "a.txt", "empty/"];
    assert_eq!(paths(&zip), all);
    let tree = directory(&zip).unwrap();
    let children =
        |path| Vec::from_iter(tree.children(path).map(|it| (it.name, it.file.is_some())));
    assert_eq!(children(""), [("a", false), ("a b", true), ("a.txt", true), ("empty", false)]);
    assert_eq!(children("a"), [("b", false), ("bb", false), ("e", true)]);
    assert_eq!(Vec::from_iter(tree.walk("a/b").map(|it| it.0)), ["a/b/c", "a/b/d"]);
    assert!(tree.has_folder("a/b") && tree.has_folder("empty") && !tree.has_folder("a.txt"));
    for (path, name) in [("a.txt", "a.txt"), ("a/b/c", "a/b/c"), ("a/b/d", "./a/b/d")] {
        assert_eq!(unpack(&zip, path).unwrap(), name.repeat(50).as_bytes());
    }
    assert!(paths(&zip_of(&[])).is_empty());
}

#[test]
fn a_program_before_it_a_comment_after_it_and_zip64_change_nothing() {
    let commented = patched(zip_of(&["a", "b"]), END, 20, &60_000u16.to_le_bytes());
    let zip = [vec![7; 100_000], commented, vec![b' '; 60_000]].concat();
    assert_eq!(unpack(&zip, "b").unwrap(), [b'b'; 50]);

    let mut many = ZipWriter::new(Cursor::new(Vec::new()));
    let stored = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
    (0..70_000).for_each(|number| many.start_file(number.to_string(), stored).unwrap());
    let many = many.finish().unwrap().into_inner();
    assert_eq!(directory(&many).unwrap().files().count(), 70_000);
}

#[test]
fn a_cut_or_joined_zip_never_opens_as_another() {
    for (inner, cause) in [(zip_of(&["a", "b"]), ZipError::Cut), (zip_of(&[]), ZipError::Damaged)] {
        let mut outer = ZipWriter::new(Cursor::new(Vec::new()));
        let stored = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
        outer.start_file("inner.docx", stored).unwrap();
        outer.write_all(&inner).unwrap();
        let outer = outer.finish().unwrap().into_inner();
        for program in [&b""[..], b"MZ PK\x03\x04 is the mark that this program looks for"] {
            let whole = [program, &outer].concat();
            assert_eq!(paths(&whole), ["inner.docx"]);
            for cut in (0..whole.len()).map(|length| &whole[..length]) {
                let refusal = directory(cut).unwrap_err();
                assert!(matches!(refusal, ZipError::Cut | ZipError::NotAZip | ZipError::Damaged));
                assert_eq!(Directory::read(&cut, cut.len() as u64).unwrap_err(), refusal);
            }
            assert_eq!(directory(&whole[..whole.len() - 30]).unwrap_err(), cause);
        }
    }
    let (first, second) = (zip_of(&["a"]), zip_of(&["other"]));
    assert_eq!(directory(&first.repeat(2)).unwrap_err(), ZipError::Damaged);
    for second in [&second[..], &second[..40]] {
        assert_eq!(directory(&[&first, second].concat()).unwrap_err(), ZipError::Cut);
    }
}

#[test]
fn an_entry_with_content_is_never_a_folder() {
    // The first is 表 in Shift JIS.
    for (name, path) in [(b"\x95\\", "ò_"), (b"a/", "a_")] {
        let zip = patched(zip_of(&["xx"]), b"xx", 0, name);
        assert_eq!(unpack(&zip, path).unwrap(), [b'x'; 100]);
    }
    let empty = patched(patched(zip_of(&["xx"]), b"xx", 0, b"\x95\\"), RECORD, 16, &[0; 12]);
    assert_eq!(paths(&empty), ["ò_"]);
    assert_eq!(paths(&patched(empty, RECORD, 38, &[0x10, 0, 0, 0])), ["ò/"]);
}

#[test]
fn names_are_utf_8_or_else_code_page_437() {
    assert_eq!(paths(&patched(zip_of(&["Доклад"]), RECORD, 8, &[0, 0])), ["Доклад"]);
    assert_eq!(paths(&patched(zip_of(&["Grxxe"]), b"Grxxe", 2, b"\x81\xe1")), ["Grüße"]);

    // The end of the name becomes an extra field, which has the name in UTF-8.
    let with_field = |checksum: u32| {
        let field = [b"\x9fup\x07\0\x01", &checksum.to_le_bytes()[..], "Я".as_bytes()].concat();
        let zip = patched(zip_of(&["twelve bytes"]), RECORD, 28, &[1, 0, 11, 0]);
        paths(&patched(zip, RECORD, 46, &field))
    };
    assert_eq!(with_field(rawzip::crc32(b"\x9f")), ["Я"]);
    assert_eq!(with_field(0), ["ƒ"]);
}

#[test]
fn a_hostile_directory_is_refused_whole() {
    let long = "a/".repeat(1025) + "a";
    for name in ["../x", "a/../../x", "..\\x", "/etc/x", "\\x", "C:\\x", "a\0b", ".", &long] {
        assert!(matches!(directory(&zip_of(&["good", name])), Err(ZipError::BadName(_))), "{name}");
    }
    for names in [["a", "./a"], ["a", "a/"], ["a", "a/b/c"], ["a\\b", "a/b"]] {
        assert!(matches!(directory(&zip_of(&names)), Err(ZipError::Duplicate(_))), "{names:?}");
    }
    let refusal = |mark, offset, bytes| {
        directory(&patched(zip_of(&["a", "b"]), mark, offset, bytes)).unwrap_err()
    };
    assert_eq!(refusal(RECORD, 42, &[0; 4]), ZipError::Overlap);
    assert_eq!(refusal(RECORD, 20, &[0xfe; 4]), ZipError::Damaged);
    assert_eq!(refusal(END, 8, &[1, 0, 1, 0]), ZipError::FalseCount { said: 1, found: 2 });
    assert_eq!(refusal(END, 8, &[0, 9, 0, 9]), ZipError::FalseCount { said: 2304, found: 2 });
    assert_eq!(refusal(END, 0, b"none"), ZipError::NotAZip);

    let deep = Vec::from_iter((0..501).map(|top| format!("{top}/{}", "a/".repeat(1000))));
    let deep = zip_of(&Vec::from_iter(deep.iter().map(String::as_str)));
    assert_eq!(directory(&deep).unwrap_err(), ZipError::TooLarge);
    // The same end, as that of a zip of a terabyte.
    let end = patched([vec![0; 1024], zip_of(&["a"])].concat(), END, 12, &[0xfe; 4]);
    assert_eq!(Directory::from_tail(&end, 1 << 40).err(), Some(ZipError::TooLarge));
}

#[test]
fn a_member_that_cannot_be_given_says_why_and_the_others_open() {
    let refusal = |offset, bytes: &[u8]| {
        let zip = patched(zip_of(&["a", "b", "c", "d", "last"]), RECORD, offset, bytes);
        assert!(unpack(&zip, "a").is_ok());
        unpack(&zip, "last").unwrap_err()
    };
    assert_eq!(refusal(8, &[1]), ZipError::Encrypted("last".into()));
    assert_eq!(refusal(10, &[98]), ZipError::Method("last".into(), "98 (PPMD)".into()));
    assert!(matches!(refusal(24, &[0xfe; 4]), ZipError::Bomb { .. }));
    // Its checksum, and sizes that are too small and too large.
    for (offset, bytes) in [(16, &[1, 2, 3][..]), (24, &[0]), (24, &[199]), (24, &[201])] {
        assert_eq!(refusal(offset, bytes), ZipError::Mismatch("last".into()));
    }
    // It goes on past the bytes that its size and checksum cover.
    let zip = patched(zip_of(&["a"]), RECORD, 16, &rawzip::crc32(b"a").to_le_bytes());
    assert_eq!(unpack(&patched(zip, RECORD, 24, &[1]), "a"), Err(ZipError::Mismatch("a".into())));
}

#[test]
fn members_that_pass_one_by_one_can_be_a_bomb_together() {
    let zip = directory(&patched(zip_of(&["a"]), RECORD, 24, &[0, 0, 0, 3])).unwrap();
    let member = zip.file("a").unwrap();
    assert!(ensure_no_bomb([member]).is_ok() && ensure_no_bomb([member, member]).is_err());
}

/// `ZIP_SEEDS=1000000` runs it for longer.
#[test]
fn a_damaged_zip_gives_an_error_or_right_bytes_under_sound_names() {
    let names = ["a/b", "a/c.txt", "Доклад", "d/", "e"];
    let honest = zip_of(&names);
    let (mut given, mut refused) = (0, 0);
    for seed in 0..std::env::var("ZIP_SEEDS").map_or(5000, |count| count.parse().unwrap()) {
        let (mut random, mut zip) = (StdRng::seed_from_u64(seed), honest.clone());
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(0..zip.len());
            let part = at..zip.len().min(at + (1 << random.random_range(0..4)));
            match random.random_range(0..6) {
                0 => zip[part].fill(0xff),
                1 => zip[part].fill(b"\0./\\"[random.random_range(0..4)]),
                2 => drop(zip.drain(part)),
                3 => zip.extend_from_within(at..),
                _ => random.fill(&mut zip[part]),
            }
        }
        let Ok(directory) = directory(&zip) else {
            refused += 1;
            continue;
        };
        for (path, file) in directory.walk("") {
            assert!(path.split('/').all(|it| !matches!(it, "" | "." | "..")), "seed {seed}");
            let Some(Ok(bytes)) = file.map(|_| unpack(&zip, path)) else { continue };
            let is_right = names.iter().any(|name| name.repeat(50).as_bytes() == bytes);
            assert!(is_right || bytes.is_empty(), "seed {seed}");
            given += 1;
        }
    }
    assert!(given > 1000 && refused > 1000, "{given} given and {refused} refused");
}

#[test]
fn b5325_an_unpacker_takes_nothing_of_what_follows_its_member() {
    let zip = zip_of(&["deflated", "stored", "last"]);
    let directory = directory(&zip).unwrap();
    for name in ["deflated", "stored"] {
        let member = directory.file(name).unwrap();
        let header = member.header_range();
        let header = &zip[header.start as usize..header.end as usize];
        let mut unpacker = shelf_zip::Unpacker::new(member, header).unwrap();
        let rest = &zip[unpacker.packed().start as usize..];
        assert_eq!(unpacker.unpack(rest, 1 << 20).unwrap(), name.repeat(50).as_bytes());
    }
}
