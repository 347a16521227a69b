//! Choosing and downloading the two stored stripes that a load is stacked on.

mod choices;
mod downloads;
mod offers;

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use shelf_format::StripeName;
use shelf_net::{errand::Refusal, identity::ServerId, roster::House, time::timeout};
use tokio::sync::OwnedSemaphorePermit;

use super::{
    PublishError,
    appointed::{Appointed, PickerDraw},
    stock::Stock,
};
use crate::{
    carrier::Route,
    transfer::session::{Session, Tries, Trouble},
};

/// The widest pick is the last try before a repeat. After this many in vain, it is not worth it.
const VAIN_PICKS_MAX: u32 = 4;
/// Failures in a row, after which a courier's picks are given up on.
const STRIKES: u32 = 3;
/// The ticks in which a link brings a change of the roster.
const ROSTER_TICKS: u32 = 100;

/// A stored stripe that looks random, and that this client has re-encoded to its name (R3).
#[derive(Clone)]
pub(super) struct Randomizer {
    pub(super) name: StripeName,
    pub(super) data: Bytes,
}

/// Two different stripes, chosen by different couriers.
pub(super) type Pair = [Randomizer; 2];

/// A download, or why another stripe must be tried.
type Tried<T> = Result<T, Trouble>;

/// Draws the pairs for one publish.
pub(super) struct Picker {
    pub(super) session: Session,
    /// Picks have a flow of their own, or each would wait behind seconds of downloads.
    picking: Session,
    /// Downloads start in the order that pairs were asked for, so the first upload starts early.
    turns: tokio::sync::Mutex<()>,
    stock: Arc<Stock>,
    /// With these, neither the stock nor the circuits' own couriers pick.
    appointed: Option<Appointed>,
    drawn: Mutex<Drawn>,
}

#[derive(Default)]
struct Drawn {
    /// Never used as randomizers.
    own: BTreeSet<StripeName>,
    /// Used again only when the network offers nothing else.
    used: BTreeSet<StripeName>,
    kept: Vec<(Choice, Bytes, OwnedSemaphorePermit)>,
    /// Each is locked by the first download of its stripe.
    downloads: BTreeMap<StripeName, Arc<tokio::sync::Mutex<()>>>,
    adopted: bool,
    vain_picks: u32,
    repeats: u32,
    /// Whether the last choice was a repeat.
    is_used_up: bool,
    /// The couriers that were asked to pass a pick on, and brought none.
    blockers: BTreeSet<ServerId>,
    has_waited_in_vain: bool,
}

#[derive(Clone, Copy)]
struct Choice {
    name: StripeName,
    by: ServerId,
}

impl Picker {
    pub(super) fn new(session: Session, stock: Arc<Stock>, pickers: Option<PickerDraw>) -> Self {
        let appointed =
            pickers.map(|it| Appointed::new(it, &session.carrier.directory().current()));
        let picking = session.beside();
        Self {
            session,
            picking,
            turns: tokio::sync::Mutex::new(()),
            stock,
            appointed,
            drawn: Mutex::default(),
        }
    }

    /// Notes a stripe that this publish made, and the two that it is stacked on.
    pub(super) fn note(&self, own: StripeName, stack: &[StripeName; 3]) {
        let mut drawn = self.drawn.lock();
        drawn.own.insert(own);
        drawn.used.extend(stack.iter().filter(|name| **name != own));
    }

    /// Counts `names` as used already.
    pub(super) fn avoid(&self, names: BTreeSet<StripeName>) {
        self.drawn.lock().used.extend(names);
    }

    /// Downloads two given stripes again. `None` if either is not to be had.
    pub(super) async fn pair_named(&self, names: [StripeName; 2]) -> Result<Option<Pair>, Trouble> {
        let [first, second] = names.map(|name| self.read(name));
        let (first, second) = futures::try_join!(first, second)?;
        let pair = first
            .ok()
            .zip(second.ok())
            .map(|(first, second)| [(names[0], first), (names[1], second)]);
        Ok(pair.map(|pair| pair.map(|(name, data)| Randomizer { name, data })))
    }

    /// A pair from the stock if it has one, or else a new download.
    pub(super) async fn pair(&self) -> Result<Pair, PublishError> {
        let drawn = tokio::select! {
            biased;
            drawn = self.draw() => drawn,
            () = self.one_courier_is_left() => return Err(PublishError::OneCourier),
        };
        drawn.map_err(|trouble| match trouble {
            Trouble::Wrong | Trouble::Refused(Refusal::NotFound) => PublishError::NoRandomizers,
            Trouble::Offline => PublishError::Offline,
            Trouble::Refused(Refusal::Unreachable) => PublishError::Unreachable,
            Trouble::Refused(Refusal::BadPass) => PublishError::PassRefused,
            _ => PublishError::Busy,
        })
    }

