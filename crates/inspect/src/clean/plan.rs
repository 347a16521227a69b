//! The plan for a clean copy, and following it.

use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};

use serde::{Deserialize, Serialize};

use super::{Refusal, Result, frames::Coding};
use crate::input::Input;

/// Neighbouring ranges are joined up to this length, and are then read in one call.
const JOINED_BYTES_MAX: u64 = 256 << 10;
/// A frame is cleaned in memory.
const FRAME_BYTES_MAX: u64 = 64 << 20;
const NEW_BYTES_MAX: usize = 64 << 10;
/// A copy can outgrow its original only by a colour profile that was packed more tightly.
const GROWTH_BYTES_MAX: u64 = 16 << 20;

/// What kind of file the copy is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is a format's name")]
pub enum Medium {
    Jpeg,
    Png,
    WebP,
    Heic,
    Avif,
    Mp4,
    Mov,
    M4a,
}

impl Medium {
    /// How such a file's name ends.
    pub fn extension(self) -> &'static str {
        match self {
            Self::Jpeg => "jpg",
            Self::Png => "png",
            Self::WebP => "webp",
            Self::Heic => "heic",
            Self::Avif => "avif",
            Self::Mp4 => "mp4",
            Self::Mov => "mov",
            Self::M4a => "m4a",
        }
    }

    /// A word for it that says nothing of its source.
    pub fn noun(self) -> &'static str {
        match self {
            Self::Mp4 | Self::Mov => "video",
            Self::M4a => "sound",
            _ => "photo",
        }
    }
}

/// The next bytes of the copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Piece {
    New(Vec<u8>),
    Zeros(u64),
    /// A range of the original. It holds whole frames.
    Kept {
        start: u64,
        len: u64,
        coding: Coding,
    },
}

impl Piece {
    fn len(&self) -> u64 {
        match self {
            Self::New(bytes) => bytes.len() as u64,
            Self::Zeros(len) | Self::Kept { len, .. } => *len,
        }
    }

    /// What it takes to hold the piece itself.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + if let Self::New(bytes) = self { bytes.len() } else { 0 }
    }
}

/// A plan in the making.
#[derive(Default)]
pub struct Pieces {
    list: Vec<Piece>,
    len: u64,
    /// See [`Plan::played_tracks`].
    pub played_tracks: Vec<u64>,
}

impl Pieces {
    /// The length of the copy so far.
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn write(&mut self, bytes: &[u8]) {
        bytes.chunks(NEW_BYTES_MAX).for_each(|bytes| self.push(Piece::New(bytes.into())));
    }

    /// Adds zeros until the copy has this length. It fails if the copy is already longer.
    pub fn zeros_until(&mut self, len: u64) -> Result {
        match len.checked_sub(self.len).ok_or(Refusal::Damaged)? {
            0 => {}
            len => self.push(Piece::Zeros(len)),
        }
        Ok(())
    }

    /// Copies a part of the original as it is.
    pub fn keep(&mut self, part: Input) {
        self.push(Piece::Kept { start: part.start(), len: part.len(), coding: Coding::Plain });
    }

    pub fn push(&mut self, piece: Piece) {
        self.len += piece.len();
        if let Some(Piece::Kept { start, len, coding }) = self.list.last_mut()
            && let Piece::Kept { start: next, len: more, coding: next_coding } = piece
            && (*start + *len, *coding) == (next, next_coding)
            && *len + more <= JOINED_BYTES_MAX
        {
            *len += more;
        } else {
            self.list.push(piece);
        }
    }

    pub fn append(&mut self, other: Self) {
        other.list.into_iter().for_each(|piece| self.push(piece));
    }

    pub fn into_list(self) -> Vec<Piece> {
        self.list
    }
}

/// How to make a clean copy of one file.
#[derive(Debug)]
pub struct Plan {
    /// What kind of file the copy is.
    pub medium: Medium,
    /// Of a movie, the numbers of the first tracks of picture and of sound that are played.
    pub played_tracks: Vec<u64>,
    pub(crate) pieces: Vec<Piece>,
}

impl Plan {
    /// The pieces may come from a worker, which is not trusted with the disk's space or with memory.
    pub(crate) fn new(
        medium: Medium,
        played_tracks: Vec<u64>,
        pieces: Vec<Piece>,
        original_bytes: u64,
    ) -> Result<Self> {
        let mut room = original_bytes.saturating_add(GROWTH_BYTES_MAX);
        for piece in &pieces {
            room = room.checked_sub(piece.len()).ok_or(Refusal::Damaged)?;
            if let Piece::Kept { start, len, coding } = *piece {
                if start.saturating_add(len) > original_bytes {
                    return Err(Refusal::Damaged);
                }
                if coding != Coding::Plain && len > FRAME_BYTES_MAX {
                    return Err(Refusal::TooLarge);
                }
            }
        }
        Ok(Self { medium, played_tracks, pieces })
    }

    /// Writes the copy. After a refusal or an error, what was written must be thrown away.
    pub fn follow(&self, mut original: impl Read + Seek, copy: impl Write) -> io::Result<Result> {
        let mut copy = BufWriter::with_capacity(JOINED_BYTES_MAX as usize, copy);
        let mut buffer = Vec::new();
        for piece in &self.pieces {
            match *piece {
                Piece::New(ref bytes) => copy.write_all(bytes)?,
                Piece::Zeros(len) => drop(io::copy(&mut io::repeat(0).take(len), &mut copy)?),
                Piece::Kept { start, len, coding } => {
                    original.seek(SeekFrom::Start(start))?;
                    let step = if coding == Coding::Plain { JOINED_BYTES_MAX } else { len };
                    let mut left = len;
                    while left > 0 {
                        let count = left.min(step) as usize;
                        buffer.resize(buffer.len().max(count), 0);
                        let bytes = &mut buffer[..count];
                        original.read_exact(bytes)?;
                        if let Err(refusal) = coding.clean(bytes) {
                            return Ok(Err(refusal));
                        }
                        copy.write_all(bytes)?;
                        left -= count as u64;
                    }
                }
            }
        }
        copy.flush().map(Ok)
    }
}
