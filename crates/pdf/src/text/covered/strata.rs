//! A device that draws nothing, and notes each letter, picture and other paint in their order.

use hayro::{
    hayro_interpret::{
        BlendMode, ClipPath, Device, DrawMode, DrawProps, Image, ImageDrawProps, Paint, SoftMask,
        font::{Glyph, GlyphRun},
    },
    hayro_syntax::object::{self, Dict},
    kurbo::{Affine, BezPath, Point, Rect, Shape},
};

use super::{
    Gallery,
    outlines::Outlines,
    patches::{self, Patch, Sort, filled_boxes, may_match},
    pictures::Placed,
};
use crate::{
    blending::Groups,
    colour::{Colour, WHITE, is_dark},
    decode_string,
    text::{
        EVERYWHERE,
        letters::{EM, Letter, Letters},
    },
};

/// In points. A plain line or frame that is thinner hides no letter.
const RULE_WIDTH_MAX: f64 = 2.0;
const RULE_PARTS_MAX: usize = 6;
/// In points, how far from such a line a letter's middle may be, and the letter still be crossed.
const RULE_REACH: f64 = 4.0;
/// Text can be read through paint that is less opaque.
const OPACITY_MIN: u8 = 217;
const PAINTS_MAX: usize = 1_000_000;
/// A lower-case letter's middle, above its baseline and in units of the font's size.
const MIDDLE_HEIGHT: f64 = 0.3;
/// In the same units, how far above and below that a box must reach to hide the letter.
const CORE_REACH: f64 = 0.2;
/// A ligature or a cluster that a file spells out has fewer letters.
const CLAIM_LETTERS_MIN: usize = 4;

/// How one letter was painted.
#[derive(Default)]
pub struct Trace {
    /// From the glyph's space, in which the font's size is 1, to points from the top left corner.
    pub place: Affine,
    pub width: f64,
    pub middle: Point,
    /// The key of its outline, if it has one that can be drawn.
    pub outline: Option<u128>,
    /// `None` for a pattern, or if it is partly transparent.
    pub colour: Option<Colour>,
    /// Whether its glyph is a filled box, whatever letter the file says it is.
    pub is_block: bool,
    /// Whether it only stands for what a picture shows, as the text of a scan does.
    pub is_recognised: bool,
    /// Whether a picture or a drawing lies in its place, for which it could stand.
    pub has_ground: bool,
    /// Whether anything is painted over it, or a clip may cut it out.
    pub is_overpainted: bool,
    /// Whether that may be opaque.
    pub is_under_opaque: bool,
    /// Whether that is surely opaque, and surely hides it.
    pub is_buried: bool,
    /// Whether that is black.
    pub is_under_black: bool,
    /// Whether what lies under it may have its colour.
    pub may_blend_in: bool,
    /// Whether it lies under a highlight that the renderer wrongly draws opaque.
    pub is_misdrawn: bool,
    /// Whether it lies beyond the page's edge, or is cut off as the end of a cell's long text is.
    pub is_cropped: bool,
}

impl Trace {
    /// Whether the page must be drawn to be sure of it.
    pub fn may_be_hidden(&self) -> bool {
        let is_suspect = self.is_recognised || self.is_overpainted || self.may_blend_in;
        is_suspect && !self.is_cropped && (self.is_overpainted || !self.is_misdrawn)
    }

    /// The font's size, in points.
    pub fn size(&self) -> f64 {
        self.place.determinant().abs().sqrt()
    }

    /// The part without which the letter cannot be read.
    pub fn core(&self) -> Rect {
        let (low, high) = (MIDDLE_HEIGHT - CORE_REACH, MIDDLE_HEIGHT + CORE_REACH);
        self.place.transform_rect_bbox(Rect::new(self.width / 4.0, low, self.width * 0.75, high))
    }
}

