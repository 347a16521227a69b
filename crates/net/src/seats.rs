//! Which holders decide for a token or a feed.
//!
//! A hash puts each token and feed in one of 1,024 groups. A group's *seats* go to its best-ranked
//! present holders, so a server that goes silent gives up its seat to the next.

use serde::{Deserialize, Serialize};

use crate::{
    identity::ServerId,
    placement::HOLDER_HOUSES,
    roster::{Member, Roster},
};

/// Few enough that a server shares groups with few others, and that a thief who tries many keys
/// has few sets of seats to choose from.
const GROUPS: u16 = 1024;

/// One of the groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u16")]
pub struct Group(u16);

/// The servers that decide for one group, best first, each of another operator unless it is a deputy.
#[derive(Clone, Debug, PartialEq)]
pub struct Seats {
    members: Vec<Member>,
    id: SeatsId,
    quorum: usize,
}

/// Names one set of seats. A seat signs it with each vote, so that the votes of two sets never
/// add up to a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatsId(pub [u8; 8]);

impl Group {
    /// The group that the first ten bits of a hash name.
    pub fn of(hash: &[u8; 16]) -> Self {
        Self(u16::from_be_bytes([hash[0], hash[1]]) >> 6)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..GROUPS).map(Self)
    }

    /// The hashes that are in this group.
    pub fn hashes(self) -> std::ops::RangeInclusive<[u8; 16]> {
        let first = u128::from(self.0) << 118;
        first.to_be_bytes()..=(first | u128::MAX >> 10).to_be_bytes()
    }
}

impl TryFrom<u16> for Group {
    type Error = &'static str;

    fn try_from(number: u16) -> Result<Self, Self::Error> {
        (number < GROUPS).then_some(Self(number)).ok_or("there is no such group")
    }
}

impl Seats {
    /// The best `count` present holders, or fewer if the holders have fewer operators.
    pub fn of(roster: &Roster, group: Group, count: usize) -> Self {
        Self::among(HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house)), group, count)
    }

    /// The seats as they would be if no server were silent.
    pub fn of_admitted(roster: &Roster, group: Group, count: usize) -> Self {
        Self::among(HOLDER_HOUSES.iter().flat_map(|house| roster.admitted_in(*house)), group, count)
    }

    /// Of three seats, all must agree. This adds each operator's next holder, so that any one server
    /// can be missing. Two quorums of these, or one of each kind, still share two operators.
    /// `None` unless the holders have three operators, of whom two have a further holder.
    pub fn with_deputies(&self, roster: &Roster, group: Group) -> Option<Self> {
        if self.members.len() != 3 {
            return None;
        }
        let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
        let deputies = Self::among(holders.filter(|it| !self.include(&it.id())), group, 3).members;
        let members = [&self.members[..], &deputies].concat();
        let (id, quorum) = (SeatsId::of("lanternshelf 5 deputies", &members), members.len() - 1);
        (deputies.len() >= 2).then_some(Self { members, id, quorum })
    }

    /// The same seats, if they stand for `present` of `admitted` servers and a quorum must stand
    /// for most of the admitted ones.
    pub fn speaking_for(self, present: usize, admitted: usize) -> Self {
        let most = self.members.len() * admitted / (2 * present).max(1) + 1;
        Self { quorum: self.quorum.max(most.min(self.members.len())), ..self }
    }

    fn among<'a>(holders: impl Iterator<Item = &'a Member>, group: Group, count: usize) -> Self {
        let mut best: Vec<(u64, &Member)> = Vec::with_capacity(count + 1);
        for member in holders {
            let rank = rank(member, group);
            if best.len() == count && best.last().is_some_and(|(worst, _)| *worst <= rank) {
                continue;
            }
            match best.iter().position(|(_, other)| other.operator == member.operator) {
                Some(index) if best[index].0 <= rank => continue,
                Some(index) => drop(best.remove(index)),
                None => {}
            }
            best.insert(best.partition_point(|(other, _)| *other <= rank), (rank, member));
            best.truncate(count);
        }
        let members = Vec::from_iter(best.into_iter().map(|(_, member)| *member));
        let quorum = ((members.len() + 3) / 2).min(members.len().max(1));
        Self { id: SeatsId::of("lanternshelf 4 seats", &members), members, quorum }
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    pub fn id(&self) -> SeatsId {
        self.id
    }

    /// Whether `server` has one of them.
    pub fn include(&self, server: &ServerId) -> bool {
        self.members.iter().any(|member| member.id() == *server)
    }

    /// How many must agree: the fewest of which any two sets share two operators, so that one liar
    /// cannot make two decisions stand.
    pub fn quorum(&self) -> usize {
        self.quorum
    }
}

impl SeatsId {
    fn of(context: &str, members: &[Member]) -> Self {
        let ids: Vec<u8> = members.iter().flat_map(|it| *it.contact.id.as_bytes()).collect();
        Self(*blake3::derive_key(context, &ids).first_chunk().expect("a hash has 32 bytes"))
    }
}

/// A number that a server cannot choose, because a steward draws its salt after it has chosen
/// its key.
pub fn lot(member: &Member) -> u64 {
    let key = member.contact.id.as_bytes().first_chunk().expect("an id has 32 bytes");
    u64::from_le_bytes(member.salt) ^ u64::from_le_bytes(*key)
}

/// Rendezvous hashing with SplitMix64's mixer. It need not resist search, since the lot is drawn.
fn rank(member: &Member, group: Group) -> u64 {
    let step = 0x9e37_79b9_7f4a_7c15_u64.wrapping_mul(group.0.into());
    let mut mixed = lot(member).wrapping_add(step);
    mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}
