//! Reads a busy socket in large gulps.
//!
//! rustls asks for 4 KiB at a time, which would be nine system calls for one block.

use std::{
    io,
    pin::{Pin, pin},
    task::{Context, Poll, Waker, ready},
};

use bytes::{Buf, BytesMut};
use tokio::{
    io::{AsyncRead, AsyncReadExt, ReadBuf},
    net::TcpStream,
    task::coop::unconstrained,
};
use tokio_util::io::poll_read_buf;

const GULP_BYTES: usize = 64 * 1024;

/// Holds memory only while it holds unread bytes, since a guard has thousands of quiet sockets.
#[derive(Default)]
pub(super) struct ReadAhead {
    unread: BytesMut,
    /// The last read filled its buffer, so more is probably waiting.
    is_busy: bool,
}

impl ReadAhead {
    pub(super) fn is_empty(&self) -> bool {
        self.unread.is_empty()
    }

    /// Takes the `bytes` that wait, in one call. Later ones wake nobody.
    pub(super) fn take(&mut self, tcp: &mut TcpStream, bytes: usize) -> Poll<io::Result<usize>> {
        // Room left over tells the runtime that the socket is empty, which saves it asking.
        self.unread.reserve(bytes + 1);
        let read = unconstrained(tcp.read_buf(&mut self.unread));
        pin!(read).poll(&mut Context::from_waker(Waker::noop()))
    }

    pub(super) fn poll_read(
        &mut self,
        source: Pin<&mut impl AsyncRead>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            if !std::mem::take(&mut self.is_busy) {
                ready!(source.poll_read(cx, buf))?;
                self.is_busy = buf.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            let mut gulp = BytesMut::with_capacity(GULP_BYTES);
            self.is_busy = ready!(poll_read_buf(source, cx, &mut gulp))? == GULP_BYTES;
            self.unread = gulp;
        }
        let count = self.unread.len().min(buf.remaining());
        buf.put_slice(&self.unread[..count]);
        self.unread.advance(count);
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn every_byte_comes_in_order_and_the_buffer_is_given_back() {
        for (total, pipe_bytes) in [(0, 1), (4096, 4096), (300_000, 5000), (300_000, 1 << 20)] {
            let sent: Vec<u8> = (0..total).map(|n: u32| (n % 251) as u8).collect();
            let (mut near, mut far) = duplex(pipe_bytes);
            let write = async {
                near.write_all(&sent).await.unwrap();
                drop(near);
            };
            let (mut ahead, mut received, mut room) = (ReadAhead::default(), vec![], [0; 4096]);
            let read = async {
                loop {
                    let mut buf = ReadBuf::new(&mut room);
                    poll_fn(|cx| ahead.poll_read(Pin::new(&mut far), cx, &mut buf)).await.unwrap();
                    match buf.filled() {
                        [] => break,
                        bytes => received.extend_from_slice(bytes),
                    }
                }
            };
            tokio::join!(write, read);
            assert!(received == sent && ahead.unread.capacity() == 0, "{total} by {pipe_bytes}");
        }
    }
}
