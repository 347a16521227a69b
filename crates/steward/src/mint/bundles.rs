//! What a steward votes for and signs of one pass's allowance in one period. It reads no clock.
//!
//! A bundle names its blinded tokens for every key of its time, so under those keys no restore can
//! make a steward sign others. A later key signs whatever it is first sent for each piece.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    slice,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;
use shelf_net::{
    identity::ServerId,
    token::{
        KeyId,
        bundle::{BUNDLE_TOKENS_MAX, Bundle, BundleName, DrawHash, PIECE_TOKENS, draw_hash},
    },
};

/// What a steward knows of a bundle. It only rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// Another steward had it when this one joined or was restored.
    Copied,
    Voted,
    /// It has had a majority's votes.
    Won,
}

#[derive(Default)]
pub(super) struct Bundles {
    pub names: BTreeMap<BundleName, Standing>,
    /// The other stewards' votes for the bundles that we vote for.
    pub votes: BTreeMap<BundleName, Vec<(ServerId, Signature)>>,
    /// What has been signed that no bundle names: pieces, their tokens, and their places.
    pub signed: BTreeSet<DrawHash>,
    pub old: Old,
}

/// Versions before 0.6 counted tokens. Those take the first places.
#[derive(Clone, Copy, Default)]
pub(super) struct Old {
    pub counted: u32,
    /// How many of `counted` were copied after a restore, and not signed here.
    pub owed: u32,
    /// The most that anyone has said were drawn.
    pub reported: u32,
    /// What enough stewards say were drawn. So many are signed under a lower allowance too.
    pub agreed: u32,
}

/// What a steward does about some blinded tokens.
#[derive(Default)]
pub(super) struct Signing {
    /// For each token, whether it is signed. Empty for a refusal.
    pub signs: Vec<bool>,
    /// For [`Bundles::signed`].
    pub hashes: Vec<DrawHash>,
    /// For [`Old::counted`].
    pub old_tokens: u32,
}

impl Old {
    pub fn signed(self) -> u32 {
        self.counted.saturating_sub(self.owed)
    }

    pub fn drawn(self) -> u32 {
        self.counted.max(self.reported)
    }
}

impl Bundles {
    pub fn votes_for(&self, name: &BundleName) -> BTreeMap<ServerId, Signature> {
        self.votes.get(name).into_iter().flatten().copied().collect()
    }

    /// The places that it gives to no new bundle, ascending.
    pub fn taken(&self) -> Vec<Range<u32>> {
        let mut taken: Vec<Range<u32>> = Vec::new();
        for places in
            std::iter::once(0..self.old.drawn()).chain(self.names.keys().map(BundleName::places))
        {
            match taken.last_mut().filter(|last| places.start <= last.end) {
                Some(last) => last.end = last.end.max(places.end),
                None => taken.push(places),
            }
        }
        taken
    }

    /// `None` for a refusal, and otherwise it votes. `is_won` is given whether it does.
    pub fn judge(
        &self,
        name: BundleName,
        allowance: u32,
        is_won: impl Fn(bool) -> bool,
    ) -> Option<Standing> {
        let near = BundleName::before(name.start.saturating_sub(BUNDLE_TOKENS_MAX as u32));
        let near = self.names.range(near..BundleName::before(name.end));
        let rival =
            near.filter(|(it, _)| it.end > name.start && **it != name).map(|it| *it.1).max();
        let own = self.names.get(&name).copied();
        let is_free = rival.is_none() && self.old.drawn() <= name.start && name.end <= allowance;
        let votes = is_free || own >= Some(Standing::Voted);
        // One steward that votes twice must not get the others to sign twice.
        let may_win = rival < Some(Standing::Won) && self.old.signed() <= name.start;
        let won = (may_win && is_won(votes)).then_some(Standing::Won);
        won.or(votes.then_some(Standing::Voted)).max(own.filter(|_| votes))
    }

    /// For whole pieces of a bundle that is won, from the place `first`.
    pub fn sign(
        &self,
        bundle: &Bundle,
        key: KeyId,
        first: u32,
        blinded: &[Bytes],
    ) -> Option<Signing> {
        let skipped = first.checked_sub(bundle.places.start)? as usize;
        if !skipped.is_multiple_of(PIECE_TOKENS) || skipped + blinded.len() > bundle.places.len() {
            return None;
        }
        let (mut signing, mut pieces) = (Signing::default(), blinded.chunks(PIECE_TOKENS));
        if let Some(named) = bundle.pieces_for(key) {
            let mut named = named.iter().skip(skipped / PIECE_TOKENS);
            signing.signs = vec![true; blinded.len()];
            return pieces.all(|piece| named.next() == Some(&draw_hash(piece))).then_some(signing);
        }
        for (piece, start) in pieces.zip((u128::from(first)..).step_by(PIECE_TOKENS)) {
            let place = start.to_le_bytes();
            let is_open = !self.signed.contains(&place);
            self.sign_unnamed(piece, is_open, &mut signing);
            signing.hashes.extend(is_open.then_some(place));
        }
        Some(signing)
    }

