//! The rows of spreadsheets and of CSV files.

use std::{collections::BTreeMap, io::Cursor};

use calamine::{Data, ExcelDateTime, Reader};

use crate::{Error, Result};

/// How many of a CSV file's rows tell its separator.
const SAMPLE_ROWS: usize = 50;

/// A sheet's cells, from its first used row and column.
pub struct Sheet(calamine::Range<Data>);

impl Sheet {
    /// Without the empty cells at the end of each.
    pub fn rows(&self) -> impl Iterator<Item = Vec<String>> {
        self.0.rows().map(|row| {
            let used = row.iter().rposition(|it| *it != Data::Empty).map_or(0, |last| last + 1);
            row[..used].iter().map(cell).collect()
        })
    }
}

/// Each sheet's name, and its cells unless they cannot be read. Hidden sheets are among them.
pub fn sheets(bytes: &[u8]) -> Result<impl Iterator<Item = (String, Option<Sheet>)>> {
    let mut book =
        calamine::open_workbook_auto_from_rs(Cursor::new(bytes)).map_err(|_| Error::Damaged)?;
    Ok(book.sheet_names().into_iter().map(move |name| {
        let sheet = book.worksheet_range(&name).ok().map(Sheet);
        (name, sheet)
    }))
}

fn cell(data: &Data) -> String {
    match data {
        // Spreadsheets show 15 digits, which hides the error of a sum such as 0.1 + 0.2.
        Data::Float(number) if number.fract() != 0.0 => {
            format!("{number:.14e}").parse().unwrap_or(*number).to_string()
        }
        Data::DateTime(moment) => date_or_time(moment),
        other => other.to_string(),
    }
}

fn date_or_time(moment: &ExcelDateTime) -> String {
    let days = moment.as_f64();
    if moment.is_duration() || days < 1.0 {
        let (sign, seconds) =
            (if days < 0.0 { "-" } else { "" }, (days.abs() * 86_400.0).round() as u64);
        return format!("{sign}{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    }
    match moment.to_ymd_hms_milli() {
        (year, month, day, 0, 0, 0, _) => format!("{year}-{month:02}-{day:02}"),
        (year, month, day, hour, minute, second, _) => {
            format!("{year}-{month:02}-{day:02} {hour:02}:{minute:02}:{second:02}")
        }
    }
}

/// The rows of a file whose cells are set apart by commas, semicolons, tabs or bars.
pub fn csv_rows(text: &str) -> impl Iterator<Item = Vec<String>> {
    match text.as_bytes() {
        // Excel's way to name the separator.
        [b's', b'e', b'p', b'=', separator, b'\r' | b'\n', rest @ ..] => rows(rest, *separator),
        text => {
            let best = b"|,;\t".iter().max_by_key(|separator| evenness(text, **separator));
            rows(text, *best.filter(|it| evenness(text, **it).0 > 0).unwrap_or(&b','))
        }
    }
}

/// How many of the first rows `separator` splits into the same number of cells, and that number.
fn evenness(text: &[u8], separator: u8) -> (usize, usize) {
    let mut counts = BTreeMap::new();
    for row in rows(text, separator).take(SAMPLE_ROWS).filter(|row| row.len() > 1) {
        *counts.entry(row.len()).or_insert(0) += 1;
    }
    counts.into_iter().map(|(cells, rows)| (rows, cells)).max().unwrap_or_default()
}

fn rows(text: &[u8], separator: u8) -> impl Iterator<Item = Vec<String>> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.has_headers(false).flexible(true).delimiter(separator).from_reader(text);
    // Rows of any length, read from memory as bytes, cannot fail.
    let records = reader.into_byte_records().map_while(|record| record.ok());
    records.map(|record| record.iter().map(|cell| String::from_utf8_lossy(cell).into()).collect())
}
