//! F2, F5 and closings: what reporters were told, against what a new follower lists.

use std::collections::{BTreeMap, BTreeSet};

use shelf_client::feeds::Story;
use shelf_format::FileKey;

use super::{Verdict, notices::Replicas};

/// One feed's posts, by their titles, which all differ, and its closings.
#[derive(Default)]
pub struct Ledger {
    posts: BTreeMap<String, Attempt>,
    /// The titles that every closing so far has stood by, confirmed or not.
    undisputed: Option<BTreeSet<String>>,
    /// Each confirmed closing's last number.
    closings: Vec<(u64, Replicas)>,
}

struct Attempt {
    key: FileKey,
    /// The highest number that had been given when this post began.
    after: u64,
    confirmed: Option<(u64, Replicas)>,
}

impl Ledger {
    pub fn begin(&mut self, title: &str, key: &FileKey) {
        let attempt = Attempt { key: key.clone(), after: self.last(), confirmed: None };
        self.posts.insert(title.to_owned(), attempt);
    }

    pub fn confirm(&mut self, title: &str, number: u64, replicas: Replicas) {
        self.posts.get_mut(title).expect("the post has begun").confirmed = Some((number, replicas));
    }

    /// The highest number that a poster has been given.
    pub fn last(&self) -> u64 {
        self.confirmed().map(|(_, number, _)| number).max().unwrap_or(0)
    }

    /// The confirmed titles up to that number.
    pub fn titles_up_to(&self, last: u64) -> BTreeSet<String> {
        self.confirmed().filter(|it| it.1 <= last).map(|it| it.0.clone()).collect()
    }

    /// A closing may take effect although it is never confirmed.
    pub fn begin_closing(&mut self, endorsed: BTreeSet<String>) {
        let undisputed = self.undisputed.get_or_insert_with(|| endorsed.clone());
        undisputed.retain(|title| endorsed.contains(title));
    }

    pub fn confirm_closing(&mut self, number: u64, replicas: Replicas) {
        self.closings.push((number, replicas));
    }

    pub fn may_be_closed(&self) -> bool {
        self.undisputed.is_some()
    }

    /// The last number of the strictest confirmed closing that still has a replica.
    pub fn closed_at(&self) -> Option<u64> {
        self.closings.iter().filter(|it| it.1.remain()).map(|it| it.0).min()
    }

    /// How many confirmed entries have the number of another.
    pub fn shared_numbers(&self) -> usize {
        let numbers = Vec::from_iter(self.confirmed().map(|(_, number, _)| number));
        numbers.len() - BTreeSet::from_iter(&numbers).len()
    }

    /// F5, for a run in which at most a tenth of the servers were ever at fault.
    pub fn check_numbers(&self, stories: &[Story]) -> Verdict {
        if self.shared_numbers() > 0 {
            return Err("two confirmed posts have one number".to_owned());
        }
        for (title, number, _) in self.confirmed() {
            let after = self.posts[title].after;
            if number <= after {
                return Err(format!("{title:?} got number {number} after another had {after}"));
            }
            let mut listed = stories.iter().filter(|it| it.title == *title).map(|it| it.number);
            if let Some(other) = listed.find(|it| *it != number) {
                return Err(format!("{title:?} got number {number}, and is listed as {other}"));
            }
        }
        Ok(())
    }

    /// F2, and that nothing is forged or listed twice.
    pub fn check_list(&self, stories: &[Story], is_closed: bool) -> Verdict {
        let mut titles = BTreeSet::new();
        for Story { title, key, .. } in stories {
            if self.posts.get(title).is_none_or(|it| it.key != *key) || !titles.insert(title) {
                return Err(format!("{title:?} was not posted, or is listed twice"));
            }
        }
        match self.owed().find(|(title, _)| !is_closed && !titles.contains(title)) {
            Some((title, number)) => {
                Err(format!("{title:?}, confirmed as {number}, is not listed"))
            }
            None => Ok(()),
        }
    }

    /// A confirmed closing holds, and followers disown only what closings disagree on.
    pub fn check_closing(&self, stories: &[Story], is_closed: bool) -> Verdict {
        let Some(undisputed) = self.undisputed.as_ref().filter(|_| is_closed) else {
            return match (is_closed, self.closed_at()) {
                (true, _) => Err("a feed is closed that nobody closed".to_owned()),
                (false, Some(_)) => Err("a feed is open after a confirmed closing".to_owned()),
                (false, None) => Ok(()),
            };
        };
        let standing = || stories.iter().filter(|it| !it.disowned);
        let mut due = self.owed().filter(|(title, _)| undisputed.contains(*title));
        if let Some((title, _)) = due.find(|it| standing().all(|story| story.title != *it.0)) {
            return Err(format!("every closing stood by {title:?}, and the follower does not"));
        }
        let last = self.closed_at().unwrap_or(u64::MAX);
        match standing().find(|it| it.number > last) {
            Some(story) => Err(format!("entry {} stands after a closing at {last}", story.number)),
            None => Ok(()),
        }
    }

    fn confirmed(&self) -> impl Iterator<Item = (&String, u64, &Replicas)> {
        self.posts.iter().filter_map(|(title, attempt)| {
            attempt.confirmed.as_ref().map(|(number, replicas)| (title, *number, replicas))
        })
    }

    fn owed(&self) -> impl Iterator<Item = (&String, u64)> {
        self.confirmed().filter(|it| it.2.remain()).map(|(title, number, _)| (title, number))
    }
}
