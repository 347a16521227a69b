//! Restarts, departures and a raid, and what they do to a sample of stripes.
//!
//! The listed roster never changes: a server that leaves is followed by one of the same size. So
//! guards go on lending as if the absent were there. No block is sent either. Each survivor books its
//! share of a loss, and a block has its copies again if the purses pay for that.

use std::{collections::BTreeSet, fmt, sync::atomic::Ordering::Relaxed, time::Duration};

use rand::{Rng, rngs::StdRng, seq::index};
use shelf_format::{COLUMNS, PARITY_COLUMNS};
use shelf_net::{identity::ServerId, placement, roster::House, visit::MARK};
use shelf_server::repair::{share_to_send, time_for_repair};

use crate::{
    MARKS_A_WEEK, MARKS_AN_HOUR,
    fleet::{Fleet, GRACE, USUAL_CAPACITY, published_on},
};

const STRIPES: usize = 500;
const LEAVING_A_MONTH: f64 = 0.05;
/// A restart takes two minutes, and a server that has gone is replaced after three days.
const RESTART_MARKS: u64 = 6;
const REPLACED_MARKS: u64 = 3 * 24 * MARKS_AN_HOUR;

pub struct Churn {
    /// The blocks' positions, stripe by stripe.
    positions: Vec<u64>,
    /// Those that have gone, with the mark on which each is replaced.
    gone: Vec<(ServerId, u64)>,
    repair: Option<Repair>,
    pub outcome: Outcome,
}

/// The losses that are under repair.
struct Repair {
    lost: BTreeSet<ServerId>,
    /// By server, the bytes that it has yet to send.
    debts: Vec<u64>,
    /// The bytes a second that guards leave to a holder of the usual size.
    usual_need: u64,
    began: u64,
}

#[derive(Default)]
pub struct Outcome {
    pub servers_lost: usize,
    pub blocks_moved: usize,
    pub stripes_lost: usize,
    /// From a loss until the last survivor has sent its share.
    pub marks_max: u64,
    /// The most holders that still owed some of it after 30 minutes. Real repair would pass that on.
    pub late_holders: usize,
}

impl Churn {
    pub fn new(rng: &mut StdRng) -> Self {
        let positions = rng.random_iter().take(STRIPES * COLUMNS).collect();
        Self { positions, gone: Vec::new(), repair: None, outcome: Outcome::default() }
    }

    pub fn step(&mut self, mark: u64, raid_mark: u64, fleet: &mut Fleet, rng: &mut StdRng) {
        let count = fleet.servers.len();
        if rng.random_bool(count as f64 / MARKS_A_WEEK as f64) {
            let server = fleet.any_server(rng);
            fleet.servers[server].kill(mark + RESTART_MARKS);
        }
        let leaving = count as f64 * LEAVING_A_MONTH / (31 * 24 * MARKS_AN_HOUR) as f64;
        let losses = if mark == raid_mark { count / 10 } else { rng.random_bool(leaving).into() };
        if losses > 0 {
            self.lose(&index::sample(rng, count, losses).into_vec(), mark, fleet);
        }
        self.go_on_repairing(mark, fleet);
    }

    fn lose(&mut self, servers: &[usize], mark: u64, fleet: &mut Fleet) {
        let debts = vec![0; fleet.servers.len()];
        let repair = self.repair.get_or_insert(Repair {
            usual_need: 0,
            lost: BTreeSet::new(),
            debts,
            began: mark,
        });
        // Blocks lie where the roster put them before these losses, and any that are still open.
        self.gone.retain(|(_, replaced)| mark < *replaced);
        let repaired = self.gone.iter().map(|it| it.0).filter(|it| !repair.lost.contains(it));
        let before = fleet.roster.without(&repaired.collect());

        let mut lost_bytes = 0;
        for &server in servers {
            let server = &mut fleet.servers[server];
            server.leave(mark + REPLACED_MARKS);
            lost_bytes += server.block_bytes;
            repair.lost.insert(server.member.id());
            self.gone.push((server.member.id(), mark + REPLACED_MARKS));
        }
        self.outcome.servers_lost += servers.len();

        for stripe in self.positions.chunks(COLUMNS) {
            let mut orphans = 0;
            for position in stripe {
                let holders = placement::holders(before.ring(), *position);
                let lost = holders.iter().filter(|it| repair.lost.contains(&it.id())).count();
                self.outcome.blocks_moved += usize::from(lost > 0);
                orphans += usize::from(lost == holders.len());
            }
            self.outcome.stripes_lost += usize::from(orphans > PARITY_COLUMNS);
        }

        let survivors = || fleet.servers.iter().enumerate().filter(|(_, it)| it.is_up());
        let share = share_to_send(lost_bytes, survivors().map(|(_, it)| it.block_bytes).sum());
        for (at, server) in survivors() {
            repair.debts[at] += (share * server.block_bytes as f64) as u64;
        }
        let usual_debt = share * published_on(USUAL_CAPACITY) as f64;
        repair.usual_need += (usual_debt / aim().as_secs_f64()) as u64;
    }

    /// After the grace period, each holder books what would pay its debt by the [`aim`].
    fn go_on_repairing(&mut self, mark: u64, fleet: &Fleet) {
        let Some(repair) = &mut self.repair else { return };
        let passed = MARK * (mark - repair.began) as u32;
        let Some(spent) = passed.checked_sub(GRACE) else { return };
        let left = aim().saturating_sub(spent).max(MARK);
        for (server, debt) in fleet.servers.iter().zip(&mut repair.debts) {
            if repair.lost.contains(&server.member.id()) || server.member.house == House::Guard {
                *debt = 0;
            }
            if !server.is_up() {
                continue;
            }
            let (limits, lanes) = (server.node.limits, server.node.lane_rates.total());
            let wanted = *debt / left.as_secs();
            let room = limits.at_port().repair_rate_beside(lanes, [0, 0], wanted).unwrap_or(0);
            let own = limits.repair_budget().unwrap_or(0);
            let paid = server.node.allowance().map_or(room, |it| room.min(own + it.repair));
            *debt = debt.saturating_sub(paid * MARK.as_secs());
            if let Some(savings) = &server.node.savings {
                let burst = wanted.min(room).saturating_sub(own);
                savings.book_repair(if *debt > 0 { burst } else { 0 });
            }
        }
        if spent >= time_for_repair(GRACE) {
            let late = repair.debts.iter().filter(|it| **it > 0).count();
            self.outcome.late_holders = self.outcome.late_holders.max(late);
        }
        let is_done = repair.debts.iter().all(|it| *it == 0);
        let usual_need = if is_done { 0 } else { repair.usual_need };
        fleet.servers.iter().for_each(|it| it.node.usual_repair_need.store(usual_need, Relaxed));
        if is_done {
            self.outcome.marks_max = self.outcome.marks_max.max(mark + 1 - repair.began);
            self.repair = None;
        }
    }
}

/// Repair means to end in four fifths of its time.
fn aim() -> Duration {
    time_for_repair(GRACE) * 4 / 5
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { servers_lost, blocks_moved, stripes_lost, marks_max, late_holders } = self;
        let minutes = marks_max * MARK.as_secs() / 60;
        write!(
            f,
            "{servers_lost} servers gone. Of {STRIPES} stripes, {stripes_lost} were lost, and \
             {blocks_moved} blocks lost a copy. The slowest holder sent its share in {minutes} \
             minutes, and {late_holders} took over 30"
        )
    }
}
