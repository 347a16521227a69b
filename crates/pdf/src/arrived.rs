//! The text of the pages whose bytes are at hand, for a search that fetches nothing.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use web_time::Instant;

use crate::{
    Error, Transcriber,
    excerpt::{Excerpt, Fetch, without_waiting},
    render::with_page,
    whole::{PageText, text_of},
};

/// A long document is read in several goes, so that a page can be drawn between them.
const TIME_MAX: Duration = Duration::from_secs(2);
const TEXT_BYTES_MAX: usize = 2 << 20;

/// The text of some pages.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Texts {
    /// Each page's index, and its words and notes.
    pub pages: Vec<(u32, PageText)>,
    /// Where to go on, unless the end was reached. That page is read again, since a phrase may run on.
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
            Ok(text_of(page, &mut transcriber))
        })
        .await;
    }
    let Ok(catalog) = excerpt.start().await else { return Texts::default() };
    if crate::page_tree::count(&mut excerpt, catalog).await.is_err() {
        return Texts::default();
    }
    collect(from, async |index| {
        with_page(&mut excerpt, index, false, |page, _| {
            Ok(text_of(page, &mut Transcriber::default()))
        })
        .await
    })
    .await
}

async fn collect(from: u32, mut read: impl AsyncFnMut(u32) -> Result<PageText, Error>) -> Texts {
    let (start, mut pages, mut bytes) = (Instant::now(), Vec::new(), 0);
    for index in from..u32::MAX {
        match read(index).await {
            Ok(text) => {
                bytes += text.shown.len() + text.readings.len();
                pages.push((index, text));
            }
            Err(Error::NoSuchPage) => break,
            Err(_) => {}
        }
        if index > from && (start.elapsed() > TIME_MAX || bytes > TEXT_BYTES_MAX) {
            return Texts { pages, next: Some(index) };
        }
    }
    Texts { pages, next: None }
}
