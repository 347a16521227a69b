//! A track without the samples that its edit list leaves out.
//!
//! A frame is decoded from those before it, back to a key frame. So the frames between a key frame
//! and a cut must stay, and the check reports them.

use std::ops::Range;

use super::{child, needed, rebuilt, sample_entry::Entry, samples};
use crate::{
    clean::{Refusal::Damaged, Result},
    formats::mp4::{
        timeline::{Timeline, len_of, rows},
        times_end,
    },
    input::Input,
};

/// A decoder of sound needs what comes just before a cut: 80 ms for Opus, and a frame for AAC.
const LEAD_INS_A_SECOND: u64 = 10;

/// What a track is part of.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub file: Input<'a>,
    /// The contents of its `moov` box.
    pub movie: Input<'a>,
}

/// What is left of a track.
pub enum Trimmed {
    Whole,
    /// The new contents of its `trak` box.
    Part(Vec<u8>),
    Nothing,
}

/// The samples that stay, as ranges in order that do not touch.
struct Staying(Vec<Range<u64>>);

pub fn trim(Source { file, movie }: Source, track: Input, entries: &[Entry]) -> Result<Trimmed> {
    let old = Timeline::of(movie, track)?;
    let Some(old) = old.filter(|it| it.hidden_seconds().is_some()) else {
        return Ok(Trimmed::Whole);
    };
    let tables = needed(track, &[b"mdia", b"minf", b"stbl"])?;
    let mut least = Staying::of(&old, child(tables, b"stss")?)?;
    let dependent = least.dependent_starts(file, tables, entries)?;
    // A jump back to such a frame decodes rightly only after all that the original has.
    if !dependent.is_empty() && !old.edits.is_sorted_by_key(|it| it.span.start) {
        return Ok(Trimmed::Whole);
    }
    least.join(|next, _| dependent.binary_search(&next.start).is_ok());
    let Some(ends) = hull(least.0.iter().cloned()) else { return Ok(Trimmed::Nothing) };
    // Frames are shown out of order, so closing a gap can move one into an edit that it was not in.
    for staying in [least, Staying(vec![ends])] {
        if staying.count_in(&(0..old.sample_count)) == old.sample_count {
            break;
        }
        let new = Cut { old: &old, staying, tables, entries }.part(track)?;
        if Timeline::of(movie, track.of_bytes(&new))?.is_some_and(|it| shows_the_same(&old, &it)) {
            return Ok(Trimmed::Part(new));
        }
    }
    Ok(Trimmed::Whole)
}

fn shows_the_same(old: &Timeline, new: &Timeline) -> bool {
    let outline = |timeline: &Timeline| {
        Vec::from_iter(timeline.edits.iter().map(|edit| {
            let count: u64 = timeline.shown_in(&edit.span).map(|it| len_of(&it)).sum();
            let first = timeline.shown_in(&edit.span).next();
            (count, first.and_then(|it| Some(timeline.time_of(it.start)? - edit.span.start)))
        }))
    };
    outline(old) == outline(new)
}

/// The least range that holds all of these.
fn hull(ranges: impl Iterator<Item = Range<u64>>) -> Option<Range<u64>> {
    ranges.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end))
}

impl Staying {
    /// Without a list of `keys`, decoding can start at any sample.
    fn of(timeline: &Timeline, keys: Option<Input>) -> Result<Self> {
        let keys = keys.map(|it| rows::<1>(it.after(4)?)).transpose()?;
        let lead_in =
            if timeline.is_sound { timeline.ticks_a_second / LEAD_INS_A_SECOND } else { 0 };
        let last_end = timeline.edits.iter().map(|it| it.span.end).max();
        let mut ranges = Vec::new();
        for span in timeline.edits.iter().map(|it| it.span.start - lead_in as i64..it.span.end) {
            let Some(mut range) = hull(timeline.shown_in(&span)) else { continue };
            // Up to the latest frame that stays anyway, so that the next part's times follow it.
            if Some(span.end) != last_end {
                let latest = timeline.latest_of(&range).unwrap_or(span.end);
                range.end = timeline
                    .shown_in(&(span.start..latest))
                    .fold(range.end, |end, it| end.max(it.end));
            }
            if let Some(keys) = &keys {
                let keys = keys.iter().map(|[number]| u64::from(*number).saturating_sub(1));
                let is_before =
                    |key: &u64| *key <= range.start && timeline.time_of(*key) <= Some(span.start);
                range.start = keys.rev().find(is_before).unwrap_or(0);
            }
            ranges.push(range);
        }
        ranges.sort_by_key(|it| it.start);
        let mut staying = Self(ranges);
        staying.join(|next, last| next.start <= last.end);
        Ok(staying)
    }

