//! Which way a text runs, where its author does not say.
//!
//! A browser would go by the first letter, and so turn round an Arabic paragraph that starts "BBC".

use unicode_bidi::{BidiClass, bidi_class};

/// A running count of the letters of each direction.
#[derive(Clone, Copy, Default)]
pub struct Letters {
    ltr: usize,
    rtl: usize,
}

impl Letters {
    pub fn count(&mut self, text: &str) {
        for class in text.chars().map(bidi_class) {
            self.ltr += usize::from(class == BidiClass::L);
            self.rtl += usize::from(matches!(class, BidiClass::R | BidiClass::AL));
        }
    }

    pub fn total(self) -> usize {
        self.ltr + self.rtl
    }

    /// The direction of most letters since `earlier`.
    ///
    /// Right-to-left letters count double: those scripts leave out vowels and often quote Latin names.
    pub fn direction_since(self, earlier: Self) -> Option<&'static str> {
        match (self.ltr - earlier.ltr, self.rtl - earlier.rtl) {
            (0, 0) => None,
            (ltr, rtl) if 2 * rtl > ltr => Some("rtl"),
            _ => Some("ltr"),
        }
    }
}
