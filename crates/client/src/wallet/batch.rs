//! Making a batch for a bundle, and blinding it for each steward.

use std::ops::Range;

use bytes::Bytes;
use shelf_format::Pass;
use shelf_net::{
    token::{
        Issuer, Period,
        blind::Blinded,
        bundle::{Bundle, BundleName, Claim, PIECE_TOKENS, draw_hash},
    },
    wire,
};
use zeroize::Zeroizing;

use super::contents::{Batch, Held, Usage};

/// All that a new batch follows from.
pub(super) type Seed = Zeroizing<[u8; 32]>;

/// A backup follows its home through so many seeds. Each takes a draw, and then a publish.
const SEEDS_MAX: usize = 64;

/// A batch, as one steward is asked to sign it.
pub(super) struct BlindBatch {
    /// For each token, the message that was kept when it was erased, if one was.
    kept: Vec<Option<Bytes>>,
    others: Blinded,
}

/// What takes the place of `seed` once one of its tokens is erased. It does not lead back.
pub(super) fn next_seed(seed: &Seed) -> Seed {
    blake3::derive_key("lanternshelf 7 next seed", &**seed).into()
}

/// The seed that gave a bundle, if that is `seed` or a later one.
pub(super) fn seed_of(seed: &Seed, places: &Range<u32>, bundle_tag: [u8; 8]) -> Option<Seed> {
    let seeds = std::iter::successors(Some(seed.clone()), |it| Some(next_seed(it)));
    seeds.take(SEEDS_MAX).find(|it| tag(it, places) == bundle_tag)
}

/// Makes `batch` that of the bundle `name`, which names only the keys that were listed at its time.
pub(super) fn fit(mut batch: Batch, name: BundleName) -> Option<Batch> {
    let bundle = &mut batch.claim.as_mut()?.slot;
    let all = std::mem::take(&mut bundle.pieces);
    let fits = (1..1u32 << all.len()).rev().any(|chosen| {
        let named = all.iter().enumerate().filter(|(index, _)| chosen >> index & 1 == 1);
        bundle.pieces = named.map(|it| it.1.clone()).collect();
        bundle.name() == name
    });
    fits.then_some(batch)
}

/// The tag of the bundle that `seed` gives in these places.
fn tag(seed: &Seed, places: &Range<u32>) -> [u8; 8] {
    let hash = derive("lanternshelf 6 slot tag", seed, places);
    *hash.first_chunk().expect("a hash has 32 bytes")
}

fn derive(label: &str, seed: &Seed, places: &Range<u32>) -> [u8; 32] {
    blake3::derive_key(label, &Zeroizing::new(wire::encode(&(seed, places))))
}

/// A batch with a claim that has no votes yet, and how it is blinded for each issuer. This blocks.
pub(super) fn make(
    seed: &Seed,
    period: Period,
    places: Range<u32>,
    issuers: &[Issuer],
) -> (Batch, Vec<Option<BlindBatch>>) {
    let token = |at| Held::new(derive("lanternshelf 6 token", seed, &(at..at + 1)), Usage::Fresh);
    let mut batch = Batch::new(period, places.clone().map(token).collect());
    let blinded = Vec::from_iter(issuers.iter().map(|it| BlindBatch::new(&batch, it)));
    let pieces = issuers.iter().zip(&blinded).filter_map(|(issuer, blinded)| {
        let hashes = blinded.as_ref()?.messages().chunks(PIECE_TOKENS).map(draw_hash).collect();
        Some((issuer.key_id(), hashes))
    });
    batch.first = places.start;
    let bundle = Bundle { tag: tag(seed, &places), places, pieces: pieces.collect() };
    batch.claim = Some(Claim { slot: bundle, votes: Vec::new() });
    (batch, blinded)
}

impl BlindBatch {
    pub fn new(batch: &Batch, issuer: &Issuer) -> Option<Self> {
        let (id, tokens) = (issuer.key_id(), batch.tokens.iter());
        let others = tokens.clone().filter(|it| !it.blinded.contains_key(&id));
        let others = others.map(|it| (Pass::from_seed(*it.seed).key(), &*it.seed));
        let kept = tokens.map(|it| it.blinded.get(&id).cloned()).collect();
        Some(Self { kept, others: issuer.keys.tokens.blind(others)? })
    }

    pub fn messages(&self) -> Vec<Bytes> {
        self.merge(self.others.messages())
    }

    /// A signature for each token, or `None` unless all are right. An erased token's is of no use.
    /// With `may_lack` some may be empty: a copy of this home has spent those.
    pub fn unblind(&self, signatures: Vec<Bytes>, may_lack: bool) -> Option<Vec<Bytes>> {
        let is_whole = may_lack || signatures.iter().all(|it| !it.is_empty());
        (signatures.len() == self.kept.len() && is_whole).then_some(())?;
        let others = signatures.into_iter().zip(&self.kept).filter(|(_, kept)| kept.is_none());
        Some(self.merge(self.others.unblind_some(&Vec::from_iter(others.map(|it| it.0)))?))
    }

    fn merge(&self, others: Vec<Bytes>) -> Vec<Bytes> {
        let mut others = others.into_iter();
        self.kept.iter().filter_map(|kept| kept.clone().or_else(|| others.next())).collect()
    }
}
