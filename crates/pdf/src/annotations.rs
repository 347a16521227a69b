//! Comments, marks and form entries. The renderer draws only those that carry their own picture.

use hayro::hayro_syntax::{
    object::{Array, Dict, Name, Object},
    page::Page,
};
use serde::{Deserialize, Serialize};

use crate::{decode_string, layers::Layers};

const NOTES_MAX: usize = 500;
/// Of all the notes of a page.
const NOTES_BYTES_MAX: usize = 1 << 20;
const ATTACHED: &str = "Attached, and only in the saved file";
/// How far up its tree a form field is followed.
const DEPTH_MAX: usize = 16;
/// An annotation's flags Hidden and NoView, and a field's flag Password.
pub const UNSEEN: u32 = 1 << 1 | 1 << 5;
pub const PASSWORD: u32 = 1 << 13;

/// A comment or a form entry.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Who commented, or the field's name. It may be empty.
    pub label: String,
    /// What was written.
    pub text: String,
}

/// A page's notes, and whether it lacks something that other viewers would draw. A note's own
/// picture may be blank or out of date, so every one is listed. The first page names attachments.
pub fn notes(page: &Page<'_>, is_first: bool) -> (Vec<Note>, bool) {
    let catalog = page.xref().get::<Dict<'_>>(page.xref().root_id());
    // Such a form is laid out by a program of its own, and its pages only ask for that program.
    let mut lacks_marks = catalog.as_ref().is_some_and(|it| it.get("NeedsRendering") == Some(true));
    let (mut notes, mut bytes) = (Vec::new(), 0);
    let files = catalog.and_then(|it| it.get::<Dict<'_>>("Names")?.get("EmbeddedFiles"));
    if let Some(files) = files.filter(|_| is_first) {
        lacks_marks |= attachments(files, &mut notes).is_none();
    }
    let layers = Layers::of(page.xref(), page.xref().root_id().into());
    let annotations = page.raw().get::<Array<'_>>("Annots");
    for annotation in annotations.iter().flat_map(Array::filter_iter::<Dict<'_>>) {
        let kind = annotation.get::<Name<'_>>("Subtype");
        let kind = kind.as_ref().map_or("", Name::as_str);
        if annotation.get::<u32>("F").unwrap_or(0) & UNSEEN != 0 || matches!(kind, "Link" | "Popup")
        {
            continue;
        }
        // It could not be taken out, so it may cover something.
        lacks_marks |= layers.is_off(&annotation) || layers.is_in_doubt(&annotation, b"OC");
        let is_drawn = annotation.contains_key("AP");
        let note =
            if kind == "Widget" { entry(&annotation, is_drawn) } else { comment(&annotation) };
        let note = note.filter(|note| !note.text.trim().is_empty());
        bytes += note.as_ref().map_or(0, |it| it.label.len() + it.text.len());
        if notes.len() >= NOTES_MAX || bytes > NOTES_BYTES_MAX {
            return (notes, true);
        }
        lacks_marks |= !is_drawn && (kind != "Widget" || note.is_some());
        notes.extend(note);
        notes.extend(annotation.get("FS").filter(|_| kind == "FileAttachment").map(attachment));
    }
    (notes, lacks_marks)
}

/// Names the files in a tree of names. `None` if there are too many.
fn attachments(root: Dict<'_>, notes: &mut Vec<Note>) -> Option<()> {
    let mut nodes = vec![root];
    for _ in 0..NOTES_MAX {
        let Some(node) = nodes.pop() else { return Some(()) };
        let list = |key: &str| node.get::<Array<'_>>(key);
        nodes.extend(list("Kids").iter().flat_map(Array::filter_iter::<Dict<'_>>).take(NOTES_MAX));
        let names = list("Names");
        // Each name is followed by its file.
        let files = names.iter().flat_map(Array::iter::<Object<'_>>).skip(1).step_by(2);
        notes.extend(files.take(NOTES_MAX).map(attachment));
        (notes.len() < NOTES_MAX).then_some(())?;
    }
    None
}

fn attachment(file: Object<'_>) -> Note {
    let name = match file {
        Object::Dict(file) => file.get("UF").or_else(|| file.get("F")).and_then(text_of),
        other => text_of(other),
    };
    let name = name.unwrap_or_else(|| "a file with no name".into());
    Note { label: ATTACHED.into(), text: name.chars().take(1000).collect() }
}

fn comment(annotation: &Dict<'_>) -> Option<Note> {
    let text = text_of(annotation.get("Contents").or_else(|| annotation.get("RC"))?)?;
    Some(Note { label: annotation.get("T").and_then(text_of).unwrap_or_default(), text })
}

/// A field may leave its value, its name and its kind to the fields above it.
pub fn inherited<'a>(widget: &Dict<'a>, key: &str) -> Option<Object<'a>> {
    let fields = std::iter::successors(Some(widget.clone()), |field| field.get("Parent"));
    fields.take(DEPTH_MAX).find_map(|field| field.get(key))
}

pub fn field_flags(widget: &Dict<'_>) -> u32 {
    inherited(widget, "Ff").and_then(Object::into_i32).unwrap_or(0).cast_unsigned()
}

/// A field's name and value.
pub fn entry(widget: &Dict<'_>, is_drawn: bool) -> Option<Note> {
    let inherited = |key| inherited(widget, key);
    if field_flags(widget) & PASSWORD != 0 {
        return None;
    }
    // A list may keep a code for the choice that it shows.
    let options = inherited("Opt").and_then(Object::into_array);
    let shown = |code: String| {
        let pairs = options.iter().flat_map(Array::filter_iter::<Array<'_>>).take(NOTES_MAX);
        let mut pairs = pairs.map(|pair| Vec::from_iter(pair.iter().take(2).filter_map(text_of)));
        pairs.find(|pair| pair.first() == Some(&code)).and_then(|mut it| it.pop()).unwrap_or(code)
    };
    let text = match inherited("V")? {
        // A box that is ticked.
        Object::Name(state) if !is_drawn && state.as_str() != "Off" => {
            format!("☑ {}", state.as_str())
        }
        Object::Array(choices) => choices
            .iter()
            .take(NOTES_MAX)
            .filter_map(text_of)
            .map(shown)
            .collect::<Vec<_>>()
            .join(", "),
        Object::Number(number) => number.to_string(),
        value => shown(text_of(value)?),
    };
    Some(Note { label: inherited("T").and_then(text_of).unwrap_or_default(), text })
}

pub fn text_of(value: Object<'_>) -> Option<String> {
    let text = match value {
        Object::String(text) => decode_string(&text),
        Object::Stream(text) => decode_string(&text.decoded_data().ok()?),
        _ => return None,
    };
    Some(text.replace("\r\n", "\n").replace('\r', "\n"))
}
