//! Answers `list` page by page, so that the client never holds a whole list.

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

/// Sends every entry to `pages`, or those directly `inside` one folder.
pub async fn answer(
    browser: &Browser,
    inside: Option<Vec<u8>>,
    pages: &mpsc::Sender<Reply>,
) -> Result<Reply> {
    let about = browser.publication().about();
    let itself =
        Reply::Listed(Some(Row { path: about.name.clone().into(), size: Some(about.size) }));
    let folder = match &inside {
        None if about.kind == Kind::Folder => return whole_tree(browser, pages).await,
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
        let wanted = (count - skip).min(most as u64) as usize;
        let rows = match inside {
            Some(_) => folder.children(skip, wanted).await?,
            None => folder.walk(skip, wanted).await?,
        };
        let rows = rows.into_iter().map(|it| Row { size: it.size, path: it.path });
        pages.send(Reply::Rows(rows.collect())).await?;
    }
    Ok(Reply::Listed(None))
}

async fn whole_tree(browser: &Browser, pages: &mpsc::Sender<Reply>) -> Result<Reply> {
    let mut all = browser.tree().await?.walk(b"").try_chunks(ROWS_AT_ONCE);
    while let Some(page) = all.try_next().await.map_err(|error| error.1)? {
        let rows = page.into_iter().map(|it| Row { size: it.size(), path: it.path });
        pages.send(Reply::Rows(rows.collect())).await?;
    }
    Ok(Reply::Listed(None))
}
