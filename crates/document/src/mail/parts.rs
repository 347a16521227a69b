//! Splits a mail into its parts. The library only parses their headers: its own splitting takes a
//! boundary inside a line for one, and gives no part's bytes as they are.

use std::{borrow::Cow, sync::LazyLock};

use mail_parser::{
    ContentType, Header, HeaderName, HeaderValue, MessageParser, MessagePart, MimeHeaders,
    parsers::MessageStream,
};
use regex::bytes::Regex;

use super::{
    lines, parameters, pattern,
    transfer::{self, End, Flaw},
};

/// How many multiparts may lie inside each other.
const DEPTH_MAX: usize = 40;

/// A mail, or a part of one: headers, and a body that is still encoded.
pub struct Part<'a> {
    pub head: &'a [u8],
    /// Only its headers are set.
    pub parsed: MessagePart<'a>,
    /// The same as the library alone reads them, which is how paths were made up to 0.7.
    pub older: MessagePart<'a>,
    pub body: &'a [u8],
    pub end: End,
    /// No empty line ends the headers, so the body's start is a guess.
    is_run_on: bool,
}

/// A part that holds no others.
pub struct Leaf<'a> {
    pub part: Part<'a>,
    /// Whether it is the mail's own text.
    pub is_body: bool,
    /// Whether it is offered in place of an earlier part.
    pub is_alternative: bool,
}

/// Each byte of a mail is a header's, a boundary's, a leaf's or loose.
#[derive(Default)]
pub struct Parts<'a> {
    pub leaves: Vec<Leaf<'a>>,
    /// What stands before and after the parts, and among the headers.
    pub loose: Vec<&'a [u8]>,
}

/// Where a part lies. Attachments are numbered in paths, so what counts as one cannot change.
#[derive(Clone, Copy, Default)]
struct Place<'a> {
    /// The subtype of the multipart.
    parent: &'a str,
    is_later: bool,
    in_choice: bool,
    is_alternative: bool,
    /// Whether plain text, and HTML, have come so far in this multipart.
    seen: [bool; 2],
}

impl<'a> Part<'a> {
    pub fn of(bytes: &'a [u8], end: End) -> Self {
        let block = lines(bytes).take_while(|line| !is_empty_line(line));
        let (mut length, mut first_stray) = (0, None);
        for line in block {
            if is_stray(line, length == 0) {
                first_stray.get_or_insert(length);
            } else if first_stray.is_some() && is_mails_header(line) {
                first_stray = None;
            }
            length += line.len();
        }
        let (head, rest) = bytes.split_at(first_stray.unwrap_or(length));
        let body = rest.strip_prefix(b"\r\n").or(rest.strip_prefix(b"\n")).unwrap_or(rest);
        let older = library_headers(head);
        let parsed = with_own_parameters(older.clone(), head);
        Self { head, parsed, older, body, end, is_run_on: first_stray.is_some() }
    }

    /// As they are written.
    pub fn values(&self, name: HeaderName<'static>) -> impl Iterator<Item = &'a [u8]> {
        let value = |it: &Header| self.head.get(it.offset_start as usize..it.offset_end as usize);
        self.parsed.headers.iter().filter(move |it| it.name == name).filter_map(value)
    }

    /// Its type and subtype.
    pub fn kind(&self) -> (&str, &str) {
        let kind = self.parsed.content_type();
        kind.map_or(("text", "plain"), |it| (it.ctype(), it.subtype().unwrap_or_default()))
    }

    pub fn attribute(&self, name: &str) -> Option<&str> {
        self.parsed.content_type()?.attribute(name)
    }

    fn older_attribute(&self, name: &str) -> Option<&str> {
        self.older.content_type()?.attribute(name)
    }

    /// Whether its lines may end inside a word, after an added space.
    pub fn breaks_words(&self) -> bool {
        let says =
            |name, value| self.attribute(name).is_some_and(|it| it.eq_ignore_ascii_case(value));
        says("format", "flowed") && says("delsp", "yes")
    }

    /// Its body without the transfer encoding. Only with no flaw is that what was attached.
    pub fn decoded(&self) -> (Cow<'a, [u8]>, Option<Flaw>) {
        let labels = || self.values(HeaderName::ContentTransferEncoding).map(<[u8]>::trim_ascii);
        let label = labels().last().unwrap_or_default();
        let (bytes, flaw) = transfer::decode(label, self.body, self.end);
        // Thunderbird leaves this in the place of an attachment that was deleted or detached.
        let is_gone = |it: &Header| it.name.as_str().eq_ignore_ascii_case("X-Mozilla-Altered");
        let flaw = match self.kind() {
            ("message", "partial" | "external-body") => Some(Flaw::Elsewhere),
            _ if self.parsed.headers.iter().any(is_gone) => Some(Flaw::Elsewhere),
            ("multipart", _) => Some(Flaw::BadHeaders),
            _ if labels().any(|it| !it.eq_ignore_ascii_case(label)) => Some(Flaw::BadHeaders),
            _ => flaw.or(self.is_run_on.then_some(Flaw::BadHeaders)),
        };
        (bytes, flaw)
    }
}

impl<'a> Parts<'a> {
    pub fn of(mail: &'a [u8]) -> Self {
        let mut parts = Self::default();
        parts.add(Part::of(mail, End::Mail), &mut Place::default(), 0);
        parts
    }

