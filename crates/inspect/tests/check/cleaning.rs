//! Clean copies. All that must go holds [`SECRET`], and all that must stay is compared.

use std::io::{Cursor, Read};

use flate2::{Crc, read::ZlibDecoder};
use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_inspect::{
    Coverage,
    clean::{Refusal, plan},
};

use crate::{build::*, join, report};

const SECRET: &[u8] = b"Orlov";
const TURNED: &[u8] = b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0";
const SLICE: &[u8] = b"\x65a slice";
const SOUND: &[u8] = b"\xde\x02\0Lavc59.37.100\0sound";

pub fn clean(file: &[u8]) -> Result<Vec<u8>, Refusal> {
    let mut copy = Vec::new();
    plan(Cursor::new(file)).unwrap()?.follow(Cursor::new(file), &mut copy).unwrap()?;
    Ok(copy)
}

pub fn find(bytes: &[u8], part: &[u8]) -> Option<usize> {
    bytes.windows(part.len()).position(|it| it == part)
}

/// The copy, once it is seen to hold nothing, and to need no second cleaning.
#[track_caller]
fn cleaned(file: &[u8]) -> Vec<u8> {
    let copy = clean(file).unwrap();
    assert!(find(file, SECRET).is_some());
    assert_eq!(find(&copy, SECRET), None, "{}", copy.escape_ascii());
    let report = report(&copy);
    assert_eq!((report.coverage(), report.details), (Coverage::Checked, Vec::new()));
    assert_eq!(clean(&copy).unwrap(), copy);
    copy
}

fn turned_exif() -> Vec<u8> {
    tiff(&[(0x112, 4, &le(6)), (0x13b, 2, SECRET)])
}

fn named_profile() -> Vec<u8> {
    let mut profile =
        profile("Orlov's", &[(b"rXYZ", b"XYZ ", b"red!"), (b"dmdd", b"text", SECRET)]);
    profile[84..89].copy_from_slice(SECRET);
    profile
}

fn jpeg_picture() -> Vec<u8> {
    join![segment(0xdb, b"table"), segment(0xc0, b"frame"), segment(0xda, b""), b"pix\xff\0els"]
}

fn telling_jpeg() -> Vec<u8> {
    join![
        b"\xff\xd8",
        segment(0xe0, &join![b"JFIF\0\x01\x01\0\0\x01\0\x01\x01\x02", SECRET, [0]]),
        segment(0xe1, &join![b"Exif\0\0", turned_exif()]),
        segment(0xe2, &join![b"ICC_PROFILE\0\x01\x01", named_profile()]),
        segment(0xe7, SECRET),
        jpeg_picture(),
        segment(0xfe, SECRET),
        b"\xff\xd9",
        photo(),
        SECRET,
    ]
}

fn png_chunk(id: &[u8; 4], body: &[u8]) -> Vec<u8> {
    let mut checksum = Crc::new();
    checksum.update(&join![id, body]);
    join![be(body.len()), id, body, checksum.sum().to_be_bytes()]
}

fn png_of(chunks: &[u8]) -> Vec<u8> {
    let pixels = join![png_chunk(b"IDAT", b"pixels"), png_chunk(b"IEND", b"")];
    join![b"\x89PNG\r\n\x1a\n", png_chunk(b"IHDR", b"size"), chunks, pixels]
}

fn telling_png() -> Vec<u8> {
    let text = png_chunk(b"tEXt", &join![b"Author\0", SECRET]);
    join![
        png_of(&join![png_chunk(b"eXIf", &turned_exif()), text, png_chunk(b"prVt", SECRET)]),
        SECRET
    ]
}

fn webp_of(flags: u8, in_frame: &[u8], chunks: &[u8]) -> Vec<u8> {
    let frame = chunk(b"ANMF", &join![[1; 16], chunk(b"VP8L", b"odd"), in_frame]);
    chunk(b"RIFF", &join![b"WEBP", chunk(b"VP8X", &join![[flags, 0, 0, 0], [9; 6]]), frame, chunks])
}

