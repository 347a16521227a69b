//! The client's end of a leg, and of the tails behind it.
//!
//! It keeps no timetable. It orders tails, and the middle's cells say which of them to send to.

use std::{collections::BTreeMap, time::Duration};

use shelf_format::signing::PublicKey;

use crate::{
    Broken, Direction, Shape, Time,
    message::{DownHeader, DownNote, Loss, NO_TAIL, Order, Start, TailId, UP_HEADER_BYTES, UpNote},
    mux,
    onion::{Cipher, Handshake, Layer},
    window::Window,
};

/// One leg, from its handshake on.
pub struct Leg {
    /// That of the tails that it orders now. Earlier ones may be larger.
    shape: Shape,
    stage: Stage,
    /// `None` until it runs.
    window: Option<Window>,
    tails: BTreeMap<TailId, Tail>,
    last_id: TailId,
    sending_to: TailId,
    /// The tail before that, while its last cells are on their way.
    ending: TailId,
    /// Notes that wait for cells to travel in.
    notes: mux::Sender,
    was_note: bool,
    /// Whether its next cell is the first, and must start the standby.
    starts_standby: bool,
    noise: Cipher,
}

struct Tail {
    shape: Shape,
    stage: Stage,
}

enum Stage {
    Asked(Option<Handshake>),
    Built(Layer),
}

/// What a frame from the middle has brought, in order.
#[derive(Debug, PartialEq, Eq)]
pub enum Event<'a> {
    Built(TailId),
    Lost(TailId, Loss),
    /// `after_gap` says that the middle dropped cells before this one.
    Cell {
        tail: TailId,
        fragments: &'a [u8],
        after_gap: bool,
    },
    /// The tail takes no more errands. About so many cells will still come.
    Ending(TailId, u32),
    Ended(TailId),
    /// Errands now go to this tail.
    Began(TailId),
}

impl Leg {
    /// Returns the key share for `middle` too. `seed` must be random, and known to nobody else.
    pub fn create(middle: PublicKey, shape: Shape, seed: [u8; 32]) -> (Self, Vec<u8>) {
        let handshake = Handshake::start(middle, shape.lane);
        let share = handshake.share().to_vec();
        let leg = Self {
            shape,
            stage: Stage::Asked(Some(handshake)),
            window: None,
            tails: BTreeMap::new(),
            last_id: NO_TAIL,
            sending_to: NO_TAIL,
            ending: NO_TAIL,
            notes: mux::Sender::default(),
            was_note: false,
            starts_standby: false,
            noise: Cipher::for_noise(seed),
        };
        (leg, share)
    }

    pub fn handle_created(&mut self, reply: &[u8]) -> Result<(), Broken> {
        self.stage.finish(reply)
    }

    /// Whether the middle has answered.
    pub fn is_built(&self) -> bool {
        matches!(self.stage, Stage::Built(_))
    }

    /// Its next tails have the smaller cells of `shape`. So does the leg, once the others have ended.
    pub fn step_down(&mut self, shape: Shape) {
        self.shape = shape;
    }

    /// Asks for a tail to `courier`. Returns its number, and any `Note` frame to send.
    pub fn order(
        &mut self,
        courier: PublicKey,
        start: Start,
        beats: u16,
    ) -> (TailId, Option<Vec<u8>>) {
        let tail = loop {
            self.last_id = self.last_id.wrapping_add(1);
            if self.last_id != NO_TAIL && !self.tails.contains_key(&self.last_id) {
                break self.last_id;
            }
        };
        let handshake = Handshake::start(courier, self.shape.lane);
        let lane = self.shape.lane;
        let order = Order { tail, start, lane, beats, courier, share: handshake.share().to_vec() };
        self.tails.insert(tail, Tail { shape: self.shape, stage: Stage::Asked(Some(handshake)) });
        (tail, self.send(UpNote::Order(order)))
    }

    /// Ends a standby tail. If it runs, its last cells still come. Returns any `Note` frame to send.
    pub fn drop_tail(&mut self, tail: TailId) -> Option<Vec<u8>> {
        if tail != self.sending_to {
            self.tails.remove(&tail);
        }
        self.send(UpNote::Drop(tail))
    }

    /// A leg that runs keeps its notes inside its cells, where the guard cannot see them.
    fn send(&mut self, note: UpNote) -> Option<Vec<u8>> {
        let mut note = note.encode();
        if self.window.is_some() {
            self.notes.push(1, 1, note.into());
            return None;
        }
        self.stage.layer().ok()?.up.seal_note(&mut note);
        Some(note)
    }

    /// Starts its cells. They go to `standby` at once, or else to no tail until the middle says.
    pub fn run(&mut self, standby: Option<TailId>) {
        self.window = Some(Window::new(self.shape));
        self.sending_to = standby.unwrap_or(NO_TAIL);
        self.starts_standby = standby.is_some();
    }

    /// The shortest round trip to the middle, once it runs.
    pub fn round_trip(&self) -> Option<Duration> {
        self.window.as_ref().map(Window::shortest_round_trip)
    }

    /// Cells that the middle has not acknowledged yet.
    pub fn in_flight(&self) -> u32 {
        self.window.as_ref().map_or(0, Window::in_flight)
    }

