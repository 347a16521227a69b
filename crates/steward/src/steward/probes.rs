//! One task for each server and fellow steward. Each probe is a swap, so it also spreads the roster.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use futures::future::join;
use rand::Rng;
use shelf_net::{
    host::{Pool, Task},
    identity::{Contact, ServerId},
    roster::{House, Roster, Tag},
    rpc::{CallError, Peers},
    token::Period,
};
use shelf_node::{
    calls::repair::{MISSING_REPEATED, Missing},
    gossip::{self, Swapped},
    version::Version,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout_at},
};

use super::{AskDate, Shared};

/// A steward makes about a hundred probes a second.
const BEAT_PER_SERVER: Duration = Duration::from_millis(10);
const BEAT_MIN: Duration = Duration::from_secs(1);
/// Under the time after which an idle connection closes.
const BEAT_MAX: Duration = Duration::from_secs(30);
/// However often a peer asks to be probed.
const GAP_MIN: Duration = Duration::from_millis(100);
/// News goes to about a thousand servers a second, and what comes meanwhile goes together.
const NEWS_GAP_PER_SERVER: Duration = Duration::from_millis(1);
/// How often a fellow steward is asked for its date.
const DATE_GAP: Duration = Duration::from_secs(10);
pub(super) const TELL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Probes(BTreeMap<ServerId, Probe>);

struct Probe {
    contact: Contact,
    /// An address that is approved for it, which is tried too.
    moving_to: Option<SocketAddr>,
    /// That address, if the last probe was answered there.
    moved_to: Option<SocketAddr>,
    wake: Arc<Notify>,
    /// Whether the last probe left us with all the lists that the peer has. `None` before the first.
    level: Option<bool>,
    /// When the last probe began that left the peer with all of our lists.
    told_at: Option<Instant>,
    /// Whether the last probe went unanswered.
    is_silent: bool,
    /// When it last failed a probe, or was a steward with a date at which it signs no tokens.
    silent_at: Option<Instant>,
    began: Instant,
    /// What the peer ran when it last said.
    version: Option<Version>,
    _task: Task,
}

impl Probes {
    /// Probes the other stewards and the servers that are watched, and nobody else.
    pub fn follow(&mut self, shared: &Arc<Shared>) {
        let (network, mut wanted) = (shared.directory.network(), shared.watched());
        wanted.extend(network.stewards.iter().map(|it| (it.id, (*it, None))));
        let is_steward = network.steward(&shared.id).is_some();
        wanted.retain(|id, it| is_steward && *id != shared.id && network.may_dial(it.0.address));
        self.0.retain(|id, probe| wanted.get(id).is_some_and(|it| it.0 == probe.contact));
        for (id, (contact, moving_to)) in wanted {
            let probe = self.0.entry(id).or_insert_with(|| {
                let wake = Arc::new(Notify::new());
                let task = run(shared.clone(), contact, wake.clone());
                let _task = shared.host.spawn_owned(Pool::Work, task);
                let (moving_to, moved_to, level, version) = Default::default();
                Probe {
                    contact,
                    moving_to,
                    moved_to,
                    wake,
                    level,
                    told_at: None,
                    is_silent: false,
                    silent_at: None,
                    began: Instant::now(),
                    version,
                    _task,
                }
            });
            probe.moving_to = moving_to.filter(|it| network.may_dial(*it));
        }
    }

    pub fn has_answered_at(&self, id: &ServerId, address: SocketAddr) -> bool {
        self.0.get(id).is_some_and(|probe| probe.moved_to == Some(address))
    }

    /// The time between two probes of one server.
    pub fn beat(&self, grace: Duration) -> Duration {
        (BEAT_PER_SERVER * self.0.len() as u32).clamp(BEAT_MIN, BEAT_MAX).min(grace / 4)
    }

    pub fn news_gap(&self) -> Duration {
        NEWS_GAP_PER_SERVER * self.0.len() as u32
    }

    pub fn wake(&self, id: &ServerId) {
        self.0.get(id).iter().for_each(|probe| probe.wake.notify_one());
    }

    pub fn wake_all(&self) {
        self.0.values().for_each(|probe| probe.wake.notify_one());
    }

    pub fn is_level_with(&self, id: &ServerId) -> bool {
        self.0.get(id).is_some_and(|probe| probe.level == Some(true))
    }

    pub fn has_told_since(&self, id: &ServerId, then: Instant) -> bool {
        self.0.get(id).is_some_and(|probe| probe.told_at >= Some(then))
    }

    pub fn is_silent(&self, id: &ServerId) -> bool {
        self.0.get(id).is_some_and(|probe| probe.is_silent)
    }

    /// Whether a probe has gone unanswered within `span`. `None` if we have not watched for so long.
    pub fn was_silent(&self, id: &ServerId, span: Duration) -> Option<bool> {
        let probe = self.0.get(id)?;
        let was_silent = probe.silent_at.is_some_and(|at| at.elapsed() < span);
        (was_silent || probe.began.elapsed() >= span).then_some(was_silent)
    }

    pub fn versions(&self) -> Vec<(ServerId, Version)> {
        self.0.iter().filter_map(|(id, probe)| Some((*id, probe.version?))).collect()
    }

    pub fn all_tried(&self) -> bool {
        self.0.values().all(|probe| probe.level.is_some())
    }
}