fn telling_webp() -> Vec<u8> {
    let chunks = join![chunk(b"EXIF", &turned_exif()), chunk(b"XMP ", SECRET)];
    join![webp_of(0x0e, &chunk(b"note", SECRET), &chunks), SECRET]
}

fn unit(bytes: &[u8]) -> Vec<u8> {
    join![be(bytes.len()), bytes]
}

/// A recovery point and an encoder's note in one unit, then a slice.
fn frame() -> Vec<u8> {
    join![unit(&join![b"\x06\x06\x01\xc4\x05\x15", [7; 16], SECRET, b"\x80"]), unit(SLICE)]
}

fn video_entry(codec: &[u8; 4]) -> Vec<u8> {
    let settings = join![boxed(b"avcC", b"\x01\x64\0\x1f\xff\xe0\0"), boxed(b"note", SECRET)];
    boxed(codec, &join![[0; 42], [5], SECRET, [0; 30], settings])
}

fn sound_entry() -> Vec<u8> {
    boxed(b"mp4a", &join![[0; 28], boxed(b"esds", b"\0\0\0\0\x03\x06\0\0\0\x04\x01\x40")])
}

/// A track whose samples are each an offset and a length.
fn track(number: usize, kind: &[u8; 4], entry: &[u8], samples: &[(usize, usize)]) -> Vec<u8> {
    let column =
        |of: fn(&(usize, usize)) -> usize| Vec::from_iter(samples.iter().map(of).flat_map(be));
    let tables = join![
        boxed(b"stsd", &join![be(0), be(1), entry]),
        boxed(b"stsc", &[0, 1, 1, 1, 1].map(be).concat()),
        boxed(b"stsz", &join![[0; 8], be(samples.len()), column(|it| it.1)]),
        boxed(b"stco", &join![be(0), be(samples.len()), column(|it| it.0)]),
    ];
    let handler = boxed(b"hdlr", &join![[0; 8], kind, [0; 12], SECRET]);
    let media = join![handler, boxed(b"minf", &boxed(b"stbl", &tables))];
    let header = boxed(b"tkhd", &join![be(1), SECRET, [0; 3], be(number), b"matrix"]);
    boxed(b"trak", &join![header, boxed(b"mdia", &media), boxed(b"udta", &boxed(b"name", SECRET))])
}

/// Its media data is a frame, sound, a position and bytes that no table points to.
fn movie_of(codec: &[u8; 4], frame: &[u8]) -> Vec<u8> {
    let sound = 24 + frame.len();
    let tracks = join![
        boxed(b"mvhd", &join![be(0), SECRET, [0; 3], be(1), be(1)]),
        track(1, b"vide", &video_entry(codec), &[(24, frame.len())]),
        track(2, b"meta", &boxed(b"camm", &[0; 8]), &[(sound + SOUND.len(), SECRET.len())]),
        track(3, b"soun", &sound_entry(), &[(sound, SOUND.len())]),
    ];
    let media = boxed(b"mdat", &join![frame, SOUND, SECRET, SECRET]);
    join![
        boxed(b"ftyp", b"XAVC\0\0\0\0"),
        media,
        boxed(b"uuid", SECRET),
        boxed(b"moov", &tracks),
        SECRET
    ]
}

fn telling_movie() -> Vec<u8> {
    movie_of(b"avc1", &frame())
}

fn fragmented_movie() -> Vec<u8> {
    let defaults = |number| boxed(b"trex", &[0, number, 1, 0, 0, 0].map(be).concat());
    let tracks = join![
        track(1, b"meta", &boxed(b"camm", &[0; 8]), &[]),
        track(2, b"vide", &video_entry(b"avc1"), &[]),
        boxed(b"mvex", &join![defaults(1), defaults(2)]),
    ];
    let part = |number, offset, len| {
        let run = boxed(b"trun", &[0x201, 1, offset, len].map(be).concat());
        boxed(b"traf", &join![boxed(b"tfhd", &[0x2_0000, number].map(be).concat()), run])
    };
    let data = 16 + 2 * part(0, 0, 0).len();
    let parts = join![part(1, data, SECRET.len()), part(2, data + SECRET.len(), frame().len())];
    let media = boxed(b"mdat", &join![SECRET, frame()]);
    join![boxed(b"ftyp", b"iso5\0\0\0\0"), boxed(b"moov", &tracks), boxed(b"moof", &parts), media]
}

