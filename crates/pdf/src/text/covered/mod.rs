//! Finds text that a page holds but does not show, as under a box that was meant to remove it.
//!
//! There are too many ways to cover a word to list them. So the page is drawn, and each letter
//! that something may hide is looked for in the picture. `journal/covered-text.md` has the trials.

mod marks;
mod sight;
mod strata;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use hayro::{
    PixmapSettings, RenderCache, RenderSettings,
    hayro_interpret::{InterpreterSettings, RenderContent, TransformExt, interpret_page},
    hayro_syntax::page::Page,
    kurbo::{Affine, Point, Rect},
    vello_cpu::{Pixmap, color::palette::css::WHITE},
};

use self::{
    sight::Sight,
    strata::{Recorder, Trace},
};
use super::{
    Transcriber, accents, joined,
    letters::{Letter, Letters},
    lines,
    spacing::is_unspaced,
};
use crate::content;

/// Enough for a letter of 6 points to keep its shape.
const PIXELS_PER_POINT: f32 = 1.5;
/// A larger page is drawn more coarsely.
const SIDE_PIXELS_MAX: f32 = 2600.0;
/// The fewest letters in a row that count, unless they lie under black. Fewer are mostly a
/// typesetter's spacers, or specks that a scanner's program took for letters.
const LETTERS_MIN: usize = 3;
/// In units of the font's size. A recognised word's letters share its width, and none is so wide.
const RECOGNISED_WIDTH_MAX: f64 = 1.0;

/// What examining one page has shown.
#[derive(Debug, Default)]
pub struct Covered {
    /// Each stretch of text that cannot be seen.
    pub passages: Vec<String>,
    /// Each stretch that is cropped away. Another page may show it.
    pub cropped: Vec<String>,
    /// Whether some of the page could not be drawn, so that it may hide more.
    pub is_doubtful: bool,
    /// Whether it had to be drawn, which takes far longer than reading it.
    pub was_drawn: bool,
}

/// Examines the pages of one document. Like a [`Transcriber`], it belongs in a confined process.
#[derive(Default)]
pub struct Examiner<'a> {
    transcriber: Transcriber<'a>,
    cache: RenderCache<'a>,
    sight: Sight,
}

/// How a letter appears on the page.
#[derive(Clone, Copy, PartialEq)]
enum Look {
    Shown,
    /// A space or a sign, which says nothing either way.
    Neutral,
    Unseen,
    /// Under black, or marked for removal. That is no accident.
    Blacked,
}

impl<'a> Examiner<'a> {
    /// The text that is covered on `page`.
    pub fn page(&mut self, page: &'a Page<'a>) -> Covered {
        let (width, height) = page.render_dimensions();
        let scale = PIXELS_PER_POINT.min(SIDE_PIXELS_MAX / width.max(height));
        let Some((letters, traces)) = self.record(page) else {
            return Covered { is_doubtful: true, ..Covered::default() };
        };
        if letters.is_empty() {
            return Covered::default();
        }

        let mut is_doubtful = content::is_broken(page);
        let picture = traces.iter().any(Trace::may_be_hidden).then(|| {
            let (picture, is_incomplete) = self.draw(page, scale);
            is_doubtful |= is_incomplete;
            picture
        });
        let Some(marks) = marks::of(page, letters.len()) else {
            return Covered { is_doubtful: true, ..Covered::default() };
        };
        let from_points = page.initial_transform(true).to_kurbo().inverse();
        let is_marked = |middle: Point| marks.iter().any(|it| it.covers(from_points * middle));
        let look = |(letter, trace): (&Letter, &Trace)| {
            if !is_writing(letter) || trace.is_recognised && is_misread_box(letter) {
                Look::Neutral
            } else if is_marked(trace.middle) {
                Look::Blacked
            } else if let Some(picture) = picture.as_ref().filter(|_| trace.may_be_hidden()) {
                self.sight.look(trace, picture, scale.into())
            } else {
                Look::Shown
            }
        };
        let looks = Vec::from_iter(letters.iter().zip(&traces).map(look));
        let cropped = cropped(&letters, &traces);
        let passages = passages(letters, &looks);
        Covered { passages, cropped, is_doubtful, was_drawn: picture.is_some() }
    }

    /// The text of `page` that is not cropped away.
    pub fn uncropped(&mut self, page: &Page<'a>) -> String {
        let (letters, traces) = self.record(page).unwrap_or_default();
        let in_view = letters.into_iter().zip(traces).filter(|(_, trace)| trace.is_in_view());
        spell(in_view.map(|(letter, _)| (letter, Look::Shown)).collect())
    }

