//! Who has asked a keeper to keep what, and which copy gives way next: the one that was due first.
//! It reads no clock. Only each copy's round reaches the disk (R14).
//!
//! Room is counted in claims and not in copies, so no answer shows that another has given a block.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use shelf_net::roster::Operator;
use shelf_store::SpareCopy;

use super::{
    Due,
    calls::{Urgency, Word},
    timetable::ROUNDS_NEEDED,
};

/// One giver's claim on one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    pub due: Due,
    pub giver: Operator,
}

/// What a keeper has room for.
#[derive(Clone, Copy)]
pub struct Room {
    pub claims: usize,
    /// How far givers should have come by now.
    pub target: Due,
    /// Whether the fleet seems too full ever to replace the copies that version 0.7 gave.
    pub is_overfull: bool,
}

#[derive(Default)]
pub struct Ledger {
    /// With how often each was made.
    claims: BTreeMap<Claim, u32>,
    claims_len: usize,
    /// How many claims each operator has in each round.
    counts: BTreeMap<(u32, Operator), usize>,
    /// The positions of the copies that version 0.7 gave, which have no round.
    undated: BTreeSet<u64>,
}

/// What gives way next.
#[derive(Clone, Copy)]
pub enum Weakest {
    /// Its block has two newer copies.
    Extra(Claim),
    Undated(u64),
    Needed(Claim),
}

impl Claim {
    /// The giver of the copies that were on the disk at the start.
    pub const UNKNOWN: Operator = Operator([0; 4]);

    fn first_of(round: u32, position: u64) -> Self {
        Self { due: Due { round, position }, giver: Self::UNKNOWN }
    }
}

impl Weakest {
    pub fn position(self) -> u64 {
        match self {
            Self::Extra(claim) | Self::Needed(claim) => claim.due.position,
            Self::Undated(position) => position,
        }
    }
}

impl Room {
    /// Whether no later copy of its block is due yet.
    fn is_newest(&self, due: Due) -> bool {
        due >= self.target.rounds_earlier(1)
    }

    /// Whether the copy is one of its block's two newest.
    pub fn needs(&self, due: Due) -> bool {
        due >= self.target.rounds_earlier(ROUNDS_NEEDED)
    }
}

impl Ledger {
    /// Who gave the copy at `position`, if anybody still claims it.
    pub fn giver(&self, position: u64) -> Option<Operator> {
        let undated = self.undated.contains(&position).then_some(Claim::UNKNOWN);
        self.newest(position).map(|it| it.giver).or(undated)
    }

    /// The claim on the copy at `position` that lasts longest.
    pub fn newest(&self, position: u64) -> Option<Claim> {
        let first_from = |round, position| {
            self.claims.range(Claim::first_of(round, position)..).next().map(|(claim, _)| *claim)
        };
        let firsts = successors(first_from(0, 0), |it| first_from(it.due.round.checked_add(1)?, 0));
        let near = firsts.filter_map(|first| first_from(first.due.round, position));
        near.filter(|it| it.due.position == position).last()
    }

    /// How many claims the giver of `claim` has in its round.
    pub fn count(&self, claim: Claim) -> usize {
        self.counts.get(&(claim.due.round, claim.giver)).copied().unwrap_or(0)
    }

    /// Whether there is room for a copy, if need be once another has given way.
    pub fn word(&self, due: Due, urgency: Urgency, room: Room) -> Word {
        if self.len() < room.claims {
            return Word::Send;
        }
        let room = Room { is_overfull: room.is_overfull && urgency != Urgency::PassedOn, ..room };
        let insists = urgency != Urgency::Polite;
        let may_push_out = match self.weakest(room) {
            Some(Weakest::Extra(other)) => other.due < due,
            Some(Weakest::Undated(_)) => insists && room.needs(due) && !room.is_overfull,
            Some(Weakest::Needed(other)) => match urgency {
                Urgency::Polite => false,
                Urgency::Insistent => other.due < due && !room.is_newest(other.due),
                Urgency::PassedOn => other.due < due,
            },
            None => false,
        };
        match (may_push_out, room.needs(due)) {
            (true, _) => Word::Send,
            (false, true) => Word::NoRoom,
            (false, false) => Word::TooOld,
        }
    }

