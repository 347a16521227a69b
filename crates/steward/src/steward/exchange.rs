//! Each steward reads every other's journal and stance. Servers never see either.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shelf_net::{
    host::Pool,
    identity::{Contact, ServerId},
    roster::{BadUpdate, Delta, Entry, Poll, Shelf, Stance, TableName},
    rpc::{Call, Peers, Router},
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::desk::{Desk, ORDER_PATIENCE, PAGE_ENTRIES};

const PATIENCE: Duration = Duration::from_secs(10);
/// News is fetched at once. This is for a steward that has come back.
const IDLE_GAP: Duration = Duration::from_secs(2);
/// Lets many decisions share one snapshot.
const GAP_MIN: Duration = Duration::from_millis(20);
/// More snapshots than stewards cannot be rivals for long.
const SEALS_MAX: usize = 16;

/// A place in another steward's journal.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    /// The journal's numbering, in which `entries` counts.
    edition: u64,
    entries: usize,
}

/// Asks a steward for its journal from `cursor` on. It answers stewards, and those proposed.
#[derive(Default, Serialize, Deserialize)]
pub struct ReadJournal {
    /// The caller has saved all before it.
    cursor: Cursor,
    /// Whether the caller's own journal or stance has changed.
    has_news: bool,
}

impl Call for ReadJournal {
    const KIND: u8 = 140;
    type Reply = Option<Page>;
}

#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    pub amendments: usize,
    pub entries: Vec<(Shelf, Entry)>,
    pub next: Cursor,
    pub is_last: bool,
    pub stances: [Stance; 2],
}

/// Asks for what a table of height `base` lacks of a snapshot that a stance named.
#[derive(Serialize, Deserialize)]
struct FetchSnapshot {
    shelf: Shelf,
    mark: TableName,
    base: u64,
}

impl Call for FetchSnapshot {
    const KIND: u8 = 141;
    type Reply = Option<Delta>;
}

/// How things stand with another steward.
#[derive(Default)]
pub(super) struct Fellow {
    wake: Arc<Notify>,
    /// When the last reading began that ended, and whether it failed.
    read: Option<(Instant, bool)>,
    /// How much of our journal it has saved.
    has_saved: Cursor,
}

/// What we have had from one steward.
#[derive(Default)]
struct Reading {
    cursor: Cursor,
    told: u64,
    /// Its snapshots that we need not fetch again.
    fetched: BTreeSet<TableName>,
}

impl Desk {
    pub(super) fn routes(self: &Arc<Self>, router: &mut Router) {
        let desk = self.clone();
        router.route::<ReadJournal>(move |peer, ask| desk.clone().page(peer, ask));
        let desk = self.clone();
        router.route::<FetchSnapshot>(move |peer, FetchSnapshot { shelf, mark: name, base }| {
            let desk = desk.clone();
            async move {
                desk.may_read(&peer).then_some(())?;
                let _saved = desk.pen.lock().await;
                desk.book(shelf, |book| {
                    Some(book.snapshots().iter().find(|it| it.seal().mark == name)?.since(base))
                })
            }
        });
    }

    /// Reads from every other present steward, for ever.
    pub(super) async fn keep_reading(self: Arc<Self>, peers: Peers) {
        loop {
            let network = self.directory.network();
            let others = Vec::from_iter(network.stewards.iter().filter(|it| it.id != self.id));
            self.fellows.send_replace(BTreeMap::from_iter(
                others.iter().map(|it| (it.id, Fellow::default())),
            ));
            let read =
                |it: &Contact| self.clone().read_from(*it, peers.clone(), network.amendments());
            let _readers = Vec::from_iter(
                others.into_iter().map(|it| self.host.spawn_owned(Pool::Work, read(it))),
            );
            let mut generation = self.directory.generation();
            while self.directory.network().amendments() == network.amendments() {
                generation = self.directory.changed(generation).await;
            }
        }
    }

    /// Waits a little for what the stewards who answer have voted for until now.
    pub(crate) async fn refresh(&self) {
        let (now, mut fellows) = (Instant::now(), self.fellows.subscribe());
        fellows.borrow().values().for_each(|it| it.wake.notify_one());
        let is_fresh =
            |it: &Fellow| it.read.is_some_and(|(at, has_failed)| has_failed || at >= now);
        // Just after a start there are none yet.
        let others = self.directory.network().stewards.len() - 1;
        let heard = fellows.wait_for(|all| all.len() >= others && all.values().all(is_fresh));
        let _ = timeout(ORDER_PATIENCE, heard).await;
    }

    /// Whether the last reading of every other steward's journal came to its end.
    pub(super) fn has_read_everyone(&self) -> bool {
        let (all, fellows) = (self.directory.network().stewards.len(), self.fellows.borrow());
        let is_read = |it: &&Fellow| it.read.is_some_and(|(_, has_failed)| !has_failed);
        fellows.values().filter(is_read).count() + 1 >= all
    }

    /// Waits a little until a majority have saved all of our journal, and says whether they have.
    pub(super) async fn is_recorded(&self) -> bool {
        let pen = self.pen.lock().await;
        let (numbering, entries) = (pen.numbering, pen.journal.state().entries.len());
        drop(pen);
        let (majority, mut fellows) =
            (self.directory.network().majority(), self.fellows.subscribe());
        let has_all =
            |it: &&Fellow| it.has_saved.edition == numbering && it.has_saved.entries >= entries;
        let recorded = fellows.wait_for(|all| all.values().filter(has_all).count() + 1 >= majority);
        timeout(ORDER_PATIENCE, recorded).await.is_ok()
    }

