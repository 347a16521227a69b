//! One followed feed's entries, as a reader is shown them.

use shelf_format::{
    FileKey,
    feed::{Label, Version, versions},
};

use super::{
    Story,
    download::Download,
    feed::{Feed, Item},
};

/// One entry. Two machines that post it at once give it different further copies. So can a thief,
/// which is why those are kept apart until a closing can tell whose they are.
struct Listed<'a> {
    number: u64,
    release_time: u64,
    is_disowned: bool,
    items: Vec<&'a Item>,
}

impl Feed {
    /// The stories, newest first. With `key`, only those that list it.
    pub(super) fn stories(&self, key: Option<&FileKey>) -> Vec<Story> {
        let all = self.listed();
        let standing = Vec::from_iter((0..all.len()).filter(|at| !all[*at].is_disowned));
        let entries = standing.iter().map(|at| (all[*at].number, &all[*at].items[0].entry));
        let versions = versions(&Vec::from_iter(entries));
        let story = |(place, listed): (usize, &Listed)| {
            let Listed { number, release_time, is_disowned, ref items } = *listed;
            let item = items.iter().find(|it| it.is_ready()).unwrap_or(&items[0]);
            let mut keys = Vec::new();
            for key in items.iter().flat_map(|it| it.entry.keys.iter()) {
                keys.extend((!keys.contains(key)).then(|| key.clone()));
            }
            let version: Option<Version> =
                standing.binary_search(&place).ok().map(|at| versions[at]);
            let label =
                Label::among(number, &items[0].entry, self.versions(number).map(|it| &it.1.entry));
            key.is_none_or(|key| keys.contains(key)).then(|| Story {
                feed: self.name.clone().unwrap_or_default(),
                address: self.address.clone(),
                number,
                title: item.entry.title.clone(),
                key: item.key().clone(),
                keys,
                size: item.entry.size,
                edition: release_time,
                ready: item.is_ready(),
                arrived: match item.copies.download() {
                    _ if item.is_ready() => item.entry.size,
                    download => download.map_or(0, Download::verified_bytes),
                },
                is_coming: item.is_wanted && !item.is_ready() && !item.copies.is_failing(),
                is_failing: item.copies.is_failing(),
                is_new: items.iter().all(|it| self.is_new(it)),
                replaces: item.entry.replaces,
                replaced_by: version
                    .and_then(|it| it.replaced_by)
                    .map(|at| all[standing[at]].number),
                disowned: is_disowned,
                forked: self.is_shared(number),
                mark: label.mark.unwrap_or_else(|| item.entry.short_hash()),
                place,
                current: version.map_or(place, |it| standing[it.current]),
            })
        };
        all.iter().enumerate().rev().filter_map(story).collect()
    }

    /// By rising number.
    fn listed(&self) -> Vec<Listed<'_>> {
        let mut all = Vec::<Listed>::new();
        for (release_time, (number, _), item) in self.timeline().rev() {
            let is_disowned = self.disowns(number, item);
            let new = Listed { number, release_time, is_disowned, items: vec![item] };
            let mut numbered = all.iter_mut().rev().take_while(|it| it.number == number);
            match numbered.find(|it| it.items[0].entry.is_like(&item.entry)) {
                None => all.push(new),
                Some(old) if old.is_disowned == is_disowned => old.items.push(item),
                Some(old) if old.is_disowned => *old = new,
                Some(_) => {}
            }
        }
        all
    }
}
