//! Finds what a page holds but does not show, as under a box that was meant to remove it.
//!
//! There are too many ways to hide a word to list them. So the page is drawn, and each letter and
//! picture that something may hide is looked for in it. What is seen to show is kept, for the
//! file's other words and pictures to be compared with. `journal/covered-text.md` has the trials.

mod annotated;
mod gallery;
mod marks;
mod outlines;
mod passages;
mod patches;
mod pictures;
mod samples;
mod sight;
mod strata;
mod words;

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

pub use self::{gallery::Gallery, words::ShownWords};
use self::{
    passages::{is_writing, passages, spell},
    pictures::{Comparer, Suspect},
    sight::Sight,
    strata::{Recorder, Strata, Trace},
};
use super::{
    Transcriber,
    letters::{Letter, Letters},
    spacing::is_unspaced,
};
use crate::content;

/// Enough for a letter of 6 points to keep its shape.
const PIXELS_PER_POINT: f32 = 1.5;
/// A larger page is drawn more coarsely.
const SIDE_PIXELS_MAX: f32 = 2600.0;
/// In units of the font's size. A recognised word's letters share its width, and none is so wide.
const RECOGNISED_WIDTH_MAX: f64 = 1.0;
/// In points. Smaller text passes for a speck or a line.
const READABLE_SIZE_MIN: f64 = 1.0;

/// What examining one page has shown.
#[derive(Debug, Default)]
pub struct Covered {
    /// Each stretch of text that cannot be seen.
    pub passages: Vec<String>,
    /// Each stretch that is cropped away. Another page may show it.
    pub cropped: Vec<String>,
    /// Each stretch that is too small to see, or was never meant to be drawn. The same goes.
    pub invisible: Vec<String>,
    /// Where the links lead that lie on a black bar, or on nothing.
    pub lost_links: Vec<String>,
    /// Whether most of what it says is known, which a scan's or a nameless font's text is not.
    pub is_read: bool,
    /// Whether some of `passages` are a scan's recognised words.
    pub has_covered_scan: bool,
    /// Whether it has a black bar that nothing shows on, as a redaction leaves.
    pub has_bar: bool,
    /// Whether some of the page could not be drawn or judged, so that it may hide more.
    pub is_doubtful: bool,
    /// Whether it had to be drawn, which takes far longer than reading it.
    pub was_drawn: bool,
}

/// Examines the pages of one document. Like a [`Transcriber`], it belongs in a confined process.
#[derive(Default)]
pub struct Examiner<'a> {
    /// The words that the pages so far show.
    pub words: ShownWords,
    /// The pictures that they draw.
    pub gallery: Gallery,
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
    Cropped,
    Invisible,
    /// Something lies over it, and the picture cannot tell whether it shows.
    Unknown,
}

/// The looks of a letter that is in view, and yet hidden.
const HIDDEN: [Look; 2] = [Look::Unseen, Look::Blacked];

impl Look {
    fn is_seen(self) -> bool {
        matches!(self, Self::Shown | Self::Neutral | Self::Unknown)
    }
}

impl<'a> Examiner<'a> {
    /// What is covered on `page`, which has this `index`.
    pub fn page(&mut self, index: usize, page: &'a Page<'a>) -> Covered {
        self.examine(index, page).unwrap_or(Covered { is_doubtful: true, ..Covered::default() })
    }