    /// Call it once a tick. Makes `cell` from the fragments that `fill` adds, up to the size that it
    /// is given, unless the leg must wait. Notes take every other cell, or all if they are `urgent`.
    pub fn make_cell(
        &mut self,
        now: Time,
        urgent: bool,
        cell: &mut Vec<u8>,
        fill: impl FnOnce(&mut Vec<u8>, usize),
    ) -> bool {
        let Some(ack) = self.window.as_mut().and_then(|window| window.send(now)) else {
            return false;
        };
        let starts_standby = std::mem::take(&mut self.starts_standby);
        let is_notes_turn =
            self.notes.queued_messages() > 0 && (urgent || !self.was_note) && !starts_standby;
        let tail = self.tails.get_mut(&self.sending_to);
        let shape = tail.as_ref().map_or(self.shape, |tail| tail.shape);
        let tail = tail.filter(|_| !is_notes_turn).and_then(|tail| tail.stage.layer().ok());
        self.was_note = tail.is_none();
        cell.clear();
        cell.extend(ack.to_le_bytes());
        if let Some(tail) = tail {
            let size = UP_HEADER_BYTES + shape.payload_bytes[Direction::Up as usize];
            cell.push(self.sending_to);
            fill(cell, size);
            // The same work either way, and only the courier can tell the results apart.
            let cipher = if cell.len() > UP_HEADER_BYTES { &mut tail.up } else { &mut self.noise };
            cell.resize(size, 0);
            cipher.seal_onto(cell, UP_HEADER_BYTES);
        } else {
            let size = UP_HEADER_BYTES + shape.tail_cell_bytes(Direction::Up);
            cell.push(NO_TAIL);
            self.notes.fill(cell, size);
            cell.resize(size, 0);
        }
        self.stage.layer().map(|layer| layer.up.seal_onto(cell, 0)).is_ok()
    }

    /// Takes in a `Note` frame.
    pub fn handle_note(&mut self, body: &mut [u8]) -> Result<Option<Event<'static>>, Broken> {
        let note = self.stage.layer()?.down.open_note(body)?;
        self.take_note(note)
    }

    /// Takes in a `Cell` frame.
    pub fn handle_cell<'a>(
        &mut self,
        now: Time,
        cell: &'a mut [u8],
    ) -> Result<Vec<Event<'a>>, Broken> {
        let cell = self.stage.layer()?.down.open(cell)?;
        let (header, body) = cell.split_first_chunk_mut().ok_or(Broken)?;
        let DownHeader { ack, from, number, to, left } = DownHeader::decode(*header);
        self.window.as_mut().ok_or(Broken)?.receive(ack, now)?;
        let mut events = Vec::new();
        if from == NO_TAIL {
            events.extend(self.take_note(body)?);
        }
        if let Some(tail) = self.tails.get_mut(&from) {
            // While the leg still has a larger tail, the middle pads this one's cells.
            let body = body.get_mut(..tail.shape.tail_cell_bytes(Direction::Down)).ok_or(Broken)?;
            let cipher = &mut tail.stage.layer()?.down;
            let after_gap = cipher.skip_to(number.into())?;
            events.push(Event::Cell { tail: from, fragments: cipher.open(body)?, after_gap });
        }
        if to != self.sending_to {
            self.end_earlier(&mut events);
            self.ending = std::mem::replace(&mut self.sending_to, to);
            if self.tails.contains_key(&self.ending) {
                events.push(Event::Ending(self.ending, left.into()));
            }
            if to != NO_TAIL {
                self.tails.get_mut(&to).ok_or(Broken)?.stage.layer()?;
                events.push(Event::Began(to));
            }
        }
        if left == 0 {
            self.end_earlier(&mut events);
        }
        Ok(events)
    }

    fn end_earlier(&mut self, events: &mut Vec<Event<'_>>) {
        let tail = std::mem::replace(&mut self.ending, NO_TAIL);
        events.extend(self.tails.remove(&tail).map(|_| Event::Ended(tail)));
    }

    fn take_note(&mut self, note: &[u8]) -> Result<Option<Event<'static>>, Broken> {
        Ok(match DownNote::decode(note)? {
            Some(DownNote::Built { tail, reply }) => match self.tails.get_mut(&tail) {
                Some(it) => it.stage.finish(&reply).map(|()| Some(Event::Built(tail)))?,
                // It crossed a `Drop` on the way.
                None => None,
            },
            Some(DownNote::Lost { tail, loss }) => {
                self.tails.remove(&tail).map(|_| Event::Lost(tail, loss))
            }
            None => None,
        })
    }
}

impl Stage {
    fn finish(&mut self, reply: &[u8]) -> Result<(), Broken> {
        let Self::Asked(handshake) = self else { return Err(Broken) };
        *self = Self::Built(handshake.take().ok_or(Broken)?.finish(reply)?);
        Ok(())
    }

    fn layer(&mut self) -> Result<&mut Layer, Broken> {
        match self {
            Self::Built(layer) => Ok(layer),
            Self::Asked(_) => Err(Broken),
        }
    }
}
