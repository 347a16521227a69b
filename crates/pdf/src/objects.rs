//! Finds where an object ends, given where it starts (ISO 32000-1, 7.3.8 and 7.3.10).

use hayro::hayro_syntax::{
    object::{Dict, ObjRef, Object, ObjectIdentifier},
    reader::{Readable, Reader, ReaderExt},
};

use crate::sparse::{Sparse, Stop};

/// Enough for an object's number, its generation and `obj`.
const HEADER_BYTES: u64 = 24;
/// Enough for a line end and `endstream`.
const FOOTER_BYTES: u64 = 16;
const STREAM_END: &[u8] = b"endstream";

/// An object as it lies in the file.
pub struct Stored<'a> {
    pub id: ObjectIdentifier,
    /// Its bytes, after `obj` and before `endobj`.
    pub body: &'a [u8],
}

/// The next token or object, after any white space.
pub fn next<'a, T: Readable<'a>>(reader: &mut Reader<'a>) -> Option<T> {
    reader.skip_white_spaces_and_comments();
    reader.read_without_context()
}

/// The offset or length under `key`.
pub fn integer(dict: &Dict<'_>, key: &str) -> Option<u64> {
    dict.get::<i64>(key)?.try_into().ok()
}

/// Skips white space, and then `word` if that comes next.
pub fn keyword(reader: &mut Reader<'_>, word: &str) -> bool {
    reader.skip_white_spaces_and_comments();
    reader.forward_tag(word.as_bytes()).is_some()
}

/// The object at `offset`. `number` looks up a stream's length when another object holds it.
pub fn stored_at(
    file: &Sparse,
    offset: u64,
    number: impl FnOnce(ObjRef) -> Result<Option<u64>, Stop>,
) -> Result<Stored<'_>, Stop> {
    let mut header = Reader::new(file.at(offset, HEADER_BYTES)?);
    let id = next(&mut header).ok_or(Stop::Damaged)?;
    header.skip_white_spaces_and_comments();
    let start = offset + header.offset() as u64;
    let (stream, mut length) = file.parse(start, &["endobj"], value)?;
    if let Some(dict) = stream {
        let stated = match dict.get_ref("Length") {
            Some(reference) => number(reference)?,
            None => integer(&dict, "Length"),
        };
        length += stream_length(file, start + length, stated)?;
    }
    Ok(Stored { id, body: &file.at(start, length)?[..length as usize] })
}

/// The dictionary if the value is a stream, and the length up to its data or to the value's end.
fn value(bytes: &[u8]) -> Option<(Option<Dict<'_>>, u64)> {
    let mut reader = Reader::new(bytes);
    let value: Object<'_> = next(&mut reader)?;
    if keyword(&mut reader, "stream") {
        return Some((value.into_dict(), reader.offset() as u64));
    }
    // An object may be a bare reference, which reads as a number with more after it.
    let rest = memchr::memmem::find(reader.tail()?, b"endobj")?;
    Some((None, (reader.offset() + rest) as u64))
}

/// From just after `stream` to just after `endstream`. A wrong length is common, so it is checked.
fn stream_length(file: &Sparse, start: u64, stated: Option<u64>) -> Result<u64, Stop> {
    let stated = stated.filter(|length| *length < file.size() - start).unwrap_or(0);
    let bytes = file.at(start, stated + FOOTER_BYTES)?;
    let end_in =
        |bytes: &[u8]| Some((memchr::memmem::find(bytes, STREAM_END)? + STREAM_END.len()) as u64);
    let footer = &bytes[stated as usize..bytes.len().min((stated + FOOTER_BYTES) as usize)];
    match end_in(footer) {
        Some(end) => Ok(stated + end),
        None => file.parse(start, &[], end_in),
    }
}
