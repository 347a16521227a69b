//! A recording whose times are a clock's begins with a pause of hours or years, which says when it was made.

use super::{boxes, needed};
use crate::{
    clean::{Refusal::Damaged, Result},
    formats::mp4::{
        hidden::{CLOCK_SECONDS_MIN, first_pause},
        number_after_times, times_end,
    },
    input::Input,
};

/// The contents of a `moov` box, without such a pause as far as all its tracks share it.
pub fn from_zero(movie: Input) -> Result<Vec<u8>> {
    let mut new = movie.copied()?;
    let (mut shared, mut durations) = (u64::MAX, Vec::new());
    for track in boxes(movie)?.into_iter().filter(|it| &it.id == b"trak") {
        let Some(pause) = first_pause(track.body)? else { return Ok(new) };
        shared = shared.min(number(pause)?);
        durations.extend([pause, duration(needed(track.body, &[b"tkhd"])?, 8)?]);
    }
    if durations.is_empty() {
        return Ok(new);
    }
    let header = needed(movie, &[b"mvhd"])?;
    if shared < CLOCK_SECONDS_MIN * number_after_times(header)? {
        return Ok(new);
    }
    durations.push(duration(header, 4)?);
    for field in durations {
        // Not every writer counts the pause in its durations.
        let Some(shorter) = number(field)?.checked_sub(shared) else { continue };
        let (at, width) = ((field.start() - movie.start()) as usize, field.len() as usize);
        let bytes = new.get_mut(at..at + width).ok_or(Damaged)?;
        bytes.copy_from_slice(&shorter.to_be_bytes()[8 - width..]);
    }
    Ok(new)
}

/// A header's duration, which comes so many bytes after its times.
fn duration(header: Input, offset: u64) -> Result<Input> {
    let width = if header.clone().be(1)? == 1 { 8 } else { 4 };
    Ok(header.slice(times_end(header)? + offset, width)?)
}

fn number(mut field: Input) -> Result<u64> {
    Ok(field.be(field.len() as usize)?)
}
