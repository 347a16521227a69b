//! What lets a leg go on through another guard: a ticket for its middle, and the cells to repeat.

use std::collections::VecDeque;

use crate::{Broken, Time, onion::Layer};

pub const PROOF_BYTES: usize = blake3::OUT_LEN;
pub const TICKET_BYTES: usize = size_of::<LegName>() + 9 + PROOF_BYTES;

/// How a middle finds a leg.
pub type LegName = [u8; 16];
/// A middle's answer to a ticket that only asks. It compares in constant time.
pub type Proof = blake3::Hash;

/// Only a leg's client can make one, and its middle takes each once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ticket {
    /// It rises with each.
    pub number: u32,
    /// Whether the leg is to move. Otherwise the client only asks if it is still there.
    pub moves: bool,
    /// How many cells the client has received, and how many of its own it knows to have arrived.
    pub received: u16,
    pub acked: u16,
}

/// The leg that a ticket claims to be for.
pub fn name_in(ticket: &[u8]) -> Option<&LegName> {
    ticket.first_chunk()
}

pub(crate) fn name_of(layer: &Layer) -> LegName {
    *prove(layer, b"name", &[]).as_bytes().first_chunk().expect("a hash is longer")
}

pub(crate) fn answer_to(layer: &Layer, ticket: &[u8]) -> Proof {
    prove(layer, b"here", ticket)
}

fn prove(layer: &Layer, purpose: &[u8; 4], bytes: &[u8]) -> Proof {
    blake3::Hasher::new_keyed(&layer.resume_key).update(purpose).update(bytes).finalize()
}

impl Ticket {
    pub fn seal(self, layer: &Layer) -> Vec<u8> {
        let mut bytes = name_of(layer).to_vec();
        bytes.extend(self.number.to_le_bytes());
        bytes.push(self.moves.into());
        bytes.extend([self.received, self.acked].map(u16::to_le_bytes).as_flattened());
        bytes.extend(prove(layer, b"asks", &bytes).as_bytes());
        bytes
    }

    pub fn open(layer: &Layer, bytes: &[u8]) -> Result<Self, Broken> {
        let (body, proof) = bytes.split_last_chunk::<PROOF_BYTES>().ok_or(Broken)?;
        let is_true = bytes.len() == TICKET_BYTES && prove(layer, b"asks", body) == *proof;
        let fields = body.last_chunk().filter(|_| is_true);
        let &[n0, n1, n2, n3, moves, r0, r1, a0, a1] = fields.ok_or(Broken)?;
        let [received, acked] = [[r0, r1], [a0, a1]].map(u16::from_le_bytes);
        Ok(Self {
            number: u32::from_le_bytes([n0, n1, n2, n3]),
            moves: moves == 1,
            received,
            acked,
        })
    }
}

/// The cells that one end has made and the other has not acknowledged, and when each was made.
#[derive(Default)]
pub(crate) struct Unacked {
    cells: VecDeque<(Time, Vec<u8>)>,
    /// How many of them have gone the present way.
    sent: usize,
}

impl Unacked {
    pub fn push(&mut self, now: Time, cell: Vec<u8>) {
        self.cells.push_back((now, cell));
    }

    /// Keeps only the newest `count`. Returns when the last that it drops was made.
    pub fn keep(&mut self, count: u32) -> Option<Time> {
        let acked = self.cells.len().saturating_sub(count as usize);
        self.sent = self.sent.saturating_sub(acked);
        self.cells.drain(..acked).next_back().map(|(made_at, _)| made_at)
    }

    pub fn next_unsent(&mut self) -> Option<&[u8]> {
        let (_, cell) = self.cells.get(self.sent)?;
        self.sent += 1;
        Some(cell)
    }

    /// All but the first that have `arrived` are to go again, another way.
    pub fn rewind(&mut self, arrived: usize) {
        self.sent = arrived.min(self.cells.len());
    }

    pub fn oldest(&self) -> Option<Time> {
        self.cells.front().map(|(made_at, _)| *made_at)
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }
}
