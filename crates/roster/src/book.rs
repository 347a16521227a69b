//! One steward's copy of one table, with the votes that wait and the proof of every row.
//!
//! The table is the snapshots that the steward holds, and each row that a majority has voted for
//! since. It only grows, and it is all that the steward ever signs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;

use crate::{
    BadUpdate, Delta, Hash, Network, PASSES_MAX, Reason, Row, Seal, Shelf, Snapshot, Subject,
    Table, TableName, Vote,
    identity::{Identity, ServerId},
    snapshot::Proof,
};

/// The most that one steward can make another keep, of votes that wait and of those observed.
const VOTES_MAX: usize = PASSES_MAX;
const OBSERVED_MAX: usize = 2048;
/// A steward signs an amendment anew at most every two seconds, and its lists spread faster.
const NAMED_MAX: usize = 4;

/// What a steward must save before it shows its [`Stance`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Vote(Vote),
    /// A majority's votes for one row.
    Certificate(Vec<Vote>),
    Snapshot(Delta),
}

/// Where a steward stands now. It replaces the last one, and is neither saved nor passed on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stance {
    pub observed: Vec<Vote>,
    /// Its signature on its table.
    pub signed: Option<(TableName, Signature)>,
    /// Of the snapshots that it holds.
    pub seals: Vec<Seal>,
    /// Whether it lacks the table that the last council handed over.
    pub is_waiting: bool,
}

#[derive(Clone, Debug)]
pub struct Book {
    shelf: Shelf,
    network: Arc<Network>,
    /// Of one era, and none included in another. There are several only after a lie or a restore.
    snapshots: Vec<Snapshot>,
    /// What the lists from before 0.6 add up to, until there is a snapshot.
    carried: Option<Arc<Table>>,
    certificates: BTreeMap<Subject, Vec<Vote>>,
    /// By signer. All are for rows that `table` does not have, as are the certificates for `settled`.
    votes: BTreeMap<u8, BTreeMap<Subject, Vote>>,
    /// By signer, and checked. A steward that cannot be heard has none.
    stances: BTreeMap<u8, Stance>,
    /// Rows in force that another of the same version would replace. A vote that was taken back
    /// can complete such a one, so the stewards vote for what is in force again, a version higher.
    contested: BTreeSet<Row>,
    /// The tables that our signatures on the next amendment name.
    named: Vec<(TableName, Arc<Table>)>,
    /// The snapshots together.
    settled: Arc<Table>,
    table: Arc<Table>,
    name: Option<TableName>,
    unsaved: Vec<Entry>,
}

