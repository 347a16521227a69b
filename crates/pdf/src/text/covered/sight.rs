//! Looks for one letter in the page's picture.

use std::collections::HashMap;

use hayro::{
    hayro_interpret::font::OutlineGlyph,
    kurbo::{Affine, BezPath, Point, Rect, Shape},
    vello_cpu::Pixmap,
};

use super::{Look, strata::Trace};
use crate::{
    colour::{Colour, WHITE, distance, is_dark},
    text::letters::EM,
};

/// No eye tells colours apart that are this close. A faint watermark is further from its paper.
const DISTANCE_UNSEEN: u8 = 5;
/// How far the grain of a scan's paper or ink strays from its colour.
const GRAIN: u8 = 20;
/// The share of a blank or blacked place's points that may be specks.
const SPECKS_SHARE: f64 = 0.04;
/// A letter that shows is more like its outline than this, where 1 is a perfect likeness.
const LIKENESS_MIN: f64 = 0.3;
/// In pixels. A smaller letter is a blur, and a larger one is a watermark that others cross.
const LIKENESS_SIZES: std::ops::Range<f64> = 7.0..72.0;
/// In pixels. The picture cannot tell whether a smaller letter shows.
const SIZE_MIN: f64 = 4.0;
/// A letter is sampled at so many points each way.
const GRID: u32 = 14;
/// How much of its surroundings is sampled too, in units of the font's size.
const MARGIN: f64 = 0.1;
/// The heights between which a letter of any script has ink, in the same units.
const BODY: (f64, f64) = (0.05, 0.6);
/// And those between which all of it lies.
const WHOLE_HEIGHT: (f64, f64) = (-0.25, 0.8);

/// The outlines of a document's glyphs.
#[derive(Default)]
pub struct Sight {
    outlines: HashMap<u128, BezPath>,
    samples: HashMap<u128, Samples>,
}

/// Points in a glyph's space.
struct Samples {
    ink: Vec<Point>,
    ground: Vec<Point>,
}

impl Sight {
    /// Keeps a glyph's outline and gives its key, unless it is blank.
    pub fn learn(&mut self, glyph: &OutlineGlyph) -> Option<u128> {
        let key = glyph.identifier().glyph_key();
        let in_sizes = || Affine::scale(1.0 / EM) * glyph.outline();
        let outline = self.outlines.entry(key).or_insert_with(in_sizes);
        (!outline.is_empty()).then_some(key)
    }

    /// `picture` has `scale` pixels to a point.
    pub fn look(&mut self, trace: &Trace, picture: &Pixmap, scale: f64) -> Look {
        let to_pixels = Affine::scale(scale) * trace.place;
        let size = to_pixels.determinant().abs().sqrt();
        let colours = |points: &[Point]| {
            Vec::from_iter(points.iter().filter_map(|it| pixel(picture, to_pixels * *it)))
        };
        let outline = trace.outline.filter(|_| !trace.is_recognised && size >= SIZE_MIN);
        let samples = outline.map(|key| {
            &*self.samples.entry(key).or_insert_with(|| Samples::of(&self.outlines[&key]))
        });
        let seen = samples.map(|it| (colours(&it.ink), colours(&it.ground)));
        let Some((ink, ground)) = seen.filter(|it| !it.0.is_empty() && !it.1.is_empty()) else {
            let between = |(low, high)| colours(&grid(Rect::new(0.0, low, trace.width, high)));
            let body = between(BODY);
            // On a crooked scan a word may stand beside its ink, with bare paper in its own place.
            let is_on_paper = !body.is_empty() && distance(median(&body), WHITE) < u8::MAX / 2;
            let place =
                if trace.is_recognised && is_on_paper { between(WHOLE_HEIGHT) } else { body };
            return look_without_outline(trace, &place, size);
        };
        let (of_ink, of_ground) = (median(&ink), median(&ground));
        if is_dark(of_ink) && is_dark(of_ground) {
            return Look::Blacked;
        }
        let is_judged_by_shape = trace.is_overpainted && LIKENESS_SIZES.contains(&size);
        let is_unseen = match is_judged_by_shape {
            true => likeness(&ink, &ground) < LIKENESS_MIN,
            false => distance(mean(&ink), mean(&ground)) <= DISTANCE_UNSEEN,
        };
        let is_in_ground_colour = distance(of_ink, of_ground) <= DISTANCE_UNSEEN
            && trace.colour.is_some_and(|it| distance(it, of_ground) <= DISTANCE_UNSEEN);
        if is_unseen || is_in_ground_colour { Look::Unseen } else { Look::Shown }
    }
}

