//! A mail's headers, body and attachments, and a mailbox's messages.

use std::{borrow::Cow, collections::HashSet, io::BufRead, sync::LazyLock};

use mail_parser::{
    Addr, HeaderName, HeaderValue, Message, MessageParser, MessagePart, MimeHeaders, PartType,
    decoders::charsets::map::charset_decoder,
};
use regex::bytes::Regex;
use shelf_format::printable::is_unprintable;

use crate::{Error, Result, markup, wrapping::unwrapped};

const NAME_BYTES_MAX: usize = 200;
const SUBJECT_CHARS_MAX: usize = 45;
const DATE: &str = r"(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun),? +\w+ +\w+,? [\d ]*\d:\d\d";
const HEADERS: [HeaderName; 8] = {
    use HeaderName::*;
    [From, Sender, ReplyTo, To, Cc, Bcc, Date, Subject]
};

pub struct Mail<'a>(Message<'a>);

impl<'a> Mail<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii_start();
        // Lines that end in CR alone would all be taken for one header.
        if !bytes.contains(&b'\n') {
            return Err(Error::Damaged);
        }
        let is_mail = |it: &Message| it.headers().iter().any(|header| !header.name.is_other());
        let mut mail =
            MessageParser::default().parse(bytes).filter(is_mail).ok_or(Error::Damaged)?;
        // The parser's own decoder drops the gaps between words, and lacks Exchange's name for it.
        for part in mail.parts.iter_mut().filter(|part| is_utf7(part)) {
            let Some(raw) = undecoded(bytes, part) else { continue };
            if let PartType::Text(text) | PartType::Html(text) = &mut part.body {
                *text = charset::UTF_7.decode_without_bom_handling(&raw).0.into_owned().into();
            }
        }
        Ok(Self(mail))
    }

    /// Those that mail programs show.
    pub fn headers(&self) -> Vec<(String, String)> {
        let mut shown = Vec::new();
        for name in &HEADERS {
            for header in self.0.headers().iter().filter(|header| header.name == *name) {
                let value = match &header.value {
                    HeaderValue::Address(list) if list.first().is_some() => {
                        Vec::from_iter(list.iter().map(address)).join(", ")
                    }
                    HeaderValue::Text(text) => text.to_string(),
                    _ => {
                        let range = header.offset_start as usize..header.offset_end as usize;
                        let raw = self.0.raw_message.get(range).unwrap_or_default();
                        String::from_utf8_lossy(raw).trim().into()
                    }
                };
                shown.push((name.as_str().into(), value));
            }
        }
        // These lines may be the middle of a body, which a mailbox took for a new message.
        let head = self.0.raw_message.get(..self.0.root_part().offset_body as usize);
        if let Some(head) = head.filter(|it| it.starts_with(b"From ") && !is_envelope(it, &self.0))
        {
            shown.push(("Starts".into(), String::from_utf8_lossy(head).trim().into()));
        }
        shown
    }

    /// The plain text, or else the text of the HTML.
    pub fn body(&self) -> String {
        self.text_of(self.0.text_body.iter(), |text| text)
    }

    /// The same for a search.
    pub fn unwrapped_body(&self) -> String {
        self.text_of(self.0.text_body.iter(), |text| unwrapped(&text))
    }

    /// The text of HTML that comes beside a plain body. It may say more.
    pub fn other_body(&self) -> String {
        let plain: HashSet<_> = self.0.text_body.iter().collect();
        self.text_of(self.0.html_body.iter().filter(|id| !plain.contains(id)), |text| text)
    }

    fn text_of<'i>(
        &self,
        ids: impl Iterator<Item = &'i u32>,
        plain: fn(String) -> String,
    ) -> String {
        let texts = ids.filter_map(|id| match &self.0.part(*id)?.body {
            PartType::Text(text) => Some(plain(text.replace("\r\n", "\n"))),
            PartType::Html(html) => Some(markup::shown_text_of(html)),
            _ => None,
        });
        Vec::from_iter(texts).join("\n")
    }

    pub fn is_damaged(&self) -> bool {
        self.0.parts.iter().any(|part| {
            let headers =
                self.0.raw_message.get(part.offset_header as usize..part.offset_body as usize);
            part.is_encoding_problem
                || headers
                    .is_some_and(|it| it.windows(6).any(|it| it.eq_ignore_ascii_case(b"utf-7?")))
                || matches!(&part.body, PartType::Text(text) | PartType::Html(text)
                    if (part.attachment_name().is_none() || is_converted(part))
                        && text.contains('\u{fffd}'))
        })
    }

    /// Each with a name of its own.
    pub fn attachments(&self) -> impl Iterator<Item = (String, Cow<'_, [u8]>)> {
        let mut taken = HashSet::new();
        self.0.attachments().zip(1..).map(move |(part, number)| {
            let mut name = name_of(part, number);
            while !taken.insert(name.clone()) {
                name = format!("{number} {name}");
            }
            (name, self.content_of(part))
        })
    }

    /// The parser turns text into UTF-8, which would spoil a file whose charset it was not told.
    fn content_of<'p>(&'p self, part: &'p MessagePart) -> Cow<'p, [u8]> {
        let is_spoiled = part.is_text() && !is_converted(part);
        let raw = is_spoiled.then(|| undecoded(&self.0.raw_message, part));
        raw.flatten().unwrap_or(part.contents().into())
    }
}