    fn may_read(&self, peer: &ServerId) -> bool {
        let known = self.directory.known();
        let is_among = |stewards: &[Contact]| stewards.iter().any(|it| it.id == *peer);
        is_among(&known.network().stewards)
            || Poll::new(&known).proposals().any(|it| is_among(it.1))
    }

    async fn page(self: Arc<Self>, peer: ServerId, ask: ReadJournal) -> Option<Page> {
        self.may_read(&peer).then_some(())?;
        self.note(&peer, |fellow| {
            fellow.has_saved = ask.cursor;
            if ask.has_news || fellow.read.is_some_and(|it| it.1) {
                fellow.wake.notify_one();
            }
        });
        let pen = self.pen.lock().await;
        let all = &pen.journal.state().entries;
        let start =
            if ask.cursor.edition == pen.numbering { ask.cursor.entries.min(all.len()) } else { 0 };
        let end = all.len().min(start + PAGE_ENTRIES);
        let votes = all[start..end].iter().filter(|it| !matches!(it.1, Entry::Snapshot(_)));
        Some(Page {
            amendments: self.directory.network().amendments(),
            entries: votes.cloned().collect(),
            next: Cursor { edition: pen.numbering, entries: end },
            is_last: end == all.len(),
            stances: pen.stances.clone(),
        })
    }

    fn note(&self, id: &ServerId, edit: impl FnOnce(&mut Fellow)) {
        self.fellows.send_modify(|all| all.get_mut(id).map_or((), edit));
    }

    async fn read_from(self: Arc<Self>, steward: Contact, peers: Peers, amendments: usize) {
        let Some(signer) = self.directory.network().steward(&steward.id).map(|it| it as u8) else {
            return;
        };
        let Some(wake) = self.fellows.borrow().get(&steward.id).map(|it| it.wake.clone()) else {
            return;
        };
        let (mut reading, mut revision) = (Reading::default(), self.revision.subscribe());
        loop {
            let (began, count) = (Instant::now(), *revision.borrow_and_update());
            let ask = ReadJournal {
                cursor: reading.cursor,
                has_news: std::mem::replace(&mut reading.told, count) != count,
            };
            let page = peers.call(&steward, &ask, PATIENCE).await.ok().flatten();
            let outcome = match page.filter(|it| it.amendments == amendments) {
                Some(page) => self.take_page(signer, page, &steward, &peers, &mut reading).await,
                None => {
                    let _held = self.pen.lock().await;
                    Shelf::ALL
                        .into_iter()
                        .for_each(|shelf| self.book(shelf, |book| book.hear(signer, None)));
                    None
                }
            };
            if outcome != Some(false) {
                self.note(&steward.id, |fellow| fellow.read = Some((began, outcome.is_none())));
            }
            sleep(GAP_MIN).await;
            // Asking again tells the steward what we have saved.
            if outcome.is_none() || reading.cursor == ask.cursor {
                tokio::select! {
                    biased;
                    () = wake.notified() => {}
                    _ = revision.changed(), if outcome.is_some() => {}
                    () = sleep(IDLE_GAP) => {}
                }
            }
        }
    }

    /// Says whether the page was the last. `None` if it could not be saved.
    async fn take_page(
        &self,
        signer: u8,
        mut page: Page,
        steward: &Contact,
        peers: &Peers,
        reading: &mut Reading,
    ) -> Option<bool> {
        page.entries.truncate(PAGE_ENTRIES);
        let seals = |shelf| {
            page.stances[shelf as usize]
                .seals
                .iter()
                .take(SEALS_MAX)
                .map(move |it| (shelf, it.mark))
        };
        let names = Vec::from_iter(Shelf::ALL.into_iter().flat_map(seals));
        let mut pen = self.pen.lock().await;
        self.follow_directory(&mut pen);
        self.take(page.entries).await;
        for (shelf, stance) in Shelf::ALL.into_iter().zip(page.stances) {
            self.book(shelf, |book| book.hear(signer, Some(stance)));
        }
        self.settle(&mut pen).await.ok()?;
        drop(pen);
        reading.cursor = page.next;
        reading.fetched.retain(|name| names.iter().any(|it| it.1 == *name));
        for (shelf, name) in names {
            if !self.book(shelf, |book| book.wants(&name)) || reading.fetched.contains(&name) {
                continue;
            }
            let own =
                self.book(shelf, |book| book.snapshots().last().map(|it| it.seal().mark.height));
            // A lower one is nearly always out of date, but only the whole shows if it is a rival.
            for base in own.filter(|it| (1..name.height).contains(it)).into_iter().chain([0]) {
                let fetch = FetchSnapshot { shelf, mark: name, base };
                let Ok(Some(delta)) = peers.call(steward, &fetch, PATIENCE).await else { break };
                let mut pen = self.pen.lock().await;
                let outcome = self.book(shelf, |book| book.take(Entry::Snapshot(delta)));
                self.settle(&mut pen).await.ok()?;
                if let Err(error @ BadUpdate::Forged) = outcome {
                    log::warn!(
                        "steward {:?} sent a snapshot that we refuse, since {error}",
                        steward.id
                    );
                }
                if outcome.is_ok() || base == 0 {
                    reading.fetched.insert(name);
                    break;
                }
            }
        }
        Some(page.is_last)
    }
}
