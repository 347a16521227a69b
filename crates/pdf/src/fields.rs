//! Form fields whose picture does not show their value. The value is shown in its place.

use hayro::{
    hayro_interpret::TransformExt,
    hayro_syntax::{
        object::{self, Array, Dict, Name, Object, Stream},
        page::{Page, Resources},
    },
    kurbo::{Affine, Point, Rect},
};

use crate::{
    Transcriber, Word,
    annotations::{PASSWORD, UNSEEN, entry, field_flags, inherited},
};

const DROP_DOWN: u32 = 1 << 17;
/// In points.
const FONT_SIZE_MAX: f64 = 11.0;
/// In units of the font's size.
const LETTER_WIDTH: f64 = 0.55;
const LINE_HEIGHT: f64 = 1.2;
/// In points. Neighbours often share a border.
const OVERLAP_MAX: f64 = 2.0;

/// Such a field.
pub struct Stale {
    /// What must be blanked, in widths of the page, as a word's place is.
    pub area: Option<Rect>,
    /// Where the words of its picture start.
    old: Vec<(f32, f32)>,
    /// Its value, for the browser to draw.
    pub words: Vec<Word>,
    /// Whether other viewers may show something else than the value.
    pub is_disputed: bool,
}

pub fn stale<'a>(page: &Page<'a>, transcriber: &mut Transcriber<'a>) -> Vec<Stale> {
    let annotations = page.raw().get::<Array<'_>>("Annots");
    let mut seen = Vec::from_iter(annotations.iter().flat_map(Array::filter_iter::<Dict<'_>>));
    seen.retain(|it| it.get::<u32>("F").unwrap_or(0) & UNSEEN == 0);
    if seen.iter().all(|it| kind(it).is_empty()) {
        return Vec::new();
    }
    let wants_redrawing = wants_redrawing(page);
    let scale = 1.0 / f64::from(page.render_dimensions().0);
    let to_page = Affine::scale(scale) * page.initial_transform(true).to_kurbo();
    let pictured = transcriber.annotations(page).words;
    let drawn = Vec::from_iter(seen.iter().map(|it| rect(it).filter(|_| it.contains_key("AP"))));
    let judge = |(index, widget): (usize, &Dict<'a>)| {
        let place = rect(widget).filter(|it| it.area() > 0.0)?;
        let area = to_page.transform_rect_bbox(place);
        // People type, sign and strike out over fields, and that is no part of a field's picture.
        let overlaps = |it: Rect| it.intersect(place).size().min_side() > OVERLAP_MAX;
        let mut others = drawn.iter().enumerate().filter(|it| it.0 != index);
        let is_shared = others.any(|(_, other)| other.is_some_and(overlaps));
        let (kind, flags) = (kind(widget), field_flags(widget));
        // A script formats such a value, and a list shows all its choices.
        let is_styled = inherited(widget, "AA").is_some() || kind == "Ch" && flags & DROP_DOWN == 0;
        let is_compared = wants_redrawing || !is_styled && inherited(widget, "V").is_some();
        let inside = pictured.iter().filter(|word| covers(area, word));
        let mut is_blank = false;
        let value = match &*kind {
            "Btn" => wrong_tick(widget)?.into(),
            "Tx" | "Ch" if is_compared && flags & PASSWORD == 0 => {
                let value = entry(widget, true).map(|note| note.text).unwrap_or_default();
                let is_ink = |letter: &char| !letter.is_whitespace();
                let shown = if is_shared {
                    own_text(widget, page, transcriber)
                } else {
                    inside.clone().map(|word| &*word.text).collect()
                };
                is_blank = is_shared && shown.trim().is_empty();
                shown.chars().filter(is_ink).ne(value.chars().filter(is_ink)).then_some(value)?
            }
            _ => return None,
        };
        // A field turns with its page, and against the clock by its own entry.
        let turn = widget.get::<Dict<'_>>("MK").and_then(|it| it.get::<f64>("R")).unwrap_or(0.0);
        let [across, down, ..] = (to_page * Affine::rotate(turn.to_radians())).as_coeffs();
        Some(Stale {
            area: Some(area).filter(|_| !is_blank),
            old: inside.filter(|_| !is_blank).map(|word| (word.x, word.y)).collect(),
            words: lines(&value, area, down.atan2(across), FONT_SIZE_MAX * scale),
            is_disputed: is_styled || is_shared || !wants_redrawing,
        })
    };
    seen.iter().enumerate().filter(|(_, it)| !kind(it).is_empty()).filter_map(judge).collect()
}

/// Whether viewers are asked to draw each field from its value.
pub fn wants_redrawing(page: &Page<'_>) -> bool {
    let catalog = page.xref().get::<Dict<'_>>(page.xref().root_id());
    let form = catalog.and_then(|it| it.get::<Dict<'_>>("AcroForm"));
    form.is_some_and(|it| it.get("NeedAppearances") == Some(true))
}

pub fn rect(annotation: &Dict<'_>) -> Option<Rect> {
    let object::Rect { x0, y0, x1, y1 } = annotation.get("Rect")?;
    Some(Rect::new(x0, y0, x1, y1).abs())
}

/// What the field's own picture says.
fn own_text<'a>(widget: &Dict<'a>, page: &Page<'a>, transcriber: &mut Transcriber<'a>) -> String {
    let picture = widget.get::<Dict<'_>>("AP").and_then(|it| it.get::<Stream<'_>>("N"));
    let Some(picture) = picture else { return String::new() };
    let resources = picture.dict().get("Resources").map(Resources::new);
    let instructions = picture.decoded().unwrap_or_default();
    transcriber.content(&instructions, resources.as_ref().unwrap_or(page.resources())).joined()
}

