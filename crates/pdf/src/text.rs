//! A page's characters, for screen readers and for copying.

use hayro::{
    hayro_interpret::{
        BlendMode, ClipPath, Context, Device, DrawMode, DrawProps, Image, ImageDrawProps,
        InterpreterCache, InterpreterSettings, SoftMask,
        font::{Glyph, GlyphRun},
        hayro_cmap::BfString,
        interpret_page,
    },
    hayro_syntax::page::Page,
    kurbo::{Affine, BezPath, Point, Rect},
};

const TEXT_BYTES_MAX: usize = 200_000;
/// Glyphs are measured in thousandths of the font's size, and so are these.
const WORD_GAP: f64 = 150.0;
const LINE_GAP: f64 = 600.0;
const USUAL_WIDTH: f32 = 500.0;

/// A device that draws nothing, and notes each glyph's character.
#[derive(Default)]
struct Transcript {
    text: String,
    /// Where the last glyph ended.
    pen: Option<Point>,
}

/// In the order of drawing, which is usually the order of reading.
pub fn of(page: &Page<'_>) -> String {
    let (cache, settings) = (InterpreterCache::new(), InterpreterSettings::default());
    let everywhere = Rect::new(-1e6, -1e6, 1e6, 1e6);
    let mut context = Context::new(Affine::IDENTITY, everywhere, &cache, page.xref(), settings);
    let mut transcript = Transcript::default();
    interpret_page(page, &mut context, &mut transcript);
    transcript.text
}

impl<'a> Device<'a> for Transcript {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, 'a>, props: DrawProps<'a>, _: &DrawMode) {
        for glyph in run.glyphs() {
            let Some(character) = glyph.as_unicode() else { continue };
            if self.text.len() > TEXT_BYTES_MAX {
                return;
            }
            let placed = props.transform * glyph.transform();
            match self.pen.map(|pen| placed.inverse() * pen) {
                Some(pen) if pen.y.abs() > LINE_GAP => self.text.push('\n'),
                Some(pen) if pen.x < -WORD_GAP && !self.text.ends_with(' ') => self.text.push(' '),
                _ => {}
            }
            match character {
                BfString::Char(character) => self.text.push(character),
                BfString::String(characters) => self.text.push_str(&characters),
            }
            let width = match &**glyph {
                Glyph::Outline(glyph) => glyph.advance_width(),
                Glyph::Type3(glyph) => glyph.advance_width(),
            };
            self.pen = Some(placed * Point::new(width.unwrap_or(USUAL_WIDTH).into(), 0.0));
        }
    }

    fn draw_path(&mut self, _: &BezPath, _: DrawProps<'a>, _: &DrawMode) {}
    fn draw_image(&mut self, _: Image<'a, '_>, _: ImageDrawProps<'a>) {}
    fn push_clip_path(&mut self, _: &ClipPath) {}
    fn pop_clip(&mut self) {}
    fn push_transparency_group(
        &mut self,
        _: f32,
        _: Option<SoftMask<'a>>,
        _: BlendMode,
        _: bool,
        _: bool,
    ) {
    }
    fn pop_transparency_group(&mut self) {}
}
