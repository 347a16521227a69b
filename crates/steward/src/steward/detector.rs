//! Decides which servers are gone, from the answers to a steward's probes. It has no timers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shelf_net::{identity::ServerId, roster::Standing};
use shelf_node::calls::repair::are_many;
use tokio::time::Instant;

use super::lapses::Lapses;

/// How often [`FailureDetector::tick`] is called.
pub(super) const TICK: Duration = Duration::from_millis(250);
/// A longer gap between ticks means that we were frozen or starved, and could not have listened.
const TICK_GAP_MAX: Duration = Duration::from_millis(1500);
/// After such a gap, answers that were waiting get this long to be read.
const WAKING: Duration = Duration::from_secs(2);
/// With most servers answering for this long, the fault is not in our own line, and repair must
/// begin if it is to end within 30 minutes.
const MANY_MISSING_MAX: Duration = Duration::from_secs(15 * 60);
/// How long a fleet that is still coming back can keep the rest from being dropped.
const GATHERING_MAX: Duration = Duration::from_secs(120);
/// A retiring holder that goes silent is dropped at most this long after the grace period.
const RETIRING_SLACK: Duration = Duration::from_secs(60);

/// Why a steward is dropping nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Distrust {
    #[error("over a quarter of the servers do not answer")]
    ManyMissing,
    #[error("this steward has missed its own timers")]
    Stalled,
}

pub(super) struct FailureDetector {
    grace: Duration,
    servers: BTreeMap<ServerId, PeerState>,
    /// Holders that have retired. That they go silent says nothing of our own line.
    pub retired: BTreeSet<ServerId>,
    /// When each holder last said that it retires.
    retiring: BTreeMap<ServerId, Instant>,
    last_tick: Instant,
    waking_until: Instant,
    gathering_until: Instant,
    /// A server has come back since the last tick, while the fleet is gathering.
    arrival: bool,
    /// For how long too many have been missing, while over half answered.
    many_missing_for: Duration,
    /// The most that have been missing since they last fell by a sixteenth, and that time then.
    peak: (usize, Duration),
    distrust: Option<Distrust>,
}

#[derive(Default)]
struct PeerState {
    /// Whether our own list has it as present.
    listed: bool,
    /// Whether it has answered since we started, or last missed too many.
    heard: bool,
    /// When we sent the oldest probe that no answer has followed.
    unanswered_since: Option<Instant>,
    /// The part of that time in which we trusted ourselves.
    silence: Duration,
    /// Whether it has been gone for the grace period, with too many others to be dropped.
    is_missing: bool,
    lapses: Lapses,
}

impl FailureDetector {
    pub fn new(grace: Duration, now: Instant) -> Self {
        Self {
            grace,
            servers: BTreeMap::new(),
            retired: BTreeSet::new(),
            retiring: BTreeMap::new(),
            last_tick: now,
            waking_until: now,
            gathering_until: now + GATHERING_MAX,
            arrival: false,
            many_missing_for: Duration::ZERO,
            peak: (0, Duration::ZERO),
            distrust: None,
        }
    }

    /// Follows these servers, each as our own list has it, and forgets the rest.
    pub fn follow(&mut self, list: impl Iterator<Item = (ServerId, Standing)>) {
        let mut old = std::mem::take(&mut self.servers);
        self.servers.extend(list.map(|(id, standing)| {
            let listed = standing == Standing::Present;
            (id, PeerState { listed, ..old.remove(&id).unwrap_or_default() })
        }));
    }

    pub fn asked(&mut self, id: &ServerId, now: Instant) {
        if let Some(server) = self.servers.get_mut(id) {
            if server.unanswered_since.is_some() {
                server.lapses.note_failure();
            }
            server.unanswered_since.get_or_insert(now);
        }
    }

    pub fn answered(&mut self, id: &ServerId) {
        if let Some(server) = self.servers.get_mut(id) {
            self.arrival |= server.listed && !server.heard;
            let PeerState { listed, silence, mut lapses, .. } = *server;
            lapses.note_answer(self.last_tick, silence, self.grace);
            *server = PeerState { listed, heard: true, lapses, ..PeerState::default() };
        }
    }

    /// The server runs, but speaks another version. That is no silence, and no return from one.
    pub fn forgive(&mut self, id: &ServerId) {
        if let Some(server) = self.servers.get_mut(id) {
            *server = PeerState { listed: server.listed, ..PeerState::default() };
        }
    }

    /// Whether we list the server as present although it owes us an answer.
    pub fn is_in_grace(&self, id: &ServerId) -> bool {
        self.servers
            .get(id)
            .is_some_and(|server| server.listed && server.unanswered_since.is_some())
    }

    /// The servers that we list as present, although their answer is overdue.
    pub fn overdue(&self) -> impl Iterator<Item = ServerId> {
        let is_late = |since| self.last_tick.saturating_duration_since(since) >= self.patience();
        let listed = self.servers.iter().filter(|(_, server)| server.listed);
        listed.filter(move |(_, it)| it.unanswered_since.is_some_and(is_late)).map(|(id, _)| *id)
    }

