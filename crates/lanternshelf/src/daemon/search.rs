//! Answers `search`, result by result.

// A stranger chooses the values here, and a panic would end the client.
#![cfg_attr(not(test), warn(clippy::indexing_slicing, clippy::string_slice))]
#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects, clippy::unwrap_used))]

use anyhow::Result;
use futures::{StreamExt, stream};
use shelf_sdk::browse::{
    Browser,
    search::{SearchError, Verdict},
};
use tokio::sync::mpsc;

use crate::control::{Reply, Searched};

const SNIPPETS_AT_ONCE: usize = 10;

/// Sends up to `limit` results to `results`.
pub async fn answer(
    browser: &Browser,
    linked: &[u8],
    words: &str,
    mut limit: usize,
    with_snippets: bool,
    results: &mpsc::Sender<Reply>,
) -> Result<Reply> {
    let mut search = browser.search_in(linked, words).await?;
    let (query, mut false_hits) = (&search.query().clone(), 0usize);
    while limit > 0 && !search.is_over() {
        let hits = search.step(limit).await?;
        let complete = stream::iter(hits).map(|hit| async move {
            let snippet = match hit.snippet {
                _ if !with_snippets => None,
                None => match browser.verdict(query, &hit.path).await {
                    Ok(Verdict::DoesNotMatch) => return Ok(None),
                    Err(error @ SearchError::Index(_)) => return Err(error),
                    // The result stands without it.
                    read => read.ok().and_then(Verdict::snippet),
                },
                known => known,
            };
            Ok(Some(Reply::Hit { path: hit.path, snippet, is_guess: hit.is_guess }))
        });
        let mut complete = complete.buffered(SNIPPETS_AT_ONCE);
        while let Some(hit) = complete.next().await {
            let Some(hit) = hit? else {
                false_hits = false_hits.saturating_add(1);
                continue;
            };
            limit = limit.saturating_sub(1);
            results.send(hit).await?;
        }
    }
    Ok(Reply::Searched(Searched {
        at_most: search.at_most().saturating_sub(false_hits),
        is_exact: search.is_exact(),
        not_indexed: search.not_indexed(),
        not_indexed_at_least: search.not_indexed_at_least(),
        unchecked: search.unchecked().into(),
    }))
}
