//! PDF: document information, comments, XMP and the details of embedded photographs.
//!
//! This searches the bytes instead of following the cross-reference table. So it also finds what
//! earlier revisions left behind, and needs no memory for a tree of objects.

use std::{
    collections::BTreeSet,
    io::{self, Read, Seek, SeekFrom},
};

use flate2::read::ZlibDecoder;
use memchr::memmem;

use super::{
    Coverage, Report,
    Topic::{self, Author, Device},
    jpeg, read_up_to, xml,
};

/// Of a longer file, this much is read from each end, where writers put the details.
const END_BYTES: u64 = 32 << 20;
const VALUE_BYTES_MAX: usize = 1024;
const MATCHES_MAX: usize = 20_000;
const REFERENCES_MAX: usize = 8;
const STREAM_COST: u64 = 8 << 10;

const FIELDS: [(&str, Topic, &str); 4] = [
    ("/Author", Author, "author"),
    ("/Company", Author, "organisation"),
    ("/Creator", Device, "software"),
    ("/Producer", Device, "software"),
];

pub fn scan(file: &mut (impl Read + Seek), report: &mut Report) -> io::Result<()> {
    let size = file.seek(SeekFrom::End(0))?;
    file.rewind()?;
    if size <= 2 * END_BYTES {
        search(&read_up_to(file, size)?, report);
    } else {
        report.coverage = Coverage::Partial;
        search(&read_up_to(file, END_BYTES)?, report);
        file.seek(SeekFrom::Start(size - END_BYTES))?;
        search(&read_up_to(file, END_BYTES)?, report);
    }
    Ok(())
}

fn search(bytes: &[u8], report: &mut Report) {
    if memmem::find(bytes, b"/Encrypt").is_some() {
        report.coverage = Coverage::Partial;
    } else {
        fields(bytes, report);
    }
    let mut done = 0;
    let (opening, closing) = (memmem::Finder::new("stream"), memmem::Finder::new("endstream"));
    while let Some(start) = opening.find(&bytes[done..]).map(|at| done + at) {
        let dictionary = &bytes[done.max(start.saturating_sub(VALUE_BYTES_MAX))..start];
        let end = closing.find(&bytes[start..]).map_or(bytes.len(), |at| start + at);
        stream(dictionary, bytes[start + "stream".len()..end].trim_ascii_start(), report);
        done = bytes.len().min(end + "endstream".len());
    }
}

fn stream(dictionary: &[u8], body: &[u8], report: &mut Report) {
    let dictionary = &dictionary[memmem::rfind(dictionary, b"endobj").unwrap_or(0)..];
    let has = |name: &str| memmem::find(dictionary, name.as_bytes()).is_some();
    if body.starts_with(jpeg::MAGIC) {
        jpeg::scan_embedded(body, report);
    } else if has("/EmbeddedFile") {
        report.coverage = Coverage::Partial;
    } else if body.starts_with(b"<?xpacket") || body.starts_with(b"<x:xmpmeta") {
        xml::scan(body, report);
    } else if (has("/ObjStm") || has("/XML")) && has("/Filter") && report.spend(STREAM_COST) {
        let plain = report.unpack(ZlibDecoder::new(body));
        if has("/XML") { xml::scan(&plain, report) } else { fields(&plain, report) }
    }
}

fn fields(bytes: &[u8], report: &mut Report) {
    for (name, topic, label) in FIELDS {
        let mut references = BTreeSet::new();
        for value in after_each(bytes, name, report) {
            if let Some(text) = string(value) {
                report.add(topic, label, &text);
            } else if let Some(object) = reference(value) {
                references.insert(object);
            }
        }
        if references.len() > REFERENCES_MAX {
            report.coverage = Coverage::Partial;
        }
        for object in references.iter().take(REFERENCES_MAX) {
            let line_starts = ["\n", "\r"].map(|line_end| format!("{line_end}{object} obj"));
            match line_starts
                .iter()
                .find_map(|start| string(after_each(bytes, start, report).first()?))
            {
                Some(text) => report.add(topic, label, &text),
                None => report.coverage = Coverage::Partial,
            }
        }
    }
    // In a comment, `/T` names its author.
    for at in memmem::find_iter(bytes, "/Annot").take(MATCHES_MAX) {
        let near =
            &bytes[at.saturating_sub(VALUE_BYTES_MAX / 2)..bytes.len().min(at + VALUE_BYTES_MAX)];
        if memmem::find(near, b"/Widget").is_none() {
            for text in after_each(near, "/T", report).into_iter().filter_map(string).take(2) {
                report.add(Author, "comment by", &text);
            }
        }
    }
}

fn after_each<'a>(bytes: &'a [u8], name: &str, report: &mut Report) -> Vec<&'a [u8]> {
    let after = |at: usize| &bytes[at + name.len()..bytes.len().min(at + VALUE_BYTES_MAX)];
    let values: Vec<_> = memmem::find_iter(bytes, name).take(MATCHES_MAX).map(after).collect();
    if values.len() == MATCHES_MAX {
        report.coverage = Coverage::Partial;
    }
    if report.spend(values.len() as u64 * 256) { values } else { Vec::new() }
}

/// The "12 0" of "12 0 R".
fn reference(value: &[u8]) -> Option<&str> {
    let numbers = &value[..memchr::memchr(b'R', value)?];
    let plain = numbers.iter().all(|byte| byte.is_ascii_digit() || byte.is_ascii_whitespace());
    str::from_utf8(numbers.trim_ascii()).ok().filter(|numbers| plain && !numbers.is_empty())
}

/// The literal or hexadecimal string that `value` starts with.
fn string(value: &[u8]) -> Option<String> {
    let bytes = match value.trim_ascii_start() {
        [b'(', rest @ ..] => literal(rest),
        [b'<', rest @ ..] if !rest.starts_with(b"<") => {
            let digits = rest.iter().take_while(|&&byte| byte != b'>');
            let digits: Vec<u8> = digits.copied().filter(u8::is_ascii_hexdigit).collect();
            data_encoding::HEXLOWER_PERMISSIVE.decode(&digits[..digits.len() & !1]).ok()?
        }
        _ => return None,
    };
    // A byte order mark overrides this, which is near enough to PDF's own encoding.
    Some(encoding_rs::WINDOWS_1252.decode(&bytes).0.into_owned())
}

fn literal(escaped: &[u8]) -> Vec<u8> {
    let (mut text, mut depth) = (Vec::new(), 0);
    let mut bytes = escaped.iter().copied().peekable();
    while let Some(byte) = bytes.next() {
        match byte {
            b')' if depth == 0 => break,
            b'\\' => {
                let digits =
                    (0..3).map_while(|_| bytes.next_if(|digit| matches!(digit, b'0'..=b'7')));
                let octal = digits.map(|digit| digit - b'0').reduce(|sum, digit| sum << 3 | digit);
                text.extend(octal.or_else(|| {
                    let byte = bytes.next()?;
                    Some(memchr::memchr(byte, b"nrtbf").map_or(byte, |at| b"\n\r\t\x08\x0c"[at]))
                }));
            }
            _ => {
                depth += i32::from(byte == b'(') - i32::from(byte == b')');
                text.push(byte);
            }
        }
    }
    text
}
