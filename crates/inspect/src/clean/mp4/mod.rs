//! MP4, QuickTime, HEIC and AVIF.
//!
//! Their tables give offsets into the file, so all that is kept stays in its place. The tables are
//! written anew with only the listed boxes, and every byte that they do not point to becomes zero.

mod clock;
mod items;
mod movie;
mod sample_entry;
mod samples;
mod trimming;

use super::{
    Medium,
    Refusal::{Damaged, Layout, TooLarge},
    Result,
    frames::Coding,
    plan::{Piece, Pieces},
};
use crate::{
    formats::mp4::{child, each_box, is_among, is_cut_short, needed, next_top_box},
    input::Input,
};

/// A box of tables is read into memory.
const TABLES_BYTES_MAX: u64 = 128 << 20;
const BOXES_MAX: usize = 1 << 20;
const HEADER_BYTES: u64 = 8;
/// The brands of the standards. Others, such as `XAVC`, name the camera's maker.
const BRANDS: &[u8] = b"isom iso2 iso3 iso4 iso5 iso6 iso8 iso9 mp41 mp42 avc1 av01 dash dby1 \
    qt   M4A  3gp4 3gp5 3gp6 heic heix hevc hevx mif1 mif2 msf1 miaf avif avis";

/// A box's name and contents.
#[derive(Clone, Copy)]
struct Boxed<'a> {
    id: [u8; 4],
    body: Input<'a>,
}

/// A range of the file with whole frames of picture or sound.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    start: u64,
    len: u64,
    coding: Coding,
}

/// One of the file's outermost boxes that the copy has too.
struct Kept {
    start: u64,
    /// The new box, or for media data its header.
    bytes: Vec<u8>,
    /// Where the media data ends.
    media_end: Option<u64>,
}

/// Plans a movie, or the main picture of a HEIC or AVIF file.
pub fn plan(file: Input, copy: &mut Pieces) -> Result<Medium> {
    let mut rest = file;
    let mut outermost = Vec::new();
    while let start = rest.start()
        && let Some((id, body)) = next_top_box(&mut rest)
    {
        outermost.push((start, Boxed { id, body }));
        if outermost.len() > BOXES_MAX {
            return Err(TooLarge);
        }
    }
    if is_cut_short(rest) {
        return Err(Damaged);
    }
    let find = |id| outermost.iter().map(|(_, it)| *it).find(|it| &it.id == id);
    let brands = find(b"ftyp").map(|it| it.body.up_to(256).bytes()).transpose()?;
    let has_brand =
        |list| brands.iter().flat_map(|it| it.as_chunks().0).any(|it| is_among(list, it));
    let is_picture = has_brand(b"mif1 heic heix avif") && find(b"meta").is_some();

    let mut runs = Vec::new();
    let mut tracks = None;
    let mut has_items = false;
    let mut kept: Vec<Kept> = Vec::new();
    for &(start, Boxed { id, body }) in &outermost {
        let bytes = match &id {
            b"mdat" => {
                let bytes = file.slice(start, body.start() - start)?.copied()?;
                kept.push(Kept { start, bytes, media_end: Some(body.start() + body.len()) });
                continue;
            }
            b"ftyp" if start == 0 => standard_brands(body, is_picture)?,
            // A QuickTime movie with no brands is known by this empty box.
            b"wide" if start == 0 => Vec::new(),
            b"meta" if is_picture && !has_items => {
                has_items = true;
                items::clean(file.of_bytes(&load(body)?), file, &mut runs)?
            }
            b"moov" if tracks.is_none() => {
                let tracks = tracks.insert(movie::Tracks::default());
                let new = movie::clean(file, file.of_bytes(&load(body)?), tracks, &mut runs)?;
                clock::from_zero(file.of_bytes(&new))?
            }
            b"moof" => {
                let tracks = tracks.as_ref().ok_or(Damaged)?;
                samples::fragment(file.of_bytes(&load(body)?), start, tracks, &mut runs)?
            }
            // Where each fragment of a track starts.
            b"sidx" if tracks.as_ref().is_some_and(|it| it.has_index(body)) => load(body)?,
            _ => continue,
        };
        let bytes = fitted(&id, bytes, body.start() + body.len() - start)?;
        kept.push(Kept { start, bytes, media_end: None });
    }
    if runs.is_empty() && !has_items {
        return Err(if tracks.is_some_and(|it| it.has_lost_hidden) { Layout } else { Damaged });
    }
    lay_out(kept, runs, copy)?;
    copy.played_tracks
        .extend(tracks.iter().flat_map(|it| [it.first_picture, it.first_sound]).flatten());
    Ok(match tracks {
        _ if is_picture && has_brand(b"avif avis") => Medium::Avif,
        _ if is_picture => Medium::Heic,
        Some(tracks) if tracks.first_picture.is_none() => Medium::M4a,
        _ if brands.as_ref().is_none_or(|it| it.starts_with(b"qt  ")) => Medium::Mov,
        _ => Medium::Mp4,
    })
}

