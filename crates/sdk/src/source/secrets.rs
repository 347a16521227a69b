//! Recognises Lanternshelf's own secret files, which must never be published.

use std::path::Path;

use shelf_runtime::files::decode_text;

use crate::home;

/// How much of a file's start is searched.
pub(super) const SEARCHED_BYTES: usize = 64 << 10;
/// How passes, feeds' secrets and servers' keys start.
const PREFIXES: [&str; 3] = ["shelfpass", "shelfsecret", "lanternshelf-secret-"];
/// Prose that only mentions a prefix has no word this long.
const SECRET_CHARS_MIN: usize = 50;

/// Whether the first bytes of a file hold one of our secrets.
pub(super) fn holds_secret(start: &[u8]) -> bool {
    let mut text = decode_text(&start[..start.len().min(SEARCHED_BYTES)]);
    text.make_ascii_lowercase();
    let is_secret = |rest: &str| {
        let word = rest.bytes().take_while(|c| c.is_ascii_alphanumeric() || b"-:".contains(c));
        word.take(SECRET_CHARS_MIN).count() == SECRET_CHARS_MIN
    };
    PREFIXES.iter().any(|prefix| text.split(prefix).skip(1).any(is_secret))
}

/// Whether `path` is one of the files that a client keeps in its home, or lies inside one.
pub(super) fn is_in_home(path: &Path) -> bool {
    path.ancestors().any(|path| {
        path.file_name().is_some_and(|name| home::OWN_FILES.iter().any(|own| name == *own))
            && path.parent().is_some_and(home::is_home)
    })
}

#[cfg(test)]
mod tests {
    use shelf_format::Pass;

    use super::*;

    #[test]
    fn a_secret_is_found_however_it_was_saved_and_a_mention_is_not() {
        let pass = Pass::from_seed([7; 32]).expose_text();
        let utf16 = [0xfeff].into_iter().chain(pass.encode_utf16()).flat_map(u16::to_le_bytes);
        assert!(holds_secret(&utf16.collect::<Vec<_>>()));
        assert!(holds_secret(format!("Your pass:\r\n<{}>\r\n", pass.to_uppercase()).as_bytes()));
        assert!(holds_secret(format!("lanternshelf-secret-key-1:{}\n", "a".repeat(64)).as_bytes()));
        assert!(!holds_secret(b"A pass starts with shelfpass1, and must stay on one's own disk."));
    }
}
