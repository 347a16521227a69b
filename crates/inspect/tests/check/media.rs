//! Pictures, video and sound.

use shelf_inspect::{Coverage, Reason::*};

use crate::{assert_holds, build::*, join, report};

const XMP_PREFIX: &[u8] = b"http://ns.adobe.com/xap/1.0/\0";
const MOVIE_POSITION: &str = "GPS position: +48.8+002.3";

/// One file of each format, with the details that it holds. Nothing in them is unread.
pub fn samples() -> Vec<(Vec<u8>, Vec<&'static str>)> {
    let city = segment(
        0xed,
        &join![b"Photoshop 3.0\08BIM\x04\x04\0\0", be(9), b"\x1c\x02\x5a\0\x04Oslo\0"],
    );
    let comments = join![counted("encoder"), le(1), counted("ARTIST=Ann")];
    let cover = join![be(3), be(0), be(0), [0; 16], be(photo().len()), photo()];
    let flac_block = |kind, body: &[u8]| join![[kind], be(body.len())[1..], body];
    let page =
        |flags, packet: &[u8]| join![b"OggS\0", [flags], [0; 20], [1, packet.len() as u8], packet];
    let keys = join![[0; 8], boxed(b"mdta", b"com.apple.quicktime.author")];
    let item = boxed(&be(1), &boxed(b"data", b"\0\0\0\x01\0\0\0\0Ann"));
    let tags = boxed(b"meta", &join![boxed(b"keys", &keys), boxed(b"ilst", &item)]);
    let hex = data_encoding::HEXLOWER.encode(&exif());
    let frames = join![
        id3_frame(b"TPE1", &join![b"\x01\xff\xfe", wide("Ann")]),
        id3_frame(b"APIC", &join![b"\0image/jpeg\0\x03\0", photo()]),
    ];
    let info = chunk(b"LIST", &join![b"INFO", chunk(b"IART", b"Ann")]);
    let svg = format!(
        r#"<svg><image href="data:image/png;base64,{}"/></svg>"#,
        data_encoding::BASE64.encode(&photo())
    );
    vec![
        (
            screenshot(&profile("Color LCD", &[(b"mmod", b"mmod", &[0, 0, 7].map(be).concat())])),
            vec!["serial number: monitor 7 (colour profile)"],
        ),
        (jpeg(&join![city, segment(0xe1, &join![XMP_PREFIX, XMP])]), vec!["place: Oslo", AUTHOR]),
        (photo(), vec![POSITION]),
        (exif(), vec![POSITION]),
        (png(&[(b"eXIf", &exif()), (b"tEXt", b"Author\0Ann")]), vec![POSITION, "author: Ann"]),
        (
            png(&[(b"iTXt", &join![b"XML:com.adobe.xmp\0\x01\0\0\0", zlib(XMP.as_bytes())])]),
            vec![AUTHOR],
        ),
        (png(&[(b"tEXt", &join![b"Raw profile type exif\0\nexif\n99\n", hex])]), vec![POSITION]),
        (join![b"GIF89a", [0; 7], b"!\xfe\x06by Ann\0;"], vec!["other text: comment: by Ann"]),
        (
            chunk(
                b"RIFF",
                &join![b"WEBP", chunk(b"EXIF", &exif()), chunk(b"XMP ", XMP.as_bytes())],
            ),
            vec![POSITION, AUTHOR],
        ),
        (heic(b"Exif", &join![be(6), b"Exif\0\0", exif()]), vec![POSITION]),
        (heic(b"mime", XMP.as_bytes()), vec![AUTHOR]),
        (
            join![
                b"8BPS\0\x01",
                [0; 24],
                be(12 + exif().len()),
                b"8BIM\x04\x22\0\0",
                be(exif().len()),
                exif(),
                be(0)
            ],
            vec![POSITION],
        ),
        (svg.into(), vec![POSITION]),
        (movie(&tags), vec![MOVIE_POSITION, "author: Ann"]),
        (mp3(&frames), vec!["author: Ann", POSITION]),
        (join![mp3(b""), b"TAG", [0; 30], b"Ann", [0; 92]], vec!["author: Ann"]),
        (
            join![b"fLaC", flac_block(4, &comments), flac_block(0x86, &cover)],
            vec!["author: Ann", POSITION],
        ),
        (join![page(2, b"OpusHead"), page(0, &join![b"OpusTags", comments])], vec!["author: Ann"]),
        (chunk(b"RIFF", &join![b"WAVE", chunk(b"data", b"sound"), info]), vec!["author: Ann"]),
        (join![b"FORM", be(16), b"AIFFAUTH", be(3), b"Ann\0"], vec!["author: Ann"]),
    ]
}

