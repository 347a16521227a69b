//! Keeps a process's own work from holding up the beat of its links (R7).

use std::time::Duration;

use shelf_net::host::Pool;

/// Shorter than an ordinary turn, and enough for most batches.
const PACED_TURN: Duration = Duration::from_micros(500);

/// Has the system schedule the calling thread, and those that it starts, as part of `pool`.
///
/// Work keeps its full share, but never interrupts another thread on waking. The beat takes short
/// turns, which since Linux 6.12 lets it interrupt work. Neither needs any privilege.
#[allow(unsafe_code, reason = "no crate that we use wraps this call")]
pub(super) fn rank_thread(pool: Pool) {
    let (policy, turn) = match pool {
        Pool::Work => (libc::SCHED_BATCH, Duration::ZERO),
        Pool::Paced => (libc::SCHED_OTHER, PACED_TURN),
    };
    let settings = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: turn.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `settings` has the size that it states, and outlives the call.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const settings, 0) };
}
