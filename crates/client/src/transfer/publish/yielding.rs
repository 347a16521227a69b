//! The first uploads of a publish, kept so that it can give their room to those ahead of it in line.
//!
//! Otherwise those who wait for the last room would keep its winners from finishing, and all would
//! have given up before it shows what the winners leave.

use std::{collections::BTreeMap, mem::take};

use shelf_format::StripeName;

use super::receipts::Upload;

/// 2 MiB. Where the last room is at stake, a publish learns of its place before it has sent more.
const KEPT_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Yielding {
    /// With their holders.
    stored: BTreeMap<StripeName, Upload>,
    /// Abandoned. They must be uploaded again before the seal.
    yielded: Vec<Upload>,
}

impl Yielding {
    pub(super) fn keep(&mut self, upload: &Upload) {
        if self.stored.len() + self.yielded.len() < KEPT_MAX {
            self.stored.insert(upload.name, upload.clone());
        }
    }

    /// The stripes to abandon now.
    pub(super) fn give_way(&mut self) -> Vec<StripeName> {
        let names = Vec::from_iter(self.stored.keys().copied());
        self.yielded.extend(take(&mut self.stored).into_values());
        names
    }

    pub(super) fn take_yielded(&mut self) -> Vec<Upload> {
        take(&mut self.yielded)
    }
}
