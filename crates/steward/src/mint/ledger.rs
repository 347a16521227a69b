//! All that a steward records about rationed passes. It holds no name, time or address.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, signing::Signature};
use shelf_net::{
    identity::ServerId,
    records::State,
    roster::{Fact, Row},
    token::{
        Period,
        bundle::{BundleName, DrawHash},
    },
};
use zeroize::Zeroizing;

use super::{Grant, Standing, bundles::Bundles, old_stops::OldStop};

/// Whether a ledger has all the bundles that its steward has voted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Counts {
    Whole,
    /// It was cut short, or was begun before the steward had caught up and may succeed a lost one.
    Unchecked,
    /// An earlier ledger had bundles for the periods up to this one.
    LostThrough(Period),
    /// Its steward joined in this period, and has yet to learn what the others had issued by then.
    JoinedIn(Period),
}

/// The ledger, as its records add up.
#[derive(Default)]
pub struct Ledger {
    /// What a version before 0.6 had granted. Grants are now rows of the stewards' second table.
    old_grants: BTreeMap<PassKey, Grant>,
    /// The stewards' signatures on stops, which 0.5 passed on.
    pub(super) old_stops: BTreeMap<PassKey, OldStop>,
    /// Secret token keys, in PKCS #8.
    pub(super) keys: BTreeMap<Period, Zeroizing<Vec<u8>>>,
    pub(super) drawn: BTreeMap<(Period, PassKey), Bundles>,
    /// Who has been a steward while each period could be drawn.
    pub(super) served: BTreeSet<(Period, ServerId)>,
    /// The last period that a version before 0.6 may have issued for. `None` in a ledger of theirs.
    pub(super) old_through: Option<Period>,
    /// `None` if there has never been a doubt.
    pub(super) counts: Option<Counts>,
    /// It has every bundle that was won before this many amendments. `None` until it has
    /// first caught up.
    pub(super) council: Option<usize>,
}

/// One change to the ledger. `Owed` to `Claimed` are only read: versions before 0.6 wrote them.
#[derive(Serialize, Deserialize)]
pub enum Record {
    Grant(PassKey, Grant),
    Key(Period, Zeroizing<Vec<u8>>),
    Drawn { period: Period, pass: PassKey, tokens: u32, draws: Vec<DrawHash> },
    Counts(Counts),
    Inherited { period: Period, pass: PassKey, tokens: u32 },
    Owed { period: Period, pass: PassKey, tokens: u32 },
    Unused(PassKey, bool),
    Stop(PassKey, ServerId, Signature),
    HasAllStops,
    Claimed { period: Period, pass: PassKey, tokens: u32 },
    Agreed { period: Period, pass: PassKey, tokens: u32 },
    Slot(Period, PassKey, BundleName, Standing),
    Served(Period, ServerId),
    OldThrough(Period),
    Council(usize),
    Votes(Period, PassKey, BundleName, Vec<(ServerId, Signature)>),
}

impl Ledger {
    pub(crate) fn old_grants(&self) -> impl Iterator<Item = Row> {
        self.old_grants.iter().map(|(pass, grant)| Row::after(None, Fact::Grant(*pass, *grant)))
    }

    pub(super) fn bundles(&self, period: Period, pass: PassKey) -> &Bundles {
        static NONE: LazyLock<Bundles> = LazyLock::new(Bundles::default);
        self.drawn.get(&(period, pass)).unwrap_or(&NONE)
    }

    fn bundles_mut(&mut self, period: Period, pass: PassKey) -> &mut Bundles {
        self.drawn.entry((period, pass)).or_default()
    }

    pub(super) fn is_new(&self) -> bool {
        self.counts.is_none() && self.keys.is_empty()
    }

    /// The last period for which it may lack bundles that its steward voted for.
    pub(super) fn lost_through(&self) -> Option<Period> {
        if let Counts::LostThrough(period) = self.counts? { Some(period) } else { None }
    }

    /// Has it copy the others' bundles before it signs again, as after a restore.
    pub(super) fn doubt(&mut self) {
        self.counts = Some(Counts::Unchecked);
        // Having lost that record must not make it pass for a ledger from before 0.6.
        self.old_through.get_or_insert(Period(0));
    }

    pub(super) fn forget_before(&mut self, oldest: Period) {
        self.keys.retain(|period, _| *period >= oldest);
        self.drawn.retain(|(period, _), _| *period >= oldest);
        self.served.retain(|(period, _)| *period >= oldest);
    }
}

impl State for Ledger {
    type Record = Record;

