//! A steward's list takes over whatever a majority has decided.
//!
//! Otherwise a decision would last only as long as every one of its signers ran, stayed a steward
//! and kept their mind, and the others would not watch a server that they never admitted.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use super::{
    Ballots, Draft, House, Member, PassState, SERVERS_MAX, Standing,
    list::{Entry, List},
};
use crate::identity::{Contact, ServerId};

impl Draft {
    /// Starts the next list of the steward `me`. Its version passes every one that `me` has seen,
    /// so versions order the stewards' decisions whatever their clocks say.
    pub fn next(ballots: &Ballots, me: &ServerId, now: Duration) -> Self {
        let (network, own) = (&ballots.network, ballots.list_of(me));
        let mut draft =
            Self::after(own.map_or_else(List::default, |it| List::clone(&it.list)), now);
        let version = &mut draft.list.version;
        *version = ballots.latest_version(*version).saturating_add(1).max(*version);
        if own.is_none() && network.is_newcomer(me) {
            draft.copy(&ballots.roster);
            draft.keep_history(ballots);
        } else if own.is_none() && ballots.roster.is_empty() {
            // A new network starts switched over. An empty list has room for the vote.
            let _ = draft.switch_over();
        }
        draft.follow_servers(ballots);
        draft.follow_revocations(ballots, me);
        draft.follow_passes(ballots);
        draft
    }

    /// Lets new servers take the places of revocations from before `version`, unless some steward
    /// still lists the server.
    pub fn release_revocations(&mut self, ballots: &Ballots, version: u64) {
        let is_settled = |it: &&Entry| {
            it.changed < version && ballots.entries(&it.member.id()).iter().all(Entry::is_revoked)
        };
        let revoked = self.list.entries.iter().filter(|it| it.is_revoked());
        self.vacant = revoked.filter(is_settled).map(|it| it.member.id()).collect();
    }

    /// Gives a server the addresses, points and bandwidth that are in force, if `is_chosen` picks
    /// the member and second address that the draft has for it.
    pub fn take_back(
        &mut self,
        id: &ServerId,
        ballots: &Ballots,
        is_chosen: impl Fn(&Member, Option<SocketAddr>) -> bool,
    ) {
        let own = self.list.admitted().find(|it| it.member.id() == *id).copied();
        let own = own.filter(|it| is_chosen(&it.member, it.alternate));
        let Some((own, (agreed, addresses))) = own.zip(ballots.in_force(id)) else { return };
        let Member { contact, points, bandwidth, .. } = agreed;
        let entry =
            Entry::new(Member { contact, points, bandwidth, ..own.member }, self.list.version);
        let alternate = addresses.into_iter().find(|it| *it != contact.address);
        // It has a place already.
        let _ = self.put(Entry { alternate, standing: own.standing, ..entry });
    }

    /// Stops backing the address that a server has just left for `to`, if a majority back `to`.
    /// Otherwise a copy that runs there could draw the server back.
    pub fn forget_old_address(&mut self, to: &Contact, ballots: &Ballots, me: &ServerId) {
        let own = self.list.admitted().find(|it| it.member.contact == *to).copied();
        let Some(own) = own.filter(|it| it.described == self.list.version) else { return };
        let is_backing = |it: &Entry| {
            it.member.is_same_admission(&own.member)
                && it.member.id() == to.id
                && it.addresses().any(|address| address == to.address)
        };
        let others =
            ballots.lists.iter().filter(|it| Some(it.steward()) != ballots.network.steward(me));
        if 1 + others.filter(|it| it.list.admitted().any(is_backing)).count()
            >= ballots.network.majority()
        {
            // It has a place already.
            let _ = self.put(Entry { alternate: None, ..own });
        }
    }

    /// A newcomer's copies are no new decisions, so they keep the versions of the originals.
    fn keep_history(&mut self, ballots: &Ballots) {
        let (entries, changed) = (&mut self.list.entries, self.list.version);
        entries.iter_mut().for_each(|it| *it = ballots.entry_for(&it.member));
        entries.extend(ballots.needed_revocations().take(SERVERS_MAX - entries.len()));
        for entry in entries {
            (entry.described, entry.changed) = (entry.described.min(changed), changed);
        }
    }

    fn follow_servers(&mut self, ballots: &Ballots) {
        let own: BTreeMap<_, _> =
            self.list.entries.iter().map(|it| (it.member.id(), *it)).collect();
        self.judge(|id, old| if ballots.is_voted_out(&own[id]) { Standing::Stranger } else { old });
        let admitted = House::ALL.into_iter().flat_map(|house| ballots.roster.admitted_in(house));
        let waiting = self.waiting_admissions(ballots);
        for member in admitted {
            let mut entry = ballots.entry_for(member);
            if let Some(own) = own.get(&member.id()) {
                if (own.member, own.alternate) == (entry.member, entry.alternate)
                    || !ballots.has_decided_since(member, own)
                {
                    continue;
                }
                if !own.is_revoked() && own.member.contact == member.contact {
                    entry.standing = own.standing;
                }
            }
            // Any two majorities share a list, so an operator stays in one house if it does in each.
            for outvoted in waiting.iter().filter(|it| it.is_rival_of(member)) {
                match ballots.roster.admitted(&outvoted.id()) {
                    Some(agreed) => self.put_copy(ballots.entry_for(agreed)),
                    None => self.set_standing(&outvoted.id(), Standing::Stranger),
                }
            }
            self.put_copy(entry);
        }
    }

    fn put_copy(&mut self, entry: Entry) {
        // Dated as early as an update allows, so that it outranks no waiting proposal.
        let (described, changed) = (self.previous + 1, self.list.version);
        // A full list goes without it.
        let _ = self.put(Entry { described, changed, ..entry });
    }

    /// The admissions that this list votes for, and that are neither in force nor overruled.
    fn waiting_admissions(&self, ballots: &Ballots) -> Vec<Member> {
        let is_waiting = |own: &&Entry| {
            ballots.roster.admitted(&own.member.id()).is_none_or(|it| {
                !it.is_same_admission(&own.member) && !ballots.has_decided_since(it, own)
            })
        };
        self.list.admitted().filter(is_waiting).map(|it| it.member).collect()
    }

    fn follow_passes(&mut self, ballots: &Ballots) {
        for (key, state) in ballots.roster.passes() {
            let own = self.passes().iter().find(|it| it.0 == *key);
            let is_decided = match state {
                PassState::Current => own.is_none(),
                _ => ballots.is_retired(key),
            };
            // A full list goes without it.
            let _ = is_decided.then(|| self.set_pass(*key, *state));
        }
    }
}
