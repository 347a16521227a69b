//! PDF. The file is read from start to end, not through its index, so that the objects of
//! earlier revisions are seen too.

mod covered;
mod pages;
mod stream;
mod tokens;
mod unshown;

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use pages::Pages;
use shelf_pdf::decode_string;
use shelf_pdf::syntax::{
    Pdf,
    object::{
        Array, Dict, FromBytes,
        MaybeRef::{NotRef, Ref},
        Name, Object, ObjectIdentifier,
    },
};
use tokens::{Token, Value, direct, is};

use crate::{
    Kind::{self, *},
    Reason::{self, Damaged, Encrypted, TooDeep, TooLarge, UnknownFormat},
    input::{Input, Result},
    metadata::decode,
    scan::Scan,
    sweep,
};

/// The most that is remembered about objects, in case another refers to them.
const NOTES_BYTES_MAX: usize = 8 << 20;
const NOTE_COST: usize = 64;
/// The library needs the whole file in memory to read its text.
const FILE_BYTES_MAX: u64 = 256 << 20;
const DEPTH_MAX: usize = 40;
/// A value takes as long as this many bytes of plain reading.
const VALUE_COST: u64 = 16;
/// The keys that mark information which no trailer names any more.
const INFO_KEYS: [&str; 5] = ["Author", "Producer", "Creator", "CreationDate", "ModDate"];
/// In a certificate, the identifier of a common name.
const COMMON_NAME: &[u8] = b"\x06\x03\x55\x04\x03";

/// Checks a file.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    let (mut document, mut rest) = (Document::default(), input);
    let before = rest.split(input.find(b"%PDF-")?.unwrap_or(0))?;
    let tail = input.after(input.len().saturating_sub(4096))?;
    if tail.find(b"/Encrypt ")?.is_some() || input.up_to(4096).find(b"/Encrypt ")?.is_some() {
        // Encrypted strings would only give nonsense, but the XMP is sometimes left plain.
        sweep::bytes(rest.after(1)?, scan)?;
        // Many such files need no password. Only their last revision is decrypted.
        scan.part("", |scan| document.decrypted(input, scan));
        return Err(Encrypted);
    }
    scan.unknown("data before the start", before);
    let mut outcome = document.objects(rest, scan);
    // A trailer follows the information that it names, so that may need a second reading.
    if !document.information.is_subset(&document.shown) {
        document = Document { information: document.information, ..Document::default() };
        outcome = document.objects(rest, scan);
    }
    document.resolve(scan);
    scan.part("", |scan| document.text(input, scan));
    outcome
}

/// The first `len` bytes of `input` as a document, if they are one.
fn open(input: Input, len: u64) -> Result<Option<Pdf>> {
    if len > FILE_BYTES_MAX {
        return Err(TooLarge);
    }
    Ok(Pdf::new(input.up_to(len).copied()?).ok())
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
    /// The texts of objects that are only a string or a list of them, in every revision.
    strings: BTreeSet<(u64, String)>,
    /// Objects that a field refers to, with that field's kind or name.
    wanted: BTreeSet<(u64, Option<Kind>, String)>,
    /// Streams that are in no known format. That is right for a page, but not for a file.
    plain_streams: BTreeSet<u64>,
    /// Objects that hold a file or a program's own data, and what to call them.
    files: BTreeMap<u64, &'static str>,
    /// Streams that show text, which cannot be read without its fonts.
    text_streams: BTreeSet<u64>,
    /// The pictures of every revision.
    pictures: Vec<covered::Stored>,
    is_encrypted: bool,
    /// For each end marker that is not the last, how many bytes follow it.
    earlier_ends: Vec<u64>,
    /// The objects that trailers name as the document's information.
    information: BTreeSet<u64>,
    /// The objects that were read as information.
    shown: BTreeSet<u64>,
    /// Whether the current value is part of the information.
    is_in_information: bool,
    notes_bytes: usize,
}

/// Where the walk through a file stops to read on by itself.
enum Stop {
    Stream,
    End,
}

