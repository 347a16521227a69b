//! Learning whether a publish fits, taking turns for the last room, and giving it back (R17).
//!
//! "Full" means that the publish would not fit even by itself, and takes the holders' signatures.
//! Room that others have only reserved or uploaded to may come back, and is called taken.
//! Nothing that is sent from here is repeated on another circuit (R20).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use shelf_format::{BlockAddress, COLUMNS, Pass, StripeName};
use shelf_net::{
    errand::{Errand, ROOM_RESERVED_FOR, Refusal, upload_kept_for},
    host::Pool,
    identity::ServerId,
    placement::{COPIES, Placement},
    room::{CONTESTED_PARTS, SignedSlots, Vacancy, full_holders},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{Payer, PublishError, receipts::Upload, reservation::Reservation, yielding::Yielding};
use crate::{
    carrier::{Carrier, Route},
    transfer::session::{PATIENCE, Session, Trouble},
};

/// With less than 2 GiB to spare, a publish keeps watching the room.
const SHORT_STRIPES: u32 = 4096;
/// With more, it may grow by this much before it must look again.
const PLENTY_STRIPES: u32 = 1024;
const PLENTY_FOR: Duration = Duration::from_secs(60);
/// Without a reservation, a publish uploads one part in this many of the room, and then looks
/// again. Otherwise a crowd could fill the room before anyone had noticed the others.
const LOOKS_MIN: u32 = 32;
/// With less than 128 MiB, small publishes that sealed unnoticed could take much that is reserved.
const LAST_STRIPES: u32 = 256;
/// Those who began to upload together with a publish show in the room after this long.
const RIVALS_SHOW_AFTER: Duration = Duration::from_secs(1);
/// Others may finish, or be refused more, and give their reservations back. A publish waits for
/// that until it is this old, and at least for the second time. While the room has not shrunk,
/// nobody has finished, so a third of that will do.
const TAKEN_UNTIL: Duration = Duration::from_millis(6500);
const TAKEN_WAIT_MIN: Duration = Duration::from_millis(1500);
/// Those who lose their turn take this long to learn it, and to abandon their uploads.
const GIVE_WAY_TIME: Duration = Duration::from_millis(3500);
/// By then, those who started with a publish and lost their turn have given up.
const SETTLED_AFTER: Duration = Duration::from_secs(8);
/// A courier's count of the room may be this old when it asks for a reservation. One that missed
/// our seals must still find our reservation, or that room would be reserved twice.
const SAMPLE_AGE_MAX: Duration = Duration::from_secs(1);
/// A courier goes on with a store that the publish no longer waits for, usually for less than this.
const STORE_TIME: Duration = Duration::from_secs(1);
/// How long to wait for a newer roster, when more holders answer than this one lists.
const ROSTER_WAIT: Duration = Duration::from_secs(5);
/// "Full" takes two samples this far apart, under one roster, as servers may just be returning.
const SECOND_LOOK_AFTER: Duration = Duration::from_secs(1);
const ABANDONS_AT_ONCE: usize = 32;
const GIVE_BACK_MAX: Duration = Duration::from_secs(60);

/// One publish's share of the network's room. Dropping it gives the room back.
pub(super) struct Room {
    session: Session,
    payer: Payer,
    began: Instant,
    /// Held while asking, so that requests arrive in order.
    reservation: tokio::sync::Mutex<Reservation>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// All the publish's new stripes, uploaded or not.
    needed: u32,
    /// How far `needed` may grow before the network is asked again.
    granted: u32,
    /// How many more uploads may start before then.
    uploads_left: u32,
    first_upload_at: Option<Instant>,
    /// Whether the publish must look once more before it seals.
    is_unsure: bool,
    /// Whether room has ever been short.
    is_short: bool,
    /// Whether many holders were ever full, so that copies went to fallbacks.
    was_tight: bool,
    /// The most room that the holders have signed for.
    usable_max: Option<u32>,
    /// The room as first seen, and whether it has changed since.
    first_seen: Option<Vacancy>,
    has_changed: bool,
    /// The holders that had no room at the last look, once there has been one.
    full: Option<BTreeSet<ServerId>>,
    is_sealed: bool,
    uploads: Vec<StripeName>,
    /// How many of them have arrived.
    stored: u32,
    /// Those that have not.
    storing: BTreeSet<StripeName>,
    /// How many stripes earlier runs have sent. This one notes them only as it comes to each.
    sent_earlier: u32,
    yielding: Yielding,
    /// Whether it has had to wait for its turn.
    has_waited: bool,
}

impl Room {
    pub(super) fn new(carrier: &Carrier, payer: Payer) -> Self {
        let (reservation, state) = Default::default();
        Self { session: Session::new(carrier), payer, began: Instant::now(), reservation, state }
    }

    /// Notes that the publish has at least this many new stripes.
    pub(super) fn need(&self, stripes: usize) {
        let needed = &mut self.state.lock().needed;
        *needed = stripes.try_into().unwrap_or(u32::MAX).max(*needed);
    }

    /// Notes that earlier runs have sent this many of them, which need no room a second time.
    pub(super) fn note_sent_earlier(&self, stripes: u32) {
        self.state.lock().sent_earlier = stripes;
    }

    /// Learns whether room is short, and asks for none.
    pub(super) async fn probe(&self) -> Result<bool, Trouble> {
        self.measure(Route::Any).await?;
        Ok(self.is_short())
    }

    /// Returns once another upload may start, and all that is known to be needed fits.
    pub(super) async fn ensure(&self) -> Result<(), PublishError> {
        let needed = self.state.lock().needed;
        while !self.state.lock().start_upload(needed) {
            let mut reservation = self.reservation.lock().await;
            if !self.state.lock().may_upload(needed) && !self.grow(&mut reservation).await {
                self.ask(&mut reservation).await?;
            }
        }
        Ok(())
    }

    /// False if the holders' word shows that some block of this stripe would find no place, as all
    /// its candidates in one house are full. That can be so while the network has much room.
    pub(super) async fn has_place(&self, stripe: StripeName) -> bool {
        if self.state.lock().full.is_none() {
            // `keep` has this while it takes the first look.
            drop(self.reservation.lock().await);
        }
        let (state, roster) = (self.state.lock(), self.session.carrier.directory().current());
        let Some(full) = state.full.as_ref().filter(|it| !it.is_empty()) else { return true };
        (0..COLUMNS as u8).all(|column| {
            let placement =
                Placement::of(roster.ring(), BlockAddress { stripe, column }.position());
            placement.choose(|it| !full.contains(&it.id())).len() == COPIES
        })
    }

    /// Returns once the uploads may be sealed.
    pub(super) async fn ensure_seal(&self) -> Result<(), PublishError> {
        let is_unsure = self.state.lock().is_unsure;
        if is_unsure { self.ask(&mut *self.reservation.lock().await).await } else { Ok(()) }
    }

    /// Asks now, and again for as long as the upload lasts. It returns only when the room is gone,
    /// or no upload can begin.
    pub(super) async fn keep(&self) -> PublishError {
        let lane = self.session.carrier.lane();
        // An answer is a few kilobytes, which a slow lane would feel.
        let look_every = lane.tick() * if lane.is_fast() { 15 } else { 100 };
        loop {
            let outcome = self.ask(&mut *self.reservation.lock().await).await;
            let has_uploaded = self.state.lock().first_upload_at.is_some();
            match outcome {
                Err(gone @ (PublishError::NetworkFull | PublishError::RoomTaken)) => return gone,
                // The uploads have all waited behind this look, and would begin a wait of their own.
                Err(offline @ PublishError::Offline) if !has_uploaded => return offline,
                _ => {}
            }
            let next = Instant::now() + if self.is_short() { look_every } else { PLENTY_FOR };
            while Instant::now() + ROOM_RESERVED_FOR / 3 < next {
                sleep(ROOM_RESERVED_FOR / 3).await;
                let key = self.payer.permit_key().await;
                self.reservation.lock().await.renew(&key).await;
            }
            sleep_until(next).await;
        }
    }

    /// Runs `write` again while couriers say "full" and the holders do not bear them out.
    pub(super) async fn insist<T, F: Future<Output = Result<T, PublishError>>>(
        &self,
        write: impl Fn() -> F,
    ) -> Result<T, PublishError> {
        let (mut attempt, mut refused_at) = (Box::pin(write()), None);
        let settled_at = self.began + SETTLED_AFTER;
        loop {
            tokio::select! {
                biased;
                outcome = &mut attempt => match outcome {
                    Err(PublishError::NetworkFull) => attempt = Box::pin(write()),
                    outcome => return outcome,
                },
                () = sleep_until(settled_at), if refused_at.is_some() && Instant::now() < settled_at => {}
            }
            let waited =
                self.session.carrier.awake_since(*refused_at.get_or_insert_with(Instant::now));
            // A publish that waits for its turn must not take what those ahead of it need.
            drop(self.reservation.lock().await);
            let vacancy = self.measure(Route::Any).await?;
            let error = match vacancy.filter(|it| it.is_tight) {
                None if waited < PATIENCE => continue,
                // Some have signed that they are full, and too few of the others answer.
                None if vacancy.is_none() && self.has_seen_full_holders() => {
                    PublishError::Unreachable
                }
                None => PublishError::Busy,
                Some(_) if Instant::now() < settled_at => continue,
                // The room is all our own, with a part of the stripe that was refused.
                Some(vacancy) if vacancy.uploading <= self.state.lock().stored + 1 => {
                    PublishError::NetworkFull
                }
                // Rivals that began with it have given way as it has.
                Some(_) if waited < GIVE_WAY_TIME && !self.state.lock().has_waited => continue,
                Some(_) if self.may_meet_remains() => continue,
                Some(_) => PublishError::RoomTaken,
            };
            return Err(error);
        }
    }

    fn has_seen_full_holders(&self) -> bool {
        self.state.lock().full.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Whether uploads from before this publish may yet give way, as those of a killed one do.
    fn may_meet_remains(&self) -> bool {
        let kept_for = upload_kept_for(self.session.carrier.directory().network().grace);
        self.state.lock().first_seen.is_some_and(|it| it.uploading > 0)
            && self.began.elapsed() < kept_for + STORE_TIME
    }

    /// Whether publishes may be competing for the last room.
    pub(super) fn is_short(&self) -> bool {
        self.state.lock().is_short
    }

    /// Notes a stripe that takes room, and is to be abandoned if the publish fails.
    pub(super) fn note_upload(&self, name: StripeName) {
        let mut state = self.state.lock();
        state.uploads.push(name);
        state.storing.insert(name);
    }

    /// Notes that one of those stripes is with its holders.
    pub(super) fn note_stored(&self, name: StripeName) {
        let mut state = self.state.lock();
        state.stored += 1;
        state.storing.remove(&name);
    }

    /// Lets a stored stripe give way while the publish waits for its turn. On a slow lane, uploading
    /// it again would take minutes.
    pub(super) fn keep_to_yield(&self, upload: &Upload) {
        if self.is_short() && self.session.carrier.lane().is_fast() {
            self.state.lock().yielding.keep(upload);
        }
    }

    /// The stripes that have given way.
    pub(super) fn take_yielded(&self) -> Vec<Upload> {
        self.state.lock().yielding.take_yielded()
    }

    async fn give_way(&self) {
        let pass = self.payer.permit_key().await;
        let names = self.state.lock().give_way();
        let abandon = |name| self.session.flow.call(Errand::abandon(name, &pass), Route::Any);
        // One that comes after the next upload only lets that give way early, which the seal notices.
        let _ = timeout(STORE_TIME, join_all(names.into_iter().map(abandon))).await;
    }

    /// The stripes noted so far.
    pub(super) fn uploads(&self) -> Vec<StripeName> {
        self.state.lock().uploads.clone()
    }

    /// Call once `stripes` are saved. If the seal found room that the upload had not, unsaved copies
    /// are left on fallbacks. All stripes are then abandoned, which does not show the new ones.
    pub(super) fn note_sealed(&self, stripes: &[StripeName]) {
        let mut state = self.state.lock();
        state.uploads = if state.was_tight { stripes.to_vec() } else { Vec::new() };
        state.uploads.sort_unstable();
        state.is_sealed = true;
    }

    /// Call when the uploads are about to be used again.
    pub(super) fn forget_uploads(&self) {
        self.state.lock().uploads.clear();
    }

    /// Extends a reservation to what is needed now, which takes no look at the room.
    async fn grow(&self, reservation: &mut Reservation) -> bool {
        let needed = self.state.lock().needed;
        if reservation.reserved() > 0 {
            reservation.take(&self.session.carrier, &*self.payer.permit_key().await, needed).await;
        }
        let has_grown = reservation.reserved() >= needed.max(1);
        if has_grown {
            self.state.lock().grant(needed, needed, true);
        }
        has_grown
    }

    async fn ask(&self, reservation: &mut Reservation) -> Result<(), PublishError> {
        let (carrier, mut taken_since, mut full_under) = (&self.session.carrier, None, None);
        loop {
            // The rhythm of these errands would link the circuits that they took.
            let route =
                carrier.long_lived().first().map_or(Route::Any, |it| Route::Via(it.courier()));
            let vacancy = self.measure(route).await?;
            let needed = self.state.lock().needed;
            if let Some(vacancy) = vacancy {
                // Uploads that a holder's restart made permanent are out of the usable room already.
                let hidden = self.state.lock().own().saturating_sub(vacancy.uploading);
                if needed > vacancy.usable.saturating_add(hidden).max(reservation.reserved()) {
                    let holders = shelf_net::room::sample(&carrier.directory().current(), &[0; 16]);
                    if full_under.replace(holders.clone()) == Some(holders) {
                        return Err(PublishError::NetworkFull);
                    }
                    self.state.lock().hold_back();
                    sleep(SECOND_LOOK_AFTER).await;
                    continue;
                }
                let asked_at = Instant::now();
                let is_behind = (vacancy.is_contested() || reservation.reserved() > 0)
                    && !reservation.take(carrier, &*self.payer.permit_key().await, needed).await;
                if is_behind && self.has_rivals(&vacancy) {
                    let waited = carrier.awake_since(*taken_since.get_or_insert(asked_at));
                    let wait = self.state.lock().wait_for_turn(&vacancy);
                    if waited >= wait && self.began.elapsed() >= TAKEN_UNTIL {
                        return Err(PublishError::RoomTaken);
                    }
                    self.state.lock().hold_back();
                    self.give_way().await;
                    continue;
                }
            }
            let usable = vacancy.map_or(u32::MAX, |it| it.usable);
            self.state.lock().grant(needed, usable, reservation.reserved() >= needed.max(1));
            return Ok(());
        }
    }

    /// Whether others have really uploaded. A reservation costs nothing, so alone it stops nobody.
    fn has_rivals(&self, vacancy: &Vacancy) -> bool {
        let theirs = vacancy.uploading.saturating_sub(self.state.lock().own());
        theirs > vacancy.usable / CONTESTED_PARTS / 2
    }

    /// The room that the holders have signed for. `None` if it is ample, or too few of them have.
    async fn measure(&self, route: Route) -> Result<Option<Vacancy>, Trouble> {
        let measure = |key| self.measure_with(key, route.clone());
        self.payer.permitted(&self.session, measure).await.map_err(|trouble| match trouble {
            Trouble::Refused(Refusal::Full) => Trouble::Refused(Refusal::Busy),
            trouble => trouble,
        })
    }

    async fn measure_with(
        &self,
        key: Arc<Pass>,
        mut route: Route,
    ) -> Result<Option<Vacancy>, Trouble> {
        let (mut tries, host) = (self.session.tries_to_measure(), self.session.host());
        loop {
            let nonce = host.random();
            let errand = Errand::measure(nonce, &key);
            let answer = tries.ask::<Vec<SignedSlots>>(errand, route).await?;
            let Some((signed, _)) = answer else {
                route = tries.route();
                continue;
            };
            self.session.succeeded();
            // A roster from before the fleet grew would make too little of the room.
            let directory = self.session.carrier.directory();
            let generation = directory.generation();
            if signed.len() > shelf_net::room::sample(&directory.current(), &nonce).len() {
                let _ = timeout(ROSTER_WAIT, directory.changed(generation)).await;
            }
            let roster = directory.current();
            let check = move || {
                (Vacancy::proved(&roster, &nonce, &signed), full_holders(&roster, &nonce, &signed))
            };
            let (vacancy, full) = host.blocking(check).await;
            let mut state = self.state.lock();
            state.full = Some(full);
            let spare = vacancy.map(|it| (it.usable - it.uploading).saturating_sub(state.needed));
            state.is_short |= spare.is_some_and(|it| it < SHORT_STRIPES);
            state.usable_max = state.usable_max.max(vacancy.map(|it| it.usable));
            if let Some(vacancy) = vacancy {
                state.has_changed |= *state.first_seen.get_or_insert(vacancy) != vacancy;
            }
            state.was_tight |= vacancy.is_some_and(|it| it.is_tight);
            return Ok(vacancy);
        }
    }
}

impl State {
    /// How many of the needed stripes are taken to be with their holders. If earlier ones are gone,
    /// uploading them again shows that the room is too small, before anything new is paid for.
    fn own(&self) -> u32 {
        self.stored.max(self.sent_earlier)
    }

    fn grant(&mut self, needed: u32, usable: u32, is_reserved: bool) {
        (self.granted, self.uploads_left) = match is_reserved {
            true => (needed, u32::MAX),
            false => (
                usable.clamp(needed, needed.saturating_add(PLENTY_STRIPES)),
                (usable / LOOKS_MIN).max(1),
            ),
        };
        let has_seen_rivals =
            self.first_upload_at.is_some_and(|at| at.elapsed() >= RIVALS_SHOW_AFTER);
        self.is_unsure = !is_reserved && !has_seen_rivals && usable < LAST_STRIPES;
    }

    /// How long to wait for others to give their reservations back.
    fn wait_for_turn(&self, vacancy: &Vacancy) -> Duration {
        match self.has_changed {
            // They may have been killed.
            false => ROOM_RESERVED_FOR + TAKEN_WAIT_MIN,
            true if Some(vacancy.usable) < self.usable_max => TAKEN_WAIT_MIN,
            true => TAKEN_WAIT_MIN / 3,
        }
    }

    fn give_way(&mut self) -> Vec<StripeName> {
        let names = self.yielding.give_way();
        self.stored -= names.len() as u32;
        self.has_waited = true;
        names
    }

    fn hold_back(&mut self) {
        (self.uploads_left, self.is_unsure) = (0, true);
    }

    fn may_upload(&self, needed: u32) -> bool {
        needed <= self.granted && self.uploads_left > 0
    }

    fn start_upload(&mut self, needed: u32) -> bool {
        let may = self.may_upload(needed);
        if may {
            self.uploads_left -= 1;
            self.first_upload_at.get_or_insert_with(Instant::now);
        }
        may
    }
}

impl Drop for Room {
    /// Both would happen by themselves a little later, so each is tried once.
    fn drop(&mut self) {
        let state = self.state.get_mut();
        if !state.is_short {
            return;
        }
        let (flow, payer) = (self.session.flow.clone(), self.payer.clone());
        let (uploads, reservation) =
            (std::mem::take(&mut state.uploads), std::mem::take(self.reservation.get_mut()));
        let storing = std::mem::take(&mut state.storing);
        let delay = if state.is_sealed { SAMPLE_AGE_MAX } else { Duration::ZERO };
        let give_back = async move {
            let pass = payer.permit_key().await;
            let abandon = |name| flow.call(Errand::abandon(name, &pass), Route::Any).map(drop);
            let abandoned =
                stream::iter(uploads).for_each_concurrent(ABANDONS_AT_ONCE, abandon).boxed();
            let returned = async {
                sleep(delay).await;
                reservation.give_back(&pass).await;
            };
            // An abandonment misses the copies that arrive after it.
            let abandoned_late = async {
                sleep(STORE_TIME).await;
                join_all(storing.into_iter().map(abandon)).await;
            };
            futures::join!(returned, abandoned, abandoned_late);
        };
        self.session.host().spawn(Pool::Work, async move {
            let _ = timeout(GIVE_BACK_MAX, give_back).await;
        });
    }
}
