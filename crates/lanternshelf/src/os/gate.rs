//! Lets a batch out at moments that were drawn in advance (R7).
//!
//! Equal sizes and ticks are not enough. Work that follows demand competes for processors and caches,
//! which shows in when a batch is ready, and in the gaps between the packets of one large write.

use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    task::{Context, Poll, ready},
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_net::host::FAST_BATCH_BYTES;
use tokio::time::Instant;

use super::alarm::{Alarm, draw};

/// From a tick until its batch may leave. The runtime's timer may take 2 ms of it, and a handshake more.
const HOLD: Duration = Duration::from_millis(5);
/// For a reader's batch, which must not miss its guard's next tick.
const SLOW_SPREAD: Duration = Duration::from_millis(1);
/// A fast lane's work can make its client or courier wait milliseconds for a processor.
const FAST_SPREAD: Duration = Duration::from_millis(14);
/// The system hands this much to the network card as one, and the card times its packets.
const PIECE_BYTES_MAX: usize = 60_000;
const PIECE_GAP_MAX: Duration = Duration::from_millis(4);

pub(super) struct Gate {
    alarm: Alarm,
    rng: StdRng,
    pieces: VecDeque<Piece>,
}

struct Piece {
    moment: Instant,
    bytes: usize,
}

impl Gate {
    pub(super) fn new() -> io::Result<Self> {
        let rng = StdRng::from_seed(super::random());
        Ok(Self { alarm: Alarm::new()?, rng, pieces: VecDeque::new() })
    }

    /// Draws the moments for the next `bytes`, which are the batch of `tick`.
    pub(super) fn plan(&mut self, tick: Instant, interval: Duration, bytes: usize) {
        self.pieces.clear();
        self.pieces.extend(pieces(&mut self.rng, tick, interval, bytes));
    }

    /// Gives `write` as much of `bufs` as is due.
    pub(super) fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
        write: impl FnOnce(&mut Context<'_>, &[IoSlice<'_>]) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let Some(piece) = self.pieces.front_mut() else { return write(cx, bufs) };
        ready!(self.alarm.poll_until(cx, piece.moment))?;
        let written = ready!(write(cx, &first_bytes(bufs, piece.bytes)))?;
        piece.bytes -= written;
        self.pieces.pop_front_if(|piece| piece.bytes == 0);
        Poll::Ready(Ok(written))
    }
}

/// All come before the next tick, which would otherwise lose its own batch.
fn pieces(
    rng: &mut impl Rng,
    tick: Instant,
    interval: Duration,
    bytes: usize,
) -> impl Iterator<Item = Piece> {
    let (count, room) = (bytes.div_ceil(PIECE_BYTES_MAX), interval.saturating_sub(HOLD));
    let spread = if bytes < FAST_BATCH_BYTES { SLOW_SPREAD } else { FAST_SPREAD.min(room / 2) };
    let gap_max = PIECE_GAP_MAX.min(room / 2 / count.saturating_sub(1).max(1) as u32);
    let mut moment = tick + HOLD;
    (1..=count).map(move |number| {
        // Each follows the last one's plan, so a delay that they share leaves their gaps as drawn.
        moment += draw(rng, if number == 1 { spread } else { gap_max });
        // The last also takes whatever TLS has added.
        Piece { moment, bytes: if number == count { usize::MAX } else { bytes / count } }
    })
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

    #[test]
    fn pieces_leave_in_order_between_the_hold_and_the_next_tick() {
        let (mut rng, tick) = (StdRng::seed_from_u64(1), Instant::now());
        for _ in 0..2000 {
            let (interval, bytes) = (MS * rng.random_range(20..400), rng.random_range(1..5 << 20));
            let moments = pieces(&mut rng, tick, interval, bytes).map(|piece| piece.moment);
            assert!([tick + HOLD].into_iter().chain(moments).chain([tick + interval]).is_sorted());
        }
    }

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
}
