//! XML: XMP packets, SVG, and the parts of Office files.

use std::{borrow::Cow, sync::LazyLock};

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use mail_parser::decoders::base64::base64_decode;
use quick_xml::{
    Reader,
    escape::unescape,
    events::{BytesStart, Event},
};
use regex::bytes::Regex;

use crate::{
    Kind::{self, *},
    Reason::{Damaged, TooDeep, TooLarge},
    input::{Input, Result},
    names,
    scan::Scan,
    sweep,
};

pub const DEPTH_MAX: usize = 1000;
/// A tag or attribute takes as long as this many bytes of plain reading.
pub const EVENT_COST: u64 = 16;
/// Text that is not UTF-8 is copied, and can triple in size.
const COPIED_BYTES_MAX: usize = 8 << 20;
/// Shorter base 64 is a hash or an id.
const ENCODED_BYTES_MIN: usize = 120;
/// XMP prefixes whose fields are an editor's or a camera's settings. Known names still count.
const SETTINGS: [&str; 12] = [
    "crs", "crss", "tiff", "exif", "rdf", "xml", "stEvt", "stDim", "stArea", "stFnt", "xmpG",
    "hdrgm",
];

/// The elements in which Office, OpenDocument, XHTML and SVG keep a paragraph's characters.
const PROSE: [&str; 13] =
    ["t", "instrText", "delText", "p", "h", "span", "a", "b", "i", "em", "strong", "text", "tspan"];
/// And those that part its words.
const BREAKS: [&str; 14] = [
    "p",
    "h",
    "si",
    "is",
    "text",
    "br",
    "cr",
    "tab",
    "s",
    "line-break",
    "fldChar",
    "td",
    "li",
    "div",
];

/// Whether a file that starts with these bytes is XML.
pub fn is_xml(start: &[u8]) -> bool {
    let start = characters(start);
    let mut text = start.trim_start().chars();
    text.next() == Some('<')
        && text.next().is_some_and(|next| next.is_alphabetic() || "?!".contains(next))
}

/// Checks a document. All of its text is swept, and its metadata is reported.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    document(input, Region::Content, scan)
}

/// Checks a document that is all metadata.
pub fn properties(input: Input, scan: &mut Scan) -> Result {
    document(input, Region::Metadata, scan)
}

fn document(input: Input, region: Region, scan: &mut Scan) -> Result {
    let bytes = input.bytes()?;
    let text = text_of(&bytes)?;
    // Four-byte characters, or not text at all.
    if text.trim_end_matches('\0').contains('\0') {
        scan.unread("", Damaged);
    }
    let mut reader = Reader::from_str(&text);
    reader.config_mut().check_end_names = false;
    reader.config_mut().allow_unmatched_ends = true;
    // The open elements, and the text since the last tag.
    let (mut open, mut value) = (Vec::new(), String::new());
    let mut paragraph = Paragraph::default();
    let root = Context { region, ..Context::default() };
    loop {
        scan.spend(EVENT_COST)?;
        let event = reader.read_event().map_err(|_| Damaged)?;
        let context = open.last().unwrap_or(&root);
        match &event {
            Event::Text(part) => value.push_str(&part.xml10_content()),
            Event::CData(part) => value.push_str(&part.xml10_content()),
            Event::GeneralRef(name) => {
                value.push_str(&unescaped(&format!("&{};", name.xml10_content())));
            }
            _ if !value.is_empty() => {
                if context.is_prose {
                    paragraph.push(&value);
                }
                context.report(&std::mem::take(&mut value), scan);
            }
            _ => {}
        }
        let ends_paragraph = match &event {
            Event::Start(tag) | Event::Empty(tag) => BREAKS.contains(&tag.local_name().as_ref()),
            Event::End(tag) => BREAKS.contains(&tag.local_name().as_ref()),
            other => matches!(other, Event::Eof),
        };
        if ends_paragraph {
            paragraph.end(scan);
        }
        match event {
            Event::Start(_) if open.len() == DEPTH_MAX => return Err(TooDeep),
            Event::Start(element) => open.push(context.enter(&element, scan)?),
            Event::Empty(element) => drop(context.enter(&element, scan)?),
            Event::End(_) => drop(open.pop()),
            Event::Comment(comment) => scan.field("comment", &comment.xml10_content()),
            Event::DocType(text) => sweep::text(text.xml10_content().as_bytes(), scan),
            Event::PI(instruction) => sweep::text(instruction.content().as_bytes(), scan),
            Event::Eof => {
                scan.seek_packed(&mut paragraph.earlier.as_bytes());
                return Ok(());
            }
            _ => {}
        }
    }
}

