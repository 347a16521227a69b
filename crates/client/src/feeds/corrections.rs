//! Which entries of a feed no longer stand.

use std::collections::BTreeMap;

use shelf_format::feed::Entry;

/// For each of `entries`, whose numbers never fall, the number of the one that replaces it: its own
/// latest correction, or else the latest of the same story.
pub fn replacements(entries: &[(u64, &Entry)]) -> Vec<Option<u64>> {
    // A story is known by the place of its first entry, or by how a correction names a missing one.
    let (mut stories, mut latest) = (BTreeMap::new(), BTreeMap::new());
    let mut replaced = vec![None; entries.len()];
    for (at, &(number, entry)) in entries.iter().enumerate() {
        let Some(old) = entry.replaces else { continue };
        let mut story = Err((old, entry.replaced_mark));
        let alike =
            entries.partition_point(|it| it.0 < old)..entries.partition_point(|it| it.0 <= old);
        for place in alike.filter(|place| entry.corrects(entries[*place].1, old)) {
            replaced[place] = Some(number);
            story = stories.get(&place).copied().unwrap_or(Ok(place));
        }
        stories.insert(at, story);
        latest.insert(story, number);
    }
    for (at, story) in stories {
        replaced[at] = replaced[at].or(Some(latest[&story]).filter(|it| *it > entries[at].0));
    }
    replaced
}
