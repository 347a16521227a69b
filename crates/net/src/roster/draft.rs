//! How a steward changes its own list.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::pass::PassKey;

use super::{
    BANDWIDTH_MAX, House, Member, Network, POINTS_MAX, PassState, Roster, SERVERS_MAX, SignedList,
    Standing, Vote,
    list::{Entry, FRONT_PAGE_BYTES_MAX, ISSUER_BYTES_MAX, List, Notes, PASSES_MAX},
};
use crate::identity::{Contact, Identity, ServerId};

/// The next version of a steward's own list.
#[derive(Clone)]
pub struct Draft {
    pub(super) list: List,
    /// The version that it started from.
    pub(super) previous: u64,
    /// The revoked servers whose places new ones may take.
    pub(super) vacant: BTreeSet<ServerId>,
    amended: bool,
}

/// Why a list cannot be changed as asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DraftError {
    #[error("the list is full")]
    Full,
    #[error("this operator's servers are in the {0} house, and all must be in one")]
    OtherHouse(House),
    #[error("a server has between 1 and {POINTS_MAX} ring points")]
    Points,
    #[error("a server's bandwidth is more than 0 and at most 100 Gbit/s")]
    Bandwidth,
    #[error("this key is not a steward of the network")]
    NotSteward,
}

impl SignedList {
    /// Starts the next version. `now` is the time since 1970.
    pub fn amend(&self, now: Duration) -> Draft {
        Draft::after(List::clone(&self.list), now)
    }
}

impl Draft {
    /// An empty first list.
    pub fn first(now: Duration) -> Self {
        Self::after(List::default(), now)
    }

    /// A first list that votes for `roster` as it is.
    pub fn copying(roster: &Roster, now: Duration) -> Self {
        let mut draft = Self::first(now);
        draft.copy(roster);
        draft
    }

    pub(super) fn copy(&mut self, roster: &Roster) {
        let admitted = House::ALL.into_iter().flat_map(|house| roster.admitted_in(house));
        let entries = admitted.take(SERVERS_MAX).map(|member| Entry {
            standing: roster.standing(&member.id()),
            ..Entry::new(*member, self.list.version)
        });
        self.list.entries = entries.collect();
        self.edit_notes(|notes| {
            notes.passes = roster.passes().take(PASSES_MAX).map(|it| (*it.0, *it.1)).collect();
            notes.front_page = roster.front_page().map(Bytes::copy_from_slice);
        });
        if roster.is_switched_over() {
            // A list that is full of passes has no room for the vote.
            let _ = self.switch_over();
        }
        self.amended = true;
    }

    pub(super) fn after(mut list: List, now: Duration) -> Self {
        let previous = list.version;
        list.signed_at = now.as_secs();
        // Following the clock keeps a steward that lost its last list from reusing a number.
        list.version = previous.saturating_add(1).max(list.signed_at);
        Self { list, previous, vacant: BTreeSet::new(), amended: false }
    }

    /// Stops backing the second addresses from before `version`.
    pub fn expire_alternates(&mut self, version: u64) {
        for entry in &mut self.list.entries {
            if entry.alternate.is_some() && !entry.is_revoked() && entry.described < version {
                (entry.alternate, entry.described) = (None, self.previous + 1);
                (entry.changed, self.amended) = (self.list.version, true);
            }
        }
    }

    /// Whether anything differs from the list that this draft started from.
    pub fn is_amended(&self) -> bool {
        self.amended
    }

