//! Looks for one letter in the page's picture.

use std::collections::HashMap;

use hayro::{
    kurbo::{Affine, Point, Rect},
    vello_cpu::Pixmap,
};

use super::{
    Look,
    outlines::{Outline, Outlines},
    samples::{GRAIN, grid, mean, mean_of, median, pixel},
    strata::Trace,
};
use crate::colour::{Colour, WHITE, distance, is_dark};

/// No eye tells colours apart that are this close. A faint watermark is further from its paper.
const DISTANCE_UNSEEN: u8 = 5;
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
    pub outlines: Outlines,
    samples: HashMap<u128, Samples>,
}

/// Points in a glyph's space.
struct Samples {
    ink: Vec<Point>,
    ground: Vec<Point>,
}

impl Sight {
    /// `picture` has `scale` pixels to a point.
    pub fn look(&mut self, trace: &Trace, picture: &Pixmap, scale: f64) -> Look {
        let to_pixels = Affine::scale(scale) * trace.place;
        let size = to_pixels.determinant().abs().sqrt();
        let colours = |points: &[Point]| {
            Vec::from_iter(points.iter().filter_map(|it| pixel(picture, to_pixels * *it)))
        };
        let outline = trace.outline.filter(|_| !trace.is_recognised && size >= SIZE_MIN);
        let samples = outline.and_then(|key| {
            let outline = self.outlines.get(key)?;
            Some(&*self.samples.entry(key).or_insert_with(|| Samples::of(outline)))
        });
        let seen = samples.map(|it| (colours(&it.ink), colours(&it.ground)));
        let Some((ink, ground)) = seen.filter(|it| !it.0.is_empty() && !it.1.is_empty()) else {
            let between =
                |(low, high)| colours(&grid(Rect::new(0.0, low, trace.width, high), GRID));
            let body = between(BODY);
            // On a crooked scan a word may stand beside its ink, with bare paper in its own place.
            let is_on_paper = !body.is_empty() && distance(median(&body), WHITE) < u8::MAX / 2;
            let place =
                if trace.is_recognised && is_on_paper { between(WHOLE_HEIGHT) } else { body };
            return match look_without_outline(trace, &place, size) {
                // What is written there may be a label, or the cover's own pattern.
                Look::Shown if trace.is_under_opaque => Look::Unknown,
                look => look,
            };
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
    // A line that runs right through the place is the frame of a box, and no part of a letter.
    let specks = place.chunks(GRID as usize).map(|row| row.iter().filter(is_speck).count());
    let specks: usize = specks.filter(|it| !trace.is_recognised || *it < GRID as usize).sum();
    if specks as f64 > SPECKS_SHARE * place.len() as f64 {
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
    fn of(outline: &Outline) -> Self {
        let points = grid(outline.frame.inflate(MARGIN, MARGIN), GRID);
        let (ink, ground) = points.into_iter().partition(|point| outline.contains(*point));
        Self { ink, ground }
    }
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
