//! Guesses which lines at a page's edges are its header and footer.

use std::collections::HashMap;

/// How many lines either may have.
pub const MARGIN_LINES: usize = 3;
const TOP: usize = 0;
const BOTTOM: usize = 1;

/// For an edge and a line's letters: how often they stand at each distance from it, or further.
pub struct Margins(HashMap<(usize, String), [usize; MARGIN_LINES + 1]>);

impl Margins {
    /// From each page's first and last lines.
    pub fn of(pages: &[[Vec<String>; 2]]) -> Self {
        let mut counts = HashMap::<_, [usize; _]>::new();
        for [first, last] in pages {
            let top = first.iter().enumerate().map(|it| (TOP, it));
            let bottom = last.iter().rev().enumerate().map(|it| (BOTTOM, it));
            for (edge, (distance, line)) in top.chain(bottom) {
                let places = counts.entry((edge, letters(line))).or_insert([0; MARGIN_LINES + 1]);
                places[distance.min(MARGIN_LINES)] += 1;
            }
        }
        Self(counts)
    }

    pub fn header(&self, page: usize, first: &[String]) -> usize {
        self.count(page, TOP, first.iter())
    }

    pub fn footer(&self, page: usize, last: &[String]) -> usize {
        self.count(page, BOTTOM, last.iter().rev())
    }

    fn count<'a>(
        &self,
        page: usize,
        edge: usize,
        lines: impl Iterator<Item = &'a String>,
    ) -> usize {
        let number = (page + 1).to_string();
        let is_margin = |(distance, line): &(usize, &String)| {
            let (places, mut words) = (self.0[&(edge, letters(line))], line.split_whitespace());
            places[*distance] > 1 && 4 * places[*distance] >= 3 * places.iter().sum::<usize>()
                || is_page_number(line.trim_matches(|it: char| !it.is_alphanumeric()))
                || [words.next(), words.next_back()].contains(&Some(&number))
        };
        lines.enumerate().take(MARGIN_LINES).take_while(is_margin).count()
    }
}

fn letters(line: &str) -> String {
    let letters = String::from_iter(line.matches(char::is_alphabetic));
    // So 1/3 repeats 2/3, and an amount repeats neither.
    if letters.is_empty() { line.replace(char::is_numeric, "") } else { letters }
}

fn is_page_number(word: &str) -> bool {
    word.len() <= 4 && word.bytes().all(|it| it.is_ascii_digit())
        || word.trim_matches(['i', 'v', 'x']).is_empty()
}
