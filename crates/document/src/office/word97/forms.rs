//! What a form's boxes and lists show, which Word 97 keeps apart from the text.

use crate::office::records::{number, wide_text};

const HEAD_BYTES: usize = 0x44;
/// Stands for the field's default.
const UNCHOSEN: usize = 25;

/// A link keeps its address in the same way.
pub fn is_field(data: &[u8]) -> bool {
    number(data, HEAD_BYTES, 4) == Some(0xffff_ffff)
}

/// What the field at the start of `data` shows, and all that it offers.
pub fn field(data: &[u8]) -> Option<(String, Vec<String>)> {
    let bits = number(data, HEAD_BYTES + 4, 2)?;
    if bits & 3 == 0 {
        return Some(Default::default());
    }
    let rest = &mut data.get(HEAD_BYTES + 10..)?;
    // Its name, its default, and five texts for help and macros.
    string(rest, 2)?;
    let default = number(rest.split_off(..2)?, 0, 2)?;
    let chosen = Some(bits >> 2 & 0x1f).filter(|it| *it != UNCHOSEN).unwrap_or(default);
    if bits & 3 == 1 {
        return Some((if chosen == 0 { "☐" } else { "☒" }.into(), Vec::new()));
    }
    (0..5).try_for_each(|_| string(rest, 2).map(drop))?;
    let count = number(rest.split_off(..6)?, 2, 2)?;
    let all: Vec<_> = (0..count).map(|_| string(rest, 0)).collect::<Option<_>>()?;
    Some((all.get(chosen).cloned().unwrap_or_default(), all))
}

fn string(rest: &mut &[u8], end_bytes: usize) -> Option<String> {
    let length = 2 * number(rest.split_off(..2)?, 0, 2)?;
    Some(wide_text(&rest.split_off(..length + end_bytes)?[..length]))
}