    /// Takes a claim that [`Self::word`] allows. Returns the position of any that it pushed out.
    pub fn take(&mut self, claim: Claim, urgency: Urgency, room: Room) -> Option<u64> {
        let room = Room { is_overfull: room.is_overfull && urgency != Urgency::PassedOn, ..room };
        let loser = self.weakest(room).filter(|_| self.len() >= room.claims);
        self.insert(claim);
        self.remove(loser?);
        loser.map(Weakest::position)
    }

    /// Lists a copy that was found on the disk.
    pub fn adopt(&mut self, position: u64, round: Option<u32>) {
        match round {
            Some(round) => self.insert(Claim::first_of(round, position)),
            None => _ = self.undated.insert(position),
        }
    }

    /// Ends as many claims as pass `room`. Returns the copies that must go.
    pub fn trim(&mut self, room: Room) -> Vec<SpareCopy> {
        let mut gone = Vec::new();
        while self.len() > room.claims
            && let Some(weakest) = self.weakest(room)
        {
            let round = match weakest {
                Weakest::Extra(claim) | Weakest::Needed(claim) => Some(claim.due.round),
                Weakest::Undated(_) => None,
            };
            gone.extend(self.remove(weakest).map(|position| SpareCopy { position, round }));
        }
        gone
    }

    /// The claims that were due before `end`, and then the copies of version 0.7 if those have ended.
    pub fn ended(&self, end: Due, has_0_7_ended: bool) -> impl Iterator<Item = Weakest> {
        let dated = self.claims.keys().copied().take_while(move |it| it.due < end);
        let undated = self.undated.iter().copied().take_while(move |_| has_0_7_ended);
        dated.map(Weakest::Extra).chain(undated.map(Weakest::Undated))
    }

    /// Ends every claim on the copy at `position`.
    pub fn forget(&mut self, position: u64) {
        self.undated.remove(&position);
        while let Some(claim) = self.newest(position) {
            self.remove(Weakest::Extra(claim));
        }
    }

    fn len(&self) -> usize {
        self.claims_len + self.undated.len()
    }

    fn weakest(&self, room: Room) -> Option<Weakest> {
        let oldest = self.claims.keys().next().copied();
        let extra = oldest.filter(|it| !room.needs(it.due)).map(Weakest::Extra);
        let needed = oldest.map(Weakest::Needed);
        // Givers begin to replace them at the timetable's place on the ring, so those go first.
        let undated = self.undated.range(room.target.position..).chain(&self.undated).next();
        let undated = undated.copied().map(Weakest::Undated);
        if room.is_overfull { extra.or(needed).or(undated) } else { extra.or(undated).or(needed) }
    }

    fn insert(&mut self, claim: Claim) {
        *self.claims.entry(claim).or_default() += 1;
        *self.counts.entry((claim.due.round, claim.giver)).or_default() += 1;
        self.claims_len += 1;
    }

    /// Returns its position, if that was the last claim there.
    pub fn remove(&mut self, weakest: Weakest) -> Option<u64> {
        let position = match weakest {
            Weakest::Undated(position) => {
                self.undated.remove(&position);
                position
            }
            Weakest::Extra(claim) | Weakest::Needed(claim) => {
                let times = self.claims.get_mut(&claim)?;
                *times -= 1;
                if *times == 0 {
                    self.claims.remove(&claim);
                }
                let key = (claim.due.round, claim.giver);
                match self.count(claim) {
                    0 | 1 => self.counts.remove(&key),
                    count => self.counts.insert(key, count - 1),
                };
                self.claims_len -= 1;
                claim.due.position
            }
        };
        self.giver(position).is_none().then_some(position)
    }
}

#[cfg(test)]
mod tests {
    use super::{Urgency::*, *};

    /// The rounds 8 and 9 are needed.
    const ROOM: Room =
        Room { claims: 100, target: Due { round: 10, position: 0 }, is_overfull: false };