impl Document {
    fn objects(&mut self, mut rest: Input, scan: &mut Scan) -> Result {
        // The last two numbers, the current object, and its dictionary as it is written.
        let (mut numbers, mut object, mut written) = ([0; 2], 0, Vec::new());
        loop {
            let stop = tokens::read(&mut rest, |token| {
                match token {
                    Token::Object(value) => {
                        self.object(object, &value, scan)?;
                        written =
                            value.into_dict().map(|dict| dict.data().into()).unwrap_or_default();
                    }
                    Token::Word(b"obj") => (object, written) = (numbers[0], Vec::new()),
                    Token::Word(b"trailer") => object = 0,
                    Token::Word(b"stream") => return Ok(Some(Stop::Stream)),
                    Token::Word(b"%%EOF") => return Ok(Some(Stop::End)),
                    Token::Word(
                        b"endobj" | b"xref" | b"startxref" | b"n" | b"f" | b"R" | b"null" | b"true"
                        | b"false",
                    ) => {}
                    Token::Word([b'%', comment @ ..]) => {
                        if comment.is_ascii() && !comment.starts_with(b"PDF-") {
                            scan.field("comment", &decode(comment));
                        }
                    }
                    Token::Word(word)
                        if word.iter().all(|byte| b"0123456789.+-".contains(byte)) =>
                    {
                        numbers = [numbers[1], tokens::number(word).unwrap_or(0)];
                    }
                    Token::Word(_) => return Err(Damaged),
                }
                Ok(None)
            });
            match stop {
                Ok(None) => return Ok(()),
                Ok(Some(Stop::Stream)) => {
                    let dict = Dict::from_bytes(&written).unwrap_or_default();
                    match stream::split(&mut rest, &dict) {
                        Ok(body) => self.stream(object, &dict, body, scan),
                        Err(reason) => rest = skip_object(rest, reason, scan)?,
                    }
                }
                Ok(Some(Stop::End)) => {
                    if rest.find(b"%%EOF")?.is_none() && rest.find(b"endobj")?.is_none() {
                        scan.file("data after the end", rest);
                        return Ok(());
                    }
                    self.note(0)?;
                    self.earlier_ends.push(rest.len());
                }
                Err(reason) => rest = skip_object(rest, reason, scan)?,
            }
        }
    }

    /// Searches the text of every revision, the newest first.
    fn text(&self, input: Input, scan: &mut Scan) -> Result {
        // With no drawing there is nothing to search, but bookmarks and fields may be indexed.
        if self.plain_streams.is_empty() && scan.seeks_secrets() {
            return Ok(());
        }
        let mut pages = Pages::default();
        for after in [0].iter().chain(self.earlier_ends.iter().rev()) {
            if let Some(pdf) = open(input, input.len() - after)? {
                pages.scan(&pdf, *after > 0, scan);
            }
        }
        for object in self.text_streams.iter().filter(|object| !pages.streams.contains(object)) {
            scan.unread(&format!("object {object} > text"), UnknownFormat);
        }
        // Their stored bytes are not those that the pages draw.
        let pictures = if self.is_encrypted { &[] } else { &self.pictures[..] };
        // This takes longest, so it comes last.
        match open(input, input.len())? {
            Some(pdf) => covered::scan(&pdf, pages.left_over, pictures, scan),
            None if !pages.streams.is_empty() => scan.unread("", Reason::NotDrawn),
            None => {}
        }
        Ok(())
    }

    /// Reads what the index lists, if the file opens without a password.
    fn decrypted(&mut self, input: Input, scan: &mut Scan) -> Result {
        let Some(pdf) = open(input, input.len())? else { return Ok(()) };
        for object in pdf.objects() {
            scan.part("", |scan| self.value(&NotRef(object.clone()), 0, scan));
            // The library has listed the objects of a pack by themselves.
            if let Object::Stream(stream) = object
                && !is(stream.dict(), "Type", "ObjStm")
            {
                let (number, body) = (stream.obj_id().obj_number.into(), stream.raw_data());
                self.stream(number, stream.dict(), scan.input(&body), scan);
            }
        }
        for (number, ..) in self.wanted.clone() {
            let text = pdf.xref().get::<Object>(ObjectIdentifier::new(number as u32, 0));
            text.filter(|it| matches!(it, Object::String(_)))
                .map_or(Ok(()), |text| self.object(number, &text, scan))?;
        }
        self.resolve(scan);
        let mut pages = Pages::default();
        pages.scan(&pdf, false, scan);
        covered::scan(&pdf, pages.left_over, &self.pictures, scan);
        Ok(())
    }

    fn stream(&mut self, object: u64, dict: &Dict, body: Input, scan: &mut Scan) {
        scan.part(&format!("object {object}"), |scan| stream::scan(self, object, dict, body, scan));
    }

    fn object(&mut self, object: u64, value: &Object, scan: &mut Scan) -> Result {
        let texts = match value {
            Object::String(text) => vec![text.clone()],
            Object::Array(list) => {
                list.raw_iter().filter_map(direct).filter_map(Object::into_string).collect()
            }
            _ => Vec::new(),
        };
        for text in texts {
            self.note(text.len())?;
            self.strings.insert((object, string(&text).into()));
        }
        self.is_in_information = self.information.contains(&object)
            || matches!(value, Object::Dict(dict) if looks_like_information(dict));
        if self.is_in_information {
            self.note(0)?;
            self.shown.insert(object);
        }
        self.value(&NotRef(value.clone()), 0, scan)
    }

    fn value(&mut self, value: &Value, depth: usize, scan: &mut Scan) -> Result {
        scan.spend(VALUE_COST)?;
        match value {
            _ if depth > DEPTH_MAX => return Err(TooDeep),
            NotRef(Object::String(text)) => sweep::text(string(text).as_bytes(), scan),
            NotRef(Object::Array(values)) => {
                scan.spend(values.data().len() as u64)?;
                values.raw_iter().try_for_each(|value| self.value(&value, depth + 1, scan))?;
            }
            NotRef(Object::Dict(dict)) => self.dictionary(dict, depth, scan)?,
            NotRef(Object::Stream(stream)) => self.dictionary(stream.dict(), depth, scan)?,
            _ => {}
        }
        Ok(())
    }

