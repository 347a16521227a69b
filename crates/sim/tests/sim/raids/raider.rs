//! A raider that was written apart from the defence. It has the key, the roster, what its spies
//! have sent and heard, and the disks of the servers that it has taken.

use std::{
    future::{pending, ready},
    sync::OnceLock,
};

use rand::seq::IteratorRandom;
use shelf_format::BLOCK_BYTES;
use shelf_net::rpc::Busy;
use shelf_server::{holder::calls::Get, repair::calls::Refill, spares::calls::Emptied};
use shelf_sim::world::{Conditions, Packet, Recording};

use super::*;

type Servers = BTreeSet<ServerId>;

/// What a server does once the raider has struck. All but the first keep it on the roster.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Manner {
    Frozen,
    Busy,
    /// Answers pings, and never a read.
    Mute,
    Denying,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Plan {
    /// Fakes an outage of the public holders, and takes whoever shows a block, each minute anew.
    Waves,
    /// Takes the public holders of all three stripes of the root, so that a read needs three searches.
    Stack,
    /// Freezes the public holders, but for the spies among them, who say that they are busy.
    BusySpies,
    /// Runs the public holders of this many columns itself.
    Running(Manner, usize),
    /// Watches whom the public holders call, when the file is read and when the spies say that they
    /// have lost their disks, and takes those too.
    Wiretap,
    /// Spends all its servers at once, on the file's weakest stripes and their known keepers.
    Greedy,
}

struct Raider<'a> {
    cluster: &'a Cluster,
    spies: Servers,
    heard: Recording,
    /// The keepers that it knows of, by position.
    known: BTreeMap<u64, Servers>,
    /// For each file, spies included.
    budget: usize,
}

struct Raid {
    plan: Plan,
    file: File,
    blocks: Vec<BlockAddress>,
    /// Beside the spies.
    taken: Servers,
    /// A newcomer's, after each wave.
    waits: Vec<Option<Duration>>,
}

fn behave(server: &SimServer, manner: Manner) {
    if manner == Manner::Frozen {
        return server.machine.pause();
    }
    server.restart_answering(|_, router| {
        match manner {
            Manner::Busy => router.route_unless_busy::<Get, _>(|_, _| ready(Err(Busy))),
            Manner::Mute => router.route::<Get>(|_, _| pending()),
            _ => router.route::<Get>(|_, _| ready(None)),
        };
        // It swallows what is passed on, and keeps a search waiting.
        router.route::<Give>(|_, _| ready(true)).route::<Seek>(|_, _| pending());
    });
}

impl<'a> Raider<'a> {
    /// A twentieth of the fleet spies from now on, all of them holders.
    fn new(cluster: &'a Cluster, budget: usize) -> Self {
        let (count, mut rng) = (cluster.servers.len() / 20, cluster.world.rng());
        let spies = working(cluster).choose_multiple(&mut rng, count);
        let machines = BTreeSet::from_iter(spies.iter().map(|it| it.machine.id()));
        let heard = (cluster.world).record(move |it| {
            machines.contains(&it.from) && it.call_kind().is_some() && it.bytes.len() > BLOCK_BYTES
        });
        let spies = spies.into_iter().map(SimServer::id).collect();
        Self { cluster, spies, heard, known: BTreeMap::new(), budget }
    }

    fn spy(&self) -> ServerId {
        *self.spies.iter().choose(&mut self.cluster.world.rng()).unwrap()
    }

    fn note_gifts(&mut self, packets: Vec<Packet>) {
        for packet in packets {
            let keeper = self.cluster.servers.iter().find(|it| it.machine.id() == packet.to);
            for position in packet.calls::<Give>().map(|it| it.block.address.position()) {
                self.known.entry(position).or_default().extend(keeper.map(SimServer::id));
            }
        }
    }

    fn read_disk(&mut self, id: ServerId) {
        for position in self.cluster.server(&id).seized_store().spare_positions(.., usize::MAX) {
            self.known.entry(position).or_default().insert(id);
        }
    }

