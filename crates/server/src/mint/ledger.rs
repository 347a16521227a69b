//! All that a steward records about rationed passes. It holds no name, time or address.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, signing::Signature};
use shelf_net::{identity::ServerId, records::State, token::Period};
use zeroize::Zeroizing;

use super::Stop;

/// What a steward grants one pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    /// This many tokens in each period.
    Tokens(u32),
    /// No more tokens, for good.
    Stopped,
}

/// The hash of the blinded tokens in one piece of a draw, by which a repeat of it is known.
pub type DrawHash = [u8; 16];

/// Whether a ledger has counted all that its steward has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Counts {
    Whole,
    /// It was begun before the steward had caught up, and may be the successor of a lost one.
    Unchecked,
    /// An earlier ledger had counts for the periods up to this one.
    LostThrough(Period),
    /// Its steward joined in this period, and has yet to learn what the others had issued by then.
    JoinedIn(Period),
}

/// The ledger, as its records add up.
#[derive(Default)]
pub struct Ledger {
    pub(super) grants: BTreeMap<PassKey, Grant>,
    /// What stopped passes were granted before, as far as that is known.
    pub(super) former_allowances: BTreeMap<PassKey, u32>,
    /// Every steward's signed stops, ours too.
    pub(super) stops: BTreeMap<PassKey, BTreeMap<ServerId, Signature>>,
    /// Whether no steward can have a stop from version 0.4 that is not among them.
    pub(super) has_all_stops: bool,
    /// Secret token keys, in PKCS #8.
    pub(super) keys: BTreeMap<Period, Zeroizing<Vec<u8>>>,
    drawn: BTreeMap<(Period, PassKey), Drawn>,
    /// `None` if there has never been a doubt.
    pub(super) counts: Option<Counts>,
}

#[derive(Default)]
struct Drawn {
    tokens: u32,
    /// What had been issued before this steward joined, or before its key changed.
    inherited: u32,
    /// How many of `tokens` were copied from other stewards, and may still lack our signature.
    owed: u32,
    draws: BTreeSet<DrawHash>,
}

/// One change to the ledger.
#[derive(Serialize, Deserialize)]
pub enum Record {
    Grant(PassKey, Grant),
    Key(Period, Zeroizing<Vec<u8>>),
    Drawn { period: Period, pass: PassKey, tokens: u32, draws: Vec<DrawHash> },
    Counts(Counts),
    Inherited { period: Period, pass: PassKey, tokens: u32 },
    Owed { period: Period, pass: PassKey, tokens: u32 },
    Unused(PassKey, bool),
    Stop(Stop),
    HasAllStops,
}

impl Ledger {
    pub(super) fn is_stopped(&self, pass: &PassKey) -> bool {
        self.grants.get(pass) == Some(&Grant::Stopped)
    }

    pub(super) fn stops_of(&self, pass: &PassKey) -> impl Iterator<Item = Stop> + use<'_> {
        let (pass, stops) = (*pass, self.stops.get(pass).into_iter().flatten());
        stops.map(move |(&by, &signature)| Stop { pass, by, signature })
    }

    /// The stewards whose stops of `pass` are recorded here.
    pub(super) fn stoppers(&self, pass: &PassKey) -> BTreeSet<ServerId> {
        self.stops_of(pass).map(|it| it.by).collect()
    }

    /// How many tokens of `period` have been signed for `pass`.
    pub fn issued(&self, period: Period, pass: PassKey) -> u32 {
        self.drawn.get(&(period, pass)).map_or(0, |drawn| drawn.tokens)
    }

    /// How many tokens `pass` has drawn, from this steward or before it joined. A new steward signs
    /// those earlier ones again, and cannot tell them from new ones, so it refuses by [`Self::issued`].
    pub(super) fn drawn(&self, period: Period, pass: PassKey) -> u32 {
        self.drawn.get(&(period, pass)).map_or(0, |drawn| drawn.tokens.max(drawn.inherited))
    }

    /// How many tokens may be signed for `pass` beyond its allowance, since they are counted already.
    pub(super) fn owed(&self, period: Period, pass: PassKey) -> u32 {
        self.drawn.get(&(period, pass)).map_or(0, |drawn| drawn.owed)
    }

    /// Every period and pass with a count, whether or not the pass has been accepted here.
    pub(super) fn counted(&self) -> impl Iterator<Item = (Period, PassKey)> {
        self.drawn.keys().copied()
    }

    /// Under a new key every token of `period` must be signed again, as by a new steward.
    pub(super) fn start_over(&mut self, period: Period) {
        for (_, drawn) in self.drawn.iter_mut().filter(|((it, _), _)| *it == period) {
            *drawn = Drawn { inherited: drawn.tokens.max(drawn.inherited), ..Drawn::default() };
        }
    }

    /// The last period whose counts are still to be copied from the other stewards.
    pub(super) fn awaited_through(&self) -> Option<Period> {
        match self.counts? {
            Counts::LostThrough(period) | Counts::JoinedIn(period) => Some(period),
            Counts::Whole | Counts::Unchecked => None,
        }
    }

    /// Whether this very piece has been counted already.
    pub fn has_counted(&self, period: Period, pass: PassKey, draw: &DrawHash) -> bool {
        self.drawn.get(&(period, pass)).is_some_and(|drawn| drawn.draws.contains(draw))
    }

    pub(super) fn lost_through(&self) -> Option<Period> {
        self.awaited_through().filter(|_| matches!(self.counts, Some(Counts::LostThrough(_))))
    }

    /// Whether it knows how much has been signed for `period`.
    pub(super) fn has_counts_for(&self, period: Period) -> bool {
        self.counts != Some(Counts::Unchecked) && self.lost_through().is_none_or(|it| it < period)
    }

    pub(super) fn forget_before(&mut self, oldest: Period) {
        self.keys.retain(|period, _| *period >= oldest);
        self.drawn.retain(|(period, _), _| *period >= oldest);
    }
}