#[test]
fn each_format_gives_up_its_details() {
    for (file, details) in samples() {
        assert_holds(&file, &details, &[]);
    }
}

#[test]
fn a_clean_picture_is_checked_and_has_no_details() {
    for file in [jpeg(&segment(0xe0, b"JFIF\0")), png(&[]), join![jpeg(b""), [0; 99]]] {
        let report = report(&file);
        assert_eq!((report.coverage(), report.details), (Coverage::Checked, Vec::new()));
    }
}

#[test]
fn a_position_in_signed_rationals_is_found() {
    assert_holds(&jpeg_with(&exif_of_type(10)), &[POSITION], &[]);
}

#[test]
fn xmp_in_utf16_is_read_in_both_byte_orders() {
    let big_endian: Vec<u8> = XMP.encode_utf16().flat_map(u16::to_be_bytes).collect();
    for packet in [wide(XMP), big_endian, wide(&format!("\u{feff}{XMP}"))] {
        assert_holds(&jpeg(&segment(0xe1, &join![XMP_PREFIX, packet])), &[AUTHOR], &[]);
    }
}

#[test]
fn an_unknown_field_of_metadata_is_still_shown() {
    let packet =
        r#"<rdf:RDF><rdf:Description firm:Reviewer="Ann" exif:GPSLatitude="51,30N"/></rdf:RDF>"#;
    let details = ["other text: Reviewer: Ann", "GPS position: GPSLatitude 51,30N"];
    assert_holds(&jpeg(&segment(0xe1, &join![XMP_PREFIX, packet])), &details, &[]);
}

/// B5034.
#[test]
fn coordinates_are_a_position_under_any_name() {
    let found = |name: &str, value: &str| {
        let tag = id3_frame(b"TXXX", &join![[0], name, [0], value]);
        Vec::from_iter(report(&mp3(&tag)).details.into_iter().map(|it| it.kind.label()))
    };
    for (name, value) in [("location", "10.5, -20.5"), ("location-eng", "+10.5000+020.5000/")] {
        assert_eq!(found(name, value), ["GPS position"], "{name}");
    }
    assert_eq!(found("location", "48.8584,2.2945\0"), ["GPS position"], "B5447");
    assert_eq!(found("location", "Dock 10.5"), ["place"]);
    assert!(!found("gain", "-10.5, -20.5").contains(&"GPS position"));
}

#[test]
fn makers_notes_give_their_owner_and_count_as_unread() {
    let unread = [("Exif > maker's notes", UnknownFormat)];
    let canon = tiff(&[(0x10f, 2, b"Canon\0"), (0x927c, 7, &directory(44, &[(9, 2, b"annie\0")]))]);
    assert_holds(&jpeg_with(&canon), &["owner: annie"], &unread);
    let other = tiff(&[(0x927c, 7, b"\x01\x02Ann Smith\0\x03")]);
    assert_holds(&jpeg_with(&other), &["other text: maker's notes: Ann Smith"], &unread);
}

