//! Annotations that hide text although the picture does not show it.
//!
//! A redaction that was never applied is only an outline. Other annotations may bring no picture
//! of their own, and viewers then draw them from their points and colours.

use hayro::{
    hayro_syntax::{
        object::{Array, Dict, Name},
        page::Page,
    },
    kurbo::{BezPath, Ellipse, Line, ParamCurveNearest, Point, Rect, Shape},
};

use crate::{annotations::UNSEEN, borders, colour::is_dark};

/// Text can be read through a mark that is less opaque.
const OPACITY_MIN: f64 = 0.85;
/// In points. Text can be read past a thinner line.
const PEN_WIDTH_MIN: f64 = 4.0;
/// In points, for flattening curves.
const TOLERANCE: f64 = 0.1;
/// The most pairs of a letter and a mark's corner that are compared.
const PAIRS_MAX: usize = 200_000_000;

/// In the page's own space.
pub enum Mark {
    Area(BezPath),
    /// With the pen's width.
    Stroke(Line, f64),
}

impl Mark {
    pub fn covers(&self, point: Point) -> bool {
        match self {
            Self::Area(outline) => outline.contains(point),
            Self::Stroke(line, width) => {
                line.nearest(point, TOLERANCE).distance_sq.sqrt() <= width / 2.0
            }
        }
    }

    fn corners(&self) -> usize {
        match self {
            Self::Area(outline) => outline.elements().len(),
            Self::Stroke(..) => 2,
        }
    }
}

/// `None` if they are too many to compare with so many letters.
pub fn of(page: &Page<'_>, letters: usize) -> Option<Vec<Mark>> {
    let annotations = page.raw().get::<Array<'_>>("Annots");
    let (mut marks, mut pairs_left) = (Vec::new(), PAIRS_MAX);
    for annotation in annotations.iter().flat_map(Array::filter_iter::<Dict<'_>>) {
        for mark in of_annotation(&annotation) {
            pairs_left = pairs_left.checked_sub(mark.corners().saturating_mul(letters))?;
            marks.push(mark);
        }
    }
    Some(marks)
}

fn of_annotation(annotation: &Dict<'_>) -> Vec<Mark> {
    let kind = annotation.get::<Name<'_>>("Subtype");
    let kind = kind.as_ref().map_or("", Name::as_str);
    if kind == "Redact" {
        return marked_text(annotation);
    }
    let is_drawn = annotation.get::<Dict<'_>>("AP").is_some_and(|it| it.contains_key("N"));
    let is_unseen = annotation.get::<u32>("F").unwrap_or(0) & UNSEEN != 0;
    if is_drawn || is_unseen || annotation.get::<f64>("CA").unwrap_or(1.0) < OPACITY_MIN {
        return Vec::new();
    }
    let colour = |owner: &Dict<'_>, key| borders::colour(&borders::numbers(owner, key)?);
    let is_filled = colour(annotation, "IC").is_some();
    let is_black =
        |owner: &Dict<'_>, key| colour(owner, key).is_some_and(|it| is_dark([it.r, it.g, it.b]));
    let frame = frame(annotation);
    let whole = || Vec::from_iter(frame.map(|it| Mark::Area(it.to_path(TOLERANCE))));
    let points_at = |key| annotation.get::<Array<'_>>(key).map(points).unwrap_or_default();
    let pen = borders::width(annotation).unwrap_or(1.0);
    match kind {
        "Highlight" if is_black(annotation, "C") => marked_text(annotation),
        "Square" if is_filled => whole(),
        // A border that is thick enough fills its frame.
        "Square" if frame.is_some_and(|it| 2.0 * pen >= it.size().min_side()) => whole(),
        "FreeText" if colour(annotation, "C").is_some() => whole(),
        "Widget" if annotation.get("MK").is_some_and(|it| is_black(&it, "BG")) => whole(),
        "Circle" if is_filled => {
            Vec::from_iter(frame.map(|it| Mark::Area(Ellipse::from_rect(it).to_path(TOLERANCE))))
        }
        "Polygon" if is_filled => vec![polygon(&points_at("Vertices"))],
        "Polygon" | "PolyLine" => strokes(&points_at("Vertices"), pen),
        "Line" => strokes(&points_at("L"), pen),
        "Ink" => {
            let lists = annotation.get::<Array<'_>>("InkList");
            let lists = lists.iter().flat_map(Array::filter_iter::<Array<'_>>);
            lists.flat_map(|list| strokes(&points(list), pen)).collect()
        }
        _ => Vec::new(),
    }
}

fn frame(annotation: &Dict<'_>) -> Option<Rect> {
    let [x0, y0, x1, y1] = borders::numbers(annotation, "Rect")?.try_into().ok()?;
    Some(Rect::new(x0, y0, x1, y1).abs())
}

/// One area for each piece of a line, or else the annotation's frame.
fn marked_text(annotation: &Dict<'_>) -> Vec<Mark> {
    let corners = annotation.get::<Array<'_>>("QuadPoints").map(points).unwrap_or_default();
    let (pieces, _) = corners.as_chunks::<4>();
    if pieces.is_empty() {
        return Vec::from_iter(frame(annotation).map(|it| Mark::Area(it.to_path(TOLERANCE))));
    }
    // The standard goes round each piece, and most programs go zigzag.
    let both_ways = |&[a, b, c, d]: &[Point; 4]| [polygon(&[a, b, c, d]), polygon(&[a, b, d, c])];
    pieces.iter().flat_map(both_ways).collect()
}

fn points(list: Array<'_>) -> Vec<Point> {
    let numbers = Vec::from_iter(list.filter_iter::<f64>());
    numbers.as_chunks().0.iter().map(|&[x, y]| Point::new(x, y)).collect()
}

fn polygon(corners: &[Point]) -> Mark {
    let mut outline = BezPath::new();
    if let [first, rest @ ..] = corners {
        outline.move_to(*first);
        rest.iter().for_each(|corner| outline.line_to(*corner));
        outline.close_path();
    }
    Mark::Area(outline)
}

fn strokes(points: &[Point], pen: f64) -> Vec<Mark> {
    let lines = points.windows(2).filter(|_| pen >= PEN_WIDTH_MIN);
    lines.map(|ends| Mark::Stroke(Line::new(ends[0], ends[1]), pen)).collect()
}
