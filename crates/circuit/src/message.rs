//! What a client and its middle say to each other, under the leg's layer.

use shelf_format::signing::PublicKey;

use crate::{
    Broken,
    onion::{REPLY_BYTES, SHARE_BYTES, TAG_BYTES},
};

/// The longest body of a `Create`, `Created` or `Note` frame. It is that of an [`Order`].
pub const HANDSHAKE_BYTES_MAX: usize = 5 + 32 + SHARE_BYTES + TAG_BYTES;
/// An acknowledgement (2), and the tail that the cell is for.
pub const UP_HEADER_BYTES: usize = 3;
/// In place of a tail: the cell holds notes, or nothing.
pub const NO_TAIL: TailId = 0;

/// A tail's number on its leg. The client chooses it.
pub type TailId = u8;

/// When a tail begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// On the first beat after the leg's last tail.
    Next,
    /// On the first beat that it can, in place of the tail that runs then.
    Soon,
    /// It is built at once, and begins when the client sends it a cell. Its courier can tell that
    /// something has just failed, so it is only for taking over from a tail that is lost.
    Standby,
}

/// Asks for a tail.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    pub tail: TailId,
    pub start: Start,
    /// The byte of its lane: that of its leg, or a step below it.
    pub lane: u8,
    /// Its life, which the courier is never told.
    pub beats: u16,
    pub courier: PublicKey,
    pub share: Vec<u8>,
}

/// A note from the client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UpNote {
    Order(Order),
    /// Ends a standby tail, whether or not it has begun.
    Drop(TailId),
}

/// A note from the middle.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DownNote {
    Built { tail: TailId, reply: Vec<u8> },
    Lost { tail: TailId, loss: Loss },
}

/// Why a tail ended before its time, or never began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    Failed,
    NoRoom,
    /// A later order took its place before its courier had heard of it.
    Replaced,
}

/// The start of each cell that comes down a leg.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DownHeader {
    pub ack: u16,
    /// The tail that this cell is from.
    pub from: TailId,
    /// Its number among that tail's cells. The middle may have dropped some before it.
    pub number: u16,
    /// The tail that the client should now send to.
    pub to: TailId,
    /// About how many cells earlier tails will still bring. It is 0 once they have brought all.
    pub left: u8,
}

impl UpNote {
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Order(Order { tail, start, lane, beats, courier, share }) => {
                [&[1, *tail, *start as u8 | lane << 2][..], &beats.to_le_bytes(), &courier.0, share]
                    .concat()
            }
            Self::Drop(tail) => vec![2, *tail],
        }
    }

    /// `None` for a kind that a later version has added.
    pub fn decode(bytes: &[u8]) -> Result<Option<Self>, Broken> {
        match *bytes {
            [1, tail @ 1..=TailId::MAX, start, b0, b1, ref rest @ ..] => {
                let starts = [Start::Next, Start::Soon, Start::Standby];
                let lane = start >> 2;
                let start = *starts.get(usize::from(start & 3)).ok_or(Broken)?;
                let parts = rest.split_first_chunk().filter(|(_, it)| it.len() == SHARE_BYTES);
                let (courier, share) = parts.ok_or(Broken)?;
                let (beats, courier) = (u16::from_le_bytes([b0, b1]), PublicKey(*courier));
                Ok(Some(Self::Order(Order {
                    tail,
                    start,
                    lane,
                    beats,
                    courier,
                    share: share.to_vec(),
                })))
            }
            [2, tail] => Ok(Some(Self::Drop(tail))),
            [] | [1 | 2, ..] => Err(Broken),
            _ => Ok(None),
        }
    }
}

impl DownNote {
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Built { tail, reply } => [&[1, *tail][..], reply].concat(),
            Self::Lost { tail, loss } => vec![2, *tail, *loss as u8],
        }
    }

    /// Ignores any padding after it. `None` for padding alone, or for a kind that is not known.
    pub fn decode(bytes: &[u8]) -> Result<Option<Self>, Broken> {
        match *bytes {
            [1, tail, ref rest @ ..] => {
                let reply = rest.get(..REPLY_BYTES).ok_or(Broken)?.to_vec();
                Ok(Some(Self::Built { tail, reply }))
            }
            [2, tail, loss, ..] => {
                let losses = [Loss::Failed, Loss::NoRoom, Loss::Replaced];
                let loss = losses.get(usize::from(loss)).copied().unwrap_or(Loss::Failed);
                Ok(Some(Self::Lost { tail, loss }))
            }
            [] | [1 | 2, ..] => Err(Broken),
            _ => Ok(None),
        }
    }
}

impl DownHeader {
    pub const BYTES: usize = 7;

    pub fn encode(self) -> [u8; Self::BYTES] {
        let ([a0, a1], [n0, n1]) = (self.ack.to_le_bytes(), self.number.to_le_bytes());
        [a0, a1, self.from, n0, n1, self.to, self.left]
    }

    pub fn decode([a0, a1, from, n0, n1, to, left]: [u8; Self::BYTES]) -> Self {
        let (ack, number) = (u16::from_le_bytes([a0, a1]), u16::from_le_bytes([n0, n1]));
        Self { ack, from, number, to, left }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_layouts_are_pinned() {
        let (courier, share) = (PublicKey([7; 32]), vec![8; SHARE_BYTES]);
        let order = Order {
            tail: 3,
            start: Start::Soon,
            lane: 6,
            beats: 258,
            courier,
            share: share.clone(),
        };
        let bytes = [&[1, 3, 25, 2, 1][..], &courier.0, &share].concat();
        assert_eq!(bytes.len() + TAG_BYTES, HANDSHAKE_BYTES_MAX);
        for (note, bytes) in [(UpNote::Order(order), bytes), (UpNote::Drop(9), vec![2, 9])] {
            assert_eq!((note.encode(), UpNote::decode(&bytes)), (bytes, Ok(Some(note))));
        }
        let reply = vec![5; REPLY_BYTES];
        for (note, bytes) in [
            (DownNote::Built { tail: 3, reply: reply.clone() }, [&[1, 3][..], &reply].concat()),
            (DownNote::Lost { tail: 4, loss: Loss::NoRoom }, vec![2, 4, 1]),
        ] {
            assert_eq!((note.encode(), DownNote::decode(&bytes)), (bytes, Ok(Some(note))));
        }
        let header = DownHeader { ack: 1, from: 2, number: 3, to: 4, left: 5 };
        assert_eq!(header.encode(), [1, 0, 2, 3, 0, 4, 5]);
        assert_eq!(DownHeader::decode(header.encode()), header);
    }

    #[test]
    fn a_note_that_is_cut_short_is_an_error_and_an_unknown_one_is_passed_over() {
        for bytes in [&[][..], &[1], &[1, 3, 0, 1, 0, 7], &[2]] {
            assert!(UpNote::decode(bytes).is_err() && DownNote::decode(bytes).is_err());
        }
        assert_eq!((UpNote::decode(&[9, 9]), DownNote::decode(&[9, 9])), (Ok(None), Ok(None)));
    }
}
