//! Mail messages and mailboxes.
//!
//! The library parses headers and decodes bodies. The tree of parts is walked here, because the
//! library builds it to any depth.

use encoding_rs::Encoding;
use mail_parser::{
    HeaderName, HeaderValue, MessagePart, MimeHeaders,
    decoders::{
        base64::base64_decode, html::html_to_text, quoted_printable::quoted_printable_decode,
    },
    parsers::MessageStream,
};

use crate::{
    Kind::*,
    Reason::{Damaged, Encrypted, TooDeep, TooLarge},
    input::{Input, Result},
    metadata::decode,
    scan::Scan,
    sweep,
};

const HEADER_BYTES_MAX: u64 = 256 << 10;
const MULTIPART_DEPTH_MAX: usize = 10;
/// A longer text is searched as data, a piece at a time.
const TEXT_BYTES_MAX: u64 = 4 << 20;
/// The starts of headers that hold only layout, signatures and ciphertext. They are only swept.
const ROUTINE: &str = "content-type content-transfer-encoding content-disposition content-length \
    dkim-signature domainkey-signature arc-seal arc-message-signature \
    x-google-dkim-signature x-gm-message-state x-gm-gg x-google-smtp-source \
    x-microsoft-antispam-message-info x-ms-exchange-antispam-messagedata";

/// Whether a file that starts with these bytes is a mailbox.
pub fn is_mailbox(start: &[u8]) -> bool {
    start.starts_with(b"From ")
        && start.split(|&byte| byte == b'\n').nth(1).and_then(header_name).is_some()
}

/// Whether a file starts with lines of headers, one of which only mail has.
pub fn is_message(start: &[u8]) -> bool {
    let known = ["from", "received", "return-path", "delivered-to", "message-id", "mime-version"];
    let start = start.strip_prefix(b"\xef\xbb\xbf").unwrap_or(start);
    let lines = start.split(|&byte| byte == b'\n');
    let unfolded = lines.filter(|line| !line.starts_with(b" ") && !line.starts_with(b"\t"));
    let mut names = unfolded.map_while(header_name);
    names.any(|name| known.iter().any(|known| name.eq_ignore_ascii_case(known.as_bytes())))
}

fn header_name(line: &[u8]) -> Option<&[u8]> {
    Some(&line[..memchr::memchr(b':', line)?]).filter(|name| name.iter().all(u8::is_ascii_graphic))
}

/// Checks a mailbox: messages that each follow a line that starts with `From `.
pub fn mailbox(mut input: Input, scan: &mut Scan) -> Result {
    for number in 1.. {
        sweep::strings(input.split_at(b"\n")?, scan)?;
        let len = input.find(b"\nFrom ")?.map_or(input.len(), |at| at + 1);
        let one = input.split(len)?;
        scan.part(&format!("message {number}"), |scan| {
            // A line of a body that its writer failed to quote looks like a new message.
            if header_name(&one.up_to(100).bytes()?).is_some() {
                return message(one, scan);
            }
            scan.unknown("", one);
            Ok(())
        });
        if input.is_empty() {
            break;
        }
    }
    Ok(())
}

/// Checks one message.
pub fn message(mut input: Input, scan: &mut Scan) -> Result {
    input.strip(b"\xef\xbb\xbf");
    entity(input, 0, scan)
}

