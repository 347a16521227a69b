//! The stories of all feeds as one list: corrections folded in, searched, and marked new or read.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use shelf_client::feeds::Story;
use shelf_format::feed::Address;

use shelf_browse::names::Words;

/// Past this, each new mark pushes out another.
const MARKS_MAX: usize = 1 << 18;

/// A story as it now stands, with the entries that it has corrected.
pub struct Row<'a> {
    pub story: &'a Story,
    /// Newest first.
    pub earlier: Vec<&'a Story>,
    /// The same entry under other numbers.
    repeats: Vec<&'a Story>,
    /// Only a forked entry has one, since any other is folded into its correction's row.
    pub correction: Option<&'a Story>,
}

/// The entries that the reader has opened. They are never written anywhere (R21).
#[derive(Default)]
pub struct ReadMarks(Mutex<BTreeSet<[u8; 32]>>);

/// One row for each story, in the order of `stories`, which is newest first.
///
/// Entries that are disowned or forked keep rows of their own, so that their warnings are seen.
pub fn rows(stories: &[Story]) -> Vec<Row<'_>> {
    let mut others = BTreeMap::<(&Address, usize), Vec<&Story>>::new();
    for story in stories.iter().filter(|it| it.current != it.place) {
        others.entry((&story.address, story.current)).or_default().push(story);
    }
    let newest = stories.iter().map(|it| ((&it.address, it.place), it));
    let newest = BTreeMap::from_iter(newest.filter(|(at, _)| others.contains_key(at)));
    let mut rows = Vec::with_capacity(stories.len());
    for story in stories {
        let current = (&story.address, story.current);
        if story.current == story.place {
            let others = others.remove(&current).unwrap_or_default();
            let (earlier, repeats) = others.into_iter().partition(|it| it.replaced_by.is_some());
            rows.push(Row { story, earlier, repeats, correction: None });
        } else if story.forked {
            rows.push(Row::of_version(story, newest.get(&current).copied()));
        }
    }
    rows
}

impl<'a> Row<'a> {
    /// A row for an entry that is not its story's `newest` version.
    pub fn of_version(story: &'a Story, newest: Option<&'a Story>) -> Self {
        let correction = newest.filter(|_| story.replaced_by.is_some());
        Self { story, earlier: Vec::new(), repeats: Vec::new(), correction }
    }

    /// The story, and then the entries that it has corrected.
    pub fn versions(&self) -> impl Iterator<Item = &'a Story> {
        [self.story].into_iter().chain(self.repeats.iter().chain(&self.earlier).copied())
    }

    /// A story is also found by the titles that it had before, and by its feed's name.
    pub fn matches(&self, words: &Words) -> bool {
        words.is_empty()
            || self.versions().any(|it| words.are_in(&format!("{} {}", it.title, it.feed)))
    }
}

impl ReadMarks {
    pub fn add(&self, story: &Story) {
        let mut marks = self.0.lock();
        if marks.len() >= MARKS_MAX {
            marks.pop_first();
        }
        marks.insert(entry_digest(story));
    }

    /// A correction is unread, even with the same file: its title may be a retraction.
    pub fn has(&self, story: &Story) -> bool {
        let marks = self.0.lock();
        !marks.is_empty() && marks.contains(&entry_digest(story))
    }

    /// Whether it came since the reader's last visit, and has not been opened.
    pub fn is_new(&self, story: &Story) -> bool {
        story.is_new && !self.has(story)
    }
}

/// Stands for what an entry says, in its feed. The same entry under another number has the same.
fn entry_digest(story: &Story) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(story.address.expose_text().as_bytes());
    hasher.update(&file_digest(story));
    hasher.update(&story.replaces.unwrap_or(0).to_le_bytes());
    hasher.update(story.title.as_bytes());
    hasher.finalize().into()
}

/// Stands for the file that an entry was posted with, whichever copy has arrived.
pub fn file_digest(story: &Story) -> [u8; 32] {
    blake3::hash(story.keys.first().unwrap_or(&story.key).expose_text().as_bytes()).into()
}

#[cfg(test)]
mod tests {
    use shelf_format::{
        FileKey,
        feed::{Entry, versions},
    };

    use super::*;

    const KEY: &str = "shelf1qxyr57ylk2w7qjvupaf3xqwzzs8usznhfvzq72ue49psmpju9qlkjxetpxgcpzq68p8903\
        0893ftenmxrkpg86rlmk6qhyqvaqzgl0fu9px4a59q8ysfr2336vrl37vjeg6qk9f90g4jfgl6j7\
        d089g8spf9hs0kms4aa33ne70h9hl60ukyswpzlf28cjchec4sg20pt3th2agqt5qqq6cmcevfe";

