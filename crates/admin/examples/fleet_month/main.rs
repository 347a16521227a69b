//! A month of a fleet of real volunteers, in steps of one mark: `cargo run --release --example fleet_month`.
//!
//! **Real code:** plans' rates (`Settings`), the choice of houses (`Houses`), the roster and its
//! neighbours, the purses and their saved levels, the count of packets (`Quota`), every grant, loan and step down (`Bandwidth`),
//! the timetable, and placement.
//!
//! **Modelled:** clients (`clients.rs`), churn and repair (`churn.rs`), and calls, which always send
//! all that their purse allows. No packet is sent. See journal/a-month-of-volunteers.md.

mod churn;
mod clients;
mod fleet;
mod packets;
mod server;

use std::{fmt, time::Duration};

use clap::Parser;
use rand::Rng;
use shelf_net::{lane::Lane, roster::House, visit::MARK};
use shelf_server::savings::STEPS;
use shelf_sim::World;

use self::{
    churn::Churn,
    clients::{Client, Tally},
    fleet::Fleet,
};

/// The loads below are for a fleet of this many servers, and shrink with it.
const FULL_SIZE: f64 = 3000.0;
const ALWAYS_ON: [(Lane, f64); 2] = [(Lane::Reader, 10_000.0), (Lane::Field, 500.0)];
const MARKS_AN_HOUR: u64 = 3600 / MARK.as_secs();
const MARKS_A_WEEK: u64 = 7 * 24 * MARKS_AN_HOUR;
/// The marks of each week in which its rush comes: ten minutes, in its first hour.
const RUSH: std::ops::Range<u64> = 60..90;

