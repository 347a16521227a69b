//! Patterns for the entries that a publish leaves out.

use std::path::Path;

use globset::{GlobBuilder, GlobSet, GlobSetBuilder};
use unicode_normalization::UnicodeNormalization;

use super::SourceError;

/// A pattern may fit an entry's name, its path inside the folder, that path after the folder's own
/// name, or its whole path. `*` stops at a slash, and `**` does not.
#[derive(Clone, Default)]
pub struct Excludes {
    patterns: Vec<String>,
    globs: GlobSet,
}

impl Excludes {
    pub fn new(patterns: &[String]) -> Result<Self, SourceError> {
        let plain = |it: &String| it.trim_start_matches("./").trim_end_matches('/').nfc().collect();
        let (patterns, mut globs) =
            (Vec::<String>::from_iter(patterns.iter().map(plain)), GlobSetBuilder::new());
        for pattern in &patterns {
            globs.add(GlobBuilder::new(pattern).literal_separator(true).build()?);
        }
        Ok(Self { patterns, globs: globs.build()? })
    }

    /// The patterns that fit `path`, in the folder `root`.
    pub(super) fn fitting(&self, root: &Path, path: &Path) -> Vec<&str> {
        if self.patterns.is_empty() {
            return Vec::new();
        }
        let inside = path.strip_prefix(root).ok().map(|it| Path::new("/").join(it));
        let starts = [path.parent(), Some(root), root.parent()].into_iter().flatten();
        let spellings = starts.filter_map(|start| path.strip_prefix(start).ok());
        let fitting = spellings.chain([path]).chain(inside.as_deref()).flat_map(|spelling| {
            let spelling: String = spelling.to_string_lossy().nfc().collect();
            // A name such as `[draft].txt` also fits itself.
            let literal = self.patterns.iter().position(|it| *it == spelling);
            self.globs.matches(spelling).into_iter().chain(literal)
        });
        fitting.map(|number| &self.patterns[number][..]).collect()
    }

    pub(super) fn patterns(&self) -> impl Iterator<Item = &str> {
        self.patterns.iter().map(String::as_str)
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_fits_an_entry_however_its_path_is_begun() {
        let fits = |pattern: &str, path: &str| {
            let (excludes, root) =
                (Excludes::new(&[pattern.into()]).unwrap(), Path::new("/home/leak"));
            !excludes.fitting(root, &root.join(path)).is_empty()
        };
        for pattern in ["*.log", "b/", "a/b", "./a/b", "/a/b", "leak/a/*", "/home/leak/a/b", "**/b"]
        {
            assert!(fits(pattern, if pattern == "*.log" { "a/b.log" } else { "a/b" }), "{pattern}");
        }
        assert!(fits("[draft].txt", "a/[draft].txt") && fits("é*", "e\u{301}t"));
        assert!(!fits("a/*.log", "a/b/c.log") && !fits("a/b", "c/a/b") && !fits("leak", "a"));
        assert!(Excludes::new(&["[a".into()]).is_err());
    }
}