    /// The servers that the draft admits.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.list.admitted().map(|entry| &entry.member)
    }

    /// The passes that the draft names.
    pub fn passes(&self) -> &[(PassKey, PassState)] {
        self.list.notes.real_passes()
    }

    /// Adds a server, or replaces what the list says about it. An old address stays as its alternate.
    pub fn admit(&mut self, member: Member) -> Result<(), DraftError> {
        if !(1..=POINTS_MAX).contains(&member.points) {
            return Err(DraftError::Points);
        }
        if !(1..=BANDWIDTH_MAX).contains(&member.bandwidth) {
            return Err(DraftError::Bandwidth);
        }
        if let Some(rival) = self.members().find(|it| it.is_rival_of(&member)) {
            return Err(DraftError::OtherHouse(rival.house));
        }
        let entry = Entry::new(member, self.list.version);
        let own = self.list.admitted().find(|entry| entry.member.id() == member.id()).copied();
        self.put(match own {
            None => entry,
            Some(old) if old.member == member => return Ok(()),
            Some(old) if old.member.contact == member.contact => {
                Entry { alternate: old.alternate, standing: old.standing, ..entry }
            }
            Some(old) => Entry { alternate: Some(old.member.contact.address), ..entry },
        })
    }

    /// Revokes this admission, whatever the list had for the server.
    pub fn revoke(&mut self, member: Member) -> Result<(), DraftError> {
        let is_own = |it: &Entry| (it.member.id(), it.member.salt) == (member.id(), member.salt);
        if self.list.entries.iter().any(is_own) {
            self.set_standing(&member.id(), Standing::Stranger);
            return Ok(());
        }
        self.put(Entry { standing: Standing::Stranger, ..Entry::new(member, self.list.version) })
    }

    /// Writes a server's entry in its own place, in a vacant one, or at the end.
    pub(super) fn put(&mut self, entry: Entry) -> Result<(), DraftError> {
        let entries = &mut self.list.entries;
        let own = entries.iter().position(|it| it.member.id() == entry.member.id());
        let is_vacant = |it: &Entry| it.is_revoked() && self.vacant.contains(&it.member.id());
        match own.or_else(|| entries.iter().position(is_vacant)) {
            Some(index) => entries[index] = entry,
            None if entries.len() < SERVERS_MAX => entries.push(entry),
            None => return Err(DraftError::Full),
        }
        self.vacant.remove(&entry.member.id());
        self.amended = true;
        Ok(())
    }

    /// Backs a second address for an admitted server, which it is about to move to.
    pub fn allow_move(&mut self, id: &ServerId, to: SocketAddr) {
        let version = self.list.version;
        let is_new = |entry: &&mut Entry| {
            entry.member.id() == *id
                && entry.standing != Standing::Stranger
                && !entry.addresses().any(|address| address == to)
        };
        if let Some(entry) = self.list.entries.iter_mut().find(is_new) {
            (entry.alternate, entry.described, entry.changed) = (Some(to), version, version);
            self.amended = true;
        }
    }

    /// Lists a server at the second address that the draft backs for it, if it backs one.
    pub fn complete_move(&mut self, to: &Contact) {
        let is_moving = |it: &&Entry| it.member.id() == to.id && it.alternate == Some(to.address);
        let moving = self.list.admitted().find(is_moving).map(|entry| entry.member);
        // Nothing else about the server changes, so nothing can be refused.
        let _ = moving.map(|member| self.admit(Member { contact: *to, ..member }));
    }

    /// Gives each admitted server the standing that `judge` returns. `Stranger` revokes it.
    pub fn judge(&mut self, mut judge: impl FnMut(&ServerId, Standing) -> Standing) {
        for entry in &mut self.list.entries {
            if entry.standing == Standing::Stranger {
                continue;
            }
            let standing = judge(&entry.member.contact.id, entry.standing);
            if standing != entry.standing {
                (entry.standing, entry.changed) = (standing, self.list.version);
                self.amended = true;
            }
        }
    }

    /// Changes one admitted server's standing.
    pub fn set_standing(&mut self, id: &ServerId, standing: Standing) {
        self.judge(|other, old| if other == id { standing } else { old });
    }

    /// Adds a pass, or changes its state.
    pub fn set_pass(&mut self, key: PassKey, state: PassState) -> Result<(), DraftError> {
        let passes = &self.list.notes.passes;
        match passes.iter().position(|(other, _)| *other == key) {
            Some(index) => self.edit_notes(|notes| notes.passes[index].1 = state),
            None if passes.len() < PASSES_MAX => {
                self.edit_notes(|it| it.passes.insert(it.real_passes().len(), (key, state)));
            }
            None => return Err(DraftError::Full),
        }
        Ok(())
    }

    /// Names the feed that clients follow by default, or none.
    pub fn set_front_page(&mut self, address: Option<Bytes>) -> Result<(), DraftError> {
        if address.as_ref().is_some_and(|address| address.len() > FRONT_PAGE_BYTES_MAX) {
            return Err(DraftError::Full);
        }
        self.edit_notes(|notes| notes.front_page = address);
        Ok(())
    }

    /// Publishes the keys with which this steward signs tokens.
    pub fn set_issuer(&mut self, keys: Vec<u8>) -> Result<(), DraftError> {
        if keys.len() > ISSUER_BYTES_MAX {
            return Err(DraftError::Full);
        }
        self.edit_notes(|notes| notes.issuer = keys.into());
        Ok(())
    }

    /// Casts a vote that came from a [`super::Poll`].
    pub fn set_vote(&mut self, vote: Vote) {
        self.edit_notes(|notes| notes.vote = Some(vote));
    }

    /// Signs it as one of the network's present stewards.
    pub fn sign(
        mut self,
        network: &Network,
        identity: &Identity,
    ) -> Result<SignedList, DraftError> {
        let steward = network.steward(&ServerId::of(identity)).ok_or(DraftError::NotSteward)?;
        if self.list.entries.is_empty() {
            // Such a list never outranks one with servers, which its steward may have lost.
            self.list.version = self.previous.saturating_add(1);
            self.list.notes_changed = self.list.notes_changed.min(self.list.version);
        }
        let signature = self.list.sign(network, identity);
        Ok(SignedList { steward: steward as u8, list: Arc::new(self.list), signature })
    }

    pub(super) fn edit_notes(&mut self, edit: impl FnOnce(&mut Notes)) {
        let old = self.list.notes.clone();
        edit(&mut self.list.notes);
        if self.list.notes != old {
            (self.list.notes_changed, self.amended) = (self.list.version, true);
        }
    }
}
