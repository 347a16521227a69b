//! What one command has itself put into a feed, so that it can tell when another has posted the same.

use std::collections::BTreeSet;

use shelf_format::{FileKey, feed::Link};

use super::history::History;

#[derive(Default)]
pub(super) struct OwnWork {
    /// The number that each of its pages has given the first entry.
    numbers: Vec<u64>,
    /// The first key of each of those pages.
    pages: Vec<FileKey>,
    /// The release times that it has sent a notice for.
    pub(super) release_times: BTreeSet<u64>,
}

impl OwnWork {
    /// The command has published `page`, in which its first entry has `number`.
    pub(super) fn note_page(&mut self, number: u64, page: &Link) {
        self.numbers.push(number);
        self.pages.push(page.keys[0].clone());
    }

    /// Whether the entry at `place` is this command's, and the feed shows no other that may have
    /// printed its number.
    pub(super) fn is_sole_poster(&self, history: &History, place: usize) -> bool {
        let is_own = |release_time: u64| self.release_times.contains(&release_time);
        let has_own_number = self.numbers.contains(&history.entries[place].0);
        let was_posted_by_another = !history.release_times_of(place).all(is_own);
        let was_repeated_by_another = history
            .lone_pages
            .iter()
            .any(|(release_time, page)| self.pages.contains(page) && !is_own(*release_time));
        has_own_number && !was_posted_by_another && !was_repeated_by_another
    }
}
