//! The shape of each glyph, whether its font gives an outline, a drawing or a bitmap.

use std::collections::HashMap;

use hayro::{
    hayro_interpret::{
        BlendMode, CacheKey, ClipPath, Device, DrawMode, DrawProps, FillRule, Image,
        ImageDrawProps, LumaData, Paint, SoftMask,
        font::{Glyph, GlyphRun, Type3Glyph},
    },
    kurbo::{Affine, BezPath, Point, Rect, Shape},
};

use super::{Gallery, samples::grid};
use crate::text::letters::EM;

/// A glyph with more parts is a picture, and no letter.
const PARTS_MAX: usize = 20_000;
/// In units of the font's size. A Type 3 font with larger glyphs has a unit of its own.
const SIDE_MAX: f64 = 4.0;
/// A capital's height, in the same units.
const SIDE_USUAL: f64 = 0.7;
/// No letter is so wide and high, and yet inked all over.
const BLOCK_SIDE_MIN: f64 = 0.4;
const BLOCK_INK_SHARE: f64 = 0.97;

/// One glyph's ink, in a space in which the font's size is 1.
pub struct Outline {
    path: BezPath,
    rule: FillRule,
    pub frame: Rect,
    /// How much larger the font really is than it says.
    pub unit: f64,
    /// Whether it is a filled square or bar, such as █.
    pub is_block: bool,
}

impl Outline {
    fn new(mut path: BezPath, rule: FillRule, has_own_unit: bool) -> Self {
        path.apply_affine(Affine::scale(1.0 / EM));
        let side = path.bounding_box().size().max_side();
        let unit = if has_own_unit && side > SIDE_MAX { side / SIDE_USUAL } else { 1.0 };
        path.apply_affine(Affine::scale(unit.recip()));
        let frame = path.bounding_box();
        let mut outline = Self { path, rule, frame, unit, is_block: false };
        if frame.size().min_side() >= BLOCK_SIDE_MIN {
            let points = grid(frame, 6);
            let inked = points.iter().filter(|it| outline.contains(**it)).count();
            outline.is_block = inked as f64 >= BLOCK_INK_SHARE * points.len() as f64;
        }
        outline
    }

    pub fn is_blank(&self) -> bool {
        self.path.is_empty()
    }

    pub fn contains(&self, point: Point) -> bool {
        is_filled_at(&self.path, self.rule, point)
    }
}

pub fn is_filled_at(path: &BezPath, rule: FillRule, point: Point) -> bool {
    match rule {
        FillRule::NonZero => path.winding(point) != 0,
        FillRule::EvenOdd => path.winding(point) % 2 != 0,
    }
}

/// Those of one document. `None` stands for a glyph that is not just filled in one colour.
#[derive(Default)]
pub struct Outlines(HashMap<u128, Option<Outline>>);

impl Outlines {
    /// Keeps a glyph's outline, and gives it with its key. `gallery` learns of its pictures.
    pub fn learn<'a>(
        &mut self,
        glyph: &Glyph<'a>,
        paint: &Paint<'a>,
        gallery: &mut Gallery,
    ) -> Option<(u128, &Outline)> {
        let key = match glyph {
            Glyph::Outline(glyph) => glyph.identifier().glyph_key(),
            Glyph::Type3(glyph) => glyph.cache_key(),
        };
        let outline = self.0.entry(key).or_insert_with(|| match glyph {
            Glyph::Outline(glyph) => Some(Outline::new(glyph.outline(), FillRule::NonZero, false)),
            Glyph::Type3(glyph) => Tracer::trace(glyph, paint, gallery),
        });
        Some((key, outline.as_ref()?))
    }

    pub fn get(&self, key: u128) -> Option<&Outline> {
        self.0.get(&key)?.as_ref()
    }
}

/// A device that gathers what one Type 3 glyph fills.
struct Tracer<'g> {
    path: BezPath,
    rule: FillRule,
    is_plain: bool,
    gallery: &'g mut Gallery,
}

impl Tracer<'_> {
    fn trace<'a>(
        glyph: &Type3Glyph<'a>,
        paint: &Paint<'a>,
        gallery: &mut Gallery,
    ) -> Option<Outline> {
        let mut tracer =
            Tracer { path: BezPath::new(), rule: FillRule::NonZero, is_plain: true, gallery };
        glyph.interpret(&mut tracer, Affine::IDENTITY, Affine::IDENTITY, paint);
        tracer.is_plain.then(|| Outline::new(tracer.path, tracer.rule, true))
    }

    fn add(&mut self, path: BezPath) {
        self.is_plain &= self.path.elements().len() + path.elements().len() <= PARTS_MAX;
        if self.is_plain {
            self.path.extend(path);
        }
    }

    /// Adds a rectangle for each row of inked pixels.
    fn add_bitmap(&mut self, bitmap: &LumaData, place: Affine) {
        let (across, down) = bitmap.scale_factors;
        let place = place * Affine::scale_non_uniform(across.into(), down.into());
        let is_ink = |value: &u8| *value > u8::MAX / 2;
        for (row, y) in bitmap.data.chunks((bitmap.width as usize).max(1)).zip(0_u32..) {
            let mut x = 0.0;
            for run in row.chunk_by(|one, next| is_ink(one) == is_ink(next)) {
                let area = Rect::from_origin_size((x, y.into()), (run.len() as f64, 1.0));
                if is_ink(&run[0]) {
                    self.add(place * area.to_path(0.0));
                }
                x = area.x1;
            }
        }
    }
}

impl<'a> Device<'a> for Tracer<'_> {
    fn draw_path(&mut self, path: &BezPath, props: DrawProps<'a>, mode: &DrawMode) {
        self.gallery.note_paint(&props);
        match mode {
            DrawMode::Fill(rule) | DrawMode::FillAndStroke(rule, _) => {
                self.rule = *rule;
                self.add(props.transform * path);
            }
            DrawMode::Stroke(_) => self.is_plain &= !self.path.is_empty(),
            DrawMode::Invisible => {}
        }
    }

    fn draw_image(&mut self, image: Image<'a, '_>, props: ImageDrawProps<'a>) {
        self.gallery.note(&image, &props);
        let mut is_read = false;
        if let Image::Stencil(stencil) = image {
            let add = |bitmap, _: &_| {
                self.add_bitmap(&bitmap, props.transform);
                is_read = true;
            };
            stencil.with_stencil(add, None);
        }
        self.is_plain &= is_read;
    }

    fn draw_glyph_run(&mut self, _: &GlyphRun<'_, 'a>, _: DrawProps<'a>, _: &DrawMode) {
        self.is_plain = false;
    }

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
    fn push_clip_path(&mut self, _: &ClipPath) {}
    fn pop_clip(&mut self) {}
}
