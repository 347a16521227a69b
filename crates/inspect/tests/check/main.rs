//! The check, on small files that the tests build themselves.

mod blacked;
mod build;
mod cleaning;
mod covered;
mod documents;
mod hidden_media;
mod in_front;
mod limits;
mod media;
mod spellings;
mod unshown;

use std::io::Cursor;

use shelf_inspect::{Reason, Report, inspect};

fn report(file: &[u8]) -> Report {
    inspect(Cursor::new(file)).unwrap()
}

/// Asserts that `file` has at least these details, and exactly these unread parts.
#[track_caller]
fn assert_holds(file: &[u8], details: &[&str], unread: &[(&str, Reason)]) {
    let report = report(file);
    assert!(report.format.is_some());
    let found = report.details.iter();
    let found: Vec<_> =
        found.map(|found| format!("{}: {}", found.kind.label(), found.value)).collect();
    for detail in details {
        assert!(found.iter().any(|found| found == detail), "no {detail:?} in {found:#?}");
    }
    let listed: Vec<_> = report.unread.iter().map(|part| (&*part.part, part.reason)).collect();
    assert_eq!(listed, unread);
}

#[test]
#[ignore = "writes the samples to the folder CORPUS, for .fuzz/run"]
fn corpus() {
    let Some(folder) = std::env::var_os("CORPUS").map(std::path::PathBuf::from) else { return };
    std::fs::create_dir_all(&folder).unwrap();
    for (number, (file, _)) in media::samples().iter().chain(&documents::samples()).enumerate() {
        std::fs::write(folder.join(number.to_string()), file).unwrap();
    }
}
