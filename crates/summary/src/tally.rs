//! The reports of many files, merged for a person to read.

use std::{
    collections::{BTreeMap, HashSet},
    hash::{BuildHasher, RandomState},
    io::{self, Write},
};

use shelf_inspect::{Coverage, Kind, Reason, Report, Topic, Unread};

use crate::{
    list::{Level, List},
    videos,
};

/// The kinds that lead a summary, each with its warning and what to do about it.
const WORST: [(Kind, &str, &str); 3] = [
    (
        Kind::CoveredText,
        "text is covered, but not removed. Readers can copy it and search for it",
        "If it is meant to be secret, delete it with a tool that applies redactions, or publish \
        pictures of the pages instead. Then check the new file.",
    ),
    (
        Kind::HiddenMedia,
        "picture or sound is hidden, but not removed. Readers can bring it back",
        "`lanternshelf clean PATH` makes a copy without it, or says how to recode the file first.",
    ),
    (
        Kind::Position,
        "files say where they were made. Readers can find the place on a map",
        "Publish copies without it: `lanternshelf clean PATH` makes them of photos and videos. A \
        picture inside another file must be taken out first.",
    ),
];

const PARTLY_CHECKED: &str = "Only partly checked, so they may hold more";

/// The shortest summary shows values of this many further kinds, and counts the others.
const KINDS_WITH_VALUES: usize = 3;

/// What to do about details of this kind, if it is among the worst.
pub fn next_step(kind: Kind) -> Option<&'static str> {
    WORST.iter().find(|(worst, ..)| *worst == kind).map(|(.., step)| *step)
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

    fn heading(&self, kind: Kind) -> String {
        format!("  {}: {} in {}", kind.label(), self.values(), files(self.files))
    }

    /// Each value on a line of its own, with the files that hold it.
    fn write(&self, kind: Kind, level: Level, out: &mut impl Write) -> io::Result<()> {
        writeln!(out, "{}", self.heading(kind))?;
        let lines =
            self.shown.iter().map(|(value, of)| format!("{value} (in {})", of.joined(", ")));
        List::first_of(self.values(), lines.collect()).write("    ", level, out)
    }

    fn write_on_one_line(&self, kind: Kind, out: &mut impl Write) -> io::Result<()> {
        let values = List::first_of(self.values(), self.shown.keys().cloned().collect());
        values.write_under(&self.heading(kind), Level::Brief, out)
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
    /// The files in which a limit, a failure or a doubt has cut the check short.
    unexamined: List,
    otherwise_partial: List,
    /// The videos that need more than a visit carries.
    pub fast_videos: List,
}

impl Tally {
    /// An empty tally whose lists stop at `lines_max`.
    pub fn new(lines_max: usize) -> Self {
        let list = || List::new(lines_max);
        Self {
            kinds: BTreeMap::new(),
            lines_max,
            hasher: RandomState::new(),
            checked: 0,
            partial: list(),
            not_checked: list(),
            unreadable: list(),
            unexamined: list(),
            otherwise_partial: list(),
            fast_videos: list(),
        }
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
        let stops_examining = |it: &Unread| {
            use Reason::{BrokeOff, NotDrawn, TooDeep, TooLarge};
            matches!(it.reason, NotDrawn | BrokeOff | TooLarge | TooDeep)
        };
        if report.unread.iter().any(stops_examining) {
            self.unexamined.push(name.into());
        } else if report.coverage() == Coverage::Partial {
            self.otherwise_partial.push(name.into());
        }
        if let Some(rate) = report.video_rate.filter(|rate| *rate > videos::visit_rate()) {
            self.fast_videos.push(format!("{name} ({})", videos::megabits(rate)));
        }
        // How many files or parts one line names.
        let names_max = self.lines_max.div_ceil(7);
        for details in report.details.chunk_by(|a, b| a.kind == b.kind) {
            let kind = details[0].kind;
            let values_max = match kind.topic() {
                Topic::Covered | Topic::Location | Topic::Person => self.lines_max,
                Topic::Other if kind == Kind::UnshownText => self.lines_max,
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

    /// Writes what is only hidden, and positions, and what to do about them.
    pub fn write_worst(&self, level: Level, out: &mut impl Write) -> io::Result<()> {
        for (kind, warning, next_step) in WORST {
            if let Some(tally) = self.kinds.get(&kind) {
                writeln!(out, "WARNING: {warning}:")?;
                tally.write(kind, level, out)?;
                writeln!(out, "{next_step}")?;
            }
        }
        Ok(())
    }

    /// Writes the videos that will stall for readers, and how to make smaller ones.
    pub fn write_fast_videos(&self, level: Level, out: &mut impl Write) -> io::Result<()> {
        if self.fast_videos.count == 0 {
            return Ok(());
        }
        self.fast_videos.write_under(&videos::warning(), level, out)?;
        writeln!(out, "{}", videos::next_step())
    }

    /// Writes the words that only a search shows, if they are not among the worst.
    pub fn write_unshown(&self, out: &mut impl Write) -> io::Result<()> {
        let Some(tally) = self.kinds.get(&Kind::UnshownText) else { return Ok(()) };
        writeln!(out, "Readers can search for these:")?;
        tally.write(Kind::UnshownText, Level::Full, out)
    }

    /// Writes the files that were only partly checked. Last come those that may have the worst.
    pub fn write_unexamined(&self, out: &mut impl Write) -> io::Result<()> {
        let heading = format!("{PARTLY_CHECKED} ({})", files(self.otherwise_partial.count));
        self.otherwise_partial.write_under(&heading, Level::Brief, out)?;
        let count = files(self.unexamined.count);
        let heading = format!("Not fully examined for covered text or positions ({count})");
        self.unexamined.write_under(&heading, Level::Full, out)
    }

    /// Writes the other details, then the files that may hold more.
    pub fn write(&self, level: Level, out: &mut impl Write) -> io::Result<()> {
        let others = Vec::from_iter(self.kinds.iter().filter(|it| next_step(*it.0).is_none()));
        if !others.is_empty() {
            let warning = "These details could identify you or a source.";
            writeln!(out, "{warning} They will be published as they are:")?;
        }
        let mut counted = Vec::new();
        for (index, (&kind, tally)) in others.into_iter().enumerate() {
            match level {
                Level::Full => tally.write(kind, level, out)?,
                Level::Counts if index >= KINDS_WITH_VALUES => {
                    counted.push(format!("{} ({})", kind.label(), tally.values()));
                }
                _ => tally.write_on_one_line(kind, out)?,
            }
        }
        if !counted.is_empty() {
            writeln!(out, "  Also: {}", counted.join(", "))?;
        }
        for (heading, list) in [
            (PARTLY_CHECKED, &self.partial),
            ("Formats not checked", &self.not_checked),
            ("Could not be read", &self.unreadable),
        ] {
            list.write_under(&format!("{heading} ({})", files(list.count)), level, out)?;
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
