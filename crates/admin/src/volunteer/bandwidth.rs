//! What a volunteer gives of a line: a speed, or a month's traffic, which is a speed too.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Deserializer};
use shelf_runtime::Quota;
use shelf_server::{
    Limits,
    plan::{PLANNED_PERCENT, Plan, with_headers},
    savings::{ADVANCE, PURSE_TIME, REPAIR_INCOME_PARTS},
};

use super::amounts::{self, exact_rate, exact_size, parse_rate, parse_size, parse_stored_rate};

const MONTH_SPELLINGS: [&str; 4] = ["/month", "/mo", "permonth", "amonth"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bandwidth {
    /// Bytes sent each second, without packets' headers.
    Rate(u64),
    /// Bytes sent and received in any 31 days.
    Monthly(u64),
    /// Bytes sent in any 31 days.
    MonthlyOut(u64),
}

impl Bandwidth {
    /// The bytes a second that the server shares out, and that the stewards count on.
    pub fn rate(self) -> u64 {
        let planned = |monthly| Quota::rate(monthly) * PLANNED_PERCENT / 100;
        match self {
            Self::Rate(rate) => rate,
            Self::Monthly(bytes) => planned(bytes / 2),
            Self::MonthlyOut(bytes) => planned(bytes),
        }
    }

    /// The same for a server that bursts, if this is a plan. It is less, since the plan must also
    /// cover repair's income, and both purses being emptied within a month.
    pub fn rate_beside_savings(self) -> Option<u64> {
        let [monthly, _] = self.monthly_bytes()?;
        let earning = Quota::MONTH.as_secs() + Quota::MONTH.as_secs() / REPAIR_INCOME_PARTS;
        Some(monthly / 100 * PLANNED_PERCENT / (earning + 2 * PURSE_TIME.as_secs()))
    }

    /// What its provider counts, if this is a plan.
    pub(super) fn plan(self) -> Option<Plan> {
        match self {
            Self::Rate(_) => None,
            Self::Monthly(_) => Some(Plan::BothWays),
            Self::MonthlyOut(_) => Some(Plan::SentOnly),
        }
    }

    /// What bounds the packets of a server with these `limits`.
    pub fn quota(self, limits: &Limits) -> Option<Quota> {
        let monthly = self.monthly_bytes()?;
        if limits.port.is_none() {
            return Some(Quota::monthly(monthly));
        }
        let both_purses =
            |rate: u64, time: Duration| with_headers(2 * (rate * time.as_secs()) as i64) as u64;
        let saved = both_purses(limits.bandwidth?, PURSE_TIME);
        let advance = both_purses(limits.at_port().bandwidth?, ADVANCE);
        Some(Quota::monthly(monthly.map(|it| it - saved)).with_advance(advance))
    }

    /// What a plan lets the server send, and receive.
    fn monthly_bytes(self) -> Option<[u64; 2]> {
        match self {
            Self::Rate(_) => None,
            Self::Monthly(bytes) => Some([bytes / 2; 2]),
            Self::MonthlyOut(bytes) => Some([bytes, u64::MAX]),
        }
    }

    fn parse(text: &str, parse_rate: fn(&str) -> Result<u64, String>) -> Result<Self, String> {
        let joined: String = text.split_whitespace().collect();
        let lower = joined.to_ascii_lowercase();
        let (period, kind): (_, fn(u64) -> Self) = match lower.strip_suffix("out") {
            Some(rest) => (rest, Self::MonthlyOut),
            None => (&*lower, Self::Monthly),
        };
        let Some(amount) = MONTH_SPELLINGS.iter().find_map(|it| period.strip_suffix(it)) else {
            return parse_rate(text).map(Self::Rate);
        };
        // "Tb" may mean bits, and the wrong guess would send eight times the limit.
        let bytes = parse_size(amount).ok().filter(|_| joined[..amount.len()].ends_with('B'));
        bytes
            .map(kind)
            .ok_or(format!("{text:?} is not a clear amount. Write it like \"20TB/month\""))
    }
}

impl FromStr for Bandwidth {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::parse(text, parse_rate)
    }
}

impl<'de> Deserialize<'de> for Bandwidth {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        amounts::read(from, |text| Self::parse(text, parse_stored_rate))
    }
}

impl fmt::Display for Bandwidth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Rate(rate) => f.write_str(&exact_rate(rate)),
            Self::Monthly(bytes) => write!(f, "{}/month", exact_size(bytes)),
            Self::MonthlyOut(bytes) => write!(f, "{}/month out", exact_size(bytes)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Bandwidth::*, *};

    #[test]
    fn a_months_traffic_is_read_as_people_write_it_and_never_guessed() {
        const BYTES: u64 = 2_000_000_000_000;
        for text in ["2TB/month", " 2 TB / Month", "2\u{a0}TB/mo", "2000 GB per month"] {
            assert_eq!(text.parse(), Ok(Monthly(BYTES)), "{text}");
        }
        for it in [Monthly(BYTES + 1), MonthlyOut(BYTES), Rate(125_000)] {
            assert_eq!(it.to_string().parse(), Ok(it));
        }
        for text in
            ["2Tb/month", "2 tb/mo", "2/month", "2,5TB/month", "2TB/week", "2TB out", "/month"]
        {
            assert!(text.parse::<Bandwidth>().is_err(), "{text}");
        }
        assert_eq!([Monthly(2 * BYTES).rate(), MonthlyOut(BYTES).rate()], [584_795; 2]);
    }

    #[test]
    fn the_purses_are_filled_from_the_plan_and_never_on_top_of_it() {
        for plan in [Monthly(1_100_000_000_000), Monthly(20_000_000_000_007), MonthlyOut(1 << 50)] {
            let steady = plan.rate_beside_savings().unwrap();
            let limits =
                Limits { bandwidth: Some(steady), port: Some(1 << 33), ..Limits::default() };
            let earned = plan.quota(&limits).unwrap().sent_rate();
            let purses = with_headers((2 * steady * PURSE_TIME.as_secs()) as i64) as u64;
            assert!(earned * Quota::MONTH.as_secs() + purses <= plan.monthly_bytes().unwrap()[0]);
            let shared_out = with_headers((steady + steady / REPAIR_INCOME_PARTS) as i64) as u64;
            assert!(steady >= 125_000 && (shared_out..shared_out + 5).contains(&earned));
        }
        assert_eq!(Rate(1 << 20).rate_beside_savings(), None);
    }

    /// B822.
    #[test]
    fn settings_never_take_a_plans_traffic_for_each_second() {
        let read = |text: &str| toml::Value::from(text).try_into::<Bandwidth>();
        for text in ["2 TB", "500GB "] {
            assert!(read(text).is_err_and(|it| it.message().contains("2TB/month")), "{text}");
        }
        assert_eq!(read("12 MB"), Ok(Rate(12_000_000)));
        assert_eq!(read("16000000 Mbit/s"), Ok(Rate(2_000_000_000_000)));
    }
}
