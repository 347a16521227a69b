//! Many files on one network: how stripes are shared, and what a key or a disk says of their past.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, TryStreamExt, future::join_all};
use parking_lot::Mutex;
use rand::{Rng, seq::IndexedRandom};
use shelf_format::{STRIPE_DATA_BYTES, StripeName};
use shelf_net::{errand::Errand, lane::Lane, roster::House, wire};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{Lie, SimServer},
};

use tokio::time::sleep;

use super::{SECOND, stripes};
use crate::stats::Auc;

const PUBLISHERS: usize = 4;
const QUICK_FILES: usize = 200;
/// A publisher that quits takes its unused randomizers with it.
const FILES_PER_SITTING: usize = 25;

/// The truth, which no server has.
#[derive(Default)]
struct Truth {
    /// The order in which stripes were stored.
    arrival: BTreeMap<StripeName, usize>,
    /// The stacks of each file.
    files: Vec<Vec<[StripeName; 3]>>,
}

/// A block on a seized disk, and where it lies.
type Placed = (StripeName, f64);

/// Notes each Store. With `by_popularity`, a control, picks follow how much a stripe is used.
fn recorder(courier: &SimServer, truth: Arc<Mutex<Truth>>, by_popularity: bool) -> Lie {
    let host = courier.machine.host();
    Arc::new(move |honest, errand| {
        let Truth { arrival, files } = &mut *truth.lock();
        match errand {
            Errand::Store { name, .. } => {
                let next = arrival.len() + 1;
                arrival.entry(name).or_insert(next);
            }
            Errand::Pick { count, .. } if by_popularity && files.len() > PUBLISHERS => {
                let uses = files.concat().concat();
                let picked: Vec<_> = uses.choose_multiple(&mut host.rng(), count.into()).collect();
                return std::future::ready(Ok(wire::encode(&picked).into())).boxed();
            }
            _ => {}
        }
        async move { honest.answer(errand).await }.boxed()
    })
}

/// Sizes are spread evenly on a log scale, from 1 KB to `bytes_max`.
async fn fill(
    world: &World,
    files: usize,
    bytes_max: f64,
    by_popularity: bool,
) -> (Cluster, Truth) {
    let slots = 437 + files * 24;
    let cluster =
        Cluster::start(world, ClusterSpec { slots, seed_stripes: 16, ..ClusterSpec::default() });
    let truth = Arc::new(Mutex::new(Truth::default()));
    for courier in cluster.house(House::Courier) {
        courier.set_courier_lie(Some(recorder(courier, truth.clone(), by_popularity)));
    }
    let publish_share = async |_| {
        let mut rng = world.rng();
        for sitting in Vec::from_iter(0..files / PUBLISHERS).chunks(FILES_PER_SITTING) {
            let client = cluster.client(Lane::Desk).await;
            for _ in sitting {
                let size = rng.random_range(1e3f64.ln()..bytes_max.ln()).exp() as usize;
                let key = client.publish_bytes("file", world.random_bytes(size)).await.unwrap();
                let mut stacks = vec![stripes(&key)];
                if size > STRIPE_DATA_BYTES / 2 {
                    let all = client.open(&key).await.unwrap().stacks();
                    stacks = all.map_ok(|it| *it.stripes()).try_collect().await.unwrap();
                }
                truth.lock().files.push(stacks);
            }
            client.machine.kill();
        }
    };
    join_all((0..PUBLISHERS).map(publish_share)).await;
    let truth = std::mem::take(&mut *truth.lock());
    (cluster, truth)
}

impl Truth {
    /// Seeds came first.
    fn rank(&self, stripe: &StripeName) -> usize {
        self.arrival.get(stripe).copied().unwrap_or(0)
    }

