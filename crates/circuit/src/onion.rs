//! A hop's handshake, and its layer of encryption.
//!
//! The handshake has the shape of SSH's: the client sends a fresh X25519MLKEM768 share, and the
//! server answers with its own and signs both. The link's TLS is the guard's layer.

pub use shelf_crypto::TAG_BYTES;
use shelf_crypto::{ActiveKeyExchange, Gcm, NONCE_BYTES, Nonce, X25519MLKEM768};
use shelf_format::signing::{PublicKey, Signature, SigningKey};
use zeroize::Zeroizing;

use crate::Broken;

pub const SHARE_BYTES: usize = 1216;
pub const REPLY_BYTES: usize = REPLY_SHARE_BYTES + 64;

const REPLY_SHARE_BYTES: usize = 1120;
const SIGNATURE_LABEL: &str = "lanternshelf 1 circuit handshake";
const UP_LABEL: &str = "lanternshelf 1 circuit key up";
const DOWN_LABEL: &str = "lanternshelf 1 circuit key down";
const NOISE_LABEL: &str = "lanternshelf 3 circuit noise";
const SIDE_LABEL: &str = "lanternshelf 8 circuit side secret";
const CELLS: usize = 0;
const NOTES: usize = 1;

/// A client's handshake with one hop, waiting for the reply.
pub struct Handshake {
    exchange: Box<dyn ActiveKeyExchange>,
    hop: PublicKey,
    lane: u8,
}

/// One hop's keys.
pub struct Layer {
    pub up: Cipher,
    pub down: Cipher,
    /// For other keys between the same two ends.
    pub(crate) side_secret: Zeroizing<[u8; 32]>,
}

/// One direction of a layer. The nonce is a count, so nothing can be dropped, repeated or moved.
pub struct Cipher {
    key: Gcm,
    /// Of cells, and of `Note` frames, which cells may overtake.
    counts: [u64; 2],
}

impl Handshake {
    pub fn start(hop: PublicKey, lane: u8) -> Self {
        let exchange = X25519MLKEM768.start().expect("the system has randomness");
        Self { exchange, hop, lane }
    }

    pub fn share(&self) -> &[u8] {
        self.exchange.pub_key()
    }

    pub fn finish(self, reply: &[u8]) -> Result<Layer, Broken> {
        let (share, signature) = reply.split_at_checked(REPLY_SHARE_BYTES).ok_or(Broken)?;
        let (&[first, second], []) = signature.as_chunks() else { return Err(Broken) };
        let signature = Signature([first, second]);
        let transcript = transcript(&self.hop, self.lane, self.share(), share);
        if !self.hop.signed(SIGNATURE_LABEL, &transcript, &signature) {
            return Err(Broken);
        }
        let secret = self.exchange.complete(share).map_err(|_| Broken)?;
        Ok(Layer::derive(secret.secret_bytes(), &transcript))
    }
}

/// The server's half: its layer, and the reply to send back.
pub fn answer(identity: &SigningKey, lane: u8, share: &[u8]) -> Result<(Layer, Vec<u8>), Broken> {
    let exchange = X25519MLKEM768.start_and_complete(share).map_err(|_| Broken)?;
    let transcript = transcript(&identity.public(), lane, share, &exchange.pub_key);
    let mut reply = exchange.pub_key;
    reply.extend(identity.sign(SIGNATURE_LABEL, &transcript).0.as_flattened());
    Ok((Layer::derive(exchange.secret.secret_bytes(), &transcript), reply))
}

fn transcript(hop: &PublicKey, lane: u8, client_share: &[u8], server_share: &[u8]) -> Vec<u8> {
    [&hop.0[..], &[lane], client_share, server_share].concat()
}

impl Layer {
    fn derive(secret: &[u8], transcript: &[u8]) -> Self {
        let material = Zeroizing::new([secret, transcript].concat());
        let [up, down] = [UP_LABEL, DOWN_LABEL].map(|label| Cipher::derive(label, &material));
        Self { up, down, side_secret: Zeroizing::new(blake3::derive_key(SIDE_LABEL, &material)) }
    }
}

impl Cipher {
    /// One whose key nobody else has. What it seals looks like any other cell.
    pub fn for_noise(seed: [u8; 32]) -> Self {
        Self::derive(NOISE_LABEL, &*Zeroizing::new(seed))
    }

    pub(crate) fn derive(label: &str, material: &[u8]) -> Self {
        let key = Zeroizing::new(blake3::derive_key(label, material));
        Self { key: Gcm::new(&key), counts: [0; 2] }
    }

    /// Encrypts `cell` from `start` on, and appends the tag.
    pub fn seal_onto(&mut self, cell: &mut Vec<u8>, start: usize) {
        self.seal_in(CELLS, cell, start);
    }

