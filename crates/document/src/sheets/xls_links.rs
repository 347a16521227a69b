//! Where the links of an `.xls` lead ([MS-OSHARED] 2.3.7). The library gives only the place
//! of a link that names one, and can lose the end of its address.

use office_oxide::xls::hyperlink::parse_hlink;

use crate::office::records::{number, wide_text};

/// In a link's record, after its cells, its class and its version.
const FLAGS: usize = 28;
const HAS_TARGET: u8 = 0x01;
const HAS_PLACE: u8 = 0x08;
const HAS_LABEL: u8 = 0x10;
const HAS_FRAME: u8 = 0x80;
/// The class of a target that is a web address.
const WEB_ADDRESS: &[u8] = b"\xe0\xc9\xea\x79\xf9\xba\xce\x11\x8c\x82\x00\xaa\x00\x4b\xa9\x0b";

/// `None` for a place in this workbook.
pub fn address_in(record: &[u8]) -> Option<String> {
    let flags = *record.get(FLAGS).filter(|it| *it & HAS_TARGET != 0)?;
    let mut rest = record.get(FLAGS + 4..)?;
    for _ in [HAS_LABEL, HAS_FRAME].iter().filter(|it| flags & *it != 0) {
        take_text(&mut rest, 2)?;
    }
    let Some(mut rest) = rest.strip_prefix(WEB_ADDRESS) else {
        let mut placeless = record.to_vec();
        placeless[FLAGS] &= !HAS_PLACE;
        return Some(parse_hlink(&placeless)?.target);
    };
    let address = take_text(&mut rest, 1)?;
    let place = take_text(&mut rest, 2).filter(|_| flags & HAS_PLACE != 0);
    Some(place.map_or(address.clone(), |place| format!("{address}#{place}")))
}

/// It follows its length, in units of so many bytes, and ends at its first zero.
fn take_text(bytes: &mut &[u8], unit: usize) -> Option<String> {
    let length = number(bytes.split_off(..4)?, 0, 4)?.checked_mul(unit)?;
    wide_text(bytes.split_off(..length)?).split('\0').next().map(String::from)
}

/// A call is its kind, its count of arguments and its function's number, which for a link is 359.
pub fn calls_link(formula: &[u8]) -> bool {
    formula.windows(4).any(|it| matches!(it, [0x22 | 0x42 | 0x62, 1 | 2, 0x67, 0x01]))
}
