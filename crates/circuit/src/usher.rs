//! A visit's fourth hop: another guard, which stands between the client's own and the middle.
//!
//! The client shakes hands with its usher, and sends it one sealed note with what a `Create` would
//! hold. The middle's reply is signed, so it comes back sealed too. The guard never learns the middle.
//!
//! Cells get no layer here. Only a guard and a middle that work together could match them, and the
//! time of the handshake tells those as much.

use shelf_format::signing::{PublicKey, SigningKey};

use crate::{
    Broken, Direction,
    onion::{self, Handshake, Layer},
    tether::Tether,
};

/// The client's end, until the middle has answered.
pub struct Approach {
    handshake: Option<Handshake>,
    layer: Option<Layer>,
    request: Vec<u8>,
}

/// The usher's end, for as long.
pub struct Usher(Layer);

impl Approach {
    /// `request` is the middle's id and a key share for it. It is replaced by the same for `usher`.
    pub fn start(usher: PublicKey, lane: u8, request: &mut Vec<u8>) -> Self {
        let handshake = Handshake::start(usher, lane);
        let request = std::mem::replace(request, [&usher.0[..], handshake.share()].concat());
        Self { handshake: Some(handshake), layer: None, request }
    }

    /// Takes the usher's `Created`, and returns the `Note` to send it, and the leg's tether.
    pub fn handle_created(&mut self, reply: &[u8]) -> Result<(Vec<u8>, Tether), Broken> {
        let layer = self.layer.insert(self.handshake.take().ok_or(Broken)?.finish(reply)?);
        let mut note = std::mem::take(&mut self.request);
        layer.up.seal_note(&mut note);
        Ok((note, Tether::new(layer, Direction::Up)))
    }

    /// Takes the `Note` that answers that, and returns the middle's reply.
    pub fn finish(self, note: &mut [u8]) -> Result<&[u8], Broken> {
        Ok(self.layer.ok_or(Broken)?.down.open_note(note)?)
    }
}

impl Usher {
    /// Answers a `Create`. Returns the leg's tether and the body of the `Created` too.
    pub fn answer(
        key: &SigningKey,
        lane: u8,
        share: &[u8],
    ) -> Result<(Self, Tether, Vec<u8>), Broken> {
        let (layer, reply) = onion::answer(key, lane, share)?;
        let tether = Tether::new(&layer, Direction::Down);
        Ok((Self(layer), tether, reply))
    }

    /// The request in the client's first `Note`.
    pub fn open<'a>(&mut self, note: &'a mut [u8]) -> Result<&'a [u8], Broken> {
        Ok(self.0.up.open_note(note)?)
    }

    /// The `Note` that brings the client the middle's `reply`.
    pub fn seal(mut self, reply: &[u8]) -> Vec<u8> {
        let mut note = reply.to_vec();
        self.0.down.seal_note(&mut note);
        note
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_chosen_usher_reads_the_request_and_only_the_client_the_reply() {
        let [chosen, other] = [1, 2].map(|seed| SigningKey::from_seed([seed; 32]));
        let meet = |key| {
            let mut create = b"middle".to_vec();
            let mut approach = Approach::start(chosen.public(), 5, &mut create);
            let (usher, _, reply) = Usher::answer(key, 5, &create[32..])?;
            approach.handle_created(&reply).map(|(note, _)| (approach, usher, note))
        };
        assert!(meet(&other).is_err());
        let (approach, mut usher, mut note) = meet(&chosen).unwrap();
        assert!(!note.starts_with(b"middle"));
        assert_eq!(usher.open(&mut note).unwrap(), b"middle");
        let mut note = usher.seal(b"signed");
        assert!(!note.starts_with(b"signed"));
        assert_eq!(approach.finish(&mut note).unwrap(), b"signed");
    }
}
