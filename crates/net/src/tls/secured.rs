//! TLS as a layer of a [`Stream`].

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;

use crate::host::Stream;

/// The methods of [`Stream`] that a layer leaves to the one below it.
#[macro_export]
macro_rules! pass_down {
    ($this:ident, $below:expr, $below_mut:expr) => {
        fn adopt(&mut $this) -> io::Result<()> {
            $below_mut.adopt()
        }

        fn raw_bytes_read(&$this) -> u64 {
            $below.raw_bytes_read()
        }

        fn has_unread_bytes(&$this) -> bool {
            $below.has_unread_bytes()
        }

        fn is_unacknowledged_for(&$this, span: std::time::Duration) -> Option<bool> {
            $below.is_unacknowledged_for(span)
        }

        fn expect_rate(&mut $this, rate: u64) {
            $below_mut.expect_rate(rate);
        }

        fn begin_batch(
            &mut $this,
            tick: $crate::time::Instant,
            interval: std::time::Duration,
            bytes: usize,
        ) -> io::Result<()> {
            $below_mut.begin_batch(tick, interval, bytes)
        }
    };
}

/// The methods of [`AsyncWrite`] that follow from `poll_write_vectored`.
#[macro_export]
macro_rules! writes_are_vectored {
    () => {
        fn poll_write(
            self: Pin<&mut Self>,
            cx: &mut Context<'_>,
            buf: &[u8],
        ) -> Poll<io::Result<usize>> {
            self.poll_write_vectored(cx, &[IoSlice::new(buf)])
        }

        fn is_write_vectored(&self) -> bool {
            true
        }
    };
}

/// A finished TLS connection. Each write becomes records at once, so their sizes follow from its.
pub struct Secured<S>(pub TlsStream<S>);

impl<S: Stream> Stream for Secured<S> {
    pass_down!(self, self.0.get_ref().0, self.0.get_mut().0);

    fn hold_batches(&mut self, from_bytes: usize) {
        self.0.get_mut().0.hold_batches(from_bytes);
        // A batch is encrypted whole while it is held.
        match &mut self.0 {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(None),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(None),
        }
    }
}

impl<S: Stream> AsyncRead for Secured<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buf)
    }
}

impl<S: Stream> AsyncWrite for Secured<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
