//! Lets newcomers into the fleet in steps, so that a growth never makes the loss of a tenth fatal.
//!
//! Those beyond [`safety::places`] wait until the last step has settled. So do those that are off, or
//! they could all start at once, long after their steps. Who waits is kept in the lists, like every
//! standing, and a server that has joined never waits again.
//! `journal/growing-in-steps.md` has the reasons.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use shelf_net::{
    identity::ServerId,
    placement::HOLDER_HOUSES,
    roster::{House, List, Member, Roster, Shelf, Tag},
    safety,
};
use tokio::time::{Instant, sleep};

use super::{Shared, Surveyed};

/// A step is chosen only from a roster that has stood this long, so that all stewards choose alike.
const QUIET: Duration = Duration::from_secs(5);
const SURVEY_PAUSE: Duration = Duration::from_secs(1);
/// For how long a survey that found no block lets everyone in.
const EMPTY_FOR: Duration = Duration::from_secs(3);
/// One holder in this many may be unheard in such a survey.
const UNHEARD_ONE_IN: usize = 20;

#[derive(Default)]
pub(super) struct Steps {
    seen: Option<Seen>,
    /// The waiting servers that we let in next.
    chosen: BTreeSet<ServerId>,
    /// Those that our list has waiting and our roster has not, and since when.
    let_in_at: BTreeMap<ServerId, Instant>,
    /// When the network was last found to store nothing.
    empty_at: Option<Instant>,
}

/// What the choice of a step depends on.
struct Seen {
    roster: Arc<Roster>,
    /// How many more servers may join.
    places: usize,
    /// Since when that and the waiting servers have been the same.
    since: Instant,
}

impl Steps {
    /// Takes those that have joined out of `candidates`. An admission can reach us a moment before
    /// the other voter's list that makes it wait, so our `own` list gives way only after a while.
    fn drop_joined(
        &mut self,
        candidates: &mut BTreeSet<ServerId>,
        roster: &Roster,
        own: &List,
        now: Instant,
    ) {
        let joined = candidates.extract_if(.., |id| roster.admitted(id).is_some());
        let since = |id| (id, self.let_in_at.get(&id).copied().unwrap_or(now));
        self.let_in_at = joined.filter(|id| own.is_waiting(id)).map(since).collect();
        candidates.extend(self.let_in_at.iter().filter(|it| now - *it.1 < QUIET).map(|it| it.0));
    }

    /// Those of `candidates` whose turn has not come. All have votes, and none has joined.
    fn held(
        &mut self,
        roster: &Arc<Roster>,
        mut candidates: BTreeSet<ServerId>,
        now: Instant,
    ) -> BTreeSet<ServerId> {
        let is_empty = self.empty_at.is_some_and(|at| now - at < EMPTY_FOR);
        let &Seen { places, since, .. } = self.see(roster, now);
        if candidates.len() <= places {
            return BTreeSet::new();
        } else if is_empty {
            self.chosen = roster.waiting().iter().map(Member::id).collect();
        } else if now - since >= QUIET {
            self.chosen = first_of_each_house(roster.waiting(), places);
        }
        self.chosen.retain(|id| candidates.contains(id) && !roster.is_unheard(id));
        candidates.retain(|id| !self.chosen.contains(id));
        candidates
    }

    fn see(&mut self, roster: &Arc<Roster>, now: Instant) -> &Seen {
        let last = self.seen.take();
        self.seen.insert(match last {
            Some(last) if Arc::ptr_eq(&last.roster, roster) => last,
            _ => {
                let places = safety::places(roster);
                let is_same =
                    |it: &Seen| it.places == places && it.roster.waiting() == roster.waiting();
                let since = last.filter(is_same).map_or(now, |it| it.since);
                Seen { roster: roster.clone(), places, since }
            }
        })
    }
}

