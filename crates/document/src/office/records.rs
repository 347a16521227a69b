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

pub struct Record<'a> {
    pub kind: usize,
    pub instance: usize,
    pub is_container: bool,
    pub body: &'a [u8],
}

impl<'a> Record<'a> {
    /// Takes a head off `records`, and gives the length that it names. The body may be cut short.
    fn begin(records: &mut &'a [u8]) -> Option<(Self, usize)> {
        let (head, kind) = number(records, 0, 2).zip(number(records, 2, 2))?;
        let length = number(records.split_off(..8)?, 4, 4)?;
        let body = records.get(..length).unwrap_or(records);
        Some((Self { kind, instance: head >> 4, is_container: head & 0xf == 0xf, body }, length))
    }

    pub fn text(&self) -> Option<String> {
        match self.kind {
            0xfa0 | 0xfba => Some(wide_text(self.body)),
            0xfa8 => Some(narrow_text(self.body)),
            _ => None,
        }
    }
}

/// The whole records of one level.
pub fn children(mut records: &[u8]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        let (record, length) = Record::begin(&mut records)?;
        records.split_off(..length).map(|_| record)
    })
}

/// Tells every text in the records of a presentation or a drawing, wherever it belongs.
pub fn texts(mut records: &[u8], tell: &mut dyn FnMut(&str)) -> Coverage {
    const WORD_ART: usize = 0xc0;
    const DESCRIPTION: usize = 0x381;
    while let Some((record, length)) = Record::begin(&mut records) {
        if record.is_container {
            continue;
        }
        let Some(body) = records.split_off(..length) else { return Coverage::Partial };
        match record.text() {
            Some(text) => tell(&text),
            // A shape's settings. The long ones follow the list.
            None if record.kind == 0xf00b => {
                let (list, mut long) =
                    body.split_at_checked(6 * record.instance).unwrap_or_default();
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
