//! Which entries stand, also in the feeds that version 0.6 left behind.

use proptest::{prelude::*, test_runner::RngSeed};
use shelf_format::feed::{Entry, Label, Version, versions};

use crate::feeds::entry;

/// An entry's number and title, and the number and title that it corrects. No title is no short hash.
type Row = (u64, &'static str, Option<(u64, &'static str)>);

/// `rows` are in the order of their release times.
fn feed(rows: &[Row]) -> Vec<(u64, Entry)> {
    let make = |(release_time, &(number, title, old)): (u64, &Row)| {
        let replaced_mark = old.filter(|it| !it.1.is_empty()).map(|it| entry(it.1, 1).short_hash());
        (
            number,
            Entry {
                edition: release_time,
                replaces: old.map(|it| it.0),
                replaced_mark,
                ..entry(title, 1)
            },
        )
    };
    (1..).zip(rows).map(make).collect()
}

fn versions_of(entries: &[(u64, Entry)]) -> Vec<Version> {
    versions(&Vec::from_iter(entries.iter().map(|it| (it.0, &it.1))))
}

fn standing(mut entries: Vec<(u64, Entry)>) -> Vec<String> {
    entries.sort_by_key(|it| it.0);
    let versions = versions_of(&entries);
    let left = entries.into_iter().zip(versions).filter(|(_, it)| it.replaced_by.is_none());
    left.map(|((_, entry), _)| entry.title).collect()
}

/// B1020, B1044 and B1046.
#[test]
fn an_entry_that_was_posted_again_is_still_corrected() {
    let plain = [(1, "Wrong", None), (2, "Right", Some((1, "Wrong"))), (3, "Wrong", None)];
    assert_eq!(standing(feed(&plain)), ["Right"]);
    let named = |number| (number, "Named", Some((1, "First")));
    let again = [(1, "First", None), named(2), (3, "Unnamed", Some((2, "Named"))), named(4)];
    assert_eq!(standing(feed(&again)), ["Unnamed"]);
    // B1544: nor does it overtake a later correction of the same entry.
    let back = [(1, "First", None), named(2), (3, "Other", Some((1, "First"))), named(4)];
    assert_eq!(standing(feed(&back)), ["Other"]);
}

/// B1047.
#[test]
fn of_two_branches_the_later_correction_stands() {
    let rows = [(1, "A", None), (3, "Earlier", Some((1, "A"))), (2, "Later", Some((1, "A")))];
    assert_eq!(standing(feed(&rows)), ["Later"]);
}

/// B1045.
#[test]
fn a_correction_with_no_mark_means_both_entries_unless_something_tells_them_apart() {
    let (bank, army) = ((2, "Bank", None), (2, "Army", None));
    let of_two = |title| (3, title, Some((2, "")));
    assert_eq!(standing(feed(&[bank, of_two("Fix"), army])), ["Army", "Fix"]);
    assert_eq!(standing(feed(&[bank, army, of_two("Bank")])), ["Army", "Bank"]);
    assert_eq!(standing(feed(&[bank, army, of_two("Fix")])), ["Fix"]);
    // Each may be of its own story, so neither may withdraw the other.
    assert_eq!(
        standing(feed(&[bank, army, of_two("Fix"), (4, "Also", Some((2, "")))])),
        ["Fix", "Also"]
    );
    let mended = [bank, army, of_two("Fix"), (4, "Army", Some((2, "Army")))];
    assert_eq!(standing(feed(&mended)), ["Fix", "Army"]);
}

#[test]
fn a_correction_follows_an_entry_that_has_moved() {
    let mut entries =
        feed(&[(1, "Other", None), (2, "Right", Some((1, "Wrong"))), (3, "Wrong", None)]);
    entries[2].1.moved_from = Some(1);
    assert_eq!(standing(entries), ["Other", "Right"]);
}

