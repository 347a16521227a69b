//! What a search finds in a document, and quotes from it.

use std::{io::Cursor, ops::ControlFlow};

use shelf_document::{Extracted, Parser};
use shelf_format::passages::{BREAK, GUESSED};
use shelf_index::{Matcher, Query};

/// The snippet, with its match between `<` and `>`.
fn quoted(name: &str, file: &[u8], phrase: &str) -> Option<String> {
    let query = format!("\"{phrase}\"").parse::<Query>().unwrap();
    let mut matcher = Matcher::new(&query);
    let take = &mut |told| {
        let Extracted::Text(text) = told else { panic!("{name} is not whole") };
        matcher.push(&text);
        ControlFlow::Continue(())
    };
    Parser::unconfined().extract(name, Cursor::new(file), take).unwrap();
    let mut snippet = matcher.finish()?;
    snippet.text.insert(snippet.matched.end, '>');
    snippet.text.insert(snippet.matched.start, '<');
    Some(snippet.text)
}

fn drawn(pages: &[String]) -> Vec<u8> {
    let kids = String::from_iter((0..pages.len()).map(|at| format!("{} 0 R ", 10 + at)));
    let mut file = format!(
        "%PDF-1.7\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n\
         2 0 obj<</Type/Pages/Kids[{kids}]/Count {}/MediaBox[0 0 600 800]>>endobj\n\
         3 0 obj<</Type/Font/Subtype/Type1/BaseFont/Courier>>endobj\n",
        pages.len()
    );
    for (at, page) in pages.iter().enumerate() {
        let (number, stream, length) = (10 + at, 50 + at, page.len());
        file += &format!(
            "{number} 0 obj<</Type/Page/Parent 2 0 R/Resources<</Font<</F 3 0 R>>>>\
             /Contents {stream} 0 R>>endobj\n\
             {stream} 0 obj<</Length {length}>>stream\n{page}\nendstream endobj\n"
        );
    }
    (file + "trailer<</Root 1 0 R>>").into()
}

fn typeset(pages: &[&str]) -> Vec<u8> {
    let page =
        |it: &&str| format!("BT /F 12 Tf 14 TL 50 700 Td ({})' ET", it.replace('\n', ")' ("));
    drawn(&Vec::from_iter(pages.iter().map(page)))
}

#[test]
fn b1720_no_phrase_or_snippet_runs_from_one_reading_into_another() {
    let pdf = typeset(&[
        "The in-\nvestigators found that the minister\nwas innocent. It was his driver who\n\
         took the bribes from an off-\nshore company.",
    ]);
    let html = "<p>The <b class=a>mini</b><i style=a>ster</i><p>was innocent. His driver\
        <p><span style=a>to</span>ok the bribes";
    let far = "and so on ".repeat(200);
    let log = format!("took the bribes, said M%C3%BCller, {far} and not the M%C3%BC minister");
    for (name, file) in
        [("a.pdf", &pdf[..]), ("a.html", html.as_bytes()), ("a.log", log.as_bytes())]
    {
        assert_eq!(quoted(name, file, "minister took the bribes"), None, "{name}");
        assert!(!quoted(name, file, "took the bribes").unwrap().contains("minister <"), "{name}");
    }
    assert!(quoted("a.pdf", &pdf, "offshore").unwrap().contains("driver who took"));
}

#[test]
fn b1721_a_phrase_is_found_over_several_line_ends() {
    for (page, phrase) in [
        ("Then the gov-\nernment paid an off-\nshore firm.", "government paid an offshore"),
        ("Then the gov-\nernment paid an\noffshore firm.", "government paid an offshore"),
        ("Then the gov-\nernment paid a well-\nknown firm.", "government paid a well-known"),
    ] {
        assert!(quoted("a.pdf", &typeset(&[page]), phrase).is_some(), "{page}");
    }
}

#[test]
fn b1722_a_phrase_is_found_over_margins_and_over_nothing_else() {
    for pages in [
        ["Not Berg\nIt went to Viktor\n11/30", "Orlov in May\nand June\n12/30"],
        ["Not Berg\nIt went to Viktor\n1", "Orlov in May\nand June\n2"],
        [
            "Report\nNot Berg\nIt went to Viktor\nPage 7 of 9",
            "Report\nOrlov in May\nand June\nPage 8 of 9",
        ],
        ["Not Berg\nIt went to Vik-\nii", "2 Findings\ntor Orlov in May\nand June"],
    ] {
        let find = |phrase| quoted("a.pdf", &typeset(&pages), phrase);
        assert!(find("to Viktor Orlov").is_some(), "{pages:?}");
        assert_eq!([find("Berg Orlov"), find("Viktor and June")], [None, None]);
    }
}

#[test]
fn b1943_a_guess_at_which_line_follows_says_so() {
    let pdf = typeset(&["The payment was un-", "related, and it was\nlawful."]);
    assert!(quoted("a.pdf", &pdf, "unlawful").unwrap().starts_with("[lines joined by a guess: "));
}

