//! When a track's samples are shown, and which of them its edit list leaves out
//! (ISO/IEC 14496-12, 8.6 and 8.8).

use std::ops::Range;

use super::{child, each_box, handler_of, needed, number_after_times};
use crate::{
    Reason::{Damaged, TooLarge, UnknownFormat},
    input::{Input, Result},
};

/// Over a day of film.
const STRETCHES_MAX: usize = 4 << 20;
/// Each edit is compared with each stretch.
const COMPARISONS_MAX: usize = 1 << 27;
/// Later than any sample, and small enough to add to.
const NEVER: i64 = 1 << 61;
/// An encoder of sound starts with up to 2,112 samples of silence, which its edit list leaves out.
const WARM_UP_SECONDS_MAX: f64 = 0.3;
/// The speed of an edit that plays normally.
const NORMAL_RATE: u128 = 1 << 16;

/// Samples in a row that have the same duration and delay.
#[derive(Clone, Copy)]
struct Stretch {
    first: u64,
    count: u64,
    /// When the first is shown.
    start: i64,
    duration: i64,
}

/// A part of a track that is played.
pub struct Edit {
    /// In the track's ticks.
    pub span: Range<i64>,
    /// The bytes of the `elst` box that say where it starts.
    pub field: Range<usize>,
}

/// A track that has an edit list. Its samples are numbered from 0, in the order of decoding.
pub struct Timeline {
    pub is_sound: bool,
    pub ticks_a_second: u64,
    pub edits: Vec<Edit>,
    pub sample_count: u64,
    /// When the samples so far have been decoded.
    end: i64,
    stretches: Vec<Stretch>,
}

impl Timeline {
    /// By its tables. `None` if the track has no edit list, and so plays whole.
    pub fn of(movie: Input, track: Input) -> Result<Option<Self>> {
        let Some(edits) = child(track, b"edts")? else { return Ok(None) };
        let Some(list) = child(edits, b"elst")? else { return Ok(None) };
        if list.after(4)?.be(4)? == 0 {
            return Ok(None);
        }
        let mut timeline = Self {
            is_sound: &handler_of(track)? == b"soun",
            ticks_a_second: ticks_a_second(needed(track, &[b"mdia", b"mdhd"])?)?,
            edits: Vec::new(),
            sample_count: 0,
            end: 0,
            stretches: Vec::new(),
        };
        timeline.read_edits(list, ticks_a_second(needed(movie, &[b"mvhd"])?)?)?;
        timeline.read_tables(needed(track, &[b"mdia", b"minf", b"stbl"])?)?;
        // A recorder writes its tables before it knows how many fragments will follow them.
        if child(movie, b"mvex")?.is_some()
            && timeline.sample_count > 0
            && let Some(last) = timeline.edits.last_mut()
        {
            last.span.end = NEVER;
        }
        Ok(Some(timeline))
    }

    fn read_edits(&mut self, list: Input, movie_ticks_a_second: u64) -> Result {
        let mut rest = list;
        let width = if rest.be(4)? >> 24 == 1 { 8 } else { 4 };
        for left in (0..rest.be(4)?).rev() {
            let duration = u128::from(rest.be(width)?.min(NEVER as u64));
            let at = (rest.start() - list.start()) as usize;
            let start = rest.be(width)?;
            let rate = u32::try_from(rest.be(4)? as i32).map_err(|_| UnknownFormat)?;
            // A start of -1 makes it a pause.
            if start >> (8 * width - 1) == 1 {
                continue;
            }
            let ticks = duration * u128::from(self.ticks_a_second) * u128::from(rate);
            let ticks = ticks.div_ceil(u128::from(movie_ticks_a_second) * NORMAL_RATE);
            // A last edit of no length runs to the end, and one of no speed holds a frame.
            let is_open = duration == 0 && left == 0;
            let ticks = if is_open { NEVER } else { ticks.clamp(1, NEVER as u128) as i64 };
            let start = (start as i64).min(NEVER);
            self.edits.push(Edit { span: start..start + ticks, field: at..at + width });
            if self.edits.len() > STRETCHES_MAX {
                return Err(TooLarge);
            }
        }
        Ok(())
    }

