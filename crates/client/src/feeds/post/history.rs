//! Reads a feed's pages for its owner, from the newest back.

use std::collections::{BTreeMap, BTreeSet};

use shelf_format::feed::{Entry, Link, PAGE_BYTES_MAX, Page, Pointer};

use crate::{Client, FetchError};

/// Tries at each copy of a page.
const PAGE_TRIES: usize = 3;

/// The latest entries of one state of a feed.
#[derive(Default)]
pub(super) struct History {
    pub(super) pointer: Pointer,
    /// The page that `pointer` leads to, if that could be read.
    pub(super) newest: Option<Page>,
    pub(super) entries: BTreeMap<u64, Entry>,
    /// Whether a page that was left out may be there after all.
    pub(super) is_in_doubt: bool,
    /// The lowest entry that was looked for.
    pub(super) from: u64,
}

/// Why a page was not read.
#[derive(PartialEq)]
enum Unread {
    /// Its holders lack every copy, or it is no page.
    Absent,
    Unanswered,
}

impl History {
    /// Reads back to entry `from`, or as far as pages can be found.
    pub(super) async fn read(client: &Client, pointer: &Pointer, from: u64) -> Self {
        let mut history = Self { pointer: pointer.clone(), from, ..Self::default() };
        let (mut next, mut mirrored) = (pointer.newest.clone(), pointer.mirrored.clone());
        while let Some(link) = next.take().filter(|link| link.number >= from) {
            let page = read(client, &link).await;
            history.is_in_doubt |= page.as_ref().is_err_and(|it| *it == Unread::Unanswered);
            let Ok(page) = page else {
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

    /// Whether entry `number` is a correction that a later one of the same story has replaced.
    pub(super) fn is_superseded(&self, number: u64) -> bool {
        let original = self.original(number);
        original != number
            && self.entries.range(number + 1..).any(|(it, _)| self.original(*it) == original)
    }

    /// The lowest entry, of those not looked for, that may join correction `number` to a later one.
    pub(super) fn missing_link(&self, number: u64) -> Option<u64> {
        let corrections = self.entries.range(number..).filter(|(_, it)| it.replaces.is_some());
        let originals = BTreeSet::from_iter(corrections.map(|(it, _)| self.original(*it)));
        let is_open = self.original(number) != number && !self.is_superseded(number);
        // What the lowest corrects matters only once another has led below it.
        originals
            .into_iter()
            .skip(1)
            .find(|it| is_open && *it < self.from && !self.entries.contains_key(it))
    }

    /// The earliest known entry that `number` corrects, through any number of corrections.
    fn original(&self, mut number: u64) -> u64 {
        while let Some(old) =
            self.entries.get(&number).and_then(|it| it.replaces).filter(|old| *old < number)
        {
            number = old;
        }
        number
    }
}

async fn read(client: &Client, link: &Link) -> Result<Page, Unread> {
    let mut unread = Unread::Absent;
    for key in link.keys.iter().cycle().take(PAGE_TRIES * link.keys.len()) {
        match client.fetch_on(key, PAGE_BYTES_MAX as u64, client.carrier().flow()).await {
            Ok(bytes) => {
                if let Ok(page) = Page::decode(&bytes, link) {
                    return Ok(page);
                }
            }
            Err(
                FetchError::NotFound
                | FetchError::DamagedKey
                | FetchError::Malformed
                | FetchError::Newer
                | FetchError::Output(_),
            ) => {}
            Err(_) => unread = Unread::Unanswered,
        }
    }
    Err(unread)
}
