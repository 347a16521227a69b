//! Whether a carrier has its lane, and if not, why.

use serde::{Deserialize, Serialize};
use shelf_net::{lane::CIRCUITS_PER_LINK, time::Instant};

use super::{Carrier, control::Report, timing::NO_CIRCUIT_TIMEOUT};

/// How a carrier's links are doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// Whether a fetch can make progress.
    pub ready: bool,
    pub state: State,
    /// Circuits that are running now.
    pub circuits: usize,
    /// Why none runs, or why those that do carry only part of the lane.
    pub outage: Option<Outage>,
}

/// A carrier's status in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Connecting,
    Online,
    Offline,
    /// Servers answer, but have no room for this lane, and it has no lower step.
    Busy,
}

/// The likeliest reason why a carrier lacks circuits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outage {
    /// Nothing comes back from any guard's address.
    NoGuardAnswers,
    /// The roster has no guard, or most of the addresses answer but no longer as guards.
    GuardsGone,
    /// The guards that answer speak another version of the protocol.
    OtherVersion,
    /// A guard answers, but no middle and courier behind it do.
    NoPath,
    /// Servers have no room for this lane, or have given its room to slower ones.
    Full,
    /// The client's own connection cannot carry this lane.
    SlowLine,
}

impl Carrier {
    /// How the links are doing now.
    pub fn status(&self) -> Status {
        let now = Instant::now();
        let (circuits, changed_at) = self.shared.pipes.count();
        let Report { lane, outage, is_shut_out, is_line_narrow, is_lowered, .. } =
            self.shared.report();
        let state = match circuits {
            1.. => State::Online,
            0 if lane.lower().is_none() && is_shut_out => State::Busy,
            0 if now - changed_at < NO_CIRCUIT_TIMEOUT && !self.stays_offline() => {
                State::Connecting
            }
            0 => State::Offline,
        };
        let is_short = circuits < lane.links() * CIRCUITS_PER_LINK;
        let outage = (circuits == 0 || is_short && outage == Outage::Full).then_some(outage);
        let outage = outage.or(is_lowered.then_some(Outage::Full));
        // A narrow line also starves handshakes, so it explains a lack of paths too.
        let outage = match outage {
            None | Some(Outage::NoPath | Outage::Full) if is_line_narrow => Some(Outage::SlowLine),
            other => other,
        };
        Status { ready: circuits > 0, state, circuits, outage }
    }
}
