//! Takes colours from a picture of the page, and sums them up.

use hayro::{
    kurbo::{Point, Rect},
    vello_cpu::Pixmap,
};

use crate::colour::Colour;

/// How far the grain of a scan's paper or ink strays from its colour.
pub const GRAIN: u8 = 20;

/// So many points each way, row by row.
pub fn grid(area: Rect, count: u32) -> Vec<Point> {
    let share = |step: u32| (f64::from(step) + 0.5) / f64::from(count);
    let point = |column, row| {
        Point::new(area.x0 + share(column) * area.width(), area.y0 + share(row) * area.height())
    };
    (0..count).flat_map(|row| (0..count).map(move |column| point(column, row))).collect()
}

pub fn pixel(picture: &Pixmap, at: Point) -> Option<Colour> {
    let all = Rect::new(0.0, 0.0, picture.width().into(), picture.height().into());
    let pixel = all.contains(at).then(|| picture.sample(at.x as u16, at.y as u16))?;
    Some([pixel.r, pixel.g, pixel.b])
}

/// `colours` is not empty.
pub fn median(colours: &[Colour]) -> Colour {
    std::array::from_fn(|part| {
        let mut values = Vec::from_iter(colours.iter().map(|colour| colour[part]));
        *values.select_nth_unstable(colours.len() / 2).1
    })
}

pub fn mean(colours: &[Colour]) -> Colour {
    std::array::from_fn(|part| mean_of(colours, part).round() as u8)
}

pub fn mean_of(colours: &[Colour], part: usize) -> f64 {
    colours.iter().map(|colour| f64::from(colour[part])).sum::<f64>() / colours.len() as f64
}
