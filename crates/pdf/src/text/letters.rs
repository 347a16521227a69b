//! A device that draws nothing, and notes each glyph's characters and place.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Mutex},
};

use hayro::{
    hayro_interpret::{
        BlendMode, ClipPath, Device, DrawMode, DrawProps, Image, ImageDrawProps,
        InterpreterSettings, Paint, SoftMask,
        font::{FontData, Glyph, GlyphId, GlyphRun, OutlineGlyph},
        hayro_cmap::{BfString, WritingMode},
        pattern::Pattern,
    },
    hayro_syntax::object::{self, Dict},
    kurbo::{Affine, BezPath, PathSeg, Point, Rect, Shape as _},
};
use unicode_normalization::UnicodeNormalization;

use super::{Text, accents, lines};
use crate::{blending::Groups, decode_string};

const LETTERS_MAX: usize = 200_000;
const LETTER_CHARS_MAX: usize = 64;
/// Glyphs are measured in thousandths of the font's size.
pub const EM: f64 = 1000.0;
/// A file may name the characters of a ligature or a cluster. Longer claims could hide the text.
const CLUSTER_GLYPHS_MAX: usize = 8;
/// A font with more blank glyphs than it has kinds of space is damaged.
const SPACES_MAX: usize = 3;
/// In squares of the page's width. A smaller picture is an ornament, and not a scan or a strip of one.
const SCAN_AREA_MIN: f64 = 0.1;
/// In widths of the page.
const LETTER_CURVE_MAX: f64 = 0.02;

/// The characters of one glyph, or of a few that belong together.
#[derive(Clone)]
pub struct Letter {
    pub text: String,
    /// From the glyph's own space, in which the font's size is 1, to the page.
    pub place: Affine,
    pub width: f64,
    pub is_vertical: bool,
    pub is_undrawn: bool,
    pub is_invisible: bool,
    /// It has a shape, but the file names no character for it.
    pub is_unknown: bool,
}

impl Letter {
    /// Whether it is written from right to left, as Tesseract writes what it has recognised in
    /// Arabic and Hebrew. The page's own space is upside down, so other letters are flipped.
    pub fn is_mirrored(&self) -> bool {
        self.is_invisible && self.place.determinant() > 0.0
    }

    /// How far `letters` reach to the left and right, in this letter's space.
    pub fn extent_of<'a>(&self, letters: impl IntoIterator<Item = &'a Self>) -> (f64, f64) {
        let inverse = self.place.inverse();
        let ends = letters.into_iter().flat_map(|letter| {
            [0.0, letter.width].map(|x| (inverse * letter.place * Point::new(x, 0.0)).x)
        });
        ends.fold((0.0, 0.0), |(left, right), x| (x.min(left), x.max(right)))
    }
}

/// What is known of a document's fonts.
#[derive(Default)]
pub struct Fonts {
    /// The built-in fonts that have stood in for one that the file does not bring.
    substitutes: Arc<Mutex<Vec<FontData>>>,
    shapes: HashMap<u128, Shape>,
    /// Whether to take a nameless glyph for the one that TeX has under its number.
    pub are_guessed: bool,
}

#[derive(Clone, Copy, Default)]
struct Shape {
    is_blank: bool,
    is_substitute: bool,
    is_undefined: bool,
    font: u128,
    id: GlyphId,
    /// About its own width, if it has as much room on its right as on its left.
    width: f64,
}

impl Fonts {
    pub fn settings(&self) -> InterpreterSettings {
        let (usual, substitutes) = (InterpreterSettings::default(), self.substitutes.clone());
        let resolve = usual.font_resolver.clone();
        let font_resolver = Arc::new(move |query: &_| {
            let font = resolve(query)?;
            substitutes.lock().ok()?.push(font.0.clone());
            Some(font)
        });
        InterpreterSettings { font_resolver, ..usual }
    }

    fn shape(&mut self, glyph: &OutlineGlyph) -> Shape {
        *self.shapes.entry(glyph.identifier().glyph_key()).or_insert_with(|| {
            let font = glyph.font_data().zip(self.substitutes.lock().ok());
            Shape {
                is_blank: glyph.outline().is_empty(),
                is_substitute: font.is_some_and(|(font, substitutes)| {
                    substitutes.iter().any(|other| (**other).as_ref() == (*font.data).as_ref())
                }),
                is_undefined: glyph.glyph_id() == GlyphId::NOTDEF,
                font: glyph.identifier().font_key(),
                id: glyph.glyph_id(),
                width: 2.0 * glyph.outline().bounding_box().center().x / EM,
            }
        })
    }
}

pub struct Letters<'f> {
    fonts: &'f mut Fonts,
    to_page: Affine,
    letters: Vec<Letter>,
    /// For each open stretch of marked content, its first letter and the text that it claims.
    marks: Vec<(usize, Option<String>)>,
    /// Where the last run began. Outlined text is drawn twice.
    last_run: Option<Affine>,
    /// By font, the glyphs that have neither a shape nor a known character.
    unnamed_blanks: HashMap<u128, HashSet<GlyphId>>,
    lacks_glyphs: bool,
    groups: Groups,
    scan_width: Option<u16>,
    pictures: Vec<Rect>,
    /// The small ones' area, and what they span. A scan may come in strips or tiles.
    tiles: Option<(f64, Rect)>,
    curves: usize,
}

