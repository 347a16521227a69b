//! Turns what happens (to the roster, to peers' disks and to our own) into prompt rounds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::Rng;
use shelf_net::{
    identity::{Contact, ServerId},
    placement,
    roster::{Member, Roster},
};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{
    Repair,
    calls::{LIST_MAX, Nudge, Possession, Refill, Room},
    siblings::REACH,
    survey::each,
};
use crate::holder::Notice;

/// Lets a write finish at the other holders, before a parked copy looks for its rightful one.
pub const PARKED_DELAY: Duration = Duration::from_secs(3);
/// How long co-holders get to offer a block that rotted here.
const OFFER_WAIT: Duration = Duration::from_secs(3);
/// The least time between two rounds that peers' refills cause.
const REFILL_GAP: Duration = Duration::from_millis(500);
const REFILL_TRIES: u32 = 5;
/// A fleet spreads its answer to a roster change over this long for each server past the first 100.
const SPREAD_PER_SERVER: Duration = Duration::from_millis(30);
const UNSPREAD_SERVERS: usize = 100;
const SPREAD_MAX: Duration = Duration::from_secs(30);

impl Repair {
    pub(super) async fn follow_roster(self: Arc<Self>) {
        let directory = &self.node.directory;
        let (mut seen, mut old) = (directory.generation(), directory.current());
        loop {
            directory.changed(seen).await;
            self.await_turn(&old).await;
            seen = directory.generation();
            let new = directory.current();
            let before = std::mem::replace(&mut old, new.clone());
            if before.ring() != new.ring() && !self.store.is_empty() {
                self.blocking(move |repair| repair.note_change(&before, &new)).await;
                self.roster_changed.notify_one();
            }
        }
    }

    /// Every server hears of a raid within a second. Waiting a random time spreads their work, and
    /// lets each take a raid's many changes as one. A change of its own standing does not wait.
    async fn await_turn(&self, old: &Roster) {
        let (directory, me) = (&self.node.directory, &self.node.id);
        let servers = old.len().saturating_sub(UNSPREAD_SERVERS) as u32;
        if servers == 0 {
            return;
        }
        let spread = (SPREAD_PER_SERVER * servers).min(SPREAD_MAX);
        let own_change = async {
            let mut seen = directory.generation();
            while directory.current().member(me) == old.member(me) {
                seen = directory.changed(seen).await;
            }
        };
        let _ = timeout(spread.mul_f64(self.node.host.rng().random()), own_change).await;
    }

    fn note_change(&self, old: &Roster, new: &Roster) {
        for member in old.members().filter(|it| new.member(&it.id()) != Some(it)) {
            self.note_loss(old, member);
        }
        for member in new.members().filter(|it| old.member(&it.id()) != Some(it)) {
            if member.id() == self.node.id {
                self.schedule([0..=u64::MAX], Duration::ZERO);
            } else {
                self.schedule(placement::segments_of(new.ring(), &member.id()), Duration::ZERO);
            }
        }
    }

    fn note_loss(&self, roster: &Roster, member: &Member) {
        self.schedule(placement::segments_of(roster.ring(), &member.id()), Duration::ZERO);
        self.troubles.lock().add(member, roster.ring().arcs(&member.id(), REACH));
        self.troubled.notify_one();
    }

    pub(super) fn note_refill(&self, peer: ServerId) {
        if self.node.directory.current().member(&peer).is_some() && !self.store.is_empty() {
            self.refilling.lock().insert(peer);
            self.refill_heard.notify_one();
        }
    }

    pub(super) async fn follow_refills(self: Arc<Self>) {
        loop {
            self.refill_heard.notified().await;
            self.blocking(|repair| {
                let peers = std::mem::take(&mut *repair.refilling.lock());
                let roster = repair.node.directory.current();
                for member in peers.iter().filter_map(|peer| roster.member(peer)) {
                    repair.note_loss(&roster, member);
                }
            })
            .await;
            sleep(REFILL_GAP).await;
        }
    }

    pub(super) fn ask_for_refill(&self) {
        self.needs_refill.notify_one();
    }

    /// Tells the whole fleet, since a block that lost all its copies has no co-holder to tell.
    pub(super) async fn announce_refills(self: Arc<Self>) {
        loop {
            self.needs_refill.notified().await;
            log::info!("blocks are missing here; asking the other servers for them");
            let mut deaf: Vec<Contact> =
                self.node.directory.current().members().map(|member| member.contact).collect();
            for tries in 1..=REFILL_TRIES {
                let this = &self;
                let tell =
                    |peer| async move { this.call(&peer, &Refill).await.is_none().then_some(peer) };
                deaf = each(deaf, tell).await.into_iter().flatten().collect();
                sleep(self.back_off(tries + 1)).await;
            }
            sleep(self.node.directory.network().grace / 2).await;
        }
    }

    pub(super) async fn follow_disk(self: Arc<Self>, mut inbox: mpsc::Receiver<Notice>) {
        let mut notices = Vec::new();
        while inbox.recv_many(&mut notices, LIST_MAX).await > 0 {
            let roster = self.node.directory.current();
            let firsts = |at| placement::holders(roster.ring(), at);
            let is_ours = |at| placement::is_holder(roster.ring(), at, &self.node.id);
            let (mut lost, mut nudges) = (Vec::new(), BTreeMap::new());
            for notice in notices.drain(..) {
                match notice {
                    Notice::Saved { position } if is_ours(position) => {}
                    Notice::Saved { position } => {
                        self.schedule([position..=position], PARKED_DELAY)
                    }
                    Notice::Lost { position } => {
                        lost.extend(is_ours(position).then_some(position));
                        for peer in firsts(position) {
                            let new = (peer.contact, Vec::new());
                            nudges.entry(peer.id()).or_insert(new).1.push(position);
                        }
                    }
                }
            }
            if nudges.is_empty() {
                continue;
            }
            self.rot_found.notify_one();
            let this = &self;
            each(nudges.into_values(), |(peer, positions)| async move {
                this.call(&peer, &Nudge(positions)).await
            })
            .await;
            sleep(OFFER_WAIT).await;
            let is_missing = |position: &u64| self.possession(*position) == Possession::Lacks;
            if self.room() == Room::Open && lost.iter().any(is_missing) {
                self.ask_for_refill();
            }
        }
    }
}
