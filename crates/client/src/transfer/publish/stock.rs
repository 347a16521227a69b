//! Randomizers that are downloaded in place of idle padding, so that a small publish only uploads.
//!
//! They live in memory only, and each is given out once.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_format::{STRIPE_DATA_BYTES, StripeName};
use shelf_net::{
    host::{Pool, Task},
    time::sleep,
};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};

use super::{
    payer::Payer,
    randomizers::{Pair, Picker},
    seconds::Seconds,
};
use crate::{
    carrier::{Carrier, timing},
    transfer::session::{Session, Trouble},
};

/// Enough for a file of 1.5 MB.
const PAIRS: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_secs(10);
/// Downloads that all publishes together may keep for repeating.
const KEPT_MAX: usize = 32;

type Download = Result<Pair, Trouble>;

pub(super) struct Stock {
    carrier: Carrier,
    /// Picking takes a pass.
    pub(super) payer: Payer,
    pairs: Mutex<VecDeque<Pair>>,
    taken: Notify,
    /// The latest choices of the stock and of publishes, which in a small store often coincide.
    chosen: Mutex<VecDeque<StripeName>>,
    /// The download under way, unless a publish has adopted it.
    download: Mutex<Option<(Session, oneshot::Receiver<Download>)>>,
    kept: Arc<Semaphore>,
    pub(super) seconds: Seconds,
}

impl Stock {
    pub(super) fn new(carrier: &Carrier, payer: Payer) -> Self {
        Self {
            carrier: carrier.clone(),
            payer,
            pairs: Mutex::default(),
            taken: Notify::new(),
            chosen: Mutex::default(),
            download: Mutex::default(),
            kept: Arc::new(Semaphore::new(KEPT_MAX)),
            seconds: Seconds::new(carrier),
        }
    }

    pub(super) fn keep_full(self: Arc<Self>) -> Task {
        self.carrier.host().clone().spawn_owned(Pool::Work, async move {
            loop {
                while self.pairs.lock().len() >= PAIRS {
                    self.taken.notified().await;
                }
                if self.download_one().await.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
            }
        })
    }

    async fn download_one(self: &Arc<Self>) -> Result<(), Trouble> {
        self.carrier.ready().await;
        self.payer.permit_key().await;
        let (session, (adopter, adopted)) = (Session::idle(&self.carrier), oneshot::channel());
        *self.download.lock() = Some((session.clone(), adopted));
        let pair = Picker::new(session, self.clone(), None).download_pair().await;
        *self.download.lock() = None;
        if let Err(pair) = adopter.send(pair) {
            self.pairs.lock().push_back(pair?);
        }
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pairs.lock().is_empty()
    }

    pub(super) fn take(&self) -> Option<Pair> {
        self.pairs.lock().pop_front().inspect(|_| self.taken.notify_one())
    }

    /// Hurries the download under way, if there is one.
    pub(super) fn hurry(&self, waiter: &Session) {
        self.download.lock().iter().for_each(|(session, _)| session.hurry(waiter));
    }

    /// For how long the download under way can have a fast lane to itself, and leave no gap.
    pub(super) fn head_start(&self) -> Option<Duration> {
        let lane = Some(self.carrier.lane()).filter(|lane| lane.is_fast())?;
        let read = self.download.lock().as_ref()?.0.flow.bytes_read();
        let left = (2 * STRIPE_DATA_BYTES as u64).saturating_sub(read);
        Duration::from_millis(left * 1000 / lane.down_rate()).checked_sub(timing::round_trip(lane))
    }

    /// Hurries the download under way, and makes its outcome the adopter's own.
    pub(super) async fn adopt_download(&self, adopter: &Session) -> Option<Download> {
        let (session, adopted) = self.download.lock().take()?;
        session.hurry(adopter);
        adopted.await.ok()
    }

    /// False if `name` was chosen lately.
    pub(super) fn note_choice(&self, name: StripeName) -> bool {
        let mut chosen = self.chosen.lock();
        if chosen.contains(&name) {
            return false;
        }
        chosen.push_front(name);
        chosen.truncate(2 * PAIRS);
        true
    }

    pub(super) fn room_to_keep(&self) -> Option<OwnedSemaphorePermit> {
        self.kept.clone().try_acquire_owned().ok()
    }
}
