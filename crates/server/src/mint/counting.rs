//! Whether a draw fits a pass's allowance, and what it adds to the ledger.
//!
//! A steward keeps two numbers. What it has signed bounds any client. What the pass has drawn in
//! all tells honest homes how much is left, and only a client's claim keeps that exact.

use bytes::Bytes;
use shelf_net::{
    token::draw::{Claim, PIECE_TOKENS, Request},
    wire,
};

use super::{Ledger, Record, ledger::DrawHash};

impl Ledger {
    /// The records that count `request`, or `None` if it must not be signed.
    pub(super) fn count(
        &self,
        request: &Request,
        claim: Option<Claim>,
        allowance: u32,
    ) -> Option<Vec<Record>> {
        let (pass, period, blinded) = (request.pass(), request.period, &request.blinded[..]);
        let is_new = |tokens: &&[Bytes]| !self.has_counted(period, pass, &hash(tokens));
        // Version 0.3 counted each draw whole.
        let uncounted = Some(blinded).filter(is_new).unwrap_or_default();
        let pieces: Vec<_> = uncounted.chunks(PIECE_TOKENS).filter(is_new).collect();
        let asked: u32 = pieces.iter().map(|piece| piece.len() as u32).sum();
        let had = self.tally(period, pass);
        let room = allowance.saturating_sub(had.tokens);
        (asked <= room.saturating_add(had.owed)).then_some(())?;
        let (tokens, claimed) = match claim {
            Some(claim) => {
                let end = claim.before.saturating_add(blinded.len() as u32);
                // A count that was copied from another steward may include these very tokens.
                let adds = claim.is_new && end > had.inherited;
                (!adds || asked <= allowance.saturating_sub(had.drawn())).then_some(())?;
                (asked.saturating_sub(had.owed), end)
            }
            // They are taken to be new as far as they fit.
            None if had.claimed > 0 => (asked.min(room), had.claimed.saturating_add(asked)),
            None => (asked.min(room), 0),
        };
        let mut records = Vec::new();
        if asked > 0 {
            let draws = pieces.into_iter().map(hash).collect();
            records.push(Record::Drawn { period, pass, tokens, draws });
        }
        if asked > tokens {
            records.push(Record::Owed { period, pass, tokens: had.owed - (asked - tokens) });
        }
        let claimed = claimed.min(allowance);
        if claimed > had.drawn().max(had.tokens + tokens) {
            records.push(Record::Claimed { period, pass, tokens: claimed });
        }
        Some(records)
    }
}

fn hash(blinded: &[Bytes]) -> DrawHash {
    let hash = blake3::derive_key("lanternshelf 2 draw", &wire::encode(&blinded));
    *hash.first_chunk().expect("a hash has 32 bytes")
}
