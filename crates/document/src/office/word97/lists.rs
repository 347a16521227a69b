//! The lists of Word 97, and the styles that put a paragraph in one.

use std::collections::{HashMap, HashSet};

use super::{fonts::Fonts, looks::Styles, runs::each_setting};
use crate::office::{
    lists::{Counter, LEVELS, Numbering},
    records::{number, wide_text},
};

#[derive(Default)]
pub struct Lists {
    /// By id. Lists of one kind are counted together.
    kinds: HashMap<usize, ([Numbering; LEVELS], Counter)>,
    lists: Vec<List>,
    begun: HashSet<(usize, usize)>,
}

struct List {
    kind: usize,
    levels: [Numbering; LEVELS],
    restarts: [Option<u32>; LEVELS],
}

impl Lists {
    /// `kinds` runs on to the end of its stream, since their levels follow them.
    pub fn read(kinds: &[u8], lists: &[u8], fonts: &Fonts) -> Option<Self> {
        let mut all = Self::default();
        let (heads, mut rest) = kinds.get(2..)?.split_at_checked(28 * number(kinds, 0, 2)?)?;
        for head in heads.chunks(28) {
            let mut levels = <[Numbering; LEVELS]>::default();
            for it in levels.iter_mut().take(if head[26] & 1 == 0 { 9 } else { 1 }) {
                *it = level(&mut rest, fonts)?;
            }
            all.kinds.insert(number(head, 0, 4)?, (levels, Counter::default()));
        }
        let (heads, mut rest) = lists.get(4..)?.split_at_checked(16 * number(lists, 0, 2)?)?;
        for head in heads.chunks(16) {
            let kind = number(head, 0, 4)?;
            let mut list = List {
                kind,
                levels: all.kinds.entry(kind).or_default().0.clone(),
                restarts: [None; LEVELS],
            };
            rest.split_off(..4)?;
            for _ in 0..head[12] {
                let change = rest.split_off(..8)?;
                let (at, mut start) =
                    (usize::from(change[4] & 0xf).min(LEVELS - 1), number(change, 0, 4)? as u32);
                if change[4] & 0x20 != 0 {
                    list.levels[at] = level(&mut rest, fonts)?;
                    start = list.levels[at].start;
                }
                list.restarts[at] = (change[4] & 0x10 != 0).then_some(start);
            }
            all.lists.push(list);
        }
        Some(all)
    }

    /// What goes before the next paragraph, from the number of its style and then its settings.
    pub fn label(&mut self, styles: &Styles, paragraph: &[u8]) -> Option<String> {
        let (style, own) = (number(paragraph, 0, 2), paragraph.get(2..)?);
        let setting = |code| {
            [own]
                .into_iter()
                .chain(styles.chain(style).map(|it| it.of_paragraph))
                .find_map(|it| each_setting(it).find(|it| it.0 == code))
                .and_then(|it| number(it.1, 0, it.1.len()))
        };
        let (id, level) = (setting(0x460b)?.checked_sub(1)?, setting(0x260a).unwrap_or(0));
        let list = self.lists.get(id)?;
        let restart = list.restarts.get(level)?.filter(|_| self.begun.insert((id, level)));
        Some(self.kinds.get_mut(&list.kind)?.1.next(&list.levels, level, restart))
    }
}

/// The name that Word's XML has for this kind of digits.
pub fn digits(code: usize) -> &'static str {
    match code {
        0..=4 => ["decimal", "upperRoman", "lowerRoman", "upperLetter", "lowerLetter"][code],
        22 => "decimalZero",
        23 => "bullet",
        255 => "none",
        _ => "other",
    }
}

fn level(rest: &mut &[u8], fonts: &Fonts) -> Option<Numbering> {
    let head = rest.split_off(..28)?;
    // The settings of its paragraph, and then those of its label.
    rest.split_off(..usize::from(head[25]))?;
    let settings = rest.split_off(..usize::from(head[24]))?;
    let font = each_setting(settings).find(|it| it.0 == 0x4a4f).map(|it| fonts.named_by(it.1));
    let length = number(rest.split_off(..2)?, 0, 2)?;
    let coded = wide_text(rest.split_off(..2 * length)?);
    let digits = digits(head[4].into());
    let pattern =
        coded.chars().map(|it| if it < '\t' { format!("%{}", it as u8 + 1) } else { it.into() });
    let pattern = if digits == "bullet" {
        font.unwrap_or_default().bullet(&coded)
    } else {
        pattern.collect()
    };
    Some(Numbering { digits: digits.into(), pattern, start: number(head, 0, 4)? as u32 })
}
