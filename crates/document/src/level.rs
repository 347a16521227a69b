//! Raised and lowered text, in the characters that Unicode has for it. A search folds them back.

use std::borrow::Cow;

const RAISABLE: &str = "0123456789abcdefghijklmnoprstuvwxyz+-−–=()";
const RAISED: &str = "⁰¹²³⁴⁵⁶⁷⁸⁹ᵃᵇᶜᵈᵉᶠᵍʰⁱʲᵏˡᵐⁿᵒᵖʳˢᵗᵘᵛʷˣʸᶻ⁺⁻⁻⁻⁼⁽⁾";
const LOWERABLE: &str = "0123456789";
const LOWERED: &str = "₀₁₂₃₄₅₆₇₈₉";

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Level {
    #[default]
    Line,
    Raised,
    Lowered,
}

impl Level {
    /// By the name that Word and Excel have for it.
    pub fn named(name: &str) -> Self {
        match name {
            "superscript" => Self::Raised,
            "subscript" => Self::Lowered,
            _ => Self::Line,
        }
    }

    /// Whether Unicode lacks one of the letters.
    pub fn cannot_spell(self, text: &str) -> bool {
        self == Self::Raised
            && text.chars().any(|it| it.is_alphanumeric() && !RAISABLE.contains(it))
    }

    pub fn spell(self, text: &str) -> Cow<'_, str> {
        let (from, to) = match self {
            Self::Line => return text.into(),
            _ if self.cannot_spell(text) => return format!("^({text})").into(),
            Self::Raised => (RAISABLE, RAISED),
            Self::Lowered => (LOWERABLE, LOWERED),
        };
        let moved =
            |it| from.chars().zip(to.chars()).find(|pair| pair.0 == it).map_or(it, |pair| pair.1);
        text.chars().map(moved).collect()
    }
}

/// The raised and lowered characters that a search takes for part of a word.
pub fn letters() -> String {
    RAISED.chars().chain(LOWERED.chars()).filter(|it| it.is_alphanumeric()).collect()
}