impl<'f> Letters<'f> {
    pub fn new(fonts: &'f mut Fonts, to_page: Affine) -> Self {
        let (letters, marks, unnamed_blanks) = Default::default();
        Self {
            fonts,
            to_page,
            letters,
            marks,
            unnamed_blanks,
            last_run: None,
            lacks_glyphs: false,
            groups: Groups::default(),
            scan_width: None,
            pictures: Vec::new(),
            tiles: None,
            curves: 0,
        }
    }

    /// Whether a glyph is drawn wrongly or not at all.
    fn is_lost(&mut self, shape: Shape, text: &str) -> bool {
        match (shape.is_blank, text) {
            // A substitute that is not told the character draws nothing, or the wrong one.
            (_, "") if shape.is_substitute => true,
            (true, "") => {
                let blanks = self.unnamed_blanks.entry(shape.font).or_default();
                blanks.insert(shape.id);
                blanks.len() > SPACES_MAX
            }
            (true, _) => text.contains(char::is_alphanumeric),
            (false, _) => shape.is_undefined,
        }
    }

    fn note_picture(&mut self, place: Rect) {
        if place.area() > SCAN_AREA_MIN {
            return self.pictures.push(place);
        }
        let (area, span) = self.tiles.unwrap_or((0.0, place));
        self.tiles = Some((area + place.area(), span.union(place)));
    }

    /// Whether further letters are dropped.
    pub fn is_full(&self) -> bool {
        self.letters.len() >= LETTERS_MAX
    }

    /// In the order of drawing.
    pub fn so_far(&self) -> &[Letter] {
        &self.letters
    }

    pub fn into_letters(self) -> Vec<Letter> {
        self.letters
    }

    pub fn into_text(mut self) -> Text {
        let runs = self.letters.split(|letter| !letter.text.is_empty());
        let unknown_run = runs.map(<[_]>::len).max().unwrap_or(0);
        let is_cut = self.is_full();
        let has_broken_word =
            self.letters.windows(2).any(|pair| lines::is_broken(&pair[0], &pair[1]));
        self.pictures.extend(self.tiles.filter(|it| it.0 > 2.0 * SCAN_AREA_MIN).map(|it| it.1));
        self.letters.retain(|letter| !letter.text.is_empty());
        let words = lines::words(accents::attached(self.letters));
        Text {
            words,
            lacks_glyphs: self.lacks_glyphs,
            is_misblended: self.groups.is_misdrawn,
            unknown_run,
            is_cut,
            has_broken_word,
            pictures: self.pictures,
            curves: self.curves,
            scan_width: self.scan_width,
        }
    }
}

