//! Patterns for the entries that a publish leaves out.

use std::{
    collections::BTreeSet,
    path::{MAIN_SEPARATOR, Path, PathBuf, is_separator},
    sync::{LazyLock, OnceLock},
};

use globset::{Glob, GlobBuilder};
use regex::{Captures, Regex, RegexSet};
use unicode_normalization::UnicodeNormalization;

use super::SourceError;

/// A pattern may fit an entry's name, its path inside the folder, that path after the folder's own
/// name, its whole path, or any path that leads to it from the current folder. `*` stops at a slash,
/// and `**` does not. `?` and a class fit one letter, with its accents.
/// A folder above the source counts only where the pattern leads through it: see `leads_inside`.
#[derive(Clone, Default)]
pub struct Excludes {
    patterns: Vec<String>,
    /// Before their accents were composed, which a disk may mind.
    typed: Vec<String>,
    /// Each start of a pattern that names a folder on the disk, and where that folder really is.
    starts: OnceLock<Vec<(String, PathBuf)>>,
    globs: RegexSet,
    /// The same, one by one. Each has a group for each of its `**`.
    each_glob: Vec<Regex>,
    /// For each pattern, what fits it in some code page. `None` if that is too long to compile.
    loosened: OnceLock<Vec<Option<Regex>>>,
}

impl Excludes {
    pub fn new(patterns: &[String]) -> Result<Self, SourceError> {
        let plain = |it: &String| it.trim_start_matches("./").trim_end_matches('/').into();
        let typed = Vec::<String>::from_iter(patterns.iter().map(plain));
        let patterns = Vec::<String>::from_iter(typed.iter().map(|it| it.nfc().collect()));
        let mut globs = Vec::new();
        for pattern in &patterns {
            let mut glob = GlobBuilder::new(pattern);
            let glob = glob.literal_separator(true).empty_alternates(true).build()?;
            globs.push(with_double_stars_grouped(&over_letters(&glob)));
        }
        let each_glob = globs.iter().map(|it| Regex::new(it)).collect::<Result<_, _>>();
        let each_glob = each_glob.map_err(|_| SourceError::LongPatterns)?;
        let globs = RegexSet::new(globs).map_err(|_| SourceError::LongPatterns)?;
        Ok(Self { patterns, typed, globs, each_glob, ..Self::default() })
    }

    /// The patterns that fit `path`, in the folder `root`.
    pub(super) fn fitting(&self, root: &Path, path: &Path) -> Vec<&str> {
        self.fitting_in(root, path, Doubt::Fits)
    }

    /// Whether a pattern surely means `path`. It is for patterns that permit something.
    pub(super) fn surely_fits(&self, root: &Path, path: &Path) -> bool {
        !self.fitting_in(root, path, Doubt::DoesNotFit).is_empty()
    }

    fn fitting_in(&self, root: &Path, path: &Path, doubt: Doubt) -> Vec<&str> {
        if self.patterns.is_empty() {
            return Vec::new();
        }
        let after = |start: Option<&Path>| path.strip_prefix(start?).ok();
        let inside = after(Some(root));
        // A source that is one file has only its name.
        let depth = inside.map_or(0, |it| it.components().count()).max(1);
        let from_top = inside.map(|it| Path::new("/").join(it));
        let spellings =
            [after(path.parent()), inside, from_top.as_deref(), after(root.parent()), Some(path)];
        let fits = |spelling: &Path| self.fits(&spelling.to_string_lossy(), depth, doubt);
        let mut fitting = Vec::from_iter(spellings.into_iter().flatten().flat_map(fits));
        for (start, folder) in self.starts() {
            if let Ok(rest) = path.strip_prefix(folder) {
                let as_typed = format!("{start}{}", rest.to_string_lossy());
                let fits = self.fits(&as_typed, depth, doubt).into_iter();
                fitting.extend(fits.filter(|it| it.starts_with(start)));
            }
        }
        fitting
    }

    /// The last `depth` names of `spelling` lie inside the source.
    fn fits(&self, spelling: &str, depth: usize, doubt: Doubt) -> Vec<&str> {
        let spelling: String = spelling.nfc().collect();
        let literal = self.patterns().position(|it| as_name(it) == spelling);
        let spelling = spelling.replace(MAIN_SEPARATOR, "/");
        let edge = spelling.rmatch_indices('/').nth(depth - 1).map(|(at, _)| at);
        let is_meant = |number: &usize| {
            edge.is_none_or(|edge| leads_inside(&self.each_glob[*number], &spelling, edge, doubt))
        };
        let globs = self.globs.matches(&spelling).into_iter().filter(is_meant);
        globs.chain(literal).map(|number| &self.patterns[number][..]).collect()
    }

