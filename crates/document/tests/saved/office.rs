//! What is shown of documents and slides.

use crate::{BODY, REPORTS, TALKS, has_the_table, saved};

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
fn a_stored_number_is_not_believed_where_each_page_counts_its_notes() {
    let [old, new] = ["document", "page"].map(|it| format!("start-numbering-at=\"{it}\""));
    let text = saved("notes.odt").with("styles.xml", &old, &new).text();
    assert!(text.starts_with("A[footnote #1] B[endnote C]\nC D[footnote #3]"), "{text:?}");
}
