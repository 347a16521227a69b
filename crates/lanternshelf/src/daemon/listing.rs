//! Answers `list` page by page, so that the client never holds a whole list.

use anyhow::Result;
use futures::{TryStreamExt, future::try_join};
use shelf_client::{FetchError, Folder, Kind, Publication};
use shelf_format::folder::{Listed, names_in};
use shelf_sdk::saving::find_typed;
use tokio::sync::mpsc;

use crate::control::{Reply, Row};

const FIRST_ROWS: usize = 500;
const ROWS_AT_ONCE: usize = 16_384;

/// Sends every entry to `pages`, or those directly `inside` one folder.
pub async fn answer(
    publication: &Publication,
    inside: Option<Vec<u8>>,
    pages: &mpsc::Sender<Reply>,
) -> Result<Reply> {
    let about = publication.about();
    if about.kind == Kind::File && inside.as_ref().is_none_or(|it| names_in(it).count() == 0) {
        return Ok(Reply::Listed(Some(Row {
            path: about.name.clone().into(),
            size: Some(about.size),
        })));
    }
    let send = |entries: Vec<Listed>| {
        let rows = entries.into_iter().map(|it| Row { size: it.size(), path: it.path });
        pages.send(Reply::Rows(rows.collect()))
    };
    let folder = Folder::open(publication).await?;
    let Some(typed) = inside else {
        let mut all = folder.walk(b"").try_chunks(ROWS_AT_ONCE);
        while let Some(page) = all.try_next().await.map_err(|error| error.1)? {
            send(page).await?;
        }
        return Ok(Reply::Listed(None));
    };
    // A path is nearly always typed as it is stored, so its first rows are read beside it.
    let early = async { Ok(folder.children(&typed, 0, FIRST_ROWS).await?) };
    let (path, _) = try_join(subfolder(&folder, &typed), early).await?;
    for skip in (0..).step_by(ROWS_AT_ONCE) {
        let page = folder.children(&path, skip, ROWS_AT_ONCE).await?;
        let is_last = page.len() < ROWS_AT_ONCE;
        send(page).await?;
        if is_last {
            break;
        }
    }
    Ok(Reply::Listed(None))
}

async fn subfolder(folder: &Folder, typed: &[u8]) -> Result<Vec<u8>> {
    if names_in(typed).count() == 0 {
        return Ok(Vec::new());
    }
    let entry = find_typed(folder, typed).await?;
    Ok(entry.size().is_none().then_some(entry.path).ok_or(FetchError::NoSuchFolder)?)
}