    fn read_tables(&mut self, tables: Input) -> Result {
        let delays = child(tables, b"ctts")?.map(|it| rows(it.after(4)?)).transpose()?;
        let mut delays = delays.into_iter().flatten();
        let (mut delays_left, mut delay) = (0, 0);
        for [mut left, duration] in rows(needed(tables, &[b"stts"])?.after(4)?)? {
            while left > 0 {
                if delays_left == 0 {
                    [delays_left, delay] = delays.next().unwrap_or([u32::MAX, 0]);
                }
                let count = left.min(delays_left);
                self.add(count, duration, delay)?;
                left -= count;
                delays_left -= count;
            }
        }
        Ok(())
    }

    /// Adds the samples of a `traf` box. `duration` is what the movie's header gives them.
    pub fn read_fragment(&mut self, fragment: Input, mut duration: u64) -> Result {
        let mut header = needed(fragment, &[b"tfhd"])?;
        let flags = header.be(4)?;
        // The track's number, the base of its offsets, and its description.
        header.split(4 + 8 * (flags & 1) + 2 * (flags & 2))?;
        duration = optional(&mut header, flags & HAS_DURATION, 4)?.unwrap_or(duration);
        self.end = fragment_start(fragment)?.map_or(self.end, |it| it.min(NEVER as u64) as i64);
        each_box(fragment, |id, mut table| {
            if id != b"trun" {
                return Ok(());
            }
            let (flags, count) = (table.be(4)?, table.be(4)?);
            // Their offset, and the first one's flags.
            table.split(4 * (flags & 1) + (flags & 4))?;
            (0..count).try_for_each(|_| {
                let [own, _, _, delay] = fragment_sample(&mut table, flags)?;
                self.add(1, own.unwrap_or(duration) as u32, delay.unwrap_or(0) as u32)
            })
        })
    }

    /// Writers put negative delays into the version of a table that has none.
    fn add(&mut self, count: u32, duration: u32, delay: u32) -> Result {
        let (first, duration) = (self.sample_count, i64::from(duration));
        let start = self.end + i64::from(delay as i32);
        let ticks = duration.checked_mul(count.into()).filter(|it| *it <= NEVER - self.end);
        self.end += ticks.ok_or(Damaged)?;
        self.sample_count += u64::from(count);
        match self.stretches.last_mut() {
            Some(last) if (last.time_of(first), last.duration) == (start, duration) => {
                last.count += u64::from(count);
            }
            _ => self.stretches.push(Stretch { first, count: count.into(), start, duration }),
        }
        let len = self.stretches.len();
        let fits = len <= STRETCHES_MAX && len.saturating_mul(self.edits.len()) <= COMPARISONS_MAX;
        if fits { Ok(()) } else { Err(TooLarge) }
    }

    /// The samples that are on the screen at some time of `span`.
    pub fn shown_in(&self, span: &Range<i64>) -> impl Iterator<Item = Range<u64>> {
        self.stretches.iter().map(|it| it.shown_in(span)).filter(|it| !it.is_empty())
    }

    /// When a sample is shown.
    pub fn time_of(&self, sample: u64) -> Option<i64> {
        let at = self.stretches.partition_point(|it| it.first + it.count <= sample);
        self.stretches.get(at).map(|it| it.time_of(sample))
    }

    /// When the latest of these samples is shown.
    pub fn latest_of(&self, samples: &Range<u64>) -> Option<i64> {
        let parts = self.stretches.iter().map(|it| (it, it.among(samples)));
        parts.filter(|(_, part)| !part.is_empty()).map(|(it, part)| it.time_of(part.end - 1)).max()
    }