#[derive(Clone, Parser)]
struct Args {
    #[arg(long, default_value_t = 200)]
    servers: usize,
    #[arg(long, default_value_t = 31 * 24)]
    hours: u64,
    /// Ordinary visits an hour, for 3,000 servers
    #[arg(long, default_value_t = 50_000.0)]
    visits: f64,
    /// Visitors in each week's rush, for 3,000 servers
    #[arg(long, default_value_t = 200_000.0)]
    rush: f64,
    /// The share of the servers that have no plan
    #[arg(long, default_value_t = 20)]
    unmetered_percent: usize,
    /// How full the purses are at the start, in 64ths
    #[arg(long, default_value_t = STEPS)]
    savings: u8,
    /// The hour in which a raid takes a tenth of the servers
    #[arg(long, default_value_t = 10 * 24)]
    raid_hour: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// What came of a run.
struct Outcome {
    fleet: String,
    ordinary: Tally,
    rush: Tally,
    /// The share of the always-on clients' time that they spent on their own lane.
    steady_share: f64,
    /// The most that any server used of its plan. A short run is allowed full savings and its share of the rest.
    plan_share_max: f64,
    /// How often a count of packets has ended a server's links.
    cut_offs: u64,
    /// By house, the mean share of the steady lane budget that was booked.
    booked_shares: [f64; 3],
    repair: churn::Outcome,
}

fn main() {
    print!("{}", run(&Args::parse()));
}

fn run(args: &Args) -> Outcome {
    World::run(args.seed, async |world| {
        let rng = &mut world.rng();
        let mut fleet = Fleet::found(args, &world.machine(None).host(), rng);
        let mut churn = Churn::new(rng);
        let scale = args.servers as f64 / FULL_SIZE;
        let mut steady = Vec::new();
        for (lane, count) in ALWAYS_ON {
            steady.extend((0..(count * scale) as usize).map(|_| Client::steady(lane, &fleet, rng)));
        }
        let mut visitors: Vec<(bool, Client)> = Vec::new();
        let (mut ordinary, mut rush, mut steady_marks) = (Tally::default(), Tally::default(), 0);

        let marks = args.hours * MARKS_AN_HOUR;
        for mark in 0..marks {
            churn.step(mark, args.raid_hour * MARKS_AN_HOUR, &mut fleet, rng);
            for client in &mut steady {
                client.step(mark, &fleet, rng);
                steady_marks += usize::from(client.has_own_lane());
            }
            visitors.retain_mut(|(is_rush, client)| {
                client.step(mark, &fleet, rng);
                let tally = if *is_rush { &mut rush } else { &mut ordinary };
                !client.ends_in(tally)
            });
            let rush_marks = RUSH.contains(&(mark % MARKS_A_WEEK)).then_some(RUSH.count() as f64);
            let usual_mean = args.visits * scale / MARKS_AN_HOUR as f64;
            let rush_mean = rush_marks.map_or(0.0, |marks| args.rush * scale / marks);
            for _ in 0..poisson(usual_mean + rush_mean, rng) {
                let is_rush = rng.random_bool(rush_mean / (usual_mean + rush_mean));
                let mut client = Client::visitor(&fleet, rng);
                client.step(mark, &fleet, rng);
                visitors.push((is_rush, client));
            }
            fleet.servers.iter_mut().for_each(|it| it.end_mark(mark));
            tokio::time::sleep(MARK).await;
        }

        let time = Duration::from_secs(args.hours * 3600);
        let plan_shares = fleet.servers.iter().map(|it| it.plan_share(time));
        Outcome {
            fleet: fleet.to_string(),
            ordinary,
            rush,
            steady_share: steady_marks as f64 / (steady.len() as u64 * marks) as f64,
            plan_share_max: plan_shares.fold(0.0, f64::max),
            cut_offs: fleet.servers.iter().map(|it| it.cut_offs).sum(),
            booked_shares: House::ALL.map(|house| fleet.booked_share(house, time)),
            repair: churn.outcome,
        }
    })
}

/// How many come in one step, if they come independently and `mean` do on average.
fn poisson(mean: f64, rng: &mut impl Rng) -> usize {
    let mut time = 0.0;
    let arrivals = std::iter::repeat_with(|| {
        time -= (1.0 - rng.random::<f64>()).ln();
        time
    });
    arrivals.take_while(|time| *time < mean).count()
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [guards, middles, couriers] = self.booked_shares.map(|it| 100.0 * it);
        writeln!(f, "{}", self.fleet)?;
        writeln!(
            f,
            "booked    guards {guards:.0}%, middles {middles:.0}%, couriers {couriers:.0}%"
        )?;
        let (fullest, cut_offs) = (100.0 * self.plan_share_max, self.cut_offs);
        writeln!(
            f,
            "plans     the fullest was {fullest:.2}% used, and they ended links {cut_offs} times"
        )?;
        writeln!(f, "repair    {}", self.repair)?;
        writeln!(f, "always on {:.2}% of the time on their own lane", 100.0 * self.steady_share)?;
        writeln!(f, "ordinary  {}\nrush      {}", self.ordinary, self.rush)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_with(options: &str) -> Outcome {
        let outcome = run(&Args::parse_from(format!("fleet_month {options}").split_whitespace()));
        println!("{outcome}");
        outcome
    }

    #[test]
    fn calls_that_take_all_they_may_stay_within_half_a_months_share_of_a_plan() {
        let outcome =
            run_with("--servers 15 --unmetered-percent 0 --visits 0 --rush 0 --hours 360");
        // They get only what is earned. The purses' savings, which are 23% of the share, stay.
        assert!((0.74..=0.77).contains(&outcome.plan_share_max));
        assert_eq!(outcome.cut_offs, 0);
    }

    #[test]
    fn a_raid_under_too_many_visitors_lowers_them_and_loses_no_stripe() {
        let Outcome { ordinary, repair, .. } =
            run_with("--servers 100 --hours 1 --raid-hour 0 --visits 150000 --rush 20000");
        assert!(ordinary.all > 3000 && ordinary.whole * 2 < ordinary.all);
        assert!(repair.blocks_moved > 0 && repair.marks_max > 0);
        assert_eq!(repair.stripes_lost, 0);
    }

    #[test]
    fn b5025_most_of_a_weekly_rush_keep_their_visit_and_all_can_fetch_the_report() {
        let Outcome { rush, cut_offs, .. } = run_with("--servers 300 --hours 1");
        assert!(rush.all > 19_000 && rush.refused * 2 < rush.all);
        assert_eq!((rush.starved, cut_offs), (0, 0));
    }

    #[test]
    fn a_light_load_gets_the_whole_timetable() {
        let Outcome { ordinary, .. } = run_with("--servers 100 --hours 4 --visits 5000 --rush 0");
        assert!(ordinary.all > 500 && ordinary.whole * 100 >= ordinary.all * 95);
    }
}
