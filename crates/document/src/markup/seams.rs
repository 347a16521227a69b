//! Other readings for a search, where words meet at a tag that may or may not set them apart.

use shelf_format::passages::{BREAK_LINE, END};

use crate::{flow::Gap, office::draft::Look};

/// A line is cut after so much, and the readings wait until there is so much of them.
const HELD_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Seams {
    /// This line with a gap at each seam, with none, and with only its valid text.
    lines: [String; 3],
    is_at_seam: bool,
    has_seam: bool,
    /// They follow the text, so that they cut no phrase.
    pub waiting: String,
}

impl Seams {
    pub fn write(&mut self, word: &str, look: Look) {
        let [apart, joined, valid] = &mut self.lines;
        if std::mem::take(&mut self.is_at_seam)
            && apart.trim_end_matches(END).ends_with(char::is_alphanumeric)
            && word.starts_with(char::is_alphanumeric)
        {
            self.has_seam = true;
            apart.push(' ');
        }
        look.tag(word, apart);
        look.tag(word, joined);
        *valid += if look.remark().is_empty() { word } else { "" };
        if apart.len() > HELD_BYTES {
            self.gap(Gap::Line);
        }
    }

    pub fn seam(&mut self) {
        self.is_at_seam = true;
    }

    pub fn gap(&mut self, gap: Gap) {
        if gap >= Gap::Tab {
            if std::mem::take(&mut self.has_seam) {
                let count = if self.lines[1] == self.lines[2] { 2 } else { 3 };
                self.waiting.extend(self.lines[..count].iter().flat_map(|it| [BREAK_LINE, it]));
            }
            self.lines.iter_mut().for_each(String::clear);
        } else if gap != Gap::None && !self.lines[0].ends_with(' ') {
            self.lines.iter_mut().for_each(|it| it.push(' '));
        }
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() > HELD_BYTES
    }
}
