//! A link to one file or subfolder: the key, and then `?path=(…)`.
//!
//! The path is percent-encoded, so mail may wrap it. The bracket shows whether it was cut short.

mod mangled;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use shelf_format::{FileKey, KeyError};
use shelf_net::roster::WebAddress;
use zeroize::Zeroizing;

const START: &str = "?path=(";
/// Some chat programs and browsers encode the brackets.
const ENCODED_START: &str = "?path=%28";
const ENCODED_END: &str = "%29";
/// Chat programs take `_`, `*` and `~` for styles.
const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-');

/// Whoever has it can read the whole publication.
#[derive(Clone, PartialEq, Eq)]
pub struct Link {
    pub key: FileKey,
    /// Empty for the whole publication.
    pub path: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error("the path after the key is damaged or cut short. Copy the link again, up to its \")\"")]
    Path,
    #[error("the text holds links to several files. Paste one key or link at a time")]
    Several,
}

impl Link {
    /// Finds the one key in `text` as [`FileKey::find`] does, with its path if it has one.
    pub fn find(text: &str) -> Result<Self, LinkError> {
        let key = FileKey::find(&Self::without_paths(text))?;
        let mut links = Self::with_paths(text).into_iter().collect::<Result<Vec<_>, _>>()?;
        links.dedup();
        let link = links.pop().unwrap_or(Self { key, path: Vec::new() });
        if links.is_empty() { Ok(link) } else { Err(LinkError::Several) }
    }

    /// Every key and link in `text`, with an error for each damaged one.
    pub fn find_all(text: &str) -> Vec<Result<Self, LinkError>> {
        let mut found = Vec::new();
        for (before, path) in stretches(&mangled::out_of_redirects(text)) {
            let keys = FileKey::find_all(before).into_iter();
            let mut links =
                Vec::from_iter(keys.map(|key| Ok(Self { key: key?, path: Vec::new() })));
            let is_attached =
                matches!(links.last(), Some(Ok(last)) if ends_with(before, &last.key));
            let lost = mangled::before_lost_paths(before, path.is_some() && !is_attached, &links);
            if let Some(path) = path.filter(|_| is_attached)
                && let Some(Ok(Self { key, .. })) = links.last()
            {
                let link = path.map(|path| Self { key: key.clone(), path });
                links.pop();
                links.push(link);
            }
            // Such a key must not pass for a link to the whole publication.
            let has_lost_path = |link: &Self| link.path.is_empty() && lost(&link.key);
            let checked = |link| if has_lost_path(&link) { Err(LinkError::Path) } else { Ok(link) };
            found.extend(links.into_iter().map(|link| link.and_then(checked)));
        }
        found
    }

    pub fn expose_text(&self) -> Zeroizing<String> {
        let key = self.key.expose_text();
        if self.path.is_empty() {
            return key;
        }
        let path = percent_encode(&self.path, ENCODED).to_string();
        Zeroizing::new([&key, START, &path, ")"].concat())
    }

    /// The same, as a web address if there is a `site`. A browser sends no server the part after the `#`.
    pub fn expose_at(&self, site: Option<&WebAddress>) -> Zeroizing<String> {
        let text = self.expose_text();
        site.map_or(text.clone(), |site| Zeroizing::new([&site.page(), "#", &text].concat()))
    }

    /// `text` without its paths, which could pass for damaged keys.
    pub fn without_paths(text: &str) -> Zeroizing<String> {
        let text = mangled::out_of_redirects(text);
        Zeroizing::new(Vec::from_iter(stretches(&text).map(|(before, _)| before)).join(" "))
    }

    /// The links in `text` that have a path.
    fn with_paths(text: &str) -> Vec<Result<Self, LinkError>> {
        let has_path = |link: &Result<Self, LinkError>| match link {
            Ok(link) => !link.path.is_empty(),
            Err(error) => *error == LinkError::Path,
        };
        Self::find_all(text).into_iter().filter(has_path).collect()
    }
}

/// Each stretch of `text` between paths, with the path that follows it.
fn stretches(text: &str) -> impl Iterator<Item = (&str, Option<Result<Vec<u8>, LinkError>>)> {
    let mut rest = Some(text);
    std::iter::from_fn(move || {
        let text = rest.take()?;
        let mut marks = text.match_indices('?').filter_map(|(at, _)| text.split_at_checked(at));
        let after_either = |text| after_start(text, START).or(after_start(text, ENCODED_START));
        let Some((before, marked, after)) =
            marks.find_map(|it| Some((it.0, it.1, after_either(it.1)?)))
        else {
            return Some((text, None));
        };
        let is_in_path = |it: char| it.is_ascii_alphanumeric() || "/.-%".contains(it) || is_gap(it);
        let end = after.find(|it| !is_in_path(it)).unwrap_or(after.len());
        let (path, beyond) = after.split_at(end);
        let end = match after_start(marked, START) {
            Some(_) => beyond.starts_with(')').then_some(end),
            None => encoded_end(path),
        };
        let Some((path, after)) = end.map(|end| after.split_at(end)) else {
            rest = marked.strip_prefix('?');
            return Some((before, Some(Err(LinkError::Path))));
        };
        rest = Some(after);
        Some((before, Some(Ok(percent_decode_str(&path.replace(is_gap, "")).collect()))))
    })
}

/// The path's own brackets look the same, so its end is the last before any gap.
fn encoded_end(text: &str) -> Option<usize> {
    let word = text.split(is_gap).next()?.trim_end_matches('.');
    word.strip_suffix(ENCODED_END).map(str::len)
}

fn after_start<'a>(text: &'a str, start: &str) -> Option<&'a str> {
    start.chars().try_fold(text, |text, next| text.trim_start_matches(is_gap).strip_prefix(next))
}