impl Book {
    /// Reads back what [`Self::unsaved`] or [`Self::entries`] gave.
    pub fn new<'a>(
        shelf: Shelf,
        network: Arc<Network>,
        saved: impl IntoIterator<Item = &'a Entry>,
    ) -> Self {
        let (snapshots, carried, certificates, votes, stances, settled, table, name, unsaved) =
            Default::default();
        let mut book = Self {
            shelf,
            network,
            snapshots,
            carried,
            certificates,
            votes,
            stances,
            contested: BTreeSet::new(),
            named: Vec::new(),
            settled,
            table,
            name,
            unsaved,
        };
        for entry in saved {
            match entry {
                Entry::Vote(vote) => book.put_vote(vote.clone()),
                Entry::Certificate(votes) => book.put_certificate(votes.clone()),
                Entry::Snapshot(delta) => {
                    delta
                        .applied_to(book.snapshots.last())
                        .into_iter()
                        .for_each(|it| book.put_snapshot(it));
                }
            }
        }
        book.review();
        book.unsaved.clear();
        book
    }

    /// Every row that is decided, whether or not a snapshot has it yet.
    pub fn table(&self) -> &Arc<Table> {
        &self.table
    }

    /// The rows that a majority has signed for in a snapshot.
    pub fn settled(&self) -> &Arc<Table> {
        &self.settled
    }

    pub fn snapshots(&self) -> &[Snapshot] {
        &self.snapshots
    }

    pub fn hash(&mut self) -> Hash {
        self.table_name().hash
    }

    /// Keeps the table as it is now, since an amendment that names it may win after it has grown.
    pub fn keep_for_handover(&mut self) {
        let name = self.table_name();
        if self.named.last().is_none_or(|it| it.0 != name) {
            self.named.drain(..self.named.len().saturating_sub(NAMED_MAX - 1));
            self.named.push((name, self.table.clone()));
        }
    }

    /// The votes of the steward numbered `signer` that wait for a majority, other than those observed.
    pub fn votes_of(&self, signer: u8) -> impl Iterator<Item = &Vote> {
        let votes = self.votes.get(&signer).into_iter().flat_map(BTreeMap::values);
        votes.filter(|it| it.reason != Reason::Withdrawn)
    }

    /// Every steward's, by signer.
    pub fn votes(&self) -> impl Iterator<Item = &Vote> {
        self.votes.keys().flat_map(|signer| self.votes_of(*signer))
    }

    /// The last that each steward has signed about `subject`, which may be a withdrawal.
    pub fn votes_on(&self, subject: Subject) -> impl Iterator<Item = &Vote> {
        self.votes.values().filter_map(move |votes| votes.get(&subject))
    }

    /// The votes that the stewards who can be heard cast by themselves.
    pub fn observed(&self) -> impl Iterator<Item = &Vote> {
        self.stances.values().flat_map(|it| &it.observed).filter(|it| self.is_open(&it.row))
    }

    /// Whether it may be signed: it holds all that any earlier council put in force. If the whole
    /// council lacks that, nobody has it any more, and they start from what they have.
    pub fn is_seated(&self) -> bool {
        let waiting = self.stances.values().filter(|it| it.is_waiting).count();
        !self.is_waiting() || waiting == self.network.stewards.len()
    }

    /// Takes what has changed since the last call.
    pub fn unsaved(&mut self) -> Vec<Entry> {
        std::mem::take(&mut self.unsaved)
    }

    /// The fewest entries that give this book.
    pub fn entries(&self) -> Vec<Entry> {
        let snapshots = self.snapshots.iter().map(|it| Entry::Snapshot(it.since(0)));
        let certificates = self.certificates.values().cloned().map(Entry::Certificate);
        let votes = self.votes.values().flat_map(BTreeMap::values).cloned().map(Entry::Vote);
        snapshots.chain(certificates).chain(votes).collect()
    }

    /// Follows the chain of stewards, and the lists from before 0.6.
    pub fn follow(&mut self, network: &Arc<Network>, carried: Option<&Arc<Table>>) {
        if self.carried.as_ref() != carried {
            self.carried = carried.cloned();
            self.review();
        }
        let is_amended = network.amendments() != self.network.amendments();
        if is_amended {
            self.stances.clear();
        }
        self.network = network.clone();
        if self.is_waiting()
            && let Some(amendment) = network.chain.amendments.last()
            && let Some(hashes) = network.handover()
            && let Some((name, table)) = self.table_with(hashes[self.shelf as usize])
        {
            let name = TableName { council: network.amendments() - 1, is_handover: true, ..name };
            let seal = Seal { mark: name, proof: Proof::Handover(amendment.clone()) };
            self.put_snapshot(Snapshot::new(seal, table, self.snapshots.last(), &BTreeMap::new()));
        }
        if is_amended {
            self.named.clear();
            self.review();
        }
    }

    /// Takes in another book's entry, if it is genuine and new.
    pub fn take(&mut self, entry: Entry) -> Result<(), BadUpdate> {
        let is_sound = |vote: &Vote| {
            vote.row.fact.subject().shelf() == self.shelf
                && (self.votes_on(vote.row.fact.subject()).any(|it| it == vote)
                    || vote.is_genuine(&self.network))
        };
        match entry {
            Entry::Vote(vote) => {
                let own = self.votes.get(&vote.steward);
                let last = own.and_then(|it| it.get(&vote.row.fact.subject()));
                let has_room = last.is_some() || own.is_none_or(|it| it.len() < VOTES_MAX);
                if has_room
                    && last.is_none_or(|it| it.serial < vote.serial)
                    && self.is_open(&vote.row)
                {
                    (vote.reason != Reason::Observed && is_sound(&vote))
                        .then_some(())
                        .ok_or(BadUpdate::Forged)?;
                    let row = vote.row.clone();
                    self.put_vote(vote);
                    self.certify(&row);
                }
            }
            Entry::Certificate(votes) => {
                if !self.table.has(&votes.first().ok_or(BadUpdate::Forged)?.row) {
                    (self.is_certificate(&votes) && votes.iter().all(is_sound))
                        .then_some(())
                        .ok_or(BadUpdate::Forged)?;
                    if !self.contest(&votes[0].row) {
                        self.put_certificate(votes);
                    }
                }
            }
            Entry::Snapshot(delta) if self.wants(&delta.seal.mark) => {
                delta
                    .seal
                    .is_genuine(self.shelf, &self.network)
                    .then_some(())
                    .ok_or(BadUpdate::Forged)?;
                self.put_snapshot(delta.applied_to(self.snapshots.last())?);
            }
            Entry::Snapshot(_) => {}
        }
        Ok(())
    }

    /// Whether the snapshot with this name may hold anything for us. Former stewards' keys may have
    /// been stolen since, so theirs count only while there is nothing better.
    pub fn wants(&self, name: &TableName) -> bool {
        let is_present = name.council + usize::from(name.is_handover) == self.network.amendments();
        let is_handed =
            self.network.handover().is_some_and(|it| it[self.shelf as usize] == name.hash);
        (is_present || self.is_waiting() && (is_handed || self.is_seated()))
            && self
                .snapshots
                .iter()
                .all(|it| it.seal.mark != *name && it.seal.mark.era() <= name.era())
    }

    /// Notes where the steward numbered `signer` stands, or that it cannot be heard.
    pub fn hear(&mut self, signer: u8, stance: Option<Stance>) {
        let old = self.stances.remove(&signer).unwrap_or_default();
        let Some((mut stance, steward)) = stance.zip(self.network.steward_in(signer.into())) else {
            return;
        };
        let (shelf, network) = (self.shelf, &self.network);
        if stance.observed != old.observed {
            stance.observed.truncate(OBSERVED_MAX);
            stance.observed.retain(|it| {
                (it.steward, it.reason, it.row.fact.subject().shelf())
                    == (signer, Reason::Observed, shelf)
                    && (old.observed.contains(it) || it.is_genuine(network))
            });
        }
        if stance.signed != old.signed {
            stance.signed.take_if(|(name, it)| !name.is_signed(shelf, network, &steward.id, it));
        }
        let rows = Vec::from_iter(stance.observed.iter().map(|it| it.row.clone()));
        let seals = std::mem::take(&mut stance.seals);
        self.stances.insert(signer, stance);
        rows.iter().for_each(|row| self.certify(row));
        let name = self.table_name();
        let signers = self
            .stances
            .iter()
            .filter_map(|(signer, it)| Some((*signer, it.signed.filter(|it| it.0 == name)?.1)));
        let signatures = Vec::from_iter(signers);
        if signatures.len() >= self.network.majority() && self.wants(&name) {
            self.seal_table(Seal { mark: name, proof: Proof::Signatures(signatures) });
        }
        // Nearly always its snapshot is of our own table, and nothing need be fetched.
        let fits = |it: &Seal| {
            (it.mark.height, it.mark.hash) == (name.height, name.hash) && self.wants(&it.mark)
        };
        if let Some(seal) =
            seals.into_iter().find(fits).filter(|it| it.is_genuine(self.shelf, &self.network))
        {
            self.seal_table(seal);
        }
    }

    /// Our own stance, with these observed votes. A steward that has signed an amendment has named
    /// its last table there, so it `may_sign` no other.
    pub fn stand(&mut self, me: &Identity, mut observed: Vec<Vote>, may_sign: bool) -> Stance {
        let Some(signer) = self.network.steward(&ServerId::of(me)).map(|it| it as u8) else {
            return Stance::default();
        };
        self.contested.retain(|it| self.settled.get(&it.fact.subject()) == Some(it));
        let again = self.contested.iter().map(|it| Row::after(Some(it), it.fact.clone()));
        observed
            .extend(again.filter_map(|it| Vote::new(&self.network, me, 0, Reason::Observed, it)));
        let mut signed = self.stances.get(&signer).and_then(|it| it.signed);
        let mut stance =
            Stance { observed, signed, seals: Vec::new(), is_waiting: self.is_waiting() };
        self.hear(signer, Some(stance.clone()));
        if self.is_waiting() && self.is_seated() {
            self.review();
        }
        let name = self.table_name();
        let is_displaced = |row: &Row| {
            self.table
                .get(&row.fact.subject())
                .is_some_and(|it| it.version == row.version && it != row)
        };
        let may_sign = may_sign && !self.contested.iter().any(is_displaced);
        if may_sign && self.is_seated() && signed.is_none_or(|it| it.0 != name) {
            signed = Some((name, name.sign(self.shelf, &self.network, me)));
            self.hear(signer, Some(Stance { signed, ..stance.clone() }));
        }
        stance.seals = self.snapshots.iter().map(|it| it.seal.clone()).collect();
        Stance { signed, ..stance }
    }

    fn is_open(&self, row: &Row) -> bool {
        self.table.get(&row.fact.subject()).is_none_or(|it| it.version < row.version)
    }

    /// Notes whether `row`, which has a majority's votes, contests a row in force.
    fn contest(&mut self, row: &Row) -> bool {
        let is_rival =
            |it: &&Row| it.version == row.version && row.version < Row::FINAL && *it < row;
        let in_force = self.settled.get(&row.fact.subject()).filter(is_rival);
        self.contested.extend(in_force.cloned());
        in_force.is_some()
    }

    fn table_with(&mut self, hash: Hash) -> Option<(TableName, Arc<Table>)> {
        let now = (self.table_name(), self.table.clone());
        let sealed = self.snapshots.iter().map(|it| (it.seal.mark, it.table.clone()));
        sealed.chain(self.named.iter().cloned()).chain([now]).find(|it| it.0.hash == hash)
    }

    fn is_waiting(&self) -> bool {
        let council = |it: &Snapshot| it.seal.mark.council + usize::from(it.seal.mark.is_handover);
        self.network.handover().is_some()
            && self.snapshots.last().is_none_or(|it| council(it) < self.network.amendments())
    }

    fn table_name(&mut self) -> TableName {
        let council = self.network.amendments();
        TableName {
            council,
            ..*self.name.get_or_insert_with(|| TableName::of(&self.table, council))
        }
    }

    fn is_certificate(&self, votes: &[Vote]) -> bool {
        votes.len() >= self.network.majority()
            && votes.is_sorted_by(|a, b| a.steward < b.steward)
            && votes.iter().all(|it| {
                it.is_for(&votes[0].row) && self.network.steward_in(it.steward.into()).is_some()
            })
    }

    fn certify(&mut self, row: &Row) {
        let observed = self.stances.values().flat_map(|it| &it.observed);
        let backers = self.votes_on(row.fact.subject()).chain(observed).filter(|it| it.is_for(row));
        let backers = BTreeMap::from_iter(backers.map(|it| (it.steward, it)));
        if backers.len() >= self.network.majority() && self.is_open(row) {
            self.put_certificate(backers.into_values().cloned().collect());
        }
    }

    fn put_vote(&mut self, vote: Vote) {
        self.unsaved.push(Entry::Vote(vote.clone()));
        self.votes.entry(vote.steward).or_default().insert(vote.row.fact.subject(), vote);
    }

    fn put_certificate(&mut self, votes: Vec<Vote>) {
        let (row, subject) = (votes[0].row.clone(), votes[0].row.fact.subject());
        for votes in self.votes.values_mut() {
            if votes.get(&subject).is_some_and(|it| it.row.version <= row.version) {
                votes.remove(&subject);
            }
        }
        Arc::make_mut(&mut self.table).extend([row]);
        self.unsaved.push(Entry::Certificate(votes.clone()));
        self.certificates.insert(subject, votes);
        self.name = None;
    }

    fn seal_table(&mut self, seal: Seal) {
        self.put_snapshot(Snapshot::new(
            seal,
            self.table.clone(),
            self.snapshots.last(),
            &BTreeMap::new(),
        ));
    }

    fn put_snapshot(&mut self, new: Snapshot) {
        let era = new.seal.mark.era();
        if self
            .snapshots
            .iter()
            .any(|it| it.seal.mark.era() == era && it.table.includes(&new.table))
        {
            return;
        }
        let last = self.snapshots.last().filter(|it| {
            new.table.includes(&it.table) && new.seal.mark.height > it.seal.mark.height
        });
        self.unsaved.push(Entry::Snapshot(new.since(last.map_or(0, |it| it.seal.mark.height))));
        self.snapshots.retain(|it| it.seal.mark.era() == era && !new.table.includes(&it.table));
        self.snapshots.push(new);
        self.review();
    }

    /// Adds the table up afresh, and drops what it has overtaken and what former stewards signed.
    fn review(&mut self) {
        let mut tables = self.snapshots.iter().map(|it| &it.table).chain(&self.carried);
        self.settled = tables.next().cloned().unwrap_or_default();
        tables.for_each(|it| Arc::make_mut(&mut self.settled).extend(it.rows().cloned()));
        (self.table, self.name) = (self.settled.clone(), None);
        for (subject, votes) in std::mem::take(&mut self.certificates) {
            // A waiting book keeps the last council's, which may be in the table that it handed over.
            if !self.settled.has(&votes[0].row)
                && (!self.is_seated() || self.is_certificate(&votes))
            {
                self.contest(&votes[0].row);
                Arc::make_mut(&mut self.table).extend([votes[0].row.clone()]);
                self.certificates.insert(subject, votes);
            }
        }
        self.votes.retain(|signer, votes| {
            votes.retain(|subject, it| {
                self.table.get(subject).is_none_or(|row| row.version < it.row.version)
            });
            !self.network.is_former(usize::from(*signer))
        });
        let rows = BTreeSet::from_iter(self.votes().map(|it| it.row.clone()));
        rows.iter().for_each(|row| self.certify(row));
    }
}
