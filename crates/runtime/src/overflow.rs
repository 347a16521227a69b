//! A client's threads for disks may all be waiting for one that has died. Other jobs must go on.

use std::{sync::Arc, thread, time::Duration};

use parking_lot::Mutex;
use shelf_net::host::Pool;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep_until},
};

use crate::timing::rank;

/// Threads that have taken no job for so long are stuck.
const PATIENCE: Duration = Duration::from_secs(1);

/// Since when jobs have waited without the pool's threads taking one.
#[derive(Clone, Default)]
pub struct Overflow(Arc<Mutex<Option<Instant>>>);

impl Overflow {
    /// Queues `job` for the busy threads of `runtime`, and gives it one of its own if they are stuck.
    pub fn spawn(&self, runtime: &Handle, job: impl FnOnce() + Send + 'static) {
        let waiting = Arc::new(Mutex::new(Some(job)));
        let (moved, queued) = (self.0.clone(), waiting.clone());
        runtime.spawn_blocking(move || {
            *moved.lock() = None;
            run(&queued);
        });
        let moved = self.0.clone();
        runtime.spawn(async move {
            while waiting.lock().is_some() {
                let since = *moved.lock().get_or_insert_with(Instant::now);
                if since.elapsed() >= PATIENCE {
                    let _ = thread::Builder::new().name("overflow".into()).spawn(move || {
                        rank::rank_thread(Pool::Work);
                        run(&waiting);
                    });
                    return;
                }
                sleep_until(since + PATIENCE).await;
            }
        });
    }
}

fn run(waiting: &Mutex<Option<impl FnOnce()>>) {
    let job = waiting.lock().take();
    job.into_iter().for_each(|job| job());
}
