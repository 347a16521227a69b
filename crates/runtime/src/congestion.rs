//! TCP's congestion control.
//!
//! CUBIC, the usual default, reads every lost packet as congestion. At 80 ms and 0.5% loss it
//! carries about 0.4 MB/s, and a link whose fixed rate is above that dies. BBR keeps its rate.

use std::io;

pub use shelf_net::obstacle::NO_BBR;
use tokio::net::TcpSocket;

#[cfg(target_os = "linux")]
pub(super) fn use_bbr(socket: impl std::os::fd::AsFd) -> io::Result<()> {
    Ok(rustix::net::sockopt::set_tcp_congestion(socket, "bbr")?)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn use_bbr<S>(_socket: S) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Whether there is nothing to advise: BBR is allowed, or this system has no such setting.
pub fn is_bbr_allowed() -> bool {
    !cfg!(target_os = "linux") || TcpSocket::new_v4().and_then(use_bbr).is_ok()
}
