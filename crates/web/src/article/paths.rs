//! Finds the files that an article names by path, without a search of the folder for each.

use std::collections::HashMap;

use shelf_format::folder::Manifest;

use crate::listing::folded;

/// What a folder opens with, in order of preference.
pub const FRONT_NAMES: [&str; 3] = ["index.md", "index.html", "index.htm"];

/// Each entry's index, by its parent's index and its name.
#[derive(Default)]
pub struct Paths<'a> {
    exact: HashMap<(Option<usize>, &'a [u8]), usize>,
    /// The author's disk may not have told capitals, or ways to store an accent, apart.
    alike: HashMap<(Option<usize>, String), usize>,
}

impl<'a> Paths<'a> {
    pub fn of(manifest: &'a Manifest) -> Self {
        let mut paths = Self::default();
        for (index, entry) in manifest.entries().iter().enumerate() {
            let name = manifest.name(entry);
            paths.exact.insert((entry.parent(), name), index);
            paths.alike.insert((entry.parent(), folded(&String::from_utf8_lossy(name))), index);
        }
        paths
    }

    /// The entry that the file `from` means by `relative`. A subfolder stands for its index.
    pub fn resolve(&self, from: &[u8], relative: &str) -> Option<usize> {
        let mut names: Vec<_> = from.split(|byte| *byte == b'/').collect();
        names.truncate(if relative.starts_with('/') { 0 } else { names.len() - 1 });
        for name in relative.split(['/', '\\']) {
            match name {
                "" | "." => {}
                ".." => drop(names.pop()?),
                _ => names.push(name.as_bytes()),
            }
        }
        let found =
            names.iter().try_fold(None, |parent, name| self.child(parent, name).map(Some))?;
        FRONT_NAMES.iter().find_map(|name| self.child(found, name.as_bytes())).or(found)
    }

    fn child(&self, parent: Option<usize>, name: &[u8]) -> Option<usize> {
        let alike = || self.alike.get(&(parent, folded(&String::from_utf8_lossy(name)))).copied();
        self.exact.get(&(parent, name)).copied().or_else(alike)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_starts_at_its_article_and_stays_in_the_folder() {
        let mut manifest = Manifest::default();
        for (depth, name) in [(0, "A"), (0, "a"), (0, "en"), (1, "e\u{301}"), (1, "index.md")] {
            manifest.push(depth, name.as_bytes(), (name != "en").then_some(1)).unwrap();
        }
        let paths = Paths::of(&manifest);
        for (relative, entry) in [("/A", 0), ("./../a", 1), ("É", 3), ("../en/", 4), (".", 4)] {
            assert_eq!(paths.resolve(b"en/index.md", relative), Some(entry), "{relative}");
        }
        for relative in ["a", "../../a", "/../a", "..\\..\\a", "/"] {
            assert_eq!(paths.resolve(b"en/index.md", relative), None, "{relative}");
        }
    }
}
