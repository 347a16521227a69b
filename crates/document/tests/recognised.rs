//! B3007: what a search finds in recognised text, and in headings with spaced letters.

use std::{io::Cursor, ops::ControlFlow};

use shelf_document::{Extracted, Parser};
use shelf_index::{Matcher, Query};

fn finds(pdf: &[u8], phrase: &str) -> bool {
    let query = format!("\"{phrase}\"").parse::<Query>().unwrap();
    let mut matcher = Matcher::new(&query);
    let take = &mut |told| {
        let Extracted::Text(text) = told else { panic!("it is not whole") };
        matcher.push(&text);
        ControlFlow::Continue(())
    };
    Parser::unconfined().extract("a.pdf", Cursor::new(pdf), take).unwrap();
    matcher.finish().is_some()
}

/// A page whose font gives each of `letters` under its own number, and half as wide as high.
fn page(content: &str, letters: &str) -> Vec<u8> {
    let table =
        letters.encode_utf16().map(|it| format!("1 beginbfchar <{it:04x}> <{it:04x}> endbfchar\n"));
    let table = format!(
        "begincmap 1 begincodespacerange <0000> <ffff> endcodespacerange\n{}endcmap",
        String::from_iter(table)
    );
    let stream = |text: &str| format!("<</Length {}>>stream\n{text}\nendstream", text.len());
    let file = format!(
        "%PDF-1.7\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n\
         2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n\
         3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Contents 4 0 R/Resources<</Font<<\
         /C<</Type/Font/Subtype/Type1/BaseFont/Courier>>\
         /F<</Type/Font/Subtype/Type0/BaseFont/Hidden/Encoding/Identity-H/ToUnicode 5 0 R\
         /DescendantFonts[<</Type/Font/Subtype/CIDFontType2/BaseFont/Hidden/DW 500\
         /FontDescriptor<</FontName/Hidden/Flags 5>>>>]>>>>>>>>endobj\n\
         4 0 obj{} endobj\n5 0 obj{} endobj\ntrailer<</Root 1 0 R>>",
        stream(content),
        stream(&table)
    );
    file.into()
}

/// As Tesseract 5 writes a line: in the order of reading, with a space after each piece. A line
/// that runs from right to left is mirrored, but for its Latin words.
fn recognised(line: &str, is_right_to_left: bool) -> Vec<u8> {
    let mut content = String::from("BT 3 Tr /F 12 Tf ");
    let mut done = 0;
    for word in line.split(' ') {
        let width = 6 * word.chars().count();
        let (direction, x) = match is_right_to_left {
            false => (1, 50 + done),
            true if word.starts_with(|it: char| it.is_ascii_alphabetic()) => {
                (1, 550 - done - width)
            }
            true => (-1, 550 - done),
        };
        let codes = String::from_iter(word.encode_utf16().map(|it| format!("{it:04x}")));
        content += &format!("{direction} 0 0 1 {x} 700 Tm <{codes}0020> Tj ");
        done += width + 4;
    }
    page(&(content + "ET"), &format!("{line} "))
}

#[test]
fn recognised_lines_are_read_from_the_right() {
    for (line, backwards) in [
        ("وقع الوزير العقد سنة 2019 في بغداد", "9102"),
        ("وزیر قرارداد را امضا کرد", "ریزو"),
        ("השר חתם עם חברת Shell בירושלים", "רשה"),
    ] {
        let pdf = recognised(line, true);
        assert!(finds(&pdf, line) && !finds(&pdf, backwards), "{line}");
    }
}

#[test]
fn recognised_scripts_that_have_no_spaces_are_found_across_those_that_were_put_in() {
    for (line, phrase) in [
        ("部 长 星期 四 在 北京", "部长星期四"),
        ("大 臣 は 木曜 日 に", "大臣は木曜日"),
        ("목 요 일 에 서 울 에서 석유", "목요일에 서울에서"),
        ("ร ั ฐ ม น ต ร ี ล ง น า ม", "รัฐมนตรี"),
    ] {
        assert!(finds(&recognised(line, false), phrase), "{line}");
    }
    assert!(!finds(&recognised("the rapist", false), "therapist"));
}

#[test]
fn a_heading_with_spaced_letters_is_found_as_its_words() {
    let typeset = |text: &str| page(&format!("BT /C 12 Tf 50 700 Td {text} Tj ET"), "");
    for (heading, phrase) in [
        ("(O R D E R)", "order"),
        ("(O R D E R:)", "order"),
        ("(F I N A L   O R D E R  O F  C O U R T)", "final order of court"),
        ("(It is so O R D E R E D today)", "so ordered today"),
        ("12 Tc (FINAL ORDER)", "final order"),
    ] {
        assert!(finds(&typeset(heading), phrase), "{heading}");
    }
    assert!(finds(&typeset("(O R D E R)"), "O R D E R"));
    assert!(!finds(&typeset("(1 2 3 4)"), "1234"));
    assert!(!finds(&typeset("(am I a fool)"), "ia"));
}
