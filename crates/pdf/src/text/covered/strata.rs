//! A device that draws nothing, and notes what is painted under and over each letter.
//!
//! It goes by bounding boxes, so it only tells which letters are worth looking for in the picture.

use hayro::{
    hayro_interpret::{
        BlendMode, ClipPath, Device, DrawMode, DrawProps, Image, ImageDrawProps, Paint, SoftMask,
        font::{Glyph, GlyphRun},
    },
    kurbo::{Affine, BezPath, Point, Rect, Shape},
};

use super::sight::Sight;
use crate::{
    blending::Groups,
    colour::{Colour, WHITE, distance, is_dark},
    text::{
        EVERYWHERE,
        letters::{EM, Letter, Letters},
    },
};

/// Colours that are further apart than this are surely told apart.
const DISTANCE_CLEAR: u8 = 96;
/// In points. A plain line or frame that is thinner hides no letter.
const RULE_WIDTH_MAX: f64 = 2.0;
const RULE_PARTS_MAX: usize = 6;
/// If later pictures fill so much of the page and lie over so many of its letters, they are a scan
/// that was laid over its recognised text.
const SCAN_AREA_SHARE: f64 = 0.5;
const SCAN_LETTERS_SHARE: f64 = 0.7;
const PAINTS_MAX: usize = 1_000_000;
/// The most pairs of a paint and a letter that are compared.
const PAIRS_MAX: usize = 200_000_000;
/// A lower-case letter's middle, above its baseline and in units of the font's size.
const MIDDLE_HEIGHT: f64 = 0.3;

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
    /// Whether it only stands for what a picture shows, as the text of a scan does.
    pub is_recognised: bool,
    /// Whether something is painted over it that may be opaque.
    pub is_overpainted: bool,
    is_under_picture: bool,
    /// Whether what lies under it may have its colour.
    may_blend_in: bool,
    /// Whether it lies under a highlight that the renderer wrongly draws opaque.
    is_misdrawn: bool,
    /// Whether it is cut off, as the end of a cell's long text is.
    pub is_clipped: bool,
    /// Whether it lies beyond the page's edge, as after cropping.
    pub is_off_page: bool,
}

impl Trace {
    pub fn may_be_hidden(&self) -> bool {
        let is_suspect =
            self.is_recognised || self.is_overpainted || self.is_under_picture || self.may_blend_in;
        is_suspect && self.is_in_view() && (self.is_overpainted || !self.is_misdrawn)
    }

    pub fn is_in_view(&self) -> bool {
        !self.is_clipped && !self.is_off_page
    }
}

/// Anything but text that is painted.
struct Patch {
    area: Rect,
    colour: Option<Colour>,
    is_picture: bool,
    is_misdrawn: bool,
    letters_before: usize,
}

struct Group {
    is_translucent: bool,
    is_misdrawn: bool,
}

pub struct Recorder<'r> {
    letters: Letters<'r>,
    sight: &'r mut Sight,
    to_points: Affine,
    sheet: Rect,
    /// One for each letter.
    traces: Vec<Trace>,
    patches: Vec<Patch>,
    clips: Vec<Rect>,
    groups: Groups,
    open_groups: Vec<Group>,
}

impl<'r> Recorder<'r> {
    pub fn new(letters: Letters<'r>, sight: &'r mut Sight, to_points: Affine, sheet: Rect) -> Self {
        Self {
            letters,
            sight,
            to_points,
            sheet,
            traces: Vec::new(),
            patches: Vec::new(),
            clips: Vec::new(),
            groups: Groups::default(),
            open_groups: Vec::new(),
        }
    }

    /// The letters, each with its trace. `None` if the page is past a limit.
    pub fn finish(mut self) -> Option<(Vec<Letter>, Vec<Trace>)> {
        if self.letters.is_full() || self.patches.len() >= PAINTS_MAX {
            return None;
        }
        self.compare()?;
        let pictures = self.patches.iter().filter(|patch| patch.is_picture);
        let pictures_area: f64 = pictures.map(|patch| patch.area.area()).sum();
        let under_pictures = self.traces.iter().filter(|trace| trace.is_under_picture).count();
        let is_scan = pictures_area >= SCAN_AREA_SHARE * self.sheet.area()
            && under_pictures as f64 >= SCAN_LETTERS_SHARE * self.traces.len() as f64;
        for trace in self.traces.iter_mut().filter(|trace| trace.is_under_picture) {
            trace.is_recognised |= is_scan;
            trace.is_overpainted |= !is_scan;
        }
        Some((self.letters.into_letters(), self.traces))
    }

