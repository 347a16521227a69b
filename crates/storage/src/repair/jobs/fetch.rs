//! Pulls or decodes the blocks that this server has agreed to take, and stores them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use shelf_format::{BlockAddress, COLUMNS, CheckedBlock, DATA_COLUMNS};
use shelf_net::{errand::Refusal, placement::COPIES};
use tokio::time::Instant;

use crate::{
    holder::{
        Space,
        calls::{Get, Held},
    },
    known::Inquiry,
    repair::{
        Repair,
        calls::{Need, Pull},
        machine::{Delivery, Event, Fetch},
    },
};

/// The time that a pull gets on top of its wait for a turn.
const TRANSFER_TIME: Duration = Duration::from_secs(8);

impl Repair {
    pub(super) async fn fetch(self: &Arc<Self>, fetch: Fetch) -> Event {
        let (deliveries, received): (Vec<_>, _) = if self.has_saved(fetch.positions[0]) {
            // A write-back was quicker.
            let arrived = fetch.positions.iter().take_while(|it| self.has_saved(**it));
            (arrived.map(|_| Delivery::Kept).collect(), 0)
        } else if !self.may_decode(&fetch).await {
            (vec![Delivery::Rejected], 0)
        } else {
            let fetched = match fetch.address {
                Some(address) => match self.copy_from_a_holder(address).await {
                    Some(block) => Some((vec![Some(block)], 1)),
                    None => Some(self.decode(address).await),
                },
                None => self.pull(&fetch).await,
            };
            match fetched {
                Some((blocks, received)) => (self.keep(blocks, &fetch).await, received),
                None => (vec![Delivery::Unanswered], 0),
            }
        };
        let kept = fetch.positions.iter().zip(&deliveries).filter(|it| *it.1 == Delivery::Kept);
        let kept = Vec::from_iter(kept.map(|it| *it.0));
        if fetch.need == Need::Move {
            self.report_moves(kept);
        }
        Event::Fetched { fetch, deliveries, received }
    }

    /// Nobody is charged for a decode, or a rogue could spend the budget of whoever asks for it. A
    /// stripe that needs one operator's columns is decoded once those have their second copies.
    async fn may_decode(&self, fetch: &Fetch) -> bool {
        let Some(address) = fetch.address else { return true };
        Inquiry { node: &self.node, peers: &self.peers, least: Held::Unsaved }
            .is_known(address)
            .await
    }

    /// The first blocks of `fetch`, and how many of them came. One wrong block spoils the reply.
    async fn pull(&self, fetch: &Fetch) -> Option<(Vec<Option<CheckedBlock>>, usize)> {
        let need = if fetch.is_overdue { Need::ThirdCopy } else { fetch.need };
        let patience_ms = fetch.patience.as_millis().try_into().unwrap_or(u32::MAX);
        let call = Pull { positions: fetch.positions.clone(), need, patience_ms };
        let reply =
            self.call_within(fetch.source, &call, fetch.patience + TRANSFER_TIME).await.ok()?;
        let mut blocks = Vec::new();
        for (block, position) in reply.into_iter().zip(&fetch.positions) {
            blocks.push(match block {
                Some(block) => {
                    Some(block.check().ok().filter(|it| it.address.position() == *position)?)
                }
                None => None,
            });
        }
        let received = blocks.iter().flatten().count();
        self.metrics.received.inc_by(received as u64);
        Some((blocks, received))
    }

    /// A block that nobody offers may still be served, which costs a sixteenth of a decode.
    async fn copy_from_a_holder(self: &Arc<Self>, address: BlockAddress) -> Option<CheckedBlock> {
        let group = self.look_up(vec![address]).await.remove(&address)?;
        let holder = group.candidates[*group.holders(0).first()?].id;
        let block = self.call(holder, &Get { address }).await??;
        let block = block.check().ok().filter(|it| it.address == address)?;
        self.metrics.received.inc();
        Some(block)
    }

    /// The block, rebuilt from its siblings, and how many of those came.
    async fn decode(&self, address: BlockAddress) -> (Vec<Option<CheckedBlock>>, usize) {
        match self.gatherer.rebuild(address.stripe, Vec::new()).await {
            Ok(stripe) if usize::from(address.column) < COLUMNS => {
                self.metrics.decoded.inc();
                (vec![Some(stripe.block(address.column))], DATA_COLUMNS)
            }
            Ok(_) => (vec![None], DATA_COLUMNS),
            Err(shortage) => (vec![None], shortage.found.len()),
        }
    }

    async fn keep(
        self: &Arc<Self>,
        blocks: Vec<Option<CheckedBlock>>,
        fetch: &Fetch,
    ) -> Vec<Delivery> {
        let offered = blocks.iter().zip(&fetch.seconders).filter(|_| fetch.address.is_none());
        let offered = offered.filter_map(|(block, other)| Some((block.as_ref()?.address, *other)));
        let bill = self.charge(offered.collect(), fetch.source, fetch.need).await;
        let mut unwanted = bill.refused.clone();
        // The reserve is for missing copies, so the source's word that one is missing is checked.
        // A retiring server's copy counts as missing here.
        let mut short = BTreeSet::new();
        if self.holder.room(Space::Open) < blocks.len() {
            let addresses = blocks.iter().flatten().map(|it| it.address);
            let admitted = addresses.filter(|it| !unwanted.contains(it)).collect();
            let groups = self.look_up(admitted).await.into_iter();
            for (address, group) in groups {
                if group.holders(0).len() < COPIES {
                    short.insert(address);
                } else if fetch.need != Need::Move {
                    unwanted.push(address);
                }
            }
        }
        let space = |block: &CheckedBlock| {
            let is_short = short.contains(&block.address);
            self.space_for(if is_short { fetch.need.min(Need::ThirdCopy) } else { fetch.need })
        };
        let keep = async |block: Option<CheckedBlock>| match block {
            None => Delivery::Absent,
            Some(block) if unwanted.contains(&block.address) => Delivery::Rejected,
            Some(block) => match self.holder.keep_copy(block.clone(), space(&block)).await {
                Ok(()) => {
                    self.returns.lock().note_fetched(block.address.position());
                    if fetch.need != Need::Move {
                        crate::spares::note_missing_block(&self.holder, block.address.position());
                    }
                    Delivery::Kept
                }
                Err(Refusal::Full) => Delivery::NoRoom,
                Err(_) => Delivery::Rejected,
            },
        };
        self.machine.lock().queue.set_writing(Instant::now(), true);
        self.changed.notify_one();
        let deliveries = join_all(blocks.into_iter().map(keep)).await;
        self.machine.lock().queue.set_writing(Instant::now(), false);
        self.settle(bill);
        deliveries
    }
}
