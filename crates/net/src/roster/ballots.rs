//! Compares the stewards' lists, to tell what a majority has decided from what is only proposed,
//! and a proposal from an entry that is merely out of date.
//!
//! No date takes part. A salt names one admission, so a revocation always follows the admission
//! whose salt it has. Everything else is ordered by versions, which follow what the signer had seen.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use shelf_format::pass::PassKey;

use super::{
    Directory, Member, Network, NetworkFile, PassState, Roster, SignedList,
    list::{Entry, List},
    tally::most_common,
};
use crate::identity::{Contact, ServerId};

/// One steward cannot use the versions up: nobody follows a larger step than this.
const VERSION_STEP_MAX: u64 = 1 << 32;

/// The present stewards' lists at one moment, by server.
pub struct Ballots {
    pub(super) network: Network,
    pub(super) lists: Vec<SignedList>,
    pub(super) roster: Arc<Roster>,
    entries: BTreeMap<ServerId, Vec<Entry>>,
}

/// What one steward has decided about a server, and another has not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Admit(Member),
    Change { from: Member, to: Member },
    Revoke(Member),
}

impl Ballots {
    pub fn of(directory: &Directory) -> Self {
        let (NetworkFile { network, lists }, roster) = (directory.to_file(), directory.current());
        let mut entries = BTreeMap::<_, Vec<_>>::new();
        for entry in lists.iter().flat_map(|it| &it.list.entries) {
            entries.entry(entry.member.id()).or_default().push(*entry);
        }
        Self { network, lists, roster, entries }
    }

    /// What the steward `other` has decided, and `me` has not. It leaves out all that `other`
    /// lists only because it has been away, so seconding undoes nothing.
    pub fn to_second(&self, me: &ServerId, other: &ServerId) -> Vec<Decision> {
        let own: BTreeMap<_, _> = self.entries_of(me).map(|it| (it.member.id(), it)).collect();
        let decision = |theirs: Entry| self.decision(own.get(&theirs.member.id()), &theirs);
        self.entries_of(other).filter_map(decision).collect()
    }

    /// What `me` orders when it seconds `other`. That includes each revocation that both wait
    /// for, since a steward takes back a vote that no person has ordered.
    pub fn to_back(&self, me: &ServerId, other: &ServerId) -> Vec<Decision> {
        let waiting = self.entries_of(other).filter(|it| it.is_revoked() && self.is_in_force(it));
        let waiting = waiting.filter_map(|it| self.roster.admitted(&it.member.id()));
        let shared = waiting.filter(|it| self.list_of(me).is_some_and(|own| own.is_against(it)));
        self.to_second(me, other).into_iter().chain(shared.copied().map(Decision::Revoke)).collect()
    }

    /// The salt to admit `member` with. Stewards who admit it at once come to agree, and a vote
    /// for an admission that was revoked never counts for the new one.
    pub fn salt_for(&self, member: &Member) -> [u8; 8] {
        let entries = self.entries(&member.id());
        let open = entries.iter().filter(|it| !self.is_revoked(it)).map(|it| &it.member);
        let seconded = open.clone().find(|it| it.is_same_admission(member));
        if let Some(drawn) = self.roster.admitted(&member.id()).or(seconded).or(open.clone().next())
        {
            return drawn.salt;
        }
        let mut salt = member.salt;
        while entries.iter().any(|it| it.member.salt == salt) {
            let hash = blake3::derive_key("lanternshelf 5 next salt", &salt);
            salt = *hash.first_chunk().expect("a hash has 32 bytes");
        }
        salt
    }

    /// Whether any steward's list has this server as revoked.
    pub fn has_revocation(&self, id: &ServerId) -> bool {
        self.entries(id).iter().any(Entry::is_revoked)
    }

    /// An admitted server as the roster has it, with every address that a majority backs for it.
    pub fn in_force(&self, id: &ServerId) -> Option<(Member, Vec<SocketAddr>)> {
        let member = *self.roster.admitted(id)?;
        let votes = self.entries(id).iter().filter(|it| !it.is_revoked() && self.is_in_force(it));
        let all = votes.flat_map(Entry::addresses);
        let is_backed = |address: &SocketAddr| {
            *address == member.contact.address
                || all.clone().filter(|it| it == address).count() >= self.network.majority()
        };
        Some((member, all.clone().filter(is_backed).collect()))
    }

    /// How many decisions would be undone, or made, if `stewards` took over now.
    pub fn changes_under(&self, stewards: &[Contact]) -> usize {
        let empty = List::default();
        let list = |steward: &Contact| {
            let stays = self.network.steward(&steward.id).is_some();
            stays.then(|| self.list_of(&steward.id).map_or(&empty, |it| &it.list))
        };
        let lists = Vec::from_iter(stewards.iter().map(list));
        let followed = Vec::from_iter(lists.iter().map(|it| Some((*it)?.following(&lists))));
        let followed = Vec::from_iter(followed.iter().map(Option::as_ref));
        self.roster.changes_under(&self.network, &followed)
    }

    pub(super) fn list_of(&self, steward: &ServerId) -> Option<&SignedList> {
        self.lists.iter().find(|it| Some(it.steward()) == self.network.steward(steward))
    }

    pub(super) fn entries(&self, id: &ServerId) -> &[Entry] {
        self.entries.get(id).map_or(&[], Vec::as_slice)
    }

    /// The latest version that a list which has reached `own` must pass.
    pub(super) fn latest_version(&self, own: u64) -> u64 {
        let mut versions: Vec<_> = self.lists.iter().map(SignedList::version).collect();
        versions.sort_unstable();
        let reached = versions.iter().nth_back(self.network.majority() - 1).copied();
        let reach = own.max(reached.unwrap_or(0)).saturating_add(VERSION_STEP_MAX);
        versions.into_iter().rfind(|it| *it <= reach).unwrap_or(0)
    }