/// Checks a message, or one part of it: headers, an empty line, and a body.
fn entity(mut input: Input, depth: usize, scan: &mut Scan) -> Result {
    let mut len = 0;
    while len < input.len() {
        let rest = input.after(len)?;
        let line = rest.find(b"\n")?.unwrap_or(rest.len() - 1);
        len += line + 1;
        if line == 0 || (line == 1 && input.after(len - 2)?.starts_with(b"\r")) {
            break;
        } else if len > HEADER_BYTES_MAX {
            return Err(TooLarge);
        }
    }
    // A mail whose lines end in CR alone looks like one header.
    if len == input.len() {
        scan.seek_packed(&mut input.reader());
    }
    let raw = input.split(len)?.bytes()?;
    let Some(head) = headers(&raw, scan) else {
        sweep::text(&raw, scan);
        scan.seek_packed(&mut input.reader());
        return sweep::strings(input, scan);
    };
    let (kind, subtype) = head
        .content_type()
        .map_or(("text", ""), |content| (content.ctype(), content.subtype().unwrap_or_default()));
    if kind == "multipart" {
        let boundary = head.content_type().and_then(|content| content.attribute("boundary"));
        return match subtype {
            "encrypted" => Err(Encrypted),
            _ if depth == MULTIPART_DEPTH_MAX => Err(TooDeep),
            _ => multipart(input, boundary.ok_or(Damaged)?, depth, scan),
        };
    }
    let name = head.attachment_name();
    let read = |body: Input, scan: &mut Scan| {
        if scan.known_file(body)? {
            return Ok(());
        }
        // A message's own text is content, unless a file is written out in it.
        let holds = |mark: &[u8]| body.find(mark).map(|at| at.is_some());
        if kind == "text" && name.is_none() && !holds(b"\nbegin 6")? && !holds(b";base64,")? {
            let charset = head.content_type().and_then(|content| content.attribute("charset"));
            own_text(body, charset, subtype == "html", scan)?;
            return if holds(b"-----BEGIN PGP MESSAGE")? { Err(Encrypted) } else { Ok(()) };
        }
        scan.unknown("", body);
        Ok(())
    };
    let encoding = head.content_transfer_encoding().unwrap_or_default().to_ascii_lowercase();
    scan.part(name.unwrap_or(subtype), |scan| {
        let decoded = match encoding.as_str() {
            "base64" => return scan.unpack(Base64Lines::new(input), read),
            "quoted-printable" => quoted_printable_decode(&input.bytes()?),
            _ => return read(input, scan),
        };
        match decoded {
            Some(bytes) => scan.unpack(&bytes[..], read),
            None => read(input, scan).and(Err(Damaged)),
        }
    });
    Ok(())
}

fn own_text(body: Input, charset: Option<&str>, is_html: bool, scan: &mut Scan) -> Result {
    // A bounce or a reply quotes a whole mail, with its attachments.
    scan.seek_packed(&mut body.reader());
    if body.len() > TEXT_BYTES_MAX {
        return sweep::strings(body, scan);
    }
    let bytes = body.bytes()?;
    let encoding = charset.and_then(|it| Encoding::for_label_no_replacement(it.as_bytes()));
    let text =
        encoding.and_then(|it| it.decode_without_bom_handling_and_without_replacement(&bytes));
    let text = text.unwrap_or_else(|| decode(&bytes));
    if text.contains('\0') {
        return sweep::strings(body, scan);
    }
    sweep::text(text.as_bytes(), scan);
    if is_html {
        sweep::text(html_to_text(&text).as_bytes(), scan);
    }
    Ok(())
}

fn multipart(mut input: Input, boundary: &str, depth: usize, scan: &mut Scan) -> Result {
    let delimiter = format!("--{boundary}");
    let mut is_part = false;
    loop {
        // One boundary may be the start of another.
        let (mut len, mut next) = (0, None);
        while let Some(at) = input.after(len)?.find(delimiter.as_bytes())? {
            let after = input.after(len + at + delimiter.len() as u64)?;
            if after.is_empty() || after.starts_with(b"--") || after.up_to(1).is_padding()? {
                (len, next) = (len + at, Some(after));
                break;
            }
            len = input.len() - after.len();
        }
        let part = if next.is_some() { input.up_to(len) } else { input };
        if is_part {
            scan.part("", |scan| entity(part, depth + 1, scan));
        } else if part.len() > 1024 {
            // Too long for the usual note to old mail readers.
            scan.unknown("text outside the parts", part);
        } else {
            scan.seek_packed(&mut part.reader());
            sweep::strings(part, scan)?;
        }
        let Some(after) = next else { return Ok(()) };
        input = after;
        is_part = !input.strip(b"--") && input.split_at(b"\n").is_ok();
    }
}

