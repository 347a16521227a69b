//! Work that is shared among all cores.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

/// Eight outrun any lane, and each keeps about 13 MB once it has compressed.
const THREADS_MAX: usize = 8;

/// What `work` gives for each item, in order. Its threads are scheduled as their caller is.
pub fn map<T: Sync, R: Send + Sync>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    if items.len() < 2 {
        return items.iter().map(work).collect();
    }
    let (next, done) = (AtomicUsize::new(0), Vec::from_iter(items.iter().map(|_| OnceLock::new())));
    let run = || {
        while let at = next.fetch_add(1, Relaxed)
            && let Some(item) = items.get(at)
        {
            done[at].get_or_init(|| work(item));
        }
    };
    thread::scope(|scope| {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        for _ in 1..items.len().min(cores).min(THREADS_MAX) {
            // The others do the share of one that cannot start.
            let _ = thread::Builder::new().spawn_scoped(scope, run);
        }
        run();
    });
    done.into_iter().filter_map(OnceLock::into_inner).collect()
}
