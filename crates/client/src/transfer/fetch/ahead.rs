//! Reads a little ahead in an open publication, in the place of padding (R21).
//!
//! It only tops up what the client waits for to one round trip of the lane. So it asks for nothing
//! while other reads fill the lane, and a new one finds no queue at the courier. Couriers are not
//! told which reads these are. `journal/reading-ahead.md` has the gains and the costs.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt};
use shelf_format::{
    BLOCK_BYTES, FileKey, Span,
    layout::{Head, Part},
};
use shelf_net::{
    host::{Pool, Task},
    time::{sleep, timeout},
};
use tokio::sync::watch;

use super::Publication;
use crate::transfer::early::{Column, EarlyReads, Need};

/// The most that one guess reads.
const BYTES_MAX: u64 = 2 << 20;
/// It stops after this long, since each further tail shows the publication to one more courier.
const TIME_MAX: Duration = Duration::from_secs(8);
/// Where a round trip holds less than this, a reader waits for the lane and not for round trips.
const ROUND_TRIP_BYTES_MIN: u64 = 4 * BLOCK_BYTES as u64;
/// Such a lane still gets all of a publication with its head, if that takes no longer than this.
const MEMO_SECONDS: u64 = 4;
/// How much of a generous round trip may be filled. The root must last until the head has been acted
/// on. A guess would rather leave the lane idle than stand in a queue at the courier.
const ROOT_PERCENT: u64 = 100;
const GUESS_PERCENT: u64 = 65;
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// Spans that are joined before they are cut into columns.
const SPANS_AT_ONCE: usize = 128;

/// Bytes of a publication that its reader is likely to want next.
#[derive(Clone)]
pub enum Likely {
    /// These, from their start.
    Start(Range<u64>),
    /// Some of these. They are read only if about half of them can be.
    Anywhere(Range<u64>),
}

/// Reads ahead in one publication, until it is dropped.
pub(super) struct Ahead {
    guesses: watch::Sender<Option<Guess>>,
    _task: Task,
}

#[derive(Clone)]
struct Guess {
    /// One without the [`Ahead`], which could otherwise never be dropped.
    publication: Publication,
    likely: Vec<Likely>,
}

impl Ahead {
    /// Asks for the head, and starts on the rest of the root stack, which the key names too.
    pub(super) fn start(early: Arc<EarlyReads>, key: &FileKey) -> Self {
        early.ask_for_head(key);
        let memo_bytes = early.session().carrier.down_rate() * MEMO_SECONDS;
        if !is_worth_it(&early) && u64::from(key.root_span().bytes.end) <= memo_bytes {
            early.ask_for_root(key);
        }
        let (guesses, inbox) = watch::channel(None);
        let host = early.session().host().clone();
        Self { guesses, _task: host.spawn_owned(Pool::Work, run(early, key.root_span(), inbox)) }
    }

    /// Replaces the last guess.
    pub(super) fn guess(&self, publication: Publication, likely: Vec<Likely>) {
        self.guesses.send_replace(Some(Guess { publication, likely }));
    }
}

/// What a reader who has only the head is likely to want.
pub(super) fn first_guess(head: &Head) -> Vec<Likely> {
    let parts = [Part::List, Part::SearchRoot, Part::Search, Part::Files];
    let parts = parts.into_iter().map(|part| head.part(part).map(Likely::Anywhere));
    parts.collect::<Option<_>>().unwrap_or_else(|| vec![Likely::Start(0..head.about().size)])
}

async fn run(early: Arc<EarlyReads>, root: Span, mut guesses: watch::Receiver<Option<Guess>>) {
    // The root starts with the index's top nodes. It ends as the content does: with a folder's list,
    // a zip's directory or a PDF's table.
    let mut columns = Vec::from_iter(Column::all_of(&root));
    columns[1..].reverse();
    let _ = timeout(TIME_MAX, ask_in_turn(&early, columns, ROOT_PERCENT)).await;
    loop {
        let guess = guesses.borrow_and_update().clone();
        let work = async {
            if let Some(guess) = guess {
                let _ = timeout(TIME_MAX, guess.read(&early)).await;
            }
            while early.has_open_guesses() {
                look_again(&early).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            changed = guesses.changed() => if changed.is_err() { return },
            () = work => {}
        }
    }
}

impl Guess {
    async fn read(self, early: &EarlyReads) {
        if !is_worth_it(early) {
            return;
        }
        let head = self.publication.head();
        let size = head.about().size.max(1);
        let stored_share = head.stored_bytes().unwrap_or(size) as f64 / size as f64;
        let mut bytes_left = BYTES_MAX;
        for likely in self.likely {
            let range = match likely {
                Likely::Start(range) => range,
                Likely::Anywhere(range) => {
                    let stored_bytes = range.end.saturating_sub(range.start) as f64 * stored_share;
                    if stored_bytes > 2.0 * bytes_left as f64 {
                        continue;
                    }
                    range
                }
            };
            let mut spans = self.publication.spans(range).try_ready_chunks(SPANS_AT_ONCE);
            while let Some(Ok(spans)) = spans.next().await {
                for (column, bytes) in joined(spans).iter().flat_map(Column::all_of) {
                    // A tiny read costs its holders as much as a large one.
                    let cost = bytes.len().max(BLOCK_BYTES / 4) as u64;
                    let Some(left) = bytes_left.checked_sub(cost) else { return };
                    bytes_left = left;
                    ask_in_turn(early, [(column, bytes)], GUESS_PERCENT).await;
                }
            }
        }
    }
}

/// Asks for what nobody has asked for of `parts`, each when the client waits for less than this
/// `percent` of a round trip's bytes.
async fn ask_in_turn(
    early: &EarlyReads,
    parts: impl IntoIterator<Item = (Column, Range<u32>)>,
    percent: u64,
) {
    let flow = &early.session().flow;
    for (column, mut bytes) in parts {
        while let Some(unasked) = early.first_unasked(column, bytes.clone()) {
            if is_worth_it(early) && flow.awaited_bytes() < flow.round_trip_bytes() * percent / 100
            {
                bytes.start = unasked.end;
                early.ask(column, unasked, Need::Guessed);
            } else {
                look_again(early).await;
            }
        }
    }
}

fn is_worth_it(early: &EarlyReads) -> bool {
    early.session().flow.round_trip_bytes() >= ROUND_TRIP_BYTES_MIN
}

/// Waits a little. If the lane has become slow, what was asked for would now be in the way.
async fn look_again(early: &EarlyReads) {
    sleep(LOOK_EVERY).await;
    if !is_worth_it(early) {
        early.cancel_open_guesses();
    }
}

fn joined(mut spans: Vec<Span>) -> Vec<Span> {
    spans.dedup_by(|next, last| {
        let follows = next.stack == last.stack && next.bytes.start == last.bytes.end;
        if follows {
            last.bytes.end = next.bytes.end;
        }
        follows
    });
    spans
}
