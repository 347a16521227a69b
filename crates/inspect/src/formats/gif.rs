//! GIF: comments and applications' blocks.

use crate::{
    Reason::Damaged,
    input::{Input, Result},
    metadata::{text, xml},
    scan::Scan,
};

/// Checks a file.
pub fn scan(mut input: Input, scan: &mut Scan) -> Result {
    let [.., flags, _, _] = input.array::<13>()?;
    input.split(palette_len(flags))?;
    loop {
        match input.array()? {
            [b','] => {
                let [.., flags] = input.array::<9>()?;
                input.split(palette_len(flags) + 1)?;
                blocks(&mut input)?;
            }
            [b'!'] => extension(input.array()?, blocks(&mut input)?, scan)?,
            [b';'] => break,
            _ => return Err(Damaged),
        }
    }
    scan.file("data after the picture", input);
    Ok(())
}

fn palette_len(flags: u8) -> u64 {
    if flags & 0x80 == 0 { 0 } else { 6 << (flags & 7) }
}

/// Splits off a chain of blocks, each after its length, up to an empty one.
fn blocks<'a>(input: &mut Input<'a>) -> Result<Input<'a>> {
    let start = *input;
    while !input.counted(1)?.is_empty() {}
    Ok(start.up_to(start.len() - input.len()))
}

fn extension([label]: [u8; 1], mut body: Input, scan: &mut Scan) -> Result {
    match label {
        // Timing and looping.
        0xf9 => {}
        0xff if body.starts_with(b"\x0bNETSCAPE2.0") => {}
        // XMP is not cut into blocks. Padding after it brings a reader of blocks to its end.
        0xff if body.strip(b"\x0bXMP DataXMP") => {
            scan.part("XMP", |scan| xml::scan(body.split_at(b"\x01\xff\xfe")?, scan));
        }
        0xfe => {
            while !body.is_empty() {
                scan.field("comment", &text(body.counted(1)?)?);
            }
        }
        _ => scan.unknown("application's block", body),
    }
    Ok(())
}