    pub fn distrust(&self) -> Option<Distrust> {
        self.distrust
    }

    /// Adds the time since the last tick to the silences, if we can vouch for it.
    pub fn tick(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.last_tick, now);
        if elapsed > TICK_GAP_MAX {
            self.waking_until = now + WAKING;
        }
        // Servers already dropped do not count, or losses in a row would add up to a false alarm.
        let listed =
            self.servers.iter().filter(|(id, it)| it.listed && !self.retired.contains(id)).count();
        let missing = self.overdue().filter(|id| !self.retired.contains(id)).count();
        let are_many_missing = are_many(missing, listed);
        if !are_many_missing || 2 * missing >= listed {
            self.many_missing_for = Duration::ZERO;
        } else if now >= self.waking_until {
            self.many_missing_for += elapsed;
        }
        // Servers that are coming back need no repair.
        if 16 * missing < 15 * self.peak.0 || self.many_missing_for.is_zero() {
            self.peak = (missing, self.many_missing_for);
        }
        self.peak.0 = self.peak.0.max(missing);
        let is_lasting =
            now >= self.waking_until && self.many_missing_for - self.peak.1 >= self.grace;
        self.distrust = match () {
            () if now < self.waking_until => Some(Distrust::Stalled),
            () if are_many_missing && self.many_missing_for < MANY_MISSING_MAX => {
                Some(Distrust::ManyMissing)
            }
            () => None,
        };
        if self.distrust == Some(Distrust::ManyMissing) {
            self.gathering_until = now + GATHERING_MAX;
        }
        let gathering = std::mem::take(&mut self.arrival) && now < self.gathering_until;
        for server in self.servers.values_mut() {
            let Some(since) = server.unanswered_since else { continue };
            server.is_missing |= is_lasting && now - since >= self.grace;
            match self.distrust {
                Some(Distrust::ManyMissing) => {
                    (server.heard, server.silence) = (false, Duration::ZERO);
                    server.lapses = Lapses::default();
                }
                _ if gathering && !server.heard => server.silence = Duration::ZERO,
                Some(Distrust::Stalled) => {}
                None => {
                    server.silence += elapsed.min(now - since);
                    server.lapses.note_silence(server.silence, self.grace);
                }
            }
        }
    }

    /// The servers that our next list should name.
    pub fn silent(&self) -> impl Iterator<Item = ServerId> {
        let is_silent = |server: &PeerState| match server.listed {
            true if self.distrust.is_some() => false,
            _ if server.lapses.are_too_many => true,
            true => server.silence >= self.grace,
            false => !server.heard || server.unanswered_since.is_some(),
        };
        self.servers.iter().filter(move |(_, it)| is_silent(it)).map(|(id, _)| *id)
    }

    /// Whether the server is off: it has not answered for the grace period, or never since our list
    /// called it silent. Unlike [`Self::silent`], this does not waver while a probe is under way.
    pub fn is_off(&self, id: &ServerId) -> bool {
        let is_unheard = self.servers.get(id).is_some_and(|it| !it.listed && !it.heard);
        is_unheard || self.unanswered_for(id, self.last_tick) >= self.grace
    }

    /// Notes that a holder has just said that it retires.
    pub fn note_retiring(&mut self, id: ServerId) {
        self.retiring.extend(self.servers.contains_key(&id).then_some((id, self.last_tick)));
    }

    /// The holders that our next list should call retiring. Those that our last did, as `was_named`
    /// says, stay so through an outage of theirs or ours, so that the ring's bound does not waver.
    pub fn retiring(&mut self, was_named: impl Fn(&ServerId) -> bool) -> Vec<ServerId> {
        for id in self.servers.keys().filter(|id| was_named(id)) {
            self.retiring.entry(*id).or_insert(self.last_tick);
        }
        self.retiring.retain(|_, at| self.last_tick - *at < self.grace + RETIRING_SLACK);
        self.retiring.keys().copied().collect()
    }

    /// The servers whose blocks get a second copy before anyone is dropped.
    pub fn missing(&self) -> impl Iterator<Item = ServerId> {
        self.servers.iter().filter(|(_, server)| server.is_missing).map(|(id, _)| *id)
    }

    /// Every server that is followed.
    pub fn watched(&self) -> impl Iterator<Item = ServerId> {
        self.servers.keys().copied()
    }

    /// How much of the server's present silence we have timed while we trusted ourselves.
    pub fn silence_of(&self, id: &ServerId) -> Duration {
        self.servers.get(id).map_or(Duration::ZERO, |server| server.silence)
    }

    pub fn unanswered_for(&self, id: &ServerId, now: Instant) -> Duration {
        let since = self.servers.get(id).and_then(|server| server.unanswered_since);
        since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Short enough that a steward which is cut off notices well within the grace period.
    fn patience(&self) -> Duration {
        (self.grace / 2).min(Duration::from_secs(5))
    }
}
