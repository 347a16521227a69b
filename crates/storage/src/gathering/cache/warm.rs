//! Keeps connections to holders open whether or not anyone reads.
//!
//! On any other connection each read must wait as long as a handshake, or its time would show
//! whether an earlier read had opened it (R10).

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use shelf_net::{
    identity::{Contact, ServerId},
    placement::HOLDER_HOUSES,
    roster::House,
    rpc::CONNECTIONS_MAX,
};
use shelf_node::Node;
use tokio::time::sleep;

const ROUND: Duration = Duration::from_secs(2);
/// The cost follows the circuits, busy or idle, so that a large fleet with few readers stays cheap.
const HOLDERS_PER_CIRCUIT: usize = 4;
/// So few cost next to nothing, and spare a fleet of under 100 servers every handshake.
const HOLDERS_MIN: usize = 64;
/// So many holders join or rejoin the set in turn, connected or not. If the connections that reads
/// have opened joined it sooner, reply times would show which those are (R10).
const DIALS_PER_ROUND: usize = 64;
/// The pause before a holder is dialled again doubles up to this many rounds.
const PAUSE_ROUNDS_MAX: u64 = 32;

pub async fn keep_warm(node: Arc<Node>) {
    let mut dials = Dials::default();
    loop {
        if node.house() == Some(House::Courier) {
            let earned = node.circuits.get() as usize * HOLDERS_PER_CIRCUIT;
            let holders = first_holders(&node, earned.clamp(HOLDERS_MIN, CONNECTIONS_MAX));
            let (warm, cold): (Vec<_>, _) =
                holders.into_iter().partition(|it| node.peers.is_warm(&it.id));
            let due = dials.next_round(cold);
            warm.iter().chain(&due).for_each(|holder| node.peers.keep_open(holder));
        }
        sleep(ROUND).await;
    }
}

/// Spaces out the dials to holders that should be warm and are not.
#[derive(Default)]
struct Dials {
    round: u64,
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
            if due.len() < DIALS_PER_ROUND
                && last.is_none_or(|(at, pause)| self.round >= at + pause)
            {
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
    fn a_courier_that_reaches_nobody_dials_no_faster_than_one_that_starts() {
        let (mut dials, all) = (Dials::default(), holders(2000));
        assert!((0..100).all(|_| dials.next_round(all.clone()).len() <= DIALS_PER_ROUND));
    }
}