    /// Checks and decrypts in place, and returns the cell without its tag. A failure is not counted.
    pub fn open<'a>(&mut self, cell: &'a mut [u8]) -> Result<&'a mut [u8], Broken> {
        self.open_in(CELLS, cell)
    }

    /// As [`Self::open`] for cell `number`, if none as late has been opened.
    pub(crate) fn open_numbered<'a>(
        &mut self,
        number: u64,
        cell: &'a mut [u8],
    ) -> Result<&'a mut [u8], Broken> {
        let expected = self.counts[CELLS];
        self.skip_to(number)?;
        self.open(cell).inspect_err(|_| self.counts[CELLS] = expected)
    }

    pub fn seal_note(&mut self, note: &mut Vec<u8>) {
        self.seal_in(NOTES, note, 0);
    }

    pub fn open_note<'a>(&mut self, note: &'a mut [u8]) -> Result<&'a mut [u8], Broken> {
        self.open_in(NOTES, note)
    }

    /// Expects cell `number` next, and says whether that passes over any.
    pub fn skip_to(&mut self, number: u64) -> Result<bool, Broken> {
        let skipped = number.checked_sub(self.counts[CELLS]).ok_or(Broken)?;
        self.counts[CELLS] = number;
        Ok(skipped > 0)
    }

    /// A number from 0 to 1 that only the key's owner can foresee.
    pub fn fraction(&mut self) -> f64 {
        let mut bytes = vec![0];
        self.seal_onto(&mut bytes, 0);
        f64::from(bytes[0]) / 256.0
    }

    fn seal_in(&mut self, stream: usize, bytes: &mut Vec<u8>, start: usize) {
        let nonce = self.nonce(stream);
        let tag = self.key.encrypt(nonce, &[], &mut bytes[start..]);
        bytes.extend_from_slice(&tag);
        self.counts[stream] += 1;
    }

    fn open_in<'a>(&mut self, stream: usize, bytes: &'a mut [u8]) -> Result<&'a mut [u8], Broken> {
        let opened = self.key.open(self.nonce(stream), &[], bytes);
        self.counts[stream] += u64::from(opened.is_some());
        opened.ok_or(Broken)
    }

    fn nonce(&self, stream: usize) -> Nonce {
        let mut nonce = [0; NONCE_BYTES];
        nonce[..8].copy_from_slice(&self.counts[stream].to_le_bytes());
        nonce[8] = stream as u8;
        nonce
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shake(answering: u8, lane: u8) -> Result<(Layer, Layer), Broken> {
        let client = Handshake::start(SigningKey::from_seed([1; 32]).public(), 0);
        assert_eq!(client.share().len(), SHARE_BYTES);
        let (server, reply) =
            answer(&SigningKey::from_seed([answering; 32]), lane, client.share())?;
        assert_eq!(reply.len(), REPLY_BYTES);
        Ok((client.finish(&reply)?, server))
    }

    #[test]
    fn only_the_chosen_hop_on_the_chosen_lane_can_answer() {
        assert!(shake(1, 0).is_ok());
        assert!(shake(2, 0).is_err());
        assert!(shake(1, 1).is_err());
    }

    /// Follows the protocol document with the bare primitives, as another implementation would.
    #[test]
    fn the_handshake_and_its_keys_are_pinned() {
        let (identity, lane) = (SigningKey::from_seed([1; 32]), 2);
        let exchange = X25519MLKEM768.start().unwrap();
        let (mut server, reply) = answer(&identity, lane, exchange.pub_key()).unwrap();
        let (share, signature) = reply.split_at(1120);
        let transcript = [&identity.public().0[..], &[2], exchange.pub_key(), share].concat();
        let signed = blake3::derive_key("lanternshelf 1 circuit handshake", &transcript);
        assert!(shelf_crypto::ed25519_signed(&identity.public().0, &signed, signature));

        let material = [exchange.complete(share).unwrap().secret_bytes(), &transcript].concat();
        for (way, cipher) in [("up", &mut server.up), ("down", &mut server.down)] {
            let key = blake3::derive_key(&format!("lanternshelf 1 circuit key {way}"), &material);
            let key = Gcm::new(&key);
            for count in 0..2 {
                let nonce = [count, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
                let mut cell = b"cell".to_vec();
                key.seal(nonce, &[], &mut cell);
                assert_eq!(cipher.open(&mut cell).unwrap(), b"cell");
            }
        }
    }

    #[test]
    fn a_share_of_the_wrong_length_or_of_zeros_is_an_error() {
        for len in [0, 32, SHARE_BYTES - 1, SHARE_BYTES, SHARE_BYTES + 1] {
            assert!(answer(&SigningKey::from_seed([1; 32]), 0, &vec![0; len]).is_err());
        }
    }

    #[test]
    fn a_replayed_or_reflected_cell_does_not_open() {
        let (mut client, mut server) = shake(1, 0).unwrap();
        let mut cell = b"cell".to_vec();
        client.up.seal_onto(&mut cell, 0);
        assert!(server.up.open_note(&mut cell.clone()).is_err());
        assert_eq!(server.up.open(&mut cell.clone()).unwrap(), b"cell");
        assert!(server.up.open(&mut cell.clone()).is_err());
        assert!(client.down.open(&mut cell).is_err());
    }
}