/// All that a page paints.
#[derive(Default)]
pub struct Strata {
    pub letters: Vec<Letter>,
    /// One for each letter.
    pub traces: Vec<Trace>,
    pub patches: Vec<Patch>,
    pub pictures: Vec<Placed>,
    /// The words that the file gives in the place of some glyphs, for copying and searching.
    pub claims: Vec<String>,
}

struct Group {
    is_translucent: bool,
    is_blended: bool,
    is_misdrawn: bool,
}

#[derive(Clone, Copy)]
struct Clip {
    area: Rect,
    /// Whether all of that is inside.
    is_box: bool,
}

pub struct Recorder<'r> {
    letters: Letters<'r>,
    outlines: &'r mut Outlines,
    gallery: &'r mut Gallery,
    to_points: Affine,
    sheet: Rect,
    strata: Strata,
    clips: Vec<Clip>,
    groups: Groups,
    open_groups: Vec<Group>,
}

impl<'r> Recorder<'r> {
    pub fn new(
        letters: Letters<'r>,
        outlines: &'r mut Outlines,
        gallery: &'r mut Gallery,
        to_points: Affine,
        sheet: Rect,
    ) -> Self {
        let (strata, clips, groups, open_groups) = Default::default();
        Self { letters, outlines, gallery, to_points, sheet, strata, clips, groups, open_groups }
    }

    /// `None` if the page is past a limit.
    pub fn finish(self) -> Option<Strata> {
        let counts =
            [self.strata.patches.len(), self.strata.pictures.len(), self.strata.claims.len()];
        if self.letters.is_full() || counts.iter().any(|it| *it >= PAINTS_MAX) {
            return None;
        }
        let mut strata = Strata { letters: self.letters.into_letters(), ..self.strata };
        patches::lay(&strata.patches, &strata.letters, &mut strata.traces, self.sheet)?;
        Some(strata)
    }

    fn clip(&self) -> Clip {
        self.clips.last().copied().unwrap_or(Clip { area: EVERYWHERE, is_box: true })
    }

    fn view(&self) -> Rect {
        self.clip().area.intersect(self.sheet)
    }

    /// A patch as it would be with no clip and no group around it.
    fn patch(&self, sort: Sort, area: Rect, paint: Option<&Paint<'_>>) -> Patch {
        Patch {
            sort,
            area,
            solids: Vec::new(),
            colour: paint.and_then(colour_of),
            is_opaque: paint.is_none_or(|it| opacity_of(it) >= OPACITY_MIN),
            is_misdrawn: false,
            letters_before: self.strata.traces.len(),
        }
    }

    fn paint(&mut self, mut patch: Patch, blend: BlendMode, is_masked: bool) {
        let (view, groups) = (self.view(), &self.open_groups);
        // Black stays black in the usual blend, that of a highlight.
        let is_black = patch.colour.is_some_and(is_dark);
        let is_blended = blend != BlendMode::Normal || groups.iter().any(|it| it.is_blended);
        let is_misdrawn = self.groups.misdraws(blend) || groups.iter().any(|it| it.is_misdrawn);
        patch.is_misdrawn = is_misdrawn && !is_black;
        patch.is_opaque &= is_black || !is_blended;
        let is_plain = !is_masked && !is_blended && !groups.iter().any(|it| it.is_translucent);
        if !(patch.is_opaque && is_plain && self.clip().is_box) {
            patch.solids.clear();
        }
        patch.area = patch.area.intersect(view);
        patch.solids.iter_mut().for_each(|it| *it = it.intersect(view));
        if patch.area.area() > 0.0 && self.strata.patches.len() < PAINTS_MAX {
            self.strata.patches.push(patch);
        }
    }

