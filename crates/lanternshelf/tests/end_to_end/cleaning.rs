//! `clean`, with its confined worker and a real disk. The formats are tested in `shelf-inspect`.

use std::fs;

use aws_lc_rs::digest::{SHA256, digest};
use data_encoding::HEXLOWER;

use crate::support::{contents, program};

/// A JPEG with only what a picture needs.
pub const BARE: &[u8] = b"\xff\xd8\xff\xc0\0\x07frame\xff\xda\0\x02pixels\xff\xd9";

/// The same with a position.
pub fn photo() -> Vec<u8> {
    let xmp = b"http://ns.adobe.com/xap/1.0/\0<rdf:RDF><GPSPosition>51 N</GPSPosition></rdf:RDF>";
    [b"\xff\xd8\xff\xe1\0", &[xmp.len() as u8 + 2][..], xmp, &BARE[2..]].concat()
}

#[test]
fn a_photo_is_copied_without_its_position_and_nothing_is_replaced() {
    let root = tempfile::tempdir().unwrap();
    let original = root.path().join("IMG_20270109.jpg");
    let copy = root.path().join("copy.jpg");
    fs::write(&original, photo()).unwrap();
    let output = program("clean").flag("--output", &copy).arg(&original).output();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{said}");
    let hash = HEXLOWER.encode(digest(&SHA256, &photo()).as_ref());
    for part in [&hash, "Removed: GPS position", "can still identify the camera"] {
        assert!(said.contains(part), "{said}");
    }
    assert_eq!(fs::read(&copy).unwrap(), BARE);
    program("clean").flag("--output", &original).arg(&original).fails_with(&["already exists"]);
    assert_eq!(fs::read(&original).unwrap(), photo());
    assert_eq!(root.path().read_dir().unwrap().count(), 2);
}

#[test]
fn a_folder_gets_neutral_names_and_what_is_not_cleaned_is_left_out() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("camera");
    let out = root.path().join("out");
    fs::create_dir_all(folder.join("Ann's")).unwrap();
    fs::write(folder.join("Ann's/IMG_1.png"), photo()).unwrap();
    fs::write(folder.join("torn.jpg"), &BARE[..20]).unwrap();
    fs::write(folder.join("notes.txt"), "Ann").unwrap();
    fs::write(folder.join("empty.jpg"), "").unwrap();
    let before = contents(&folder);
    let clean = |output, path| program("clean").flag("--output", output).arg(path);

    clean(&out, folder.join("torn.jpg")).fails_with(&["torn.jpg is not cleaned", "damaged"]);
    clean(&out, folder.join("notes.txt")).fails_with(&["notes.txt is not cleaned", "not a JPEG"]);
    let inside = folder.join("out");
    clean(&inside, folder.clone()).fails_with(&["never changed"]);
    assert_eq!(root.path().read_dir().unwrap().count(), 1);

    let output = clean(&out, folder.clone()).output();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1));
    for part in [
        "torn.jpg: it is damaged",
        "notes.txt: it is not a JPEG",
        "empty.jpg: it",
        "only 1 of the 4",
    ] {
        assert!(said.contains(part), "{said}");
    }
    assert_eq!(out.read_dir().unwrap().count(), 1);
    assert_eq!(fs::read(out.join("photo-001.jpg")).unwrap(), BARE);
    assert_eq!(contents(&folder), before);
}

/// B5030.
#[test]
fn a_folders_copies_are_of_just_the_files_that_a_publish_takes() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("camera");
    let hidden =
        [".trashed-1-IMG_1.jpg", ".originals/IMG_2.jpg", "IMG_2.jpg~", "$RECYCLE.BIN/3.jpg"];
    for name in hidden.iter().chain(&["IMG_2.jpg", "faces/IMG_4.jpg"]) {
        fs::create_dir_all(folder.join(name).parent().unwrap()).unwrap();
        fs::write(folder.join(name), photo()).unwrap();
    }
    let cases = [("", 2), ("--exclude faces", 1), ("--hidden", 6), ("--hidden --exclude .*", 4)];
    for (number, (options, count)) in cases.into_iter().enumerate() {
        let out = root.path().join(number.to_string());
        let command = format!("clean {options}");
        let output = program(command.trim()).flag("--output", &out).arg(&folder).output();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{said}");
        assert_eq!(out.read_dir().unwrap().count(), count, "{options}");
        assert_eq!(said.contains("IMG_2.jpg~ (hidden)"), !options.contains("--hidden"), "{said}");
    }
}

/// The film is `ffmpeg -ss 3 -i six-black-frames.mp4 -c copy`, so it begins between key frames.
#[test]
fn b5281_a_film_that_would_keep_trimmed_frames_has_no_copy() {
    let root = tempfile::tempdir().unwrap();
    let film = root.path().join("film.mp4");
    fs::write(&film, include_bytes!("trimmed.mp4")).unwrap();
    let clean = program("clean").flag("--output", root.path().join("copy.mp4")).arg(&film);
    clean.fails_with(&["3.00 s of picture that was trimmed off", "ffmpeg -i FILE -map 0:i:1 -t"]);
    assert_eq!(root.path().read_dir().unwrap().count(), 1);
}
