//! Gives freed memory back to the system. glibc would keep a server at its busiest size for ever.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Traffic;

const PERIOD: Duration = Duration::from_secs(1);
/// Less than four readers' worth. Trimming locks the heap, so a busy server never does it.
const QUIET_BYTES_MAX: u64 = PERIOD.as_secs() * 256 * 1024;
/// Less traffic than this since the last trim leaves too little behind to be worth another.
const USED_BYTES_MIN: u64 = 1 << 20;
/// Caches go on expiring after the traffic has ended.
const RETRIM: Duration = Duration::from_secs(10);

pub(super) async fn trim_when_quiet(traffic: Traffic) {
    let total = || traffic.sent.get() + traffic.received.get();
    let (mut trimmed_total, mut trimmed_at) = (0, Instant::now());
    loop {
        let before = total();
        sleep(PERIOD).await;
        let due = total() - trimmed_total > USED_BYTES_MIN || trimmed_at.elapsed() > RETRIM;
        if due && total() - before < QUIET_BYTES_MAX {
            trim();
            (trimmed_total, trimmed_at) = (total(), Instant::now());
        }
    }
}

/// Gives back what has been freed.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code, reason = "declares one C function, which takes no pointers")]
pub fn trim() {
    unsafe extern "C" {
        safe fn malloc_trim(keep_bytes: usize) -> std::ffi::c_int;
    }
    malloc_trim(0);
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn trim() {}
