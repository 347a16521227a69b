//! The text of a `.pptx`.

use super::{
    Paint, Passage, Style,
    tags::{Step, Tag, walk},
};
use crate::{input::Result, scan::Scan};

pub fn scan(xml: &str, scan: &mut Scan) -> Result {
    let mut style = Style::default();
    // The colour that is being read. What is inside its element makes it lighter or darker.
    let mut paint = Paint::Automatic;
    let mut passage = Passage::default();
    walk(xml, scan, |step, path, scan| match step {
        Step::Open(tag) => match tag.name {
            "r" | "fld" => style = Style { cell: style.cell.take(), ..Style::default() },
            "solidFill" | "highlight" => paint = Paint::Automatic,
            "srgbClr" | "schemeClr" | "prstClr" | "sysClr" => paint = paint_of(&tag),
            "lumMod" | "lumOff" | "tint" | "shade" | "alpha" => {
                let amount = tag.get("val").unwrap_or_default();
                let is_unchanged = amount == "100000" && tag.name != "lumOff";
                if !is_unchanged {
                    // The name keeps only the last change, so that it cannot grow.
                    let base = match &paint {
                        Paint::Named(name) => name.split('|').next().unwrap_or_default().into(),
                        other => format!("{other:?}"),
                    };
                    paint = Paint::Named(format!("{base}|{}{amount}", tag.name));
                }
            }
            _ => {}
        },
        Step::Close("solidFill") if path.ends_with(&["sp", "spPr"]) => {
            style.cell = Some(paint.clone())
        }
        Step::Close("solidFill") if path.ends_with(&["rPr"]) => style.ink = Some(paint.clone()),
        Step::Close("highlight") if path.ends_with(&["rPr"]) => {
            style.highlight = Some(paint.clone())
        }
        Step::Text(text) if path.ends_with(&["t"]) => passage.push(text, &style, scan),
        Step::Close("p") => passage.end(scan),
        Step::Close("sp") => style = Style::default(),
        _ => {}
    })
}

/// A theme's first two colours are taken for black and white, as nearly all are.
fn paint_of(tag: &Tag) -> Paint {
    let value = tag.get("val").unwrap_or_default();
    match &*value {
        _ if tag.name == "srgbClr" => Paint::of_hex(&value),
        "tx1" | "dk1" | "black" | "windowText" => Paint::BLACK,
        "bg1" | "lt1" | "white" | "window" => Paint::WHITE,
        _ => Paint::Named(value),
    }
}
