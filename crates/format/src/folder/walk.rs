//! Checks that a stretch of the list is one whole folder: every entry lies in a folder that was
//! listed before it, and every folder holds what it claims.

// A stranger chooses the values here, and a panic would end the client.
#![cfg_attr(not(test), warn(clippy::indexing_slicing, clippy::string_slice))]
#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects, clippy::unwrap_used))]

use std::ops::AddAssign;

use super::{FolderError, Item, Listed, Totals, join, split};

/// Takes the entries below one folder, in the list's order.
pub struct Walk {
    /// The folder whose entries are coming, and its path.
    open: Claim,
    path: Vec<u8>,
    found: Totals,
    /// Folders whose entries are still to come. From `siblings` on they are in the open one, in
    /// order. Before that, the next is last.
    later: Vec<Claim>,
    siblings: usize,
    count: usize,
}

struct Claim {
    /// Among the entries that were taken.
    index: Option<usize>,
    name: Box<[u8]>,
    /// The length of its parent's path.
    parent_bytes: usize,
    totals: Totals,
}

impl Walk {
    /// For the folder at `path`, which is said to hold `totals`.
    pub fn below(path: &[u8], totals: Totals) -> Self {
        let open = Claim { index: None, name: Box::default(), parent_bytes: 0, totals };
        let (found, later) = Default::default();
        Self { open, path: path.into(), found, later, siblings: 0, count: 0 }
    }

    /// Returns which of the earlier entries holds this one, if any does.
    pub fn take(&mut self, entry: &Listed) -> Result<Option<usize>, FolderError> {
        if self.found.children == self.open.totals.children {
            self.ensure_whole()?;
            self.later.get_mut(self.siblings..).ok_or(FolderError::FalseCount)?.reverse();
            self.open = self.later.pop().ok_or(FolderError::FalseCount)?;
            let parent = self.path.get(..self.open.parent_bytes).ok_or(FolderError::FalseCount)?;
            self.path = join(parent, &self.open.name);
            (self.found, self.siblings) = (Totals::default(), self.later.len());
        }
        let (parent, name) = split(&entry.path);
        if parent != self.path {
            return Err(FolderError::FalseCount);
        }
        self.found.add_assign(Totals::of_entry(entry.size(), true));
        if let Item::Folder(totals) = entry.item
            && totals != Totals::default()
        {
            self.found.add_assign(totals.seen_from_above());
            let (index, name) = (Some(self.count), name.into());
            self.later.push(Claim { index, name, parent_bytes: parent.len(), totals });
        }
        self.count = self.count.saturating_add(1);
        Ok(self.open.index)
    }

    /// Call it after the last entry.
    pub fn finish(&self) -> Result<(), FolderError> {
        if self.later.is_empty() { self.ensure_whole() } else { Err(FolderError::FalseCount) }
    }

    fn ensure_whole(&self) -> Result<(), FolderError> {
        if self.found == self.open.totals { Ok(()) } else { Err(FolderError::FalseCount) }
    }
}