    /// How long these samples last together.
    pub fn ticks_of(&self, samples: &Range<u64>) -> i64 {
        self.stretches.iter().map(|it| len_of(&it.among(samples)) as i64 * it.duration).sum()
    }

    /// How long the samples last that no edit shows. `None` if that is only an encoder's silence.
    pub fn hidden_seconds(&self) -> Option<f64> {
        let mut spans = Vec::from_iter(self.edits.iter().map(|it| it.span.clone()));
        spans.sort_by_key(|it| it.start);
        let hidden_ticks = |stretch: &Stretch| {
            let (mut hidden, mut next) = (stretch.count, 0);
            for shown in spans.iter().map(|span| stretch.shown_in(span)) {
                hidden -= len_of(&(shown.start.max(next)..shown.end));
                next = next.max(shown.end);
            }
            hidden as f64 * stretch.duration as f64
        };
        let seconds =
            self.stretches.iter().map(hidden_ticks).sum::<f64>() / self.ticks_a_second as f64;
        (seconds > if self.is_sound { WARM_UP_SECONDS_MAX } else { 0.0 }).then_some(seconds)
    }
}

impl Stretch {
    fn time_of(&self, sample: u64) -> i64 {
        self.start + (sample - self.first) as i64 * self.duration
    }

    fn among(&self, samples: &Range<u64>) -> Range<u64> {
        samples.start.max(self.first)..samples.end.min(self.first + self.count)
    }

    fn shown_in(&self, span: &Range<i64>) -> Range<u64> {
        if self.duration == 0 {
            let is_shown = (span.start..=span.end).contains(&self.start);
            return if is_shown { self.first..self.first + self.count } else { 0..0 };
        }
        let since_start = |time: i64| (time - self.start).max(0) as u64;
        let from = since_start(span.start) / self.duration as u64;
        let to = since_start(span.end).div_ceil(self.duration as u64);
        self.first + from.min(self.count)..self.first + to.min(self.count)
    }
}

pub fn len_of(samples: &Range<u64>) -> u64 {
    samples.end.saturating_sub(samples.start)
}

fn ticks_a_second(header: Input) -> Result<u64> {
    Some(number_after_times(header)?).filter(|it| *it > 0).ok_or(Damaged)
}

/// The rows of a table that starts with their count.
pub fn rows<const COLUMNS: usize>(mut table: Input) -> Result<Vec<[u32; COLUMNS]>> {
    let count = table.be(4)?;
    if count > STRETCHES_MAX as u64 {
        return Err(TooLarge);
    }
    let bytes = table.slice(0, count * 4 * COLUMNS as u64)?.copied()?;
    let (rows, _) = bytes.as_chunks::<4>().0.as_chunks::<COLUMNS>();
    Ok(rows.iter().map(|row| row.map(u32::from_be_bytes)).collect())
}

/// When the first sample of a `traf` box is decoded, if it says.
pub fn fragment_start(fragment: Input) -> Result<Option<u64>> {
    let Some(mut time) = child(fragment, b"tfdt")? else { return Ok(None) };
    let width = if time.be(4)? >> 24 == 1 { 8 } else { 4 };
    time.be(width).map(Some)
}

/// The flag of a fragment's header for its samples' duration.
pub const HAS_DURATION: u64 = 0x8;

/// A sample's duration, size, flags and delay, as far as its `trun` box has them.
pub fn fragment_sample(table: &mut Input, flags: u64) -> Result<[Option<u64>; 4]> {
    let mut field = |flag| optional(table, flags & flag, 4);
    Ok([field(0x100)?, field(0x200)?, field(0x400)?, field(0x800)?])
}

/// A field that is there only if its `flag` is set. It counts as work either way.
pub fn optional(fields: &mut Input, flag: u64, width: usize) -> Result<Option<u64>> {
    let value = fields.be(if flag == 0 { 0 } else { width })?;
    Ok((flag != 0).then_some(value))
}
