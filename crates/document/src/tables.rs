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
            let best = b"|,;\t".iter().max_by_key(|separator| evenness(text, **separator));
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

fn rows(text: &[u8], separator: u8) -> impl Iterator<Item = Vec<String>> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.has_headers(false).flexible(true).delimiter(separator).from_reader(text);
    // Rows of any length, read from memory as bytes, cannot fail.
    let records = reader.into_byte_records().map_while(|record| record.ok());
    records.flat_map(move |record| {
        // The library passes over empty lines, which are rows too.
        let (before, rest) = text.split_at(record.position().map_or(0, |it| it.byte() as usize));
        let rest = rest.strip_prefix(b"\n").filter(|_| before.ends_with(b"\r")).unwrap_or(rest);
        let ends = rest.iter().take_while(|it| b"\r\n".contains(it)).filter(|it| **it == b'\n');
        let row = record.iter().map(|cell| String::from_utf8_lossy(cell).into()).collect();
        ends.map(|_| Vec::new()).chain([row])
    })
}
