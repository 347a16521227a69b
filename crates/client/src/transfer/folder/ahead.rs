//! Reading ahead for a reader that may pause for hours.

use futures::{Stream, StreamExt};
use shelf_net::host::{Host, Pool};
use tokio::sync::oneshot;

/// What `reads` give, in order, with up to `count` of them under way. Dropping it ends them.
///
/// Each runs to its end in a task of its own. One that nobody polled would keep its places among
/// the running fetches, and a few paused readers would have them all.
pub(super) fn read_ahead<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    host: Host,
    reads: impl Stream<Item = F>,
    count: usize,
) -> impl Stream<Item = T> {
    let start = move |read: F| {
        let (done, outcome) = oneshot::channel();
        let task = host.spawn_owned(Pool::Work, async move { drop(done.send(read.await)) });
        async move {
            let _task = task;
            match outcome.await {
                Ok(value) => value,
                // Tasks are dropped only when the machine stops, which ends the reader too.
                Err(_) => std::future::pending().await,
            }
        }
    };
    reads.map(start).buffered(count)
}
