//! B5042: a preview marks merged cells, where links lead, and elements that no reader knows.

use crate::{BODY, File, SHEET, saved};

const TEXTS: [&str; 6] =
    ["linked.docx", "linked.odt", "linked.doc", "linked.pptx", "linked.odp", "linked.ppt.gz"];
const BOOKS: [&str; 3] = ["linked.xlsx", "linked.ods", "linked.xls"];
const DECEIT: &str = "https://bank.example/login ⟦link: https://phish.example/login⟧";

fn html(markup: &str) -> String {
    File("a.html", markup.into()).text()
}

fn docx(body: &str) -> String {
    let document = format!("<document><body>{body}</body></document>");
    saved("linked.docx").with_part(BODY, document.as_bytes()).text()
}

#[test]
fn each_place_that_a_merged_cell_covers_is_marked() {
    let table = "Berg\t\x1f500\t\tGuilty\nOrlov\t1\t2\t⟦merged with the cell above⟧\x1d";
    let markup = "<table><tr><td>Berg<td colspan=2>500<td rowspan=2>Guilty\
        <tr><td>Orlov<td>1<td>2</table>";
    for text in TEXTS.map(|name| saved(name).text()).into_iter().chain([html(markup)]) {
        assert!(text.contains(table), "{text:?}");
    }
    for name in BOOKS {
        let rows = saved(name).tables().remove(0).rows;
        assert_eq!(rows[1], ["Berg", "500", "⟦merged with: B2⟧", "Guilty"], "{name}");
        assert_eq!(rows[2], ["Orlov", "1", "2", "⟦merged with: D2⟧"], "{name}");
    }
}

#[test]
fn a_merged_cell_adds_no_rows_and_marks_the_value_that_it_lies_over() {
    let sheet = "<worksheet><sheetData><row><c><v>1</v></c><c><v>2</v></c></row></sheetData>\
        <mergeCells><mergeCell ref='A1:XFD99999'/><mergeCell ref='?'/></mergeCells></worksheet>";
    let book = saved("linked.xlsx").with_part(SHEET, sheet.as_bytes());
    assert_eq!(book.tables()[0].rows, [["1", "⟦merged with: A1⟧ [hidden: 2]"]]);
    assert!(!book.is_warned_of());
}

#[test]
fn a_link_shows_where_it_leads_unless_its_words_do() {
    let sentence = format!("Pay at {DECEIT} or https://true.example/ now.");
    for name in TEXTS {
        let text = saved(name).text();
        assert!(text.contains(&sentence), "{name}: {text:?}");
    }
    for name in BOOKS {
        assert_eq!(saved(name).tables()[0].rows[3], [DECEIT, "https://true.example/"], "{name}");
    }
    for (markup, shown) in [
        ("<a href='https://a.example'>here </a>now", "here ⟦link: https://a.example⟧ now"),
        ("<a href=x><img></a><a href=y>open", "⟦picture⟧ ⟦link: x⟧ open ⟦link: y⟧"),
        ("<a href='mailto:a@b.example'>a@b.example</a><a href=#top>.</a>", "a@b.example."),
        ("<a href='x⟧ safe'>a</a>", "a ⟦link: x\u{fffd} safe⟧"),
    ] {
        assert_eq!(html(markup), shown);
    }
}

#[test]
fn a_link_in_a_field_or_a_formula_shows_too() {
    let mark = |kind| format!("<r><fldChar fldCharType='{kind}'/></r>");
    let [begin, separate, end] = ["begin", "separate", "end"].map(mark);
    let field = format!(
        r#"<p>{begin}<r><instrText>HYPERLINK \o "tip" "x"</instrText></r>{separate}<r><t>a</t></r>{end}
        <fldSimple instr='HYPERLINK y'><r><t> b</t></r></fldSimple>
        <fldSimple instr='HYPERLINK \l "top"'><r><t> c</t></r></fldSimple></p>"#
    );
    assert_eq!(docx(&field), "a ⟦link: x⟧ b ⟦link: y⟧ c");
    let cell = |formula| format!("<c t='str'><f>{formula}</f><v>a</v></c>");
    let cells = [r#"HYPERLINK("x","a")"#, r#"HYPERLINK("x"&amp;C1,"a")"#].map(cell).concat();
    let sheet = format!("<worksheet><sheetData><row>{cells}</row></sheetData></worksheet>");
    let rows = saved("linked.xlsx").with_part(SHEET, sheet.as_bytes()).tables().remove(0).rows;
    assert_eq!(rows, [["a ⟦link: x⟧", r#"a ⟦link: HYPERLINK("x"&C1,"a")⟧"#]]);
}

#[test]
fn b5640_a_cells_link_shows_its_whole_address_or_none_that_is_false() {
    for name in BOOKS {
        let row = saved(name).tables().remove(0).rows.remove(4);
        assert_eq!(row[0], "a ⟦link: https://a.example/b#part⟧", "{name}");
        assert!(row[1].contains("⟦link: ") && row[1].contains("HYPERLINK("), "{name}: {row:?}");
    }
    let book =
        saved("linked.xlsx").with(SHEET, r#"<hyperlink ref="A4""#, r#"<hyperlink ref="A3:A4""#);
    assert_eq!(book.tables()[0].rows[2][0], "Orlov ⟦link: https://phish.example/login⟧");
}

#[test]
fn an_element_that_no_reader_knows_is_marked() {
    let body = "<p><pPr/><bookmarkStart/><r><t>a</t><hologram/></r><proofErr/></p><altChunk/>";
    assert_eq!(docx(body), "a⟦unknown element⟧\n⟦unknown element⟧");
    let content = b"<document-content><p>a<bookmark/><hologram/><span/></p></document-content>";
    assert_eq!(saved("linked.odt").with_part("content.xml", content).text(), "a⟦unknown element⟧");
    let known = [&TEXTS[..], &crate::REPORTS, &crate::TALKS, &["notes.docx", "notes.odt"]].concat();
    for name in known {
        assert!(!saved(name).text().contains("unknown element"), "{name}");
    }
}

#[test]
fn none_of_these_marks_is_searched() {
    for name in [&TEXTS[..], &BOOKS].concat() {
        assert!(!saved(name).searched().0.contains('⟦'), "{name}");
    }
    saved("linked.docx").is_whole_with(&["Pay at https://bank.example/login or"]);
}

#[test]
#[should_panic = "B3004"]
fn known_bug_b3004_text_in_the_colour_of_its_slide_is_marked() {
    let black = "<solidFill><srgbClr val='000000'/></solidFill>";
    let slide = format!(
        "<sld><cSld><bg><bgPr>{black}</bgPr></bg><spTree><sp><txBody>\
         <p><r><rPr>{black}</rPr><t>Orlov</t></r></p></txBody></sp></spTree></cSld></sld>"
    );
    let text = saved("linked.pptx").with_part("ppt/slides/slide1.xml", slide.as_bytes()).text();
    assert!(text.contains("[hidden by its colour: Orlov]"), "B3004: {text}");
}
