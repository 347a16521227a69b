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

/// Past this the oldest stranger goes, so that idle ones cannot shut newcomers out.
const STRANGERS_MAX: usize = 256;
const STAY_MAX: Duration = Duration::from_secs(30);

/// The calls that anyone may make, and those who are making them.
pub struct Strangers {
    router: Arc<Router>,
    throttle: Throttle,
    stays: Mutex<VecDeque<Task>>,
}

impl Strangers {
    /// All strangers together are sent at most `bytes_per_second`.
    pub fn new(router: Router, bytes_per_second: u64) -> Self {
        let throttle = Throttle::new(Some(bytes_per_second));
        Self { router: Arc::new(router.for_strangers()), throttle, stays: Mutex::default() }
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
        let stay = host.spawn_owned(Pool::Work, async {
            tokio::select! {
                biased;
                () = end => {}
                _ = timeout(STAY_MAX, serving) => {}
            }
        });
        let mut stays = self.stays.lock();
        stays.push_back(stay);
        if stays.len() > STRANGERS_MAX {
            stays.pop_front();
        }
    }
}
