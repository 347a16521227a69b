use std::collections::VecDeque;

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const STEADY: u64 = 2_000_000;
const PORT: u64 = 125_000_000;
const HOUR: usize = 3600;
const MONTH: usize = 31 * 24 * HOUR;
const FULL: Levels = Levels { repair: STEPS, links: STEPS };
const PURSE_BYTES: u64 = STEADY * PURSE_TIME.as_secs();
const INCOME: u64 = STEADY + STEADY / REPAIR_INCOME_PARTS;

fn limits() -> Limits {
    Limits { bandwidth: Some(STEADY), port: Some(PORT), ..Limits::default() }
}

/// A holder that takes all that it is allowed, for the users that are switched on.
struct Holder {
    purses: Purses,
    allowance: Allowance,
    disk: Levels,
    /// A write that has begun.
    writing: Option<Levels>,
}

#[derive(Clone, Copy, Default)]
struct Greed {
    links: bool,
    repair: bool,
    calls: bool,
}

impl Holder {
    fn start(disk: Levels) -> Self {
        let purses = Purses::new(limits(), disk);
        Self { purses, allowance: Allowance::default(), disk, writing: None }
    }

    /// Runs for a second, and says how much it sent.
    fn tick(&mut self, greed: Greed) -> u64 {
        let Allowance { lanes, repair, calls, .. } = self.allowance;
        let demand = Demand {
            lane_rate: if greed.links { lanes } else { 0 },
            repair_rate: if greed.repair { PORT / 2 } else { 0 },
            call_bytes: if greed.calls { calls } else { repair },
            surcharge: 0,
        };
        self.allowance = self.purses.settle(TICK, House::Middle, demand);
        demand.lane_rate + demand.call_bytes
    }

    fn save(&mut self, is_due: bool) {
        if let Some(levels) = self.purses.begin_save(is_due) {
            self.disk = levels;
            self.purses.end_save(levels);
        }
    }

    fn run(&mut self, seconds: usize, greed: Greed) -> u64 {
        let second = |it: usize| {
            self.save(it.is_multiple_of(HOUR));
            self.tick(greed)
        };
        (0..seconds).map(second).sum()
    }

    /// Writes are slow, and some fail, before or after they have reached the disk.
    fn save_badly(&mut self, rng: &mut StdRng) {
        let Some(levels) = self.writing else {
            self.writing = self.purses.begin_save(rng.random_ratio(1, 600));
            return;
        };
        match rng.random_range(0..40) {
            0 => self.disk = levels,
            1 => self.writing = None,
            2..10 => {
                self.disk = levels;
                self.purses.end_save(levels);
                self.writing = None;
            }
            _ => {}
        }
    }
}

#[test]
fn no_31_days_pass_the_plan_whatever_is_wanted_killed_or_written() {
    let plan = INCOME * MONTH as u64 + 2 * PURSE_BYTES + STEADY * HOUR as u64;
    let mut closest = 0;
    for (seed, seconds_between_kills) in [(1, 40), (2, 5000), (3, 900_000)] {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut holder = Holder::start(FULL);
        let mut greed = Greed::default();
        let (mut month, mut sent) = (VecDeque::new(), 0);
        // What was ever in the purses, less what has been sent.
        let mut unspent = 2 * PURSE_BYTES;
        for second in 0..MONTH + MONTH / 4 {
            if second.is_multiple_of(6 * HOUR) {
                let [links, repair, calls] = [(); 3].map(|()| rng.random_ratio(3, 4));
                greed = Greed { links, repair, calls };
            }
            if rng.random_ratio(1, seconds_between_kills) {
                let held_back = holder.purses.held_back();
                holder = Holder::start(holder.disk);
                assert!(holder.purses.held_back() <= held_back, "a kill gained, with seed {seed}");
            }
            holder.save_badly(&mut rng);
            let bytes = holder.tick(greed);
            unspent = (unspent + INCOME).checked_sub(bytes).expect("it spent what it never had");
            assert!(holder.purses.held_back() <= unspent.min(2 * PURSE_BYTES));
            month.push_back(bytes);
            sent += bytes;
            if month.len() > MONTH {
                sent -= month.pop_front().unwrap();
            }
            assert!(sent <= plan, "with seed {seed}");
            closest = closest.max(sent);
        }
    }
    assert!(closest > plan / 100 * 90, "only {}% was of use", 100 * closest / plan);
}

