//! The lists of versions 0.1 to 0.5, in which each steward named every server and pass.
//!
//! What a majority of them say is a network's first table, with the same salts, so no block moves.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, signing::Signature};

use crate::{
    BANDWIDTH_USUAL, BadUpdate, Fact, House, Known, Listing, Member, Network, Operator, PassState,
    Reason, Row, SERVERS_MAX, Standing, Table, Tag, TokenKeys,
    identity::{Contact, Identity, ServerId},
    wire,
};

const LABEL: &str = "lanternshelf 1 steward list";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedList {
    pub steward: u8,
    list: Arc<List<Entry, Notes>>,
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct List<E, N> {
    version: u64,
    signed_at: u64,
    entries: Vec<E>,
    notes: N,
    notes_changed: u64,
}

/// Format version 1 had none of the fields between the two tuples.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    admission: Admission,
    bandwidth: u64,
    alternate: Option<SocketAddr>,
    state: State,
}

type Admission = (Contact, House, u16, Operator, [u8; 8]);
/// The version that last described the server, its standing, and the version that last changed that.
type State = (u64, Standing, u64);
type Passes = Vec<(PassKey, PassState)>;
type Backing = (u64, u64, Vec<Contact>, Option<(u64, Signature)>);

/// Format version 1 had only the passes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Notes {
    /// Those in the state `Unknown` are marks for proposals.
    passes: Passes,
    front_page: Option<Bytes>,
    issuer: Bytes,
    backing: Option<Backing>,
}

impl SignedList {
    /// Reads a list from a file of format version 1.
    pub fn from_version_1(bytes: &[u8]) -> Result<Self, wire::Malformed> {
        let (steward, old, signature): (_, List<_, _>, _) = wire::decode(bytes)?;
        let List { version, signed_at, entries, notes: passes, notes_changed } = old;
        let entry = |(admission, state)| Entry {
            admission,
            bandwidth: BANDWIDTH_USUAL,
            alternate: None,
            state,
        };
        let (entries, notes) =
            (entries.into_iter().map(entry).collect(), Notes { passes, ..Notes::default() });
        let list = Arc::new(List { version, signed_at, entries, notes, notes_changed });
        Ok(Self { steward, list, signature })
    }

    /// Its next version, with each server at a new address. It lets tests run stored networks.
    pub fn moved(
        &self,
        network: &Network,
        steward: &Identity,
        to: impl Fn(&Contact) -> Contact,
    ) -> Self {
        let mut list = List { version: self.version() + 1, ..List::clone(&self.list) };
        list.entries.iter_mut().for_each(|it| it.admission.0 = to(&it.admission.0));
        let signature = steward.sign(LABEL, &list.message(network));
        Self { steward: self.steward, list: Arc::new(list), signature }
    }

    /// What its steward wanted and `table` does not have. `all` are the lists that it held.
    fn proposals(&self, table: &Table, all: &[&Self]) -> Vec<Row> {
        let entries = by_server(all.iter().copied());
        let servers = self.list.entries.iter().filter_map(|own| {
            let (member, listed) = (own.member(), table.listing(&own.member().id()));
            let mut others = entries.get(&member.id())?.iter().filter(|it| **it != own);
            let is_against = own.is_revoked()
                || self.has_mark(&[b"revoking", &member.salt, &member.id().as_bytes()[16..]]);
            match listed.map(|it| it.member) {
                Some(listed) if listed.salt != member.salt => None,
                // Version 0.4 kept the salt of a server that it admitted again.
                Some(_) if own.is_revoked() && others.any(|it| it.state.0 > own.state.2) => None,
                Some(_) if is_against => Some(Fact::Revoked(member.id())),
                Some(listed) => {
                    let is_latest =
                        others.all(|it| it.member() != listed || it.state.0 < own.state.0);
                    let wanted = Member { contact: listed.contact, ..member };
                    (is_latest && wanted != listed).then(|| Fact::server(wanted))
                }
                None => {
                    (!is_against && !others.any(|it| it.is_revoked())).then(|| Fact::server(member))
                }
            }
        });
        let passes = self.list.notes.passes.iter().filter_map(|(key, state)| match state {
            PassState::Current => Some(Fact::Pass(*key)),
            PassState::Retired => Some(Fact::Retired(*key)),
            PassState::Unknown => None,
        });
        let passes = passes.map(|fact| Row::after(None, fact)).filter(|row| !table.has(row));
        servers.map(|fact| table.next(fact)).chain(passes).collect()
    }

