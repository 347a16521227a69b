//! Builds small files of each format.

use std::io::{Cursor, Write};

use flate2::{
    Compression,
    write::{GzEncoder, ZlibEncoder},
};

/// What [`exif`] holds.
pub const POSITION: &str = "GPS position: 51.50000, -3.50000";
pub const XMP: &str = r#"<x:xmpmeta xmlns:x="adobe:ns:meta/"><rdf:RDF><rdf:Description>
    <dc:creator><rdf:Seq><rdf:li>Zoë &amp; Bo</rdf:li></rdf:Seq></dc:creator>
    </rdf:Description></rdf:RDF></x:xmpmeta>"#;
/// What [`XMP`] holds.
pub const AUTHOR: &str = "author: Zoë & Bo";

/// Joins byte strings of any types.
#[macro_export]
macro_rules! join {
    ($($part:expr),* $(,)?) => { [$(AsRef::<[u8]>::as_ref(&$part)),*].concat() };
}

pub fn le(number: usize) -> [u8; 4] {
    (number as u32).to_le_bytes()
}

pub fn be(number: usize) -> [u8; 4] {
    (number as u32).to_be_bytes()
}

pub fn counted(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    join![le(bytes.as_ref().len()), bytes]
}

pub fn wide(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

pub fn zlib(bytes: &[u8]) -> Vec<u8> {
    let mut packed = ZlibEncoder::new(Vec::new(), Compression::fast());
    packed.write_all(bytes).unwrap();
    packed.finish().unwrap()
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut packed = GzEncoder::new(Vec::new(), Compression::default());
    packed.write_all(bytes).unwrap();
    packed.finish().unwrap()
}

pub fn xz(bytes: &[u8]) -> Vec<u8> {
    let options = lzma_rust2::XzOptions::with_preset(0);
    let mut packed = lzma_rust2::XzWriter::new(Vec::new(), options).unwrap();
    packed.write_all(bytes).unwrap();
    packed.finish().unwrap()
}

/// A TIFF directory that will lie at `offset`. A field is a tag, a type and its bytes.
pub fn directory(offset: usize, fields: &[(u16, u16, &[u8])]) -> Vec<u8> {
    let (mut entries, mut values) = (join![(fields.len() as u16).to_le_bytes()], Vec::new());
    for &(tag, kind, bytes) in fields {
        let width = match kind {
            4 => 4,
            5 | 10 => 8,
            _ => 1,
        };
        entries.extend(join![tag.to_le_bytes(), kind.to_le_bytes(), le(bytes.len() / width)]);
        if bytes.len() <= 4 {
            entries.extend(&join![bytes, [0; 4]][..4]);
        } else {
            entries.extend(le(offset + 6 + 12 * fields.len() + values.len()));
            values.extend(bytes);
        }
    }
    join![entries, [0; 4], values]
}

pub fn tiff(fields: &[(u16, u16, &[u8])]) -> Vec<u8> {
    join![b"II*\0", le(8), directory(8, fields)]
}

/// Exif with a position, whose angles are of this type.
pub fn exif_of_type(kind: u16) -> Vec<u8> {
    let angle = |degrees| [degrees, 1, 30, 1, 0, 0].map(le).concat();
    let position = directory(26, &[(2, kind, &angle(51)), (3, 2, b"W\0"), (4, kind, &angle(3))]);
    join![tiff(&[(0x8825, 4, &le(26))]), position]
}

pub fn exif() -> Vec<u8> {
    exif_of_type(5)
}

pub fn segment(marker: u8, body: &[u8]) -> Vec<u8> {
    join![[0xff, marker], (body.len() as u16 + 2).to_be_bytes(), body]
}

pub fn jpeg(segments: &[u8]) -> Vec<u8> {
    join![b"\xff\xd8", segments, segment(0xda, b""), b"pix\xff\0els\xff\xd9"]
}

pub fn jpeg_with(exif: &[u8]) -> Vec<u8> {
    jpeg(&segment(0xe1, &join![b"Exif\0\0", exif]))
}

/// A JPEG with [`POSITION`].
pub fn photo() -> Vec<u8> {
    jpeg_with(&exif())
}

pub fn png(chunks: &[(&[u8; 4], &[u8])]) -> Vec<u8> {
    let last: [(&[u8; 4], &[u8]); 2] = [(b"IDAT", b"pixels"), (b"IEND", b"")];
    let chunks =
        chunks.iter().chain(&last).flat_map(|(id, body)| join![be(body.len()), id, body, [0; 4]]);
    join![b"\x89PNG\r\n\x1a\n", chunks.collect::<Vec<_>>()]
}

pub fn chunk(id: &[u8; 4], body: &[u8]) -> Vec<u8> {
    join![id, counted(body), vec![0; body.len() % 2]]
}

pub fn boxed(id: &[u8; 4], body: &[u8]) -> Vec<u8> {
    join![be(body.len() + 8), id, body]
}

/// An MP4 file with the position `+48.8+002.3`, and these further boxes in its `moov`.
pub fn movie(boxes: &[u8]) -> Vec<u8> {
    let place = boxed(b"udta", &boxed(b"\xa9xyz", b"\0\x0b\x15\xc7+48.8+002.3"));
    join![
        boxed(b"ftyp", b"isom\0\0\0\0"),
        boxed(b"mdat", &[7; 99]),
        boxed(b"moov", &join![place, boxes])
    ]
}

/// A HEIC file with one item besides its pixels.
pub fn heic(kind: &[u8; 4], item: &[u8]) -> Vec<u8> {
    let entry = |id, kind: &[u8; 4]| boxed(b"infe", &join![[2, 0, 0, 0, 0, id, 0, 0], kind, [0]]);
    let types = boxed(b"iinf", &join![[0, 0, 0, 0, 0, 2], entry(1, b"hvc1"), entry(2, kind)]);
    let places = join![[0, 0, 0, 0, 0x44, 0, 0, 1, 0, 2, 0, 0, 0, 1], be(24), be(item.len())];
    let meta = boxed(b"meta", &join![[0; 4], types, boxed(b"iloc", &places)]);
    join![boxed(b"ftyp", b"heic\0\0\0\0"), boxed(b"mdat", item), meta]
}

pub fn id3_frame(id: &[u8; 4], body: &[u8]) -> Vec<u8> {
    join![id, be(body.len()), [0, 0], body]
}

pub fn mp3(frames: &[u8]) -> Vec<u8> {
    let len = [21, 14, 7, 0].map(|shift| (frames.len() >> shift & 0x7f) as u8);
    join![b"ID3\x03\0\0", len, frames, join![b"\xff\xfb\x90\0", [1; 413]].repeat(2)]
}

pub fn pdf_stream(dictionary: &str, body: &[u8]) -> Vec<u8> {
    let start = format!("9 0 obj <<{dictionary}/Length {}>> stream\n", body.len());
    join![start, body, b"\nendstream endobj\n"]
}

pub fn pdf(objects: impl AsRef<[u8]>) -> Vec<u8> {
    join![b"%PDF-1.7\n", objects, b"\n%%EOF\n"]
}

pub fn zip(members: &[(&str, &[u8])]) -> Vec<u8> {
    let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, bytes) in members {
        zip.start_file(name, zip::write::SimpleFileOptions::default()).unwrap();
        zip.write_all(bytes).unwrap();
    }
    zip.finish().unwrap().into_inner()
}