/// All that can be told is whether anything at all is written in the letter's place.
fn look_without_outline(trace: &Trace, place: &[Colour], size: f64) -> Look {
    if place.is_empty() {
        return Look::Shown;
    }
    let usual = median(place);
    // A box that is drawn on a scan may be hatched, or bear a label.
    if trace.is_recognised && trace.is_overpainted && is_dark(usual) {
        return Look::Unseen;
    }
    let is_speck =
        |it: &&Colour| distance(**it, usual) > GRAIN && !(is_dark(usual) && is_dark(**it));
    if place.iter().filter(is_speck).count() as f64 > SPECKS_SHARE * place.len() as f64 {
        return Look::Shown;
    }
    if trace.is_recognised {
        return if size < SIZE_MIN { Look::Shown } else { Look::Unseen };
    }
    // The picture lacks a letter whose font is absent, but another viewer would show it.
    let is_alike = |it| distance(it, usual) <= GRAIN || is_dark(it) && is_dark(usual);
    let is_under_paint = trace.is_overpainted && distance(usual, WHITE) > u8::MAX / 2;
    if is_under_paint || trace.colour.is_some_and(is_alike) { Look::Unseen } else { Look::Shown }
}

impl Samples {
    fn of(outline: &BezPath) -> Self {
        let points = grid(outline.bounding_box().inflate(MARGIN, MARGIN));
        let (ink, ground) = points.into_iter().partition(|point| outline.contains(*point));
        Self { ink, ground }
    }
}

fn grid(area: Rect) -> Vec<Point> {
    let share = |step: u32| (f64::from(step) + 0.5) / f64::from(GRID);
    let point = |column, row| {
        Point::new(area.x0 + share(column) * area.width(), area.y0 + share(row) * area.height())
    };
    (0..GRID).flat_map(|row| (0..GRID).map(move |column| point(column, row))).collect()
}

fn pixel(picture: &Pixmap, at: Point) -> Option<Colour> {
    let all = Rect::new(0.0, 0.0, picture.width().into(), picture.height().into());
    let pixel = all.contains(at).then(|| picture.sample(at.x as u16, at.y as u16))?;
    Some([pixel.r, pixel.g, pixel.b])
}

/// `colours` is not empty.
fn median(colours: &[Colour]) -> Colour {
    std::array::from_fn(|part| {
        let mut values = Vec::from_iter(colours.iter().map(|colour| colour[part]));
        *values.select_nth_unstable(colours.len() / 2).1
    })
}

fn mean(colours: &[Colour]) -> Colour {
    std::array::from_fn(|part| mean_of(colours, part).round() as u8)
}

fn mean_of(colours: &[Colour], part: usize) -> f64 {
    colours.iter().map(|colour| f64::from(colour[part])).sum::<f64>() / colours.len() as f64
}

/// How well being ink foretells a point's colour: the correlation, in the part where it is best.
fn likeness(ink: &[Colour], ground: &[Colour]) -> f64 {
    let all = [ink, ground].concat();
    let ink_share = ink.len() as f64 / all.len() as f64;
    let in_part = |part: usize| {
        let contrast = (mean_of(ink, part) - mean_of(ground, part)).abs();
        if contrast <= DISTANCE_UNSEEN.into() {
            return 0.0;
        }
        let mean = mean_of(&all, part);
        let squares = all.iter().map(|colour| (f64::from(colour[part]) - mean).powi(2));
        let variance = squares.sum::<f64>() / all.len() as f64;
        contrast * (ink_share * (1.0 - ink_share) / variance).sqrt()
    };
    (0..3).map(in_part).fold(0.0, f64::max)
}
