//! What a leg's [usher](shelf_circuit::usher) does beyond a guard's work.

use std::{sync::Arc, time::Duration};

use shelf_circuit::{tether::Tether, usher::Usher};
use shelf_net::lane::{Direction, Lane};
use tokio::time::Instant;

use super::{Relay, bandwidth::Grant, hop::Hop, port::End};

/// A note goes back a multiple of this after the one that it answers, or the guard could time how far
/// away the middle is. One covers a dial and a handshake at a round trip of 130 ms.
const NOTE_STEP: Duration = Duration::from_millis(400);
/// The same once the middle has answered. A standby takes one more round trip, and more wake-ups.
const LATER_NOTE_STEP: Duration = Duration::from_millis(480);

pub struct Ushering {
    pub relay: Arc<Relay>,
    /// Until the middle has answered.
    pub keys: Option<Usher>,
    /// When the latest note came up.
    pub asked_at: Instant,
    /// Those that wait to go back.
    pub notes: Vec<Vec<u8>>,
    pub tether: Tether,
    /// Set while the leg has no way back, and its client may yet come through another guard.
    pub awaited_until: Option<Instant>,
    /// What the client was last told of the links further on.
    pub is_stalled: bool,
    step: Duration,
    loan: Option<Grant>,
}

/// What an usher sends for a leg that runs.
fn rate(lane: Lane) -> u64 {
    lane.relay_rate(Direction::Down) + lane.relay_rate(Direction::Up)
}

impl Ushering {
    /// Answers a `Create`. Returns the body of the `Created` too.
    pub fn answer(relay: &Arc<Relay>, lane: Lane, share: &[u8]) -> Result<(Self, Vec<u8>), End> {
        let (keys, tether, reply) = Usher::answer(&relay.node.identity, lane as u8, share)?;
        Ok((
            Self {
                relay: relay.clone(),
                keys: Some(keys),
                asked_at: Instant::now(),
                notes: Vec::new(),
                tether,
                awaited_until: None,
                is_stalled: false,
                step: NOTE_STEP,
                loan: None,
            },
            reply,
        ))
    }

    /// Borrows the bandwidth for `leg` to run.
    pub fn run(&mut self, leg: &Arc<Hop>, lane: Lane) -> Result<(), End> {
        let loan = self.loan.insert(self.relay.reserve(lane, rate(lane))?);
        loan.pays_for(&self.relay.node.host, leg, |leg| leg.close(End::NoRoom));
        Ok(())
    }

    /// Gives back what the leg no longer needs on `lane`.
    pub fn step_down(&self, lane: Lane) {
        self.loan.iter().filter_map(Grant::loan).for_each(|it| it.shrink_to(rate(lane)));
    }

    /// When a note that has come down by `now` goes on.
    pub fn note_due(&mut self, now: Instant) -> Instant {
        let step = std::mem::replace(&mut self.step, LATER_NOTE_STEP);
        self.asked_at + step * ((now - self.asked_at).div_duration_f64(step) as u32 + 1)
    }
}

impl Drop for Ushering {
    fn drop(&mut self) {
        self.relay.tethers.remove(&self.tether.name());
    }
}
