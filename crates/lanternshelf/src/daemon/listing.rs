//! Answers `list` page by page, so that the client never holds a whole list.

// A stranger chooses the values here, and a panic would end the client.
#![cfg_attr(not(test), warn(clippy::indexing_slicing, clippy::string_slice))]
#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects, clippy::unwrap_used))]

use anyhow::Result;
use futures::TryStreamExt;
use shelf_client::{FetchError, Kind};
use shelf_format::folder::names_in;
use shelf_sdk::{
    browse::{BrowseError, Browser, Node, is_zip_name},
    saving::find_typed,
};
use tokio::sync::mpsc;

use crate::control::{Reply, Row};

const FIRST_ROWS: usize = 500;
const ROWS_AT_ONCE: usize = 16_384;

/// Sends to `pages` every entry at the path that is `linked`, or those directly `inside` one folder.
pub async fn answer(
    browser: &Browser,
    linked: &[u8],
    inside: Option<Vec<u8>>,
    pages: &mpsc::Sender<Reply>,
) -> Result<Reply> {
    let about = browser.publication().about();
    let itself =
        Reply::Listed(Some(Row { path: about.name.clone().into(), size: Some(about.size) }));
    let folder = match &inside {
        None if !linked.is_empty() => match browser.find(linked).await? {
            Node::Folder(folder) if folder.zip().is_none() => {
                return whole_tree(browser, folder.path(), pages).await;
            }
            Node::File(file) if !is_zip_name(file.name()) => {
                return Ok(Reply::Listed(Some(Row {
                    path: file.path().into(),
                    size: Some(file.size()),
                })));
            }
            _ => browser.folder(linked).await?,
        },
        None if about.kind == Kind::Folder => return whole_tree(browser, b"", pages).await,
        None if !is_zip_name(&about.name) => return Ok(itself),
        Some(typed) if names_in(typed).count() > 0 => {
            // A path is nearly always typed as it is stored, so its first rows are read beside it.
            let early =
                async { browser.tree().await.ok()?.children(typed, 0, FIRST_ROWS).await.ok() };
            let as_folder = [typed, &b"/"[..]].concat();
            match tokio::join!(find_typed(browser, &as_folder), early).0? {
                Node::Folder(folder) => folder,
                Node::File(_) => return Err(FetchError::NoSuchFolder.into()),
            }
        }
        _ => match browser.folder("").await {
            Err(BrowseError::NotAFolder) => return Ok(itself),
            top => top?,
        },
    };
    let count = if inside.is_some() { folder.totals().children } else { folder.totals().entries };
    let later = (FIRST_ROWS as u64..count).step_by(ROWS_AT_ONCE).map(|skip| (skip, ROWS_AT_ONCE));
    for (skip, most) in [(0, FIRST_ROWS)].into_iter().chain(Vec::from_iter(later)) {
        let wanted = count.saturating_sub(skip).min(most as u64) as usize;
        let rows = match inside {
            Some(_) => folder.children(skip, wanted).await?,
            None => folder.walk(skip, wanted).await?,
        };
        let rows = rows.into_iter().map(|it| Row { size: it.size, path: it.path });
        pages.send(Reply::Rows(rows.collect())).await?;
    }
    Ok(Reply::Listed(None))
}

async fn whole_tree(browser: &Browser, path: &[u8], pages: &mpsc::Sender<Reply>) -> Result<Reply> {
    let mut all = browser.tree().await?.walk(path).try_chunks(ROWS_AT_ONCE);
    while let Some(page) = all.try_next().await.map_err(|error| error.1)? {
        let rows = page.into_iter().map(|it| Row { size: it.size(), path: it.path });
        pages.send(Reply::Rows(rows.collect())).await?;
    }
    Ok(Reply::Listed(None))
}
