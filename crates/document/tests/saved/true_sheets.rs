//! A sheet's preview says what the sheet says, and marks what it leaves out.

use crate::{File, SHEET, saved};

/// An `.ods` with one sheet that holds `content`.
fn ods(content: &str) -> File {
    let xml = format!(
        "<document-content><body><spreadsheet><table name='A'>{content}</table>\
         </spreadsheet></body></document-content>"
    );
    saved("struck.ods").with_part("content.xml", xml.as_bytes())
}

/// An `.xlsx` whose first sheet holds `content`.
fn xlsx(content: &str) -> File {
    saved("fees.xlsx").with_part(SHEET, format!("<worksheet>{content}</worksheet>").as_bytes())
}

fn record(kind: u16, words: &[u16]) -> Vec<u8> {
    let head = [kind, 2 * words.len() as u16];
    head.iter().chain(words).flat_map(|it| it.to_le_bytes()).collect()
}

/// A compound file of 11 sectors: its header, its table, its directory and the stream `Workbook`.
fn compound(stream: &[u8]) -> Vec<u8> {
    const END: u32 = 0xffff_fffe;
    const FREE: u32 = u32::MAX;
    let mut file = vec![0; 11 * 512];
    let mut put = |at: usize, bytes: &[u8]| file[at..][..bytes.len()].copy_from_slice(bytes);
    let words = |all: &[u32]| Vec::from_iter(all.iter().flat_map(|it| it.to_le_bytes()));
    put(0, b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1");
    put(24, &words(&[0x3_003e, 0x9_fffe, 6, 0, 0, 1, 1, 0, 4096, END, 0, END, 0, 0]));
    put(80, &[0xff; 1024 - 80]);
    put(512, &words(&[END - 1, END, 3, 4, 5, 6, 7, 8, 9, END]));
    for (at, name, kind, child, start, size) in
        [(1024, "Root Entry", 5, 1, END, 0), (1152, "Workbook", 2, FREE, 2, 4096)]
    {
        put(at, &Vec::from_iter(name.bytes().flat_map(|it| [it, 0])));
        put(at + 64, &[2 * name.len() as u8 + 2, 0, kind, 1]);
        put(at + 68, &words(&[FREE, FREE, child]));
        put(at + 116, &words(&[start, size]));
    }
    put(1536, stream);
    file
}

/// An `.xls` with one sheet, whose cells have the format `code`.
fn xls(code: &str, sheet: &[Vec<u8>]) -> File {
    let start = |kind| record(0x809, &[0x600, kind, 0, 0, 0, 0, 0, 0]);
    let end = record(0xa, &[]);
    let mut format = record(0x41e, &[164, code.len() as u16]);
    format.push(0);
    format.extend(code.bytes());
    format[2] = format.len() as u8 - 4;
    let style = record(0xe0, &[0, 164, 0, 0, 0, 0, 0, 0, 0, 0]);
    let name = |offset| record(0x85, &[offset, 0, 0, 0x101, 'A'.try_into().unwrap()]);
    let book =
        |offset| [start(5), format.clone(), style.clone(), name(offset), end.clone()].concat();
    let stream = [book(book(0).len() as u16), start(0x10), sheet.concat(), end.clone()].concat();
    File("a.xls", compound(&stream))
}

fn xls_number(row: u16, column: u16, number: f64) -> Vec<u8> {
    let bits = [0, 16, 32, 48].map(|shift| (number.to_bits() >> shift) as u16);
    record(0x203, &[&[row, column, 0], &bits[..]].concat())
}

/// What an `.xlsx` shows of `number` in the format `id`. That of 164 is `code`.
fn in_format(number: f64, id: usize, code: &str) -> String {
    let styles = format!(
        "<styleSheet><numFmts><numFmt numFmtId='164' formatCode='{code}'/></numFmts>\
         <cellXfs><xf numFmtId='{id}'/></cellXfs></styleSheet>"
    );
    let file = xlsx(&format!("<sheetData><row><c><v>{number}</v></c></row></sheetData>"));
    file.with_part("xl/styles.xml", styles.as_bytes()).tables()[0].rows[0][0].clone()
}

#[test]
fn a_debt_that_only_its_colour_tells_keeps_its_sign() {
    for (value, stored, shown) in [
        ("-1234.5", "1,234.50", "-1,234.50"),
        ("-1234.5", "$1,234.50", "-$1,234.50"),
        ("-0.25", "25%", "-25%"),
        ("-12", "12.-", "-12.-"),
        ("-0.00012", "1.2E-04", "-1.2E-04"),
        ("-1234.5", "(1,234.50)", "(1,234.50)"),
        ("-1234.5", "CHF −1’234.50", "CHF −1’234.50"),
        ("-1234.5", "1.234,50-", "1.234,50-"),
        ("-0.001", "0.00", "0.00"),
        ("1234.5", "1,234.50", "1,234.50"),
    ] {
        let cell = format!("<table-cell value='{value}'><p>{stored}</p></table-cell>");
        assert_eq!(ods(&format!("<table-row>{cell}</table-row>")).tables()[0].rows, [[shown]]);
    }
    let red = "#,##0.00;[Red]#,##0.00";
    assert_eq!(in_format(-1234.5, 164, red), "-1,234.50");
    assert_eq!(xls(red, &[xls_number(0, 0, -1234.5)]).tables()[0].rows, [["-1,234.50"]]);
}

#[test]
fn a_built_in_format_that_is_a_time_in_some_countries_invents_no_day() {
    for id in [34, 35, 52, 53, 55, 56] {
        assert_eq!(in_format(0.5625, id, ""), "13:30:00", "{id}");
        assert_eq!(in_format(45352.0, id, ""), "2024-03-01", "{id}");
        assert_eq!(in_format(45352.5625, id, ""), "2024-03-01 13:30:00", "{id}");
    }
    // Thai.
    assert_eq!(in_format(0.25, 67, ""), "25%");
    assert_eq!(in_format(45352.0, 71, ""), "2024-03-01");
    assert_eq!(in_format(0.5625, 76, ""), "13:30:00");
}