    pub(crate) fn version(&self) -> u64 {
        self.list.version
    }

    /// All that a list still says.
    pub(crate) fn view(&self) -> crate::List {
        let silent = self.list.entries.iter().filter(|it| it.state.1 != Standing::Present);
        let silent = silent.map(|it| Tag::of(&it.admission.0.id)).collect();
        crate::List { version: 0, signed_at: self.list.signed_at, silent, backing: None }
    }

    pub(crate) fn check(&self, network: &Network) -> Result<(), BadUpdate> {
        let steward = network.key_in(self.steward.into()).ok_or(BadUpdate::Forged)?;
        if !steward.signed(LABEL, &self.list.message(network), &self.signature) {
            return Err(BadUpdate::Forged);
        }
        // A repeated server would give one steward two votes.
        let servers = by_server([self]).len();
        let is_sound = servers == self.list.entries.len() && servers <= SERVERS_MAX;
        is_sound.then_some(()).ok_or(BadUpdate::Damaged)
    }

    fn has_mark(&self, parts: &[&[u8]]) -> bool {
        let start = parts.concat();
        let marks = self.list.notes.passes.iter().filter(|it| it.1 == PassState::Unknown);
        marks.map(|it| it.0.0.0).any(|key| key.starts_with(&start))
    }

    fn backs_front_page(&self, page: &Bytes) -> bool {
        let hash = blake3::derive_key("lanternshelf 5 front page", page);
        match self.has_mark(&[b"front page"]) {
            true => self.has_mark(&[b"front page", &hash[10..]]),
            false => self.list.notes.front_page.as_ref() == Some(page),
        }
    }
}

impl List<Entry, Notes> {
    /// The list in format version 1, followed by the rest if there is any.
    fn message(&self, network: &Network) -> Vec<u8> {
        let Notes { passes, front_page, issuer, backing } = &self.notes;
        let (old, added): (Vec<_>, Vec<_>) = self
            .entries
            .iter()
            .map(|it| ((it.admission, it.state), (it.bandwidth, it.alternate)))
            .unzip();
        let old = (self.version, self.signed_at, old, passes, self.notes_changed);
        let mut message = wire::encode(&(network.id, old));
        if added.iter().any(|added| *added != (BANDWIDTH_USUAL, None))
            || (front_page, issuer.len(), backing) != (&None, 0, &None)
        {
            message.extend(wire::encode(&(added, front_page, issuer, backing)));
        }
        message
    }
}

impl Entry {
    fn member(&self) -> Member {
        let (contact, house, points, operator, salt) = self.admission;
        Member { points, operator, bandwidth: self.bandwidth, ..Member::new(contact, house, salt) }
    }

    fn is_revoked(&self) -> bool {
        self.state.1 == Standing::Stranger
    }

    fn backs(&self, address: SocketAddr) -> bool {
        self.admission.0.address == address || self.alternate == Some(address)
    }
}

/// The votes with which `steward` stands by its list among the `old`, now that a snapshot has put
/// `table` in force. That may lack what was in force before, if its signers had missed a list.
pub fn votes(old: &Known, steward: &ServerId, table: &Table) -> Vec<(Row, Reason)> {
    let (all, own_signer) = (Vec::from_iter(old.old_lists()), old.network().steward(steward));
    let Some(own) = all.iter().find(|it| Some(it.steward.into()) == own_signer) else {
        return Vec::new();
    };
    let entries = by_server(all.iter().copied());
    // A listing takes the place only of a first one that the steward knew of.
    let is_open = |row: &Row| match (row.fact.listing(), table.get(&row.fact.subject())) {
        (Some(new), Some(now)) => {
            let is_now =
                |it: &&Entry| now.fact.listing().is_some_and(|now| now.member == it.member());
            now.version == 1
                && (old.table().get(&now.fact.subject()) == Some(now)
                    || entries[&new.member.id()].iter().any(is_now))
        }
        _ => true,
    };
    let with_reason = |row: Row| match row.fact {
        // The lists do not say who asked for a change, so its volunteer may withdraw any.
        Fact::Server(_) if row.version > 1 => (row, Reason::Requested),
        // A server that has been admitted again since stays.
        Fact::Revoked(_) => (Row::after(None, row.fact), Reason::Ordered),
        _ => (row, Reason::Ordered),
    };
    let votes = own.proposals(table, &all).into_iter().filter(is_open).map(with_reason);
    votes.filter(|it| !table.has(&it.0)).collect()
}

