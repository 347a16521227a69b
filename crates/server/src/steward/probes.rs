//! One task for each server and fellow steward. Each probe is a swap of lists, so it also spreads them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join;
use rand::Rng;
use shelf_net::{
    host::{Pool, Task},
    identity::{Contact, ServerId},
    roster::{House, SignedList},
    rpc::CallError,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout_at},
};

use super::Shared;
use crate::{
    gossip::{self, Swapped},
    version::Version,
};

/// A steward makes about a hundred probes a second.
const BEAT_PER_SERVER: Duration = Duration::from_millis(10);
const BEAT_MIN: Duration = Duration::from_secs(1);
/// Under the time after which an idle connection closes.
const BEAT_MAX: Duration = Duration::from_secs(30);
/// However often a peer asks to be probed.
const GAP_MIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Probes(BTreeMap<ServerId, Probe>);

struct Probe {
    contact: Contact,
    /// The second address that our list backs, which is tried when the first fails.
    alternate: Option<Contact>,
    /// That address, if the last probe was answered there.
    moved_to: Option<Contact>,
    wake: Arc<Notify>,
    /// Whether the last probe left us with all the lists that the peer has. `None` before the first.
    level: Option<bool>,
    /// When the last probe began that left the peer with all of our lists.
    told_at: Option<Instant>,
    /// Whether the last probe went unanswered.
    is_silent: bool,
    silent_at: Option<Instant>,
    began: Instant,
    /// What the peer ran when it last said.
    version: Option<Version>,
    _task: Task,
}

impl Probes {
    /// Probes the other stewards, the roster's servers and those on `own`, and nobody else.
    pub fn follow(&mut self, shared: &Arc<Shared>, own: Option<&SignedList>) {
        let (network, roster) = (shared.directory.network(), shared.directory.current());
        let admitted = House::ALL.into_iter().flat_map(|house| roster.admitted_in(house));
        let listed = own.into_iter().flat_map(SignedList::members).map(|(member, _)| member);
        let servers = admitted.chain(listed).map(|member| member.contact);
        let alternates: BTreeMap<_, _> = own.into_iter().flat_map(SignedList::alternates).collect();
        let is_steward = network.steward(&shared.id).is_some();
        let wanted: BTreeMap<_, _> = servers
            .chain(network.stewards.iter().copied())
            .filter(|contact| {
                is_steward && contact.id != shared.id && network.may_dial(contact.address)
            })
            .map(|contact| (contact.id, contact))
            .collect();
        self.0.retain(|id, probe| wanted.get(id) == Some(&probe.contact));
        for (id, contact) in wanted {
            let probe = self.0.entry(id).or_insert_with(|| {
                let wake = Arc::new(Notify::new());
                let task = run(shared.clone(), contact, wake.clone());
                let _task = shared.host.spawn_owned(Pool::Work, task);
                let (alternate, moved_to, level, version) = Default::default();
                Probe {
                    contact,
                    alternate,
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
            probe.alternate = alternates.get(&id).map(|&address| Contact { id, address });
        }
    }

    /// The servers that have answered at their second address, and not at their first.
    pub fn take_moves(&mut self) -> Vec<Contact> {
        self.0.values_mut().filter_map(|probe| probe.moved_to.take()).collect()
    }

    /// The time between two probes of one server.
    pub fn beat(&self, grace: Duration) -> Duration {
        (BEAT_PER_SERVER * self.0.len() as u32).clamp(BEAT_MIN, BEAT_MAX).min(grace / 4)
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

    pub fn version(&self, id: &ServerId) -> Option<Version> {
        self.0.get(id)?.version
    }

    pub fn versions(&self) -> Vec<(ServerId, Version)> {
        self.0.iter().filter_map(|(id, probe)| Some((*id, probe.version?))).collect()
    }

    pub fn all_tried(&self) -> bool {
        self.0.values().all(|probe| probe.level.is_some())
    }
}

async fn probe(shared: &Shared, peer: &Contact) -> (Result<Swapped, CallError>, Option<Version>) {
    let Shared { directory, peers, .. } = shared;
    join(gossip::swap_as(&shared.id, directory, peers, peer), Version::of(peer, peers)).await
}

async fn run(shared: Arc<Shared>, contact: Contact, wake: Arc<Notify>) {
    let mut rng = shared.host.rng();
    let grace = shared.directory.network().grace;
    loop {
        let started = Instant::now();
        shared.detector.lock().asked(&contact.id, started);
        let (mut outcome, mut version) = probe(&shared, &contact).await;
        let alternate = shared.probes.lock().0.get(&contact.id).and_then(|probe| probe.alternate);
        let alternate = alternate.filter(|_| outcome.is_err());
        if let Some(alternate) = alternate {
            (outcome, version) = probe(&shared, &alternate).await;
        }
        let has_answered = outcome.is_ok();
        // A server that takes us for an outsider has no roster to work by.
        let is_deaf = outcome.as_ref().is_ok_and(|swapped| swapped.refused);
        let mut pause = {
            let mut probes = shared.probes.lock();
            if let Some(probe) = probes.0.get_mut(&contact.id) {
                probe.version = version.or(probe.version);
                probe.moved_to = alternate.filter(|_| outcome.is_ok());
                probe.is_silent = !has_answered;
                probe.silent_at = probe.is_silent.then(Instant::now).or(probe.silent_at);
                if outcome.as_ref().is_ok_and(|swapped| swapped.told) {
                    probe.told_at = Some(started);
                }
                probe.level = Some(outcome.is_ok_and(|swapped| swapped.level));
            }
            probes.beat(grace)
        };
        // Only now, so that no server is taken back under the version that it ran before.
        if has_answered && !is_deaf {
            shared.detector.lock().answered(&contact.id);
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
