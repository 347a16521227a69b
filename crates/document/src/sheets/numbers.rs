//! A number under Excel's format for it. Where a format cannot be trusted, the stored number shows.

use std::collections::HashMap;

use ssfmt::{
    DateSystem, FormatOptions, NumberFormat,
    ast::{DatePart, FormatPart, Section},
};

use super::{
    Cell,
    codes::{self, GENERAL, TICK, built_in},
    conditions::Conditions,
    proof::{Bare, has_words, signs},
};
use crate::Coverage;

const DAY_SECONDS: f64 = 86_400.0;
/// From day 0 of each calendar to 1970.
const EPOCH_DAYS: [f64; 2] = [25_569.0, 24_107.0];
/// How many of a cell's conditional formats are searched.
const SPELLINGS_MAX: usize = 8;
/// A stored date has no more digits of a second.
const PLACES_MAX: usize = 5;

/// A workbook's formats, by the numbers of its cells' styles.
pub struct Formats {
    styles: Vec<usize>,
    formats: HashMap<usize, Option<Format>>,
    is_from_1904: bool,
    options: FormatOptions,
    /// Whether each number so far was spelled as a spreadsheet program does.
    pub coverage: Coverage,
    /// Of the sheet that is being read, with styles from [`Self::add`].
    pub conditions: Conditions<usize>,
}

struct Format {
    parsed: NumberFormat,
    bare: Bare,
    /// Each country's computers write such a date in their own way.
    is_local: bool,
    /// It has another language's names, digits or calendar.
    is_foreign: bool,
    /// It is a date in some countries and a time in others.
    may_be_time: bool,
}

impl Formats {
    /// `styles` has each style's format, and `codes` the formats that are not built in.
    pub fn new(styles: Vec<usize>, codes: &HashMap<usize, String>, is_from_1904: bool) -> Self {
        let mut formats = HashMap::new();
        for id in &styles {
            let code = codes.get(id).map(String::as_str).or_else(|| built_in(*id));
            let may_be_time = codes::may_be_time(*id) && !codes.contains_key(id);
            formats.entry(*id).or_insert_with(|| {
                Some(Format { may_be_time, ..Format::of(code?, matches!(id, 14 | 22))? })
            });
        }
        let date_system = if is_from_1904 { DateSystem::Date1904 } else { DateSystem::Date1900 };
        let options = FormatOptions { date_system, ..FormatOptions::default() };
        Self {
            styles,
            formats,
            is_from_1904,
            options,
            coverage: Coverage::Whole,
            conditions: Conditions::default(),
        }
    }

    /// A new style, for a condition's format.
    pub fn add(&mut self, code: &str) -> usize {
        let id = usize::MAX - self.styles.len();
        self.formats.insert(id, Format::of(code, false));
        self.styles.push(id);
        self.styles.len() - 1
    }

    /// Where a condition may change its spelling, the stored value shows.
    pub fn number(&mut self, number: f64, style: usize, (row, column): (usize, usize)) -> Cell {
        let own = self.spelled(number, style);
        let styles = self.conditions.within(&(row..row.saturating_add(1)), &(column..column + 1));
        let others = Vec::from_iter(styles.iter().map(|it| it.map(|it| self.spelled(number, it))));
        if others.iter().all(|it| it.as_ref().is_some_and(|it| it.shown == own.shown)) {
            return if self.hides(number, style) { own.blanked() } else { own };
        }
        self.coverage = Coverage::Partial;
        let mut known = styles.into_iter().flatten().chain([style]);
        let is_date = known.all(|it| self.format(it).is_some_and(Format::has_day));
        let date = date((number * DAY_SECONDS).round(), self.is_from_1904).filter(|_| is_date);
        let plain = Cell::of(date.unwrap_or(stored(number)));
        let spellings = [own].into_iter().chain(others.into_iter().flatten().take(SPELLINGS_MAX));
        spellings.fold(plain, |cell, it| cell.or(apart(&it.shown)))
    }

    /// Many formats leave a zero blank, and that hides nothing.
    fn hides(&self, number: f64, style: usize) -> bool {
        let Some(format) = self.format(style).filter(|_| number != 0.0) else { return false };
        match format.parsed.sections() {
            all if format.parsed.has_condition() => all.iter().take(3).all(is_blank),
            [_, negative, ..] if number < 0.0 => is_blank(negative),
            all => all.first().is_some_and(is_blank),
        }
    }

    fn format(&self, style: usize) -> Option<&Format> {
        self.formats[self.styles.get(style)?].as_ref()
    }

