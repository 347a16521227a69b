//! MP4, QuickTime, M4A, HEIC and AVIF, which are all trees of named boxes.

pub mod hidden;
pub mod items;
mod playing_time;
mod tags;
pub mod timeline;

use crate::{
    Reason::{Damaged, DataTrack, TooDeep},
    input::{Input, Result},
    metadata::{
        exif::{self, Table},
        icc, text, xml,
    },
    scan::Scan,
};

const DEPTH_MAX: usize = 12;
const XMP_UUID: &[u8] = b"\xbe\x7a\xcf\xcb\x97\xa9\x42\xe8\x9c\x71\x99\x94\x91\xe3\xaf\xac";

const CANON_UUID: &[u8] = b"\x85\xc0\xb6\x87\x82\x0f\x11\xe0\x81\x11\xf4\xce\x46\x2b\x6a\x48";

/// Boxes that hold only boxes.
const CONTAINERS: &[u8] = b"moov trak mdia minf stbl edts dinf mvex moof traf mfra iprp ipco tapt";
/// Boxes that hold only pixels, sound, or numbers on how to play them.
const CONTENT: &[u8] = b"ftyp styp mdat wide vmhd smhd nmhd hmhd gmhd elst stts ctts cslg \
    stss stps stsc stsz stz2 stco co64 sdtp sgpd sbgp subs padb iods tref mehd trex trep mfhd tfhd tfdt \
    trun tfra mfro sidx clef prof enof load pitm iinf iloc idat iref ipma grpl hvcC av1C avcC ispe irot \
    imir pixi pasp clap clli mdcv auxC rloc a1op a1lx lsel ctry lang mhdr WLOC SelO AllF LOOP";

/// Whether `id` is in a list of names with a space between each two.
pub fn is_among(list: &[u8], id: &[u8; 4]) -> bool {
    list.chunks(5).any(|listed| listed.starts_with(id))
}

/// Whether a file that starts with these bytes is a HEIC or AVIF picture.
pub fn is_heif(start: &[u8]) -> bool {
    matches!(
        start.get(4..12),
        Some(b"ftypheic" | b"ftypheix" | b"ftyphevc" | b"ftypmif1" | b"ftypmsf1" | b"ftypavif")
    )
}

/// Whether a file that starts with these bytes is made of boxes.
pub fn is_mp4(start: &[u8]) -> bool {
    matches!(start.get(4..8), Some(b"ftyp" | b"moov" | b"mdat"))
        || start.starts_with(b"\0\0\0\x08wide")
}

/// Checks a file.
pub fn scan(mut input: Input, scan: &mut Scan) -> Result {
    movie(&mut input, scan)?;
    if is_cut_short(input) {
        crate::sweep::bytes(input, scan)?;
        return Err(Damaged);
    }
    scan.unknown("data after the end", input);
    Ok(())
}

/// Whether what follows a file's last whole box is the start of one that it needs.
pub fn is_cut_short(rest: Input) -> bool {
    let name = rest.after(4).and_then(|mut rest| rest.array());
    name.is_ok_and(|name| is_among(b"mdat moov moof", &name))
}

/// Checks the boxes at the front of `input`, and consumes them.
pub fn movie(input: &mut Input, scan: &mut Scan) -> Result {
    let file = *input;
    let mut hidden = hidden::Search::default();
    while let Some((id, body)) = next_top_box(input) {
        if &id == b"moov"
            && let Ok(Some(seconds)) = playing_time::of_video(body)
        {
            scan.video_rate((file.len() as f64 / seconds) as u64);
        }
        scan.part("", |scan| visit(&id, body, Place { file, parent: *b"file", depth: 0 }, scan));
        scan.part("", |scan| hidden.take(&id, body, scan));
    }
    hidden.finish(scan);
    Ok(())
}

/// Splits off one of a file's outermost boxes, unless something else has been appended here.
pub fn next_top_box<'a>(input: &mut Input<'a>) -> Option<([u8; 4], Input<'a>)> {
    let mut rest = *input;
    let (id, body) = next_box(&mut rest).ok()?;
    let is_name = id.iter().all(|byte| (b' '..=b'~').contains(byte));
    is_name.then(|| {
        *input = rest;
        (id, body)
    })
}

/// Splits off one box, and gives its name and contents.
fn next_box<'a>(input: &mut Input<'a>) -> Result<([u8; 4], Input<'a>)> {
    let (len, id) = (input.be(4)?, input.array()?);
    let len = match len {
        0 => Some(input.len()),
        1 => input.be(8)?.checked_sub(16),
        _ => len.checked_sub(8),
    };
    Ok((id, input.split(len.ok_or(Damaged)?)?))
}

