//! Keeps the table of spent tokens on the disk, and merges it with the other replicas'.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use serde::{Deserialize, Serialize};
use shelf_net::{
    host::Pool,
    roster::{Member, Roster},
    rpc::Router,
    seats::Group,
    token::{self, Period, witness::TokenId},
    wire,
};
use shelf_node::{
    Node,
    spread::{self, Arrival, Bucket, Digest, Replicas, Set, Spread},
};
use shelf_store::{RecordId, Records};
use tokio::sync::Notify;

use super::{
    SpendRefusal,
    spent::{Changes, Entry, SpentTokens},
};

/// A disk that is full or broken leaves at most about this many entries waiting in memory.
const UNSAVED_MAX: usize = 1 << 17;
/// An entry on the disk, with its length.
const ENTRY_BYTES: usize = 38;
/// Free pages, without which none can be rewritten.
const SPARE_BYTES: usize = 112 << 10;
/// Starts the records in which versions 0.4 and 0.5 kept each group's last seats.
const SEATS_RECORD: u8 = 1;

#[derive(Serialize, Deserialize)]
enum Record {
    Spent(TokenId, Entry),
}

pub(super) struct SpendRegistry {
    node: Arc<Node>,
    spread: Spread<Self>,
    spent: Mutex<SpentTokens>,
    /// Held during a write, and says whether the last one failed. Entries that arrive meanwhile
    /// share the next one.
    writing: tokio::sync::Mutex<bool>,
    has_heard: Notify,
    records: Arc<Mutex<Records>>,
    count: Gauge,
    /// Two operators can make up any number of entries. The rest of the file is for tokens that
    /// this witness is shown, so that it can always sign.
    room_for_copies: usize,
}

impl SpendRegistry {
    pub fn start(
        node: &Arc<Node>,
        mut records: Records,
        router: &mut Router,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let mut spent = SpentTokens::new(node.directory.network().grace);
        for Record::Spent(id, entry) in records.iter().filter_map(|it| wire::decode(it).ok()) {
            spent.merge(id, entry);
        }
        spent.assume_saved();
        let outdated = records.iter().filter(|it| it.starts_with(&[SEATS_RECORD]));
        Vec::from_iter(outdated.map(|it| RecordId::of(it)))
            .iter()
            .for_each(|it| records.forget(it));
        // Records this small fill twice what is sure to fit.
        let room = (2 * records.capacity_bytes()).saturating_sub(SPARE_BYTES) / ENTRY_BYTES;
        let count = Gauge::default();
        count.set(spent.len() as i64);
        let help = "Spent tokens that this server remembers";
        registry.register("witness_spent_tokens", help, count.clone());
        let this = Arc::new(Self {
            node: node.clone(),
            spread: Spread::new(node.clone()),
            spent: Mutex::new(spent),
            writing: Default::default(),
            has_heard: Notify::new(),
            records: Arc::new(Mutex::new(records)),
            count,
            room_for_copies: room * 3 / 4,
        });
        spread::start(&this, router);
        node.host.spawn(Pool::Work, this.clone().save_what_it_hears());
        let own = this.clone();
        shelf_node::late_records::watch(&this, &this.records, move |it| own.clone().recall(it));
        shelf_node::tidy_records::start(&node.host, &this.records);
        this
    }

    /// Takes in records that the disk gave only after the start.
    async fn recall(self: Arc<Self>, records: Vec<Bytes>) {
        let mut spent = self.table();
        for Record::Spent(id, entry) in records.iter().filter_map(|it| wire::decode(it).ok()) {
            spent.merge(id, entry);
        }
        self.count.set(spent.len() as i64);
        self.has_heard.notify_one();
    }

    pub fn contains(&self, id: TokenId) -> bool {
        self.spent.lock().contains(id)
    }

    /// Whether the token is known to have paid for anything but `entry`.
    pub fn contradicts(&self, id: TokenId, entry: Entry) -> bool {
        self.table().contradicts(id, entry)
    }

    /// Returns once the disk says that the token can pay for nothing but `entry`.
    pub async fn spend(&self, id: TokenId, entry: Entry) -> Result<(), SpendRefusal> {
        match self.edit(|spent| spent.spend(id, entry)) {
            Some(false) => Err(SpendRefusal::Spent),
            Some(true) if self.save().await => Ok(()),
            _ => Err(SpendRefusal::NotReady),
        }
    }

