//! Keeps a server from voting in a group until it knows all that the group has decided (R5).
//!
//! After a start, and after each change of a group's seats, a server goes through three stages:
//!
//! 1. *Behind.* It copies the [`Table`] from a majority of the group's last seats. Those have
//!    stopped voting, and at least one of them took part in each decision.
//! 2. *Informed.* It waits until a quorum of the new seats have done the same.
//! 3. *Ready.* It records the new seats as the last ones, and votes.
//!
//! So a group that loses half of its seats at once stops, and does not forget. It goes on when they
//! return, even with empty disks, or are revoked.

mod calls;
mod history;
mod round;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shelf_net::{
    host::Pool,
    placement::HOLDER_HOUSES,
    roster::{Operator, Roster},
    rpc::Router,
    seats::{Group, Seats},
};
use tokio::time::{Instant, sleep, timeout};

pub use self::history::History;
use crate::Node;

/// The pause between two rounds grows from this, so that a change of seats takes well under a second.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(5);

/// What the seats of each group must not forget.
pub trait Table: Send + Sync + 'static {
    /// The kinds of the two calls between seats.
    const KINDS: [u8; 2];
    /// How many seats a group has.
    const SEATS: usize;
    type Entry: Clone + Serialize + DeserializeOwned + Send + Sync + 'static;

    /// If not, no call is made and no group is ready.
    fn is_in_use(&self, roster: &Roster) -> bool;

    fn summary(&self, group: Group) -> Summary;

    /// As many of a group's entries as suit one call, in a fixed order. Empty at the end.
    fn page(&self, group: Group, after: Option<&Self::Entry>) -> Vec<Self::Entry>;

    /// Takes in another server's entries, which may be false. Says whether they are durable.
    fn merge(
        &self,
        from: Operator,
        group: Group,
        entries: Vec<Self::Entry>,
    ) -> impl Future<Output = bool> + Send;

    /// Says whether `histories`, and all entries, are durable. The histories must share the entries'
    /// disk, since a server that has one is trusted to have lost no entry.
    fn save(&self, histories: Vec<History>) -> impl Future<Output = bool> + Send;
}

/// Lets two servers see that they have the same entries for a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub entries: u64,
    pub digest: [u8; 16],
}

/// One server's seats in the groups of one [`Table`].
pub struct Handover<T> {
    node: Arc<Node>,
    table: Arc<T>,
    /// The groups in which this server has or has had a seat.
    groups: Mutex<BTreeMap<Group, GroupState>>,
    /// This server was a present holder before anyone could vote. A seat of its own cannot have
    /// come from strangers, so it does not search the fleet for them.
    is_founder: AtomicBool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    Behind,
    Informed,
    Ready,
}

#[derive(Clone)]
struct GroupState {
    seats: Arc<Seats>,
    /// The directory's generation when `seats` were last checked, and when they last changed.
    checked: u64,
    changed: u64,
    stage: Stage,
    /// `None` until this disk has been informed once.
    history: Option<History>,
    /// What the last round showed of the last seats, which the next one asks too.
    lead: round::Lead,
}

impl<T: Table> Handover<T> {
    /// Answers the other seats, and follows the roster. `saved` is all that [`Table::save`] has
    /// stored, in any order. Outdated histories may be among them.
    pub fn start(
        node: &Arc<Node>,
        table: Arc<T>,
        mut saved: Vec<History>,
        router: &mut Router,
    ) -> Arc<Self> {
        let this = Arc::new(Self {
            node: node.clone(),
            table,
            groups: Mutex::default(),
            is_founder: AtomicBool::new(false),
        });
        saved.sort_by_key(History::revision);
        for history in saved {
            let state =
                GroupState { history: Some(history.clone()), ..this.behind(history.group()) };
            this.groups.lock().insert(history.group(), state);
        }
        this.routes(router);
        node.host.spawn(Pool::Work, this.clone().follow_roster());
        this
    }

