//! A whole table under a majority's signatures, and the difference between two of them.
//!
//! Only whole tables are signed. The receiver of a difference rebuilds the whole and checks that,
//! so anyone can make one, and nobody can leave out a row of their choice.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;

use crate::{
    Amendment, BadUpdate, Hash, Network, Row, Shelf, Subject, Table,
    identity::{Identity, ServerId},
    wire,
};

const LABEL: &str = "lanternshelf 6 snapshot";

/// Names a snapshot. A later one is greater, unless the two are rivals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableName {
    /// How many amendments came before its signers.
    pub council: usize,
    /// Whether it is the table that they left to their successors, which is not in force.
    pub is_handover: bool,
    pub height: u64,
    pub hash: Hash,
}

/// A table's name, with the proof that a majority signed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub mark: TableName,
    pub(crate) proof: Proof,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Proof {
    /// By signer, in rising order.
    Signatures(Vec<(u8, Signature)>),
    Handover(Amendment),
}

/// Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub(crate) seal: Seal,
    pub(crate) table: Arc<Table>,
    /// For each row, a height by which it had been written. Nobody signs these: a wrong one only
    /// makes a difference that does not fit.
    written: Arc<[u64]>,
}

/// Brings a table up to a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub seal: Seal,
    /// The lowest height that it applies to; 0 when it holds the whole table.
    pub base: u64,
    /// The rows, each after the height that the table has gained since it was written.
    pub(crate) rows: Bytes,
}

impl TableName {
    pub(crate) fn of(table: &Table, council: usize) -> Self {
        Self { council, is_handover: false, height: table.height(), hash: table.hash() }
    }

    /// Snapshots of one era merge. One of a later era replaces them.
    pub(crate) fn era(&self) -> (usize, bool) {
        (self.council, self.is_handover)
    }

    pub(crate) fn sign(&self, shelf: Shelf, network: &Network, steward: &Identity) -> Signature {
        steward.sign(LABEL, &wire::encode(&(network.id, shelf, self)))
    }

    pub(crate) fn is_signed(
        &self,
        shelf: Shelf,
        network: &Network,
        by: &ServerId,
        signature: &Signature,
    ) -> bool {
        by.signed(LABEL, &wire::encode(&(network.id, shelf, self)), signature)
    }
}

impl Seal {
    /// Whether a majority of the council that it names signed it.
    pub fn is_genuine(&self, shelf: Shelf, network: &Network) -> bool {
        let Self { mark: name, proof } = self;
        match proof {
            Proof::Signatures(signatures) => {
                let is_signed =
                    |by: &_, signature: &_| name.is_signed(shelf, network, by, signature);
                !name.is_handover && network.is_majority(name.council, signatures, is_signed)
            }
            Proof::Handover(amendment) => {
                name.is_handover
                    && amendment.tables.is_some_and(|it| it[shelf as usize] == name.hash)
                    && network.council(name.council.saturating_add(1)) == Some(&amendment.stewards)
                    && network.has_passed(name.council, amendment)
            }
        }
    }
}

impl Snapshot {
    /// Signs a roster's table with a majority of the present stewards' keys at hand.
    pub fn signed<'a>(
        table: Table,
        network: &Network,
        stewards: impl IntoIterator<Item = &'a Identity>,
    ) -> Self {
        let name = TableName::of(&table, network.amendments());
        let sign = |steward| {
            let signer = network.steward(&ServerId::of(steward))?;
            Some((signer as u8, name.sign(Shelf::Roster, network, steward)))
        };
        let signatures = BTreeMap::from_iter(stewards.into_iter().filter_map(sign));
        let seal = Seal { mark: name, proof: Proof::Signatures(Vec::from_iter(signatures)) };
        Self::new(seal, Arc::new(table), None, &BTreeMap::new())
    }

    /// `last` is the snapshot that the node had before, and `hints` what the sender said.
    pub(crate) fn new(
        seal: Seal,
        table: Arc<Table>,
        last: Option<&Self>,
        hints: &BTreeMap<Subject, u64>,
    ) -> Self {
        let floor = last.map_or(0, |it| it.seal.mark.height) + 1;
        let mut old = last.into_iter().flat_map(Self::dated_rows).peekable();
        let written = table.0.iter().map(|(subject, row)| {
            while old.next_if(|it| it.1.fact.subject() < *subject).is_some() {}
            let hint = || hints.get(subject).map_or(u64::MAX, |hint| floor.max(*hint));
            old.next_if(|it| it.1 == row).map_or_else(hint, |it| it.0).min(seal.mark.height)
        });
        Self { written: written.collect(), seal, table }
    }

    pub fn seal(&self) -> &Seal {
        &self.seal
    }

    pub fn table(&self) -> &Arc<Table> {
        &self.table
    }

    /// Each row, after a height by which it had been written.
    pub fn dated_rows(&self) -> impl Iterator<Item = (u64, &Row)> {
        self.written.iter().copied().zip(self.table.rows())
    }

    /// What a table of height `base` lacks.
    pub fn since(&self, base: u64) -> Delta {
        let new = self.dated_rows().filter(|it| base == 0 || it.0 > base);
        let rows = Vec::from_iter(new.map(|(at, row)| (self.seal.mark.height - at, row)));
        Delta { seal: self.seal.clone(), base, rows: wire::encode(&rows).into() }
    }
}

impl Delta {
    /// The snapshot that it makes of `last`. The seal is not checked.
    pub fn applied_to(&self, last: Option<&Snapshot>) -> Result<Snapshot, BadUpdate> {
        let name = self.seal.mark;
        let mut table = match last {
            _ if self.base == 0 => Table::default(),
            Some(last) if last.seal.mark.height >= self.base => Table::clone(&last.table),
            _ => return Err(BadUpdate::Gap),
        };
        let rows: Vec<(u64, Row)> = wire::decode(&self.rows).map_err(|_| BadUpdate::Damaged)?;
        let mut hints = BTreeMap::new();
        for (age, row) in rows {
            hints.insert(row.fact.subject(), name.height.saturating_sub(age));
            table.0.insert(row.fact.subject(), row);
        }
        if (table.height(), table.hash()) != (name.height, name.hash) {
            return Err(BadUpdate::Damaged);
        }
        Ok(Snapshot::new(self.seal.clone(), Arc::new(table), last, &hints))
    }
}
