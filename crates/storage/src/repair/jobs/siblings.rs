//! Finds blocks that have lost every copy, and asks each one's next holder to decode it.
//!
//! All who find one ask the same server, which queues it once (R13). Nobody takes a lock on the
//! block, so nobody can keep others from rebuilding it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use shelf_format::{BlockAddress, PARITY_COLUMNS, StripeName};
use shelf_net::{
    identity::ServerId,
    placement::COPIES,
    rpc::{Busy, CallError},
};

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
    spares,
};

/// Stripes whose columns are all looked up at once.
const STRIPES_AT_ONCE: usize = 256;
/// In one round, the blocks that must be shown because fallbacks are among the two that list them.
/// Those that no rightful holder lists go first. In an overfull fleet a search meets millions.
const DOUBTED_MAX: usize = 64;
/// A holder that is too busy to show the last copy is believed for this long, as a decode would
/// add 16 reads to the load. A liar can say it for ever, so there must be time left to decode.
const BUSY_BELIEVED_FOR: Duration = Duration::from_secs(REPAIR_DEADLINE.as_secs() / 2);
/// A retiring server gets this long to send the last copy, since a decode takes 16 blocks of a cap.
const RETIRING_AWAITED_FOR: Duration = Duration::from_secs(REPAIR_DEADLINE.as_secs() / 4);

/// The suspects of one round, each with the time since its first check.
struct Suspects {
    waits: BTreeMap<BlockAddress, Duration>,
    grace: Duration,
}

/// What asking about each suspect has shown.
#[derive(Default)]
struct Findings {
    /// A server has sent it.
    shown: Vec<BlockAddress>,
    /// Nobody has it, or those who say so have not sent it.
    lost: BTreeSet<BlockAddress>,
    /// Those who say that they have it are too busy to send it.
    busy: BTreeSet<BlockAddress>,
    /// The servers that list it, if there are several.
    listed: BTreeMap<BlockAddress, Vec<ServerId>>,
    /// Two rightful holders list it, or it is past [`DOUBTED_MAX`].
    believed: Vec<BlockAddress>,
    /// A rightful holder lacks it, and would take it.
    left_out: BTreeSet<BlockAddress>,
}

impl Suspects {
    /// For one grace period, what others say is believed. After that, each one tries another taker.
    fn graces(&self, address: &BlockAddress) -> usize {
        self.waits.get(address).map_or(0, |it| it.div_duration_f64(self.grace) as usize)
    }

    fn has_no_copy(&self, address: &BlockAddress, group: &Group) -> bool {
        group.holders(0).is_empty()
            && !group.is_unknown()
            && (self.graces(address) > 0 || !group.is_expected(0))
    }

    /// The servers to ask for a decode of a block that is gone, in turn.
    fn takers(&self, address: &BlockAddress, group: &Group) -> Vec<ServerId> {
        // It stays a suspect, so a retiring server that is slow or lies only costs time.
        if group.is_retiring(0) && self.waits.get(address) < Some(&RETIRING_AWAITED_FOR) {
            return Vec::new();
        }
        let mut order = group.takers(0);
        let passed_over = self.graces(address).saturating_sub(1) % order.len().max(1);
        order.rotate_left(passed_over);
        order
    }
}

impl Repair {
    pub(super) fn search(&self, step: SearchStep) -> Event {
        let (own, next_slot) =
            self.store.search_next_columns(step.from_slot, |it| step.danger.contains(it));
        let saved = own.into_iter().filter(|address| self.has_saved(address.position()));
        Event::Searched {
            next_columns: saved.map(BlockAddress::next_column).collect(),
            step,
            next_slot,
        }
    }

