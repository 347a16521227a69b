//! Excel's codes for formats, mended where the library would read them otherwise.

use std::sync::LazyLock;

use regex::Regex;
use ssfmt::{
    NumberFormat,
    ast::{DatePart, ElapsedPart, FormatPart},
};

/// Stands for `General`, which the library drops or moves if it has words around it.
pub const GENERAL: &str = "\u{fdd0}";
/// Stands for a digit of a second's fraction, which the library rounds with no carry.
pub const TICK: &str = "\u{fdd1}";

pub fn built_in(id: usize) -> Option<&'static str> {
    // The sign of a currency is the reader's own, so the file does not say which.
    Some(match id {
        5 | 6 | 41 | 42 => "#,##0;(#,##0)",
        7 | 8 | 43 | 44 => "#,##0.00;(#,##0.00)",
        14 => "m/d/yyyy",
        22 => "m/d/yyyy h:mm",
        23..=26 => "General",
        27..=31 | 34..=36 | 50..=58 => "[$-30411]yyyy/m/d",
        32 | 33 => "h:mm:ss",
        47 => "mm:ss.0",
        // Thai, with its own digits and calendar.
        59 => "[$-D07041E]0",
        60 => "[$-D07041E]0.00",
        61 => "[$-D07041E]#,##0",
        62 => "[$-D07041E]#,##0.00",
        67 => "[$-D07041E]0%",
        68 => "[$-D07041E]0.00%",
        71..=74 | 77 | 81 => "[$-D07041E]d/m/yyyy",
        75 | 76 | 78 | 80 => "[$-D07041E]h:mm:ss",
        79 => "[$-D07041E][h]:mm:ss",
        _ => ssfmt::format_code_from_id(id.try_into().ok()?)?,
    })
}

/// These built-in formats are times in Chinese and dates in Japanese, and a file does not say which.
pub fn may_be_time(id: usize) -> bool {
    matches!(id, 34 | 35 | 52 | 53 | 55 | 56)
}

pub fn parse(code: &str) -> Option<NumberFormat> {
    static TOKENS: LazyLock<Regex> = LazyLock::new(|| {
        crate::escapes::pattern(
            r#"(?s)"[^"]*"|\[[^\]]*\](?:\.0+)?|[\\_*].|(?i-u:general|e[+-]|s[.,]0+|am/pm|m+)|."#,
        )
    });
    let tokens = Vec::from_iter(TOKENS.find_iter(code).map(|it| it.as_str()));
    let tokens =
        Vec::from_iter(tokens.split_inclusive(|it| *it == ";").flat_map(with_words_quoted));
    let mut sections = NumberFormat::parse(&tokens.concat()).ok()?.sections().to_vec();
    let mut lengths = tokens.iter().filter(|it| it.starts_with(['m', 'M'])).map(String::len);
    for section in &mut sections {
        tell_months_from_minutes(&mut section.parts, &mut lengths)?;
        for part in &mut section.parts {
            if let FormatPart::DatePart(DatePart::SubSecond(places)) = part {
                *part = FormatPart::Literal(TICK.repeat((*places).into()));
            }
        }
        // The library drops a point with no digit after it, which makes a debt of `1.-`.
        let last = section.parts.iter_mut().rfind(|it| it.is_numeric_part());
        if let Some(point @ FormatPart::DecimalPoint) = last {
            *point = FormatPart::Literal(".".into());
        }
    }
    lengths.next().is_none().then(|| NumberFormat::from_sections(sections))
}

/// The letters in `0.00 USD` are a unit, though `S` and `D` alone would stand for a second and a day.
fn with_words_quoted(section: &[&str]) -> Vec<String> {
    let is_general = |token: &str| token.eq_ignore_ascii_case("general");
    let is_number = section.iter().any(|it| matches!(*it, "0" | "#" | "?") || is_general(it));
    let quoted = |token: &&str| match token {
        _ if is_general(token) => format!("\"{GENERAL}\""),
        _ if is_number && token.bytes().all(|it| it.is_ascii_alphabetic()) => {
            format!("\"{token}\"")
        }
        _ if is_gap(token) => "\" \"".into(),
        _ if let Some(inner) = token.strip_prefix("[$").and_then(|it| it.split_once(']')) => {
            let (currency, locale) = inner.0.split_once('-').unwrap_or((inner.0, "0"));
            let currency = String::from_iter(currency.chars().flat_map(|it| ['\\', it]));
            format!("[$-{}]{currency}{}", locale_number(locale), inner.1)
        }
        _ => token.to_string(),
    };
    section.iter().skip_while(|it| is_gap(it)).map(quoted).collect()
}

/// Room as wide as a letter, or as what is left of the cell.
fn is_gap(token: &str) -> bool {
    token.starts_with(['_', '*'])
}

/// Newer files name a locale as in `de-DE`, with its calendar and digits after a comma.
fn locale_number(locale: &str) -> &str {
    match locale {
        _ if locale.bytes().all(|it| it.is_ascii_hexdigit()) => locale,
        _ if locale.contains(',') => "10001",
        "x-sysdate" => "F800",
        _ if locale.starts_with("x-") || locale.starts_with("en") => "0",
        _ => "1",
    }
}

/// An `m` is a minute after an hour, before a second, or in `ss:mm`. `lengths` has each run of them.
fn tell_months_from_minutes(
    parts: &mut [FormatPart],
    lengths: &mut impl Iterator<Item = usize>,
) -> Option<()> {
    use DatePart::*;
    use ElapsedPart::*;
    use FormatPart::{DatePart as Date, Elapsed};
    let mut parts =
        Vec::from_iter(parts.iter_mut().filter(|it| matches!(it, Date(_) | Elapsed(_))));
    for at in 0..parts.len() {
        if !matches!(
            parts[at],
            Date(Minute | Minute2 | Month | Month2 | MonthAbbr | MonthFull | MonthLetter)
        ) {
            continue;
        }
        let ends_time = at + 1 == parts.len() && matches!(parts[..at], [Date(Second | Second2)]);
        let is_time = ends_time
            || matches!(parts[..at].last(), Some(Date(Hour | Hour2) | Elapsed(Hours | Hours2)))
            || matches!(
                parts.get(at + 1),
                Some(Date(Second | Second2) | Elapsed(Seconds | Seconds2))
            );
        *parts[at] = Date(match (lengths.next()?, is_time) {
            (1, true) => Minute,
            (2, true) => Minute2,
            (1, false) => Month,
            (2, false) => Month2,
            (3, _) => MonthAbbr,
            (5, _) => MonthLetter,
            _ => MonthFull,
        });
    }
    Some(())
}