    /// For tokens that a version before 0.6 drew.
    pub fn sign_old(&self, blinded: &[Bytes], allowance: u32) -> Option<Signing> {
        // Version 0.3 counted each draw whole.
        if self.signed.contains(&draw_hash(blinded)) {
            return Some(Signing { signs: vec![true; blinded.len()], ..Signing::default() });
        }
        let won = self.names.iter().filter(|it| *it.1 == Standing::Won).map(|it| it.0.start);
        let limit = won.fold(allowance.max(self.old.agreed), u32::min);
        let (room, mut signing) = (limit.saturating_sub(self.old.signed()), Signing::default());
        for piece in blinded.chunks(PIECE_TOKENS) {
            let is_new = !self.known(piece).contains(&true);
            signing.old_tokens += if is_new { piece.len() as u32 } else { 0 };
            self.sign_unnamed(piece, is_new, &mut signing);
        }
        (signing.old_tokens <= room).then_some(signing)
    }

    /// A home sends random tokens in place of those that it has spent, and its backup does not.
    /// So of a piece that is not new, it signs the tokens that it has signed before.
    fn sign_unnamed(&self, piece: &[Bytes], is_new: bool, signing: &mut Signing) {
        if is_new {
            signing.signs.extend(piece.iter().map(|_| true));
            signing.hashes.extend(piece.chunks(1).map(draw_hash));
        } else {
            signing.signs.extend(self.known(piece));
        }
    }

    fn known(&self, piece: &[Bytes]) -> Vec<bool> {
        let is_signed = |tokens| self.signed.contains(&draw_hash(tokens));
        let is_repeat = is_signed(piece);
        piece.iter().map(|it| is_repeat || is_signed(slice::from_ref(it))).collect()
    }
}

#[cfg(test)]
mod tests {
    use shelf_net::wire;

    use super::*;

    fn tokens(of: u8, count: u8) -> Vec<Bytes> {
        (0..count).map(|n| vec![of, n].into()).collect()
    }

    fn key(byte: u8) -> KeyId {
        wire::decode(&[byte; 8]).unwrap()
    }

    fn bundle(places: Range<u32>, of: u8) -> Bundle {
        let pieces = tokens(of, places.len() as u8).chunks(PIECE_TOKENS).map(draw_hash).collect();
        Bundle { places, tag: [0; 8], pieces: vec![(key(1), pieces)] }
    }

    #[test]
    fn a_place_gets_one_vote_and_is_won_once() {
        let (mut bundles, [ours, rival]) =
            (Bundles::default(), [0..20, 19..30].map(|it| bundle(it, 1).name()));
        assert_eq!(bundles.judge(ours, 19, |_| false), None);
        assert_eq!(bundles.judge(ours, 40, |_| false), Some(Standing::Voted));
        bundles.names.insert(ours, Standing::Voted);
        assert_eq!(bundles.judge(ours, 0, |_| false), Some(Standing::Voted));
        assert_eq!(bundles.judge(rival, 40, |votes| votes), None);
        assert_eq!(bundles.judge(rival, 0, |_| true), Some(Standing::Won));
        bundles.names.insert(rival, Standing::Won);
        assert_eq!(bundles.judge(ours, 40, |_| true), Some(Standing::Voted));
        assert_eq!(bundles.taken().pop(), Some(0..30));
    }

    #[test]
    fn a_key_signs_the_tokens_that_a_bundle_names_or_else_each_piece_once() {
        let (mut bundles, bundle) = (Bundles::default(), bundle(4..24, 1));
        let count = |bundles: &Bundles, by, first, blinded: &[Bytes]| {
            Some(
                bundles
                    .sign(&bundle, key(by), first, blinded)?
                    .signs
                    .iter()
                    .filter(|it| **it)
                    .count(),
            )
        };
        assert_eq!(count(&bundles, 1, 20, &tokens(1, 20)[16..]), Some(4));
        assert_eq!(count(&bundles, 1, 4, &tokens(2, 20)), None);
        for (first, len) in [(3, 1), (5, 1), (4, 21), (20, 5), (u32::MAX, 1)] {
            assert_eq!(count(&bundles, 2, first, &tokens(2, len)), None);
        }
        bundles.signed.extend(bundles.sign(&bundle, key(2), 4, &tokens(2, 20)).unwrap().hashes);
        assert_eq!(count(&bundles, 2, 4, &[&tokens(2, 5)[..], &tokens(3, 15)].concat()), Some(5));
    }

    #[test]
    fn old_tokens_and_bundles_never_share_a_place() {
        let mut bundles =
            Bundles { old: Old { counted: 4, ..Old::default() }, ..Bundles::default() };
        assert_eq!(bundles.judge(bundle(3..8, 1).name(), 20, |_| true), None);
        bundles.names.insert(bundle(8..20, 1).name(), Standing::Won);
        assert!(
            bundles.sign_old(&tokens(1, 4), 20).is_some()
                && bundles.sign_old(&tokens(1, 5), 20).is_none()
        );
    }
}
