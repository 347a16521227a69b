//! Keeps connections to holders open whether or not anyone reads.
//!
//! On any other connection each read must wait as long as a handshake, or its time would show
//! whether an earlier read had opened it (R10).

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use shelf_format::BLOCK_BYTES;
use shelf_net::{
    host::Pool,
    identity::{Contact, ServerId},
    placement::HOLDER_HOUSES,
    roster::House,
    rpc::CONNECTIONS_MAX,
};
use shelf_node::Node;
use tokio::time::sleep;

use super::REPLY_STEP;
use crate::{gathering::gather::READ_CALL_MAX, holder::calls::OpenWindow};

const ROUND: Duration = Duration::from_secs(2);
/// What each circuit adds to the set in a round, busy or idle. So a fleet that has readers keeps
/// every holder, and a large one with next to none stays cheap (journal/warm-holders.md).
const HOLDERS_PER_CIRCUIT: f64 = 8.0;
/// With no circuit, the set shrinks to about a third in this time.
const MEMORY: Duration = Duration::from_secs(3600);
/// So few cost next to nothing, and spare a fleet of under 100 servers every handshake.
const HOLDERS_MIN: usize = 64;
/// What a courier's bandwidth must carry for each holder that it adds: ten times the handshake and
/// the padding. The pings of a set that grows no faster take under 2% of it.
const BYTES_PER_HOLDER: f64 = 10.0 * (BLOCK_BYTES + 4096) as f64;
/// So many holders join or rejoin the set in turn, connected or not. If the connections that reads
/// have opened joined it sooner, reply times would show which those are (R10).
const DIALS_PER_ROUND: usize = 64;
/// The pause before a holder is dialled again doubles up to this many rounds.
const PAUSE_ROUNDS_MAX: u64 = 32;

pub async fn keep_warm(node: Arc<Node>) {
    let mut dials = Dials { lateness: node.id.as_bytes()[0], ..Dials::default() };
    let mut earned = Earned::default();
    let mut were_warm = BTreeSet::new();
    loop {
        if node.house() == Some(House::Courier) {
            earned.add_round(node.circuits.get(), node.limits.bandwidth);
            let holders = first_holders(&node, earned.holders());
            let (warm, cold): (Vec<_>, _) =
                holders.into_iter().partition(|it| node.peers.is_warm(&it.id));
            let due = dials.next_round(cold);
            warm.iter().chain(&due).for_each(|holder| node.peers.keep_open(holder));

            let newly_warm = warm.iter().filter(|it| !were_warm.contains(&it.id));
            newly_warm.for_each(|holder| open_window(&node, *holder));
            were_warm = warm.iter().map(|it| it.id).collect();
        }
        sleep(ROUND).await;
    }
}

/// Spares the first block from `holder` a round trip, which would also show that it is the first.
fn open_window(node: &Node, holder: Contact) {
    // A handshake takes two round trips, and one that is shorter than a step is rounded away.
    if node.peers.dial_time(&holder.id).is_some_and(|it| it > 2 * REPLY_STEP) {
        let peers = node.peers.clone();
        node.host.spawn(Pool::Work, async move {
            let _ = peers.call(&holder, &OpenWindow, READ_CALL_MAX).await;
        });
    }
}

/// How many holders a courier's circuits have lately earned.
#[derive(Default)]
struct Earned(f64);

impl Earned {
    fn add_round(&mut self, circuits: i64, bandwidth: Option<u64>) {
        let affordable = |rate| rate as f64 * ROUND.as_secs_f64() / BYTES_PER_HOLDER;
        let added = circuits as f64 * HOLDERS_PER_CIRCUIT;
        let added = added.min(bandwidth.map_or(f64::INFINITY, affordable));
        let left = self.0 * (1.0 - ROUND.div_duration_f64(MEMORY));
        // The margin keeps a full set whole from one circuit to the next.
        self.0 = (left + added).min(2.0 * CONNECTIONS_MAX as f64);
    }

    fn holders(&self) -> usize {
        (self.0 as usize).clamp(HOLDERS_MIN, CONNECTIONS_MAX)
    }
}

