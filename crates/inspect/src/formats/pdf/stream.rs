//! PDF's streams: pages, pictures, attachments, metadata, and packs of further objects.

use flate2::read::ZlibDecoder;

use super::{
    Document,
    syntax::{Dictionary, Parser, Value},
};
use crate::{
    Reason::{Damaged, TooDeep, TooLarge, UnknownFormat},
    input::{Input, Result},
    metadata::{hex, icc, xml},
    scan::Scan,
    sweep,
};

const FILTERS_MAX: usize = 4;
const PACKED_OBJECTS_MAX: u64 = 100_000;

/// Splits off the stream whose keyword has just been read.
pub fn split<'a>(rest: &mut Input<'a>, dictionary: &Dictionary) -> Result<Input<'a>> {
    rest.strip(b"\r");
    rest.strip(b"\n");
    // The length may be in another object, or wrong.
    let stated = dictionary.get("Length").and_then(Value::number).filter(|&len| {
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
    dictionary: &Dictionary,
    body: Input,
    scan: &mut Scan,
) -> Result {
    let filters: Vec<&[u8]> = match dictionary.get("Filter") {
        None => Vec::new(),
        Some(Value::Name(name)) => vec![name],
        Some(Value::Array(values)) => values
            .iter()
            .map(|value| if let Value::Name(name) = value { &name[..] } else { b"?" })
            .collect(),
        Some(_) => vec![b"?"],
    };
    let (kind, subtype) = (dictionary.name("Type"), dictionary.name("Subtype"));
    let is_font = dictionary.get("Length1").is_some()
        || matches!(subtype, b"Type1C" | b"CIDFontType0C" | b"OpenType");
    let is_pixels = subtype == b"Image"
        && filters.last().is_none_or(|last| !matches!(*last, b"DCTDecode" | b"JPXDecode" | b"?"));
    if kind != b"EmbeddedFile" && (is_font || is_pixels || kind == b"XRef") {
        return Ok(());
    }
    if filters.len() > FILTERS_MAX {
        return Err(TooDeep);
    }
    unfilter(&filters, body, scan, &mut |plain, scan| {
        let start = plain.up_to(64).bytes()?;
        if kind == b"ObjStm" {
            packed_objects(document, dictionary, plain, scan)
        } else if kind == b"Metadata" || (kind != b"EmbeddedFile" && start.starts_with(b"<?x")) {
            scan.nested("", |scan| xml::scan(plain, scan));
            Ok(())
        } else if start.get(36..40) == Some(b"acsp") {
            icc::scan(plain, scan)
        } else if scan.known_file(plain)? {
            Ok(())
        } else {
            document.note(0)?;
            document.plain_streams.insert(object);
            sweep::bytes(plain, scan)?;
            if kind == b"EmbeddedFile" || subtype == b"Image" { Err(UnknownFormat) } else { Ok(()) }
        }
    })
}

/// Undoes `filters`, and passes the result to `read`.
fn unfilter(
    filters: &[&[u8]],
    body: Input,
    scan: &mut Scan,
    read: &mut dyn FnMut(Input, &mut Scan) -> Result,
) -> Result {
    let [filter, later @ ..] = filters else { return read(body, scan) };
    let next = |plain: Input, scan: &mut Scan| unfilter(later, plain, scan, read);
    match *filter {
        _ if body.is_padding()? => Ok(()),
        b"FlateDecode" => scan.unpack(ZlibDecoder::new(body.reader()), next),
        b"ASCIIHexDecode" => scan.unpack(&hex(&body.bytes()?)[..], next),
        b"ASCII85Decode" => scan.unpack(&ascii85(&body.bytes()?)?[..], next),
        // Whole files, which have metadata of their own.
        b"DCTDecode" | b"JPXDecode" => read(body, scan),
        _ => Err(UnknownFormat),
    }
}

fn ascii85(text: &[u8]) -> Result<Vec<u8>> {
    let (mut bytes, mut group) = (Vec::new(), Vec::new());
    let flush = |group: &mut Vec<u8>, bytes: &mut Vec<u8>| {
        let len = group.len().saturating_sub(1);
        group.resize(5, 84);
        let number = group.drain(..).fold(0_u64, |number, digit| number * 85 + u64::from(digit));
        bytes.extend(&(number as u32).to_be_bytes()[..len]);
    };
    for &character in text.iter().take_while(|&&character| character != b'~') {
        match character {
            b'z' => group.extend([0; 5]),
            b'!'..=b'u' => group.push(character - b'!'),
            _ if character.is_ascii_whitespace() => {}
            _ => return Err(Damaged),
        }
        match group.len() {
            5 => flush(&mut group, &mut bytes),
            6.. => return Err(Damaged),
            _ if bytes.len() > 16 << 20 => return Err(TooLarge),
            _ => {}
        }
    }
    flush(&mut group, &mut bytes);
    Ok(bytes)
}

/// A pack starts with each object's number and offset. The objects follow in that order.
fn packed_objects(
    document: &mut Document,
    dictionary: &Dictionary,
    pack: Input,
    scan: &mut Scan,
) -> Result {
    let number = |key| dictionary.get(key).and_then(Value::number).ok_or(Damaged);
    let (count, objects) = (number("N")?, pack.after(number("First")?)?);
    if count > PACKED_OBJECTS_MAX {
        return Err(TooLarge);
    }
    let mut index = Parser::new(pack);
    let mut next_number = || index.next()?.as_ref().and_then(Value::number).ok_or(Damaged);
    let entries: Vec<_> =
        (0..count).map(|_| Ok((next_number()?, next_number()?))).collect::<Result<_>>()?;
    let ends = entries.iter().skip(1).map(|(_, offset)| *offset).chain([objects.len()]);
    for (&(object, offset), end) in entries.iter().zip(ends) {
        let mut parser =
            Parser::new(objects.slice(offset, end.checked_sub(offset).ok_or(Damaged)?)?);
        while let Some(value) = parser.next()? {
            document.object(object, &value, scan)?;
        }
    }
    Ok(())
}
