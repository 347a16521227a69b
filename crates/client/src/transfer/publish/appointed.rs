//! Couriers that the client draws to pick a publish's randomizers, in place of its circuits' own.
//!
//! A courier that picked for every copy of a story could stack them all on stripes that one small
//! set of servers can destroy (B3001). So each copy starts at another place in one order.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use shelf_net::{
    identity::ServerId,
    roster::{House, Member, Roster},
};

use crate::carrier::paths::race;

/// One courier that passes a pick on could otherwise refuse until a friend came up (R9).
const COURIERS_TO_PASS_OVER: usize = 2;
/// Stripes in a row that could not be downloaded, after which their picker is passed over.
const BAD_PICKS_MAX: u32 = 3;

/// Which couriers pick the randomizers for one of several copies.
#[derive(Clone, Copy)]
pub struct PickerDraw {
    /// The same for all the copies, and whenever one of them is resumed.
    pub secret: [u8; 32],
    /// Counted from 0.
    pub copy: usize,
    pub copies: usize,
}

pub(super) struct Appointed {
    in_turn: Vec<ServerId>,
    records: Mutex<BTreeMap<ServerId, Record>>,
}

#[derive(Default)]
struct Record {
    /// The couriers that brought no pick of its.
    unreached_by: BTreeSet<ServerId>,
    bad_picks: u32,
}

impl Appointed {
    /// With as many operators as copies, each is among the first two for at most two copies.
    pub(super) fn new(draw: PickerDraw, roster: &Roster) -> Self {
        let mut ranked = race(&draw.secret, b"pickers", roster, House::Courier);
        ranked.retain(|it| roster.member(&it.id()).is_some());
        let mut operators = BTreeSet::new();
        let (mut firsts, others): (Vec<_>, Vec<_>) =
            ranked.into_iter().partition(|it| operators.insert(it.operator));
        let start = (draw.copy * firsts.len()).checked_div(draw.copies).unwrap_or(0);
        firsts.rotate_left(start.min(operators.len()));
        let in_turn = firsts.iter().chain(&others).map(Member::id).collect();
        Self { in_turn, records: Mutex::default() }
    }

    /// Those who have not been passed over, in turn. If that leaves no pair, all get another chance.
    pub(super) fn in_turn(&self) -> Vec<ServerId> {
        let mut records = self.records.lock();
        let mut left = self.in_turn.clone();
        left.retain(|it| !records.get(it).is_some_and(Record::is_passed_over));
        if left.len() >= 2 {
            return left;
        }
        records.clear();
        self.in_turn.clone()
    }

    pub(super) fn note_unreached(&self, picker: ServerId, by: &[ServerId]) {
        self.records.lock().entry(picker).or_default().unreached_by.extend(by);
    }

    pub(super) fn note_download(&self, picker: ServerId, is_good: bool) {
        let mut records = self.records.lock();
        let record = records.entry(picker).or_default();
        match is_good {
            true => *record = Record::default(),
            false => record.bad_picks += 1,
        }
    }
}

impl Record {
    fn is_passed_over(&self) -> bool {
        self.unreached_by.len() >= COURIERS_TO_PASS_OVER || self.bad_picks >= BAD_PICKS_MAX
    }
}
