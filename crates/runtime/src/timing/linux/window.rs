//! Stops Linux from acknowledging packets as they arrive, through the TCP window.
//!
//! It acknowledges at once unless the window that it would offer is smaller than the last one, and
//! then waits for a read or a write (`__tcp_ack_snd_check`). So between those, the window's limit
//! is kept a little lower. Where that has no effect the link still works.

use std::{os::fd::AsRawFd, time::Duration};

use libc::c_int;
use tokio::net::TcpStream;

/// Several of the largest batches, so that a sender never waits for our reads.
const WINDOW_BYTES: c_int = 3 << 20;
/// A loss makes Linux offer the lowered window, which grows back only while it is not lowered.
/// So that waits until the window has room for a slow link, or for a fast one.
const SLOW_BYTES_MIN: c_int = 96 << 10;
const FAST_BYTES_MIN: c_int = WINDOW_BYTES * 3 / 4;
/// The coarsest step in which TCP can state a window.
const STEP_BYTES: c_int = 1 << 14;

/// Puts as much room again behind the window, so that unread bytes do not show in it.
pub(crate) fn make_room(tcp: &TcpStream) {
    // Unlike SO_RCVBUF, this is not capped at the system's small default, and leaves tuning on.
    set_option(tcp, libc::SOL_SOCKET, libc::SO_RCVLOWAT, 2 * WINDOW_BYTES);
    set_option(tcp, libc::SOL_SOCKET, libc::SO_RCVLOWAT, 1);
}

/// Runs a read or a write, and acknowledges all that has come.
pub(crate) fn while_open<T>(
    tcp: &mut TcpStream,
    is_fast: bool,
    call: impl FnOnce(&mut TcpStream) -> T,
) -> T {
    open(tcp);
    let result = call(tcp);
    // Small packets go by another rule. On sends what is owed for them, and off delays the next.
    let _ = tcp.set_quickack(true).and(tcp.set_quickack(false));
    let window = info(tcp).tcpi_rcv_ssthresh as c_int;
    if window >= if is_fast { FAST_BYTES_MIN } else { SLOW_BYTES_MIN } {
        set_option(tcp, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, window - STEP_BYTES);
    }
    result
}

pub(crate) fn open(tcp: &TcpStream) {
    set_option(tcp, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, WINDOW_BYTES);
}

/// Unlike `FIONREAD`, the memory that a socket holds also counts packets that came out of order.
#[allow(unsafe_code, reason = "no crate that we use wraps this option")]
pub(crate) fn has_unread_bytes(tcp: &TcpStream) -> bool {
    // The first of the option's figures, `SK_MEMINFO_RMEM_ALLOC`. Linux cuts off the rest.
    let mut held = 0u32;
    let (value, mut size) = ((&raw mut held).cast(), size_of_val(&held) as libc::socklen_t);
    // SAFETY: the socket is open, and the system writes at most `size` bytes to `value`.
    unsafe {
        libc::getsockopt(tcp.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO, value, &raw mut size)
    };
    held > 0
}

pub(crate) fn since_acknowledged(tcp: &TcpStream) -> Option<Duration> {
    let info = info(tcp);
    (info.tcpi_state != 0).then(|| Duration::from_millis(info.tcpi_last_ack_recv.into()))
}

pub(crate) fn has_unsent_bytes(tcp: &TcpStream) -> bool {
    info(tcp).tcpi_notsent_bytes > 0
}

pub(crate) fn packets(tcp: &TcpStream) -> Option<crate::quota::Packets> {
    let info = info(tcp);
    (info.tcpi_state != 0).then_some(crate::quota::Packets {
        counts: [info.tcpi_segs_out, info.tcpi_segs_in],
        resent_bytes: info.tcpi_bytes_retrans,
        received_bytes: info.tcpi_bytes_received,
    })
}

#[allow(unsafe_code, reason = "no crate that we use wraps these options")]
fn set_option(tcp: &TcpStream, level: c_int, name: c_int, bytes: c_int) {
    let (value, size) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: the socket is open, and `value` points to `size` bytes that outlive the call.
    unsafe { libc::setsockopt(tcp.as_raw_fd(), level, name, value, size) };
}

/// All zeros if the system will not say.
#[allow(unsafe_code, reason = "no crate that we use wraps this option")]
fn info(tcp: &TcpStream) -> libc::tcp_info {
    // SAFETY: zeros are a valid `tcp_info`, and the system writes at most `size` bytes to it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (value, mut size) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
        libc::getsockopt(tcp.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut size);
        info
    }
}
