//! The newest lists that this node has seen, and the roster that they give.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::{
    Amendment, BadList, Draft, Network, NetworkFile, Poll, Roster, SignedList, Update,
    recap::{self, Step},
    tally::{awaited, most_common},
    update::{Delta, News},
};
use crate::{
    identity::{Contact, ServerId},
    wire,
};

/// Updates kept ready for each list. Nearly everyone asks from one of its last few versions.
const READY_MAX: usize = 4;

/// How much of the chain a node holds, and which version of each steward's list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    amendments: usize,
    /// By slot; 0 for no list.
    lists: Vec<u64>,
}

/// A shared handle.
#[derive(Clone)]
pub struct Directory(Arc<Shared>);

struct Shared {
    /// Never held during hashing or counting, since paced threads take it.
    state: Mutex<State>,
    /// Held while news is taken in, so that rosters appear in order.
    intake: Mutex<()>,
    roster: RwLock<Arc<Roster>>,
    generation: AtomicU64,
    revision: AtomicU64,
    news: Notify,
}

#[derive(Clone)]
struct State {
    network: Arc<Network>,
    /// By slot. A former steward's is empty.
    slots: Vec<Slot>,
}

/// All that is kept for one steward.
#[derive(Clone, Default)]
struct Slot {
    list: Option<SignedList>,
    /// An update did not fit our list, which happens if the steward lost its disk and went on from
    /// an earlier version. We then ask for the whole list.
    diverged: bool,
    ready: BTreeMap<u64, Delta>,
    steps: Option<Arc<[Step]>>,
}

impl Versions {
    /// How many amendments the node has.
    pub fn amendments(&self) -> usize {
        self.amendments
    }

    fn of(&self, slot: usize) -> u64 {
        self.lists.get(slot).copied().unwrap_or(0)
    }

    /// Whether `other` holds more of the chain, or a newer version of any list.
    pub fn is_behind(&self, other: &Self) -> bool {
        self.amendments < other.amendments
            || other.lists.iter().enumerate().any(|(slot, version)| self.of(slot) < *version)
    }
}

impl Directory {
    /// Keeps each present steward's newest genuine list among `lists`.
    pub fn new(network: Network, lists: impl IntoIterator<Item = SignedList>) -> Self {
        let mut slots = vec![Slot::default(); network.slots()];
        for list in lists {
            if let Some(slot) = slots.get_mut(list.steward())
                && list.version() > slot.version()
                && list.check(&network).is_ok()
            {
                slot.list = Some(list);
            }
        }
        let mut state = State { network: Arc::new(network), slots };
        let roster = state.settle(None);
        Self(Arc::new(Shared {
            state: Mutex::new(state),
            intake: Mutex::new(()),
            roster: RwLock::new(Arc::new(roster)),
            generation: AtomicU64::new(0),
            revision: AtomicU64::new(0),
            news: Notify::new(),
        }))
    }

    /// The network with its present stewards. They can change, so do not keep it.
    pub fn network(&self) -> Arc<Network> {
        self.0.state.lock().network.clone()
    }

    pub fn current(&self) -> Arc<Roster> {
        self.0.roster.read().clone()
    }

    /// Whether this is a present steward, or an admitted server.
    pub fn knows(&self, id: &ServerId) -> bool {
        self.current().admitted(id).is_some() || self.network().steward(id).is_some()
    }

    /// The card of a present steward, or of an admitted server.
    pub fn contact_of(&self, id: &ServerId) -> Option<Contact> {
        let steward = || self.network().stewards.iter().find(|it| it.id == *id).copied();
        self.current().admitted(id).map(|member| member.contact).or_else(steward)
    }

    /// Counts changes of the roster. One steward alone raises it only with new token keys.
    pub fn generation(&self) -> u64 {
        self.0.generation.load(Ordering::Acquire)
    }

    /// Waits until [`Self::generation`] is not `seen`, and returns it.
    pub async fn changed(&self, seen: u64) -> u64 {
        loop {
            let news = self.0.news.notified();
            match self.generation() {
                count if count == seen => news.await,
                count => return count,
            }
        }
    }

    /// Counts changes of any list, for those who pass lists on or save them.
    pub fn revision(&self) -> u64 {
        self.0.revision.load(Ordering::Acquire)
    }