    fn give(ledger: &mut Ledger, round: u32, position: u64, urgency: Urgency, room: Room) -> Word {
        let claim = Claim { due: Due { round, position }, giver: Operator([1; 4]) };
        let word = ledger.word(claim.due, urgency, room);
        if word == Word::Send {
            ledger.take(claim, urgency, room);
        }
        word
    }

    fn kept(ledger: &Ledger) -> Vec<u64> {
        (0..1000).filter(|it| ledger.giver(*it).is_some()).collect()
    }

    #[test]
    fn a_blocks_two_newest_copies_outrank_the_third_and_give_way_only_to_one_that_insists() {
        let mut ledger = Ledger::default();
        for position in 0..200 {
            let round = if position < 100 { 7 } else { 8 };
            assert_eq!(give(&mut ledger, round, position, Polite, ROOM), Word::Send);
        }
        assert_eq!(kept(&ledger), Vec::from_iter(100..200));
        assert_eq!(give(&mut ledger, 7, 900, Insistent, ROOM), Word::TooOld);
        assert_eq!(give(&mut ledger, 9, 900, Polite, ROOM), Word::NoRoom);
        assert_eq!(give(&mut ledger, 8, 99, Insistent, ROOM), Word::NoRoom);
        assert_eq!(give(&mut ledger, 9, 900, Insistent, ROOM), Word::Send);
        let second_copies = (101..200).map(|position| SpareCopy { position, round: Some(8) });
        assert_eq!(ledger.trim(Room { claims: 1, ..ROOM }), Vec::from_iter(second_copies));
        let tight = Room { claims: 1, ..ROOM };
        assert_eq!(give(&mut ledger, 9, 901, Insistent, tight), Word::NoRoom);
    }

    /// B682. Anyone can invent blocks at positions of their choice.
    #[test]
    fn newer_copies_all_round_one_do_not_make_it_give_way_before_older_ones() {
        let mut ledger = Ledger::default();
        (900..999).for_each(|it| _ = give(&mut ledger, 7, it, Polite, ROOM));
        give(&mut ledger, 8, 500, Polite, ROOM);
        for position in (455..=545).filter(|it| *it != 500) {
            assert_eq!(give(&mut ledger, 9, position, Insistent, ROOM), Word::Send);
        }
        assert!(ledger.giver(500).is_some());
    }

    #[test]
    fn a_copy_lasts_as_long_as_its_newest_claim_and_each_claim_takes_room() {
        let mut ledger = Ledger::default();
        let room = Room { claims: 4, ..ROOM };
        for (round, position) in [(9, 1), (8, 1), (9, 1), (8, 2)] {
            assert_eq!(give(&mut ledger, round, position, Polite, room), Word::Send);
        }
        assert_eq!(give(&mut ledger, 9, 1, Polite, room), Word::NoRoom);
        assert_eq!(ledger.newest(1).map(|it| ledger.count(it)), Some(2));
        let ended = Vec::from_iter(ledger.ended(Due { round: 9, position: 0 }, false));
        assert_eq!(Vec::from_iter(ended.into_iter().filter_map(|it| ledger.remove(it))), [2]);
        assert_eq!(
            ledger.trim(Room { claims: 0, ..room }),
            [SpareCopy { position: 1, round: Some(9) }]
        );
        assert!(ledger.counts.is_empty());
    }

    #[test]
    fn copies_of_version_0_7_give_way_only_where_they_can_be_replaced() {
        let mut ledger = Ledger::default();
        (0..100).for_each(|it| ledger.adopt(it, None));
        let overfull = Room { is_overfull: true, ..ROOM };
        assert_eq!(give(&mut ledger, 9, 500, Insistent, overfull), Word::NoRoom);
        assert_eq!(give(&mut ledger, 9, 500, Polite, ROOM), Word::NoRoom);
        assert_eq!(give(&mut ledger, 7, 500, Insistent, ROOM), Word::TooOld);
        assert_eq!(give(&mut ledger, 8, 500, Insistent, ROOM), Word::Send);
        assert_eq!(give(&mut ledger, 9, 501, PassedOn, overfull), Word::Send);
        assert_eq!(kept(&ledger), Vec::from_iter((2..100).chain([500, 501])));
    }
}
