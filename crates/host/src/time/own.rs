//! Timers for one thread that has no tokio runtime. Whoever runs its tasks calls [`ring`].

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    future::poll_fn,
    io,
    ops::{Add, AddAssign, Sub, SubAssign},
    pin::{Pin, pin},
    sync::LazyLock,
    task::{Context, Poll, Waker},
    time::Duration,
};

/// A browser's clock starts at zero, and callers work out moments before their start.
const AGE_AT_START: Duration = Duration::from_secs(1 << 32);

thread_local! {
    static WAITING: RefCell<BTreeMap<(Instant, u64), Waker>> = RefCell::default();
    static SERIAL: Cell<u64> = Cell::default();
    static ON_SOONER: Cell<fn()> = Cell::new(|| ());
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(Duration);

#[must_use]
pub struct Sleep {
    deadline: Instant,
    serial: u64,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the time ran out")]
pub struct Elapsed;

/// Wakes the tasks whose time has come, and says when the next one's does. `on_sooner` is called
/// whenever a timer is set for before that.
pub fn ring(on_sooner: fn()) -> Option<Instant> {
    ON_SOONER.set(on_sooner);
    let now = Instant::now();
    loop {
        let next = WAITING.with_borrow(|all| Some(all.first_key_value()?.0.0))?;
        if next > now {
            return Some(next);
        }
        WAITING.with_borrow_mut(BTreeMap::pop_first)?.1.wake();
    }
}

pub fn sleep(span: Duration) -> Sleep {
    sleep_until(Instant::now() + span.min(AGE_AT_START))
}

pub fn sleep_until(deadline: Instant) -> Sleep {
    Sleep { deadline, serial: SERIAL.replace(SERIAL.get() + 1) }
}

pub fn timeout<F: Future>(
    span: Duration,
    work: F,
) -> impl Future<Output = Result<F::Output, Elapsed>> {
    timeout_at(sleep(span).deadline, work)
}

pub async fn timeout_at<F: Future>(deadline: Instant, work: F) -> Result<F::Output, Elapsed> {
    let (mut work, mut expiry) = (pin!(work), pin!(sleep_until(deadline)));
    poll_fn(|cx| match work.as_mut().poll(cx) {
        Poll::Ready(output) => Poll::Ready(Ok(output)),
        Poll::Pending => expiry.as_mut().poll(cx).map(|()| Err(Elapsed)),
    })
    .await
}

impl Sleep {
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    pub fn reset(mut self: Pin<&mut Self>, deadline: Instant) {
        let waker = self.cancel();
        self.deadline = deadline;
        if let Some(waker) = waker {
            self.enlist(waker);
        }
    }

    fn enlist(&self, waker: Waker) {
        let key = (self.deadline, self.serial);
        let is_soonest = WAITING.with_borrow_mut(|all| {
            all.insert(key, waker).is_none() && all.keys().next() == Some(&key)
        });
        if is_soonest {
            ON_SOONER.get()();
        }
    }

    fn cancel(&self) -> Option<Waker> {
        WAITING.with_borrow_mut(|all| all.remove(&(self.deadline, self.serial)))
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        if Instant::now() >= self.deadline {
            return Poll::Ready(());
        }
        self.enlist(cx.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.cancel();
    }
}

impl From<Elapsed> for io::Error {
    fn from(_: Elapsed) -> Self {
        io::ErrorKind::TimedOut.into()
    }
}

impl Instant {
    pub fn now() -> Self {
        static START: LazyLock<web_time::Instant> = LazyLock::new(web_time::Instant::now);
        Self(AGE_AT_START + START.elapsed())
    }

    pub fn elapsed(&self) -> Duration {
        Self::now() - *self
    }

    pub fn duration_since(&self, earlier: Self) -> Duration {
        *self - earlier
    }

    pub fn saturating_duration_since(&self, earlier: Self) -> Duration {
        *self - earlier
    }

    pub fn checked_duration_since(&self, earlier: Self) -> Option<Duration> {
        self.0.checked_sub(earlier.0)
    }

    pub fn checked_add(&self, span: Duration) -> Option<Self> {
        self.0.checked_add(span).map(Self)
    }

    pub fn checked_sub(&self, span: Duration) -> Option<Self> {
        self.0.checked_sub(span).map(Self)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span)
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, span: Duration) {
        self.0 += span;
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0 - span)
    }
}

impl SubAssign<Duration> for Instant {
    fn sub_assign(&mut self, span: Duration) {
        self.0 -= span;
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn the_driver_hears_of_sooner_timers_and_none_outlives_its_owner() {
        thread_local!(static CALLS: Cell<u32> = Cell::default());
        let ring = || ring(|| CALLS.set(CALLS.get() + 1));
        assert_eq!(ring(), None);
        let [mut first, mut second] = [sleep(HOUR), sleep(Duration::MAX)];
        for _ in 0..2 {
            assert!((&mut first).now_or_never().or((&mut second).now_or_never()).is_none());
        }
        assert_eq!((ring(), CALLS.get()), (Some(first.deadline()), 1));
        Pin::new(&mut second).reset(first.deadline() - HOUR / 2);
        assert_eq!((ring(), CALLS.get()), (Some(second.deadline()), 2));
        drop((first, second));
        assert_eq!(ring(), None);
    }

    #[test]
    fn a_time_out_wakes_its_task_but_not_early_and_finished_work_beats_it() {
        let (start, span) = (Instant::now(), Duration::from_millis(20));
        let mut task = FuturesUnordered::from_iter([timeout(span, pending::<()>())]);
        let early = task.next().now_or_never();
        while let Some(next) = ring(|| ()) {
            std::thread::sleep(next - Instant::now());
        }
        assert!(start.elapsed() >= span);
        assert_eq!(early.or_else(|| task.next().now_or_never()), Some(Some(Err(Elapsed))));
        assert_eq!(timeout_at(start - HOUR, ready(7)).now_or_never(), Some(Ok(7)));
    }
}
