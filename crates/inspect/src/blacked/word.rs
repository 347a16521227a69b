//! The styles and the text of a `.docx`.

use super::{
    Colours, Paint, Passage,
    package::Styles,
    tags::{Path, Step, Tag, walk},
};
use crate::{input::Result, scan::Scan};

pub fn scan(xml: &str, styles: &mut Styles, scan: &mut Scan) -> Result {
    if !styles.may_hide()
        && !["shd ", "highlight ", "style ", "color "].iter().any(|it| xml.contains(it))
    {
        return Ok(());
    }
    // One for each open style, cell, paragraph and run.
    let mut open = Vec::<Colours>::new();
    let mut name = None;
    let mut base = None;
    let mut passage = Passage::default();
    walk(xml, scan, |step, path, scan| match step {
        Step::Open(tag) => match tag.name {
            "style" => {
                name = tag.get("styleId");
                open.push(Colours::default());
            }
            "basedOn" => base = tag.get("val"),
            // A text box has its own ground.
            "txbxContent" => open.push(Colours::default()),
            "tc" | "p" | "r" => open.push(open.last().copied().unwrap_or_default()),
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
fn set(style: &mut Colours, tag: &Tag, path: &Path, styles: &Styles) {
    let is_of = |owner, list| path.ends_with(&[owner, list]) || path.ends_with(&["style", list]);
    let value = || tag.get("val").unwrap_or_default();
    let shading = || Paint::of_shading(|name| tag.get(name));
    match tag.name {
        "rStyle" if is_of("r", "rPr") => *style = styles.get(&value()).within(style),
        "pStyle" if is_of("p", "pPr") => *style = styles.get(&value()).within(style),
        "color" if is_of("r", "rPr") => style.ink = Some(Paint::of_hex(&value())),
        "highlight" if is_of("r", "rPr") => style.highlight = Some(Paint::of_highlight(&value())),
        "shd" if is_of("r", "rPr") => style.shading = Some(shading()),
        "shd" if is_of("p", "pPr") => style.paragraph = Some(shading()),
        "shd" if is_of("tc", "tcPr") => style.cell = Some(shading()),
        _ => {}
    }
}
