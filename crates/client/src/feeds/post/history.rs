//! Reads a feed's pages for its owner, from the newest back.

use shelf_format::{
    FileKey,
    feed::{
        Address, Entry, Headlines, Link, Notice, PAGE_BYTES_MAX, Page, Pointer, Version, versions,
    },
};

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
    /// One for each of `entries`.
    pub(super) versions: Vec<Version>,
    /// Entries up to this number may be missing, since a page could not be read.
    pub(super) gap: Option<u64>,
    /// The last number of such a page that gave no answer, and may well come at another try.
    pub(super) in_doubt: Option<u64>,
    /// The release time of each notice that joins no branches, with the first key of its newest page.
    pub(super) lone_pages: Vec<(u64, FileKey)>,
    /// The pages that were read.
    pages: Vec<(Link, Page)>,
}

/// Why a page was not read.
#[derive(PartialEq)]
enum Unread {
    /// Its holders lack every copy, or it is no page.
    Absent,
    Unanswered,
}

impl History {
    /// Reads back to entry `from`, or as far as pages can be found. It fetches no page that it has.
    /// The headlines of `notices` stand in for pages that are gone.
    pub(super) async fn read(
        &mut self,
        client: &Client,
        address: &Address,
        notices: &[Notice],
        pointer: &Pointer,
        from: u64,
    ) {
        let known = std::mem::take(self).pages;
        let mut links = Vec::from_iter(pointer.merged.iter().chain(&pointer.newest).cloned());
        let (mut mirrored, mut tried) = (pointer.mirrored.clone(), Vec::new());
        while let Some(link) = links.pop() {
            if link.number < from || tried.contains(&link.keys[0]) {
                continue;
            }
            if tried.len() == PAGES_MAX {
                self.gap = self.gap.max(Some(link.number));
                continue;
            }
            tried.push(link.keys[0].clone());
            let fetched = match known.iter().find(|it| it.0 == link) {
                Some((_, page)) => Ok(page.clone()),
                None => read(client, &link).await,
            };
            let page = match fetched.map_err(|why| (why, headlines_of(&link, address, notices))) {
                Ok(page) => page,
                Err((Unread::Absent, Some(headlines))) if headlines.is_whole => {
                    let Headlines { name, first, entries, .. } = headlines;
                    self.gap = self.gap.max((first > from).then_some(first - 1));
                    let earlier = (first > 1).then(|| link.clone());
                    Page { name, first, entries, earlier, mirrored: None, merged: Vec::new() }
                }
                Err((why, headlines)) => {
                    self.gap = self.gap.max(Some(link.number));
                    let doubt = (why == Unread::Unanswered).then_some(link.number);
                    self.in_doubt = self.in_doubt.max(doubt);
                    headlines.inspect(|it| self.add(it.first, &it.entries));
                    // Followers go on from there too.
                    links.extend(mirrored.take_if(|it| it.number < link.number));
                    continue;
                }
            };
            self.add(page.first, &page.entries);
            links.extend(page.merged.iter().cloned());
            links.extend(page.earlier.clone().filter(|_| page.first > from));
            mirrored = page.mirrored.clone().or(mirrored);
            if Some(&link) == pointer.newest.as_ref() {
                self.newest = Some(page.clone());
            }
            match page.earlier.as_ref() == Some(&link) {
                true => links.extend(mirrored.take_if(|it| it.number < link.number)),
                false => self.pages.push((link, page)),
            }
        }
        let mut moved = self.entries.clone();
        moved.retain(|(_, it)| it.moved_from.is_some());
        self.entries.retain(|(at, old)| !moved.iter().any(|(to, it)| it.is_move_of(*to, old, *at)));
        self.versions = versions(&Vec::from_iter(self.entries.iter().map(|it| (it.0, &it.1))));
        self.pointer = pointer.clone();
        self.lone_pages = Vec::from_iter(notices.iter().filter_map(|it| lone_page(it, address)));
    }

    /// The release times at which the entry at `place` appeared. Each try that got it in has its own.
    pub(super) fn release_times_of(&self, place: usize) -> impl Iterator<Item = u64> {
        let (number, entry) = &self.entries[place];
        let in_pages = self.pages.iter().flat_map(|(_, page)| page.numbered());
        let alike = in_pages.filter(move |(at, other)| at == number && other.is_like(entry));
        alike.map(|(_, other)| other.edition).chain([entry.edition])
    }

    /// The entries with this number, each with its place.
    pub(super) fn at(&self, number: u64) -> impl Iterator<Item = (usize, &Entry)> {
        let from = self.entries.partition_point(|it| it.0 < number);
        (from..)
            .zip(self.entries[from..].iter().take_while(move |it| it.0 == number).map(|it| &it.1))
    }

    fn add(&mut self, first: u64, entries: &[Entry]) {
        for (number, entry) in (first..).zip(entries) {
            let known = self.at(number).find(|(_, it)| it.is_same(entry)).map(|(at, _)| at);
            if let Some(at) = known {
                self.entries[at].1.take_target_hash_from(entry);
            } else {
                let place = self.entries.partition_point(|it| it.0 <= number);
                self.entries.insert(place, (number, entry.clone()));
            }
        }
    }
}

fn lone_page(notice: &Notice, address: &Address) -> Option<(u64, FileKey)> {
    let pointer = notice.open(address).ok().filter(|it| it.merged.is_empty())?;
    Some((notice.edition, pointer.newest?.keys[0].clone()))
}

fn headlines_of(link: &Link, address: &Address, notices: &[Notice]) -> Option<Headlines> {
    let leads_there =
        |it: &&Notice| it.open(address).is_ok_and(|it| it.newest.as_ref() == Some(link));
    let mut all = notices.iter().filter(leads_there).filter_map(|it| it.headlines(address));
    all.find(|it| it.last() == link.number)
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