/// The page's `words`, with each field's value in the place of its picture's text.
pub fn with_values(mut words: Vec<Word>, fields: Vec<Stale>) -> Vec<Word> {
    words.retain(|word| !fields.iter().any(|field| field.old.contains(&(word.x, word.y))));
    words.extend(fields.into_iter().flat_map(|field| field.words));
    words
}

fn covers(area: Rect, word: &Word) -> bool {
    // A point within its first letter.
    let within = Point::new(word.size.min(word.width) as f64 / 2.0, -word.size as f64 / 3.0);
    let place =
        Affine::translate((word.x as f64, word.y as f64)) * Affine::rotate(word.angle.into());
    area.contains(place * within)
}

fn kind(widget: &Dict<'_>) -> String {
    inherited(widget, "FT")
        .and_then(Object::into_name)
        .map(|it| it.as_str().into())
        .unwrap_or_default()
}

/// The mark that a box should show, if it shows the other.
fn wrong_tick(widget: &Dict<'_>) -> Option<&'static str> {
    let value = inherited(widget, "V")?.into_name()?;
    let states = widget.get::<Dict<'_>>("AP")?.get::<Object<'_>>("N")?.into_dict()?;
    let is_tick = |state: &Name<'_>| state.as_str() != "Off" && states.contains_key(&**state);
    let is_shown = widget.get("AS").is_some_and(|state| is_tick(&state));
    (is_shown != is_tick(&value)).then_some(if is_shown { "☐" } else { "☑" })
}

/// `value` in lines that run at `angle` and fit `area`, as large as can be.
fn lines(value: &str, area: Rect, angle: f64, size_max: f64) -> Vec<Word> {
    let turned = Affine::rotate_about(angle, area.center());
    let area = turned.inverse().transform_rect_bbox(area);
    let (mut size, letters) =
        (size_max.min(area.height() / LINE_HEIGHT), |it: &str| it.chars().count());
    let rows = loop {
        let mut rows = Vec::new();
        for line in value.lines() {
            rows.push(String::new());
            for word in line.split_inclusive(' ') {
                let row = rows.last_mut().expect("there is one");
                let length = (letters(row) + letters(word)) as f64 * LETTER_WIDTH * size;
                if row.is_empty() || length <= area.width() {
                    row.push_str(word)
                } else {
                    rows.push(word.into())
                }
            }
        }
        if rows.len() as f64 * LINE_HEIGHT * size <= area.height() * 1.001 || !size.is_normal() {
            break rows;
        }
        size *= 0.8;
    };
    let top = area.center().y - rows.len() as f64 * LINE_HEIGHT * size / 2.0;
    let margin = (size / 5.0).min(area.width() / 10.0);
    let start = |index: usize| {
        turned * Point::new(area.x0 + margin, top + (index as f64 * LINE_HEIGHT + 0.9) * size)
    };
    let word = |(index, row): (usize, String)| Word {
        text: format!("{}\n", row.trim_end()),
        x: start(index).x as f32,
        y: start(index).y as f32,
        width: (area.width() - 2.0 * margin) as f32,
        size: size as f32,
        angle: angle as f32,
        undrawn: true,
        ..Word::default()
    };
    rows.into_iter().enumerate().map(word).collect()
}
