//! TCP's congestion control.
//!
//! CUBIC, the usual default, reads every lost packet as congestion. At 80 ms and 0.5% loss it
//! carries about 0.4 MB/s, and a link whose fixed rate is above that dies. BBR keeps its rate.

use std::{io, time::Duration};

pub use shelf_net::obstacle::NO_BBR;
use tokio::{
    net::{TcpSocket, TcpStream},
    time::Instant,
};

use crate::timing::window;

/// Well under the 10 s after which BBR measures its path again.
const RENEW_AFTER: Duration = Duration::from_secs(4);

/// Keeps BBR from stalling a link that keeps up.
///
/// Every 10 s it all but stops for 0.2 s and a round trip, to drain the queue that it may have
/// built. A link has too little slack to make that up before the next time. Starting BBR afresh
/// keeps the window, and restarts that clock. It also sets the pace by the window, so a block that
/// follows a silence leaves in 15 ms, and not 45.
pub(super) struct Renewal {
    due: Instant,
}

impl Renewal {
    /// Puts `tcp` on BBR, if that is allowed.
    pub(super) fn start(tcp: &TcpStream) -> Option<Self> {
        choose(tcp, "bbr").ok().map(|()| Self { due: Instant::now() + RENEW_AFTER })
    }

    /// Call it before each batch or block. A link that is behind may have built a queue, so it is left to BBR.
    pub(super) fn tick(&mut self, tcp: &TcpStream, now: Instant) {
        if now >= self.due && !window::has_unsent_bytes(tcp) {
            self.due = now + RENEW_AFTER;
            let _ = choose(tcp, "reno").and(choose(tcp, "bbr"));
        }
    }
}

#[cfg(target_os = "linux")]
fn choose(socket: impl std::os::fd::AsFd, name: &str) -> io::Result<()> {
    Ok(rustix::net::sockopt::set_tcp_congestion(socket, name)?)
}

#[cfg(not(target_os = "linux"))]
fn choose<S>(_socket: S, _name: &str) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Whether there is nothing to advise: BBR is allowed, or this system has no such setting.
pub fn is_bbr_allowed() -> bool {
    !cfg!(target_os = "linux") || TcpSocket::new_v4().and_then(|it| choose(it, "bbr")).is_ok()
}
