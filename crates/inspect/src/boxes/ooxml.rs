//! The shapes of a `.docx`, an `.xlsx` or a `.pptx`.

use shelf_document::colours::Paint;

use super::{
    OPACITY_MIN, Shape, Sheet, UNITS_PER_POINT,
    placeholders::{Place, Placeholder, Placeholders},
    points, report_at_cell,
};
use crate::{
    blacked::tags::{Path, Step, Tag, walk},
    input::Result,
    scan::Scan,
};

const OPAQUE: f64 = 100_000.0;
/// What a slide or a sheet can have on it. `contentPart` is ink.
const SHAPES: [&str; 5] = ["sp", "cxnSp", "pic", "graphicFrame", "contentPart"];

/// The text of a `.docx`, or one of its notes or headers.
pub fn scan_document(xml: &str, is_margin: bool, scan: &mut Scan) -> Result {
    if !["anchor ", "position:absolute"].iter().any(|it| xml.contains(it)) {
        return Ok(());
    }
    let mut sheet = Sheet { is_margin, ..Sheet::default() };
    walk(xml, scan, |step, path, scan| match step {
        // A copy for older programs.
        _ if path.contains("Fallback") => {}
        Step::Open(tag) if tag.name == "drawing" => {
            sheet.open.push(Shape { is_out_of_the_way: true, ..Shape::default() })
        }
        Step::Open(tag) if is_old_shape(tag.name, path) => sheet.open.push(old_shape(&tag)),
        Step::Close(name) if name == "drawing" || is_old_shape(name, path) => sheet.end_shape(scan),
        step => take(&mut sheet, step, path, scan),
    })
}

/// Notes where the placeholders of a layout or a master lie.
pub fn read_template(
    part: &str,
    xml: &str,
    placeholders: &mut Placeholders,
    scan: &mut Scan,
) -> Result {
    each_on_slide(xml, scan, |shape, placeholder, _| {
        if let Some((placeholder, corner)) = placeholder.zip(shape.corner) {
            placeholders.add(part, placeholder, (corner, shape.size));
        }
    })
}

pub fn scan_slide(part: &str, xml: &str, placeholders: &Placeholders, scan: &mut Scan) -> Result {
    let mut slide = Sheet { slide: Some(Vec::new()), ..Sheet::default() };
    each_on_slide(xml, scan, |mut shape, placeholder, scan| {
        let placeholder = placeholder.filter(|_| shape.corner.is_none());
        if let Some((corner, size)) = placeholder.and_then(|it| placeholders.find(part, &it)) {
            (shape.corner, shape.size) = (Some(corner), size);
        }
        slide.add(shape, scan);
    })
}

/// A group's place, and the place that it has in the units of its members.
#[derive(Default)]
struct Group {
    outer: Place,
    inner: Place,
}

impl Group {
    fn set(&mut self, tag: &Tag, path: &Path) {
        match tag.name {
            "off" => self.outer.0 = lengths(tag, ["x", "y"]),
            "ext" if path.ends_with(&["xfrm"]) => self.outer.1 = lengths(tag, ["cx", "cy"]),
            "chOff" => self.inner.0 = lengths(tag, ["x", "y"]),
            "chExt" => self.inner.1 = lengths(tag, ["cx", "cy"]),
            _ => {}
        }
    }

    /// Gives a member's place in the units around the group.
    fn place(&self, shape: &mut Shape) {
        for axis in (0..2).filter(|axis| self.inner.1[*axis] > 0.0) {
            let scale = self.outer.1[axis] / self.inner.1[axis];
            shape.size[axis] *= scale;
            if let Some(corner) = &mut shape.corner {
                corner[axis] = self.outer.0[axis] + (corner[axis] - self.inner.0[axis]) * scale;
            }
        }
    }
}

/// Passes on each shape, from the lowest, with its place on the slide.
fn each_on_slide(
    xml: &str,
    scan: &mut Scan,
    mut visit: impl FnMut(Shape, Option<Placeholder>, &mut Scan),
) -> Result {
    let (mut sheet, mut groups, mut placeholder) = (Sheet::default(), Vec::<Group>::new(), None);
    walk(xml, scan, |step, path, scan| match step {
        Step::Open(tag) if SHAPES.contains(&tag.name) => sheet.open.push(Shape::default()),
        Step::Close(name) if SHAPES.contains(&name) => {
            // An embedded object has a picture of itself inside.
            let Some(mut shape) = sheet.open.pop().filter(|_| sheet.open.is_empty()) else {
                return;
            };
            shape.is_picture |= is_picture(name, &shape);
            groups.iter().rev().for_each(|group| group.place(&mut shape));
            visit(shape, placeholder.take(), scan);
        }
        Step::Open(tag) if tag.name == "ph" => placeholder = Some(Placeholder::of(&tag)),
        Step::Open(tag) if tag.name == "grpSp" => groups.push(Group::default()),
        Step::Close("grpSp") => _ = groups.pop(),
        Step::Open(tag) if path.contains("grpSpPr") => {
            groups.last_mut().into_iter().for_each(|group| group.set(&tag, path))
        }
        step => take(&mut sheet, step, path, scan),
    })
}

/// A frame with no words is a chart or the like, and one with words is a table.
fn is_picture(name: &str, shape: &Shape) -> bool {
    matches!(name, "pic" | "contentPart") || name == "graphicFrame" && !shape.has_words()
}

fn lengths(tag: &Tag, names: [&str; 2]) -> [f64; 2] {
    names.map(|name| length(tag, name))
}

