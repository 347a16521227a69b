//! How long a reply took to arrive, from its first byte to its last.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{host::Stream, time::Instant};

/// A reply that begins sooner than this after another may have piled up behind it.
const GAP_MIN: Duration = Duration::from_micros(500);

/// Runs from the first byte that a [`Timed`] stream receives.
#[derive(Default)]
pub struct Stopwatch(Mutex<Marks>);

#[derive(Default)]
struct Marks {
    began: Option<Instant>,
    stopped: Option<Instant>,
}

pub struct Timed<'a> {
    pub stream: Box<dyn Stream>,
    pub stopwatch: &'a Stopwatch,
}

impl Stopwatch {
    /// The time so far, unless the last reply may have hidden some. The next byte starts it again.
    pub fn stop(&self) -> Option<Duration> {
        let (mut marks, now) = (self.0.lock(), Instant::now());
        let (before, began) = (marks.stopped.replace(now), marks.began.take()?);
        before.is_none_or(|before| before + GAP_MIN < began).then(|| now - began)
    }
}

impl AsyncRead for Timed<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = self.stream.raw_bytes_read();
        let read = Pin::new(&mut self.stream).poll_read(cx, buffer);
        if read.is_ready() || self.stream.raw_bytes_read() != before {
            self.stopwatch.0.lock().began.get_or_insert_with(Instant::now);
        }
        read
    }
}

impl AsyncWrite for Timed<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
