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
    each_box(meta, |id, body| {
        match id {
            b"iinf" => {
                each_box(entries(body)?, |_, entry| item_type(entry, &mut types, scan))?;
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

    each_location(places.ok_or(Damaged)?, |location| {
        let Some(kind) = types.remove(&location.item) else { return Ok(()) };
        let mut bytes = Vec::new();
        for extent in location.extents(file, inline)? {
            bytes.extend(&*extent.bytes()?);
            if bytes.len() > ITEM_BYTES_MAX {
                return Err(TooLarge);
            }
        }
        let (name, read): (_, fn(Input, &mut Scan) -> Result) = match &kind {
            b"Exif" => ("Exif".into(), exif_item),
            b"mime" => ("XMP".into(), document_part),
            kind => (chunk_name(kind), any),
        };
        scan.part(&name, |scan| scan.unpack(&bytes[..], read));
        Ok(())
    })?;
    if types.is_empty() { Ok(()) } else { Err(Damaged) }
}

/// Where an item's bytes are.
pub struct Location<'a> {
    /// The item's number.
    pub item: u64,
    /// Its row of the table.
    pub row: Input<'a>,
    store: Store,
    /// Offsets and lengths. A length of 0 reaches to the end.
    extents: Vec<(u64, u64)>,
}

#[derive(PartialEq)]
enum Store {
    File,
    Inline,
    Elsewhere,
}

impl Location<'_> {
    /// Whether the bytes are in the `idat` box.
    pub fn is_inline(&self) -> bool {
        self.store == Store::Inline
    }

    /// The pieces of `file`, or of the `idat` box's contents, that make up the item.
    pub fn extents<'b>(&self, file: Input<'b>, inline: Input<'b>) -> Result<Vec<Input<'b>>> {
        let source = match self.store {
            Store::File => file,
            Store::Inline => inline,
            Store::Elsewhere => return Err(UnknownFormat),
        };
        let piece = |&(offset, len)| match len {
            0 => source.after(offset),
            _ => source.slice(offset, len),
        };
        self.extents.iter().map(piece).collect()
    }
}

/// Calls `visit` for each row of an `iloc` box.
pub fn each_location<'a>(
    mut table: Input<'a>,
    mut visit: impl FnMut(Location<'a>) -> Result,
) -> Result {
    let (version, [first, second]) = (table.be(4)? >> 24, table.array()?.map(usize::from));
    let (offset_width, len_width, base_width) = (first >> 4, first & 15, second >> 4);
    let index_width = if version == 0 { 0 } else { second & 15 };
    let id_width = if version < 2 { 2 } else { 4 };
    for _ in 0..table.be(id_width)? {
        let row = table;
        let item = table.be(id_width)?;
        let method = if version == 0 { 0 } else { table.be(2)? & 15 };
        let (other_file, base) = (table.be(2)?, table.be(base_width)?);
        let store = match (method, other_file) {
            (0, 0) => Store::File,
            (1, _) => Store::Inline,
            _ => Store::Elsewhere,
        };
        let mut extents = Vec::new();
        for _ in 0..table.be(2)? {
            table.be(index_width)?;
            extents.push((base.saturating_add(table.be(offset_width)?), table.be(len_width)?));
        }
        visit(Location { item, row: row.up_to(row.len() - table.len()), store, extents })?;
    }
    Ok(())
}

/// The entries of an `iinf` box, which follow their count.
pub fn entries<'a>(mut table: Input<'a>) -> Result<Input<'a>> {
    let version = table.be(4)? >> 24;
    table.after(if version == 0 { 2 } else { 4 })
}

/// Reads an item's number and type from its entry. Its name follows.
pub fn id_and_type(entry: &mut Input) -> Result<(u64, [u8; 4])> {
    let id = match entry.be(4)? >> 24 {
        2 => entry.be(2)?,
        3 => entry.be(4)?,
        _ => return Err(UnknownFormat),
    };
    let [_, _, kind @ ..] = entry.array::<6>()?;
    Ok((id, kind))
}

/// Adds an item to `types`, unless it is pixels.
fn item_type(mut entry: Input, types: &mut BTreeMap<u64, [u8; 4]>, scan: &mut Scan) -> Result {
    let (id, kind) = id_and_type(&mut entry)?;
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
