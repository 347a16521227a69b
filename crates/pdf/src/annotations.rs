//! Comments, marks and form entries. The renderer draws only those that carry their own picture.

use hayro::hayro_syntax::{
    object::{Array, Dict, Name, Object},
    page::Page,
};
use serde::{Deserialize, Serialize};

use crate::decode_string;

const NOTES_MAX: usize = 500;
const NOTE_CHARS_MAX: usize = 5000;
/// How far up its tree a form field is followed.
const DEPTH_MAX: usize = 16;
/// An annotation's flags Hidden and NoView, and a field's flag Password.
const UNSEEN: u32 = 1 << 1 | 1 << 5;
const PASSWORD: u32 = 1 << 13;

/// A comment or a form entry.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Who commented, or the field's name. It may be empty.
    pub label: String,
    /// What was written.
    pub text: String,
}

/// The notes that the page's `text` does not have, and whether the picture lacks something that
/// other viewers would draw.
pub fn undrawn(page: &Page<'_>, text: &str) -> (Vec<Note>, bool) {
    let shown = without_spaces(text);
    let catalog = page.xref().get::<Dict<'_>>(page.xref().root_id());
    // Such a form is laid out by a program of its own, and its pages only ask for that program.
    let mut lacks_marks = catalog.is_some_and(|it| it.get("NeedsRendering") == Some(true));
    let mut notes = Vec::new();
    let annotations = page.raw().get::<Array<'_>>("Annots");
    for annotation in annotations.iter().flat_map(Array::filter_iter::<Dict<'_>>) {
        let kind = annotation.get::<Name<'_>>("Subtype");
        let kind = kind.as_ref().map_or("", Name::as_str);
        if annotation.get::<u32>("F").unwrap_or(0) & UNSEEN != 0 || matches!(kind, "Link" | "Popup")
        {
            continue;
        }
        let is_drawn = annotation.contains_key("AP");
        let note =
            if kind == "Widget" { entry(&annotation, is_drawn) } else { comment(&annotation) };
        let note = note.filter(|note| !shown.contains(&without_spaces(&note.text)));
        lacks_marks |= !is_drawn && (kind != "Widget" || note.is_some());
        notes.extend(note);
        if notes.len() == NOTES_MAX {
            return (notes, true);
        }
    }
    (notes, lacks_marks)
}

fn comment(annotation: &Dict<'_>) -> Option<Note> {
    let text = text_of(annotation.get("Contents")?)?;
    Some(Note { label: annotation.get("T").and_then(text_of).unwrap_or_default(), text })
}

/// A field may leave its value and its name to the fields above it.
fn entry(widget: &Dict<'_>, is_drawn: bool) -> Option<Note> {
    let inherited = |key: &str| {
        let fields = std::iter::successors(Some(widget.clone()), |field| field.get("Parent"));
        fields.take(DEPTH_MAX).find_map(|field| field.get::<Object<'_>>(key))
    };
    if inherited("Ff").and_then(Object::into_i32).unwrap_or(0).cast_unsigned() & PASSWORD != 0 {
        return None;
    }
    let text = match inherited("V")? {
        // A box that is ticked.
        Object::Name(state) if !is_drawn && state.as_str() != "Off" => {
            format!("☑ {}", state.as_str())
        }
        Object::Array(choices) => {
            choices.iter().take(NOTES_MAX).filter_map(text_of).collect::<Vec<_>>().join(", ")
        }
        value => text_of(value)?,
    };
    Some(Note { label: inherited("T").and_then(text_of).unwrap_or_default(), text })
}

fn text_of(value: Object<'_>) -> Option<String> {
    let text = match value {
        Object::String(text) => decode_string(&text),
        Object::Stream(text) => decode_string(&text.decoded_data().ok()?),
        _ => return None,
    };
    Some(text.replace("\r\n", "\n").replace('\r', "\n").chars().take(NOTE_CHARS_MAX).collect())
}

fn without_spaces(text: &str) -> String {
    text.split_whitespace().collect()
}
