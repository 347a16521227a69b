//! The styles and the text of a `.docx`.

use super::{
    Paint, Passage, Style,
    package::Styles,
    tags::{Path, Step, Tag, walk},
};
use crate::{input::Result, scan::Scan};

/// Word's sixteen colours, which `.doc` numbers from 1.
pub const PALETTE: [(&str, &str); 16] = [
    ("black", "000000"),
    ("blue", "0000ff"),
    ("cyan", "00ffff"),
    ("green", "00ff00"),
    ("magenta", "ff00ff"),
    ("red", "ff0000"),
    ("yellow", "ffff00"),
    ("white", "ffffff"),
    ("darkBlue", "000080"),
    ("darkCyan", "008080"),
    ("darkGreen", "008000"),
    ("darkMagenta", "800080"),
    ("darkRed", "800000"),
    ("darkYellow", "808000"),
    ("darkGray", "808080"),
    ("lightGray", "c0c0c0"),
];

pub fn scan(xml: &str, styles: &mut Styles, scan: &mut Scan) -> Result {
    if !styles.may_hide() && !["shd ", "highlight ", "style "].iter().any(|it| xml.contains(it)) {
        return Ok(());
    }
    // One for each open style, cell, paragraph and run.
    let mut open = Vec::<Style>::new();
    let mut name = None;
    let mut base = None;
    let mut passage = Passage::default();
    walk(xml, scan, |step, path, scan| match step {
        Step::Open(tag) => match tag.name {
            "style" => {
                name = tag.get("styleId");
                open.push(Style::default());
            }
            "basedOn" => base = tag.get("val"),
            // A text box has its own ground.
            "txbxContent" => open.push(Style::default()),
            "tc" | "p" | "r" => open.push(open.last().cloned().unwrap_or_default()),
            "tab" | "br" if path.ends_with(&["r"]) => {
                open.last().into_iter().for_each(|style| passage.push(" ", style, scan));
            }
            _ => open.last_mut().into_iter().for_each(|style| set(style, &tag, path, styles)),
        },
        Step::Text(text) if path.ends_with(&["t"]) => {
            open.last().into_iter().for_each(|style| passage.push(text, style, scan));
        }
        Step::Close("style") => {
            let defined = open.pop().map(|style| (style, base.take()));
            styles.0.extend(name.take().zip(defined));
        }
        Step::Close("r") => drop(open.pop()),
        Step::Close("p" | "tc" | "txbxContent") => {
            passage.end(scan);
            open.pop();
        }
        _ => {}
    })
}

/// Applies one property. Those of a paragraph's mark, and those from before a change, do not count.
fn set(style: &mut Style, tag: &Tag, path: &Path, styles: &Styles) {
    let is_of = |owner, list| path.ends_with(&[owner, list]) || path.ends_with(&["style", list]);
    let value = || tag.get("val").unwrap_or_default();
    match tag.name {
        "rStyle" if is_of("r", "rPr") => *style = styles.get(&value()).within(style),
        "pStyle" if is_of("p", "pPr") => *style = styles.get(&value()).within(style),
        "color" if is_of("r", "rPr") => style.ink = Some(Paint::of_hex(&value())),
        "highlight" if is_of("r", "rPr") => {
            let name = value();
            let known = PALETTE.iter().find(|(known, _)| *known == name);
            style.highlight = Some(known.map_or(Paint::Automatic, |(_, hex)| Paint::of_hex(hex)));
        }
        "shd" if is_of("r", "rPr") => style.shading = Some(shading(tag)),
        "shd" if is_of("p", "pPr") => style.paragraph = Some(shading(tag)),
        "shd" if is_of("tc", "tcPr") => style.cell = Some(shading(tag)),
        _ => {}
    }
}

/// A pattern in one colour lies on a fill in another.
fn shading(tag: &Tag) -> Paint {
    let paint = |name| Paint::of_hex(&tag.get(name).unwrap_or_default());
    match (tag.get("val").as_deref(), paint("color")) {
        (Some("nil"), _) => Paint::Automatic,
        (Some("solid" | "pct95" | "pct90"), Paint::Automatic) => Paint::BLACK,
        (Some("solid" | "pct95" | "pct90"), pattern) => pattern,
        _ => paint("fill"),
    }
}
