//! Colour profiles. Their numbers stay, so that colours do. Names, dates and serial numbers go.

use super::{Refusal::Damaged, Result};
use crate::{formats::mp4::is_among, input::Input, metadata::icc};

const HEADER_BYTES: usize = 128;
/// The header's size; version, class and colour spaces; signature; intent and white.
const HEADER_KEPT: [std::ops::Range<usize>; 4] = [0..4, 8..24, 36..40, 64..80];
/// The tags that say what a colour is.
const LISTED: &[u8] = b"rXYZ gXYZ bXYZ rTRC gTRC bTRC kTRC wtpt bkpt chad chrm cicp lumi \
    A2B0 A2B1 A2B2 B2A0 B2A1 B2A2 D2B0 D2B1 D2B2 D2B3 B2D0 B2D1 B2D2 B2D3 gamt";
/// A text in one language, and of no letters.
const EMPTY_TRANSLATIONS: &[u8] = b"mluc\0\0\0\0\0\0\0\x01\0\0\0\x0cenUS\0\0\0\0\0\0\0\x1c";

/// A profile of the same length, in which each tag that is kept is in its old place.
pub fn clean(profile: Input) -> Result<Vec<u8>> {
    let old = profile.bytes()?;
    let tags = icc::tags(profile)?;
    let table_end = HEADER_BYTES + 4 + 12 * tags.len();
    let mut new = vec![0; old.len()];
    for range in HEADER_KEPT {
        new[range.clone()].copy_from_slice(&old[range]);
    }
    let mut rows = Vec::new();
    for (name, tag) in tags {
        let Ok(kind) = tag.clone().array::<4>() else { continue };
        let start = (tag.start() - profile.start()) as usize;
        let bytes = match (&name, &kind) {
            _ if is_among(LISTED, &name) && icc::NUMBERS.contains(&&kind) => {
                &old[start..][..tag.len() as usize]
            }
            // Every profile must have these two, so they stay with no text.
            (b"desc" | b"cprt", b"mluc") => EMPTY_TRANSLATIONS,
            (b"desc" | b"cprt", b"desc") => b"desc\0\0\0\0\0\0\0\x01",
            (b"desc" | b"cprt", b"text") => b"text",
            _ => continue,
        };
        if start < table_end || bytes.len() as u64 > tag.len() {
            return Err(Damaged);
        }
        new[start..][..bytes.len()].copy_from_slice(bytes);
        rows.push([name, (start as u32).to_be_bytes(), (tag.len() as u32).to_be_bytes()].concat());
    }
    let table = [(rows.len() as u32).to_be_bytes().to_vec(), rows.concat()].concat();
    new[HEADER_BYTES..][..table.len()].copy_from_slice(&table);
    Ok(new)
}
