//! Takes other holders' spare copies into free slots, and lets them go again.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shelf_net::{host::Pool, identity::ServerId, rpc::Busy};
use shelf_store::SpareCopy;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use super::{
    Due, Spares,
    calls::{Give, Offer, Urgency, Word},
    ledger::{Claim, Ledger, Room, Weakest},
    restoring::RESTORES_AT_ONCE,
    timetable::{ROUND, ROUNDS_KEPT, ROUNDS_NEEDED},
};
use crate::holder::{DiskState, REPAIR_RESERVE_PERCENT, Space};

/// One slot in this many stays empty, so that a write soon draws an empty one.
const EMPTY_ONE_IN: usize = 128;
/// What an operator may give in a round beyond its share, since its draws fall unevenly.
const CLAIMS_BEYOND_SHARE: usize = 2;
/// Copies that may wait for the disk.
const WAITING_MAX: usize = 256;
const SLOTS_PER_STEP: usize = 128;
const UPKEEP_EVERY: Duration = Duration::from_secs(60);
/// The most copies that one upkeep ends, so that it holds the ledger only briefly.
const ENDED_MAX: usize = 8192;
/// How long copies of version 0.7 outlast this holder's own first rounds, for slower givers' sake.
const UNDATED_KEPT_FOR: Duration = Duration::from_secs(3 * 24 * 3600);

pub struct Keeping {
    pub ledger: Mutex<Ledger>,
    /// Whether the disk had spare copies at the start, once it has been read through.
    pub had_copies: OnceLock<bool>,
    waiting: Arc<Semaphore>,
    /// Spare copies are written one at a time, so a saved block waits for one at most.
    disk: tokio::sync::Mutex<()>,
}

impl Keeping {
    pub fn new() -> Self {
        Self {
            ledger: Mutex::default(),
            had_copies: OnceLock::new(),
            waiting: Arc::new(Semaphore::new(WAITING_MAX)),
            disk: Default::default(),
        }
    }
}

impl Spares {
    pub(super) async fn run_keeper(self: &Arc<Self>) {
        let mut last = self.started;
        self.recover().await;
        loop {
            if self.are_in_use() && self.check_date().await {
                self.bookmark.lock().follow(self.date(), last.elapsed());
                last = Instant::now();
                let ended = stream::iter(self.ended_claims());
                ended.for_each_concurrent(RESTORES_AT_ONCE, |it| self.end(it)).await;
            }
            let room = self.room();
            let crowded_out = self.keeping.ledger.lock().trim(room);
            for copy in crowded_out {
                self.erase_in_turn(copy.position).await;
            }
            self.metrics.copies.set(self.store.spare_len() as i64);
            sleep(UPKEEP_EVERY).await;
        }
    }

    /// The spare copies that matter least, and must be erased for this many saved blocks.
    pub async fn give_way(&self, blocks: usize, is_urgent: bool) -> Vec<SpareCopy> {
        let room = self.room();
        let left = Room { claims: room.claims.saturating_sub(blocks), ..room };
        let gone = self.keeping.ledger.lock().trim(left);
        // Missing copies must not wait for this, and a large loss brings a fresh round anyway.
        if !is_urgent {
            self.save_needed(&gone).await;
        }
        gone
    }

    /// Reads the label of every free slot, in half of the disk's time.
    async fn recover(&self) {
        let mut had_copies = false;
        for first in (0..self.store.slots()).step_by(SLOTS_PER_STEP) {
            while self.on_disk(|store| store.probe()).await.is_err() {
                sleep(UPKEEP_EVERY).await;
            }
            let slots = first..self.store.slots().min(first + SLOTS_PER_STEP);
            let began = Instant::now();
            let found: Vec<_> = self
                .on_disk(|store| slots.filter_map(|it| store.recover_spare(it as u32)).collect())
                .await;
            had_copies |= !found.is_empty();
            for copy in found {
                self.keeping.ledger.lock().adopt(copy.position, copy.round);
                self.restoring.note_found(copy.position);
                self.note_if_double(copy.position);
            }
            self.metrics.copies.set(self.store.spare_len() as i64);
            sleep(began.elapsed().min(UPKEEP_EVERY)).await;
        }
        self.keeping.had_copies.get_or_init(|| had_copies);
    }

    /// Some of the claims that have run out, but none on a copy that may be its block's last.
    fn ended_claims(&self) -> Vec<Weakest> {
        let (room, is_catching_up, today) = (self.room(), self.is_behind(), self.date());
        let mut bookmark = self.bookmark.lock();
        let date = bookmark.steady_date.min(today);
        if room.is_overfull {
            // Once there is room, the timetable takes this long to give each block two copies.
            bookmark.undated_until = date + ROUNDS_NEEDED * ROUND;
        } else if is_catching_up || bookmark.undated_until.is_zero() {
            bookmark.undated_until = bookmark.undated_until.max(date + UNDATED_KEPT_FOR);
        }
        let are_undated_replaced = date > bookmark.undated_until;
        drop(bookmark);

        let ledger = self.keeping.ledger.lock();
        let ended = ledger.ended(Due::at(date).rounds_earlier(ROUNDS_KEPT), are_undated_replaced);
        ended.filter(|it| !self.restoring.is_owed(it.position())).take(ENDED_MAX).collect()
    }