    /// The share of stored stripes that serve two files or more, and the most that any serves.
    fn reuse(&self) -> (f64, usize) {
        let mut uses: BTreeMap<_, usize> = self.arrival.keys().map(|name| (*name, 0)).collect();
        for file in &self.files {
            let distinct: BTreeSet<_> = file.concat().into_iter().collect();
            distinct.into_iter().for_each(|name| *uses.entry(name).or_default() += 1);
        }
        let shared = uses.values().filter(|files| **files >= 2).count();
        (shared as f64 / uses.len() as f64, *uses.values().max().unwrap())
    }

    /// How often the stripe that `score` puts highest is a stack's new one, and chance's limit.
    fn guess(&self, score: impl Fn(usize, &StripeName) -> f64) -> (f64, f64) {
        let stacks = self.files.concat();
        let is_right = |stack: &&[StripeName; 3]| {
            let guess =
                (0..3).max_by(|a, b| score(*a, &stack[*a]).total_cmp(&score(*b, &stack[*b])));
            guess == (0..3).max_by_key(|at| self.rank(&stack[*at]))
        };
        let count = stacks.len() as f64;
        // The quick run makes 15 guesses on every commit, and at 3.3 would fail one commit in 80.
        let deviations = if count <= QUICK_FILES as f64 { 4.0 } else { 3.3 };
        let limit = 1.0 / 3.0 + deviations * (2.0 / 9.0 / count).sqrt();
        (stacks.iter().filter(is_right).count() as f64 / count, limit)
    }

    /// Whether two blocks that came with one stripe lie closer than two that did not.
    fn grouping(&self, disk: &[Placed]) -> Auc {
        let mut by_stripe = BTreeMap::<_, Vec<f64>>::new();
        disk.iter().for_each(|(stripe, slot)| by_stripe.entry(stripe).or_default().push(*slot));
        let groups: Vec<_> = by_stripe.into_values().filter(|slots| slots.len() >= 3).collect();
        let together: Vec<_> = groups.iter().map(|it| (it[0] - it[1]).abs()).collect();
        let apart: Vec<_> = groups.chunks_exact(2).map(|it| (it[0][2] - it[1][2]).abs()).collect();
        Auc::of(&apart, &together)
    }

    /// Tries each guess on one disk. True if none beats chance.
    fn disk_is_mute(&self, title: &str, disk: &[Placed]) -> bool {
        let mut slots = BTreeMap::<_, (f64, f64)>::new();
        for (stripe, slot) in disk {
            let (sum, count) = slots.entry(*stripe).or_default();
            (*sum, *count) = (*sum + slot, *count + 1.0);
        }
        let of = |stripe: &StripeName| slots.get(stripe).copied().unwrap_or((0.0, 1e-9));
        let guesses = [
            ("latest slots", self.guess(|_, it| of(it).0 / of(it).1)),
            ("earliest slots", self.guess(|_, it| -of(it).0 / of(it).1)),
            ("most blocks", self.guess(|_, it| of(it).1)),
            ("fewest blocks", self.guess(|_, it| -of(it).1)),
        ];
        let grouping = self.grouping(disk);
        println!("{title}: grouping AUC {grouping}; guesses and limits {guesses:.3?}");
        grouping.is_chance() && guesses.iter().all(|(_, (right, limit))| right < limit)
    }

    fn assert_past_is_hidden(&self, cluster: &Cluster) {
        for place in 0..3 {
            let (right, limit) = self.guess(|at, _| f64::from(at == place));
            println!("place {place} in the key: {right:.3} right");
            assert!(right < limit);
        }
        for server in &cluster.servers[1..3] {
            let mut disk = Vec::new();
            server.scan(|slot, block| disk.push((block.address, f64::from(slot))));
            // By column, since slot order would itself put neighbours next to each other.
            disk.sort_by_key(|(address, _)| *address);
            let mut disk: Vec<Placed> =
                disk.into_iter().map(|(at, slot)| (at.stripe, slot)).collect();
            assert!(self.disk_is_mute(&format!("{:?}", server.member.house), &disk));
            // The control: the same blocks as a log would have laid them out.
            disk.iter_mut().for_each(|(stripe, slot)| *slot = self.rank(stripe) as f64);
            assert!(!self.disk_is_mute("control", &disk));
        }
    }
}