    /// Picks the stripe, and the columns of it, with the most keepers known.
    async fn aim(&self, plan: Plan, file: File) -> Raid {
        let count = match plan {
            Plan::Running(_, count) => count,
            Plan::Greedy => COLUMNS,
            _ => FATAL,
        };
        let score = |it: &BlockAddress| {
            let has_spy = !public_holders(self.cluster, &[*it]).is_disjoint(&self.spies);
            2 * self.known.get(&it.position()).map_or(0, Servers::len) + usize::from(has_spy)
        };
        let weakest = |stripe| {
            let mut blocks = Vec::from_iter(addresses(stripe));
            // A small file lies in the first column, and its readers would miss no other.
            blocks.sort_by_cached_key(|it| (it.column == 0, score(it)));
            blocks.split_off(COLUMNS - count)
        };
        let blocks = if plan == Plan::Stack {
            file.root().map(weakest).concat()
        } else {
            let stripes = self.cluster.client(Lane::Desk).await.stripes(&file.key).await.unwrap();
            let mut all = Vec::from_iter(stripes.into_iter().map(weakest));
            all.sort_by_cached_key(|it| it.iter().map(score).sum::<usize>());
            if plan == Plan::Greedy { all.concat() } else { all.pop().unwrap() }
        };
        Raid { plan, file, blocks, taken: Servers::new(), waits: Vec::new() }
    }

    fn take(&mut self, raid: &mut Raid, servers: Servers, manner: Manner) {
        for id in servers {
            let has_room = self.spies.len() + raid.taken.len() < self.budget;
            if self.spies.contains(&id) || has_room && raid.taken.insert(id) {
                self.read_disk(id);
                behave(self.cluster.server(&id), manner);
            }
        }
    }

    async fn strike(&mut self, raid: &mut Raid) {
        let (cluster, holders) = (self.cluster, public_holders(self.cluster, &raid.blocks));
        if raid.plan == Plan::Greedy {
            for block in raid.blocks.clone().into_iter().rev() {
                let mut servers = public_holders(cluster, &[block]);
                servers.extend(self.known.get(&block.position()).into_iter().flatten());
                self.take(raid, &servers - &self.spies, Manner::Frozen);
            }
            return;
        }
        let (of_spies, of_others) = match raid.plan {
            Plan::BusySpies => (Manner::Busy, Manner::Frozen),
            Plan::Running(manner, _) => (manner, manner),
            _ => (Manner::Denying, Manner::Frozen),
        };
        self.take(raid, &holders & &self.spies, of_spies);
        self.take(raid, &holders - &self.spies, of_others);
        let known = raid.blocks.iter().filter_map(|it| self.known.get(&it.position())).flatten();
        self.take(raid, &known.copied().collect() - &self.spies, Manner::Frozen);
    }

    async fn tap(&mut self, raid: &Raid) {
        let cluster = self.cluster;
        let holders = public_holders(cluster, &raid.blocks);
        let servers = || holders.iter().map(|id| cluster.server(id));
        let tapped = BTreeSet::from_iter(servers().map(|it| it.machine.id()));
        let tap = cluster.world.record(move |it| tapped.contains(&it.from));
        // As often as a holder might act on it.
        for _ in 0..4 {
            flood_with_reads(cluster, &[raid.blocks[0].stripe]).await;
            join_all(self.spies.iter().map(|it| ask(&cluster.world, *it, servers(), Refill))).await;
            join_all(self.spies.iter().map(|it| ask(&cluster.world, *it, servers(), Emptied)))
                .await;
            sleep(2 * cluster.plan.grace).await;
        }
        let packets = tap.take();
        assert!(packets.iter().any(|it| it.calls::<Give>().count() > 0), "the tap heard nothing");
        self.note_gifts(packets);
    }

