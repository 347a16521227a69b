//! The folders and zips of an open publication, a screen at a time.

use std::sync::Arc;

use serde::Deserialize;
use serde_json::json;
use shelf_browse::{Node, Totals, below, names::Words, split};

use super::{
    Answer, Room,
    entries::Entry,
    shelf::{Choice, Item},
};

#[derive(Deserialize)]
pub struct Wanted {
    #[serde(flatten)]
    folder: Choice,
    /// Words that a file's path must hold. With none, the folder's own children are listed.
    filter: String,
    from: u64,
}

pub async fn files(room: Arc<Room>, wanted: Wanted) -> Answer {
    let (item, path) = room.chosen(&wanted.folder)?;
    let folder = item.browser.folder(path).await.map_err(|error| room.refusal(error))?;
    let screen = match Words::of(&wanted.filter) {
        words if words.is_empty() => folder.screen(wanted.from).await,
        words => folder.named(&words, wanted.from).await,
    };
    let (screen, totals) = (screen.map_err(|error| room.refusal(error))?, folder.totals());
    let rows = screen.rows.iter().map(|row| {
        let name = below(folder.path(), &row.path).unwrap_or(&row.path);
        item.entries.describe(&row.path, name, row.size)
    });
    Ok(json!({
        "rows": Vec::from_iter(rows), "next": screen.next, "way": way_to(&item, folder.path()),
        "children": totals.children, "entries": totals.entries, "isShort": folder.is_short(),
    }))
}

/// How much the whole folder or zip holds.
pub async fn top(room: Arc<Room>, choice: Choice) -> Answer {
    let browser = &room.shelf.find(&choice.item)?.browser;
    let top = browser.folder("").await.map_err(|error| room.refusal(error))?;
    let is_indexed = browser.tree().await.is_ok_and(|tree| tree.index().is_some());
    let Totals { entries, bytes, .. } = top.totals();
    Ok(json!({ "entries": entries, "bytes": bytes, "isIndexed": is_indexed }))
}

/// What a link or a result leads to: the file if it is one, and the folder to list with it.
pub async fn locate(room: Arc<Room>, choice: Choice) -> Answer {
    let (item, path) = room.chosen(&choice)?;
    Ok(match item.browser.find(&path).await.map_err(|error| room.refusal(error))? {
        Node::Folder(_) => json!({ "folder": choice.entry }),
        Node::File(file) => json!({
            "folder": item.entries.number(file.folder_path()),
            "file": item.entries.describe(&path, file.name(), Some(file.size())),
        }),
    })
}

/// The top, and each folder down to the one at `path`.
fn way_to(item: &Item, path: &[u8]) -> Vec<Entry> {
    let paths = std::iter::successors(Some(path), |path| Some(split(path).0));
    let named = paths.take_while(|path| !path.is_empty()).map(|path| (path, split(path).1));
    let top = (&b""[..], item.publication().about().name.as_bytes());
    let mut way = Vec::from_iter(
        named.chain([top]).map(|(path, name)| item.entries.describe(path, name, None)),
    );
    way.reverse();
    way
}
