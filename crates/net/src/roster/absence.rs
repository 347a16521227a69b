//! Which stewards have lately been down, so that every reporter leaves out the same signatures.
//!
//! Other reporters excuse the signature of a steward that is down. So one that hides from the other
//! stewards could sign for one reporter alone, and a courier would know that reporter's tokens.
//! A steward names such a fellow with a mark among its passes, which older versions ignore.

use shelf_format::{PassKey, signing::PublicKey};

use super::{Draft, Network, PassState, Roster, SignedList};
use crate::identity::ServerId;

const MARK_START: &[u8] = b"absent steward";

impl Roster {
    /// Whether a majority of the stewards say that `steward` has lately been down.
    pub fn is_absent(&self, steward: &ServerId) -> bool {
        self.absent.contains(steward)
    }
}

impl SignedList {
    pub fn reports_absent(&self, steward: &ServerId) -> bool {
        self.list.notes.passes.contains(&mark(steward))
    }
}

impl Draft {
    /// Names these stewards, and no others, as having lately been down.
    pub fn set_absent(&mut self, stewards: &[ServerId]) {
        let marks = Vec::from_iter(stewards.iter().map(mark));
        let is_mark = |it: &(PassKey, PassState)| {
            it.1 == PassState::Unknown && it.0.0.0.starts_with(MARK_START)
        };
        self.edit_notes(|notes| notes.passes.retain(|it| !is_mark(it) || marks.contains(it)));
        for (key, state) in marks {
            // A full list goes without it.
            let _ = self.set_pass(key, state);
        }
    }
}

pub(super) fn tally(network: &Network, lists: &[SignedList]) -> Vec<ServerId> {
    let votes = |id: &ServerId| lists.iter().filter(|it| it.reports_absent(id)).count();
    network.stewards.iter().map(|it| it.id).filter(|id| votes(id) >= network.majority()).collect()
}

fn mark(steward: &ServerId) -> (PassKey, PassState) {
    let mut key = *steward.as_bytes();
    key[..MARK_START.len()].copy_from_slice(MARK_START);
    (PassKey(PublicKey(key)), PassState::Unknown)
}
