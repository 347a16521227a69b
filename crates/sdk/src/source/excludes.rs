//! Patterns for the entries that a publish leaves out.

use std::path::{MAIN_SEPARATOR, Path};

use globset::{Glob, GlobBuilder};
use regex::RegexSet;
use unicode_normalization::UnicodeNormalization;

use super::SourceError;

/// A pattern may fit an entry's name, its path inside the folder, that path after the folder's own
/// name, or its whole path. `*` stops at a slash, and `**` does not. `?` and a class fit one letter,
/// with its accents.
#[derive(Clone, Default)]
pub struct Excludes {
    patterns: Vec<String>,
    globs: RegexSet,
}

impl Excludes {
    pub fn new(patterns: &[String]) -> Result<Self, SourceError> {
        let plain = |it: &String| it.trim_start_matches("./").trim_end_matches('/').nfc().collect();
        let (patterns, mut globs) = (Vec::<String>::from_iter(patterns.iter().map(plain)), vec![]);
        for pattern in &patterns {
            globs.push(over_letters(&GlobBuilder::new(pattern).literal_separator(true).build()?));
        }
        Ok(Self { patterns, globs: RegexSet::new(globs).map_err(|_| SourceError::LongPatterns)? })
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
            let literal = self
                .patterns
                .iter()
                .position(|it| it.trim_start_matches("/**/").trim_start_matches("**/") == spelling);
            self.globs.matches(&spelling.replace(MAIN_SEPARATOR, "/")).into_iter().chain(literal)
        });
        fitting.map(|number| &self.patterns[number][..]).collect()
    }

    pub(super) fn patterns(&self) -> impl Iterator<Item = &str> {
        self.patterns.iter().map(String::as_str)
    }

    /// What fits the entries that `pattern` names on its way, such as `a.tar` in `a.tar/memo`.
    pub(super) fn on_the_way_of(pattern: &str) -> impl Iterator<Item = Self> {
        let starts = pattern.match_indices('/').map(|(at, _)| &pattern[..at]);
        let names_one =
            |it: &&str| it.rsplit('/').next().is_some_and(|it| it.contains(|c| c != '*'));
        starts.filter(names_one).filter_map(|it| Self::new(&[it.into()]).ok())
    }
}

/// The library's expression fits bytes, and spells each byte outside ASCII as `\xNN`.
fn over_letters(glob: &Glob) -> String {
    let (mut rest, mut spelled) = (glob.regex().trim_start_matches("(?-u)").as_bytes(), Vec::new());
    loop {
        rest = match rest {
            [] => return format!("(?s){}", String::from_utf8_lossy(&spelled)),
            [b'\\', b'x', high, low, rest @ ..] => {
                spelled.extend(data_encoding::HEXLOWER.decode(&[*high, *low]).unwrap_or_default());
                rest
            }
            [first @ b'\\', second, rest @ ..] | [first @ b']', second @ b'*', rest @ ..] => {
                spelled.extend([first, second]);
                rest
            }
            // Not every accent composes with its letter.
            [b']', rest @ ..] => {
                spelled.extend(br"]\p{M}*");
                rest
            }
            [byte, rest @ ..] => {
                spelled.push(*byte);
                rest
            }
        };
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    fn fits(pattern: &str, path: &str) -> bool {
        let (excludes, root) = (Excludes::new(&[pattern.into()]).unwrap(), Path::new("/home/leak"));
        !excludes.fitting(root, &root.join(path)).is_empty()
    }

    #[test]
    fn a_pattern_fits_letters_however_they_are_composed() {
        for letter in ["A", "Ö", "O\u{308}", "e\u{323}\u{301}", "表", "𝒜", "\u{1112}\u{1161}", "\n"]
        {
            assert!(fits("a-?.txt", &format!("a-{letter}.txt")), "{letter}");
            assert!(fits("**/[!b].{md,txt}", &format!("{letter}/{letter}.txt")), "{letter}");
            assert!(fits(&format!("[x{letter}]-*"), &format!("{letter}-1")), "{letter}");
        }
        assert!(fits("[а-я]*", "досье") && !fits("[а-я]*", "Досье") && !fits("[UÜ]*", "Öl"));
        assert!(!fits("??", "Ö") && !fits("[!Ö]", "Ö") && !fits("O", "O\u{308}"));
        assert!(fits(r"\\xc3\]", r"\xc3]") && fits("[]a]b", "]b") && fits("[a&&b]", "&"));
    }

    #[test]
    fn a_pattern_fits_an_entry_however_its_path_is_begun() {
        for pattern in ["*.log", "b/", "a/b", "./a/b", "/a/b", "leak/a/*", "/home/leak/a/b", "**/b"]
        {
            assert!(fits(pattern, if pattern == "*.log" { "a/b.log" } else { "a/b" }), "{pattern}");
        }
        assert!(fits("[draft].txt", "a/[draft].txt") && fits("é*", "e\u{301}t"));
        assert!(!fits("a/*.log", "a/b/c.log") && !fits("a/b", "c/a/b") && !fits("leak", "a"));
        assert!(Excludes::new(&["[a".into()]).is_err());
    }
}
