//! B3004: a preview marks text that its colour or format hides, and what a slide inherits or draws.

use crate::{File, SHEET, saved};

const SLIDE: &str = "ppt/slides/slide1.xml";

fn cells(file: &File) -> Vec<String> {
    file.tables().remove(0).rows.into_iter().flatten().filter(|it| !it.is_empty()).collect()
}

#[test]
fn text_in_the_colour_of_its_ground_is_marked() {
    for name in ["inks.docx", "inks.odt", "inks.doc"] {
        let text = saved(name).text();
        let marked = "Paid [in white: White] and [hidden by its colour: Black] and Inverse\nBanner";
        assert!(text.starts_with(marked), "{name}: {text}");
        assert_eq!(text.matches('[').count(), 2, "{name}: {text}");
        saved(name).is_whole_with(&["Paid White and Black and Inverse"]);
    }
}

#[test]
fn a_cell_that_its_colour_or_format_hides_is_marked() {
    let expected = [
        "Paid",
        "⟦hidden by its format⟧ 250",
        "⟦hidden by its format⟧ Orlov",
        "[in white: White]",
        "[hidden by its colour: Black]",
        "Heading",
    ];
    for name in ["inks.xlsx", "inks.ods", "inks.xls"] {
        assert_eq!(cells(&saved(name)), expected, "{name}");
        saved(name).is_whole_with(&["Paid 250 Orlov", "White Black Heading"]);
    }
}

#[test]
fn a_format_hides_only_the_values_of_its_blank_sections() {
    let row = "<worksheet><sheetData><row><c s='1'><v>5</v></c><c s='1'><v>-5</v></c>\
        <c s='1'><v>0</v></c><c s='1' t='str'><v>a</v></c></row></sheetData></worksheet>";
    for (code, expected) in [
        (";;;", [true, true, false, true]),
        (";;", [true, true, false, false]),
        ("0;;0", [false, true, false, false]),
        ("0;-0;;@", [false; 4]),
        ("@", [false; 4]),
    ] {
        let styles = format!(
            "<styleSheet><numFmts><numFmt numFmtId='200' formatCode='{code}'/></numFmts>\
             <cellXfs><xf/><xf numFmtId='200'/></cellXfs></styleSheet>"
        );
        let book = saved("inks.xlsx").with_part("xl/styles.xml", styles.as_bytes());
        let cells = cells(&book.with_part(SHEET, row.as_bytes()));
        let marked = Vec::from_iter(cells.iter().map(|it| it.starts_with('⟦')));
        assert_eq!(marked, expected, "{code}: {cells:?}");
    }
}

#[test]
fn html_in_the_colour_of_its_ground_is_marked() {
    for (html, expected) in [
        ("a <font color=WHITE>b</font>", "a [in white: b]"),
        (
            "<p style='background:#fff'>a <b style='color:rgb(255, 255, 254)'>b",
            "a [hidden by its colour: b]",
        ),
        ("<style>p{color:navy}</style><body bgcolor=navy><p>b", "[hidden by its colour: b]"),
        ("<div style='background-color:#003366'><p style='color:#fff'>b", "b"),
        ("<div style='background:linear-gradient(red,blue);color:#fff'>b", "b"),
        ("<p style='color:#fff'><a href=x>b</a>", "b ⟦link: x⟧"),
    ] {
        assert_eq!(File("a.html", html.into()).text().trim(), expected, "{html}");
    }
}

#[test]
fn a_slide_marks_only_text_whose_ground_is_known() {
    let fill = "<solidFill><schemeClr val='bg1'/></solidFill>";
    for (ground, expected) in [(fill, "[hidden by its colour: Orlov]"), ("", "Orlov")] {
        let slide = format!(
            "<sld><sp><spPr>{ground}</spPr><txBody><p><r><rPr>{fill}</rPr><t>Orlov</t></r></p></txBody></sp></sld>"
        );
        let text = saved("talk.pptx").with_part(SLIDE, slide.as_bytes()).text();
        assert_eq!(text.lines().nth(1), Some(expected));
    }
}

#[test]
fn a_list_takes_its_numbers_from_the_layout_or_the_master() {
    let numbers = |scheme| format!("<lvl1pPr><buAutoNum type='{scheme}'/></lvl1pPr>");
    let shape = |mark: &str, style: &str| {
        let items = "<p><r><t>a</t></r></p><p><r><t>b</t></r></p>";
        format!(
            "<sp><nvSpPr><nvPr>{mark}</nvPr></nvSpPr><txBody><lstStyle>{style}</lstStyle>{items}</txBody></sp>"
        )
    };
    let part = |root, shapes: &str, rest: &str| {
        format!("<{root}><cSld><spTree>{shapes}</spTree></cSld>{rest}</{root}>").into_bytes()
    };
    let link = |kind: &str| {
        format!(
            "<Relationships><Relationship Id='a' Type='x/{kind}' Target='/ppt/{kind}.xml'/></Relationships>"
        )
    };
    let body = format!("<txStyles><bodyStyle>{}</bodyStyle></txStyles>", numbers("romanUcPeriod"));
    let places = shape("<ph idx='1'/>", &numbers("arabicParenR")) + &shape("<ph idx='2'/>", "");
    let deck = saved("talk.pptx")
        .with_part("ppt/slides/_rels/slide1.xml.rels", link("slideLayout").as_bytes())
        .with_part("ppt/_rels/slideLayout.xml.rels", link("slideMaster").as_bytes())
        .with_part("ppt/slideLayout.xml", &part("sldLayout", &places, ""))
        .with_part("ppt/slideMaster.xml", &part("sldMaster", "", &body));
    for (mark, style, expected) in [
        ("<ph idx='1'/>", "", "1) a\n2) b"),
        ("<ph idx='2'/>", "", "I. a\nII. b"),
        ("<ph idx='1'/>", "<lvl1pPr><buNone/></lvl1pPr>", "a\nb"),
        ("<ph type='title'/>", "", "a\nb"),
        ("", "", "a\nb"),
    ] {
        let text = deck.with_part(SLIDE, &part("sld", &shape(mark, style), "")).text();
        assert!(text.trim_end() == format!("[slide 1]\n{expected}"), "{mark}: {text}");
    }
}

#[test]
fn the_shapes_of_old_formats_leave_marks() {
    let text = saved("boxed.ppt.gz").text();
    assert_eq!(text.matches("⟦shape⟧").count(), 3, "{text}");
    assert!(!saved("talk.ppt.gz").text().contains("⟦shape"));
    assert_eq!(cells(&saved("boxed.xls")), ["Paid", "To", "Orlov ⟦shape⟧"]);
}
