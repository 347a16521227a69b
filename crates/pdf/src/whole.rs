//! All the text of a file, for a search index, and the proof that it has no other.

use std::collections::HashSet;

use hayro::{
    hayro_syntax::{
        object::{Array, Dict, Name, Object},
        page::Page,
    },
    kurbo::{Point, Rect},
};
use serde::{Deserialize, Serialize};
use shelf_format::passages::BREAK_LINE;

use crate::{Error, Text, Transcriber, annotations, content, fields, text, texts_beside_pages};

/// A scan may bear a stamp or a page number in real text.
const STAMP_WORDS_MAX: usize = 20;
/// Text lies on a background if it is in so many of the picture's eight inner tenths, either way.
const BANDS_MIN: u32 = 4;
/// More glyphs than this in a row with no known character are words, and not ornaments.
const SYMBOLS_MAX: usize = 8;
/// So many small filled curves may be a few lines of text that was turned into outlines.
const CURVES_MAX: usize = 2000;
/// The annotations that hold nothing but their picture and their strings.
const PLAIN_NOTES: &str = "Text Link FreeText Line Square Circle Polygon PolyLine Highlight Underline \
    Squiggly StrikeOut Stamp Caret Ink Popup Widget PrinterMark TrapNet Watermark Redact";

/// Passes on a file's text, page by page, and says whether it is proven to have no more.
/// Like [`draw`](crate::draw), it has no limits.
pub fn read_whole(file: Vec<u8>, mut take: impl FnMut(&str)) -> Result<bool, Error> {
    let pdf = crate::excerpt::load(file)?;
    let catalog = pdf.xref().get::<Dict<'_>>(pdf.xref().root_id()).unwrap_or_default();
    let count = catalog.get::<Dict<'_>>("Pages").and_then(|it| it.get::<usize>("Count"));
    let mut is_whole = count == Some(pdf.pages().len()) && !holds_files(&catalog);
    let (mut transcriber, mut has_text) = (Transcriber::default(), false);
    for page in pdf.pages().iter() {
        let text = text_of(page, &mut transcriber);
        is_whole &= text.is_whole;
        has_text |= !text.readings.is_empty();
        take(&text.readings);
    }
    let (texts, are_all) = texts_beside_pages(&pdf);
    take(&Vec::from_iter(texts.into_iter().map(|(_, text)| text)).join("\n\n"));
    Ok(are_all && is_whole && has_text)
}

/// A page's words and notes.
#[derive(Debug, Serialize, Deserialize)]
pub struct PageText {
    /// As they are shown.
    pub shown: String,
    /// Each way to read them, as passages for a search.
    pub readings: String,
    /// Whether the page is proven to have no others.
    pub is_whole: bool,
}

pub fn text_of<'a>(page: &Page<'a>, transcriber: &mut Transcriber<'a>) -> PageText {
    let stale = fields::stale(page, transcriber);
    let read = transcriber.page(page);
    let has_outlines = read.curves > CURVES_MAX || read.curves > 0 && read.words.is_empty();
    let mut is_whole = are_letters_known(&read)
        && are_parts_known(page)
        && !content::is_broken(page)
        && !has_outlines
        && read.pictures.iter().all(|it| is_written_on(*it, &read));
    let is_guessed = !are_letters_known(&read);
    let mut words = fields::with_values(read.words, stale);
    let notes = annotations::notes(page, false).0;
    let with_notes = |text: String, gap| notes.iter().fold(text, |text, it| text + gap + &it.text);
    let shown = with_notes(text::joined(&words), "\n");
    if is_guessed {
        let stale = fields::stale(page, transcriber);
        words = fields::with_values(transcriber.guess(page).words, stale);
    }
    let mut readings = with_notes(text::readings(&words), BREAK_LINE);
    let catalog = page.xref().get::<Dict<'_>>(page.xref().root_id());
    if catalog.is_some_and(|it| it.contains_key("OCProperties")) {
        let all = transcriber.content(page.page_stream().unwrap_or_default(), page.resources());
        is_whole &= are_letters_known(&all);
        readings = with_new_lines(&readings, &text::readings(&all.words));
    }
    PageText { shown, readings, is_whole }
}

fn are_letters_known(read: &Text) -> bool {
    !read.is_cut && !read.has_broken_word && read.unknown_run <= SYMBOLS_MAX
}

/// Whether a large picture is a scan with its text, or a background.
fn is_written_on(picture: Rect, read: &Text) -> bool {
    let places = read.words.iter().map(|it| (it, Point::new(it.x.into(), it.y.into())));
    let inside = Vec::from_iter(places.filter(|it| picture.contains(it.1)));
    let bands = |share: &dyn Fn(Point) -> f64| {
        let used = inside.iter().fold(0_u16, |used, it| used | 1 << (10.0 * share(it.1)) as u8);
        (used & 0b01_1111_1110).count_ones()
    };
    let rows = bands(&|it| (it.y - picture.y0) / picture.height());
    let columns = bands(&|it| (it.x - picture.x0) / picture.width());
    inside.iter().filter(|it| it.0.is_invisible).count() > STAMP_WORDS_MAX
        || inside.len() > STAMP_WORDS_MAX && rows.min(columns) >= BANDS_MIN
}

/// Attached files, a form in XML, or pages that are kept as templates.
fn holds_files(catalog: &Dict<'_>) -> bool {
    let has = |outer, key| catalog.get::<Dict<'_>>(outer).is_some_and(|it| it.contains_key(key));
    let files = catalog.get::<Dict<'_>>("Names").and_then(|it| it.get::<Dict<'_>>("EmbeddedFiles"));
    let is_empty = |files: Dict<'_>| {
        files.get::<Array<'_>>("Names").is_some_and(|it| it.raw_iter().next().is_none())
    };
    !files.is_none_or(is_empty)
        || has("AcroForm", "XFA")
        || has("Names", "Templates")
        || catalog.contains_key("AF")
}

/// Whether all that a page lists is there, and is of a kind that is read.
fn are_parts_known(page: &Page<'_>) -> bool {
    let all = |key, is_known: fn(&Object<'_>) -> bool| match page.raw().get::<Object<'_>>(key) {
        Some(Object::Array(list)) => {
            list.iter::<Object<'_>>().filter(is_known).count() == list.raw_iter().count()
        }
        Some(one) => is_known(&one),
        None => !page.raw().contains_key(key),
    };
    all("Contents", |it| matches!(it, Object::Stream(_)))
        && all("Annots", |it| {
            let kind = it.clone().into_dict().and_then(|it| it.get::<Name<'_>>("Subtype"));
            kind.is_some_and(|kind| PLAIN_NOTES.split(' ').any(|it| it == kind.as_str()))
        })
        && !page.raw().contains_key("AF")
}

fn with_new_lines(text: &str, other: &str) -> String {
    let known = HashSet::<_>::from_iter(text.lines());
    let lines = Vec::from_iter(other.lines());
    let new = lines.split(|it| known.contains(it)).filter(|it| !it.is_empty());
    new.fold(text.into(), |text: String, lines| text + BREAK_LINE + &lines.join("\n"))
}
