//! What a courier's check found of a stripe. A holder that did not answer is not one that said no.

use serde::{Deserialize, Serialize};
use shelf_format::COLUMNS;

/// The copies of one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyCount {
    /// Operators that say they hold it.
    pub seen: u8,
    /// Further copies that it may have, at rightful holders that did not answer.
    pub unknown: u8,
}

/// One count for each column.
///
/// On the wire the `seen` come first, and the `unknown` follow if there are any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>")]
pub struct CopyCounts(pub [CopyCount; COLUMNS]);

impl CopyCount {
    /// The most copies that it can have.
    pub fn at_best(self) -> u8 {
        self.seen.saturating_add(self.unknown)
    }
}

impl From<Vec<u8>> for CopyCounts {
    fn from(bytes: Vec<u8>) -> Self {
        let at = |index: usize| bytes.get(index).copied().unwrap_or(0);
        Self(std::array::from_fn(|it| CopyCount { seen: at(it), unknown: at(COLUMNS + it) }))
    }
}

impl From<CopyCounts> for Vec<u8> {
    fn from(CopyCounts(counts): CopyCounts) -> Self {
        let unknown = counts.map(|it| it.unknown);
        let unknown = if unknown == [0; COLUMNS] { &[][..] } else { &unknown };
        [&counts.map(|it| it.seen), unknown].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    #[test]
    fn the_layout_is_pinned() {
        let mut counts = CopyCounts([CopyCount { seen: 2, unknown: 0 }; COLUMNS]);
        assert_eq!(wire::encode(&counts), [&[24][..], &[2; 24]].concat());
        assert_eq!(wire::decode(&wire::encode(&counts)), Ok(counts));
        counts.0[0].unknown = 1;
        assert_eq!(wire::encode(&counts), [&[48][..], &[2; 24], &[1], &[0; 23]].concat());
        assert_eq!(wire::decode(&wire::encode(&counts)), Ok(counts));
    }
}
