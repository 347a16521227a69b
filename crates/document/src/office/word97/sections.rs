//! How the sections of Word 97 number their notes.

use super::{lists::digits, runs::each_setting};
use crate::office::{
    notes::{Numbers, Restart, Rule},
    records::number,
};

/// The number of each of the `notes`, which come in order, with their places and kinds.
pub fn note_numbers<'a>(
    main: &[u8],
    document: &[u8],
    sections: &[u8],
    notes: impl Iterator<Item = (usize, &'a str)>,
) -> Vec<Option<String>> {
    let restart = |code| match code {
        1 => Restart::EachSection,
        2 => Restart::EachPage,
        _ => Restart::Never,
    };
    let shared = [(2, 492), (52, 494)].map(|(at, digits_at)| {
        let packed = number(document, at, 2).unwrap_or(0);
        Rule {
            digits: digits(number(document, digits_at, 2).unwrap_or(0)).into(),
            start: (packed as u32 >> 2).max(1),
            restart: restart(packed & 3),
        }
    });
    let (count, mut numbers) = (sections.len() / 16, Numbers::default());
    let settings = |section: usize| {
        let at = number(sections, 4 * count + 6 + 12 * section, 4)?;
        main.get(at..)?.get(2..2 + number(main, at, 2)?)
    };
    for section in 0..count {
        let mut rules = shared.clone();
        for (code, value) in each_setting(settings(section).unwrap_or_default()) {
            let rule = &mut rules[usize::from(matches!(code, 0x303e | 0x5041 | 0x5042))];
            let value = || number(value, 0, value.len()).unwrap_or(0);
            match code {
                0x303c | 0x303e => rule.restart = restart(value()),
                0x503f | 0x5041 => rule.start = value() as u32,
                0x5040 | 0x5042 => rule.digits = digits(value()).into(),
                _ => {}
            }
        }
        numbers.sections.push_back(rules);
    }
    let mut ends = (1..=count).filter_map(|it| number(sections, 4 * it, 4)).peekable();
    Vec::from_iter(notes.map(|(place, kind)| {
        while ends.next_if(|end| *end <= place).is_some() {
            numbers.end_section();
        }
        numbers.next(kind)
    }))
}
