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
    /// Only a forked entry has one, since any other is folded into its correction's row.
    pub correction: Option<&'a Story>,
}

/// The files that the reader has opened. They are never written anywhere (R21).
#[derive(Default)]
pub struct ReadMarks(Mutex<BTreeSet<[u8; 32]>>);

/// One row for each story, in the order of `stories`, which is newest first.
///
/// An entry, its corrections and theirs are one story, and the newest of them stands. Entries that
/// are disowned or forked keep rows of their own, so that their warnings are seen.
pub fn rows(stories: &[Story]) -> Vec<Row<'_>> {
    // Oldest first, so the original of a corrected correction is known by then.
    let mut originals = BTreeMap::<(&Address, u64), u64>::new();
    let mut versions = BTreeMap::<_, Vec<&Story>>::new();
    let mut original_of = vec![None; stories.len()];
    for (index, story) in stories.iter().enumerate().rev().filter(|(_, it)| !it.disowned) {
        let original = match story.replaces {
            Some(old) => originals.get(&(&story.address, old)).copied().unwrap_or(old),
            None if story.replaced_by.is_some() => story.number,
            None => continue,
        };
        originals.insert((&story.address, story.number), original);
        versions.entry((&story.address, original)).or_default().push(story);
        original_of[index] = Some((&story.address, original));
    }
    let mut rows = Vec::with_capacity(stories.len());
    for (story, original) in stories.iter().zip(original_of) {
        let versions = original.map_or(&[][..], |original| &versions[&original]);
        let correction = versions.last().copied().filter(|newest| newest.number > story.number);
        if correction.is_none() {
            let earlier = versions.iter().rev().copied().filter(|it| it.number < story.number);
            rows.push(Row { story, earlier: earlier.collect(), correction });
        } else if story.forked {
            rows.push(Row { story, earlier: Vec::new(), correction });
        }
    }
    rows
}

impl<'a> Row<'a> {
    /// The story, and then the entries that it has corrected.
    pub fn versions(&self) -> impl Iterator<Item = &'a Story> {
        [self.story].into_iter().chain(self.earlier.iter().copied())
    }

    /// A story is also found by the titles that it had before, and by its feed's name.
    pub fn matches(&self, words: &Words) -> bool {
        words.is_empty()
            || self.versions().any(|it| words.are_in(&format!("{} {}", it.title, it.feed)))
    }
}

impl ReadMarks {
    pub fn add(&self, story: &Story) {
        let (mark, mut marks) = (file_digest(story), self.0.lock());
        if marks.len() >= MARKS_MAX {
            marks.pop_first();
        }
        marks.insert(mark);
    }

    /// A correction that only changes the title leaves a story read.
    pub fn has(&self, story: &Story) -> bool {
        let marks = self.0.lock();
        !marks.is_empty() && marks.contains(&file_digest(story))
    }

    /// Whether it came since the reader's last visit, and has not been opened.
    pub fn is_new(&self, story: &Story) -> bool {
        story.is_new && !self.has(story)
    }
}

/// Stands for the file that an entry was posted with, whichever copy has arrived.
pub fn file_digest(story: &Story) -> [u8; 32] {
    blake3::hash(story.keys.first().unwrap_or(&story.key).expose_text().as_bytes()).into()
}

#[cfg(test)]
mod tests {
    use shelf_format::FileKey;

    use super::*;

    const KEY: &str = "shelf1qxyr57ylk2w7qjvupaf3xqwzzs8usznhfvzq72ue49psmpju9qlkjxetpxgcpzq68p8903\
        0893ftenmxrkpg86rlmk6qhyqvaqzgl0fu9px4a59q8ysfr2336vrl37vjeg6qk9f90g4jfgl6j7\
        d089g8spf9hs0kms4aa33ne70h9hl60ukyswpzlf28cjchec4sg20pt3th2agqt5qqq6cmcevfe";

    /// A feed's stories, newest first. Each entry has its number and the one that it corrects.
    fn feed(name: u8, entries: &[(u64, Option<u64>)]) -> Vec<Story> {
        let key = FileKey::find(KEY).unwrap();
        let story = |&(number, replaces): &(u64, Option<u64>)| Story {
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
            replaced_by: entries.iter().rfind(|it| it.1 == Some(number)).map(|it| it.0),
            disowned: false,
            forked: entries.iter().filter(|it| it.0 == number).count() > 1,
        };
        entries.iter().rev().map(story).collect()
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

    #[test]
    fn a_correction_hides_no_fork_and_a_disowned_one_hides_nothing() {
        let forked = feed(1, &[(1, None), (1, None), (2, Some(1))]);
        assert_eq!(numbers(&forked), [vec![2, 1, 1], vec![1], vec![1]]);
        assert_eq!(rows(&forked)[1].correction.map(|it| it.number), Some(2));
        let mut stolen = feed(1, &[(1, None), (2, Some(1)), (3, Some(1))]);
        stolen[0].disowned = true;
        assert_eq!(numbers(&stolen), [vec![3], vec![2, 1]]);
    }
}
