//! The verdict on a file, which gives both a search its count and a preview its warning.

/// How much of a file's text was read. Every reader ends by giving one, and there is no default.
#[must_use = "a file that was read in part must be counted"]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// Each of its parts was read, or is of a kind that is known to hold no text.
    Whole,
    Partial,
}

impl Coverage {
    pub fn whole_if(is_proven: bool) -> Self {
        if is_proven { Self::Whole } else { Self::Partial }
    }

    pub fn is_partial(self) -> bool {
        self == Self::Partial
    }
}

/// Of two parts together.
impl std::ops::BitAnd for Coverage {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        if self.is_partial() { self } else { other }
    }
}

impl std::ops::BitAndAssign for Coverage {
    fn bitand_assign(&mut self, other: Self) {
        *self = *self & other;
    }
}
