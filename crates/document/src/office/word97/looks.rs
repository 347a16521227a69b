//! The look of Word 97's letters, from their styles and their own settings.

use super::{fonts::Fonts, runs::each_setting};
use crate::{
    colours::Paint,
    level::Level,
    office::{draft::Look, records::number},
};

const BASES_MAX: usize = 16;

#[derive(Clone, Copy)]
pub struct Style<'a> {
    base: usize,
    pub of_paragraph: &'a [u8],
    of_letters: &'a [u8],
}

#[derive(Default)]
pub struct Styles<'a>(Vec<Option<Style<'a>>>);

impl<'a> Styles<'a> {
    pub fn read(table: &'a [u8]) -> Option<Self> {
        let (mut rest, head_bytes) = (table.get(2 + number(table, 0, 2)?..)?, number(table, 4, 2)?);
        let styles = std::iter::from_fn(|| counted(&mut rest));
        Some(Self(styles.map(|it| style(it, head_bytes)).collect()))
    }

    /// The style with this number, and those that it is based on.
    pub fn chain(&self, id: Option<usize>) -> impl Iterator<Item = Style<'a>> {
        let first = id.and_then(|it| *self.0.get(it)?);
        std::iter::successors(first, |it| *self.0.get(it.base)?).take(BASES_MAX)
    }

    /// From the settings of a letter's paragraph, and its own.
    pub fn look(&self, paragraph: &[u8], own: &[u8], fonts: &Fonts) -> Look {
        let id = each_setting(own).find(|it| it.0 == 0x4a30).and_then(|it| number(it.1, 0, 2));
        let styles = self.chain(id).chain(self.chain(number(paragraph, 0, 2)));
        let layers = Vec::from_iter([own].into_iter().chain(styles.map(|it| it.of_letters)));
        let (mut look, mut moved, mut is_struck_twice) = (Look::default(), Level::Line, false);
        for (code, value) in layers.into_iter().rev().flat_map(each_setting) {
            // From 0x80 on, a value keeps or reverses that of the style.
            let set = |it: &mut bool| {
                *it = matches!((value, *it), ([1], _) | ([0x80], true) | ([0x81], false))
            };
            match (code, value) {
                (0x0800, _) => set(&mut look.is_deleted),
                (0x0801, _) => set(&mut look.is_inserted),
                (0x0837, _) => set(&mut look.is_struck),
                (0x2a53, _) => set(&mut is_struck_twice),
                (0x083c, _) => set(&mut look.is_hidden),
                (0x4a4f, _) => look.fonts.ascii = fonts.named_by(value),
                (0x4a51, _) => look.fonts.beyond_ascii = fonts.named_by(value),
                (0x2a48, [it]) => look.level = Level::numbered((*it).into()),
                (0x4845, &[low, high]) => {
                    moved = Level::moved(f64::from(i16::from_le_bytes([low, high])) / 2.0)
                }
                _ => look.colours.set_word97(code, without_count(code, value)),
            }
        }
        let styles = Vec::from_iter(self.chain(number(paragraph, 0, 2)).map(|it| it.of_paragraph));
        for (code, value) in
            styles.into_iter().rev().chain(paragraph.get(2..)).flat_map(each_setting)
        {
            match (code, value) {
                // It lies in a table, whose grounds come only at the end of each row.
                (0x2416, [1]) => look.colours.cell = Some(Paint::UNKNOWN),
                _ => look.colours.set_word97(code, without_count(code, value)),
            }
        }
        Look { level: look.level.or(moved), is_struck: look.is_struck || is_struck_twice, ..look }
    }
}

/// A value of no fixed size starts with its size.
fn without_count(code: usize, value: &[u8]) -> &[u8] {
    value.get(usize::from(code >> 13 == 6)..).unwrap_or_default()
}

fn style(bytes: &[u8], head_bytes: usize) -> Option<Style<'_>> {
    let kind = number(bytes, 2, 2).filter(|it| matches!(it & 0xf, 1 | 2))?;
    let mut rest = bytes.get(head_bytes + 4 + 2 * number(bytes, head_bytes, 2)?..)?;
    let of_paragraph = if kind & 0xf == 1 { counted(&mut rest)?.get(2..)? } else { &[] };
    rest = rest.get(of_paragraph.len() % 2..).unwrap_or_default();
    Some(Style {
        base: kind >> 4,
        of_paragraph,
        of_letters: counted(&mut rest).unwrap_or_default(),
    })
}

/// Bytes that follow their count.
fn counted<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = number(rest.split_off(..2)?, 0, 2)?;
    rest.split_off(..length)
}
