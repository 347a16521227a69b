//! The summary of a folder, for people and as JSON.

use std::fs;

use serde_json::{Value, json};
use shelf_sdk::source::Source;
use tempfile::TempDir;

use crate::{Length, summarise, write_json};

/// A folder of 250 positions, one author, and files that cannot be fully checked.
fn folder() -> (TempDir, Source) {
    let above = tempfile::tempdir().unwrap();
    let folder = above.path().join("leak");
    fs::create_dir(&folder).unwrap();
    for number in 0..250 {
        let file = format!("<svg><metadata><GPSPosition>{number} N</GPSPosition></metadata></svg>");
        fs::write(folder.join(format!("{number:03}.svg")), file).unwrap();
    }
    let memo = "%PDF-1.7\n<</Author(Clerk)>>\n%%EOF\n";
    let extra = format!("{memo}secret");
    for (name, bytes) in [("a.pdf", memo), ("b.pdf", &extra), ("c.txt", "c"), ("gone", memo)] {
        fs::write(folder.join(name), bytes).unwrap();
    }
    let source = Source::survey(&folder, false).unwrap();
    fs::remove_file(folder.join("gone")).unwrap();
    (above, source)
}

fn text(length: Length) -> String {
    let mut out = Vec::new();
    summarise(&folder().1, "reader".parse().unwrap(), length, &mut out).unwrap();
    String::from_utf8(out).unwrap()
}

#[test]
fn a_short_summary_leads_with_positions_and_still_counts_every_kind() {
    let text = text(Length::Screen);
    assert!(text.starts_with("WARNING: files say where they were made"), "{text}");
    for lines in [
        "\n  GPS position: 250 in 250 files\n",
        "\n    and 248 more\nPublish copies without it: `lanternshelf clean PATH`",
        "\n  author: 1 in 2 files: Clerk\n",
        "may hold more (1 file): leak/b.pdf: data after the end",
        "\nFormats not checked (1 file): leak/c.txt\n",
        "\nCould not be read (1 file): leak/gone: No such file",
        "\nChecked in every part: 251 files.",
    ] {
        assert!(text.contains(lines), "no {lines:?} in {text}");
    }
    assert!(text.lines().count() <= 22, "{text}");
}

#[test]
fn a_whole_summary_names_every_file_after_its_first_screen() {
    let text = text(Length::Whole);
    let (screen, text) = text.split_once("\nIn full:\n").unwrap();
    assert!(screen.lines().count() <= 22 && screen.contains("lanternshelf clean"), "{screen}");
    assert!((0..250).all(|number| text.contains(&format!("{number} N (in leak/{number:03}.svg)"))));
    assert!(!text.contains(" more\n"), "{text}");
    for lines in [
        "\n  author: 1 in 2 files\n    Clerk (in leak/a.pdf, leak/b.pdf)\n",
        "(1 file):\n  leak/b.pdf: data after the end (in a format that is not checked)\n",
    ] {
        assert!(text.contains(lines), "no {lines:?} in {text}");
    }
}

#[test]
fn a_user_who_asks_for_no_summary_is_still_warned_of_positions() {
    let mut out = Vec::new();
    crate::warn(&folder().1, &mut out).unwrap();
    let text = String::from_utf8(out).unwrap();
    assert!(
        text.contains("0 N (in leak/000.svg)") && text.contains("lanternshelf clean"),
        "{text}"
    );
    assert!(!text.contains("Clerk"), "{text}");
}

#[test]
fn a_video_is_pointed_out_only_if_it_needs_more_than_a_visit_carries() {
    let boxed =
        |id: &[u8], body: &[u8]| [&(body.len() as u32 + 8).to_be_bytes(), id, body].concat();
    let folder = tempfile::tempdir().unwrap();
    let rate = crate::videos::visit_rate() as usize;
    for (name, kind, bytes) in [
        ("fast", b"vide", 2 * rate),
        ("slow", b"vide", 2 * rate - 999),
        ("song", b"soun", 9 * rate),
    ] {
        // Two seconds, at 600 ticks each.
        let header = boxed(b"mvhd", &[0, 0, 0, 600, 1200].map(u32::to_be_bytes).concat());
        let track =
            boxed(b"trak", &boxed(b"mdia", &boxed(b"hdlr", &[&[0; 8], &kind[..]].concat())));
        let movie = [boxed(b"moov", &[header, track].concat()), boxed(b"mdat", &vec![0; bytes])];
        fs::write(folder.path().join(name), movie.concat()).unwrap();
    }
    let source = Source::survey(folder.path(), false).unwrap();
    let mut out = Vec::new();
    summarise(&source, "reader".parse().unwrap(), Length::Screen, &mut out).unwrap();
    let text = String::from_utf8(out).unwrap();
    let lines =
        Vec::from_iter(text.lines().skip_while(|line| !line.starts_with("Video will stall")));
    assert!(lines[1].contains("/fast (") && lines[2].contains("ffmpeg -i"), "{text}");
}

