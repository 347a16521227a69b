//! How people name an entry: by its number, and its short hash if a fork has given two one number.

use std::{fmt, str::FromStr};

use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use serde::{Deserialize, Serialize};

use super::Entry;

/// See [`Entry::short_hash`].
pub type ShortHash = [u8; 4];

/// Written as `2`, or as `2-9f03c1aa`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    pub number: u64,
    pub mark: Option<ShortHash>,
}

/// A text is no label.
#[derive(Debug, thiserror::Error)]
#[error("an entry is named by its number, or like 2-9f03c1aa if two share that")]
pub struct LabelError;

impl Label {
    /// The plainest one that tells `entry` from the others among `all` that have its `number`.
    pub fn among<'a>(number: u64, entry: &Entry, all: impl Iterator<Item = &'a Entry>) -> Self {
        let mut others = all.filter(|it| !it.is_like(entry)).peekable();
        let is_twin = |it: &Entry| it.title == entry.title && it.keys[0] == entry.keys[0];
        let is_shared = others.peek().is_some();
        let short_hash =
            || if others.any(is_twin) { entry.full_hash() } else { entry.short_hash() };
        Self { number, mark: is_shared.then(short_hash) }
    }

    /// Whether it can mean `entry`, which has `number`.
    pub fn fits(&self, number: u64, entry: &Entry) -> bool {
        self.number == number && self.mark.is_none_or(|it| entry.answers_to(it))
    }

    /// Whether both can mean one entry.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.number == other.number && self.mark.zip(other.mark).is_none_or(|(a, b)| a == b)
    }
}

impl From<u64> for Label {
    fn from(number: u64) -> Self {
        Self { number, mark: None }
    }
}

impl FromStr for Label {
    type Err = LabelError;

    fn from_str(text: &str) -> Result<Self, LabelError> {
        let mut parts = text.trim().splitn(2, '-');
        let number = parts.next().and_then(|it| it.parse().ok()).ok_or(LabelError)?;
        let short_hash = |text: &str| HEX.decode(text.as_bytes()).ok()?.try_into().ok();
        Ok(Self {
            number,
            mark: parts.next().map(|it| short_hash(it).ok_or(LabelError)).transpose()?,
        })
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.number)?;
        self.mark.iter().try_for_each(|short_hash| write!(f, "-{}", HEX.encode(short_hash)))
    }
}
