//! A timer that is exact to microseconds.
//!
//! The runtime's own rounds to a millisecond from when its thread last slept, which shows when that
//! thread finished its work.

use std::{
    io,
    task::{Context, Poll, ready},
    time::Duration,
};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::{net::unix::pipe::Receiver, time::Instant};

pub(crate) struct Alarm {
    /// Polls like a pipe, which spares a raw registration.
    timer: Receiver,
    set_for: Option<Instant>,
}

impl Alarm {
    pub(crate) fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self { timer: Receiver::from_owned_fd_unchecked(timer)?, set_for: None })
    }

    /// Ready from `moment` on.
    pub(crate) fn poll_until(
        &mut self,
        cx: &mut Context<'_>,
        moment: Instant,
    ) -> Poll<io::Result<()>> {
        loop {
            let now = Instant::now();
            if moment <= now {
                return Poll::Ready(Ok(()));
            }
            if self.set_for.replace(moment) != Some(moment) {
                self.set(moment - now)?;
            }
            ready!(self.timer.poll_read_ready(cx))?;
            // Setting the timer again empties it, so this only forgets that it rang.
            let _ = self.timer.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        }
    }

    fn set(&self, wait: Duration) -> io::Result<()> {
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
}