    /// Notes a glyph, both as a letter that may be hidden and as paint that may hide others.
    fn letter<'a>(&mut self, glyph: &Glyph<'a>, props: &DrawProps<'a>, mut trace: Trace) {
        let letter = &self.letters.so_far()[self.strata.traces.len()];
        let mut ink = None;
        match self.outlines.learn(glyph, &props.paint, self.gallery) {
            // The picture lacks a letter whose font is absent, but another viewer would show it.
            Some((_, outline)) if outline.is_blank() => trace.is_recognised |= !letter.is_undrawn,
            Some((key, outline)) => {
                trace.place *= Affine::scale(outline.unit);
                trace.width /= outline.unit;
                trace.outline = Some(key);
                trace.is_block = outline.is_block && !trace.is_recognised;
                ink = Some(trace.place.transform_rect_bbox(outline.frame));
            }
            None => {}
        }
        trace.middle = trace.place * Point::new(trace.width / 2.0, MIDDLE_HEIGHT);
        trace.is_cropped = !self.view().contains(trace.middle);
        trace.is_overpainted = !self.clip().is_box;
        let is_absent_block = letter.is_undrawn && letter.text.starts_with(is_block_character);
        if is_absent_block {
            ink = Some(trace.place.transform_rect_bbox(Rect::new(0.0, 0.0, trace.width, 0.7)));
        }
        if let Some(area) = ink.filter(|_| !trace.is_recognised) {
            let is_block = trace.is_block || is_absent_block;
            let mut patch = self.patch(Sort::Glyph { is_block }, area, Some(&props.paint));
            patch.solids.extend((is_block && is_upright(trace.place)).then_some(area));
            self.paint(patch, props.blend_mode, props.soft_mask.is_some());
        }
        self.strata.traces.push(trace);
    }
}

