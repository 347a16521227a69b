//! Voting to revoke a server without putting it out alone.
//!
//! A list has one entry for a server, so a revocation also takes back the vote for its admission.
//! A steward whose vote the admission needs keeps the entry, and names the server with a mark among
//! its passes, which older versions ignore.

use shelf_format::{PassKey, signing::PublicKey};

use super::{
    Ballots, Draft, Member, PassState, SignedList, Standing,
    list::{Entry, List},
    tally::agreed_member,
};
use crate::identity::ServerId;

const MARK_START: &[u8] = b"revoking";

impl Draft {
    /// Proposes to revoke `member` if a revocation by `me` would put it out against the others'
    /// will. Says whether it has.
    pub fn propose_revocation(
        &mut self,
        member: &Member,
        ballots: &Ballots,
        me: &ServerId,
    ) -> bool {
        self.members().any(|it| mark(it) == mark(member))
            && ballots.rests_on(me, member)
            && self.set_pass(mark(member), PassState::Unknown).is_ok()
    }

    /// Takes back a proposal to revoke this server.
    pub fn withdraw_revocation(&mut self, id: &ServerId) {
        let key = self.members().find(|it| it.id() == *id).map(mark);
        self.edit_notes(|notes| notes.passes.retain(|it| Some(it.0) != key));
    }

    /// Takes back the vote or proposal of `me` to revoke this admission, unless it is in force.
    pub fn take_back_revocation(&mut self, member: &Member, ballots: &Ballots, me: &ServerId) {
        let is_same = |it: &Member| it.id() == member.id() && it.salt == member.salt;
        if !ballots.roster.admitted(&member.id()).is_some_and(is_same)
            || ballots.are_enough(1 + ballots.others_against(me, member))
            || self.members().any(|it| it.is_rival_of(member))
        {
            return;
        }
        let revoked = self.list.entries.iter().find(|it| it.is_revoked() && is_same(&it.member));
        if let Some(&entry) = revoked {
            // It has a place already.
            let _ = self.put(Entry {
                standing: Standing::Present,
                changed: self.list.version,
                ..entry
            });
        }
        self.withdraw_revocation(&member.id());
    }

    /// Turns every proposal into a revocation.
    pub fn make_revocations(&mut self) {
        for id in Vec::from_iter(self.list.to_be_revoked().map(|it| it.member.id())) {
            self.withdraw_revocation(&id);
            self.set_standing(&id, Standing::Stranger);
        }
    }

    /// Turns each proposal into a revocation once enough stewards agree, or can do without us.
    pub(super) fn follow_revocations(&mut self, ballots: &Ballots, me: &ServerId) {
        // A steward that is down cannot turn its own.
        for Entry { member, .. } in ballots.others(me).flat_map(List::to_be_revoked) {
            let is_listed = self.members().any(|it| mark(it) == mark(member));
            if is_listed && ballots.are_enough(ballots.others_against(me, member)) {
                self.set_standing(&member.id(), Standing::Stranger);
            }
        }
        let mut waiting = Vec::new();
        for member in Vec::from_iter(self.list.to_be_revoked().map(|it| it.member)) {
            match ballots.rests_on(me, &member) {
                true => waiting.push(mark(&member)),
                false => self.set_standing(&member.id(), Standing::Stranger),
            }
        }
        self.edit_notes(|notes| notes.passes.retain(|it| !is_mark(it) || waiting.contains(&it.0)));
    }
}

impl Ballots {
    /// Whether any steward's list still has this admission.
    pub fn has_admission(&self, member: &Member) -> bool {
        let entries = self.entries(&member.id());
        entries.iter().any(|it| !it.is_revoked() && it.member.salt == member.salt)
    }

    /// Whether the roster needs the vote of `me` for this admission, and too few others want it ended.
    fn rests_on(&self, me: &ServerId, member: &Member) -> bool {
        let admitted = self.roster.admitted(&member.id()).filter(|it| it.salt == member.salt);
        // Another proposer may be giving up its vote at this very moment.
        let staying = self.others(me).filter(|it| !it.proposes_to_revoke(member));
        let votes = staying.flat_map(|it| &it.entries);
        let votes = Vec::from_iter(votes.filter(|it| it.member.id() == member.id()));
        admitted.is_some_and(|it| agreed_member(&votes, self.network.majority()) != Some(*it))
            && !self.are_enough(1 + self.others_against(me, member))
    }

    /// How many stewards other than `me` have revoked this admission, or propose to.
    fn others_against(&self, me: &ServerId, member: &Member) -> usize {
        self.others(me).filter(|it| it.is_against(member)).count()
    }

    /// Whether the rest are no majority.
    fn are_enough(&self, against: usize) -> bool {
        against + self.network.majority() > self.network.stewards.len()
    }

    fn others(&self, me: &ServerId) -> impl Iterator<Item = &List> {
        let slot = self.network.steward(me);
        self.lists.iter().filter(move |it| Some(it.steward()) != slot).map(|it| &*it.list)
    }
}

impl SignedList {
    /// Whether its steward has revoked this admission, or proposes to.
    pub fn is_against(&self, member: &Member) -> bool {
        self.list.is_against(member)
    }

    /// Whether its steward has a revocation that waits for others to agree.
    pub fn proposes_a_revocation(&self) -> bool {
        self.list.notes.passes.iter().any(is_mark)
    }
}

impl List {
    /// The entries as their steward wants them, with each proposed revocation made.
    pub(super) fn wishes(&self) -> impl Iterator<Item = Entry> {
        self.entries.iter().map(|it| match self.proposes_to_revoke(&it.member) {
            true => Entry { standing: Standing::Stranger, ..*it },
            false => *it,
        })
    }

    /// This list with the proposals made that would have enough backers among the stewards whose
    /// `lists` these are. A new steward has `None`.
    pub(super) fn following(&self, lists: &[Option<&List>]) -> List {
        let mut list = self.clone();
        for entry in list.entries.iter_mut().filter(|it| self.proposes_to_revoke(&it.member)) {
            let against = lists.iter().flatten().filter(|it| it.is_against(&entry.member)).count();
            if 2 * against >= lists.len() {
                entry.standing = Standing::Stranger;
            }
        }
        list
    }

    fn is_against(&self, member: &Member) -> bool {
        let is_revoked = |it: &Entry| it.is_revoked() && mark(&it.member) == mark(member);
        self.proposes_to_revoke(member) || self.entries.iter().any(is_revoked)
    }

    fn to_be_revoked(&self) -> impl Iterator<Item = &Entry> {
        self.admitted().filter(|it| self.proposes_to_revoke(&it.member))
    }

    fn proposes_to_revoke(&self, member: &Member) -> bool {
        let marks = &self.notes.passes[self.notes.real_passes().len()..];
        marks.contains(&(mark(member), PassState::Unknown))
    }
}

fn mark(member: &Member) -> PassKey {
    let mut key = *member.id().as_bytes();
    key[..8].copy_from_slice(MARK_START);
    key[8..16].copy_from_slice(&member.salt);
    PassKey(PublicKey(key))
}

fn is_mark((key, state): &(PassKey, PassState)) -> bool {
    *state == PassState::Unknown && key.0.0.starts_with(MARK_START)
}
