//! The bullets and numbers of PowerPoint 97 to 2003 ([MS-PPT]), which the library leaves out.

use std::{collections::HashMap, ops::Range};

use super::{
    lists::SlideList,
    records::{Record, children, number, wide_text},
    symbols::Font,
};

/// Kinds of records.
const SHAPE: usize = 0xf004;
const SHAPE_TEXT: usize = 0xf00d;
const TEXT_HEADER: usize = 0xf9f;
const TEXT_STYLES: usize = 0xfa1;
const NUMBERINGS: usize = 0xfac;
const FONT: usize = 0xfb7;
/// It holds records, though it is not flagged as a container.
const TAG_DATA: usize = 0x138b;
const DEPTH_MAX: usize = 16;
const FONT_NAME_BYTES: usize = 64;
/// A letter's style names its numbering in four bits.
const NUMBERINGS_MAX: usize = 16;

/// The bits of a mask that announce a setting.
const BULLET_FLAGS: usize = 0xf;
const BULLET_SIGN: usize = 0x80;
const BULLET_FONT: usize = 0x10;
const TAB_STOPS: usize = 0x10_0000;
const LETTER_FLAGS: usize = 0xffff;
const IS_NUMBERED: usize = 0x200_0000;
const SCHEME: usize = 0x100_0000;
const SMART_TAGS: usize = 0x200;
/// The settings that may follow a mask, in order: the bits that announce each, and its bytes.
type Layout = [(usize, usize)];
const PARAGRAPH: &Layout = &[
    (BULLET_FLAGS, 2),
    (BULLET_SIGN, 2),
    (BULLET_FONT, 2),
    (0x40, 2),
    (0x20, 4),
    (0x800, 2),
    (0x1000, 2),
    (0x2000, 2),
    (0x4000, 2),
    (0x100, 2),
    (0x400, 2),
    (0x8000, 2),
    (TAB_STOPS, 2),
    (0x1_0000, 2),
    (0xe_0000, 2),
    (0x20_0000, 2),
];
const LETTERS: &Layout = &[
    (LETTER_FLAGS, 2),
    (0x1_0000, 2),
    (0x20_0000, 2),
    (0x40_0000, 2),
    (0x80_0000, 2),
    (0x2_0000, 2),
    (0x4_0000, 4),
    (0x8_0000, 2),
];
const NUMBERING: &Layout = &[(0x80_0000, 2), (IS_NUMBERED, 2), (SCHEME, 4)];
const NUMBERING_LETTERS: &Layout = &[(0x10_0000, 4)];
const NUMBERING_LANGUAGE: &Layout =
    &[(1, 2), (2, 2), (4, 2), (0x40, 2), (0x20, 4), (SMART_TAGS, 4)];
/// By their numbers, under the names that later slides have for them.
const SCHEMES: [&str; 16] = [
    "alphaLcPeriod",
    "alphaUcPeriod",
    "arabicParenR",
    "arabicPeriod",
    "romanLcParenBoth",
    "romanLcParenR",
    "romanLcPeriod",
    "romanUcPeriod",
    "alphaLcParenBoth",
    "alphaLcParenR",
    "alphaUcParenBoth",
    "alphaUcParenR",
    "arabicParenBoth",
    "arabicPlain",
    "romanUcParenBoth",
    "romanUcParenR",
];

