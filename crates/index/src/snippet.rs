//! A match with the text around it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shelf_format::{
    passages::{BREAK, END, GUESSED, OMITTED, remark, remark_after},
    printable::is_unprintable,
};

const BEFORE_CHARS: usize = 50;
const MATCHED_CHARS: usize = 300;
const AFTER_CHARS: usize = 90;

/// It is on one line, and has no control codes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snippet {
    pub text: String,
    /// In bytes of `text`.
    pub matched: Range<usize>,
    /// The subject, sender and date of a mail, whose name seldom says what it is.
    pub about: Vec<String>,
}

pub(crate) type Remark = Option<&'static str>;
type Letter = (char, Remark);

impl Snippet {
    /// Whether it quotes lines that only a guess has joined.
    pub fn is_guess(&self) -> bool {
        remark(GUESSED).is_some_and(|remark| self.text.contains(remark))
    }

    /// From the text before the match, in it and after it. `held` is the remark at their start.
    pub(crate) fn of(parts: [&str; 3], mut held: Remark) -> Self {
        let [before, matched, after] = parts.map(|part| {
            Vec::from_iter(part.chars().filter_map(|it| {
                held = remark_after(held, it);
                let shown = if it == OMITTED { '…' } else { it };
                (it != END && remark(it).is_none()).then_some((shown, held))
            }))
        });
        let mut before = trimmed(one_line(before.into_iter().rev(), BEFORE_CHARS));
        before.reverse();
        let mut writer = Writer::default();
        let start = writer.write(&before);
        let end = writer.write(&one_line(matched.into_iter(), MATCHED_CHARS));
        writer.write(&trimmed(one_line(after.into_iter(), AFTER_CHARS)));
        writer.turn_to(None);
        // A remark may have closed before the gap in front of the match.
        let start = end - writer.text[start..end].trim_start().len();
        Self { text: writer.text, matched: start..end, about: Vec::new() }
    }
}

#[derive(Default)]
struct Writer {
    text: String,
    open: Remark,
}

impl Writer {
    /// Gives the length so far.
    fn write(&mut self, letters: &[Letter]) -> usize {
        for &(letter, remark) in letters {
            if letter != ' ' && remark != self.open {
                self.turn_to(remark);
            }
            self.text.push(letter);
        }
        self.text.len()
    }

    fn turn_to(&mut self, remark: Remark) {
        if std::mem::replace(&mut self.open, remark).is_some() {
            self.text.insert(self.text.trim_end().len(), ']');
        }
        self.text.extend(remark);
    }
}

fn trimmed(mut line: Vec<Letter>) -> Vec<Letter> {
    line.pop_if(|it| it.0 == ' ');
    line
}

/// Up to `most` letters of a passage, with one space for each gap. If there are more, it ends at a
/// gap nearby.
fn one_line(letters: impl Iterator<Item = Letter>, most: usize) -> Vec<Letter> {
    let mut line = Vec::<Letter>::new();
    for (letter, remark) in letters.take_while(|it| it.0 != BREAK) {
        if line.len() == most {
            let gap = line.iter().rposition(|it| it.0 == ' ').filter(|at| *at > most / 2);
            line.splice(gap.unwrap_or(most).., [('…', None)]);
            break;
        } else if !letter.is_whitespace() && letter != '\u{200b}' && !is_unprintable(letter) {
            line.push((letter, remark));
        } else if line.last().is_none_or(|it| it.0 != ' ') {
            line.push((' ', None));
        }
    }
    line
}
