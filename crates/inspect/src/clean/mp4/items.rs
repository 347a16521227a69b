//! The items of a HEIC or AVIF file. The main picture stays, with its tiles and its transparency.
//! Exif, XMP, previews, depth and gain maps and further pictures go.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Boxed, Run, blanked_after, boxed, boxes, child, if_listed, movie, needed, rebuilt,
    sample_entry::{h264, h265, video_setting},
};
use crate::{
    clean::{
        Refusal::{Damaged, Layout, TooLarge, Unlisted},
        Result,
        frames::Coding,
    },
    formats::mp4::{
        hidden::ALPHA,
        items::{each_location, entries, id_and_type},
    },
    input::Input,
};

/// The properties of size, cropping, turning and layers. Those of a video are kept too.
const LISTED_PROPERTIES: &[u8] = b"ispe irot imir pixi rloc a1op a1lx lsel";
const LINKS_MAX: usize = 100_000;

/// One item's links of one kind to others.
struct Reference<'a> {
    whole: Boxed<'a>,
    from: u64,
    to: Vec<u64>,
}

/// An item's use of a property.
#[derive(Clone, Copy)]
struct Use<'a> {
    index: u64,
    is_essential: bool,
    property: Boxed<'a>,
}

type Uses<'a> = BTreeMap<u64, Vec<Use<'a>>>;

/// The new contents of the `meta` box. The runs of its pictures in `file` are added.
pub fn clean(meta: Input, file: Input, runs: &mut Vec<Run>) -> Result<Vec<u8>> {
    let tables = meta.after(4)?;
    let references = child(tables, b"iref")?.map(references).transpose()?.unwrap_or_default();
    let mut uses = uses(needed(tables, &[b"iprp"])?)?;
    let mut main = needed(tables, &[b"pitm"])?;
    let id_width = id_width(&mut main)?;
    let kept = needed_items(main.be(id_width)?, &references, &uses);
    uses.retain(|item, _| kept.contains(item));

    let mut codings = BTreeMap::new();
    let new_types = types(needed(tables, &[b"iinf"])?, &kept, &uses, &mut codings)?;
    let inline = child(tables, b"idat")?.unwrap_or(tables.up_to(0));
    let mut new_inline = vec![0; inline.len() as usize];
    let old_places = needed(tables, &[b"iloc"])?;
    let mut locations = Vec::new();
    each_location(old_places, |location| {
        if let Some(coding) = codings.remove(&location.item) {
            locations.push((location, coding));
        }
        Ok(())
    })?;
    if locations.len() != kept.len() {
        return Err(Damaged);
    }
    let mut new_places = old_places.slice(0, 6)?.copied()?;
    new_places.extend(number(kept.len() as u64, if new_places[0] < 2 { 2 } else { 4 }));
    for (location, coding) in locations {
        new_places.extend(location.row.copied()?);
        let extents = location.extents(file, inline)?;
        if extents.len() > 1 && coding != Coding::Plain {
            return Err(Layout);
        }
        for extent in extents {
            if location.is_inline() {
                let new = &mut new_inline[(extent.start() - inline.start()) as usize..];
                let new = &mut new[..extent.len() as usize];
                new.copy_from_slice(&extent.bytes()?);
                coding.clean(new)?;
            } else {
                runs.push(Run { start: extent.start(), len: extent.len(), coding });
            }
        }
        if runs.len() > LINKS_MAX {
            return Err(TooLarge);
        }
    }

    let new = rebuilt(tables, |id, body| {
        Ok(Some(match id {
            b"hdlr" => blanked_after(12, body)?,
            b"dinf" => boxed(b"dref", &movie::own_file(needed(body, &[b"dref"])?)?),
            b"iinf" => new_types.clone(),
            b"iloc" => new_places.clone(),
            b"idat" => new_inline.clone(),
            b"iprp" => properties(body, &uses)?,
            b"iref" => {
                let mut new = body.slice(0, 4)?.copied()?;
                let is_kept =
                    |it: &&Reference| it.to.iter().chain([&it.from]).all(|it| kept.contains(it));
                for Reference { whole, .. } in references.iter().filter(is_kept) {
                    new.extend(boxed(&whole.id, &whole.body.bytes()?));
                }
                if new.len() == 4 {
                    return Ok(None);
                }
                new
            }
            _ => return if_listed(b"pitm", id, body),
        }))
    })?;
    Ok([vec![0; 4], new].concat())
}

/// Reads a box's version, which says how many bytes an item's number takes.
fn id_width(body: &mut Input) -> Result<usize> {
    Ok(if body.be(4)? >> 24 == 0 { 2 } else { 4 })
}

fn number(value: u64, width: usize) -> Vec<u8> {
    value.to_be_bytes()[8 - width..].to_vec()
}

fn references(mut list: Input) -> Result<Vec<Reference>> {
    let id_width = id_width(&mut list)?;
    if list.len() > 4 * LINKS_MAX as u64 {
        return Err(TooLarge);
    }
    let mut references = Vec::new();
    for whole in boxes(list)? {
        let mut fields = whole.body;
        let from = fields.be(id_width)?;
        let to = (0..fields.be(2)?).map(|_| Ok(fields.be(id_width)?)).collect::<Result<_>>()?;
        references.push(Reference { whole, from, to });
    }
    Ok(references)
}

