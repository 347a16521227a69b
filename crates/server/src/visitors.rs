//! Serves callers that are not in the roster, within limits that keep them out of the members' way.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_net::{
    host::{Host, Pool, Stream, Task},
    identity::ServerId,
    rpc::Router,
};
use tokio::time::timeout;

use crate::throttle::Throttle;

/// Past this the oldest visitor goes, so that idle ones cannot shut newcomers out.
const VISITORS_MAX: usize = 256;
const VISIT_MAX: Duration = Duration::from_secs(30);

/// The calls that anyone may make, and those who are making them.
pub(crate) struct Visitors {
    router: Arc<Router>,
    throttle: Throttle,
    visits: Mutex<VecDeque<Task>>,
}

impl Visitors {
    /// All visitors together are sent at most `bytes_per_second`.
    pub fn new(router: Router, bytes_per_second: u64) -> Self {
        let throttle = Throttle::new(Some(bytes_per_second));
        Self { router: Arc::new(router.for_strangers()), throttle, visits: Mutex::default() }
    }

    /// Starts to answer one connection, and closes it when `end` comes.
    pub fn serve_until(
        &self,
        host: &Host,
        stream: Box<dyn Stream>,
        peer: ServerId,
        end: impl Future<Output = ()> + Send + 'static,
    ) {
        let serving = self.router.clone().serve(host.clone(), self.throttle.stream(stream), peer);
        let visit = host.spawn_owned(Pool::Work, async {
            tokio::select! {
                biased;
                () = end => {}
                _ = timeout(VISIT_MAX, serving) => {}
            }
        });
        let mut visits = self.visits.lock();
        visits.push_back(visit);
        if visits.len() > VISITORS_MAX {
            visits.pop_front();
        }
    }
}
