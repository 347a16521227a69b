//! Text that is in a PDF but on none of its pages: cropped away, in a hidden layer, or replaced.
//!
//! Such a line counts only if it says something new. A signature leaves an earlier copy of each
//! page that it touches, and a sheet that is split in two has each half on the other's page.

use std::{
    collections::HashSet,
    hash::{BuildHasher, RandomState},
};

use shelf_pdf::syntax::{Pdf, page::Page};

use crate::{Kind::CoveredText, Reason::TooLarge, input::Result, scan::Scan};

const TEXT_BYTES_MAX: usize = 16 << 20;
/// A line with fewer letters is a page's number or the like.
const LETTERS_MIN: usize = 3;

/// Texts that the pages may or may not show, each after the name of its place.
#[derive(Default)]
pub struct Unshown {
    texts: Vec<(String, String)>,
    bytes: usize,
    hasher: RandomState,
}

impl Unshown {
    pub fn add(&mut self, place: String, text: String) -> Result {
        self.bytes += place.len() + text.len();
        if self.bytes > TEXT_BYTES_MAX {
            return Err(TooLarge);
        }
        self.texts.push((place, text));
        Ok(())
    }

    /// Reports each line with a word, or two in a row, that `shown` gives for no page.
    pub fn report<'a>(
        &self,
        pdf: &'a Pdf,
        mut shown: impl FnMut(&Page<'a>) -> String,
        scan: &mut Scan,
    ) -> Result {
        let lines = self.texts.iter().flat_map(|(_, text)| text.lines());
        let mut new = HashSet::<_>::from_iter(lines.flat_map(|line| self.phrases(line)));
        for page in pdf.pages().iter() {
            if new.is_empty() {
                return Ok(());
            }
            scan.spend(page.page_stream().map_or(0, |content| content.len() as u64))?;
            for phrase in self.phrases(&shown(page)) {
                new.remove(&phrase);
            }
        }
        for (place, text) in &self.texts {
            let is_new = |line: &&str| {
                says_something(line) && self.phrases(line).iter().any(|it| new.contains(it))
            };
            scan.part(place, |scan| {
                text.lines().filter(is_new).for_each(|line| scan.add(CoveredText, line));
                Ok(())
            });
        }
        Ok(())
    }

    /// A hash for each word, and for each two in a row.
    fn phrases(&self, text: &str) -> Vec<u64> {
        let words = text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
        let words = Vec::from_iter(words);
        words.windows(1).chain(words.windows(2)).map(|it| self.hasher.hash_one(it)).collect()
    }
}

/// Outside ASCII a name can have two letters, so this counts bytes.
fn says_something(line: &str) -> bool {
    line.matches(char::is_alphanumeric).map(str::len).sum::<usize>() >= LETTERS_MIN
}
