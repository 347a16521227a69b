//! The roster at one moment: the table in force, without the servers that most stewards miss.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use shelf_format::pass::PassKey;

use super::{Fact, House, Known, Member, PassState, Standing, Subject, Table, Tag, TokenKeys};
use crate::{
    identity::{Contact, ServerId},
    placement::{COPIES, HOLDER_HOUSES},
    ring::{Admitted, Ring},
    wire,
};

/// How many servers of the next house one server relays to.
pub const NEIGHBOURS: usize = 16;
/// A relay also accepts this many runners-up, since its client may have an older roster.
const NEIGHBOURS_SLACK: usize = 16;
/// The last period, this one, the next, and one more for a clock that is ahead.
const PERIODS_IN_USE: usize = 4;

/// What a majority of the stewards say at one moment.
///
/// "Present" servers are the ones in use. "Counted" ones also include those that are silent for
/// now, and "admitted" ones also those that are [away](Self::is_away). One that
/// [waits](Self::is_waiting) is none of these.
#[derive(PartialEq)]
pub struct Roster {
    /// By house, sorted by id.
    present: [Vec<Member>; 3],
    admitted: [Arc<Admitted>; 3],
    new: BTreeSet<ServerId>,
    /// Those that wait and answer.
    in_line: Vec<Member>,
    /// Those that wait and do not.
    unheard: Vec<Member>,
    passes: BTreeMap<PassKey, PassState>,
    issuers: Vec<(Contact, Bytes)>,
    token_keys: Vec<Arc<TokenKeys>>,
    absent: Vec<ServerId>,
    table: Arc<Table>,
    ring: Ring,
    /// `None` unless the fleet is growing.
    settled_ring: Option<Ring>,
}

impl Roster {
    /// The ring of a house that is as in `last` is not laid out again.
    pub fn of(known: &Known, last: Option<&Self>) -> Self {
        let network = known.network();
        let table = known.table().clone();
        let mut members = [const { Vec::new() }; 3];
        let mut passes = BTreeMap::new();
        let mut token_keys = Vec::new();
        let (mut in_line, mut unheard) = (Vec::new(), Vec::new());
        let agreed = known.missed();
        for row in table.rows() {
            match &row.fact {
                Fact::Server(it) if network.may_dial_all(&it.member) => {
                    let id = it.member.id();
                    match Tag::of_waiting(&id).iter().all(|it| agreed.contains(it)) {
                        true if agreed.contains(&Tag::of_unheard(&id)) => unheard.push(it.member),
                        true => in_line.push(it.member),
                        false => members[it.member.house.index()].push(it.member),
                    }
                }
                Fact::Pass(key) => _ = passes.insert(*key, PassState::Current),
                Fact::Retired(key) => _ = passes.insert(*key, PassState::Retired),
                Fact::Keys(keys) => token_keys.push(keys.clone()),
                _ => {}
            }
        }

        let is_missed = |id: &ServerId| agreed.contains(&Tag::of(id));
        let is_present = |it: &Member| !is_missed(&it.id());
        let is_counted = |it: &Member| is_present(it) || !agreed.contains(&Tag::of_away(&it.id()));
        let is_new = |it: &Member| is_counted(it) && agreed.contains(&Tag::of_new(&it.id()));
        let present = only(&members, is_present);
        let new = BTreeSet::from_iter(only(&members, is_new).iter().flatten().map(Member::id));
        let present_ids = present.iter().flatten().map(Member::id);
        let retiring: BTreeSet<_> =
            present_ids.filter(|id| agreed.contains(&Tag::of_retiring(id))).collect();

        let mut layouts = Layouts::new(network.id, last);
        let counted = layouts.of(only(&members, is_counted));
        let ring = Ring::new(counted, is_present, retiring.clone());

        // Those that are away keep their points here, to show whose blocks the new may lack.
        let before_growth = only(&members, |it| !is_new(it));
        let holders: usize = HOLDER_HOUSES.iter().map(|it| before_growth[it.index()].len()).sum();
        // A fleet that is being founded has stored nothing on fewer holders.
        let is_growing = !new.is_empty() && holders >= COPIES;
        let settled_ring = is_growing.then(|| {
            let settled = only(&before_growth, is_counted);
            let settled = settled.each_ref().map(Vec::as_slice);
            Ring::counting(settled, layouts.of(before_growth), is_present, retiring)
        });

        let admitted = layouts.of(members);
        let issuers =
            network.stewards.iter().map(|it| (*it, issuer(&it.id, &token_keys))).collect();
        let absent = network.stewards.iter().map(|it| it.id).filter(is_missed).collect();
        Self {
            present,
            admitted,
            new,
            in_line,
            unheard,
            passes,
            issuers,
            token_keys,
            absent,
            table,
            ring,
            settled_ring,
        }
    }

