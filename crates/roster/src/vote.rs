//! One steward's signed wish for one row. It changes nothing until a majority wish the same.

use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;

use crate::{
    Network, Row,
    identity::{Identity, ServerId},
    wire,
};

const LABEL: &str = "lanternshelf 6 vote";

/// Why a steward votes as it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Its person said so.
    Ordered,
    /// Its person approved what a volunteer asked for. The volunteer can still withdraw that.
    Requested,
    /// It follows from what the steward sees now, and lasts only while the steward says so.
    Observed,
    /// No vote: it takes back an earlier one.
    Withdrawn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// The voter's number as a signer.
    pub steward: u8,
    /// A steward has one vote on each subject, and a higher serial replaces it.
    pub serial: u64,
    pub reason: Reason,
    pub row: Row,
    signature: Signature,
}

impl Vote {
    /// `None` if `voter` is not a present steward.
    pub fn new(
        network: &Network,
        voter: &Identity,
        serial: u64,
        reason: Reason,
        row: Row,
    ) -> Option<Self> {
        let steward = network.steward(&ServerId::of(voter))? as u8;
        let signature = voter.sign(LABEL, &wire::encode(&(network.id, serial, reason, &row)));
        Some(Self { steward, serial, reason, row, signature })
    }

    /// Whether a present steward signed it, for a row that may exist.
    pub(crate) fn is_genuine(&self, network: &Network) -> bool {
        let Self { steward, serial, reason, row, signature } = self;
        let message = wire::encode(&(network.id, serial, reason, row));
        let voter = network.steward_in(usize::from(*steward));
        row.version > 0
            && row.fact.is_sound()
            && voter.is_some_and(|it| it.id.signed(LABEL, &message, signature))
    }

    pub(crate) fn is_for(&self, row: &Row) -> bool {
        self.reason != Reason::Withdrawn && self.row == *row
    }
}