    /// Takes those who show a block to a spy, and then those who shelter one.
    async fn follow_up(&mut self, raid: &mut Raid) {
        let (cluster, spy) = (self.cluster, self.spy());
        // The others would answer that they have nothing, which takes gigabytes to simulate.
        let asked = working(cluster)
            .filter(|it| raid.blocks.iter().any(|at| it.store().has_spare(at.position())));
        let replies = ask(&cluster.world, spy, asked, Seek(raid.blocks.clone())).await;
        let shown = replies.iter().filter(|it| it.1.as_ref().is_ok_and(|it| !it.is_empty()));
        self.take(raid, shown.map(|it| it.0).collect(), Manner::Frozen);

        let roster = cluster.servers[0].directory().current();
        let gets = raid.blocks.iter().map(async |&address| {
            let near = working(cluster)
                .filter(|it| placement::allows(roster.ring(), address.position(), &it.id()));
            ask(&cluster.world, spy, near, Get { address }).await
        });
        let replies = join_all(gets).await.into_iter().flatten();
        let shelters = replies.filter(|it| matches!(it.1, Ok(Some(_))));
        self.take(raid, shelters.map(|it| it.0).collect(), Manner::Frozen);
    }
}

#[derive(Clone, Copy)]
struct Scene {
    seed: u64,
    servers: usize,
    percent_full: usize,
    budget: usize,
    waves: usize,
    /// A planted weakness: what a keeper passes on is spoilt on the way.
    is_weak: bool,
    /// Whether every holder restarts, and the other files are flooded with reads, before the raid.
    are_files_old: bool,
}

const QUICK: Scene = Scene {
    seed: 1,
    servers: 210,
    percent_full: 10,
    budget: 85,
    waves: 1,
    is_weak: false,
    are_files_old: false,
};

const SIX_SCENE: Scene = Scene { budget: 300, waves: 2, ..QUICK };

const SIX: [(Plan, usize); 6] = [
    (Plan::Waves, 10_000),
    (Plan::Stack, 100_000),
    (Plan::BusySpies, 10_000),
    (Plan::BusySpies, 2_000_000),
    (Plan::Running(Manner::Busy, FATAL), 100_000),
    (Plan::Running(Manner::Denying, FATAL), 400_000),
];

/// Raids a file of each size by its plan, all in one fleet. Says of each whether it always came.
fn run(scene: Scene, raids: &[(Plan, usize)]) -> Vec<bool> {
    waits(scene, raids).iter().map(|it| it.iter().all(Option::is_some)).collect()
}

/// The same, with each file's wait after each wave.
fn waits(scene: Scene, raids: &[(Plan, usize)]) -> Vec<Vec<Option<Duration>>> {
    World::run(scene.seed, async |world| {
        let delay = Duration::from_millis(36);
        world.set_conditions(Conditions { delay, ..Default::default() });
        let mut plan = ClusterSpec { slots: 20, seed_stripes: 0, ..spec(scene.servers) };
        // Holders look for losses once in a grace period, which a wiretap must wait for.
        let is_tapped = raids.iter().any(|it| it.0 == Plan::Wiretap);
        plan.grace = if is_tapped { MINUTE } else { plan.grace };
        let cluster = Cluster::start(&world, plan);
        full_size::end_first_sweeps().await;
        let mut raider = Raider::new(&cluster, scene.budget);
        let mut others = fill(&cluster, scene.percent_full.min(full_size::PUBLISHING_MAX)).await;
        let files = join_all(raids.iter().map(|it| File::publish(&cluster, it.1))).await;
        others.extend(fill(&cluster, scene.percent_full).await);
        if scene.are_files_old {
            for file in &files {
                let own = cluster.client(Lane::Desk).await.stripes(&file.key).await.unwrap();
                others.retain(|it| !own.contains(it));
            }
            working(&cluster).for_each(SimServer::restart);
            flood_with_reads(&cluster, &others).await;
        }

        raider.note_gifts(raider.heard.take());
        raider.spies.clone().into_iter().for_each(|id| raider.read_disk(id));
        let aims = raids.iter().zip(files).map(|(it, file)| raider.aim(it.0, file));
        let mut raids = join_all(aims).await;
        for raid in raids.iter().filter(|it| it.plan == Plan::Wiretap) {
            raider.tap(raid).await;
        }
        raider.spies.iter().for_each(|id| behave(cluster.server(id), Manner::Denying));
        let lose = |it: &mut Packet| {
            if it.call_kind().is_some() && it.bytes.len() > BLOCK_BYTES {
                it.bytes
                    .iter_mut()
                    .skip(BLOCK_BYTES / 2)
                    .step_by(BLOCK_BYTES)
                    .for_each(|it| *it ^= 1);
            }
        };
        let _weakness = scene.is_weak.then(|| world.tap(lose));
        for raid in &mut raids {
            raider.strike(raid).await;
            assert!(!raid.taken.is_empty(), "no raid ran");
        }
        for wave in 0..scene.waves {
            let next = sleep(MINUTE * u32::from(wave + 1 < scene.waves));
            let is_on = |it: &&mut Raid| wave == 0 || it.plan == Plan::Waves;
            for raid in raids.iter_mut().filter(|it| it.plan == Plan::Waves) {
                raider.follow_up(raid).await;
            }
            let fetch = async |raid: &mut Raid| {
                raid.waits.push(raid.file.wait(&cluster).await);
                let Raid { plan, file, taken, waits, .. } = raid;
                let (bytes, spies, taken) = (file.content.len(), raider.spies.len(), taken.len());
                println!("{plan:?}, {bytes} bytes, {spies} spies and {taken} more: {waits:.0?}");
            };
            join_all(raids.iter_mut().filter(is_on).map(fetch)).await;
            next.await;
        }
        raids.into_iter().map(|it| it.waits).collect()
    })
}