#[test]
fn reads_change_neither_links_nor_repair_nor_the_disk() {
    for seed in 0..4 {
        let mut rng = StdRng::seed_from_u64(seed);
        let start = Levels { repair: rng.random_range(0..=STEPS), links: rng.random() };
        let mut pair = [Holder::start(start), Holder::start(start)];
        for _ in 0..200 {
            let greed = Greed { links: rng.random(), repair: rng.random(), calls: false };
            let seconds = rng.random_range(1..HOUR);
            let idle = pair[0].run(seconds, greed);
            let busy = pair[1].run(seconds, Greed { calls: true, ..greed });
            let seen = |it: &Holder| (Allowance { calls: 0, ..it.allowance }, it.disk);
            assert_eq!(seen(&pair[0]), seen(&pair[1]));
            assert!(busy > idle);
        }
    }
}

#[test]
fn links_and_calls_that_have_spent_all_leave_repair_its_burst() {
    let mut holder = Holder::start(FULL);
    let crowd = Greed { links: true, calls: true, repair: false };
    holder.run(24 * HOUR, crowd);
    assert!(holder.allowance.lanes + holder.allowance.calls < 2 * STEADY);
    holder.run(2, Greed { repair: true, ..crowd });
    for _ in 0..HOUR * 3 / 2 {
        holder.run(1, Greed { repair: true, ..crowd });
        assert_eq!(holder.allowance.repair, PORT / 2);
        assert!(holder.allowance.calls > PORT / 2);
    }
}

#[test]
fn restarts_cost_repair_nothing_and_a_disk_that_cannot_be_written_leaves_the_steady_rates() {
    let mut holder = Holder::start(FULL);
    for _ in 0..100 {
        holder.run(10, Greed::default());
        holder = Holder::start(holder.disk);
    }
    assert_eq!(holder.disk.repair, STEPS);

    let mut holder = Holder::start(FULL);
    let all = Greed { links: true, repair: true, calls: true };
    let sent: u64 = (0..HOUR).map(|_| holder.tick(all)).sum();
    assert!((STEADY * 9 / 10..=INCOME).contains(&(sent / HOUR as u64)), "{sent}");
}

/// Calls may have spent the rest already, and would then wait for the links' debt.
#[test]
fn b5022_links_burst_only_on_what_the_count_of_packets_holds_back() {
    let mut holder = Holder::start(Levels::default());
    holder.run(300, Greed::default());
    let held_back = holder.purses.held_back();
    let sent = holder.run(HOUR, Greed { links: true, ..Greed::default() });
    let burst = sent - HOUR as u64 * limits().lane_budget(House::Middle).unwrap();
    assert!((held_back * 9 / 10..=held_back).contains(&burst), "{burst} of {held_back}");
}

/// `scripts/bill.py` writes these bytes too.
#[test]
fn the_file_of_this_version_opens() {
    let bytes = [&[1, 2, 0, 0, 0, 4, 3], &blake3::hash(&[4, 3]).as_bytes()[..8]].concat();
    println!("{bytes:02x?}");
    let file = SavingsFile::open(Arc::new(Mutex::new(bytes)));
    assert_eq!(file.levels(), Levels { repair: 4, links: 3 });
}

#[test]
fn a_damaged_file_holds_no_savings() {
    let file = Arc::new(Mutex::new(b"\x09 not ours".to_vec()));
    assert_eq!(SavingsFile::open(file).levels(), Levels::default());
}

#[test]
fn b3740_no_house_earns_more_than_its_plan() {
    for house in House::ALL {
        let mut empty = Purses::new(limits(), Levels::default());
        let income = empty.settle(Duration::ZERO, house, Demand::default());
        assert!(income.lanes + income.calls <= STEADY, "{house:?}: {income:?}");
        assert!(income.calls >= STEADY / 20, "{house:?}: {income:?}");
    }
}
