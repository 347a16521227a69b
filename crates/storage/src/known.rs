//! Asks which operators have a block, before a copy that nobody has paid for is stored.
//!
//! One operator's word never shows that the network knows a block, since it may have invented it.
//! The rightful holders are asked first, and settle nearly every block.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{Stream, StreamExt, stream::FuturesUnordered};
use shelf_format::{BlockAddress, COLUMNS, DATA_COLUMNS, StripeName};
use shelf_net::{
    placement,
    receipt::{Nonce, Receipt, Stage},
    roster::{Member, Operator, Roster},
    rpc::Peers,
};
use shelf_node::{Node, displaced};

use crate::holder::calls::{HOLDINGS_MAX, Held, Holdings};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A way to ask who has copies that are held at least as `least`.
pub struct Inquiry<'a> {
    pub node: &'a Arc<Node>,
    pub peers: &'a Peers,
    pub least: Held,
}

/// Whom to ask about a block.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// Its first rightful holder.
    First,
    Rightful,
    /// Its candidates, and the servers that are known to have displaced copies near it.
    Candidates,
    /// The same, after asking all holders where they have displaced copies.
    Displaced,
}

/// The operators that have each block.
type Owners = BTreeMap<BlockAddress, BTreeSet<Operator>>;

impl<'a> Inquiry<'a> {
    /// Those of `blocks` that no other operator than that of `source` says it has.
    pub async fn unseconded(
        &self,
        mut blocks: BTreeSet<BlockAddress>,
        source: &Member,
    ) -> BTreeSet<BlockAddress> {
        let roster = self.node.directory.current();
        // Where the source's copy is displaced, the others are likely to be.
        let is_placed =
            |it: &BlockAddress| placement::allows(roster.ring(), it.position(), &source.id());
        let widest =
            if blocks.iter().all(is_placed) { Reach::Candidates } else { Reach::Displaced };
        for reach in [Reach::Rightful, widest] {
            if blocks.is_empty() {
                break;
            }
            let mut claims = self.claims(blocks.iter().copied().collect(), reach).await;
            while !blocks.is_empty()
                && let Some((operator, held)) = claims.next().await
            {
                blocks.retain(|it| operator == source.operator || !held.contains(it));
            }
        }
        blocks
    }

    /// Those of `blocks` whose stripes the other operators cannot decode without that of `source`.
    /// The rest could be stored by a decode, for which nobody is charged.
    pub async fn undecodable_without(
        &self,
        mut blocks: BTreeSet<BlockAddress>,
        source: &Member,
    ) -> BTreeSet<BlockAddress> {
        let mut found = BTreeSet::new();
        for reach in [Reach::First, Reach::Rightful] {
            let stripes = BTreeSet::from_iter(blocks.iter().map(|it| it.stripe));
            let unfound = stripes.into_iter().flat_map(columns).filter(|it| !found.contains(it));
            let mut claims = self.claims(unfound.collect(), reach).await;
            while !blocks.is_empty()
                && let Some((operator, held)) = claims.next().await
            {
                if operator != source.operator {
                    found.extend(held);
                }
                let count = |stripe| columns(stripe).filter(|it| found.contains(it)).count();
                blocks.retain(|it| count(it.stripe) < DATA_COLUMNS);
            }
        }
        blocks
    }

    /// Whether two operators have the block, or its stripe [is whole](Self::is_whole).
    pub async fn is_known(&self, address: BlockAddress) -> bool {
        let is_shown = |owners: &Owners| {
            owners.get(&address).is_some_and(|it| it.len() > 1) || needs_nobody(owners)
        };
        let [near, far] = rounds(address.stripe);
        self.ask_until([(vec![address], Reach::Rightful), near, far], is_shown).await
    }

    /// Whether the stripe can be decoded without any one operator. Whoever brought such a stripe in
    /// has paid, or has been charged, for 16 of its columns.
    pub async fn is_whole(&self, stripe: StripeName) -> bool {
        self.ask_until(rounds(stripe), needs_nobody).await
    }

    async fn ask_until(
        &self,
        rounds: impl IntoIterator<Item = (Vec<BlockAddress>, Reach)>,
        is_shown: impl Fn(&Owners) -> bool,
    ) -> bool {
        let mut owners = Owners::new();
        for (addresses, reach) in rounds {
            let mut claims = self.claims(addresses, reach).await;
            while let Some((operator, held)) = claims.next().await {
                held.into_iter().for_each(|it| _ = owners.entry(it).or_default().insert(operator));
                if is_shown(&owners) {
                    return true;
                }
            }
        }
        false
    }

    /// Each server's operator, and which of the blocks it has, as the answers come in.
    pub async fn claims(
        &self,
        addresses: Vec<BlockAddress>,
        reach: Reach,
    ) -> impl Stream<Item = (Operator, Vec<BlockAddress>)> + Unpin + use<'a> {
        let &Self { node, peers, least } = self;
        if reach == Reach::Displaced {
            displaced::refresh(node).await;
        }
        let (roster, mut questions) = (node.directory.current(), BTreeMap::new());
        for address in addresses {
            for holder in match reach {
                Reach::First => {
                    let holders = placement::holders(roster.ring(), address.position());
                    holders.into_iter().take(1).collect()
                }
                Reach::Rightful => placement::holders(roster.ring(), address.position()),
                _ => node.displaced.places(&roster, address.position()),
            } {
                questions.entry(holder.id()).or_insert((*holder, Vec::new())).1.push(address);
            }
        }
        questions.retain(|id, _| !peers.is_suspect(id));
        let ask = |(holder, addresses): (Member, Vec<_>)| async move {
            let call = Holdings(addresses);
            let said = peers.call(&holder.contact, &call, CALL_TIMEOUT).await.unwrap_or_default();
            let held = call.0.into_iter().zip(said).filter(|(_, held)| *held >= least);
            (holder.operator, Vec::from_iter(held.map(|it| it.0)))
        };
        FuturesUnordered::from_iter(questions.into_values().map(ask))
    }
}

const _: () = assert!(COLUMNS <= HOLDINGS_MAX);

/// Whether two operators that may hold the block have signed that they do. It is the same word that
/// [`Inquiry::is_known`] asks for, but they cannot take it back.
pub fn is_vouched(
    roster: &Roster,
    address: &BlockAddress,
    nonce: &Nonce,
    receipts: &[Receipt; 2],
) -> bool {
    let operator = |receipt: &Receipt| {
        let is_good = placement::allows_repair(roster.ring(), address.position(), &receipt.server)
            && receipt.holds(address, nonce, Stage::Sealed);
        roster.admitted(&receipt.server).filter(|_| is_good).map(|it| it.operator)
    };
    operator(&receipts[0]).zip(operator(&receipts[1])).is_some_and(|(one, other)| one != other)
}

/// Every block of a stripe.
pub fn columns(stripe: StripeName) -> impl Iterator<Item = BlockAddress> {
    (0..COLUMNS as u8).map(move |column| BlockAddress { stripe, column })
}

/// Whom to ask about a whole stripe, in turn.
fn rounds(stripe: StripeName) -> [(Vec<BlockAddress>, Reach); 2] {
    [Reach::Rightful, Reach::Displaced].map(|reach| (columns(stripe).collect(), reach))
}

/// Whether one stripe's columns are enough to decode it, whichever operator is left out.
fn needs_nobody(owners: &Owners) -> bool {
    let mut sole = BTreeMap::<_, usize>::new();
    owners.values().filter(|it| it.len() == 1).for_each(|it| *sole.entry(it).or_default() += 1);
    owners.len() - sole.into_values().max().unwrap_or(0) >= DATA_COLUMNS
}
