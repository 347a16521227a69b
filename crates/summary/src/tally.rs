//! The reports of many files, merged for a person to read.

use std::{
    collections::{BTreeMap, HashSet},
    hash::{BuildHasher, RandomState},
    io::{self, Write},
};

use shelf_inspect::{Coverage, Kind, Reason, Report, Topic, Unread};

/// What to do about covered text.
pub const COVERED_NEXT_STEP: &str = "If it is meant to be secret, delete it with a tool that \
    applies redactions, or publish pictures of the pages instead. Then check the new file.";

/// The first lines of a list, and a count of all of them.
pub struct List {
    lines: Vec<String>,
    lines_max: usize,
    count: usize,
}

impl List {
    fn new(lines_max: usize) -> Self {
        Self { lines: Vec::new(), lines_max, count: 0 }
    }

    /// Keeps the first `lines_max` of `lines`.
    pub fn of(lines: impl Iterator<Item = String>, lines_max: usize) -> Self {
        let mut list = Self::new(lines_max);
        lines.for_each(|line| list.push(line));
        list
    }

    fn push(&mut self, line: String) {
        self.count += 1;
        if self.lines.len() < self.lines_max {
            self.lines.push(line);
        }
    }

    /// One indented line each.
    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        self.lines.iter().try_for_each(|line| writeln!(out, "  {line}"))?;
        match self.count - self.lines.len() {
            0 => Ok(()),
            more => writeln!(out, "  and {more} more"),
        }
    }

    /// All on one line.
    fn joined(&self, separator: &str) -> String {
        match self.count - self.lines.len() {
            0 => self.lines.join(separator),
            more => format!("{} and {more} more", self.lines.join(separator)),
        }
    }
}

/// The details of one kind.
#[derive(Default)]
pub struct KindTally {
    /// How many files hold any.
    pub files: usize,
    /// A hash of each distinct value, so that those not shown take little memory.
    hashes: HashSet<u64>,
    /// The values to show, each with the files that hold it.
    shown: BTreeMap<String, List>,
}

impl KindTally {
    /// How many distinct values there are.
    pub fn values(&self) -> usize {
        self.hashes.len()
    }

    fn write(&self, kind: Kind, out: &mut impl Write) -> io::Result<()> {
        writeln!(out, "  {}: {} in {}", kind.label(), self.values(), files(self.files))?;
        for (value, holders) in &self.shown {
            writeln!(out, "    {value} (in {})", holders.joined(", "))?;
        }
        match self.values() - self.shown.len() {
            0 => Ok(()),
            more => writeln!(out, "    and {more} more"),
        }
    }
}

/// What the files hold, and which of them were not fully checked.
pub struct Tally {
    /// Every kind that was found.
    pub kinds: BTreeMap<Kind, KindTally>,
    lines_max: usize,
    hasher: RandomState,
    checked: usize,
    partial: List,
    not_checked: List,
    unreadable: List,
    unexamined: List,
}

impl Tally {
    /// An empty tally whose lists stop at `lines_max`.
    pub fn new(lines_max: usize) -> Self {
        let [partial, not_checked, unreadable, unexamined] = [lines_max; 4].map(List::new);
        let (kinds, hasher) = Default::default();
        Self { kinds, lines_max, hasher, checked: 0, partial, not_checked, unreadable, unexamined }
    }

    /// Adds one file, whose name is already printable.
    pub fn add(&mut self, name: &str, report: &io::Result<Report>) {
        let report = match report {
            Ok(report) => report,
            Err(error) => {
                self.unexamined.push(name.into());
                return self.unreadable.push(format!("{name}: {error}"));
            }
        };
        let stops_examining = |it: &Unread| match it.reason {
            Reason::NotDrawn | Reason::BrokeOff => true,
            Reason::TooLarge => it.part.is_empty(),
            _ => false,
        };
        if report.unread.iter().any(stops_examining) {
            self.unexamined.push(name.into());
        }
        // How many files or parts one line names.
        let names_max = self.lines_max.div_ceil(7);
        for details in report.details.chunk_by(|a, b| a.kind == b.kind) {
            let kind = details[0].kind;
            let values_max = match kind.topic() {
                Topic::Covered | Topic::Location | Topic::Person => self.lines_max,
                Topic::Device | Topic::Other => self.lines_max.div_ceil(4),
            };
            let tally = self.kinds.entry(kind).or_default();
            tally.files += 1;
            for detail in details {
                let is_new = tally.hashes.insert(self.hasher.hash_one(&detail.value));
                let value = fit_for_screen(&detail.value);
                if is_new && tally.shown.len() < values_max {
                    tally.shown.entry(value.clone()).or_insert_with(|| List::new(names_max));
                }
                if let Some(files) = tally.shown.get_mut(&value) {
                    files.push(match detail.part.as_str() {
                        "" => name.into(),
                        part => format!("{name} > {part}"),
                    });
                }
            }
        }
        match report.coverage() {
            Coverage::Checked => self.checked += 1,
            Coverage::Partial => {
                let parts = List::of(report.unread.iter().map(describe), names_max);
                self.partial.push(format!("{name}: {}", parts.joined("; ")));
            }
            Coverage::NotChecked | Coverage::Unreadable => self.not_checked.push(name.into()),
        }
    }

    /// Writes the text that is hidden but not removed, and what to do about it.
    pub fn write_covered(&self, out: &mut impl Write) -> io::Result<()> {
        let Some(tally) = self.kinds.get(&Kind::CoveredText) else { return Ok(()) };
        writeln!(
            out,
            "WARNING: text is covered, but not removed. Readers can copy it and search for it:"
        )?;
        tally.write(Kind::CoveredText, out)?;
        writeln!(out, "{COVERED_NEXT_STEP}")
    }

    /// Writes the files whose pages were not all examined for covered text.
    pub fn write_unexamined(&self, out: &mut impl Write) -> io::Result<()> {
        if self.unexamined.count == 0 {
            return Ok(());
        }
        writeln!(out, "Not fully examined for covered text ({}):", files(self.unexamined.count))?;
        self.unexamined.write(out)
    }

    /// Writes the other details, then the files that may hold more.
    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let others = Vec::from_iter(self.kinds.iter().filter(|it| *it.0 != Kind::CoveredText));
        if !others.is_empty() {
            let warning = "These details could identify you or a source.";
            writeln!(out, "{warning} They will be published as they are:")?;
        }
        for (kind, tally) in others {
            tally.write(*kind, out)?;
        }
        for (heading, list) in [
            ("Only partly checked, so they may hold more", &self.partial),
            ("Formats not checked", &self.not_checked),
            ("Could not be read", &self.unreadable),
        ] {
            if list.count > 0 {
                writeln!(out, "{heading} ({}):", files(list.count))?;
                list.write(out)?;
            }
        }
        let limits = "No check reads what a file shows or says, or finds watermarks.";
        writeln!(out, "Checked in every part: {}. {limits}", files(self.checked))
    }
}

fn describe(unread: &Unread) -> String {
    match unread.part.as_str() {
        "" => unread.reason.to_string(),
        part => format!("{part} ({})", unread.reason),
    }
}

/// A value of many screens would push the others out of sight.
fn fit_for_screen(value: &str) -> String {
    const CHARS_MAX: usize = 2000;
    let Some((end, _)) = value.char_indices().nth(CHARS_MAX) else { return value.into() };
    let more = value[end..].chars().count();
    format!("{}… and {more} more characters, which `publish --dry-run --json` shows", &value[..end])
}

fn files(count: usize) -> String {
    format!("{count} {}", if count == 1 { "file" } else { "files" })
}
