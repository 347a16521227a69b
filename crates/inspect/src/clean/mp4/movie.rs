//! A movie's tracks. Those of picture and sound stay, unless they are switched off. Those of
//! positions, sensors, subtitles and time codes go, with their samples.

use std::collections::BTreeMap;

use super::{
    Run, blanked_after, boxes, child, if_listed, needed, rebuilt,
    sample_entry::{self, Entry},
    samples,
    trimming::{Source, Trimmed, trim},
};
use crate::{
    clean::{
        Refusal::{Damaged, Layout},
        Result,
    },
    formats::mp4::{
        handler_of,
        hidden::{is_silenced, is_switched_on},
        is_among, number_after_times, times_end,
    },
    input::Input,
};

/// The tables of when each sample is shown and where it is.
const SAMPLE_TABLES: &[u8] = b"stts ctts cslg stss stps stsc stsz stco co64 sdtp";
/// The code for a language that is not given.
const NO_LANGUAGE: [u8; 2] = [0x55, 0xc4];

/// What the fragments that follow a movie's header need to know of it.
#[derive(Default)]
pub struct Tracks {
    /// The descriptions of each track that is kept, by its number.
    pub entries: BTreeMap<u64, Vec<Entry>>,
    /// What a fragment of each track may leave unsaid.
    pub defaults: BTreeMap<u64, Defaults>,
    /// The numbers of the first that are kept.
    pub first_picture: Option<u64>,
    pub first_sound: Option<u64>,
    /// Whether a track was left out because it is not played.
    pub has_lost_hidden: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Defaults {
    pub entry: u64,
    pub sample_bytes: u64,
}

impl Tracks {
    /// Whether a box that names its track after its version, as `sidx` does, is of one that is kept.
    pub fn has_index(&self, body: Input) -> bool {
        body.after(4).and_then(|mut it| it.be(4)).is_ok_and(|it| self.entries.contains_key(&it))
    }
}

/// The new contents of a `moov` box, which are no longer than the old.
pub fn clean(
    file: Input,
    movie: Input,
    tracks: &mut Tracks,
    runs: &mut Vec<Run>,
) -> Result<Vec<u8>> {
    let mut own_runs = Vec::new();
    // The times of fragments are spread over the whole file, so their samples stay.
    let to_trim = child(movie, b"mvex")?.is_none().then_some(Source { file, movie });
    let mut new = header(movie, to_trim, tracks, &mut own_runs)?;
    // A cut inside a chunk adds a row to a table, for which there may be no room.
    if new.len() as u64 > movie.len() {
        (*tracks, own_runs) = Default::default();
        new = header(movie, None, tracks, &mut own_runs)?;
    }
    runs.append(&mut own_runs);
    Ok(new)
}

fn header(
    movie: Input,
    to_trim: Option<Source>,
    tracks: &mut Tracks,
    runs: &mut Vec<Run>,
) -> Result<Vec<u8>> {
    let mut new = rebuilt(movie, |id, body| match id {
        b"mvhd" => without_times(body).map(Some),
        b"trak" => track(body, to_trim, tracks, runs),
        // The whole header, packed.
        b"cmov" => Err(Layout),
        _ => Ok(None),
    })?;
    // Only now is it known which tracks are kept.
    new.extend(rebuilt(movie, |id, body| match id {
        b"mvex" => fragment_defaults(body, tracks).map(Some),
        _ => Ok(None),
    })?);
    Ok(new)
}

fn fragment_defaults(parent: Input, tracks: &mut Tracks) -> Result<Vec<u8>> {
    rebuilt(parent, |id, body| match id {
        b"trex" => {
            let mut fields = body.after(4)?;
            let track = fields.be(4)?;
            let entry = fields.be(4)?;
            tracks
                .defaults
                .insert(track, Defaults { entry, sample_bytes: fields.after(4)?.be(4)? });
            Ok(tracks.has_index(body).then(|| body.copied()).transpose()?)
        }
        _ => if_listed(b"mehd", id, body),
    })
}

/// It is trimmed only if its source is given.
fn track(
    track: Input,
    to_trim: Option<Source>,
    tracks: &mut Tracks,
    runs: &mut Vec<Run>,
) -> Result<Option<Vec<u8>>> {
    let handler = handler_of(track)?;
    if !is_among(b"vide soun pict auxv", &handler) {
        return Ok(None);
    }
    let is_sound = &handler == b"soun";
    if !is_switched_on(track)? || is_sound && is_silenced(needed(track, &[b"tkhd"])?) {
        tracks.has_lost_hidden = true;
        return Ok(None);
    }
    let mut entries = Vec::new();
    let descriptions = needed(track, &[b"mdia", b"minf", b"stbl", b"stsd"])?;
    let descriptions = sample_entry::clean_all(descriptions, is_sound, &mut entries)?;
    let trimmed = to_trim.map_or(Ok(Trimmed::Whole), |source| trim(source, track, &entries))?;
    let track = match &trimmed {
        Trimmed::Whole => track,
        Trimmed::Part(shorter) => track.of_bytes(shorter),
        Trimmed::Nothing => {
            tracks.has_lost_hidden = true;
            return Ok(None);
        }
    };
    samples::of_tables(needed(track, &[b"mdia", b"minf", b"stbl"])?, &entries, runs)?;
    let number = number_after_times(needed(track, &[b"tkhd"])?)?;
    let first = if is_sound { &mut tracks.first_sound } else { &mut tracks.first_picture };
    first.get_or_insert(number);
    tracks.entries.insert(number, entries);
    part(track, b"trak", &descriptions).map(Some)
}

/// The new contents of a track, or of a box of boxes in it.
fn part(parent: Input, parent_id: &[u8; 4], descriptions: &[u8]) -> Result<Vec<u8>> {
    rebuilt(parent, |id, body| {
        Ok(Some(match (parent_id, id) {
            (b"trak", b"mdia" | b"edts" | b"tapt" | b"tref")
            | (b"mdia", b"minf")
            | (b"minf", b"stbl" | b"dinf") => part(body, id, descriptions)?,
            // It has the orientation.
            (b"trak", b"tkhd") => without_times(body)?,
            (b"mdia", b"mdhd") => media_header(body)?,
            // The kind of track. Its maker and name follow.
            (b"mdia" | b"minf", b"hdlr") => blanked_after(12, body)?,
            (b"dinf", b"dref") => own_file(body)?,
            (b"stbl", b"stsd") => descriptions.to_vec(),
            (b"stbl", b"sgpd" | b"sbgp") => return samples::group(body),
            (b"stbl", _) => return if_listed(SAMPLE_TABLES, id, body),
            (b"minf", _) => return if_listed(b"vmhd smhd", id, body),
            (b"edts", _) => return if_listed(b"elst", id, body),
            // Whose transparency this is.
            (b"tref", _) => return if_listed(b"auxl prem", id, body),
            (b"tapt", _) => return if_listed(b"clef prof enof", id, body),
            _ => return Ok(None),
        })
        .filter(|new| id != b"tref" || !new.is_empty()))
    })
}

fn without_times(header: Input) -> Result<Vec<u8>> {
    let mut new = header.copied()?;
    new.get_mut(4..times_end(header)? as usize).ok_or(Damaged)?.fill(0);
    Ok(new)
}

/// Some phones give their owner's language here.
fn media_header(header: Input) -> Result<Vec<u8>> {
    let mut new = without_times(header)?;
    let language = if new[0] == 1 { 32..34 } else { 20..22 };
    new.get_mut(language).ok_or(Damaged)?.copy_from_slice(&NO_LANGUAGE);
    Ok(new)
}

/// The list of files that hold the media, which must name only this one.
pub fn own_file(list: Input) -> Result<Vec<u8>> {
    let mut new = list.slice(0, 8)?.copied()?;
    for entry in boxes(list.after(8)?)? {
        if entry.body.clone().be(4)? & 1 == 0 || !is_among(b"url  alis", &entry.id) {
            return Err(Layout);
        }
        new.extend(super::boxed(&entry.id, &blanked_after(4, entry.body)?));
    }
    Ok(new)
}
