//! Does the network know this stripe?
//!
//! A copy that nobody has paid for is stored only if it does. The word of the copy's source does
//! not count, so no one operator can bring in a stripe. Houses play no part, because a saved stripe
//! may be left in only one. Cheap questions come first, and settle nearly every block.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{
    StreamExt,
    future::join_all,
    stream::{BoxStream, FuturesUnordered},
};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use shelf_format::{BlockAddress, COLUMNS, DATA_COLUMNS, StripeName};
use shelf_net::{
    roster::{House, Member, Operator},
    rpc::{CallError, Peers},
};

use crate::{
    Node,
    holder::calls::{HOLDINGS_MAX, Has, Held, Holdings},
};

/// How many columns of a stripe to ask one other operator about, and how many it takes.
const SAMPLES: [(usize, usize); 2] = [(3, 3), (8, 6)];
/// If the samples fail, the stripe must be decodable, with this many columns at other operators.
const INDEPENDENT_COLUMNS_MIN: usize = 4;

/// A block, and an operator that says it has it.
pub type Claim = (BlockAddress, Operator);

/// A way to ask other servers what they hold.
pub trait LookUp {
    /// The blocks that one of the candidates chosen by `whom` says it has.
    fn held(
        &self,
        addresses: Vec<BlockAddress>,
        whom: Whom,
    ) -> impl Future<Output = BTreeSet<BlockAddress>> + Send;

    /// The claims of every server that may have one of the blocks, as they come in.
    fn claims(&self, addresses: Vec<BlockAddress>) -> BoxStream<'_, Vec<Claim>>;
}

/// The server that a copy comes from.
#[derive(Clone, Copy)]
pub struct Source(pub Member);

/// Which of a block's candidates to ask.
#[derive(Clone, Copy)]
pub enum Whom {
    /// The first that another operator runs.
    FirstBut(Operator),
    /// The first that is not in this house.
    FirstOutside(House),
    All,
}

impl Source {
    /// Those of `blocks` that it may have invented. `secret` chooses the samples.
    pub async fn invented(
        self,
        mut blocks: Vec<BlockAddress>,
        look_up: &impl LookUp,
        secret: &[u8; 32],
    ) -> Vec<BlockAddress> {
        let stripes = |left: &[BlockAddress]| BTreeSet::from_iter(left.iter().map(|it| it.stripe));
        let other = Whom::FirstBut(self.0.operator);
        let held = look_up.held(blocks.clone(), other).await;
        blocks.retain(|address| !held.contains(address));
        for (asked, needed) in SAMPLES {
            let sample = |stripe| secret_order(secret, stripe).into_iter().take(asked);
            let samples = stripes(&blocks).into_iter().flat_map(sample).collect();
            let held = look_up.held(samples, other).await;
            blocks.retain(|it| sample(it.stripe).filter(|it| held.contains(it)).count() < needed);
        }
        let mut answers = look_up.claims(stripes(&blocks).into_iter().flat_map(columns).collect());
        let mut claims = BTreeSet::new();
        while !blocks.is_empty()
            && let Some(answer) = answers.next().await
        {
            let news = BTreeSet::from_iter(answer.iter().map(|(address, _)| address.stripe));
            claims.extend(answer);
            blocks.retain(|it| {
                !news.contains(&it.stripe)
                    || !self.is_seconded(*it, &claims) && !self.is_readable(it.stripe, &claims)
            });
        }
        blocks
    }

    /// Whether `claims` show a stripe that can be decoded, and that others have a part of.
    pub fn is_readable(self, stripe: StripeName, claims: &BTreeSet<Claim>) -> bool {
        let held = columns(stripe).filter(|it| operators(*it, claims).next().is_some());
        let seconded = columns(stripe).filter(|it| self.is_seconded(*it, claims));
        // Guards from version 0.2 may have the other half.
        let needed = if self.0.house == House::Guard { DATA_COLUMNS / 2 } else { DATA_COLUMNS };
        held.count() >= needed && seconded.count() >= INDEPENDENT_COLUMNS_MIN
    }

