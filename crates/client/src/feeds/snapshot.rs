//! The follows and their entries as one value, for a reader who asks to keep them (R21).

use serde::{Deserialize, Serialize};
use shelf_format::feed::{Address, Entry, Link, Notice};

use super::{
    FollowError,
    feed::{Feed, Reason},
    library::Library,
};

/// What a client knows of its feeds. It does not say which stories have arrived or were opened.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshot(Vec<Kept>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Kept {
    address: Address,
    name: Option<String>,
    notice: Option<Notice>,
    newest_read: Option<Link>,
    forked: bool,
    entries: Vec<(u64, Entry)>,
    /// Older pages that were still to be read, each with the entry that it leads to.
    unread: Vec<(Link, Option<u64>)>,
}

impl Library {
    pub(super) fn snapshot(&self) -> Snapshot {
        let keep = |feed: &Feed| Kept {
            address: feed.address.clone(),
            name: feed.name.clone(),
            notice: feed.notice.clone(),
            newest_read: feed.newest_read.clone(),
            forked: feed.forked,
            entries: feed.items.iter().map(|(place, item)| (place.0, item.entry.clone())).collect(),
            unread: Vec::from_iter(feed.unread.iter().filter_map(|it| match it.reason {
                Reason::Newest => None,
                Reason::Earlier(number) => Some((it.link.clone(), Some(number))),
                Reason::Mirrored => Some((it.link.clone(), None)),
            })),
        };
        let is_chosen =
            |feed: &&Feed| !self.is_front_page_borrowed || !self.is_front_page(&feed.address);
        Snapshot(self.feeds.values().filter(is_chosen).map(keep).collect())
    }

    pub(super) fn restore(&mut self, snapshot: Snapshot) -> Result<(), FollowError> {
        let outcome = snapshot.0.into_iter().try_for_each(|kept| {
            self.follow(&kept.address)?;
            let feed = self.feeds.get_mut(&kept.address).expect("it is followed now");
            feed.name = feed.name.take().or(kept.name);
            feed.newest_read = feed.newest_read.take().or(kept.newest_read);
            feed.forked |= kept.forked;
            kept.notice.iter().for_each(|notice| _ = feed.hear(notice, None));
            kept.entries
                .into_iter()
                .for_each(|(number, entry)| feed.add_entry(number, entry, None));
            for (link, number) in kept.unread {
                feed.want(Some(link), number.map_or(Reason::Mirrored, Reason::Earlier));
            }
            Ok(())
        });
        self.allot_memory();
        outcome
    }
}
