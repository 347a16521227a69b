//! Each word is found, or else its file is counted and warned of.

use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_document::Parser;

use crate::{BODY, File, REPORTS, SHEET, saved};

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
