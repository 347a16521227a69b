//! Lets a visit's leg outlive its guard.
//!
//! The client and its usher each count the leg's frames, and keep the last that they sent. Through
//! a new guard they tell each other how many have come, and each sends the rest again. The middle
//! sees only a pause.
//!
//! The counts are sealed under keys from their handshake, and each request has a number that must
//! rise. So no guard can forge one, or use one again.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Broken, Direction, Shape,
    onion::{Cipher, Layer, TAG_BYTES},
};

/// A name, the request's number, and sealed counts.
pub const REQUEST_BYTES: usize = NAME_BYTES + 1 + ANSWER_BYTES;
/// Sealed counts.
pub const ANSWER_BYTES: usize = 8 + TAG_BYTES;
/// An order and a drop for a standby and its successor, or the answers to those.
pub const NOTES_KEPT: usize = 4;

const NAME_BYTES: usize = 16;
/// A full window, and what trickles through it while the client finds another guard.
const CELLS_KEPT_FOR: Duration = Duration::from_secs(2);
const CELLS_KEPT_MIN: u32 = 20;
const NAME_LABEL: &str = "lanternshelf 8 tether name";
const UP_LABEL: &str = "lanternshelf 8 tether key up";
const DOWN_LABEL: &str = "lanternshelf 8 tether key down";

/// What an usher finds a leg by. No guard sees it before the leg is resumed.
pub type Name = [u8; NAME_BYTES];

/// The frames that are counted. Cells may overtake notes, so each kind has its own count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    Cell,
    Note,
}

/// The client's or the usher's record of one leg.
pub struct Tether {
    name: Name,
    sealing: Cipher,
    opening: Cipher,
    /// How many requests the client has made.
    requests: u8,
    /// By [`Item`].
    received: [u32; 2],
    sent: [Sent; 2],
}

/// How many frames of one kind were sent, and the last of them.
#[derive(Default)]
struct Sent {
    count: u32,
    last: VecDeque<Vec<u8>>,
    kept_max: usize,
}

/// How many cells an end should keep.
pub fn cells_to_keep(shape: &Shape) -> usize {
    shape.ticks_in(shape.longer_of(CELLS_KEPT_FOR, CELLS_KEPT_MIN)) as usize
}

/// The leg that `request` claims to be for.
pub fn name_in(request: &[u8]) -> Option<&Name> {
    request.first_chunk()
}

impl Tether {
    /// For the end that `sends` that way. Each end may make only one from a layer.
    pub(crate) fn new(layer: &Layer, sends: Direction) -> Self {
        let name = blake3::derive_key(NAME_LABEL, &*layer.side_secret);
        let [sealing, opening] = match sends {
            Direction::Up => [UP_LABEL, DOWN_LABEL],
            Direction::Down => [DOWN_LABEL, UP_LABEL],
        };
        Self {
            name: *name.first_chunk().expect("a key is longer"),
            sealing: Cipher::derive(sealing, &*layer.side_secret),
            opening: Cipher::derive(opening, &*layer.side_secret),
            requests: 0,
            received: [0; 2],
            sent: [Sent::default(), Sent { kept_max: NOTES_KEPT, ..Sent::default() }],
        }
    }

    pub fn name(&self) -> Name {
        self.name
    }

    /// Has it keep the last `count` cells from now on. At first it keeps none.
    pub fn keep_cells(&mut self, count: usize) {
        self.sent[Item::Cell as usize].kept_max = count;
    }

    pub fn sent(&mut self, item: Item, body: &[u8]) {
        self.sent[item as usize].push(body);
    }

    pub fn received(&mut self, item: Item) {
        self.received[item as usize] += 1;
    }

    /// The client's request to resume. It takes the place of all earlier ones.
    pub fn request(&mut self) -> Result<Vec<u8>, Broken> {
        let number = self.requests;
        self.requests = number.checked_add(1).ok_or(Broken)?;
        let counts = self.seal_counts(number)?;
        Ok([&self.name[..], &[number], &counts].concat())
    }

    /// The usher's answer to a `request`, if that is the client's, newer than any before it, and
    /// lacks only frames that are still kept. Those are then [`missing`](Self::missing).
    pub fn answer(&mut self, request: &mut [u8]) -> Result<Vec<u8>, Broken> {
        let Some(&mut [number, ref mut counts @ ..]) = request.get_mut(NAME_BYTES..) else {
            return Err(Broken);
        };
        self.take_counts(number, counts)?;
        self.seal_counts(number)
    }

    /// Takes the usher's answer to the latest request.
    pub fn handle_answer(&mut self, answer: &mut [u8]) -> Result<(), Broken> {
        self.take_counts(self.requests.checked_sub(1).ok_or(Broken)?, answer)
    }

    /// What to send again, in order, once the other end's counts have come.
    pub fn missing(&self, item: Item) -> impl Iterator<Item = &[u8]> {
        self.sent[item as usize].last.iter().map(Vec::as_slice)
    }

