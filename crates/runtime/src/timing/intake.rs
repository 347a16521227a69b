//! Reads and acknowledges a link only at random moments (R7).
//!
//! The time that a machine takes to answer a packet shows whether it was idle, and what its caches held.

use std::{
    io,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{io::Interest, net::TcpStream, time::Instant};

use super::{alarm::Alarm, wander::Wander, window};
use crate::read_ahead::ReadAhead;

/// A fast link's moments form a chain that ignores what arrives, and so looks the same however late
/// all of them come. They are well under the 40 ms after which Linux acknowledges by itself.
const FAST_GAP_MAX: Duration = Duration::from_millis(14);
/// A chain would wake a reader's machine too often, so a slow link waits after each arrival.
const SLOW_WAIT_MAX: Duration = Duration::from_millis(4);

pub(crate) struct Intake {
    pub(crate) is_fast: bool,
    alarm: Alarm,
    waits: Wander,
    moment: Option<Instant>,
}

impl Intake {
    pub(crate) fn new(tcp: &TcpStream) -> io::Result<Self> {
        window::make_room(tcp);
        let waits = Wander::new(crate::random());
        Ok(Self { is_fast: false, alarm: Alarm::new()?, waits, moment: None })
    }

    /// Ready at the next moment that finds bytes, which go to `ahead`, or at the stream's end.
    pub(crate) fn poll_take(
        &mut self,
        cx: &mut Context<'_>,
        tcp: &mut TcpStream,
        ahead: &mut ReadAhead,
    ) -> Poll<io::Result<()>> {
        loop {
            let Some(moment) = self.moment else {
                ready!(tcp.poll_read_ready(cx))?;
                let now = Instant::now();
                self.moment = Some(now + self.waits.draw(now, SLOW_WAIT_MAX));
                continue;
            };
            ready!(self.alarm.poll_until(cx, moment))?;
            self.moment = self.is_fast.then(|| self.next_in_chain(Instant::now()));
            // This asks the system only if something has arrived.
            let count = || Ok(rustix::io::ioctl_fionread(&*tcp)? as usize);
            let waiting = match tcp.try_io(Interest::READABLE, count) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                waiting => waiting?,
            };
            if window::while_open(tcp, self.is_fast, |tcp| ahead.take(tcp, waiting))?.is_ready() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    fn next_in_chain(&mut self, now: Instant) -> Instant {
        // After a long pause there is no chain worth following.
        let mut moment = self.moment.filter(|it| now - *it < FAST_GAP_MAX).unwrap_or(now);
        while moment <= now {
            moment += self.waits.draw(now, FAST_GAP_MAX);
        }
        moment
    }
}
