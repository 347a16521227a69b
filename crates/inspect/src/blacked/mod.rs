//! Finds the text of an office file that is highlighted or shaded in its own colour, mostly black.
//!
//! Each format's reader works out a [`Style`] for each piece of text, and gives both to a
//! [`Passage`]. Nothing is laid out, so a shape that is drawn over text is not found.

pub mod doc;
mod open_document;
pub mod package;
pub mod rtf;
mod sheets;
mod slides;
mod tags;
mod word;
pub mod xls;

use shelf_pdf::colour::{self, Colour};

use crate::{Kind::CoveredText, scan::Scan};

/// How far apart two colours may be, and still not be told apart.
const DISTANCE_UNSEEN: u8 = 12;

/// The colour of text, or of what lies behind it.
#[derive(Clone, Debug, PartialEq)]
pub enum Paint {
    /// For text, whichever the program picks. Behind text, none.
    Automatic,
    Plain(Colour),
    /// One of a theme's or a palette's, of which only the name is known.
    Named(String),
}

impl Paint {
    const BLACK: Self = Self::Plain([0; 3]);
    const WHITE: Self = Self::Plain(colour::WHITE);

    /// From six hexadecimal digits, after a `#` or an opacity.
    fn of_hex(text: &str) -> Self {
        let digits = text.len().checked_sub(6).and_then(|start| text.get(start..));
        let number = digits.and_then(|digits| u32::from_str_radix(digits, 16).ok());
        number.map_or(Self::Automatic, |number| {
            let [_, red, green, blue] = number.to_be_bytes();
            Self::Plain([red, green, blue])
        })
    }

    fn is_dark(&self) -> bool {
        matches!(self, Self::Plain(colour) if colour::is_dark(*colour))
    }

    fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            _ if self.is_dark() && other.is_dark() => true,
            (Self::Plain(one), Self::Plain(other)) => {
                colour::distance(*one, *other) <= DISTANCE_UNSEEN
            }
            (Self::Named(one), Self::Named(other)) => one == other,
            _ => false,
        }
    }
}

/// What is `None` here is left to the style around it.
#[derive(Clone, Debug, Default)]
pub struct Style {
    ink: Option<Paint>,
    /// The grounds, from the top down: two behind the letters, then the paragraph's and the cell's.
    highlight: Option<Paint>,
    shading: Option<Paint>,
    paragraph: Option<Paint>,
    cell: Option<Paint>,
}

impl Style {
    /// This style, with `outer` for what it leaves open.
    fn within(&self, outer: &Self) -> Self {
        let pick =
            |own: &Option<Paint>, outer: &Option<Paint>| own.as_ref().or(outer.as_ref()).cloned();
        Self {
            ink: pick(&self.ink, &outer.ink),
            highlight: pick(&self.highlight, &outer.highlight),
            shading: pick(&self.shading, &outer.shading),
            paragraph: pick(&self.paragraph, &outer.paragraph),
            cell: pick(&self.cell, &outer.cell),
        }
    }

    fn hides(&self) -> bool {
        let behind_letters = chosen(&self.highlight).or(chosen(&self.shading));
        let ground = behind_letters.or(chosen(&self.paragraph)).or(chosen(&self.cell));
        match chosen(&self.ink) {
            Some(ink) => ground.is_some_and(|ground| ink.is_like(ground)),
            // On a dark paragraph or cell such text turns white, as in a table's heading.
            None => behind_letters.is_some_and(Paint::is_dark),
        }
    }
}

fn chosen(paint: &Option<Paint>) -> Option<&Paint> {
    paint.as_ref().filter(|paint| **paint != Paint::Automatic)
}

/// Joins the hidden pieces of text that follow each other, and reports them.
#[derive(Default)]
pub struct Passage(String);

impl Passage {
    fn push(&mut self, text: &str, style: &Style, scan: &mut Scan) {
        if style.hides() {
            self.0.push_str(text);
        } else if !text.is_empty() {
            self.end(scan);
        }
    }

    fn end(&mut self, scan: &mut Scan) {
        if !self.0.is_empty() {
            scan.add(CoveredText, &std::mem::take(&mut self.0));
        }
    }
}