/// Spaces out the dials to holders that should be warm and are not.
#[derive(Default)]
struct Dials {
    round: u64,
    /// Pauses are longer by so many 256ths, or all couriers would dial a holder that returns at once.
    lateness: u8,
    /// For each that has been dialled: the round of its last dial, and the pause that follows it.
    tried: BTreeMap<ServerId, (u64, u64)>,
}

impl Dials {
    /// Those of `cold` to dial now. It forgets every other holder.
    fn next_round(&mut self, cold: Vec<Contact>) -> Vec<Contact> {
        self.round += 1;
        let (earlier, mut due) = (mem::take(&mut self.tried), Vec::new());
        for holder in cold {
            let last = earlier.get(&holder.id).copied();
            let due_at = |(at, pause)| at + pause + pause * u64::from(self.lateness) / 256;
            if due.len() < DIALS_PER_ROUND && last.is_none_or(|it| self.round >= due_at(it)) {
                let pause = last.map_or(1, |(_, pause)| PAUSE_ROUNDS_MAX.min(2 * pause));
                self.tried.insert(holder.id, (self.round, pause));
                due.push(holder);
            } else if let Some(last) = last {
                self.tried.insert(holder.id, last);
            }
        }
        due
    }
}

/// The holders that it keeps a connection to however few circuits it has.
pub fn always_warm(node: &Node) -> Vec<Contact> {
    first_holders(node, HOLDERS_MIN)
}

fn first_holders(node: &Node, count: usize) -> Vec<Contact> {
    let roster = node.directory.current();
    // Each courier starts after itself, so that no holder is first for all of them.
    let holders = HOLDER_HOUSES.iter().flat_map(|house| {
        let house = roster.house(*house);
        let (before, after) = house.split_at(house.partition_point(|it| it.id() <= node.id));
        after.iter().chain(before).filter(|it| it.id() != node.id).take(count)
    });
    let mut holders: Vec<_> = holders.map(|it| it.contact).collect();
    holders.sort_unstable_by_key(|it| (it.id < node.id, it.id));
    holders.truncate(count);
    holders
}

#[cfg(test)]
mod tests {
    use shelf_format::signing::PublicKey;

    use super::*;

    fn holders(count: u16) -> Vec<Contact> {
        let holder = |number: u16| {
            let mut id = [0; 32];
            id[..2].copy_from_slice(&number.to_be_bytes());
            Contact { id: ServerId(PublicKey(id)), address: ([127, 0, 0, 1], number).into() }
        };
        (0..count).map(holder).collect()
    }

    #[test]
    fn a_holder_that_stays_cold_is_dialled_ever_less_often_until_it_has_been_warm() {
        let mut dials = Dials::default();
        let rounds = (0..100).filter(|_| !dials.next_round(holders(1)).is_empty());
        assert_eq!(Vec::from_iter(rounds), [0, 1, 3, 7, 15, 31, 63, 95]);
        dials.next_round(Vec::new());
        assert_eq!(dials.next_round(holders(1)), holders(1));
    }

    #[test]
    fn one_circuit_earns_every_holder_within_minutes_and_keeps_them_through_a_lull() {
        let mut earned = Earned::default();
        let mut after = |minutes, circuits| {
            (0..minutes * 30).for_each(|_| earned.add_round(circuits, None));
            earned.holders().min(2000)
        };
        assert_eq!(after(60, 0), HOLDERS_MIN);
        assert_eq!(after(10, 1), 2000);
        after(60, 1);
        assert_eq!(after(60, 0), 2000);
        assert_eq!(after(300, 0), HOLDERS_MIN);
    }

    #[test]
    fn new_connections_take_a_tenth_of_a_small_plans_rate_at_most() {
        let (mut earned, rate) = (Earned::default(), 225_000);
        (0..300).for_each(|_| earned.add_round(100, Some(rate)));
        let share = (earned.holders() * BLOCK_BYTES) as f64 / (600 * rate) as f64;
        assert!((0.05..0.1).contains(&share), "{share}");
    }

    #[test]
    fn a_courier_that_reaches_nobody_dials_no_faster_than_one_that_starts() {
        let (mut dials, all) = (Dials::default(), holders(2000));
        assert!((0..100).all(|_| dials.next_round(all.clone()).len() <= DIALS_PER_ROUND));
    }
}