    /// A feed's stories, newest first. Each entry has its number and the one that it corrects.
    fn feed(name: u8, entries: &[(u64, Option<u64>)]) -> Vec<Story> {
        let key = FileKey::find(KEY).unwrap();
        let plain = |at: usize| Entry::new(at.to_string(), key.clone().into(), 1);
        let entry = |(at, it): (usize, &(u64, Option<u64>))| Entry {
            replaces: it.1,
            // Entries from 10 on mean the last that has the number.
            replaced_mark: entries
                .iter()
                .rposition(|old| it.0 >= 10 && Some(old.0) == it.1)
                .map(|at| plain(at).short_hash()),
            ..plain(at)
        };
        let made = Vec::from_iter(entries.iter().enumerate().map(entry));
        let versions = versions(&Vec::from_iter(entries.iter().map(|it| it.0).zip(&made)));
        let story = |(place, &(number, replaces)): (usize, &(u64, Option<u64>))| Story {
            feed: String::new(),
            address: Address::from_bytes(&[name; Address::BYTES]),
            number,
            title: format!("title{number}"),
            key: key.clone(),
            keys: vec![key.clone()],
            size: 1,
            edition: number,
            ready: true,
            arrived: 1,
            is_coming: false,
            is_failing: false,
            is_new: true,
            replaces,
            replaced_by: versions[place].replaced_by.map(|at| entries[at].0),
            mark: made[place].short_hash(),
            place,
            current: versions[place].current,
            disowned: false,
            forked: entries.iter().filter(|it| it.0 == number).count() > 1,
        };
        entries.iter().enumerate().rev().map(story).collect()
    }

    fn numbers(stories: &[Story]) -> Vec<Vec<u64>> {
        rows(stories).iter().map(|row| row.versions().map(|it| it.number).collect()).collect()
    }

    #[test]
    fn corrections_fold_into_the_newest_within_their_own_feed() {
        let mut stories =
            feed(1, &[(1, None), (2, None), (3, Some(1)), (4, Some(1)), (5, Some(3))]);
        // Its first entry is too old to be held.
        stories.extend(feed(2, &[(2, Some(1)), (3, None), (4, Some(1))]));
        assert_eq!(numbers(&stories), [vec![5, 4, 3, 1], vec![2], vec![4, 2], vec![3]]);
        assert!(rows(&stories)[0].matches(&Words::of("title1")));
    }

    /// B3006. All of these entries have one file.
    #[test]
    fn a_read_mark_covers_neither_a_correction_nor_another_feeds_entry() {
        let mut stories = feed(1, &[(1, None), (2, Some(1)), (3, Some(2)), (4, None)]);
        stories.reverse();
        stories.extend(feed(2, &[(1, None)]));
        // The third brings the first title back, and the fourth repeats the first entry.
        stories[2].title = stories[0].title.clone();
        stories[3].title = stories[0].title.clone();
        let marks = ReadMarks::default();
        marks.add(&stories[0]);
        let are_new = Vec::from_iter(stories.iter().map(|it| marks.is_new(it)));
        assert_eq!(are_new, [false, true, true, false, true]);
    }

    /// B1542.
    #[test]
    fn a_correction_of_a_shared_number_hides_no_earlier_version() {
        let forked = feed(1, &[(1, None), (2, Some(1)), (2, None), (3, Some(2))]);
        assert_eq!(numbers(&forked), [vec![3, 2, 2, 1], vec![2], vec![2]]);
    }

    /// Version 0.6 and forks leave such feeds.
    #[test]
    fn the_first_of_two_corrections_of_one_entry_is_shown_as_corrected_by_the_second() {
        let stories = feed(1, &[(1, None), (2, Some(1)), (3, Some(1))]);
        let [row] = &rows(&stories)[..] else { panic!("it is one story") };
        let by = |it| Row::of_version(it, Some(row.story)).correction.map(|it| it.number);
        assert_eq!(Vec::from_iter(row.versions().map(by)), [None, Some(3), Some(3)]);
    }

    /// B1048.
    #[test]
    fn stories_that_share_a_number_keep_their_own_rows() {
        let forked = feed(1, &[(1, None), (2, Some(1)), (2, None), (10, Some(2))]);
        assert_eq!(numbers(&forked), [vec![10, 2], vec![2], vec![2, 1]]);
        assert!(rows(&forked).iter().map(|it| it.correction.is_some()).eq([false, true, false]));
    }

    #[test]
    fn a_correction_hides_no_fork_and_a_disowned_one_hides_nothing() {
        let forked = feed(1, &[(1, None), (1, None), (2, Some(1))]);
        assert_eq!(numbers(&forked), [vec![2, 1, 1], vec![1], vec![1]]);
        assert_eq!(rows(&forked)[1].correction.map(|it| it.number), Some(2));
        let mut stolen = feed(1, &[(1, None), (2, Some(1)), (3, None)]);
        (stolen[0].disowned, stolen[0].replaces) = (true, Some(1));
        assert_eq!(numbers(&stolen), [vec![3], vec![2, 1]]);
    }
}
