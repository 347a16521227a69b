//! Which holders last kept the feeds, and when enough of them have been heard. It makes no calls.
//!
//! A confirmed notice is on most of the holders of its time. Holders come and go, so each one writes
//! down those among whom it last caught up, and whoever comes later must hear most of them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::{Contact, ServerId},
    placement::HOLDER_HOUSES,
    roster::{House, Member, Roster},
    seats::lot,
};

/// In a large fleet, so many holders that have been heard stand for half of them.
pub(super) const HEARD_MAX: usize = 24;
/// A decision takes at least so many servers.
pub(super) const QUORUM_MIN: usize = 3;
/// In a large fleet, so many names stand for the rest.
const NAMES_MAX: usize = 128;
/// A change is large if it takes over one holder in so many.
pub(super) const LARGE_CHANGE: usize = 8;
/// One server in so many may lie about the last keepers without holding anyone up.
const LIARS: usize = 4;
/// Many keepers are missing if over one in so many is.
const MANY_MISSING: usize = 4;
/// The first byte of a [`History`] on the disk. It follows the kinds of the board's records.
const RECORD_KIND: u8 = 3;
/// The record that goes with notices which a disk gets before it has a history. Without it, those
/// are from version 0.4.
pub(super) const STARTED_EMPTY: &[u8] = &[4];

/// The start of a server's id.
type Name = [u8; 8];

/// Holders that were admitted at one time. Empty before a network's first are known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Keepers(BTreeSet<Name>);

/// Says that a disk has caught up, and has all that was confirmed before the time of its keepers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct History {
    /// Later keepers have a higher one.
    pub revision: u64,
    /// Whether the server has been a guard since. It then knows nothing of later keepers.
    pub has_left: bool,
    pub keepers: Keepers,
}

/// What a server says of its disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Past {
    pub history: Option<History>,
    /// Whether it started with notices.
    pub had_notices: bool,
}

/// The servers whose notices this one has copied, itself included.
#[derive(Default)]
pub(super) struct Heard(BTreeMap<ServerId, Answer>);

#[derive(Clone)]
pub(super) enum Answer {
    Said(Past),
    /// From an older version, which keeps no history, that has notices or has caught up.
    Old,
}

impl Keepers {
    pub fn of(roster: &Roster) -> Self {
        let mut all = Vec::from_iter(HOLDER_HOUSES.iter().flat_map(|it| roster.admitted_in(*it)));
        all.sort_by_key(|it| lot(it));
        Self(all.iter().take(NAMES_MAX).map(|it| name(&it.id())).collect())
    }

    /// Whether `later` needs a hand-over from these. A large fleet is spared one for each server.
    pub fn differ_from(&self, later: &Self) -> bool {
        self.0.symmetric_difference(&later.0).count() > self.drift_max()
    }

    fn drift_max(&self) -> usize {
        if self.0.len() > 2 * HEARD_MAX { self.0.len() / LARGE_CHANGE } else { 0 }
    }

    fn among(&self, others: &Self) -> Self {
        Self(&self.0 & &others.0)
    }

    /// Those that have not been revoked. A guard may have been one.
    pub fn members<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = &'a Member> {
        let find = |wanted: &Name, house| {
            let sorted = roster.admitted_in(house);
            sorted.binary_search_by_key(wanted, |it| name(&it.id())).ok().map(|at| &sorted[at])
        };
        self.0.iter().filter_map(move |it| House::ALL.into_iter().find_map(|house| find(it, house)))
    }
}

impl History {
    /// For a holder's disk of version 0.4, which kept the feeds among the holders that it last saw.
    pub fn inherited(last_seen: &Roster) -> Self {
        Self { keepers: Keepers::of(last_seen), ..Self::default() }
    }

    /// Whether it needs no hand-over to `keepers`.
    pub fn names(&self, keepers: &Keepers) -> bool {
        !self.has_left && !self.keepers.differ_from(keepers)
    }

    /// Version 0.4 does not tell which holders have never run. Those have voted for nothing, so a
    /// holder that has caught up can leave them out, as if they had been admitted since.
    pub fn without(self, never_ran: &BTreeSet<ServerId>) -> Self {
        let keepers = Keepers(&self.keepers.0 - &never_ran.iter().map(name).collect());
        match self.is_inherited() && keepers != self.keepers {
            true => Self { revision: 1, keepers, ..self },
            false => self,
        }
    }

    /// A hand-over raises the revision.
    fn is_inherited(&self) -> bool {
        self.revision == 0
    }

    pub fn encode(&self) -> Vec<u8> {
        shelf_net::wire::encode(&(RECORD_KIND, self))
    }

