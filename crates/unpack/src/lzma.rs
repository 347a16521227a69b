//! LZMA, as `.lzma` files, zip and 7z hold it. Its lookback grows only as the output does.

use std::io::{self, Read};

use lzma_rust2::LzmaReader;

use crate::{
    ReadWith,
    parts::{Lookback, TOO_LONG_A_LOOKBACK, Visit, pass},
    window::Window,
};

/// The settings that every tool uses, unless it is told otherwise.
pub const USUAL_PROPERTIES: u8 = 0x5d;
/// The size of a stream that ends with a mark, or whose end is not known.
pub const UNKNOWN_SIZE: u64 = u64::MAX;
/// Other bytes hardly ever decode as LZMA for so long, and no secret packs into fewer.
pub const PROOF_BYTES: usize = 48;

/// Whether a stream starts with many zeros. They decode well, but no encoder writes them.
pub fn is_mostly_zeros(ahead: &[u8]) -> bool {
    ahead.iter().take(PROOF_BYTES).filter(|byte| **byte == 0).count() >= PROOF_BYTES / 4
}

/// A decoder that gives all that came before any damage.
pub fn reader<R: Read>(
    from: R,
    size: u64,
    properties: u8,
    lookback_bytes: u32,
) -> io::Result<LzmaReader<R>> {
    let mut reader = LzmaReader::new_with_props(from, size, properties, lookback_bytes, None)?;
    reader.set_defer_errors(true);
    Ok(reader)
}

/// Visits a `.lzma` file.
pub fn file(from: &mut Window, lookback: Lookback, visit: Visit) -> io::Result<()> {
    let (mut settings, mut size) = ([0; 5], [0; 8]);
    from.read_exact(&mut settings)?;
    from.read_exact(&mut size)?;
    if is_mostly_zeros(from.peek(PROOF_BYTES)) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    stream(from, settings, u64::from_le_bytes(size), lookback, visit)
}

/// Visits a stream whose `settings` are its properties and the length of its lookback.
pub fn stream(
    from: &mut Window,
    [properties, a, b, c, d]: [u8; 5],
    size: u64,
    lookback: Lookback,
    visit: Visit,
) -> io::Result<()> {
    let (wanted, allowed) = (u32::from_le_bytes([a, b, c, d]), lookback.lzma_bytes);
    let part = reader(from, size, properties, wanted.min(allowed))?;
    if wanted > allowed { pass_within(allowed, part, visit) } else { pass(part, visit) }?;
    // The decoder has read past its end.
    Err(io::ErrorKind::Other.into())
}

/// Visits `part`, whose decoder may have been given less lookback than it needs.
pub fn pass_within(lookback_bytes: u32, mut part: impl Read, visit: Visit) -> io::Result<()> {
    let mut total = 0;
    let counted = |buffer: &mut [u8]| match part.read(buffer) {
        // A match reaches too far back. The read that fails may have made some bytes too.
        Err(error)
            if error.kind() == io::ErrorKind::Other
                && total + buffer.len() as u64 > lookback_bytes.into() =>
        {
            Err(TOO_LONG_A_LOOKBACK.into())
        }
        read => read.inspect(|count| total += *count as u64),
    };
    pass(ReadWith(counted), visit)
}