/// Reports a block of headers, and returns them parsed.
pub fn headers<'a>(raw: &'a [u8], scan: &mut Scan) -> Option<MessagePart<'a>> {
    let head = Some(shelf_document::parse_headers(raw)).filter(|it| !it.headers.is_empty())?;
    for header in &head.headers {
        let name = header.name.as_str();
        let written = raw.get(header.offset_start as usize..header.offset_end as usize);
        let written = decode(written.unwrap_or_default());
        let is_id = matches!(
            header.name,
            HeaderName::MessageId
                | HeaderName::References
                | HeaderName::InReplyTo
                | HeaderName::ContentId
        );
        // An id looks like a mail address.
        if !is_id {
            sweep::text(written.as_bytes(), scan);
        }
        match (&header.name, &header.value) {
            _ if is_id => scan.add(Id, &written),
            (HeaderName::Received, _) => scan.add(NetworkAddress, &written),
            (_, HeaderValue::Address(addresses)) if !name.starts_with("List-") => {
                for group in addresses.as_group().unwrap_or_default() {
                    scan.add(Correspondent, group.name.as_deref().unwrap_or_default());
                }
                for address in addresses.iter() {
                    scan.add(Correspondent, address.name().unwrap_or_default());
                    scan.add(MailAddress, address.address().unwrap_or_default());
                }
            }

            (HeaderName::MimeVersion, _) if written.trim() == "1.0" => {}
            // Exchange adds many to each message, which would crowd out the other text of a mailbox.
            _ if is_exchanges_own(name) => scan.add(Id, &format!("{name}: {written}")),
            _ if ROUTINE.split(' ').any(|start| name.to_ascii_lowercase().starts_with(start)) => {}
            _ => {
                // The library decodes encoded words only in the headers that it knows.
                let line = format!("{}\n", written.trim_end());
                let value = MessageStream::new(line.as_bytes()).parse_unstructured();
                scan.field(name, value.as_text().unwrap_or(&written));
            }
        }
    }
    for name in ["creation-date", "modification-date"] {
        let time = head.content_disposition().and_then(|it| it.attribute(name));
        time.into_iter().for_each(|time| scan.add(Time, time));
    }
    Some(head)
}

fn is_exchanges_own(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    let marks = ["message-id", "correlation", "latency", "diagnostic", "antispam", "processed-by"];
    (name.starts_with("x-ms-") || name.starts_with("x-microsoft-"))
        && !name.contains("antispam-message")
        && marks.iter().any(|mark| name.contains(mark))
}

/// Decodes base 64 a piece at a time, so that a large attachment is in memory only once.
struct Base64Lines<'a> {
    input: Input<'a>,
    /// Characters that do not yet make a group of four.
    pending: Vec<u8>,
    decoded: std::io::Cursor<Vec<u8>>,
}

impl<'a> Base64Lines<'a> {
    fn new(input: Input<'a>) -> Self {
        Self { input, pending: Vec::new(), decoded: Default::default() }
    }

    fn refill(&mut self) -> Result {
        let piece = self.input.split(self.input.len().min(64 << 10))?.bytes()?;
        self.pending.extend(piece.iter().filter(|byte| !byte.is_ascii_whitespace()));
        if self.input.is_empty() {
            self.pending.resize(self.pending.len().next_multiple_of(4), b'=');
        }
        let whole: Vec<u8> = self.pending.drain(..self.pending.len() & !3).collect();
        self.decoded = std::io::Cursor::new(base64_decode(&whole).ok_or(Damaged)?);
        Ok(())
    }
}

impl std::io::Read for Base64Lines<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        loop {
            let count = self.decoded.read(buffer)?;
            if count > 0 || buffer.is_empty() || self.input.is_empty() {
                return Ok(count);
            }
            self.refill().map_err(|_| std::io::ErrorKind::InvalidData)?;
        }
    }
}
