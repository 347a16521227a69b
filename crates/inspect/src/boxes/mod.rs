//! Finds whatever is drawn or pasted in front of an office file's text.
//!
//! No text is laid out, so the words under a shape are not known. A finding names the text nearby.
//! Where a shape may as well stand beside the text, the file is only partly checked.

pub mod office_art;
pub mod ooxml;
pub mod open_document;
pub mod placeholders;
mod shape;

use shape::{Shape, Verdict};

use crate::{Kind::CoveredText, Reason::NotDrawn, scan::Scan};

/// Text can be read through a box that is less opaque.
const OPACITY_MIN: f64 = 0.85;
/// Microsoft's unit of length.
const UNITS_PER_POINT: f64 = 12_700.0;
/// How much of the text nearby is quoted.
const QUOTED_CHARACTERS: usize = 200;
/// Comparing two shapes takes as long as reading so many bytes.
const PAIR_COST: u64 = 1;

/// Takes the shapes and the text of one part, in the order of the file.
#[derive(Default)]
struct Sheet {
    /// On a slide, the shapes so far that matter to later ones. There, all text is in shapes.
    slide: Option<Vec<Shape>>,
    /// Those that have begun and not ended.
    open: Vec<Shape>,
    paragraph: String,
    /// The latest paragraph that had words.
    nearby: String,
    /// On the shapes that are tied to this paragraph: if it turns out to have no words, and if it has.
    verdicts: [Verdict; 2],
    /// Whether it is a header or a footer, where a picture is mostly a logo.
    is_margin: bool,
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
        let has_words = !paragraph.trim().is_empty();
        if has_words {
            self.nearby = paragraph;
        }
        report_near(std::mem::take(&mut self.verdicts)[usize::from(has_words)], &self.nearby, scan);
    }

    fn end_shape(&mut self, scan: &mut Scan) {
        if let Some(shape) = self.open.pop() {
            self.add(shape, scan);
        }
    }

    fn add(&mut self, shape: Shape, scan: &mut Scan) {
        let Some(slide) = &mut self.slide else {
            let mut verdicts = [false, true].map(|has_words| shape.in_text(has_words));
            if self.is_margin && shape.is_picture {
                verdicts = [Verdict::Harmless, verdicts[1].min(Verdict::Unknown)];
            }
            self.verdicts = [0, 1].map(|at| self.verdicts[at].max(verdicts[at]));
            return;
        };
        if scan.spend(PAIR_COST * slide.len() as u64).is_ok() {
            slide.iter().for_each(|lower| report_near(shape.on(lower), &lower.text, scan));
        }
        if shape.is_picture || shape.has_words() || shape.is_black_bar() {
            slide.push(shape);
        }
    }
}

fn report_near(verdict: Verdict, text: &str, scan: &mut Scan) {
    let place = || match text.trim() {
        "" => String::new(),
        text => format!(" near \"{text}\""),
    };
    report(verdict, place, scan);
}

/// The numbers count from 0.
fn report_at_cell(shape: &Shape, row: u64, column: u64, scan: &mut Scan) {
    let [row, column] = [row, column].map(|it| it.saturating_add(1));
    report(shape.in_text(false), || format!(" at row {row}, column {column}"), scan);
}

fn report(verdict: Verdict, place: impl FnOnce() -> String, scan: &mut Scan) {
    match verdict {
        Verdict::Harmless => {}
        Verdict::Unknown => scan.unread("a shape or picture", NotDrawn),
        Verdict::Finding => scan.add(CoveredText, &format!("whatever is under a box{}", place())),
    }
}

/// From a length with its unit.
fn points(length: &str) -> Option<f64> {
    Some(shelf_document::centimetres(length)? * 72.0 / 2.54)
}
