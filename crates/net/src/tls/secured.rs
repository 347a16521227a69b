//! TLS as a layer of a [`Stream`].

use std::{
    cell::Cell,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{
    invalid,
    records::{OVERHEAD_BYTES, Opened, RECORD_BYTES_MAX, Records, TEXT_BYTES_MAX},
};
use crate::{host::Stream, pass_down, writes_are_vectored};

/// The most that is read at once, or taken of a write that is not held.
const STEP_BYTES: usize = 4 * TEXT_BYTES_MAX;

thread_local! {
    // Shared by a thread's connections, so that they stay in the processor's cache.
    static INCOMING: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    static OUTGOING: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A finished TLS connection. Each write becomes records at once, so their sizes follow from its.
///
/// It has buffers only while bytes wait in them, since a guard has thousands of quiet connections.
pub(super) struct Secured<S, Data> {
    below: S,
    pub(super) records: Records<Data>,
    /// The start of a record whose end has not come.
    partial: Vec<u8>,
    /// Data that the last read had no room for.
    unread: Bytes,
    /// Set once no more data will come: as it should, or for this reason.
    ending: Option<Result<(), Box<rustls::Error>>>,
    /// Records that the stream below has not taken.
    unsent: Bytes,
    write_bytes_max: usize,
    has_sent_end: bool,
}

impl<S: Stream, Data> Secured<S, Data> {
    pub(super) fn new(below: S, records: Records<Data>) -> Self {
        Self {
            below,
            records,
            partial: Vec::new(),
            unread: Bytes::new(),
            ending: None,
            unsent: Bytes::new(),
            write_bytes_max: STEP_BYTES,
            has_sent_end: false,
        }
    }

    /// Reads the stream below once, by way of `room`, and opens the records that this completes.
    fn poll_records(
        &mut self,
        cx: &mut Context<'_>,
        room: &mut Vec<u8>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // The first part is left for the start of a record that came earlier.
        room.resize(RECORD_BYTES_MAX + STEP_BYTES, 0);
        let mut fresh = ReadBuf::new(&mut room[RECORD_BYTES_MAX..]);
        ready!(Pin::new(&mut self.below).poll_read(cx, &mut fresh))?;
        let count = fresh.filled().len();
        if count == 0 {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        let partial = std::mem::take(&mut self.partial);
        let mut rest = &mut room[RECORD_BYTES_MAX - partial.len()..RECORD_BYTES_MAX + count];
        rest[..partial.len()].copy_from_slice(&partial);
        let mut unread = Vec::new();
        while self.ending.is_none() {
            match self.records.open(&mut rest) {
                Ok(Some(Opened::Data(data))) => {
                    let (now, later) = data.split_at(data.len().min(buf.remaining()));
                    buf.put_slice(now);
                    if unread.is_empty() && !later.is_empty() {
                        unread.reserve_exact(later.len() + rest.len());
                    }
                    unread.extend_from_slice(later);
                }
                Ok(Some(Opened::End)) => self.ending = Some(Ok(())),
                Ok(None) => {
                    self.partial = rest.to_vec();
                    break;
                }
                Err(error) => self.ending = Some(Err(error.into())),
            }
        }
        if !unread.is_empty() {
            self.unread = unread.into();
        }
        Poll::Ready(Ok(()))
    }

    /// Seals the first `count` bytes of `bufs` into `out`, in records that are as long as may be.
    fn seal(&mut self, bufs: &[IoSlice<'_>], count: usize, out: &mut Vec<u8>) -> io::Result<()> {
        out.clear();
        out.reserve_exact(count + count.div_ceil(TEXT_BYTES_MAX) * OVERHEAD_BYTES);
        let (mut bufs, mut buf) = (bufs.iter(), &[][..]);
        for start in (0..count).step_by(TEXT_BYTES_MAX) {
            let fill = |out: &mut Vec<u8>| {
                let end = out.len() + TEXT_BYTES_MAX.min(count - start);
                while out.len() < end {
                    if buf.is_empty() {
                        buf = bufs.next().expect("they hold `count` bytes");
                    }
                    let (now, later) = buf.split_at(buf.len().min(end - out.len()));
                    out.extend_from_slice(now);
                    buf = later;
                }
            };
            self.records.seal(out, fill).map_err(invalid)?;
        }
        Ok(())
    }

    fn poll_unsent(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.unsent.is_empty() {
            ready!(poll_write_all(&mut self.below, cx, &mut self.unsent))?;
            self.unsent = Bytes::new();
        }
        Poll::Ready(Ok(()))
    }
}

/// Advances `bytes` by what `stream` takes.
fn poll_write_all(
    stream: &mut impl Stream,
    cx: &mut Context<'_>,
    bytes: &mut impl Buf,
) -> Poll<io::Result<()>> {
    while bytes.has_remaining() {
        match ready!(Pin::new(&mut *stream).poll_write(cx, bytes.chunk()))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            count => bytes.advance(count),
        }
    }
    Poll::Ready(Ok(()))
}

impl<S: Stream, Data: Send + Unpin> Stream for Secured<S, Data> {
    pass_down!(self, self.below, self.below);

    fn hold_batches(&mut self, from_bytes: usize) {
        self.below.hold_batches(from_bytes);
        // A batch is encrypted whole while it is held.
        self.write_bytes_max = usize::MAX;
    }
}

impl<S: Stream, Data> AsyncRead for Secured<S, Data> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let left = buf.remaining();
        while left > 0 && buf.remaining() == left {
            if !self.unread.is_empty() {
                let count = self.unread.len().min(left);
                // A split that takes everything frees the buffer.
                buf.put_slice(&self.unread.split_to(count));
            } else if let Some(ending) = self.ending.clone() {
                return Poll::Ready(ending.map_err(|error| invalid(*error)));
            } else {
                let mut room = INCOMING.take();
                let outcome = self.poll_records(cx, &mut room, buf);
                INCOMING.set(room);
                ready!(outcome)?;
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: Stream, Data> AsyncWrite for Secured<S, Data> {
    writes_are_vectored!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_unsent(cx))?;
        if self.has_sent_end {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let count = self.write_bytes_max.min(bufs.iter().map(|buf| buf.len()).sum());
        let mut records = OUTGOING.take();
        self.seal(bufs, count, &mut records)?;
        let mut rest = &records[..];
        if poll_write_all(&mut self.below, cx, &mut rest)?.is_pending() {
            let sent = records.len() - rest.len();
            self.unsent = Bytes::from(records.into_boxed_slice()).slice(sent..);
        } else if records.capacity() < 2 * STEP_BYTES {
            OUTGOING.set(records);
        }
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(cx))?;
        Pin::new(&mut self.below).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(cx))?;
        if !std::mem::replace(&mut self.has_sent_end, true) {
            let mut record = Vec::new();
            self.records.seal_end(&mut record);
            self.unsent = record.into();
            ready!(self.poll_unsent(cx))?;
        }
        match ready!(Pin::new(&mut self.below).poll_shutdown(cx)) {
            // The other end has been quicker.
            Err(error) if error.kind() == io::ErrorKind::NotConnected => Poll::Ready(Ok(())),
            outcome => Poll::Ready(outcome),
        }
    }
}
