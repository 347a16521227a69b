//! The difference between two versions of a steward's list.
//!
//! The steward signs only whole lists. The receiver rebuilds the whole and checks that, so anyone
//! can make an update and nobody can alter one.

use std::{net::SocketAddr, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;

use super::{
    Amendment, BadList, Member, Network, SERVERS_MAX, SignedList, Standing,
    list::{Entry, List, Notes},
};
use crate::wire;

/// No encoded [`Update`] is longer, even one that holds a whole list of the largest size.
pub const UPDATE_BYTES_MAX: usize = 1 << 20;

/// A piece of news for a [`super::Directory`]. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update(pub(super) News);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum News {
    List(Delta),
    /// The encoded amendments that follow the first `after`.
    Chain {
        after: usize,
        amendments: Bytes,
    },
}

/// Brings one steward's list up to date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Delta {
    pub(super) steward: u8,
    /// The oldest version that it applies to; 0 when it holds the whole list.
    pub(super) base: u64,
    pub(super) version: u64,
    body: Bytes,
}

/// Versions inside are given as ages, counted back from the update's, which keeps them short.
#[derive(Serialize, Deserialize)]
struct Body {
    signed_at: u64,
    changes: Vec<Change>,
    notes: Option<(u64, Notes)>,
    signature: Signature,
}

#[derive(Serialize, Deserialize)]
struct Change {
    /// Entries passed over since the last change.
    skipped: u16,
    age: u64,
    standing: Standing,
    /// Boxed so that a hostile run of tiny changes decodes into little memory.
    member: Option<Box<(u64, Member, Option<SocketAddr>)>>,
}

impl Update {
    /// About how many bytes it takes to send.
    pub fn size(&self) -> usize {
        match &self.0 {
            News::List(delta) => delta.body.len(),
            News::Chain { amendments, .. } => amendments.len(),
        }
    }

    /// The slot and version of an encoded update to a list, from its first bytes.
    pub(super) fn peek(start: &[u8]) -> Option<(usize, u64)> {
        match postcard::take_from_bytes::<(u32, u8, u64, u64)>(start).ok()?.0 {
            (0, slot, _base, version) => Some((slot.into(), version)),
            _ => None,
        }
    }

    pub(super) fn chain_since(network: &Network, after: usize) -> Option<Self> {
        let lacking = network.chain.amendments.get(after..).filter(|it| !it.is_empty())?;
        Some(Self::chain(after, lacking))
    }

    pub(super) fn chain(after: usize, amendments: &[Amendment]) -> Self {
        Self(News::Chain { after, amendments: wire::encode(amendments).into() })
    }
}

impl Delta {
    pub(super) fn between(base: u64, signed: &SignedList) -> Self {
        let list = &signed.list;
        let age = |version| list.version - version;
        let mut next = 0;
        let changed = list.entries.iter().enumerate().filter(|(_, entry)| entry.changed > base);
        let changes = changed.map(|(index, entry)| Change {
            skipped: (index - std::mem::replace(&mut next, index + 1)) as u16,
            age: age(entry.changed),
            standing: entry.standing,
            member: (entry.described > base)
                .then(|| Box::new((age(entry.described), entry.member, entry.alternate))),
        });
        let body = Body {
            signed_at: list.signed_at,
            changes: changes.collect(),
            notes: (base == 0 || list.notes_changed > base)
                .then(|| (age(list.notes_changed), list.notes.clone())),
            signature: signed.signature,
        };
        let body = wire::encode(&body).into();
        Self { steward: signed.steward, base, version: list.version, body }
    }

    /// The list that results. Its signature is not yet checked.
    pub(super) fn applied_to(&self, old: Option<&SignedList>) -> Result<SignedList, BadList> {
        let mut list = match old {
            _ if self.base == 0 => List::default(),
            Some(old) if old.version() >= self.base => List::clone(&old.list),
            _ => return Err(BadList::Gap),
        };
        if self.body.len() > UPDATE_BYTES_MAX {
            return Err(BadList::Malformed);
        }
        let body: Body = wire::decode(&self.body).map_err(|_| BadList::Malformed)?;
        let version_at = |age| self.version.checked_sub(age).ok_or(BadList::Malformed);
        let mut index = 0;
        for change in body.changes {
            index += usize::from(change.skipped);
            let (described, member, alternate) = match (change.member, list.entries.get(index)) {
                (Some(new), _) => (version_at(new.0)?, new.1, new.2),
                (None, Some(old)) => (old.described, old.member, old.alternate),
                (None, None) => return Err(BadList::Malformed),
            };
            let changed = version_at(change.age)?;
            let entry = Entry { member, alternate, described, standing: change.standing, changed };
            match list.entries.len() {
                len if index < len => list.entries[index] = entry,
                len if index == len && len < SERVERS_MAX => list.entries.push(entry),
                _ => return Err(BadList::Malformed),
            }
            index += 1;
        }
        if let Some((age, notes)) = body.notes {
            (list.notes_changed, list.notes) = (version_at(age)?, notes);
        }
        (list.version, list.signed_at) = (self.version, body.signed_at);
        list.entries.shrink_to_fit();
        Ok(SignedList { steward: self.steward, list: Arc::new(list), signature: body.signature })
    }
}
