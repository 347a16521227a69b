//! Does the work of a call once, however often the call is repeated.

use std::{hash::Hash, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_node::expiring::Expiring;
use tokio::sync::OnceCell;

const REMEMBERED_MAX: usize = 4096;
/// Far longer than a client waits for its answer. Each repeat starts it anew.
const REMEMBERED_FOR: Duration = Duration::from_secs(300);

/// The replies to recent calls, by what makes two calls the same.
pub struct Replies<K, R>(Mutex<Expiring<K, Arc<OnceCell<R>>>>);

impl<K: Hash + Eq, R: Clone> Replies<K, R> {
    pub fn new() -> Self {
        Self(Mutex::new(Expiring::new(REMEMBERED_MAX, REMEMBERED_FOR)))
    }

    /// Runs `work` only if this is the first such call. The others get its reply.
    pub async fn once(&self, call: K, work: impl Future<Output = R>) -> R {
        let reply = {
            let mut replies = self.0.lock();
            let reply = replies.remove(&call).unwrap_or_default();
            replies.insert(call, reply.clone());
            reply
        };
        reply.get_or_init(|| work).await.clone()
    }
}
