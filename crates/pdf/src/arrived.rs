//! The text of the pages whose bytes are at hand, for a search that fetches nothing.

use std::time::Duration;

use hayro::hayro_syntax::page::Page;
use serde::{Deserialize, Serialize};
use web_time::Instant;

use crate::{
    Error, Transcriber, annotations,
    excerpt::{Excerpt, Fetch, without_waiting},
    fields,
    render::with_page,
    text,
};

/// A long document is read in several goes, so that a page can be drawn between them.
const TIME_MAX: Duration = Duration::from_secs(2);
const TEXT_BYTES_MAX: usize = 2 << 20;
/// A scan may bear a stamp or a page number in real text.
const STAMP_WORDS_MAX: usize = 20;
/// More glyphs than this in a row with no known character are words, and not ornaments.
const SYMBOLS_MAX: usize = 8;

/// The text of some pages.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Texts {
    /// Each page's index, and its words and notes.
    pub pages: Vec<(u32, String)>,
    /// Where to go on, unless the last page was reached.
    pub next: Option<u32>,
}

/// Reads pages from index `from` on, and passes over those for which `fetch` brings nothing.
/// Like [`draw`](crate::draw), it has no limits.
pub fn read_arrived(file_bytes: u64, from: u32, fetch: Fetch<'_>) -> Texts {
    shelf_confine::at_once(read_from(Excerpt::new(file_bytes, &mut without_waiting(fetch)), from))
}

pub async fn read_from(mut excerpt: Excerpt<'_>, from: u32) -> Texts {
    // With the whole file, each font is loaded only once.
    if let Ok(pdf) = excerpt.whole().await {
        let mut transcriber = Transcriber::default();
        return collect(from, async |index| {
            let page = pdf.pages().get(index as usize).ok_or(Error::NoSuchPage)?;
            Ok(text_of(page, &mut transcriber).0)
        })
        .await;
    }
    let Ok(catalog) = excerpt.start().await else { return Texts::default() };
    if crate::page_tree::count(&mut excerpt, catalog).await.is_err() {
        return Texts::default();
    }
    collect(from, async |index| {
        with_page(&mut excerpt, index, false, |page, _| {
            Ok(text_of(page, &mut Transcriber::default()).0)
        })
        .await
    })
    .await
}

async fn collect(from: u32, mut read: impl AsyncFnMut(u32) -> Result<String, Error>) -> Texts {
    let (start, mut pages, mut bytes) = (Instant::now(), Vec::new(), 0);
    for index in from..u32::MAX {
        match read(index).await {
            Ok(text) => {
                bytes += text.len();
                pages.push((index, text));
            }
            Err(Error::NoSuchPage) => break,
            Err(_) => {}
        }
        if start.elapsed() > TIME_MAX || bytes > TEXT_BYTES_MAX {
            return Texts { pages, next: Some(index + 1) };
        }
    }
    Texts { pages, next: None }
}

/// Passes on the text of each page of a whole file, and says whether that is all that it has to
/// say. A scan's is not. It has no limits either.
pub fn read_whole(file: Vec<u8>, mut take: impl FnMut(&str)) -> Result<bool, Error> {
    let pdf = crate::excerpt::load(file)?;
    let (mut transcriber, mut is_whole, mut has_text) = (Transcriber::default(), true, false);
    for page in pdf.pages().iter() {
        let (text, is_page_whole) = text_of(page, &mut transcriber);
        is_whole &= is_page_whole && !crate::content::is_broken(page);
        has_text |= !text.is_empty();
        take(&text);
    }
    Ok(is_whole && has_text)
}

/// A page's words and notes, and whether none seem to be missing.
fn text_of<'a>(page: &Page<'a>, transcriber: &mut Transcriber<'a>) -> (String, bool) {
    let stale = fields::stale(page, transcriber);
    let read = transcriber.page(page);
    let is_scan = read.scan_width.is_some() && read.words.len() <= STAMP_WORDS_MAX;
    let is_whole = !(is_scan || read.is_cut || read.unknown_run > SYMBOLS_MAX);
    let text = text::joined(&fields::with_values(read.words, stale));
    let notes = annotations::notes(page, false).0;
    (notes.iter().fold(text, |text, note| text + "\n" + &note.text), is_whole)
}
