//! Does the network know this stripe?
//!
//! A copy that nobody has paid for is stored only if it does. The servers that are asked are in the
//! other house than the copy's source, so no one operator, and no one house, can bring in a stripe.
//! Cheap questions come first, and settle nearly every block.

use std::collections::BTreeSet;

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use shelf_format::{BlockAddress, COLUMNS, DATA_COLUMNS, StripeName};
use shelf_net::{
    placement::HOLDER_HOUSES,
    roster::{House, Member, Operator, Roster},
};

/// How many columns of a stripe to ask one independent server about, and how many it takes.
const SAMPLES: [(usize, usize); 2] = [(3, 3), (8, 6)];
/// If the samples fail, the stripe must be decodable, with this many columns at such servers.
const INDEPENDENT_COLUMNS_MIN: usize = 4;

/// A way to ask other servers what they hold.
pub trait LookUp {
    /// The blocks that one of the candidates chosen by `whom` says it has.
    fn held(
        &self,
        addresses: Vec<BlockAddress>,
        whom: Whom,
    ) -> impl Future<Output = BTreeSet<BlockAddress>> + Send;
}

/// The server that a copy comes from, and so whose word on it counts.
#[derive(Clone, Copy)]
pub struct Source {
    member: Member,
    needs_other_house: bool,
}

/// Which of a block's candidates to ask.
#[derive(Clone, Copy)]
pub enum Whom {
    FirstIndependent(Source),
    Independent(Source),
    House { house: House, except: Operator },
    All,
}

impl Source {
    /// `may_be_alone` says that the other house may have lost its blocks, or be out of reach.
    pub fn new(roster: &Roster, member: Member, may_be_alone: bool) -> Self {
        // A house of one may be the very server that asks.
        let has_houses = HOLDER_HOUSES.iter().all(|house| roster.house(*house).len() > 1);
        Self { member, needs_other_house: has_houses && !may_be_alone }
    }

    /// Whether `other`'s word on this source's blocks counts.
    pub fn is_independent(&self, other: &Member) -> bool {
        other.operator != self.member.operator
            && (other.house != self.member.house || !self.needs_other_house)
    }

    /// Those of `blocks` that it may have invented. `secret` chooses the samples.
    pub async fn invented(
        self,
        mut blocks: Vec<BlockAddress>,
        look_up: &impl LookUp,
        secret: &[u8; 32],
    ) -> Vec<BlockAddress> {
        let stripes = |left: &[BlockAddress]| BTreeSet::from_iter(left.iter().map(|it| it.stripe));
        let held = look_up.held(blocks.clone(), Whom::FirstIndependent(self)).await;
        blocks.retain(|address| !held.contains(address));
        for (asked, needed) in SAMPLES {
            let sample = |stripe| secret_order(secret, stripe).into_iter().take(asked);
            let samples = stripes(&blocks).into_iter().flat_map(sample).collect();
            let held = look_up.held(samples, Whom::FirstIndependent(self)).await;
            blocks.retain(|it| sample(it.stripe).filter(|it| held.contains(it)).count() < needed);
        }
        let all: Vec<_> = stripes(&blocks).into_iter().flat_map(columns).collect();
        let independent = look_up.held(all.clone(), Whom::Independent(self)).await;
        let rest = all.into_iter().filter(|it| !independent.contains(it)).collect();
        let elsewhere = look_up.held(rest, Whom::All).await;
        blocks.retain(|address| {
            let count =
                |held: &BTreeSet<_>| columns(address.stripe).filter(|it| held.contains(it)).count();
            let is_known = count(&independent) >= INDEPENDENT_COLUMNS_MIN
                && count(&independent) + count(&elsewhere) >= columns_needed(self.member.house);
            !is_known && !independent.contains(address)
        });
        blocks
    }
}

impl Whom {
    /// The chosen ones, in the order given.
    pub fn among<'a>(self, candidates: impl IntoIterator<Item = &'a Member>) -> Vec<&'a Member> {
        let candidates = candidates.into_iter();
        match self {
            Self::FirstIndependent(of) => {
                candidates.filter(|it| of.is_independent(it)).take(1).collect()
            }
            Self::Independent(of) => candidates.filter(|it| of.is_independent(it)).collect(),
            Self::House { house, except } => {
                candidates.filter(|it| it.house == house && it.operator != except).collect()
            }
            Self::All => candidates.collect(),
        }
    }
}

/// How many columns holders must have, for a server of `house` to count a stripe as readable.
pub fn columns_needed(house: House) -> usize {
    // Guards from version 0.2 may have the other half.
    if house == House::Guard { DATA_COLUMNS / 2 } else { DATA_COLUMNS }
}

/// Every block of a stripe.
pub fn columns(stripe: StripeName) -> impl Iterator<Item = BlockAddress> {
    (0..COLUMNS as u8).map(move |column| BlockAddress { stripe, column })
}

/// A stripe's columns in an order that nobody else knows, and that asking again does not change.
fn secret_order(secret: &[u8; 32], stripe: StripeName) -> Vec<BlockAddress> {
    let mut order: Vec<_> = columns(stripe).collect();
    order.shuffle(&mut StdRng::from_seed(blake3::keyed_hash(secret, &stripe.0).into()));
    order
}
