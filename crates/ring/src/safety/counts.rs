//! Works out how many blocks lack a copy, from what holders say of the copies that they have.

use std::iter::Sum;

use serde::{Deserialize, Serialize};

/// Copies, by how many their blocks have. In a sum over all holders, a block counts once for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyCounts {
    pub with_one: u64,
    pub with_two: u64,
    /// Or more.
    pub with_three: u64,
}

impl CopyCounts {
    /// How many blocks have one or two copies.
    pub fn short_blocks(self) -> u64 {
        self.with_one.saturating_add(self.with_two.div_ceil(2))
    }

    /// Their share of all blocks, rounded up.
    pub fn short_percent(self) -> u64 {
        let short = u128::from(self.short_blocks());
        let all = short + u128::from(self.with_three / 3);
        (100 * short).div_ceil(all.max(1)) as u64
    }
}

impl Sum for CopyCounts {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, it| Self {
            with_one: sum.with_one.saturating_add(it.with_one),
            with_two: sum.with_two.saturating_add(it.with_two),
            with_three: sum.with_three.saturating_add(it.with_three),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn b5001_a_block_that_is_short_weighs_as_much_as_one_that_is_not() {
        // Of 100 blocks, 6 have one copy and 32 have two.
        let counts = CopyCounts { with_one: 6, with_two: 2 * 32, with_three: 3 * 62 };
        assert_eq!((counts.short_blocks(), counts.short_percent()), (38, 38));
        let lie = CopyCounts { with_one: u64::MAX, with_two: u64::MAX, with_three: 0 };
        assert_eq!([lie, counts].into_iter().sum::<CopyCounts>().short_percent(), 100);
    }
}