/// Item 1 is the picture, 2 its preview and 3 its Exif.
fn telling_heic() -> Vec<u8> {
    let items =
        [unit(b"\x26\x01tile"), unit(&join![b"\x26\x01", SECRET]), join![be(0), turned_exif()]];
    let entry =
        |id, kind: &[u8; 4]| boxed(b"infe", &join![[2, 0, 0, 0, 0, id, 0, 0], kind, SECRET, [0]]);
    let types = join![[0, 0, 0, 0, 0, 3], entry(1, b"hvc1"), entry(2, b"hvc1"), entry(3, b"Exif")];
    let mut places = vec![0, 0, 0, 0, 0x44, 0, 0, 3];
    for (index, item) in items.iter().enumerate() {
        let offset = 24 + items[..index].concat().len();
        places.extend(join![[0, index as u8 + 1, 0, 0, 0, 1], be(offset), be(item.len())]);
    }
    let note = join![b"\x4e\x01\x05\x05", SECRET, b"\x80"];
    let settings = join![[0; 21], [3, 1, 39, 0, 1, 0, note.len() as u8], note];
    let properties = join![boxed(b"udes", SECRET), boxed(b"hvcC", &settings), boxed(b"irot", &[3])];
    let uses = join![be(0), be(2), [0, 1, 3, 1, 0x82, 0x83], [0, 2, 1, 0x82]];
    let meta = join![
        be(0),
        boxed(b"pitm", &[0, 0, 0, 0, 0, 1]),
        boxed(b"iinf", &types),
        boxed(b"iref", &join![be(0), boxed(b"thmb", &[0, 2, 0, 1, 0, 1])]),
        boxed(b"iprp", &join![boxed(b"ipco", &properties), boxed(b"ipma", &uses)]),
        boxed(b"iloc", &places),
    ];
    let media = boxed(b"mdat", &items.concat());
    join![boxed(b"ftyp", b"heic\0\0\0\0"), media, boxed(b"meta", &meta), boxed(b"mpvd", SECRET)]
}

#[test]
fn a_jpeg_keeps_its_pixels_orientation_and_colours() {
    let copy = cleaned(&telling_jpeg());
    assert!(copy.ends_with(&join![jpeg_picture(), b"\xff\xd9"]));
    assert!(find(&copy, &segment(0xe1, &join![b"Exif\0\0", TURNED])).is_some());
    assert!(find(&copy, b"XYZ \0\0\0\0red!").is_some());
}

/// B5035.
#[test]
fn a_jpeg_keeps_its_mark_of_adobe_rgb() {
    let exif = join![
        tiff(&[(0x8769, 4, &le(26))]),
        directory(26, &[(0xa005, 4, &le(44))]),
        directory(44, &[(1, 2, b"R03\0")]),
    ];
    let picture = join![jpeg_picture(), segment(0xfe, SECRET), b"\xff\xd9"];
    let copy = cleaned(&join![b"\xff\xd8", segment(0xe1, &join![b"Exif\0\0", exif]), picture]);
    assert!(find(&copy, b"R03\0").is_some());
}

