//! Drives one link: a batch on every tick, and frames in as they come.

use std::{
    cell::RefCell,
    future::{Future, poll_fn},
    io,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::task::AtomicWaker;
use shelf_circuit::message::HANDSHAKE_BYTES_MAX;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{
    buffers,
    frame::{BULK_PART_BYTES_MAX, CircuitId, Deframer, Frame, Kind, Sink},
    prefetch,
};
use crate::{
    host::Stream,
    time::{Instant, sleep_until},
    trace,
};

/// A server sleeps for up to this long, and then serves all links. A wake-up costs more than several
/// batches, and what arrives meanwhile would have waited for some link's tick anyway.
pub const HEARTBEAT: Duration = Duration::from_millis(25);

const READ_BYTES_MAX: usize = 64 * 1024;
/// Reads between two looks at the clock, so that a flood cannot starve the tick.
const READS_PER_POLL: usize = 16;
/// A timer that rings later than this shows that the process was not running.
const PAUSE_MIN: Duration = Duration::from_millis(10);

thread_local! {
    /// Shared by a thread's links, so that it stays in the processor's cache.
    static ROOM: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES_MAX]);
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the connection broke: {0}")]
    Io(#[from] io::Error),
    #[error("the other end broke the link's rules")]
    Violation,
    #[error("the other end went silent")]
    Silent,
    #[error("the other end has no room")]
    Refused,
    #[error("the link is no longer needed")]
    Unused,
}

/// One end of a link. It touches no socket and reads no clock.
pub trait Endpoint {
    /// Whether its batches pass on what other links have brought.
    const FORWARDS: bool = false;

    /// The longest cell that the other end may send.
    fn cell_bytes_max(&self) -> usize;

    /// The time until the tick after this one.
    fn interval(&self) -> Duration;

    /// When the link has just changed its pace: how long from now until its next tick.
    fn rephase(&mut self, now: Instant) -> Option<Duration>;

    /// `silence` counts only ticks that this end was awake for, so its own pause blames nobody.
    fn handle_tick(&mut self, now: Instant, silence: Duration) -> Result<(), LinkError>;

    /// Makes this tick's batch. Skipped while the connection has not taken the last one.
    fn fill(&mut self, now: Instant, batch: &mut Vec<u8>);

    /// Frames for these circuits come next, so it may [`prefetch`] what it will need for them.
    fn expect(&self, _circuits: impl Iterator<Item = CircuitId>) {}

    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<(), LinkError>;

    /// Some bytes arrived, if only padding.
    fn handle_bytes(&mut self, _now: Instant, _count: usize) -> Result<(), LinkError> {
        Ok(())
    }

    /// This process did not run for `pause`, so the other end is not to blame for that time.
    fn handle_pause(&mut self, _pause: Duration) {}

    /// Judges the other end, after all that has arrived is read. Returns when to be called again
    /// at the latest, if that may be before the next tick.
    fn check_deadlines(&mut self, _now: Instant, _stream: &dyn Stream) -> Option<Instant> {
        None
    }
}

/// Runs `endpoint` over `stream` until the link ends. Waking `waker` makes it ask for a new phase.
pub async fn run<E: Endpoint>(
    stream: Box<dyn Stream>,
    endpoint: &mut E,
    waker: &AtomicWaker,
) -> LinkError {
    let mut wire = Wire {
        stream,
        main: Deframer::new(endpoint.cell_bytes_max().max(BULK_PART_BYTES_MAX)),
        bulk: Deframer::new(HANDSHAKE_BYTES_MAX),
        batch: Vec::new(),
        written: None,
        heard: true,
        has_news: true,
    };
    let mut timer = pin!(sleep_until(Instant::now()));
    let (mut last_tick, mut tick) = (timer.deadline(), timer.deadline());
    let (mut silence, mut has_yielded) = (Duration::ZERO, false);
    let mut departures = trace::Departures::new();
    let mut step = |cx: &mut Context<'_>| -> Result<(), LinkError> {
        prefetch(&*wire.stream);
        prefetch(endpoint);
        wire.has_news |= waker.take().is_none();
        waker.register(cx.waker());
        let now = Instant::now();
        let overslept = now.saturating_duration_since(timer.deadline());
        if overslept > PAUSE_MIN {
            endpoint.handle_pause(overslept);
        }
        // After a heartbeat's sleep every link reads before any sends, or cells would miss their tick.
        has_yielded = E::FORWARDS && now > tick && !has_yielded;
        if has_yielded {
            cx.waker().wake_by_ref();
            return wire.read(cx, now, endpoint);
        }
        if now >= tick {
            // A tick that was brought forward stands for less than a whole interval.
            let awake = endpoint.interval().min(tick - last_tick);
            last_tick = tick;
            let heard = std::mem::take(&mut wire.heard);
            silence = if heard { Duration::ZERO } else { silence + awake };
            endpoint.handle_tick(now, silence)?;
            // After a late wake-up, the last batch may only be waiting for us.
            wire.write(cx)?;
            if wire.written.is_none() {
                endpoint.fill(now, &mut wire.batch);
                departures.note(&wire.batch);
                wire.stream.begin_batch(tick, endpoint.interval(), wire.batch.len())?;
                wire.written = Some(0);
            }
            tick = next_tick(tick, endpoint.interval(), now);
        }
        wire.write(cx)?;
        wire.read(cx, now, endpoint)?;
        // A held stream wakes this task several times a tick, mostly with nothing for the endpoint.
        if std::mem::take(&mut wire.has_news) || now >= timer.deadline() {
            let deadline = endpoint.check_deadlines(now, &*wire.stream);
            if let Some(delay) = endpoint.rephase(now) {
                tick = now + delay;
            }
            let wake_at = deadline.map_or(tick, |deadline| deadline.min(tick));
            if timer.deadline() != wake_at {
                timer.as_mut().reset(wake_at);
            }
        }
        if timer.deadline() <= now || timer.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
        Ok(())
    };
    poll_fn(|cx| step(cx).err().map_or(Poll::Pending, Poll::Ready)).await
}

