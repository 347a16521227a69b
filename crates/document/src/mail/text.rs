//! From a mail's bytes to text: charsets, encoded words and flowed lines.

use std::{borrow::Cow, sync::LazyLock};

use encoding_rs::{Encoding, ISO_2022_JP, UTF_8, WINDOWS_1252};
use mail_parser::decoders::charsets::map::charset_decoder;
use regex::bytes::Regex;
use shelf_zip::is_zip_name;

use super::{
    pattern,
    transfer::{self, End},
};
use crate::Kind;

#[derive(Default)]
pub struct Text {
    pub text: String,
    /// Whether some of it was guessed, or could not be read.
    pub is_doubtful: bool,
}

impl Text {
    /// `bytes` in the charset that `label` names, which may be empty.
    pub fn labelled(label: &str, bytes: &[u8]) -> Self {
        let label = label.trim().to_ascii_lowercase();
        let known = Encoding::for_label_no_replacement(label.as_bytes());
        // The parser's own decoder drops the gaps between words, and lacks Exchange's name for it.
        if label.replace(['-', '_'], "").ends_with("utf7") {
            let (text, is_doubtful) = charset::UTF_7.decode_without_bom_handling(bytes);
            return Self { text: text.into(), is_doubtful };
        }
        if known != Some(ISO_2022_JP)
            && bytes.is_ascii()
            && bytes.windows(2).any(|it| it == b"\x1b$")
        {
            return Self { is_doubtful: true, ..Self::decoded(ISO_2022_JP, bytes) };
        }
        let said = match (known, charset_decoder(label.as_bytes())) {
            (None, Some(decoder)) => {
                let text = decoder(bytes);
                Self { is_doubtful: text.contains('\u{fffd}'), text }
            }
            _ => Self::decoded(known.unwrap_or(UTF_8), bytes),
        };
        match str::from_utf8(bytes) {
            _ if bytes.is_ascii() || Encoding::for_bom(bytes).is_some() => said,
            Ok(text) if text == said.text => said,
            // Programs call any text ASCII or Latin-1, in which UTF-8's pairs of bytes spell nothing.
            Ok(_) if known == Some(WINDOWS_1252) => Self::decoded(UTF_8, bytes),
            Ok(text) if said.is_doubtful || known.is_none_or(Encoding::is_single_byte) => {
                Self { text: text.into(), is_doubtful: true }
            }
            Err(_) if !label.contains("ascii") && !label.starts_with("ansi_x3") => said,
            _ => Self { is_doubtful: true, ..said },
        }
    }

    /// A header's value. Bytes outside ASCII are UTF-8, or else perhaps in the body's `charset`.
    pub fn of_header(value: &[u8], charset: &str) -> Self {
        static WORD: LazyLock<Regex> =
            LazyLock::new(|| pattern(r"=\?([^?*\s]+)(?:\*[\w-]*)?\?([bBqQ])\?(.*?)\?="));
        let mut value = value.trim_ascii().to_vec();
        value.retain(|byte| !b"\r\n".contains(byte));
        let (mut all, mut words) = (Self::default(), WORD.captures_iter(&value));
        let (mut run, mut run_label) = (Vec::new(), String::new());
        for plain in WORD.split(&value) {
            let word = words.next().map(|found| found.extract().1);
            let label = word.map(|[label, _, _]| String::from_utf8_lossy(label).to_lowercase());
            let is_gap = !run.is_empty() && word.is_some() && plain.trim_ascii().is_empty();
            if !is_gap || label.as_ref() != Some(&run_label) {
                all.push(Self::of_words(&run_label, &std::mem::take(&mut run)));
            }
            if !is_gap {
                all.push(Self::unlabelled(plain, charset));
            }
            if let Some([_, method, digits]) = word {
                let spaced = digits.split(|byte| *byte == b'_').collect::<Vec<_>>().join(&b' ');
                let (bytes, flaw) = match method {
                    b"b" | b"B" => transfer::base64(digits, End::Boundary),
                    _ => transfer::quoted_printable(&spaced),
                };
                all.is_doubtful |= flaw.is_some();
                run.push(bytes.into_owned());
            }
            run_label = label.unwrap_or_default();
        }
        Self { text: all.text.replace('\t', " "), ..all }
    }

