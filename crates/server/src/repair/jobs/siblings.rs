//! Finds blocks that have lost every copy, and asks each one's next holder to decode it.
//!
//! All who find one ask the same server, which queues it once (R13). Nobody takes a lock on the
//! block, so nobody can keep others from rescuing it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use shelf_format::{BlockAddress, COLUMNS, DATA_COLUMNS};
use shelf_net::{identity::ServerId, rpc::CallError};

use crate::{
    holder::calls::Get,
    known::columns,
    repair::{
        CALL_TIMEOUT, Repair,
        calls::{LIST_MAX, Rebuild},
        each,
        machine::{Event, REPAIR_DEADLINE, SearchStep},
        plan::Group,
    },
};

/// Stripes whose columns are all looked up at once.
const STRIPES_AT_ONCE: usize = 256;
/// A holder that is too busy to show the last copy is believed for this long, as a decode would
/// add 16 reads to the load. A liar can say it for ever, so there must be time left to decode.
const BUSY_BELIEVED_FOR: Duration = Duration::from_secs(REPAIR_DEADLINE.as_secs() / 2);
/// A retiring server gets this long to send the last copy, since a decode takes 16 blocks of a cap.
const RETIRING_AWAITED_FOR: Duration = Duration::from_secs(REPAIR_DEADLINE.as_secs() / 4);

impl Repair {
    pub(super) fn search(&self, step: SearchStep) -> Event {
        let (own, next_slot) =
            self.store.search_next_columns(step.from_slot, |it| step.ranges.contains(&it));
        let saved = own.into_iter().filter(|address| self.has_saved(address.position()));
        Event::Searched {
            next_columns: saved.map(BlockAddress::next_column).collect(),
            step,
            next_slot,
        }
    }

    pub(super) async fn rescue(self: &Arc<Self>, suspects: Vec<(BlockAddress, Duration)>) -> Event {
        let grace = self.node.directory.network().grace.max(Duration::from_secs(1));
        let waits = BTreeMap::from_iter(suspects);
        // For one grace period, what others say is believed. After that, each one tries another taker.
        let graces = |address: &BlockAddress| {
            waits.get(address).map_or(0, |it| it.div_duration_f64(grace) as usize)
        };
        let is_lost = |address: &_, group: &Group| {
            group.holders(0).is_empty()
                && !group.is_unknown()
                && (graces(address) > 0 || !group.is_expected(0))
        };

        let (mut settled, mut lost, mut unproven) = (Vec::new(), BTreeSet::new(), Vec::new());
        let mut listed = BTreeMap::new();
        for (address, group) in self.look_up(waits.keys().copied().collect()).await {
            match group.holders(0).len() {
                0 => lost.extend(is_lost(&address, &group).then_some(address)),
                1 if graces(&address) == 0 => {}
                1 => unproven.push((address, group.candidates[group.holders(0)[0]].id)),
                _ => {
                    let holders = group.holders(0).into_iter().map(|it| group.candidates[it].id);
                    listed.insert(address, holders.collect());
                }
            }
        }
        // A copy that stays alone for so long may be a lie, so it has to be shown.
        let find = |(address, holder)| async move {
            self.metrics.calls.inc();
            let block = self.call_within(holder, &Get { address }, CALL_TIMEOUT).await;
            (
                address,
                block.map(|it| it.is_some_and(|it| it.address == address && it.check().is_ok())),
            )
        };
        let mut busy = BTreeSet::new();
        for (address, is_found) in each(unproven, find).await {
            match is_found {
                Ok(true) => settled.push(address),
                Err(CallError::Busy) => {
                    busy.insert(address);
                    lost.extend((waits[&address] >= BUSY_BELIEVED_FOR).then_some(address));
                }
                _ => _ = lost.insert(address),
            }
        }

        let mut stripes: Vec<_> = lost.iter().map(|address| address.stripe).collect();
        stripes.dedup();
        let mut takers = BTreeMap::new();
        for stripes in stripes.chunks(STRIPES_AT_ONCE) {
            let groups = self
                .look_up_with_retiring(stripes.iter().copied().flat_map(columns).collect())
                .await;
            let is_gone = |(it, group): &(&BlockAddress, &Group)| {
                is_lost(it, group)
                    || lost.contains(it) && graces(it) > 0 && group.holders(0).len() == 1
            };
            let gone = BTreeMap::from_iter(groups.iter().filter(is_gone).map(|it| (*it.0, it.1)));
            let shown = self.shown_elsewhere(Vec::from_iter(gone.clone())).await;
            settled.extend(&shown);
            for stripe in stripes.iter().copied() {
                let gone = Vec::from_iter(
                    columns(stripe).filter(|it| gone.contains_key(it) && !shown.contains(it)),
                );
                if gone.iter().filter(|it| !busy.contains(it)).count() > COLUMNS - DATA_COLUMNS {
                    // What is left of it stays (R6), since the missing servers may come back.
                    self.metrics.beyond_repair.inc();
                    settled.extend(gone);
                    continue;
                }
                for address in gone {
                    let (group, wait) = (&groups[&address], waits.get(&address));
                    // It stays a suspect, so a retiring server that is slow or lies only costs time.
                    let is_awaited = group.is_retiring(0) && wait < Some(&RETIRING_AWAITED_FOR);
                    let mut order = if is_awaited { Vec::new() } else { group.takers(0) };
                    let passed_over = graces(&address).saturating_sub(1) % order.len().max(1);
                    order.rotate_left(passed_over);
                    takers.insert(address, order);
                }
            }
        }
        let lost = takers.keys().filter(|it| !waits.contains_key(it)).copied().collect();
        self.request_rebuilds(takers).await;
        // A hidden block stays a suspect until a check finds it.
        let hidden = self.restore_hidden(&listed).await;
        settled.extend(listed.into_keys().filter(|it| !hidden.contains(it)));
        Event::Rescued { settled, lost }
    }

    /// Asks each block's takers in turn, until one accepts.
    pub(super) async fn request_rebuilds(&self, mut takers: BTreeMap<BlockAddress, Vec<ServerId>>) {
        for turn in 0.. {
            takers.retain(|_, order| turn < order.len());
            let mut requests = BTreeMap::<_, Vec<_>>::new();
            for (address, order) in &takers {
                requests.entry(order[turn]).or_default().push(*address);
            }
            if requests.is_empty() {
                return;
            }
            let request = |(taker, mut addresses): (_, Vec<_>)| async move {
                addresses.truncate(LIST_MAX);
                let call = Rebuild(addresses);
                let accepted = self.call(taker, &call).await.unwrap_or_default();
                call.0.into_iter().zip(accepted).filter(|(_, is_accepted)| *is_accepted)
            };
            for (address, _) in each(requests, request).await.into_iter().flatten() {
                takers.remove(&address);
            }
        }
    }
}