/// A scheme and its first number.
type Numbering = (&'static str, u32);

/// What stands before each paragraph of a text.
type Labels = Vec<Option<String>>;

#[derive(Default)]
pub struct Lists {
    /// By text. `None` where two texts with those words differ.
    texts: HashMap<String, Option<Labels>>,
    fonts: HashMap<usize, Font>,
    /// Whether the file has numbers or ticks whose place is not known.
    pub has_lost_some: bool,
}

impl Lists {
    pub fn of(records: &[u8]) -> Self {
        let mut lists = Self::default();
        each_record(records, 0, &mut |record| {
            if record.kind == FONT {
                let name = wide_text(record.body.get(..FONT_NAME_BYTES).unwrap_or_default());
                let font = Font::named(name.split('\0').next().unwrap_or_default());
                lists.fonts.insert(record.instance, font);
            }
        });
        lists.find(records, 0);
        lists
    }

    pub fn of_text(&self, text: &str) -> Option<&Labels> {
        self.texts.get(&key(text))?.as_ref()
    }

    fn find(&mut self, records: &[u8], depth: usize) {
        self.learn_texts(records, &[]);
        for record in children(records).filter(|_| depth < DEPTH_MAX) {
            let text = children(record.body).find(|it| it.kind == SHAPE_TEXT);
            let has_words = |it: &Record| children(it.body).any(|it| it.text().is_some());
            if record.kind == SHAPE
                && let Some(text) = text.filter(has_words)
            {
                let mut own = Vec::new();
                each_record(record.body, depth, &mut |it| {
                    own.extend(if it.kind == NUMBERINGS {
                        numberings(it.body)
                    } else {
                        Vec::new()
                    });
                });
                self.learn_texts(text.body, &own);
            } else if record.kind == NUMBERINGS {
                self.has_lost_some |= numberings(record.body).iter().any(Option::is_some);
            } else if record.is_container || record.kind == TAG_DATA {
                self.find(record.body, depth + 1);
            }
        }
    }

    /// Each text of this level starts with a header, and its styles follow it.
    fn learn_texts(&mut self, records: &[u8], numberings: &[Option<Numbering>]) {
        self.has_lost_some |= numberings.len() > NUMBERINGS_MAX;
        let numberings = if numberings.len() > NUMBERINGS_MAX { &[] } else { numberings };
        let records = Vec::from_iter(children(records));
        for records in records.split(|it| it.kind == TEXT_HEADER).skip(1) {
            let Some(text) = records.iter().find_map(Record::text) else { continue };
            let styles = records.iter().find(|it| it.kind == TEXT_STYLES);
            let labels = styles.and_then(|it| self.labels(&text, it.body, numberings));
            let labels = labels.unwrap_or_default();
            let known = self.texts.entry(key(&text)).or_insert_with(|| Some(labels.clone()));
            if known.as_ref().is_some_and(|it| telling(it).ne(telling(&labels))) {
                *known = None;
                self.has_lost_some = true;
            }
        }
    }

    fn labels(
        &self,
        text: &str,
        mut styles: &[u8],
        numberings: &[Option<Numbering>],
    ) -> Option<Labels> {
        let length = text.encode_utf16().count();
        let paragraphs = runs(&mut styles, length, true)?;
        let letters = runs(&mut styles, length, false)?;
        let mut labels = Labels::new();
        let mut list = SlideList::default();
        let mut start = 0;
        for words in text.split('\r') {
            let paragraph = run_at(&paragraphs, start)?;
            let numbering = run_at(&letters, start)?.setting(LETTER_FLAGS) >> 10 & 0xf;
            start += words.encode_utf16().count() + 1;
            if words.is_empty() {
                labels.push(None);
                continue;
            }
            // Where the paragraph does not say, its template may give it a bullet.
            let has_bullet = paragraph.settings.get(&BULLET_FLAGS).map(|it| it & 1 != 0);
            let numbering = numberings.get(numbering).copied().flatten();
            let label = list.next(paragraph.level, numbering.filter(|_| has_bullet != Some(false)));
            labels.push(label.or_else(|| has_bullet?.then(|| self.bullet(paragraph))));
        }
        Some(labels)
    }

    fn bullet(&self, paragraph: &Run) -> String {
        let font = paragraph.settings.get(&BULLET_FONT).and_then(|it| self.fonts.get(it));
        let sign = String::from_utf16_lossy(&[paragraph.setting(BULLET_SIGN) as u16]);
        font.copied().unwrap_or_default().bullet(&sign)
    }
}

/// The labels that say something, by paragraph. A plain bullet does not.
fn telling(labels: &Labels) -> impl Iterator<Item = (usize, &str)> {
    let all = labels.iter().enumerate().filter_map(|(at, label)| Some((at, label.as_deref()?)));
    all.filter(|(_, label)| *label != "•")
}

/// A stretch of text with one style.
struct Run {
    units: Range<usize>,
    level: usize,
    /// By the bits that announce them.
    settings: HashMap<usize, usize>,
}

impl Run {
    fn setting(&self, bits: usize) -> usize {
        self.settings.get(&bits).copied().unwrap_or(0)
    }
}

fn run_at(runs: &[Run], unit: usize) -> Option<&Run> {
    runs.get(runs.partition_point(|it| it.units.end <= unit)).or(runs.last())
}

/// They cover the text, and the end of its last paragraph.
fn runs(rest: &mut &[u8], length: usize, of_paragraphs: bool) -> Option<Vec<Run>> {
    let mut runs = Vec::new();
    let mut start = 0;
    while start <= length && !rest.is_empty() {
        let end = start.checked_add(take(rest, 4)?)?;
        let level = if of_paragraphs { take(rest, 2)? } else { 0 };
        let settings = settings(rest, if of_paragraphs { PARAGRAPH } else { LETTERS })?;
        runs.push(Run { units: start..end, level, settings });
        start = end;
    }
    Some(runs)
}

fn settings(rest: &mut &[u8], layout: &Layout) -> Option<HashMap<usize, usize>> {
    let mask = take(rest, 4)?;
    let mut settings = HashMap::new();
    for &(bits, bytes) in layout.iter().filter(|(bits, _)| mask & bits != 0) {
        let value = take(rest, bytes)?;
        // These two count the items of a list that follows.
        if matches!((bits, bytes), (TAB_STOPS, 2) | (SMART_TAGS, 4)) {
            rest.split_off(..value.checked_mul(4)?)?;
        }
        settings.insert(bits, value);
    }
    Some(settings)
}

fn numberings(mut rest: &[u8]) -> Vec<Option<Numbering>> {
    const USUAL: Numbering = ("arabicPeriod", 1);
    let all = std::iter::from_fn(|| {
        let own = settings(&mut rest, NUMBERING)?;
        settings(&mut rest, NUMBERING_LETTERS)?;
        settings(&mut rest, NUMBERING_LANGUAGE)?;
        let numbering = own.get(&SCHEME).map_or(USUAL, |both| {
            (SCHEMES.get(both & 0xffff).copied().unwrap_or_default(), (both >> 16) as u32)
        });
        Some((own.get(&IS_NUMBERED) == Some(&1)).then_some(numbering))
    });
    all.collect()
}

fn take(rest: &mut &[u8], bytes: usize) -> Option<usize> {
    number(rest.split_off(..bytes)?, 0, bytes)
}

fn each_record(records: &[u8], depth: usize, tell: &mut dyn FnMut(&Record)) {
    for record in children(records).filter(|_| depth < DEPTH_MAX) {
        tell(&record);
        if record.is_container || record.kind == TAG_DATA {
            each_record(record.body, depth + 1, tell);
        }
    }
}

/// The same for the file's text and the library's, whichever way their lines end.
fn key(text: &str) -> String {
    text.trim_end().replace(['\r', '\u{b}'], "\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    const IS_CONTAINER: u16 = 0xf;

    fn record(head: u16, kind: usize, body: &[u8]) -> Vec<u8> {
        let length = body.len() as u32;
        [&head.to_le_bytes()[..], &(kind as u16).to_le_bytes(), &length.to_le_bytes(), body]
            .concat()
    }

    fn words(all: &[u16]) -> Vec<u8> {
        all.iter().flat_map(|it| it.to_le_bytes()).collect()
    }

    /// Its one numbering is `a)`, from `start` on.
    fn numbering(start: u16) -> Vec<u8> {
        record(0, TAG_DATA, &record(0, NUMBERINGS, &words(&[0, 0x300, 1, 9, start, 0, 0, 0, 0])))
    }

    /// Two numbered paragraphs, one with no bullet, and one with the sign 0xfe of the first font.
    fn shape(start: u16) -> Vec<u8> {
        let numbered = words(&[9, 0, 0, 0x1, 0, 1]);
        let plain = words(&[3, 0, 0, 0x1, 0, 0]);
        let ticked = words(&[5, 0, 0, 0x91, 0, 1, 0xfe, 0]);
        let letters = words(&[12, 0, 0, 0, 5, 0, 0x400, 0, 0x400]);
        let text = [
            record(0, TEXT_HEADER, &[0; 4]),
            record(0, 0xfa8, b"Pay\rDeny\rOr\rDone"),
            record(0, TEXT_STYLES, &[numbered, plain, ticked, letters].concat()),
        ];
        let text = record(IS_CONTAINER, SHAPE_TEXT, &text.concat());
        record(IS_CONTAINER, SHAPE, &[numbering(start), text].concat())
    }

    #[test]
    fn an_old_slide_keeps_its_numbers_and_ticks() {
        let mut name = Vec::from_iter("Wingdings".encode_utf16());
        name.resize(FONT_NAME_BYTES / 2, 0);
        let lists = Lists::of(&[record(0, FONT, &words(&name)), shape(3), shape(3)].concat());
        let labels = lists.of_text("Pay\rDeny\rOr\rDone").unwrap();
        let labels = Vec::from_iter(labels.iter().map(Option::as_deref));
        assert_eq!(labels, [Some("c)"), Some("d)"), None, Some("☑")]);
        assert!(!lists.has_lost_some);
    }

    #[test]
    fn numbers_whose_place_is_in_doubt_are_not_guessed() {
        let lists = Lists::of(&[shape(1), shape(3)].concat());
        assert!(lists.has_lost_some && lists.of_text("Pay\rDeny\rOr\rDone").is_none());
        assert!(Lists::of(&numbering(1)).has_lost_some);
    }
}