/// A web address later in the message may have a path too.
fn ends_with(text: &str, key: &FileKey) -> bool {
    let letters = text.chars().rev().filter(char::is_ascii_alphanumeric);
    letters.zip(key.expose_text().chars().rev()).take(4).all(|(a, b)| a.eq_ignore_ascii_case(&b))
}

/// What wrapping and quoting put in.
fn is_gap(character: char) -> bool {
    character.is_whitespace() || matches!(character, '>' | '\u{ad}' | '\u{200b}')
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "shelf1qxyr57ylk2w7qjvupaf3xqwzzs8usznhfvzq72ue49psmpju9qlkjxetpxgcpzq6\
        8p89030893ftenmxrkpg86rlmk6qhyqvaqzgl0fu9px4a59q8ysfr2336vrl37vjeg6qk9f90g4jfgl6j7d08\
        9g8spf9hs0kms4aa33ne70h9hl60ukyswpzlf28cjchec4sg20pt3th2agqt5qqq6cmcevfe";

    fn path_in(text: &str) -> Result<Vec<u8>, LinkError> {
        Link::find(text).map(|link| link.path)
    }

    #[test]
    fn a_link_keeps_any_path_wherever_mail_wraps_it() {
        let path = ["a (1)/*Доклад*_?path=(".as_bytes(), b"\xff\n%41/shelf1qqpzry9x8gf2."].concat();
        let text = Link { key: FileKey::find(KEY).unwrap(), path: path.clone() }.expose_text();
        for at in 0..text.len() {
            let wrapped = format!("> See ({}\r\n> {}). Regards", &text[..at], &text[at..]);
            assert_eq!(path_in(&wrapped).as_ref(), Ok(&path), "{wrapped}");
        }
    }

    #[test]
    fn a_link_whose_brackets_were_encoded_keeps_its_path() {
        let path = |end: &str| path_in(&format!("https://example.org/#{KEY}?path=%28{end}"));
        assert_eq!(path("a%20%281%29/b.txt%29. Regards"), Ok(b"a (1)/b.txt".into()));
        assert_eq!(path("a%20%281%29/b.t"), Err(LinkError::Path));
    }

    /// B5043.
    #[test]
    fn a_link_that_was_changed_on_the_way_gives_its_file_or_an_error() {
        let redirects = ["%3Fpath%3D(a%2Fb%2520c)&data=05%7C", "%3fpath%3d%28a%2fb%2520c%29&h=AT0"];
        for end in redirects {
            let text = format!("https://l.test/?u=https%3A%2F%2Fa.test%2F%23{KEY}{end} Regards");
            assert_eq!(path_in(&text), Ok(b"a/b c".into()), "{end}");
        }
        let changed = "?path%3D(a) ?path=\\(a\\) ?path=3D(a) ?path= ?path ?pa ?p… ?… ?path=\u{200e}(a) \
            \u{202c}?path=(a) %253Fpath%253D(a) -3Fpath-3D-28a-29 &#63;path=(a) ?path&#61;(a) ?PATH=(a) \
            ?fbclid=1&path=(a) ?path=a ？path=（a） =20?path=(a) <wbr>?path=(a) =\r\n?pa=\r\nth=3D(a) \
            \n%3Fpa\nth%3D(a) \\?path\\=(a) /?x&path=(a) %3Fpa";
        for end in changed.split(' ').chain(["\n> ?pa\n> th=3D(a)", "\n| ?path=\\(a"]) {
            let text = format!("See {KEY}{end} Regards");
            let path = path_in(&text);
            assert!(path == Err(LinkError::Path) || path == Ok(b"a".into()), "{end}: {path:?}");
            assert!(Link::find_all(&text).iter().flatten().all(|it| it.path == b"a"), "{end}");
        }
    }

    /// B5443, B5444 and B5445.
    #[test]
    fn a_line_break_never_changes_a_path_and_a_longer_word_is_none() {
        let breaks = ["<br />\n", "\n&gt; ", "=20\n", "</a><span style='a: b'>"];
        let broken = breaks.map(|it| format!("{it}?path=(a)"));
        for end in broken.iter().map(String::as_str).chain(["%3Fpath%3D(a\n%2520b)"]) {
            assert_eq!(path_in(&format!("{KEY}{end}")), Err(LinkError::Path), "{end}");
        }
        for end in ["?campaign=empathy", "</p><p>Sympathy", "|Pathology reports>"] {
            assert_eq!(path_in(&format!("{KEY}{end}")), Ok(Vec::new()), "{end}");
        }
    }

    #[test]
    fn the_words_after_a_key_are_no_path() {
        let ends =
            ["?", "? Please say", "?Please", ". Path of ruin", "?fbclid=1", r#"","path":"a""#];
        for end in ends.into_iter().chain(["&data=05%7C", "...", "? Pathetic"]) {
            assert_eq!(path_in(&format!("{KEY}{end}")), Ok(Vec::new()), "{end}");
        }
        assert_eq!(path_in(&format!("[{KEY}](https://a.test/#{KEY}?path=(a))")), Ok(b"a".into()));
    }

    #[test]
    fn a_cut_or_second_path_is_refused_and_another_addresss_is_ignored() {
        assert_eq!(path_in(&format!("{KEY}?path=(a/b")), Err(LinkError::Path));
        let both = format!("{KEY}?path=(a) {KEY} {KEY}?path=(b)");
        assert_eq!(path_in(&both), Err(LinkError::Several));
        let paths = Link::find_all(&both).into_iter().map(|link| link.unwrap().path);
        assert_eq!(Vec::from_iter(paths), [&b"a"[..], b"", b"b"]);
        assert_eq!(path_in(&format!("{KEY} https://a.test/?path=(b)")), Ok(Vec::new()));
    }
}