fn popular_control(files: usize) -> (f64, usize) {
    World::run(2, async |world| fill(&world, files, 2e4, true).await.1.reuse())
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn stripes_are_shared_evenly_and_nothing_says_which_was_new() {
    World::run(1, async |world| {
        let (cluster, truth) = fill(&world, QUICK_FILES, 2e4, false).await;
        truth.assert_past_is_hidden(&cluster);
        // The last few stripes have had no time to be used again.
        let (shared, busiest) = truth.reuse();
        assert!(shared > 0.75 && busiest < 15, "{shared}, {busiest}");
    });
    let (shared, busiest) = popular_control(QUICK_FILES);
    assert!(shared < 0.6, "the control has {shared}, {busiest}");
}

#[test]
#[ignore = "a full-size measurement, which needs 24 GB of memory"]
fn five_thousand_files() {
    World::run(1, async |world| {
        let (cluster, truth) = fill(&world, 5000, 1.2e6, false).await;
        let (shared, busiest) = truth.reuse();
        println!("{} stripes, {shared:.4} shared, busiest {busiest}", truth.arrival.len());
        truth.assert_past_is_hidden(&cluster);
        assert!(shared > 0.99 && busiest <= 50);
    });
}

/// The limit of 50 is meant for 5,000 files. With 1,000, this control only hovers around it.
#[test]
#[ignore = "a full-size measurement"]
fn picks_by_popularity_miss_both_limits() {
    let (shared, busiest) = popular_control(2000);
    println!("control: {shared:.4} shared, busiest {busiest}");
    assert!(shared < 0.99 && busiest > 50);
}

/// Four reporters publish a small file `every` so often between them. Each `quits` after a file, or not.
fn steady_reuse(servers: usize, every: Duration, files: usize, quits: bool) -> f64 {
    World::run(3, async |world| {
        let (slots, grace) = (60 + files * 200 / servers, 300 * SECOND);
        let plan =
            ClusterSpec { servers, slots, grace, seed_stripes: 16, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let publish = async |_| {
            let (mut client, mut published) = (cluster.client(Lane::Desk).await, Vec::new());
            for _ in 0..files / PUBLISHERS {
                let pause =
                    sleep(world.rng().random_range(Duration::ZERO..every * 2 * PUBLISHERS as u32));
                let key = client.publish_bytes("file", world.random_bytes(1000)).await.unwrap();
                published.push((world.elapsed(), stripes(&key)));
                if quits {
                    client.machine.kill();
                }
                pause.await;
                if quits {
                    client = cluster.client(Lane::Desk).await;
                }
            }
            published
        };
        let runs = join_all((0..PUBLISHERS).map(publish)).await;
        let end = runs.iter().map(|run| run.last().unwrap().0).min().unwrap();
        let (mut uses, mut old) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
        for (at, stack) in runs.concat().into_iter().filter(|(at, _)| *at <= end) {
            stack.iter().for_each(|name| *uses.entry(*name).or_default() += 1);
            old.extend(stack.into_iter().filter(|_| at + 600 * SECOND < end));
        }
        let shared = old.iter().filter(|name| uses[*name] >= 2).count();
        println!(
            "{servers} servers, a file every {every:?}, quits {quits}: {shared} of {} shared",
            old.len()
        );
        shared as f64 / old.len() as f64
    })
}

#[test]
#[ignore = "a full-size measurement"]
fn stripes_over_ten_minutes_old_serve_two_files() {
    let shares = std::thread::scope(|threads| {
        let runs =
            [(60, 8, 300, false), (60, 30, 160, false), (12, 4, 400, true), (60, 8, 300, true)];
        let runs = runs.map(|(servers, every, files, quits)| {
            threads.spawn(move || steady_reuse(servers, every * SECOND, files, quits))
        });
        runs.map(|run| run.join().unwrap())
    });
    assert!(shares.iter().all(|share| *share >= 0.99), "{shares:?}");
}
