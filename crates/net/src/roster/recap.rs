//! Brings a client's lists up to date without being told how old they are, which would say when it
//! was last online. Every client is sent the same updates, which reach ever further back.

use std::{cmp::Reverse, sync::Arc};

use bytes::Bytes;

use super::{
    Directory, SignedList, Update, Versions,
    update::{Delta, News},
};
use crate::wire;

/// About what a change of standing takes in an update, and what a server's description adds.
const STANDING_BYTES: usize = 6;
const MEMBER_BYTES: usize = 60;
/// What the first step has room for. Each further one has this many times as much.
const FIRST_STEP_BYTES: usize = 128;
const GROWTH: usize = 3;

/// How far one client has been taken through the updates.
#[derive(Default)]
pub struct Recap {
    has_chain: bool,
    /// By slot: the oldest version that an update has applied to.
    reached: Vec<u64>,
}

/// One encoded update. All links share its bytes.
#[derive(Clone)]
pub(super) struct Step {
    base: u64,
    bytes: Bytes,
}

impl Recap {
    /// The next encoded [`Update`]: the chain, then the smallest step of any list, until each has
    /// gone whole. So one steward's bloated list holds up no other.
    pub fn next(&mut self, directory: &Directory) -> Option<Bytes> {
        if !std::mem::replace(&mut self.has_chain, true)
            && let Some(chain) = directory.chain_since(&Versions::default())
        {
            return Some(wire::encode(&chain).into());
        }
        self.reached.resize(directory.network().slots(), u64::MAX);
        let steps = self.reached.iter_mut().enumerate().filter_map(|(slot, reached)| {
            let step = directory.steps(slot)?.iter().find(|it| it.base < *reached)?.clone();
            Some((reached, step))
        });
        let (reached, step) = steps.min_by_key(|(_, step)| step.bytes.len())?;
        *reached = step.base;
        Some(step.bytes)
    }
}

/// The updates to `signed` from ever older versions. The last holds the whole list.
pub(super) fn steps(signed: &SignedList) -> Arc<[Step]> {
    let list = &signed.list;
    let entries = list.entries.iter();
    let mut changes: Vec<_> = entries
        .flat_map(|it| [(it.changed, STANDING_BYTES), (it.described, MEMBER_BYTES)])
        .chain([(list.notes_changed, wire::encode(&list.notes).len())])
        .collect();
    changes.sort_unstable_by_key(|(version, _)| Reverse(*version));
    let (mut bases, mut bytes, mut room) = (Vec::new(), 0, FIRST_STEP_BYTES);
    for (version, size) in changes {
        bytes += size;
        while bytes > room {
            // An update from this version leaves this change out.
            bases.push(version);
            room *= GROWTH;
        }
    }
    bases.push(0);
    bases.dedup();
    let encode = |base| wire::encode(&Update(News::List(Delta::between(base, signed)))).into();
    bases.into_iter().map(|base| Step { base, bytes: encode(base) }).collect()
}
