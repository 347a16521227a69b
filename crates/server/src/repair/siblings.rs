//! Finds and decodes blocks that have lost every copy, and so are in nobody's digest.
//!
//! Each holder checks only the column after its own. A run of lost columns always follows one
//! that survives, and whoever finds the first of them checks the whole stripe.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use shelf_format::{BlockAddress, COLUMNS, DATA_COLUMNS};
use shelf_net::{
    identity::{Contact, ServerId},
    roster::{House, Member},
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Repair,
    calls::{Nudge, Room},
    plan::{COPIES, Plan, Stretch},
};
use crate::holder::calls::{Claim, Put, Reason};

/// How far down a house's candidates a lost server is thought to have held copies.
pub const REACH: usize = 4;
/// Losses further apart than this are repaired one by one, and cannot add up to a lost block.
const TROUBLE_MEMORY: Duration = Duration::from_secs(3600);
/// Addresses read in one step of a pass, and the pause after it: 8 million take under 14 minutes.
const STEP_BLOCKS: usize = 2048;
const STEP_TIME: Duration = Duration::from_millis(200);
/// Blocks whose fate is unknown, that are remembered and asked about at once.
pub const DOUBTS_MAX: usize = 65_536;
const DOUBTS_AT_ONCE: usize = 1024;
const DOUBT_TRIES: u32 = 10;
const DECODES_AT_ONCE: usize = 8;

/// Where each house has lately lost a server, or a server's disk.
#[derive(Default)]
pub struct Troubles {
    losses: BTreeMap<ServerId, (Instant, House, Vec<RangeInclusive<u64>>)>,
    /// When a peer last said that it was full.
    full_at: Option<Instant>,
}

/// Ascending first and last positions of ranges that neither overlap nor touch.
struct Ranges(Vec<(u64, u64)>);

/// What became of a block that was in doubt.
enum Fate {
    Safe,
    Unknown,
    /// It has no copy, and this server would take one.
    Lost(Contact),
}

impl Troubles {
    pub fn add(&mut self, member: &Member, arcs: Vec<RangeInclusive<u64>>) {
        self.losses.retain(|_, (at, ..)| at.elapsed() < TROUBLE_MEMORY);
        self.losses.insert(member.id(), (Instant::now(), member.house, arcs));
    }

    pub fn note_room(&mut self, room: Room) {
        if room >= Room::Reserve {
            self.full_at = Some(Instant::now());
        }
    }

    /// Past full servers a copy may lie anywhere, so any three losses may have taken a block.
    fn may_hit_stand_ins(&self) -> bool {
        self.losses.len() >= COPIES && self.full_at.is_some_and(|at| at.elapsed() < TROUBLE_MEMORY)
    }

    /// Where all three houses had trouble.
    fn overlap(&self) -> Ranges {
        let [middles, couriers] = shelf_net::placement::HOLDER_HOUSES.map(|house| {
            let troubles = self.losses.values().filter(|(_, it, _)| *it == house);
            Ranges::union(troubles.flat_map(|(.., arcs)| arcs.iter().cloned()).collect())
        });
        middles.within(&couriers)
    }
}

impl Ranges {
    fn union(ranges: Vec<RangeInclusive<u64>>) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().map(RangeInclusive::into_inner).collect();
        // Each server's arcs already ascend, which the stable sort makes use of.
        ranges.sort_by_key(|(start, _)| *start);
        ranges.dedup_by(|(start, end), (_, last_end)| {
            let touch = *start <= last_end.saturating_add(1);
            if touch {
                *last_end = (*end).max(*last_end);
            }
            touch
        });
        Self(ranges)
    }

    fn within(&self, other: &Self) -> Self {
        let common = self.0.iter().flat_map(|&(start, end)| {
            let meeting = other.from(start).iter().take_while(move |(from, _)| *from <= end);
            meeting.map(move |(from, to)| (start.max(*from), end.min(*to)))
        });
        Self(common.collect())
    }

    fn contains(&self, position: u64) -> bool {
        self.from(position).first().is_some_and(|(start, _)| *start <= position)
    }

    /// Those that end at or after `position`.
    fn from(&self, position: u64) -> &[(u64, u64)] {
        &self.0[self.0.partition_point(|(_, end)| *end < position)..]
    }
}

