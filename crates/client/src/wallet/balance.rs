//! The wallet's state, and everything that a reporter is told about it.

use std::fmt;

use serde::{Deserialize, Serialize};
use shelf_format::PassKey;
use shelf_net::token::TOKEN_BYTES;

/// What a pass can still publish. Amounts are in tokens, each worth [`TOKEN_BYTES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// What the stewards grant for each period; 0 if they grant nothing, or have not said yet.
    pub allowance: u32,
    /// Not known to be spent.
    pub unspent: u32,
    /// The part of `unspent` that publishes which did not end may have spent. Their repeats use it.
    #[serde(default)]
    pub in_doubt: u32,
    /// The part of the rest that a courier could tell from other reporters' tokens.
    pub standing_out: u32,
    /// Granted, and waiting for the stewards' signatures.
    pub coming: u32,
    /// Spent on publishes that did not end, which can resume without paying again.
    pub resumable: u32,
    /// Drawn in this period by another home with the same pass.
    pub elsewhere: u32,
    /// Found to have been spent by a copy of this home. Some of `unspent` may have been too.
    pub copied: u32,
    /// When the next period starts, in seconds since 1970.
    pub renews_at: u64,
    /// How far the computer's clock is ahead of the stewards'. The wallet goes by theirs.
    pub clock_ahead_seconds: u64,
    pub supply: DrawState,
}

/// How drawing stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrawState {
    /// A draw is under way.
    #[default]
    Drawing,
    /// All that is due has been drawn.
    Drawn,
    /// Fewer than a majority of the stewards grant this pass an allowance.
    NotGranted,
    /// Too few stewards answered. The draw is tried again.
    Unreachable,
    /// The clock is in a later period than the stewards' lists, and too few answer to settle it.
    WrongDate,
    /// The wallet's file cannot be written, so nothing is drawn or spent.
    Unsaved,
}

/// A number of tokens, shown in the one unit that users see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Amount(pub u32);

impl Balance {
    /// What can be spent now.
    pub fn ready(&self) -> u32 {
        self.unspent - self.in_doubt
    }

    /// What can be spent now, or as soon as the draw that is under way brings it.
    pub fn left(&self) -> u32 {
        self.ready() + if self.supply == DrawState::Drawing { self.coming } else { 0 }
    }

    /// About how many bytes [`Self::left`] pays for.
    pub fn left_bytes(&self) -> u64 {
        Amount(self.left()).bytes()
    }

    /// What the reporter should know, each with a next step.
    pub fn warnings(&self) -> Vec<String> {
        let clock = (self.clock_ahead_seconds > 0).then(|| {
            let ahead = match self.clock_ahead_seconds.saturating_add(1800) / 3600 {
                hours @ ..48 => format!("{hours} hours"),
                hours => format!("{} days", (hours + 12) / 24),
            };
            format!(
                "this computer's clock is {ahead} ahead of the stewards'. Set its date and time"
            )
        });
        let marked = (self.standing_out > 0 && self.supply != DrawState::Drawing)
            .then(|| format!("{} of the allowance {STANDS_OUT}", Amount(self.standing_out)));
        [self.obstacle(), clock, self.loss(), marked].into_iter().flatten().collect()
    }

    /// What to ask the reporter about before `cost` tokens are spent, if anything.
    pub fn caution(&self, cost: u32) -> Option<String> {
        let marked = self.marked(cost);
        (marked > 0).then(|| format!("{} of what this would spend {STANDS_OUT}", Amount(marked)))
    }

    /// How many of the next `cost` tokens would stand out.
    pub(super) fn marked(&self, cost: u32) -> u32 {
        cost.min(self.ready()).saturating_sub(self.ready() - self.standing_out)
    }

    /// Why `needed` tokens cannot be spent.
    pub(super) fn explain_shortfall(&self, needed: u32, pass: &PassKey) -> String {
        let (left, cost) = (Amount(self.left()), Amount(needed));
        let is_past_all = self.allowance > 0 && needed > self.ready() + self.coming;
        let cause = match (self.supply, self.obstacle()) {
            _ if needed <= self.ready() => {
                return "other publishes that are running need the rest of the allowance".into();
            }
            (DrawState::NotGranted | DrawState::Unsaved, Some(obstacle)) => obstacle,
            (_, Some(obstacle)) if !is_past_all => obstacle,
            (DrawState::Drawing, _) if !is_past_all => {
                return STILL_DRAWING.into();
            }
            _ => self.loss().unwrap_or_else(|| {
                format!(
                    "wait until it renews, or ask a steward to raise it and then refresh it. The \
                     pass's id is {}",
                    pass.reporter_id()
                )
            }),
        };
        let (first, rest) = cause.split_at(1);
        let first = first.to_uppercase();
        let held = match self.in_doubt {
            0 => String::new(),
            held => format!("Another {} went to publishing that did not end. ", Amount(held)),
        };
        format!(
            "the pass has {left} of its allowance left, and this needs {cost}. {held}{first}{rest}"
        )
    }

    /// What keeps the wallet from drawing.
    fn obstacle(&self) -> Option<String> {
        let rest = match self.coming {
            0 => "the pass's allowance".to_owned(),
            coming => format!("another {} of the pass's allowance", Amount(coming)),
        };
        Some(match self.supply {
            DrawState::Drawing | DrawState::Drawn => return None,
            DrawState::NotGranted if self.coming > 0 => format!(
                "too few of the present stewards have accepted this pass to sign {rest}. Ask a steward"
            ),
            DrawState::NotGranted => {
                "the stewards grant this pass no allowance: it is stopped, or \
                too few have accepted it. Ask a steward"
                    .into()
            }
            DrawState::Unreachable => format!(
                "{TOO_FEW_STEWARDS} to draw {rest}. Leave the client running: it tries again within \
                 ten minutes"
            ),
            DrawState::WrongDate => {
                "this computer's date is far ahead of the stewards' lists, so the \
                allowance cannot be drawn. Set the date; if it is right, too few stewards answer"
                    .into()
            }
            DrawState::Unsaved => "the allowance cannot be saved in the client's home, so none is \
                drawn or spent. Free some room on its disk, and check that it can be written to"
                .into(),
        })
    }

    /// What others have taken of the allowance.
    fn loss(&self) -> Option<String> {
        if self.copied > 0 {
            return Some(format!(
                "a copy of this home has spent at least {} of its allowance, as happens when a home \
                 is restored from a backup. If this one was not, tell a steward",
                Amount(self.copied)
            ));
        }
        (self.elsewhere > 0).then(|| {
            format!(
                "another home with the same pass drew {} of its allowance. If that was not you, \
                 tell a steward; if it was, ask for a pass for each",
                Amount(self.elsewhere)
            )
        })
    }
}

pub(crate) const TOO_FEW_STEWARDS: &str = "too few stewards have answered";
pub(crate) const STILL_DRAWING: &str = "the pass's allowance is still being drawn, or other \
    publishes need it. Leave the client running, and try again later";
pub(super) const STANDS_OUT: &str = "would stand out: a steward has not signed it. \
    A server could tell that what it pays for has one publisher. The \
    client asks again within ten minutes; if this lasts, tell a steward";

impl Amount {
    pub fn bytes(self) -> u64 {
        u64::from(self.0) * TOKEN_BYTES
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1} MiB", self.bytes() as f64 / f64::from(1 << 20))
    }
}
