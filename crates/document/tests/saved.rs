//! Files that LibreOffice and pdfLaTeX saved, and the same files with one part changed.

use std::{
    io::{Cursor, Read, Write},
    ops::ControlFlow,
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_document::{Document, Extracted, Parser, Table};
use shelf_index::{Matcher, Query};

struct File(&'static str, Vec<u8>);

fn saved(name: &'static str) -> File {
    let mut bytes =
        std::fs::read(format!("{}/tests/saved/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    if name.ends_with(".gz") {
        flate2::read::GzDecoder::new(&std::mem::take(&mut bytes)[..])
            .read_to_end(&mut bytes)
            .unwrap();
    }
    File(name.trim_end_matches(".gz"), bytes)
}

impl File {
    /// With `old` replaced in one part of its zip. A part that is absent is empty.
    fn with(self, part: &str, old: &str, new: &str) -> Self {
        let (mut before, mut text) =
            (zip::ZipArchive::new(Cursor::new(&self.1)).unwrap(), String::new());
        let _ = before.by_name(part).map(|mut it| it.read_to_string(&mut text));
        assert!(text.contains(old), "{old} is not in {text}");
        self.with_part(part, text.replacen(old, new, 1).as_bytes())
    }

    fn with_part(&self, part: &str, bytes: &[u8]) -> Self {
        let mut before = zip::ZipArchive::new(Cursor::new(&self.1)).unwrap();
        let mut after = zip::ZipWriter::new(Cursor::new(Vec::new()));
        let replaced = before.index_for_name(part);
        for at in (0..before.len()).filter(|at| Some(*at) != replaced) {
            after.raw_copy_file(before.by_index_raw(at).unwrap()).unwrap();
        }
        after.start_file(part, zip::write::SimpleFileOptions::default()).unwrap();
        after.write_all(bytes).unwrap();
        Self(self.0, after.finish().unwrap().into_inner())
    }

    fn searched(&self) -> (String, bool) {
        let (mut text, mut is_whole) = (String::new(), true);
        let take = &mut |told| {
            match told {
                Extracted::Text(more) => text += &more,
                _ => is_whole = false,
            }
            ControlFlow::Continue(())
        };
        Parser::unconfined().extract(self.0, Cursor::new(&self.1), take).unwrap();
        (text, is_whole)
    }

    #[track_caller]
    fn is_whole_with(&self, phrases: &[&str]) {
        let (text, is_whole) = self.searched();
        for phrase in phrases {
            let query = format!("\"{phrase}\"").parse::<Query>().unwrap();
            let mut matcher = Matcher::new(&query);
            matcher.push(&text);
            assert!(matcher.finish().is_some(), "{} lacks {phrase}: {text:?}", self.0);
        }
        assert!(is_whole, "{}", self.0);
    }

    fn is_counted_and_warned_of(&self) -> bool {
        !self.searched().1 && self.is_warned_of()
    }

    fn is_warned_of(&self) -> bool {
        Parser::unconfined().show(self.0, &self.1).unwrap().is_cut
    }

    fn text(&self) -> String {
        match Parser::unconfined().show(self.0, &self.1).unwrap().document {
            Document::Text(text) => text,
            other => panic!("{other:?}"),
        }
    }

    fn tables(&self) -> Vec<Table> {
        match Parser::unconfined().show(self.0, &self.1).unwrap().document {
            Document::Tables(tables) => tables,
            other => panic!("{other:?}"),
        }
    }
}

const REPORTS: [&str; 3] = ["report.docx", "report.odt", "report.doc"];
const BOOKS: [&str; 3] = ["fees.xlsx", "fees.ods", "fees.xls"];
const TALKS: [&str; 3] = ["talk.pptx", "talk.odp", "talk.ppt.gz"];
const BODY: &str = "word/document.xml";
const SHEET: &str = "xl/worksheets/sheet1.xml";

fn has_the_table(text: &str) -> bool {
    text.replace('\x1f', "").contains("\x1cName\tPaid\tOwed\nBob\t\t200\n\t50\t\nTotal\t\t150\x1d")
}

#[test]
fn a_document_marks_deletions_notes_and_raised_digits_where_they_stand() {
    for name in REPORTS {
        let text = saved(name).text();
        let start = "[deleted: The minister]Nobody knew.\n\
            We paid Viktor[comment 1] Orlov[footnote 1] in March.\n\
            It cost 10⁶ francs.\n1. Pay\n2. Deny\n(a) Twice\n";
        assert!(text.starts_with(start) && has_the_table(&text), "{name}: {text:?}");
        assert!(text.contains("\nIn Vaduz.\n"), "{name}: {text:?}");
        assert!(text.replace('\t', "").contains("\n[footnote 1] Unconfirmed"), "{name}: {text:?}");
    }
}

#[test]
fn a_note_has_the_number_that_its_document_gives_it() {
    for name in ["notes.docx", "notes.odt", "notes.doc"] {
        let text = saved(name).text();
        assert!(
            text.starts_with("A[footnote 41] B[endnote C]\nC D[footnote 43]"),
            "{name}: {text:?}"
        );
    }
    let with = |restart: &str| {
        let restart = format!("<w:footnotePr><w:numRestart w:val='{restart}'/>");
        let file = saved("notes.docx").with(BODY, "<w:footnotePr>", &restart);
        let first =
            "<w:pPr><w:sectPr><w:footnotePr><w:numStart w:val='7'/></w:footnotePr></w:sectPr>";
        file.with(BODY, "<w:pPr>", first).text()
    };
    assert!(with("eachSect").starts_with("A[footnote 7] B[endnote C]\nC D[footnote 42]"));
    assert!(with("eachPage").contains("D[footnote #3]"));
}

#[test]
fn a_form_shows_what_was_filled_in() {
    let form = "<office:forms><form:form><form:text form:id='a' form:value='Name' form:current-value='Orlov'/>\
        <form:checkbox form:id='b' form:label='Paid' form:current-state='checked'/>\
        <form:radio form:id='c' form:label='Cash'/><form:radio form:id='f' form:selected='true'/>\
        <form:listbox form:id='d'><form:option form:label='Bern'/>\
        <form:option form:label='Zug' form:current-selected='true'/></form:listbox>\
        <form:grid form:id='e'/></form:form></office:forms><text:sequence-decls";
    let shown = |ids: &str| {
        let places =
            String::from_iter(ids.chars().map(|it| {
                format!("<draw:control text:anchor-type='as-char' draw:control='{it}'/>")
            }));
        let file = saved("report.odt").with("content.xml", "<text:sequence-decls", form);
        file.with("content.xml", "Nobody", &format!("Owner:{places}"))
    };
    let text = shown("abcd").text();
    assert!(text.contains("Owner: Orlov ☒ Paid ☐ Cash Zug knew"), "{text:?}");
    assert!(!shown("abcd").is_warned_of() && shown("e").is_warned_of());
    assert!(shown("f").text().contains("Owner:[object, not shown]"));
}

#[test]
fn a_chart_that_is_left_out_is_marked_and_warned_of() {
    let (chart, object) = ("<c:chart r:id='c'/>", "<draw:frame><draw:object/></draw:frame>");
    for (name, part, end, new) in [
        ("talk.pptx", "ppt/slides/slide1.xml", "</p:spTree>", chart),
        ("report.docx", BODY, "</w:body>", chart),
        ("fees.xlsx", "xl/drawings/drawing1.xml", "</xdr:wsDr>", chart),
        ("talk.odp", "content.xml", "</draw:page>", object),
        ("fees.ods", "content.xml", "</table:table-cell>", object),
    ] {
        let file = saved(name).with(part, end, &format!("{new}{end}"));
        assert!(file.is_warned_of() && !saved(name).is_warned_of(), "{name}");
        assert!(!file.searched().0.contains("not shown"), "{name}");
    }
}

#[test]
fn a_slide_keeps_the_numbers_of_its_list() {
    let item = |level: u8, scheme: &str| {
        format!(
            "<a:p><a:pPr lvl='{level}'><a:buAutoNum {scheme}/></a:pPr><a:r><a:t>Pay</a:t></a:r></a:p>"
        )
    };
    let (outer, inner) =
        (item(0, "type='arabicPeriod' startAt='4'"), item(1, "type='alphaLcParenR'"));
    let list = format!("<p:txBody>{outer}{inner}{outer}{inner}</p:txBody><p:txBody>{outer}");
    let text = saved("talk.pptx").with("ppt/slides/slide1.xml", "<p:txBody>", &list).text();
    assert!(text.contains("4. Pay\na) Pay\n5. Pay\na) Pay\n4. Pay"), "{text:?}");
}

#[test]
fn no_note_or_box_hides_a_word_or_cuts_a_phrase() {
    for name in REPORTS {
        saved(name).is_whole_with(&[
            "Viktor Orlov in March",
            "the minister",
            "check this",
            "signed today",
        ]);
    }
    for name in REPORTS.into_iter().chain(["report.pdf"]) {
        saved(name).is_whole_with(&[
            "Orlov in March",
            "unconfirmed rumour",
            "Halloran",
            "Bluebird",
        ]);
    }
    saved("names.pdf").is_whole_with(&[
        "Müller José Agência François Dvořák García Özil and Erdős paid Orlov in the office",
    ]);
}

#[test]
fn a_word_that_is_hyphenated_at_the_end_of_a_page_is_found() {
    for (first, second) in ('a'..='d').flat_map(|first| ('k'..='p').map(move |it| (first, it))) {
        saved("wrapped.pdf").is_whole_with(&[&format!("international{first}{second}")]);
    }
}

#[test]
fn text_is_marked_however_it_was_moved_struck_or_hidden() {
    for name in ["marks.docx", "marks.odt", "marks.doc"] {
        let text = saved(name).text();
        let start = "Paid 10⁶ to Orlov² and 10³ to Sidorovₐ or Petrov₍b₎.\n[struck out: Void]\n";
        assert!(text.starts_with(start) && text.contains("* Bo[footnote 1]"), "{name}: {text:?}");
        saved(name).is_whole_with(&["Orlov and", "Sidorov or", "Petrov", "Petrovb", "Star"]);
    }
    let text = saved("marks.odt").text();
    assert!(text.contains("\n[hidden: She knew.]\n[hidden: Clause]\nEnd"), "{text:?}");
    saved("marks.odt").is_whole_with(&["She knew", "Clause"]);
    let micro = "<w:body><w:r><w:rPr><w:rFonts w:ascii='Symbol'/></w:rPr><w:t>5 m</w:t></w:r>";
    assert!(saved("marks.docx").with(BODY, "<w:body>", micro).text().starts_with("5 μ"));
    let page = "<style:drawing-page-properties presentation:background-visible";
    let hidden = page.replace(' ', " presentation:visibility='hidden' ");
    assert!(
        saved("talk.odp")
            .with("content.xml", page, &hidden)
            .text()
            .starts_with("[slide 1, hidden]")
    );
    let shape = "<p:nvSpPr><p:cNvPr";
    let talk =
        saved("talk.pptx").with("ppt/slides/slide1.xml", shape, &format!("{shape} hidden='1'"));
    assert!(talk.text().starts_with("[slide 1]\n[hidden: It cost"));
}

#[test]
fn struck_text_in_a_cell_is_marked_and_joins_no_word() {
    for name in ["struck.xlsx", "struck.xls", "struck.ods"] {
        let cells = ["[struck out: 900]500", "900500", "[struck out: 9000]", "[struck out: Orlov]"];
        assert_eq!(saved(name).tables()[0].rows, [cells], "{name}");
        saved(name).is_whole_with(&["900", "500", "9000 Orlov"]);
        assert!(!saved(name).searched().0.contains("struck"), "{name}");
    }
}

#[test]
fn styles_in_html_do_what_tags_do() {
    for (html, shown, found) in [
        ("Orlov<span style='Vertical-Align: super'>2</span> 5", "Orlov² 5", "Orlov 5"),
        ("10<i style='position:relative;top:-.5em'>6</i>", "10⁶", "10"),
        ("<b style='text-decoration:line-through'>9<b>0</b>0</b>50", "[struck out: 900]50", "50"),
        ("<span style='display:block'>Anna</span>Berg", "Anna\nBerg", "Berg"),
        ("Or<span style='display:none!important'>x</span>lov", "Or[hidden: x]lov", "Orlov"),
        ("<p hidden>Anna<p>Berg", "[hidden: Anna]\nBerg", "Anna"),
        ("<div style='display:flex'><b>Anna</b><b>Berg</b></div>", "Anna Berg", "Berg"),
        ("<style>.a,i.up{vertical-align:super}</style>10<i class='b up'>6</i>", "10⁶", "10"),
        ("<style>@media print{.a{}.b{display:none}}</style><p class=b>Berg", "Berg", "Berg"),
        ("<span class=unknown>Anna</span>Berg", "AnnaBerg", "Anna Berg"),
        ("<p><s>Anna<p>Berg</s> Cy", "[struck out: Anna]\n[struck out: Berg] Cy", "Berg Cy"),
        ("<a style='vertical-align:top;font-size:12px'>106</a>", "106", "106"),
        ("To<input value=Orlov>", "To Orlov", "Orlov"),
        (
            "<table><tr><td rowspan=3>a<td>b<tbody><tr><td>c<td>d</table>",
            "\x1ca\tb\nc\td\x1d",
            "c d",
        ),
    ] {
        let file = File("a.html", html.into());
        assert_eq!(file.text(), shown);
        file.is_whole_with(&[found]);
    }
}

#[test]
fn slides_keep_their_tables_notes_and_raised_digits() {
    for name in TALKS {
        saved(name).is_whole_with(&["Halloran", "Owed", "francs"]);
        assert!(saved(name).text().starts_with("[slide 1]\nIt cost 10⁶ francs."), "{name}");
    }
    assert!(TALKS[..2].iter().all(|name| has_the_table(&saved(name).text())));
}

#[test]
fn b1260_a_table_with_merged_cells_in_an_old_presentation_keeps_its_columns() {
    let text = saved("talk.ppt.gz").text();
    assert!(has_the_table(&text), "{text:?}");
}

#[test]
fn a_cell_keeps_its_address_and_is_found_as_shown_and_as_stored() {
    let shown = ["0532013000", "100%", "60,594.70 USD", "01.03.2024", "10⁶"];
    for name in BOOKS {
        let [fees, secret] = &saved(name).tables()[..] else { panic!("{name}") };
        assert_eq!(fees.rows[3][2..], shown, "{name}");
        assert!(secret.is_hidden && !fees.is_hidden, "{name}");
        for (label, text) in [
            ("Comment on C5", "A kickback"),
            ("Text box", "Halloran"),
            ("Header or footer", "Bluebird"),
        ] {
            assert!(fees.notes.contains(&(label.into(), text.into())), "{name}: {:?}", fees.notes);
        }
        saved(name).is_whole_with(&shown);
        saved(name).is_whole_with(&[
            "532013000",
            "60594.7",
            "2024-03-01 10:30",
            "kickback",
            "Halloran",
            "Bluebird",
            "Vaduz",
        ]);
    }
}

#[test]
fn no_format_turns_a_number_into_another() {
    for (stored, format, shown, found) in [
        ("45203", "0.00 USD", "45203.00 USD", "45203"),
        ("1200", "0 kg", "1200 kg", "1200"),
        ("1500.5", "#,##0.00 EUR", "1,500.50 EUR", "1500.50"),
        ("123456789", r"000\-00\-0000", "123-45-6789", "123456789"),
        ("2.175", "0.00", "2.18", "2.175"),
        ("-5", "0;[Red]0", "-5", "5"),
        ("-0.0001", "0.00", "0.00", "0.0001"),
        ("7", ";;;", "7", "7"),
        ("12345678901234567891", "General", "12345678901234567000", "12345678901234567891"),
        ("20240301", "yyyy-mm-dd", "20240301", "20240301"),
        ("-241", "yyyy-mm-dd", "1899-05-03", "1899"),
        ("45352.333333", "d mmm yyyy hh:mm:ss", "1 Mar 2024 08:00:00", "2024-03-01 08:00:00"),
        ("45352.4201388889", "hh:mm dd.mm.yyyy", "10:05 01.03.2024", "2024-03-01"),
        ("45352.4201388889", "h:mm AM/PM m/d/yyyy", "10:05 AM 3/1/2024", "2024-03-01"),
        ("45352.4201388889", "hh:mm:ss mmmm d", "10:05:00 March 1", "2024-03-01"),
        ("-1500", "0&quot;,-&quot;;[Red]0&quot;,-&quot;", "-1500,-", "1500"),
        ("-15", r"0 \(EUR\);[Red]0 \(EUR\)", "-15 (EUR)", "15"),
        ("45352.4201388889", "ss:mm", "00:05", "2024-03-01"),
        ("-15", "0;(0)", "(15)", "15"),
        ("-15", "0;0-", "15-", "15"),
        ("4711", "&quot;INV&quot;General", "INV4711", "4711"),
        ("-47.5", r"\$General\ net", "-$47.5 net", "47.5"),
        ("1", "#,##0.-", "1.-", "1"),
        ("1234567890123", "0", "1234567890123", "1234567890123"),
        ("999999999999999", "0.00", "999999999999999.00", "999999999999999"),
        ("1500", "0,", "2", "1500"),
        ("999", "0,", "1", "999"),
        ("2.5", "# ?/?", "2 1/2", "2.5"),
        ("12345", "0.00E+00", "1.23E+04", "12345"),
        ("1.5", "[h]:mm", "36:00", "36:00:00"),
    ] {
        let file = saved("fees.xlsx").with("xl/styles.xml", "0000000000", format).with(
            SHEET,
            "532013000",
            stored,
        );
        assert_eq!(file.tables()[0].rows[3][2], shown);
        file.is_whole_with(&[shown, found]);
    }
    let eighths = saved("fees.xlsx").with("xl/styles.xml", "0000000000", "?/8").with(
        SHEET,
        "532013000",
        "5551234567",
    );
    assert!(eighths.tables()[0].rows[3][2] == "5551234567" && eighths.is_counted_and_warned_of());
    let german = saved("fees.xlsx").with("xl/styles.xml", "0000000000", "[$-407]mmmm").with(
        SHEET,
        "532013000",
        "45352",
    );
    assert!(german.tables()[0].rows[3][2] == "2024-03-01" && german.is_counted_and_warned_of());
    let formula = saved("fees.xlsx").with(SHEET, "<v>532013000</v>", "<f>B2*C2</f><v/>");
    assert!(formula.tables()[0].rows[3][2] == "=B2*C2" && formula.is_counted_and_warned_of());
}

fn formatted(stored: f64, format: &str) -> File {
    saved("fees.xlsx").with("xl/styles.xml", "0000000000", &format.replace('"', "&quot;")).with(
        SHEET,
        "532013000",
        &stored.to_string(),
    )
}

#[test]
fn an_amount_and_its_currency_are_each_found() {
    for (format, shown) in [
        (r#"_-"CHF"* #,##0.00_-"#, "CHF 4,711.00"),
        ("[$CHF ]#,##0.00", "CHF 4,711.00"),
        ("#,##0.00[$ CHF-807]", "4,711.00 CHF"),
        (r#"#,##0.00_ "CHF""#, "4,711.00 CHF"),
        (r##""CHF"#,##0.00"##, "CHF4,711.00"),
    ] {
        assert_eq!(formatted(4711.0, format).tables()[0].rows[3][2], shown);
        formatted(4711.0, format).is_whole_with(&[shown, "CHF", "4,711.00", "4711.00"]);
    }
    saved("fees.ods").with("content.xml", "594.70 USD", "594.70USD").is_whole_with(&["USD"]);
}

#[test]
fn a_fraction_of_a_second_carries() {
    for (seconds, format, shown) in [
        (119.97, "mm:ss.0", "02:00.0"),
        (119.5, "mm:ss.0", "01:59.5"),
        (3599.996, "[h]:mm:ss.00", "1:00:00.00"),
        (3599.6, "[h]:mm:ss.0", "0:59:59.6"),
        (59.6, "[m]:ss.0", "0:59.6"),
        (1.6, "[s].00", "1.60"),
        (1.007, "ss.000", "01.007"),
        (45_353.0 * 86_400.0 - 0.02, "yyyy-mm-dd hh:mm:ss.0", "2024-03-02 00:00:00.0"),
    ] {
        assert_eq!(formatted(seconds / 86_400.0, format).tables()[0].rows[3][2], shown);
    }
}

#[test]
fn a_language_is_known_by_its_name_too() {
    assert_eq!(formatted(45352.0, "[$-de-DE]mmmm").tables()[0].rows[3][2], "2024-03-01");
    assert_eq!(formatted(45352.0, "[$-en-US]mmmm").tables()[0].rows[3][2], "March");
}

#[test]
fn a_sum_that_was_never_computed_does_not_show_as_zero() {
    let sum = saved("fees.xlsx").with(SHEET, "<v>532013000</v>", "<f>B2+C2</f><v>0</v>");
    sum.is_whole_with(&["0000000000"]);
    let sum = sum.with("xl/workbook.xml", "<calcPr", "<calcPr fullCalcOnLoad='1'");
    assert!(sum.tables()[0].rows[3][2] == "=B2+C2" && sum.is_counted_and_warned_of());
}

#[test]
fn a_number_whose_format_hangs_on_a_condition_shows_as_stored() {
    let listed = saved("rates.ods").with("content.xml", "<style:map", "<style:other");
    let styled = saved("rates.ods").with("content.xml", "calcext:apply-style-name", "other");
    // LibreOffice leaves the format out of this rule's record, so `0.00` is put in.
    let mut old = saved("rates.xls");
    let rule = old.1.windows(4).position(|it| it == b"\xb1\x01\x1a\0").unwrap();
    old.1[rule + 6..][..12].copy_from_slice(&[12, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 2]);
    saved("rates.xls").is_whole_with(&["USD 471"]);
    for file in [saved("rates.xlsx"), listed, styled, old] {
        assert_eq!(file.tables()[0].rows, [["471", "USD 472", "USD 473", "Paris"]], "{}", file.0);
        assert!(file.is_counted_and_warned_of(), "{}", file.0);
    }
    assert!(saved("rates.xlsx").searched().0.contains("EUR 471"));
    let with_rule = |areas: &str, format: &str| {
        let rule = format!("<cfRule><dxf><numFmt formatCode='{format}'/></dxf></cfRule>");
        let rules =
            format!("<conditionalFormatting>{rule}<sqref>{areas}</sqref></conditionalFormatting>");
        saved("fees.xlsx").with(SHEET, "</worksheet>", &format!("<ext>{rules}</ext></worksheet>"))
    };
    with_rule("C4", "0000000000").is_whole_with(&["0532013000"]);
    for areas in ["C4", "A1:D9", "C:C", &("A1 ".repeat(300) + "C4 A1")] {
        assert_eq!(with_rule(areas, "0.0").tables()[0].rows[3][2], "532013000");
    }
}

#[test]
fn short_rows_do_not_make_a_separator_of_a_decimal_comma() {
    for gap in [";", "\t", "|"] {
        for start in ["", "Datum;Text;Betrag\n", "Auszug, Mai\n\nDatum;Text;Betrag\n"] {
            let rows = "1.03.2024;Miete;-801,50\n".repeat(20);
            let text = format!("{start}{rows}Alt;20000,00\nNeu;3780,00\nFrei,fest;1\n");
            let rows = File("a.csv", text.replace(';', gap).into()).tables().remove(0).rows;
            assert_eq!(rows[5], ["1.03.2024", "Miete", "-801,50"]);
        }
    }
    let lists = File("a.csv", format!("id,parts\n{}", "1,2;3\n".repeat(20)).into());
    assert_eq!(lists.tables()[0].rows[1], ["1", "2;3"]);
}

#[test]
fn a_title_or_a_total_does_not_change_the_separator() {
    for (gap, header, pair) in [
        ('|', " name | amount | city\n", " SMITH,JOHN | 2,250 | Bern\n ROE,BO | 1,250 | Zug\n"),
        (';', "Datum; Text; Betrag\n", "1.03.2024; Meier,Hans; -800,50\n2.03.2024; A,B; 1,50\n"),
        (',', "id,amount,invoices\n", "1001,251,70;71\n1002,252,70;71;72\n"),
        (',', "name, amount, tags\n", "Orlov, 251, a|b\nOrlov, 252, a|b|c\n"),
        (';', "Datum;Text;Betrag\n", "1.03.2024;Miete;-801,50\n2.03.2024;Lohn;900,00\n"),
    ] {
        for title in ["", "Konto 1\n", "Auszug, Mai\n", "Meier,Hans\n", "Saldo 200,00\n"] {
            for total in ["", "(12 rows)\n", "Total, 3000\n"] {
                let text = format!("{title}{header}{}{total}", pair.repeat(6));
                let row = Vec::from_iter(text.lines().nth(3).unwrap().split(gap).map(str::trim));
                let shown = File("a.csv", text.clone().into()).tables().remove(0).rows;
                assert_eq!(Vec::from_iter(shown[3].iter().map(|it| it.trim())), row, "{text}");
            }
        }
    }
    for title in ["Auszug, Mai", "Saldo 200,00"] {
        let text = format!("{title}\n{}Ende\n", "Miete;-801,50\n".repeat(12));
        assert_eq!(File("a.csv", text.into()).tables()[0].rows[3], ["Miete", "-801,50"]);
    }
}

#[test]
fn no_cell_of_an_uncomputed_array_shows_as_zero() {
    let zero = "<c><v>0</v></c>";
    let array = |area: &str| format!("<c><f t='array' ref='{area}'>X</f><v>0</v></c>");
    let rows = [
        [zero, &array("B1:B2"), zero],
        [zero; 3],
        [&array("A3:C4"), zero, zero],
        [zero; 3],
        [zero; 3],
    ]
    .map(|it| format!("<row>{}</row>", it.concat()));
    let sheet = format!("<worksheet><sheetData>{}</sheetData></worksheet>", rows.concat());
    let file = saved("fees.xlsx").with_part(SHEET, sheet.as_bytes());
    assert_eq!(file.tables()[0].rows, [["0"; 3]; 5]);
    let file = file.with("xl/workbook.xml", "<calcPr", "<calcPr fullCalcOnLoad='1'");
    let shown = Vec::from_iter(file.tables()[0].rows.iter().map(|it| it.join(" ")));
    assert_eq!(shown, ["0 =X 0", "0 =… 0", "=X =… =…", "=… =… =…", "0 0 0"]);
}

#[test]
fn a_second_is_rounded_as_its_own_section_says() {
    assert_eq!(formatted(1.06 / 86_400.0, "mm:ss.0;mm:ss.000").tables()[0].rows[3][2], "00:01.1");
}

#[test]
fn a_stored_number_is_not_believed_where_each_page_counts_its_notes() {
    let [old, new] = ["document", "page"].map(|it| format!("start-numbering-at=\"{it}\""));
    let text = saved("notes.odt").with("styles.xml", &old, &new).text();
    assert!(text.starts_with("A[footnote #1] B[endnote C]\nC D[footnote #3]"), "{text:?}");
}

#[test]
fn a_part_that_nobody_knows_is_read_or_else_counted() {
    for name in ["report.docx", "report.odt", "fees.xlsx", "fees.ods", "talk.pptx", "talk.odp"] {
        saved(name)
            .with_part("new/part.xml", b"<new><a>ze<![CDATA[bra]]></a><b>gnu</b></new>")
            .is_whole_with(&["zebra gnu"]);
        saved(name).with_part("inner.docx", &saved("report.docx").1).is_whole_with(&["rumour"]);
        for (part, bytes) in [
            ("a.bin", "zebra"),
            ("a.emf", "\x01"),
            ("a.png", "PNG"),
            ("a.xml", "<a>cut"),
            ("a.docx", "PK"),
        ] {
            assert!(
                saved(name).with_part(part, bytes.as_bytes()).is_counted_and_warned_of(),
                "{name}: {part}"
            );
        }
    }
    saved("report.docx")
        .with(BODY, "<w:body>", "<w:body><new>zebra</new>")
        .is_whole_with(&["zebra"]);
    saved("fees.xlsx")
        .with(SHEET, "<sheetData>", "<new>zebra</new><sheetData>")
        .is_whole_with(&["zebra"]);
    saved("fees.ods").with("content.xml", "Vaduz", "<![CDATA[zebra]]>").is_whole_with(&["zebra"]);
    saved("report.odt")
        .with("content.xml", "Nobody", "<text:creation-date>June</text:creation-date>")
        .is_whole_with(&["June knew"]);
    saved("fees.xlsx")
        .with("xl/sharedStrings.xml", "</sst>", "<si><t>unused</t></si></sst>")
        .is_whole_with(&["unused"]);
    let initial =
        "<w:body><w:p><w:pPr><w:framePr w:dropCap='drop'/></w:pPr><w:r><w:t>S</w:t></w:r></w:p>";
    saved("report.docx").with(BODY, "<w:body>", initial).is_whole_with(&["Snobody knew"]);
    let deep = format!("<w:body>{}", "<w:sdt>".repeat(100_000));
    assert!(saved("report.docx").with(BODY, "<w:body>", &deep).is_counted_and_warned_of());
}

#[test]
fn a_scan_in_a_document_is_counted_and_a_logo_is_not() {
    let with_picture = |centimetres: u32| {
        let side = centimetres * 360_000;
        let drawing = format!(
            "<w:body><wp:inline><wp:extent cx='{side}' cy='{side}'/><a:blip r:embed='p'/></wp:inline>"
        );
        saved("report.docx").with_part("word/media/1.png", b"PNG").with(BODY, "<w:body>", &drawing)
    };
    with_picture(3).is_whole_with(&["Orlov"]);
    assert!(with_picture(16).is_counted_and_warned_of());
}

#[test]
fn a_text_file_of_cells_keeps_its_rows_and_columns() {
    let rows = |name, text: &str| File(name, text.into()).tables().remove(0).rows;
    for name in ["a.tsv", "a.csv"] {
        assert_eq!(rows(name, "Roe, Bo\t2,500,000\n"), [["Roe, Bo", "2,500,000"]]);
    }
    assert_eq!(rows("a.TSV", "1,5\n2,5"), [["1,5"], ["2,5"]]);
    assert_eq!(rows("a.csv", "1,5;2,5"), [["1,5", "2,5"]]);
    assert_eq!(rows("a.csv", "1,a|b,c"), [["1", "a|b", "c"]]);
    assert_eq!(rows("a.csv", "Ann,paid; late,5"), [["Ann", "paid; late", "5"]]);
    assert_eq!(
        rows("a.csv", "\"a,\n\"\"b\",\"Roe, Bo\" Ltd,"),
        [["a,\n\"b", "\"Roe, Bo\" Ltd", ""]]
    );
    assert_eq!(rows("a.tsv", "a\t\"b\nc\"\t1"), [["a", "b\nc", "1"]]);
    for (name, gap, last) in
        [("a.tsv", "\t", "24\" screen"), ("a.tsv", "\t", "24\""), ("a.csv", ",", "24\" screen")]
    {
        let cells = [["Ann", "\"Big", "100"], ["Cy", last, "300"], ["\"Alfa\" LLC", "\"", "5"]];
        assert_eq!(rows(name, &cells.map(|it| it.join(gap)).join("\n")), cells);
    }
    for text in ["a,b\n\nc,d\n", "a,b\r\n\r\nc,d\r\n"] {
        assert_eq!(rows("a.csv", text), [&["a", "b"][..], &[], &["c", "d"]]);
    }
}

#[test]
fn html_keeps_its_columns_and_marks() {
    let table = "<table><tr><th>Name<th>Paid<th>Owed<tr><td rowspan=2><p>Bob</p></td><td></td><td>200</td></tr>\
        <tr><td>50<td><tr><td colspan=2>Total<td>150</table>10<sup>6</sup> <s>not so</s>";
    let text = File("a.html", table.into()).text();
    assert!(has_the_table(&text) && text.ends_with("\n10⁶ [struck out: not so]"), "{text:?}");
}

#[test]
fn words_are_found_through_readings_marks_tags_and_escapes() {
    for (name, text, phrases) in [
        (
            "a.html",
            "<ruby>山<rp>(</rp><rt>やま</rt><rp>)</rp>田<rt>だ</ruby>さん",
            &["山田さん", "やまだ"][..],
        ),
        ("a.txt", "\x1b$B;3ED\x1b(B", &["山田"]),
        ("a.xhtml", "<pre><![CDATA[zebra & co]]></pre>", &["zebra co"]),
        (
            "a.html",
            "Orlov<sup>12</sup> had H<sub>2</sub>O on the 1<sup>st</sup>",
            &["Orlov had", "H2O on the 1st"],
        ),
        ("a.txt", "We paid Orlov¹ for 5 m²", &["Orlov for", "5 m2"]),
        ("a.json", r#"["Off<b>shore</b>", "Lie\u003ci\u003echten"]"#, &["offshore", "Liechten"]),
        ("a.log", "a\\fOrlov M\\u{fc}ller \x1b[31mVaduz", &["Orlov Müller Vaduz"]),
    ] {
        File(name, text.into()).is_whole_with(phrases);
    }
    for coded in [
        "\x1b$)C\x0e0!",
        "\nbegin 644 a.pdf\n",
        "data:image/png;base64,AA",
        "\n{\\rtf1 M\\'fcller}",
    ] {
        for before in [0, (60 << 10) - 3] {
            assert!(File("a.txt", (" ".repeat(before) + coded).into()).is_counted_and_warned_of());
        }
    }
}

#[test]
fn damaged_binary_files_cause_no_panic() {
    let files = ["report.doc", "fees.xls"].map(saved);
    for seed in 0..1000 {
        let (mut random, File(name, bytes)) =
            (StdRng::seed_from_u64(seed), &files[seed as usize % 2]);
        let mut file = File(name, bytes.clone());
        for _ in 0..8 {
            file.1[random.random_range(1024..bytes.len())] = random.random();
        }
        assert!(
            Parser::unconfined().show(name, &file.1).is_ok() || !file.searched().1,
            "seed {seed}"
        );
    }
}
