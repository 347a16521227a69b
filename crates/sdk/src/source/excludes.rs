//! Patterns for the entries that a publish leaves out.

use std::{
    path::{MAIN_SEPARATOR, Path},
    sync::{LazyLock, OnceLock},
};

use globset::{Glob, GlobBuilder};
use regex::{Captures, Regex, RegexSet};
use unicode_normalization::UnicodeNormalization;

use super::SourceError;

/// A pattern may fit an entry's name, its path inside the folder, that path after the folder's own
/// name, or its whole path. `*` stops at a slash, and `**` does not. `?` and a class fit one letter,
/// with its accents.
#[derive(Clone, Default)]
pub struct Excludes {
    patterns: Vec<String>,
    globs: RegexSet,
    /// For each pattern, what fits it in some code page. `None` if that is too long to compile.
    loosened: OnceLock<Vec<Option<Regex>>>,
}

impl Excludes {
    pub fn new(patterns: &[String]) -> Result<Self, SourceError> {
        let plain = |it: &String| it.trim_start_matches("./").trim_end_matches('/').nfc().collect();
        let (patterns, mut globs) = (Vec::<String>::from_iter(patterns.iter().map(plain)), vec![]);
        for pattern in &patterns {
            globs.push(over_letters(&GlobBuilder::new(pattern).literal_separator(true).build()?));
        }
        let globs = RegexSet::new(globs).map_err(|_| SourceError::LongPatterns)?;
        Ok(Self { patterns, globs, loosened: OnceLock::new() })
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
            let literal = self.patterns().position(|it| as_name(it) == spelling);
            self.globs.matches(&spelling.replace(MAIN_SEPARATOR, "/")).into_iter().chain(literal)
        });
        fitting.map(|number| &self.patterns[number][..]).collect()
    }

    /// A bare pattern that fits `inner`, in the file at `outer`, if its letters outside ASCII are
    /// read in some other way. Any code page may be meant, so only the rest of a name rules one out.
    pub(super) fn fitting_guess(&self, outer: &Path, inner: &str) -> Option<&str> {
        let loosened = self.loosened.get_or_init(|| {
            let both = self.patterns().zip(self.globs.patterns());
            both.map(|(pattern, glob)| in_any_code_page(pattern, glob)).collect()
        });
        let inner = inner.replace('\\', "/");
        let whole = outer.join(&inner).to_string_lossy().replace(MAIN_SEPARATOR, "/");
        let fits = |(pattern, loose): &(&str, &Option<Regex>)| {
            let path = if as_name(pattern).contains('/') { &whole } else { &inner };
            fits_anywhere(pattern)
                && pattern.contains(|it: char| !it.is_ascii() || "?[".contains(it))
                && loose.as_ref().is_none_or(|it| it.is_match(path))
        };
        self.patterns().zip(loosened).find(fits).map(|it| it.0)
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

/// Whether a pattern is bare, and so also means what lies inside archives.
pub(super) fn fits_anywhere(pattern: &str) -> bool {
    !pattern.contains('/') || pattern.starts_with('*')
}

/// A name such as `[draft].txt` also fits itself.
fn as_name(pattern: &str) -> &str {
    pattern.trim_start_matches("/**/").trim_start_matches("**/")
}

/// Lets each letter outside ASCII, and each class, of a pattern's `glob` fit any letter's bytes.
fn in_any_code_page(pattern: &str, glob: &str) -> Option<Regex> {
    /// An accent may follow its letter. A second byte may look like ASCII, and so part a path.
    const LETTER: &str = r"[A-Za-z]?(?:[^\x00-\x7f][/-~]?)+";
    static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(\\[\x00-\x7f])|\[(?:\\.|[^\]])*\]|[^\x00-\x7f]").expect("it is tested")
    });
    let glob = glob.strip_prefix("(?s)^")?.strip_suffix('$')?;
    let both = format!("{glob}|{}", regex::escape(as_name(pattern)));
    let loose = TOKEN.replace_all(&both, |token: &Captures| match token.get(1) {
        Some(escaped) => escaped.as_str().into(),
        None => format!("(?:{}|{LETTER})", &token[0]),
    });
    Regex::new(&format!("(?s)(?:^|/)(?:{loose})(?:/|$)")).ok()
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