    /// The ranges' key frames that are numbered on from the frames before them. At the track's start
    /// that does no harm, but after a gap a decoder takes them for frames that it has had.
    fn dependent_starts(&self, file: Input, tables: Input, entries: &[Entry]) -> Result<Vec<u64>> {
        let (mut sample, mut dependent) = (0, Vec::new());
        samples::each_group(tables, entries, |group| {
            if self.0.binary_search_by_key(&sample, |it| it.start).is_ok() {
                let coding = samples::entry(entries, group.entry)?.coding;
                let is_fresh =
                    coding.starts_afresh(file.slice(group.start, group.sample_bytes)?)?;
                dependent.extend((!is_fresh).then_some(sample));
            }
            sample += group.count;
            Ok(())
        })?;
        Ok(dependent)
    }

    /// Makes one range of each that `belongs` to the one before it.
    fn join(&mut self, belongs: impl Fn(&Range<u64>, &Range<u64>) -> bool) {
        self.0.dedup_by(|next, last| {
            let is_joined = belongs(next, last);
            if is_joined {
                last.end = last.end.max(next.end);
            }
            is_joined
        });
    }

    /// Those of `samples` that stay.
    fn among(&self, samples: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let first = self.0.partition_point(|it| it.end <= samples.start);
        let near = self.0[first..].iter().take_while(|it| it.start < samples.end);
        near.map(|it| it.start.max(samples.start)..it.end.min(samples.end))
    }

    fn count_in(&self, samples: &Range<u64>) -> u64 {
        self.among(samples).map(|it| len_of(&it)).sum()
    }
}

/// Writes a track's boxes anew for the samples that stay.
struct Cut<'a> {
    old: &'a Timeline,
    staying: Staying,
    tables: Input<'a>,
    entries: &'a [Entry],
}

