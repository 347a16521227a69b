//! Where a page leaves it open whether a word ends, a search gets that passage each way.

use shelf_format::passages::BREAK_LINE;

use super::{Word, strays};

/// How many words a passage has on either side, for the sake of phrases.
const CONTEXT_WORDS: usize = 12;
const INITIALS_MAX: usize = 100;

/// What may lie between a word and the next.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Seam {
    #[default]
    Plain,
    /// A gap that may be a narrow space, or a wide spacing of letters.
    Gap,
    /// One of the two is small, and is raised or lowered, as in `Orlov¹` and `H₂O`.
    Step,
}

/// Spells a word, given its first spelling.
type Reading<'a> = &'a dyn Fn(&Word, &str) -> String;

pub fn readings(words: &[Word]) -> String {
    let spelled = |word: &Word, seam, end| match word.seam == seam {
        true => format!("{}{end}", word.text.trim_end()),
        false => word.text.clone(),
    };
    // A snippet must not make 106 of 10⁶, so the first reading sets them apart.
    let first = Vec::from_iter(words.iter().map(|it| spelled(it, Seam::Step, " ")));
    let others: [Reading; 4] = [
        &|word, _| word.text.clone(),
        &|word, first| if word.is_mark { " ".into() } else { first.into() },
        &|word, first| {
            if word.seam == Seam::Gap { spelled(word, Seam::Gap, "") } else { first.into() }
        },
        &|word, first| {
            if word.seam == Seam::Gap { spelled(word, Seam::Gap, " ") } else { first.into() }
        },
    ];
    let mut text = first.concat();
    for read in others {
        let other = Vec::from_iter(words.iter().zip(&first).map(|(word, first)| read(word, first)));
        let mut told = 0;
        for at in (0..words.len()).filter(|at| other[*at] != first[*at]) {
            let is_end = |at: &usize| words[*at].seam == Seam::Plain;
            let start =
                (told..at.saturating_sub(CONTEXT_WORDS)).rfind(is_end).map_or(told, |it| it + 1);
            let end = ((at + CONTEXT_WORDS).max(told.saturating_sub(1))..words.len())
                .find(is_end)
                .map_or(words.len(), |it| it + 1);
            text.extend((start > told || told == 0).then_some(BREAK_LINE));
            text.extend(other[start..end].iter().map(String::as_str));
            told = end;
        }
    }
    text.extend(with_initials(words, &first));
    text + &strays::in_place(words, &first)
}

/// The passages that start with a large initial, which may be drawn long before them.
fn with_initials(words: &[Word], spelled: &[String]) -> impl Iterator<Item = String> {
    let mean_size = words.iter().map(|it| it.size).sum::<f32>() / words.len() as f32;
    let is_initial = move |it: &&Word| {
        it.size > 1.5 * mean_size && it.text.matches(char::is_alphabetic).count() == 1
    };
    words.iter().filter(is_initial).take(INITIALS_MAX).filter_map(|initial| {
        let at = words.iter().position(|it| {
            let (right, up) = (it.x - initial.x - initial.width, initial.y - it.y);
            1.5 * it.size < initial.size
                && right.abs() < it.size
                && (0.0..initial.size).contains(&up)
        })?;
        Some(format!(
            "{BREAK_LINE}{}{}",
            initial.text.trim(),
            spelled[at..words.len().min(at + CONTEXT_WORDS)].concat()
        ))
    })
}
