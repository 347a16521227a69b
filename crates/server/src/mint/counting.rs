//! Whether a draw fits a pass's allowance, and what it adds to the ledger.
//!
//! A steward keeps two numbers. What it has signed bounds any client. What the pass has drawn in
//! all tells honest homes how much is left, and only a client's claim keeps that exact.

use std::slice;

use bytes::Bytes;
use shelf_net::{
    token::draw::{Claim, PIECE_TOKENS, Request},
    wire,
};

use super::{Ledger, Record, ledger::DrawHash};

/// What a steward does about one request.
#[derive(Default)]
pub(super) struct Verdict {
    /// To be saved before anything is signed.
    pub records: Vec<Record>,
    /// For each token, whether it is signed.
    pub signs: Vec<bool>,
}

impl Ledger {
    pub(super) fn count(&self, request: &Request, claim: Option<Claim>, allowance: u32) -> Verdict {
        let (pass, period, blinded) = (request.pass(), request.period, &request.blinded[..]);
        let is_counted = |tokens: &[Bytes]| self.has_counted(period, pass, &hash(tokens));
        let (had, is_again) = (self.tally(period, pass), claim.is_some_and(|it| !it.is_new));
        // Version 0.3 counted each draw whole.
        let is_repeat = is_counted(blinded);
        let (mut signs, mut pieces) = (Vec::new(), Vec::new());
        for piece in blinded.chunks(PIECE_TOKENS) {
            let is_repeat = is_repeat || is_counted(piece);
            // A home sends others in place of the tokens that it has spent, and its backup does not.
            let is_known = |it| is_repeat || is_again && is_counted(slice::from_ref(it));
            let known = Vec::from_iter(piece.iter().map(is_known));
            if !known.contains(&true) {
                pieces.push((signs.len(), piece));
            }
            signs.extend(known);
        }
        let asked: u32 = pieces.iter().map(|(_, piece)| piece.len() as u32).sum();
        let limit = allowance.max(had.agreed);
        let room = limit.saturating_sub(had.tokens);
        // What is owed rests on one steward's word, so it must not raise the limit.
        let signable = limit.saturating_sub(had.signed());
        let end = claim.map(|it| it.before.saturating_add(blinded.len() as u32));
        // A count that was copied from another steward may include these very tokens.
        let adds = !is_again && end.is_some_and(|end| end > had.inherited);
        if asked > signable || adds && asked > allowance.saturating_sub(had.drawn()) {
            return Verdict {
                records: Vec::new(),
                signs: if is_again { signs } else { Vec::new() },
            };
        }
        let (tokens, claimed) = match end {
            Some(end) => (asked.saturating_sub(had.owed), end),
            // They are taken to be new as far as they fit.
            None if had.claimed > 0 => (asked.min(room), had.claimed.saturating_add(asked)),
            None => (asked.min(room), 0),
        };
        let (mut records, mut draws) = (Vec::new(), Vec::new());
        for (start, piece) in pieces {
            signs[start..][..piece.len()].fill(true);
            draws.push(hash(piece));
            draws.extend(piece.chunks(1).filter(|_| is_again).map(hash));
        }
        if asked > 0 {
            records.push(Record::Drawn { period, pass, tokens, draws });
        }
        if asked > tokens {
            records.push(Record::Owed { period, pass, tokens: had.owed - (asked - tokens) });
        }
        let claimed = claimed.min(allowance);
        if claimed > had.drawn().max(had.tokens + tokens) {
            records.push(Record::Claimed { period, pass, tokens: claimed });
        }
        Verdict { records, signs }
    }
}

fn hash(blinded: &[Bytes]) -> DrawHash {
    let hash = blake3::derive_key("lanternshelf 2 draw", &wire::encode(&blinded));
    *hash.first_chunk().expect("a hash has 32 bytes")
}
