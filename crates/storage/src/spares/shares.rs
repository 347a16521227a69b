//! Each operator's part of the ring, which bounds what it can have a keeper do.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use shelf_net::{
    placement::HOLDER_HOUSES,
    roster::{Member, Operator, Roster},
};

/// They are added up once for each roster, or every offer would walk the fleet.
#[derive(Default)]
pub struct Shares(Mutex<Option<(Arc<Roster>, [Points; 2])>>);

struct Points {
    by_operator: BTreeMap<Operator, usize>,
    all: usize,
}

impl Shares {
    /// The part of `whole` that goes to `operator` by its points: on the ring, or on the settled
    /// one, where its blocks may still lie.
    pub fn of(&self, roster: &Arc<Roster>, operator: Operator, whole: usize) -> usize {
        let mut last = self.0.lock();
        last.take_if(|(old, _)| !Arc::ptr_eq(old, roster));
        let (_, rings) = last.get_or_insert_with(|| {
            let is_settled = |it: &Member| !roster.is_growing() || !roster.is_new(&it.id());
            (roster.clone(), [Points::among(roster, |_| true), Points::among(roster, is_settled)])
        });
        let share =
            |it: &Points| whole * it.by_operator.get(&operator).unwrap_or(&0) / it.all.max(1);
        share(&rings[0]).max(share(&rings[1]))
    }
}

impl Points {
    fn among(roster: &Roster, counts: impl Fn(&Member) -> bool) -> Self {
        let mut by_operator = BTreeMap::new();
        let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.counted_in(*house));
        for holder in holders.filter(|it| counts(it)) {
            let points = roster.ring().tenth().points_of(holder);
            *by_operator.entry(holder.operator).or_default() += usize::from(points);
        }
        Self { all: by_operator.values().sum(), by_operator }
    }
}
