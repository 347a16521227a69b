//! The work that a cached block skips, and how long it has lately taken.

use std::{collections::VecDeque, time::Duration};

use lru::LruCache;
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng, seq::IteratorRandom};
use shelf_net::{identity::ServerId, rpc::CONNECTIONS_MAX};
use tokio::time::{Instant, sleep};

const SAMPLES_MAX: usize = 16;
/// Without a bound, cached blocks could come no faster than their holders could send them.
const BACKLOG_MAX: Duration = Duration::from_millis(250);
/// Timers fire on the next whole millisecond, which is this much late on average.
const TIMER_LATE: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum LagKind {
    /// A block's way from this holder, from its first byte to its last.
    Transfer(ServerId),
    /// The latest such from each of several holders, for one that has sent none yet.
    AnyTransfer,
    /// A call to this holder, apart from the transfer of its reply.
    Call(ServerId),
    Decoding,
}

/// Times belong to holders and not to blocks, so they say nothing of when a block was loaded.
pub struct Lags(Mutex<(LruCache<LagKind, Timings>, StdRng)>);

/// Work of one kind is done in turn, so skipped work waits its turn too.
#[derive(Default)]
struct Timings {
    samples: VecDeque<(LagKind, Duration)>,
    next_turn: Option<Instant>,
    last_end: Option<Instant>,
}

impl Lags {
    pub fn new(rng: StdRng) -> Self {
        Self(Mutex::new((LruCache::unbounded(), rng)))
    }

    /// Notes real work that has just ended, and waits for skipped work that was ahead of it.
    pub async fn record(&self, work: LagKind, took: Option<Duration>) {
        let end = {
            let (lines, _) = &mut *self.0.lock();
            if let Some(took) = took {
                if let Some(fallback) = work.fallback() {
                    // One holder must not decide how long reads from the others wait.
                    let shared = line(lines, fallback);
                    shared.samples.retain(|(source, _)| *source != work);
                    shared.note(work, took.min(BACKLOG_MAX));
                }
                line(lines, work).note(work, took);
            }
            line(lines, work).last_end
        };
        wait_for(end.unwrap_or_else(Instant::now)).await;
    }

    /// Notes how long real work took, where work of that kind does not wait its turn.
    pub fn note(&self, work: LagKind, took: Duration) {
        line(&mut self.0.lock().0, work).note(work, took);
    }

    /// How long `work` took on some recent occasion.
    pub fn sample(&self, work: LagKind) -> Option<Duration> {
        let (lines, rng) = &mut *self.0.lock();
        lines.peek(&work)?.samples.iter().choose(rng).map(|(_, took)| *took)
    }

    /// Takes as long as `work` did on some recent occasion.
    pub async fn mimic(&self, work: LagKind) {
        let end = {
            let (lines, rng) = &mut *self.0.lock();
            let known =
                std::iter::once(work).chain(work.fallback()).filter_map(|it| lines.peek(&it));
            let samples = known.map(|line| &line.samples).find(|samples| !samples.is_empty());
            let Some(samples) = samples else { return };
            let (_, took) = samples[rng.random_range(0..samples.len())];
            let least = samples.iter().fold(took, |least, (_, it)| least.min(*it));
            line(lines, work).take_turn(least, took)
        };
        wait_for(end).await;
    }
}

impl LagKind {
    fn fallback(self) -> Option<Self> {
        matches!(self, Self::Transfer(_)).then_some(Self::AnyTransfer)
    }
}

impl Timings {
    fn note(&mut self, source: LagKind, took: Duration) {
        self.samples.truncate(SAMPLES_MAX - 1);
        self.samples.push_front((source, took));
    }

    /// Only `least` keeps the line busy. The rest is a stall, which overlaps those of others.
    fn take_turn(&mut self, least: Duration, took: Duration) -> Instant {
        let now = Instant::now();
        let turn = self.next_turn.map_or(now, |turn| turn.clamp(now, now + BACKLOG_MAX));
        self.next_turn = Some(turn + least);
        *self.last_end.insert(self.last_end.unwrap_or(now).max(turn + took))
    }
}

fn line(lines: &mut LruCache<LagKind, Timings>, work: LagKind) -> &mut Timings {
    if lines.len() > 2 * CONNECTIONS_MAX {
        lines.pop_lru();
    }
    lines.get_or_insert_mut(work, Timings::default)
}

/// Sleeps until `end`, and on average no later.
pub async fn wait_for(end: Instant) {
    if let Some(wait) = end.saturating_duration_since(Instant::now()).checked_sub(TIMER_LATE) {
        sleep(wait).await;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use shelf_format::signing::PublicKey;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_slow_holder_does_not_set_the_wait_for_others() {
        let lags = Lags::new(StdRng::seed_from_u64(1));
        let (from, ms) =
            (|id| LagKind::Transfer(ServerId(PublicKey([id; 32]))), Duration::from_millis);
        for honest in 1..=15 {
            lags.record(from(honest), Some(ms(2))).await;
        }
        for _ in 0..100 {
            lags.record(from(0), Some(ms(2400))).await;
        }
        let mut waits = Vec::new();
        for unheard in 100..200 {
            let started = Instant::now();
            lags.mimic(from(unheard)).await;
            waits.push(started.elapsed());
        }
        waits.sort();
        assert!(waits[80] == ms(2) && waits[99] <= BACKLOG_MAX, "{waits:?}");
    }
}
