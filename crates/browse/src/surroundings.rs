//! The files that an article names by path.
//!
//! Looking up each would let the article choose what the reader fetches. So a short list is read
//! whole, and in a long one nothing is looked up before the reader asks.

use std::collections::HashMap;

use crate::{Row, joined, names::folded, split};

/// What a folder opens with, in order of preference.
pub const FRONT_NAMES: [&str; 3] = ["index.md", "index.html", "index.htm"];

/// The publication or zip that an article lies in.
pub struct Surroundings {
    top: Vec<u8>,
    /// All that it holds, unless that is too much to fetch unasked.
    list: Option<Vec<Row>>,
    exact: HashMap<Vec<u8>, usize>,
    /// The author's disk may not have told capitals, or ways to store an accent, apart.
    alike: HashMap<String, usize>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Resolved<'a> {
    Listed(&'a Row),
    /// The path, which may lead nowhere.
    Unlisted(Vec<u8>),
    Missing,
}

impl Surroundings {
    pub fn new(top: Vec<u8>, list: Option<Vec<Row>>) -> Self {
        let rows = || list.iter().flatten().enumerate();
        let exact = rows().map(|(index, row)| (row.path.clone(), index)).collect();
        let alike = rows().map(|(index, row)| (alike(&row.path), index)).collect();
        Self { top, list, exact, alike }
    }

    pub fn list(&self) -> Option<&[Row]> {
        self.list.as_deref()
    }

    /// What the file `from` means by `relative`. A subfolder stands for its index.
    pub fn resolve(&self, from: &[u8], relative: &str) -> Resolved<'_> {
        let mut path = if relative.starts_with('/') { &self.top } else { split(from).0 }.to_vec();
        for name in relative.split(['/', '\\']) {
            match name {
                "" | "." => {}
                ".." if path.len() <= self.top.len() => return Resolved::Missing,
                ".." => path.truncate(split(&path).0.len()),
                _ if path.is_empty() => path.extend(name.bytes()),
                _ => path.extend([b'/'].into_iter().chain(name.bytes())),
            }
        }
        let Some(list) = &self.list else { return Resolved::Unlisted(path) };
        let find = |path: &[u8]| self.exact.get(path).or_else(|| self.alike.get(&alike(path)));
        let front = FRONT_NAMES.iter().find_map(|name| find(&joined(&path, name.as_bytes())));
        let row = front.or_else(|| find(&path)).and_then(|at| list.get(*at));
        row.map_or(Resolved::Missing, Resolved::Listed)
    }
}

/// The file that a folder with these `children` opens with.
pub fn front_among(children: &[Row]) -> Option<&Row> {
    FRONT_NAMES.iter().find_map(|name| {
        let is_named_so = |row: &&Row| split(&row.path).1.eq_ignore_ascii_case(name.as_bytes());
        children.iter().filter(|row| row.size.is_some()).find(is_named_so)
    })
}

fn alike(path: &[u8]) -> String {
    folded(&String::from_utf8_lossy(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_starts_at_its_article_and_stays_in_the_folder() {
        for top in ["", "sites/old.zip"].map(str::as_bytes) {
            let path = |rest: &str| joined(top, rest.as_bytes());
            let rows = ["A", "a", "en", "en/e\u{301}", "en/index.md"]
                .map(|rest| Row { path: path(rest), size: (rest != "en").then_some(1) });
            let [short, long] =
                [Some(rows.to_vec()), None].map(|it| Surroundings::new(top.into(), it));
            let from = path("en/index.md");
            for (relative, row) in [("/A", 0), ("./../a", 1), ("É", 3), ("../en/", 4), (".", 4)] {
                assert_eq!(
                    short.resolve(&from, relative),
                    Resolved::Listed(&rows[row]),
                    "{relative}"
                );
            }
            for relative in ["a", "../../a", "/../a", "..\\..\\a", "/"] {
                assert_eq!(short.resolve(&from, relative), Resolved::Missing, "{relative}");
            }
            assert_eq!(long.resolve(&from, "../b"), Resolved::Unlisted(path("b")));
            assert_eq!(long.resolve(&from, "../../b"), Resolved::Missing);
        }
    }
}
