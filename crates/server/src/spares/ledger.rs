//! Who has asked a keeper to keep what, and which copy gives way next. It reads no clock, and none
//! of it reaches the disk (R14).
//!
//! Room is counted in claims and not in copies, so no answer shows that another has given a block.

use std::collections::BTreeMap;

use shelf_net::roster::Operator;

use super::{LEASE, calls::Terms};

/// Claims that are compared to find one that gives way.
const SAMPLE: usize = 32;
const LEASE_SECONDS: u32 = LEASE.as_secs() as u32;

/// One giver's claim on one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    pub position: u64,
    pub giver: Operator,
    pub ticket: u32,
}

/// Times are seconds since the keeper started.
#[derive(Clone, Copy, Default)]
struct Lease {
    until: u32,
    /// One more than when it was last wanted, or 0.
    rank: u32,
}

/// How many claims fit: in all, and of the giver at hand.
#[derive(Clone, Copy)]
pub struct Room {
    pub all: usize,
    pub giver: usize,
}

#[derive(Default)]
pub struct Ledger {
    leases: BTreeMap<Claim, Lease>,
    counts: BTreeMap<Operator, usize>,
    /// Where the next sample starts.
    hand: u64,
    /// A hash of all claims so far, and so of tickets that no one giver knows.
    lots: [u8; 32],
}

impl Claim {
    /// The giver of the copies that were on the disk at the start.
    pub const UNKNOWN: Operator = Operator([0; 4]);

    fn first_at(position: u64) -> Self {
        Self { position, giver: Self::UNKNOWN, ticket: 0 }
    }
}

impl Ledger {
    /// Who gave the copy at `position`, if anybody still claims it.
    pub fn giver(&self, position: u64) -> Option<Operator> {
        let (claim, _) = self.leases.range(Claim::first_at(position)..).next()?;
        (claim.position == position).then_some(claim.giver)
    }

    /// Lengthens a claim, and says whether there is one.
    pub fn renew(&mut self, now: u32, claim: Claim, terms: Terms) -> bool {
        let Some(lease) = self.leases.get_mut(&claim) else { return false };
        lease.until = lease.until.max(now + terms.seconds.min(LEASE_SECONDS));
        lease.rank = if terms.is_wanted { now + 1 } else { lease.rank };
        true
    }

    /// Whether a new claim would be taken.
    pub fn admits(&mut self, now: u32, giver: Operator, terms: Terms, room: Room) -> bool {
        self.place(now, giver, terms, room).is_some()
    }

    /// Takes a claim if it can. Gives the position of any copy that must go for it.
    pub fn take(
        &mut self,
        now: u32,
        claim: Claim,
        terms: Terms,
        room: Room,
    ) -> Option<Option<u64>> {
        if self.renew(now, claim, terms) {
            return Some(None);
        }
        let loser = self.place(now, claim.giver, terms, room)?;
        self.insert(now, claim, terms);
        Some(loser.and_then(|it| self.remove(it)))
    }

    /// Gives a copy that was found on the disk one lease.
    pub fn adopt(&mut self, now: u32, position: u64) {
        let terms = Terms { ticket: 0, is_wanted: false, seconds: LEASE_SECONDS };
        self.insert(now, Claim::first_at(position), terms);
    }

    /// Ends the claims that have run out among the next `count`, and as many as pass `room`.
    /// Gives the positions of the copies that must go.
    pub fn trim(&mut self, now: u32, count: usize, room: usize) -> Vec<u64> {
        let ended = self.sample(count).into_iter().filter(|(_, lease)| lease.until <= now);
        let mut gone = Vec::from_iter(ended.filter_map(|(claim, _)| self.remove(claim)));
        while self.leases.len() > room
            && let Some((claim, _)) = self.weakest(now)
        {
            gone.extend(self.remove(claim));
        }
        gone
    }

    /// `Some` if there is a place, with the claim that must give it up.
    fn place(
        &mut self,
        now: u32,
        giver: Operator,
        terms: Terms,
        room: Room,
    ) -> Option<Option<Claim>> {
        if room.all == 0 || self.counts.get(&giver).copied().unwrap_or(0) >= room.giver {
            return None;
        }
        if self.leases.len() < room.all {
            return Some(None);
        }
        let (weakest, is_live) = self.weakest(now)?;
        (terms.is_wanted || !is_live).then_some(Some(weakest))
    }

