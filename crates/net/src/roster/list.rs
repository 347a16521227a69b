//! One steward's signed list.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{pass::PassKey, signing::Signature};

use super::{
    BANDWIDTH_MAX, Member, Network, POINTS_MAX, PassState, STEWARDS_MAX, Standing, Vote, legacy,
};
use crate::identity::{Identity, ServerId};

/// The most entries in one list.
pub const SERVERS_MAX: usize = 8192;
pub(super) const PASSES_MAX: usize = 1024;
pub(super) const FRONT_PAGE_BYTES_MAX: usize = 256;
pub(super) const ISSUER_BYTES_MAX: usize = 4 << 10;
const LABEL: &str = "lanternshelf 1 steward list";

/// Every part notes the version that last changed it, so whoever holds a list can tell what is
/// new since any earlier version, with no history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct List {
    pub version: u64,
    /// Seconds since 1970 by the steward's clock.
    pub signed_at: u64,
    /// A server keeps its index, so an update can name it in two bytes.
    pub entries: Vec<Entry>,
    pub notes: Notes,
    pub notes_changed: u64,
}

/// All that a list says besides its servers. It seldom changes, and is then sent whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Notes {
    pub passes: Vec<(PassKey, PassState)>,
    pub front_page: Option<Bytes>,
    pub issuer: Bytes,
    pub vote: Option<Vote>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub member: Member,
    /// An address that the server is moving to or from. With it, a majority back one address or
    /// the other throughout the move, and the server never leaves the ring.
    pub alternate: Option<SocketAddr>,
    /// The version that last changed `member` or `alternate`.
    pub described: u64,
    pub standing: Standing,
    /// The version that last changed anything here.
    pub changed: u64,
}

/// A list with its signature, which is checked when it enters a [`super::Directory`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedList {
    pub(super) steward: u8,
    pub(super) list: Arc<List>,
    pub(super) signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadList {
    #[error("a steward's list is malformed")]
    Malformed,
    #[error("a list was not signed by a steward of this network")]
    Forged,
    #[error("an update builds on a version of the list that we do not have")]
    Gap,
}

impl Entry {
    pub fn new(member: Member, version: u64) -> Self {
        let standing = Standing::Present;
        Self { member, alternate: None, described: version, standing, changed: version }
    }

    pub fn is_revoked(&self) -> bool {
        self.standing == Standing::Stranger
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + Clone {
        [self.member.contact.address].into_iter().chain(self.alternate)
    }
}

impl List {
    /// The entries that are not revoked.
    pub fn admitted(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| !entry.is_revoked())
    }

    pub fn sign(&self, network: &Network, identity: &Identity) -> Signature {
        identity.sign(LABEL, &legacy::message(&network.id, self))
    }

    pub fn is_sound(&self) -> bool {
        let mut ids: Vec<_> = self.entries.iter().map(|entry| entry.member.id()).collect();
        ids.sort_unstable();
        let Notes { passes, front_page, issuer, vote } = &self.notes;
        let keys: BTreeSet<_> = passes.iter().map(|(key, _)| key).collect();
        let entry_is_sound = |entry: &Entry| {
            (1..=entry.changed).contains(&entry.described)
                && entry.changed <= self.version
                && (1..=POINTS_MAX).contains(&entry.member.points)
                && (1..=BANDWIDTH_MAX).contains(&entry.member.bandwidth)
        };
        // A repeated server or pass would give one steward two votes.
        ids.len() <= SERVERS_MAX
            && ids.is_sorted_by(|a, b| a < b)
            && keys.len() == passes.len()
            && passes.len() <= PASSES_MAX
            && front_page.as_ref().is_none_or(|address| address.len() <= FRONT_PAGE_BYTES_MAX)
            && issuer.len() <= ISSUER_BYTES_MAX
            && vote.as_ref().is_none_or(|vote| vote.stewards.len() <= STEWARDS_MAX)
            && self.notes_changed <= self.version
            && self.entries.iter().all(entry_is_sound)
    }
}

impl SignedList {
    /// The signer's slot, for [`Network::steward_in`].
    pub fn steward(&self) -> usize {
        self.steward.into()
    }

    pub fn version(&self) -> u64 {
        self.list.version
    }

    /// Time since 1970 by the steward's clock.
    pub fn signed_at(&self) -> Duration {
        Duration::from_secs(self.list.signed_at)
    }

    /// The servers that this steward admits.
    pub fn members(&self) -> impl Iterator<Item = (&Member, Standing)> {
        self.list.admitted().map(|entry| (&entry.member, entry.standing))
    }

    /// The servers for which this steward backs a second address, with that address.
    pub fn alternates(&self) -> impl Iterator<Item = (ServerId, SocketAddr)> {
        self.list.admitted().filter_map(|entry| Some((entry.member.id(), entry.alternate?)))
    }

    /// The servers that this steward has revoked or proposes to, as far as its list still has them.
    pub fn revoked(&self) -> impl Iterator<Item = ServerId> {
        self.list.wishes().filter(Entry::is_revoked).map(|entry| entry.member.id())
    }

    /// The servers that this steward marked silent before `version`.
    pub fn silent_before(&self, version: u64) -> impl Iterator<Item = ServerId> {
        let silent = self.list.entries.iter().filter(|entry| entry.standing == Standing::Silent);
        silent.filter(move |entry| entry.changed < version).map(|entry| entry.member.id())
    }

    /// The servers that have been silent ever since this steward admitted them, or last changed them.
    /// Its first entries are left out, since it may have copied those from earlier stewards.
    pub fn never_heard(&self) -> impl Iterator<Item = ServerId> {
        let first = self.list.entries.iter().map(|entry| entry.described).min();
        let silent = self.list.entries.iter().filter(|entry| entry.standing == Standing::Silent);
        silent
            .filter(move |entry| entry.changed == entry.described && Some(entry.described) > first)
            .map(|entry| entry.member.id())
    }

    pub fn member(&self, id: &ServerId) -> Option<&Member> {
        self.members().map(|(member, _)| member).find(|member| member.id() == *id)
    }

    pub fn passes(&self) -> &[(PassKey, PassState)] {
        self.list.notes.real_passes()
    }

    /// The address of the feed that this steward wants as the front page.
    pub fn front_page(&self) -> Option<&[u8]> {
        self.list.notes.front_page.as_deref()
    }

    /// The keys with which this steward signs tokens; empty if it has none.
    pub fn issuer(&self) -> &Bytes {
        &self.list.notes.issuer
    }

    pub fn check(&self, network: &Network) -> Result<(), BadList> {
        let steward = network.steward_in(self.steward()).ok_or(BadList::Forged)?;
        if !steward.id.signed(LABEL, &legacy::message(&network.id, &self.list), &self.signature) {
            return Err(BadList::Forged);
        }
        self.list.is_sound().then_some(()).ok_or(BadList::Malformed)
    }
}
