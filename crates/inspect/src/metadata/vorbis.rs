//! Vorbis comments and pictures, as FLAC, Ogg and Opus carry them.

use mail_parser::decoders::base64::base64_decode;

use super::{decode, text};
use crate::{
    Kind,
    Reason::Damaged,
    input::{Input, Result},
    scan::Scan,
};

/// Checks a list of comments, and consumes it.
pub fn comments(input: &mut Input, scan: &mut Scan) -> Result {
    scan.add(Kind::Software, &text(input.counted(4)?)?);
    for _ in 0..input.le(4)? {
        let comment = input.counted(4)?.bytes()?;
        let comment = decode(&comment);
        let (name, value) = comment.split_once('=').unwrap_or(("comment", &comment));
        let read = match name.to_ascii_uppercase().as_str() {
            "METADATA_BLOCK_PICTURE" => picture,
            "COVERART" => cover,
            _ => {
                scan.field(name, value);
                continue;
            }
        };
        scan.part("", |scan| {
            scan.unpack(&base64_decode(value.as_bytes()).ok_or(Damaged)?[..], read)
        });
    }
    Ok(())
}

/// Checks a picture block: a type, a media type, a description, four numbers, then the file.
pub fn picture(mut input: Input, scan: &mut Scan) -> Result {
    input.split(4)?;
    let len = input.be(4)?;
    input.split(len)?;
    let len = input.be(4)?;
    scan.field("picture", &text(input.split(len)?)?);
    cover(input.after(20)?, scan)
}

fn cover(input: Input, scan: &mut Scan) -> Result {
    scan.file("cover picture", input);
    Ok(())
}