impl Repair {
    /// After losses in all three houses, doubts each next column that lay where they overlap.
    pub(super) async fn check_siblings(self: Arc<Self>) {
        loop {
            self.troubled.notified().await;
            sleep(STEP_TIME).await;
            let overlap = self.blocking(|repair| repair.troubles.lock().overlap()).await;
            self.doubt_next_columns(overlap).await;
            if self.troubles.lock().may_hit_stand_ins() {
                let everywhere = Ranges(vec![(0, u64::MAX)]);
                tokio::select! {
                    biased;
                    // The short pass for a new loss goes first.
                    () = self.troubled.notified() => self.troubled.notify_one(),
                    () = self.doubt_next_columns(everywhere) => {}
                }
            }
        }
    }

    async fn doubt_next_columns(self: &Arc<Self>, within: Ranges) {
        let mut from = (!within.0.is_empty()).then_some(0);
        let within = Arc::new(within);
        while let Some(start) = from {
            while self.doubts.lock().len() + STEP_BLOCKS > DOUBTS_MAX {
                sleep(STEP_TIME).await;
            }
            let (pause, within) = (sleep(STEP_TIME), within.clone());
            let step = move |repair: &Self| {
                let positions = repair.store.positions_after(start.., STEP_BLOCKS);
                let shown = positions.iter().filter(|it| repair.shows(**it));
                let own = shown.filter_map(|it| repair.store.address_at(*it).ok().flatten());
                repair.doubt(own.map(next_column).filter(|it| within.contains(it.position())));
                positions.last()?.checked_add(1)
            };
            from = self.blocking(step).await;
            pause.await;
        }
    }

    /// Has somebody make sure that these blocks still have a copy.
    pub(super) fn doubt(&self, addresses: impl IntoIterator<Item = BlockAddress>) {
        self.doubt_after(Duration::ZERO, addresses);
    }

    fn doubt_after(&self, delay: Duration, addresses: impl IntoIterator<Item = BlockAddress>) {
        let due = Instant::now() + delay;
        let addresses: Vec<_> = addresses.into_iter().collect();
        let mut doubts = self.doubts.lock();
        let room = DOUBTS_MAX - doubts.len();
        doubts.extend(addresses.into_iter().take(room).map(|it| (it, (due, 0))));
        self.doubted.notify_one();
    }

    pub(super) async fn resolve_doubts(self: Arc<Self>) {
        loop {
            let now = Instant::now();
            let (due, next) = {
                let doubts = self.doubts.lock();
                let due = doubts.iter().filter(|(_, (at, _))| *at <= now).take(DOUBTS_AT_ONCE);
                let due: Vec<_> = due.map(|(address, _)| *address).collect();
                (due, doubts.values().map(|(at, _)| *at).min())
            };
            if due.is_empty() {
                let rest = next.map_or(TROUBLE_MEMORY, |at| at - now);
                let _ = timeout(rest.max(STEP_TIME), self.doubted.notified()).await;
                continue;
            }
            let (mut lost, mut safe) = (Vec::new(), BTreeSet::new());
            for (address, fate) in self.fates(due.clone()).await {
                match fate {
                    Fate::Safe => drop(safe.insert(address)),
                    Fate::Lost(_) => lost.push(address),
                    Fate::Unknown => {}
                }
            }
            for batch in lost.chunks(DECODES_AT_ONCE) {
                futures::future::join_all(batch.iter().map(|it| self.rescue(*it))).await;
            }
            let mut doubts = self.doubts.lock();
            for address in due {
                let tries = doubts.remove(&address).map_or(0, |(_, tries)| tries) + 1;
                if !safe.contains(&address) && tries < DOUBT_TRIES {
                    doubts.insert(address, (Instant::now() + self.back_off(tries + 1), tries));
                }
            }
        }
    }

