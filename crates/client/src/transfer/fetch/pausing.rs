//! A stream of a file's bytes, whose reader may pause for hours.
//!
//! What was read ahead for it then gives way to other fetches, and is read again when it resumes.
//! A slow reader looks like one that pauses often, so the window then starts small, and grows by half
//! of what the reader takes. That bounds what is read twice.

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
use shelf_net::{
    host::{Host, Pool},
    time::{Instant, sleep},
};
use tokio::sync::Semaphore;

use super::FetchError;
use crate::transfer::memory::RESERVE_BYTES;

/// A reader that has taken nothing for this long has paused.
const PAUSED_AFTER: Duration = Duration::from_secs(1);

type Parts = BoxStream<'static, Result<Bytes, FetchError>>;

struct State {
    left: Range<u64>,
    window: Option<Parts>,
    /// The bytes that the window may hold, and what is free of them.
    size: usize,
    room: Arc<Semaphore>,
    /// When the reader was last given bytes, unless it is waiting for more.
    served_at: Option<Instant>,
}

/// The bytes of `wanted`, from windows that `open` makes within the room that it is given. One is
/// dropped if its reader has paused, and what it holds `is_in_the_way`.
pub(super) fn stream(
    host: &Host,
    wanted: Range<u64>,
    size_max: usize,
    open: impl Fn(Range<u64>, Arc<Semaphore>) -> Parts + Send + 'static,
    is_in_the_way: impl Fn(usize) -> bool + Send + 'static,
) -> Parts {
    let (size, room) = (size_max, Arc::new(Semaphore::new(size_max)));
    let state =
        Arc::new(Mutex::new(State { left: wanted, window: None, size, room, served_at: None }));
    let watched = state.clone();
    let watcher = host.spawn_owned(Pool::Work, async move {
        loop {
            sleep(PAUSED_AFTER / 2).await;
            let mut state = watched.lock();
            let has_paused = state.served_at.is_some_and(|at| at.elapsed() >= PAUSED_AFTER);
            if has_paused && is_in_the_way(state.size - state.room.available_permits()) {
                (state.window, state.size) = (None, RESERVE_BYTES);
                state.room = Arc::new(Semaphore::new(RESERVE_BYTES));
            }
        }
    });
    let mut watcher = Some(watcher);
    let next = stream::poll_fn(move |cx| {
        // Nothing may follow an error, or a careless reader would see a file with a hole.
        if watcher.is_none() {
            return Poll::Ready(None);
        }
        let State { left, window, size, room, served_at } = &mut *state.lock();
        *served_at = None;
        let part = ready!(
            window.get_or_insert_with(|| open(left.clone(), room.clone())).poll_next_unpin(cx)
        );
        match &part {
            Some(Ok(bytes)) => {
                left.start += bytes.len() as u64;
                let growth = (bytes.len() / 2).min(size_max - *size);
                *size += growth;
                room.add_permits(growth);
                *served_at = Some(Instant::now());
            }
            _ => (*window, watcher) = (None, None),
        }
        Poll::Ready(part)
    });
    next.boxed()
}