/// Calls `visit` for each box in `input`.
pub fn each_box<'a>(
    mut input: Input<'a>,
    mut visit: impl FnMut(&[u8; 4], Input<'a>) -> Result,
) -> Result {
    // QuickTime ends some lists with zeros.
    while !(input.len() < 16 && input.is_padding()?) {
        let (id, body) = next_box(&mut input)?;
        visit(&id, body)?;
    }
    Ok(())
}

/// The contents of the first box of this name in `parent`.
pub fn child<'a>(parent: Input<'a>, name: &[u8; 4]) -> Result<Option<Input<'a>>> {
    let mut found = None;
    each_box(parent, |id, body| {
        found = found.or((id == name).then_some(body));
        Ok(())
    })?;
    Ok(found)
}

/// The contents of the box that these names lead to, which must be there.
pub fn needed<'a>(parent: Input<'a>, path: &[&[u8; 4]]) -> Result<Input<'a>> {
    path.iter().try_fold(parent, |parent, id| child(parent, id)?.ok_or(Damaged))
}

/// What a track holds, such as `vide` or `soun`.
pub fn handler_of(track: Input) -> Result<[u8; 4]> {
    needed(track, &[b"mdia", b"hdlr"])?.after(8)?.array()
}

/// A header has its version, and then when it was made and changed.
pub fn times_end(mut header: Input) -> Result<u64> {
    Ok(if header.be(1)? == 1 { 20 } else { 12 })
}

/// In `tkhd` that is the track's number. In `mvhd` and `mdhd` it is the ticks of a second.
pub fn number_after_times(header: Input) -> Result<u64> {
    header.after(times_end(header)?)?.be(4)
}

/// Where a box is.
#[derive(Clone, Copy)]
struct Place<'a> {
    file: Input<'a>,
    parent: [u8; 4],
    depth: usize,
}

fn children(id: &[u8; 4], body: Input, place: Place, scan: &mut Scan) -> Result {
    if place.depth == DEPTH_MAX {
        return Err(TooDeep);
    }
    let inner = Place { parent: *id, depth: place.depth + 1, ..place };
    each_box(body, |id, body| {
        scan.part("", |scan| visit(id, body, inner, scan));
        Ok(())
    })
}

/// Each codec lays its description out in its own way, so colour profiles are found by their names.
fn sample_descriptions(whole: Input, place: Place, scan: &mut Scan) -> Result {
    for name in [b"colrprof", b"colrrICC"] {
        let mut rest = whole;
        while let Some(at) = rest.after(rest.len().min(4))?.find(name)? {
            rest.split(at)?;
            let (id, body) = next_box(&mut rest)?;
            visit(&id, body, place, scan)?;
        }
    }
    crate::sweep::strings(whole, scan)
}

fn visit(id: &[u8; 4], mut body: Input, place: Place, scan: &mut Scan) -> Result {
    match id {
        _ if is_among(CONTAINERS, id) || id == b"udta" => children(id, body, place, scan)?,
        _ if is_among(CONTENT, id) => {}
        b"meta" => {
            // MP4 has four bytes of version and flags here, and QuickTime has none.
            body.strip(&[0; 4]);
            children(id, body, place, scan)?;
            scan.part("", |scan| tags::lists(body, scan));
            items::scan(body, place.file, scan)?;
        }
        b"keys" | b"ilst" if &place.parent == b"meta" => {}
        b"mvhd" | b"tkhd" | b"mdhd" => tags::times(body, scan)?,
        b"stsd" => sample_descriptions(body, place, scan)?,
        b"hdlr" => {
            let handler = body.after(8)?.array()?;
            let is_content = is_among(b"vide soun pict auxv tmcd", &handler);
            if &place.parent == b"mdia" && !is_content {
                scan.unread("data or text track", DataTrack);
            }
            crate::sweep::strings(body, scan)?;
            if let Ok(name) = body.after(24) {
                tags::handler_name(name, scan)?;
            }
        }
        // Where the media is, which may be another file.
        b"dref" => crate::sweep::strings(body, scan)?,
        b"colr" if body.strip(b"prof") || body.strip(b"rICC") => {
            scan.part("colour profile", |scan| icc::scan(body, scan));
        }
        b"colr" => {}
        b"udes" | b"name" => scan.field("name", &text(body)?),
        b"XMP_" => scan.part("XMP", |scan| xml::scan(body, scan)),
        b"uuid" if body.strip(XMP_UUID) => scan.part("XMP", |scan| xml::scan(body, scan)),
        // Canon's raw pictures keep each Exif directory in a box.
        b"uuid" if body.strip(CANON_UUID) => children(id, body, place, scan)?,
        b"CMT1" | b"CMT2" => exif::directories(body, Table::Main, scan)?,
        b"CMT4" => exif::directories(body, Table::Gps, scan)?,
        b"mpvd" => scan.file("motion photo's video", body),
        _ if &place.parent == b"udta" => tags::user_data(id, body, scan)?,
        _ => scan.unknown(&super::chunk_name(id), body),
    }
    Ok(())
}