    /// What to ask for updates with.
    pub fn versions(&self) -> Versions {
        let state = self.0.state.lock();
        let lists = state.slots.iter().map(|it| if it.diverged { 0 } else { it.version() });
        Versions { amendments: state.network.amendments(), lists: lists.collect() }
    }

    /// What a node with `theirs` lacks. The chain comes first, and then the smallest list, so that
    /// one steward's bloated list cannot hold up the others on a slow link.
    pub fn updates_since(&self, theirs: &Versions) -> Vec<Update> {
        let network = self.network();
        let deltas = (0..network.slots()).filter_map(|slot| self.delta(slot, theirs.of(slot)));
        let mut updates: Vec<_> = deltas.map(|delta| Update(News::List(delta))).collect();
        updates.sort_by_key(Update::size);
        Update::chain_since(&network, theirs.amendments).into_iter().chain(updates).collect()
    }

    /// The amendments that a node with `theirs` lacks, which tell it where the stewards are.
    pub fn chain_since(&self, theirs: &Versions) -> Option<Update> {
        Update::chain_since(&self.network(), theirs.amendments)
    }

    /// Takes in an update, and says whether it was news. After an error, ask again with
    /// [`Self::versions`].
    pub fn apply(&self, update: Update) -> Result<bool, BadList> {
        match update.0 {
            News::List(delta) => self.apply_delta(&delta),
            News::Chain { after, amendments } => {
                let amendments = wire::decode(&amendments).map_err(|_| BadList::Malformed)?;
                self.extend_chain(after, amendments)
            }
        }
    }

    /// Whether the encoded update that begins with `start` is known to hold nothing new.
    pub fn has_update(&self, start: &[u8]) -> bool {
        Update::peek(start).is_some_and(|(slot, version)| {
            self.0.state.lock().slots.get(slot).is_some_and(|slot| version <= slot.version())
        })
    }

    /// Takes in a whole list, and says whether it was news.
    pub fn adopt(&self, list: SignedList) -> Result<bool, BadList> {
        list.check(&self.network())?;
        self.change(|state| {
            let is_steward = state.network.steward_in(list.steward()).is_some();
            let slot = &mut state.slots[list.steward()];
            let is_news = is_steward && list.version() > slot.version();
            *slot = Slot { list: Some(list), ..Slot::default() };
            Ok(is_news)
        })
    }

    /// The present stewards' lists, by slot.
    pub fn lists(&self) -> Vec<SignedList> {
        self.0.state.lock().lists()
    }

    /// The list of the steward with this id.
    pub fn list_of(&self, steward: &ServerId) -> Option<SignedList> {
        let state = self.0.state.lock();
        state.slots[state.network.steward(steward)?].list.clone()
    }

    /// The network with today's lists, ready to save.
    pub fn to_file(&self) -> NetworkFile {
        let state = self.0.state.lock();
        NetworkFile { network: Network::clone(&state.network), lists: state.lists() }
    }

    /// A time since 1970 that has passed, by the clocks of a majority of the stewards. They sign
    /// at least hourly, so a clock well before it is wrong.
    pub fn signed_at(&self) -> Duration {
        let mut times: Vec<_> = self.lists().iter().map(SignedList::signed_at).collect();
        times.sort_unstable();
        times.into_iter().nth_back(self.network().majority() - 1).unwrap_or_default()
    }

    /// The front page that a majority of the lists name, which may be none. `None` if they disagree.
    pub fn agreed_front_page(&self) -> Option<Option<Bytes>> {
        let lists = self.lists();
        most_common(lists.iter().map(|it| &it.list.notes.front_page), self.network().majority())
            .cloned()
    }

    fn apply_delta(&self, delta: &Delta) -> Result<bool, BadList> {
        let index = usize::from(delta.steward);
        let old = {
            let mut state = self.0.state.lock();
            // A peer that has not heard of a steward's removal still passes its lists on.
            let is_former = state.network.steward_in(index).is_none();
            let slot = state.slots.get_mut(index).ok_or(BadList::Forged)?;
            slot.diverged &= delta.base != 0;
            if is_former || delta.version <= slot.version() {
                return Ok(false);
            }
            slot.list.clone()
        };
        let outcome = delta.applied_to(old.as_ref()).and_then(|list| self.adopt(list));
        if delta.base != 0 && outcome.is_err_and(|error| error != BadList::Gap) {
            self.0.state.lock().slots[index].diverged = true;
        }
        outcome
    }

