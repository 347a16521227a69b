//! The fields of Word that show words straight from their instructions.

use super::draft::{Draft, Look};
use crate::links;

/// A link's words are what its field stores, from the end of its `instruction` to its own.
pub fn note_link(instruction: &str, ends_field: bool, draft: &mut Draft, look: Look) {
    if ends_field {
        draft.end_link(look);
    } else if let Some(address) = links::in_field(instruction) {
        draft.begin_link(address, look);
    }
}

/// What the field shows in its sentence. A reading aid that stands above that is only searched.
pub fn shown(instruction: &str, draft: &mut Draft) -> String {
    let (kind, rest) = instruction.trim().split_once(' ').unwrap_or_default();
    match &*kind.to_uppercase() {
        "EQ" if let Some((reading, base)) = ruby(rest) => {
            draft.spare(reading);
            base.into()
        }
        "EQ" | "MACROBUTTON" | "GOTOBUTTON" => format!("{{{rest}}}"),
        _ => String::new(),
    }
}

/// The reading and the base of `\* jc2 \o\ad(\s\up 9(reading),base)`.
fn ruby(code: &str) -> Option<(&str, &str)> {
    let (switches, rest) = code.split_once(r"(\s\up")?;
    let (reading, rest) = rest.split_once('(')?.1.split_once(')')?;
    let base = rest.strip_prefix([',', ';'])?.strip_suffix(')')?;
    (switches.starts_with(r"\* jc") && switches.contains(r"\o")).then_some((reading, base))
}
