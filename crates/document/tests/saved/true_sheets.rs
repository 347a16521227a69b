//! A sheet's preview says what the sheet says, and marks what it leaves out.

use crate::{File, SHEET, saved};

const DRAWING: &str = "xl/drawings/drawing1.xml";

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

/// An `.xlsb` with two rows of 1, 2 and 3. The first row and the last two columns are hidden.
fn hiding_xlsb() -> File {
    let record = |kind: &[u8], body: &[u8]| [kind, &[body.len() as u8], body].concat();
    let words = |all: &[u32]| Vec::from_iter(all.iter().flat_map(|it| it.to_le_bytes()));
    let mut sheet = record(&[60], &words(&[1, 2, 2048, 0, 1])[..18]);
    for (row, flags) in [(0, 0x1000_0100), (1, 0x100)] {
        sheet.extend(record(&[0], &words(&[row, 0, flags, 0, 0])[..17]));
        sheet.extend((0..3).flat_map(|it| record(&[2], &words(&[it, 0, (it + 1) << 2 | 2]))));
    }
    let names = [words(&[0, 1]), b"\x01\0\0\0r\0\x01\0\0\0A\0".to_vec()].concat();
    let link = "<Relationships><Relationship Id='r' \
        Type='http://schemas.openxmlformats.org/officeDocument/2006/relationships/worksheet' \
        Target='worksheets/sheet1.bin'/></Relationships>";
    let main = "<Relationships><Relationship Id='r' Target='xl/workbook.bin' \
        Type='http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument'/>\
        </Relationships>";
    let empty = zip::ZipWriter::new(std::io::Cursor::new(Vec::new())).finish().unwrap();
    File("a.xlsb", empty.into_inner())
        .with_part("_rels/.rels", main.as_bytes())
        .with_part("xl/workbook.bin", &record(&[0x9c, 1], &names))
        .with_part("xl/_rels/workbook.bin.rels", link.as_bytes())
        .with_part("xl/worksheets/sheet1.bin", &sheet)
}

#[test]
fn each_cell_of_a_hidden_row_or_column_is_marked() {
    let cells = "<c><v>1</v></c><c><v>2</v></c><c><v>3</v></c>";
    let in_xlsx = |column: &str, row: &str| {
        xlsx(&format!(
            "<cols><col min='1' max='1' hidden='false'/><col min='2' max='3' {column}/></cols>\
             <sheetData><row {row}>{cells}</row><row hidden='0'>{cells}</row></sheetData>"
        ))
    };
    let cells = String::from_iter([1, 2, 3].map(|it| format!("<table-cell value='{it}'/>")));
    let in_ods = ods(&format!(
        "<table-column/><table-column visibility='collapse' number-columns-repeated='2'/>\
         <table-row visibility='filter'>{cells}</table-row><table-row>{cells}</table-row>"
    ));
    let mut records = vec![
        record(0x7d, &[1, 2, 2048, 0, 1, 0]),
        record(0x208, &[0, 0, 3, 255, 0, 0, 0x120, 0]),
        record(0x208, &[1, 0, 3, 255, 0, 0, 0x100, 0]),
    ];
    records.extend((0..6).map(|it| xls_number(it / 3, it % 3, f64::from(it % 3 + 1))));
    for file in [
        in_xlsx("hidden='1'", "hidden='true'"),
        in_xlsx("width='0'", "ht='0'"),
        in_ods,
        xls("0", &records),
        hiding_xlsb(),
    ] {
        let shown = [
            ["⟦hidden row⟧ 1", "⟦hidden row⟧ 2", "⟦hidden row⟧ 3"],
            ["1", "⟦hidden column⟧ 2", "⟦hidden column⟧ 3"],
        ];
        let tables = file.tables();
        assert_eq!(tables[0].rows, shown, "{}", file.0);
        assert!(!format!("{:?}", &tables[1..]).contains('⟦'), "{}", file.0);
        assert!(!file.searched().0.contains('⟦'), "{}", file.0);
    }
}

#[test]
fn a_picture_or_chart_is_marked_in_the_cell_under_its_corner() {
    let anchor = |row: usize, column: usize, what: &str| {
        format!(
            "<oneCellAnchor><from><col>{column}</col><row>{row}</row></from>{what}</oneCellAnchor>"
        )
    };
    let picture = "<pic><nvPicPr><cNvPr descr='Receipt'/></nvPicPr><blipFill><blip embed='p'/></blipFill></pic>";
    let chart = "<graphicFrame><chart id='c'/></graphicFrame>";
    let in_xlsx = |anchors: &str| {
        xlsx("<sheetData><row><c><v>1</v></c></row></sheetData>")
            .with_part(DRAWING, format!("<wsDr>{anchors}</wsDr>").as_bytes())
    };
    let file = in_xlsx(&(anchor(0, 0, picture) + &anchor(0, 2, chart)));
    assert_eq!(file.tables()[0].rows, [["1 ⟦picture⟧", "", "[chart, not shown]"]]);
    assert!(file.is_warned_of() && file.searched().0.contains("Receipt"));

    // The empty rows above a distant one would use up the preview's room.
    let tables = in_xlsx(&anchor(900_000, 1, picture)).tables();
    assert!(tables[0].notes.contains(&("At B900001".into(), "⟦picture⟧".into())));
    assert!(!tables[1].rows.is_empty());

    let frame = "<frame><image href='Pictures/1.png'><p/></image></frame>";
    let file =
        ods(&format!("<table-row><table-cell/><table-cell>{frame}</table-cell></table-row>"));
    assert_eq!(file.tables()[0].rows, [["", "⟦picture⟧"]]);

    let place = record(0xec, &[0, 0xf010, 18, 0, 0, 1, 0, 0, 0, 4, 0, 4, 0]);
    let object = record(0x5d, &[0x15, 18, 8, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    let file = xls("0", &[xls_number(0, 0, 1.0), place, object]);
    assert_eq!(file.tables()[0].rows, [["1", "⟦picture⟧"]]);
}

#[test]
fn a_cell_in_a_font_of_signs_shows_the_signs() {
    let styles = "<styleSheet><fonts><font/><font><name val='Wingdings'/></font>\
        <font><name val='Marlett'/></font></fonts>\
        <cellXfs><xf/><xf fontId='1'/><xf fontId='2'/></cellXfs></styleSheet>";
    let file = xlsx(
        "<sheetData><row><c s='1'><is><t>þ</t></is></c><c s='2'><is><t>a</t></is></c>\
         <c><is><r><rPr><rFont val='Symbol'/></rPr><t>m</t></r><r><t>g</t></r></is></c></row></sheetData>",
    );
    let file = file.with_part("xl/styles.xml", styles.as_bytes());
    assert_eq!(file.tables()[0].rows, [["☑", "⟦unknown symbol⟧", "μg"]]);

    let name = Vec::from_iter("Symbol".encode_utf16());
    let font = record(0x31, &[&[200, 0, 0, 400, 0, 0, 0, 0x106], &name[..]].concat());
    let text = record(0x204, &[0, 0, 0, 1, 0x6d00]);
    assert_eq!(xls("0", &[font, text]).tables()[0].rows, [["μ"]]);
}
