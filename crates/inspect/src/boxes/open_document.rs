//! The shapes of an `.odt`, an `.ods` or an `.odp`.

use std::collections::HashMap;

use shelf_document::colours::Paint;

use super::{OPACITY_MIN, Shape, Sheet, points};
use crate::{
    blacked::tags::{Step, Tag, walk},
    input::Result,
    scan::Scan,
};

/// What the styles of shapes say, by their names.
#[derive(Default)]
pub struct Styles(HashMap<String, Style>);

#[derive(Clone, Copy, Default)]
struct Style {
    fill: Paint,
    is_unfilled: bool,
    is_see_through: bool,
    is_out_of_the_way: bool,
}

/// A style that others are based on must come before them, as it does in each program's files.
pub fn scan(xml: &str, styles: &mut Styles, scan: &mut Scan) -> Result {
    if !xml.contains("graphic-properties") {
        return Ok(());
    }
    let is_shape = |name: &str| matches!(name, "custom-shape" | "rect" | "frame");
    let mut sheet = Sheet::default();
    let mut defined = None;
    walk(xml, scan, |step, path, scan| match step {
        Step::Open(tag) if tag.name == "style" => {
            let is_of_shapes = tag.get("family").is_some_and(|it| it == "graphic");
            let base = styles.named(tag.get("parent-style-name"));
            defined = tag.get("name").filter(|_| is_of_shapes).map(|name| (name, base));
        }
        Step::Open(tag) if tag.name == "graphic-properties" => {
            defined.iter_mut().for_each(|(_, style)| style.set(&tag))
        }
        Step::Close("style") => styles.0.extend(defined.take()),
        // The shapes of a template lie under everything else.
        _ if !path.contains("body") => {}
        Step::Open(tag) if tag.name == "page" => sheet.slide = Some(Vec::new()),
        Step::Open(tag) if is_shape(tag.name) => {
            let is_in_figure = path.contains("g") && sheet.slide.is_none();
            let mut shape = shape(&tag, styles);
            shape.is_out_of_the_way |= is_in_figure;
            sheet.open.push(shape);
        }
        Step::Open(tag) => {
            let Some(shape) = sheet.open.last_mut() else { return };
            shape.is_picture |= tag.name == "image";
            shape.is_box |= tag.name == "enhanced-geometry"
                && tag.get("type").is_some_and(|it| BOXES.contains(&&*it));
        }
        Step::Text(text) if path.contains("p") || path.contains("h") => sheet.text(text),
        Step::Close(name) if is_shape(name) => sheet.end_shape(scan),
        Step::Close("p" | "h" | "table-cell" | "shapes") => sheet.end_paragraph(scan),
        _ => {}
    })
}

const BOXES: [&str; 4] = ["rectangle", "round-rectangle", "ooxml-rect", "ooxml-roundRect"];

fn shape(tag: &Tag, styles: &Styles) -> Shape {
    let style = styles.named(tag.get("style-name"));
    let length = |name| points(&tag.get(name)?);
    Shape {
        is_box: tag.name == "rect",
        fill: style.fill,
        is_see_through: style.is_unfilled || style.is_see_through,
        is_out_of_the_way: style.is_out_of_the_way
            || tag.get("anchor-type").is_some_and(|it| it == "as-char"),
        corner: length("x").zip(length("y")).map(Into::into),
        size: ["width", "height"].map(|name| length(name).unwrap_or(0.0)),
        ..Shape::default()
    }
}

impl Styles {
    fn named(&self, name: Option<String>) -> Style {
        name.and_then(|name| self.0.get(&name).copied()).unwrap_or_default()
    }
}

impl Style {
    fn set(&mut self, tag: &Tag) {
        if let Some(colour) = tag.get("fill-color") {
            self.fill = Paint::of_hex(&colour);
        }
        if let Some(kind) = tag.get("fill") {
            self.is_unfilled = kind != "solid";
        }
        if let Some(percent) = tag.get("opacity") {
            let percent = percent.trim_end_matches('%').parse().unwrap_or(100.0);
            self.is_see_through = percent < 100.0 * OPACITY_MIN;
        }
        if let Some(wrap) = tag.get("wrap") {
            self.is_out_of_the_way = wrap != "run-through";
        }
        self.is_out_of_the_way |= tag.get("run-through").is_some_and(|it| it == "background");
    }
}