/// What the last stewards from before 0.6 had in force.
pub(crate) fn tally<'a>(network: &Network, lists: impl Iterator<Item = &'a SignedList>) -> Table {
    let [before, council] = network.last_old_councils();
    let signer = |list: &SignedList| {
        network.key_in(list.steward.into()).filter(|id| council.iter().any(|it| it.id == *id))
    };
    let lists = Vec::from_iter(lists.filter(|it| signer(it).is_some()));
    let has_list = |it: &&Contact| lists.iter().any(|list| signer(list) == Some(it.id));
    // A new steward began by voting for what was in force, and counted so until its list came.
    // Anyone can leave a list out, so those that remain must have been a majority before it.
    let is_awaited = council.iter().any(|it| network.is_newcomer(&it.id) && !has_list(&it));
    let were_enough = 2 * before.iter().filter(has_list).count() > before.len();
    let fewest = if is_awaited && were_enough { lists.len() } else { usize::MAX };
    let majority = fewest.min(council.len() / 2 + 1);
    let count =
        |test: &dyn Fn(&SignedList) -> bool| lists.iter().filter(|it| test(it)).count() >= majority;

    let servers = by_server(lists.iter().copied()).into_iter().filter_map(|(id, entries)| {
        let is_revoked = entries.iter().filter(|it| it.is_revoked()).count() >= majority;
        agreed(&entries, majority).map(Fact::server).or(is_revoked.then_some(Fact::Revoked(id)))
    });
    let passes = lists.iter().flat_map(|it| &it.list.notes.passes).filter_map(|&(key, _)| {
        let has = |list: &SignedList, state| list.list.notes.passes.contains(&(key, state));
        let is_known = count(&|it| has(it, PassState::Current) || has(it, PassState::Retired));
        let is_current = count(&|it| has(it, PassState::Current));
        is_known.then_some(if is_current { Fact::Pass(key) } else { Fact::Retired(key) })
    });
    let pages = || lists.iter().filter_map(|it| it.list.notes.front_page.as_ref());
    let front_page = (pages().find(|page| count(&|it| it.backs_front_page(page))))
        .or(pages().find(|page| count(&|it| it.list.notes.front_page.as_ref() == Some(page))));
    let facts = servers.chain(passes).chain(front_page.map(|it| Fact::FrontPage(Some(it.clone()))));
    let keys = lists.iter().flat_map(|list| {
        let (draw_key, periods): (_, Vec<_>) =
            wire::decode(&list.list.notes.issuer).unwrap_or_default();
        periods.into_iter().take(4).filter_map(move |(period, tokens, permits)| {
            let keys = TokenKeys { steward: signer(list)?, period, draw_key, tokens, permits };
            // Not final: 0.4 drew its keys at random, so a restore loses them.
            Some(Row { version: 1, fact: Fact::Keys(Arc::new(keys)) })
        })
    });
    facts.map(|fact| Row::after(None, fact)).chain(keys).filter(|it| it.fact.is_sound()).collect()
}

fn by_server<'a>(
    lists: impl IntoIterator<Item = &'a SignedList>,
) -> BTreeMap<ServerId, Vec<&'a Entry>> {
    let mut servers = BTreeMap::<_, Vec<_>>::new();
    for entry in lists.into_iter().flat_map(|it| &it.list.entries) {
        servers.entry(entry.admission.0.id).or_default().push(entry);
    }
    servers
}