#[test]
fn json_has_every_file_and_kind() {
    let mut out = Vec::new();
    write_json(&folder().1, "reader".parse().unwrap(), None, usize::MAX, &mut out).unwrap();
    let summary: Value = serde_json::from_slice(&out).unwrap();
    let step = crate::tally::next_step(crate::Kind::Position).unwrap();
    let kinds = json!([
        {"topic": "location", "kind": "GPS position", "values": 250, "files": 250, "next_step": step},
        {"topic": "person", "kind": "author", "values": 1, "files": 2},
    ]);
    assert_eq!(summary["kinds"], kinds);
    let files = summary["files"].as_array().unwrap();
    let coverage: Vec<_> = files[250..].iter().map(|file| &file["coverage"]).collect();
    assert_eq!(coverage, ["checked", "partial", "not_checked", "unreadable"]);
    let partial = json!({
        "name": "leak/b.pdf", "coverage": "partial", "format": "PDF", "error": null,
        "details": [{"topic": "person", "kind": "author", "value": "Clerk", "part": ""}],
        "unread": [{"part": "data after the end", "reason": "unknown_format"}],
    });
    assert_eq!(files[251], partial);
}

#[test]
fn b3003_covered_text_comes_first_with_the_next_step() {
    let (above, _) = folder();
    let folder = above.path().join("leak");
    let content = "BT /F 10 Tf 10 50 Td (Orlov) Tj ET 5 45 50 15 re f";
    let filing = format!(
        "%PDF-1.7\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n\
         2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n\
         3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 99 99]/Contents 4 0 R\
         /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Courier>>>>>>>>endobj\n\
         4 0 obj<</Length {}>>stream\n{content}\nendstream endobj\ntrailer<</Root 1 0 R>>\n%%EOF\n",
        content.len()
    );
    fs::write(folder.join("filing.pdf"), &filing).unwrap();
    fs::write(folder.join("torn.pdf"), filing.replace("5 45 50 15 re f", "/Gone        Do"))
        .unwrap();
    let source = Source::survey(&folder, false).unwrap();
    let lane = "reader".parse().unwrap();
    let [mut summary, mut warning, mut json] = [const { Vec::new() }; 3];
    summarise(&source, lane, Length::Screen, &mut summary).unwrap();
    crate::warn(&source, &mut warning).unwrap();
    write_json(&source, lane, None, 0, &mut json).unwrap();

    let [summary, warning] = [summary, warning].map(|it| String::from_utf8(it).unwrap());
    for text in [&summary, &warning] {
        let lines = Vec::from_iter(text.lines());
        assert!(lines[0].starts_with("WARNING: text is covered"), "{text}");
        assert_eq!(lines[2], "    Orlov (in leak/filing.pdf > page 1)");
        assert!(lines[3].contains("applies redactions"), "{text}");
    }
    assert!(
        warning.ends_with("covered text or positions (1 file):\n  leak/torn.pdf\n"),
        "{warning}"
    );
    let first = &serde_json::from_slice::<Value>(&json).unwrap()["kinds"][0];
    assert_eq!(first["topic"], "covered");
    assert!(first["next_step"].as_str().unwrap().contains("applies redactions"));
}

/// B5034.
#[test]
fn a_part_that_is_past_a_limit_is_named_even_without_a_summary() {
    use shelf_inspect::{Reason, Report, Unread};

    let unread = vec![Unread { part: "sheet1.xml".into(), reason: Reason::TooLarge }];
    let (mut tally, mut out) = (crate::Tally::new(20), Vec::new());
    tally.add("a.xlsx", &Ok(Report { format: Some("zip"), unread, ..Report::default() }));
    tally.write_unexamined(&mut out).unwrap();
    assert!(String::from_utf8(out).unwrap().contains("a.xlsx"));
}

#[test]
fn b5032_every_partly_checked_file_and_unshown_word_is_named_even_without_a_summary() {
    use shelf_inspect::{Detail, Kind, Reason, Report, Unread};

    let unread = vec![Unread { part: "object 6 > text".into(), reason: Reason::UnknownFormat }];
    let title = Detail { kind: Kind::UnshownText, value: "Orlov".into(), part: "title".into() };
    let report = Report { format: Some("PDF"), unread, details: vec![title], video_rate: None };
    let (mut tally, mut out) = (crate::Tally::new(20), Vec::new());
    tally.add("a.pdf", &Ok(report));
    tally.write_unshown(&mut out).and_then(|()| tally.write_unexamined(&mut out)).unwrap();
    let said = String::from_utf8(out).unwrap();
    assert!(said.contains("Orlov (in a.pdf > title)") && said.contains("partly checked"), "{said}");
}
