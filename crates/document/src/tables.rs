//! The rows of CSV files.

use std::collections::BTreeMap;

/// How many of a file's rows tell its separator.
const SAMPLE_ROWS: usize = 50;

/// The rows of a file whose cells are set apart by commas, semicolons, tabs or bars.
pub fn csv_rows<'a>(name: &str, text: &'a str) -> impl Iterator<Item = Vec<String>> + use<'a> {
    let (text, separator) = match text.as_bytes() {
        // Excel's way to name the separator.
        [b's', b'e', b'p', b'=', separator, b'\r', b'\n', rest @ ..]
        | [b's', b'e', b'p', b'=', separator, b'\r' | b'\n', rest @ ..] => (rest, *separator),
        text if name.to_ascii_lowercase().ends_with(".tsv") => (text, b'\t'),
        text => {
            // Of equals the last counts, since commas are also found within names and numbers.
            let best =
                b"|,;\t".iter().max_by_key(|it| (evenness(text, **it), !is_prose(text, **it)));
            (text, *best.filter(|it| evenness(text, **it) > 0).unwrap_or(&b','))
        }
    };
    rows(text, separator)
}

/// How many of the first rows `separator` splits into the same number of cells.
fn evenness(text: &[u8], separator: u8) -> usize {
    let mut counts = BTreeMap::new();
    for row in rows(text, separator).take(SAMPLE_ROWS).filter(|row| row.len() > 1) {
        *counts.entry(row.len()).or_insert(0) += 1;
    }
    counts.into_values().max().unwrap_or_default()
}

/// Whether a space follows each, as in a sentence.
fn is_prose(text: &[u8], separator: u8) -> bool {
    let mut sample = rows(text, separator).take(SAMPLE_ROWS);
    separator != b'\t' && sample.all(|row| row.iter().skip(1).all(|it| it.starts_with(' ')))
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