impl<'a> Device<'a> for Letters<'_> {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, 'a>, props: DrawProps<'a>, mode: &DrawMode) {
        self.groups.draw(props.blend_mode);
        let start = run.glyphs().first().map(|glyph| props.transform * glyph.transform());
        if std::mem::replace(&mut self.last_run, start) == start
            && matches!(mode, DrawMode::Stroke(_))
        {
            return;
        }
        let has_substitutes = self.fonts.substitutes.lock().is_ok_and(|it| !it.is_empty());
        for glyph in run.glyphs().iter().take(LETTERS_MAX.saturating_sub(self.letters.len())) {
            let text = match glyph.as_unicode() {
                Some(BfString::Char(character)) => plain(character.encode_utf8(&mut [0; 4])),
                Some(BfString::String(characters)) => plain(&characters),
                None if self.fonts.are_guessed && matches!(&**glyph, Glyph::Type3(_)) => {
                    as_in_tex(glyph.char_code())
                }
                None => String::new(),
            };
            let (width, shape) = match &**glyph {
                Glyph::Outline(glyph) => (glyph.advance_width(), self.fonts.shape(glyph)),
                Glyph::Type3(glyph) => (glyph.advance_width(), Shape::default()),
            };
            let is_visible = !matches!(mode, DrawMode::Invisible);
            let is_undrawn = is_visible
                && shape.is_blank
                && (shape.is_substitute || shape.is_undefined)
                && !text.trim().is_empty();
            // A substitute that lacks a character draws whichever of its glyphs has that number.
            let is_by_number =
                matches!(&**glyph, Glyph::Outline(it) if shape.id == GlyphId::new(it.char_code()));
            self.lacks_glyphs |=
                is_visible && shape.is_substitute && is_by_number && text.len() > 1;
            self.lacks_glyphs |= is_undrawn || is_visible && self.is_lost(shape, &text);
            let mut place = self.to_page * props.transform * glyph.transform() * Affine::scale(EM);
            let width = width.map_or(0.5, |width| f64::from(width) / EM);
            // The renderer stretches a substitute's glyph to that width, which must not count twice.
            let [a, b, c, d, ..] = place.as_coeffs();
            let stretch = (a * a + b * b) / (a * d - b * c).abs();
            let is_stretched = (width / stretch - shape.width).abs() < (width - shape.width).abs();
            if has_substitutes && shape.width > 0.0 && is_stretched {
                place *= Affine::scale_non_uniform(stretch.recip(), 1.0);
            }
            let is_private = |it| ('\u{e000}'..='\u{f8ff}').contains(&it);
            self.letters.push(Letter {
                is_invisible: !is_visible,
                is_unknown: !shape.is_blank && text.chars().all(is_private),
                text,
                place,
                width,
                is_vertical: run.writing_mode() == WritingMode::Vertical,
                is_undrawn,
            });
        }
    }

    fn begin_marked_content(&mut self, _: &[u8], properties: Option<&Dict<'_>>) {
        let claimed = properties.and_then(|it| it.get::<object::String<'_>>("ActualText"));
        self.marks.push((self.letters.len(), claimed.map(|text| plain(&decode_string(&text)))));
    }

    fn end_marked_content(&mut self) {
        let Some((first, Some(text))) = self.marks.pop() else { return };
        let Some(cluster @ [head, ..]) = self.letters.get(first..) else { return };
        if cluster.len() > CLUSTER_GLYPHS_MAX || text.is_empty() {
            return;
        }
        let (left, right) = head.extent_of(cluster);
        let place = head.place * Affine::translate((left, 0.0));
        let joined = Letter { text, place, width: right - left, ..*head };
        self.letters.splice(first.., [joined]);
    }

    fn draw_image(&mut self, image: Image<'a, '_>, props: ImageDrawProps<'a>) {
        self.groups.draw(props.blend_mode);
        let pixel = self.to_page * props.transform;
        let pixels = f64::from(image.width()) * f64::from(image.height());
        self.note_picture(pixel.transform_rect_bbox(Rect::new(
            0.0,
            0.0,
            image.width().into(),
            image.height().into(),
        )));
        if pixel.determinant().abs() * pixels > SCAN_AREA_MIN {
            // A pixel need not be square, and its shorter side must show.
            let [a, b, c, d, ..] = pixel.as_coeffs();
            let width = a.hypot(b).min(c.hypot(d)).recip().round() as u16;
            self.scan_width = self.scan_width.max(Some(width));
        }
    }

    fn draw_path(&mut self, path: &BezPath, props: DrawProps<'a>, mode: &DrawMode) {
        self.groups.draw(props.blend_mode);
        if matches!(mode, DrawMode::Stroke(_)) {
            return;
        }
        let place = self.to_page * props.transform;
        let is_small = |it: &PathSeg| matches!(it, PathSeg::Cubic(it) if (place * it.p0).distance(place * it.p3) < LETTER_CURVE_MAX);
        self.curves += path.segments().filter(is_small).count();
        // What a pattern draws is not read.
        if matches!(&props.paint, Paint::Pattern(it) if matches!(**it, Pattern::Tiling(_))) {
            self.note_picture(place.transform_rect_bbox(path.bounding_box()));
        }
    }

    fn push_clip_path(&mut self, _: &ClipPath) {}
    fn pop_clip(&mut self) {}
    fn push_transparency_group(
        &mut self,
        _: f32,
        _: Option<SoftMask<'a>>,
        blend: BlendMode,
        is_isolated: bool,
        _: bool,
    ) {
        self.groups.draw(blend);
        self.groups.enter(blend, is_isolated);
    }

    fn pop_transparency_group(&mut self) {
        self.groups.leave();
    }
}

/// The encoding T1. A file with such fonts as bitmaps does not say that it is in use.
fn as_in_tex(code: u32) -> String {
    const EASTERN: &str = "ĂĄĆČĎĚĘĞĹĽŁŃŇŊŐŔŘŚŠŞŤŢŰŮŸŹŽŻĲİđ§ăąćčďěęğĺľłńňŋőŕřśšşťţűůÿźžżĳ¡¿£";
    match code as usize {
        code @ 0x1b..=0x1f => ["ff", "fi", "fl", "ffi", "ffl"][code - 0x1b].into(),
        code @ 0x80..=0xbf => EASTERN.chars().nth(code - 0x80).into_iter().collect(),
        0xf7 => "œ".into(),
        0xff => "ß".into(),
        code @ 0x21..=0xfe => char::from(code as u8).into(),
        _ => " ".into(),
    }
}

/// `text` as one would type it: ligatures, Arabic's joined forms and the radicals that share an
/// ideograph's glyph become their letters.
fn plain(text: &str) -> String {
    let mut plain = String::new();
    for character in text.chars().take(LETTER_CHARS_MAX) {
        match character {
            '\u{2f00}'..='\u{2fdf}' | '\u{fb00}'..='\u{fdff}' | '\u{fe70}'..='\u{fefc}' => {
                plain.extend(character.nfkc());
            }
            _ if character.is_whitespace() => plain.push(' '),
            _ if character.is_control() || character == char::REPLACEMENT_CHARACTER => {}
            _ => plain.push(character),
        }
    }
    plain
}