    /// The entry that stands for the roster's `member`, dated as the first of its backers'.
    pub(super) fn entry_for(&self, member: &Member) -> Entry {
        let backers = self.backers(member);
        let first = backers.clone().map(|it| it.described).min().unwrap_or(1);
        let alternate = most_common(backers.map(|it| it.alternate), self.network.majority());
        let standing = self.roster.standing(&member.id());
        Entry { alternate: alternate.flatten(), standing, ..Entry::new(*member, first) }
    }

    /// For each server that is out but still on some list, the revocation that keeps it out.
    pub(super) fn needed_revocations(&self) -> impl Iterator<Item = &Entry> {
        let out = self.entries.iter().filter(|(id, _)| self.roster.admitted(id).is_none());
        out.filter(|(_, all)| !all.iter().all(Entry::is_revoked)).filter_map(|(_, all)| {
            all.iter().filter(|it| it.is_revoked()).max_by_key(|it| it.described)
        })
    }

    /// Whether so many have revoked this admission that the rest are no majority.
    pub(super) fn is_voted_out(&self, entry: &Entry) -> bool {
        let against = self.revocations_of(entry).count();
        !self.is_in_force(entry) && against + self.network.majority() > self.network.stewards.len()
    }

    /// Whether a majority have agreed on the roster's `member` since `own` was written.
    pub(super) fn has_decided_since(&self, member: &Member, own: &Entry) -> bool {
        let is_later = |it: &&Entry| it.described > own.described;
        match (own.member.salt == member.salt, own.is_revoked()) {
            (true, true) => false,
            (true, false) => {
                self.backers(member).filter(is_later).count() >= self.network.majority()
            }
            (false, true) => self.admitted_at(member) > self.admitted_at(&own.member),
            (false, false) => true,
        }
    }

    /// Whether so many have retired this pass that the rest are no majority.
    pub(super) fn is_retired(&self, key: &PassKey) -> bool {
        let retired = (*key, PassState::Retired);
        let against = self.lists.iter().filter(|it| it.passes().contains(&retired)).count();
        against + self.network.majority() > self.network.stewards.len()
    }

    fn decision(&self, own: Option<&Entry>, theirs: &Entry) -> Option<Decision> {
        let listed = own.filter(|it| !it.is_revoked());
        if theirs.is_revoked() {
            let admitted = self.roster.admitted(&theirs.member.id());
            let member = listed.map(|it| &it.member).or(admitted.filter(|_| own.is_none()))?;
            return self.ends(theirs, member).then_some(Decision::Revoke(*member));
        }
        if self.is_revoked(theirs) && !self.is_in_force(theirs) || self.is_outdated(theirs) {
            return None;
        }
        let Some(own) = listed else {
            let is_ended = own.is_some_and(|own| self.ends(own, &theirs.member));
            return (!is_ended).then_some(Decision::Admit(theirs.member));
        };
        let (from, mut to) = (own.member, theirs.member);
        let is_later = own.described <= theirs.described;
        let is_new = if from.salt == to.salt {
            let is_unknown = |address: &SocketAddr| own.addresses().all(|it| it != *address);
            let moving_to = theirs.alternate.filter(|_| is_later);
            let address = [to.contact.address].into_iter().chain(moving_to).find(is_unknown);
            to.contact = address.map_or(from.contact, |address| Contact { address, ..to.contact });
            is_later || self.backers(&from).count() >= self.network.majority()
        } else {
            // Two stewards admitted it at once, or it was admitted anew.
            !self.is_in_force(own)
        };
        (is_new && from != to).then_some(Decision::Change { from, to })
    }

    fn entries_of(&self, steward: &ServerId) -> impl Iterator<Item = Entry> {
        self.list_of(steward).into_iter().flat_map(|it| it.list.wishes())
    }

    fn backers(&self, member: &Member) -> impl Iterator<Item = &Entry> + Clone {
        let member = *member;
        self.entries(&member.id()).iter().filter(move |it| !it.is_revoked() && it.member == member)
    }

    fn is_in_force(&self, entry: &Entry) -> bool {
        self.roster.admitted(&entry.member.id()).is_some_and(|it| it.salt == entry.member.salt)
    }

    /// Whether a majority have described this admission otherwise since.
    fn is_outdated(&self, entry: &Entry) -> bool {
        let differs = |it: &&Entry| {
            !it.is_revoked()
                && it.member.salt == entry.member.salt
                && it.described > entry.described
                && (it.member, it.alternate) != (entry.member, entry.alternate)
        };
        self.entries(&entry.member.id()).iter().filter(differs).count() >= self.network.majority()
    }

    /// Whether any steward has revoked this admission.
    fn is_revoked(&self, entry: &Entry) -> bool {
        self.revocations_of(entry).next().is_some()
    }

    fn revocations_of(&self, entry: &Entry) -> impl Iterator<Item = &Entry> {
        let member = entry.member;
        let entries = self.entries(&member.id()).iter();
        entries.filter(move |it| it.is_revoked() && self.ends(it, &member))
    }

    /// A revocation ends the admission that it names, and all before that one.
    fn ends(&self, revocation: &Entry, member: &Member) -> bool {
        self.admitted_at(&revocation.member) >= self.admitted_at(member)
    }

    /// The version in which any steward last described this admission.
    fn admitted_at(&self, member: &Member) -> u64 {
        let alike = self.entries(&member.id()).iter().filter(|it| it.member.salt == member.salt);
        alike.map(|it| it.described).max().unwrap_or(0)
    }
}
