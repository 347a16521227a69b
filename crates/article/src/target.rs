//! What a link or a picture names.

use std::ops::Range;

use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use shelf_format::{FileKey, feed::Address};

const PREFIXES: [&str; 2] = ["shelf1", "shelffeed1"];
/// Not SVG, which is a document of its own.
const EMBEDDED_TYPES: [&str; 4] = ["png", "jpeg", "gif", "webp"];

/// Where a link leads, or where a picture is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// An address that is shown and never used.
    Outside(String),
    /// A path from the article's own place in its folder.
    Path(String),
    /// A place in the article.
    Anchor(String),
    /// A file key.
    Key(String),
    /// A feed's address.
    Feed(String),
    /// A picture's bytes, in Base64.
    Embedded(String),
}

impl Target {
    /// What `address` names, as an article or a style sheet spells it.
    pub fn of_link(address: &str) -> Self {
        let address = address.trim();
        let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let path = address.split(['?', '#']).next().unwrap_or_default();
        let has_scheme = path.split('/').next().is_some_and(|first| first.contains(':'));
        if let Some(secret) = Self::of_word(address) {
            secret
        } else if has_scheme || path.starts_with("//") || path.starts_with("www.") {
            Self::Outside(address.into())
        } else if path.is_empty() {
            Self::Anchor(decoded(address.split_once('#').unwrap_or_default().1))
        } else {
            Self::Path(decoded(path))
        }
    }

    pub(crate) fn of_picture(address: &str) -> Self {
        let embedded = address.trim().strip_prefix("data:image/");
        match embedded.and_then(|rest| rest.split_once(";base64,")) {
            Some((kind, data)) if EMBEDDED_TYPES.contains(&kind) => Self::Embedded(data.into()),
            _ => Self::of_link(address),
        }
    }

    /// Each key and feed address that stands in `text` as a word.
    pub(crate) fn in_text(text: &str) -> impl Iterator<Item = (Range<usize>, Self)> {
        let words = text.split(|letter: char| !letter.is_ascii_alphanumeric());
        words.filter_map(|word| {
            let start = word.as_ptr().addr() - text.as_ptr().addr();
            Some((start..start + word.len(), Self::of_word(word)?))
        })
    }

    fn of_word(word: &str) -> Option<Self> {
        let starts =
            |with: &&str| word.get(..with.len()).is_some_and(|it| it.eq_ignore_ascii_case(with));
        PREFIXES.into_iter().find(starts)?;
        let key = FileKey::find(word).map(|key| Self::Key(key.expose_text().to_string()));
        key.or_else(|_| Address::find(word).map(|it| Self::Feed(it.expose_text().to_string()))).ok()
    }
}