/// A part's bytes, still in their own charset.
fn undecoded<'m>(mail: &'m [u8], part: &MessagePart) -> Option<Cow<'m, [u8]>> {
    use mail_parser::{
        Encoding,
        decoders::{base64::base64_decode, quoted_printable::quoted_printable_decode},
    };
    let raw = mail.get(part.offset_body as usize..part.offset_end as usize)?;
    match part.encoding {
        Encoding::None => Some(raw.into()),
        Encoding::Base64 => base64_decode(raw).map(Cow::from),
        Encoding::QuotedPrintable => quoted_printable_decode(raw).map(Cow::from),
    }
}

/// A mailbox's messages, named by number and subject.
pub fn messages(
    mut mailbox: impl BufRead,
) -> Result<impl Iterator<Item = Result<(String, Vec<u8>)>>> {
    if mailbox.fill_buf()?.starts_with("\u{feff}".as_bytes()) {
        mailbox.consume(3);
    }
    let lines = std::iter::from_fn(move || {
        let mut line = Vec::new();
        mailbox.read_until(b'\n', &mut line).map(|count| (count > 0).then_some(line)).transpose()
    });
    let mut lines =
        lines.skip_while(|it| it.as_ref().is_ok_and(|it| it.trim_ascii().is_empty())).peekable();
    let mut next_start = lines.next().transpose()?;
    if next_start.as_ref().is_some_and(|first| !first.starts_with(b"From ")) {
        return Err(Error::Damaged);
    }
    Ok((1..).map_while(move |number| {
        let (start, mut bytes) = (next_start.take()?, Vec::new());
        while let Some(line) = lines.next() {
            let Ok(line) = line else { return Some(Err(Error::Damaged)) };
            if starts_message(
                &line,
                lines.peek().and_then(|it| it.as_deref().ok()).unwrap_or_default(),
            ) {
                next_start = Some(line);
                break;
            }
            let quotes = line.iter().take_while(|byte| **byte == b'>').count();
            bytes.extend(&line[usize::from(quotes > 0 && line[quotes..].starts_with(b"From "))..]);
        }
        let head = MessageParser::default().parse_headers(&bytes);
        let name = message_name(head.as_ref(), number);
        if !head.is_some_and(|head| is_envelope(&start, &head)) {
            bytes.splice(..0, start);
        }
        Some(Ok((name, bytes)))
    }))
}

/// Not every program quotes a body's `From `, so a header must follow it: a mail's, or any after a date.
fn starts_message(line: &[u8], next: &[u8]) -> bool {
    static SIGNS: LazyLock<Regex> = LazyLock::new(|| {
        let known = r"from|to|date|subject|received|return-path|delivered-to|message-id|mime-version|x-[\w-]+";
        Regex::new(&format!(r"(?-u)\A.*(?: {DATE}.*\n[\w-]+|\n(?i:{known})):"))
            .expect("it is tested")
    });
    line.starts_with(b"From ") && SIGNS.is_match(&[line, next].concat())
}

/// Whether the first line of `start` is just what a program puts before a mail, and nobody's words.
fn is_envelope(start: &[u8], mail: &Message) -> bool {
    static SHAPE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(&format!(
            r"(?-u)\AFrom \S* +{DATE}[\d:]*(?: +(?:[+-]?\d{{4}}|[A-Z]{{3,4}}))*\r?\n"
        ))
        .expect("it is tested")
    });
    mail.from().and_then(|it| it.first()?.address()).is_some() && SHAPE.is_match(start)
}

/// Whether a part names a charset other than UTF-8 or ASCII, which mail programs claim of any file.
fn is_converted(part: &MessagePart) -> bool {
    let name = charset_of(part);
    is_utf7(part) || !name.ends_with("ascii") && charset_decoder(name.as_bytes()).is_some()
}

fn is_utf7(part: &MessagePart) -> bool {
    charset_of(part).replace(['-', '_'], "").ends_with("utf7")
}

fn charset_of(part: &MessagePart) -> String {
    part.content_type()
        .and_then(|it| it.attribute("charset"))
        .unwrap_or_default()
        .to_ascii_lowercase()
}

fn address(address: &Addr) -> String {
    match (address.name(), address.address()) {
        (Some(name), Some(address)) => format!("{name} <{address}>"),
        (name, address) => name.or(address).unwrap_or_default().into(),
    }
}

fn name_of(part: &MessagePart, number: u64) -> String {
    let given = part.attachment_name().map(file_name);
    match (given.filter(|name| !name.trim_matches('.').is_empty()), &part.body) {
        (Some(name), PartType::Message(_)) if !name.ends_with(".eml") => name + ".eml",
        (Some(name), _) => name,
        (None, PartType::Message(message)) => message_name(Some(message), number),
        (None, PartType::Text(_)) => format!("attachment {number}.txt"),
        (None, _) => {
            let ending = part.content_type().and_then(|it| it.subtype());
            let is_plain = |it: &&str| it.len() < 6 && it.chars().all(char::is_alphanumeric);
            format!("attachment {number}.{}", ending.filter(is_plain).unwrap_or("bin"))
        }
    }
}

fn message_name(message: Option<&Message>, number: u64) -> String {
    let subject = message.and_then(Message::subject).unwrap_or("message");
    let subject = String::from_iter(subject.chars().take(SUBJECT_CHARS_MAX));
    format!("{number} {}.eml", file_name(&subject))
}

/// It keeps the end of a long name, which tells the kind.
fn file_name(given: &str) -> String {
    let name = given.replace(|it| is_unprintable(it) || matches!(it, '/' | '\\'), "_");
    name[name.ceil_char_boundary(name.len().saturating_sub(NAME_BYTES_MAX))..].trim().into()
}
