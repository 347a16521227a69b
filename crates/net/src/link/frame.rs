//! The frames on a link. They run on from one batch to the next, and zero bytes fill the gaps.

use std::{
    collections::HashMap,
    hash::{BuildHasherDefault, DefaultHasher},
    ops::Range,
};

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

/// A circuit's number on one link. The side that dialled chooses it.
pub type CircuitId = u16;
/// A lookup in a tree would miss the cache several times. The hash is fixed, so that a simulation
/// repeats. There are too few numbers for many of them to collide.
pub type CircuitMap<T> = HashMap<CircuitId, T, BuildHasherDefault<DefaultHasher>>;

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
    /// Up: a spare circuit starts to carry cells. That of a visit's leg names its step.
    Run,
    /// Ends a circuit, or with [`NO_CIRCUIT`] refuses the link. One byte: 1 if for lack of room.
    Close,
    /// Down: a link further along this circuit went silent (1) or came back (0).
    Stalled,
    /// Client to guard: this link is now warm or active. Guard to client: its opening beat begins.
    /// Between relays: 1 if the sender declines padding for spare circuits, or 0 if it takes it again.
    Mode,
    /// Client to guard: asks for updates. Guard to client: a piece of one.
    Roster,
    /// Part of a second stream of frames, which only uses room that cells leave.
    Bulk,
    /// Client to guard, on a warm link: send the next batch at once.
    Ping,
    /// Middle to courier: leave out so many cells. One byte.
    Skip,
    /// Up, just before a `Run` on a fast lane. One byte: 1 if its client has lost all of its legs
    /// and finds no room, or 0 for a second leg, which may be ended to make room for such a one.
    Rank,
    /// Up: goes on with a spare leg that another link had. A
    /// [request](shelf_circuit::tether), after the usher's id on a client link. Down: the answer.
    Resume,
    /// Guard to client, as a steady link becomes active: [the time](crate::hold::clock_frame).
    Clock = 18,
    /// On a visit's link, with a lane's byte. Guard to client: step down to it on the coming mark.
    /// Client to guard: the link is on it from now on.
    Step = 19,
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
    body_bytes_max: usize,
}

/// Takes the frames that a [`Deframer`] is fed.
pub trait Sink {
    /// Frames for these circuits come next.
    fn expect(&mut self, circuits: impl Iterator<Item = CircuitId>);

