//! What a reporter sees before a publish.
//!
//! An app that publishes through the SDK gets the same findings from here:
//!
//! ```no_run
#![doc = include_str!("../examples/findings.rs")]
//! ```

mod json;
mod list;
mod pace;
mod secrets;
mod tally;
#[cfg(test)]
mod tests;
mod videos;

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
};

use bytesize::ByteSize;
pub use json::write_json;
use list::{Level, List};
pub use pace::Pace;
pub use secrets::{read_refusing_packed_secrets, refuse_packed_secrets};
use shelf_format::printable::{printable, printable_path};
use shelf_sdk::source::{Source, open_surveyed};
use tally::Tally;

use shelf_inspect::Checker;
pub use shelf_inspect::{Coverage, Detail, Kind, Report};

/// Call it first in `main`, in the place of the SDK's. Files are checked in copies of the program,
/// and in such a copy it does not return.
pub fn serve_if_worker() {
    shelf_sdk::serve_if_worker();
    if std::env::args_os().nth(1).is_some_and(|it| it == shelf_inspect::WORKER_COMMAND) {
        std::process::exit(shelf_inspect::serve().is_err().into());
    }
}

/// A screen, less the rows for the cost and the question.
const SCREEN_ROWS: usize = 22;
const SCREEN_COLUMNS: usize = 100;
/// A list with more lines than this does not fit on a screen anyway.
const SCREEN_LIST_LINES: usize = 20;

/// How long a summary may be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Length {
    /// One screen, on which every kind of detail is at least counted.
    Screen,
    /// That screen, and then every list in full if it had to cut any.
    Whole,
}

/// What will go, for how long, and what it may reveal. The worst comes first.
pub fn summarise(
    source: &Source,
    pace: Pace,
    length: Length,
    out: &mut impl Write,
) -> io::Result<()> {
    let lines_max = if length == Length::Whole { usize::MAX } else { SCREEN_LIST_LINES };
    let tally = tally(source, lines_max);
    let at = |level| {
        let mut text = Vec::new();
        write_summary(source, pace, &tally, lines_max, level, &mut text).map(|()| text)
    };
    let full = at(Level::Full)?;
    if rows(&full) <= SCREEN_ROWS {
        return out.write_all(&full);
    }
    let brief = at(Level::Brief)?;
    out.write_all(&if rows(&brief) < SCREEN_ROWS { brief } else { at(Level::Counts)? })?;
    match length {
        Length::Screen => writeln!(out, "--dry-run shows every list in full."),
        Length::Whole => writeln!(out, "\nIn full:").and_then(|()| out.write_all(&full)),
    }
}

/// How many rows of a screen `text` takes.
fn rows(text: &[u8]) -> usize {
    let text = String::from_utf8_lossy(text);
    text.lines().map(|line| line.chars().count().div_ceil(SCREEN_COLUMNS)).sum()
}

fn write_summary(
    source: &Source,
    pace: Pace,
    tally: &Tally,
    lines_max: usize,
    level: Level,
    out: &mut impl Write,
) -> io::Result<()> {
    tally.write_worst(level, out)?;
    let name = printable(&source.name);
    match (source.folder(), source.size()) {
        (None, None) => writeln!(out, "To publish: a pipe of unknown size, named \"{name}\"")?,
        (None, Some(size)) => {
            writeln!(out, "To publish: \"{name}\", {}", ByteSize(size).display().si())?
        }
        (Some(survey), _) => {
            let manifest = &survey.manifest;
            let files: Vec<_> =
                manifest.entries().iter().filter(|entry| entry.size().is_some()).collect();
            let size = ByteSize(manifest.content_bytes()).display().si();
            let (count, noun) = (files.len(), if files.len() == 1 { "file" } else { "files" });
            writeln!(out, "To publish: the folder \"{name}\", {count} {noun}, {size}")?;
            if level != Level::Counts {
                let names = files.iter().map(|entry| printable(manifest.path(entry)));
                List::of(names, lines_max).write("  ", level, out)?;
            }
        }
    }
    skipped(source, lines_max).write_under("Skipped", level, out)?;
    let keys = "Readers can open the keys in these. Make sure that none is an earlier edition's";
    List::of(names_with_keys(source), lines_max).write_under(keys, level, out)?;
    describe_index(source, out)?;
    match source.size() {
        Some(size) => {
            let (time, lane) = pace.publish(size);
            writeln!(out, "Time: about {} on the {lane} lane", humantime::format_duration(time))?;
            tally.write(level, out)?;
            tally.write_fast_videos(level, out)?;
        }
        None => {
            let lane = pace.lane_now();
            writeln!(
                out,
                "Speed: about {}/s on the {lane} lane",
                ByteSize(pace::publish_rate(lane)).display().si()
            )?;
            writeln!(out, "Not checked for location, author or device details: a pipe")?;
        }
    }
    writeln!(out, "Publishing cannot be undone. Whoever has the key can read all this, names too.")
}

/// The part of the summary that is shown even to a user who has asked for none.
pub fn warn(source: &Source, out: &mut impl Write) -> io::Result<()> {
    let tally = tally(source, SCREEN_LIST_LINES);
    tally.write_worst(Level::Full, out)?;
    tally.write_fast_videos(Level::Full, out)?;
    tally.write_unshown(out)?;
    tally.write_unexamined(out)
}

/// Checks every file. A pipe can be read only once, so it is not checked.
fn tally(source: &Source, lines_max: usize) -> Tally {
    let mut tally = Tally::new(lines_max);
    if source.size().is_some() {
        with_reports(source, |all| all.for_each(|(name, report)| tally.add(&name, &report)));
    }
    tally
}

fn names_with_keys(source: &Source) -> impl Iterator<Item = String> {
    source.files_with_keys().map(|path| match source.folder() {
        Some(_) => printable_path(path.strip_prefix(source.path()).unwrap_or(&path)),
        None => printable(&source.name),
    })
}

/// What readers will be able to search, once the index is built.
fn describe_index(source: &Source, out: &mut impl Write) -> io::Result<()> {
    let Some((counts, size)) = source.indexed() else { return Ok(()) };
    let size = ByteSize(size).display().si();
    writeln!(out, "Search index: {size}. Files not indexed, or only in part: {}", counts.unread)
}

/// The entries of a folder that will not be published, and why.
pub fn list_skipped(source: &Source, out: &mut impl Write) -> io::Result<()> {
    skipped(source, usize::MAX).write_under("Skipped", Level::Full, out)
}

fn skipped(source: &Source, lines_max: usize) -> List {
    let skipped = source.folder().into_iter().flat_map(|survey| &survey.skipped);
    let lines = skipped.map(|entry| format!("{} ({})", printable_path(&entry.path), entry.reason));
    List::of(lines, lines_max)
}

/// Checks the files on all cores. `consume` gets each one's printable name with the outcome, in order.
pub fn with_reports<T>(
    source: &Source,
    consume: impl FnOnce(&mut dyn Iterator<Item = (String, io::Result<Report>)>) -> T,
) -> T {
    let above = source.path().parent().unwrap_or(source.path());
    let report = |checker: &mut Checker, path: &Path| {
        let name = printable_path(path.strip_prefix(above).unwrap_or(path));
        (name, open_surveyed(path).and_then(|file| check(checker, file)))
    };
    source.on_each_file("Checking", report, consume)
}

/// A test's program cannot be the worker.
fn check(checker: &mut Checker, file: File) -> io::Result<Report> {
    if cfg!(test) { shelf_inspect::inspect(file) } else { checker.check(file) }
}
