//! Outlook messages. Each property is a stream, named after its number and type.

use std::path::Path;

use crate::{
    Kind::{self, *},
    formats::mail,
    input::{Input, Result},
    metadata::{text, wide_text},
    scan::Scan,
    sweep,
};

/// Shorter binary properties are ids and keys, which at most repeat an address.
const ID_BYTES_MAX: u64 = 512;

/// Checks one stream of a message, a recipient or an attachment.
pub fn scan(path: &Path, body: Input, scan: &mut Scan) -> Result {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let tag = name.strip_prefix("__substg1.0_").and_then(|tag| tag.get(..8));
    let tag = tag.and_then(|tag| u32::from_str_radix(tag, 16).ok());
    let folder = path.parent().and_then(Path::file_name).unwrap_or_default().to_string_lossy();
    let in_folder = |start| folder.starts_with(start);
    // The tables of numbers, and of the properties' names.
    let Some(tag) = tag.filter(|_| !in_folder("__nameid")) else {
        return sweep::strings(body, scan);
    };
    let value = match (tag >> 16, tag & 0xfff) {
        // The body, as text or HTML.
        (0x1000 | 0x1013, _) => return sweep::strings(body, scan),
        (_, 0x1f) => wide_text(body)?,
        (_, 0x1e) => text(body)?,

        (number, _) if number == 0x3701 || body.len() > ID_BYTES_MAX => {
            scan.file("", body);
            return Ok(());
        }
        _ => return sweep::strings(body, scan),
    };
    match (tag >> 16, kind_of(tag >> 16)) {
        (0x3001, _) if in_folder("__attach") => scan.field("attachment", &value),
        (_, Some(kind)) => scan.add(kind, &value),
        (0x007d, _) => drop(mail::headers(value.as_bytes(), scan)),

        _ => scan.field("property", &value),
    }
    sweep::text(value.as_bytes(), scan);
    Ok(())
}

fn kind_of(number: u32) -> Option<Kind> {
    Some(match number {
        0x0040 | 0x0042 | 0x0044 | 0x0c1a | 0x0e02..=0x0e04 | 0x3001 | 0x3a20 | 0x5ff6 => {
            Correspondent
        }
        0x0065 | 0x0076 | 0x0078 | 0x0c1f | 0x3003 | 0x39fe | 0x5d01 | 0x5d02 => MailAddress,
        0x3ff8 => Author,
        0x3ffa => Editor,
        0x1035 => Id,
        _ => return None,
    })
}
