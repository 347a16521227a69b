//! Choosing and downloading the two stored stripes that a load is stacked on.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use shelf_format::{STRIPE_DATA_BYTES, Stripe, StripeName, looks_random};
use shelf_net::{
    errand::{Errand, PICK_COUNT_MAX, Refusal, SignedPick},
    identity::ServerId,
    permit::{Action, Permit},
    roster::House,
    time::{Instant, sleep, timeout},
};
use tokio::sync::OwnedSemaphorePermit;

use super::{
    PublishError,
    appointed::{Appointed, PickerDraw},
    seconds::SECONDS_MAX,
    stock::Stock,
};
use crate::{
    carrier::{Failure, Route, timing},
    transfer::{
        reading::Reading,
        session::{Session, Tries, Trouble},
    },
};

/// Downloads that one publish keeps for repeating.
const KEPT_MAX: usize = 16;
/// Asking for more than one name would lease fresh stripes and waste them, so it is done only
/// after a name that this publish has used.
const WIDE_PICK: u8 = 8;
/// The widest pick is the last try before a repeat. After this many in vain, it is not worth it.
const VAIN_PICKS_MAX: u32 = 4;
/// Another stripe is as good, so a download is not tried for long.
const DOWNLOAD_FAILURES_MAX: u32 = 3;
/// Failures in a row, after which a courier's picks are given up on.
const STRIKES: u32 = 3;
/// Unused names of one wide offer that must all fail, before a used one is taken in their place.
const SIFTED_MAX: usize = 8;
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

    /// For when downloads keep failing. It goes through the widest offer in an order of its own, so
    /// that made-up names cause a repeat only where the store has little else (R2).
    async fn sift(
        &self,
        mut route: Route,
        other: Option<Choice>,
    ) -> Result<(Choice, Tried<Randomizer>), Trouble> {
        let (mut tries, mut outside) = (self.picking.tries(), None);
        loop {
            let is_outside = outside.is_some();
            let (mut offer, by) = match outside.take() {
                Some(offer) => offer,
                None => self.offer(PICK_COUNT_MAX, &mut route, other, &mut tries).await?,
            };
            offer.shuffle(&mut self.session.host().rng());
            let has_circuit = || self.session.carrier.couriers().contains(&by);
            let (mut failure, had_circuit) = (None, has_circuit());
            for _ in 0..SIFTED_MAX {
                let Some(choice) = self.claim_unused(&offer, true) else { break };
                match self.download(choice).await? {
                    Ok(good) => return Ok((choice, Ok(good))),
                    // The rest of a liar's offer would use up the time that its successor needs.
                    Err(why) if had_circuit && !has_circuit() => return Ok((choice, Err(why))),
                    Err(why) => failure = Some((choice, Err(why))),
                }
                offer.retain(|it| it.name != choice.name);
            }
            // A store that is used up offers the used names too.
            offer.retain(|it| !self.drawn.lock().is_unused(&it.name));
            let looks_used_up = failure.is_none() || !offer.is_empty();
            if looks_used_up && !is_outside {
                outside = self.outside_offer(by, other).await?;
                if outside.is_some() {
                    continue;
                }
            }
            if looks_used_up && let Some(choice) = self.repeat(&offer, other) {
                return Ok((choice, self.download(choice).await?));
            }
            match failure {
                Some(failure) => return Ok(failure),
                None => tries.failed(Trouble::Refused(Refusal::NotFound), vec![by]).await?,
            }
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

    async fn choose_two(&self) -> Result<(Choice, Choice), Trouble> {
        let couriers = self.session.carrier.couriers();
        if couriers.len() < 2 || self.appointed.is_some() {
            return self.partnered(self.choose(Route::Any, None).await?).await;
        }
        let mut routes =
            couriers.choose_multiple(&mut self.session.host().rng(), 2).copied().map(Route::Via);
        let mut choose = || self.choose(routes.next().unwrap_or_default(), None);
        let (first, second) = futures::future::try_join(choose(), choose()).await?;
        if second.goes_with(Some(first)) {
            return Ok((first, second));
        }
        self.partnered(first).await
    }

    async fn partnered(&self, first: Choice) -> Result<(Choice, Choice), Trouble> {
        Ok((first, self.choose(Route::Avoid(vec![first.by]), Some(first)).await?))
    }

    /// A stripe that differs from `other`, from a courier that did not choose `other`.
    async fn choose(&self, mut route: Route, other: Option<Choice>) -> Result<Choice, Trouble> {
        // In a store that is used up, a narrow pick would only cost a round trip.
        let is_used_up = self.drawn.lock().is_used_up;
        let (mut tries, mut count) = (self.picking.tries(), if is_used_up { WIDE_PICK } else { 1 });
        loop {
            let (offer, by) = self.offer(count, &mut route, other, &mut tries).await?;
            if let Some(choice) = self.claim_unused(&offer, count > 1) {
                return Ok(choice);
            }
            if let Some(wider) = self.drawn.lock().wider_than(count) {
                count = wider;
                continue;
            }
            let outside = self.outside_offer(by, other).await?;
            let unused = outside.and_then(|(offer, _)| self.claim_unused(&offer, true));
            if let Some(choice) = unused.or_else(|| self.repeat(&offer, other)) {
                return Ok(choice);
            }
            tries.failed(Trouble::Refused(Refusal::NotFound), vec![by]).await?;
        }
    }

    /// The widest offer of a courier that no circuit ends at, since `by` alone must not be able to
    /// make the store look used up (R2). It is asked through another courier, if there is one, and
    /// through the next circuit's if neither passes it on.
    async fn outside_offer(
        &self,
        by: ServerId,
        other: Option<Choice>,
    ) -> Result<Option<(Vec<Choice>, ServerId)>, Trouble> {
        loop {
            let objections = |it: &ServerId| (self.drawn.lock().blockers.contains(it), *it == by);
            let via = self.session.carrier.couriers().into_iter().min_by_key(objections);
            let Some(via) = via.filter(|_| self.drawn.lock().repeats < VAIN_PICKS_MAX) else {
                return Ok(None);
            };
            let mut seconds = match &self.appointed {
                // The first two are the pair's own.
                Some(appointed) => appointed.in_turn().into_iter().take(2 + SECONDS_MAX).collect(),
                None => self.stock.seconds.behind(via),
            };
            let mut tries = self.picking.tries();
            let may_pick = |it: &ServerId| *it != by && other.is_none_or(|other| other.by != *it);
            // Among four couriers, those two may be all that were drawn.
            if !seconds.is_empty() && !seconds.iter().any(may_pick) {
                seconds.push(via);
            }
            seconds.retain(may_pick);
            let mut is_blocked = !seconds.is_empty();
            for by in seconds {
                let picked = self.pick_via(by, PICK_COUNT_MAX, Route::Via(via), &mut tries).await?;
                is_blocked &= picked.is_none();
                let names = picked.into_iter().flat_map(|it| it.0).take(PICK_COUNT_MAX.into());
                let offer = names.map(|name| Choice { name, by }).filter(|it| it.goes_with(other));
                let offer = Vec::from_iter(offer);
                if !offer.is_empty() {
                    return Ok(Some((offer, by)));
                }
            }
            if !is_blocked || !self.outwait(via).await {
                return Ok(None);
            }
        }
    }

    /// Notes that `blocker` passed no pick on, and waits for a circuit to a courier that has not
    /// failed so. Only the timer brings one (R7). False if a turn has ever gone by without one.
    async fn outwait(&self, blocker: ServerId) -> bool {
        let (carrier, lane) = (&self.session.carrier, self.session.carrier.lane());
        let turn = lane.turn().end + 4 * timing::round_trip(lane);
        self.drawn.lock().blockers.insert(blocker);
        let began = Instant::now();
        loop {
            {
                let mut drawn = self.drawn.lock();
                drawn.has_waited_in_vain |= carrier.awake_since(began) >= turn;
                // With nothing used, nothing can be repeated.
                if drawn.has_waited_in_vain || drawn.used.is_empty() {
                    return false;
                }
                if carrier.couriers().iter().any(|it| !drawn.blockers.contains(it)) {
                    return true;
                }
            }
            sleep(lane.tick()).await;
        }
    }

    /// Up to `count` stripes that go with `other`, and the courier that offers them.
    async fn offer(
        &self,
        count: u8,
        route: &mut Route,
        other: Option<Choice>,
        tries: &mut Tries<'_>,
    ) -> Result<(Vec<Choice>, ServerId), Trouble> {
        if let Some(appointed) = &self.appointed {
            return self.appointed_offer(appointed, count, other, tries).await;
        }
        loop {
            match other {
                _ if tries.failures() == 0 => {}
                Some(other) => self.judge(tries, other),
                None => *route = tries.route(),
            }
            let picked = match other.and_then(|other| self.stock.seconds.of_lone(other.by)) {
                Some(second) => self.pick_via(second, count, Route::Any, tries).await?,
                None => self.pick(count, route, tries).await?,
            };
            let Some((names, couriers)) = picked else { continue };
            let Some(&by) =
                couriers.first().filter(|by| other.is_none_or(|other| other.by != **by))
            else {
                tries.failed(Trouble::Refused(Refusal::Busy), couriers).await?;
                continue;
            };
            let offer = names.iter().take(count.into()).map(|name| Choice { name: *name, by });
            return Ok((offer.filter(|choice| choice.goes_with(other)).collect(), by));
        }
    }

    /// The same from the first appointed courier that did not choose `other`.
    async fn appointed_offer(
        &self,
        appointed: &Appointed,
        count: u8,
        other: Option<Choice>,
        tries: &mut Tries<'_>,
    ) -> Result<(Vec<Choice>, ServerId), Trouble> {
        loop {
            let may_pick = |it: &ServerId| other.is_none_or(|other| other.by != *it);
            let by = appointed.in_turn().into_iter().find(may_pick);
            let by = by.ok_or(Trouble::Refused(Refusal::Unreachable))?;
            let Some((names, _)) = self.pick_via(by, count, tries.route(), tries).await? else {
                appointed.note_unreached(by, tries.last_failed());
                continue;
            };
            let offer = names.into_iter().take(count.into()).map(|name| Choice { name, by });
            return Ok((offer.filter(|choice| choice.goes_with(other)).collect(), by));
        }
    }

    /// One try. "Not found" is an empty offer, so that it too can end in a repeat.
    async fn pick(
        &self,
        count: u8,
        route: &Route,
        tries: &mut Tries<'_>,
    ) -> Result<Option<(Vec<StripeName>, Vec<ServerId>)>, Trouble> {
        let permit_key = self.stock.payer.permit_key().await;
        match self.picking.call(&Errand::pick(count, &permit_key), route).await? {
            Err(Failure::Refused { refusal: Refusal::NotFound, courier }) => {
                Ok(Some((Vec::new(), vec![courier])))
            }
            outcome => tries.decode(outcome).await,
        }
    }

    /// One try at a pick by `courier`, which the circuit's own courier passes on.
    async fn pick_via(
        &self,
        courier: ServerId,
        count: u8,
        route: Route,
        tries: &mut Tries<'_>,
    ) -> Result<Option<(Vec<StripeName>, Vec<ServerId>)>, Trouble> {
        let permit = Permit::new(&*self.stock.payer.permit_key().await, Action::Pick);
        let nonce = self.session.host().random();
        let errand = Errand::PickVia { courier, count, nonce, permit };
        let Some((pick, senders)) = tries.ask::<SignedPick>(errand, route).await? else {
            self.stock.seconds.pass_over(courier);
            return Ok(None);
        };
        match pick.names(&courier, &nonce) {
            Some(names) => Ok(Some((names, vec![courier]))),
            None => tries.failed(Trouble::Wrong, senders).await.map(|()| None),
        }
    }

    /// Passes over what this client has just chosen elsewhere, unless there is nothing else.
    fn claim_unused(&self, offer: &[Choice], last_chance: bool) -> Option<Choice> {
        let mut drawn = self.drawn.lock();
        let unused = || offer.iter().filter(|choice| drawn.is_unused(&choice.name));
        let novel = unused().find(|choice| self.stock.note_choice(choice.name));
        let choice = *novel.or_else(|| unused().find(|_| last_chance))?;
        drawn.used.insert(choice.name);
        drawn.is_used_up = false;
        Some(choice)
    }

    /// The store is too small for this file. A stripe in memory at least saves a download.
    fn repeat(&self, offer: &[Choice], other: Option<Choice>) -> Option<Choice> {
        let mut drawn = self.drawn.lock();
        let kept = drawn.kept.iter().map(|(kept, ..)| *kept);
        let kept =
            kept.filter(|choice| choice.goes_with(other)).choose(&mut self.session.host().rng());
        let offered = || offer.iter().find(|choice| !drawn.own.contains(&choice.name)).copied();
        kept.or_else(offered)
            .inspect(|_| (drawn.repeats, drawn.is_used_up) = (drawn.repeats + 1, true))
    }

    /// The chosen stripe, from memory if this publish has kept it.
    async fn download(&self, choice: Choice) -> Result<Tried<Randomizer>, Trouble> {
        let name = choice.name;
        // On a small store, many stacks choose the same stripe at once.
        let download = self.drawn.lock().download_of(name);
        let first = download.try_lock();
        if first.is_err() {
            drop(download.lock().await);
        }
        if let Some((_, data, _)) = self.drawn.lock().kept.iter().find(|(it, ..)| it.name == name) {
            return Ok(Ok(Randomizer { name, data: data.clone() }));
        }
        let data = self.read(name).await?.inspect(|data| self.keep(choice, data));
        if let Some(appointed) = &self.appointed {
            appointed.note_download(choice.by, data.is_ok());
        }
        Ok(data.map(|data| Randomizer { name, data }))
    }

    /// A stripe is [`Trouble::Wrong`] if it is not what its name says, or does not look random.
    async fn read(&self, name: StripeName) -> Result<Tried<Bytes>, Trouble> {
        let (stripes, bytes) = ([name], 0..STRIPE_DATA_BYTES as u32);
        let mut reading = Reading::new(&self.session, &stripes, bytes, DOWNLOAD_FAILURES_MAX);
        loop {
            let data = match reading.next().await {
                Ok(data) => data,
                Err(why @ (Trouble::Refused(_) | Trouble::Wrong)) => return Ok(Err(why)),
                Err(stall) => return Err(stall),
            };
            let inspect = move || {
                let sound =
                    data.len() == STRIPE_DATA_BYTES && Stripe::encode(data.clone()).name() == name;
                sound.then(|| looks_random(&data).then_some(data))
            };
            match self.session.host().blocking(inspect).await {
                Some(Some(data)) => {
                    reading.accept();
                    return Ok(Ok(data));
                }
                Some(None) => return Ok(Err(Trouble::Wrong)),
                None => {}
            }
        }
    }

    fn keep(&self, choice: Choice, data: &Bytes) {
        let kept = &mut self.drawn.lock().kept;
        if kept.len() < KEPT_MAX
            && kept.iter().all(|(kept, ..)| kept.name != choice.name)
            && let Some(permit) = self.stock.room_to_keep()
        {
            kept.push((choice, data.clone(), permit));
        }
    }
}

impl Drawn {
    /// How many names to ask for, after a pick of `count` gave nothing unused.
    fn wider_than(&mut self, count: u8) -> Option<u8> {
        match count {
            1 => Some(WIDE_PICK),
            WIDE_PICK => (self.vain_picks < VAIN_PICKS_MAX).then_some(PICK_COUNT_MAX),
            _ => {
                self.vain_picks += 1;
                None
            }
        }
    }

    fn download_of(&mut self, name: StripeName) -> Arc<tokio::sync::Mutex<()>> {
        self.downloads.retain(|_, download| Arc::strong_count(download) > 1);
        self.downloads.entry(name).or_default().clone()
    }

    fn is_unused(&self, name: &StripeName) -> bool {
        !self.own.contains(name) && !self.used.contains(name)
    }
}

impl Choice {
    fn goes_with(&self, other: Option<Self>) -> bool {
        other.is_none_or(|other| other.name != self.name && other.by != self.by)
    }
}
