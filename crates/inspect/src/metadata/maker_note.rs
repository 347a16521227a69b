//! The camera maker's own block of Exif. Makers publish no layout, so it always counts as unread.

use std::sync::LazyLock;

use regex::bytes::Regex;

use super::{
    decode,
    exif::{Field, Tiff},
    text,
};
use crate::{
    Kind,
    input::{Input, Result},
    scan::Scan,
    sweep::pattern,
};

/// Words that end in a zero byte, as a name in a field of fixed size does.
static WORDS: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"([A-Z][A-Za-z.'-]{2,}(?: +[A-Za-z][A-Za-z.'-]*)+) *\x00"));

/// Reports what can be read without the layout, and Canon's owner, whose place is well known.
pub fn scan(tiff: Tiff, note: &Field, make: &str, scan: &mut Scan) -> Result {
    let value = note.value?;
    scan.unknown("", value);
    if make.starts_with("Canon")
        && let Ok((fields, _)) = tiff.fields(note.offset)
    {
        canon(&fields, scan)?;
    }
    words(value, scan)
}

fn canon(fields: &[Field], scan: &mut Scan) -> Result {
    for field in fields.iter().filter(|field| field.is_text()) {
        let kind = match field.tag {
            0x9 => Kind::Owner,
            0x96 => Kind::Serial,
            _ => continue,
        };
        // Editors move the block without mending its offsets, which then point at noise.
        let value = text(field.value?)?;
        scan.add(
            kind,
            value
                .split('\0')
                .next()
                .filter(|value| !value.contains(char::is_control))
                .unwrap_or_default(),
        );
    }
    Ok(())
}

fn words(note: Input, scan: &mut Scan) -> Result {
    for found in WORDS.captures_iter(&note.bytes()?) {
        scan.field("maker's notes", &decode(&found[1]));
    }
    Ok(())
}
