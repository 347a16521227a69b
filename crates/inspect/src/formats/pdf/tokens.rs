//! Steps through a PDF from start to end. The library parses each value, from a window on the file.

use shelf_pdf::syntax::{
    object::{Dict, MaybeRef, Name, Object},
    reader::{Reader, ReaderContext, ReaderExt},
};

use crate::{
    Reason::{Damaged, TooLarge},
    input::{Input, Result},
    sweep::contains,
};

const WINDOW_BYTES_MIN: u64 = 512;
/// The largest value. A stream's data is no part of its value.
const WINDOW_BYTES_MAX: u64 = 8 << 20;

/// A dictionary's or an array's member.
pub type Value<'a> = MaybeRef<Object<'a>>;

/// What stands between the streams of a file.
pub enum Token<'a> {
    /// A number or a keyword, or a comment with its `%`.
    Word(&'a [u8]),
    /// A dictionary, array, string or name.
    Object(Object<'a>),
}

/// Passes tokens to `take`, and consumes them, until it returns something or the input ends.
/// After an error, `input` starts at the token that caused it.
pub fn read<T>(
    input: &mut Input,
    mut take: impl FnMut(Token) -> Result<Option<T>>,
) -> Result<Option<T>> {
    let mut window_bytes = WINDOW_BYTES_MIN;
    while !input.is_empty() {
        let (window, is_last) = (input.up_to(window_bytes).bytes()?, window_bytes >= input.len());
        let (mut reader, mut consumed) = (Reader::new(&window), 0);
        loop {
            reader.skip_white_spaces();
            input.split((reader.offset() - consumed) as u64)?;
            consumed = reader.offset();
            // A token that touches the window's end may go on beyond it.
            let Some(token) = next(&mut reader).filter(|_| is_last || !reader.at_end()) else {
                break;
            };
            let outcome = take(token)?;
            input.split((reader.offset() - consumed) as u64)?;
            consumed = reader.offset();
            if outcome.is_some() {
                return Ok(outcome);
            }
        }
        if consumed == 0 {
            if is_last || contains(&window, b"endobj") && window_bytes > 64 << 10 {
                return Err(Damaged);
            } else if window_bytes >= WINDOW_BYTES_MAX {
                return Err(TooLarge);
            }
            window_bytes *= 4;
        }
    }
    Ok(None)
}

fn next<'a>(reader: &mut Reader<'a>) -> Option<Token<'a>> {
    let start = reader.offset();
    match reader.peek_byte()? {
        b'<' | b'[' | b'(' | b'/' => {
            return reader.read(&ReaderContext::dummy()).map(Token::Object);
        }
        b'%' => reader.forward_while(|byte| !b"\r\n".contains(&byte)),
        _ => {
            reader.forward();
            reader.forward_while(|byte| byte > b' ' && !b"()<>[]/%".contains(&byte));
        }
    }
    reader.range(start..reader.offset()).map(Token::Word)
}

/// Every entry of `dict`. The library would give only one value of a key that is written twice,
/// and would pass over stray words.
pub fn entries<'a>(dict: &Dict<'a>) -> Result<Vec<(Name<'a>, Value<'a>)>> {
    // One that was found through the index may need decrypting, which only the library can do.
    if dict.obj_id().is_some() {
        return Ok(dict.entries().collect());
    }
    let (mut reader, context) = (Reader::new_with(dict.data(), 2), ReaderContext::dummy());
    let mut entries = Vec::new();
    loop {
        reader.skip_white_spaces_and_comments();
        if reader.peek_tag(b">>").is_some() {
            return Ok(entries);
        }
        let key = reader.read(&context).ok_or(Damaged)?;
        reader.skip_white_spaces_and_comments();
        entries.push((key, reader.read(&context).ok_or(Damaged)?));
    }
}

/// The value, unless it is in another object.
pub fn direct(value: Value<'_>) -> Option<Object<'_>> {
    if let MaybeRef::NotRef(object) = value { Some(object) } else { None }
}

/// Whether `dict` has the name `expected` under `key`.
pub fn is(dict: &Dict, key: &str, expected: &str) -> bool {
    dict.get::<Name>(key).is_some_and(|name| name.as_str() == expected)
}

/// A word as a whole number.
pub fn number(word: &[u8]) -> Option<u64> {
    str::from_utf8(word).ok()?.parse().ok()
}
