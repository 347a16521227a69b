//! Gives repair what P4 needs of the port, ahead of visits, and whatever else is left over.
//!
//! Guards and holders each work the need out from the holders that are gone or emptied, and from how
//! full disks are. Nothing that repair or a reader does enters a guard's, so no link's rate follows demand (R7).
//! A holder goes by its [shortfall](super::shortfall) where the roster does not explain that.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rand::seq::IteratorRandom;
use shelf_format::BLOCK_BYTES;
use shelf_net::{
    identity::ServerId,
    placement::HOLDER_HOUSES,
    roster::{House, Member, POINTS_USUAL, Roster},
};
use shelf_node::{
    Limits, Node,
    calls::{repair::ReportLoss, usage::AskRepairMeans},
};
use tokio::time::{Instant, sleep};

use super::{
    CALL_TIMEOUT, Repair, each,
    machine::{REPAIR_DEADLINE, back_off},
};

const SECOND: Duration = Duration::from_secs(1);
/// What repair sends for each byte that was lost, with its decodes and calls.
const OVERHEAD: f64 = 1.3;
/// Repair aims to end in this much of its time.
const AIM: f64 = 0.8;
/// A holder with savings books this many times the mean need, since some must send more than others.
const BURST_MARGIN: f64 = 1.5;
/// A guard goes by the median of so many holders.
const ASKED: usize = 9;
/// Within this of its start, a server hears what it has missed.
const CATCHING_UP: Duration = Duration::from_secs(30);
/// A guard gives way to one holder's word only this often, since that costs a liar nothing.
const EMPTIED_BELIEVED_EVERY: Duration = Duration::from_secs(24 * 3600);

/// The time that P4 leaves for repair, once the grace period has passed.
pub fn time_for_repair(grace: Duration) -> Duration {
    REPAIR_DEADLINE.saturating_sub(grace).max(REPAIR_DEADLINE / 2)
}

/// The share of its own blocks that each survivor sends, given the ring points `lost` and `left`.
pub fn share_to_send(lost: u64, left: u64) -> f64 {
    OVERHEAD * lost as f64 / left.max(1) as f64
}

/// The bytes of blocks that a holder may keep, and still do its part in time when a tenth of all
/// servers, all of them holders, are lost. Full savings must last for two such losses.
pub fn block_bytes_max(limits: &Limits, grace: Duration) -> Option<u64> {
    let time = time_for_repair(grace);
    let burst = limits.repair_rate_from_savings(50, time.mul_f64(BURST_MARGIN));
    let rate = limits.repair_rate_max().max(burst)?;
    Some((rate as f64 * AIM * time.as_secs_f64() / share_to_send(3, 17)) as u64)
}

/// The holders whose blocks may still be under repair.
struct Departures {
    roster: Arc<Roster>,
    /// With their points, and when they went.
    gone: BTreeMap<ServerId, (u16, Instant)>,
}

impl Departures {
    /// A server that starts cannot tell for how long the silent ones have been so. A holder counts
    /// them, which costs nothing unless there are blocks to send.
    fn new(roster: Arc<Roster>) -> Self {
        let admitted = HOLDER_HOUSES.iter().flat_map(|it| roster.counted_in(*it));
        let gone = admitted.map(|it| departure(&roster, it)).collect();
        Self { roster, gone }
    }

    /// The share of its blocks that a holder should send each second.
    fn pace(
        &mut self,
        roster: Arc<Roster>,
        emptied: &BTreeMap<ServerId, Instant>,
        grace: Duration,
    ) -> f64 {
        let (old, time) = (std::mem::replace(&mut self.roster, roster), time_for_repair(grace));
        let Self { roster, gone } = self;
        if !Arc::ptr_eq(&old, roster) {
            gone.extend(holders(&old).map(|it| departure(&old, it)));
        }
        gone.retain(|id, (_, at)| roster.member(id).is_none() && at.elapsed() < time);
        let mut lost = gone.values().map(|it| u64::from(it.0)).sum();
        let mut left = 0;
        for holder in holders(roster) {
            let is_empty = emptied.get(&holder.id()).is_some_and(|at| at.elapsed() < time);
            let points = u64::from(roster.ring().tenth().points_of(holder));
            if is_empty { lost += points } else { left += points }
        }
        share_to_send(lost, left) / aim(grace)
    }

