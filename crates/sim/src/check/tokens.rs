//! T3 and T4: the tokens that reach couriers, and what each pays for.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use shelf_format::{PassKey, StripeName};
use shelf_net::{
    errand::{Answer, Errand},
    token::Payment,
};

use super::Verdict;

#[derive(Default)]
pub struct Watch {
    /// Every token that a courier was shown, with what it paid for and when.
    tokens: BTreeMap<PassKey, BTreeMap<StripeName, Duration>>,
    /// When over a tenth of the servers were at fault.
    storms: Vec<Range<Duration>>,
    /// When many disks were wiped or rolled back.
    losses: Vec<Duration>,
}

impl Watch {
    /// `answer` is `None` when the errand arrives.
    pub fn see(&mut self, errand: &Errand, answer: Option<&Answer>, now: Duration) {
        let (Errand::Store { name, payment, .. }
        | Errand::Pay { name, payment }
        | Errand::Assemble { name, payment, .. }) = errand
        else {
            return;
        };
        let (Payment::Token(token) | Payment::SaltedToken(token, _)) = payment else { return };
        let paid = self.tokens.entry(token.stamp.pass).or_default();
        if answer.is_some_and(Result::is_ok) {
            paid.entry(*name).or_insert(now);
        }
    }

    pub fn note_storm(&mut self, time: Range<Duration>) {
        self.storms.push(time);
    }

    pub fn note_loss(&mut self, at: Duration) {
        self.losses.push(at);
    }

    pub fn shown(&self) -> BTreeSet<PassKey> {
        self.tokens.keys().copied().collect()
    }

    pub fn paid(&self) -> BTreeSet<PassKey> {
        self.tokens.iter().filter(|it| !it.1.is_empty()).map(|it| *it.0).collect()
    }

    /// T3. A token may pay again during a storm, or after many disks have been lost.
    pub fn check_once(&self) -> Verdict {
        for paid in self.tokens.values() {
            let mut times = Vec::from_iter(paid.values().copied());
            times.sort();
            for (first, again) in times.iter().zip(times.iter().skip(1)) {
                let is_excused = self.storms.iter().any(|it| it.contains(again))
                    || self.losses.iter().any(|it| (first..again).contains(&it));
                if !is_excused {
                    return Err(format!("a token paid at {first:.1?}, and again at {again:.1?}"));
                }
            }
        }
        Ok(())
    }
}
