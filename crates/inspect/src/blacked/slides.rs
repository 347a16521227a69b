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
    walk(xml, scan, |step, path, scan| match step {
        Step::Open(tag) => match tag.name {
            "r" | "fld" => style = Colours { cell: style.cell.take(), ..Colours::default() },
            "solidFill" | "highlight" => paint = Paint::Automatic,
            name => paint = paint.after_drawing_element(name, &tag.get("val").unwrap_or_default()),
        },
        Step::Close("solidFill") if path.ends_with(&["sp", "spPr"]) => style.cell = Some(paint),
        Step::Close("solidFill") if path.ends_with(&["rPr"]) => style.ink = Some(paint),
        Step::Close("highlight") if path.ends_with(&["rPr"]) => style.highlight = Some(paint),
        Step::Text(text) if path.ends_with(&["t"]) => passage.push(text, &style, scan),
        Step::Close("p") => passage.end(scan),
        Step::Close("sp") => style = Colours::default(),
        _ => {}
    })
}
