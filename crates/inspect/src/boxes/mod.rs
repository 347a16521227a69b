//! Finds the black and white boxes that are drawn in front of an office file's text.
//!
//! No text is laid out, so the words under a box are not known. A finding names the text nearby.
//! A box in another colour is taken for an ornament.

pub mod office_art;
pub mod ooxml;
pub mod open_document;

use shelf_document::colours::Paint;

use crate::{Kind::CoveredText, scan::Scan};

/// In points. A thinner box is a rule.
const SIDE_MIN: f64 = 5.0;
/// In points, a line or two. A higher box with words in it is a title or a panel.
const BAR_HEIGHT_MAX: f64 = 40.0;
/// Text can be read through a box that is less opaque.
const OPACITY_MIN: f64 = 0.85;
/// How much of the text nearby is quoted.
const QUOTED_CHARACTERS: usize = 200;
/// Comparing two shapes takes as long as reading so many bytes.
const PAIR_COST: u64 = 1;

/// Anything that is drawn or placed, whether or not it is a box. Lengths are in points.
#[derive(Default)]
struct Shape {
    is_box: bool,
    is_picture: bool,
    fill: Paint,
    /// Whether that is settled, so that its style has no say.
    has_own_fill: bool,
    is_see_through: bool,
    /// Whether it is hidden, lies behind the text, or has the text flow around it.
    is_out_of_the_way: bool,
    text: String,
    /// Its top left corner, if the file gives that.
    corner: Option<[f64; 2]>,
    size: [f64; 2],
}

impl Shape {
    fn may_cover(&self) -> bool {
        let has_colour = match self.text.trim().is_empty() {
            true => self.fill.is_dark() || self.fill.is_like(Paint::WHITE),
            // Such as "Redacted".
            false => self.is_bar(),
        };
        let is_solid = self.is_box && !self.is_see_through && !self.is_out_of_the_way;
        has_colour && is_solid && self.size.iter().all(|side| *side >= SIDE_MIN)
    }

    fn is_bar(&self) -> bool {
        self.fill.is_dark() && self.size[1] <= BAR_HEIGHT_MAX
    }

    /// Whether either has the other's middle. Both are on one slide.
    fn lies_on(&self, lower: &Self) -> bool {
        // A placeholder has its place from the slide's layout, so it may be anywhere.
        let Some((own, other)) = self.corner.zip(lower.corner) else { return self.is_bar() };
        let is_within = |size: [f64; 2]| {
            (0..2).all(|axis| {
                let apart = own[axis] - other[axis] + (self.size[axis] - lower.size[axis]) / 2.0;
                apart.abs() <= size[axis] / 2.0
            })
        };
        is_within(lower.size) || is_within(self.size)
    }
}

/// Takes the shapes and the text of one part, in the order of the file.
#[derive(Default)]
struct Sheet {
    /// On a slide, the shapes so far that say something. There, all text is in shapes.
    slide: Option<Vec<Shape>>,
    /// Those that have begun and not ended.
    open: Vec<Shape>,
    paragraph: String,
    /// The latest paragraph that had words.
    nearby: String,
    /// Whether a box that may cover text is tied to this paragraph.
    has_cover: bool,
}

impl Sheet {
    fn text(&mut self, text: &str) {
        let so_far = self.open.last_mut().map_or(&mut self.paragraph, |shape| &mut shape.text);
        let room = QUOTED_CHARACTERS.saturating_sub(so_far.chars().count());
        so_far.extend(text.chars().take(room));
    }

    fn end_paragraph(&mut self, scan: &mut Scan) {
        if !self.open.is_empty() {
            return self.text(" ");
        }
        let paragraph = std::mem::take(&mut self.paragraph);
        if !paragraph.trim().is_empty() {
            self.nearby = paragraph;
        }
        if std::mem::take(&mut self.has_cover) {
            report_near(&self.nearby, scan);
        }
    }

    fn end_shape(&mut self, scan: &mut Scan) {
        if let Some(shape) = self.open.pop() {
            self.add(shape, scan);
        }
    }

    fn add(&mut self, shape: Shape, scan: &mut Scan) {
        let Some(slide) = &mut self.slide else {
            self.has_cover |= shape.may_cover();
            return;
        };
        if shape.may_cover() && scan.spend(PAIR_COST * slide.len() as u64).is_ok() {
            // A white box on a picture is mostly the ground of a caption.
            let is_covered = |it: &&Shape| shape.lies_on(it) && (!it.is_picture || shape.is_bar());
            slide.iter().filter(is_covered).for_each(|lower| report_near(&lower.text, scan));
        }
        if shape.is_picture || !shape.text.trim().is_empty() {
            slide.push(shape);
        }
    }
}

fn report_near(text: &str, scan: &mut Scan) {
    match text.trim() {
        "" => report("", scan),
        text => report(&format!(" near \"{text}\""), scan),
    }
}

/// The numbers count from 0.
fn report_at_cell(row: u64, column: u64, scan: &mut Scan) {
    let [row, column] = [row, column].map(|it| it.saturating_add(1));
    report(&format!(" at row {row}, column {column}"), scan);
}

fn report(place: &str, scan: &mut Scan) {
    scan.add(CoveredText, &format!("whatever is under a box{place}"));
}

/// From a length with its unit.
fn points(length: &str) -> Option<f64> {
    Some(shelf_document::centimetres(length)? * 72.0 / 2.54)
}
