//! What a server's bandwidth is worth to the network, in blocks and in visits.

use std::{collections::BTreeMap, fmt, time::Duration};

use bytesize::ByteSize;
use serde::Serialize;
use shelf_net::{
    lane::Lane,
    placement::HOLDER_HOUSES,
    roster::{House, Roster},
    visit::{self, AGE_MIN, LENGTH, MARK},
};
use shelf_server::{Limits, relay::booked_for, repair::block_bytes_max, savings::PURSE_TIME};

/// What the servers that are present can do, by their listed rates.
#[derive(Serialize)]
pub struct FleetWorth {
    /// Whole visits that each house can carry for ever, if it carries nothing else.
    pub visits_an_hour: BTreeMap<House, u64>,
    /// The house that carries the fewest.
    pub narrowest: House,
    /// The bytes of blocks that holders may keep, and still repair a lost tenth in time.
    pub block_bytes_max: u64,
}

impl FleetWorth {
    pub fn of(roster: &Roster, grace: Duration) -> Self {
        let listed = |house| roster.house(house).iter().map(Limits::listed);
        let visits = |house| listed(house).map(|it| visits_an_hour(&it, house)).sum::<f64>() as u64;
        let visits_an_hour = BTreeMap::from(House::ALL.map(|house| (house, visits(house))));
        let narrowest = House::ALL.into_iter().min_by_key(|house| visits_an_hour[house]);
        let holders = HOLDER_HOUSES.into_iter().flat_map(listed);
        Self {
            narrowest: narrowest.unwrap_or(House::Guard),
            block_bytes_max: holders.filter_map(|it| block_bytes_max(&it, grace)).sum(),
            visits_an_hour,
        }
    }
}

impl fmt::Display for FleetWorth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { visits_an_hour, narrowest, block_bytes_max } = self;
        let houses = visits_an_hour.iter().map(|(house, visits)| format!("{house}s {visits}"));
        writeln!(
            f,
            "visits    whole ones an hour: {}. For more, the next volunteer should be a {narrowest}",
            Vec::from_iter(houses).join(", ")
        )?;
        let blocks = ByteSize(*block_bytes_max);
        write!(f, "repair    the holders' lines can repair up to {blocks} of blocks in time")
    }
}

/// What a volunteer is told of a server with these `limits`, which would keep up to `block_bytes`.
pub fn describe(limits: &Limits, grace: Duration, block_bytes: Option<u64>) -> Vec<String> {
    let [guard, holder] = [House::Guard, House::Middle].map(|it| visits_an_hour(limits, it));
    let mut lines = vec![match block_bytes {
        Some(_) => format!("It can carry {holder:.0} visits an hour, or {guard:.0} as a guard."),
        None => format!("It can carry {guard:.0} visits an hour."),
    }];
    if limits.port.is_some() {
        let rush = visitors_in_a_rush(limits);
        lines.push(format!("Once it has saved for some weeks, it can also take a rush of {rush}."));
    }
    if let Some((kept, most)) = block_bytes.zip(block_bytes_max(limits, grace)) {
        let size = |bytes| ByteSize(bytes).display().si();
        lines.push(format!("It can repair up to {} of blocks in time.", size(most)));
        if kept > most {
            lines.push(format!(
                "WARNING Publishes may put {} on it, so repair would be late. Give it more \
                 bandwidth, or less capacity.",
                size(kept)
            ));
        }
    }
    lines
}

/// The whole visits that a server can carry in `house`, over a time in which the slowest has some.
pub fn visits_a_month(limits: &Limits, house: House) -> u64 {
    (visits_an_hour(limits, house) * 31.0 * 24.0) as u64
}

fn visits_an_hour(limits: &Limits, house: House) -> f64 {
    limits.lane_budget(house).unwrap_or(0) as f64 * 3600.0 / visit_bytes(house) as f64
}

/// What a house books for a whole visit, with the visitor's steady lane.
fn visit_bytes(house: House) -> u64 {
    let mut bytes = booked_for(house, Lane::Reader) * LENGTH.as_secs();
    let mut from = AGE_MIN + MARK / 2;
    for step in visit::steps(Lane::Reader) {
        bytes += booked_for(house, step.lane) * step.until.saturating_sub(from).as_secs();
        from = from.max(step.until);
    }
    bytes
}

/// How many can come to a guard at once, and all stay on the last step, within its port and savings.
fn visitors_in_a_rush(limits: &Limits) -> u64 {
    let saved = limits.bandwidth.unwrap_or(0) * PURSE_TIME.as_secs();
    let port = limits.at_port().lane_budget(House::Guard).unwrap_or(0);
    // The rate that savings allow falls with their level, which is half at the end.
    let rate = port.min(saved / 2 / LENGTH.as_secs());
    rate / (booked_for(House::Guard, Lane::Reader) + booked_for(House::Guard, Lane::Walk))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::volunteer::Settings;

    const GRACE: Duration = Duration::from_secs(300);

    fn limits(plan: &str, port_speed: Option<u64>) -> Limits {
        let mut settings = Settings::new("127.0.0.1:7400".parse().unwrap(), None);
        settings.bandwidth = Some(plan.parse().unwrap());
        settings.port_speed = port_speed;
        settings.limits()
    }

    #[test]
    fn a_port_lets_a_plan_keep_many_times_the_blocks() {
        let gigabytes =
            |plan, port| block_bytes_max(&limits(plan, port), GRACE).unwrap() / 1_000_000_000;
        assert_eq!(gigabytes("20TB/month", None), 10);
        assert_eq!(gigabytes("20TB/month", Some(125_000_000)), 411);
        assert_eq!(gigabytes("20TB/month", Some(12_500_000)), 41);
        assert_eq!(gigabytes("2TB/month", Some(125_000_000)), 57);
    }

    #[test]
    fn only_a_disk_that_its_plan_cannot_repair_is_warned_of() {
        let says = |port| describe(&limits("20TB/month", port), GRACE, Some(400_000_000_000));
        println!("{:?}", says(Some(125_000_000)));
        assert!(says(None).iter().any(|it| it.starts_with("WARNING")));
        assert!(!says(Some(125_000_000)).iter().any(|it| it.starts_with("WARNING")));
    }

    #[test]
    fn a_visit_costs_a_courier_about_what_it_costs_its_reader_and_a_guard_twice_that() {
        let times = |house| visit_bytes(house) as f64 / visit::bytes_max(Lane::Reader) as f64;
        assert!((0.9..1.1).contains(&times(House::Courier)), "{}", times(House::Courier));
        assert!((1.8..2.2).contains(&times(House::Guard)), "{}", times(House::Guard));
    }
}
