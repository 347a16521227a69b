//! The items of a HEIC or AVIF picture. One table gives their types, and another their places.

use std::collections::BTreeMap;

use super::{each_box, is_among};
use crate::{
    Reason::{Damaged, TooLarge, UnknownFormat},
    formats::{any, chunk_name, document_part},
    input::{Input, Result},
    metadata::{exif, text},
    scan::Scan,
};

/// Items that hold only pixels, or how to arrange them.
const PIXELS: &[u8] = b"hvc1 av01 avc1 vvc1 lhv1 grid iovl iden tmap unci";
const ITEMS_MAX: usize = 10_000;
const ITEM_BYTES_MAX: usize = 8 << 20;

/// Checks the items that a `meta` box lists, if it has any.
pub fn scan(meta: Input, file: Input, scan: &mut Scan) -> Result {
    let (mut types, mut places, mut inline) = (BTreeMap::new(), None, meta.up_to(0));
    each_box(meta, |id, mut body| {
        match id {
            b"iinf" => {
                let version = body.be(4)? >> 24;
                let entries = body.after(if version == 0 { 2 } else { 4 })?;
                each_box(entries, |_, entry| item_type(entry, &mut types, scan))?;
            }
            b"iloc" => places = Some(body),
            b"idat" => inline = body,
            _ => {}
        }
        Ok(())
    })?;
    if types.is_empty() {
        return Ok(());
    }

    let mut table = places.ok_or(Damaged)?;
    let (version, [first, second]) = (table.be(4)? >> 24, table.array()?.map(usize::from));
    let (offset_width, len_width, base_width) = (first >> 4, first & 15, second >> 4);
    let index_width = if version == 0 { 0 } else { second & 15 };
    let id_width = if version < 2 { 2 } else { 4 };
    for _ in 0..table.be(id_width)? {
        let kind = types.remove(&table.be(id_width)?);
        let method = if version == 0 { 0 } else { table.be(2)? & 15 };
        let (other_file, base) = (table.be(2)?, table.be(base_width)?);
        let source = match (method, other_file) {
            (0, 0) => Ok(file),
            (1, _) => Ok(inline),
            _ => Err(UnknownFormat),
        };
        let mut bytes = Vec::new();
        for _ in 0..table.be(2)? {
            table.be(index_width)?;
            let (offset, len) = (table.be(offset_width)?, table.be(len_width)?);
            if kind.is_some() {
                let rest = source?.after(base.saturating_add(offset))?;
                bytes.extend(&*if len == 0 { rest } else { rest.slice(0, len)? }.bytes()?);
            }
            if bytes.len() > ITEM_BYTES_MAX {
                return Err(TooLarge);
            }
        }
        let (name, read): (_, fn(Input, &mut Scan) -> Result) = match kind.as_ref() {
            None => continue,
            Some(b"Exif") => ("Exif".into(), exif_item),
            Some(b"mime") => ("XMP".into(), document_part),
            Some(kind) => (chunk_name(kind), any),
        };
        scan.part(&name, |scan| scan.unpack(&bytes[..], read));
    }
    if types.is_empty() { Ok(()) } else { Err(Damaged) }
}

/// Adds an item to `types`, unless it is pixels.
fn item_type(mut entry: Input, types: &mut BTreeMap<u64, [u8; 4]>, scan: &mut Scan) -> Result {
    let id = match entry.be(4)? >> 24 {
        2 => entry.be(2)?,
        3 => entry.be(4)?,
        _ => return Err(UnknownFormat),
    };
    let [_, _, kind @ ..] = entry.array::<6>()?;
    if let Ok(name) = entry.split_at(b"\0") {
        scan.field("item", &text(name)?);
    }
    if !is_among(PIXELS, &kind) {
        types.insert(id, kind);
    }
    if types.len() > ITEMS_MAX { Err(TooLarge) } else { Ok(()) }
}

/// The item starts with the offset of the Exif proper, though some writers leave that out.
fn exif_item(mut item: Input, scan: &mut Scan) -> Result {
    if !item.starts_with(b"II") && !item.starts_with(b"MM") {
        let offset = item.be(4)?;
        item.split(offset)?;
    }
    exif::scan(item, scan)
}
