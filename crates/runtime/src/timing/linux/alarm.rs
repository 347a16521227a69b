//! A timer that is exact to microseconds.
//!
//! The runtime's own rounds to a millisecond from when its thread last slept, which shows when that
//! thread finished its work. All of a thread's alarms share one descriptor.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::{net::unix::pipe::Receiver, time::Instant};

thread_local! {
    static CLOCK: RefCell<Weak<Clock>> = const { RefCell::new(Weak::new()) };
}

pub(crate) struct Alarm {
    clock: Arc<Clock>,
    serial: u64,
    set_for: Option<Instant>,
}

struct Clock {
    /// Polls like a pipe, which spares a raw registration.
    timer: Receiver,
    /// Who to wake, by moment and by the alarm's serial.
    waiting: Mutex<BTreeMap<(Instant, u64), Waker>>,
    serials: AtomicU64,
}

impl Alarm {
    pub(crate) fn new() -> io::Result<Self> {
        let clock = CLOCK.with_borrow(Weak::upgrade).map_or_else(Clock::start, Ok)?;
        Ok(Self { serial: clock.serials.fetch_add(1, Relaxed), clock, set_for: None })
    }

    /// Ready from `moment` on.
    pub(crate) fn poll_until(
        &mut self,
        cx: &mut Context<'_>,
        moment: Instant,
    ) -> Poll<io::Result<()>> {
        if moment <= Instant::now() {
            return Poll::Ready(Ok(()));
        }
        let mut waiting = self.clock.waiting.lock();
        if let Some(old) = self.set_for.replace(moment).filter(|old| *old != moment) {
            waiting.remove(&(old, self.serial));
        }
        if waiting.first_key_value().is_none_or(|((first, _), _)| moment < *first) {
            self.clock.set(moment)?;
        }
        waiting.insert((moment, self.serial), cx.waker().clone());
        Poll::Pending
    }
}

impl Clock {
    fn start() -> io::Result<Arc<Self>> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        let timer = Receiver::from_owned_fd_unchecked(timer)?;
        let clock = Arc::new(Self { timer, waiting: Mutex::default(), serials: AtomicU64::new(0) });
        CLOCK.set(Arc::downgrade(&clock));
        tokio::spawn(clock.clone().ring());
        Ok(clock)
    }

    /// Wakes each alarm at its moment, until the runtime ends.
    async fn ring(self: Arc<Self>) -> io::Result<()> {
        loop {
            self.timer.readable().await?;
            // Setting the timer again empties it, so this only forgets that it rang.
            let _ = self.timer.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
            let (mut waiting, now) = (self.waiting.lock(), Instant::now());
            while let Some(due) = waiting.first_entry().filter(|first| first.key().0 <= now) {
                due.remove().wake();
            }
            if let Some(((next, _), _)) = waiting.first_key_value() {
                self.set(*next)?;
            }
        }
    }

    fn set(&self, moment: Instant) -> io::Result<()> {
        // Zero would switch the timer off.
        let wait = (moment - Instant::now()).max(Duration::from_nanos(1));
        let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        Ok(timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).map(drop)?)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn it_never_rings_early_and_can_be_moved_either_way() {
        let mut alarm = Alarm::new().unwrap();
        let far = Instant::now() + Duration::from_secs(3600);
        for millis in [3, 0, 1, 5] {
            assert!(poll_fn(|cx| Poll::Ready(alarm.poll_until(cx, far))).await.is_pending());
            let moment = Instant::now() + Duration::from_millis(millis);
            poll_fn(|cx| alarm.poll_until(cx, moment)).await.unwrap();
            assert!(Instant::now() >= moment);
        }
    }

    #[tokio::test]
    async fn alarms_that_share_a_thread_all_ring_whichever_is_set_or_dropped_first() {
        // Time stands still until the first alarm is set, however long this thread waits for a core.
        tokio::time::pause();
        let start = Instant::now();
        let ring = async |millis| {
            let (mut alarm, moment) =
                (Alarm::new().unwrap(), start + Duration::from_millis(millis));
            poll_fn(|cx| alarm.poll_until(cx, moment)).await.unwrap();
            assert!(Instant::now() >= moment);
        };
        assert!(futures::poll!(Box::pin(ring(20))).is_pending());
        tokio::time::resume();
        futures::future::join_all([40, 25, 25, 60, 30].map(ring)).await;
    }
}
