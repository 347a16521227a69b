//! The wallet's state, and everything that a reporter is told about it.

use std::fmt;

use serde::{Deserialize, Serialize};
use shelf_format::PassKey;
use shelf_net::token::TOKEN_BYTES;

use crate::status::{Argument, Notice};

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
        self.notices().into_iter().map(|it| it.text).collect()
    }

    /// The [warnings](Self::warnings), with their codes.
    pub fn notices(&self) -> Vec<Notice> {
        let clock = (self.clock_ahead_seconds > 0).then(|| {
            let (code, count, unit) = match self.clock_ahead_seconds.saturating_add(1800) / 3600 {
                hours @ ..48 => ("pass-clock-hours-ahead", hours, "hours"),
                hours => ("pass-clock-days-ahead", (hours + 12) / 24, "days"),
            };
            let text = format!(
                "this computer's clock is {count} {unit} ahead of the stewards'. Set its date and \
                 time"
            );
            Notice::new(code, text).with("count", usize::try_from(count).unwrap_or(usize::MAX))
        });
        let marked = (self.standing_out > 0 && self.supply != DrawState::Drawing).then(|| {
            let amount = Amount(self.standing_out);
            let text = format!("{amount} of the allowance {STANDS_OUT}");
            Notice::new("pass-some-stands-out", text).with("amount", amount)
        });
        [self.obstacle(), clock, self.loss(), marked].into_iter().flatten().collect()
    }

    /// What to ask the reporter about before `cost` tokens are spent, if anything.
    pub fn caution(&self, cost: u32) -> Option<String> {
        self.caution_notice(cost).map(|it| it.text)
    }

    pub(crate) fn caution_notice(&self, cost: u32) -> Option<Notice> {
        let amount = Amount(self.marked(cost));
        let text = format!("{amount} of what this would spend {STANDS_OUT}");
        (amount.0 > 0).then(|| Notice::new("pass-spending-stands-out", text).with("amount", amount))
    }

    /// How many of the next `cost` tokens would stand out.
    pub(super) fn marked(&self, cost: u32) -> u32 {
        cost.min(self.ready()).saturating_sub(self.ready() - self.standing_out)
    }

    /// Why `needed` tokens cannot be spent.
    pub(super) fn explain_shortfall(&self, needed: u32, pass: &PassKey) -> Notice {
        let (left, cost) = (Amount(self.left()), Amount(needed));
        let is_past_all = self.allowance > 0 && needed > self.ready() + self.coming;
        let cause = match (self.supply, self.obstacle()) {
            _ if needed <= self.ready() => {
                let text = "other publishes that are running need the rest of the allowance";
                return Notice::new("pass-needed-by-others", text);
            }
            (DrawState::NotGranted | DrawState::Unsaved, Some(obstacle)) => obstacle,
            (_, Some(obstacle)) if !is_past_all => obstacle,
            (DrawState::Drawing, _) if !is_past_all => {
                return Notice::new("pass-still-drawing", STILL_DRAWING);
            }
            _ => self.loss().unwrap_or_else(|| {
                let id = pass.reporter_id();
                let text = format!(
                    "wait until it renews, or ask a steward to raise it and then refresh it. The \
                     pass's id is {id}"
                );
                Notice::new("pass-wait-or-ask", text).with("id", id)
            }),
        };
        let (first, rest) = cause.text.split_at(1);
        let step = first.to_uppercase() + rest;
        let lack = format!("the pass has {left} of its allowance left, and this needs {cost}");
        let notice = match Amount(self.in_doubt) {
            Amount(0) => Notice::new("pass-too-little", format!("{lack}. {step}")),
            held => Notice::new(
                "pass-too-little-unheld",
                format!("{lack}. Another {held} went to publishing that did not end. {step}"),
            )
            .with("held", held),
        };
        notice.with("left", left).with("cost", cost).with("reason", cause)
    }

    /// What keeps the wallet from drawing.
    fn obstacle(&self) -> Option<Notice> {
        let coming = Amount(self.coming);
        let rest = match self.coming {
            0 => "the pass's allowance".to_owned(),
            _ => format!("another {coming} of the pass's allowance"),
        };
        let unreachable = format!(
            "{TOO_FEW_STEWARDS} to draw {rest}. Leave the client running: it tries again within \
             ten minutes"
        );
        Some(match self.supply {
            DrawState::Drawing | DrawState::Drawn => return None,
            DrawState::NotGranted if self.coming > 0 => Notice::new(
                "pass-rest-not-granted",
                format!(
                    "too few of the present stewards have accepted this pass to sign {rest}. Ask \
                     a steward"
                ),
            )
            .with("amount", coming),
            DrawState::NotGranted => Notice::new(
                "pass-not-granted",
                "the stewards grant this pass no allowance: it is stopped, or too few have \
                 accepted it. Ask a steward",
            ),
            DrawState::Unreachable if self.coming > 0 => {
                Notice::new("pass-rest-unanswered", unreachable).with("amount", coming)
            }
            DrawState::Unreachable => Notice::new("pass-unanswered", unreachable),
            DrawState::WrongDate => Notice::new(
                "pass-wrong-date",
                "this computer's date is far ahead of the stewards' lists, so the allowance cannot \
                 be drawn. Set the date; if it is right, too few stewards answer",
            ),
            DrawState::Unsaved => Notice::new(
                "pass-unsaved",
                "the allowance cannot be saved in the client's home, so none is drawn or spent. \
                 Free some room on its disk, and check that it can be written to",
            ),
        })
    }

    /// What others have taken of the allowance.
    fn loss(&self) -> Option<Notice> {
        let (copied, elsewhere) = (Amount(self.copied), Amount(self.elsewhere));
        if self.copied > 0 {
            let text = format!(
                "a copy of this home has spent at least {copied} of its allowance, as happens when \
                 a home is restored from a backup. If this one was not, tell a steward"
            );
            return Some(Notice::new("pass-spent-by-a-copy", text).with("amount", copied));
        }
        let text = format!(
            "another home with the same pass drew {elsewhere} of its allowance. If that was not \
             you, tell a steward; if it was, ask for a pass for each"
        );
        (self.elsewhere > 0)
            .then(|| Notice::new("pass-drawn-elsewhere", text).with("amount", elsewhere))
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

impl From<Amount> for Argument {
    fn from(amount: Amount) -> Self {
        Self::Text(amount.to_string())
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1} MiB", self.bytes() as f64 / f64::from(1 << 20))
    }
}