/// An Office file with this part.
pub fn docx(name: &str, part: &[u8]) -> Vec<u8> {
    let properties =
        b"<cp:coreProperties><cp:lastModifiedBy>Clerk</cp:lastModifiedBy></cp:coreProperties>";
    zip(&[("[Content_Types].xml", b"<Types/>"), (name, part), ("docProps/core.xml", properties)])
}

pub fn tar(name: &str, bytes: &[u8]) -> Vec<u8> {
    let (mut archive, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
    header.set_size(bytes.len() as u64);
    header.set_username("jdoe").unwrap();
    archive.append_data(&mut header, name, bytes).unwrap();
    archive.into_inner().unwrap()
}

pub fn ole(streams: &[(&str, &[u8])]) -> Vec<u8> {
    let empty = Cursor::new(Vec::new());
    let mut file = cfb::CompoundFile::create_with_version(cfb::Version::V3, empty).unwrap();
    for (name, bytes) in streams {
        file.create_stream(name).unwrap().write_all(bytes).unwrap();
    }
    file.into_inner().into_inner()
}

/// A message with this attachment.
pub fn mail(name: &str, attachment: &[u8]) -> Vec<u8> {
    let attachment = data_encoding::BASE64_MIME.encode(attachment);
    format!(
        "Received: from desk.example (192.0.2.7)\r\nFrom: =?utf-8?q?Zo=C3=AB?= <zoe@example.org>\r\n\
         Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\nAsk bo@example.org\r\n--b\r\n\
         Content-Type: application/octet-stream; name={name}\r\n\
         Content-Transfer-Encoding: base64\r\n\r\n{attachment}--b--\r\n"
    )
    .into()
}

/// A colour profile with this description, and these further tags: a name, a type and a body.
pub fn profile(description: &str, tags: &[(&[u8; 4], &[u8; 4], &[u8])]) -> Vec<u8> {
    let description = join![be(description.len()), description];
    let all = [&[(b"desc", b"desc", &description[..])], tags].concat();
    let (mut table, mut bodies) = (join![be(all.len())], Vec::new());
    for (name, kind, body) in &all {
        table.extend(join![name, be(132 + 12 * all.len() + bodies.len()), be(body.len() + 8)]);
        bodies.extend(join![kind, [0; 4], body]);
    }
    join![[0; 36], b"acsp", [0; 88], table, bodies]
}

pub fn screenshot(profile: &[u8]) -> Vec<u8> {
    png(&[(b"iCCP", &join![b"ICC Profile\0\0", zlib(profile)])])
}

/// ASCII text as a browser prints it: in numbers of glyphs, which the fonts of [`printed`] explain.
pub fn glyphs(text: &str) -> String {
    format!("<{}>", text.bytes().map(|byte| format!("{:04x}", byte - 29)).collect::<String>())
}

/// A PDF of one page with these text instructions, and further `objects`. Its font `F` names its
/// characters and `Bare` does not. Its layer `Off` is switched off.
pub fn printed(objects: &str, instructions: &str) -> Vec<u8> {
    let font = "/Type/Font/Subtype/Type0/Encoding/Identity-H\
        /DescendantFonts[<</Subtype/CIDFontType2/DW 500>>]";
    let map = "begincmap 1 begincodespacerange <0000> <ffff> endcodespacerange \
        1 beginbfrange <0003> <0061> <0020> endbfrange endcmap";
    let start = format!(
        "1 0 obj <</Type/Catalog/Pages 2 0 R/OCProperties<</OCGs[6 0 R]/D<</OFF[6 0 R]>>>>>> endobj
        2 0 obj <</Type/Pages/Count 1/Kids[3 0 R]/Resources 4 0 R/MediaBox[0 0 600 800]>> endobj
        3 0 obj <</Type/Page/Parent 2 0 R/Contents 9 0 R>> endobj
        4 0 obj <</Font<</F<<{font}/ToUnicode 5 0 R>>/Bare<<{font}>>>>/Properties<</Off 6 0 R>>>> endobj
        5 0 obj <</Length {}>> stream\n{map}\nendstream endobj
        6 0 obj <</Type/OCG>> endobj\n{objects}",
        map.len()
    );
    let page = pdf_stream("", format!("BT {instructions} ET").as_bytes());
    pdf(join![start, page, b"trailer <</Root 1 0 R>>"])
}
