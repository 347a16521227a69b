//! The text of a whole file, and whether it is proven to have no more.

use super::{File, saying};

/// With `content` on its first page, after `change`.
fn read(content: &str, change: impl FnOnce(&mut File)) -> (String, bool) {
    let (mut file, mut text) = (File::sample(), String::new());
    file.end_with_table().stream(20, "", content);
    change(&mut file);
    file.end_with_table();
    let is_whole =
        shelf_pdf::read_whole(file.text.into(), |page| text.extend([page, "\n"])).unwrap();
    (text.split_whitespace().flat_map(|word| [word, " "]).collect(), is_whole)
}

#[test]
fn words_are_whole_through_accents_marks_and_spacing() {
    for (drawn, phrase) in [
        (r"[(to M)-111(\310)444(uller)] TJ", "to Müller "),
        ("(paid Orlov) Tj /F 7 Tf 4 Ts (1) Tj /F 12 Tf 0 Ts ( in) Tj", "paid Orlov in "),
        ("(of H) Tj /F 7 Tf -2 Ts (2) Tj /F 12 Tf 0 Ts (O) Tj", "of H2O "),
        ("(It was all paid to ) Tj 2.4 Tc (Orlov) Tj", "to Orlov "),
        ("6 Tc (Viktor Orlov) Tj", "Viktor Orlov "),
        ("/F 36 Tf (L) Tj /F 12 Tf 21 14 Td (ech and so on) Tj", "Lech and "),
        ("[(Viktor)-120(Orlov)] TJ", "Viktor Orlov "),
    ] {
        let (text, is_whole) = read(&format!("BT /F 12 Tf 10 50 Td {drawn} ET"), |_| ());
        assert!(text.contains(phrase) && is_whole, "{phrase}: {text}");
    }
}

#[test]
fn a_narrow_font_that_is_not_embedded_keeps_its_words() {
    let font = format!(
        "<</Type/Font/Subtype/Type1/BaseFont/Narrow/FirstChar 32/LastChar 126/Widths[{}]\
         /Encoding/WinAnsiEncoding/FontDescriptor<</Flags 32>>>>",
        "400 ".repeat(95)
    );
    let (text, _) = read(&saying("Little Will met us"), |file| file.object(4, &font));
    assert!(text.starts_with("Little Will met us "), "{text}");
}

#[test]
fn what_is_not_shown_is_searched() {
    let (text, is_whole) = read(&format!("/OC /L BDC {} EMC", saying("layer")), |file| {
        let layers = "/OCProperties<</OCGs[30 0 R]/D<</OFF[30 0 R]>>>>";
        file.object(1, &format!("<</Type/Catalog/Pages 2 0 R{layers}/Outlines<</First<</Title(bookmark)>>>>/AcroForm<</Fields[<</V(field)>>]>>>>"));
        file.object(30, "<</Type/OCG/Name(a)>>");
        let resources = "/Resources<</Font<</F 4 0 R>>/Properties<</L 30 0 R>>>>";
        file.object(10, &format!("<</Type/Page/Contents 20 0 R{resources}/Annots[<</Subtype/Text/F 2/Contents(comment)>>]>>"));
    });
    assert!(
        ["layer", "bookmark", "field", "comment"].iter().all(|it| text.contains(it)) && is_whole,
        "{text}"
    );
}

#[test]
fn a_lost_page_or_an_unread_part_is_counted() {
    for (number, object) in [
        (12, "null"),
        (22, "null"),
        (1, "<</Type/Catalog/Pages 2 0 R/AcroForm<</Fields[]/XFA 6 0 R>>>>"),
        (
            1,
            "<</Type/Catalog/Pages 2 0 R/Names<</EmbeddedFiles<</Names[(a)<</EF<</F 6 0 R>>>>]>>>>>>",
        ),
        (11, "<</Type/Page/Contents 21 0 R/Annots[<</Subtype/FileAttachment>>]>>"),
        (11, "<</Type/Page/Contents 21 0 R/Annots[<</Subtype/Unheard>>]>>"),
    ] {
        assert!(!read(&saying("text"), |file| file.object(number, object)).1, "{number}: {object}");
    }
    let ligature = "<</Type/Font/Subtype/Type3/FontMatrix[.001 0 0 .001 0 0]/FirstChar 97/LastChar 98\
        /Widths[500 500]/Encoding<</Differences[97/a/odd]>>/CharProcs<</a 6 0 R/odd 6 0 R>>>>";
    let with_font = |words| {
        let page = format!("<</Type/Page/Contents 20 0 R/Resources<</Font<</F {ligature}>>>>>>");
        read(&saying(words), |file| file.object(10, &page))
    };
    let (guessed, is_whole) = with_font("aba");
    assert!(with_font("aaa").1 && !is_whole && guessed.starts_with("aba "), "{guessed}");
}

#[test]
fn a_scan_is_whole_only_with_its_text() {
    let is_whole = |mode: u8, rows: &[u8]| {
        let scan = "q 200 0 0 100 0 0 cm BI /W 1 /H 1 /BPC 8 /CS /G ID a EI Q";
        let line = |y| format!(" BT /F 4 Tf {mode} Tr 10 {y} Td ({}) Tj ET", "word ".repeat(15));
        read(&rows.iter().map(line).fold(scan.to_owned(), |page, line| page + &line), |_| ()).1
    };
    assert!(!is_whole(0, &[96, 92, 3]) && !is_whole(0, &[50, 54]));
    assert!(is_whole(3, &[96, 92]) && is_whole(0, &[25, 45, 55, 75]));
}
