//! TIFF, and the raw camera formats that are built on it.

use crate::{
    input::{Input, Result},
    metadata::exif,
    scan::Scan,
};

/// Whether a file that starts with these bytes is TIFF or BigTIFF.
pub fn is_tiff(start: &[u8]) -> bool {
    matches!(start, [b'I', b'I', 42 | 43, 0, ..] | [b'M', b'M', 0, 42 | 43, ..])
}

/// Checks a file.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    let end = exif::directories(input, scan)?;
    scan.file("data after the picture", input.after(end.min(input.len()))?);
    Ok(())
}
