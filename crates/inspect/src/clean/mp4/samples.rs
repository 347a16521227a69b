//! Where a track's samples are, by its tables or by its fragments.

use super::{Run, boxes, child, if_listed, movie::Tracks, needed, rebuilt, sample_entry::Entry};
use crate::{
    clean::{
        Refusal::{Damaged, Layout, TooLarge},
        Result,
        frames::Coding,
    },
    formats::mp4::{
        is_among,
        timeline::{HAS_DURATION, fragment_sample, optional},
    },
    input::Input,
};

/// Samples that follow each other are joined into runs of up to this length.
const RUN_BYTES: u64 = 256 << 10;
const RUNS_MAX: usize = 8 << 20;

/// The flags of a fragment's header and of its runs, for the fields that they have.
const HAS_BASE: u64 = 0x1;
const HAS_ENTRY: u64 = 0x2;
const HAS_SIZE: u64 = 0x10;
const STARTS_AT_FRAGMENT: u64 = 0x2_0000;
const HAS_OFFSET: u64 = 0x1;
const HAS_FIRST_FLAGS: u64 = 0x4;

/// Samples of one size that follow each other in one chunk.
pub struct Group {
    pub chunk: u64,
    /// The number of their description.
    pub entry: u64,
    pub start: u64,
    pub count: u64,
    pub sample_bytes: u64,
}

/// Adds the runs that the tables of an `stbl` box give.
pub fn of_tables(tables: Input, entries: &[Entry], runs: &mut Vec<Run>) -> Result {
    each_group(tables, entries, |mut group| {
        let coding = entry(entries, group.entry)?.coding;
        add(&mut group.start, group.count * group.sample_bytes, coding, runs)
    })
}

/// Goes through the samples that the tables of an `stbl` box give, in their order.
pub fn each_group(
    tables: Input,
    entries: &[Entry],
    mut visit: impl FnMut(Group) -> Result,
) -> Result {
    let (mut offsets, offset_width) = match child(tables, b"co64")? {
        Some(wide) => (wide.after(4)?, 8),
        None => (needed(tables, &[b"stco"])?.after(4)?, 4),
    };
    let mut sizes = child(tables, b"stsz")?.ok_or(Layout)?.after(4)?;
    let same_size = sizes.be(4)?;
    let mut samples_left = sizes.be(4)?;
    // Each row says from which chunk on it holds, how many samples each has, and their entry.
    let mut rows = needed(tables, &[b"stsc"])?.after(4)?;
    let rows_len = 12 * rows.be(4)?;
    let mut rows = rows.slice(0, rows_len)?;
    let mut row = None;
    for chunk in 1..=offsets.be(4)? {
        while !rows.is_empty() && rows.clone().be(4)? <= chunk {
            let mut fields = rows.split(12)?.after(4)?;
            row = Some((fields.be(4)?, fields.be(4)?));
        }
        let (count, number) = row.ok_or(Damaged)?;
        let entry = entry(entries, number)?;
        let count = count.min(samples_left);
        samples_left -= count;
        let mut at = offsets.be(offset_width)?;
        let mut take = |count: u64, sample_bytes: u64| {
            let start = at;
            at = count
                .checked_mul(sample_bytes)
                .and_then(|it| it.checked_add(start))
                .ok_or(Damaged)?;
            visit(Group { chunk, entry: number, start, count, sample_bytes })
        };
        if entry.coding == Coding::Plain && same_size != 0 {
            let size = if same_size == 1 { entry.tick_bytes.ok_or(Layout)? } else { same_size };
            take(count, size)?;
            continue;
        }
        for _ in 0..count {
            // Reading no bytes still counts as work, which bounds a table that claims billions.
            let size = same_size + sizes.be(if same_size == 0 { 4 } else { 0 })?;
            take(1, size)?;
        }
    }
    if samples_left == 0 { Ok(()) } else { Err(Damaged) }
}

/// Entries are numbered from 1.
pub fn entry(entries: &[Entry], number: u64) -> Result<Entry> {
    entries.get((number as usize).wrapping_sub(1)).copied().ok_or(Damaged)
}

/// Adds the sample at `at`, and moves past it.
fn add(at: &mut u64, len: u64, coding: Coding, runs: &mut Vec<Run>) -> Result {
    let start = *at;
    *at = start.checked_add(len).ok_or(Damaged)?;
    match runs.last_mut() {
        _ if len == 0 => {}
        Some(run)
            if (run.start + run.len, run.coding) == (start, coding) && run.len < RUN_BYTES =>
        {
            run.len += len;
        }
        _ => runs.push(Run { start, len, coding }),
    }
    if runs.len() > RUNS_MAX { Err(TooLarge) } else { Ok(()) }
}

/// A box on a group of samples, if the group says where decoding can start.
pub fn group(body: Input) -> Result<Option<Vec<u8>>> {
    let kind = body.after(4)?.array()?;
    Ok(is_among(b"roll prol rap  sync tscl tsas stsa", &kind).then(|| body.copied()).transpose()?)
}

/// The new contents of the `moof` box at `start`. Its runs are added.
pub fn fragment(old: Input, start: u64, tracks: &Tracks, runs: &mut Vec<Run>) -> Result<Vec<u8>> {
    // Where a track's data starts if its header does not say: after that of the track before.
    let mut previous_end = Some(start);
    rebuilt(old, |id, body| {
        if id != b"traf" {
            return if_listed(b"mfhd", id, body);
        }
        let mut header = needed(body, &[b"tfhd"])?;
        let flags = header.be(4)?;
        let track = header.be(4)?;
        let Some(entries) = tracks.entries.get(&track) else {
            previous_end = None;
            return Ok(None);
        };
        let defaults = tracks.defaults.get(&track).copied().ok_or(Damaged)?;
        let base = match optional(&mut header, flags & HAS_BASE, 8)? {
            Some(base) => base,
            None if flags & STARTS_AT_FRAGMENT != 0 => start,
            None => previous_end.ok_or(Layout)?,
        };
        let number = optional(&mut header, flags & HAS_ENTRY, 4)?.unwrap_or(defaults.entry);
        let coding = entry(entries, number)?.coding;
        optional(&mut header, flags & HAS_DURATION, 4)?;
        let usual = optional(&mut header, flags & HAS_SIZE, 4)?.unwrap_or(defaults.sample_bytes);

        let mut at = base;
        for mut table in boxes(body)?.iter().filter(|it| &it.id == b"trun").map(|it| it.body) {
            let flags = table.be(4)?;
            let count = table.be(4)?;
            if let Some(offset) = optional(&mut table, flags & HAS_OFFSET, 4)? {
                at = base.checked_add_signed((offset as i32).into()).ok_or(Damaged)?;
            }
            optional(&mut table, flags & HAS_FIRST_FLAGS, 4)?;
            for _ in 0..count {
                let [_, size, ..] = fragment_sample(&mut table, flags)?;
                add(&mut at, size.unwrap_or(usual), coding, runs)?;
            }
        }
        previous_end = Some(at);
        let new = rebuilt(body, |id, body| match id {
            b"sgpd" | b"sbgp" => group(body),
            _ => if_listed(b"tfhd tfdt trun sdtp", id, body),
        });
        new.map(Some)
    })
}
