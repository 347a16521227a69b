//! What is painted on a page, and which letters it lies over or under.
//!
//! Most of it goes by bounding boxes, which only tells what is worth looking for in the picture.
//! An opaque box needs no picture: whatever lies under it is hidden, whatever is written on it.

use hayro::{
    hayro_interpret::FillRule,
    kurbo::{BezPath, PathEl, Rect, Shape},
};

use super::{outlines::is_filled_at, samples::grid, strata::Trace};
use crate::{
    colour::{Colour, distance, is_dark},
    text::letters::Letter,
};

/// Colours that are further apart than this are surely told apart.
const DISTANCE_CLEAR: u8 = 96;
/// A path with more parts is a drawing, and is not searched for boxes.
const PARTS_MAX: usize = 500;
/// So many thin lines across a letter may be a scribble or a hatching.
const RULES_MIN: u8 = 4;
/// If later pictures fill so much of the page and lie over so many of its letters, they are a scan
/// that was laid over its recognised text.
const SCAN_AREA_SHARE: f64 = 0.5;
const SCAN_LETTERS_SHARE: f64 = 0.7;
/// A later picture that is so much smaller than the page is pasted on a scan, and no part of it.
const PASTED_AREA_SHARE: f64 = 0.05;
/// The most pairs of a paint and a letter that are compared.
const PAIRS_MAX: usize = 200_000_000;
/// In points. A bar is at least as high as a small letter, and at most a few lines.
const BAR_HEIGHTS: std::ops::Range<f64> = 5.0..60.0;

/// Anything that is painted.
pub struct Patch {
    pub sort: Sort,
    pub area: Rect,
    /// The boxes that it fills so that nothing shows through.
    pub solids: Vec<Rect>,
    pub colour: Option<Colour>,
    /// Whether it may be opaque anywhere.
    pub is_opaque: bool,
    /// Whether it is a highlight that the renderer wrongly draws opaque.
    pub is_misdrawn: bool,
    pub letters_before: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Sort {
    /// Boxes, and nothing else.
    Boxes,
    Drawing,
    /// A thin line or frame, which hides no letter by itself.
    Rule,
    Picture,
    /// The letter that comes after `letters_before`.
    Glyph {
        is_block: bool,
    },
}

impl Patch {
    /// Its black boxes of about a line's height.
    pub fn bars(&self) -> impl Iterator<Item = &Rect> {
        let is_black = self.colour.is_some_and(is_dark);
        self.solids.iter().filter(move |it| is_black && BAR_HEIGHTS.contains(&it.size().min_side()))
    }
}

/// The bounds of each part of `path` that is filled into its corners, though they may be round.
pub fn filled_boxes(path: &BezPath, rule: FillRule) -> Vec<Rect> {
    if path.elements().len() > PARTS_MAX {
        return Vec::new();
    }
    // A fill closes each part, even one that the file leaves open.
    let parts = path.elements().chunk_by(|_, next| !matches!(next, PathEl::MoveTo(_)));
    let parts = Vec::from_iter(parts.map(|it| [it, &[PathEl::ClosePath]].concat()));
    let closed = BezPath::from_iter(parts.concat());
    let is_filled = |area: &Rect| {
        let is_even = |it: &Vec<PathEl>| {
            // A part that lies inside may be a hole between the points that are tried.
            let inner = it.as_slice().bounding_box();
            inner == *area || !area.contains_rect(inner) || inner.area() == 0.0
        };
        area.area() > 0.0
            && grid(*area, 5).into_iter().all(|it| is_filled_at(&closed, rule, it))
            && parts.iter().all(is_even)
    };
    parts.iter().map(|it| it.as_slice().bounding_box()).filter(is_filled).collect()
}

/// Notes in each trace what lies over and under its letter. `None` if there is too much.
pub fn lay(patches: &[Patch], letters: &[Letter], traces: &mut [Trace], sheet: Rect) -> Option<()> {
    let mut downwards = Vec::from_iter(traces.iter().map(|it| it.middle.y).zip(0..));
    downwards.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut pairs_left = PAIRS_MAX;
    let mut layers = vec![Layers::default(); traces.len()];
    for patch in patches {
        let first = downwards.partition_point(|(y, _)| *y < patch.area.y0);
        let count = downwards[first..].partition_point(|(y, _)| *y <= patch.area.y1);
        pairs_left = pairs_left.checked_sub(count * (1 + patch.solids.len()))?;
        for &(_, at) in &downwards[first..first + count] {
            let trace: &mut Trace = &mut traces[at];
            if !patch.area.contains(trace.middle) {
                continue;
            }
            trace.has_ground |= matches!(patch.sort, Sort::Picture | Sort::Drawing);
            let is_glyph = matches!(patch.sort, Sort::Glyph { .. });
            if is_glyph && letters[at].text == letters[patch.letters_before].text {
                // Itself, or the same again, as in a bold face or on a new ground.
                trace.is_buried &= patch.letters_before <= at;
            } else if at >= patch.letters_before {
                let is_ground = !matches!(patch.sort, Sort::Rule | Sort::Glyph { is_block: false });
                trace.may_blend_in |= is_ground && may_match(trace.colour, patch.colour);
                layers[at].has_picture |= patch.sort == Sort::Picture;
            } else {
                layers[at].add(patch, trace, sheet);
            }
        }
    }
    let pictures = patches.iter().filter(|patch| patch.sort == Sort::Picture);
    let pictures_area: f64 = pictures.map(|patch| patch.area.area()).sum();
    let under_pictures = layers.iter().filter(|it| it.picture_above.is_some()).count();
    let is_scan = pictures_area >= SCAN_AREA_SHARE * sheet.area()
        && under_pictures as f64 >= SCAN_LETTERS_SHARE * traces.len() as f64;
    for (trace, layers) in traces.iter_mut().zip(layers) {
        match layers.picture_above {
            Some(_) if is_scan => trace.is_recognised = true,
            Some(patch) => trace.lay_under(patch),
            None => {}
        }
    }
    Some(())
}

/// What lies over one letter, and counts only once the whole page is known.
#[derive(Clone, Default)]
struct Layers<'p> {
    rules: u8,
    has_picture: bool,
    /// The last picture that may be the scan which the letter stands for.
    picture_above: Option<&'p Patch>,
}

impl<'p> Layers<'p> {
    fn add(&mut self, patch: &'p Patch, trace: &mut Trace, sheet: Rect) {
        let is_pasted = self.has_picture
            && !patch.solids.is_empty()
            && patch.area.area() < PASTED_AREA_SHARE * sheet.area();
        match patch.sort {
            _ if patch.is_misdrawn => trace.is_misdrawn = true,
            Sort::Picture if !is_pasted => {
                self.has_picture = true;
                self.picture_above = Some(patch);
            }
            Sort::Rule => {
                self.rules = self.rules.saturating_add(1);
                trace.is_overpainted |= self.rules >= RULES_MIN;
            }
            _ => trace.lay_under(patch),
        }
    }
}

impl Trace {
    fn lay_under(&mut self, patch: &Patch) {
        self.is_overpainted = true;
        self.is_under_opaque |= patch.is_opaque && patch.sort != Sort::Glyph { is_block: false };
        if patch.solids.iter().any(|it| it.contains_rect(self.core())) {
            self.is_buried = true;
            self.is_under_black = patch.colour.is_some_and(is_dark);
        }
    }
}

/// An unknown colour may be any.
pub fn may_match(one: Option<Colour>, other: Option<Colour>) -> bool {
    one.zip(other).is_none_or(|(one, other)| distance(one, other) < DISTANCE_CLEAR)
}
