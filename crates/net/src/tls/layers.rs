//! What every layer of a [`Stream`](crate::host::Stream) has in common.

/// The methods of `Stream` that a layer leaves to the one below it.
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

/// The methods of `AsyncWrite` that follow from `poll_write_vectored`.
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