#[test]
fn a_png_and_a_webp_keep_their_pixels_and_orientation() {
    assert_eq!(cleaned(&telling_png()), png_of(&png_chunk(b"eXIf", TURNED)));
    assert_eq!(cleaned(&telling_webp()), webp_of(0x0a, b"", &chunk(b"EXIF", TURNED)));
    let profile = png_chunk(b"iCCP", &join![SECRET, [0, 0], zlib(&named_profile())]);
    let copy = cleaned(&png_of(&profile));
    let packed = &copy[find(&copy, b"iCCPICC\0\0").unwrap() + 9..];
    let mut profile = Vec::new();
    ZlibDecoder::new(packed).read_to_end(&mut profile).unwrap();
    assert!(find(&profile, b"red!").is_some() && find(&profile, SECRET).is_none());
}

#[test]
fn a_movie_loses_its_data_track_and_its_encoders_notes() {
    let copy = cleaned(&telling_movie());
    let filler = join![b"\x06\x06\x01\xc4\x03\x15", [0xff; 21], b"\x80"];
    let media = join![unit(&filler), unit(SLICE), b"\xde\x02", [0; 15], b"sound", [0; 10]];
    assert!(copy.starts_with(&join![boxed(b"ftyp", b"isom\0\0\0\0"), boxed(b"mdat", &media)]));
    assert!(find(&copy, &join![be(3), b"matrix"]).is_some());
    assert_eq!(find(&copy, b"camm"), None);
}

#[test]
fn a_slice_that_shares_a_length_with_a_note_is_kept() {
    let units = join![b"\x06\x05\x05", SECRET, b"\x80\0\0\0\x01", SLICE];
    let copy = cleaned(&movie_of(b"avc1", &unit(&units)));
    assert!(find(&copy, &join![b"\xff\x80\0\0\0\x01", SLICE]).is_some());
}

#[test]
fn a_fragmented_movie_keeps_its_frames_in_place() {
    let file = fragmented_movie();
    assert_eq!(find(&cleaned(&file), SLICE), find(&file, SLICE));
}

#[test]
fn a_heic_keeps_only_its_main_picture_and_how_to_turn_it() {
    let file = telling_heic();
    let copy = cleaned(&file);
    assert_eq!(find(&copy, b"tile"), find(&file, b"tile"));
    let uses = boxed(b"ipma", &join![be(0), be(1), [0, 1, 2, 0x81, 0x82]]);
    assert!(find(&copy, &join![boxed(b"irot", &[3]), uses]).is_some());
}

#[test]
fn other_formats_and_unlisted_codecs_are_refused() {
    assert_eq!(clean(&pdf("")), Err(Refusal::OtherFormat));
    assert_eq!(clean(&movie_of(b"jpeg", &photo())), Err(Refusal::Unlisted(*b"jpeg")));
    assert_eq!(clean(&png_of(&png_chunk(b"NEWS", b""))), Err(Refusal::Unlisted(*b"NEWS")));
}

fn all() -> [Vec<u8>; 6] {
    [
        telling_jpeg(),
        telling_png(),
        telling_webp(),
        telling_movie(),
        fragmented_movie(),
        telling_heic(),
    ]
}

#[test]
fn a_file_that_is_cut_short_anywhere_is_refused() {
    for copy in all().map(|file| cleaned(&file)) {
        for len in 0..copy.len() {
            assert!(clean(&copy[..len]).is_err(), "{len} of {}", copy.escape_ascii());
        }
    }
    let with_preview = join![b"\xff\xd8", jpeg_picture(), telling_jpeg()];
    assert_eq!(clean(&with_preview), Err(Refusal::Damaged));
    let mut png = telling_png();
    let pixels = find(&png, b"pixels").unwrap();
    png[pixels] ^= 1;
    assert_eq!(clean(&png), Err(Refusal::Damaged));
}

#[test]
fn damage_never_panics_and_no_copy_grows() {
    let mut random = StdRng::seed_from_u64(74);
    for file in all() {
        for _ in 0..2000 {
            let mut file = file.clone();
            for _ in 0..random.random_range(1..4) {
                let at = random.random_range(0..file.len());
                file[at] = [0, 1, 0xff, random.random()][random.random_range(0..4)];
            }
            assert!(clean(&file).unwrap_or_default().len() <= file.len());
        }
    }
}
