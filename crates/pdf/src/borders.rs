//! The borders of links and of empty form fields, which the renderer leaves out. A dashed or bevelled one is drawn plain.

use std::ops::Range;

use hayro::{
    hayro_interpret::TransformExt,
    hayro_syntax::{
        object::{Array, Dict, Name, Object},
        page::Page,
    },
    kurbo::{Affine, Rect},
    vello_cpu::{Pixmap, color::PremulRgba8},
};

use crate::annotations::UNSEEN;

/// Draws them on the page's `picture`, which has `scale` pixels to a point.
pub fn draw_borders(page: &Page<'_>, scale: f32, picture: &mut Pixmap) {
    let to_pixels = Affine::scale(scale.into()) * page.initial_transform(true).to_kurbo();
    let annotations = page.raw().get::<Array<'_>>("Annots");
    for annotation in annotations.iter().flat_map(Array::filter_iter::<Dict<'_>>) {
        let Some((sides, colour)) = border(&annotation) else { continue };
        for side in sides {
            let rows = rows_of(to_pixels.transform_rect_bbox(side), picture);
            rows.for_each(|row| picture.data_mut()[row].fill(colour));
        }
    }
}

fn border(annotation: &Dict<'_>) -> Option<(Vec<Rect>, PremulRgba8)> {
    if annotation.get::<u32>("F").unwrap_or(0) & UNSEEN != 0 || annotation.contains_key("AP") {
        return None;
    }
    let (width, parts) = match annotation.get::<Name<'_>>("Subtype")?.as_str() {
        // Viewers differ on a link that says nothing of a border. Here it has none.
        "Link" => (width(annotation)?, numbers(annotation, "C").unwrap_or(vec![0.0])),
        "Widget" => (width(annotation).unwrap_or(1.0), numbers(&annotation.get("MK")?, "BC")?),
        _ => return None,
    };
    sides(annotation, width).zip(colour(&parts))
}

pub fn width(annotation: &Dict<'_>) -> Option<f64> {
    if let Some(style) = annotation.get::<Dict<'_>>("BS") {
        return style.get("W").or(Some(1.0));
    }
    Some(annotation.get::<Array<'_>>("Border")?.iter::<Object<'_>>().nth(2)?.into_f32()?.into())
}

fn sides(annotation: &Dict<'_>, width: f64) -> Option<Vec<Rect>> {
    let style = annotation.get::<Dict<'_>>("BS");
    let [x0, y0, x1, y1] = numbers(annotation, "Rect")?.try_into().ok().filter(|_| width > 0.0)?;
    let Rect { x0, y0, x1, y1 } = Rect::new(x0, y0, x1, y1).abs();
    let sides = [(x0, y0, x1, y0), (x0, y1, x1, y1), (x0, y0, x0, y1), (x1, y0, x1, y1)];
    let is_underline =
        style.and_then(|it| it.get::<Name<'_>>("S")).is_some_and(|it| it.as_str() == "U");
    let thick = |(x0, y0, x1, y1)| Rect::new(x0, y0, x1, y1).inflate(width / 2.0, width / 2.0);
    Some(sides.into_iter().take(if is_underline { 1 } else { 4 }).map(thick).collect())
}

/// `None` if it is transparent.
pub fn colour(parts: &[f64]) -> Option<PremulRgba8> {
    let parts = match *parts {
        [grey] => [grey; 3],
        [red, green, blue] => [red, green, blue],
        [cyan, magenta, yellow, black] => [cyan, magenta, yellow].map(|it| 1.0 - it - black),
        _ => return None,
    };
    let [r, g, b] = parts.map(|part| (part * 255.0).round() as u8);
    Some(PremulRgba8 { r, g, b, a: u8::MAX })
}

pub fn numbers(dict: &Dict<'_>, key: &str) -> Option<Vec<f64>> {
    Some(dict.get::<Array<'_>>(key)?.filter_iter::<f64>().take(5).collect())
}

/// The pixels of each row of `area`. However thin it is, it gets one.
pub fn rows_of(area: Rect, picture: &Pixmap) -> impl Iterator<Item = Range<usize>> + use<> {
    let (width, height) = (usize::from(picture.width()), usize::from(picture.height()));
    let span = |start: f64, end: f64, limit: usize| {
        let (start, end) = (start.round(), end.round().max(start.round() + 1.0));
        (start as usize).min(limit)..(end as usize).min(limit)
    };
    let columns = span(area.x0, area.x1, width);
    span(area.y0, area.y1, height)
        .map(move |row| row * width + columns.start..row * width + columns.end)
}