    /// Whether a holder has gone `since` then.
    fn has_seen_any(&self, since: Instant) -> bool {
        self.gone.values().any(|it| it.1 > since)
    }

    /// The time since the last one went.
    fn passed(&self) -> Duration {
        self.gone.values().map(|it| it.1.elapsed()).min().unwrap_or_default()
    }
}

/// The seconds that are left of the [`aim`], or enough to outlast the wait for new offers.
pub(super) fn seconds_left(passed: Duration, grace: Duration) -> f64 {
    let least = between_surveys(grace).as_secs_f64().min(aim(grace));
    (aim(grace) - passed.as_secs_f64()).max(least)
}

/// A block that is short of copies is surveyed again within this time.
pub(super) fn between_surveys(grace: Duration) -> Duration {
    back_off(grace, u32::MAX) * 4 / 3
}

/// The seconds in which repair aims to end. A shorter grace period shortens them in proportion.
fn aim(grace: Duration) -> f64 {
    AIM * time_for_repair(grace).min(5 * grace).max(SECOND).as_secs_f64()
}

/// What a holder with savings books for repair in all.
fn wanted_burst(limits: &Limits, need: u64) -> Option<u64> {
    Some(limits.at_port().repair_rate_max()?.min((need as f64 * BURST_MARGIN) as u64))
}

fn holders(roster: &Roster) -> impl Iterator<Item = &Member> {
    HOLDER_HOUSES.iter().flat_map(|it| roster.house(*it))
}

fn departure(roster: &Roster, holder: &Member) -> (ServerId, (u16, Instant)) {
    (holder.id(), (roster.ring().tenth().points_of(holder), Instant::now()))
}

impl Repair {
    pub(super) async fn follow_the_port(self: Arc<Self>) {
        let (node, mut sent, mut stored) = (&self.node, (0, 0), None);
        let (mut mean, mut peak, mut usual) = (0.0, 0, None);
        let mut departures = Departures::new(node.directory.current());
        let started = Instant::now();
        let is_guard =
            departures.roster.admitted(&node.id).is_none_or(|it| it.house == House::Guard);
        let mut may_burst = false;
        loop {
            let grace = node.directory.network().grace;
            // Visits give way only to losses that their guard has seen happen.
            if is_guard && started.elapsed() < CATCHING_UP.min(grace / 2) {
                departures = Departures { roster: node.directory.current(), gone: BTreeMap::new() };
            }
            let pace = departures.pace(node.directory.current(), &self.emptied.lock(), grace);
            let (need, passed) = self.need(pace, departures.passed(), grace);
            let others = [mean as u64, peak];
            // The losses that it found at its start may be old. Savings go only to real ones.
            may_burst |= self.has_had_work(started)
                || departures.has_seen_any(started + CATCHING_UP.min(grace / 2));
            let rate = self.rate_for(need, others, may_burst);
            let Some(rate) = rate else { return };
            // What it cannot fetch in time goes to holders with more to spare.
            let is_large = node.limits.kept_for_repair(need) > 0;
            let lasting = self.lasting_burst(need, others, grace).unwrap_or(0).max(rate) as f64;
            let smoothed = usual.map_or(lasting, |it| it + (lasting - it) / 16.0);
            usual = is_large.then_some(smoothed);
            let blocks = |rate| (rate * seconds_left(passed, grace)) as usize / BLOCK_BYTES + 1;
            self.machine.lock().set_rate(Instant::now(), rate, usual.map(blocks));
            let is_under_way = self.shortfall.lock().is_under_way(Instant::now(), grace);
            self.machine.lock().send_cap.holds_moves = is_large && is_under_way;

            if pace == 0.0 {
                stored = None;
            } else if stored.is_none() && node.house() == Some(House::Guard) {
                stored = self.bytes_per_point().await;
            }
            let need = pace * stored.unwrap_or(0) as f64 * f64::from(POINTS_USUAL);
            node.usual_repair_need.store(need as u64, Relaxed);

            sleep(SECOND).await;
            let now = (node.throttle.sent_bytes(), self.metrics.sent.get() * BLOCK_BYTES as u64);
            // A block may leave in the second after it was counted, so this can be below zero.
            let others = (now.0 - sent.0) as f64 - (now.1 - sent.1) as f64;
            // Reads come in bursts, so what is merely idle is given up at once, and taken slowly.
            (mean, peak) = (mean + (others - mean) / 8.0, (others as u64).max(peak - peak / 4));
            sent = now;
        }
    }

