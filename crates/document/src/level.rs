//! Raised and lowered text, in the characters that Unicode has for it. A search folds them back.

use std::borrow::Cow;

const RAISABLE: &str = "0123456789abcdefghijklmnoprstuvwxyz+-−–=()";
const RAISED: &str = "⁰¹²³⁴⁵⁶⁷⁸⁹ᵃᵇᶜᵈᵉᶠᵍʰⁱʲᵏˡᵐⁿᵒᵖʳˢᵗᵘᵛʷˣʸᶻ⁺⁻⁻⁻⁼⁽⁾";
const LOWERABLE: &str = "0123456789aehijklmnoprstuvx+-−–=";
const LOWERED: &str = "₀₁₂₃₄₅₆₇₈₉ₐₑₕᵢⱼₖₗₘₙₒₚᵣₛₜᵤᵥₓ₊₋₋₋₌";
/// Matches what [`Level::spell`] puts in brackets.
pub const BRACKETED: &str = r"(?:\^\(|₍)([^()₍₎\n]*)[)₎]";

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

    /// By its number in their binary files.
    pub fn numbered(number: usize) -> Self {
        [Self::Line, Self::Raised, Self::Lowered].get(number).copied().unwrap_or_default()
    }

    /// Of text that is moved up by so many points. Less than these only evens out a line.
    pub fn moved(points: f64) -> Self {
        match points {
            1.5.. => Self::Raised,
            ..=-1.5 => Self::Lowered,
            _ => Self::Line,
        }
    }

    pub fn or(self, other: Self) -> Self {
        if self == Self::Line { other } else { self }
    }

    /// In brackets, if Unicode lacks one of the letters.
    pub fn spell(self, text: &str) -> Cow<'_, str> {
        let (from, to, [open, close]) = match self {
            Self::Line => return text.into(),
            Self::Raised => (RAISABLE, RAISED, ["^(", ")"]),
            Self::Lowered => (LOWERABLE, LOWERED, ["₍", "₎"]),
        };
        if text.chars().any(|it| it.is_alphanumeric() && !from.contains(it)) {
            return [open, text, close].concat().into();
        }
        let moved =
            |it| from.chars().zip(to.chars()).find(|pair| pair.0 == it).map_or(it, |pair| pair.1);
        text.chars().map(moved).collect()
    }
}

/// The raised and lowered characters that a search takes for part of a word.
pub fn letters() -> String {
    RAISED.chars().chain(LOWERED.chars()).filter(|it| it.is_alphanumeric()).collect()
}