    fn dictionary(&mut self, dict: &Dict, depth: usize, scan: &mut Scan) -> Result {
        scan.spend(dict.data().len() as u64)?;
        let has = |key: &&str| dict.contains_key(key);
        let is_annotation = has(&"Rect") && has(&"Subtype");
        let is_comment = is_annotation && !is(dict, "Subtype", "Widget");
        let is_signature = has(&"ByteRange");
        let is_info = self.is_in_information || looks_like_information(dict);
        for (key, value) in &tokens::entries(dict)? {
            let kind = match (&key[..], value) {
                (b"Encrypt", _) => {
                    self.is_encrypted = true;
                    scan.unread("", Encrypted);
                    None
                }
                (b"EF", NotRef(Object::Dict(files))) => {
                    files.entries().try_for_each(|(_, file)| self.files(&file, "attachment"))?;
                    None
                }
                (b"EF", _) => {
                    scan.unread("attachment", UnknownFormat);
                    None
                }
                (b"Private" | b"XFA" | b"3DD" | b"Sound", Ref(_) | NotRef(Object::Array(_)))
                | ([b'A', b'I', ..], Ref(_)) => {
                    self.files(value, "a program's own data")?;
                    None
                }
                (b"Contents", NotRef(Object::String(signature))) if is_signature => {
                    certificate_names(signature, scan);
                    None
                }
                (b"GPTS", _) => {
                    scan.add(Position, "map coordinates (geospatial PDF)");
                    None
                }
                (b"Info", Ref(object)) => {
                    self.note(0)?;
                    self.information.insert(object.obj_number.into());
                    None
                }
                (b"Info", NotRef(Object::Dict(information))) if depth == 0 => {
                    self.is_in_information = true;
                    self.dictionary(information, depth + 1, scan)?;
                    self.is_in_information = is_info;
                    None
                }
                // PDF writes a drive or a server as the first folder.
                (b"F" | b"UF" | b"Unix", NotRef(Object::String(path)))
                    if string(path).starts_with('/') =>
                {
                    Some(Folder)
                }
                (
                    b"M" | b"LastModified" | b"CreationDate" | b"ModDate",
                    NotRef(Object::String(_)),
                ) => Some(Time),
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
                NotRef(Object::String(text)) if kind.is_some() || is_shown => {
                    report(kind, &decode(key), &string(text), scan);
                }
                NotRef(Object::Name(text)) if kind.is_some() || self.is_in_information => {
                    report(kind, &decode(key), &decode(text), scan)
                }
                NotRef(Object::Number(number)) if self.is_in_information => {
                    report(kind, &decode(key), &number.as_f64().to_string(), scan)
                }
                NotRef(Object::Array(values)) if kind.is_some() || is_info => {
                    for text in values.raw_iter().filter_map(direct).filter_map(Object::into_string)
                    {
                        report(kind, &decode(key), &string(&text), scan);
                    }
                }
                Ref(object) if kind.is_some() || is_shown => {
                    self.note(key.len())?;
                    self.wanted.insert((object.obj_number.into(), kind, decode(key).into()));
                }
                _ => {}
            }
            self.value(value, depth + 1, scan)?;
        }
        Ok(())
    }

    /// Notes the objects that `value` refers to, by itself or in a list.
    fn files(&mut self, value: &Value, name: &'static str) -> Result {
        let listed = if let NotRef(Object::Array(list)) = value { Some(list) } else { None };
        let listed = listed.into_iter().flat_map(Array::raw_iter).map(|it| it.as_obj_ref());
        for object in listed.chain([value.as_obj_ref()]).flatten() {
            self.note(0)?;
            self.files.insert(object.obj_number.into(), name);
        }
        Ok(())
    }

    /// Charges for one more note.
    fn note(&mut self, bytes: usize) -> Result {
        self.notes_bytes += bytes + NOTE_COST;
        if self.notes_bytes > NOTES_BYTES_MAX { Err(TooLarge) } else { Ok(()) }
    }

    /// Follows the references, once every object has been seen.
    fn resolve(&self, scan: &mut Scan) {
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
        for (object, name) in &self.files {
            if self.plain_streams.contains(object) {
                scan.unread(name, UnknownFormat);
            }
        }
    }
}

fn looks_like_information(dict: &Dict) -> bool {
    let has = |key: &&str| dict.contains_key(key);
    let has_type = dict.get::<Name>("Type").is_some_and(|name| name.as_str() != "Info");
    !(has_type || has(&"Rect") && has(&"Subtype")) && INFO_KEYS.iter().any(has)
}

/// Many programs write UTF-8 with no byte order mark, though the standard asks for one.
fn string(bytes: &[u8]) -> Cow<'_, str> {
    if str::from_utf8(bytes).is_ok() { decode(bytes) } else { decode_string(bytes).into() }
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
