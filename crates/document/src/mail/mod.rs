//! A mail's headers, body and attachments.

mod bounds;
mod envelope;
mod mailbox;
mod names;
mod parameters;
mod parts;
mod signature;
mod text;
mod transfer;

use std::{borrow::Cow, collections::HashSet, sync::LazyLock};

use mail_parser::{HeaderName, MimeHeaders};
use regex::bytes::Regex;

pub use self::{
    bounds::{MailboxSplitter, MessageBounds, MessageStart},
    mailbox::{Doubt, message, message_number, messages},
    parts::parse_headers,
    text::readable,
    transfer::Flaw,
};
use self::{
    names::Name,
    parts::{Part, Parts},
    text::Text,
    transfer::End,
};
use crate::{Coverage, Error, Result, escapes::has_encoded_part, markup, wrapping::unwrapped};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const HEADERS: [HeaderName; 16] = {
    use HeaderName::*;
    [
        From,
        Sender,
        ReplyTo,
        To,
        Cc,
        Bcc,
        Date,
        Subject,
        ResentFrom,
        ResentSender,
        ResentTo,
        ResentCc,
        ResentBcc,
        ResentDate,
        Keywords,
        Comments,
    ]
};
/// The words of the notices that programs put before the parts, for readers that know no MIME.
const NOTICE_WORDS: &str = "this is a an the in with and multi multiple part parts multipart message \
    mime format formatted encapsulated encoded s cryptographically openpgp signed rfc 2440 3156 4880";

/// One reading gives what is shown and what is searched, so all that is found can be seen.
pub struct Mail<'a> {
    /// Those that mail programs show.
    pub headers: Vec<(String, String)>,
    bodies: Vec<Body>,
    pub attachments: Vec<Attached<'a>>,
    /// Of its own text.
    pub coverage: Coverage,
}

struct Body {
    /// What sets it apart from the text before it.
    heading: &'static str,
    shown: String,
    searched: String,
}

pub struct Attached<'a> {
    pub name: Name,
    /// What the mail says of a text, in lower case.
    pub charset: Option<String>,
    /// See [`Detached::is_self_contained`](crate::Detached::is_self_contained).
    pub is_self_contained: bool,
    bytes: Cow<'a, [u8]>,
    flaw: Option<Flaw>,
}

