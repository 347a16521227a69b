//! Anything that is drawn or placed in an office file, and whether it can hide what lies under it.

use shelf_document::colours::Paint;

/// In points. A thinner box or line is a rule.
const SIDE_MIN: f64 = 5.0;
/// In points, a line or two. A higher shape may be a figure, a title or a panel.
const BAR_HEIGHT_MAX: f64 = 40.0;
/// A line with so many bends is a scribble.
const BENDS_MIN: usize = 12;

/// Whether a shape hides text. No text is laid out, so the answer is often not known.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    #[default]
    Harmless,
    /// The file is only partly checked.
    Unknown,
    Finding,
}

/// Lengths are in points.
#[derive(Clone, Default)]
pub struct Shape {
    /// A group and a chart count as one, since their parts are not told apart.
    pub is_picture: bool,
    pub is_filled: bool,
    pub fill: Paint,
    /// Whether that is settled, so that its style has no say.
    pub has_own_fill: bool,
    pub is_see_through: bool,
    /// The width of its line, and how often that bends.
    pub pen: f64,
    pub bends: usize,
    /// Whether it is hidden, or has the text flow around it.
    pub is_out_of_the_way: bool,
    pub is_behind_text: bool,
    pub text: String,
    /// Its top left corner, if the file gives that.
    pub corner: Option<[f64; 2]>,
    pub size: [f64; 2],
}

impl Shape {
    pub fn has_words(&self) -> bool {
        !self.text.trim().is_empty()
    }

    fn has_solid_fill(&self) -> bool {
        self.is_filled && !self.is_see_through
    }

    /// Whether it could hide a word that lay under it.
    pub fn is_opaque(&self) -> bool {
        let has_area = self.size.iter().all(|side| *side >= SIDE_MIN);
        let is_inked = self.is_picture || self.has_solid_fill() || self.bends >= BENDS_MIN;
        // A thick frame around text is no marker's stroke across it.
        let is_stroke = self.pen >= SIDE_MIN && self.size[1] <= 2.0 * self.pen;
        !self.is_out_of_the_way && (has_area && is_inked || is_stroke)
    }

    fn is_low(&self) -> bool {
        self.size[1] <= BAR_HEIGHT_MAX
    }

    pub fn is_black_bar(&self) -> bool {
        self.is_opaque() && self.has_solid_fill() && self.fill.is_dark() && self.is_low()
    }

    /// Whether it looks like what people hide words with, wherever it lies.
    fn looks_like_a_cover(&self) -> bool {
        let is_blank = self.fill.is_like(Paint::WHITE) && !self.has_words();
        !self.is_picture
            && (self.is_low() || self.has_solid_fill() && (self.fill.is_dark() || is_blank))
    }

    /// In a text or on a sheet, where it is tied to a paragraph or cell that may have words.
    pub fn in_text(&self, is_tied_to_words: bool) -> Verdict {
        match self {
            // Black text cannot be read on it, and white text can.
            _ if self.is_behind_text && self.is_black_bar() => Verdict::Unknown,
            _ if self.is_behind_text || !self.is_opaque() => Verdict::Harmless,
            _ if is_tied_to_words || self.is_low() || !self.is_picture => Verdict::Finding,
            // Mostly a figure, for which room was left.
            _ => Verdict::Unknown,
        }
    }

    /// On a slide, over an earlier shape.
    pub fn on(&self, lower: &Self) -> Verdict {
        let verdict = if lower.has_words() && self.is_opaque() {
            Verdict::Finding
        } else if lower.is_picture && self.is_opaque() && !self.is_picture {
            // Any other box on a picture is mostly the ground of a caption.
            if self.is_black_bar() { Verdict::Finding } else { Verdict::Unknown }
        } else if lower.is_black_bar() && self.has_words() {
            Verdict::Unknown
        } else {
            return Verdict::Harmless;
        };
        let Some((own, other)) = self.corner.zip(lower.corner) else {
            return if self.looks_like_a_cover() { verdict } else { Verdict::Unknown };
        };
        let apart = |axis: usize| {
            (own[axis] - other[axis] + (self.size[axis] - lower.size[axis]) / 2.0).abs()
        };
        let is_within = |size: [f64; 2]| (0..2).all(|axis| apart(axis) <= size[axis] / 2.0);
        let overlap = |axis: usize| (self.size[axis] + lower.size[axis]) / 2.0 - apart(axis);
        if is_within(lower.size) || is_within(self.size) {
            verdict
        } else if overlap(0).min(overlap(1)) >= 2.0 * SIDE_MIN {
            // A frame is mostly larger than its text.
            Verdict::Unknown
        } else {
            Verdict::Harmless
        }
    }
}
