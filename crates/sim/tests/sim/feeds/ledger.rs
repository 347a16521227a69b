//! What reporters tried to post, against which a follower's list is judged (R18).

use std::collections::BTreeMap;

use shelf_client::feeds::Story;
use shelf_format::FileKey;

/// One feed's posts, by their titles, which all differ.
#[derive(Default)]
pub struct Ledger(BTreeMap<String, Attempt>);

struct Attempt {
    key: FileKey,
    /// The number that the poster was given, if any.
    number: Option<u64>,
    /// The highest number that had been given when this post began.
    after: u64,
}

#[derive(Debug, PartialEq)]
pub enum Violation {
    Forged,
    Lost(u64),
    /// An entry is listed twice, out of order, or under another number than its poster was given.
    Reordered(u64),
}

impl Ledger {
    pub fn begin(&mut self, title: &str, key: &FileKey) {
        let after = self.0.values().filter_map(|attempt| attempt.number).max().unwrap_or(0);
        self.0.insert(title.to_owned(), Attempt { key: key.clone(), number: None, after });
    }

    pub fn confirm(&mut self, title: &str, number: u64) {
        self.0.get_mut(title).expect("the post has begun").number = Some(number);
    }

    pub fn confirmed(&self) -> usize {
        self.0.values().filter(|attempt| attempt.number.is_some()).count()
    }

    /// What must hold at every moment. `stories` are newest first.
    pub fn check_partial(&self, stories: &[Story]) -> Result<(), Violation> {
        let mut above = u64::MAX;
        for story in stories {
            let attempt = self.0.get(&story.title).filter(|attempt| attempt.key == story.key);
            let attempt = attempt.ok_or(Violation::Forged)?;
            let is_once = stories.iter().filter(|other| other.title == story.title).count() == 1;
            let is_in_place = (attempt.after + 1..above).contains(&story.number)
                && attempt.number.is_none_or(|given| given == story.number);
            if !is_once || !is_in_place {
                return Err(Violation::Reordered(story.number));
            }
            above = story.number;
        }
        Ok(())
    }

    /// What must hold once a follower has caught up.
    pub fn check_whole(&self, stories: &[Story]) -> Result<(), Violation> {
        self.check_partial(stories)?;
        let is_listed = |title: &String| stories.iter().any(|story| story.title == *title);
        let lost = self.0.iter().filter(|(title, _)| !is_listed(title)).find_map(|it| it.1.number);
        lost.map_or(Ok(()), |number| Err(Violation::Lost(number)))
    }
}
