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
    /// If no style says, a drawn shape is filled and a frame is not.
    is_filled: Option<bool>,
    is_see_through: bool,
    pen: f64,
    is_flowed_around: bool,
    is_behind_text: bool,
}

/// A style that others are based on must come before them, as it does in each program's files.
pub fn scan(xml: &str, styles: &mut Styles, scan: &mut Scan) -> Result {
    if !["graphic-properties", "svg:width", "svg:x1"].iter().any(|it| xml.contains(it)) {
        return Ok(());
    }
    let is_shape = |name: &str| AREAS.contains(&name) || LINES.contains(&name) || name == "frame";
    let mut sheet = Sheet::default();
    let mut defined = None;
    // Whether text flows around each open group. Its members do not say.
    let mut groups = Vec::new();
    walk(xml, scan, |step, path, scan| match step {
        Step::Open(tag) if tag.name == "style" => {
            let is_of_shapes =
                tag.get("family").is_some_and(|it| it == "graphic" || it == "presentation");
            let base = styles.named(tag.get("parent-style-name"));
            defined = tag.get("name").filter(|_| is_of_shapes).map(|name| (name, base));
        }
        Step::Open(tag) if tag.name == "graphic-properties" => {
            defined.iter_mut().for_each(|(_, style)| style.set(&tag))
        }
        Step::Close("style") => styles.0.extend(defined.take()),
        // The shapes of a template lie under everything else.
        _ if !path.contains("body") => {}
        Step::Open(tag) if matches!(tag.name, "page" | "notes") => sheet.slide = Some(Vec::new()),
        Step::Open(tag) if tag.name == "g" => groups.push(shape(&tag, styles).is_out_of_the_way),
        Step::Close("g") => _ = groups.pop(),
        Step::Open(tag) if is_shape(tag.name) => {
            let mut shape = shape(&tag, styles);
            shape.is_out_of_the_way = groups.first().copied().unwrap_or(shape.is_out_of_the_way);
            sheet.open.push(shape);
        }
        Step::Open(tag) => {
            let Some(shape) = sheet.open.last_mut() else { return };
            shape.is_picture |= matches!(tag.name, "image" | "object" | "object-ole");
            shape.bends += tag.get("enhanced-path").map_or(0, |it| bends(&it));
        }
        Step::Text(text) if path.contains("p") || path.contains("h") => sheet.text(text),
        Step::Close(name) if is_shape(name) => sheet.end_shape(scan),
        Step::Close("p" | "h" | "table-cell" | "shapes") => sheet.end_paragraph(scan),
        _ => {}
    })
}

const AREAS: [&str; 8] =
    ["custom-shape", "rect", "ellipse", "circle", "polygon", "regular-polygon", "path", "caption"];
const LINES: [&str; 3] = ["line", "polyline", "connector"];

fn shape(tag: &Tag, styles: &Styles) -> Shape {
    let style = styles.named(tag.get("style-name"));
    let length = |name| points(&tag.get(name)?);
    let ends = |one, other| length(one).zip(length(other)).map(|(a, b)| (a.min(b), (a - b).abs()));
    let across = ends("x1", "x2").or(length("x").zip(length("width")));
    let down = ends("y1", "y2").or(length("y").zip(length("height")));
    // A frame that grows with its text gives no height.
    let side = |span: Option<(f64, f64)>, name, usual| {
        span.map(|it| it.1).or(length(name)).unwrap_or(usual)
    };
    let is_open =
        LINES.contains(&tag.name) || tag.get("d").is_some_and(|it| !it.ends_with(['z', 'Z']));
    Shape {
        is_filled: !is_open && style.is_filled.unwrap_or(tag.name != "frame"),
        fill: style.fill,
        is_see_through: style.is_see_through,
        pen: style.pen,
        bends: tag.get("points").or(tag.get("d")).map_or(0, |it| bends(&it)),
        is_out_of_the_way: style.is_flowed_around
            || tag.get("anchor-type").is_some_and(|it| it == "as-char"),
        is_behind_text: style.is_behind_text,
        corner: across.zip(down).map(|(across, down)| [across.0, down.0]),
        size: [side(across, "width", LINE_HEIGHT), side(down, "height", LINE_HEIGHT)],
        ..Shape::default()
    }
}

/// In points.
const LINE_HEIGHT: f64 = 14.0;

/// About how many points a path has.
fn bends(path: &str) -> usize {
    let words = path.split(|it: char| !it.is_ascii_digit() && !"?f.".contains(it));
    words.filter(|it| it.starts_with(|it: char| it.is_ascii_digit())).count() / 2
}

impl Styles {
    fn named(&self, name: Option<String>) -> Style {
        name.and_then(|name| self.0.get(&name).copied()).unwrap_or_default()
    }
}

impl Style {
    fn set(&mut self, tag: &Tag) {
        // A frame of a text has a background, and newer programs give it a fill too.
        if let Some(colour) = tag.get("background-color") {
            (self.fill, self.is_filled) = (Paint::of_hex(&colour), Some(colour.starts_with('#')));
        }
        if let Some(colour) = tag.get("fill-color") {
            self.fill = Paint::of_hex(&colour);
        }
        if let Some(kind) = tag.get("fill") {
            self.is_filled = Some(kind != "none");
        }
        let percent = |name| tag.get(name)?.trim_end_matches('%').parse::<f64>().ok();
        let opacity =
            percent("opacity").or(percent("background-transparency").map(|it| 100.0 - it));
        if let Some(opacity) = opacity {
            self.is_see_through = opacity < 100.0 * OPACITY_MIN;
        }
        self.pen = tag.get("stroke-width").and_then(|it| points(&it)).unwrap_or(self.pen);
        if let Some(wrap) = tag.get("wrap") {
            self.is_flowed_around = wrap != "run-through";
        }
        if let Some(side) = tag.get("run-through") {
            self.is_behind_text = side == "background";
        }
    }
}
