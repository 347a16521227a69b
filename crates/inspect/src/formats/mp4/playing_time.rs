//! How long a video plays.

use super::{each_box, handler_of, needed};
use crate::input::{Input, Result};

/// The seconds that a `moov` box gives, if it has a track of video. One that is recorded in
/// fragments may not say.
pub fn of_video(movie: Input) -> Result<Option<f64>> {
    let mut has_video = false;
    each_box(movie, |id, body| {
        has_video |= id == b"trak" && &handler_of(body)? == b"vide";
        Ok(())
    })?;
    let mut header = needed(movie, &[b"mvhd"])?;
    let width = number_width(&mut header)?;
    // When it was made and changed.
    header.split(2 * width as u64)?;
    let ticks_a_second = header.be(4)?;
    let ticks = match needed(movie, &[b"mvex"]) {
        Ok(fragments) => {
            let mut whole = needed(fragments, &[b"mehd"])?;
            let width = number_width(&mut whole)?;
            whole.be(width)?
        }
        Err(_) => header.be(width)?,
    };
    let is_known = has_video && ticks > 0 && ticks_a_second > 0;
    Ok(is_known.then(|| ticks as f64 / ticks_a_second as f64))
}

/// Reads a box's version, which says how many bytes a time takes.
fn number_width(body: &mut Input) -> Result<usize> {
    Ok(if body.be(4)? >> 24 == 1 { 8 } else { 4 })
}
