//! The client's end of a leg's [tether](shelf_circuit::tether).

use std::time::Duration;

use shelf_circuit::Broken;
use shelf_net::{
    identity::ServerId,
    link::{Outbox, frame::Kind},
};

use super::Circuit;

impl Circuit {
    /// Every server after the guard that it uses now, or has ordered a tail to.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.path.usher.into_iter().chain([self.path.middle]).chain(self.couriers())
    }

    /// Whether it waits for its usher to answer through a new link. It may run meanwhile.
    pub fn is_resuming(&self) -> bool {
        self.resuming_for.is_some()
    }

    /// Asks its usher to go on with it through `guard`. Fails if no usher has answered it yet.
    pub fn resume(&mut self, guard: ServerId, outbox: &mut Outbox) -> Result<(), Broken> {
        let usher = self.path.usher.ok_or(Broken)?;
        let request = self.tether.as_mut().ok_or(Broken)?.request()?;
        // In line with the cells, so that it is ahead of a `Run`.
        outbox.push(Kind::Resume, self.id, &[usher.as_bytes(), &request]);
        self.guard = guard;
        self.resuming_for = Some(Duration::ZERO);
        // The usher says so again if it is still stalled.
        self.pulse.forgive();
        Ok(())
    }

    /// Takes the usher's answer, and sends the notes that it lacks.
    pub(super) fn handle_resumed(
        &mut self,
        answer: &mut [u8],
        outbox: &mut Outbox,
    ) -> Result<(), Broken> {
        let tether = self.tether.as_mut().filter(|_| self.resuming_for.is_some()).ok_or(Broken)?;
        tether.handle_answer(answer)?;
        tether.missing().for_each(|note| outbox.push_by_kind(Kind::Note, self.id, &[note]));
        self.resuming_for = None;
        Ok(())
    }

    /// Every `Note` frame must leave by this, so that it is counted.
    pub(super) fn send_note(&mut self, note: &[u8], outbox: &mut Outbox) {
        if let Some(tether) = &mut self.tether {
            tether.sent(note);
        }
        // Otherwise it goes after the others that the usher lacks.
        if !self.is_resuming() {
            outbox.push_by_kind(Kind::Note, self.id, &[note]);
        }
    }
}
