//! The token bucket behind every rate limit of a server. It reads no clock.
//!
//! The common crates only say yes or no. Here a caller can also book tokens ahead, which serves
//! callers in the order they came, and give back what it did not use.

use std::time::Duration;

use tokio::time::Instant;

/// Gains tokens at a steady rate, and keeps only so many.
#[derive(Clone, Debug)]
pub struct TokenBucket {
    per_second: u64,
    burst: Duration,
    /// When everything taken so far is paid for. Tokens have been gained since then.
    paid_at: Instant,
}

impl TokenBucket {
    /// An empty bucket that keeps the tokens of at most `burst`.
    pub fn new(per_second: u64, burst: Duration, now: Instant) -> Self {
        Self { per_second: per_second.max(1), burst, paid_at: now }
    }

    /// Changes the rate from now on. What was taken is paid for at the old one.
    pub fn set_rate(&mut self, per_second: u64) {
        self.per_second = per_second.max(1);
    }

    /// Like [`Self::set_rate`], but a higher rate also pays off the debt sooner.
    pub fn follow_rate(&mut self, now: Instant, per_second: u64) {
        let is_sooner = per_second > self.per_second && self.paid_at > now;
        let debt = is_sooner.then(|| self.tokens_in(self.paid_at - now));
        self.set_rate(per_second);
        if let Some(debt) = debt {
            self.paid_at = now + self.time_for(debt);
        }
    }

    /// Changes for how long unused tokens are kept.
    pub fn set_burst(&mut self, burst: Duration) {
        self.burst = burst;
    }

    /// How long it takes to gain this many tokens.
    pub fn time_for(&self, tokens: usize) -> Duration {
        let nanos = (tokens as u128 * 1_000_000_000).div_ceil(self.per_second.into());
        Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX))
    }

    /// How many tokens it gains in `time`.
    pub fn tokens_in(&self, time: Duration) -> usize {
        (time.as_nanos() * u128::from(self.per_second) / 1_000_000_000) as usize
    }

    /// The tokens that are there now.
    pub fn available(&self, now: Instant) -> usize {
        self.tokens_in(now.saturating_duration_since(self.paid_at).min(self.burst))
    }

    /// When this many tokens are there, if nobody else takes any. That may be in the past.
    pub fn ready_at(&self, now: Instant, tokens: usize) -> Instant {
        self.paid_at.max(now.checked_sub(self.burst).unwrap_or(now)) + self.time_for(tokens)
    }

    /// Takes tokens, going into debt if need be, and says when they may be used.
    pub fn take(&mut self, now: Instant, tokens: usize) -> Instant {
        self.paid_at = self.ready_at(now, tokens);
        self.paid_at
    }

    /// Gives back tokens that were taken and not used.
    pub fn refund(&mut self, tokens: usize) {
        self.paid_at = self.paid_at.checked_sub(self.time_for(tokens)).unwrap_or(self.paid_at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_greedy_user_gets_the_rate_and_one_burst_however_long_it_idled() {
        let start = Instant::now() + 1000 * SECOND;
        let mut bucket = TokenBucket::new(10, SECOND, start - 1000 * SECOND);
        assert_eq!(bucket.available(start), 10);
        let taken = (0..).take_while(|_| bucket.take(start, 1) <= start + 60 * SECOND).count();
        assert_eq!(taken, 610);
    }

    #[test]
    fn a_refund_shortens_the_next_wait_and_never_adds_to_the_burst() {
        let now = Instant::now();
        let mut bucket = TokenBucket::new(10, SECOND, now);
        assert_eq!(bucket.take(now, 30), now + 3 * SECOND);
        bucket.refund(20);
        assert_eq!((bucket.ready_at(now, 10), bucket.available(now)), (now + 2 * SECOND, 0));
        bucket.refund(10);
        assert_eq!(bucket.available(now + 5 * SECOND), 10);
    }
}