    fn add(&mut self, mut part: Part<'a>, place: &mut Place, depth: usize) {
        let own = lines(part.head).skip(usize::from(depth == 0 && part.head.starts_with(b"From ")));
        self.loose.extend(own.zip(0..).filter(|it| is_stray(it.0, it.1 == 0)).map(|it| it.0));
        if place.parent == "digest" && part.parsed.content_type().is_none() {
            let default = Part::of(b"Content-Type: message/rfc822\n", End::Mail).parsed.headers;
            let unwritten = |it| Header { offset_start: 0, offset_end: 0, ..it };
            part.parsed.headers.extend(default.into_iter().map(unwritten));
        }
        let (kind, parent) = part.kind();
        let boundary = part.attribute("boundary").filter(|_| kind == "multipart");
        let split = boundary.filter(|_| depth < DEPTH_MAX).and_then(|it| split(&part, it));
        let Some((children, outside)) = split else {
            let (is_body, is_alternative) = (place.is_body(&part), place.is_alternative);
            return self.leaves.push(Leaf { part, is_body, is_alternative });
        };
        self.loose.extend(outside);
        let is_choice = parent == "alternative";
        let mut place = Place {
            parent,
            in_choice: place.in_choice || is_choice,
            is_alternative: place.is_alternative,
            ..Place::default()
        };
        for child in children {
            self.add(child, &mut place, depth + 1);
            place.is_later = true;
            place.is_alternative |= is_choice;
        }
    }
}

impl Place<'_> {
    fn is_body(&mut self, part: &Part) -> bool {
        let ("text", subtype @ ("plain" | "html")) = part.kind() else { return false };
        if self.parent == "alternative" {
            return true;
        }
        if part.parsed.content_disposition().is_some_and(ContentType::is_attachment)
            || self.is_later && (self.parent == "related" || part.older_attribute("name").is_some())
        {
            return false;
        }
        self.seen = [self.seen[0] || subtype == "plain", self.seen[1] || subtype == "html"];
        !self.in_choice || self.seen != [true; 2]
    }
}

/// A part that has only these headers.
pub fn parse_headers(head: &[u8]) -> MessagePart<'_> {
    with_own_parameters(library_headers(head), head)
}

fn with_own_parameters<'a>(mut part: MessagePart<'a>, head: &[u8]) -> MessagePart<'a> {
    for header in &mut part.headers {
        let written = head.get(header.offset_start as usize..header.offset_end as usize);
        if let (HeaderValue::ContentType(value), Some(written)) = (&mut header.value, written) {
            value.attributes = Some(parameters::parse(written));
        }
    }
    part
}

/// The library gets each header alone, or one could swallow the next.
fn library_headers(head: &[u8]) -> MessagePart<'_> {
    static FIELD: LazyLock<Regex> = LazyLock::new(|| pattern(r"[^\n]+(?:\n[ \t][^\n]*)*\n?"));
    let (mut part, parser) = (MessagePart::default(), MessageParser::default());
    for field in FIELD.find_iter(head) {
        let (known, start) = (part.headers.len(), field.start() as u32);
        MessageStream::new(field.as_bytes()).parse_headers(&parser, &mut part.headers);
        for it in part.headers.get_mut(known..).into_iter().flatten() {
            for offset in [&mut it.offset_field, &mut it.offset_start, &mut it.offset_end] {
                *offset += start;
            }
        }
    }
    part
}

/// The parts of a multipart, and what stands before and after them. A boundary is a whole line.
fn split<'a>(part: &Part<'a>, boundary: &str) -> Option<(Vec<Part<'a>>, [&'a [u8]; 2])> {
    let delimiter = format!("--{}", boundary.trim_end());
    let (mut children, mut before, mut rest, mut length) = (Vec::new(), None, part.body, 0);
    for line in lines(part.body) {
        let after = line.strip_prefix(delimiter.as_bytes()).map(<[u8]>::trim_ascii_end);
        let Some(after @ (b"" | b"--")) = after else {
            length += line.len();
            continue;
        };
        let (piece, later) = rest.split_at_checked(std::mem::take(&mut length))?;
        rest = later.get(line.len()..)?;
        // The line end before a boundary belongs to it. A binary file may end in a CR of its own.
        let has_bare_lines =
            lines(piece).find(|it| is_empty_line(it)) == Some(b"\n") && !line.ends_with(b"\r\n");
        let piece = piece.strip_suffix(b"\n").unwrap_or(piece);
        let piece = piece.strip_suffix(b"\r").filter(|_| !has_bare_lines).unwrap_or(piece);
        match before {
            None => before = Some(piece),
            Some(_) => children.push(Part::of(piece, End::Boundary)),
        }
        if after == b"--" {
            return Some((children, [before?, rest]));
        }
    }
    children.push(Part::of(rest, End::Missing));
    Some((children, [before?, b""]))
}

pub fn is_empty_line(line: &[u8]) -> bool {
    matches!(line, b"\n" | b"\r\n")
}

/// Whether a line neither starts a header nor goes on with one.
fn is_stray(line: &[u8], is_first: bool) -> bool {
    static NAME: LazyLock<Regex> = LazyLock::new(|| pattern(r"\A[\w.$-]+[ \t]*:"));
    if matches!(line, [b' ' | b'\t', ..]) { is_first } else { !NAME.is_match(line) }
}

fn is_mails_header(line: &[u8]) -> bool {
    let name = MessageStream::new(line).parse_header_name();
    line.first().is_some_and(u8::is_ascii_alphabetic)
        && (line.starts_with(b"X-") || name.is_some_and(|name| !name.is_other()))
}
