//! Files that LibreOffice and pdfLaTeX saved, and the same files with one part changed.

mod coverage;
mod delimited;
mod leading;
mod markup;
mod numbers;
mod office;
mod printed;
mod sheets;
mod signs;
mod true_html;
mod true_sheets;
mod unseen;

use std::{
    io::{Cursor, Read, Write},
    ops::ControlFlow,
};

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
    let rows = "Name\tPaid\tOwed\nBob\t\t200\n⟦merged with the cell above⟧\t50\t\nTotal\t\t150";
    text.replace('\x1f', "").contains(&format!("\x1c{rows}\x1d"))
}
