//! Unpacks a member that is too large for memory, a stretch at a time.

use std::ops::Range;

use miniz_oxide::{
    DataFormat, MZFlush,
    inflate::stream::{InflateState, inflate},
};

use crate::{Member, ZipError, member::Tally};

/// A place in a member. A clone can unpack from there again. What it has given is right only once
/// it has come to the member's size.
#[derive(Clone)]
pub struct Unpacker {
    member: Member,
    inflating: Option<Box<InflateState>>,
    packed: Range<u64>,
    tally: Tally,
}

impl Unpacker {
    /// At the start. `header` has the bytes of [`Member::header_range`].
    pub fn new(member: &Member, header: &[u8]) -> Result<Self, ZipError> {
        member.ensure_opens()?;
        let inflating = member.is_deflated().then(|| InflateState::new_boxed(DataFormat::Raw));
        let packed = member.packed_range(header)?;
        Ok(Self { member: member.clone(), inflating, packed, tally: member.tally() })
    }

    /// The bytes of the zip that it has yet to take.
    pub fn packed(&self) -> Range<u64> {
        self.packed.clone()
    }

    /// Gives 1 to `most` more bytes, from some of the first that are still [`packed`](Self::packed).
    /// What follows those in the zip may be given too, and is left alone.
    pub fn unpack(&mut self, packed: &[u8], most: usize) -> Result<Vec<u8>, ZipError> {
        let left = usize::try_from(self.packed.end.saturating_sub(self.packed.start));
        let packed = left.ok().and_then(|left| packed.get(..left)).unwrap_or(packed);
        let (taken, bytes) = match &mut self.inflating {
            None => (packed.len().min(most), packed.get(..most).unwrap_or(packed).to_vec()),
            Some(state) => {
                let mut bytes = vec![0; most];
                let step = inflate(state, packed, &mut bytes, MZFlush::None);
                bytes.truncate(step.bytes_written);
                bytes.shrink_to_fit();
                (step.bytes_consumed, bytes)
            }
        };
        self.packed.start = self.packed.start.saturating_add(taken as u64);
        let is_sound = !bytes.is_empty() && self.tally.add(&bytes);
        if is_sound { Ok(bytes) } else { Err(self.member.mismatch()) }
    }
}
