//! Finds the text of an office file that is highlighted or shaded in its own colour, mostly black.
//!
//! Each format's reader works out the [`Colours`] of each piece of text, and gives both to a
//! [`Passage`]. A shape that is drawn over text is left to [`crate::boxes`].

pub mod doc;
mod open_document;
pub mod package;
pub mod rtf;
mod sheets;
mod slides;
pub mod tags;
mod word;
pub mod xls;

use shelf_document::colours::{Colours, Paint};

use crate::{Kind::CoveredText, Reason::NotDrawn, scan::Scan};

/// The ground of such text may be bare paper, or come from a style or a picture that is not read.
fn doubt_white_text(scan: &mut Scan) {
    scan.unread("white text", NotDrawn);
}

/// Joins the hidden pieces of text that follow each other, and reports them.
#[derive(Default)]
pub struct Passage(String);

impl Passage {
    fn push(&mut self, text: &str, style: &Colours, scan: &mut Scan) {
        if style.is_white_on_nothing() && text.contains(char::is_alphanumeric) {
            doubt_white_text(scan);
        }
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