    /// Each ends with its slash. The first call reads the disk.
    fn starts(&self) -> &[(String, PathBuf)] {
        self.starts.get_or_init(|| {
            let starts = self.typed.iter().flat_map(|pattern| {
                pattern.match_indices(is_separator).map(|(at, _)| &pattern[..=at])
            });
            let find = |it: &str| Some((it.nfc().collect(), Path::new(it).canonicalize().ok()?));
            BTreeSet::from_iter(starts).into_iter().filter_map(find).collect()
        })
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

/// What to make of `**/cases/**/names.txt` if `cases` is above the source. Each use takes its safe side.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    Fits,
    DoesNotFit,
}

/// Whether `glob` fits `path` as a way into the source, which begins after the slash at `edge`.
///
/// `/home/**.txt` and `**/leak/**.txt` are such ways. `**/draft**` and `draft**`
/// only look for a name. Finding it above the source would make them fit every entry.
fn leads_inside(glob: &Regex, path: &str, edge: usize, doubt: Doubt) -> bool {
    let Some(found) = glob.captures(path) else { return false };
    let mut double_stars = found.iter().skip(1).flatten().enumerate();
    match double_stars.find(|(_, stars)| stars.range().contains(&edge)) {
        // The pattern spells that slash itself.
        None => true,
        // What comes before them is nothing, or a path.
        Some((0, stars)) => stars.start() == 0 || path[..stars.start()].contains('/'),
        Some((_, stars)) => doubt == Doubt::Fits && path[..stars.start()].ends_with('/'),
    }
}

/// Makes a group of each `**` in the library's expression, which takes as much as it can.
fn with_double_stars_grouped(glob: &str) -> String {
    // The library reads `**` inside a name as two single stars.
    glob.replace("[^/]*[^/]*", ".*")
        .replace(".*", "(.*)")
        .replace("(?:/?|(.*)/)", "((?:.*/)?)")
        .replace("(?:/|/(.*)/)", "/((?:.*/)?)")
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

    #[test]
    fn b5321_two_stars_cross_a_slash_anywhere_and_an_alternative_may_be_empty() {
        assert!(fits("a/**.txt", "a/b.txt") && fits("a/**.txt", "a/2024/b.txt"));
        assert!(fits("a**z", "ab/c/yz") && fits("{a/**.txt,b}", "a/c/d.txt"));
        assert!(!fits("a/**.txt", "b/a.txt") && !fits("a/*?*", "a/b/c") && !fits(r"a\**", "a*/b"));
        assert!(fits("*.doc{,x}", "a.doc") && fits("*.doc{,x}", "a.docx"));
    }

    #[test]
    fn b5441_a_pattern_with_no_slash_does_not_fit_the_folders_above() {
        assert!(!fits("**home**", "a/b.txt") && !fits("**leak**", "a/b.txt"));
        assert!(fits("**leak**", "leaks/b.txt") && fits("**/home/leak/a", "a"));
    }

    #[test]
    fn b5461_a_name_that_is_looked_for_is_not_found_above_the_source() {
        let by_name = ["**/hom**", "/**/hom**", "**/lea**", "**/hom**.txt", "{lea**,x/y}", "lea**"];
        for pattern in by_name {
            assert!(!fits(pattern, "b.txt") && !fits(pattern, "a/b.txt"), "{pattern}");
        }
        assert!(fits("**/hom**", "a/homes/b.txt") && fits("**/home/**", "home/b.txt"));
        let (excludes, file) = (Excludes::new(&["**/hom**".into()]).unwrap(), "/home/b".as_ref());
        assert!(excludes.fitting(file, file).is_empty());
    }

    #[test]
    fn b5639_a_whole_folder_above_the_source_excludes_but_does_not_permit() {
        let root = Path::new("/home/leak");
        for pattern in ["**/home/**", "/**/home/**/*.txt", "{x,**/home/**/b.txt}"] {
            let excludes = Excludes::new(&[pattern.into()]).unwrap();
            for path in ["b.txt", "a/b.txt"] {
                assert!(fits(pattern, path) && !excludes.surely_fits(root, &root.join(path)));
            }
        }
    }

    #[test]
    fn b5461_a_path_into_the_source_still_crosses_slashes() {
        let through_source = ["leak/a/**.txt", "/home/leak/**.txt", "**/leak/**.txt"];
        let from_above = ["/home/**.txt", "/home/**/b/**", "/**/leak/**/c.txt", "**/h**/leak/a/**"];
        for pattern in through_source.into_iter().chain(from_above) {
            assert!(fits(pattern, "a/b/c.txt") && !fits(pattern, "d/c.md"), "{pattern}");
        }
    }
}
