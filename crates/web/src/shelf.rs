//! The publications whose keys the user has pasted. The page names each by a random id.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use axum::{Json, http::StatusCode};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_client::{Kind, Publication};
use shelf_format::{
    FileKey,
    folder::{MANIFEST_BYTES_MAX, Manifest},
    printable::printable,
};
use zeroize::Zeroizing;

use super::{
    api::{Answer, Refusal, Shared},
    names, random_id,
};

const ITEMS_MAX: usize = 16;
const FILES_PER_PAGE: usize = 100;

/// Newest first.
#[derive(Default)]
pub struct Shelf(Mutex<VecDeque<Arc<Item>>>);

pub struct Item {
    id: String,
    pub key: FileKey,
    pub publication: Publication,
    /// A folder's list, once the page has asked for it.
    manifest: tokio::sync::OnceCell<Manifest>,
}

/// A whole publication, or one file of a folder.
pub struct Part {
    /// The path inside the folder.
    pub only: Option<Vec<u8>>,
    pub save_name: String,
    pub range: Range<u64>,
}

#[derive(Deserialize)]
pub struct Pasted {
    text: Zeroizing<String>,
}

#[derive(Deserialize)]
pub struct Choice {
    pub item: String,
    /// An index into a folder's list.
    pub entry: Option<usize>,
}

#[derive(Deserialize)]
pub struct Search {
    item: String,
    filter: String,
    skip: usize,
}

impl Shelf {
    pub fn find(&self, id: &str) -> Result<Arc<Item>, Refusal> {
        // Hashes compare in constant time, and an id is a secret.
        let wanted = blake3::hash(id.as_bytes());
        let found =
            self.0.lock().iter().find(|it| blake3::hash(it.id.as_bytes()) == wanted).cloned();
        found.ok_or_else(|| {
            Refusal(StatusCode::NOT_FOUND, "this was closed. Paste its key again".into())
        })
    }

    /// Closes the oldest items, past a count or past one largest folder's worth of lists.
    fn trim(&self) {
        let (mut items, mut bytes) = (self.0.lock(), 0);
        items.truncate(ITEMS_MAX);
        items.retain(|item| {
            bytes += item.manifest.get().map_or(0, |manifest| manifest.encoded().len());
            bytes <= MANIFEST_BYTES_MAX
        });
    }
}

impl Item {
    pub fn part(&self, entry: Option<usize>) -> Result<Part, Refusal> {
        let about = self.publication.about();
        let Some(index) = entry else {
            let save_name = names::save_name(about.name.as_bytes());
            return Ok(Part { only: None, save_name, range: 0..about.size });
        };
        let part = self.manifest.get().and_then(|manifest| {
            let entry = manifest.entries().get(index).filter(|entry| entry.size().is_some())?;
            let path = manifest.path(entry);
            let save_name = names::save_name(path.rsplit(|byte| *byte == b'/').next()?);
            Some(Part { only: Some(path), save_name, range: manifest.range(entry) })
        });
        part.ok_or_else(|| Refusal(StatusCode::NOT_FOUND, "the folder has no such file".into()))
    }
}

/// Fetches only the head, so the user sees what a key is for before spending the lane on it.
pub async fn open(site: Shared, Json(pasted): Json<Pasted>) -> Answer {
    let key = FileKey::find(&pasted.text).map_err(|error| site.refusal(error))?;
    let publication =
        site.service.client().open(&key).await.map_err(|error| site.refusal(error))?;
    let item = Item { id: random_id(), key, publication, manifest: Default::default() };
    let about = item.publication.about();
    let folder = about.kind == Kind::Folder;
    let reply = json!({
        "item": item.id,
        "name": printable(&about.name),
        "size": about.size,
        "folder": folder,
        "viewer": names::presentation(&item.part(None)?.save_name).0.filter(|_| !folder),
    });
    site.shelf.0.lock().push_front(Arc::new(item));
    site.shelf.trim();
    Ok(Json(reply))
}

pub async fn close(site: Shared, Json(choice): Json<Choice>) -> Json<()> {
    site.shelf.0.lock().retain(|item| item.id != choice.item);
    Json(())
}

/// One page of a folder's files whose paths hold the filter, in any case.
pub async fn files(site: Shared, Json(search): Json<Search>) -> Answer {
    let item = site.shelf.find(&search.item)?;
    let listed = item.manifest.get_or_try_init(|| site.service.manifest(&item.publication)).await;
    listed.map_err(|error| site.refusal(error))?;
    site.shelf.trim();
    let list = move || item.manifest.get().map(|manifest| page_of(manifest, &search));
    Ok(Json(site.service.host().blocking(list).await.unwrap_or_default()))
}

fn page_of(manifest: &Manifest, search: &Search) -> Value {
    let filter = search.filter.trim().to_lowercase();
    let (mut files, mut matches) = (Vec::new(), 0);
    for (index, entry) in manifest.entries().iter().enumerate() {
        let Some(size) = entry.size() else { continue };
        let path = || printable(manifest.path(entry));
        if !filter.is_empty() && !path().to_lowercase().contains(&filter) {
            continue;
        }
        matches += 1;
        if matches > search.skip && files.len() < FILES_PER_PAGE {
            let viewer = names::presentation(&path()).0;
            files.push(json!({ "entry": index, "name": path(), "size": size, "viewer": viewer }));
        }
    }
    json!({ "files": files, "matches": matches })
}