    fn is_seconded(self, address: BlockAddress, claims: &BTreeSet<Claim>) -> bool {
        operators(address, claims).any(|operator| operator != self.0.operator)
    }
}

impl Whom {
    /// The chosen ones, in the order given.
    pub fn among<'a>(self, candidates: impl IntoIterator<Item = &'a Member>) -> Vec<&'a Member> {
        let mut candidates = candidates.into_iter();
        match self {
            Self::FirstBut(except) => Vec::from_iter(candidates.find(|it| it.operator != except)),
            Self::FirstOutside(house) => Vec::from_iter(candidates.find(|it| it.house != house)),
            Self::All => candidates.collect(),
        }
    }
}

/// [`LookUp::claims`] of copies that are held at least as `least`.
pub fn claims<'a>(
    node: &Node,
    peers: &'a Peers,
    addresses: Vec<BlockAddress>,
    least: Held,
    limit: Duration,
) -> BoxStream<'a, Vec<Claim>> {
    claims_by(node, peers, addresses, least, limit, |holder| holder.operator)
}

/// Like [`claims`], with each holder's word counted as that of the operator that `speaker` gives.
pub fn claims_by<'a>(
    node: &Node,
    peers: &'a Peers,
    addresses: Vec<BlockAddress>,
    least: Held,
    limit: Duration,
    speaker: impl Fn(&Member) -> Operator,
) -> BoxStream<'a, Vec<Claim>> {
    let (roster, mut questions) = (node.directory.current(), BTreeMap::new());
    for address in addresses {
        for holder in node.displaced.places(&roster, address.position()) {
            questions.entry(holder.id()).or_insert((*holder, Vec::new())).1.push(address);
        }
    }
    let answers = FuturesUnordered::new();
    for (holder, addresses) in questions.into_values() {
        if !peers.is_suspect(&holder.id()) {
            let operator = speaker(&holder);
            answers.push(async move {
                let said = holdings(peers, &holder, &addresses, limit).await.unwrap_or_default();
                let held = addresses.into_iter().zip(said).filter(|(_, held)| *held >= least);
                held.map(|(address, _)| (address, operator)).collect()
            });
        }
    }
    answers.boxed()
}

/// One holder's word on each block, or `None` if it gives none.
pub async fn holdings(
    peers: &Peers,
    holder: &Member,
    addresses: &[BlockAddress],
    limit: Duration,
) -> Option<Vec<Held>> {
    let (to, mut said) = (&holder.contact, Vec::new());
    for chunk in addresses.chunks(HOLDINGS_MAX) {
        match peers.call(to, &Holdings(chunk.to_vec()), limit).await {
            Ok(held) if held.len() == chunk.len() => said.extend(held),
            // Version 0.4 answers for one block at a time.
            Err(CallError::Unsupported) => {
                let calls = Vec::from_iter(chunk.iter().map(|it| Has { address: *it }));
                let mut answers = Vec::new();
                answers.extend(calls.iter().map(|call| peers.call(to, call, limit)));
                for held in join_all(answers).await {
                    said.push(held.ok()?);
                }
            }
            _ => return None,
        }
    }
    Some(said)
}

/// Every block of a stripe.
pub fn columns(stripe: StripeName) -> impl Iterator<Item = BlockAddress> {
    (0..COLUMNS as u8).map(move |column| BlockAddress { stripe, column })
}

fn operators(address: BlockAddress, claims: &BTreeSet<Claim>) -> impl Iterator<Item = Operator> {
    let all = (address, Operator([0; 4]))..=(address, Operator([u8::MAX; 4]));
    claims.range(all).map(|(_, operator)| *operator)
}

/// A stripe's columns in an order that nobody else knows, and that asking again does not change.
fn secret_order(secret: &[u8; 32], stripe: StripeName) -> Vec<BlockAddress> {
    let mut order: Vec<_> = columns(stripe).collect();
    order.shuffle(&mut StdRng::from_seed(blake3::keyed_hash(secret, &stripe.0).into()));
    order
}
