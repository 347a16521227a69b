//! PDF's streams: pages, pictures, attachments, metadata, and packs of further objects.

use std::sync::LazyLock;

use flate2::read::ZlibDecoder;
use regex::bytes::Regex;
use shelf_pdf::Gallery;
use shelf_pdf::syntax::{
    object::{Dict, Object, Stream},
    reader::{Reader, ReaderContext, ReaderExt},
};

use super::{
    Document, FILE_BYTES_MAX,
    covered::Stored,
    tokens::{self, Token, is},
};
use crate::{
    Reason::{Damaged, TooDeep, TooLarge, UnknownFormat},
    input::{Input, Result},
    metadata::{icc, xml},
    scan::Scan,
    sweep,
};

/// In pixels. A smaller picture shows no word and no face.
const PICTURE_SIDE_MIN: u64 = 8;
const FILTERS_MAX: usize = 4;
const PACKED_OBJECTS_MAX: u64 = 100_000;

/// The end of an instruction that shows text.
static SHOWS_TEXT: LazyLock<Regex> = LazyLock::new(|| sweep::pattern(r"[)>\]]\s{0,4}T[jJ]\s"));

/// A filter's name and its settings.
type Filter<'a> = (String, Dict<'a>);

/// Splits off the stream whose keyword has just been read.
pub fn split<'a>(rest: &mut Input<'a>, dict: &Dict) -> Result<Input<'a>> {
    rest.strip(b"\r");
    rest.strip(b"\n");
    // The length may be in another object, or wrong.
    let stated = size(dict, "Length").ok().filter(|&len| {
        rest.after(len)
            .and_then(|end| end.up_to(16).find(b"endstream"))
            .is_ok_and(|at| at.is_some())
    });
    let Some(len) = stated else { return rest.split_at(b"endstream") };
    let body = rest.split(len)?;
    rest.split_at(b"endstream")?;
    Ok(body)
}

/// Checks the stream of `object`.
pub fn scan(
    document: &mut Document,
    object: u64,
    dict: &Dict,
    body: Input,
    scan: &mut Scan,
) -> Result {
    let filters = filters(dict);
    let (is_file, is_image) = (is(dict, "Type", "EmbeddedFile"), is(dict, "Subtype", "Image"));
    let is_font = dict.contains_key("Length1")
        || ["Type1C", "CIDFontType0C", "OpenType"].iter().any(|kind| is(dict, "Subtype", kind));
    let is_pixels = is_image
        && filters
            .last()
            .is_none_or(|(last, _)| !matches!(&**last, "DCTDecode" | "JPXDecode" | "?"));
    if is_image && !scan.seeks_secrets() {
        note_picture(document, object, dict, body)?;
    }
    if !is_file && (is_font || is_pixels || is(dict, "Type", "XRef")) {
        return Ok(());
    }
    if filters.len() > FILTERS_MAX {
        return Err(TooDeep);
    }
    unfilter(&filters, body, scan, &mut |plain, scan| {
        let start = plain.up_to(64).bytes()?;
        if is(dict, "Type", "ObjStm") {
            packed_objects(document, dict, plain, scan)
        } else if is(dict, "Type", "Metadata") || (!is_file && start.starts_with(b"<?x")) {
            scan.nested("", |scan| xml::scan(plain, scan));
            Ok(())
        } else if start.get(36..40) == Some(b"acsp") {
            scan.part("colour profile", |scan| icc::scan(plain, scan));
            Ok(())
        } else if scan.known_file(plain)? {
            Ok(())
        } else {
            document.note(0)?;
            document.plain_streams.insert(object);
            sweep::bytes(plain, scan)?;
            if is_file || is_image {
                return Err(UnknownFormat);
            }
            if plain.find(b"BT")?.is_some()
                && plain.search(8, |bytes| Some(SHOWS_TEXT.find(bytes)?.start()))?.is_some()
            {
                document.text_streams.insert(object);
            }
            Ok(())
        }
    })
}

