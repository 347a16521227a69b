//! Randomizers that are downloaded in place of idle padding, so that a small publish only uploads.
//!
//! They live in memory only, and each is given out once.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use shelf_format::StripeName;
use shelf_net::{
    host::{Pool, Task},
    identity::ServerId,
    roster::{House, Member},
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot},
    time::sleep,
};

use super::{
    payer::Payer,
    randomizers::{Pair, Picker},
};
use crate::{
    carrier::{Carrier, Weights},
    transfer::session::{Session, Trouble},
};

/// Enough for a file of 1.5 MB.
const PAIRS: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_secs(10);
/// Downloads that all publishes together may keep for repeating.
const KEPT_MAX: usize = 32;
/// The couriers that may pick through one circuit. A circuit meets more on the link's other paths.
const SECONDS_MAX: usize = 3;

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
    /// Those who may be the [`Self::second_courier`], in turn, and the circuit that they were drawn for.
    seconds: Mutex<Option<(u64, VecDeque<ServerId>)>>,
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
            seconds: Mutex::default(),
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
        let pair = Picker::new(session, self.clone()).download_pair().await;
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

    /// Hurries the download under way, and makes its outcome the adopter's own.
    pub(super) async fn adopt_download(&self, adopter: &Session) -> Option<Download> {
        let (session, adopted) = self.download.lock().take()?;
        session.hurry(adopter);
        adopted.await.ok()
    }

    /// Whom to ask for a pick through `first`, if no circuit to another courier is free.
    ///
    /// A few are drawn for the circuit's life, or `first` could refuse until its partner came up
    /// (R9), and no longer, or they would link two circuits (R20). None is the courier of a draw.
    pub(super) fn second_courier(&self, first: ServerId) -> Option<ServerId> {
        let carrier = &self.carrier;
        let (roster, paths) = (carrier.directory().current(), carrier.paths());
        if carrier.couriers() != [first] || !roster.is_switched_over() {
            return None;
        }
        let circuits = [carrier.long_lived(), carrier.short_lived()].concat();
        let (circuit, mut seconds) = (circuits.first()?.serial(), self.seconds.lock());
        if seconds.as_ref().is_none_or(|(drawn_for, _)| *drawn_for != circuit) {
            let (operator, weights) = (
                roster.admitted(&first)?.operator,
                Weights::of(roster.admitted_in(House::Courier)),
            );
            let is_other = |it: &&Member| {
                it.operator != operator && paths.iter().all(|path| !path.contains(&it.id()))
            };
            let mut others = Vec::from_iter(roster.house(House::Courier).iter().filter(is_other));
            let mut rng = carrier.host().rng();
            let draw = |_| {
                let drawn = **others.choose_weighted(&mut rng, |it| weights.weight(it)).ok()?;
                others.retain(|it| it.operator != drawn.operator);
                Some(drawn.id())
            };
            let drawn = VecDeque::from_iter((0..SECONDS_MAX).map_while(draw));
            *seconds = (!drawn.is_empty()).then_some((circuit, drawn));
        }
        seconds.as_ref()?.1.front().copied()
    }

    /// Gives the next one its turn, after `second` has failed to pick.
    pub(super) fn pass_over(&self, second: ServerId) {
        if let Some((_, seconds)) = &mut *self.seconds.lock()
            && seconds.front() == Some(&second)
        {
            seconds.rotate_left(1);
        }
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