    /// The roster as it would be if `gone` were silent too.
    pub fn without(&self, gone: &BTreeSet<ServerId>) -> Self {
        let stays = |it: &Member| !gone.contains(&it.id()) && self.member(&it.id()).is_some();
        Self {
            present: only(&self.present, stays),
            admitted: self.admitted.clone(),
            new: self.new.clone(),
            in_line: self.in_line.clone(),
            unheard: self.unheard.clone(),
            passes: self.passes.clone(),
            issuers: self.issuers.clone(),
            token_keys: self.token_keys.clone(),
            absent: self.absent.clone(),
            table: self.table.clone(),
            ring: self.ring.with_only(stays),
            settled_ring: self.settled_ring.as_ref().map(|it| it.with_only(stays)),
        }
    }

    /// A present server.
    pub fn member(&self, id: &ServerId) -> Option<&Member> {
        self.present.iter().find_map(|house| find(house, id))
    }

    /// A house's present servers, sorted by id.
    pub fn house(&self, house: House) -> &[Member] {
        &self.present[house.index()]
    }

    /// All present servers.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.present.iter().flatten()
    }

    /// The present middles and couriers.
    pub fn holders(&self) -> impl Iterator<Item = &Member> {
        HOLDER_HOUSES.iter().flat_map(|house| self.house(*house))
    }

    /// How many servers are present.
    pub fn len(&self) -> usize {
        self.present.iter().map(Vec::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A server that is present, silent or away.
    pub fn admitted(&self, id: &ServerId) -> Option<&Member> {
        House::ALL.into_iter().find_map(|house| find(self.admitted_in(house), id))
    }

    /// A house's present, silent and away servers, sorted by id. A client draws its guards from
    /// these, so neither an outage nor an old snapshot changes its list.
    pub fn admitted_in(&self, house: House) -> &[Member] {
        self.admitted[house.index()].members()
    }

    /// The same without those that are away. Every share or size of the fleet goes by these.
    pub fn counted_in(&self, house: House) -> &[Member] {
        self.ring.admitted(house).members()
    }

    /// Whether the server has been silent for days, or another has taken its place. It may still
    /// come back, and is then new.
    pub fn is_away(&self, id: &ServerId) -> bool {
        self.admitted(id).is_some_and(|it| find(self.counted_in(it.house), id).is_none())
    }

    /// Whether the server has joined or come back, and blocks have not been seen to spread since.
    pub fn is_new(&self, id: &ServerId) -> bool {
        self.new.contains(id)
    }

    /// Whether the stewards have approved the server, and have yet to let it in. They do so once it
    /// answers, and the fleet can safely grow further. It has no part in the fleet until then.
    pub fn is_waiting(&self, id: &ServerId) -> bool {
        find(&self.in_line, id).is_some() || self.is_unheard(id)
    }

    /// The servers that [wait](Self::is_waiting) and answer, sorted by id.
    pub fn waiting(&self) -> &[Member] {
        &self.in_line
    }

    /// Whether the server [waits](Self::is_waiting) and does not answer.
    pub fn is_unheard(&self, id: &ServerId) -> bool {
        find(&self.unheard, id).is_some()
    }

    /// Whether blocks may still lie by a [settled ring](Self::settled_ring) that is not the ring.
    pub fn is_growing(&self) -> bool {
        self.settled_ring.is_some()
    }

    pub fn standing(&self, id: &ServerId) -> Standing {
        match (self.member(id), self.admitted(id)) {
            (Some(_), _) => Standing::Present,
            (None, Some(_)) => Standing::Silent,
            (None, None) => Standing::Stranger,
        }
    }

    pub fn pass(&self, key: &PassKey) -> PassState {
        self.passes.get(key).copied().unwrap_or(PassState::Unknown)
    }

    /// Every current and retired pass.
    pub fn passes(&self) -> impl Iterator<Item = (&PassKey, &PassState)> {
        self.passes.iter()
    }

    /// The address of the feed that clients follow unless told not to.
    pub fn front_page(&self) -> Option<&[u8]> {
        match &self.table.get(&Subject::FrontPage)?.fact {
            Fact::FrontPage(address) => address.as_deref(),
            _ => None,
        }
    }

    /// Every present steward, with its encoded token keys of the latest periods; empty if none.
    pub fn issuers(&self) -> &[(Contact, Bytes)] {
        &self.issuers
    }

    /// The keys of every period and steward that there has been.
    pub fn token_keys(&self) -> &[Arc<TokenKeys>] {
        &self.token_keys
    }

    /// Whether a majority of the stewards say that `steward` has lately been down. Every reporter
    /// then leaves its signature out, so that it cannot sign for one alone and mark their tokens.
    pub fn is_absent(&self, steward: &ServerId) -> bool {
        self.absent.contains(steward)
    }

    pub fn ring(&self) -> &Ring {
        &self.ring
    }

    /// The ring without the new servers, which is where blocks lay before the fleet grew. It is
    /// [the ring](Self::ring) itself unless the fleet [is growing](Self::is_growing).
    pub fn settled_ring(&self) -> &Ring {
        self.settled_ring.as_ref().unwrap_or(&self.ring)
    }

    /// The present servers of the next house that `id` relays to, best first.
    pub fn neighbours(&self, id: &ServerId) -> Vec<Member> {
        let Some(from) = self.admitted(id) else { return Vec::new() };
        let next = from.house.next().map_or(&[][..], |house| self.house(house));
        let mut ranked: Vec<_> = next.iter().map(|to| (distance(from, to), to)).collect();
        ranked.sort_unstable_by_key(|(distance, _)| *distance);
        ranked.into_iter().take(NEIGHBOURS).map(|(_, to)| *to).collect()
    }

    /// Whether `to` is among `from`'s neighbours in this roster or one much like it.
    pub fn may_relay(&self, from: &ServerId, to: &ServerId) -> bool {
        let (Some(from), Some(to)) = (self.admitted(from), self.admitted(to)) else { return false };
        let limit = distance(from, to);
        let closer = self.house(to.house).iter().filter(|other| distance(from, other) < limit);
        from.house.next() == Some(to.house) && closer.count() < NEIGHBOURS + NEIGHBOURS_SLACK
    }
}

/// The houses that rings have had, so that the same servers' points are laid out only once.
struct Layouts {
    network_id: [u8; 32],
    known: Vec<Arc<Admitted>>,
}

impl Layouts {
    fn new(network_id: [u8; 32], last: Option<&Roster>) -> Self {
        let mut known = Vec::new();
        if let Some(last) = last {
            for ring in [last.ring(), last.settled_ring()] {
                known.extend(House::ALL.map(|house| ring.admitted(house).clone()));
            }
        }
        Self { network_id, known }
    }

    fn of(&mut self, houses: [Vec<Member>; 3]) -> [Arc<Admitted>; 3] {
        houses.map(|members| {
            if let Some(same) = self.known.iter().find(|it| it.members() == members) {
                return same.clone();
            }
            let house = Arc::new(Admitted::new(self.network_id, members));
            self.known.push(house.clone());
            house
        })
    }
}

/// Those of each house that are `wanted`.
fn only(houses: &[Vec<Member>; 3], wanted: impl Fn(&Member) -> bool) -> [Vec<Member>; 3] {
    houses.each_ref().map(|house| house.iter().copied().filter(&wanted).collect())
}

/// One steward's rows among `all`, as an encoded `IssuerKeys`.
fn issuer(steward: &ServerId, all: &[Arc<TokenKeys>]) -> Bytes {
    let own = Vec::from_iter(all.iter().filter(|it| it.steward == *steward));
    let latest = own[own.len().saturating_sub(PERIODS_IN_USE)..].iter();
    let periods = Vec::from_iter(latest.map(|it| (it.period, &it.tokens, it.permits)));
    own.last().map_or_else(Bytes::new, |it| wire::encode(&(it.draw_key, periods)).into())
}

fn find<'a>(sorted: &'a [Member], id: &ServerId) -> Option<&'a Member> {
    sorted.binary_search_by(|member| member.contact.id.cmp(id)).ok().map(|index| &sorted[index])
}

/// The rendezvous hash. It covers the salts, so a server cannot pick a key that suits its friend's.
fn distance(from: &Member, to: &Member) -> [u8; 32] {
    let (from_id, to_id) = (from.id(), to.id());
    let mut input = [0; 48];
    input[..8].copy_from_slice(&from.salt);
    input[8..16].copy_from_slice(&to.salt);
    input[16..].copy_from_slice(to_id.as_bytes());
    blake3::keyed_hash(from_id.as_bytes(), &input).into()
}
