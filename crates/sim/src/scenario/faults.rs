//! What can befall a server, and how it ends.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};
use shelf_net::roster::House;
use tokio::time::sleep;

use super::{
    CourierLie, HolderLie, one_of,
    rogue::{drip, garble},
    stage::Stage,
};
use crate::{Machine, cluster::SimServer};

/// How long after a guard's fault has ended its clients may still be returning to it.
pub const RETURN_TO_GUARD: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    PowerCut,
    /// The power goes during one of the next few writes, if there is one.
    PowerCutInWrite,
    Pause,
    Isolate,
    /// Loses one direction or both to each of many peers. The stewards may still see it.
    Cuts,
    SlowDisk,
    /// Returns with an empty disk.
    Wipe,
    /// Runs on, and is then restored from a backup of the start.
    Rollback,
    ReadOnly,
    Rot,
    /// Alters the replies that it sends to other servers.
    Garbage,
    /// Sends its replies to other servers a few bytes at a time.
    Drip,
    Holder(HolderLie),
    Courier(CourierLie),
    /// No call to the disk returns.
    HungDisk,
    /// The disk reports success for writes that it does not keep.
    LostWrites,
    /// Every read of the disk fails.
    FailedReads,
    /// Takes connections, and can make none.
    NoDials,
    /// Keeps to far less bandwidth than it was admitted with.
    Capped,
}

impl Fault {
    pub const USUAL: [Self; 20] = [
        Self::Kill,
        Self::PowerCut,
        Self::PowerCutInWrite,
        Self::Pause,
        Self::Isolate,
        Self::Cuts,
        Self::SlowDisk,
        Self::Wipe,
        Self::Rollback,
        Self::ReadOnly,
        Self::Rot,
        Self::Garbage,
        Self::Drip,
        Self::Holder(HolderLie::SignsAndDrops),
        Self::Holder(HolderLie::Stalls),
        Self::Courier(CourierLie::WrongBytes),
        Self::Courier(CourierLie::Refuses),
        Self::Courier(CourierLie::Stalls),
        Self::Courier(CourierLie::Dawdles),
        Self::Courier(CourierLie::CheatsPublishers),
    ];

    /// The server runs and answers, but cannot do all of its work.
    pub const PARTIAL: [Self; 5] =
        [Self::HungDisk, Self::LostWrites, Self::FailedReads, Self::NoDials, Self::Capped];

    pub fn suits(self, server: &SimServer) -> bool {
        !matches!(self, Self::Courier(_)) || server.member.house == House::Courier
    }

    /// Returns when the server is well again.
    pub async fn strike(self, stage: &Stage, victim: &SimServer, lasting: Duration) {
        let (cluster, machine, disk) = (&stage.cluster, &victim.machine, &victim.disk);
        let (world, rng) = (&cluster.world, &mut cluster.world.rng());
        stage.note_fault(victim, self, lasting);
        if self.touches_links() {
            unsettle(stage, victim, lasting + RETURN_TO_GUARD);
        }
        if self.loses_blocks() {
            stage.note_harm(victim, lasting);
        }
        let (backup, mut tap) = (victim.backup(), None);
        match self {
            Self::Kill => victim.kill(),
            Self::PowerCut => victim.lose_power(),
            Self::PowerCutInWrite => victim.lose_power_in_sync(rng.random_range(0..6)),
            Self::Pause => machine.pause(),
            Self::Isolate => machine.isolate(),
            Self::Cuts => {
                let stewards = cluster.stewards.iter().map(|steward| &steward.machine);
                for peer in cluster.servers.iter().map(|server| &server.machine).chain(stewards) {
                    match rng.random_range(0..5) {
                        0 => world.cut_one_way(machine, peer),
                        1 => world.cut_one_way(peer, machine),
                        2 => world.cut(machine, peer),
                        _ => {}
                    }
                }
            }
            Self::SlowDisk => machine.set_job_time(Duration::from_secs(rng.random_range(1..20))),
            Self::Wipe => victim.wipe(),
            Self::Rollback => {}
            Self::ReadOnly => disk.set_read_only(true),
            Self::Rot => disk.rot(one_of(rng, &[1, 10, 100])),
            Self::Garbage => tap = Some(garble(cluster, victim)),
            Self::Drip => tap = Some(drip(cluster, victim)),
            Self::Holder(lie) => lie.start(victim),
            Self::Courier(lie) => lie.start(victim),
            Self::HungDisk => machine.set_disk_hung(true),
            Self::LostWrites => disk.set_losing_writes(true),
            Self::FailedReads => disk.set_failing_reads(true),
            Self::NoDials => machine.cut_dials(),
            Self::Capped => {
                victim.limits.lock().bandwidth = Some(one_of(rng, &[125_000, 500_000, 1_250_000]));
                victim.restart();
            }
        }
        sleep(lasting).await;
        drop(tap);
        stage.note_recovery(victim);
        if self == Self::Rollback {
            stage.note_harm(victim, Duration::ZERO);
            victim.roll_back(&backup);
        }
        disk.power_on();
        disk.set_read_only(false);
        disk.set_losing_writes(false);
        disk.set_failing_reads(false);
        machine.set_disk_hung(false);
        *victim.limits.lock() = cluster.plan.limits;
        machine.set_job_time(crate::world::JOB_TIME_USUAL);
        victim.set_courier_lie(None);
        machine.resume();
        machine.heal();
        if !victim.is_running() || matches!(self, Self::Holder(_) | Self::Capped) {
            victim.restart();
        }
    }

