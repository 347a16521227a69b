//! A page's text, for reading aloud, selecting and searching.
//!
//! A PDF only places glyphs. `letters` notes each one's characters, and `lines` puts them in the
//! order of reading and finds the words.

mod accents;
mod blocks;
mod covered;
mod letters;
mod lines;
mod order;
mod readings;
mod spacing;
mod strays;

use std::sync::LazyLock;

pub use covered::{Covered, Examiner, Gallery, ShownWords};
use hayro::{
    hayro_interpret::{
        Context, InterpreterCache, InterpreterSettings, RenderContent, TransformExt, interpret,
        interpret_page,
    },
    hayro_syntax::{
        Pdf,
        content::TypedIter,
        page::{Page, Resources},
        xref::XRef,
    },
    kurbo::{Affine, Rect},
};
use letters::{Fonts, Letters};
use readings::Seam;
pub use readings::readings;
use serde::{Deserialize, Serialize};

/// Larger than any page.
const EVERYWHERE: Rect = Rect::new(-1e6, -1e6, 1e6, 1e6);

/// A document with no layers, so that none is switched off.
static UNLAYERED: LazyLock<Pdf> = LazyLock::new(|| {
    let file = "%PDF-1.7\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n\
        2 0 obj<</Type/Pages/Kids[]>>endobj\ntrailer<</Root 1 0 R>>";
    Pdf::new(Vec::from(file)).expect("the tests open it")
});

/// A word, and where it stands. Lengths are in widths of the page, from its top left corner.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Word {
    /// Its characters in the order of reading, with the space, tab or line end that follows.
    pub text: String,
    /// The left end of its baseline.
    pub x: f32,
    /// The same, downwards.
    pub y: f32,
    /// Along the baseline.
    pub width: f32,
    /// The font's size.
    pub size: f32,
    /// The baseline's slope, clockwise in radians.
    pub angle: f32,
    /// Whether the picture lacks it, since the file does not bring its font.
    pub undrawn: bool,
    /// As the text under a scan is.
    #[serde(skip)]
    pub(crate) is_invisible: bool,
    /// Whether it is small, and stands above or below a word that it touches.
    #[serde(skip)]
    pub(crate) is_mark: bool,
    #[serde(skip)]
    pub(crate) seam: Seam,
}

/// What a page or other content says.
pub struct Text {
    /// Line by line, in the order of drawing.
    pub words: Vec<Word>,
    /// Whether some visible characters cannot be drawn.
    pub lacks_glyphs: bool,
    /// Whether the renderer covers something that should show through.
    pub is_misblended: bool,
    /// The most glyphs in a row for which the file names no character.
    pub unknown_run: usize,
    /// Whether such a glyph is part of a word, as a ligature is.
    pub(crate) has_broken_word: bool,
    /// Where its large pictures lie.
    pub(crate) pictures: Vec<Rect>,
    /// How many curves its filled shapes have that are no larger than a letter's.
    pub(crate) curves: usize,
    /// Whether there was more text than is kept.
    pub is_cut: bool,
    /// How many pixels wide the page must be to show every pixel of its large pictures.
    pub scan_width: Option<u16>,
}

impl Text {
    /// The words, joined.
    pub fn joined(&self) -> String {
        joined(&self.words)
    }
}

pub fn joined(words: &[Word]) -> String {
    words.iter().map(|word| &*word.text).collect::<String>().trim_end().into()
}

/// Reads the text of one document, and keeps its fonts from page to page. It has no limits on
/// time or memory, so it belongs in a confined process.
#[derive(Default)]
pub struct Transcriber<'a> {
    cache: InterpreterCache<'a>,
    fonts: Fonts,
}

impl<'a> Transcriber<'a> {
    /// What a reader sees on `page`, and the invisible text under a scan.
    pub fn page(&mut self, page: &Page<'a>) -> Text {
        self.part_of(page, page.xref(), RenderContent::all())
    }

    /// The same, with every layer switched on.
    pub fn all_layers(&mut self, page: &Page<'a>) -> Text {
        self.part_of(page, UNLAYERED.xref(), RenderContent::all())
    }

    /// The same, with a guess for each nameless glyph of a bitmap font.
    pub(crate) fn guess(&mut self, page: &Page<'a>) -> Text {
        self.fonts.are_guessed = true;
        let text = self.page(page);
        self.fonts.are_guessed = false;
        text
    }

    /// The same, of its annotations' pictures alone.
    pub(crate) fn annotations(&mut self, page: &Page<'a>) -> Text {
        self.part_of(page, page.xref(), RenderContent::ANNOTATIONS)
    }

    /// `layers` is the document that says which layers are on.
    fn part_of(&mut self, page: &Page<'a>, layers: &'a XRef, part: RenderContent) -> Text {
        let scale = Affine::scale(1.0 / f64::from(page.render_dimensions().0));
        let mut context = self.context(layers, part);
        let mut letters =
            Letters::new(&mut self.fonts, scale * page.initial_transform(true).to_kurbo());
        interpret_page(page, &mut context, &mut letters);
        letters.into_text()
    }

    /// What drawing `instructions` would say with every layer switched on.
    pub fn content(&mut self, instructions: &[u8], resources: &Resources<'a>) -> Text {
        let mut context = self.context(UNLAYERED.xref(), RenderContent::all());
        let mut letters = Letters::new(&mut self.fonts, Affine::FLIP_Y);
        interpret(TypedIter::new(instructions), resources, &mut context, &mut letters);
        letters.into_text()
    }

    fn context(&self, xref: &'a XRef, render_content: RenderContent) -> Context<'a> {
        let settings = InterpreterSettings { render_content, ..self.fonts.settings() };
        Context::new(Affine::IDENTITY, EVERYWHERE, &self.cache, xref, settings)
    }
}
