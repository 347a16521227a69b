//! PDF. The file is read from start to end, not through its index, so that the objects of
//! earlier revisions are seen too.

mod stream;
mod syntax;

use std::collections::{BTreeMap, BTreeSet};

use syntax::{Dictionary, Parser, Value};

use crate::{
    Kind::{self, *},
    Reason::{self, Damaged, Encrypted, TooLarge, UnknownFormat},
    input::{Input, Result},
    metadata::decode,
    scan::Scan,
    sweep,
};

/// The most that is remembered about objects, in case another refers to them.
const NOTES_BYTES_MAX: usize = 8 << 20;
const NOTE_COST: usize = 64;
/// The keys that mark the document's information, which has no type.
const INFO_KEYS: [&str; 5] = ["Author", "Producer", "Creator", "CreationDate", "ModDate"];
/// In a certificate, the identifier of a common name.
const COMMON_NAME: &[u8] = b"\x06\x03\x55\x04\x03";

/// Checks a file.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    // Encrypted strings would only give nonsense, but the XMP is sometimes left plain.
    let tail = input.after(input.len().saturating_sub(4096))?;
    if tail.find(b"/Encrypt ")?.is_some() || input.up_to(4096).find(b"/Encrypt ")?.is_some() {
        sweep::bytes(input.after(input.find(b"%PDF-")?.unwrap_or(0) + 1)?, scan)?;
        return Err(Encrypted);
    }
    let mut document = Document::default();
    let mut rest = input;
    scan.unknown("data before the start", rest.split(input.find(b"%PDF-")?.unwrap_or(0))?);
    let outcome = document.objects(rest, scan);
    document.resolve(scan);
    outcome
}

/// Checks the document at the front of `input`, up to its last end marker, and consumes it.
pub fn first_revisions(input: &mut Input, scan: &mut Scan) -> Result {
    let limit = input.after(1)?.find(b"%PDF-")?.map_or(input.len(), |at| at + 1);
    let mut rest = input.up_to(limit);
    rest.split_at(b"%%EOF")?;
    while rest.find(b"%%EOF")?.is_some() {
        rest.split_at(b"%%EOF")?;
    }
    self::scan(input.split(limit - rest.len())?, scan)
}

/// What one object needs to know of another, which may come later in the file.
#[derive(Default)]
struct Document {
    /// The texts of objects that are only a string, in every revision.
    strings: BTreeSet<(u64, String)>,
    /// Objects that a field refers to, with that field's kind or name.
    wanted: BTreeSet<(u64, Option<Kind>, String)>,
    /// Streams that are in no known format. That is right for a page, but not for a file.
    plain_streams: BTreeSet<u64>,
    /// Objects that hold a file or a program's own data, and what to call them.
    files: BTreeMap<u64, &'static str>,
    notes_bytes: usize,
}

impl Document {
    fn objects(&mut self, input: Input, scan: &mut Scan) -> Result {
        let mut parser = Parser::new(input);
        // The last two numbers, the current object, and its dictionary.
        let (mut numbers, mut object, mut dictionary) = ([0; 2], 0, Dictionary::default());
        loop {
            let before = parser.rest()?;
            let word = match parser.next() {
                Ok(None) => return Ok(()),
                Ok(Some(Value::Word(word))) => word,
                Ok(Some(value)) => {
                    self.object(object, &value, scan)?;
                    if let Value::Dictionary(found) = value {
                        dictionary = found;
                    }
                    continue;
                }
                Err(reason) => {
                    parser = Parser::new(skip_object(before, reason, scan)?);
                    continue;
                }
            };
            match &word[..] {
                b"obj" => (object, dictionary) = (numbers[0], Dictionary::default()),
                b"stream" => {
                    let mut rest = parser.rest()?;
                    let Ok(body) = stream::split(&mut rest, &dictionary) else {
                        parser = Parser::new(skip_object(before, Damaged, scan)?);
                        continue;
                    };
                    let name = format!("object {object}");
                    scan.part(&name, |scan| stream::scan(self, object, &dictionary, body, scan));
                    parser = Parser::new(rest);
                }
                b"endobj" | b"xref" | b"trailer" | b"startxref" | b"n" | b"f" | b"R" | b"null"
                | b"true" | b"false" => {}
                b"%%EOF" => {
                    let rest = parser.rest()?;
                    if rest.find(b"%%EOF")?.is_none() && rest.find(b"endobj")?.is_none() {
                        scan.file("data after the end", rest);
                        return Ok(());
                    }
                }
                [b'%', comment @ ..] => {
                    if comment.is_ascii() && !comment.starts_with(b"PDF-") {
                        scan.field("comment", &decode(comment));
                    }
                }
                _ if word.iter().all(|byte| b"0123456789.+-".contains(byte)) => {
                    numbers = [numbers[1], Value::Word(word).number().unwrap_or(0)];
                }
                _ => parser = Parser::new(skip_object(before, Damaged, scan)?),
            }
        }
    }

    fn object(&mut self, object: u64, value: &Value, scan: &mut Scan) -> Result {
        if let Value::String(text) = value {
            let text: String = decode(text).chars().take(200).collect();
            self.note(text.len())?;
            self.strings.insert((object, text));
        }
        self.value(value, scan)
    }