async fn probe(
    shared: &Shared,
    peers: &Peers,
    peer: &Contact,
) -> (Result<Swapped, CallError>, Option<Version>) {
    join(gossip::swap_as(&shared.id, &shared.directory, peers, peer), Version::of(peer, peers))
        .await
}

impl Shared {
    /// Works out what the probes tell the holders.
    pub(super) fn note_missing(&self) {
        let (roster, detector) = (self.directory.current(), self.detector.lock());
        let holders = detector.missing().filter(|id| is_holder(&roster, id));
        *self.missing.lock() = Arc::new(Missing(holders.map(|id| Tag::of(&id)).collect()));
    }

    /// A steward with a wrong date answers and signs nothing, so reporters must be excused from it
    /// as from one that is down. `asked_at` is when `peer` was last asked.
    async fn check_date(&self, peer: &Contact, asked_at: &mut Option<Instant>) {
        let is_due = asked_at.is_none_or(|at| at.elapsed() >= DATE_GAP);
        if !is_due
            || self.directory.network().steward(&peer.id).is_none()
            || !self.desk.has_grants()
        {
            return;
        }
        *asked_at = Some(Instant::now());
        let Ok(theirs) = self.peers.call(peer, &AskDate, TELL_TIMEOUT).await else { return };
        // It may have said anything.
        let theirs = theirs.min(Period(u32::MAX).start());
        let now = self.host.unix_time();
        let drawn = [now, now + Period::DRAW_AHEAD].map(Period::at);
        if !drawn.iter().all(|it| it.is_drawable_at(theirs))
            && let Some(probe) = self.probes.lock().0.get_mut(&peer.id)
        {
            probe.silent_at = Some(Instant::now());
        }
    }

    /// `told` is what the peer last heard from us, and when.
    async fn tell_missing(&self, peer: &Contact, told: &mut (Arc<Missing>, Instant)) {
        let missing = self.missing.lock().clone();
        let is_due =
            missing != told.0 || !missing.0.is_empty() && told.1.elapsed() >= MISSING_REPEATED;
        if is_due
            && is_holder(&self.directory.current(), &peer.id)
            && self.peers.call(peer, &*missing, TELL_TIMEOUT).await.is_ok()
        {
            *told = (missing, Instant::now());
        }
    }
}

pub(super) fn is_holder(roster: &Roster, id: &ServerId) -> bool {
    roster.member(id).is_some_and(|it| it.house != House::Guard)
}

async fn run(shared: Arc<Shared>, contact: Contact, wake: Arc<Notify>) {
    let mut rng = shared.host.rng();
    let grace = shared.directory.network().grace;
    let mut told = (Arc::default(), Instant::now());
    let (mut losses_told, mut date_asked_at) = (0, None);
    loop {
        let started = Instant::now();
        shared.detector.lock().asked(&contact.id, started);
        let moving_to = shared.probes.lock().0.get(&contact.id).and_then(|probe| probe.moving_to);
        let at_new = async {
            // Peers of its own, or this would end the connection to the old address.
            let (peers, address) = (Peers::new(shared.host.clone(), shared.id), moving_to?);
            Some(probe(&shared, &peers, &Contact { address, ..contact }).await)
                .filter(|it| it.0.is_ok())
        };
        let at_old = async {
            let outcome = probe(&shared, &shared.peers, &contact).await;
            // An address that nothing answers at yet must not make the server look late.
            if moving_to.is_some() && outcome.0.as_ref().is_ok_and(|it| !it.refused) {
                shared.detector.lock().answered(&contact.id);
            }
            outcome
        };
        let (at_new, at_old) = join(at_new, at_old).await;
        let moved_to = moving_to.filter(|_| at_new.is_some());
        let (outcome, version) = at_new.unwrap_or(at_old);
        let is_unknown = matches!(outcome, Err(CallError::OtherVersion));
        let has_answered = outcome.is_ok();
        // A server that takes us for an outsider has no roster to work by.
        let is_deaf = outcome.as_ref().is_ok_and(|swapped| swapped.refused);
        let mut pause = {
            let mut probes = shared.probes.lock();
            if let Some(probe) = probes.0.get_mut(&contact.id) {
                probe.version = version.or(probe.version);
                probe.moved_to = moved_to;
                probe.is_silent = !has_answered;
                probe.silent_at = probe.is_silent.then(Instant::now).or(probe.silent_at);
                if outcome.as_ref().is_ok_and(|swapped| swapped.told) {
                    probe.told_at = Some(started);
                }
                probe.level = Some(outcome.is_ok_and(|swapped| swapped.level));
            }
            probes.beat(grace)
        };
        if has_answered && !is_deaf {
            shared.detector.lock().answered(&contact.id);
            shared.tell_missing(&contact, &mut told).await;
            shared.tell_losses(&contact, &mut losses_told).await;
            shared.check_date(&contact, &mut date_asked_at).await;
        } else if is_unknown {
            shared.detector.lock().forgive(&contact.id);
        }
        // A server that returns just within the grace period must be seen in time.
        if shared.detector.lock().is_in_grace(&contact.id) {
            pause = pause.min((grace / 60).max(BEAT_MIN / 2));
        }
        let next = started + rng.random_range(pause * 3 / 4..=pause);
        sleep_until(started + GAP_MIN).await;
        let _ = timeout_at(next, wake.notified()).await;
    }
}
