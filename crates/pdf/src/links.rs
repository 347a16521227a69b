//! The borders of links, which the renderer leaves out. A dashed or bevelled one is drawn plain.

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
    for link in annotations.iter().flat_map(Array::filter_iter::<Dict<'_>>) {
        let is_shown = link.get::<Name<'_>>("Subtype").is_some_and(|it| it.as_str() == "Link")
            && link.get::<u32>("F").unwrap_or(0) & UNSEEN == 0
            && !link.contains_key("AP");
        if let Some((sides, colour)) = is_shown.then(|| sides(&link).zip(colour(&link))).flatten() {
            sides
                .iter()
                .for_each(|side| fill(picture, to_pixels.transform_rect_bbox(*side), colour));
        }
    }
}

/// As in other viewers, a link that says nothing of a border has none.
fn sides(link: &Dict<'_>) -> Option<Vec<Rect>> {
    let style = link.get::<Dict<'_>>("BS");
    let width = match &style {
        Some(style) => style.get("W").unwrap_or(1.0),
        None => link.get::<Array<'_>>("Border")?.iter::<Object<'_>>().nth(2)?.into_f32()?.into(),
    };
    let [x0, y0, x1, y1] = numbers(link, "Rect")?.try_into().ok().filter(|_| width > 0.0)?;
    let Rect { x0, y0, x1, y1 } = Rect::new(x0, y0, x1, y1).abs();
    let sides = [(x0, y0, x1, y0), (x0, y1, x1, y1), (x0, y0, x0, y1), (x1, y0, x1, y1)];
    let is_underline =
        style.and_then(|it| it.get::<Name<'_>>("S")).is_some_and(|it| it.as_str() == "U");
    let thick = |(x0, y0, x1, y1)| Rect::new(x0, y0, x1, y1).inflate(width / 2.0, width / 2.0);
    Some(sides.into_iter().take(if is_underline { 1 } else { 4 }).map(thick).collect())
}

/// `None` if it is transparent.
fn colour(link: &Dict<'_>) -> Option<PremulRgba8> {
    let parts = match numbers(link, "C").as_deref() {
        None => [0.0; 3],
        Some(&[grey]) => [grey; 3],
        Some(&[red, green, blue]) => [red, green, blue],
        Some(&[cyan, magenta, yellow, black]) => [cyan, magenta, yellow].map(|it| 1.0 - it - black),
        Some(_) => return None,
    };
    let [r, g, b] = parts.map(|part| (part * 255.0).round() as u8);
    Some(PremulRgba8 { r, g, b, a: u8::MAX })
}

fn numbers(link: &Dict<'_>, key: &str) -> Option<Vec<f64>> {
    Some(link.get::<Array<'_>>(key)?.filter_iter::<f64>().take(5).collect())
}

/// However thin `area` is, it gets a pixel.
fn fill(picture: &mut Pixmap, area: Rect, colour: PremulRgba8) {
    let (width, height) = (usize::from(picture.width()), usize::from(picture.height()));
    let span = |start: f64, end: f64, limit: usize| {
        let (start, end) = (start.round(), end.round().max(start.round() + 1.0));
        (start as usize).min(limit)..(end as usize).min(limit)
    };
    let columns = span(area.x0, area.x1, width);
    for row in span(area.y0, area.y1, height).filter(|_| !columns.is_empty()) {
        picture.data_mut()[row * width..][columns.clone()].fill(colour);
    }
}