    /// Notes in each trace what lies over and under the letter's middle.
    fn compare(&mut self) -> Option<()> {
        let mut downwards = Vec::from_iter(self.traces.iter().map(|it| it.middle.y).zip(0..));
        downwards.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut pairs_left = PAIRS_MAX;
        for patch in &self.patches {
            let first = downwards.partition_point(|(y, _)| *y < patch.area.y0);
            let count = downwards[first..].partition_point(|(y, _)| *y <= patch.area.y1);
            pairs_left = pairs_left.checked_sub(count)?;
            for &(_, at) in &downwards[first..first + count] {
                let trace: &mut Trace = &mut self.traces[at];
                if !patch.area.contains(trace.middle) {
                    continue;
                }
                if at >= patch.letters_before {
                    trace.may_blend_in |= may_match(trace.colour, patch.colour);
                } else if patch.is_misdrawn {
                    trace.is_misdrawn = true;
                } else if patch.is_picture {
                    trace.is_under_picture = true;
                } else {
                    trace.is_overpainted = true;
                }
            }
        }
        Some(())
    }

    fn clip(&self) -> Rect {
        self.clips.last().copied().unwrap_or(EVERYWHERE)
    }

    fn paint(&mut self, area: Rect, colour: Option<Colour>, blend: BlendMode, is_picture: bool) {
        let area = area.intersect(self.clip()).intersect(self.sheet);
        let is_misdrawn =
            self.groups.misdraws(blend) || self.open_groups.iter().any(|it| it.is_misdrawn);
        if area.area() > 0.0 && self.patches.len() < PAINTS_MAX {
            self.patches.push(Patch {
                area,
                colour,
                is_picture,
                is_misdrawn: is_misdrawn && !colour.is_some_and(is_dark),
                letters_before: self.traces.len(),
            });
        }
    }
}

impl<'a> Device<'a> for Recorder<'_> {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, 'a>, props: DrawProps<'a>, mode: &DrawMode) {
        let to_points = self.to_points * props.transform;
        let opacity = match &props.paint {
            Paint::Color(colour) => colour.to_rgba().to_rgba8()[3],
            Paint::Pattern(_) => u8::MAX,
        };
        let is_plain =
            props.soft_mask.is_none() && !self.open_groups.iter().any(|it| it.is_translucent);
        let colour = colour_of(&props.paint).filter(|_| is_plain && opacity == u8::MAX);
        self.letters.draw_glyph_run(run, props, mode);
        let new = &self.letters.so_far()[self.traces.len()..];
        if new.is_empty() && matches!(mode, DrawMode::Stroke(_)) {
            // The edges of the letters that were just filled. Those show, whatever their filling.
            let filled = self.traces.iter_mut().rev().take(run.glyphs().len());
            filled.filter(|trace| trace.colour != colour).for_each(|trace| trace.outline = None);
        }
        for (glyph, letter) in run.glyphs().iter().zip(new) {
            let place = to_points * glyph.transform() * Affine::scale(EM);
            let middle = place * Point::new(letter.width / 2.0, MIDDLE_HEIGHT);
            let outline = match &**glyph {
                Glyph::Outline(glyph) if matches!(mode, DrawMode::Fill(_)) => {
                    self.sight.learn(glyph)
                }
                _ => None,
            };
            self.traces.push(Trace {
                place,
                width: letter.width,
                middle,
                outline,
                colour,
                is_recognised: letter.is_invisible || opacity == 0,
                may_blend_in: may_match(colour, Some(WHITE)),
                is_clipped: !self.clip().contains(middle),
                is_off_page: !self.sheet.contains(middle),
                ..Trace::default()
            });
        }
    }

    fn draw_path(&mut self, path: &BezPath, props: DrawProps<'a>, mode: &DrawMode) {
        let to_points = self.to_points * props.transform;
        let mut area = to_points.transform_rect_bbox(path.bounding_box());
        if let DrawMode::Stroke(pen) | DrawMode::FillAndStroke(_, pen) = mode {
            let width = f64::from(pen.line_width) * to_points.spectral_norm();
            let is_rule = width < RULE_WIDTH_MAX && path.elements().len() <= RULE_PARTS_MAX;
            if is_rule && matches!(mode, DrawMode::Stroke(_)) {
                return;
            }
            area = area.inflate(width / 2.0, width / 2.0);
        }
        self.paint(area, colour_of(&props.paint), props.blend_mode, false);
    }

    fn draw_image(&mut self, image: Image<'a, '_>, props: ImageDrawProps<'a>) {
        let pixels = Rect::new(0.0, 0.0, image.width().into(), image.height().into());
        let area = (self.to_points * props.transform).transform_rect_bbox(pixels);
        self.paint(area, None, props.blend_mode, true);
    }

    fn push_clip_path(&mut self, clip: &ClipPath) {
        let area = self.to_points.transform_rect_bbox(clip.path.bounding_box());
        self.clips.push(area.intersect(self.clip()));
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
        self.open_groups.push(Group {
            is_translucent: opacity < 1.0 || mask.is_some(),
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

/// An unknown colour may be any.
fn may_match(one: Option<Colour>, other: Option<Colour>) -> bool {
    one.zip(other).is_none_or(|(one, other)| distance(one, other) < DISTANCE_CLEAR)
}
