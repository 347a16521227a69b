use std::io::{Cursor, Write};

use exif::{Field, In, Tag, Value};
use flate2::{Compression, write::ZlibEncoder};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

fn segment(marker: u8, body: &[u8]) -> Vec<u8> {
    [&[0xff, marker], &(body.len() as u16 + 2).to_be_bytes(), body].concat()
}

fn photograph() -> Vec<u8> {
    let text = |text: &str| Value::Ascii(vec![text.into()]);
    let angle = |degrees| Value::Rational(vec![(degrees, 1).into(), (30, 1).into(), (0, 1).into()]);
    let fields = [
        (Tag::Model, text("Cam\x1b[2J")),
        (Tag::GPSLatitude, angle(51)),
        (Tag::GPSLongitude, angle(3)),
        (Tag::GPSLongitudeRef, text("W")),
    ]
    .map(|(tag, value)| Field { tag, ifd_num: In::PRIMARY, value });
    let mut writer = exif::experimental::Writer::new();
    fields.iter().for_each(|field| writer.push_field(field));
    let mut tiff = Cursor::new(Vec::new());
    writer.write(&mut tiff, true).unwrap();
    let xmp = b"xmp\0<a><dc:creator><rdf:Seq><rdf:li>A &amp; B</rdf:li></rdf:Seq></dc:creator><b>x</b></a>";
    [
        b"\xff\xd8".to_vec(),
        segment(0xe1, &[b"Exif\0\0", &tiff.get_ref()[..]].concat()),
        segment(0xe1, xmp),
        segment(0xed, b"8BIM\x1c\x02\x5a\0\x04Oslo"),
        segment(0xda, b""),
    ]
    .concat()
}

fn boxed(kind: &[u8; 4], body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 8).to_be_bytes(), kind, body].concat()
}

fn movie() -> Vec<u8> {
    let keys = [vec![0; 8], boxed(b"mdta", b"com.apple.quicktime.model")].concat();
    let item = boxed(&[0, 0, 0, 1], &boxed(b"data", b"\0\0\0\x01\0\0\0\0Phone 9"));
    let meta = boxed(b"meta", &[boxed(b"keys", &keys), boxed(b"ilst", &item)].concat());
    let user_data = boxed(b"udta", &boxed(b"\xa9xyz", b"\0\x0b\x15\xc7+48.8+002.3"));
    [boxed(b"ftyp", b"isom"), boxed(b"mdat", &[7; 99]), boxed(b"moov", &[user_data, meta].concat())]
        .concat()
}

fn pdf(objects: &[u8]) -> Vec<u8> {
    let mut packed = ZlibEncoder::new(Vec::new(), Compression::fast());
    packed.write_all(objects).unwrap();
    [
        &b"%PDF-1.7\n1 0 obj <</Author (Zo\\353 \\(old\\)) /Producer 2 0 R>> endobj\n"[..],
        b"2 0 obj (Printer) endobj\n3 0 obj <</Type/ObjStm/Filter/FlateDecode>> stream\n",
        &packed.finish().unwrap(),
        b"\nendstream endobj",
    ]
    .concat()
}

fn archive(parts: &[(&str, &[u8])]) -> Vec<u8> {
    let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, bytes) in parts {
        zip.start_file(name, zip::write::SimpleFileOptions::default()).unwrap();
        zip.write_all(bytes).unwrap();
    }
    zip.finish().unwrap().into_inner()
}

fn document(text: &[u8]) -> Vec<u8> {
    archive(&[
        ("[Content_Types].xml", b"<Types/>"),
        ("word/document.xml", text),
        ("docProps/core.xml", b"<p><cp:lastModifiedBy>Clerk</cp:lastModifiedBy></p>"),
        ("word/media/image1.jpeg", &photograph()),
    ])
}

fn details(file: &[u8], coverage: Coverage) -> Vec<String> {
    let report = inspect(Cursor::new(file));
    assert_eq!(report.coverage, coverage);
    report.findings.into_iter().map(|finding| finding.detail).collect()
}

#[test]
fn each_format_gives_up_its_details() {
    assert_eq!(
        details(&photograph(), Coverage::Checked),
        ["GPS position: 51.50000, -3.50000", "city: Oslo", "author: A & B", r"model: Cam\u{1b}[2J"]
    );
    assert_eq!(
        details(&movie(), Coverage::Checked),
        ["GPS position: +48.8+002.3", "model: Phone 9"]
    );
    assert_eq!(
        details(&pdf(b"<</Author<FEFF674E>>> <</Type/Annot/T(Editor)>>"), Coverage::Checked),
        ["author: Zoë (old)", "author: 李", "comment by: Editor", "software: Printer"]
    );
    let found = details(&document(b"<w:ins w:author='Lawyer'/>"), Coverage::Checked);
    for detail in ["comment or change by: Lawyer", "last handled by: Clerk", "city: Oslo"] {
        assert!(found.contains(&detail.into()), "{found:?}");
    }
}

#[test]
fn other_formats_are_never_called_checked() {
    let heic = boxed(b"ftyp", b"heic");
    for file in
        [&b""[..], b"\x89PNG", b"\xd0\xcf\x11\xe0", &heic, &archive(&[("a.jpg", &photograph())])]
    {
        assert!(details(file, Coverage::NotChecked).is_empty());
    }
}

#[test]
fn bombs_stop_at_the_allowance_and_keep_what_was_found() {
    let spaces = vec![b' '; 20 << 20];
    assert!(details(&pdf(&spaces), Coverage::Partial).contains(&"software: Printer".into()));
    assert!(
        details(&document(&spaces), Coverage::Partial).contains(&"last handled by: Clerk".into())
    );
    let nested = (0..1000).fold(Vec::new(), |inner, _| boxed(b"moov", &inner));
    assert!(details(&nested, Coverage::Partial).is_empty());
    let endless = [movie(), boxed(b"free", b"").repeat(500_000)].concat();
    assert_eq!(details(&endless, Coverage::Partial).len(), 2);
    let pointers = [&b"Exif\0\0II*\0\x08\0\0\0"[..], &b"\x69\x87".repeat(9000)].concat();
    assert!(
        details(&[vec![0xff, 0xd8], segment(0xe1, &pointers)].concat(), Coverage::Partial)
            .is_empty()
    );
}

#[test]
fn damaged_files_give_bounded_printable_reports() {
    let mut rng = StdRng::seed_from_u64(1);
    for sample in [photograph(), movie(), pdf(b"/Author(x)"), document(b"<a/>")] {
        for _ in 0..3000 {
            let mut file = sample.clone();
            for _ in 0..rng.random_range(1..6) {
                file[rng.random_range(0..sample.len())] =
                    [0, 1, 255, rng.random()][rng.random_range(0..4)];
            }
            file.truncate(rng.random_range(0..sample.len() * 4));
            let findings = inspect(Cursor::new(file)).findings;
            assert!(findings.len() <= FINDINGS_MAX);
            assert!(findings.iter().all(|finding| !finding.detail.contains(char::is_control)));
        }
    }
}
