//! The numbers, strings and records of Office's binary formats.

use crate::Coverage;

/// The number of `width` bytes at `at`, lowest first.
pub fn number(bytes: &[u8], at: usize, width: usize) -> Option<usize> {
    let bytes = bytes.get(at..)?.get(..width)?;
    Some(bytes.iter().rfold(0, |sum, byte| sum << 8 | usize::from(*byte)))
}

pub fn wide_text(bytes: &[u8]) -> String {
    encoding_rs::UTF_16LE.decode_without_bom_handling(bytes).0.into()
}

/// Each byte is a character's number.
pub fn narrow_text(bytes: &[u8]) -> String {
    encoding_rs::mem::decode_latin1(bytes).into()
}

/// Tells every text in the records of a presentation or a drawing, wherever it belongs.
pub fn texts(mut records: &[u8], tell: &mut dyn FnMut(&str)) -> Coverage {
    const CONTAINER: usize = 0xf;
    const WORD_ART: usize = 0xc0;
    const DESCRIPTION: usize = 0x381;
    while let Some(((head, kind), length)) =
        number(records, 0, 2).zip(number(records, 2, 2)).zip(number(records, 4, 4))
    {
        records = &records[8..];
        let length = if head & 0xf == CONTAINER { 0 } else { length };
        let Some(body) = records.split_off(..length) else { return Coverage::Partial };
        match kind {
            0xfa0 | 0xfba => tell(&wide_text(body)),
            0xfa8 => tell(&narrow_text(body)),
            // A shape's settings. The long ones follow the list.
            0xf00b => {
                let (list, mut long) = body.split_at_checked(6 * (head >> 4)).unwrap_or_default();
                for setting in list.chunks(6).filter(|it| it[1] >= 0x80) {
                    let value = number(setting, 2, 4).and_then(|length| long.split_off(..length));
                    if let Some(WORD_ART | DESCRIPTION) =
                        number(setting, 0, 2).map(|it| it & 0x3fff)
                    {
                        let Some(value) = value else { return Coverage::Partial };
                        tell(wide_text(value).trim_end_matches('\0'));
                    }
                }
            }
            _ => {}
        }
    }
    Coverage::Whole
}
