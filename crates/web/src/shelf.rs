//! The publications whose keys the user has pasted. The page names each by a random id.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use axum::{Json, http::StatusCode};
use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use shelf_client::{FetchError, Kind, Publication};
use shelf_format::{FileKey, feed::Address, folder::MANIFEST_BYTES_MAX, printable::printable};
use zeroize::Zeroizing;

use super::{
    api::{Answer, Refusal, Shared},
    listing::Listing,
    names, random_id,
};

const ITEMS_MAX: usize = 16;
/// More keys than this in one message are not offered.
const KEYS_MAX: usize = 1000;

/// Newest first.
#[derive(Default)]
pub struct Shelf(Mutex<VecDeque<Arc<Item>>>);

pub struct Item {
    pub id: String,
    pub key: FileKey,
    pub publication: Publication,
    /// A folder's list, once the page has asked for it.
    pub listing: tokio::sync::OnceCell<Listing>,
    /// The bytes that have come so far of the file that is being read whole.
    arrived: AtomicUsize,
}

/// A whole publication, or one file of a folder.
pub struct Part {
    /// The path inside the folder.
    pub only: Option<Vec<u8>>,
    /// Its own name, as it was published.
    pub name: Vec<u8>,
    pub save_name: String,
    pub range: Range<u64>,
}

#[derive(Deserialize)]
pub struct Pasted {
    pub text: Zeroizing<String>,
}

#[derive(Deserialize)]
pub struct Opening {
    key: Zeroizing<String>,
}

#[derive(Deserialize)]
pub struct Choice {
    pub item: String,
    /// An index into a folder's list.
    pub entry: Option<usize>,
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
    pub fn trim(&self) {
        let (mut items, mut bytes) = (self.0.lock(), 0);
        items.truncate(ITEMS_MAX);
        items.retain(|item| {
            bytes += item.listing.get().map_or(0, |listing| listing.manifest.encoded().len());
            bytes <= MANIFEST_BYTES_MAX
        });
    }
}

impl Item {
    /// Reads `range` into memory. The caller bounds it.
    pub async fn read(&self, range: Range<u64>) -> Result<Bytes, FetchError> {
        self.arrived.store(0, Ordering::Relaxed);
        let count = |part: &Bytes| _ = self.arrived.fetch_add(part.len(), Ordering::Relaxed);
        let parts: Vec<_> = self.publication.read(range).inspect_ok(count).try_collect().await?;
        Ok(parts.concat().into())
    }

    pub fn part(&self, entry: Option<usize>) -> Result<Part, Refusal> {
        let about = self.publication.about();
        let Some(index) = entry else {
            return Ok(Part::new(None, about.name.clone().into(), 0..about.size));
        };
        let part = self.listing.get().and_then(|Listing { manifest, .. }| {
            let entry = manifest.entries().get(index).filter(|entry| entry.size().is_some())?;
            let path = manifest.path(entry);
            let name = path.rsplit(|byte| *byte == b'/').next()?.into();
            Some(Part::new(Some(path), name, manifest.range(entry)))
        });
        part.ok_or_else(|| Refusal(StatusCode::NOT_FOUND, "the folder has no such file".into()))
    }
}

impl Part {
    fn new(only: Option<Vec<u8>>, name: Vec<u8>, range: Range<u64>) -> Self {
        Self { only, save_name: names::save_name(&name), name, range }
    }
}

/// Each different key in a message, and how many more are damaged. Else a feed's address.
pub async fn find(site: Shared, Json(pasted): Json<Pasted>) -> Answer {
    let search = move || {
        let (mut keys, mut damaged) = (Vec::new(), 0);
        for found in FileKey::find_all(&pasted.text) {
            match found.map(|key| key.expose_text()) {
                Ok(key) if keys.contains(&key) => {}
                Ok(key) if keys.len() < KEYS_MAX => keys.push(key),
                Ok(_) => return Err(Refusal::new("that is over 1,000 keys. Paste fewer")),
                Err(_) => damaged += 1,
            }
        }
        if keys.is_empty() {
            if let Ok(address) = Address::find(&pasted.text) {
                return Ok(Json(json!({ "address": address.expose_text(), "damaged": damaged })));
            }
            FileKey::find(&pasted.text).map_err(|error| Refusal::new(error.to_string()))?;
        }
        Ok(Json(json!({ "keys": keys, "damaged": damaged })))
    };
    site.service.host().blocking(search).await
}

/// Fetches only the head, so the user sees what a key is for before spending the lane on it.
pub async fn open(site: Shared, Json(opening): Json<Opening>) -> Answer {
    let key = FileKey::find(&opening.key).map_err(|error| site.refusal(error))?;
    let publication =
        site.service.client().open(&key).await.map_err(|error| site.refusal(error))?;
    let item =
        Item { id: random_id(), key, publication, listing: Default::default(), arrived: 0.into() };
    let about = item.publication.about();
    let folder = about.kind == Kind::Folder;
    let reply = json!({
        "item": item.id,
        "name": printable(&about.name),
        "size": about.size,
        "storedBytes": item.publication.stored_bytes(),
        "folder": folder,
        "viewer": names::presentation(&item.part(None)?.save_name).0.filter(|_| !folder),
    });
    site.shelf.0.lock().push_front(Arc::new(item));
    site.shelf.trim();
    Ok(Json(reply))
}

pub async fn arrived(site: Shared, Json(choice): Json<Choice>) -> Answer<usize> {
    Ok(Json(site.shelf.find(&choice.item)?.arrived.load(Ordering::Relaxed)))
}

/// The share of a publication that an unfinished save holds already.
pub async fn saved_share(site: Shared, Json(choice): Json<Choice>) -> Answer<f64> {
    let item = site.shelf.find(&choice.item)?;
    let bytes = match site.transfers.bytes_arrived(&item.key) {
        Some(listed) => listed,
        None => site.service.bytes_arrived(&item.key).await,
    };
    Ok(Json((bytes as f64 / item.publication.about().size.max(1) as f64).min(1.0)))
}

pub async fn close(site: Shared, Json(choice): Json<Choice>) -> Json<()> {
    site.shelf.0.lock().retain(|item| item.id != choice.item);
    site.drawing.forget(&choice.item);
    Json(())
}