    pub fn decode(record: &[u8]) -> Option<Self> {
        shelf_net::wire::decode(record.strip_prefix(&[RECORD_KIND])?).ok()
    }
}

impl Answer {
    fn history(&self) -> Option<&History> {
        let Self::Said(past) = self else { return None };
        past.history.as_ref().filter(|it| it.keepers.0.len() <= NAMES_MAX)
    }

    /// Whether it is known to have kept all that it ever confirmed.
    fn is_whole(&self) -> bool {
        matches!(self, Self::Old) || self.history().is_some()
    }

    /// Whether it was keeping the feeds when it last ran.
    fn is_source(&self) -> bool {
        match self {
            Self::Said(Past { history: Some(history), .. }) => !history.has_left,
            Self::Said(past) => past.had_notices,
            Self::Old => true,
        }
    }
}

impl Heard {
    pub fn insert(&mut self, server: ServerId, answer: Answer) {
        self.0.insert(server, answer);
    }

    pub fn remove(&mut self, server: &ServerId) {
        self.0.remove(server);
    }

    pub fn servers(&self) -> BTreeSet<ServerId> {
        self.0.keys().copied().collect()
    }

    pub fn has(&self, server: &ServerId) -> bool {
        self.0.contains_key(server)
    }

    pub fn has_history_of(&self, server: &ServerId) -> bool {
        self.0.get(server).is_some_and(|it| it.history().is_some())
    }

    pub fn is_source(&self, server: &ServerId) -> bool {
        self.0.get(server).is_some_and(Answer::is_source)
    }

    pub fn sources(&self) -> usize {
        self.0.values().filter(|it| it.is_source()).count()
    }

    /// The latest history whose keepers have been heard well enough.
    pub fn latest(&self, roster: &Roster) -> Option<&History> {
        let admitted = Keepers::of(roster);
        let covered = self.histories().filter(|it| self.covers(&it.keepers, &admitted, roster));
        covered.max_by_key(|it| (it.revision, it.keepers.0.len()))
    }

    /// Whether the last keepers have been heard well enough only with `servers`.
    pub fn rests_on(&self, servers: &BTreeSet<ServerId>, roster: &Roster) -> bool {
        if servers.is_empty() {
            return false;
        }
        let others = self.0.iter().filter(|(id, _)| !servers.contains(id));
        let others = Self(others.map(|(id, answer)| (*id, answer.clone())).collect());
        !others.covers(&self.last_keepers(roster), &Keepers::of(roster), roster)
    }

    /// The present ones among the last keepers that have not been heard.
    pub fn unheard_keepers(&self, roster: &Roster) -> Vec<Contact> {
        let keepers = self.last_keepers(roster);
        let unheard = keepers.members(roster).filter(|it| !self.has(&it.id()));
        unheard.filter(|it| roster.member(&it.id()).is_some()).map(|it| it.contact).collect()
    }

    /// The admitted holders stand in if nobody names any.
    fn last_keepers(&self, roster: &Roster) -> Keepers {
        let named = self.latest(roster).map(|it| &it.keepers).filter(|it| !it.0.is_empty());
        named.cloned().unwrap_or_else(|| Keepers::of(roster))
    }

    /// Whether nobody names any keepers, and the unheard holders outnumber those that have kept
    /// feeds. They may then have been most of the holders, before the rest were admitted.
    pub fn may_be_outvoted(&self, roster: &Roster) -> bool {
        let admitted = HOLDER_HOUSES.iter().flat_map(|house| roster.admitted_in(*house));
        let unheard = admitted.filter(|it| !self.has(&it.id())).count();
        self.histories().all(|it| it.keepers.0.is_empty())
            && self.sources() < unheard.min(HEARD_MAX)
    }

    /// The last keepers that must still be heard. Empty if there are none.
    pub fn awaited(&self, roster: &Roster) -> BTreeMap<ServerId, Member> {
        let (admitted, latest) = (Keepers::of(roster), self.latest(roster));
        let covers = |keepers: &Keepers| self.covers(keepers, &admitted, roster);
        let from = latest.map_or(0, |it| it.revision);
        let mut open = Vec::from_iter(self.histories().filter(|it| !covers(&it.keepers)));
        // Version 0.4 gave up the revoked, and whatever only they and a few others knew.
        if self.have_gone_on_among(&admitted, roster) {
            open.retain(|it| !it.is_inherited() || !self.are_most_left(&it.keepers, roster));
        }
        let is_later = |it: &History| it.revision >= from;
        let are_many =
            open.iter().filter(|it| is_later(it)).count() * LIARS > self.histories().count();
        // Growth may be known to only one. A liar that claims it holds up nobody unless the holders
        // have really changed.
        let known = latest.map(|it| it.keepers.among(&admitted)).unwrap_or_default();
        let has_grown = |it: &History| {
            let named = it.keepers.among(&admitted);
            !known.0.is_empty()
                && named != known
                && named.0.is_superset(&known.0)
                && !covers(&named)
        };
        open.retain(|it| are_many && is_later(it) || has_grown(it));
        let members = open.into_iter().flat_map(|it| it.keepers.members(roster));
        members.filter(|it| !self.is_whole(&it.id())).map(|it| (it.id(), *it)).collect()
    }

