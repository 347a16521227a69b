//! Reads a feed's pages for its owner, from the newest back.

use std::collections::BTreeSet;

use shelf_format::feed::{Entry, Link, PAGE_BYTES_MAX, PAGE_ENTRIES_MAX, Page, Pointer};

use crate::{Client, FetchError};

/// Tries at each copy of a page.
const PAGE_TRIES: usize = 3;
/// Only a thief's pages branch so much.
const PAGES_MAX: usize = 2048;

/// The latest entries of one state of a feed, in all its branches.
#[derive(Default)]
pub(super) struct History {
    pub(super) pointer: Pointer,
    /// The newest page that `pointer` leads to, if that could be read.
    pub(super) newest: Option<Page>,
    /// By rising number. A fork gives one number to several.
    pub(super) entries: Vec<(u64, Entry)>,
    /// The last number of a page that was left out, and may be there after all.
    pub(super) in_doubt: Option<u64>,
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
        let mut links = Vec::from_iter(pointer.merged.iter().chain(&pointer.newest).cloned());
        let (mut mirrored, mut tried) = (pointer.mirrored.clone(), Vec::new());
        while let Some(link) = links.pop().filter(|_| tried.len() < PAGES_MAX) {
            if link.number < from || tried.contains(&link.keys[0]) {
                continue;
            }
            tried.push(link.keys[0].clone());
            let page = match read(client, &link).await {
                Ok(page) => page,
                Err(unread) => {
                    let doubt = (unread == Unread::Unanswered).then_some(link.number);
                    history.in_doubt = history.in_doubt.max(doubt);
                    // Followers go on from there too.
                    links.extend(mirrored.take_if(|it| it.number < link.number));
                    continue;
                }
            };
            for (number, entry) in page.numbered() {
                if !history.at(number).any(|it| it.is_same(entry)) {
                    let place = history.entries.partition_point(|it| it.0 <= number);
                    history.entries.insert(place, (number, entry.clone()));
                }
            }
            links.extend(page.merged.iter().cloned());
            links.extend(page.earlier.clone().filter(|_| page.first > from));
            mirrored = page.mirrored.clone().or(mirrored);
            if Some(&link) == pointer.newest.as_ref() {
                history.newest = Some(page);
            }
        }
        let mut moved = history.entries.clone();
        moved.retain(|(_, it)| it.moved_from.is_some());
        history
            .entries
            .retain(|(at, old)| !moved.iter().any(|(to, it)| it.is_move_of(*to, old, *at)));
        history
    }

    /// The entries with this number.
    pub(super) fn at(&self, number: u64) -> impl Iterator<Item = &Entry> {
        let from = self.entries.partition_point(|it| it.0 < number);
        self.entries[from..].iter().take_while(move |it| it.0 == number).map(|it| &it.1)
    }

    /// Whether it has every entry from number `from` on. A number may be left by one that has moved.
    pub(super) fn is_whole_from(&self, from: u64) -> bool {
        let is_left = |number| {
            self.entries
                .iter()
                .any(|(to, it)| it.moved_from.is_some_and(|at| (at..*to).contains(&number)))
        };
        let last = self.pointer.last();
        last.saturating_sub(from) <= (PAGES_MAX * PAGE_ENTRIES_MAX) as u64
            && (from..=last).all(|it| self.at(it).next().is_some() || is_left(it))
    }

    /// Whether entry `number` is a correction that a later one of the same story has replaced.
    pub(super) fn is_superseded(&self, number: u64) -> bool {
        let original = self.original(number);
        original != number
            && self.entries.iter().any(|(it, _)| *it > number && self.original(*it) == original)
    }

    /// The lowest entry, of those not looked for, that may join correction `number` to a later one.
    pub(super) fn missing_link(&self, number: u64) -> Option<u64> {
        let corrections =
            self.entries.iter().filter(|it| it.0 >= number && it.1.replaces.is_some());
        let originals = BTreeSet::from_iter(corrections.map(|(it, _)| self.original(*it)));
        let is_open = self.original(number) != number && !self.is_superseded(number);
        // What the lowest corrects matters only once another has led below it.
        let is_unread = |it: &u64| *it < self.from && self.at(*it).next().is_none();
        originals.into_iter().skip(1).find(|it| is_open && is_unread(it))
    }

    /// The earliest known entry that `number` corrects, through any number of corrections.
    fn original(&self, mut number: u64) -> u64 {
        while let Some(old) = { self.at(number).find_map(|it| it.replaces) } {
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
