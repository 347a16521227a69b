//! Lists that are shown only in part.

use std::io::{self, Write};

/// In a brief summary, a list has this many lines or names, of this many characters.
const BRIEF_ITEMS: usize = 2;
const BRIEF_LINE_CHARS: usize = 90;
const BRIEF_NAME_CHARS: usize = 30;

/// How much of each list a summary shows. Every list is counted at each level.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Level {
    /// All that was kept of it.
    Full,
    /// Its first few items.
    Brief,
    /// The same for what is worst, and only counts for the rest.
    Counts,
}

/// The first lines of a list, and a count of all of them.
pub struct List {
    lines: Vec<String>,
    lines_max: usize,
    pub count: usize,
}

impl List {
    pub fn new(lines_max: usize) -> Self {
        Self { lines: Vec::new(), lines_max, count: 0 }
    }

    /// Keeps the first `lines_max` of `lines`.
    pub fn of(lines: impl Iterator<Item = String>, lines_max: usize) -> Self {
        let mut list = Self::new(lines_max);
        lines.for_each(|line| list.push(line));
        list
    }

    /// These `lines`, which are the first of `count`.
    pub fn first_of(count: usize, lines: Vec<String>) -> Self {
        Self { lines_max: lines.len(), lines, count }
    }

    pub fn push(&mut self, line: String) {
        self.count += 1;
        if self.lines.len() < self.lines_max {
            self.lines.push(line);
        }
    }

    /// One line each, after `indent`.
    pub fn write(&self, indent: &str, level: Level, out: &mut impl Write) -> io::Result<()> {
        if level != Level::Full {
            return self.brief(BRIEF_LINE_CHARS).write(indent, Level::Full, out);
        }
        self.lines.iter().try_for_each(|line| writeln!(out, "{indent}{line}"))?;
        match self.count - self.lines.len() {
            0 => Ok(()),
            more => writeln!(out, "{indent}and {more} more"),
        }
    }

    /// Below `heading`, or in a brief summary on its line. An empty list writes nothing.
    pub fn write_under(&self, heading: &str, level: Level, out: &mut impl Write) -> io::Result<()> {
        match level {
            _ if self.count == 0 => Ok(()),
            Level::Full => writeln!(out, "{heading}:").and_then(|()| self.write("  ", level, out)),
            _ => writeln!(out, "{heading}: {}", self.brief(BRIEF_NAME_CHARS).joined("; ")),
        }
    }

    /// All on one line.
    pub fn joined(&self, separator: &str) -> String {
        match self.count - self.lines.len() {
            0 => self.lines.join(separator),
            more => format!("{} and {more} more", self.lines.join(separator)),
        }
    }

    fn brief(&self, chars_max: usize) -> Self {
        let cut = |line: &String| match line.char_indices().nth(chars_max) {
            Some((end, _)) => format!("{}…", &line[..end]),
            None => line.clone(),
        };
        Self::first_of(self.count, self.lines.iter().take(BRIEF_ITEMS).map(cut).collect())
    }
}