    /// Amendments that we already hold are final, so any others in their place are passed over.
    /// Takes in the amendments that follow the first `after`, and says whether any was news.
    pub fn extend_chain(&self, after: usize, amendments: Vec<Amendment>) -> Result<bool, BadList> {
        self.change(|state| {
            let known = state.network.amendments().checked_sub(after).ok_or(BadList::Gap)?;
            let (is_news, roster) = (amendments.len() > known, self.current());
            let mut new = amendments.into_iter().skip(known);
            new.try_for_each(|amendment| state.amend(amendment, &roster))?;
            Ok(is_news)
        })
    }

    /// Runs `edit` on a copy of the state, and keeps the copy if `edit` says that it is news.
    fn change(
        &self,
        edit: impl FnOnce(&mut State) -> Result<bool, BadList>,
    ) -> Result<bool, BadList> {
        let shared = &*self.0;
        let _in_order = shared.intake.lock();
        let mut state = shared.state.lock().clone();
        if !edit(&mut state)? {
            return Ok(false);
        }
        let last = self.current();
        let roster = state.settle(Some(&last));
        *shared.state.lock() = state;
        if roster != *last {
            *shared.roster.write() = Arc::new(roster);
            shared.generation.fetch_add(1, Ordering::AcqRel);
        }
        shared.revision.fetch_add(1, Ordering::AcqRel);
        shared.news.notify_waiters();
        Ok(true)
    }

    /// What a [`super::Recap`] sends of one list.
    pub(super) fn steps(&self, index: usize) -> Option<Arc<[Step]>> {
        let list = match &self.0.state.lock().slots[index] {
            Slot { steps: Some(steps), .. } => return Some(steps.clone()),
            slot => slot.list.clone()?,
        };
        let steps = recap::steps(&list);
        let slot = &mut self.0.state.lock().slots[index];
        if slot.version() == list.version() {
            slot.steps = Some(steps.clone());
        }
        Some(steps)
    }

    fn delta(&self, index: usize, base: u64) -> Option<Delta> {
        let list = {
            let slot = &self.0.state.lock().slots[index];
            if let Some(delta) = slot.ready.get(&base) {
                return Some(delta.clone());
            }
            slot.list.as_ref().filter(|list| list.version() > base)?.clone()
        };
        let delta = Delta::between(base, &list);
        let slot = &mut self.0.state.lock().slots[index];
        if slot.version() == list.version() {
            if slot.ready.len() >= READY_MAX {
                slot.ready.pop_first();
            }
            slot.ready.insert(base, delta.clone());
        }
        Some(delta)
    }
}

impl State {
    fn lists(&self) -> Vec<SignedList> {
        self.slots.iter().filter_map(|slot| slot.list.clone()).collect()
    }

    /// Counts the lists, and makes any amendment that a majority have signed in them.
    fn settle(&mut self, last: Option<&Roster>) -> Roster {
        let lists = self.lists();
        let roster = Roster::tally(&self.network, &lists, last);
        if let Some(amendment) = Poll::new(&self.network, &lists).outcome()
            && self.amend(amendment, &roster).is_ok()
        {
            return self.settle(Some(&roster));
        }
        if self.network.chain.inherited.is_some() && awaited(&self.network, &lists).count() == 0 {
            Arc::make_mut(&mut self.network).chain.inherited = None;
        }
        roster
    }

    fn amend(&mut self, amendment: Amendment, roster: &Roster) -> Result<(), BadList> {
        let network = Arc::make_mut(&mut self.network);
        network.amend(amendment).map_err(|_| BadList::Forged)?;
        network.chain.inherited = Some(Arc::new(Draft::copying(roster, Duration::ZERO).list));
        self.slots.resize_with(network.slots(), Slot::default);
        let slots = self.slots.iter_mut().enumerate();
        for (_, former) in slots.filter(|(index, _)| network.steward_in(*index).is_none()) {
            *former = Slot::default();
        }
        Ok(())
    }
}

impl Slot {
    fn version(&self) -> u64 {
        self.list.as_ref().map_or(0, SignedList::version)
    }
}
