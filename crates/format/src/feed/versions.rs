//! A feed's stories, and the current version of each. Posters, followers and the page all ask here.
//!
//! An entry is known by its title, its first key and the entry that it corrects. Its number is only
//! a label: a fork can give two entries one number, or one entry two. A story is an entry, its
//! corrections and theirs. Of those that nothing corrects, the one of the latest edition is current.

use std::collections::BTreeMap;

use super::{Entry, Label};
use crate::hashing;

/// How one entry stands in its story. Other entries are named by their places in the same list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    /// It has a mark only if another entry has the same number.
    pub label: Label,
    /// Its own latest correction, or else the version that has overtaken it.
    pub replaced_by: Option<usize>,
    /// The newest version of its story, which may be itself.
    pub current: usize,
    /// It is replaced only by a correction that does not say which entry of this number it means.
    pub is_in_doubt: bool,
}

/// What an entry corrects.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Nothing,
    /// By the first place that has it.
    Entry(usize),
    Missing(Label),
    Unclear(Label),
}

/// One for each of `entries`, whose numbers never fall.
pub fn versions(entries: &[(u64, &Entry)]) -> Vec<Version> {
    let (count, marks) = (entries.len(), Vec::from_iter(entries.iter().map(|it| it.1.mark())));
    let keep_latest = |slot: &mut Option<usize>, at: usize| {
        let age = |it: &usize| (entries[*it].1.edition, entries[*it].0, marks[*it]);
        *slot = slot.iter().copied().chain([at]).max_by_key(age);
    };
    let moved = Vec::from_iter((0..count).filter(|at| entries[*at].1.moved_from.is_some()));
    // So each comes after the one that it corrects.
    let mut order = Vec::from_iter(0..count);
    order.sort_by_key(|at| entries[*at].1.moved_from.unwrap_or(u64::MAX).min(entries[*at].0));

    // For each place, the first that has the same entry, and the first that has the same story.
    let (mut same, mut story) = (vec![0; count], vec![0; count]);
    let (mut known, mut missing) = (BTreeMap::new(), BTreeMap::new());
    let (mut corrected_by, mut doubted_by) = (vec![None; count], vec![None; count]);
    for &at in &order {
        let entry = entries[at].1;
        let mut meant = Vec::from_iter(meant_by(entry, entries, &moved).iter().map(|it| same[*it]));
        meant.sort_unstable();
        meant.dedup();
        let target = match (entry.corrected(), &meant[..]) {
            (None, _) => Target::Nothing,
            (Some(label), []) => Target::Missing(label),
            (Some(_), [old]) => Target::Entry(*old),
            (Some(label), _) => Target::Unclear(label),
        };
        let content = [&entry.keys[0].body()[..], entry.title.trim().as_bytes()];
        same[at] = *known.entry((hashing::Label::EntryMark.hash(&content), target)).or_insert(at);
        story[at] = match target {
            Target::Entry(old) => story[old],
            Target::Missing(label) => *missing.entry(label).or_insert(at),
            Target::Nothing | Target::Unclear(_) => same[at],
        };
        let by = if meant.len() == 1 { &mut corrected_by } else { &mut doubted_by };
        meant.iter().for_each(|old| keep_latest(&mut by[*old], at));
    }
    let mut newest = vec![None; count];
    for at in (0..count).filter(|at| corrected_by[same[*at]].is_none()) {
        keep_latest(&mut newest[story[at]], at);
    }

    let version = |at: usize| {
        let ((number, entry), own) = (entries[at], newest[story[at]].unwrap_or(at));
        let sure = corrected_by[same[at]].or((same[own] != same[at]).then_some(own));
        let unsure = doubted_by[same[at]].filter(|_| sure.is_none());
        let is_shared = numbered(entries, number).any(|it| !entries[it].1.is_like(entry));
        Version {
            label: Label { number, mark: is_shared.then_some(marks[at]) },
            replaced_by: sure.or(unsure),
            current: unsure.and_then(|by| newest[story[by]]).unwrap_or(own),
            is_in_doubt: unsure.is_some(),
        }
    };
    (0..count).map(version).collect()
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
    // Version 0.6 left the mark out where it knew of a fork.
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
