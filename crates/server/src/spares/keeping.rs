//! Takes other holders' spare copies into free slots, and lets them go again.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use shelf_net::{host::Pool, identity::ServerId, placement::HOLDER_HOUSES, roster::Operator};
use tokio::time::{Instant, sleep};

use super::{
    Spares,
    calls::{Give, OFFER_MAX, Offer, Word},
    ledger::{Claim, Ledger, Room},
};
use crate::holder::{DiskState, Space};

/// One slot in this many stays empty, so that a write soon draws an empty one.
const EMPTY_ONE_IN: usize = 128;
/// An operator may fill this many times its share of the room, and a few slots more.
const SHARES: usize = 2;
const SHARE_MIN: usize = 8;
/// Copies that may wait for the disk.
const WAITING_MAX: usize = 256;
const SLOTS_PER_STEP: usize = 128;
/// A round of upkeep looks at this many claims, so a large ledger takes a few hours.
const CLAIMS_PER_ROUND: usize = 32_768;
const ROUND: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Keeping {
    pub ledger: Mutex<Ledger>,
    /// Whether the disk had spare copies at the start, once that is known.
    pub had_copies: OnceLock<bool>,
    recovered: OnceLock<()>,
    /// The claims whose blocks wait for the disk.
    waiting: Mutex<BTreeSet<Claim>>,
    /// Spare copies are written one at a time, so a saved block waits for one at most.
    disk: tokio::sync::Mutex<()>,
}

impl Spares {
    pub(super) async fn run_keeper(self: &Arc<Self>) {
        self.recover().await;
        loop {
            let room = self.room();
            let gone = self.keeping.ledger.lock().trim(self.seconds(), CLAIMS_PER_ROUND, room);
            for position in gone {
                let _disk = self.keeping.disk.lock().await;
                self.erase(position).await;
            }
            self.metrics.copies.set(self.store.spare_len() as i64);
            sleep(ROUND).await;
        }
    }

    /// The spare copies that matter least, and must be erased for this many saved blocks.
    pub fn give_way(&self, blocks: usize) -> Vec<u64> {
        let room = self.room().saturating_sub(blocks);
        self.keeping.ledger.lock().trim(self.seconds(), 0, room)
    }

    /// Reads the label of every free slot, in half of the disk's time.
    async fn recover(&self) {
        for first in (0..self.store.slots()).step_by(SLOTS_PER_STEP) {
            while self.on_disk(|store| store.probe()).await.is_err() {
                sleep(ROUND).await;
            }
            let (slots, began) =
                (first..self.store.slots().min(first + SLOTS_PER_STEP), Instant::now());
            let found: Vec<_> = self
                .on_disk(|store| slots.filter_map(|it| store.recover_spare(it as u32)).collect())
                .await;
            for position in found {
                self.keeping.had_copies.get_or_init(|| true);
                self.keeping.ledger.lock().adopt(self.seconds(), position);
            }
            self.metrics.copies.set(self.store.spare_len() as i64);
            sleep(began.elapsed().min(ROUND)).await;
        }
        self.keeping.had_copies.get_or_init(|| false);
        self.keeping.recovered.get_or_init(|| ());
    }

    pub(super) fn consider(
        &self,
        peer: &ServerId,
        &Offer { terms, ref positions }: &Offer,
    ) -> Vec<Word> {
        let Some((giver, room)) = self.room_for(peer, terms.is_wanted) else { return Vec::new() };
        let (now, mut ledger) = (self.seconds(), self.keeping.ledger.lock());
        let lacking =
            if ledger.admits(now, giver, terms, room) { Word::Send } else { Word::NoRoom };
        let is_here = |it: Claim| {
            self.keeping.waiting.lock().contains(&it) || self.store.has_spare(it.position)
        };
        let claims =
            positions.iter().map(|&position| Claim { position, giver, ticket: terms.ticket });
        let word = |claim| match ledger.renew(now, claim, terms) {
            true if is_here(claim) => Word::Renewed,
            true => Word::Send,
            false => lacking,
        };
        claims.take(OFFER_MAX).map(word).collect()
    }

    /// It answers before it writes, or its speed would show that it had the block already.
    pub(super) fn keep(self: &Arc<Self>, peer: &ServerId, Give { terms, block }: Give) -> bool {
        let Some((giver, room)) = self.room_for(peer, terms.is_wanted) else { return false };
        if self.keeping.waiting.lock().len() >= WAITING_MAX {
            return false;
        }
        let Ok(block) = block.check() else { return false };
        let claim = Claim { position: block.address.position(), giver, ticket: terms.ticket };
        let taken = self.keeping.ledger.lock().take(self.seconds(), claim, terms, room);
        let (Some(gone), spares) = (taken, self.clone()) else { return false };
        if !self.keeping.waiting.lock().insert(claim) && gone.is_none() {
            return true;
        }
        self.node.host.spawn(Pool::Work, async move {
            let _disk = spares.keeping.disk.lock().await;
            if let Some(position) = gone {
                spares.erase(position).await;
            }
            // If it fails, the giver is asked for the block again at its next offer.
            let _ = spares.on_disk(|store| store.put_spare(&block.unstamped())).await;
            spares.erase(claim.position).await;
            spares.keeping.waiting.lock().remove(&claim);
            spares.metrics.copies.set(spares.store.spare_len() as i64);
        });
        true
    }

    /// Erases a copy, unless somebody claims it.
    async fn erase(&self, position: u64) {
        if self.keeping.ledger.lock().giver(position).is_none() {
            self.on_disk(move |store| store.remove_spare(position)).await;
        }
    }

    fn room_for(&self, peer: &ServerId, is_wanted: bool) -> Option<(Operator, Room)> {
        let giver = self.node.directory.current().admitted(peer)?.operator;
        // Until the disk has been read through, a write may land on a copy that is not listed yet.
        let is_open = (is_wanted || self.keeping.recovered.get().is_some())
            && self.holder.room(Space::Reserve) > 0
            && self.holder.disk_state() == DiskState::Good;
        Some((
            giver,
            Room { all: if is_open { self.room() } else { 0 }, giver: self.share_of(giver) },
        ))
    }

    /// How many claims `operator` may have here.
    pub(super) fn share_of(&self, operator: Operator) -> usize {
        let (roster, mut own, mut all) = (self.node.directory.current(), 0, 1);
        for holder in HOLDER_HOUSES.iter().flat_map(|house| roster.admitted_in(*house)) {
            let points = usize::from(roster.ring().tenth().points_of(holder));
            all += points;
            own += points * usize::from(holder.operator == operator);
        }
        SHARE_MIN + SHARES * self.room() * own / all
    }

    fn room(&self) -> usize {
        let room = self.store.room().saturating_sub(self.store.slots() / EMPTY_ONE_IN);
        if self.is_holder() { room } else { 0 }
    }

    fn seconds(&self) -> u32 {
        self.started.elapsed().as_secs() as u32
    }
}
