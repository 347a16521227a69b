//! The rows of CSV files.

use std::collections::BTreeMap;

/// How many of a file's rows tell its separator.
const SAMPLE_ROWS: usize = 50;
const SEPARATORS: [u8; 4] = *b"|,;\t";

/// The rows of a file whose cells are set apart by commas, semicolons, tabs or bars.
pub fn csv_rows<'a>(name: &str, text: &'a str) -> impl Iterator<Item = Vec<String>> + use<'a> {
    let (text, separator) = match text.as_bytes() {
        // Excel's way to name the separator.
        [b's', b'e', b'p', b'=', separator, b'\r', b'\n', rest @ ..]
        | [b's', b'e', b'p', b'=', separator, b'\r' | b'\n', rest @ ..] => (rest, *separator),
        text if name.to_ascii_lowercase().ends_with(".tsv") => (text, b'\t'),
        text => (text, separator(text)),
    };
    rows(text, separator)
}

fn separator(text: &[u8]) -> u8 {
    let all = SEPARATORS.map(|it| (it, Evidence::of(text, it)));
    // Of two headers, the earlier is a title.
    let headed = all.iter().filter(|it| it.1.header.is_some());
    let headed = headed.max_by_key(|(_, it)| (it.even == it.rows, it.header));
    // Of equals the last counts, since commas are also found within names and numbers.
    let used = all.iter().filter(|it| it.1.split > 0);
    headed.or(used.max_by_key(|(_, it)| it.split + it.even + it.telling)).map_or(b',', |it| it.0)
}

/// What speaks for a separator, in counts of the first rows that are not blank.
struct Evidence {
    rows: usize,
    /// The first row of the usual length, if it has no other separator and looks like a header.
    header: Option<usize>,
    split: usize,
    /// Split into the same number of cells.
    even: usize,
    /// Split at a place where no sentence or number would have it.
    telling: usize,
}

impl Evidence {
    fn of(text: &[u8], separator: u8) -> Self {
        let sample = rows(text, separator).filter(|row| !row.is_empty());
        let sample = Vec::from_iter(sample.take(SAMPLE_ROWS));
        let mut counts = BTreeMap::new();
        for row in sample.iter().filter(|row| row.len() > 1) {
            *counts.entry(row.len()).or_insert(0) += 1;
        }
        let is_in_number = |[before, after]: &[String; 2]| {
            separator == b','
                && before.ends_with(char::is_numeric)
                && after.starts_with(char::is_numeric)
        };
        let is_telling = |pair: &[String; 2]| {
            separator == b'\t' || !(pair[1].starts_with(' ') || is_in_number(pair))
        };
        let split = counts.values().sum();
        let (length, even) = counts.into_iter().max_by_key(|it| it.1).unwrap_or_default();
        let header = sample.iter().position(|row| row.len() == length).filter(|at| {
            let (first, mut rest) = (&sample[*at], sample[at + 1..].iter());
            let is_other = |it| it != separator && SEPARATORS.contains(&it);
            // Neither `Statement, May` nor `Balance 200,00` heads rows such as `Rent;801,50`.
            let is_alike = |row: &Vec<String>| row[1].starts_with(' ') == first[1].starts_with(' ');
            let next = rest.find(|row| row.len() == length);
            let is_title = !next.is_some_and(is_alike) || first.array_windows().all(is_in_number);
            !first.concat().bytes().any(is_other)
                && (even == sample.len() || 2 * even >= sample.len() && !is_title)
        });
        Self {
            rows: sample.len(),
            header,
            split,
            even,
            telling: sample.iter().filter(|row| row.array_windows().any(is_telling)).count(),
        }
    }
}

fn rows(mut rest: &[u8], separator: u8) -> impl Iterator<Item = Vec<String>> {
    let first_line = rest.iter().take_while(|it| !b"\r\n".contains(it));
    let tabs = first_line.filter(|it| **it == b'\t' && separator == b'\t').count();
    std::iter::from_fn(move || {
        let mut row = Vec::new();
        if !b"\r\n".contains(rest.first()?) {
            row.push(cell(&mut rest, separator, tabs));
            while let Some(after) = rest.strip_prefix(&[separator]) {
                rest = after;
                row.push(cell(&mut rest, separator, tabs));
            }
        }
        rest = rest.strip_prefix(b"\r\n").or(rest.get(1..)).unwrap_or_default();
        Some(row)
    })
}

/// Takes a cell. Quotes are text, unless they enclose all of it. A row has so many `tabs`.
fn cell(rest: &mut &[u8], separator: u8, tabs: usize) -> String {
    let ends = |byte: &u8| [separator, b'\r', b'\n'].contains(byte);
    let mut start = 0;
    if let Some(inner) = quoted(rest) {
        let count = |byte| inner.iter().filter(|it| **it == byte).count();
        let (after, lines) = (&rest[inner.len() + 2..], count(b'\n').max(count(b'\r')));
        let holds_rows = tabs > 0 && lines > 0 && count(b'\t') >= tabs;
        if after.first().is_none_or(ends) && !holds_rows {
            *rest = after;
            return String::from_utf8_lossy(inner).replace("\"\"", "\"");
        }
        // The comma in `"Roe, Bo" Ltd` ends no cell.
        if lines == 0 && separator != b'\t' && inner.last() != Some(&separator) {
            start = inner.len() + 2;
        }
    }
    let length = start + rest[start..].iter().take_while(|it| !ends(it)).count();
    String::from_utf8_lossy(rest.split_off(..length).unwrap_or_default()).into()
}

/// What lies between a quote at the start and the next that is not doubled.
fn quoted(text: &[u8]) -> Option<&[u8]> {
    let (text, mut at) = (text.strip_prefix(b"\"")?, 0);
    loop {
        at += text[at..].iter().position(|it| *it == b'"')?;
        if text.get(at + 1) != Some(&b'"') {
            return Some(&text[..at]);
        }
        at += 2;
    }
}
