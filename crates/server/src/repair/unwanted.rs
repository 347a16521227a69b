//! Stops offering the blocks that other servers fetch and then turn down.
//!
//! A restart makes the remains of an unfinished upload permanent, and nobody takes a copy of them.
//! If most of the stripe's holders still wait for its seal, they are unsaved again here too.
//! Otherwise they stay, and are offered again if that changes.
//!
//! Version 0.4 has a stricter test. A block that fails only that one is kept from that version alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use shelf_format::BlockAddress;
use shelf_net::{errand::ANSWER_WITHIN, placement::COPIES};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout_at},
};

use super::{
    Repair,
    machine::{Event, REPAIR_DEADLINE},
};
use crate::expiring::Expiring;

const SENT_MAX: usize = 65_536;
/// Each block takes questions about a whole stripe.
const CHECKS_AT_ONCE: usize = 64;
/// Leaves repair its time, if a withheld block turns out to be wanted.
const PAUSE_MAX: Duration = Duration::from_secs(600);

/// One holder's blocks that nobody seems to want.
pub struct Unwanted {
    state: Mutex<State>,
    has_doubts: Notify,
    has_withheld: Notify,
}

struct State {
    /// How often each block has lately been sent.
    sent: Expiring<u64, usize>,
    /// Sent more often than a block has copies.
    doubtful: BTreeSet<u64>,
    withheld: BTreeSet<u64>,
    withheld_from_0_4: BTreeSet<u64>,
}

impl Unwanted {
    pub fn new() -> Self {
        let (doubtful, withheld, withheld_from_0_4) = Default::default();
        let sent = Expiring::new(SENT_MAX, REPAIR_DEADLINE);
        let state = State { sent, doubtful, withheld, withheld_from_0_4 };
        Self { state: Mutex::new(state), has_doubts: Notify::new(), has_withheld: Notify::new() }
    }

    /// Notes that another server has fetched the block at `position`.
    pub fn note_sent(&self, position: u64) {
        let mut state = self.state.lock();
        let times = state.sent.remove(&position).unwrap_or(0) + 1;
        if times > COPIES {
            state.doubtful.insert(position);
            self.has_doubts.notify_one();
        } else {
            state.sent.insert(position, times);
        }
    }

    /// Takes the blocks that are not to be offered out of `positions`.
    pub fn withhold(&self, positions: &mut Vec<u64>) {
        let state = self.state.lock();
        positions.retain(|position| !state.withheld.contains(position));
    }

    /// Whether a holder on version 0.4 would only fetch this block and turn it down.
    pub fn is_withheld_from_0_4(&self, position: u64) -> bool {
        self.state.lock().withheld_from_0_4.contains(&position)
    }

    /// Call when a peer has lost its disk, since version 0.4 is then less strict.
    pub fn offer_all_to_0_4(&self) {
        self.state.lock().withheld_from_0_4.clear();
    }
}

impl Repair {
    /// Withholds each doubtful block for as long as the others' own test would turn it down.
    pub(super) async fn watch_unwanted(self: Arc<Self>) {
        let (unwanted, grace) = (&self.unwanted, self.node.directory.network().grace);
        let shortest = grace.clamp(Duration::from_secs(1), PAUSE_MAX);
        let (mut pause, mut due) = (shortest, Instant::now() + shortest);
        loop {
            let positions = if timeout_at(due, unwanted.has_doubts.notified()).await.is_ok() {
                (pause, due) = (shortest, due.min(Instant::now() + shortest));
                take(&mut unwanted.state.lock().doubtful)
            } else {
                pause = (2 * pause).min(PAUSE_MAX);
                due = Instant::now() + pause;
                let state = unwanted.state.lock();
                &state.withheld | &state.withheld_from_0_4
            };
            for positions in Vec::from_iter(positions).chunks(CHECKS_AT_ONCE) {
                let [refused, refused_by_0_4] = self.refused(positions.to_vec()).await;
                {
                    let withheld = &mut unwanted.state.lock().withheld_from_0_4;
                    positions.iter().for_each(|it| _ = withheld.remove(it));
                    withheld.extend(refused_by_0_4);
                }
                self.offer_again(positions.iter().copied().filter(|it| !refused.contains(it)));
                if !refused.is_empty() {
                    unwanted.state.lock().withheld.extend(refused);
                    unwanted.has_withheld.notify_one();
                }
            }
        }
    }

    /// Lets the withheld copies of unfinished uploads give way again (R17).
    pub(super) async fn find_unsaved(self: Arc<Self>) {
        loop {
            self.unwanted.has_withheld.notified().await;
            let withheld = self.unwanted.state.lock().withheld.clone();
            self.holder.doubt(withheld.clone());
            // A seal that this server signed for before then has ended, and a later one ends the doubt.
            sleep(2 * ANSWER_WITHIN).await;
            let mut stripes = BTreeMap::<_, Vec<_>>::new();
            for positions in Vec::from_iter(withheld).chunks(CHECKS_AT_ONCE) {
                for address in self.addresses(positions.to_vec()).await {
                    stripes.entry(address.stripe).or_default().push(address);
                }
            }
            for (stripe, addresses) in stripes {
                if self.do_most_await_seal(stripe).await {
                    for address in addresses.into_iter().filter(|it| self.holder.unsave(*it)) {
                        self.unwanted.state.lock().withheld.remove(&address.position());
                    }
                }
            }
            self.holder.doubt(BTreeSet::new());
        }
    }

    /// Call when a peer has lost its disk, since in a small network it then takes more.
    pub(super) fn offer_all_again(&self) {
        let withheld = self.unwanted.state.lock().withheld.clone();
        self.offer_again(withheld.into_iter());
    }

    fn offer_again(&self, positions: impl Iterator<Item = u64>) {
        let released: Vec<_> =
            positions.filter(|it| self.unwanted.state.lock().withheld.remove(it)).collect();
        if !released.is_empty() {
            self.handle(Event::Check(released.into_iter().map(|it| it..=it).collect()));
        }
    }

    /// Those that this version turns down, and those of the rest that version 0.4 does.
    async fn refused(self: &Arc<Self>, positions: Vec<u64>) -> [BTreeSet<u64>; 2] {
        let mut blocks = self.addresses(positions).await;
        let refused =
            self.invented(blocks.iter().map(|it| (*it, None)).collect(), self.node.id).await;
        blocks.retain(|it| !refused.contains(it));
        [refused, self.refused_by_0_4(blocks).await]
            .map(|it| it.iter().map(BlockAddress::position).collect())
    }
}
