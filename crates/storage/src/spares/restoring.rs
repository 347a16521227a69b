//! Makes a spare copy a saved one when its block has no other (R12). Repair then treats it as any
//! last copy that is out of place.
//!
//! The roster shows most such *orphans*. It shows no holder that was wiped, so a keeper also asks
//! for each block before it lets its copy go.

use std::{collections::BTreeMap, future::ready, mem, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shelf_format::{BlockAddress, CheckedBlock};
use shelf_net::roster::Roster;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout_at},
};

use super::{
    Spares, ask_public_holders,
    showing::{Account, NEW_KEEPERS},
};
use crate::{
    holder::calls::Held,
    known::{Inquiry, Reach},
    orphans::Loss,
};

const POSITIONS_PER_STEP: usize = 4096;
pub(super) const RESTORES_AT_ONCE: usize = 32;
const PAUSE_MAX: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Restoring {
    /// The copies that may be their blocks' last. The disk bounds them.
    owed: Mutex<BTreeMap<u64, Step>>,
    has_more: Notify,
    /// The copies that have been found on the disk since the last look.
    found: Mutex<Vec<u64>>,
    /// The roster of the last look, once that has taken in every copy that was on the disk at the start.
    looked_at: Mutex<Option<Arc<Roster>>>,
}

/// What is next for a copy that may be its block's last.
#[derive(Clone, Copy)]
enum Step {
    /// Pass it on, and then ask whether it is needed.
    PassOn,
    /// It has been passed on, so ask.
    Ask,
    /// Ask at once. That shows its keeper, so the copy goes if its block has others.
    LetGo,
}

impl Restoring {
    pub fn note_found(&self, position: u64) {
        self.found.lock().push(position);
    }

    /// Keeps a copy that has ended until its block is known to have others.
    pub fn doubt(&self, position: u64) {
        self.owed.lock().entry(position).or_insert(Step::LetGo);
    }

    pub fn is_owed(&self, position: u64) -> bool {
        self.owed.lock().contains_key(&position)
    }
}

impl Spares {
    /// How many copies may be their blocks' last. `None` if it has yet to look, after its start or
    /// after holders have left.
    pub(super) fn orphans_owed(&self) -> Option<usize> {
        let looked_at = self.restoring.looked_at.lock().clone();
        let is_known = match looked_at {
            None => self.keeping.had_copies.get() == Some(&false),
            Some(_) if self.store.spare_len() == 0 => true,
            Some(last) => {
                let now = self.node.directory.current();
                !Loss { admitted: last.clone(), before: Some(last), now }.is_any()
            }
        };
        is_known.then(|| self.restoring.owed.lock().len())
    }

    /// Looks at each copy when it is found on the disk, and at all after holders have left.
    /// `first` is the roster that the server started with.
    pub(super) async fn find_orphans(&self, first: Arc<Roster>) {
        let (directory, restoring) = (&self.node.directory, &self.restoring);
        let mut before: Option<Arc<Roster>> = None;
        let earlier = self.earlier_roster.at_start();
        loop {
            // Most such blocks are decoded meanwhile.
            sleep(self.grace()).await;
            let (generation, now) = (directory.generation(), directory.current());
            let is_read = self.keeping.had_copies.get().is_some();
            let found = mem::take(&mut *restoring.found.lock());
            let last = before.clone().unwrap_or_else(|| first.clone());
            // A holder may have been revoked before the start, or have joined since and left again.
            let since = (!Arc::ptr_eq(&last, &first)).then_some(&last);
            for admitted in
                earlier.iter().chain([&first]).chain(since).filter(|_| !found.is_empty())
            {
                let loss = Loss { admitted: admitted.clone(), before: None, now: now.clone() };
                self.look_at(&Arc::new(loss), found.clone()).await;
            }
            let loss = Arc::new(Loss { admitted: last, before, now: now.clone() });
            let mut from = loss.is_any().then_some(0);
            while let Some(start) = from {
                let positions = self.store.spare_positions(start.., POSITIONS_PER_STEP);
                from = positions.last().and_then(|it| it.checked_add(1));
                self.look_at(&loss, positions).await;
            }
            *restoring.looked_at.lock() = is_read.then(|| now.clone());
            restoring.has_more.notify_one();
            before = Some(now);
            if is_read {
                directory.changed(generation).await;
            }
        }
    }