    /// The history that names `keepers`, once so many of them can vote that they can hand over in
    /// their turn.
    pub fn next(&self, keepers: &Keepers, roster: &Roster, has_feeds: bool) -> Option<History> {
        let last = self.latest(roster).map(|it| &it.keepers).filter(|it| !it.0.is_empty());
        // A server of 0.4 that has no notices will lose its standing when it is upgraded. It is left
        // out only while there is nothing to lose.
        let counts_old = has_feeds || last.is_some();
        let mut ready = Vec::from_iter(keepers.members(roster).map(Member::id));
        ready.retain(|it| self.has_history_of(it) || counts_old && self.is_whole(it));
        // While most newcomers cannot vote, each majority of the holders includes most of the last
        // keepers. Those then have more to spare than the new ones would.
        if let Some(last) = last {
            let joined = ready.iter().filter(|it| !last.0.contains(&name(it))).count();
            if last.0.len() + 2 * joined < keepers.0.len() {
                return None;
            }
        }
        let after = |it: &History| it.revision.saturating_add((it.keepers != *keepers).into());
        let revision = self.histories().map(after).max().unwrap_or(0);
        (2 * ready.len() > keepers.0.len()).then(|| History {
            revision,
            has_left: false,
            keepers: keepers.clone(),
        })
    }

    /// Whether those heard know all that `keepers` confirmed, or else all that can still be known.
    fn covers(&self, keepers: &Keepers, admitted: &Keepers, roster: &Roster) -> bool {
        let members = Vec::from_iter(keepers.members(roster).map(Member::id));
        let whole = Vec::from_iter(members.iter().copied().filter(|it| self.is_whole(it)));
        let (count, is_hand_over) = (keepers.0.len(), keepers.differ_from(admitted));
        // A server of 0.4 does not note a hand-over, so it could take part in two. While many are
        // missing it counts half.
        let is_close = is_hand_over && (count - whole.len()) * MANY_MISSING > count;
        let halves = |it: &ServerId| if is_close && !self.has_history_of(it) { 1 } else { 2 };
        // Two halves must not both hand over, so the first keeper breaks the tie.
        let has_first =
            whole.first().is_some_and(|it| keepers.0.first() == Some(&name(it)) && halves(it) == 2);
        let are_most = whole.iter().map(halves).sum::<usize>() + usize::from(has_first) > count;
        // A large fleet drifts from its keepers, before a catch-up and after it. Fewer than half of
        // them then make a majority with the newcomers.
        let unheard = members.iter().filter(|it| !self.has(it)).count();
        are_most && 2 * (unheard + keepers.drift_max()) <= count
            // Most admitted holders are present, so a sample of them will do.
            || !is_hand_over && count > 2 * HEARD_MAX && whole.len() >= HEARD_MAX
            || members.iter().all(|it| self.has(it))
    }

    /// Whether most of those `keepers` that have not been revoked are whole.
    fn are_most_left(&self, keepers: &Keepers, roster: &Roster) -> bool {
        let whole = keepers.members(roster).filter(|it| self.is_whole(&it.id()));
        2 * whole.count() > keepers.members(roster).count()
    }

    /// Whether most of the `admitted` holders already keep the feeds among themselves.
    fn have_gone_on_among(&self, admitted: &Keepers, roster: &Roster) -> bool {
        let answers = admitted.members(roster).filter_map(|it| self.0.get(&it.id()));
        let has_gone_on = |it: &&Answer| {
            matches!(it, Answer::Old) || it.history().is_some_and(|it| it.names(admitted))
        };
        2 * answers.filter(has_gone_on).count() > admitted.0.len()
    }

    fn is_whole(&self, server: &ServerId) -> bool {
        self.0.get(server).is_some_and(Answer::is_whole)
    }

    fn histories(&self) -> impl Iterator<Item = &History> {
        self.0.values().filter_map(Answer::history)
    }
}

fn name(server: &ServerId) -> Name {
    *server.as_bytes().first_chunk().expect("an id has 32 bytes")
}
