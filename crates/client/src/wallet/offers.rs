//! Tokens that were offered for a stripe, by work that ended before it heard the answer.
//!
//! Their witnesses may have signed. So such a token is good for a repeat of that work, and for
//! other work only once a look-up has shown that it is not spent.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shelf_net::time::Instant;

use super::{
    Balance,
    contents::{Place, Tag},
};

/// An errand that was on its way when its work ended has been carried out by then.
const IN_FLIGHT_MAX: Duration = Duration::from_secs(10);

/// Names a piece of work in all its tries. `None` stands for any that version 0.4 began.
pub(crate) type Purpose = Option<Tag>;

/// A token that was offered, and has not been seen to pay.
pub(super) struct Offer {
    pub place: Place,
    pub stripe: Tag,
    pub purpose: Purpose,
    pub stands_out: bool,
}

pub(super) struct Offers {
    open: Vec<Offer>,
    /// The unspent tokens that stand out, with those in doubt.
    standing_out: u32,
    running: Vec<Purpose>,
    /// For each token that was looked up since it was last offered, whether it is spent.
    findings: BTreeMap<Place, bool>,
    last_ended: Instant,
}

impl Offers {
    pub(super) fn new() -> Self {
        let (open, running, findings) = Default::default();
        Self { open, standing_out: 0, running, findings, last_ended: Instant::now() }
    }

    /// Takes the wallet's offers, and its balance with none of them in doubt.
    pub(super) fn update(&mut self, open: Vec<Offer>, balance: &Balance) {
        (self.open, self.standing_out) = (open, balance.standing_out);
    }

    pub(super) fn begin(&mut self, purposes: &[Purpose]) {
        self.running.extend(purposes);
    }

    pub(super) fn end(&mut self, purposes: &[Purpose]) {
        for purpose in purposes {
            if let Some(index) = self.running.iter().position(|it| it == purpose) {
                self.running.swap_remove(index);
                self.last_ended = Instant::now();
            }
        }
    }

    /// Notes what a look-up found, or with `None` that the token is offered again.
    pub(super) fn note(&mut self, place: Place, is_spent: Option<bool>) {
        match is_spent {
            Some(is_spent) => self.findings.insert(place, is_spent),
            None => self.findings.remove(&place),
        };
    }

    /// Whether the token can pay for another stripe than it was offered for.
    pub(super) fn is_free(&self, place: &Place) -> bool {
        self.findings.get(place) == Some(&false)
    }

    /// The tokens that a look-up might set free for work with these `purposes`.
    pub(super) fn to_look_up(&self, purposes: &[Purpose]) -> Vec<Place> {
        let is_idle = |it: &&Offer| !self.running.contains(&it.purpose);
        let places = self.in_doubt(purposes).filter(is_idle).map(|it| it.place);
        places.filter(|place| !self.findings.contains_key(place)).collect()
    }

    /// From when a look-up's answer will stay true.
    pub(super) fn settled_at(&self) -> Instant {
        self.last_ended + IN_FLIGHT_MAX
    }

    /// Makes `balance` what it is for work with these `purposes`.
    pub(super) fn apply(&self, balance: &mut Balance, purposes: &[Purpose]) {
        let marked = self.in_doubt(purposes).filter(|it| it.stands_out).count() as u32;
        balance.in_doubt = self.in_doubt(purposes).count() as u32;
        balance.standing_out = self.standing_out - marked;
    }

    fn in_doubt(&self, purposes: &[Purpose]) -> impl Iterator<Item = &Offer> {
        // A stripe takes one token, however many were offered for it.
        let mut stripes = BTreeSet::new();
        self.open.iter().filter(move |it| {
            let is_wanted = self.running.contains(&it.purpose) || purposes.contains(&it.purpose);
            !(is_wanted && stripes.insert(it.stripe) || self.is_free(&it.place))
        })
    }
}