    fn spelled(&mut self, number: f64, style: usize) -> Cell {
        let stored = stored(number);
        let Some(format) = self.styles.get(style).map(|id| &self.formats[id]) else {
            return Cell::of(stored);
        };
        let Some(format) = format.as_ref().filter(|_| number.is_finite()) else {
            self.coverage = Coverage::Partial;
            return Cell::of(stored);
        };
        let spell = |number: f64| {
            let shown = format.parsed.try_format(number, &self.options).ok()?;
            Some(match shown.contains(GENERAL) {
                true => shown.trim().replace(GENERAL, stored.trim_start_matches('-')),
                false => shown.trim().to_owned(),
            })
        };
        let parts = || format.parsed.sections().iter().flat_map(|it| &it.parts);
        let is_general = |it: &FormatPart| matches!(it, FormatPart::Literal(it) | FormatPart::EscapedLiteral(it) if matches!(it.trim(), GENERAL | ""));
        if parts().all(|it| is_general(it) || *it == FormatPart::TextPlaceholder) {
            return Cell::of(stored);
        }
        self.coverage &= Coverage::whole_if(!format.is_foreign);
        if !format.parsed.is_date_format() {
            // 2.175 is stored as a little less, but is rounded up.
            let nudged = number * (1.0 + 2.0 * f64::EPSILON);
            // The library cuts a whole number off where it should round it to thousands.
            let is_exact =
                number.fract() == 0.0 && number % 500.0 != 0.0 || format.parsed.has_condition();
            let mut tries = if is_exact { [number, nudged] } else { [nudged, number] }.into_iter();
            let shown = tries
                .find(|it| it.abs() < 1e15 && format.bare.spells(*it, &self.options))
                .and_then(|it| spell(it).filter(|shown| has_words(&format.parsed, it, shown)));
            self.coverage &= Coverage::whole_if(shown.is_some());
            let shown = shown.unwrap_or_default();
            let ungrouped =
                if shown.contains('.') { shown.replace(',', "") } else { String::new() };
            // The page has no colours, which may be all that tells a debt.
            let is_signed = || {
                shown.starts_with('-') || signs(&shown) > signs(&spell(-number).unwrap_or_default())
            };
            let shown = match (number < 0.0, shown.contains(|it| matches!(it, '1'..='9'))) {
                (true, true) if !is_signed() => format!("-{shown}"),
                (true, false) if shown.contains('0') => shown.trim_start_matches('-').into(),
                _ => shown,
            };
            let parted = [apart(&shown), apart(&ungrouped)];
            return parted.into_iter().fold(Cell::of(shown).or(stored).or(ungrouped), Cell::or);
        }
        let spell = |days: f64| {
            // A stored time is seldom exact, and is never meant to be rounded down.
            let at =
                |seconds: f64| spell((seconds.trunc() + 0.01_f64.copysign(days)) / DAY_SECONDS);
            let places = at(days * DAY_SECONDS)?.matches(TICK).count().min(PLACES_MAX);
            let scale = 10_f64.powi(places as i32);
            let ticks = (days * DAY_SECONDS * scale).round();
            let shown = at(ticks / scale)?;
            let digits = format!("{:0places$}", (ticks.abs() % scale) as u64);
            let mut digits = digits.chars();
            let filled = |it| if TICK.contains(it) { digits.next().unwrap_or('0') } else { it };
            Some(String::from_iter(shown.chars().map(filled)))
        };
        let seconds = (number * DAY_SECONDS).round();
        let is_only_time = format.may_be_time && (0.0..1.0).contains(&number);
        if is_only_time || !format.has_day() && number.abs() < 1e6 {
            let sign = if number < 0.0 { "-" } else { "" };
            let whole = seconds.abs() as u64;
            let time =
                format!("{sign}{:02}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60);
            if is_only_time {
                return Cell::of(time);
            }
            let is_span = number < 1.0 || parts().any(|it| matches!(it, FormatPart::Elapsed(_)));
            let plain = if is_span { Some(time) } else { date(seconds, self.is_from_1904) };
            let shown = spell(number.abs()).map(|it| format!("{sign}{it}"));
            return Cell::of(shown.unwrap_or_default()).or(plain.unwrap_or(stored));
        }
        let Some(date) = date(seconds, self.is_from_1904) else { return Cell::of(stored) };
        let shown = (number >= 1.0 || self.is_from_1904)
            .then(|| spell(number))
            .flatten()
            .unwrap_or_default();
        if format.is_local || format.is_foreign {
            Cell::of(date).or(shown)
        } else {
            Cell::of(shown).or(date)
        }
    }

    /// A format may put words around a text too.
    pub fn text(&self, cell: Cell, style: usize) -> Cell {
        let of_text = self.format(style).and_then(|it| it.parsed.sections().get(3));
        if of_text.is_some_and(is_blank) && !cell.shown.trim().is_empty() {
            return cell.blanked();
        }
        let section = self.format(style).and_then(|it| it.parsed.sections().last());
        let Some(section) = section.filter(|it| it.has_text_placeholder()) else { return cell };
        let around = |text: &str| {
            String::from_iter(section.parts.iter().map(|part| match part {
                FormatPart::TextPlaceholder => text,
                FormatPart::Literal(words) | FormatPart::EscapedLiteral(words) => words,
                _ => "",
            }))
        };
        if around("").trim().is_empty() {
            return cell;
        }
        let marked = cell.marked.as_deref().map(around);
        Cell { shown: around(&cell.shown), others: cell.others, marked }.or(cell.shown)
    }
}

impl Format {
    fn has_day(&self) -> bool {
        let mut parts = self.parsed.sections().iter().flat_map(|it| &it.parts);
        parts.any(|it| matches!(it, FormatPart::DatePart(part) if !is_time(*part)))
    }

