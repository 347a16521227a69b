//! Links and form fields, which can keep what was taken off the page.

use hayro::{
    hayro_syntax::{
        object::{Array, Dict, Name},
        page::Page,
    },
    kurbo::{Affine, Point, Rect},
};

use super::{
    Look,
    patches::{Patch, Sort},
    strata::Strata,
};
use crate::{
    annotations::{UNSEEN, entry, text_of},
    fields::{rect, wants_redrawing},
};

/// The most pairs of an annotation and anything else on its page that are compared.
const PAIRS_MAX: usize = 200_000_000;
/// In points. Neighbours often share a border.
const OVERLAP_MAX: f64 = 3.0;

/// What a page's annotations say.
#[derive(Default)]
pub struct Annotated {
    /// Where the links lead that lie on a black bar, or on nothing.
    pub lost_links: Vec<String>,
    /// The texts that viewers draw by themselves, and that nothing covers.
    pub shown: Vec<String>,
    /// Whether the page has a black bar with no letter on it, as a redaction leaves.
    pub has_bare_bar: bool,
}

/// `None` if there is too much to compare.
pub fn of(
    page: &Page<'_>,
    to_points: Affine,
    strata: &Strata,
    looks: &[Look],
    is_marked: &dyn Fn(Point) -> bool,
) -> Option<Annotated> {
    let all = page.raw().get::<Array<'_>>("Annots");
    let all = all.iter().flat_map(Array::filter_iter::<Dict<'_>>);
    let placed = |it: Dict<'_>| Some(to_points.transform_rect_bbox(rect(&it)?));
    let all = Vec::from_iter(all.filter_map(|it| Some((placed(it.clone())?, it))));
    let bars = Vec::from_iter(strata.patches.iter().flat_map(Patch::bars).copied());
    let others = all.len() + looks.len() + strata.patches.len() + bars.len();
    PAIRS_MAX.checked_sub((all.len() + bars.len()).saturating_mul(others))?;

    let is_seen = |it: &Dict<'_>| it.get::<u32>("F").unwrap_or(0) & UNSEEN == 0;
    let is_markup = |it: &Dict<'_>| !["Link", "Widget", "Popup"].contains(&&*kind(it));
    let markup = all.iter().enumerate().filter(|(_, (_, it))| is_markup(it) && is_seen(it));
    let markup = Vec::from_iter(markup.map(|(index, (area, _))| (index, *area)));
    let is_redrawn = wants_redrawing(page);
    let is_bare_bar = |bar: &Rect| {
        let mut letters = strata.traces.iter().zip(looks);
        bar.size().max_side() >= 2.0 * bar.size().min_side()
            && !letters.any(|(trace, look)| *look == Look::Shown && bar.contains(trace.middle))
    };
    let mut annotated =
        Annotated { has_bare_bar: bars.iter().any(is_bare_bar), ..Default::default() };
    for (index, (area, annotation)) in all.iter().enumerate() {
        let overlaps = |other: &Rect| other.intersect(*area).size().min_side() > OVERLAP_MAX;
        let is_under_markup = || markup.iter().any(|(at, it)| *at != index && overlaps(it));
        let has_picture = annotation.contains_key("AP");
        let drawn_by_viewers = match &*kind(annotation) {
            "Widget" if !has_picture || is_redrawn => entry(annotation, true).map(|it| it.text),
            "FreeText" if !has_picture => annotation.get("Contents").and_then(text_of),
            _ => None,
        };
        annotated.shown.extend(drawn_by_viewers.filter(|_| {
            let has_room = area.size().min_side() > OVERLAP_MAX;
            has_room && is_seen(annotation) && !is_under_markup() && !bars.iter().any(overlaps)
        }));
        annotated.lost_links.extend(target(annotation).filter(|_| {
            // A link that breaks at a line's end may leave a scrap there.
            let is_wide = area.size().max_side() > area.size().min_side();
            bars.iter().any(overlaps)
                || is_marked(area.center())
                || is_wide && is_bare(*area, strata, looks)
        }));
    }
    Some(annotated)
}

fn kind(annotation: &Dict<'_>) -> String {
    annotation.get::<Name<'_>>("Subtype").map(|it| it.as_str().into()).unwrap_or_default()
}

/// The address or file that a link opens.
fn target(annotation: &Dict<'_>) -> Option<String> {
    let action = annotation.get::<Dict<'_>>("A")?;
    let file = || action.get::<Dict<'_>>("F").and_then(|it| it.get("F")).or(action.get("F"));
    text_of(action.get("URI").or_else(file)?)
}

/// Whether `area` has nothing that one would click on.
fn is_bare(area: Rect, strata: &Strata, looks: &[Look]) -> bool {
    let is_drawn_there = |patch: &Patch| {
        let is_seen = match patch.sort {
            Sort::Boxes | Sort::Rule => false,
            Sort::Drawing | Sort::Picture => true,
            Sort::Glyph { .. } => looks[patch.letters_before].is_seen(),
        };
        is_seen && patch.area.intersect(area).area() > 0.0
    };
    let mut letters = strata.traces.iter().zip(looks);
    !strata.patches.iter().any(is_drawn_there)
        && !letters.any(|(trace, look)| *look == Look::Shown && area.contains(trace.middle))
}