    /// Recurses as deep as the parser allowed.
    fn value(&mut self, value: &Value, scan: &mut Scan) -> Result {
        match value {
            Value::String(text) => sweep::text(decode(text).as_bytes(), scan),
            Value::Array(values) => values.iter().try_for_each(|value| self.value(value, scan))?,
            Value::Dictionary(dictionary) => self.dictionary(dictionary, scan)?,
            _ => {}
        }
        Ok(())
    }

    fn dictionary(&mut self, dictionary: &Dictionary, scan: &mut Scan) -> Result {
        let has = |key: &&str| dictionary.get(key).is_some();
        let is_annotation = has(&"Rect") && has(&"Subtype");
        let is_comment = is_annotation && dictionary.name("Subtype") != b"Widget";
        let is_signature = has(&"ByteRange");
        let is_info = !is_annotation
            && matches!(dictionary.name("Type"), b"" | b"Info")
            && INFO_KEYS.iter().any(has);
        for (key, value) in &dictionary.0 {
            let kind = match (&key[..], value) {
                (b"Encrypt", _) => {
                    scan.unread("", Encrypted);
                    None
                }
                (b"EF", Value::Dictionary(files)) => {
                    files.0.iter().try_for_each(|(_, file)| self.file(file, "attachment"))?;
                    None
                }
                (b"EF", _) => {
                    scan.unread("attachment", UnknownFormat);
                    None
                }
                (
                    b"Private" | b"XFA" | b"3DD" | b"Sound",
                    Value::Reference(_) | Value::Array(_),
                )
                | ([b'A', b'I', ..], Value::Reference(_)) => {
                    self.file(value, "a program's own data")?;
                    None
                }
                (b"Contents", Value::String(signature)) if is_signature => {
                    certificate_names(signature, scan);
                    None
                }
                (b"GPTS", _) => {
                    scan.add(Position, "map coordinates (geospatial PDF)");
                    None
                }
                (b"Author", _) => Some(Author),
                (b"Creator" | b"Producer", _) => Some(Software),
                (b"T", _) if is_comment => Some(Commenter),
                (b"Name" | b"ContactInfo", _) if is_signature => Some(Person),
                (b"Location", _) if is_signature => Some(Place),
                _ => None,
            };
            // What was typed into a form may be hidden from view, as may a file's name.
            let is_shown =
                is_info || matches!(&key[..], b"V" | b"UF" | b"Reason" | b"PTEX.FileName");
            match value {
                Value::String(text) if kind.is_some() || is_shown => {
                    report(kind, &decode(key), &decode(text), scan);
                }
                Value::Name(text) if kind.is_some() => report(kind, "", &decode(text), scan),
                Value::Array(values) if kind.is_some() || is_info => {
                    for value in values {
                        if let Value::String(text) = value {
                            report(kind, &decode(key), &decode(text), scan);
                        }
                    }
                }
                Value::Reference(object) if kind.is_some() || is_shown => {
                    self.note(key.len())?;
                    self.wanted.insert((*object, kind, decode(key).into()));
                }
                _ => {}
            }
            self.value(value, scan)?;
        }
        Ok(())
    }

    fn file(&mut self, value: &Value, name: &'static str) -> Result {
        match value {
            Value::Reference(object) => {
                self.note(0)?;
                self.files.insert(*object, name);
            }
            Value::Array(values) => values.iter().try_for_each(|value| self.file(value, name))?,
            _ => {}
        }
        Ok(())
    }

    /// Charges for one more note.
    fn note(&mut self, bytes: usize) -> Result {
        self.notes_bytes += bytes + NOTE_COST;
        if self.notes_bytes > NOTES_BYTES_MAX { Err(TooLarge) } else { Ok(()) }
    }

    /// Follows the references, once every object has been seen.
    fn resolve(self, scan: &mut Scan) {
        let mut last = None;
        for (object, kind, name) in &self.wanted {
            // One name for each object and kind is enough, and keeps this loop linear.
            if last.replace((object, kind)) == Some((object, kind)) {
                continue;
            }
            let texts = self.strings.range((*object, String::new())..);
            let mut texts = texts.take_while(|(found, _)| found == object).peekable();
            if texts.peek().is_none() && kind.is_some_and(|kind| kind != Software) {
                scan.unread(&format!("object {object}"), UnknownFormat);
            }
            for (_, text) in texts {
                report(*kind, name, text, scan);
            }
        }
        for (object, name) in self.files {
            if self.plain_streams.contains(&object) {
                scan.unread(name, UnknownFormat);
            }
        }
    }
}

fn report(kind: Option<Kind>, name: &str, value: &str, scan: &mut Scan) {
    match kind {
        Some(kind) => scan.add(kind, value),
        None => scan.field(name, value),
    }
}

/// Sweeps an object that cannot be parsed, lists it, and gives what follows it.
fn skip_object<'a>(mut rest: Input<'a>, reason: Reason, scan: &mut Scan) -> Result<Input<'a>> {
    let len = rest.find(b"endobj")?.map_or(rest.len(), |at| at + 6);
    sweep::bytes(rest.split(len)?, scan)?;
    scan.unread("", reason);
    Ok(rest)
}

/// Reports the names in the certificates of a signature: the signer's, and the issuers'.
fn certificate_names(signature: &[u8], scan: &mut Scan) {
    for at in memchr::memmem::find_iter(signature, COMMON_NAME) {
        if let [_, len, rest @ ..] = &signature[at + COMMON_NAME.len()..] {
            scan.add(Person, &decode(rest.get(..usize::from(*len)).unwrap_or_default()));
        }
    }
}