fn length(tag: &Tag, name: &str) -> f64 {
    tag.get(name).and_then(|it| it.parse().ok()).unwrap_or(0.0) / UNITS_PER_POINT
}

/// The part that has the drawings of one sheet of an `.xlsx`.
pub fn scan_drawings(xml: &str, scan: &mut Scan) -> Result {
    let mut sheet = Sheet::default();
    let mut row = 0;
    let mut column = 0;
    walk(xml, scan, |step, path, scan| match step {
        Step::Text(text) if path.ends_with(&["from", "row"]) => row = text.parse().unwrap_or(0),
        Step::Text(text) if path.ends_with(&["from", "col"]) => column = text.parse().unwrap_or(0),
        Step::Open(tag) if SHAPES.contains(&tag.name) => sheet.open.push(Shape::default()),
        Step::Close(name) if SHAPES.contains(&name) => {
            let Some(mut shape) = sheet.open.pop() else { return };
            shape.is_picture |= is_picture(name, &shape);
            // Only the cells at its corners give the size of such a one.
            if shape.size == [0.0; 2] {
                shape.size = [f64::INFINITY; 2];
            }
            report_at_cell(&shape, row, column, scan);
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
    let is_on = |name| matches!(tag.get(name).as_deref(), Some("1" | "true"));
    // A shape's style gives the fill, unless its own settings have.
    let is_fill =
        path.passes(&["spPr", "solidFill"]) || path.contains("fillRef") && !shape.has_own_fill;
    // In Word, the parts of a group or a canvas are not told apart.
    let is_in_figure = path.contains("wgp") || path.contains("wpc");
    match tag.name {
        "anchor" => (shape.is_out_of_the_way, shape.is_behind_text) = (false, is_on("behindDoc")),
        "extent" => shape.size = lengths(tag, ["cx", "cy"]),
        _ if is_in_figure => {}
        "wgp" | "wpc" | "pic" | "chart" | "contentPart" | "imagedata" => shape.is_picture = true,
        "cNvPr" | "docPr" => shape.is_out_of_the_way |= is_on("hidden"),
        "wrapSquare" | "wrapTight" | "wrapThrough" | "wrapTopAndBottom" => {
            shape.is_out_of_the_way = true
        }
        "wrap" => shape.is_out_of_the_way |= tag.get("type").is_some_and(|it| it != "none"),
        "off" if path.ends_with(&["xfrm"]) => shape.corner = Some(lengths(tag, ["x", "y"])),
        "ext" if path.ends_with(&["xfrm"]) => shape.size = lengths(tag, ["cx", "cy"]),
        "ln" if path.ends_with(&["spPr"]) => shape.pen = length(tag, "w"),
        "noFill" if path.ends_with(&["spPr", "ln"]) => shape.pen = 0.0,
        "lnTo" | "cubicBezTo" | "quadBezTo" => shape.bends += 1,
        "solidFill" | "noFill" | "gradFill" | "blipFill" | "pattFill" | "grpFill"
            if path.ends_with(&["spPr"]) =>
        {
            (shape.has_own_fill, shape.is_filled) = (true, tag.name != "noFill");
        }
        // A table's cell.
        "solidFill" if path.ends_with(&["tcPr"]) => shape.is_filled = true,
        "fillRef" if !shape.has_own_fill => {
            let is_line = path.contains("cxnSp");
            shape.is_filled = tag.number("idx") != Some(0) && !is_line;
        }
        "fill" => shape.is_see_through |= tag.get("opacity").is_some_and(|it| is_faint(&it)),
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

/// VML gives an opacity as a share, or in 65,536ths with an `f`.
fn is_faint(opacity: &str) -> bool {
    let (number, whole) = opacity.strip_suffix('f').map_or((opacity, 1.0), |it| (it, 65_536.0));
    number.parse::<f64>().is_ok_and(|it| it < OPACITY_MIN * whole)
}

/// Word 2007 draws in VML, and so does a later Word in a file from then.
fn is_old_shape(name: &str, path: &Path) -> bool {
    let names = ["rect", "roundrect", "oval", "shape", "line", "polyline", "group", "image"];
    names.contains(&name) && (path.ends_with(&["pict"]) || path.ends_with(&["object"]))
}

fn old_shape(tag: &Tag) -> Shape {
    let style = tag.get("style").unwrap_or_default();
    let setting = |name| style.split(';').find_map(|it| it.trim().strip_prefix(name));
    let colour = tag.get("fillcolor").unwrap_or("white".into());
    let colour = colour.split(' ').next().unwrap_or_default();
    let is_line = tag.name == "line" || tag.get("connectortype").is_some();
    Shape {
        is_picture: matches!(tag.name, "group" | "image"),
        is_filled: !is_line && !matches!(tag.get("filled").as_deref(), Some("f" | "false")),
        fill: if colour.starts_with('#') {
            Paint::of_hex(colour)
        } else {
            Paint::of_highlight(colour)
        },
        pen: tag.get("strokeweight").and_then(|it| points(&it)).unwrap_or(0.0),
        bends: tag.get("path").or(tag.get("points")).map_or(0, |it| it.matches(',').count() / 2),
        is_out_of_the_way: setting("position:") != Some("absolute"),
        is_behind_text: setting("z-index:-").is_some(),
        size: ["width:", "height:"].map(|name| setting(name).and_then(points).unwrap_or(0.0)),
        ..Shape::default()
    }
}