#[test]
fn b1943_a_word_that_runs_into_a_header_is_a_guess() {
    let pdf = typeset(&["draft\nIt went\nto an off-", "draft\nshore trust\nin May."]);
    let mut text = String::new();
    let take = &mut |told| {
        let Extracted::Text(more) = told else { panic!("it is not whole") };
        text += &more;
        ControlFlow::Continue(())
    };
    Parser::unconfined().extract("a.pdf", Cursor::new(pdf), take).unwrap();
    // One passage with no mark would make the index sure of the word.
    let passages = Vec::from_iter(text.split(BREAK).filter(|it| it.contains("offdraft")));
    assert!(!passages.is_empty() && passages.iter().all(|it| it.contains(GUESSED)), "{text:?}");
}

#[test]
fn b1944_an_amount_or_a_frequent_answer_is_no_margin() {
    let pdf = typeset(&["Report\nA total of\n1", "Report\n4,500,000.\nNobody objected.\n2"]);
    assert!(quoted("a.pdf", &pdf, "total of 4,500,000").is_some());
    let pdf = typeset(&["There?\nNo.\nThe money?\nNo.", "Yes.\nAnd then?\nNo.", "Sure?"]);
    assert_eq!(quoted("a.pdf", &pdf, "money Yes"), None);
}

#[test]
fn b1724_a_snippet_marks_what_is_struck_or_deleted() {
    let long = format!("<p><del>{} pay Orlov</del> Berg", "a ".repeat(9000));
    for (html, phrase, end) in [
        ("Berg got <s>900</s>500 euros", "Berg", "<Berg> got [struck out: 900]500 euros"),
        ("Pay <del>Orlov and</del> Berg", "Berg", "Pay [struck out: Orlov and] <Berg>"),
        (&long, "Orlov", "a pay <Orlov>] Berg"),
    ] {
        let snippet = quoted("a.html", html.as_bytes(), phrase).unwrap();
        assert!(snippet.ends_with(end), "{snippet}");
    }
    let snippet = quoted("a.docx", include_bytes!("saved/report.docx"), "minister").unwrap();
    assert!(snippet.starts_with("[deleted: The <minister>]"), "{snippet}");
}

#[test]
fn b1734_a_letter_that_is_drawn_twice_counts_once() {
    let letters = "Allen".char_indices().flat_map(|(at, letter)| {
        [0.0, 0.3]
            .map(|it| format!("BT /F 12 Tf {} 700 Td ({letter}) Tj ET ", 7.2 * at as f64 + it))
    });
    assert_eq!(quoted("a.pdf", &drawn(&[letters.collect()]), "Allen").unwrap(), "<Allen>");
}

/// In Courier of 10 points, where each letter is 6 wide. Each piece has its left end and its line.
fn in_turn(pieces: &[(u32, u32, &str)]) -> Vec<u8> {
    let piece = |(x, line, text): &(u32, u32, &str)| {
        format!("BT /F 10 Tf {x} {} Td ({text}) Tj ET ", 700 - 12 * line)
    };
    drawn(&[pieces.iter().map(piece).collect()])
}

#[test]
fn b2701_a_late_word_at_either_end_of_a_line_is_read_in_place() {
    let first = (60, 0, "they said that he did");
    let last = (60, 2, "and then he left town");
    for (pieces, phrase) in [
        (&[first, (90, 1, ", pay"), last, (60, 1, "Orlov")][..], "did Orlov pay"),
        (&[first, (84, 1, "pay"), last, (60, 1, "not ")], "did not pay"),
        (&[first, (60, 1, "what was un"), last, (126, 1, "lawful")], "was unlawful and"),
        // A justified line has the same gap after each space.
        (&[first, (60, 1, "or "), (82, 1, "did "), last, (110, 1, "not")], "did not and"),
    ] {
        assert!(quoted("a.pdf", &in_turn(pieces), phrase).is_some(), "{phrase}");
    }
    // A justified cell on the left that is drawn late is no such word.
    let cells = [(120, 0, "right cell"), (60, 0, "the "), (96, 0, "left"), (60, 1, "one")];
    assert!(quoted("a.pdf", &in_turn(&cells), "the left one").is_some());
}

#[test]
fn b2701_a_late_word_that_juts_out_of_its_paragraph_is_found_as_a_guess() {
    // It is set flush right, and the late word's line is the longest.
    let [first, second, last] = [(120, 0, "they said"), (120, 1, "was paid."), (132, 2, "and how")];
    let on_left = in_turn(&[first, second, last, (84, 1, "Orlov ")]);
    let on_right = in_turn(&[first, second, last, (174, 1, " Orlov")]);
    for (pdf, phrase) in [(&on_left, "said Orlov was paid"), (&on_right, "paid Orlov and how")] {
        let snippet = quoted("a.pdf", pdf, phrase).expect(phrase);
        assert!(snippet.starts_with("[lines joined by a guess: "), "{snippet}");
    }
    // A cell goes on below itself, and a note in the margin stands apart.
    let cell = in_turn(&[first, second, last, (84, 1, "Orlov "), (84, 2, "Berg")]);
    let note = in_turn(&[first, second, last, (70, 1, "Orlov ")]);
    assert_eq!([cell, note].map(|it| quoted("a.pdf", &it, "Orlov was paid")), [None, None]);
}