/// The next point on the grid. Missed ticks are skipped, never made up (R7).
fn next_tick(last: Instant, interval: Duration, now: Instant) -> Instant {
    // Only links between relays tick this often. One heartbeat can span two of their ticks.
    if interval <= HEARTBEAT && now < last + 2 * HEARTBEAT {
        return last + interval;
    }
    let into_interval = now.saturating_duration_since(last).as_nanos() % interval.as_nanos();
    now.max(last) + interval - Duration::from_nanos(into_interval as u64)
}

struct Wire {
    stream: Box<dyn Stream>,
    main: Deframer,
    bulk: Deframer,
    batch: Vec<u8>,
    /// How much of `batch` the connection has taken, until all of it is flushed.
    written: Option<usize>,
    heard: bool,
    /// Whether bytes have come, or the waker has rung, since the endpoint was last asked for its times.
    has_news: bool,
}

impl Wire {
    fn write(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        while let Some(written) = self.written {
            let stream = Pin::new(&mut self.stream);
            let step = match &self.batch[written..] {
                [] => stream.poll_flush(cx)?.map(|()| None),
                rest => stream.poll_write(cx, rest)?.map(|count| Some(written + count)),
            };
            match step {
                Poll::Pending => break,
                Poll::Ready(next) if next == self.written => Err(io::ErrorKind::WriteZero)?,
                Poll::Ready(next) => self.written = next,
            }
            if self.written.is_none() {
                buffers::give_back(&mut self.batch);
            }
        }
        Ok(())
    }

    fn read(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        endpoint: &mut impl Endpoint,
    ) -> Result<(), LinkError> {
        ROOM.with_borrow_mut(|room| {
            for _ in 0..READS_PER_POLL {
                let mut room = ReadBuf::new(room);
                let outcome = self.poll_fill(cx, &mut room);
                if let bytes @ [_, ..] = room.filled_mut() {
                    (self.heard, self.has_news) = (true, true);
                    endpoint.handle_bytes(now, bytes.len())?;
                    self.main.feed(bytes, &mut Arrival { endpoint, bulk: &mut self.bulk, now })?;
                }
                if outcome?.is_pending() {
                    return Ok(());
                }
            }
            cx.waker().wake_by_ref();
            Ok(())
        })
    }

    fn poll_fill(&mut self, cx: &mut Context<'_>, room: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        while let left @ 1.. = room.remaining() {
            ready!(Pin::new(&mut self.stream).poll_read(cx, room))?;
            if room.remaining() == left {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// Gives an endpoint the frames of both streams.
struct Arrival<'a, E> {
    endpoint: &'a mut E,
    bulk: &'a mut Deframer,
    now: Instant,
}

impl<E: Endpoint> Sink for Arrival<'_, E> {
    fn expect(&mut self, circuits: impl Iterator<Item = CircuitId>) {
        self.endpoint.expect(circuits);
    }

    fn take(&mut self, frame: Frame<'_>) -> Result<(), LinkError> {
        if trace::IS_BUILT && frame.kind == Kind::Cell {
            let name = trace::name(frame.body);
            let outcome = self.endpoint.handle_frame(self.now, Frame { body: frame.body, ..frame });
            trace!("came {name} {}", trace::inner_name(frame.body));
            return outcome;
        } else if frame.kind != Kind::Bulk {
            return self.endpoint.handle_frame(self.now, frame);
        }
        self.bulk.extend(frame.body);
        while let Some(frame) = self.bulk.next_frame()? {
            self.endpoint.handle_frame(self.now, frame)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lane::Lane;

    #[test]
    fn a_late_tick_stays_on_the_grid_and_is_not_made_up() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        assert_eq!(next_tick(start, ms(100), start), start + ms(100));
        assert_eq!(next_tick(start, ms(100), start + ms(3)), start + ms(100));
        assert_eq!(next_tick(start, ms(100), start + ms(950)), start + ms(1000));
    }

    #[test]
    fn a_heartbeat_costs_a_relay_no_tick_and_gives_a_client_none_back() {
        let (start, late) = (Instant::now(), HEARTBEAT / 10);
        assert_eq!(next_tick(start, HEARTBEAT, start + HEARTBEAT + late), start + HEARTBEAT);
        assert_eq!(next_tick(start, HEARTBEAT, start + HEARTBEAT * 2), start + HEARTBEAT * 3);
        for tick in Lane::ALL.into_iter().chain(Lane::SPARE).map(Lane::tick) {
            assert_eq!(next_tick(start, tick, start + tick + late), start + tick * 2);
        }
    }
}
