//! Keeps the table of spent tokens on the disk, and offers it to the other seats.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use serde::{Deserialize, Serialize};
use shelf_net::{
    roster::{Operator, Roster},
    seats::Group,
    token::{
        Period,
        witness::{TokenId, WITNESSES},
    },
    wire,
};
use shelf_store::{RecordId, Records, StoreError};

use super::{
    SpendRefusal,
    spent::{Changes, Entry, SpentTokens},
};
use crate::{
    Node,
    seats::{History, Summary, Table},
};

/// A disk that is full or broken leaves at most about this many entries waiting in memory.
const UNSAVED_MAX: usize = 1 << 17;
/// An entry on the disk, with its length.
const ENTRY_BYTES: usize = 38;
/// An old and a new history of every group, at their longest.
const HISTORIES_BYTES: usize = 112 << 10;
/// They leave most of a page for the records of pages that are nearly empty.
const FEW_HISTORIES: usize = 16;

#[derive(Serialize, Deserialize)]
enum Record {
    Spent(TokenId, Entry),
    Seats(History),
}

pub(super) struct SpendRegistry {
    node: Arc<Node>,
    spent: Mutex<SpentTokens>,
    /// Held during a write. Entries that arrive meanwhile share the next one.
    writing: tokio::sync::Mutex<()>,
    disk: Arc<Mutex<Disk>>,
    count: Gauge,
    /// Two operators can make up any number of entries. The rest of the file is for tokens that
    /// this witness is shown, so that it can always sign.
    room_for_copies: usize,
}

struct Disk {
    records: Records,
    /// The record of each group's newest history.
    histories: BTreeMap<Group, RecordId>,
    is_failing: bool,
}

impl SpendRegistry {
    pub fn open(
        node: Arc<Node>,
        records: Records,
        registry: &mut Registry,
    ) -> (Arc<Self>, Vec<History>) {
        let (mut spent, mut histories) = (SpentTokens::default(), Vec::new());
        for record in records.iter().filter_map(|bytes| wire::decode(bytes).ok()) {
            match record {
                Record::Spent(id, entry) => spent.merge(id, entry),
                Record::Seats(history) => histories.push(history),
            }
        }
        spent.assume_saved();
        histories.sort_by_key(History::revision);
        // Records this small fill twice what is sure to fit.
        let room = (2 * records.capacity_bytes()).saturating_sub(HISTORIES_BYTES) / ENTRY_BYTES;
        let room_for_copies = room * 3 / 4;
        let mut disk = Disk { records, histories: BTreeMap::new(), is_failing: false };
        histories.iter().for_each(|history| disk.note_newest(history));
        let count = Gauge::default();
        count.set(spent.len() as i64);
        let help = "Spent tokens that this server remembers";
        registry.register("witness_spent_tokens", help, count.clone());
        let (spent, disk) = (Mutex::new(spent), Arc::new(Mutex::new(disk)));
        let writing = Default::default();
        (Arc::new(Self { node, spent, writing, disk, count, room_for_copies }), histories)
    }

    pub fn contains(&self, id: TokenId) -> bool {
        self.spent.lock().contains(id)
    }

    /// Whether the token is known to have paid for anything but `entry`.
    pub fn contradicts(&self, id: TokenId, entry: Entry) -> bool {
        self.spent.lock().contradicts(id, entry)
    }

    /// Returns once the disk says that the token has paid for `entry` and nothing else.
    pub async fn spend(&self, id: TokenId, entry: Entry) -> Result<(), SpendRefusal> {
        match self.edit(|spent| spent.spend(id, entry)) {
            Some(false) => Err(SpendRefusal::Spent),
            Some(true) if self.save(Vec::new()).await => Ok(()),
            _ => Err(SpendRefusal::NotReady),
        }
    }

    /// Adds another witness's entries, and says whether they are on the disk.
    pub async fn take_in(&self, from: Operator, mut entries: Vec<(TokenId, Entry)>) -> bool {
        let newest = Period::at(self.node.host.unix_time()).next();
        entries.retain(|(_, entry)| entry.period <= newest);
        let merged = self.edit(|spent| spent.hear(from, entries, self.room_for_copies));
        self.save(Vec::new()).await && merged.is_some()
    }

    fn edit<T>(&self, edit: impl FnOnce(&mut SpentTokens) -> T) -> Option<T> {
        // Our own clock alone must not be able to make us forget a period that is in use.
        let now = self.node.host.unix_time().min(self.node.directory.signed_at());
        let mut spent = self.spent.lock();
        spent.forget_before(Period::oldest_at(now));
        let outcome = (spent.unsaved() < UNSAVED_MAX).then(|| edit(&mut spent));
        self.count.set(spent.len() as i64);
        outcome
    }
}

impl Table for SpendRegistry {
    const KINDS: [u8; 2] = [46, 47];
    const SEATS: usize = WITNESSES;
    type Entry = (TokenId, Entry);

    fn is_in_use(&self, roster: &Roster) -> bool {
        roster.issuers().iter().any(|(_, keys)| !keys.is_empty())
    }

    fn summary(&self, group: Group) -> Summary {
        self.spent.lock().summary(group)
    }

    fn page(&self, group: Group, after: Option<&Self::Entry>) -> Vec<Self::Entry> {
        self.spent.lock().page(group, after.map(|(id, _)| *id))
    }

