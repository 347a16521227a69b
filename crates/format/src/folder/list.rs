//! Reading a tree's list. Its leaves are pieces, and the layout's own nodes lead to them.
//!
//! Every step down checks what the step above has promised, so a reader never meets entries out of
//! order, or more of them than the head has counted.

// A stranger chooses the values here, and a panic would end the client.
#![cfg_attr(not(test), warn(clippy::indexing_slicing, clippy::string_slice))]
#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects, clippy::unwrap_used))]

use std::ops::{AddAssign, Range};

use serde::{Deserialize, Serialize};

use super::{
    ENTRIES_MAX, FolderError, Item, KEY_BYTES_MAX, LIST_BYTES_MAX, Listed, PATH_BYTES_MAX, Totals,
    check_name, join,
};
use crate::layout::{Head, Node, PIECE_BYTES, Part, Piece};

/// What a node says of the stretch of the list that one of its pieces holds or leads to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub totals: Totals,
    /// No greater than the key of its first entry, and greater than that of any before.
    pub key: Vec<u8>,
}

/// A leaf is a series of these, of which the first is [`Record::In`].
#[derive(Serialize, Deserialize)]
pub(super) enum Record<'a> {
    /// The path of the folder that holds the entries which follow.
    In(&'a [u8]),
    File(&'a [u8], u64),
    Folder(&'a [u8], Totals),
}

/// A piece of the list, and its place in the whole.
#[derive(Clone)]
pub struct Branch {
    pub piece: Piece,
    label: Label,
    /// The key that the next branch starts at.
    limit: Option<Vec<u8>>,
    /// Of all entries before it.
    before: Totals,
}

/// What the list is sorted by, in byte order. An empty `name` comes before all in its folder.
pub fn key_of(parent: &[u8], name: &[u8]) -> Vec<u8> {
    let mut key = Vec::from_iter(parent.split(|&byte| byte == b'/')).join(&[0, 1][..]);
    key.extend([0, 0]);
    key.extend(name);
    key
}

impl Branch {
    /// The branches that a tree's head lists, and their totals.
    pub fn all_in(head: &Head) -> Result<(Vec<Self>, Totals), FolderError> {
        let (files, list) =
            head.part(Part::Files).zip(head.part(Part::List)).ok_or(FolderError::Malformed)?;
        let (branches, totals) = Self::row(head.top().pieces(&list), Totals::default(), None)?;
        if totals.entries > ENTRIES_MAX as u64
            || list.end.saturating_sub(list.start) > LIST_BYTES_MAX
        {
            return Err(FolderError::TooLarge);
        }
        if totals.bytes == files.end {
            Ok((branches, totals))
        } else {
            Err(FolderError::FalseCount)
        }
    }

    /// The branches that its `node` lists.
    pub fn below(&self, node: &Node) -> Result<Vec<Self>, FolderError> {
        let pieces = node.pieces(&self.piece.content);
        let (branches, totals) = Self::row(pieces, self.before, self.limit.clone())?;
        if !branches.iter().all(|it| self.may_hold(&it.label.key)) {
            return Err(FolderError::Collision);
        }
        if totals == self.label.totals { Ok(branches) } else { Err(FolderError::FalseCount) }
    }

    fn row(
        pieces: Vec<Piece>,
        mut before: Totals,
        limit: Option<Vec<u8>>,
    ) -> Result<(Vec<Self>, Totals), FolderError> {
        let (mut row, mut totals) = (Vec::<Self>::new(), Totals::default());
        for mut piece in pieces {
            let label = *piece.label.take().ok_or(FolderError::Malformed)?;
            let own = label.totals;
            if own.entries < own.files.max(own.children).max(1) {
                return Err(FolderError::FalseCount);
            }
            if label.key.len() > KEY_BYTES_MAX {
                return Err(FolderError::PathTooLong);
            }
            if let Some(last) = row.last_mut() {
                if last.label.key >= label.key {
                    return Err(FolderError::Collision);
                }
                last.limit = Some(label.key.clone());
            }
            row.push(Self { piece, label, limit: None, before });
            before.add_assign(own);
            totals.add_assign(own);
        }
        if let Some(last) = row.last_mut() {
            last.limit = limit;
        }
        Ok((row, totals))
    }

    /// The numbers of its entries.
    pub fn numbers(&self) -> Range<u64> {
        self.before.entries..self.before.entries.saturating_add(self.label.totals.entries)
    }

    /// The least key that it could hold.
    pub fn key(&self) -> &[u8] {
        &self.label.key
    }

    pub fn may_hold(&self, key: &[u8]) -> bool {
        self.key() <= key && self.limit.as_ref().is_none_or(|limit| key < &limit[..])
    }

    /// The entries of a leaf, from its content.
    pub fn entries(&self, mut leaf: &[u8]) -> Result<Vec<Listed>, FolderError> {
        if leaf.len() > PIECE_BYTES {
            return Err(FolderError::Malformed);
        }
        let (mut entries, mut totals) = (Vec::new(), Totals::default());
        let (mut parent, mut last_key) = (None, Vec::new());
        while !leaf.is_empty() {
            let record;
            (record, leaf) = postcard::take_from_bytes(leaf).map_err(|_| FolderError::Malformed)?;
            let start = self.before.bytes.saturating_add(totals.bytes);
            let (name, item) = match record {
                Record::In(path) => {
                    if !path.is_empty() {
                        path.split(|&byte| byte == b'/').try_for_each(check_name)?;
                    }
                    parent = Some((path, key_of(path, b"")));
                    continue;
                }
                Record::File(_, size)
                    if size > self.label.totals.bytes.saturating_sub(totals.bytes) =>
                {
                    return Err(FolderError::FalseCount);
                }
                Record::File(name, size) => (name, Item::File(start..start.saturating_add(size))),
                Record::Folder(_, held)
                    if held.entries > ENTRIES_MAX as u64 || held.children > held.entries =>
                {
                    return Err(FolderError::FalseCount);
                }
                Record::Folder(name, held) => (name, Item::Folder(held)),
            };
            check_name(name)?;
            let (parent, prefix) = parent.as_ref().ok_or(FolderError::Malformed)?;
            let number = self.before.entries.saturating_add(totals.entries);
            let (entry, key) =
                (Listed { number, path: join(parent, name), item }, [prefix, name].concat());
            if entry.path.len() > PATH_BYTES_MAX {
                return Err(FolderError::PathTooLong);
            }
            if key <= last_key || !self.may_hold(&key) {
                return Err(FolderError::Collision);
            }
            last_key = key;
            totals.add_assign(Totals::of_entry(entry.size(), parent.is_empty()));
            entries.push(entry);
        }
        if totals == self.label.totals { Ok(entries) } else { Err(FolderError::FalseCount) }
    }
}
