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
//!
//! In a large fleet nearly every call of a handover needs a new connection. So the groups take
//! turns, and one begins early only when its vote is asked for.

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
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

pub use self::history::History;
use crate::{Node, stagger};

/// The pause between two rounds grows from this, so that a change of seats takes well under a second.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// Groups begin in batches, which share their calls: one for each second of [`stagger::window`].
const BATCH_GAP: Duration = Duration::from_secs(2);
/// In a fleet with batches, this lets the slowest seat finish a round before it is asked again.
const BATCH_PAUSE: Duration = Duration::from_secs(1);
/// A vote waits for a handover that began less than this long ago.
const VOTE_WAIT: Duration = Duration::from_secs(2);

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
    hurried: Notify,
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
    /// When the handover begins.
    due: Instant,
    /// Whether it is in a batch, and no vote waits for it.
    can_wait: bool,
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
            hurried: Notify::new(),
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

    /// Begins the group's handover if it still waits for its turn, and gives it a moment to end.
    pub async fn hurry(&self, group: Group) {
        let is_under_way = |it: &mut GroupState| {
            self.begin(it);
            it.stage < Stage::Ready && it.due.elapsed() < VOTE_WAIT
        };
        while self.with_group(group, is_under_way) == Some(true) {
            sleep(PAUSE_MIN / 4).await;
        }
    }

    fn begin(&self, state: &mut GroupState) {
        if state.stage < Stage::Ready && std::mem::take(&mut state.can_wait) {
            state.due = Instant::now();
            self.hurried.notify_one();
        }
    }

    /// Every look at a group goes through here, so none sees a stage that belongs to older seats.
    fn with_group<R>(&self, group: Group, look: impl FnOnce(&mut GroupState) -> R) -> Option<R> {
        let mut groups = self.groups.lock();
        let state = groups.get_mut(&group)?;
        if state.checked != self.node.directory.generation() {
            let mut now = self.behind(group);
            // Or a roster that keeps changing would put the last groups off for ever.
            if state.stage < Stage::Ready {
                now.due = now.due.min(state.due.max(Instant::now()));
            }
            *state = match now.seats.id() == state.seats.id() {
                true => GroupState { seats: now.seats, checked: now.checked, ..state.clone() },
                false => GroupState { history: state.history.take(), ..now },
            };
        }
        Some(look(state))
    }

    fn behind(&self, group: Group) -> GroupState {
        let (generation, roster) =
            (self.node.directory.generation(), self.node.directory.current());
        let batches = stagger::window(&roster).as_secs().max(1) as u32;
        let batch = u32::from(group.hashes().start()[0]) * batches / 256;
        GroupState {
            seats: Arc::new(Seats::of(&roster, group, T::SEATS)),
            checked: generation,
            changed: generation,
            stage: Stage::Behind,
            due: Instant::now() + BATCH_GAP * batch,
            can_wait: batches > 1,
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
                let Some(next) = self.step(&roster, since).await else { break };
                tokio::select! {
                    biased;
                    _ = directory.changed(generation) => {}
                    () = self.hurried.notified() => {}
                    () = sleep_until(next) => {}
                }
            }
            directory.changed(generation).await;
            // A raid changes the roster many times, and ranking every group takes milliseconds.
            sleep(PAUSE_MIN).await;
        }
    }

    /// Runs a round for the groups that are due, and says when the next is. `None` if all are ready.
    async fn step(&self, roster: &Roster, changed_at: Instant) -> Option<Instant> {
        let (due, later): (Vec<_>, Vec<_>) =
            self.unready(roster).into_iter().partition(|(_, it)| it.due <= Instant::now());
        let next_batch = later.iter().map(|(_, it)| it.due).min();
        let Some(began) = due.iter().map(|(_, it)| it.due.max(changed_at)).max() else {
            return next_batch;
        };
        let least = if due.iter().all(|(_, it)| it.can_wait) { BATCH_PAUSE } else { PAUSE_MIN };
        self.round(due, roster, began.elapsed()).await;
        let pause = match roster.is_switched_over() {
            true => (began.elapsed() / 4).clamp(least, PAUSE_MAX),
            false => self.node.directory.network().grace,
        };
        next_batch.into_iter().chain([Instant::now() + pause]).min()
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
