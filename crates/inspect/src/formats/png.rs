//! PNG: text, Exif and XMP chunks, and whatever follows the picture.

use flate2::read::ZlibDecoder;

use crate::{
    Kind,
    input::{Input, Result},
    metadata::{exif, hex, icc, photoshop, text, xml},
    scan::Scan,
    sweep,
};

/// A file's first bytes.
pub const MAGIC: &[u8] = b"\x89PNG\r\n\x1a\n";

/// Chunks that hold only pixels, or numbers on how to show them.
const PIXELS: [&[u8; 4]; 23] = [
    b"IHDR", b"PLTE", b"IDAT", b"tRNS", b"gAMA", b"cHRM", b"sRGB", b"sBIT", b"bKGD", b"hIST",
    b"pHYs", b"sPLT", b"oFFs", b"acTL", b"fcTL", b"fdAT", b"cICP", b"mDCV", b"cLLI", b"iDOT",
    b"vpAg", b"CgBI", b"sTER",
];

/// Checks a file. A cropped screenshot may be followed by the rest of the original.
pub fn scan(mut input: Input, scan: &mut Scan) -> Result {
    picture(&mut input, scan).inspect_err(|_| scan.part("", |scan| sweep::bytes(input, scan)))?;
    scan.file("data after the picture", input);
    Ok(())
}

/// Checks the picture at the front of `input`, and consumes it.
pub fn picture(input: &mut Input, scan: &mut Scan) -> Result {
    input.split(MAGIC.len() as u64)?;
    loop {
        let (id, body) = next_chunk(input)?;
        if &id == b"IEND" {
            scan.unknown(&super::chunk_name(&id), body);
            return Ok(());
        } else if !PIXELS.contains(&&id) {
            scan.part("", |scan| chunk(&id, body, scan));
        }
    }
}

/// Splits off one chunk with its checksum, and gives its name and contents.
pub fn next_chunk<'a>(input: &mut Input<'a>) -> Result<([u8; 4], Input<'a>)> {
    let (len, id) = (input.be(4)?, input.array()?);
    Ok((id, input.split(len + 4)?.up_to(len)))
}

fn chunk(id: &[u8; 4], mut body: Input, scan: &mut Scan) -> Result {
    match id {
        b"eXIf" | b"exIf" => scan.part("Exif", |scan| exif::scan(body, scan)),
        b"tIME" => {
            let (year, [month, day, hour, minute]) = (body.be(2)?, body.array()?);
            scan.add(Kind::Time, &format!("{year}-{month:02}-{day:02} {hour:02}:{minute:02}"));
        }
        b"iCCP" => scan.part("colour profile", |scan| {
            body.split_at(b"\0")?;
            scan.unpack(ZlibDecoder::new(body.after(1)?.reader()), icc::scan)
        }),
        b"tEXt" | b"zTXt" | b"iTXt" => {
            let name = text(body.split_at(b"\0")?)?;
            let is_packed = id == b"zTXt" || (id == b"iTXt" && body.be(1)? != 0);
            if id != b"tEXt" {
                body.split(1)?;
            }
            if id == b"iTXt" {
                // The language, and the name in it.
                body.split_at(b"\0")?;
                body.split_at(b"\0")?;
            }
            let read = |value: Input, scan: &mut Scan| named_text(&name, value, scan);
            if is_packed {
                return scan.unpack(ZlibDecoder::new(body.reader()), read);
            }
            read(body, scan)?;
        }
        _ => scan.unknown(&super::chunk_name(id), body),
    }
    Ok(())
}

fn named_text(name: &str, mut value: Input, scan: &mut Scan) -> Result {
    if name == "XML:com.adobe.xmp" {
        return xml::scan(value, scan);
    }
    let Some(profile) = name.strip_prefix("Raw profile type ") else {
        // ImageMagick copies Exif fields under names such as `exif:GPSLatitude`.
        scan.field(name.rsplit(':').next().unwrap_or(name), &text(value)?);
        return Ok(());
    };
    // ImageMagick's blocks: three lines of header, then hexadecimal.
    for _ in 0..3 {
        value.split_at(b"\n")?;
    }
    scan.unpack(&hex(&value.bytes()?)[..], |mut block, scan| match profile {
        "exif" | "APP1" => exif::scan(block, scan),
        "xmp" => xml::scan(block, scan),
        "icc" | "icm" => icc::scan(block, scan),
        "iptc" if block.starts_with(b"\x1c") => photoshop::iptc(block, scan),
        _ => {
            block.strip(b"Photoshop 3.0\0");
            photoshop::resources(block, scan)
        }
    })
}
