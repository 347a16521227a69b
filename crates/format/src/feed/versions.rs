//! A feed's stories, and the current version of each. Posters, followers and the page all ask here.
//!
//! An entry is known by its title, its first key and the entry that it corrects. Its number is only
//! a label: a fork can give two entries one number, or one entry two. A story is an entry, its
//! corrections and theirs. Of those that nothing corrects, the one that was first posted last is
//! current. So a repeat changes nothing.

use std::collections::BTreeMap;

use super::{Entry, Label};
use crate::hashing;

/// How one entry stands in its story. Other entries are named by their places in the same list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    /// It has a short hash only if another entry has the same number.
    pub label: Label,
    /// Its own latest correction, or else the version that has overtaken it.
    pub replaced_by: Option<usize>,
    /// The version that readers are led to, which may be itself. Nothing replaces that one.
    pub current: usize,
    /// Set if `current` may be of another story, since a correction did not say which entry of a
    /// number it meant. It is the last version that is surely of this story, and can be corrected.
    pub last_sure: Option<usize>,
}

/// What an entry corrects.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Written(Option<Label>),
    /// By the first place that has it.
    Entry(usize),
}

/// Which places hold one entry, and which entries make one story. Each goes by its first place.
struct Relations {
    /// For each place, its entry.
    same: Vec<usize>,
    /// For each entry, its story.
    story: Vec<usize>,
    /// Each entry once, with those that it may correct, which come before it.
    targets: Vec<(usize, Vec<usize>)>,
}

/// One for each of `entries`, whose numbers never fall.
pub fn versions(entries: &[(u64, &Entry)]) -> Vec<Version> {
    let (count, Relations { same, story, targets }) = (entries.len(), Relations::of(entries));
    let mut by_age = Vec::from_iter(0..count);
    by_age.sort_by_cached_key(|at| {
        let (number, entry) = entries[*at];
        (entry.edition, number, entry.short_hash(), entry.full_hash())
    });
    // An entry is as old as its first appearance, and is shown at its last.
    let (mut rank, mut shown) = (vec![usize::MAX; count], vec![0; count]);
    for (age, at) in by_age.into_iter().enumerate() {
        (rank[same[at]], shown[same[at]]) = (rank[same[at]].min(age), at);
    }
    let keep_latest = |slot: &mut Option<usize>, entry: usize| {
        *slot = slot.iter().copied().chain([entry]).max_by_key(|it| rank[*it]);
    };

    // Backwards, so that all that corrects an entry is settled before it.
    let [mut corrected_by, mut doubted_by, mut newest] = [(); 3].map(|()| vec![None; count]);
    let mut current = vec![0; count];
    for &(entry, ref meant) in targets.iter().rev() {
        for &old in meant {
            let by = if story[old] == story[entry] { &mut corrected_by } else { &mut doubted_by };
            keep_latest(&mut by[old], entry);
        }
        if corrected_by[entry].is_none() {
            keep_latest(&mut newest[story[entry]], entry);
        }
        if let Some(own) = newest[entry] {
            current[entry] = doubted_by[own].map_or(own, |by| current[story[by]]);
        }
    }

    let version = |at: usize| {
        let (number, entry) = (entries[at].0, same[at]);
        let (own, current) = (newest[story[entry]].unwrap_or(entry), current[story[entry]]);
        let overtaken_by = (own != entry).then_some(own);
        let rivals = entries[numbered(entries, number)].iter().map(|it| it.1);
        Version {
            label: Label::among(number, entries[at].1, rivals),
            replaced_by: corrected_by[entry]
                .or(overtaken_by)
                .or(doubted_by[entry])
                .map(|it| shown[it]),
            current: shown[current],
            last_sure: (own != current).then(|| overtaken_by.map_or(at, |it| shown[it])),
        }
    };
    (0..count).map(version).collect()
}

impl Relations {
    fn of(entries: &[(u64, &Entry)]) -> Self {
        let count = entries.len();
        let moved = Vec::from_iter((0..count).filter(|at| entries[*at].1.moved_from.is_some()));
        // So each comes after the one that it corrects.
        let mut order = Vec::from_iter(0..count);
        order.sort_by_key(|at| entries[*at].1.moved_from.unwrap_or(u64::MAX).min(entries[*at].0));

        let (mut same, mut story, mut targets) = (vec![None; count], vec![0; count], Vec::new());
        let (mut known, mut missing) = (BTreeMap::new(), BTreeMap::new());
        for at in order {
            let entry = entries[at].1;
            let places = meant_by(entry, entries, &moved);
            let mut meant: Vec<usize> = places.iter().filter_map(|it| same[*it]).collect();
            meant.sort_unstable();
            meant.dedup();
            let content = [&entry.keys[0].body()[..], entry.title.trim().as_bytes()];
            let content = hashing::Label::EntryMark.hash(&content);
            // The same words are the same entry, even if a fork has since given them more meanings.
            let written = Target::Written(entry.corrected());
            let mut readings =
                [written].into_iter().chain(meant.iter().map(|it| Target::Entry(*it)));
            let first = readings.find_map(|it| known.get(&(content, it)).copied()).unwrap_or(at);
            same[at] = Some(first);
            known.insert((content, written), first);
            if first != at {
                continue;
            }
            if let [old] = meant[..] {
                known.insert((content, Target::Entry(old)), at);
            }
            story[at] = match (entry.corrected(), &meant[..]) {
                (Some(label), []) => *missing.entry(label).or_insert(at),
                (_, [old, rest @ ..]) if rest.iter().all(|it| story[*it] == story[*old]) => {
                    story[*old]
                }
                _ => at,
            };
            targets.push((at, meant));
        }
        Self { same: same.into_iter().flatten().collect(), story, targets }
    }
}

/// The places of the entries that `correction` may mean.
fn meant_by(correction: &Entry, entries: &[(u64, &Entry)], moved: &[usize]) -> Vec<usize> {
    let Some(label) = correction.corrected() else { return Vec::new() };
    let fits = |at: &usize| label.fits(label.number, entries[*at].1);
    let mut meant = Vec::from_iter(numbered(entries, label.number).filter(fits));
    if meant.is_empty() {
        let had_it = |at: &usize| entries[*at].1.has_left(label.number, entries[*at].0);
        meant.extend(moved.iter().copied().filter(had_it).filter(fits));
    }
    // Version 0.6 left the short hash out where it knew of a fork.
    let hints: [fn(&Entry, &Entry) -> bool; 3] = [
        |old, new| old.edition <= new.edition,
        |old, new| old.keys[0] == new.keys[0],
        |old, new| old.title == new.title,
    ];
    for hint in hints {
        if meant.iter().any(|at| hint(entries[*at].1, correction)) {
            meant.retain(|at| hint(entries[*at].1, correction));
        }
    }
    meant
}

fn numbered(entries: &[(u64, &Entry)], number: u64) -> std::ops::Range<usize> {
    entries.partition_point(|it| it.0 < number)..entries.partition_point(|it| it.0 <= number)
}