    /// Has a guard count an emptied holder as lost. A newcomer is empty too, and has lost nothing.
    pub(super) fn give_way_to(&self, holder: ServerId, report: ReportLoss) {
        let roster = self.node.directory.current();
        let has_lost_all =
            report.was_emptied && roster.admitted(&holder).is_some() && !roster.is_new(&holder);
        if has_lost_all && self.node.house() == Some(House::Guard) {
            let mut emptied = self.emptied.lock();
            emptied.retain(|_, at| at.elapsed() < EMPTIED_BELIEVED_EVERY);
            emptied.entry(holder).or_insert_with(Instant::now);
        }
    }

    /// The bytes a second that this holder must move, and the time since the loss was seen.
    /// The roster's `pace` stands unless the shortfall is well above it, since no read can touch that.
    fn need(&self, pace: f64, passed: Duration, grace: Duration) -> (u64, Duration) {
        let now = Instant::now();
        let to_refill = self.machine.lock().copies_to_refill(now);
        let mut shortfall = self.shortfall.lock();
        shortfall.note_to_fetch(now, to_refill, grace);
        let found = shortfall.pace(now, grace);
        let expected = pace * self.store.len() as f64;
        let (blocks, passed) = match OVERHEAD * found.blocks_per_second {
            blocks if blocks > BURST_MARGIN * expected => (blocks, found.passed),
            _ => (expected, passed),
        };
        ((blocks * BLOCK_BYTES as f64) as u64, passed)
    }

    /// What repair may take beside the mean and peak of `others`. Savings are booked for its `need`
    /// whether or not it keeps up, so readers who slow it do not change their level.
    fn rate_for(&self, need: u64, others: [u64; 2], may_burst: bool) -> Option<u64> {
        let Node { limits, lane_rates, savings, .. } = &*self.node;
        let Some(savings) = savings else {
            return limits.repair_rate_beside(lane_rates.total(), others, need);
        };
        let (at_port, own) = (limits.at_port(), limits.repair_budget()?);
        let wanted = wanted_burst(limits, need)?;
        savings.book_repair(if may_burst { wanted.saturating_sub(own) } else { 0 });

        let allowance = savings.allowance();
        // While links save what they leave of their share, repair cannot have it.
        let lane_rate = if allowance.is_overflowing { lane_rates.total() } else { u64::MAX };
        let steady = limits.repair_rate_beside(lane_rate, others, need)?;
        let room = at_port.repair_rate_beside(lane_rates.total(), others, wanted)?;
        Some(steady.max(room.min(own + allowance.repair)))
    }

    /// The burst that its savings can keep up, if it has any. A burst takes some seconds to begin, and
    /// offers that were turned down meanwhile would go to fallbacks, and be moved a second time.
    fn lasting_burst(&self, need: u64, others: [u64; 2], grace: Duration) -> Option<u64> {
        let Node { limits, lane_rates, savings, .. } = &*self.node;
        let percent = savings.as_ref()?.repair_percent();
        let saved =
            limits.repair_rate_from_savings(percent, Duration::from_secs_f64(aim(grace)))?;
        let wanted = wanted_burst(limits, need)?;
        let room = limits.at_port().repair_rate_beside(lane_rates.total(), others, wanted)?;
        Some(saved.min(wanted).min(room))
    }

    /// Whether it is fetching blocks, or has sent a missing copy `since` then.
    fn has_had_work(&self, since: Instant) -> bool {
        let machine = self.machine.lock();
        machine.queue.len() > 0 || machine.send_cap.busy_until() > since
    }

    /// What holders store for each of their ring points, if any of those that are asked says.
    async fn bytes_per_point(&self) -> Option<u64> {
        let roster = self.node.directory.current();
        let asked = holders(&roster).copied().choose_multiple(&mut self.node.host.rng(), ASKED);
        let tenth = roster.ring().tenth();
        let ask = |holder: Member| async move {
            let means =
                self.peers.call(&holder.contact, &AskRepairMeans, CALL_TIMEOUT).await.ok()??;
            means.stored.checked_div(tenth.points_of(&holder).into())
        };
        let mut answers = Vec::from_iter(each(asked, ask).await.into_iter().flatten());
        answers.sort_unstable();
        answers.get(answers.len() / 2).copied()
    }
}