impl State for Ledger {
    type Record = Record;

    fn apply(&mut self, record: Record) {
        match record {
            Record::Grant(pass, grant) => {
                let before = self.grants.insert(pass, grant);
                if let (Some(Grant::Tokens(tokens)), Grant::Stopped) = (before, grant) {
                    self.former_allowances.insert(pass, tokens);
                }
            }
            Record::Key(period, key) => drop(self.keys.insert(period, key)),
            Record::Inherited { period, pass, tokens } => {
                self.drawn.entry((period, pass)).or_default().inherited = tokens;
            }
            Record::Owed { period, pass, tokens } => {
                self.drawn.entry((period, pass)).or_default().owed = tokens;
            }
            Record::Unused(..) => {}
            Record::Stop(Stop { pass, by, signature }) => {
                self.stops.entry(pass).or_default().insert(by, signature);
            }
            Record::HasAllStops => self.has_all_stops = true,
            Record::Counts(counts) => self.counts = Some(counts),
            Record::Drawn { period, pass, tokens, draws } => {
                let drawn = self.drawn.entry((period, pass)).or_default();
                drawn.tokens = drawn.tokens.saturating_add(tokens);
                drawn.draws.extend(draws);
            }
        }
    }

    fn records(&self) -> Vec<Record> {
        let former = self.former_allowances.iter().map(|(pass, it)| (*pass, Grant::Tokens(*it)));
        let grants = former.chain(self.grants.iter().map(|(pass, grant)| (*pass, *grant)));
        let grants = grants.map(|(pass, grant)| Record::Grant(pass, grant));
        let keys = self.keys.iter().map(|(period, key)| Record::Key(*period, key.clone()));
        let drawn = self.drawn.iter().map(|(&(period, pass), drawn)| {
            let draws = drawn.draws.iter().copied().collect();
            Record::Drawn { period, pass, tokens: drawn.tokens, draws }
        });
        let inherited = self.drawn.iter().filter(|(_, drawn)| drawn.inherited > 0);
        let inherited = inherited.map(|(&(period, pass), it)| Record::Inherited {
            period,
            pass,
            tokens: it.inherited,
        });
        let doubt = self.counts.filter(|it| *it != Counts::Whole).map(Record::Counts);
        let owed = self.drawn.iter().filter(|(_, drawn)| drawn.owed > 0);
        let owed = owed.map(|(&(period, pass), it)| Record::Owed { period, pass, tokens: it.owed });
        let stops = self.stops.keys().flat_map(|pass| self.stops_of(pass)).map(Record::Stop);
        let stops = stops.chain(self.has_all_stops.then_some(Record::HasAllStops));
        let counts = drawn.chain(inherited).chain(owed);
        grants.chain(stops).chain(doubt).chain(keys).chain(counts).collect()
    }
}