    fn seal_counts(&mut self, number: u8) -> Result<Vec<u8>, Broken> {
        let mut counts = self.received.map(u32::to_le_bytes).concat();
        self.sealing.skip_to(number.into())?;
        self.sealing.seal_onto(&mut counts, 0);
        Ok(counts)
    }

    fn take_counts(&mut self, number: u8, sealed: &mut [u8]) -> Result<(), Broken> {
        let counts = self.opening.open_numbered(number.into(), sealed)?;
        let (&[cells, notes], []) = counts.as_chunks() else { return Err(Broken) };
        self.sent[Item::Cell as usize].keep_from(u32::from_le_bytes(cells))?;
        self.sent[Item::Note as usize].keep_from(u32::from_le_bytes(notes))
    }
}

impl Sent {
    fn push(&mut self, body: &[u8]) {
        self.count += 1;
        if self.kept_max == 0 {
            return;
        }
        // The oldest frame's memory serves for the newest.
        let is_full = self.last.len() >= self.kept_max;
        let mut copy = self.last.pop_front_if(|_| is_full).unwrap_or_default();
        body.clone_into(&mut copy);
        self.last.push_back(copy);
    }

    /// Forgets the first `received` frames. Fails unless all the others are kept.
    fn keep_from(&mut self, received: u32) -> Result<(), Broken> {
        let missing = self.count.checked_sub(received).ok_or(Broken)?;
        let surplus = self.last.len().checked_sub(missing as usize).ok_or(Broken)?;
        self.last.drain(..surplus);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::signing::SigningKey;

    use super::*;
    use crate::onion::{self, Handshake};

    /// The client's end and the usher's.
    fn ends() -> [Tether; 2] {
        let key = SigningKey::from_seed([1; 32]);
        let handshake = Handshake::start(key.public(), 5);
        let (layer, reply) = onion::answer(&key, 5, handshake.share()).unwrap();
        let client = Tether::new(&handshake.finish(&reply).unwrap(), Direction::Up);
        let mut ends = [client, Tether::new(&layer, Direction::Down)];
        ends.iter_mut().for_each(|end| end.keep_cells(3));
        ends
    }

    /// Sends frames that hold the numbers below `sent`, of which the first `arrive`.
    fn pass(from: &mut Tether, to: &mut Tether, item: Item, sent: u8, arrive: u8) {
        (0..sent).for_each(|number| from.sent(item, &[number]));
        (0..arrive).for_each(|_| to.received(item));
    }

    fn missing(end: &Tether, item: Item) -> Vec<u8> {
        end.missing(item).flatten().copied().collect()
    }

    #[test]
    fn each_end_sends_again_just_what_the_other_lacks() {
        let [mut client, mut usher] = ends();
        pass(&mut client, &mut usher, Item::Cell, 9, 7);
        pass(&mut client, &mut usher, Item::Note, 2, 2);
        pass(&mut usher, &mut client, Item::Cell, 9, 6);
        pass(&mut usher, &mut client, Item::Note, 2, 1);
        let mut request = client.request().unwrap();
        assert_eq!((request.len(), name_in(&request)), (REQUEST_BYTES, Some(&usher.name())));
        let mut answer = usher.answer(&mut request).unwrap();
        assert_eq!(answer.len(), ANSWER_BYTES);
        client.handle_answer(&mut answer).unwrap();
        assert_eq!(missing(&client, Item::Cell), [7, 8]);
        assert_eq!(missing(&client, Item::Note), [0; 0]);
        assert_eq!(missing(&usher, Item::Cell), [6, 7, 8]);
        assert_eq!(missing(&usher, Item::Note), [1]);
    }

    #[test]
    fn a_leg_that_lacks_more_than_is_kept_or_has_more_than_was_sent_is_not_resumed() {
        for arrive in [5, 10] {
            let [mut client, mut usher] = ends();
            pass(&mut usher, &mut client, Item::Cell, 9, arrive);
            assert_eq!(usher.answer(&mut client.request().unwrap()), Err(Broken));
        }
    }

    #[test]
    fn no_guard_can_repeat_hold_back_alter_or_reflect_a_request() {
        let [mut client, mut usher] = ends();
        let mut held_back = client.request().unwrap();
        let mut request = client.request().unwrap();
        for at in NAME_BYTES..REQUEST_BYTES {
            let mut altered = request.clone();
            altered[at] ^= 0x40;
            assert!(usher.answer(&mut altered).is_err());
            assert!(usher.answer(&mut request.clone()[..at]).is_err());
        }
        assert!(client.handle_answer(&mut request.clone()[NAME_BYTES + 1..]).is_err());
        assert!(ends()[1].answer(&mut request.clone()).is_err());

        let mut answer = usher.answer(&mut request.clone()).unwrap();
        assert!(usher.answer(&mut request).is_err());
        assert!(usher.answer(&mut held_back).is_err());
        client.request().unwrap();
        assert!(client.handle_answer(&mut answer).is_err());
    }
}