    /// Returns once the roster has had a single courier for long enough that a newer would have come.
    async fn one_courier_is_left(&self) {
        let (carrier, directory) = (&self.session.carrier, self.session.carrier.directory());
        loop {
            let changed = directory.changed(directory.generation());
            if directory.current().house(House::Courier).len() != 1 {
                changed.await;
            } else if timeout(carrier.lane().tick() * ROSTER_TICKS, changed).await.is_err()
                && carrier.couriers().len() == 1
            {
                return;
            }
        }
    }

    async fn draw(&self) -> Result<Pair, Trouble> {
        while self.appointed.is_none()
            && let Some(pair) = self.stocked().await.transpose()?
        {
            let mut drawn = self.drawn.lock();
            if pair.iter().all(|randomizer| drawn.is_unused(&randomizer.name)) {
                drawn.used.extend(pair.iter().map(|randomizer| randomizer.name));
                return Ok(pair);
            }
        }
        self.download_pair().await
    }

    /// Once in a publish, the pair that the stock has only partly downloaded will do too.
    async fn stocked(&self) -> Option<Result<Pair, Trouble>> {
        match self.stock.take() {
            None if !std::mem::replace(&mut self.drawn.lock().adopted, true) => {}
            stocked => return stocked.map(Ok),
        }
        let mut adopted = pin!(self.stock.adopt_download(&self.session));
        // It has a flow of its own, so later pairs would share the lane with it, not follow it.
        if let Some(head_start) = self.stock.head_start()
            && let Ok(_turn) = self.turns.try_lock()
            && let Ok(pair) = timeout(head_start, &mut adopted).await
        {
            return pair;
        }
        adopted.await
    }

    pub(super) async fn download_pair(&self) -> Result<Pair, Trouble> {
        let mut tries = self.picking.tries();
        while tries.failures() < STRIKES {
            let (turn, choices) = futures::join!(self.turns.lock(), self.choose_two());
            drop(turn);
            let (first, second) = choices?;
            match futures::try_join!(self.download(first), self.download(second))? {
                (Ok(first), Ok(second)) => return Ok([first, second]),
                (Ok(good), Err(_)) => return self.complete(good, first).await,
                (Err(_), Ok(good)) => return self.complete(good, second).await,
                (Err(Trouble::Wrong | Trouble::Refused(Refusal::NotFound)), Err(why))
                | (Err(why), Err(_)) => tries.failed(why, Vec::new()).await?,
            }
        }
        loop {
            match self.sift(tries.route(), None).await? {
                (first, Ok(good)) => return self.complete(good, first).await,
                (first, Err(why)) => tries.failed(why, vec![first.by]).await?,
            }
        }
    }

    /// Finds a partner for `good`, after the first one turned out bad.
    async fn complete(&self, good: Randomizer, other: Choice) -> Result<Pair, Trouble> {
        let mut tries = self.picking.tries();
        loop {
            let (choice, tried) = if tries.failures() < STRIKES {
                let choice = self.partnered(other).await?.1;
                (choice, self.download(choice).await?)
            } else {
                self.sift(Route::Avoid(vec![other.by]), Some(other)).await?
            };
            match tried {
                Ok(partner) => return Ok([good, partner]),
                Err(why) => tries.failed(why, vec![choice.by]).await?,
            }
            self.judge(&tries, other);
        }
    }

    /// The second courier of a pair could block every publish, so it is replaced if it keeps
    /// failing at what the first one did. Picks depend on no file, so no file can cause this.
    fn judge(&self, tries: &Tries, other: Choice) {
        if tries.failures().is_multiple_of(STRIKES) {
            let failed = tries.last_failed().iter().filter(|courier| **courier != other.by);
            failed.for_each(|courier| self.session.carrier.distrust(*courier));
        }
    }
}

impl Drawn {
    fn is_unused(&self, name: &StripeName) -> bool {
        !self.own.contains(name) && !self.used.contains(name)
    }
}

impl Choice {
    fn goes_with(&self, other: Option<Self>) -> bool {
        other.is_none_or(|other| other.name != self.name && other.by != self.by)
    }
}
