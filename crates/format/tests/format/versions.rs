//! Which entries stand, also in the feeds that version 0.6 left behind.

use shelf_format::feed::{Entry, Label, versions};

use crate::feeds::entry;

/// An entry's number and title, and the number and title that it corrects. No title is no mark.
type Row = (u64, &'static str, Option<(u64, &'static str)>);

/// `rows` are in the order of their editions.
fn feed(rows: &[Row]) -> Vec<(u64, Entry)> {
    let make = |(edition, &(number, title, old)): (u64, &Row)| {
        let replaced_mark = old.filter(|it| !it.1.is_empty()).map(|it| entry(it.1, 1).mark());
        (number, Entry { edition, replaces: old.map(|it| it.0), replaced_mark, ..entry(title, 1) })
    };
    (1..).zip(rows).map(make).collect()
}

fn standing(mut entries: Vec<(u64, Entry)>) -> Vec<String> {
    entries.sort_by_key(|it| it.0);
    let versions = versions(&Vec::from_iter(entries.iter().map(|it| (it.0, &it.1))));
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
    // B52: no entry has withdrawn the text that the reporter went back to.
    let back = [(1, "First", None), named(2), (3, "Other", Some((1, "First"))), named(4)];
    assert_eq!(standing(feed(&back)), ["Named", "Named"]);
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
