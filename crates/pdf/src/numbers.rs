//! Malformed numbers in content, at which the renderer skips an instruction or all that follows.

use std::ops::Range;

use hayro::hayro_syntax::{
    object::{self, ObjRef, Stream},
    reader::{Reader, ReaderExt},
};

use crate::{Error, excerpt::Excerpt};

/// After the end of an inline picture come instructions, and so at least this much plain text.
const PLAIN_BYTES: usize = 10;

/// Puts a likely number in the place of each malformed one, so that the rest is drawn. Says whether
/// there was any, since viewers differ on what they mean.
pub async fn mend(excerpt: &mut Excerpt<'_>, streams: &[ObjRef]) -> Result<bool, Error> {
    let (pdf, mut has_any) = (excerpt.open(None).await?, false);
    for &id in streams {
        let Some(stream) = pdf.xref().get::<Stream<'_>>(id.into()) else { continue };
        let content = stream.decoded().unwrap_or_default();
        let (mut mended, mut done) = (Vec::new(), 0);
        for number in malformed(&content) {
            mended.extend(&content[done..number.start]);
            mended.extend(likely(&content[number.clone()]));
            done = number.end;
        }
        if done == 0 {
            continue;
        }
        mended.extend(&content[done..]);
        // The last of two entries with one key counts. This filter turns decryption off.
        let entries = stream.dict().data().strip_suffix(b">>").ok_or(Error::Damaged)?;
        let plain = format!("/Filter/Crypt/DecodeParms<<>>/Length {}>>stream\n", mended.len());
        excerpt.replace(id, &[entries, plain.as_bytes(), &mended, b"\nendstream"].concat());
        has_any = true;
    }
    Ok(has_any)
}

/// Where each word of `content` lies that starts as a number does, and is none.
pub fn malformed(content: &[u8]) -> Vec<Range<usize>> {
    let ends_word = |byte: &u8| byte.is_ascii_whitespace() || b"\0()<>[]{}/%".contains(byte);
    let (mut found, mut at) = (Vec::new(), 0);
    while at < content.len() {
        let rest = &content[at..];
        let word = &rest[..1 + rest[1..].iter().take_while(|it| !ends_word(it)).count()];
        at += match rest {
            [b'<', b'<', ..] => 2,
            [b'(' | b'<', ..] => {
                let mut reader = Reader::new(rest);
                reader.skip::<object::String<'_>>(true).map_or(1, <[u8]>::len)
            }
            [b'%', ..] => rest.iter().take_while(|it| !b"\r\n".contains(it)).count(),
            [first, ..] if ends_word(first) && *first != b'/' => 1,
            _ if word == b"ID" => picture_bytes(rest),
            [b'+' | b'-' | b'.' | b'0'..=b'9', ..] if !is_number(word) => {
                found.push(at..at + word.len());
                word.len()
            }
            _ => word.len(),
        };
    }
    found
}

fn is_number(word: &[u8]) -> bool {
    let digits = word.strip_prefix(b"-").or(word.strip_prefix(b"+")).unwrap_or(word);
    let others = digits.iter().filter(|it| !it.is_ascii_digit());
    digits.iter().any(u8::is_ascii_digit) && (others.clone().count() == 0 || others.eq(b"."))
}

/// The sign and the digits that `word` starts with. An operator that is glued to them is set apart.
fn likely(word: &[u8]) -> Vec<u8> {
    let word = String::from_utf8_lossy(word);
    let unsigned = word.trim_start_matches(['+', '-']);
    let operator = &unsigned[unsigned.trim_end_matches(char::is_alphabetic).len()..];
    let start =
        |length: usize| unsigned.get(..length)?.parse().ok().filter(|it: &f32| it.is_finite());
    let number = (1..=unsigned.len().min(40)).rev().find_map(start).unwrap_or(0.0);
    format!("{}{number} {operator}", if word.starts_with('-') { "-" } else { "" }).into()
}

/// The length of an inline picture's data, which starts `content`.
fn picture_bytes(content: &[u8]) -> usize {
    let is_end = |at: &usize| {
        let mut after = content[at + 2..].iter().take(PLAIN_BYTES);
        after.clone().next().is_none_or(u8::is_ascii_whitespace)
            && after.all(|it| it.is_ascii_graphic() || it.is_ascii_whitespace())
    };
    memchr::memmem::find_iter(content, b"EI").find(is_end).unwrap_or(content.len())
}
