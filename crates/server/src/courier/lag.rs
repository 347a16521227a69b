//! The work that a cached block skips, and how long it has lately taken.

use std::{collections::VecDeque, time::Duration};

use lru::LruCache;
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};
use shelf_net::{identity::ServerId, rpc::CONNECTIONS_MAX};
use tokio::time::{Instant, sleep};

const SAMPLES_MAX: usize = 16;
/// Without a bound, cached blocks could come no faster than their holders could send them.
const BACKLOG_MAX: Duration = Duration::from_millis(250);
/// Timers fire on the next whole millisecond, which is this much late on average.
const TIMER_LATE: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Work {
    /// A block's way from this holder, from its first byte to its last.
    Transfer(ServerId),
    /// The same from anyone, for a holder that has sent none yet.
    AnyTransfer,
    Decoding,
}

/// Times belong to holders and not to blocks, so they say nothing of when a block was loaded.
pub struct Lags(Mutex<(LruCache<Work, Line>, StdRng)>);

/// Work of one kind is done in turn, so skipped work waits its turn too.
#[derive(Default)]
struct Line {
    samples: VecDeque<Duration>,
    next_turn: Option<Instant>,
    last_end: Option<Instant>,
}

impl Lags {
    pub fn new(rng: StdRng) -> Self {
        Self(Mutex::new((LruCache::unbounded(), rng)))
    }

    /// Notes real work that has just ended, and waits for skipped work that was ahead of it.
    pub async fn record(&self, work: Work, took: Option<Duration>) {
        let end = {
            let (lines, _) = &mut *self.0.lock();
            for (work, took) in work.and_fallback().filter_map(|work| Some((work, took?))) {
                let samples = &mut line(lines, work).samples;
                samples.truncate(SAMPLES_MAX - 1);
                samples.push_front(took);
            }
            line(lines, work).last_end
        };
        wait_for(end.unwrap_or_else(Instant::now)).await;
    }

    /// Takes as long as `work` did on some recent occasion.
    pub async fn mimic(&self, work: Work) {
        let end = {
            let (lines, rng) = &mut *self.0.lock();
            let known = work.and_fallback().filter_map(|work| lines.peek(&work));
            let samples = known.map(|line| &line.samples).find(|samples| !samples.is_empty());
            let Some(samples) = samples else { return };
            let took = samples[rng.random_range(0..samples.len())];
            let least = samples.iter().fold(took, |least, it| least.min(*it));
            line(lines, work).take_turn(least, took)
        };
        wait_for(end).await;
    }
}

impl Work {
    fn and_fallback(self) -> impl Iterator<Item = Self> {
        std::iter::once(self).chain(matches!(self, Self::Transfer(_)).then_some(Self::AnyTransfer))
    }
}

impl Line {
    /// Only `least` keeps the line busy. The rest is a stall, which overlaps those of others.
    fn take_turn(&mut self, least: Duration, took: Duration) -> Instant {
        let now = Instant::now();
        let turn = self.next_turn.map_or(now, |turn| turn.clamp(now, now + BACKLOG_MAX));
        self.next_turn = Some(turn + least);
        *self.last_end.insert(self.last_end.unwrap_or(now).max(turn + took))
    }
}

fn line(lines: &mut LruCache<Work, Line>, work: Work) -> &mut Line {
    if lines.len() > CONNECTIONS_MAX {
        lines.pop_lru();
    }
    lines.get_or_insert_mut(work, Line::default)
}

async fn wait_for(end: Instant) {
    if let Some(wait) = end.saturating_duration_since(Instant::now()).checked_sub(TIMER_LATE) {
        sleep(wait).await;
    }
}