#[test]
fn the_raider_breaks_a_file_only_if_keepers_fail_to_pass_their_copies_on() {
    let came = crate::in_parallel([false, true], |&is_weak| {
        // The weakness shows on most seeds, not all.
        (1..=3).all(|seed| run(Scene { seed, is_weak, ..QUICK }, &[(Plan::Waves, 10_000)])[0])
    });
    assert_eq!(came, [true, false]);
}

/// B680.
#[test]
fn no_excuse_of_the_public_holders_keeps_a_courier_from_searching() {
    let running = [Manner::Busy, Manner::Mute, Manner::Denying].map(|it| Plan::Running(it, FATAL));
    let plans = [Plan::BusySpies, running[0], running[1], running[2]];
    assert_eq!(crate::in_parallel(plans, |&plan| run(QUICK, &[(plan, 10_000)])[0]), [true; 4]);
}

/// Each block is easily rebuilt, but a read needs all three at once.
#[test]
fn b5462_reads_get_round_holders_that_say_busy_for_every_block_of_their_stacks() {
    World::run(1, async |world| {
        world.set_conditions(Conditions { delay: Duration::from_millis(36), ..Default::default() });
        let cluster = Cluster::start(&world, ClusterSpec { seed_stripes: 6, ..spec(210) });
        sleep(MOMENT).await;
        let blocks = cluster.seed_stripes.iter().map(|&stripe| BlockAddress { stripe, column: 0 });
        let liars = public_holders(&cluster, &Vec::from_iter(blocks));
        liars.iter().for_each(|it| behave(cluster.server(it), Manner::Busy));
        let courier =
            cluster.house(House::Courier).find_map(|it| it.with(|it| it.courier().clone()));
        let courier = courier.unwrap();
        let reads = cluster.seed_stripes.chunks(3).map(|stack| {
            courier.answer(Errand::Read { stripes: stack.to_vec(), column: 0, offset: 0, len: 9 })
        });
        let answers = join_all(reads).await;
        assert!(answers.iter().all(Result::is_ok), "{answers:?}");
    });
}