    async fn merge(&self, from: Operator, group: Group, mut entries: Vec<Self::Entry>) -> bool {
        entries.retain(|(id, _)| id.group() == group);
        self.take_in(from, entries).await
    }

    async fn save(&self, histories: Vec<History>) -> bool {
        let _writing = self.writing.lock().await;
        let changes = self.spent.lock().take_changes();
        if changes.is_empty() && histories.is_empty() {
            return true;
        }
        let disk = self.disk.clone();
        let write = move || (disk.lock().write(&changes, &histories), changes);
        let (is_saved, changes) = self.node.host.blocking(write).await;
        if !is_saved {
            self.spent.lock().put_back(changes);
        }
        is_saved
    }
}

impl Disk {
    fn write(&mut self, changes: &Changes, histories: &[History]) -> bool {
        let record = |(id, entry): &(TokenId, Entry)| Record::Spent(*id, *entry).encode();
        changes.expired.iter().for_each(|it| self.records.forget(&RecordId::of(&record(it))));
        // Entries go first, since a history says that they are all there.
        let written = self.records.put(changes.added.iter().map(record).collect()).and_then(|()| {
            changes.replaced.iter().for_each(|it| self.records.forget(&RecordId::of(&record(it))));
            match self.put_histories(histories) {
                // The last ones were written first. Each few make room for the next.
                Err(StoreError::Full) => {
                    histories.rchunks(FEW_HISTORIES).try_for_each(|it| self.put_histories(it))
                }
                outcome => outcome,
            }
        });
        let was_failing = std::mem::replace(&mut self.is_failing, written.is_err());
        if let (Err(error), false) = (&written, was_failing) {
            log::warn!("cannot save spent tokens, and signs none: {error}");
        }
        written.is_ok()
    }

    fn put_histories(&mut self, histories: &[History]) -> Result<(), StoreError> {
        self.records
            .put(histories.iter().map(|it| Record::Seats(it.clone()).encode()).collect())?;
        histories.iter().for_each(|history| self.note_newest(history));
        Ok(())
    }

    fn note_newest(&mut self, history: &History) {
        let id = RecordId::of(&Record::Seats(history.clone()).encode());
        let outdated = self.histories.insert(history.group(), id).filter(|old| *old != id);
        outdated.iter().for_each(|old| self.records.forget(old));
    }
}

impl Record {
    fn encode(&self) -> Bytes {
        wire::encode(self).into()
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use shelf_net::identity::Identity;
    use shelf_store::StoreKey;

    use super::*;

    struct Memory(Mutex<Vec<u8>>);

    impl shelf_store::Disk for Memory {
        fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
            bytes.copy_from_slice(&self.0.lock()[offset as usize..][..bytes.len()]);
            Ok(())
        }

        fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
            self.0.lock()[offset as usize..][..bytes.len()].copy_from_slice(bytes);
            Ok(())
        }

        fn sync(&self) -> io::Result<()> {
            Ok(())
        }

        fn len(&self) -> u64 {
            self.0.lock().len() as u64
        }
    }

    /// Each of `changes` leaves one in `share` of the histories before it on every page. Says whether
    /// the smallest file takes them all, and then new histories of every group.
    fn takes_changes(changes: u64, share: u64) -> bool {
        let file = Arc::new(Memory(Mutex::new(vec![0; 192 << 10])));
        let key = StoreKey::derive(&Identity::from_seed([1; 32]));
        let open = || Records::open(file.clone(), &key, [2; 32]).unwrap();
        let mut disk = Disk { records: open(), histories: BTreeMap::new(), is_failing: false };
        let histories = |revision: u64| {
            let changed =
                (0..).zip(Group::all()).filter(|(at, _)| at % share >= revision % changes);
            let encode = |(_, group)| wire::encode(&(group, revision, vec![[7u8; 4]; WITNESSES]));
            Vec::from_iter(changed.map(|it| wire::decode::<History>(&encode(it)).unwrap()))
        };
        // A witness tries again in each round.
        let mut takes =
            |revision| (0..5).any(|_| disk.write(&Changes::default(), &histories(revision)));
        (0..=changes).all(&mut takes) && {
            let stored = Vec::from_iter(open().iter().cloned());
            histories(changes).into_iter().all(|it| stored.contains(&Record::Seats(it).encode()))
        }
    }

    #[test]
    fn a_small_file_takes_new_histories_after_many_changes_of_seats() {
        assert!(takes_changes(4, 6));
    }

    #[test]
    fn it_does_so_after_yet_more_changes() {
        assert!(takes_changes(6, 8), "the new histories take every free page, and empty none");
    }

    /// A record that cannot be read is skipped, so a change of layout would show nowhere else.
    #[test]
    fn the_records_of_version_0_4_keep_their_bytes() {
        let spent = [&[0][..], &[7; 16], &[188, 5, 1], &[8; 16]].concat();
        let Ok(Record::Spent(id, entry)) = wire::decode(&spent) else { panic!("not a token") };
        assert!(id == TokenId([7; 16]) && entry.period == Period(700));
        assert_eq!(Record::Spent(id, entry).encode(), spent);

        let seats = [1, 5, 9, 1, 1, 2, 3, 4];
        let Ok(Record::Seats(history)) = wire::decode(&seats) else { panic!("not a history") };
        assert_eq!((history.group(), history.revision()), (Group::try_from(5).unwrap(), 9));
        assert_eq!(Record::Seats(history).encode(), seats[..]);
    }
}