impl<'a> Mail<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        let bytes = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).trim_ascii_start();
        let top = Part::of(bytes, End::Mail);
        // Lines that end in CR alone would all be taken for one header.
        if !bytes.contains(&b'\n') || top.parsed.headers.iter().all(|it| it.name.is_other()) {
            return Err(Error::Damaged);
        }
        let (parts, charset) = (Parts::of(bytes), charset_of(bytes));
        let (headers, bodies, attachments) = Default::default();
        let mut mail = Self { headers, bodies, attachments, coverage: Coverage::Whole };
        mail.read_bodies(&parts);
        mail.read_headers(&top, &charset);
        mail.read_loose(&parts.loose, &charset);
        mail.read_attachments(&parts, &charset);
        parts.leaves.iter().for_each(|leaf| mail.read_names(&leaf.part, &charset));
        Ok(mail)
    }

    pub fn body(&self) -> String {
        Vec::from_iter(self.bodies.iter().map(|it| [it.heading, &it.shown].concat())).join("\n")
    }

    /// All of its own text, for a search.
    pub fn text(&self) -> String {
        let headers = self.headers.iter().map(|(_, value)| value.clone());
        let bodies = self.bodies.iter().map(|it| it.searched.clone());
        let names = self.attachments.iter().map(|it| it.name.listed.clone());
        headers.chain(bodies).chain(names).map(|it| it + "\n").collect()
    }

    fn read_headers(&mut self, top: &Part, charset: &str) {
        for name in HEADERS {
            for value in top.values(name.clone()) {
                let value = self.take(Text::of_header(value, charset));
                self.headers.push((name.as_str().into(), value));
            }
        }
        // These lines may be the middle of a body, which a mailbox took for a new message.
        if top.head.starts_with(b"From ") && !envelope::has_envelope(top.head) {
            let head = Text::unlabelled(top.head.trim_ascii(), charset);
            static QUOTED: LazyLock<Regex> = LazyLock::new(|| pattern(r"=(?:[\dA-F]{2}|\r?\n)"));
            let is_encoded = QUOTED.is_match(self.body().as_bytes())
                || top.values(HeaderName::MessageId).next().is_none() && QUOTED.is_match(top.head);
            self.coverage &= Coverage::whole_if(!is_encoded);
            self.headers.push(("Starts".into(), head.text));
        }
    }

    fn read_bodies(&mut self, parts: &Parts) {
        let mut wordings = HashSet::new();
        for leaf in &parts.leaves {
            // A multipart in which no boundary is found has nothing else to show.
            if !leaf.is_body && leaf.part.kind().0 != "multipart" {
                continue;
            }
            let text = self.take(text_of(&leaf.part));
            let (searched, shown) = match leaf.part.kind().1 {
                "html" => (markup::text_of(&text), markup::shown_text_of(&text)),
                _ => (unwrapped(&text), text),
            };
            let is_new = wordings.insert(Vec::from_iter(shown.split_whitespace()).join(" "));
            let is_another = leaf.is_alternative && !self.bodies.is_empty();
            if !shown.trim().is_empty() && (is_new || !is_another) {
                let heading = if is_another { "\n[Another version of this mail]\n" } else { "" };
                self.bodies.push(Body { heading, shown, searched });
            }
        }
    }

    fn read_loose(&mut self, loose: &[&[u8]], charset: &str) {
        let is_usual = |word: &str| NOTICE_WORDS.split(' ').any(|it| it.eq_ignore_ascii_case(word));
        for bytes in loose {
            let text = self.take(Text::unlabelled(bytes.trim_ascii(), charset));
            let mut words = text.split(|it: char| !it.is_alphanumeric());
            let is_notice = text.to_ascii_lowercase().contains("mime");
            if !words.all(|word| word.is_empty() || is_notice && is_usual(word)) {
                let heading = "\n[Outside the mail's parts]\n";
                let shown = text.replace("\r\n", "\n");
                self.bodies.push(Body { heading, searched: unwrapped(&shown), shown });
            }
        }
    }

    fn read_attachments(&mut self, parts: &Parts<'a>, charset: &str) {
        let (bodies, mut files): (Vec<_>, Vec<_>) = parts.leaves.iter().partition(|it| it.is_body);
        files.extend(bodies.into_iter().filter(|it| it.part.parsed.attachment_name().is_some()));
        let files = Vec::from_iter(files.into_iter().map(|leaf| &leaf.part));
        for (part, name) in files.iter().zip(Name::of_each(&files, charset)) {
            let (bytes, flaw) = part.decoded();
            // Its file keeps the breaks inside its words.
            let is_broken = part.breaks_words()
                && lines(&bytes).any(|it| it.ends_with(b" \n") || it.ends_with(b" \r\n"));
            self.coverage &= Coverage::whole_if(flaw.is_none() && !is_broken);
            let charset = part.attribute("charset").map(|it| it.trim().to_ascii_lowercase());
            let is_self_contained = part.end == End::Boundary
                && lines(part.body).all(|it| mailbox::quotes_before_from(it).is_none());
            self.attachments.push(Attached { name, charset, is_self_contained, bytes, flaw });
        }
    }

    /// Adds the names that a part gives, but that its path lacks.
    fn read_names(&mut self, part: &Part, charset: &str) {
        static NAMED: LazyLock<Regex> =
            LazyLock::new(|| pattern(r#"(?i)name[\d*]*\s*=\s*"?[^";\s]"#));
        let given = part.parsed.attachment_name().unwrap_or_default();
        self.coverage &= Coverage::whole_if(!names::is_garbled(given) && !has_encoded_part(given));
        let filename = part.parsed.content_disposition().and_then(|it| it.attribute("filename"));
        for (header, name) in [
            (HeaderName::ContentDisposition, filename),
            (HeaderName::ContentType, part.attribute("name")),
        ] {
            for value in part.values(header).filter(|value| NAMED.is_match(value)) {
                let text = self.take(match name {
                    Some(name) if name == given && !names::is_long(name) => continue,
                    Some(name) => Text { text: name.into(), is_doubtful: names::is_garbled(name) },
                    None => Text { is_doubtful: true, ..Text::of_header(value, charset) },
                });
                self.headers.push(("Attached".into(), text));
            }
        }
    }

    /// All of the mail's text comes through here.
    fn take(&mut self, Text { text, is_doubtful }: Text) -> String {
        self.coverage &= Coverage::whole_if(!is_doubtful && !has_encoded_part(&text));
        text
    }
}

impl Attached<'_> {
    /// The bytes that were attached. Every save of an attachment gets them here.
    pub fn exact(&self) -> Result<&[u8]> {
        self.flaw.map_or(Ok(&self.bytes), |flaw| Err(Error::Attachment(flaw)))
    }

    /// As much as can be made out, for the index.
    pub fn readable(&self) -> Cow<'_, [u8]> {
        readable(&self.name.listed, self.charset.as_deref(), &self.bytes)
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }
}

fn text_of(part: &Part) -> Text {
    let ((bytes, flaw), is_html) = (part.decoded(), part.kind().1 == "html");
    let mut body = Text::labelled(part.attribute("charset").unwrap_or_default(), &bytes);
    if is_html && body.is_doubtful && text::tells_its_charset(&bytes) {
        body.text = crate::decode(&bytes).0.into();
        body.is_doubtful = body.text.contains('\0');
    }
    let text = match body.text.replace("\r\n", "\n") {
        text if part.breaks_words() => text::unflowed(&text),
        text => text,
    };
    Text { text, is_doubtful: body.is_doubtful || flaw.is_some() }
}

/// The first charset that a mail names, as a guess for the text that names none.
fn charset_of(mail: &[u8]) -> String {
    static LABEL: LazyLock<Regex> = LazyLock::new(|| pattern(r#"(?i)charset\s*=\s*"?([\w.:-]+)"#));
    LABEL.captures(mail).map(|it| String::from_utf8_lossy(&it[1]).into()).unwrap_or_default()
}

fn lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|byte| *byte == b'\n')
}

fn pattern(text: &str) -> Regex {
    Regex::new(&format!("(?-u){text}")).expect("it is tested")
}
