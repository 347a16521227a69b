//! Reads and acknowledges a fast link only at random moments that ignore what arrives (R7).
//!
//! The time that a machine takes to answer a packet shows whether it was idle and what its caches
//! held. A chain of moments that is tied to nothing looks the same however late all of them come.

use std::{
    io,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{net::TcpStream, time::Instant};

use super::{alarm::Alarm, read_ahead::ReadAhead, wander::Wander, window};

/// Well under the 40 ms after which Linux acknowledges by itself.
const GAP_MAX: Duration = Duration::from_millis(14);

pub(super) struct Intake {
    alarm: Alarm,
    gaps: Wander,
    moment: Instant,
}

impl Intake {
    pub(super) fn new(tcp: &TcpStream) -> io::Result<Self> {
        window::make_room(tcp);
        Ok(Self {
            alarm: Alarm::new()?,
            gaps: Wander::new(super::random()),
            moment: Instant::now(),
        })
    }

    /// Ready at the next moment that finds bytes, which go to `ahead`, or the stream's end.
    pub(super) fn poll_take(
        &mut self,
        cx: &mut Context<'_>,
        tcp: &mut TcpStream,
        ahead: &mut ReadAhead,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.alarm.poll_until(cx, self.moment))?;
            let now = Instant::now();
            // After a long pause there is no chain worth following.
            self.moment = self.moment.max(now - GAP_MAX);
            while self.moment <= now {
                self.moment += self.gaps.draw(now, GAP_MAX);
            }
            let taken = match rustix::io::ioctl_fionread(&*tcp)? as usize {
                0 => ahead.take(tcp, 1),
                bytes => window::while_open(tcp, |tcp| ahead.take(tcp, bytes)),
            };
            match taken {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                taken => return Poll::Ready(taken.map(drop)),
            }
        }
    }
}