    async fn look_at(&self, loss: &Arc<Loss>, positions: Vec<u64>) {
        if !loss.is_any() {
            return;
        }
        let loss = loss.clone();
        let orphans = self.node.host.blocking(move || loss.orphans(positions)).await;
        let mut owed = self.restoring.owed.lock();
        for position in orphans {
            owed.entry(position).or_insert(Step::PassOn);
        }
    }

    /// Works off what is owed. Whatever fails is tried again, ever less often.
    pub(super) async fn restore_orphans(self: &Arc<Self>) {
        let (owed, mut pause) = (&self.restoring.owed, self.grace());
        let mut retry_at = Instant::now() + pause;
        loop {
            let _ = timeout_at(retry_at, self.restoring.has_more.notified()).await;
            let mut copies = Vec::from_iter(owed.lock().clone());
            if copies.is_empty() || Instant::now() >= retry_at {
                pause = if copies.is_empty() { self.grace() } else { PAUSE_MAX.min(2 * pause) };
                retry_at = Instant::now() + pause;
            } else {
                copies.retain(|(_, step)| matches!(step, Step::PassOn));
            }
            let advance = async |(position, step)| match self.advance(position, step).await {
                Some(next) => _ = owed.lock().insert(position, next),
                None => _ = owed.lock().remove(&position),
            };
            stream::iter(copies).for_each_concurrent(RESTORES_AT_ONCE, advance).await;
            self.forget_revocations().await;
        }
    }

    /// Returns what is left to do for the copy at `position`.
    async fn advance(self: &Arc<Self>, position: u64, step: Step) -> Option<Step> {
        let giver = self.keeping.ledger.lock().giver(position)?;
        if self.store.contains_at(position) {
            return None;
        }
        if matches!(step, Step::PassOn) {
            if !self.grant_favour(Account::Of(giver)) {
                return Some(Step::LetGo);
            }
            self.pace(NEW_KEEPERS).await;
        }
        let Some(block) = self.on_disk(move |store| store.get_spare(position)).await else {
            return self.store.has_spare(position).then_some(step);
        };
        match step {
            // Even the question shows the keeper.
            Step::PassOn => self.pass_on(&block).await,
            Step::Ask => {}
            Step::LetGo if self.may_let_go(block.clone()).await => {
                self.discard(position).await;
                return None;
            }
            Step::LetGo => return Some(step),
        }
        let is_safe = self.two_have(block.address, Reach::Rightful).await || self.save(block).await;
        (!is_safe).then_some(Step::Ask)
    }

    /// Whether the block has a saved copy, if need be because this keeper has just made one.
    ///
    /// Call it for every claim that ends, even if another keeps the copy. Otherwise a holder could
    /// give the block to all, and know its keepers by their silence (C5).
    pub(super) async fn may_let_go(self: &Arc<Self>, block: CheckedBlock) -> bool {
        let address = block.address;
        if self.store.contains(&address) && !self.holder.is_unsaved(address.position())
            || self.two_have(address, Reach::Rightful).await
            || ask_public_holders(self.node.clone(), address).await.is_some()
            || self.two_have(address, Reach::Candidates).await
        {
            return true;
        }
        // A keeper that is cut off would find every block gone.
        if !self.do_most_keepers_answer().await || !self.grant_favour(Account::Ended) {
            return false;
        }
        self.pass_on(&block).await;
        self.save(block).await
    }

    /// One holder's word may be a spy's.
    async fn two_have(&self, address: BlockAddress, reach: Reach) -> bool {
        let peers = self.node.peers.background();
        let inquiry = Inquiry { node: &self.node, peers: &peers, least: Held::Saved };
        let claims = inquiry.claims(vec![address], reach).await;
        claims.filter(|(_, held)| ready(!held.is_empty())).take(2).count().await == 2
    }

    async fn save(&self, block: CheckedBlock) -> bool {
        let is_saved = self.holder.keep_last_copy(block).await.is_ok();
        self.metrics.restored.inc_by(is_saved.into());
        is_saved
    }
}