    /// Text that names no charset. If it is not UTF-8, `charset` is a guess.
    pub fn unlabelled(bytes: &[u8], charset: &str) -> Self {
        match str::from_utf8(bytes) {
            Ok(_) => Self::labelled("", bytes),
            Err(_) => Self { is_doubtful: true, ..Self::labelled(charset, bytes) },
        }
    }

    /// Encoded words that follow each other. A letter's bytes may lie in two of them.
    fn of_words(label: &str, words: &[Vec<u8>]) -> Self {
        let mut each = Self::default();
        words.iter().for_each(|word| each.push(Self::labelled(label, word)));
        let joined = Self::labelled(label, &words.concat());
        // In 7-bit charsets each word starts afresh.
        let is_seven_bit = words.iter().all(|word| word.is_ascii());
        if !each.is_doubtful && (is_seven_bit || joined.is_doubtful) { each } else { joined }
    }

    fn decoded(encoding: &'static Encoding, bytes: &[u8]) -> Self {
        let (text, _, is_garbled) = encoding.decode(bytes);
        let has_codes = text.contains(|it| matches!(it, '\0' | '\u{80}'..='\u{9f}'));
        Self { text: text.into(), is_doubtful: is_garbled || has_codes }
    }

    fn push(&mut self, more: Self) {
        self.text += &more.text;
        self.is_doubtful |= more.is_doubtful;
    }
}

/// An attached text in UTF-8, to be shown or searched, where only its mail tells its `charset`.
/// Any other file stays as it is. This is never what is saved.
pub fn readable<'a>(name: &str, charset: Option<&str>, bytes: &'a [u8]) -> Cow<'a, [u8]> {
    // Mail programs claim UTF-8 or ASCII of any file.
    let tells = |it: &&str| !["ascii", "utf-8", "utf8"].iter().any(|end| it.ends_with(end));
    let Some(label) = charset.filter(tells) else { return bytes.into() };
    let is_text = match Kind::of_file(name, bytes) {
        Ok(kind) => matches!(kind, Kind::Text | Kind::Html | Kind::Csv),
        Err(_) => label.starts_with("utf-16") && !is_zip_name(name),
    };
    if !is_text || tells_its_charset(bytes) {
        return bytes.into();
    }
    let Text { text, is_doubtful } = Text::labelled(label, bytes);
    // A byte that is no UTF-8 passes the doubt on to whoever reads this.
    let doubt: &[u8] = if is_doubtful { b"\xff" } else { b"" };
    ["\u{feff}".as_bytes(), text.as_bytes(), doubt].concat().into()
}

/// Whether a text is UTF-8, or names its charset itself.
pub fn tells_its_charset(bytes: &[u8]) -> bool {
    !bytes.is_ascii() && !crate::decode(bytes).1
}

/// Joins the lines of `format=flowed; delsp=yes`, which may break inside a word (RFC 3676).
pub fn unflowed(text: &str) -> String {
    let (mut joined, mut open_depth) = (String::with_capacity(text.len()), None);
    for line in text.split_inclusive('\n') {
        let unquoted = line.trim_start_matches('>');
        let depth = line.len() - unquoted.len();
        let own = unquoted.strip_prefix(' ').unwrap_or(unquoted);
        let is_signature = own == "-- \n";
        if open_depth == Some(depth) && !is_signature {
            joined.truncate(joined.len() - " \n".len());
            joined += own;
        } else {
            joined += if depth == 0 { own } else { line };
        }
        open_depth = (own.ends_with(" \n") && !is_signature).then_some(depth);
    }
    joined
}
