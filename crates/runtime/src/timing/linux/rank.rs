//! Keeps a process's own work from holding up the beat of its links (R7).
//!
//! Linux ends a thread's turn only at its own tick, which is often 4 ms. On a shared processor the
//! whole process then waits until the others have had as much. So work ends its turns itself.

use std::{
    cell::Cell,
    thread,
    time::{Duration, Instant},
};

use shelf_net::host::Pool;

/// The shortest that Linux grants. Only a thread with shorter turns may interrupt another.
const PACED_TURN: Duration = Duration::from_micros(100);
const WORK_TURN: Duration = Duration::from_micros(150);
/// Giving way forfeits the rest of a turn, so most of it is used first.
const GIVE_WAY_AFTER: Duration = Duration::from_micros(100);

const _: () = assert!(PACED_TURN.as_nanos() < WORK_TURN.as_nanos());

thread_local! {
    static TURN_BEGAN: Cell<Instant> = Cell::new(Instant::now());
    /// Forfeiting turns of the usual milliseconds would starve work beside a busy program.
    static HAS_SHORT_TURNS: bool = granted_turn() == WORK_TURN;
}

/// Has the system schedule the calling thread, and those that it starts, as part of `pool`.
///
/// Work never interrupts another thread on waking. The beat takes the shortest turns, which since
/// Linux 6.12 lets it interrupt work. Neither needs any privilege.
#[allow(unsafe_code, reason = "no crate that we use wraps this call")]
pub(crate) fn rank_thread(pool: Pool) {
    let settings = settings(pool);
    // SAFETY: `settings` has the size that it states, and outlives the call.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const settings, 0) };
}

/// For a work thread that has just woken, so that a short task is not made to wait twice.
pub(crate) fn begin_turn() {
    TURN_BEGAN.set(Instant::now());
}

/// For a work thread between two steps. Lets other threads run, if it has had its turn.
pub(crate) fn give_way() {
    if TURN_BEGAN.get().elapsed() >= GIVE_WAY_AFTER && HAS_SHORT_TURNS.with(|it| *it) {
        thread::yield_now();
        begin_turn();
    }
}

/// The length of the calling thread's turns, or zero if the system does not say.
#[allow(unsafe_code, reason = "no crate that we use wraps this call")]
fn granted_turn() -> Duration {
    let mut granted = libc::sched_attr { sched_runtime: 0, ..settings(Pool::Work) };
    // SAFETY: `granted` has the size that is passed, and outlives the call.
    unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut granted, granted.size, 0) };
    Duration::from_nanos(granted.sched_runtime)
}

fn settings(pool: Pool) -> libc::sched_attr {
    let (policy, turn) = match pool {
        Pool::Work => (libc::SCHED_BATCH, WORK_TURN),
        Pool::Paced => (libc::SCHED_OTHER, PACED_TURN),
    };
    libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: turn.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_passes_its_short_turns_on_and_ends_them_where_the_system_grants_them() {
        rank_thread(Pool::Work);
        let granted = granted_turn();
        assert!([WORK_TURN, Duration::ZERO].contains(&granted), "{granted:?}");
        assert_eq!(thread::spawn(granted_turn).join().unwrap(), granted);

        begin_turn();
        let began = TURN_BEGAN.get();
        thread::sleep(GIVE_WAY_AFTER);
        give_way();
        assert_eq!(TURN_BEGAN.get() > began, granted == WORK_TURN);
    }
}
