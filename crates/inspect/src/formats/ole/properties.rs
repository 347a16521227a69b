//! The property sets of old Office files: author, company, and whatever else was added.

use std::collections::BTreeMap;

use encoding_rs::{Encoding, UTF_16LE, WINDOWS_1252};

use crate::{
    Kind,
    Reason::{Damaged, TooLarge},
    input::{Input, Result},
    metadata::{date, wide_text},
    scan::Scan,
    sweep,
};

/// The starts of the identifiers of the two standard sets.
const SUMMARY: [u8; 4] = *b"\xe0\x85\x9f\xf2";
const DOCUMENT_SUMMARY: [u8; 4] = *b"\x02\xd5\xcd\xd5";
/// What a standard property is called unless it may name somebody.
const UNNAMED: &str = "property";
const PROPERTIES_MAX: u64 = 10_000;
const SECONDS_FROM_1601_TO_1970: u64 = 11_644_473_600;

/// Checks a stream of property sets.
pub fn scan(stream: Input, scan: &mut Scan) -> Result {
    // Thumbnails and lists of links are found this way.
    sweep::bytes(stream, scan)?;
    let mut header = stream.after(24)?;
    for _ in 0..header.le(4)? {
        let id = header.split(16)?.array()?;
        set(id, stream.after(header.le(4)?)?, scan)?;
    }
    Ok(())
}

fn set(id: [u8; 4], set: Input, scan: &mut Scan) -> Result {
    let mut table = set.after(4)?;
    let count = Some(table.le(4)?).filter(|&count| count <= PROPERTIES_MAX).ok_or(TooLarge)?;
    let mut values: BTreeMap<_, _> =
        (0..count).map(|_| Ok((table.le(4)?, set.after(table.le(4)?)?))).collect::<Result<_>>()?;
    let code_page = values.remove(&1).map_or(Ok(0), |value| value.after(4)?.le(2))?;
    let encoding = codepage::to_encoding(code_page as u16).unwrap_or(WINDOWS_1252);
    let mut names = BTreeMap::new();
    if let Some(dictionary) = values.remove(&0) {
        scan.part("", |_| read_names(dictionary, encoding, &mut names));
    }
    for (number, value) in values {
        let name = match (id, number) {
            (SUMMARY, 2) => "title",
            (SUMMARY, 4) => "author",
            (SUMMARY, 7) => "template",
            (SUMMARY, 8) => "last modified by",
            (SUMMARY, 18) => "application",
            (DOCUMENT_SUMMARY, 14) => "manager",
            (DOCUMENT_SUMMARY, 15) => "company",
            // An outline of the content.
            (DOCUMENT_SUMMARY, 12 | 13) => continue,
            _ => names.get(&number).map_or(UNNAMED, String::as_str),
        };
        scan.part("", |scan| property(name, value, encoding, scan));
    }
    Ok(())
}

fn read_names(
    mut dictionary: Input,
    encoding: &'static Encoding,
    names: &mut BTreeMap<u64, String>,
) -> Result {
    for _ in 0..dictionary.le(4)?.min(PROPERTIES_MAX) {
        let (number, chars) = (dictionary.le(4)?, dictionary.le(4)?);
        let len = if encoding == UTF_16LE { (chars * 2).next_multiple_of(4) } else { chars };
        let name = dictionary.split(len)?.up_to(200).bytes()?;
        names.insert(number, encoding.decode(&name).0.trim_end_matches('\0').into());
    }
    Ok(())
}

fn property(name: &str, mut value: Input, encoding: &'static Encoding, scan: &mut Scan) -> Result {
    match value.le(4)? & 0xffff {
        0x1e | 0x08 => scan.field(name, &encoding.decode(&value.counted(4)?.bytes()?).0),
        0x1f => {
            let chars = value.le(4)?;
            scan.field(name, &wide_text(value.split(chars * 2)?)?);
        }
        0x40 => {
            let seconds = (value.le(8)? / 10_000_000).checked_sub(SECONDS_FROM_1601_TO_1970);
            seconds.and_then(date).into_iter().for_each(|time| scan.add(Kind::Time, &time));
        }
        0x03 | 0x13 if name != UNNAMED => scan.field(name, &value.le(4)?.to_string()),
        0x05 if name != UNNAMED => scan.field(name, &f64::from_bits(value.le(8)?).to_string()),
        // Numbers, flags and the thumbnail.
        0..=7 | 0xa..=0x17 | 0x47 => {}
        0x41 if name.starts_with("_PID_") => {}
        0x41 => scan.unknown(name, value.counted(4)?),
        0x1000.. => scan.unread(name, crate::Reason::UnknownFormat),
        _ => return Err(Damaged),
    }
    Ok(())
}
