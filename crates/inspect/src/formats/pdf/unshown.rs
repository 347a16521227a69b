//! Text that is in a PDF but on none of its pages: cropped away, in a hidden layer, or replaced.
//!
//! Such a line counts only if it says something new. A signature leaves an earlier copy of each
//! page that it touches, and a sheet that is split in two has each half on the other's page.

use shelf_pdf::ShownWords;

use crate::{Kind::CoveredText, Reason::TooLarge, input::Result, scan::Scan};

const TEXT_BYTES_MAX: usize = 16 << 20;

/// Texts that the pages may or may not show, each after the name of its place.
#[derive(Default)]
pub struct Unshown {
    texts: Vec<(String, String)>,
    bytes: usize,
}

impl Unshown {
    pub fn add(&mut self, place: String, text: String) -> Result {
        if text.is_empty() {
            return Ok(());
        }
        self.bytes += place.len() + text.len();
        if self.bytes > TEXT_BYTES_MAX {
            return Err(TooLarge);
        }
        self.texts.push((place, text));
        Ok(())
    }

    /// Reports each line with a word, or two in a row, that is not among the `shown`.
    pub fn report(&self, shown: &ShownWords, scan: &mut Scan) {
        for (place, text) in &self.texts {
            scan.part(place, |scan| {
                let new = text.lines().filter(|line| shown.lack_a_phrase_of(line));
                new.for_each(|line| scan.add(CoveredText, line));
                Ok(())
            });
        }
    }
}