    /// Ends a claim that has run out, if its block is known to have a saved copy.
    async fn end(self: &Arc<Self>, claim: Weakest) {
        let position = claim.position();
        let may_end = match self.on_disk(move |store| store.get_spare(position)).await {
            Some(block) => self.may_let_go(block).await,
            None => !self.store.has_spare(position),
        };
        if may_end {
            self.keeping.ledger.lock().remove(claim);
            self.erase_in_turn(position).await;
        } else {
            self.restoring.doubt(position);
        }
    }

    /// Erases a copy, whoever claims it.
    pub(super) async fn discard(&self, position: u64) {
        self.keeping.ledger.lock().forget(position);
        self.erase_in_turn(position).await;
    }

    pub(super) fn consider(&self, peer: &ServerId, offer: &Offer) -> Result<Word, Busy> {
        let applicant = self.applicant(peer, offer.due)?;
        Ok(applicant.word(&self.keeping.ledger.lock(), offer.urgency))
    }

    /// It answers before it writes, or its speed would show that it had the block already.
    pub(super) fn keep(self: &Arc<Self>, peer: &ServerId, give: Give) -> Result<bool, Busy> {
        let Give { round, urgency, block } = give;
        let position = block.address.position();
        let applicant = self.applicant(peer, Due { round, position })?;
        let turn = self.keeping.waiting.clone().try_acquire_owned().map_err(|_| Busy)?;
        let Ok(block) = block.check() else { return Ok(false) };
        let mut ledger = self.keeping.ledger.lock();
        if applicant.word(&ledger, urgency) != Word::Send {
            return Ok(false);
        }
        let gone = ledger.take(applicant.claim, urgency, applicant.room);
        drop(ledger);

        let spares = self.clone();
        self.node.host.spawn(Pool::Work, async move {
            let _turn = turn;
            let disk = spares.keeping.disk.lock().await;
            let mut pushed_out = None;
            if let Some(position) = gone {
                pushed_out = spares.on_disk(move |store| store.get_spare(position)).await;
                spares.erase(position).await;
            }
            let newest = spares.keeping.ledger.lock().newest(position);
            if let Some(Claim { due, .. }) = newest {
                // If it fails, the block is a copy short, as if this keeper had gone.
                let block = block.unstamped();
                let _ = spares.on_disk(move |store| store.put_spare(&block, Some(due.round))).await;
            }
            // A saved block may have taken its room meanwhile.
            spares.erase(position).await;
            spares.note_if_double(position);
            spares.metrics.copies.set(spares.store.spare_len() as i64);
            drop(disk);
            // In a full fleet, copies end in this way and not by their date.
            if let Some(block) = pushed_out {
                spares.may_let_go(block).await;
            }
        });
        Ok(true)
    }

    async fn erase_in_turn(&self, position: u64) {
        let _disk = self.keeping.disk.lock().await;
        self.erase(position).await;
    }

    /// Erases a copy, unless somebody claims it.
    async fn erase(&self, position: u64) {
        if self.keeping.ledger.lock().giver(position).is_none() {
            self.on_disk(move |store| store.remove_spare(position)).await;
        }
    }

    fn applicant(&self, peer: &ServerId, due: Due) -> Result<Applicant, Busy> {
        // Until the disk has been read through, a write may land on a copy that is not listed yet.
        self.keeping.had_copies.get().ok_or(Busy)?;
        let roster = self.node.directory.current();
        let giver = roster.admitted(peer).ok_or(Busy)?.operator;
        let room = self.room();
        let ended = Due::at(self.date()).rounds_earlier(ROUNDS_KEPT);
        // Its giver may have seen a loss that this server has not.
        let latest = room.target.rounds_later(1);
        let is_open = (ended..latest).contains(&due)
            && self.holder.room(Space::Reserve) > 0
            && self.holder.disk_state() == DiskState::Good;
        // A round has a copy for every third saved one. So this is enough even in a fleet that is
        // full to its repair reserve.
        let saved_max = self.store.slots() * (100 - REPAIR_RESERVE_PERCENT) / 100;
        // No label names its giver, so the copies from before the start count against all alike.
        let recovered = self.keeping.ledger.lock().count(Claim { due, giver: Claim::UNKNOWN });
        let unclaimed = (saved_max / ROUNDS_KEPT as usize).saturating_sub(recovered);
        let share = self.shares.of(&roster, giver, unclaimed);
        let allowance = if is_open { share + CLAIMS_BEYOND_SHARE } else { 0 };
        Ok(Applicant { claim: Claim { due, giver }, allowance, room })
    }

    pub(super) fn room(&self) -> Room {
        let free = self.store.room().saturating_sub(self.store.slots() / EMPTY_ONE_IN);
        Room {
            claims: if self.is_holder() { free } else { 0 },
            target: self.bookmark.lock().target(self.date()),
            is_overfull: 2 * free < self.store.len(),
        }
    }
}

/// A copy that asks for a place.
struct Applicant {
    claim: Claim,
    /// How many claims its giver may have in its round.
    allowance: usize,
    room: Room,
}

impl Applicant {
    fn word(&self, ledger: &Ledger, urgency: Urgency) -> Word {
        if ledger.count(self.claim) >= self.allowance {
            return Word::NoRoom;
        }
        ledger.word(self.claim.due, urgency, self.room)
    }
}