    fn of(code: &str, is_local: bool) -> Option<Self> {
        let parsed = codes::parse(if code.is_empty() { "General" } else { code })?;
        let parts = || parsed.sections().iter().flat_map(|it| &it.parts);
        let locale = parts()
            .find_map(|it| if let FormatPart::Locale(it) = it { it.lcid } else { None })
            .unwrap_or(0);
        let has_names = parts().any(|part| {
            use DatePart::*;
            matches!(
                part,
                FormatPart::DatePart(MonthAbbr | MonthFull | MonthLetter | DayAbbr | DayFull)
            )
        });
        // Its low bits name the language, of which 9 is English and 0 the reader's own.
        let is_foreign = locale > 0xffff
            || has_names && !matches!(locale & 0x3ff, 0 | 9)
            || ["Num", "]g", "]e"].iter().any(|it| code.contains(it));
        Some(Self {
            is_local: is_local || locale == 0xf800,
            is_foreign,
            may_be_time: false,
            bare: Bare::of(&parsed),
            parsed,
        })
    }
}

fn is_blank(section: &Section) -> bool {
    section.parts.iter().all(|part| {
        matches!(part, FormatPart::Literal(it) | FormatPart::EscapedLiteral(it) if it.trim().is_empty())
    })
}

fn is_time(part: DatePart) -> bool {
    use DatePart::*;
    matches!(part, Hour | Hour2 | Minute | Minute2 | Second | Second2)
}

/// Whether `shown` reads as an amount above zero.
pub fn looks_positive(shown: &str) -> bool {
    shown.contains(|it| matches!(it, '1'..='9')) && signs(shown) == 0
}

/// With a space between an amount and its unit, since `CHF471` is one word to a search.
pub fn apart(shown: &str) -> String {
    let mut text = String::new();
    for (at, next) in shown.char_indices() {
        let is_power = matches!(shown.as_bytes()[at..], [b'E' | b'e', b'+' | b'-', ..]);
        if next.is_ascii_digit() && text.ends_with(char::is_alphabetic)
            || next.is_alphabetic() && !is_power && text.ends_with(|it: char| it.is_ascii_digit())
        {
            text.push(' ');
        }
        text.push(next);
    }
    text
}

/// Spreadsheets keep 15 digits, which hides the error of a sum such as 0.1 + 0.2.
pub fn stored(number: f64) -> String {
    match number.fract() == 0.0 {
        true => number.to_string(),
        false => format!("{number:.14e}").parse().unwrap_or(number).to_string(),
    }
}

/// `None` outside the years 1 to 9999.
fn date(seconds: f64, is_from_1904: bool) -> Option<String> {
    // Excel counts a 29 February 1900.
    let is_early = !is_from_1904 && (DAY_SECONDS..60.0 * DAY_SECONDS).contains(&seconds);
    let epoch = EPOCH_DAYS[usize::from(is_from_1904)] - f64::from(u8::from(is_early));
    let moment =
        chrono::DateTime::from_timestamp((seconds - epoch * DAY_SECONDS) as i64, 0)?.naive_utc();
    (1..=9999).contains(&chrono::Datelike::year(&moment)).then(|| plain_date(&moment.to_string()))
}

/// From ISO 8601, whose `T` would join the day and the hour into one word.
pub fn plain_date(date: &str) -> String {
    let date = date.trim_end_matches('Z').replacen('T', " ", 1);
    date.strip_suffix(" 00:00:00").unwrap_or(&date).into()
}