/// `count` of the `waiting` servers: the same share of the middles and the couriers, and half that
/// of the guards. Holders take blocks and spare copies, and a guard only makes the tenth larger.
fn first_of_each_house(waiting: &[Member], count: usize) -> BTreeSet<ServerId> {
    let mut queue = Vec::new();
    for house in House::ALL {
        let theirs = Vec::from_iter(waiting.iter().filter(|it| it.house == house));
        let pace = if house == House::Guard { 2 } else { 1 };
        let place = |index: usize| pace * (index + 1) * waiting.len() / theirs.len();
        let turn = |(index, it): (usize, &&Member)| (place(index), it.id());
        queue.extend(theirs.iter().enumerate().map(turn));
    }
    queue.sort_unstable();
    queue.into_iter().take(count).map(|(_, id)| id).collect()
}

impl Shared {
    /// The tags of the servers that must wait, if we vote for the `further` ones too. Of those,
    /// the `further_off` did not answer just now.
    pub(super) fn waiting_tags(
        &self,
        further: &[ServerId],
        further_off: &BTreeSet<ServerId>,
    ) -> Vec<Tag> {
        let Some(steps) = &self.steps else { return Vec::new() };
        let (roster, decided) = (self.directory.current(), self.desk.table());
        let mut candidates = self.desk.book(Shelf::Roster, |book| {
            let listings = book.votes().filter_map(|it| it.row.fact.listing());
            BTreeSet::from_iter(listings.map(|it| it.member.id()))
        });
        candidates.extend(decided.listings().map(|it| it.member.id()));
        let in_force = self.directory.table();
        let listed = in_force.listings().map(|it| it.member.id());
        candidates.extend(listed.filter(|id| roster.is_waiting(id)));
        candidates.extend(further);
        let (own, now) = (self.own_list(), Instant::now());
        steps.lock().drop_joined(&mut candidates, &roster, &own, now);
        if candidates.is_empty() {
            return Vec::new();
        }
        let is_off = |id: &ServerId| further_off.contains(id) || self.detector.lock().is_off(id);
        let off = BTreeSet::from_iter(candidates.iter().copied().filter(is_off));
        let held = steps.lock().held(&roster, candidates, now);
        let waiting = held.union(&off).flat_map(Tag::of_waiting);
        waiting.chain(off.iter().map(Tag::of_unheard)).collect()
    }

    /// A network that is being founded has nothing to lose, so nobody need wait there.
    pub(super) async fn hurry_while_empty(self: Arc<Self>) {
        let Some(steps) = &self.steps else { return };
        loop {
            sleep(SURVEY_PAUSE).await;
            let roster = self.directory.current();
            if roster.waiting().is_empty() || self.require_caught_up().is_err() {
                continue;
            }
            let said =
                Vec::from_iter(self.survey_holders().await.iter().filter_map(Surveyed::exposed));
            if said.iter().any(|it| it.blocks > 0) {
                return;
            }
            let counted: usize = HOLDER_HOUSES.iter().map(|it| roster.counted_in(*it).len()).sum();
            if UNHEARD_ONE_IN * counted.saturating_sub(said.len()) <= counted {
                steps.lock().empty_at = Some(Instant::now());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shelf_net::{
        identity::{Contact, Identity},
        roster::{Network, found},
    };

    use super::*;

    #[test]
    fn b5511_a_steward_keeps_a_server_waiting_although_the_other_voters_list_is_late() {
        let [steward, server] = [1, 2].map(|it| Identity::from_seed([it; 32]));
        let contact = |it| Contact { id: ServerId::of(it), address: ([127, 0, 0, 1], 1000).into() };
        let network = Network::new(vec![contact(&steward)], QUIET, true);
        let member = Member::new(contact(&server), House::Middle, [0; 8]);
        let pass = shelf_format::Pass::from_seed([0; 32]).key();
        let roster =
            found(network, [&steward], &[member], pass, QUIET).unwrap().directory().current();
        let own = List { silent: Tag::of_waiting(&member.id()).into(), ..List::default() };

        let (mut steps, start) = (Steps::default(), Instant::now());
        let is_candidate = |after| {
            let mut candidates = BTreeSet::from([member.id()]);
            steps.drop_joined(&mut candidates, &roster, &own, start + after);
            !candidates.is_empty()
        };
        assert_eq!([Duration::ZERO, QUIET / 2, QUIET].map(is_candidate), [true, true, false]);
    }
}
