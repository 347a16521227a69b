//! Frames, and the queue that writes many of them at once.

use std::{io, mem};

use parking_lot::Mutex;
use serde::Serialize;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::Notify,
};

use super::{CallError, STALL_MAX};
use crate::{host::is_other_version, time::timeout};

/// The largest request or reply. The roster of a full fleet fits several times.
pub const BODY_BYTES_MAX: usize = 4 << 20;
const HEADER_BYTES: usize = 9;
/// Memory is set aside in steps of this size, so a length alone costs little.
const READ_STEP_BYTES: usize = 64 << 10;

/// The request that every router answers by itself.
pub const PING: u8 = 0;
/// The number of a ping that wants no reply. No call has it.
pub const UNANSWERED: u32 = u32::MAX;

// The tags of replies. A request's tag is its kind.
pub const DONE: u8 = 0;
pub const BUSY: u8 = 1;
pub const UNSUPPORTED: u8 = 2;
pub const TOO_LARGE: u8 = 3;

/// An encoded frame: body length, call number, tag, body.
pub struct Frame(Vec<u8>);

impl Frame {
    pub fn empty(tag: u8) -> Self {
        let mut bytes = vec![0; HEADER_BYTES];
        bytes[8] = tag;
        Self(bytes)
    }

    /// Encodes straight into the frame, so a block is copied once.
    pub fn new<T: Serialize>(tag: u8, message: &T) -> Option<Self> {
        let mut bytes = postcard::to_io(message, Self::empty(tag).0).ok()?;
        let len = bytes.len() - HEADER_BYTES;
        bytes[..4].copy_from_slice(&(len as u32).to_le_bytes());
        (len <= BODY_BYTES_MAX).then_some(Self(bytes))
    }

    pub async fn read(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        Self::read_within(from, BODY_BYTES_MAX).await
    }

    /// Skips a body of over `bytes_max`, which leaves a frame that [is cut](Self::is_cut).
    pub async fn read_within(
        from: &mut (impl AsyncRead + Unpin),
        bytes_max: usize,
    ) -> io::Result<Self> {
        let mut header = [0; HEADER_BYTES];
        from.read_exact(&mut header).await?;
        if is_other_version(&header) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let [a, b, c, d, ..] = header;
        let mut left = u32::from_le_bytes([a, b, c, d]) as usize;
        if left > BODY_BYTES_MAX {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "oversized frame"));
        }
        if left > bytes_max {
            let skipped =
                tokio::io::copy(&mut from.take(left as u64), &mut tokio::io::sink()).await?;
            let is_whole = skipped == left as u64;
            return is_whole
                .then(|| Self(header.into()))
                .ok_or(io::ErrorKind::UnexpectedEof.into());
        }
        let mut bytes = Vec::with_capacity(HEADER_BYTES + left.min(READ_STEP_BYTES));
        bytes.extend_from_slice(&header);
        while left > 0 {
            bytes.reserve(left.min(READ_STEP_BYTES));
            match (&mut *from).take(left as u64).read_buf(&mut bytes).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => left -= read,
            }
        }
        Ok(Self(bytes))
    }

    pub fn is_cut(&self) -> bool {
        self.body().is_empty() && self.0[..4] != [0; 4]
    }

    pub fn numbered(mut self, number: u32) -> Self {
        self.0[4..8].copy_from_slice(&number.to_le_bytes());
        self
    }

    pub fn number(&self) -> u32 {
        u32::from_le_bytes([self.0[4], self.0[5], self.0[6], self.0[7]])
    }

    pub fn tag(&self) -> u8 {
        self.0[8]
    }

    pub fn body(&self) -> &[u8] {
        &self.0[HEADER_BYTES..]
    }

    /// The body of a reply, unless the peer declined the call.
    pub fn outcome(&self) -> Result<&[u8], CallError> {
        match self.tag() {
            DONE => Ok(self.body()),
            BUSY => Err(CallError::Busy),
            UNSUPPORTED => Err(CallError::Unsupported),
            TOO_LARGE => Err(CallError::TooLarge),
            _ => Err(CallError::Malformed),
        }
    }
}

/// Frames waiting for one connection. It holds no memory while idle, as most connections are.
///
/// Each frame comes with a `T` that is dropped once the frame is written.
pub struct Outbox<T> {
    queued: Mutex<(Vec<u8>, Vec<T>)>,
    filled: Notify,
}

impl<T> Outbox<T> {
    pub fn new() -> Self {
        Self { queued: Mutex::default(), filled: Notify::new() }
    }

    pub fn bytes(&self) -> usize {
        self.queued.lock().0.len()
    }

    pub fn push(&self, frame: Frame, until_written: T) {
        let (bytes, held) = &mut *self.queued.lock();
        held.push(until_written);
        if bytes.is_empty() {
            *bytes = frame.0;
            self.filled.notify_one();
        } else {
            bytes.extend_from_slice(&frame.0);
        }
    }

    /// Writes all that has gathered since the last write, until the connection fails or stalls.
    pub async fn drain(&self, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
        loop {
            self.filled.notified().await;
            let (bytes, _held) = mem::take(&mut *self.queued.lock());
            let write = async {
                to.write_all(&bytes).await?;
                to.flush().await
            };
            timeout(STALL_MAX, write).await??;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_layout_is_pinned() {
        let frame = Frame::new(10, &(7u8, 300u16)).unwrap().numbered(0x0102);
        assert_eq!(frame.0, [3, 0, 0, 0, 2, 1, 0, 0, 10, 7, 0xac, 2]);
    }

    #[tokio::test]
    async fn frames_end_where_their_length_says() {
        let long = Frame::new(1, &bytes::Bytes::from(vec![9; 200_000])).unwrap();
        let wire = [long.0.clone(), Frame::empty(2).0].concat();
        let mut wire = &wire[..];
        assert_eq!(Frame::read(&mut wire).await.unwrap().0, long.0);
        assert_eq!(Frame::read(&mut wire).await.unwrap().tag(), 2);
        assert!(Frame::read(&mut &long.0[..100_000]).await.is_err());
    }

    #[tokio::test]
    async fn a_body_past_the_readers_limit_is_not_kept() {
        let long = Frame::new(1, &bytes::Bytes::from(vec![9; 200_000])).unwrap().numbered(5);
        let wire = [long.0.clone(), Frame::empty(2).0].concat();
        let mut wire = &wire[..];
        let cut = Frame::read_within(&mut wire, 100).await.unwrap();
        assert!(cut.is_cut() && cut.0.capacity() < 100 && cut.number() == 5);
        let next = Frame::read_within(&mut wire, 100).await.unwrap();
        assert!(!next.is_cut() && next.tag() == 2);
        assert!(Frame::read_within(&mut &long.0[..100_000], 100).await.is_err());
    }

    #[tokio::test]
    async fn oversized_frames_are_refused_both_ways() {
        assert!(Frame::new(1, &bytes::Bytes::from(vec![0; BODY_BYTES_MAX])).is_none());
        let error = Frame::read(&mut &[0xff; HEADER_BYTES][..]).await.err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}