/// A document's characters, unless decoding them would take too much memory.
pub fn text_of(bytes: &[u8]) -> Result<Cow<'_, str>> {
    if bytes.len() > COPIED_BYTES_MAX && (bytes[..4].contains(&0) || str::from_utf8(bytes).is_err())
    {
        return Err(TooLarge);
    }
    Ok(characters(bytes))
}

/// Editors cut a paragraph wherever its style or history changes, even inside an address.
#[derive(Default)]
struct Paragraph {
    text: String,
    pieces: usize,
    /// In a search for secrets, those before it. Each line of pasted base 64 is a paragraph.
    earlier: String,
}

impl Paragraph {
    fn push(&mut self, piece: &str) {
        self.text.push_str(piece);
        self.pieces += 1;
    }

    fn end(&mut self, scan: &mut Scan) {
        // A single piece has been swept already.
        if self.pieces > 1 {
            sweep::text(self.text.as_bytes(), scan);
        }
        if scan.seeks_secrets() && self.pieces > 0 {
            self.earlier.push_str(&self.text);
            self.earlier.push('\n');
        }
        self.text.clear();
        self.pieces = 0;
    }
}

/// Decodes by the byte order mark, by how the first character is written, or by the declaration.
fn characters(bytes: &[u8]) -> Cow<'_, str> {
    match bytes {
        [0, _, ..] => UTF_16BE.decode(bytes).0,
        [_, 0, ..] => UTF_16LE.decode(bytes).0,
        _ => declared_encoding(bytes).unwrap_or(UTF_8).decode(bytes).0,
    }
}

/// Editors often save in UTF-8 and leave an older declaration, so valid UTF-8 overrules one.
fn declared_encoding(bytes: &[u8]) -> Option<&'static Encoding> {
    static DECLARATION: LazyLock<Regex> = LazyLock::new(|| {
        sweep::pattern(r#"(?i)<(?:\?xml[^>]*encoding|meta[^>]*charset)\s*=\s*["']?([\w.:-]+)"#)
    });
    let label = DECLARATION.captures(&bytes[..bytes.len().min(1024)])?;
    let encoding = Encoding::for_label(&label[1])?.output_encoding();
    (!encoding.is_ascii_compatible() || str::from_utf8(bytes).is_err()).then_some(encoding)
}

pub fn unescaped(text: &str) -> Cow<'_, str> {
    unescape(text).unwrap_or(text.into())
}

/// How much of what an element holds is metadata.
#[derive(Clone, Copy, Default, PartialEq)]
enum Region {
    /// A document's body, where only a few names mean a person.
    #[default]
    Content,
    /// A list of properties, where every value is shown.
    Metadata,
}

/// What the text inside an element or attribute means.
#[derive(Clone, Default)]
struct Context {
    region: Region,
    kind: Option<Kind>,
    /// The name under which text of no known kind is shown, if it is.
    label: Option<String>,
    is_prose: bool,
}

