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

/// The hash of the blinded tokens in one piece of a draw, or of one token, by which a repeat of it is known.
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
    tally: Tally,
    draws: BTreeSet<DrawHash>,
}

/// One pass's counts for one period.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    pub tokens: u32,
    /// What had been issued before this steward joined or was restored, or before its key changed.
    pub inherited: u32,
    /// How many of `tokens` were copied from other stewards, and may still lack our signature.
    pub owed: u32,
    /// The most that the pass's own clients have said it has drawn.
    pub claimed: u32,
    /// What more than one steward had counted when `inherited` was copied, or a majority have
    /// signed. So many may be signed again, although the allowance has been lowered since.
    pub agreed: u32,
}

impl Tally {
    /// How many this steward has signed itself. No other's word is in it.
    pub fn signed(self) -> u32 {
        self.tokens.saturating_sub(self.owed)
    }

    pub fn drawn(self) -> u32 {
        self.tokens.max(self.inherited).max(self.claimed)
    }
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
    Claimed { period: Period, pass: PassKey, tokens: u32 },
    Agreed { period: Period, pass: PassKey, tokens: u32 },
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
        self.tally(period, pass).tokens
    }

    /// How many tokens `pass` has drawn, from this steward or from others.
    pub(super) fn drawn(&self, period: Period, pass: PassKey) -> u32 {
        self.tally(period, pass).drawn()
    }

    pub(super) fn tally(&self, period: Period, pass: PassKey) -> Tally {
        self.drawn.get(&(period, pass)).map(|drawn| drawn.tally).unwrap_or_default()
    }

    /// What has been signed here for each period and pass, if the pass has been lowered below that.
    pub(super) fn signed_beyond_allowances(&self) -> impl Iterator<Item = (Period, PassKey, u32)> {
        self.drawn.iter().filter_map(|(&(period, pass), drawn)| {
            let (grant, signed) = (self.grants.get(&pass)?, drawn.tally.signed());
            matches!(grant, Grant::Tokens(it) if *it < signed).then_some((period, pass, signed))
        })
    }

    /// Every period and pass with a count, whether or not the pass has been accepted here.
    pub(super) fn counted(&self) -> impl Iterator<Item = (Period, PassKey)> {
        self.drawn.keys().copied()
    }

    /// Under a new key every token of `period` must be signed again, as by a new steward.
    pub(super) fn start_over(&mut self, period: Period) {
        for (_, drawn) in self.drawn.iter_mut().filter(|((it, _), _)| *it == period) {
            let (inherited, agreed) = (drawn.tally.drawn(), drawn.tally.agreed);
            let tally = Tally { inherited, agreed, ..Tally::default() };
            *drawn = Drawn { tally, draws: BTreeSet::new() };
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
                self.drawn.entry((period, pass)).or_default().tally.inherited = tokens;
            }
            Record::Owed { period, pass, tokens } => {
                self.drawn.entry((period, pass)).or_default().tally.owed = tokens;
            }
            Record::Claimed { period, pass, tokens } => {
                self.drawn.entry((period, pass)).or_default().tally.claimed = tokens;
            }
            Record::Agreed { period, pass, tokens } => {
                self.drawn.entry((period, pass)).or_default().tally.agreed = tokens;
            }
            Record::Unused(..) => {}
            Record::Stop(Stop { pass, by, signature }) => {
                self.stops.entry(pass).or_default().insert(by, signature);
            }
            Record::HasAllStops => self.has_all_stops = true,
            Record::Counts(counts) => self.counts = Some(counts),
            Record::Drawn { period, pass, tokens, draws } => {
                let drawn = self.drawn.entry((period, pass)).or_default();
                drawn.tally.tokens = drawn.tally.tokens.saturating_add(tokens);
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
            Record::Drawn { period, pass, tokens: drawn.tally.tokens, draws }
        });
        let details = self.drawn.iter().flat_map(|(&(period, pass), drawn)| {
            let Tally { inherited, owed, claimed, agreed, .. } = drawn.tally;
            [
                (inherited > 0).then_some(Record::Inherited { period, pass, tokens: inherited }),
                (owed > 0).then_some(Record::Owed { period, pass, tokens: owed }),
                (claimed > 0).then_some(Record::Claimed { period, pass, tokens: claimed }),
                (agreed > 0).then_some(Record::Agreed { period, pass, tokens: agreed }),
            ]
        });
        let doubt = self.counts.filter(|it| *it != Counts::Whole).map(Record::Counts);
        let stops = self.stops.keys().flat_map(|pass| self.stops_of(pass)).map(Record::Stop);
        let stops = stops.chain(self.has_all_stops.then_some(Record::HasAllStops));
        let counts = drawn.chain(details.flatten());
        grants.chain(stops).chain(doubt).chain(keys).chain(counts).collect()
    }
}