impl<'a> Device<'a> for Recorder<'_> {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, 'a>, props: DrawProps<'a>, mode: &DrawMode) {
        self.gallery.note_paint(&props);
        let opacity = opacity_of(&props.paint);
        let is_plain =
            props.soft_mask.is_none() && !self.open_groups.iter().any(|it| it.is_translucent);
        let colour = colour_of(&props.paint).filter(|_| is_plain && opacity == u8::MAX);
        self.letters.draw_glyph_run(run, props.clone(), mode);
        let first = self.strata.traces.len();
        let count = self.letters.so_far().len() - first;
        for glyph in &run.glyphs()[..count] {
            let letter = &self.letters.so_far()[self.strata.traces.len()];
            let trace = Trace {
                place: self.to_points * props.transform * glyph.transform() * Affine::scale(EM),
                width: letter.width,
                colour,
                is_recognised: letter.is_invisible || opacity == 0,
                may_blend_in: may_match(colour, Some(WHITE)),
                ..Trace::default()
            };
            self.letter(glyph, &props, trace);
        }
        if !matches!(mode, DrawMode::Fill(_)) {
            // A letter's edge shows, whatever its filling. With no new letters, it is the edge of
            // those that were just filled.
            let edged = self.strata.traces.iter_mut().rev().take(run.glyphs().len());
            edged.filter(|it| count > 0 || it.colour != colour).for_each(|it| it.outline = None);
        }
    }

    fn draw_path(&mut self, path: &BezPath, props: DrawProps<'a>, mode: &DrawMode) {
        self.gallery.note_paint(&props);
        let to_points = self.to_points * props.transform;
        let area = to_points.transform_rect_bbox(path.bounding_box());
        let mut patch = self.patch(Sort::Drawing, area, Some(&props.paint));
        if let DrawMode::Fill(rule) | DrawMode::FillAndStroke(rule, _) = mode
            && area.size().min_side() >= RULE_WIDTH_MAX
        {
            let boxes = filled_boxes(&(to_points * path), *rule);
            if boxes == [area] {
                patch.sort = Sort::Boxes;
            }
            // A pattern may have gaps.
            patch.solids = if patch.colour.is_some() { boxes } else { Vec::new() };
        }
        if let DrawMode::Stroke(pen) | DrawMode::FillAndStroke(_, pen) = mode {
            let width = f64::from(pen.line_width) * to_points.spectral_norm();
            let is_thin = width < RULE_WIDTH_MAX && path.elements().len() <= RULE_PARTS_MAX;
            let mut reach = width / 2.0;
            if is_thin && matches!(mode, DrawMode::Stroke(_)) {
                (patch.sort, reach) = (Sort::Rule, RULE_REACH);
            }
            patch.area = area.inflate(reach, reach);
        }
        self.paint(patch, props.blend_mode, props.soft_mask.is_some());
    }

    fn draw_image(&mut self, image: Image<'a, '_>, props: ImageDrawProps<'a>) {
        let (fingerprint, has_mask) = self.gallery.note(&image, &props);
        let sides = Affine::scale_non_uniform(image.width().into(), image.height().into());
        let place = self.to_points * props.transform * sides;
        let area = place.transform_rect_bbox(Rect::new(0.0, 0.0, 1.0, 1.0));
        let mut patch = self.patch(Sort::Picture, area, None);
        patch.solids.extend(is_upright(place).then_some(area));
        self.paint(patch, props.blend_mode, has_mask || props.soft_mask.is_some());
        if self.strata.pictures.len() < PAINTS_MAX {
            let (view, patches_up_to) = (self.view(), self.strata.patches.len());
            self.strata.pictures.push(Placed { fingerprint, place, view, patches_up_to });
        }
    }

    fn begin_marked_content(&mut self, _: &[u8], properties: Option<&Dict<'_>>) {
        let claim = properties.and_then(|it| it.get::<object::String<'_>>("ActualText"));
        let claim = claim.map(|it| decode_string(&it)).filter(|it| is_whole_word(it));
        self.strata.claims.extend(claim.filter(|_| self.strata.claims.len() < PAINTS_MAX));
    }

    fn push_clip_path(&mut self, clip: &ClipPath) {
        let (path, outer) = (self.to_points * &clip.path, self.clip());
        let area = path.bounding_box();
        let is_box = outer.is_box && filled_boxes(&path, clip.fill).contains(&area);
        self.clips.push(Clip { area: area.intersect(outer.area), is_box });
    }

    fn pop_clip(&mut self) {
        self.clips.pop();
    }

    fn push_transparency_group(
        &mut self,
        opacity: f32,
        mask: Option<SoftMask<'a>>,
        blend: BlendMode,
        is_isolated: bool,
        _: bool,
    ) {
        self.gallery.note_mask(mask.as_ref());
        self.open_groups.push(Group {
            is_translucent: opacity < 1.0 || mask.is_some(),
            is_blended: blend != BlendMode::Normal,
            is_misdrawn: self.groups.misdraws(blend),
        });
        self.groups.enter(blend, is_isolated);
    }

    fn pop_transparency_group(&mut self) {
        self.groups.leave();
        self.open_groups.pop();
    }
}

fn colour_of(paint: &Paint<'_>) -> Option<Colour> {
    let Paint::Color(colour) = paint else { return None };
    let [red, green, blue, _] = colour.to_rgba().to_rgba8();
    Some([red, green, blue])
}

fn opacity_of(paint: &Paint<'_>) -> u8 {
    match paint {
        Paint::Color(colour) => colour.to_rgba().to_rgba8()[3],
        Paint::Pattern(_) => u8::MAX,
    }
}

/// Whether it leaves a box's sides along the page's.
fn is_upright(place: Affine) -> bool {
    let [a, b, c, d, ..] = place.as_coeffs();
    let (straight, turned) = (a.abs() + d.abs(), b.abs() + c.abs());
    straight.min(turned) < straight.max(turned) / 1000.0
}

/// Unicode's block elements and black squares.
fn is_block_character(character: char) -> bool {
    matches!(character, '▆'..='▊' | '▓' | '■' | '▬' | '▮' | '◼' | '⬛')
}

/// In the scripts of India and South-East Asia one cluster can have many letters.
fn is_whole_word(claim: &str) -> bool {
    let is_counted = |it: &char| it.is_alphanumeric() && !('\u{900}'..='\u{17ff}').contains(it);
    claim.chars().filter(is_counted).count() >= CLAIM_LETTERS_MIN
}