impl Cut<'_> {
    fn part(&self, parent: Input) -> Result<Vec<u8>> {
        rebuilt(parent, |id, body| {
            Ok(Some(match id {
                b"edts" => super::boxed(b"elst", &self.edit_list(needed(body, &[b"elst"])?)?),
                b"mdia" => rebuilt(body, |id, body| self.media(id, body).map(Some))?,
                _ => body.copied()?,
            }))
        })
    }

    fn media(&self, id: &[u8; 4], body: Input) -> Result<Vec<u8>> {
        match id {
            b"mdhd" => self.media_header(body),
            b"minf" => rebuilt(body, |id, body| match id {
                b"stbl" => self.sample_tables().map(Some),
                _ => Ok(Some(body.copied()?)),
            }),
            _ => Ok(body.copied()?),
        }
    }

    /// How long the samples before this one last, of those that stay.
    fn ticks_before(&self, sample: u64) -> i64 {
        self.staying.among(&(0..sample)).map(|it| self.old.ticks_of(&it)).sum()
    }

    /// Each edit starts as much earlier as has gone before it.
    fn edit_list(&self, list: Input) -> Result<Vec<u8>> {
        let mut new = list.copied()?;
        for edit in &self.old.edits {
            let Some(shown) = self.old.shown_in(&edit.span).next() else { continue };
            let gone = self.old.ticks_of(&(0..shown.start)) - self.ticks_before(shown.start);
            put(&mut new, edit.field.clone(), edit.span.start - gone)?;
        }
        Ok(new)
    }

    fn media_header(&self, header: Input) -> Result<Vec<u8>> {
        let mut new = header.copied()?;
        let at = times_end(header)? as usize + 4;
        let width = if new[0] == 1 { 8 } else { 4 };
        put(&mut new, at..at + width, self.ticks_before(self.old.sample_count))?;
        Ok(new)
    }

    fn sample_tables(&self) -> Result<Vec<u8>> {
        let (chunks, offsets) = self.chunks()?;
        rebuilt(self.tables, |id, mut body| {
            let mut new = body.split(4)?.copied()?;
            match id {
                b"stsd" | b"sgpd" => new.extend(body.copied()?),
                b"stts" | b"ctts" => new.extend(self.runs(body)?),
                b"sbgp" => {
                    new.extend(body.split(if new[0] == 1 { 8 } else { 4 })?.copied()?);
                    new.extend(self.runs(body)?);
                }
                b"stss" | b"stps" => new.extend(self.numbers(body)?),
                b"sdtp" => new.extend(self.column(body, 1)?),
                b"stsz" => {
                    let same_size = body.be(4)? as u32;
                    let count = self.staying.count_in(&(0..body.be(4)?)) as u32;
                    new.extend([same_size, count].map(u32::to_be_bytes).concat());
                    new.extend(self.column(body, if same_size == 0 { 4 } else { 0 })?);
                }
                b"stsc" => new.extend(table(&chunks)),
                b"stco" => {
                    new.extend(table(&Vec::from_iter(offsets.iter().map(|it| [*it as u32]))))
                }
                b"co64" => {
                    let halves = offsets.iter().map(|it| [(it >> 32) as u32, *it as u32]);
                    new.extend(table(&Vec::from_iter(halves)));
                }
                _ => return Ok(None),
            }
            Ok(Some(new))
        })
    }

    /// For a table whose rows each give a count of samples and their value.
    fn runs(&self, old: Input) -> Result<Vec<u8>> {
        let (mut new, mut first) = (Vec::new(), 0);
        for [count, value] in rows(old)? {
            let samples = first..first + u64::from(count);
            let count = self.staying.count_in(&samples) as u32;
            new.extend((count > 0).then_some([count, value]));
            first = samples.end;
        }
        Ok(table(&new))
    }

    /// For a table of samples' numbers, which count from 1.
    fn numbers(&self, old: Input) -> Result<Vec<u8>> {
        let numbers = rows(old)?.into_iter().map(|[number]| u64::from(number));
        let staying = numbers.filter(|it| self.staying.count_in(&(it.saturating_sub(1)..*it)) == 1);
        Ok(table(&Vec::from_iter(staying.map(|it| [self.staying.count_in(&(0..it)) as u32]))))
    }

    /// For a table with so many bytes for each sample.
    fn column(&self, old: Input, width: u64) -> Result<Vec<u8>> {
        let mut new = Vec::new();
        for samples in self.staying.among(&(0..old.len().checked_div(width).unwrap_or(0))) {
            new.extend(old.slice(samples.start * width, len_of(&samples) * width)?.copied()?);
        }
        Ok(new)
    }

    /// The rows of the new `stsc` box, and where each chunk starts.
    fn chunks(&self) -> Result<(Vec<[u32; 3]>, Vec<u64>)> {
        let (mut rows, mut offsets) = (Vec::<[u32; 3]>::new(), Vec::new());
        // The old chunk and the sample that would continue the last new chunk.
        let (mut first, mut next) = (0, None);
        samples::each_group(self.tables, self.entries, |group| {
            for part in self.staying.among(&(first..first + group.count)) {
                if next != Some((group.chunk, part.start)) {
                    offsets.push(group.start + (part.start - first) * group.sample_bytes);
                    rows.push([offsets.len() as u32, 0, group.entry as u32]);
                }
                rows.last_mut().ok_or(Damaged)?[1] += len_of(&part) as u32;
                next = Some((group.chunk, part.end));
            }
            first += group.count;
            Ok(())
        })?;
        rows.dedup_by_key(|row| (row[1], row[2]));
        Ok((rows, offsets))
    }
}

fn table<const COLUMNS: usize>(rows: &[[u32; COLUMNS]]) -> Vec<u8> {
    let count = [rows.len() as u32];
    count.iter().chain(rows.as_flattened()).flat_map(|it| it.to_be_bytes()).collect()
}

fn put(bytes: &mut [u8], field: Range<usize>, number: i64) -> Result {
    let number = &number.to_be_bytes()[8 - field.len()..];
    bytes.get_mut(field).ok_or(Damaged)?.copy_from_slice(number);
    Ok(())
}