    fn take(&mut self, frame: Frame<'_>) -> Result<(), LinkError>;
}

/// What a frame's header says, and where its body lies. That may not have come yet.
struct Header {
    kind: Option<Kind>,
    circuit: CircuitId,
    body: Range<usize>,
}

impl Kind {
    fn from_byte(byte: u8) -> Option<Self> {
        use Kind::*;
        let kinds =
            [Cell, Create, Note, Created, Run, Close, Stalled, Mode, Roster, Bulk, Ping, Skip];
        kinds
            .into_iter()
            .chain([Rank, Resume, Clock, Step, Broadcast])
            .find(|kind| *kind as u8 == byte)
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

impl Header {
    /// The first one after `from`, and after any padding there.
    fn find(bytes: &[u8], from: usize) -> Option<Self> {
        let start = from + padding_bytes(bytes.get(from..)?);
        let &[kind, c0, c1, l0, l1, l2] = bytes[start..].first_chunk()?;
        let length = u32::from_le_bytes([l0, l1, l2, 0]) as usize;
        let body = start + HEADER_BYTES..start + HEADER_BYTES + length;
        Some(Self { kind: Kind::from_byte(kind), circuit: u16::from_le_bytes([c0, c1]), body })
    }
}

fn padding_bytes(bytes: &[u8]) -> usize {
    let whole = 16 * bytes.as_chunks().0.iter().take_while(|it| **it == [0; 16]).count();
    whole + bytes[whole..].iter().take_while(|byte| **byte == 0).count()
}

impl Deframer {
    pub fn new(body_bytes_max: usize) -> Self {
        Self { buffer: Vec::new(), start: 0, body_bytes_max }
    }

    /// Adds bytes for [`Self::next_frame`].
    pub fn extend(&mut self, bytes: &[u8]) {
        self.buffer.drain(..std::mem::take(&mut self.start));
        self.buffer.extend_from_slice(bytes);
    }

    /// The next whole frame, if there is one. Those of unknown kinds are skipped, so that a later
    /// version can add some.
    pub fn next_frame(&mut self) -> Result<Option<Frame<'_>>, LinkError> {
        while let Some(Header { kind, circuit, body }) = self.whole(&self.buffer, self.start)? {
            self.start = body.end;
            if let Some(kind) = kind {
                return Ok(Some(Frame { kind, circuit, body: &mut self.buffer[body] }));
            }
        }
        self.start += padding_bytes(&self.buffer[self.start..]);
        if self.start == self.buffer.len() {
            self.buffer.clear();
            self.start = 0;
        }
        Ok(None)
    }

    /// Hands over each frame that `bytes` completes. Only one that is cut in two gets copied.
    pub fn feed(&mut self, mut bytes: &mut [u8], sink: &mut impl Sink) -> Result<(), LinkError> {
        while !self.buffer.is_empty() && !bytes.is_empty() {
            let header = Header::find(&self.buffer, self.start);
            let lacks =
                header.map_or(self.start + HEADER_BYTES, |it| it.body.end) - self.buffer.len();
            let (now, later) = bytes.split_at_mut(lacks.min(bytes.len()));
            self.extend(now);
            while let Some(frame) = self.next_frame()? {
                sink.take(frame)?;
            }
            bytes = later;
        }
        let headers =
            std::iter::successors(Header::find(bytes, 0), |it| Header::find(bytes, it.body.end));
        sink.expect(headers.map(|it| it.circuit));
        let mut start = 0;
        while let Some(Header { kind, circuit, body }) = self.whole(bytes, start)? {
            start = body.end;
            if let Some(kind) = kind {
                sink.take(Frame { kind, circuit, body: &mut bytes[body] })?;
            }
        }
        self.extend(&bytes[start + padding_bytes(&bytes[start..])..]);
        Ok(())
    }

    fn whole(&self, bytes: &[u8], from: usize) -> Result<Option<Header>, LinkError> {
        match Header::find(bytes, from) {
            Some(header) if header.body.len() > self.body_bytes_max => Err(LinkError::Violation),
            header => Ok(header.filter(|it| it.body.end <= bytes.len())),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    impl Sink for Vec<(CircuitId, Vec<u8>)> {
        fn expect(&mut self, circuits: impl Iterator<Item = CircuitId>) {
            circuits.for_each(|circuit| assert!((1..200).contains(&circuit)));
        }

        fn take(&mut self, frame: Frame<'_>) -> Result<(), LinkError> {
            self.push((frame.circuit, frame.body.to_vec()));
            Ok(())
        }
    }

    #[test]
    fn frames_are_found_wherever_reads_cut_them_and_nothing_is_kept_after() {
        let mut rng = StdRng::seed_from_u64(1);
        for read_bytes_max in [1, 7, 100, 5000] {
            let (mut stream, mut sent, mut received) = (Vec::new(), Vec::new(), Vec::new());
            for circuit in 1..200 {
                let body = Vec::from_iter((0..circuit % 50).map(|_| rng.random_range(0..3)));
                let mut header = header(Kind::Cell, circuit, body.len());
                match rng.random_bool(0.9) {
                    true => sent.push((circuit, body.clone())),
                    false => header[0] = 200,
                }
                let padding = vec![0; rng.random_range(0..80usize).saturating_sub(40)];
                stream.extend([&header[..], &body, &padding].concat());
            }
            let (mut deframer, mut rest) = (Deframer::new(49), &mut stream[..]);
            while !rest.is_empty() {
                let count = rng.random_range(1..=read_bytes_max).min(rest.len());
                deframer.feed(rest.split_off_mut(..count).unwrap(), &mut received).unwrap();
            }
            assert_eq!((&received, deframer.buffer.len()), (&sent, 0));
            let mut overlong = header(Kind::Cell, 1, 50);
            let mut reads = overlong.chunks_mut(read_bytes_max);
            assert!(reads.any(|bytes| deframer.feed(bytes, &mut received).is_err()));
        }
    }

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