/// Puts each box and each run where the original has it.
fn lay_out(kept: Vec<Kept>, mut runs: Vec<Run>, copy: &mut Pieces) -> Result {
    runs.sort_unstable();
    // The tiles of a picture may share their bytes, and so may a still picture and a first frame.
    runs.dedup_by(|next, last| {
        let is_shared = next.coding == last.coding && next.start - last.start < last.len;
        if is_shared {
            last.len = last.len.max(next.len.saturating_add(next.start - last.start));
        }
        is_shared
    });
    let mut runs = runs.into_iter().peekable();
    for Kept { start, bytes, media_end } in kept {
        match start - copy.len() {
            0 => {}
            gap => match u32::try_from(gap) {
                Ok(gap) => copy.write(&[gap.to_be_bytes(), *b"free"].concat()),
                Err(_) => copy.write(&[*b"\0\0\0\x01free", gap.to_be_bytes()].concat()),
            },
        }
        copy.zeros_until(start)?;
        copy.write(&bytes);
        let Some(end) = media_end else { continue };
        while let Some(Run { start, len, coding }) = runs.next_if(|run| run.start < end) {
            if len > end - start {
                return Err(Damaged);
            }
            copy.zeros_until(start)?;
            copy.push(Piece::Kept { start, len, coding });
        }
        copy.zeros_until(end)?;
    }
    if runs.next().is_none() { Ok(()) } else { Err(Damaged) }
}

/// A box that fills its `room`, or leaves enough of it for a `free` box.
fn fitted(id: &[u8; 4], mut body: Vec<u8>, room: u64) -> Result<Vec<u8>> {
    let spare = room.checked_sub(HEADER_BYTES + body.len() as u64).ok_or(Damaged)?;
    if spare < HEADER_BYTES {
        body.resize(body.len() + spare as usize, 0);
    }
    Ok(boxed(id, &body))
}

fn standard_brands(old: Input, is_picture: bool) -> Result<Vec<u8>> {
    let mut brands = load(old)?;
    let (names, []) = brands.as_chunks_mut() else { return Err(Damaged) };
    for (index, name) in names.iter_mut().enumerate() {
        match index {
            // The version of the first brand.
            1 => *name = [0; 4],
            _ if is_among(BRANDS, name) => {}
            _ => *name = if is_picture { *b"mif1" } else { *b"isom" },
        }
    }
    Ok(brands)
}

fn load(body: Input) -> Result<Vec<u8>> {
    if body.len() > TABLES_BYTES_MAX { Err(TooLarge) } else { Ok(body.copied()?) }
}

/// The first `len` bytes of `body`, and zeros for the rest.
fn blanked_after(len: u64, body: Input) -> Result<Vec<u8>> {
    let mut bytes = body.slice(0, len)?.copied()?;
    bytes.resize(body.len() as usize, 0);
    Ok(bytes)
}

fn boxed(id: &[u8; 4], body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + HEADER_BYTES as u32).to_be_bytes(), id, body].concat()
}

fn boxes(input: Input) -> Result<Vec<Boxed>> {
    let mut list = Vec::new();
    each_box(input, |id, body| {
        list.push(Boxed { id: *id, body });
        if list.len() > BOXES_MAX { Err(crate::Reason::TooLarge) } else { Ok(()) }
    })?;
    Ok(list)
}

/// The boxes of `parent` for which `clean` gives new contents.
fn rebuilt<'a>(
    parent: Input<'a>,
    mut clean: impl FnMut(&[u8; 4], Input<'a>) -> Result<Option<Vec<u8>>>,
) -> Result<Vec<u8>> {
    let mut new = Vec::new();
    for Boxed { id, body } in boxes(parent)? {
        if let Some(body) = clean(&id, body)? {
            new.extend(boxed(&id, &body));
        }
    }
    Ok(new)
}

/// The contents as they are, if the box is on the `list`.
fn if_listed(list: &[u8], id: &[u8; 4], body: Input) -> Result<Option<Vec<u8>>> {
    Ok(is_among(list, id).then(|| body.copied()).transpose()?)
}
