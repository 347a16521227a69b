//! The shapes of a `.docx`, an `.xlsx` or a `.pptx`.

use shelf_document::colours::Paint;

use super::{OPACITY_MIN, Shape, Sheet, points, report_at_cell};
use crate::{
    blacked::tags::{Path, Step, Tag, walk},
    input::Result,
    scan::Scan,
};

const UNITS_PER_POINT: f64 = 12_700.0;
const OPAQUE: f64 = 100_000.0;

/// The text of a `.docx`, or one of its notes or headers.
pub fn scan_document(xml: &str, scan: &mut Scan) -> Result {
    if !["anchor ", "position:absolute"].iter().any(|it| xml.contains(it)) {
        return Ok(());
    }
    let mut sheet = Sheet::default();
    walk(xml, scan, |step, path, scan| match step {
        // A copy for older programs.
        _ if path.contains("Fallback") => {}
        Step::Open(tag) if tag.name == "drawing" => {
            sheet.open.push(Shape { is_out_of_the_way: true, ..Shape::default() })
        }
        Step::Open(tag) if is_old_box(tag.name, path) => sheet.open.push(old_box(&tag)),
        Step::Close(name) if name == "drawing" || is_old_box(name, path) => sheet.end_shape(scan),
        step => take(&mut sheet, step, path, scan),
    })
}

pub fn scan_slide(xml: &str, scan: &mut Scan) -> Result {
    let is_shape = |name: &str| matches!(name, "sp" | "pic" | "graphicFrame");
    let mut sheet = Sheet { slide: Some(Vec::new()), ..Sheet::default() };
    walk(xml, scan, |step, path, scan| match step {
        Step::Open(tag) if is_shape(tag.name) => {
            sheet.open.push(Shape { is_picture: tag.name == "pic", ..Shape::default() })
        }
        Step::Close(name) if is_shape(name) => sheet.end_shape(scan),
        step => take(&mut sheet, step, path, scan),
    })
}

/// The part that has the drawings of one sheet of an `.xlsx`.
pub fn scan_drawings(xml: &str, scan: &mut Scan) -> Result {
    let mut sheet = Sheet::default();
    let mut row = 0;
    let mut column = 0;
    walk(xml, scan, |step, path, scan| match step {
        Step::Text(text) if path.ends_with(&["from", "row"]) => row = text.parse().unwrap_or(0),
        Step::Text(text) if path.ends_with(&["from", "col"]) => column = text.parse().unwrap_or(0),
        Step::Open(tag) if tag.name == "sp" => sheet.open.push(Shape::default()),
        Step::Close("sp") => {
            if sheet.open.pop().is_some_and(|shape| shape.may_cover()) {
                report_at_cell(row, column, scan);
            }
        }
        step => take(&mut sheet, step, path, scan),
    })
}

/// What all three have in common.
fn take(sheet: &mut Sheet, step: Step, path: &Path, scan: &mut Scan) {
    match step {
        Step::Open(tag) => sheet.open.last_mut().into_iter().for_each(|it| set(it, &tag, path)),
        Step::Text(text) if path.ends_with(&["t"]) => sheet.text(text),
        Step::Close("p") => sheet.end_paragraph(scan),
        _ => {}
    }
}

fn set(shape: &mut Shape, tag: &Tag, path: &Path) {
    let pair = |names: [&str; 2]| {
        names.map(|it| tag.get(it).and_then(|it| it.parse().ok()).unwrap_or(0.0) / UNITS_PER_POINT)
    };
    let is_on = |name| matches!(tag.get(name).as_deref(), Some("1" | "true"));
    // A shape's style gives the fill, unless its own settings have.
    let is_fill =
        path.passes(&["spPr", "solidFill"]) || path.contains("fillRef") && !shape.has_own_fill;
    match tag.name {
        "anchor" => shape.is_out_of_the_way = is_on("behindDoc"),
        "cNvPr" | "docPr" => shape.is_out_of_the_way |= is_on("hidden"),
        "wrapSquare" | "wrapTight" | "wrapThrough" | "wrapTopAndBottom" => {
            shape.is_out_of_the_way = true
        }
        // In Word, a group or a canvas is a figure.
        "wgp" | "wpc" => shape.is_out_of_the_way = true,
        "wrap" => shape.is_out_of_the_way |= tag.get("type").is_some_and(|it| it != "none"),
        "off" if path.ends_with(&["xfrm"]) => shape.corner = Some(pair(["x", "y"])),
        "ext" if path.ends_with(&["xfrm"]) => shape.size = pair(["cx", "cy"]),
        "prstGeom" => {
            shape.is_box = matches!(tag.get("prst").as_deref(), Some("rect" | "roundRect"))
        }
        "solidFill" | "noFill" | "gradFill" | "blipFill" | "pattFill" | "grpFill" => {
            shape.has_own_fill |= path.ends_with(&["spPr"])
        }
        "fillRef" => shape.has_own_fill |= tag.number("idx") == Some(0),
        "fill" => shape.is_see_through |= tag.get("opacity").is_some_and(|it| it != "1"),
        "alpha" if is_fill => {
            let opacity = tag.number("val").map_or(1.0, |it| it as f64 / OPAQUE);
            shape.is_see_through = opacity < OPACITY_MIN;
        }
        name if is_fill => {
            shape.fill = shape.fill.after_drawing_element(name, &tag.get("val").unwrap_or_default())
        }
        _ => {}
    }
}

/// Word 2007 draws in VML, and so does a later Word in a file from then.
fn is_old_box(name: &str, path: &Path) -> bool {
    matches!(name, "rect" | "roundrect") && path.ends_with(&["pict"])
}

fn old_box(tag: &Tag) -> Shape {
    let style = tag.get("style").unwrap_or_default();
    let setting = |name| style.split(';').find_map(|it| it.trim().strip_prefix(name));
    let colour = tag.get("fillcolor").unwrap_or("white".into());
    let colour = colour.split(' ').next().unwrap_or_default();
    Shape {
        is_box: true,
        fill: if colour.starts_with('#') {
            Paint::of_hex(colour)
        } else {
            Paint::of_highlight(colour)
        },
        is_see_through: matches!(tag.get("filled").as_deref(), Some("f" | "false")),
        is_out_of_the_way: setting("position:") != Some("absolute")
            || setting("z-index:-").is_some(),
        size: ["width:", "height:"].map(|name| setting(name).and_then(points).unwrap_or(0.0)),
        ..Shape::default()
    }
}
