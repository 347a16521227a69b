//! The publications whose keys the user has pasted. The page names each by a random id.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use shelf_browse::{BrowseError, Browser, Content, File, Link};
use shelf_client::{Kind, Publication};
use shelf_format::{FileKey, feed::Address, printable::printable};
use zeroize::Zeroizing;

use super::{
    Answer, Cause, Refusal, Room, entries::Entries, names, notice_of, random_id, search::Searching,
};

const ITEMS_MAX: usize = 16;
/// So many of them, the last used, may keep files and zips in memory.
const KEEPING_MAX: usize = 2;
/// More keys than this in one message are not offered.
const KEYS_MAX: usize = 1000;

/// The last used comes first.
#[derive(Default)]
pub struct Shelf(Mutex<VecDeque<Arc<Item>>>);

pub struct Item {
    pub id: String,
    pub key: FileKey,
    pub browser: Browser,
    pub entries: Entries,
    pub(crate) searching: Mutex<Option<Searching>>,
    /// The share that has come so far of the file that is being read whole.
    arrived: Mutex<f64>,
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
    /// One of the item's [`Entries`], or else all of it.
    pub entry: Option<usize>,
}

impl Shelf {
    pub fn find(&self, id: &str) -> Result<Arc<Item>, Refusal> {
        // Hashes compare in constant time, and an id is a secret.
        let wanted = blake3::hash(id.as_bytes());
        let mut items = self.0.lock();
        let index = items.iter().position(|it| blake3::hash(it.id.as_bytes()) == wanted);
        let found = index
            .and_then(|index| items.remove(index))
            .ok_or_else(|| Refusal::because(Cause::NotFound, "error-item-closed"))?;
        items.push_front(found.clone());
        items.iter().skip(KEEPING_MAX).for_each(|item| item.browser.forget());
        Ok(found)
    }

    fn add(&self, item: Item) {
        let mut items = self.0.lock();
        items.truncate(ITEMS_MAX - 1);
        items.push_front(Arc::new(item));
    }
}

impl Room {
    /// The item that the page means, and the path in it.
    pub fn chosen(&self, choice: &Choice) -> Result<(Arc<Item>, Vec<u8>), Refusal> {
        let item = self.shelf.find(&choice.item)?;
        let path = item.entries.path(choice.entry)?;
        Ok((item, path))
    }

    pub async fn chosen_file(&self, choice: &Choice) -> Result<(Arc<Item>, File), Refusal> {
        let (item, path) = self.chosen(choice)?;
        let file = item.browser.file(path).await.map_err(|error| self.refusal(error))?;
        Ok((item, file))
    }
}

impl Item {
    pub fn publication(&self) -> &Publication {
        self.browser.publication()
    }

    /// As [`File::content`], with a count for [`arrived`] if that reads it whole.
    pub async fn content(&self, file: &File) -> Result<Content, BrowseError> {
        match file.member() {
            Some(_) => self.read(file).await.map(Content::Held),
            None => file.content().await,
        }
    }

    /// Reads `file` into memory, and counts its bytes for [`arrived`].
    pub async fn read(&self, file: &File) -> Result<Bytes, BrowseError> {
        file.read_all_with(self.progress()).await
    }

    /// Starts a new count for [`arrived`].
    pub fn progress(&self) -> impl Fn(f64) {
        *self.arrived.lock() = 0.0;
        |share| *self.arrived.lock() = share
    }
}

/// Each different key or link in a message, and how many more are damaged. Else a feed's address.
pub async fn find(room: Arc<Room>, pasted: Pasted) -> Answer {
    let search = move || {
        let (mut keys, mut damaged) = (Vec::new(), 0usize);
        for found in Link::find_all(&pasted.text) {
            match found.map(|key| key.expose_text()) {
                Ok(key) if keys.contains(&key) => {}
                Ok(key) if keys.len() < KEYS_MAX => keys.push(key),
                Ok(_) => return Err(Refusal::new("error-too-many-keys")),
                Err(_) => damaged = damaged.saturating_add(1),
            }
        }
        if keys.is_empty() {
            if let Ok(address) = Address::find(&pasted.text) {
                return Ok(json!({ "address": address.expose_text(), "damaged": damaged }));
            }
            Link::find(&pasted.text).map_err(|error| Refusal::from(notice_of(&error)))?;
        }
        Ok(json!({ "keys": keys, "damaged": damaged }))
    };
    room.host().blocking(search).await
}

/// Waits only for the head, so the user sees what a key is for before spending the lane on it.
pub async fn open(room: Arc<Room>, opening: Opening) -> Answer {
    let Link { key, path } = Link::find(&opening.key).map_err(|error| room.refusal(error))?;
    let opened = room.owner.client().open_to_read(&key, room.owner.feeds()).await;
    let browser = Browser::new(room.host(), opened.map_err(|error| room.refusal(error))?);
    let (entries, searching, arrived) = Default::default();
    let item = Item { id: random_id(), key, browser, entries, searching, arrived };
    let about = item.publication().about();
    let folder = about.kind == Kind::Folder;
    let reply = json!({
        "item": item.id,
        "name": printable(&about.name),
        "size": about.size,
        "storedBytes": item.publication().stored_bytes(),
        "folder": folder,
        "viewer": names::presentation(&names::save_name(about.name.as_bytes())).0.filter(|_| !folder),
        "linked": item.entries.number(&path),
    });
    room.shelf.add(item);
    Ok(reply)
}

/// The key, with the path of one file or subfolder.
pub async fn link(room: Arc<Room>, choice: Choice) -> Answer<Zeroizing<String>> {
    let (item, path) = room.chosen(&choice)?;
    Ok(Link { key: item.key.clone(), path }.expose_text())
}

pub async fn arrived(room: Arc<Room>, choice: Choice) -> Answer<f64> {
    Ok(*room.shelf.find(&choice.item)?.arrived.lock())
}

pub async fn close(room: Arc<Room>, choice: Choice) -> Answer<()> {
    room.shelf.0.lock().retain(|item| item.id != choice.item);
    Ok(())
}
