//! The client's end of a leg's [tether](shelf_circuit::tether).

use std::time::Duration;

use shelf_circuit::{Broken, tether::Item};
use shelf_net::{
    identity::ServerId,
    link::{Outbox, frame::Kind},
};

use super::Circuit;

impl Circuit {
    /// Every server after the guard that it uses now, or has ordered a tail to.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        let couriers = self.tails.values().map(|tail| tail.courier);
        self.path.usher.into_iter().chain([self.path.middle]).chain(couriers)
    }

    /// Whether it waits for its usher to answer through a new guard.
    pub fn is_resuming(&self) -> bool {
        self.resuming_for.is_some()
    }

    /// Asks its usher to go on with it through `guard`. Fails if it has none yet, or is ending.
    pub fn resume(&mut self, guard: ServerId, outbox: &mut Outbox) -> Result<(), Broken> {
        let usher = self.path.usher.filter(|_| !self.is_draining()).ok_or(Broken)?;
        let request = self.tether.as_mut().ok_or(Broken)?.request()?;
        let runs = [self.running.is_some().into()];
        outbox.push(Kind::Resume, self.id, &[usher.as_bytes(), &runs, &request]);
        self.guard = guard;
        self.resuming_for = Some(Duration::ZERO);
        // The usher says so again if it is still true.
        self.pulse.forgive();
        Ok(())
    }

    /// Takes the usher's answer, and sends again what it lacks.
    pub(super) fn handle_resumed(
        &mut self,
        answer: &mut [u8],
        outbox: &mut Outbox,
    ) -> Result<(), Broken> {
        let tether = self.tether.as_mut().filter(|_| self.resuming_for.is_some()).ok_or(Broken)?;
        tether.handle_answer(answer)?;
        for item in [Item::Note, Item::Cell] {
            tether
                .missing(item)
                .for_each(|body| outbox.push_by_kind(kind_of(item), self.id, &[body]));
        }
        self.resuming_for = None;
        let pipes = self.tails.values().filter_map(|tail| tail.pipe.as_ref());
        pipes.for_each(|pipe| pipe.move_to(self.guard));
        Ok(())
    }

    /// Every cell and note must leave by this, so that it is counted.
    pub(super) fn send(&mut self, item: Item, body: &[u8], outbox: &mut Outbox) {
        if let Some(tether) = &mut self.tether {
            tether.sent(item, body);
        }
        // Otherwise it goes with the others that the usher lacks.
        if !self.is_resuming() {
            outbox.push_by_kind(kind_of(item), self.id, &[body]);
        }
    }

    pub(super) fn count_received(&mut self, kind: Kind) {
        let item = [Item::Cell, Item::Note].into_iter().find(|item| kind_of(*item) == kind);
        if let (Some(tether), Some(item)) = (&mut self.tether, item) {
            tether.received(item);
        }
    }
}

fn kind_of(item: Item) -> Kind {
    match item {
        Item::Cell => Kind::Cell,
        Item::Note => Kind::Note,
    }
}