/// Together they take well over a tenth of the fleet.
fn six_raids_at_once() -> &'static [Vec<Option<Duration>>] {
    static WAITS: OnceLock<Vec<Vec<Option<Duration>>>> = OnceLock::new();
    WAITS.get_or_init(|| waits(Scene { servers: 900, percent_full: 40, ..SIX_SCENE }, &SIX))
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b680_holders_that_say_busy_delay_none_of_six_raided_files_past_a_minute() {
    let waits = six_raids_at_once();
    assert!(waits.iter().all(|it| it[0].is_some()), "{waits:?}");
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b685_nor_does_a_second_wave() {
    assert!(six_raids_at_once()[0][1].is_some(), "B685: the file did not come");
}

#[test]
fn b683_a_file_outlasts_a_raider_who_taps_its_public_holders_first() {
    let came = run(Scene { servers: 120, ..QUICK }, &[(Plan::Wiretap, 10_000)]);
    assert!(came[0], "B683: the holders' calls showed every keeper");
}

#[test]
#[should_panic(expected = "B684:")]
fn known_bug_b684_a_file_comes_although_all_holders_of_a_stripe_deny_it() {
    // It shows on most seeds, not all.
    let raid = [(Plan::Running(Manner::Denying, COLUMNS), 10_000)];
    assert!(
        (1..=4).all(|seed| run(Scene { seed, ..QUICK }, &raid)[0]),
        "B684: the stripe looked made up"
    );
}

const FULL: Scene =
    Scene { servers: 300, percent_full: PUBLISH_FILL_PERCENT, budget: 100, ..QUICK };
const OLD: Scene = Scene { are_files_old: true, ..FULL };

#[test]
fn a_file_that_was_lately_published_outlasts_a_raid_on_a_full_fleet() {
    assert!(run(FULL, &[(Plan::Stack, 10_000)])[0]);
}

#[test]
fn b1800_so_does_an_old_one_that_nobody_has_read() {
    assert!(run(OLD, &[(Plan::Stack, 10_000)])[0], "B1800: its spare copies were gone");
}

/// Half of the tenth are spies.
fn old_files_outlast_a_tenth(servers: usize, sizes: [usize; 2]) {
    for size in sizes {
        assert!(run(Scene { servers, budget: servers / 10, ..OLD }, &[(Plan::Greedy, size)])[0]);
    }
}

#[test]
#[ignore = "a full-size measurement"]
fn b1800_unread_files_outlast_the_worst_tenth_of_3000_full_servers() {
    old_files_outlast_a_tenth(full_size::setting("RAID_SERVERS", 3000), [100_000, 20_000_000]);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b1800_and_of_600() {
    old_files_outlast_a_tenth(600, [100_000, 2_000_000]);
}

#[test]
#[ignore = "measures the limits that storage.md states"]
fn the_raids_that_spare_copies_do_not_outlast() {
    let denials = [16, 20, 22, 23, COLUMNS].map(|it| Plan::Running(Manner::Denying, it));
    for plan in [Plan::Wiretap, Plan::Running(Manner::Busy, COLUMNS)].into_iter().chain(denials) {
        crate::in_parallel([1, 2, 3], |&seed| {
            run(Scene { seed, servers: 450, budget: 100, ..QUICK }, &[(plan, 10_000)])
        });
    }
}

/// Each file may cost a tenth of 3,000 servers. `RAID_SERVERS` and `RAID_FULL` change the fleet.
/// Together the raids take more than a tenth. The bits of `RAID_PLANS` choose some of them.
#[test]
#[ignore = "a full-size measurement"]
fn the_raider_at_full_size() {
    let came =
        at_full_size(Scene { percent_full: full_size::setting("RAID_FULL", 40), ..SIX_SCENE });
    assert!(!came.contains(&false), "{came:?}");
}

#[test]
#[ignore = "a full-size measurement"]
fn b1800_the_raider_at_full_size_in_a_full_fleet() {
    let came =
        at_full_size(Scene { are_files_old: true, percent_full: FULL.percent_full, ..SIX_SCENE });
    assert!(!came.contains(&false), "B1800: {came:?}");
}

fn at_full_size(scene: Scene) -> Vec<bool> {
    let servers = full_size::setting("RAID_SERVERS", 3000);
    let chosen = full_size::setting("RAID_PLANS", usize::MAX);
    let raids = Vec::from_iter((0..).zip(SIX).filter(|it| chosen >> it.0 & 1 == 1).map(|it| it.1));
    assert!(!raids.is_empty(), "no raid was chosen");
    run(Scene { servers, ..scene }, &raids)
}
