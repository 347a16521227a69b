//! The frames on a link. They run on from one batch to the next, and zero bytes fill the gaps.

use super::LinkError;

/// Kind (1), circuit (2) and length (3), little-endian.
pub const HEADER_BYTES: usize = 6;
/// The circuit number of frames that are about the link itself.
pub const NO_CIRCUIT: CircuitId = 0;
/// The longest body of a `Bulk` frame.
pub const BULK_PART_BYTES_MAX: usize = 48 * 1024;

/// The body of a `Mode` frame that makes a link warm.
pub const MODE_WARM: &[u8] = &[0];
/// The body that makes it active.
pub const MODE_ACTIVE: &[u8] = &[1];
/// The body that makes it active in place of a link that failed, which may use the guard's reserve.
pub const MODE_FAILOVER: &[u8] = &[2];
/// The body of a guard's `Mode` that lets the link run one more circuit while it opens.
pub const OPENS_WITH_RELIEF: &[u8] = &[1];
/// Set in the first byte of a guard's `Roster` or `Broadcast` frame if that ends an update or item.
pub const PIECE_IS_LAST: u8 = 1;
/// Set there if the update is part of the recap, and not news.
pub const PIECE_OF_RECAP: u8 = 2;

const BUFFER_BYTES_MIN: usize = 1024;
const READ_BYTES_MAX: usize = 64 * 1024;

/// A circuit's number on one link. The side that dialled chooses it.
pub type CircuitId = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One cell of a running circuit.
    Cell = 1,
    /// Up: begins a circuit. A key share, after the middle's id on a client link.
    Create,
    /// A note between a client and its middle, on a leg that does not run yet.
    Note,
    /// Down: the answer to `Create`.
    Created,
    /// Up: a spare circuit starts to carry cells.
    Run,
    /// Ends a circuit, or with [`NO_CIRCUIT`] refuses the link. One byte: 1 if for lack of room.
    Close,
    /// Down: a link further along this circuit went silent (1) or came back (0).
    Stalled,
    /// Client to guard: this link is now warm or active. Guard to client: its opening beat begins.
    Mode,
    /// Client to guard: asks for updates. Guard to client: a piece of one.
    Roster,
    /// Part of a second stream of frames, which only uses room that cells leave.
    Bulk,
    /// Client to guard, on a warm link: send the next batch at once.
    Ping,
    /// Middle to courier: leave out so many cells. One byte.
    Skip,
    /// Guard to client: a piece of an [item](crate::broadcast::Item), after a byte of flags.
    Broadcast = 20,
}

pub struct Frame<'a> {
    pub kind: Kind,
    pub circuit: CircuitId,
    /// Mutable, so that layers go on and come off in place.
    pub body: &'a mut [u8],
}

/// Finds frames in a stream of bytes.
pub struct Deframer {
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    body_bytes_max: usize,
}

impl Kind {
    fn from_byte(byte: u8) -> Option<Self> {
        use Kind::*;
        let kinds =
            [Cell, Create, Note, Created, Run, Close, Stalled, Mode, Roster, Bulk, Ping, Skip];
        kinds.into_iter().chain([Broadcast]).find(|kind| *kind as u8 == byte)
    }
}

impl Frame<'_> {
    /// The body of a `Close` or `Stalled`.
    pub fn flag(&self) -> bool {
        self.body == [1]
    }
}

pub fn header(kind: Kind, circuit: CircuitId, body_bytes: usize) -> [u8; HEADER_BYTES] {
    assert!(body_bytes < 1 << 24, "a frame's length has three bytes");
    let (circuit, length) = (circuit.to_le_bytes(), body_bytes.to_le_bytes());
    [kind as u8, circuit[0], circuit[1], length[0], length[1], length[2]]
}

impl Deframer {
    pub fn new(body_bytes_max: usize) -> Self {
        Self { buffer: Vec::new(), start: 0, end: 0, body_bytes_max }
    }

    /// Room for the next read. It grows with the traffic, so that a quiet link stays small.
    pub fn room(&mut self) -> &mut [u8] {
        let filled_last_time = self.end == self.buffer.len();
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if filled_last_time && self.buffer.len() - self.end < READ_BYTES_MAX {
            self.buffer.resize((self.buffer.len() * 2).max(BUFFER_BYTES_MIN), 0);
        }
        &mut self.buffer[self.end..]
    }

    /// Records that `count` bytes were read into [`Self::room`].
    pub fn filled(&mut self, count: usize) {
        self.end += count;
    }

    /// Adds bytes that were read elsewhere.
    pub fn extend(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = self.room();
            let (now, later) = bytes.split_at(room.len().min(bytes.len()));
            room[..now.len()].copy_from_slice(now);
            self.filled(now.len());
            bytes = later;
        }
    }

    /// The next whole frame, if there is one. Those of unknown kinds are skipped, so that a later
    /// version can add some.
    pub fn next_frame(&mut self) -> Result<Option<Frame<'_>>, LinkError> {
        loop {
            let unread = &self.buffer[self.start..self.end];
            self.start += unread.iter().position(|byte| *byte != 0).unwrap_or(unread.len());
            let Some(&[kind, c0, c1, l0, l1, l2]) = self.buffer[self.start..self.end].first_chunk()
            else {
                return Ok(None);
            };
            let length = u32::from_le_bytes([l0, l1, l2, 0]) as usize;
            if length > self.body_bytes_max {
                return Err(LinkError::Violation);
            }
            let body = self.start + HEADER_BYTES..self.start + HEADER_BYTES + length;
            if body.end > self.end {
                return Ok(None);
            }
            self.start = body.end;
            if let Some(kind) = Kind::from_byte(kind) {
                let circuit = u16::from_le_bytes([c0, c1]);
                return Ok(Some(Frame { kind, circuit, body: &mut self.buffer[body] }));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_of_an_unknown_kind_is_skipped_whole() {
        let mut deframer = Deframer::new(100);
        let inner = header(Kind::Close, 1, 0);
        deframer.extend(&[200, 1, 0, 6, 0, 0]);
        assert!(deframer.next_frame().unwrap().is_none());
        deframer.extend(&[inner, header(Kind::Ping, 7, 0)].concat());
        let frame = deframer.next_frame().unwrap().unwrap();
        assert_eq!((frame.kind, frame.circuit), (Kind::Ping, 7));
    }
}