#[test]
fn a_motion_photo_gives_its_videos_position() {
    let video = movie(b"");
    assert_holds(&join![jpeg(b""), video], &[MOVIE_POSITION], &[]);
    assert_holds(&join![jpeg(b""), photo(), video], &[POSITION, MOVIE_POSITION], &[]);
    assert_holds(&join![heic(b"grid", b""), boxed(b"mpvd", &video)], &[MOVIE_POSITION], &[]);
    assert_holds(&join![b"\xff\xd8\xff\xd0junk", video], &[MOVIE_POSITION], &[("", Damaged)]);
    // Samsung wraps the video in a layout of its own.
    let wrapped = join![jpeg(b""), b"MotionPhoto_Data", video, b"SEFH"];
    assert_holds(&wrapped, &[MOVIE_POSITION], &[("data after the picture", UnknownFormat)]);
}

#[test]
fn whatever_is_skipped_is_listed() {
    let track = boxed(b"trak", &boxed(b"mdia", &boxed(b"hdlr", b"\0\0\0\0\0\0\0\0meta")));
    // A program that "removes" the position may only drop the pointer to it.
    let unlinked = join![tiff(&[(0x112, 4, &le(1))]), exif()[26..]];
    for (file, part, reason) in [
        (jpeg(&segment(0xe7, b"secret")), "APP7 segment", UnknownFormat),
        (jpeg_with(&unlinked), "Exif > leftover data", UnknownFormat),
        (tiff(&[(0xfeed, 7, b"a long secret")]), "Exif field 0xfeed", UnknownFormat),
        (photo()[..40].to_vec(), "", Damaged),
        (png(&[(b"prIv", b"secret")]), "\"prIv\" block", UnknownFormat),
        (join![png(&[]), b"secret"], "data after the picture", UnknownFormat),
        (heic(b"uri ", b"secret"), "\"uri \" block", UnknownFormat),
        (movie(&track), "data or text track", DataTrack),
        (movie(&boxed(b"free", b"secret")), "\"free\" block", UnknownFormat),
        (
            chunk(b"RIFF", &join![b"WAVE", chunk(b"iXML", b"secret")]),
            "\"iXML\" block",
            UnknownFormat,
        ),
        (mp3(&id3_frame(b"PRIV", b"secret")), "ID3 tag > PRIV frame", UnknownFormat),
        (join![mp3(b""), b"secret"], "data among the sound", UnknownFormat),
    ] {
        assert_holds(&file, &[], &[(part, reason)]);
        assert_eq!(report(&file).coverage(), Coverage::Partial);
    }
}

#[test]
fn other_formats_are_never_called_checked() {
    for file in
        [&b""[..], b"\x89PNG", b"a note", b"<a/>", b"7z\xbc\xaf\x27\x1c", b"\xff\xfea\0b\0c\0"]
    {
        assert_eq!(report(file).coverage(), Coverage::NotChecked);
    }
}

#[test]
fn every_tag_of_a_colour_profile_counts_whatever_the_profile_is_called() {
    let monitor = [0x610, 0xa050, 4_251_086_178, 0, 0, 0, 0, 0].map(be).concat();
    let texts: Vec<_> = "EDID_serialCN0H7".encode_utf16().flat_map(u16::to_be_bytes).collect();
    let notes = join![[1, 16, 32, 22, 54, 10].map(be).concat(), texts];
    let tags = [(b"mmod", b"mmod", &monitor[..]), (b"meta", b"dict", &notes)];
    let details = [
        "serial number: monitor 4251086178 (colour profile)",
        "make or model: monitor 0610:a050 (colour profile)",
        "serial number: CN0H7 (colour profile)",
    ];
    for name in ["Color LCD", "Display P3"] {
        assert_holds(&screenshot(&profile(name, &tags)), &details, &[]);
    }
    let private = screenshot(&profile("sRGB", &[(b"XYZ1", b"data", b"secret")]));
    assert_holds(&private, &[], &[("colour profile > \"XYZ1\" block", UnknownFormat)]);
    let named = screenshot(&profile("Ann's sRGB", &[]));
    assert_holds(&named, &["make or model: Ann's sRGB (colour profile)"], &[]);
    let common = screenshot(&profile("sRGB", &[(b"wtpt", b"XYZ ", &[1; 12])]));
    assert!(crate::report(&common).details.is_empty());
}
