//! A stream of a file's bytes, whose reader may pause for hours.
//!
//! What was read ahead for it then gives way to other fetches, and is read again when it resumes.

use std::{
    ops::Range,
    sync::Arc,
    task::{Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use shelf_net::host::{Host, Pool};
use tokio::time::{Instant, sleep};

use super::FetchError;

/// A reader that has taken nothing for this long has paused.
const PAUSED_AFTER: Duration = Duration::from_secs(1);

type Parts = BoxStream<'static, Result<Bytes, FetchError>>;

struct State {
    left: Range<u64>,
    window: Option<Parts>,
    /// When the reader was last given bytes, unless it is waiting for more.
    served_at: Option<Instant>,
}

/// The bytes of `wanted`, from windows that `open` makes. One is dropped if its reader has paused
/// while it `is_in_the_way`.
pub(super) fn stream(
    host: &Host,
    wanted: Range<u64>,
    open: impl Fn(Range<u64>) -> Parts + Send + 'static,
    is_in_the_way: impl Fn() -> bool + Send + 'static,
) -> Parts {
    let state = Arc::new(Mutex::new(State { left: wanted, window: None, served_at: None }));
    let watched = state.clone();
    let watcher = host.spawn_owned(Pool::Work, async move {
        loop {
            sleep(PAUSED_AFTER / 2).await;
            let mut state = watched.lock();
            if state.served_at.is_some_and(|at| at.elapsed() >= PAUSED_AFTER) && is_in_the_way() {
                state.window = None;
            }
        }
    });
    let mut watcher = Some(watcher);
    let next = stream::poll_fn(move |cx| {
        // Nothing may follow an error, or a careless reader would see a file with a hole.
        if watcher.is_none() {
            return Poll::Ready(None);
        }
        let State { left, window, served_at } = &mut *state.lock();
        *served_at = None;
        let part = ready!(window.get_or_insert_with(|| open(left.clone())).poll_next_unpin(cx));
        match &part {
            Some(Ok(bytes)) => {
                left.start += bytes.len() as u64;
                *served_at = Some(Instant::now());
            }
            _ => (*window, watcher) = (None, None),
        }
        Poll::Ready(part)
    });
    next.boxed()
}
