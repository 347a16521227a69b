//! Notices transparency that the renderer draws wrongly, and with no warning.

use hayro::hayro_interpret::BlendMode;

/// The groups that are being drawn.
#[derive(Default)]
pub struct Groups {
    /// For each, whether what is in it should blend with what lies under it.
    is_open_below: Vec<bool>,
    pub is_misdrawn: bool,
}

impl Groups {
    /// A group that is itself blended shows what lies under it in any case.
    pub fn enter(&mut self, blend: BlendMode, is_isolated: bool) {
        self.is_open_below.push(!is_isolated && blend == BlendMode::Normal);
    }

    pub fn leave(&mut self) {
        self.is_open_below.pop();
    }

    pub fn draw(&mut self, blend: BlendMode) {
        self.is_misdrawn |= self.misdraws(blend);
    }

    /// The renderer isolates every group, so a highlight in one hides the text under it.
    pub fn misdraws(&self, blend: BlendMode) -> bool {
        blend != BlendMode::Normal && self.is_open_below.last() == Some(&true)
    }
}