/// Remembers a picture, to see later whether a page shows it.
fn note_picture(document: &mut Document, object: u64, dict: &Dict, body: Input) -> Result {
    // A side that is given in another object may be any.
    let size = ["Width", "Height"].map(|key| size(dict, key).ok());
    if size.iter().flatten().any(|side| *side < PICTURE_SIDE_MIN) {
        return Ok(());
    }
    if body.len() > FILE_BYTES_MAX {
        return Err(TooLarge);
    }
    document.note(0)?;
    let fingerprint = Gallery::fingerprint(&body.copied()?);
    document.pictures.push(Stored { object, fingerprint, size: size[0].zip(size[1]) });
    Ok(())
}

/// A filter that is named in another object is called `?`.
fn filters<'a>(dict: &Dict<'a>) -> Vec<Filter<'a>> {
    let list = |key: &str| match dict.get::<Object>(key) {
        Some(Object::Array(values)) => {
            values.raw_iter().take(FILTERS_MAX + 1).map(tokens::direct).collect()
        }
        Some(Object::Null(_)) => Vec::new(),
        None if !dict.contains_key(key) => Vec::new(),
        value => vec![value],
    };
    let mut settings = list("DecodeParms").into_iter();
    let filter = |name: Option<Object<'a>>| {
        let name = name.and_then(Object::into_name).map_or("?".into(), |it| it.as_str().into());
        (name, settings.next().flatten().and_then(Object::into_dict).unwrap_or_default())
    };
    list("Filter").into_iter().map(filter).collect()
}

/// Undoes `filters`, and passes the result to `read`.
fn unfilter(
    filters: &[Filter],
    body: Input,
    scan: &mut Scan,
    read: &mut dyn FnMut(Input, &mut Scan) -> Result,
) -> Result {
    let [(filter, settings), later @ ..] = filters else { return read(body, scan) };
    let next = |plain: Input, scan: &mut Scan| unfilter(later, plain, scan, read);
    match &**filter {
        _ if body.is_padding()? => Ok(()),
        // The library unpacks all at once. This way a bomb stops at our limits.
        "FlateDecode" if !settings.contains_key("Predictor") => {
            scan.unpack(ZlibDecoder::new(body.reader()), next)
        }
        "FlateDecode" | "LZWDecode" | "RunLengthDecode" | "ASCIIHexDecode" | "ASCII85Decode" => {
            let (settings, len) = (String::from_utf8_lossy(settings.data()), body.len());
            let settings = if settings.is_empty() { "null" } else { &settings };
            let head = format!("<</Filter/{filter}/DecodeParms {settings}/Length {len}>>stream\n");
            let alone = [head.as_bytes(), &body.bytes()?, b"\nendstream"].concat();
            let stream = Reader::new(&alone).read_indirect::<Stream>(&ReaderContext::dummy());
            scan.unpack(&stream.ok_or(Damaged)?.decoded().map_err(|_| Damaged)?[..], next)
        }
        // Whole files, which have metadata of their own.
        "DCTDecode" | "JPXDecode" => read(body, scan),
        _ => Err(UnknownFormat),
    }
}

/// A pack starts with each object's number and offset. The objects follow in that order.
fn packed_objects(
    document: &mut Document,
    dict: &Dict,
    mut pack: Input,
    scan: &mut Scan,
) -> Result {
    let (count, mut index) = (size(dict, "N")?, pack.split(size(dict, "First")?)?);
    if count > PACKED_OBJECTS_MAX {
        return Err(TooLarge);
    }
    let mut numbers = Vec::new();
    tokens::read(&mut index, |token| {
        let Token::Word(word) = token else { return Err(Damaged) };
        numbers.push(tokens::number(word).ok_or(Damaged)?);
        Ok((numbers.len() as u64 >= 2 * count).then_some(()))
    })?;
    let entries = numbers.as_chunks().0;
    let ends = entries.iter().skip(1).map(|[_, offset]| *offset).chain([pack.len()]);
    for (&[object, offset], end) in entries.iter().zip(ends) {
        let mut body = pack.slice(offset, end.checked_sub(offset).ok_or(Damaged)?)?;
        tokens::read(&mut body, |token| match token {
            Token::Object(value) => document.object(object, &value, scan).map(|()| None::<()>),
            Token::Word(_) => Ok(None),
        })?;
    }
    if entries.len() as u64 == count { Ok(()) } else { Err(Damaged) }
}

fn size(dict: &Dict, key: &str) -> Result<u64> {
    dict.get::<i64>(key).and_then(|size| size.try_into().ok()).ok_or(Damaged)
}