    fn table(&self) -> MutexGuard<'_, SpentTokens> {
        // Our own clock alone must not be able to make us forget a period that is in use.
        let now = self.node.host.unix_time().min(self.node.directory.signed_at());
        let mut spent = self.spent.lock();
        spent.forget_before(Period::oldest_at(now));
        spent.generation = self.node.directory.generation();
        spent
    }

    fn edit<T>(&self, edit: impl FnOnce(&mut SpentTokens) -> T) -> Option<T> {
        let mut spent = self.table();
        let outcome = (spent.unsaved() < UNSAVED_MAX).then(|| edit(&mut spent));
        self.count.set(spent.len() as i64);
        outcome
    }

    /// No call waits for this, so a disk that hangs holds up no other server.
    async fn save_what_it_hears(self: Arc<Self>) {
        loop {
            self.has_heard.notified().await;
            self.save().await;
        }
    }

    /// Says whether all entries are durable, and pushes those that were not.
    async fn save(&self) -> bool {
        let mut was_failing = self.writing.lock().await;
        let changes = self.spent.lock().take_changes();
        if changes.is_empty() {
            return true;
        }
        let records = self.records.clone();
        let job = move || (write(&mut records.lock(), &changes), changes);
        let (written, changes) = self.node.host.blocking(job).await;
        if let (Err(error), false) = (&written, *was_failing) {
            log::warn!("cannot save spent tokens, and signs none: {error}");
        }
        *was_failing = written.is_err();
        match written {
            Ok(()) => changes.added.into_iter().for_each(|it| self.spread.push(bucket(it.0), it)),
            Err(_) => self.spent.lock().put_back(changes),
        }
        !*was_failing
    }
}

impl Set for SpendRegistry {
    const KINDS: [u8; 3] = [160, 161, 162];
    const REPLICAS: Replicas = Replicas::Best(super::KEEPERS);
    const ITEMS_MAX: usize = 4096;
    const PUSH_INTERVAL: Duration = Duration::from_secs(1);
    const OWED: &str = "spent tokens wait for three other operators";
    type Item = (TokenId, Entry);

    fn spread(&self) -> &Spread<Self> {
        &self.spread
    }

    fn is_in_use(&self, roster: &Roster) -> bool {
        token::published(roster).next().is_some()
    }

    fn digest(&self, bucket: Bucket) -> Digest {
        Group::try_from(bucket).map(|it| self.table().digest(it)).unwrap_or_default()
    }

    fn items(&self, bucket: Bucket) -> Vec<(Digest, Self::Item)> {
        Group::try_from(bucket).map(|it| self.spent.lock().items(it)).unwrap_or_default()
    }

    /// Hearsay counts as kept, or a token that only one witness was shown would hold it for ever.
    async fn take_in(self: &Arc<Self>, from: Member, items: Vec<Self::Item>, how: Arrival) -> bool {
        let newest = Period::at(self.node.host.unix_time()).next();
        let merged = self.edit(|spent| {
            for item in items.into_iter().filter(|(_, entry)| entry.period <= newest) {
                let is_caught_up = self.spread.is_caught_up(bucket(item.0));
                spent.hear(from.operator, item, is_caught_up, self.room_for_copies);
            }
            spent.trim_hearsay();
        });
        self.has_heard.notify_one();
        // Only a call's handler gets this far, and that runs to its end.
        how == Arrival::HandedOver && merged.is_some() && self.save().await
    }
}

fn bucket(id: TokenId) -> Bucket {
    id.group().into()
}

fn write(records: &mut Records, changes: &Changes) -> Result<(), shelf_store::StoreError> {
    let record =
        |(id, entry): &(TokenId, Entry)| Bytes::from(wire::encode(&Record::Spent(*id, *entry)));
    changes.expired.iter().for_each(|it| records.forget(&RecordId::of(&record(it))));
    records.put(changes.added.iter().map(record).collect())?;
    changes.replaced.iter().for_each(|it| records.forget(&RecordId::of(&record(it))));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A record that cannot be read is skipped, so a change of layout would show nowhere else.
    #[test]
    fn the_records_of_version_0_4_keep_their_bytes() {
        let spent = [&[0][..], &[7; 16], &[188, 5, 1], &[8; 16]].concat();
        let Ok(Record::Spent(id, entry)) = wire::decode(&spent) else { panic!("not a token") };
        assert!(id == TokenId([7; 16]) && entry.period == Period(700));
        assert_eq!(wire::encode(&Record::Spent(id, entry)), spent);
    }
}