    /// Of a sample, one whose giver has stopped renewing it, or else the one least lately wanted.
    fn weakest(&mut self, now: u32) -> Option<(Claim, bool)> {
        let is_live = |lease: &Lease| lease.until > now + LEASE_SECONDS / 2;
        // A raider can surround a copy with newer ones, but cannot guess the four other places.
        let lots = self.lots;
        let places = lots.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it));
        let rivals = self
            .sample(SAMPLE)
            .into_iter()
            .chain(places.flat_map(|it| self.round_from(it).take(SAMPLE / 4)));
        let weakest = rivals.min_by_key(|(_, it)| (is_live(it), it.rank));
        weakest.map(|(claim, lease)| (claim, is_live(&lease)))
    }

    fn round_from(&self, position: u64) -> impl Iterator<Item = (Claim, Lease)> {
        let from = Claim::first_at(position);
        let round = self.leases.range(from..).chain(self.leases.range(..from));
        round.map(|(claim, lease)| (*claim, *lease))
    }

    /// The next claims round the ring.
    fn sample(&mut self, count: usize) -> Vec<(Claim, Lease)> {
        let sample = Vec::from_iter(self.round_from(self.hand).take(count));
        self.hand = sample.last().map_or(0, |(claim, _)| claim.position.wrapping_add(1));
        sample
    }

    fn insert(&mut self, now: u32, claim: Claim, terms: Terms) {
        let words = [claim.position, claim.ticket.into()].map(u64::to_le_bytes);
        self.lots = blake3::keyed_hash(&self.lots, words.as_flattened()).into();
        let is_new = self.leases.insert(claim, Lease::default()).is_none();
        *self.counts.entry(claim.giver).or_default() += usize::from(is_new);
        self.renew(now, claim, terms);
    }

    /// Gives its position, if that was the last claim there.
    fn remove(&mut self, claim: Claim) -> Option<u64> {
        self.leases.remove(&claim)?;
        self.counts.entry(claim.giver).and_modify(|count| *count -= 1);
        self.giver(claim.position).is_none().then_some(claim.position)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const PLAIN: Terms = Terms { ticket: 1, is_wanted: false, seconds: u32::MAX };
    const WANTED: Terms = Terms { is_wanted: true, ..PLAIN };
    const ROOM: Room = Room { all: 1000, giver: 2000 };

    fn claim(position: u64, giver: u8) -> Claim {
        Claim { position, giver: Operator([giver; 4]), ticket: 1 }
    }

    #[test]
    fn a_full_keeper_has_the_copies_that_were_last_wanted() {
        let (mut ledger, rng) = (Ledger::default(), StdRng::seed_from_u64(1));
        let positions: Vec<u64> = rng.random_iter().take(5000).collect();
        for (now, position) in (0..).zip(&positions) {
            assert!(ledger.take(now, claim(*position, 1), WANTED, ROOM).is_some());
        }
        let kept = positions[4200..].iter().filter(|it| ledger.giver(**it).is_some()).count();
        assert!(ledger.leases.len() == 1000 && kept >= 798, "{kept} of the last 800");
        assert!(!ledger.admits(5000, Operator([2; 4]), PLAIN, ROOM));
        assert!(ledger.admits(5000 + LEASE_SECONDS / 2, Operator([2; 4]), PLAIN, ROOM));
    }

    /// B682. Anyone can invent blocks at positions of their choice.
    #[test]
    fn newer_copies_all_round_one_do_not_make_it_give_way_before_older_ones() {
        let (mut ledger, mut rng) = (Ledger::default(), StdRng::seed_from_u64(2));
        let target = u64::MAX / 2;
        (0..1000).for_each(|_| _ = ledger.take(0, claim(rng.random(), 1), WANTED, ROOM));
        ledger.take(1, claim(target, 1), WANTED, ROOM);
        for position in (target - 50..=target + 50).filter(|it| *it != target) {
            assert!(ledger.take(2, claim(position, 2), WANTED, ROOM).is_some());
        }
        assert!(ledger.giver(target).is_some());
    }

    #[test]
    fn a_giver_has_only_its_share_and_a_copy_lasts_while_anybody_renews_it() {
        let (mut ledger, room) = (Ledger::default(), Room { giver: 10, ..ROOM });
        let taken = (0..100).filter(|it| ledger.take(0, claim(*it, 1), WANTED, room).is_some());
        assert_eq!(taken.count(), 10);
        assert!(!ledger.renew(9, Claim { ticket: 2, ..claim(3, 1) }, PLAIN));
        assert!(ledger.renew(9, claim(4, 1), PLAIN));
        assert_eq!(ledger.take(9, claim(5, 2), PLAIN, room), Some(None));
        assert_eq!(ledger.trim(LEASE_SECONDS, 100, 1000), [0, 1, 2, 3, 6, 7, 8, 9]);
        assert_eq!(ledger.trim(LEASE_SECONDS, 0, 0).len(), 2);
    }
}
