//! The settings of Word 97's letters and paragraphs, by their place in the main stream.

use crate::office::records::number;

/// Stretches of it, in order, by their ends. A paragraph's settings follow the number of its style.
pub type Runs<'a> = Vec<(usize, &'a [u8])>;

/// Reads the pages of settings that `pages` lists.
pub fn runs<'a>(main: &'a [u8], pages: &[u8], of_paragraphs: bool) -> Option<Runs<'a>> {
    let (count, mut runs) =
        (Some(pages.len() / 8).filter(|it| *it <= main.len() / 512)?, Runs::new());
    for page in 0..count {
        let page =
            main.chunks_exact(512).nth(number(pages, 4 * (count + 1 + page), 4)? & 0x3f_ffff)?;
        let (count, entry_bytes) = (usize::from(page[511]), if of_paragraphs { 13 } else { 1 });
        for run in 0..count {
            let at = 2 * number(page, 4 * count + 4 + entry_bytes * run, 1)?;
            let settings = match (at, of_paragraphs, usize::from(page[at])) {
                (0, ..) => 0..0,
                (_, false, length) => at + 1..at + 1 + length,
                (_, true, 0) => at + 2..at + 2 + 2 * usize::from(page[at + 1]),
                (_, true, words) => at + 1..at + 2 * words,
            };
            runs.push((number(page, 4 * run + 4, 4)?, page.get(settings).unwrap_or_default()));
        }
    }
    Some(runs)
}

pub fn settings<'a>(runs: &Runs<'a>, place: u32) -> &'a [u8] {
    runs.get(runs.partition_point(|it| it.0 <= place as usize)).map_or(&[], |it| it.1)
}

/// Their codes and values.
pub fn each_setting(mut rest: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    std::iter::from_fn(move || {
        let code = number(rest.split_off(..2)?, 0, 2)?;
        let length = match code >> 13 {
            0 | 1 => 1,
            3 => 4,
            6 if code == 0xd608 => number(rest, 0, 2)? + 1,
            6 => number(rest, 0, 1)? + 1,
            7 => 3,
            _ => 2,
        };
        Some((code, rest.split_off(..length)?))
    })
}
