//! The numbers of Word's footnotes and endnotes, which files leave to the program to count.

use std::collections::VecDeque;

use super::{lists::spelled, xml::Element};

const KINDS: [&str; 2] = ["footnote", "endnote"];

/// How a section numbers one kind of note.
#[derive(Clone)]
pub struct Rule {
    pub digits: String,
    pub start: u32,
    pub restart: Restart,
}

#[derive(Clone, Copy)]
pub enum Restart {
    Never,
    EachSection,
    EachPage,
}

#[derive(Default)]
pub struct Numbers {
    /// From the current one on. Each pair here is by [`KINDS`].
    pub sections: VecDeque<[Rule; 2]>,
    in_all: [u32; 2],
    in_section: [u32; 2],
}

impl Numbers {
    pub fn next(&mut self, kind: &str) -> Option<String> {
        let at = KINDS.iter().position(|it| *it == kind)?;
        let Rule { digits, start, restart } = &self.sections.front()?[at];
        let number = match restart {
            Restart::Never => spelled(start.saturating_add(self.in_all[at]), digits),
            Restart::EachSection => spelled(start.saturating_add(self.in_section[at]), digits),
            // Only its place in the document is known.
            Restart::EachPage => format!("#{}", self.in_all[at] + 1),
        };
        self.in_all[at] += 1;
        self.in_section[at] += 1;
        Some(number)
    }

    pub fn end_section(&mut self) {
        if self.sections.len() > 1 {
            self.sections.pop_front();
        }
        self.in_section = [0; 2];
    }
}

/// From a section's settings in XML, or else the document's.
pub fn rules(section: &Element, document: &Element) -> [Rule; 2] {
    [("footnotePr", "decimal"), ("endnotePr", "lowerRoman")].map(|(name, digits)| {
        let setting = |key| [section, document].iter().find_map(|it| it.at(name)?.value(key));
        Rule {
            digits: setting("numFmt").unwrap_or(digits).into(),
            start: setting("numStart").and_then(|it| it.parse().ok()).unwrap_or(1),
            restart: match setting("numRestart") {
                Some("eachSect") => Restart::EachSection,
                Some("eachPage") => Restart::EachPage,
                _ => Restart::Never,
            },
        }
    })
}
