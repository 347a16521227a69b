//! What nodes send each other to come level.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Amendment, Delta, TableName, legacy, list::Amended, wire};

/// No encoded [`Update`] is longer, even one that holds a whole table of the largest size.
pub const UPDATE_BYTES_MAX: usize = 2 << 20;

/// How much a node holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub amendments: usize,
    pub snapshot: Option<TableName>,
    /// The last difference did not fit its table.
    pub(crate) wants_whole: bool,
    /// By signer.
    pub(crate) lists: BTreeMap<u8, u64>,
    /// Those from before 0.6, which a node has only until its first snapshot.
    pub(crate) old_lists: BTreeMap<u8, u64>,
}

/// A piece of news for [`crate::Known`]. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update(pub(crate) News);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum News {
    Table(Delta),
    List(Amended),
    /// The amendments that follow the first `after`.
    Chain {
        after: usize,
        amendments: Vec<Amendment>,
    },
    OldList(legacy::SignedList),
}

/// Why an update changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadUpdate {
    #[error("it is damaged: its contents are not what the stewards signed")]
    Damaged,
    #[error("it was not signed by enough of this network's stewards")]
    Forged,
    #[error("it was signed by stewards who have been replaced")]
    Former,
    #[error("it builds on a version that we do not have")]
    Gap,
    #[error("it is older than the roster that we have")]
    Stale,
    #[error("it lacks a decision that our roster has")]
    Rival,
}

impl From<Delta> for Update {
    fn from(delta: Delta) -> Self {
        Self(News::Table(delta))
    }
}

impl Update {
    /// Whether it holds rows or amendments, and not just a list.
    pub fn is_decision(&self) -> bool {
        matches!(self.0, News::Table(_) | News::Chain { .. })
    }

    /// How many bytes it takes to send.
    pub fn size(&self) -> usize {
        wire::encode(self).len()
    }
}