    pub(super) async fn rebuild_lost(
        self: &Arc<Self>,
        waits: Vec<(BlockAddress, Duration)>,
    ) -> Event {
        let grace = self.node.directory.network().grace.max(Duration::from_secs(1));
        let mut suspects = Suspects { waits: BTreeMap::from_iter(waits), grace };
        let unmoved = self.kept_by_former_holders(suspects.waits.keys().copied().collect()).await;
        suspects.waits.retain(|it, _| !unmoved.contains(it));
        let Findings { mut shown, lost, busy, listed, believed, left_out } =
            self.check_suspects(&suspects).await;

        let mut stripes: Vec<_> = lost.iter().map(|address| address.stripe).collect();
        stripes.dedup();
        let mut takers = BTreeMap::new();
        let mut given_up = Vec::new();
        for stripes in stripes.chunks(STRIPES_AT_ONCE) {
            let groups = self
                .look_up_with_retiring(stripes.iter().copied().flat_map(columns).collect())
                .await;
            let is_gone = |(it, group): &(&BlockAddress, &Group)| {
                // Two that list it only now may have got it since.
                let is_withheld =
                    lost.contains(it) && (group.holders(0).len() == 1 || listed.contains_key(it));
                suspects.has_no_copy(it, group) || is_withheld && suspects.graces(it) > 0
            };
            let gone = BTreeMap::from_iter(groups.iter().filter(is_gone).map(|it| (*it.0, it.1)));
            let elsewhere = self.shown_elsewhere(Vec::from_iter(gone.clone())).await;
            shown.extend(&elsewhere);
            for stripe in stripes.iter().copied() {
                let gone = Vec::from_iter(
                    columns(stripe).filter(|it| gone.contains_key(it) && !elsewhere.contains(it)),
                );
                if gone.iter().filter(|it| !busy.contains(it)).count() <= PARITY_COLUMNS {
                    takers.extend(gone.iter().map(|it| (*it, suspects.takers(it, &groups[it]))));
                } else if spares::may_exist(&self.holder) {
                    // Its suspects stay, so that the keepers are asked again if this fails.
                    let waited = gone.iter().map(|it| suspects.graces(it)).max().unwrap_or(0);
                    if waited >= self.graces_before_keepers(stripe, &groups) {
                        self.metrics.beyond_repair.inc();
                        self.ask_keepers(gone);
                    }
                } else {
                    // What is left of it stays (R6), since the missing servers may come back.
                    self.metrics.beyond_repair.inc();
                    given_up.extend(gone);
                }
            }
        }
        let lost = takers.keys().filter(|it| !suspects.waits.contains_key(it)).copied().collect();
        self.request_rebuilds(takers).await;

        // A hidden block stays a suspect until a check finds it.
        let hidden = self.restore_hidden(&listed).await;
        let mut settled = [shown, believed].concat();
        settled.retain(|it| !hidden.contains(it));
        // So does one that a rightful holder lacks. Honest moves get as long as a repair to bring it.
        let parked = settled.extract_if(.., |it| left_out.contains(it));
        let overdue = parked.filter(|it| suspects.waits[it] >= REPAIR_DEADLINE);
        self.unpark(overdue.map(|it| it.stripe).collect()).await;
        settled.extend(given_up.into_iter().chain(unmoved));
        Event::RequestedRebuilds { settled, lost }
    }

    async fn check_suspects(self: &Arc<Self>, suspects: &Suspects) -> Findings {
        let mut findings = Findings::default();
        let mut unproven = Vec::new();
        let mut doubted = Vec::new();
        for (address, group) in self.look_up(suspects.waits.keys().copied().collect()).await {
            let ranks = group.holders(0);
            let holders = Vec::from_iter(ranks.iter().map(|rank| group.candidates[*rank].id));
            let rightful = ranks.iter().filter(|rank| **rank < COPIES).count();
            if !self.left_out(&group).is_empty() {
                findings.left_out.insert(address);
            }
            if holders.len() > 1 {
                findings.listed.insert(address, holders.clone());
            }
            match holders.len() {
                0 => {
                    findings.lost.extend(suspects.has_no_copy(&address, &group).then_some(address))
                }
                // A copy that stays alone for longer may be a lie.
                1 if suspects.graces(&address) == 0 => {}
                1 => unproven.push((address, holders)),
                _ if rightful > 1 => findings.believed.push(address),
                _ => doubted.push((rightful, address, holders)),
            }
        }
        doubted.sort_by_key(|(rightful, address, _)| (suspects.graces(address) == 0, *rightful));
        for (index, (_, address, holders)) in doubted.into_iter().enumerate() {
            if index >= DOUBTED_MAX {
                findings.believed.push(address);
            } else if suspects.graces(&address) > 0 {
                unproven.push((address, holders));
            }
        }
        let find =
            |(address, holders)| async move { (address, self.shows(address, holders).await) };
        for (address, is_shown) in each(unproven, find).await {
            match is_shown {
                Ok(true) => findings.shown.push(address),
                Ok(false) => _ = findings.lost.insert(address),
                Err(Busy) => {
                    findings.busy.insert(address);
                    if suspects.waits[&address] >= BUSY_BELIEVED_FOR {
                        findings.lost.insert(address);
                    }
                }
            }
        }
        findings
    }

    /// Whether one of `holders` sends the block.
    async fn shows(&self, address: BlockAddress, holders: Vec<ServerId>) -> Result<bool, Busy> {
        let mut outcome = Ok(false);
        for holder in holders {
            self.metrics.calls.inc();
            match self.call_within(holder, &Get { address }, CALL_TIMEOUT).await {
                Ok(Some(block)) if block.address == address && block.clone().check().is_ok() => {
                    return Ok(true);
                }
                Err(CallError::Busy) => outcome = Err(Busy),
                _ => {}
            }
        }
        outcome
    }

    /// Keepers get a grace period to restore a stripe by themselves. Of the many that find it
    /// lost, one then asks them, and the others only if that has not helped.
    fn graces_before_keepers(
        &self,
        stripe: StripeName,
        groups: &BTreeMap<BlockAddress, Group>,
    ) -> usize {
        let finder = |address: BlockAddress| {
            let group = &groups[&address];
            let is_next_lost = groups[&address.next_column()].holders(0).is_empty();
            let first_holder = group.holders(0).first().map(|it| group.candidates[*it].id);
            first_holder.filter(|_| is_next_lost)
        };
        if columns(stripe).find_map(finder) == Some(self.node.id) { 1 } else { 3 }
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
