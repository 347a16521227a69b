//! Lets a visit's spare leg outlive its guard.
//!
//! The client and its usher each count the leg's notes, and keep the last that they sent. Through a
//! new guard they tell each other how many have come, and each sends the rest again. The middle
//! sees nothing of it. A leg that runs is not worth resuming (journal/resuming-legs.md).
//!
//! The counts are sealed under keys from their handshake, and each request has a number that must
//! rise. So no guard can forge one, or use one again.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Broken, Direction,
    onion::{Cipher, Layer, TAG_BYTES},
};

/// An usher keeps a spare leg for this long after it has lost the way back. That is enough for a
/// client to pass over more guards that have failed too.
pub const RESUMABLE_FOR: Duration = Duration::from_secs(5);
/// A name, the request's number, and a sealed count.
pub const REQUEST_BYTES: usize = NAME_BYTES + 1 + ANSWER_BYTES;
/// A sealed count.
pub const ANSWER_BYTES: usize = 4 + TAG_BYTES;

/// An order and a drop for a standby and its successor, or the answers to those.
const NOTES_KEPT: usize = 4;
const NAME_BYTES: usize = 16;
const NAME_LABEL: &str = "lanternshelf 8 tether name";
const UP_LABEL: &str = "lanternshelf 8 tether key up";
const DOWN_LABEL: &str = "lanternshelf 8 tether key down";

/// What an usher finds a leg by. No guard sees it before the leg is resumed.
pub type Name = [u8; NAME_BYTES];

/// The client's or the usher's record of one leg.
pub struct Tether {
    name: Name,
    sealing: Cipher,
    opening: Cipher,
    /// How many requests the client has made.
    requests: u8,
    notes_received: u32,
    notes_sent: u32,
    /// The last of those, oldest first.
    kept: VecDeque<Vec<u8>>,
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
            notes_received: 0,
            notes_sent: 0,
            kept: VecDeque::new(),
        }
    }

    pub fn name(&self) -> Name {
        self.name
    }

    pub fn sent(&mut self, note: &[u8]) {
        self.notes_sent = self.notes_sent.wrapping_add(1);
        if self.kept.len() == NOTES_KEPT {
            self.kept.pop_front();
        }
        self.kept.push_back(note.to_vec());
    }

    pub fn received(&mut self) {
        self.notes_received = self.notes_received.wrapping_add(1);
    }

    /// The client's request to resume. It takes the place of all earlier ones.
    pub fn request(&mut self) -> Result<Vec<u8>, Broken> {
        let number = self.requests;
        self.requests = number.checked_add(1).ok_or(Broken)?;
        let count = self.seal_count(number)?;
        Ok([&self.name[..], &[number], &count].concat())
    }

    /// The usher's answer to a `request`, if that is the client's, newer than any before it, and
    /// lacks only notes that are still kept.
    pub fn answer(&mut self, request: &mut [u8]) -> Result<Vec<u8>, Broken> {
        let Some(&mut [number, ref mut count @ ..]) = request.get_mut(NAME_BYTES..) else {
            return Err(Broken);
        };
        self.take_count(number, count)?;
        self.seal_count(number)
    }

    /// Takes the usher's answer to the latest request.
    pub fn handle_answer(&mut self, answer: &mut [u8]) -> Result<(), Broken> {
        self.take_count(self.requests.checked_sub(1).ok_or(Broken)?, answer)
    }

    /// The notes to send again, in order, once the other end's count has come.
    pub fn missing(&self) -> impl Iterator<Item = &[u8]> {
        self.kept.iter().map(Vec::as_slice)
    }

    fn seal_count(&mut self, number: u8) -> Result<Vec<u8>, Broken> {
        let mut count = self.notes_received.to_le_bytes().to_vec();
        self.sealing.skip_to(number.into())?;
        self.sealing.seal_onto(&mut count, 0);
        Ok(count)
    }

    /// Forgets the notes that the other end has. Fails unless all the others are kept.
    fn take_count(&mut self, number: u8, sealed: &mut [u8]) -> Result<(), Broken> {
        let count = &*self.opening.open_numbered(number.into(), sealed)?;
        let arrived = u32::from_le_bytes(count.try_into().map_err(|_| Broken)?);
        let missing = self.notes_sent.wrapping_sub(arrived) as usize;
        let surplus = self.kept.len().checked_sub(missing).ok_or(Broken)?;
        self.kept.drain(..surplus);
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
        [client, Tether::new(&layer, Direction::Down)]
    }

    /// Sends notes that hold the numbers below 9, of which so many `arrive`.
    fn pass(from: &mut Tether, to: &mut Tether, arrive: u8) {
        (0..9).for_each(|number| from.sent(&[number]));
        (0..arrive).for_each(|_| to.received());
    }

    #[test]
    fn each_end_sends_again_just_what_the_other_lacks() {
        let [mut client, mut usher] = ends();
        pass(&mut client, &mut usher, 7);
        pass(&mut usher, &mut client, 5);
        let mut request = client.request().unwrap();
        assert_eq!((request.len(), name_in(&request)), (REQUEST_BYTES, Some(&usher.name())));
        let mut answer = usher.answer(&mut request).unwrap();
        assert_eq!(answer.len(), ANSWER_BYTES);
        client.handle_answer(&mut answer).unwrap();
        assert!(client.missing().eq([[7], [8]]));
        assert!(usher.missing().eq([[5], [6], [7], [8]]));
    }

    #[test]
    fn a_leg_that_lacks_more_than_is_kept_or_has_more_than_was_sent_is_not_resumed() {
        for arrive in [4, 10] {
            let [mut client, mut usher] = ends();
            pass(&mut usher, &mut client, arrive);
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