    /// The page's letters, and how each was painted. `None` if the page is past a limit.
    fn record(&mut self, page: &Page<'a>) -> Option<(Vec<Letter>, Vec<Trace>)> {
        let (width, height) = page.render_dimensions();
        let to_page = Affine::scale(1.0 / f64::from(width));
        let to_points = page.initial_transform(true).to_kurbo();
        let sheet = Rect::new(0.0, 0.0, width.into(), height.into());
        let mut context = self.transcriber.context(page.xref(), RenderContent::all());
        let letters = Letters::new(&mut self.transcriber.fonts, to_page * to_points);
        let mut recorder = Recorder::new(letters, &mut self.sight, to_points, sheet);
        interpret_page(page, &mut context, &mut recorder);
        recorder.finish()
    }

    /// The page's picture, and whether something had to be left out of it.
    fn draw(&self, page: &'a Page<'a>, scale: f32) -> (Pixmap, bool) {
        let is_incomplete = Arc::new(AtomicBool::new(false));
        let flag = is_incomplete.clone();
        let reading = InterpreterSettings {
            warning_sink: Arc::new(move |_| flag.store(true, Relaxed)),
            ..Default::default()
        };
        // Hinting moves a letter's strokes away from where they are looked for.
        let drawing = RenderSettings { hinting: false, ..Default::default() };
        let size = PixmapSettings { x_scale: scale, y_scale: scale, bg_color: WHITE };
        let picture = hayro::render(page, &self.cache, &reading, &drawing, &size);
        (picture, is_incomplete.load(Relaxed))
    }
}

fn is_writing(letter: &Letter) -> bool {
    letter.is_unknown || letter.text.contains(char::is_alphanumeric)
}

/// A box that was blacked before the text was recognised is often taken for a few wide letters.
fn is_misread_box(letter: &Letter) -> bool {
    let [a, b, c, d, ..] = letter.place.as_coeffs();
    let width_in_sizes = letter.width * a.hypot(b) / c.hypot(d);
    width_in_sizes > RECOGNISED_WIDTH_MAX && !letter.text.starts_with(is_unspaced)
}

/// What lies beyond the page's edge, and each line that a frame cuts off whole.
/// A frame that cuts off only a part of a line is mostly a table's cell.
fn cropped(letters: &[Letter], traces: &[Trace]) -> Vec<String> {
    if traces.iter().all(Trace::is_in_view) {
        return Vec::new();
    }
    let traced = Vec::from_iter(letters.iter().zip(traces));
    let mut looks = Vec::new();
    for line in traced.chunk_by(|one, next| !ends_line(one.0, next.0)) {
        let is_gone = !line.iter().any(|(letter, trace)| is_writing(letter) && trace.is_in_view());
        looks.extend(line.iter().map(|(letter, trace)| {
            if !is_writing(letter) {
                Look::Neutral
            } else if is_gone || trace.is_off_page && !trace.is_clipped {
                Look::Unseen
            } else {
                Look::Shown
            }
        }));
    }
    passages(letters.to_vec(), &looks)
}

fn ends_line(letter: &Letter, next: &Letter) -> bool {
    lines::step(letter, next).y.abs() > lines::LINE_GAP
}

/// Spells each run of hidden letters that is long enough to say something.
fn passages(letters: Vec<Letter>, looks: &[Look]) -> Vec<String> {
    let mut runs = vec![Vec::new()];
    let mut letters = letters.into_iter().zip(looks.iter().copied()).peekable();
    while let Some((letter, look)) = letters.next() {
        let ends_line = letters.peek().is_some_and(|(next, _)| ends_line(&letter, next));
        if let Some(run) = runs.last_mut().filter(|_| look != Look::Shown) {
            run.push((letter, look));
        }
        if (look == Look::Shown || ends_line) && runs.last().is_some_and(|run| !run.is_empty()) {
            runs.push(Vec::new());
        }
    }
    runs.into_iter().filter(|run| says_something(run)).map(spell).collect()
}

fn says_something(run: &[(Letter, Look)]) -> bool {
    let hidden = run.iter().filter(|(_, look)| *look != Look::Neutral);
    // A name has as few as two ideographs.
    let weight = |letter: &Letter| if letter.text.starts_with(is_unspaced) { 2 } else { 1 };
    hidden.clone().any(|(_, look)| *look == Look::Blacked)
        || hidden.map(|(letter, _)| weight(letter)).sum::<usize>() >= LETTERS_MIN
}

fn spell(run: Vec<(Letter, Look)>) -> String {
    let from_first = run.into_iter().skip_while(|(_, look)| *look == Look::Neutral);
    let mut letters = Vec::from_iter(from_first.map(|(letter, _)| letter));
    while letters.pop_if(|letter| !is_writing(letter)).is_some() {}
    for letter in letters.iter_mut().filter(|letter| letter.is_unknown) {
        letter.text = char::REPLACEMENT_CHARACTER.into();
    }
    letters.retain(|letter| !letter.text.is_empty());
    joined(&lines::words(accents::attached(letters)))
}
