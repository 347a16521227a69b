//! Picture and sound that a movie holds, and that players leave out. Also a clock in its times.

use std::collections::BTreeMap;

use super::{
    child, each_box, handler_of, needed, number_after_times,
    timeline::{Timeline, fragment_start},
    times_end,
};
use crate::{
    Kind::{HiddenMedia, Time},
    input::{Input, Result},
    scan::Scan,
};

/// The names for a further picture that is the first one's transparency.
pub const ALPHA: [&[u8]; 2] =
    [b"urn:mpeg:hevc:2015:auxid:1\0", b"urn:mpeg:mpegB:cicp:systems:auxiliary:alpha\0"];

/// A movie in which nothing starts before this has its times from a clock, as from the time of day.
pub const CLOCK_SECONDS_MIN: u64 = 60;
/// So has one track that starts this late. An edit may well begin one after some minutes.
const TRACK_CLOCK_SECONDS_MIN: u64 = 24 * 60 * 60;

/// Whether a track of picture or sound is meant to be played.
pub fn is_switched_on(track: Input) -> Result<bool> {
    if &handler_of(track)? != b"auxv" {
        return Ok(needed(track, &[b"tkhd"])?.be(4)? & 1 == 1);
    }
    // Players use transparency whatever its switch says, and never a depth map.
    let descriptions = needed(track, &[b"mdia", b"minf", b"stbl", b"stsd"])?;
    let has = |name: &[u8]| descriptions.find(name).map(|it| it.is_some());
    if has(b"auxi")? {
        return Ok(has(ALPHA[0])? || has(ALPHA[1])?);
    }
    // An AVIF's writer may leave the name out, and its readers then take it for transparency.
    Ok(has(b"av01")? && needed(track, &[b"tref", b"auxl"]).is_ok())
}

/// The field that gives the length of the pause with which a track's edit list begins.
pub fn first_pause(track: Input) -> Result<Option<Input>> {
    let Ok(mut list) = needed(track, &[b"edts", b"elst"]) else { return Ok(None) };
    let width = if list.be(4)? >> 24 == 1 { 8 } else { 4 };
    if list.be(4)? == 0 {
        return Ok(None);
    }
    let length = list.split(width)?;
    Ok(list.starts_with(&[0xff]).then_some(length))
}

/// Follows one movie, from its header through its fragments.
#[derive(Default)]
pub struct Search {
    /// The tracks that have edit lists, by their numbers.
    edited: BTreeMap<u64, Timeline>,
    /// How long a fragment's samples last, unless it says.
    durations: BTreeMap<u64, u64>,
    /// For each track whose first fragment is yet to come: the ticks of a second, and whether that
    /// has its first sample.
    unbegun: BTreeMap<u64, (u64, bool)>,
    /// The second at which each track starts.
    starts: BTreeMap<u64, u64>,
    /// The kinds of track of which one is played.
    played: Vec<&'static str>,
}

impl Search {
    /// Takes one of the file's outermost boxes.
    pub fn take(&mut self, id: &[u8; 4], parent: Input, scan: &mut Scan) -> Result {
        match id {
            b"moov" => each_box(parent, |id, body| match id {
                b"trak" => self.track(parent, body, scan),
                b"mvex" => each_box(body, |id, body| self.defaults(id, body)),
                _ => Ok(()),
            }),
            b"moof" if !self.edited.is_empty() || !self.unbegun.is_empty() => each_box(
                parent,
                |id, body| if id == b"traf" { self.fragment(body, scan) } else { Ok(()) },
            ),
            _ => Ok(()),
        }
    }

    /// Reports a clock, and what the edit lists leave out.
    pub fn finish(self, scan: &mut Scan) {
        let first = self.starts.values().min().filter(|it| **it >= CLOCK_SECONDS_MIN);
        first.inspect(|second| report_clock(**second, scan));
        for timeline in self.edited.values() {
            if let Some(seconds) = timeline.hidden_seconds() {
                let kind = if timeline.is_sound { "sound" } else { "picture" };
                scan.add(HiddenMedia, &format!("{seconds:.2} s of {kind} that was trimmed off"));
            }
        }
    }

    fn track(&mut self, movie: Input, track: Input, scan: &mut Scan) -> Result {
        let (Ok(handler), Some(header)) = (handler_of(track), child(track, b"tkhd")?) else {
            return Ok(());
        };
        let kind = match &handler {
            b"soun" => "sound",
            b"vide" | b"pict" | b"auxv" => "picture",
            _ => return Ok(()),
        };
        let number = number_after_times(header)?;
        let mut report = |why| scan.add(HiddenMedia, &format!("track {number}, of {kind}, {why}"));
        if !is_switched_on(track)? {
            report("is switched off");
            return Ok(());
        }
        if kind == "sound" && is_silenced(header) {
            report("is turned down to nothing");
        } else if !self.played.contains(&kind) {
            self.played.push(kind);
        } else if &handler != b"auxv" {
            report("is a further one, which most players leave out");
        }
        self.starts.insert(number, 0);
        if let Some(mut pause) = first_pause(track)? {
            let ticks_a_second = number_after_times(needed(movie, &[b"mvhd"])?)?;
            self.delay(number, pause.be(pause.len() as usize)?, ticks_a_second, scan);
        }
        if let Ok(header) = needed(track, &[b"mdia", b"mdhd"]) {
            let times = needed(track, &[b"mdia", b"minf", b"stbl", b"stts"]);
            let has_samples = times.and_then(|it| it.after(4)?.be(4)).is_ok_and(|rows| rows > 0);
            self.unbegun.insert(number, (number_after_times(header)?, !has_samples));
        }
        self.edited.extend(Timeline::of(movie, track)?.map(|it| (number, it)));
        Ok(())
    }

    /// Notes that a track starts so much later.
    fn delay(&mut self, track: u64, ticks: u64, ticks_a_second: u64, scan: &mut Scan) {
        let start = self.starts.entry(track).or_default();
        *start = start.saturating_add(ticks.checked_div(ticks_a_second).unwrap_or(0));
        if *start >= TRACK_CLOCK_SECONDS_MIN {
            report_clock(*start, scan);
        }
    }

    fn defaults(&mut self, id: &[u8; 4], body: Input) -> Result {
        if id == b"trex" {
            self.durations.insert(body.after(4)?.be(4)?, body.after(12)?.be(4)?);
        }
        Ok(())
    }

    fn fragment(&mut self, fragment: Input, scan: &mut Scan) -> Result {
        let number = needed(fragment, &[b"tfhd"])?.after(4)?.be(4)?;
        if let Some((ticks_a_second, is_first)) = self.unbegun.remove(&number) {
            let ticks = fragment_start(fragment)?.unwrap_or(0);
            if is_first || ticks / TRACK_CLOCK_SECONDS_MIN >= ticks_a_second {
                self.delay(number, ticks, ticks_a_second, scan);
            }
        }
        let Some(timeline) = self.edited.get_mut(&number) else { return Ok(()) };
        timeline.read_fragment(fragment, self.durations.get(&number).copied().unwrap_or(0))
    }
}

fn report_clock(second: u64, scan: &mut Scan) {
    scan.add(Time, &format!("its frames are timed by a clock, from second {second}"));
}

/// Whether a `tkhd` box sets the volume to nothing. Some players heed that, and ffmpeg does not.
pub fn is_silenced(header: Input) -> bool {
    let volume =
        || header.after(times_end(header)? + if header.starts_with(&[1]) { 28 } else { 24 })?.be(2);
    volume() == Ok(0)
}