    fn loses_blocks(self) -> bool {
        use Fault::*;
        matches!(self, Wipe | Rot | FailedReads | Holder(HolderLie::SignsAndDrops))
    }

    /// Whether the copies on such a server must be replaced, although it runs.
    pub fn voids_copies(self) -> bool {
        matches!(self, Self::HungDisk | Self::FailedReads | Self::NoDials)
    }

    /// Whether it is a fault of the server as a relay, and not only in what it answers.
    pub fn touches_links(self) -> bool {
        use Fault::*;
        !matches!(self, ReadOnly | Rot | SlowDisk | LostWrites | Garbage | Drip | Courier(_))
    }
}

/// A guard's crash may change its clients' links. So may an outage past P3's tenth: a client
/// cannot tell a guard whose middles are down from one that refuses them (R9).
fn unsettle(stage: &Stage, victim: &SimServer, lasting: Duration) {
    stage.look_at_paths();
    let is_down = |server: &&_| stage.fault_of(server).is_some_and(Fault::touches_links);
    let down = stage.cluster.servers.iter().filter(is_down).count();
    if down > stage.cluster.plan.servers / 10 {
        stage.note_unsettled(None, lasting);
    } else if victim.member.house == House::Guard {
        stage.note_guard_fault(victim, lasting);
    }
}

pub fn lose_for_good(stage: &Stage, victim: &SimServer) {
    let fault = one_of(&mut stage.cluster.world.rng(), &[Fault::Kill, Fault::PowerCut]);
    stage.note_fault(victim, fault, Duration::MAX);
    unsettle(stage, victim, Duration::MAX);
    if fault == Fault::Kill { victim.kill() } else { victim.lose_power() }
}

/// Trouble that does not count towards P3's tenth: wrong clocks, any number of stewards down,
/// and a client that goes away for a while.
pub async fn bother(stage: &Stage, sleeper: &Machine) {
    let (cluster, rng) = (&stage.cluster, &mut stage.cluster.world.rng());
    let count = rng.random_range(1..=cluster.stewards.len());
    let stewards: Vec<_> = cluster.stewards.choose_multiple(rng, count).collect();
    let seconds = one_of(rng, &[-400_000_000, -86_400, -30, 30, 86_400, 400_000_000]);
    let lasting = Duration::from_secs(rng.random_range(1..30));
    match rng.random_range(0..5) {
        0 => {
            stage.say(format!("the clocks of {count} stewards and 3 servers jump {seconds} s"));
            stewards.iter().for_each(|steward| steward.machine.jump_clock(seconds));
            cluster.pick(3).iter().for_each(|server| server.machine.jump_clock(seconds));
        }
        1 => {
            stage.say(format!("{count} stewards pause or are cut off for {lasting:?}"));
            for steward in &stewards {
                if rng.random() { steward.machine.pause() } else { steward.machine.isolate() }
            }
            sleep(lasting).await;
            stewards.iter().for_each(|steward| steward.machine.resume());
            stewards.iter().for_each(|steward| steward.machine.heal());
        }
        2 => {
            stage.say(format!("{count} stewards are killed for {lasting:?}"));
            stewards.iter().for_each(|steward| steward.machine.kill());
            sleep(lasting).await;
            stewards.iter().for_each(|steward| steward.restart());
        }
        3 => {
            stage.say("a steward restarts with the lists of the founding".to_owned());
            *stewards[0].saved.lock() = cluster.network.clone();
            stewards[0].restart();
        }
        _ => {
            stage.say(format!("a client sleeps or loses its network for {lasting:?}"));
            stage.note_unsettled(Some(sleeper.id()), lasting + RETURN_TO_GUARD);
            if rng.random() {
                sleeper.pause()
            } else {
                sleeper.isolate()
            }
            sleep(lasting).await;
            sleeper.resume();
            sleeper.heal();
        }
    }
}
