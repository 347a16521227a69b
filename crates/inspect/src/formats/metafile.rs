//! EMF and WMF: lists of drawing commands, which Office files use for pasted pictures.

use crate::{
    input::{Input, Result},
    metadata::wide_text,
    scan::Scan,
    sweep,
};

/// Whether a file that starts with these bytes is EMF or WMF.
pub fn is_metafile(start: &[u8]) -> bool {
    is_emf(start)
        || start.starts_with(b"\xd7\xcd\xc6\x9a")
        || matches!(start, [1 | 2, 0, 9, 0, 0, 1 | 3, ..])
}

fn is_emf(start: &[u8]) -> bool {
    start.starts_with(b"\x01\0\0\0") && start.get(40..44) == Some(b" EMF")
}

/// Checks a file. The commands are content, but they may carry the picture or PDF they came from.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    if is_emf(&input.up_to(44).bytes()?) {
        let mut header = input.after(60)?;
        let (chars, offset) = (header.le(4)?, header.le(4)?);
        scan.field("description", &wide_text(input.slice(offset, chars * 2)?)?);
    }
    sweep::bytes(input, scan)
}