#[test]
fn a_label_is_read_as_it_is_written() {
    for text in ["2", "2-9f03c1aa"] {
        assert_eq!(text.to_uppercase().parse::<Label>().unwrap().to_string(), text);
    }
    for text in ["", "-2", "2-", "2-9f03", "2-9f03c1aa00", "two"] {
        assert!(text.parse::<Label>().is_err(), "{text}");
    }
}

/// B1540.
#[test]
fn a_correction_that_may_mean_two_versions_of_one_story_is_of_that_story() {
    let of = |number: u64, title| (number, title, Some((number.min(3) - 1, "")));
    let rows = [(1, "A", None), of(2, "West"), of(2, "East"), of(3, "Withdrawn"), of(4, "Final")];
    assert_eq!(standing(feed(&rows)), ["Final"]);
}

/// Few titles and numbers, so that many are shared. A correction has no short hash, or either kind.
fn tangled_feed() -> impl Strategy<Value = Vec<(u64, Entry)>> {
    let row = (0..2u64, "[a-c]", 1..9u64, 0..4, 0..99usize);
    prop::collection::vec(row, 1..12).prop_map(|rows| {
        let (mut all, mut number) = (Vec::<(u64, Entry)>::new(), 1);
        for (step, title, release_time, kind, pick) in rows {
            number += step;
            let mut new = Entry { edition: release_time, ..entry(&title, 1) };
            let lower = all.partition_point(|it| it.0 < number);
            if let Some(at) = pick.checked_rem(lower).filter(|_| kind > 0) {
                new.replaces = Some(all[at].0);
                new.replaced_mark = match kind {
                    1 => None,
                    2 => Some(all[at].1.short_hash()),
                    _ => versions_of(&all)[at].label.mark,
                };
            }
            // As a follower lists them.
            if !all[lower..].iter().any(|it| it.1.is_like(&new)) {
                all.push((number, new));
            }
        }
        all
    })
}

fn with(entries: &[(u64, Entry)], new: Entry) -> Vec<Version> {
    let next = (entries[entries.len() - 1].0 + 1, Entry { edition: 9, ..new });
    versions_of(&[entries, &[next]].concat())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// B1540 and B1542.
    #[test]
    fn each_entry_has_a_label_of_its_own_and_one_story_whose_current_version_stands(feed in tangled_feed()) {
        let all = versions_of(&feed);
        for (at, version) in all.iter().enumerate() {
            let named = (0..all.len()).filter(|it| version.label.fits(feed[*it].0, &feed[*it].1));
            prop_assert_eq!(Vec::from_iter(named), [at]);
            let current = all[version.current];
            prop_assert_eq!((current.current, current.replaced_by), (version.current, None));
            match version.replaced_by {
                Some(by) => prop_assert_eq!(all[by].current, version.current),
                None => prop_assert_eq!(&feed[at].1.title, &feed[version.current].1.title),
            }
        }
    }

    /// B1543.
    #[test]
    fn the_correction_that_is_advised_becomes_current_and_withdraws_no_other_story(feed in tangled_feed()) {
        let all = versions_of(&feed);
        for (at, version) in all.iter().enumerate() {
            let Label { number, mark: short_hash } = all[version.last_sure.unwrap_or(version.current)].label;
            let after = with(&feed, Entry { replaces: Some(number), replaced_mark: short_hash, ..entry("New", 1) });
            prop_assert_eq!(after[at].current, all.len());
            for (old, new) in all.iter().zip(after).filter(|it| it.0.replaced_by.is_none()) {
                let is_meant = version.last_sure.is_none() && old.current == version.current;
                prop_assert_eq!(new.replaced_by.is_some(), is_meant);
            }
        }
    }

    /// B1020 and B1544.
    #[test]
    fn a_stored_repeat_changes_nothing(feed in tangled_feed()) {
        let stand = |all: Vec<Version>| Vec::from_iter(all.iter().map(|it| it.replaced_by.is_none()));
        let before = stand(versions_of(&feed));
        for (at, (_, entry)) in feed.iter().enumerate() {
            prop_assert_eq!(stand(with(&feed, entry.clone())), [&before[..], &[before[at]]].concat());
        }
    }
}