/// Each item's properties, from an `iprp` box.
fn uses(parent: Input) -> Result<Uses> {
    let properties = boxes(needed(parent, &[b"ipco"])?)?;
    let mut uses = Uses::new();
    for mut table in boxes(parent)?.iter().filter(|it| &it.id == b"ipma").map(|it| it.body) {
        if table.len() > 8 * LINKS_MAX as u64 {
            return Err(TooLarge);
        }
        let index_width = index_width(table)?;
        let id_width = id_width(&mut table)?;
        for _ in 0..table.be(4)? {
            let list = uses.entry(table.be(id_width)?).or_default();
            for _ in 0..table.be(1)? {
                let value = table.be(index_width)?;
                let essential = essential_bit(index_width);
                // Properties are numbered from 1, and 0 stands for none.
                if let Some(index) = (value & !essential).checked_sub(1) {
                    let property = *properties.get(index as usize).ok_or(Damaged)?;
                    list.push(Use { index, is_essential: value & essential != 0, property });
                }
            }
        }
    }
    Ok(uses)
}

/// How many bytes a use of a property takes in an `ipma` box.
fn index_width(mut table: Input) -> Result<usize> {
    Ok(1 + (table.be(4)? & 1) as usize)
}

fn essential_bit(index_width: usize) -> u64 {
    1 << (8 * index_width - 1)
}

fn property<'a>(uses: &Uses<'a>, item: u64, id: &[u8; 4]) -> Option<Input<'a>> {
    uses.get(&item)?.iter().find(|it| &it.property.id == id).map(|it| it.property.body)
}

/// The length of an `auxC` box's version and name, if that stands for transparency.
fn alpha_name_len(body: Input) -> Option<u64> {
    let name = body.after(4).ok()?;
    ALPHA.iter().find(|alpha| name.starts_with(alpha)).map(|alpha| 4 + alpha.len() as u64)
}

/// The main picture, and all that it is made of.
fn needed_items(main: u64, references: &[Reference], uses: &Uses) -> BTreeSet<u64> {
    let mut needs = BTreeMap::<u64, Vec<u64>>::new();
    for Reference { whole, from, to } in references {
        let is_alpha = || property(uses, *from, b"auxC").and_then(alpha_name_len).is_some();
        match &whole.id {
            b"dimg" | b"pred" => needs.entry(*from).or_default().extend(to),
            b"auxl" if is_alpha() => {
                to.iter().for_each(|to| needs.entry(*to).or_default().push(*from))
            }
            _ => {}
        }
    }
    let mut kept = BTreeSet::new();
    let mut pending = vec![main];
    while let Some(item) = pending.pop() {
        kept.insert(item);
        pending.extend(needs.remove(&item).unwrap_or_default());
    }
    kept
}

/// The new contents of the `iinf` box, with no names. Each kept item's coding is added.
fn types(
    table: Input,
    kept: &BTreeSet<u64>,
    uses: &Uses,
    codings: &mut BTreeMap<u64, Coding>,
) -> Result<Vec<u8>> {
    let mut new = table.slice(0, 4)?.copied()?;
    new.extend(number(kept.len() as u64, id_width(&mut table.clone())?));
    new.extend(rebuilt(entries(table)?, |_, entry| {
        let mut name = entry;
        let (item, kind) = id_and_type(&mut name)?;
        if !kept.contains(&item) {
            return Ok(None);
        }
        let coding = match &kind {
            b"hvc1" => h265(property(uses, item, b"hvcC").ok_or(Damaged)?)?,
            b"avc1" => h264(property(uses, item, b"avcC").ok_or(Damaged)?)?,
            b"av01" | b"grid" | b"iovl" | b"iden" => Coding::Plain,
            _ => return Err(Unlisted(kind)),
        };
        codings.insert(item, coding);
        blanked_after(entry.len() - name.len(), entry).map(Some)
    })?);
    Ok(new)
}

/// The new contents of the `iprp` box: the listed properties that are in use, numbered anew.
fn properties(parent: Input, uses: &Uses) -> Result<Vec<u8>> {
    let old_table = needed(parent, &[b"ipma"])?;
    let index_width = index_width(old_table)?;
    let id_width = id_width(&mut old_table.clone())?;
    let mut table = [old_table.slice(0, 4)?.copied()?, number(uses.len() as u64, 4)].concat();
    let mut list = Vec::new();
    let mut numbers = BTreeMap::new();
    for (item, uses) in uses {
        let mut row = Vec::new();
        for &Use { index, is_essential, property: Boxed { id, body } } in uses {
            if !numbers.contains_key(&index) {
                let new = match &id {
                    b"auxC" => {
                        alpha_name_len(body).map(|len| blanked_after(len, body)).transpose()?
                    }
                    _ => if_listed(LISTED_PROPERTIES, &id, body)?.or(video_setting(&id, body)?),
                };
                match new {
                    Some(new) => list.extend(boxed(&id, &new)),
                    None if is_essential => return Err(Unlisted(id)),
                    None => continue,
                }
                numbers.insert(index, numbers.len() as u64 + 1);
            }
            let flag = if is_essential { essential_bit(index_width) } else { 0 };
            row.push(number(numbers[&index] | flag, index_width));
        }
        table.extend([number(*item, id_width), vec![row.len() as u8], row.concat()].concat());
    }
    Ok([boxed(b"ipco", &list), boxed(b"ipma", &table)].concat())
}
