//! Tells when so many keepers have gone that every block needs a fresh copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use shelf_net::{
    identity::ServerId,
    placement::HOLDER_HOUSES,
    roster::{House, Member, Roster},
};
use shelf_node::expiring::Expiring;

use super::{
    Spares,
    timetable::{ROUND, ROUNDS_KEPT},
};

/// A smaller share of the ring leaves too few blocks short to matter. It is also what a raider
/// needs to have every block given again while it taps their holders (B683).
const NOTICED_FROM: f64 = 1.0 / 25.0;
/// One fresh copy for each block outweighs the loss of up to this share of the others.
const MENDED_BY_A_ROUND: f64 = 1.0 / 6.0;
const COUNTED_MAX: usize = 4096;

/// The keepers that have gone since this holder last ran ahead.
pub struct Losses {
    roster: Arc<Roster>,
    lost: BTreeMap<ServerId, Loss>,
    /// A server counts once while its copies last, however often it comes and goes.
    counted: Expiring<ServerId, ()>,
    /// Those of them that have come back with their copies, and so count once more if they lose them.
    returned: BTreeMap<ServerId, f64>,
    /// The counted ones that have yet to come back, with their shares.
    awaited: BTreeMap<ServerId, f64>,
}

struct Loss {
    /// Its part of the ring.
    share: f64,
    /// Otherwise it has its copies again if it comes back.
    is_final: bool,
}

impl Losses {
    pub fn new(roster: Arc<Roster>) -> Self {
        let counted = Expiring::new(COUNTED_MAX, ROUNDS_KEPT * ROUND);
        let (lost, returned, awaited) = Default::default();
        Self { roster, lost, counted, returned, awaited }
    }

    /// Counts the holders that were gone at the start, or each restart would forget a small loss,
    /// and a raider could take one such wave after another. They stay listed about as long as a
    /// copy lasts.
    pub fn count_the_absent(&mut self) {
        let roster = &self.roster;
        let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.admitted_in(*house));
        let points = |holder: &Member| f64::from(roster.ring().tenth().points_of(holder));
        let all_points: f64 = holders.clone().map(points).sum();
        for holder in holders.filter(|it| roster.member(&it.id()).is_none()) {
            let loss = Loss { share: points(holder) / all_points, is_final: false };
            self.lost.entry(holder.id()).or_insert(loss);
        }
    }

    /// Takes in the present roster, and returns how many rounds to run ahead.
    fn observe(&mut self, roster: Arc<Roster>, emptied: &BTreeSet<ServerId>) -> u32 {
        let before = mem::replace(&mut self.roster, roster.clone());
        let is_present =
            |id: &ServerId| roster.member(id).is_some_and(|it| it.house != House::Guard);
        self.lost.retain(|id, loss| loss.is_final || !is_present(id));

        let holders = || HOLDER_HOUSES.iter().flat_map(|house| before.house(*house));
        let points = |holder: &Member| u32::from(before.ring().tenth().points_of(holder));
        let all_points = holders().map(points).sum::<u32>().max(1);
        for holder in holders() {
            let id = holder.id();
            let was_emptied = emptied.contains(&id);
            if (was_emptied || !is_present(&id)) && self.counted.get(&id).is_none() {
                let share = f64::from(points(holder)) / f64::from(all_points);
                self.lost.entry(id).or_insert(Loss { share, is_final: was_emptied });
            }
        }

        self.count_second_losses(emptied);

        let share: f64 = self.lost.values().map(|it| it.share).sum();
        if share < NOTICED_FROM {
            return 0;
        }
        for (id, loss) in mem::take(&mut self.lost) {
            self.counted.insert(id, ());
            if !loss.is_final {
                self.awaited.insert(id, loss.share);
            }
        }
        (share / MENDED_BY_A_ROUND).ceil() as u32
    }

    /// A passing outage must not hide a real loss of the same server.
    fn count_second_losses(&mut self, emptied: &BTreeSet<ServerId>) {
        let Self { roster, lost, counted, returned, awaited, .. } = self;
        returned.retain(|id, _| counted.get(id).is_some());
        let is_gone = |id: &ServerId| {
            emptied.contains(id) || roster.admitted(id).is_none() || roster.is_away(id)
        };
        let gone = returned.extract_if(.., |id, _| is_gone(id));
        lost.extend(gone.map(|(id, share)| (id, Loss { share, is_final: true })));
        awaited.retain(|id, _| !is_gone(id));
        returned.extend(awaited.extract_if(.., |id, _| roster.member(id).is_some()));
    }
}

impl Spares {
    /// Notes that a holder has lost the copies that it kept. A new one had none.
    pub(crate) fn note_emptied(&self, keeper: ServerId) {
        let roster = self.node.directory.current();
        if roster.member(&keeper).is_some() && !roster.is_new(&keeper) {
            self.emptied.lock().insert(keeper);
        }
    }

    /// How many rounds to run ahead, for the keepers that have gone since the last call.
    pub(super) fn rounds_for(&self, losses: &mut Losses) -> u32 {
        losses.observe(self.node.directory.current(), &mem::take(&mut self.emptied.lock()))
    }
}