    async fn fates(&self, mut addresses: Vec<BlockAddress>) -> Vec<(BlockAddress, Fate)> {
        let roster = self.node.directory.current();
        addresses.sort_by_cached_key(BlockAddress::position);
        let positions = addresses.iter().map(BlockAddress::position);
        let mut stretches: Vec<_> =
            positions.map(|it| Stretch::new(roster.ring(), it..=it, vec![it])).collect();
        self.survey(&mut stretches, |stretch, block| stretch.plan_rescue(block)).await;
        let fate = |stretch: &Stretch| match stretch.plan_rescue(0) {
            None => Fate::Safe,
            Some(Plan::Lost(Some(place))) => Fate::Lost(stretch.places[place].member.contact),
            Some(_) => Fate::Unknown,
        };
        addresses.into_iter().zip(stretches.iter().map(fate)).collect()
    }

    /// Decodes a stripe, and gives each lost column one copy. Its holder then makes the others.
    async fn rescue(&self, first: BlockAddress) -> Option<()> {
        let columns = (0..COLUMNS as u8).map(|column| BlockAddress { column, ..first });
        let (mut lost, mut unknown) = (Vec::new(), Vec::new());
        for (address, fate) in self.fates(columns.collect()).await {
            match fate {
                Fate::Lost(taker) => lost.push((address, taker)),
                Fate::Unknown => unknown.push(address),
                Fate::Safe => {}
            }
        }
        // What is left of such a stripe stays (R6): the missing servers may come back.
        if lost.len() > COLUMNS - DATA_COLUMNS {
            self.metrics.beyond_repair.inc();
            return None;
        }
        let wait = self.intake.lock().wait();
        sleep(wait).await;
        // Everyone who found this stripe asks the same server first, so only one decodes it (R13).
        let (leader, taker) = *lost.first()?;
        if !self.call(&taker, &Claim { address: leader }).await? {
            return None;
        }
        self.intake.lock().charge(DATA_COLUMNS);
        let paid_at = Instant::now() + self.intake.lock().wait();
        self.wants.lock().make_way(DATA_COLUMNS, paid_at);
        let stripe = self.gatherer.rebuild(first.stripe, Vec::new()).await.ok()?;
        self.metrics.decoded.inc();
        // The leader goes last, so that it keeps the others out until the stripe is whole.
        for (address, taker) in lost.into_iter().rev() {
            let claim = Claim { address };
            if address == leader || self.call(&taker, &claim).await == Some(true) {
                let (block, nonce) = (stripe.block(address.column).into_inner(), [0; 16]);
                self.output.lock().0.charge(1);
                self.call(&taker, &Put { block, reason: Reason::WriteBack, nonce }).await;
                self.call(&taker, &Nudge(vec![address.position()])).await;
            }
            // If the write failed, nobody else may be watching this column.
            unknown.push(address);
        }
        self.doubt(unknown);
        Some(())
    }
}

pub fn next_column(address: BlockAddress) -> BlockAddress {
    BlockAddress { column: (address.column + 1) % COLUMNS as u8, ..address }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn ranges_agree_with_checking_every_position() {
        let mut rng = StdRng::seed_from_u64(3);
        for _ in 0..200 {
            let mut range = || {
                let start = rng.random_range(0..100);
                start..=start + rng.random_range(0..15)
            };
            let [a, b] = [(); 2].map(|()| (0..6).map(|_| range()).collect::<Vec<_>>());
            let common = Ranges::union(a.clone()).within(&Ranges::union(b.clone()));
            for position in 0..120 {
                let inside =
                    |list: &[RangeInclusive<u64>]| list.iter().any(|it| it.contains(&position));
                assert_eq!(common.contains(position), inside(&a) && inside(&b));
            }
        }
    }
}