    fn apply(&mut self, record: Record) {
        match record {
            Record::Grant(pass, grant) => _ = self.old_grants.insert(pass, grant),
            Record::Key(period, key) => drop(self.keys.insert(period, key)),
            Record::Inherited { period, pass, tokens }
            | Record::Claimed { period, pass, tokens } => {
                let old = &mut self.bundles_mut(period, pass).old;
                old.reported = old.reported.max(tokens);
            }
            Record::Owed { period, pass, tokens } => {
                self.bundles_mut(period, pass).old.owed = tokens
            }
            Record::Agreed { period, pass, tokens } => {
                self.bundles_mut(period, pass).old.agreed = tokens
            }
            Record::Slot(period, pass, name, standing) => {
                self.bundles_mut(period, pass).names.insert(name, standing);
            }
            Record::Votes(period, pass, name, votes) => {
                self.bundles_mut(period, pass).votes.insert(name, votes);
            }
            Record::Served(period, steward) => _ = self.served.insert((period, steward)),
            Record::OldThrough(period) => self.old_through = Some(period),
            Record::Council(amendments) => self.council = Some(amendments),
            Record::Stop(pass, by, signature) => {
                self.old_stops.entry(pass).or_default().0.insert(by, signature);
            }
            Record::Unused(..) | Record::HasAllStops => {}
            Record::Counts(counts) => self.counts = Some(counts),
            Record::Drawn { period, pass, tokens, draws } => {
                let bundles = self.bundles_mut(period, pass);
                bundles.old.counted = bundles.old.counted.saturating_add(tokens);
                bundles.signed.extend(draws);
            }
        }
    }

    fn records(&self) -> Vec<Record> {
        let grants = self.old_grants.iter().map(|(pass, grant)| Record::Grant(*pass, *grant));
        let stops = self.old_stops.iter().flat_map(|(pass, stop)| {
            stop.0.iter().map(|(by, signature)| Record::Stop(*pass, *by, *signature))
        });
        let keys = self.keys.iter().map(|(period, key)| Record::Key(*period, key.clone()));
        let drawn = self.drawn.iter().flat_map(
            |(&(period, pass), Bundles { names, votes, signed, old })| {
                let (tokens, draws) = (old.signed(), signed.iter().copied().collect());
                let counts = [
                    (!signed.is_empty()).then_some(Record::Drawn { period, pass, tokens, draws }),
                    (old.drawn() > 0).then_some(Record::Inherited {
                        period,
                        pass,
                        tokens: old.drawn(),
                    }),
                    (old.agreed > 0).then_some(Record::Agreed { period, pass, tokens: old.agreed }),
                ];
                let names =
                    names.iter().map(move |(name, it)| Record::Slot(period, pass, *name, *it));
                let votes = votes
                    .iter()
                    .map(move |(name, it)| Record::Votes(period, pass, *name, it.clone()));
                counts.into_iter().flatten().chain(names).chain(votes)
            },
        );
        let served = self.served.iter().map(|&(period, steward)| Record::Served(period, steward));
        let doubt = self.counts.filter(|it| *it != Counts::Whole).map(Record::Counts);
        let counts = drawn.chain(served).chain(self.old_through.map(Record::OldThrough));
        let council = self.council.map(Record::Council);
        grants.chain(stops).chain(doubt).chain(keys).chain(counts).chain(council).collect()
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::Pass;
    use shelf_net::wire;

    use super::*;

    #[test]
    fn the_records_that_version_0_6_added_keep_their_bytes() {
        let (period, pass) = (Period(7), Pass::rationed([1; 32]).key());
        let stored = [&[4, 9][..], &[5; 8], &[6; 16]].concat();
        let name: BundleName = wire::decode(&stored).unwrap();
        assert_eq!((name.start, name.end, name.tag), (4, 9, [5; 8]));
        let bundle = |standing| Record::Slot(period, pass, name, standing);
        let pinned: [(Record, &[&[u8]]); 5] = [
            (bundle(Standing::Copied), &[&[11, 7], &pass.0.0, &stored, &[0]]),
            (bundle(Standing::Voted), &[&[11, 7], &pass.0.0, &stored, &[1]]),
            (bundle(Standing::Won), &[&[11, 7], &pass.0.0, &stored, &[2]]),
            (Record::Served(period, wire::decode(&[2; 32]).unwrap()), &[&[12, 7], &[2; 32]]),
            (Record::OldThrough(period), &[&[13, 7]]),
        ];
        for (record, bytes) in pinned {
            assert_eq!(wire::encode(&record), bytes.concat());
        }
    }
}
