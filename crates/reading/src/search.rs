//! Searches of an open folder's text.

use std::sync::Arc;

use serde::Deserialize;
use serde_json::{Value, json};
use shelf_browse::search::{Hit, Query, Search, Snippet, Verdict};

use super::{
    Answer, Room,
    entries::Entry,
    names,
    shelf::{Choice, Item},
};

const RESULTS_AT_ONCE: usize = 10;

/// An item's latest search, and what it has found so far.
pub struct Searching {
    words: String,
    search: Search,
    hits: Vec<Hit>,
}

#[derive(Deserialize)]
pub struct Wanted {
    #[serde(flatten)]
    choice: Choice,
    words: String,
    /// How many results the page has already.
    #[serde(default)]
    from: usize,
}

#[derive(Deserialize)]
pub struct Lacking {
    item: String,
    entries: Vec<usize>,
    words: String,
}

/// One step of a search, which may find nothing before the last.
pub async fn results(room: Arc<Room>, wanted: Wanted) -> Answer {
    let item = room.shelf.find(&wanted.choice.item)?;
    step(&item, wanted.words, wanted.from).await.map_err(|error| room.refusal(error))
}

/// `false` stands for a file that lacks the words.
pub async fn snippets(room: Arc<Room>, lacking: Lacking) -> Answer {
    let item = room.shelf.find(&lacking.item)?;
    let paths = lacking.entries.iter().map(|entry| item.entries.path(Some(*entry)));
    let paths = paths.collect::<Result<Vec<_>, _>>()?;
    let query: Query = lacking.words.parse().map_err(|error| room.refusal(error))?;
    let found = item.browser.verdicts(&query, &paths).await.map_err(|error| room.refusal(error))?;
    Ok(json!(Vec::from_iter(found.into_iter().map(|verdict| match verdict {
        Verdict::DoesNotMatch => json!(false),
        verdict => json!(verdict.snippet().as_ref().and_then(parts)),
    }))))
}

async fn step(item: &Item, words: String, from: usize) -> anyhow::Result<Value> {
    // It is taken out, so that a step that the reader has left holds up no later search.
    let earlier = item.searching.lock().take().filter(|it| it.words == words);
    let (mut search, mut hits) = match earlier {
        Some(Searching { search, hits, .. }) => (search, hits),
        None => (item.browser.search(&words).await?, Vec::new()),
    };
    if hits.len() <= from && !search.is_over() {
        hits.extend(
            search.step(from.saturating_sub(hits.len()).saturating_add(RESULTS_AT_ONCE)).await?,
        );
    }
    let shown = hits.iter().skip(from).take(RESULTS_AT_ONCE);
    let results = Vec::from_iter(shown.map(|hit| {
        json!({ "file": describe(item, &hit.path), "snippet": hit.snippet.as_ref().and_then(parts), "isGuess": hit.is_guess })
    }));
    let answer = json!({
        "hasMore": !search.is_over() || from.saturating_add(results.len()) < hits.len(), "results": results,
        "atMost": search.at_most(), "isExact": search.is_exact(), "notIndexed": search.not_indexed(),
        "notIndexedAtLeast": search.not_indexed_at_least(),
        "unchecked": Vec::from_iter(search.unchecked().iter().map(|path| describe(item, path))),
    });
    *item.searching.lock() = Some(Searching { words, search, hits });
    Ok(answer)
}

/// The index does not know a file's size.
fn describe(item: &Item, path: &[u8]) -> Entry {
    let entry = item.entries.describe(path, path, None);
    Entry { viewer: names::presentation(&entry.name).0, ..entry }
}

/// Before, at and after the match, and then what a mail's headers say.
fn parts(Snippet { text, matched, about }: &Snippet) -> Option<Vec<&str>> {
    let around = [text.get(..matched.start)?, text.get(matched.clone())?, text.get(matched.end..)?];
    Some(around.into_iter().chain(about.iter().map(String::as_str)).collect())
}
