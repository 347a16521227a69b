//! The numbers and bullets of HTML's lists, which a browser counts as it draws them.

use html5ever::tokenizer::Tag;

use super::attribute;
use crate::office::lists::spelled;

pub const BULLET: &str = "•";
/// A list that counts down starts at its length, which is not known before its end.
const UNKNOWN: &str = "⟦unknown number⟧";

#[derive(Clone, Copy, PartialEq)]
pub enum Marker {
    None,
    Bullet,
    /// By their name for [`spelled`].
    Digits(&'static str),
}

impl Marker {
    /// From one word of CSS's `list-style`.
    pub fn named(name: &str) -> Option<Self> {
        Some(match name {
            "none" => Self::None,
            "disc" | "circle" | "square" => Self::Bullet,
            "decimal" => Self::Digits("decimal"),
            "decimal-leading-zero" => Self::Digits("decimalZero"),
            "lower-alpha" | "lower-latin" => Self::Digits("a"),
            "upper-alpha" | "upper-latin" => Self::Digits("A"),
            "lower-roman" => Self::Digits("i"),
            "upper-roman" => Self::Digits("I"),
            _ => return None,
        })
    }

    fn of_type(tag: &Tag) -> Option<Self> {
        let kind = attribute(tag, "type")?;
        ["1", "a", "A", "i", "I"].into_iter().find(|it| *it == kind).map(Self::Digits)
    }
}

pub struct List {
    marker: Marker,
    next: Option<i32>,
    step: i32,
}

impl List {
    /// The list that `tag` starts, if any. A style may give it its marker.
    pub fn of(tag: &Tag, styled: Option<Marker>) -> Option<Self> {
        let usual = match &*tag.name {
            "ol" => Marker::Digits("1"),
            "ul" | "menu" | "dir" => Marker::Bullet,
            _ => return None,
        };
        let is_reversed = attribute(tag, "reversed").is_some();
        Some(Self {
            marker: styled.or(Marker::of_type(tag)).unwrap_or(usual),
            next: number(tag, "start").or((!is_reversed).then_some(1)),
            step: if is_reversed { -1 } else { 1 },
        })
    }

    /// Counts an item, and gives what stands before it.
    pub fn label(&mut self, item: &Tag, styled: Option<Marker>) -> Option<String> {
        let number = number(item, "value").or(self.next);
        self.next = number.and_then(|it| it.checked_add(self.step));
        Some(match (styled.or(Marker::of_type(item)).unwrap_or(self.marker), number) {
            (Marker::None, _) => return None,
            (Marker::Bullet, _) => BULLET.into(),
            (Marker::Digits(_), None) => UNKNOWN.into(),
            (Marker::Digits(digits), Some(number @ 1..)) => {
                format!("{}.", spelled(number.unsigned_abs(), digits))
            }
            (Marker::Digits(_), Some(number)) => format!("{number}."),
        })
    }
}

fn number(tag: &Tag, name: &str) -> Option<i32> {
    attribute(tag, name)?.trim().parse().ok()
}
