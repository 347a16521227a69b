//! Which entries of a feed no longer stand.

use std::collections::BTreeMap;

/// The entry that replaces each corrected one: its own latest correction, or else the latest of
/// the same story. `entries` are numbers with what they correct, oldest first.
pub fn replacements(entries: impl Iterator<Item = (u64, Option<u64>)>) -> BTreeMap<u64, u64> {
    let (mut originals, mut latest, mut replaced) =
        <(BTreeMap<_, _>, BTreeMap<_, _>, BTreeMap<_, _>)>::default();
    for (number, old) in entries.filter_map(|(number, old)| Some((number, old?))) {
        let original = originals.get(&old).copied().unwrap_or(old);
        originals.insert(number, original);
        latest.insert(original, number);
        replaced.insert(old, number);
    }
    for (number, original) in originals.into_iter().filter(|(it, original)| latest[original] > *it)
    {
        replaced.entry(number).or_insert(latest[&original]);
    }
    replaced
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_correction_of_an_entry_replaces_the_first() {
        let entries =
            [(1, None), (2, Some(1)), (3, Some(1)), (4, None), (5, Some(4)), (6, Some(5))];
        assert_eq!(replacements(entries.into_iter()), [(1, 3), (2, 3), (4, 5), (5, 6)].into());
    }
}
