//! Checklists: about two bytes for the current notice of every feed.
//!
//! Every client asks for all of them when it starts or wakes. It then knows which of its notices
//! are still current, and has named no feed and no date.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{
    feed::{FeedId, Notice},
    signing::Signature,
};

use crate::{
    identity::{Identity, ServerId},
    wire,
};

/// Feeds are split over this many checklists, so that each is a short answer.
pub const PARTS: u8 = 16;

/// The most holders that one audit asks.
pub const AUDITORS: usize = 5;

const AUDIT_LABEL: &str = "lanternshelf 5 audited checklist";
/// An outdated notice passes for a current one once in this many checklists.
const SPREAD: u64 = 4096;

/// A Golomb-style set of notices' digests: each is hashed to a number, and the sorted numbers are
/// stored as differences.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checklist {
    /// Drawn by the courier, so that no two checklists make the same mistakes.
    salt: [u8; 32],
    gaps: Vec<u32>,
}

/// Asks a holder for a checklist, past a courier that is not trusted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Audit {
    pub part: u8,
    pub nonce: [u8; 16],
}

/// A holder's encoded [`Checklist`], signed for one [`Audit`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedList(Bytes, Signature);

impl SignedList {
    pub fn new(audit: Audit, holder: &Identity, encoded: Bytes) -> Self {
        let signature = holder.sign(AUDIT_LABEL, &wire::encode(&(audit, &encoded)));
        Self(encoded, signature)
    }

    pub fn open(&self, audit: Audit, holder: &ServerId) -> Option<Checklist> {
        let is_signed = holder.signed(AUDIT_LABEL, &wire::encode(&(audit, &self.0)), &self.1);
        wire::decode(&self.0).ok().filter(|_| is_signed)
    }
}

/// The checklist that has the notice of `feed`.
pub fn part_of(feed: FeedId) -> u8 {
    feed.0[0] / (u8::MAX / PARTS + 1)
}

/// What a checklist has of a feed with these heads, in any order.
pub fn digest_of<'a>(heads: impl IntoIterator<Item = &'a Notice>) -> [u8; 32] {
    let digests = heads.into_iter().map(Notice::digest);
    digests.fold([0; 32], |sum, digest| std::array::from_fn(|at| sum[at] ^ digest[at]))
}

impl Checklist {
    /// The checklist of the notices with these digests. `salt` must be random.
    pub fn new(salt: [u8; 32], digests: &[[u8; 32]]) -> Self {
        let mut numbers: Vec<_> =
            digests.iter().map(|digest| number(&salt, digest, digests.len())).collect();
        numbers.sort_unstable();
        let mut last = 0;
        let gaps =
            numbers.into_iter().map(|next| (next - std::mem::replace(&mut last, next)) as u32);
        Self { salt, gaps: gaps.collect() }
    }

    /// Whether it has the notice with this digest.
    pub fn contains(&self, digest: &[u8; 32]) -> bool {
        let (wanted, mut sum) = (number(&self.salt, digest, self.gaps.len()), 0);
        self.gaps.iter().any(|gap| {
            sum += u64::from(*gap);
            sum == wanted
        })
    }
}

fn number(salt: &[u8; 32], digest: &[u8; 32], count: usize) -> u64 {
    let hash = blake3::keyed_hash(salt, digest);
    let start = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
    u64::from_le_bytes(*start) % (count.max(1) as u64 * SPREAD)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digests(numbers: std::ops::Range<u32>) -> Vec<[u8; 32]> {
        numbers.map(|number| blake3::hash(&number.to_le_bytes()).into()).collect()
    }

    #[test]
    fn it_has_its_notices_and_few_others_in_about_two_bytes_each() {
        let (current, outdated) = (digests(0..1250), digests(1250..41_250));
        let encoded = wire::encode(&Checklist::new([7; 32], &current));
        let list: Checklist = wire::decode(&encoded).unwrap();
        assert!(encoded.len() < 2600, "{}", encoded.len());
        assert!(current.iter().all(|digest| list.contains(digest)));
        let mistakes: Vec<_> = outdated.iter().filter(|digest| list.contains(digest)).collect();
        assert!((1..25).contains(&mistakes.len()), "{}", mistakes.len());
        let other = Checklist::new([8; 32], &current);
        assert!(!mistakes.iter().any(|digest| other.contains(digest)));
        assert!(!Checklist::new([7; 32], &[]).contains(&current[0]));
    }

    #[test]
    fn the_layout_is_pinned() {
        let encoded = wire::encode(&Checklist::new([7; 32], &digests(0..2)));
        assert_eq!((&encoded[..32], &encoded[32..]), (&[7; 32][..], &[2, 152, 11, 149, 16][..]));
        assert_eq!([0, 15, 16, 255].map(|first| part_of(FeedId([first; 16]))), [0, 0, 1, 15]);
    }
}
