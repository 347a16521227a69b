//! Listens to the notices of all feeds, in the same way whatever the client follows.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use shelf_net::{
    host::Pool,
    lane::Lane,
    notices::{FeedErrand, NEWS_WINDOW, News, Since},
};
use tokio::time::{Instant, sleep};

use super::{COURIERS, Shared, ask, checklists};
use crate::carrier::CircuitHandle;

/// How far back a circuit's first request may reach, in seconds. An exact span would link the
/// circuit to those before it.
const SPANS: [u64; 4] = [80, 160, 320, NEWS_WINDOW.as_secs()];
const POLL_TICKS: u32 = 24;
const POLL_INTERVAL_MIN: Duration = Duration::from_secs(2);
const CIRCUIT_CHECK: Duration = Duration::from_millis(250);

/// Runs for as long as the client does.
pub(super) async fn listen(shared: Arc<Shared>) {
    let carrier = shared.client.carrier();
    // By the wall clock, which goes on while a laptop sleeps.
    let now = || carrier.host().unix_time().as_secs();
    // When each of the last circuits that answered began to, and when one last did. So each moment's
    // notices are asked of every courier in turn.
    let (mut starts, mut heard_at) = (VecDeque::from([now()]), now());
    // Both clocks may stand still, as in a suspended virtual machine. Its guards hang up meanwhile,
    // so a link that is newer than the last answer means a gap of unknown length.
    let mut linked_until = None;
    let has_gap = |heard_at: u64, linked_until: Option<Instant>| {
        now().abs_diff(heard_at) > NEWS_WINDOW.as_secs() / 2
            || linked_until.is_some_and(|until| carrier.has_new_link_since(until))
    };
    let gather = || carrier.host().spawn_owned(Pool::Work, checklists::gather(shared.clone()));
    let mut gathering = gather();
    loop {
        let Some(circuit) = carrier.short_lived().into_iter().next() else {
            sleep(CIRCUIT_CHECK).await;
            continue;
        };
        let (mut start, mut cursor) = (now(), None);
        while circuit.is_running() {
            if has_gap(heard_at, linked_until) {
                drop(gathering);
                shared.change(|library| library.catch_up());
                (gathering, starts, heard_at) = (gather(), VecDeque::from([now()]), now());
                (start, cursor, linked_until) = (now(), None, Some(Instant::now()));
            }
            let needed = now().abs_diff(starts[0]);
            let span = SPANS.into_iter().find(|span| *span >= needed).unwrap_or(SPANS[3]);
            let since = cursor.map_or(Since::SecondsAgo(span as u32), Since::Cursor);
            if let Some(next) = poll(&shared, &circuit, since).await {
                // The client may have slept while it waited for the answer.
                if has_gap(heard_at, linked_until) {
                    continue;
                }
                (heard_at, linked_until) = (now(), Some(Instant::now()));
                if cursor.replace(next).is_none() {
                    starts.push_back(start);
                    starts.drain(..starts.len().saturating_sub(COURIERS - 1));
                }
            }
            if circuit.is_running() {
                sleep(interval(carrier.lane())).await;
            }
        }
    }
}

/// Hears all that a courier has since `since`, and returns the cursor for the next time.
async fn poll(shared: &Shared, circuit: &CircuitHandle, mut since: Since) -> Option<u64> {
    // A long fetch leaves no padding to wait for (R19).
    let flow = shared.client.carrier().prompt_flow_on(circuit);
    loop {
        let News { notices, next, more } = ask(&flow, FeedErrand::News(since)).await?;
        if shared.library.lock().announced(&notices) {
            shared.change(|_| ());
        }
        if !more {
            return Some(next);
        }
        since = Since::Cursor(next);
    }
}

fn interval(lane: Lane) -> Duration {
    POLL_INTERVAL_MIN.max(lane.tick() * POLL_TICKS)
}
