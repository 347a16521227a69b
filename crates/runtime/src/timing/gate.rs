//! Lets a batch out in pieces, at random moments (R7).
//!
//! Equal sizes and ticks are not enough. Work that follows demand competes for processors and caches,
//! which shows in when a batch is ready, and in the gaps between the packets of one large write.

use std::{
    io::{self, IoSlice},
    task::{Context, Poll, ready},
    time::Duration,
};

use shelf_net::host::FAST_BATCH_BYTES;
use tokio::time::Instant;

use super::{alarm::Alarm, wander::Wander};

/// From a tick until its batch may leave. The runtime's timer may take 2 ms of it, and a handshake more.
const HOLD: Duration = Duration::from_millis(5);
/// For a reader's batch, which must not miss its guard's next tick.
const SLOW_SPREAD: Duration = Duration::from_millis(4);
/// A fast lane's work can make its client or courier wait milliseconds for a processor.
const FAST_SPREAD: Duration = Duration::from_millis(14);
/// The system hands this much to the network card as one, and the card times its packets.
const PIECE_BYTES_MAX: usize = 60_000;
const PIECE_GAP_MAX: Duration = Duration::from_millis(4);

pub(crate) struct Gate {
    alarm: Alarm,
    starts: Wander,
    gaps: Wander,
    batch: Option<Batch>,
}

/// What is left of the batch that is leaving.
struct Batch {
    moment: Instant,
    /// A batch that is still here at the next tick would cost that tick its own.
    deadline: Instant,
    gap_max: Duration,
    piece_bytes: usize,
    due_bytes: usize,
    later_pieces: usize,
}

impl Gate {
    pub(crate) fn new() -> io::Result<Self> {
        let [starts, gaps] = [(); 2].map(|()| Wander::new(crate::random()));
        Ok(Self { alarm: Alarm::new()?, starts, gaps, batch: None })
    }

    /// Says that the next `bytes` are the batch of `tick`.
    pub(crate) fn plan(&mut self, tick: Instant, interval: Duration, bytes: usize) {
        let (pieces, room) =
            (bytes.div_ceil(PIECE_BYTES_MAX).max(1), interval.saturating_sub(HOLD));
        let spread = if bytes < FAST_BATCH_BYTES { SLOW_SPREAD } else { FAST_SPREAD.min(room / 2) };
        self.batch = Some(Batch {
            moment: tick + HOLD + self.starts.draw(tick, spread),
            deadline: tick + interval,
            gap_max: PIECE_GAP_MAX.min(room / 2 / (pieces as u32 - 1).max(1)),
            piece_bytes: bytes / pieces,
            due_bytes: bytes / pieces,
            later_pieces: pieces - 1,
        });
    }

    /// Gives `write` as much of `bufs` as is due.
    pub(crate) fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
        write: impl FnOnce(&mut Context<'_>, &[IoSlice<'_>]) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let Some(batch) = &mut self.batch else { return write(cx, bufs) };
        ready!(self.alarm.poll_until(cx, batch.moment))?;
        // The last piece also takes whatever TLS has added.
        if batch.later_pieces == 0 {
            return write(cx, bufs);
        }
        let now = Instant::now();
        let written = ready!(write(cx, &first_bytes(bufs, batch.due_bytes)))?;
        batch.due_bytes -= written;
        if batch.due_bytes == 0 {
            // Counted from now, or a late piece would be given away by the next one's haste.
            let gap = self.gaps.draw_with_stalls(now, batch.gap_max);
            batch.moment = batch.deadline.min(now + gap);
            batch.due_bytes = batch.piece_bytes;
            batch.later_pieces -= 1;
        }
        Poll::Ready(Ok(written))
    }
}

fn first_bytes<'a>(bufs: &'a [IoSlice<'_>], mut count: usize) -> Vec<IoSlice<'a>> {
    let cut = |buf: &'a IoSlice<'_>| {
        let part = &buf[..buf.len().min(count)];
        count -= part.len();
        (!part.is_empty()).then(|| IoSlice::new(part))
    };
    bufs.iter().filter_map(cut).collect()
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[tokio::test]
    async fn a_batch_leaves_whole_in_pieces_and_never_early() {
        let (mut gate, tick) = (Gate::new().unwrap(), Instant::now());
        gate.plan(tick, 40 * MS, 150_000);
        let batch: Vec<u8> = (0..150_200u32).map(|n| (n % 251) as u8).collect();
        let (mut sent, mut sizes) = (Vec::new(), Vec::new());
        while sent.len() < batch.len() {
            let records: Vec<_> = batch[sent.len()..].chunks(16_406).map(IoSlice::new).collect();
            let mut write = |_: &mut Context<'_>, bufs: &[IoSlice<'_>]| {
                assert!(tick.elapsed() >= HOLD);
                bufs.iter().for_each(|buf| sent.extend_from_slice(buf));
                Poll::Ready(Ok(bufs.iter().map(|buf| buf.len()).sum()))
            };
            sizes.push(poll_fn(|cx| gate.poll_write(cx, &records, &mut write)).await.unwrap());
        }
        assert!(sent == batch);
        assert_eq!(sizes, [50_000, 50_000, 50_200]);
    }

    #[tokio::test]
    async fn every_batch_is_planned_after_the_hold_and_to_end_within_its_tick() {
        let (mut gate, tick) = (Gate::new().unwrap(), Instant::now());
        for (interval, bytes, spread) in [
            (100 * MS, 320, SLOW_SPREAD),
            (50 * MS, 27_117, FAST_SPREAD),
            (40 * MS, 519_012, FAST_SPREAD),
            (20 * MS, 2_000_000, FAST_SPREAD),
        ] {
            for tick in (0..1000).map(|count| tick + count * interval) {
                gate.plan(tick, interval, bytes);
                let Batch { moment, gap_max, later_pieces, .. } = gate.batch.take().unwrap();
                assert!((HOLD..HOLD + spread).contains(&(moment - tick)));
                assert!(moment + gap_max * later_pieces as u32 <= tick + interval);
            }
        }
    }

    #[tokio::test]
    async fn a_batch_whose_tick_is_over_waits_for_nothing() {
        let (mut gate, batch) = (Gate::new().unwrap(), [0; 150_000]);
        gate.plan(Instant::now() - 40 * MS, 40 * MS, batch.len());
        let mut cx = Context::from_waker(std::task::Waker::noop());
        for _ in 0..3 {
            let write = |_: &mut Context<'_>, bufs: &[IoSlice<'_>]| Poll::Ready(Ok(bufs[0].len()));
            assert!(gate.poll_write(&mut cx, &[IoSlice::new(&batch)], write).is_ready());
        }
    }
}
