//! The pictures in old Office files. They are found by their record headers, wherever they lie.

use std::sync::LazyLock;

use flate2::read::ZlibDecoder;
use regex::bytes::Regex;

use crate::{
    formats::any,
    input::{Input, Result},
    scan::Scan,
    sweep::{self, pattern},
};

/// The headers of EMF, WMF, PICT, JPEG, PNG and TIFF records.
static HEADER: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"[\x40\x50]\x3d\x1a\xf0|[\x60\x70]\x21\x1b\xf0|[\x20\x30]\x54\x1c\xf0",
        r"|(?:[\xa0\xb0]\x46|[\x20\x30]\x6e)[\x1d\x2a]\xf0|[\x00\x10]\x6e\x1e\xf0|[\x40\x50]\x6e\x29\xf0",
    ))
});

/// Checks the pictures in a stream, and sweeps what is between them.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    each_picture(input, sweep::bytes, scan)
}

/// Checks only the pictures in a stream.
pub fn pictures(input: Input, scan: &mut Scan) -> Result {
    each_picture(input, |_, _| Ok(()), scan)
}

fn each_picture(
    mut input: Input,
    between: fn(Input, &mut Scan) -> Result,
    scan: &mut Scan,
) -> Result {
    while let Some(at) = input.search(4, |bytes| Some(HEADER.find(bytes)?.start()))? {
        let mut rest = input.after(at)?;
        let (options, kind) = (rest.le(2)?, rest.le(2)?);
        let Ok(body) = rest.counted(4) else {
            // Other data that looks like a header, or a picture that was cut short.
            between(input.split(at + 1)?, scan)?;
            continue;
        };
        between(input.up_to(at), scan)?;
        input = rest;
        scan.part("picture", |scan| {
            // One or two digests come first.
            let body = body.after(if options & 0x10 == 0 { 16 } else { 32 })?;
            match kind {
                0xf01a..=0xf01c if body.after(32)?.starts_with(&[0]) => {
                    scan.unpack(ZlibDecoder::new(body.after(34)?.reader()), any)
                }
                0xf01a..=0xf01c => any(body.after(34)?, scan),
                _ => any(body.after(1)?, scan),
            }
        });
    }
    between(input, scan)
}
