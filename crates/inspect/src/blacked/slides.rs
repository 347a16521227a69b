//! The text of a `.pptx`.

use super::{
    Colours, Paint, Passage,
    tags::{Step, walk},
};
use crate::{input::Result, scan::Scan};

pub fn scan(xml: &str, scan: &mut Scan) -> Result {
    let mut style = Colours::default();
    // The colour that is being read. What is inside its element makes it lighter or darker.
    let mut paint = Paint::Automatic;
    let mut passage = Passage::default();
    // A table's cell gives its fill after its text.
    let mut in_cell = Vec::new();
    walk(xml, scan, |step, path, scan| match step {
        Step::Open(tag) => match tag.name {
            "r" | "fld" => style = Colours { cell: style.cell.take(), ..Colours::default() },
            "solidFill" | "highlight" => paint = Paint::Automatic,
            name => paint = paint.after_drawing_element(name, &tag.get("val").unwrap_or_default()),
        },
        Step::Close("solidFill") if path.ends_with(&["sp", "spPr"]) => style.cell = Some(paint),
        Step::Close("solidFill") if path.ends_with(&["rPr"]) => style.ink = Some(paint),
        Step::Close("highlight") if path.ends_with(&["rPr"]) => style.highlight = Some(paint),
        Step::Close("solidFill") if path.ends_with(&["tcPr"]) => style.cell = Some(paint),
        Step::Text(text) if path.ends_with(&["t"]) && path.contains("tc") => {
            in_cell.push((text.to_owned(), style))
        }
        Step::Close("p") if path.contains("tc") => in_cell.push((" ".into(), style)),
        Step::Close("tc") => {
            let ground = std::mem::take(&mut style).cell;
            for (text, style) in in_cell.drain(..) {
                passage.push(&text, &Colours { cell: ground, ..style }, scan);
            }
            passage.end(scan);
        }
        Step::Text(text) if path.ends_with(&["t"]) => passage.push(text, &style, scan),
        Step::Close("p") => passage.end(scan),
        Step::Close("sp") => style = Colours::default(),
        _ => {}
    })
}