    /// `None` if the page is past a limit.
    fn examine(&mut self, index: usize, page: &'a Page<'a>) -> Option<Covered> {
        let (width, height) = page.render_dimensions();
        let scale = PIXELS_PER_POINT.min(SIDE_PIXELS_MAX / width.max(height));
        let to_points = page.initial_transform(true).to_kurbo();
        let strata = self.record(page, to_points)?;
        let Strata { letters, traces, patches, pictures, claims } = &strata;

        let marks = marks::of(page, letters.len() + pictures::points_max(pictures))?;
        let from_points = to_points.inverse();
        let is_marked = |point: Point| marks.iter().any(|it| it.covers(from_points * point));
        let any_marks = (!marks.is_empty()).then_some(&is_marked as &dyn Fn(Point) -> bool);
        let suspects = pictures::suspects(pictures, patches, any_marks, &mut self.gallery);
        let mut is_doubtful = suspects.is_none() || content::is_broken(page);
        let suspects = suspects.unwrap_or_default();

        let is_open = |(letter, trace): (_, &Trace)| is_writing(letter) && trace.may_be_hidden();
        let must_draw =
            letters.iter().zip(traces).any(is_open) || suspects.iter().any(Suspect::is_overpainted);
        let picture = must_draw.then(|| {
            let (picture, is_incomplete) = self.draw(page, scale);
            is_doubtful |= is_incomplete;
            picture
        });
        let drawn = picture.as_ref().map(|it| (it, f64::from(scale)));
        is_doubtful |= !suspects.is_empty() && !self.compare(index, page, &suspects, drawn);

        let look = |(letter, trace)| self.look(letter, trace, &is_marked, drawn);
        let looks = Vec::from_iter(letters.iter().zip(traces).map(look));
        let annotated = annotated::of(page, to_points, &strata, &looks, &is_marked);
        is_doubtful |=
            annotated.is_none() || !passages(letters, &looks, &[Look::Unknown]).is_empty();
        let annotated = annotated.unwrap_or_default();
        let seen = letters.iter().zip(&looks).filter(|(_, look)| look.is_seen());
        self.words.add(&spell(seen.map(|(letter, _)| letter.clone()).collect()));
        annotated.shown.iter().for_each(|text| self.words.add(text));

        let unknown = letters.iter().filter(|letter| letter.is_unknown).count();
        let hidden = passages(letters, &looks, &HIDDEN);
        let is_of_scan = |(trace, look): (&Trace, _)| trace.is_recognised && HIDDEN.contains(look);
        Some(Covered {
            has_covered_scan: !hidden.is_empty() && traces.iter().zip(&looks).any(is_of_scan),
            passages: hidden,
            cropped: passages(letters, &looks, &[Look::Cropped]),
            invisible: [passages(letters, &looks, &[Look::Invisible]), claims.clone()].concat(),
            lost_links: annotated.lost_links,
            is_read: 2 * unknown < letters.len() || letters.is_empty() && pictures.is_empty(),
            has_bar: !marks.is_empty() || annotated.has_bare_bar,
            is_doubtful,
            was_drawn: must_draw || !suspects.is_empty(),
        })
    }

    /// `drawn` is the page's picture, with its pixels to a point.
    fn look(
        &mut self,
        letter: &Letter,
        trace: &Trace,
        is_marked: &dyn Fn(Point) -> bool,
        drawn: Option<(&Pixmap, f64)>,
    ) -> Look {
        if !is_writing(letter) || trace.is_recognised && is_misread_box(letter) {
            return Look::Neutral;
        }
        let look = match drawn {
            _ if trace.is_cropped => Look::Cropped,
            _ if is_marked(trace.middle) => Look::Blacked,
            _ if trace.is_buried && trace.is_under_black => Look::Blacked,
            _ if trace.is_buried || trace.is_block && !letter.is_unknown => Look::Unseen,
            Some((picture, scale)) if trace.may_be_hidden() => {
                self.sight.look(trace, picture, scale)
            }
            _ => Look::Shown,
        };
        let stands_for_nothing = trace.is_recognised && !trace.has_ground;
        let is_invisible = stands_for_nothing || trace.size() < READABLE_SIZE_MIN;
        if look.is_seen() && is_invisible { Look::Invisible } else { look }
    }

    /// All that the page paints. `None` if it is past a limit.
    fn record(&mut self, page: &Page<'a>, to_points: Affine) -> Option<Strata> {
        let (width, height) = page.render_dimensions();
        let to_page = Affine::scale(1.0 / f64::from(width));
        let sheet = Rect::new(0.0, 0.0, width.into(), height.into());
        let mut context = self.transcriber.context(page.xref(), RenderContent::all());
        // The index guesses too.
        self.transcriber.fonts.are_guessed = true;
        let letters = Letters::new(&mut self.transcriber.fonts, to_page * to_points);
        let (outlines, gallery) = (&mut self.sight.outlines, &mut self.gallery);
        let mut recorder = Recorder::new(letters, outlines, gallery, to_points, sheet);
        interpret_page(page, &mut context, &mut recorder);
        recorder.finish()
    }

    /// Tells the gallery what the page hides of `suspects`, and says whether all could be read.
    fn compare(
        &mut self,
        index: usize,
        page: &Page<'a>,
        suspects: &[Suspect<'_>],
        drawn: Option<(&Pixmap, f64)>,
    ) -> bool {
        let mut context = self.transcriber.context(page.xref(), RenderContent::all());
        let gallery = &mut self.gallery;
        let mut comparer = Comparer {
            suspects,
            page: index,
            drawn,
            gallery,
            pictures_so_far: 0,
            has_failed: false,
        };
        interpret_page(page, &mut context, &mut comparer);
        !comparer.has_failed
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

/// A box that was blacked before the text was recognised is often taken for a few wide letters.
fn is_misread_box(letter: &Letter) -> bool {
    let [a, b, c, d, ..] = letter.place.as_coeffs();
    let width_in_sizes = letter.width * a.hypot(b) / c.hypot(d);
    width_in_sizes > RECOGNISED_WIDTH_MAX && !letter.text.starts_with(is_unspaced)
}