impl Context {
    /// Reports an element's attributes, and gives the context of what is inside it.
    fn enter(&self, element: &BytesStart, scan: &mut Scan) -> Result<Self> {
        let (name, local) = (element.name(), element.local_name());
        let local: &str = local.as_ref();
        let mut inner = self.child(name.as_ref(), local);
        match local {
            "RDF"
            | "coreProperties"
            | "metadata"
            | "documentManagement"
            | "DocumentProperties"
            | "CustomDocumentProperties"
            | "Properties"
            | "document-meta" => {
                inner = Self { region: Region::Metadata, ..Self::default() };
            }
            "meta" if name.as_ref() == "office:meta" => inner.region = Region::Metadata,
            // An outline of the content, and the definitions of properties.
            "HeadingPairs" | "TitlesOfParts" | "contentTypeSchema" | "datastoreItem" => {
                inner = Self::default()
            }
            _ => {}
        }
        // Checking for repeated attributes can take quadratic time.
        for attribute in element.attributes().with_checks(false) {
            scan.spend(EVENT_COST)?;
            let attribute = attribute.map_err(|_| Damaged)?;
            let (name, key) = (attribute.key, attribute.key.local_name());
            let value = unescaped(&attribute.value);
            match (local, key.as_ref()) {
                _ if name.as_ref().starts_with("xmlns") => {}
                // A property whose name is an attribute.
                ("property" | "user-defined" | "docVar" | "meta", "name") if value.len() < 200 => {
                    inner.kind = names::kind_of(&value);
                    inner.label = Some(value.into_owned());
                }
                ("config-item", "name") if value == "PrinterName" => inner.kind = Some(Computer),
                ("docVar", "val") | ("meta", "content") => inner.report(&value, scan),
                ("cmAuthor" | "author" | "userInfo" | "reviewer", "name") => {
                    scan.add(Commenter, &value);
                }
                ("customWorkbookView" | "chgData", "name") => scan.add(Editor, &value),
                ("cm" | "chgData", "dt")
                | ("cm" | "reply", "created")
                | ("threadedComment", "dT") => scan.add(Time, &value),
                ("dbPr", "connection") | ("connectString", "val") => scan.add(Account, &value),
                ("permStart", "ed") => scan.add(Account, &value),
                // draw.io keeps the diagram there, with when and where it was saved.
                ("svg", "content") => scan.field("source", &value),
                ("absPath", "url") => scan.add(Folder, &value),
                (_, "fmtid" | "pid" | "value-type" | "type") => {}
                (_, key) => {
                    let outer = Self { region: inner.region, ..Self::default() };
                    let mut context = outer.child(name.as_ref(), key);
                    if key == "resource" && inner.kind.is_some() {
                        context.kind = inner.kind;
                    }
                    context.report(&value, scan);
                }
            }
        }
        Ok(inner)
    }

    /// The context of a field of this name. Lists and types inside a field keep its meaning.
    fn child(&self, name: &str, local: &str) -> Self {
        let kind = person_field(local);
        if self.region == Region::Content {
            return Self { kind, is_prose: PROSE.contains(&local), ..Self::default() };
        }
        let prefix = name.split_once(':').map_or("", |(prefix, _)| prefix);
        if matches!(prefix, "rdf" | "vt") {
            return self.clone();
        }
        let kind = match name {
            "mwg-rs:Name" => Some(Person),
            _ => names::kind_of(local).or(kind).or(self.kind),
        };
        let is_shown = kind == Some(Position)
            || !SETTINGS.contains(&prefix)
            || local.contains("Comment")
            || local.ends_with("FileName")
            || local.contains("Description")
            || ["parameters", "RelatedSoundFile", "LensProfileName"].contains(&local);
        Self {
            region: self.region,
            kind,
            label: is_shown.then(|| local.chars().take(40).collect()),
            is_prose: false,
        }
    }

    fn report(&self, value: &str, scan: &mut Scan) {
        if let Some(bytes) = encoded(value) {
            return scan.part("encoded data", |scan| scan.unpack(&bytes[..], crate::formats::any));
        }
        match (self.kind, &self.label) {
            (None, Some(label)) => return scan.field(label, value),
            (Some(Position), Some(label)) => return scan.field(label, value),
            (Some(kind), _) => scan.add(kind, value),
            (None, None) => {}
        }
        sweep::text(value.as_bytes(), scan);
    }
}

/// Names that mean a person, or when they commented, wherever they stand.
fn person_field(local: &str) -> Option<Kind> {
    Some(match local {
        "author" | "initials" | "creator" | "creator-initials" | "userName" | "refreshedBy"
        | "user" => Commenter,
        "Author" | "initial-creator" | "author-name" | "author-initials" => Author,
        "displayName" | "DisplayName" | "suggestedsigner" | "X509SubjectName" | "SignatureText"
        | "sender-firstname" | "sender-lastname" => Person,
        "userId" | "AccountId" => Account,
        "date" | "dateUtc" | "dateTime" => Time,
        _ => return None,
    })
}

/// The bytes of a long value in base 64, on its own or in a `data:` address.
fn encoded(value: &str) -> Option<Vec<u8>> {
    let value = value.trim();
    if value.len() < ENCODED_BYTES_MIN {
        return None;
    }
    let value = match value.strip_prefix("data:") {
        Some(address) => address.split_once(";base64,")?.1,
        None => value,
    };
    // Prose has short words, and hexadecimal has one case.
    let mut lines = value.split_ascii_whitespace();
    let is_base64 = lines.next()?.len() >= 60
        && value.contains(char::is_lowercase)
        && value.contains(char::is_uppercase);
    is_base64.then(|| base64_decode(value.as_bytes()))?
}
