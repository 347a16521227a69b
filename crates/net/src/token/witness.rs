//! Who watches that a token is spent once, and the proof that they did.
//!
//! A token's hash puts it in one of 1,024 groups, each watched by eight holders. Five must sign for
//! a stripe. Any two fives share two servers, so one liar cannot get a token spent twice.

use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, Stamp, StripeName, signing::Signature};

use crate::{
    identity::{Identity, ServerId},
    roster::{House, Member, PassState, Roster},
};

/// Few enough that a server shares groups with only about 30 others, and that a thief who tries
/// many token keys has few sets of witnesses to choose from.
pub const GROUPS: u16 = 1024;
const WITNESSES: usize = 8;
const LABEL: &str = "lanternshelf 2 token spent";

/// How witnesses remember a token. Its first ten bits are its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId(pub [u8; 16]);

/// The servers that watch one group.
#[derive(Clone, PartialEq)]
pub struct Witnesses(Vec<Member>);

/// Shows a holder that a stripe is paid for. It is never stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Voucher {
    /// By a pass that has no limit.
    Unlimited(Stamp),
    /// By a token, with its witnesses' signatures.
    Witnessed(TokenId, Vec<(ServerId, Signature)>),
}

impl TokenId {
    /// The id of the token with this key.
    pub fn of(token: &PassKey) -> Self {
        let hash = blake3::derive_key("lanternshelf 2 token id", &token.0.0);
        Self(*hash.first_chunk().expect("a hash has 32 bytes"))
    }

    /// The lowest id in `group`.
    pub fn first_in(group: u16) -> Self {
        Self((u128::from(group % GROUPS) << 118).to_be_bytes())
    }

    /// Which of the [`GROUPS`] it is in.
    pub fn group(&self) -> u16 {
        (u128::from_be_bytes(self.0) >> 118) as u16
    }

    /// A witness's word that this token pays for `name` and nothing else.
    pub fn sign(&self, witness: &Identity, name: &StripeName) -> Signature {
        witness.sign(LABEL, &self.message(name))
    }

    /// Whether `signature` is that word from `witness`.
    pub fn is_signed(&self, witness: &ServerId, name: &StripeName, signature: &Signature) -> bool {
        witness.signed(LABEL, &self.message(name), signature)
    }

    fn message(&self, name: &StripeName) -> Vec<u8> {
        [&self.0[..], &name.0].concat()
    }
}

impl Witnesses {
    /// The best-ranked holders of different operators. Silent ones keep their places, so that an
    /// outage does not hand a group to servers that never saw its tokens.
    pub fn of(roster: &Roster, group: u16) -> Self {
        let holders = [House::Middle, House::Courier].map(|house| roster.admitted_in(house));
        let mut best: Vec<(u64, &Member)> = Vec::with_capacity(WITNESSES + 1);
        for member in holders.into_iter().flatten() {
            let rank = rank(member, group);
            if best.get(WITNESSES - 1).is_some_and(|(worst, _)| *worst <= rank) {
                continue;
            }
            match best.iter().position(|(_, other)| other.operator == member.operator) {
                Some(index) if best[index].0 <= rank => continue,
                Some(index) => drop(best.remove(index)),
                None => {}
            }
            best.insert(best.partition_point(|(other, _)| *other <= rank), (rank, member));
            best.truncate(WITNESSES);
        }
        Self(best.into_iter().map(|(_, member)| *member).collect())
    }

    /// Eight, unless the holders have fewer operators.
    pub fn members(&self) -> &[Member] {
        &self.0
    }

    /// Whether `server` is one of them.
    pub fn include(&self, server: &ServerId) -> bool {
        self.0.iter().any(|member| member.id() == *server)
    }

    /// How many must sign: the fewest of which any two sets share two servers.
    pub fn quorum(&self) -> usize {
        ((self.0.len() + 3) / 2).min(self.0.len().max(1))
    }
}

impl Voucher {
    /// Whether this shows that `name` is paid for.
    pub fn covers(&self, roster: &Roster, name: &StripeName) -> bool {
        match self {
            Self::Unlimited(stamp) => {
                roster.pass(&stamp.pass) == PassState::Current && stamp.covers(name)
            }
            Self::Witnessed(token, signatures) => {
                let witnesses = Witnesses::of(roster, token.group());
                let has_signed = |witness: &&Member| {
                    let own = signatures.iter().find(|(id, _)| *id == witness.id());
                    own.is_some_and(|(id, signature)| token.is_signed(id, name, signature))
                };
                witnesses.members().iter().filter(has_signed).nth(witnesses.quorum() - 1).is_some()
            }
        }
    }
}

/// Rendezvous hashing with SplitMix64's mixer. It need not resist search, because a steward draws
/// the salt after the server has chosen its key.
fn rank(member: &Member, group: u16) -> u64 {
    let key = member.contact.id.as_bytes().first_chunk().expect("an id has 32 bytes");
    let seed = u64::from_le_bytes(member.salt) ^ u64::from_le_bytes(*key);
    let mut mixed = seed.wrapping_add(0x9e37_79b9_7f4a_7c15_u64.wrapping_mul(group.into()));
    mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}
