//! From the bytes that a zip stores to a member's path.

use std::borrow::Cow;

use rawzip::{ZipFileHeaderRecord, extra_fields::ExtraFieldId};
use shelf_format::printable::printable;

use crate::ZipError;

const PATH_BYTES_MAX: usize = 2048;
const SHOWN_BYTES_MAX: usize = 200;

/// The entry's path, and whether it is a folder. Only the top folder's path is empty.
pub fn path_of(record: &ZipFileHeaderRecord) -> Result<(String, bool), ZipError> {
    let name = decoded(record);
    // Some programs for Windows write backslashes, although the format forbids it.
    let (name, is_folder) = match name.strip_suffix(['/', '\\']) {
        Some(start) if is_file(record) => (format!("{start}_").into(), false),
        start => (name.clone(), start.is_some()),
    };
    let parts = Vec::from_iter(name.split(['/', '\\']).filter(|part| !matches!(*part, "" | ".")));
    let path = parts.join("/");
    let is_absolute = matches!(name.as_bytes(), [b'/' | b'\\', ..] | [_, b':', b'/' | b'\\', ..]);
    let is_sound = match path.len() {
        0 => is_folder,
        1..=PATH_BYTES_MAX => !is_absolute && !parts.contains(&"..") && !path.contains('\0'),
        _ => false,
    };
    if is_sound { Ok((path, is_folder)) } else { Err(ZipError::BadName(shown(&name))) }
}

/// Whether an entry is a file although its name ends as a folder's does. In Shift JIS, Big5 and GBK,
/// a letter's second byte may be that of a backslash.
fn is_file(record: &ZipFileHeaderRecord) -> bool {
    const FOLDER_BITS: u32 = 0x10 | 0o040_000 << 16;
    let stored = record.file_path().as_bytes();
    let ends_in_letter =
        matches!(stored, [.., 0x81..=0xfe, b'\\']) && str::from_utf8(stored).is_err();
    record.uncompressed_size_hint() > 0
        || ends_in_letter && record.external_attributes() & FOLDER_BITS == 0
}

/// A name for an error.
pub fn shown(name: &str) -> String {
    printable(name.get(..name.floor_char_boundary(SHOWN_BYTES_MAX)).unwrap_or(name))
}

/// Many programs write UTF-8 without saying so. What else a name is in, a zip cannot say.
fn decoded<'a>(record: &'a ZipFileHeaderRecord) -> Cow<'a, str> {
    let stored = record.file_path().as_bytes();
    let in_unicode = record.extra_fields().find_map(|(id, field)| {
        let (&[version, ref checksum @ ..], name) = field.split_first_chunk::<5>()?;
        let is_path = id == ExtraFieldId::INFO_ZIP_UNICODE_PATH && version == 1;
        is_path.then_some((u32::from_le_bytes(*checksum), name))
    });
    // The checksum shows that no older program has renamed the entry since.
    let in_unicode = in_unicode
        .filter(|(checksum, name)| !name.is_empty() && *checksum == rawzip::crc32(stored));
    match str::from_utf8(in_unicode.map_or(stored, |(_, name)| name)) {
        Ok(name) => name.into(),
        Err(_) => yore::code_pages::CP437.decode(stored),
    }
}

/// Whether a listed `path` may have other letters in truth, since a zip does not name its code page.
pub fn may_be_guessed(path: &str) -> bool {
    path.split('/').any(|it| !it.is_ascii() && yore::code_pages::CP437.encode(it).is_ok())
}
