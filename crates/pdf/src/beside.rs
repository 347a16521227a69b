//! The texts that a file keeps beside its pages. The index reads them, and so does the check.

use std::collections::HashSet;

use hayro::hayro_syntax::{
    Pdf,
    object::{Array, Dict, Name},
};

use crate::{annotations, decode_string};

const NODES_MAX: usize = 200_000;

/// What such a text is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aside {
    /// The file's title, subject or keywords.
    Title,
    /// Who wrote the file, or a comment.
    Author,
    /// An entry of the outline.
    Bookmark,
    /// What an annotation says.
    Comment,
    /// What kind of comment it is, where a link leads, or what belongs in a field.
    Hint,
    /// What a form's field holds.
    Value,
}

/// All of them, whether they are shown or not, and whether there were few enough to list.
pub fn texts_beside_pages(pdf: &Pdf) -> (Vec<(Aside, String)>, bool) {
    use Aside::*;
    let catalog = pdf.xref().get::<Dict<'_>>(pdf.xref().root_id()).unwrap_or_default();
    let about = pdf.metadata();
    let about = [
        (Title, &about.title),
        (Title, &about.subject),
        (Title, &about.keywords),
        (Author, &about.author),
    ];
    let about =
        about.into_iter().filter_map(|(kind, it)| Some((kind, decode_string(it.as_ref()?))));
    let mut texts = Vec::from_iter(about);
    let mut nodes = Vec::from_iter(
        ["Outlines", "AcroForm"].iter().filter_map(|it| catalog.get::<Dict<'_>>(*it)),
    );
    let lists = pdf.pages().iter().filter_map(|it| it.raw().get::<Array<'_>>("Annots"));
    lists.for_each(|list| nodes.extend(list.filter_iter::<Dict<'_>>()));
    let mut seen = HashSet::new();
    while let Some(node) = nodes.pop().filter(|_| seen.len() < NODES_MAX) {
        if !seen.insert(node.data().as_ptr()) {
            continue;
        }
        let kind = node.get::<Name<'_>>("Subtype");
        let kind = kind.as_ref().map(Name::as_str);
        let is_comment = kind.is_some_and(|it| it != "Widget");
        let contents = if matches!(kind, Some("Link" | "Widget")) { Hint } else { Comment };
        let keys = [
            (Bookmark, "Title"),
            (contents, "Contents"),
            (Hint, "Subj"),
            (Hint, "TU"),
            (Comment, "OverlayText"),
        ];
        let keys = keys.into_iter().chain(is_comment.then_some((Author, "T")));
        let text = |(kind, key)| Some((kind, annotations::text_of(node.get(key)?)?));
        texts.extend(keys.filter_map(text));
        texts.extend(annotations::entry(&node, true).map(|it| (Value, it.text)));
        nodes.extend(["First", "Next"].iter().filter_map(|it| node.get::<Dict<'_>>(*it)));
        let lists = ["Fields", "Kids"].iter().filter_map(|it| node.get::<Array<'_>>(*it));
        lists.for_each(|list| nodes.extend(list.filter_iter::<Dict<'_>>()));
    }
    (texts, seen.len() < NODES_MAX)
}