    /// The group's seats, if this server has one and may vote.
    ///
    /// Ask before a vote changes the table, and again after. Send the vote only if the seats are
    /// still the same, or their successors may have copied the table without it.
    pub fn seats(&self, group: Group) -> Option<Arc<Seats>> {
        let ready = |it: &mut GroupState| (it.stage == Stage::Ready).then(|| it.seats.clone());
        let seats = self.with_group(group, ready)??;
        let is_switched_over = self.node.directory.current().is_switched_over();
        (is_switched_over && seats.include(&self.node.id)).then_some(seats)
    }

    /// Every look at a group goes through here, so none sees a stage that belongs to older seats.
    fn with_group<R>(&self, group: Group, look: impl FnOnce(&mut GroupState) -> R) -> Option<R> {
        let mut groups = self.groups.lock();
        let state = groups.get_mut(&group)?;
        if state.checked != self.node.directory.generation() {
            let now = self.behind(group);
            *state = match now.seats.id() == state.seats.id() {
                true => GroupState { seats: now.seats, checked: now.checked, ..state.clone() },
                false => GroupState { history: state.history.take(), ..now },
            };
        }
        Some(look(state))
    }

    fn behind(&self, group: Group) -> GroupState {
        let generation = self.node.directory.generation();
        GroupState {
            seats: Arc::new(Seats::of(&self.node.directory.current(), group, T::SEATS)),
            checked: generation,
            changed: generation,
            stage: Stage::Behind,
            history: None,
            lead: round::Lead::default(),
        }
    }

    async fn follow_roster(self: Arc<Self>) {
        let directory = &self.node.directory;
        loop {
            let (generation, since) = (directory.generation(), Instant::now());
            let roster = directory.current();
            let house = roster.member(&self.node.id).map(|me| me.house);
            let is_holder = house.is_some_and(|house| HOLDER_HOUSES.contains(&house));
            let is_in_use = self.table.is_in_use(&roster);
            self.is_founder
                .fetch_or(is_holder && !(is_in_use && roster.is_switched_over()), Relaxed);
            let is_active = is_holder && is_in_use;
            if is_active {
                self.take_seats();
            }
            while is_active && directory.generation() == generation {
                let unready = self.unready(&roster);
                if unready.is_empty() {
                    break;
                }
                self.round(unready, &roster, since.elapsed()).await;
                let pause = match roster.is_switched_over() {
                    true => (since.elapsed() / 4).clamp(PAUSE_MIN, PAUSE_MAX),
                    false => directory.network().grace,
                };
                let _ = timeout(pause, directory.changed(generation)).await;
            }
            directory.changed(generation).await;
            // A raid changes the roster many times, and ranking every group takes milliseconds.
            sleep(PAUSE_MIN).await;
        }
    }

    /// Starts to follow the groups in which this server has a new seat.
    fn take_seats(&self) {
        for group in Group::all() {
            if !self.groups.lock().contains_key(&group) {
                let state = self.behind(group);
                if state.seats.include(&self.node.id) {
                    self.groups.lock().insert(group, state);
                }
            }
        }
    }

    /// A server that has lost its seat follows the group until the new seats are ready. After that
    /// its history names them, so that it cannot help the old ones to start again.
    fn unready(&self, roster: &Roster) -> Vec<(Group, GroupState)> {
        let groups: Vec<_> = self.groups.lock().keys().copied().collect();
        let me = roster.member(&self.node.id);
        let is_unready = |it: &GroupState| {
            let had_seat = me.zip(it.history.as_ref()).is_some_and(|(me, it)| it.seats().has(me));
            it.stage < Stage::Ready && (had_seat || it.seats.include(&self.node.id))
        };
        let unready = |group| self.with_group(group, |it| is_unready(it).then(|| it.clone()))?;
        groups.into_iter().filter_map(|group| Some((group, unready(group)?))).collect()
    }
}
