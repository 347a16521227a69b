//! Reads a feed's pages for its owner, from the newest back.

use std::collections::BTreeMap;

use shelf_format::feed::{Entry, Link, Page, Pointer};

use super::super::worker::read_page;
use crate::Client;

/// Tries at each copy of a page.
const PAGE_TRIES: usize = 3;

/// The latest entries of one state of a feed.
#[derive(Default)]
pub(super) struct History {
    pub(super) pointer: Pointer,
    /// The page that `pointer` leads to, if that could be read.
    pub(super) newest: Option<Page>,
    pub(super) entries: BTreeMap<u64, Entry>,
}

impl History {
    /// Reads back to entry `from`, or as far as pages can be found.
    pub(super) async fn read(client: &Client, pointer: &Pointer, from: u64) -> Self {
        let mut history = Self { pointer: pointer.clone(), ..Self::default() };
        let (mut next, mut mirrored) = (pointer.newest.clone(), pointer.mirrored.clone());
        while let Some(link) = next.take().filter(|link| link.number >= from) {
            let Some(page) = read(client, &link).await else {
                // Followers go on from there too.
                next = mirrored.take().filter(|it| it.number < link.number);
                continue;
            };
            for (number, entry) in page.numbered() {
                history.entries.entry(number).or_insert_with(|| entry.clone());
            }
            next = page.earlier.clone().filter(|_| page.first > from);
            mirrored = page.mirrored.clone().or(mirrored);
            if Some(&link) == pointer.newest.as_ref() {
                history.newest = Some(page);
            }
        }
        history
    }

    /// Whether it has every entry from number `from` on.
    pub(super) fn is_whole_from(&self, from: u64) -> bool {
        (from..=self.pointer.last()).all(|number| self.entries.contains_key(&number))
    }
}

async fn read(client: &Client, link: &Link) -> Option<Page> {
    for key in link.keys.iter().cycle().take(PAGE_TRIES * link.keys.len()) {
        let page = read_page(client, link, key, client.carrier().flow()).await;
        if page.is_some() {
            return page;
        }
    }
    None
}