/// What a majority admit, given each list's entry for one server.
fn agreed(entries: &[&Entry], majority: usize) -> Option<Listing> {
    let backers_of = |member: Member| {
        entries.iter().filter(move |it| !it.is_revoked() && it.member().is_same_admission(&member))
    };
    let mut member =
        entries.iter().map(|it| it.member()).find(|it| backers_of(*it).count() >= majority)?;
    let backers = Vec::from_iter(backers_of(member));
    let count =
        |test: &dyn Fn(&Entry) -> bool| backers.iter().filter(|it| test(it)).count() >= majority;
    let listed = || backers.iter().map(|it| it.admission.0.address);
    let backed = || {
        let all = listed().chain(backers.iter().filter_map(|it| it.alternate));
        all.filter(|address| count(&|it| it.backs(*address)))
    };
    member.contact.address = listed()
        .find(|address| count(&|it| it.admission.0.address == *address))
        .or(backed().min())?;
    let points = backers.iter().map(|it| it.admission.2);
    member.points = points.filter(|points| count(&|it| it.admission.2 >= *points)).max()?;
    let rates = backers.iter().map(|it| it.bandwidth);
    member.bandwidth = rates.filter(|rate| count(&|it| it.bandwidth >= *rate)).max()?;
    // A second address may be one that the server has left, so only a move under way goes on.
    let moving_to =
        backed().find(|to| *to != member.contact.address && listed().any(|it| it == *to));
    let is_split = !count(&|it| it.admission.0.address == member.contact.address);
    Some(Listing { moving_to: moving_to.filter(|_| is_split), ..member.into() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Amendment, Known, Snapshot,
        tests::{council, key, member, network},
    };

    fn entry(member: Member, standing: Standing, described: u64) -> Entry {
        let Member { contact, house, points, operator, salt, bandwidth, .. } = member;
        let (admission, state) =
            ((contact, house, points, operator, salt), (described, standing, described));
        Entry { admission, bandwidth, alternate: None, state }
    }

    fn signed(network: &Network, steward: u8, entries: Vec<Entry>) -> SignedList {
        let list =
            List { version: 9, signed_at: 9, entries, notes: Notes::default(), notes_changed: 0 };
        let signature = key(steward).sign(LABEL, &list.message(network));
        SignedList { steward, list: Arc::new(list), signature }
    }

    fn known(entries: [Vec<Entry>; 3]) -> Known {
        let lists = (0..).zip(entries).map(|(steward, it)| signed(&network(), steward, it));
        Known::from_parts(network(), None, Vec::new(), lists.collect()).unwrap()
    }

    fn proposals(known: &Known) -> Vec<Vec<Fact>> {
        let all = Vec::from_iter(known.old_lists());
        all.iter()
            .map(|it| it.proposals(known.table(), &all).into_iter().map(|it| it.fact).collect())
            .collect()
    }

    #[test]
    fn what_a_majority_listed_is_carried_over_and_what_one_proposed_becomes_its_vote() {
        let [kept, out, new] = [0, 1, 2].map(member);
        let (faster, of) = (Member { bandwidth: 2 * kept.bandwidth, ..kept }, |it| {
            entry(it, Standing::Present, 1)
        });
        let known = known([
            vec![entry(faster, Standing::Present, 5), entry(out, Standing::Stranger, 1)],
            vec![of(kept), entry(out, Standing::Stranger, 1), of(new)],
            vec![of(kept), of(out)],
        ]);
        let facts = Vec::from_iter(known.table().rows().map(|it| it.fact.clone()));
        assert_eq!(facts, [Fact::server(kept), Fact::Revoked(out.id())]);
        assert_eq!(
            proposals(&known),
            [vec![Fact::server(faster)], vec![Fact::server(new)], vec![]]
        );
    }

    /// B1060 and B1065. The snapshot's signers had missed the second steward's last list.
    #[test]
    fn a_steward_votes_for_what_the_first_snapshot_lacks_and_for_nothing_decided_since() {
        let [kept, out, new] = [0, 1, 2].map(member);
        let faster = Member { bandwidth: 2 * kept.bandwidth, ..kept };
        let of = |it| entry(it, Standing::Present, 1);
        let late =
            vec![entry(faster, Standing::Present, 5), entry(out, Standing::Stranger, 1), of(new)];
        let old = known([late.clone(), late, vec![of(kept), of(out)]]);
        let mut table = Table::from_iter([kept, out].map(|it| Row::after(None, Fact::server(it))));
        let cast = |table: &Table| votes(&old, &ServerId::of(&key(1)), table);
        let lacking = [
            (table.next(Fact::server(faster)), Reason::Requested),
            (table.next(Fact::Revoked(out.id())), Reason::Ordered),
            (table.next(Fact::server(new)), Reason::Ordered),
        ];
        assert_eq!(cast(&table), lacking);
        for fact in [
            Fact::server(kept),
            Fact::Revoked(out.id()),
            Fact::server(out),
            Fact::Revoked(new.id()),
        ] {
            table.extend([table.next(fact)]);
        }
        assert_eq!(cast(&table), []);
    }

    /// What the lists of `signers` put in force after stewards 0 to `before - 1` have made way for
    /// `after`, if each names one server.
    fn servers_after_a_change(before: u8, after: &[u8], signers: &[u8]) -> usize {
        let founders = Vec::from_iter(0..before);
        let mut network = Network::new(council(&founders), network().grace, true);
        let (stewards, round) = (council(after), 0u64);
        let message = wire::encode(&(network.id, 0u64, None::<()>, &stewards, round));
        let sign = |it: &u8| (*it, key(*it).sign("lanternshelf 2 amendment", &message));
        let signatures = founders.iter().map(sign).collect();
        network.amend(Amendment { stewards, round, signatures, tables: None }).unwrap();
        let list = |it: &u8| signed(&network, *it, vec![entry(member(0), Standing::Present, 1)]);
        let lists = signers.iter().map(list).collect();
        Known::from_parts(network, None, Vec::new(), lists).unwrap().table().listings().count()
    }

    /// Anyone can leave lists out of a file, and it keeps its fingerprint.
    #[test]
    fn one_steward_makes_no_roster_by_leaving_out_a_newcomers_list() {
        assert_eq!(servers_after_a_change(3, &[0, 1, 3], &[0]), 0);
        assert_eq!(servers_after_a_change(3, &[0, 3, 4], &[3]), 0);
        assert_eq!(servers_after_a_change(5, &[0, 1, 2, 3, 4, 5], &[0, 1]), 0);
        // Those who were a majority before the newcomer came still are.
        assert_eq!(servers_after_a_change(1, &[0, 1], &[0]), 1);
        assert_eq!(servers_after_a_change(3, &[0, 1, 2, 3], &[0, 1]), 1);
    }

    /// B131. Version 0.4 kept the salt, so only the dates of the admissions tell the two apart.
    #[test]
    fn a_revocation_is_carried_over_unless_the_server_was_admitted_again_since() {
        for (again, offered) in [(1, vec![Fact::Revoked(member(0).id())]), (7, vec![])] {
            let revoked = Entry {
                state: (1, Standing::Stranger, 5),
                ..entry(member(0), Standing::Stranger, 1)
            };
            let of = |described| vec![entry(member(0), Standing::Present, described)];
            assert_eq!(proposals(&known([of(1), of(again), vec![revoked]]))[2], offered);
        }
    }

    /// B218. Version 0.4 left the old address as the alternate.
    #[test]
    fn a_move_that_is_finished_leaves_no_way_back() {
        let alternate = Some(member(9).contact.address);
        let known = known(
            [(); 3].map(|()| vec![Entry { alternate, ..entry(member(0), Standing::Present, 1) }]),
        );
        assert_eq!(known.table().listing(&member(0).id()), Some(&member(0).into()));
    }

    #[test]
    fn stewards_that_have_lost_the_old_lists_do_not_empty_the_roster() {
        let mut known = known([(); 3].map(|()| vec![entry(member(0), Standing::Present, 1)]));
        let empty = Snapshot::signed(Table::default(), &network(), &[key(0), key(1)]);
        assert_eq!(known.apply(empty.since(0).into()), Err(BadUpdate::Rival));
        assert_eq!(known.table().listings().count(), 1);
    }
}
