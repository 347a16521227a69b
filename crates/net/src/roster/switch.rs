//! The switch-over from the rules of version 0.3 to those of 0.4.
//!
//! A steward votes for it with a mark among its passes, in the state `Unknown`. Version 0.3 checks
//! and passes on such a list like any other, and counts the mark for nothing. The same list has
//! every older server as silent, so a roster that has switched over has no older server present.

use shelf_format::{PassKey, signing::PublicKey};

use super::{Draft, DraftError, PassState, Roster, SignedList, list::Notes};

const MARK: PassKey = PassKey(PublicKey(*b"lanternshelf rules of version 04"));

/// Why a write is refused for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the network is being upgraded, and takes no tokens or posts until its stewards have switched \
     it over. Nothing is lost: try again later"
)]
pub struct NotSwitchedOver;

impl Roster {
    /// Whether a majority of the stewards have switched the network over. If so, every present
    /// server runs 0.4 or later.
    pub fn is_switched_over(&self) -> bool {
        self.switched_over
    }

    /// The check before a write whose rules changed in 0.4.
    pub fn require_switched_over(&self) -> Result<(), NotSwitchedOver> {
        self.switched_over.then_some(()).ok_or(NotSwitchedOver)
    }
}

impl SignedList {
    /// Whether this steward has voted to switch over.
    pub fn is_switched_over(&self) -> bool {
        self.list.notes.is_switched_over()
    }
}

impl Draft {
    /// Votes to switch over, for good. The caller marks every older server as silent.
    pub fn switch_over(&mut self) -> Result<(), DraftError> {
        self.set_pass(MARK, PassState::Unknown)
    }
}

impl Notes {
    pub(super) fn is_switched_over(&self) -> bool {
        self.passes.iter().any(|(key, _)| *key == MARK)
    }

    /// The passes without the marks, which are kept last.
    pub(super) fn real_passes(&self) -> &[(PassKey, PassState)] {
        let marks = self.passes.iter().rev().take_while(|it| it.1 == PassState::Unknown).count();
        &self.passes[..self.passes.len() - marks]
    }
}
