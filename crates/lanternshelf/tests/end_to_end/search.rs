//! Searching a published folder, with the real confined workers.

use std::io::{Cursor, Write};

use crate::support::{Home, Net};

const MAIL: &str = "Subject: Fees\nContent-Type: multipart/mixed; boundary=b\n\n--b\n\nHello\n--b\n\
    Content-Disposition: attachment; filename=sum.txt\nContent-Transfer-Encoding: base64\n\n\
    dG8gQW5uIEtvd2Fsc2th\n--b--\n";
const PDF: &str = "%PDF-1.4\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n\
    2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n\
    3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 200 200]/Contents 4 0 R\
    /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>>endobj\n\
    4 0 obj<</Length 35>>stream\nBT /F 9 Tf 20 20 Td (Invoice) Tj ET\nendstream endobj\n\
    trailer<</Root 1 0 R>>";

/// The exit code, and what is printed.
fn search(home: &Home, key: &str, words: &[&str]) -> (i32, String) {
    let output = words.iter().fold(home.run("search"), |run, it| run.arg(it)).input(key).output();
    (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn words_and_phrases_are_found_in_each_edition_that_has_them() {
    let net = Net::shared();
    let home = &net.publisher("--lane newsroom");
    let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
    zip.start_file("in/a.eml", zip::write::SimpleFileOptions::default()).unwrap();
    zip.write_all(MAIL.as_bytes()).unwrap();
    home.write("leak/mail.zip", zip.finish().unwrap().into_inner());
    // So many words follow "Ann" that only reading the file can rule the phrase out.
    let decoy = String::from_iter((0..200).map(|number| format!("Ann {number} ")));
    home.write("leak/decoy", format!("Kowalska {decoy}"));
    home.write("leak/a\x1b.html", "<p>Иван\x1b[2J <b>東京</b>都");
    home.write("leak/bill.pdf", PDF);
    home.write("leak/scan.png", b"\x89PNG\0");
    let key = &home.publish("leak");

    let attachment = "mail.zip/in/a.eml/sum.txt";
    for (words, expected) in [
        (&["--no-snippets", "kowalska", "ann"][..], format!("decoy\n{attachment}\n")),
        (&["ann kowalska"], format!("{attachment}\tto Ann Kowalska\n")),
        (&["--no-snippets", "\"ann", "kowalska\""], format!("{attachment}\n")),
        (&["иван", "東京都"], "a\\u{1b}.html\tИван [2J 東京都\n".into()),
        (&["invoice"], "bill.pdf\tInvoice\n".into()),
    ] {
        assert_eq!(search(home, key, words), (0, expected));
    }
    let first = home.run("search --limit 1 ann").input(key).json();
    assert_eq!(first["results"].as_array().unwrap().len(), 1);
    assert!(first["total"] == 2 && first["not_indexed"] == 1, "{first}");
    assert_eq!(search(home, key, &["nobody"]), (1, String::new()));
    home.run("search nobody").input(key).fails_with(&["or only in part: 1"]);
    assert_eq!(search(home, key, &["?"]).0, 2);

    home.write("key", key);
    std::fs::remove_file(home.at("leak/decoy")).unwrap();
    let edition = home.run("publish --yes --base key leak").ok();
    assert_eq!(search(home, &edition, &["--no-snippets", "ann"]).1, format!("{attachment}\n"));
    assert_eq!(search(home, &edition, &["199"]).0, 1);
    let bare = home.run("publish --yes --no-index leak").ok();
    assert_eq!(search(home, &bare, &["ann"]).0, 2);
}

#[test]
fn a_phrase_of_many_files_is_checked_in_the_order_of_their_paths() {
    let net = Net::shared();
    let home = &net.publisher("--lane newsroom");
    let mut expected = String::new();
    for number in 0..900 {
        // The index cannot tell these apart, and ranks them by their repeats.
        let text = if number % 3 == 0 { "pay in kind, in cash. " } else { "pay in cash. " };
        home.write(&format!("notes/{number:03}.txt"), text.repeat(1 + number % 7));
        expected.extend((number % 3 > 0 && number < 45).then(|| format!("{number:03}.txt\n")));
    }
    let words = ["--no-snippets", "--limit", "30", "\"pay in cash\""];
    assert_eq!(search(home, &home.publish("notes"), &words), (0, expected));
}

#[test]
fn b3003_b3010_covered_text_is_warned_of_and_operators_are_understood_or_refused() {
    let net = Net::shared();
    let home = &net.publisher("--lane newsroom");
    let boxed = PDF.replace("Length 35", "Length 51").replace("Tj ET", "Tj ET 9 9 60 30 re f ");
    home.write("leak/bill.pdf", boxed);
    home.write("leak/note", "Orlov");
    let published = home.run("publish --yes leak").output();
    let warning = String::from_utf8(published.stderr).unwrap();
    assert!(warning.starts_with("WARNING: text is covered"), "{warning}");
    assert!(warning.contains("Invoice (in leak/bill.pdf > page 1)"), "{warning}");

    let key = &String::from_utf8(published.stdout).unwrap();
    for words in [&["orlov", "OR", "invoice"][..], &["orlov OR invoice"]] {
        let (code, found) = search(home, key, words);
        assert_eq!((code, found.lines().count()), (0, 2), "{found}");
    }
    for (query, why) in [("Orl*", "only whole words"), ("orlov NOT berg", "cannot leave words out")]
    {
        let refused = home.run(&format!("search {query}")).input(key).output();
        assert_eq!(refused.status.code(), Some(2));
        assert!(String::from_utf8(refused.stderr).unwrap().contains(why), "{query}");
    }
    let in_note = format!("{}?path=(note)", key.trim());
    home.run("search invoice").input(&in_note).fails_with(&["Only note was searched"]);
    home.run("search").arg("orlov AND berg").input(key).fails_with(&["as one phrase"]);
}

#[test]
fn b1943_a_file_that_matches_only_by_a_guess_says_so_with_no_snippet() {
    let net = Net::shared();
    let home = &net.publisher("--lane newsroom");
    let lines = "20 99 Td 11 TL (It was un-)' (1 A note.)' (lawful then)'";
    let length = format!("Length {}", 14 + lines.len());
    home.write(
        "leak/a.pdf",
        PDF.replace("20 20 Td (Invoice) Tj", lines).replace("Length 35", &length),
    );
    let key = &home.publish("leak");
    for (word, is_guess) in [("unlawful", true), ("lawful", false)] {
        let command = format!("search --no-snippets {word}");
        let output = home.run(&command).input(key).output();
        assert_eq!(output.stdout, b"a.pdf\n");
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(said.contains("a.pdf matches only where a guess"), is_guess, "{said}");
        assert_eq!(home.run(&command).input(key).json()["results"][0]["is_guess"], is_guess);
    }
}
