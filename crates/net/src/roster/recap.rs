//! Brings a client up to date without being told how old its roster is, which would say when it
//! was last online. Every client is sent the same updates, which reach ever further back.

use std::{cmp::Reverse, sync::Arc};

use bytes::Bytes;

use super::{Directory, Known, Snapshot, Update, Versions};
use crate::wire;

/// The rows that the first step has room for. Each further one has this many times as many bytes.
const FIRST_STEP_BYTES: usize = 128;
const GROWTH: usize = 3;

/// How far one client has been taken through the updates.
#[derive(Default)]
pub struct Recap {
    steps: Option<Arc<[Bytes]>>,
    sent: usize,
}

impl Recap {
    /// The next encoded [`Update`]. They are all from the moment of the first.
    pub fn next(&mut self, directory: &Directory) -> Option<Bytes> {
        self.sent += 1;
        self.steps.get_or_insert_with(|| directory.recap()).get(self.sent - 1).cloned()
    }
}

/// The chain, and then the smallest first, so that one steward's bloated list holds up nothing.
pub(super) fn steps(known: &Known) -> Arc<[Bytes]> {
    let mut updates = known.lists_since(&Versions::default());
    if let Some(snapshot) = known.snapshot() {
        updates.extend(bases(snapshot).into_iter().map(|base| Update::from(snapshot.since(base))));
    }
    updates.sort_by_cached_key(Update::size);
    known.chain_since(0).iter().chain(&updates).map(|it| wire::encode(it).into()).collect()
}

/// Ever lower heights to start from. The last is 0, for the whole table.
fn bases(snapshot: &Snapshot) -> Vec<u64> {
    let mut rows =
        Vec::from_iter(snapshot.dated_rows().map(|(at, row)| (at, wire::encode(row).len())));
    rows.sort_unstable_by_key(|(at, _)| Reverse(*at));
    let (mut bases, mut bytes, mut room) = (Vec::new(), 0, FIRST_STEP_BYTES);
    for (at, size) in rows {
        bytes += size;
        while bytes > room {
            // An update from this height leaves this row out.
            bases.push(at);
            room *= GROWTH;
        }
    }
    bases.push(0);
    bases.dedup();
    bases
}
