//! Someone with a file's key, the roster and one disk asks which stripe of the stack was new.

use std::time::Duration;

use shelf_format::StripeName;
use shelf_net::{lane::Lane, roster::House};
use shelf_sim::{
    Cluster, Plan, World,
    cluster::{SimServer, addresses},
};
use tokio::time::sleep;

use crate::stripes;

/// Files that are not scored, so that the rest stack on other files and not on seeds.
const WARM_UP: usize = 20;
/// One and a half periods until the handover, and its ten seconds.
const HANDED_OVER_AFTER: Duration = Duration::from_secs(25);

/// How often each guess was right, by house: most blocks lacking, most spare, fewest spare.
#[derive(Debug, Default)]
struct Scores([[f64; 3]; 3]);

/// The blocks of `stripe` that the ring puts on this disk and it lacks, and those it has to spare.
fn oddities(server: &SimServer, stripe: StripeName) -> [i32; 3] {
    let (roster, store) = (server.directory().current(), server.store());
    let (mut lacking, mut spare) = (0, 0);
    for address in addresses(stripe) {
        let first = roster.ring().candidates(address.position(), server.member.house).next();
        let (is_due, is_here) = (first.unwrap().id() == server.id(), store.contains(&address));
        lacking += i32::from(is_due && !is_here);
        spare += i32::from(is_here && !is_due);
    }
    [lacking, spare, -spare]
}

impl Scores {
    /// Seizes each disk in turn. A tie counts as a draw among the tied.
    fn add(&mut self, cluster: &Cluster, stack: [StripeName; 3], new: usize, weight: f64) {
        for (house, scores) in House::ALL.into_iter().zip(&mut self.0) {
            let weight = weight / cluster.house(house).count() as f64;
            for server in cluster.house(house) {
                let odd = stack.map(|stripe| oddities(server, stripe));
                for (guess, score) in scores.iter_mut().enumerate() {
                    let most = odd.iter().map(|it| it[guess]).max().unwrap();
                    let tied = odd.iter().filter(|it| it[guess] == most).count();
                    *score += weight * f64::from(odd[new][guess] == most) / tied as f64;
                }
            }
        }
    }

    fn best(&self, house: House) -> f64 {
        self.0[house as usize].into_iter().fold(0.0, f64::max)
    }
}

/// The scores as each key comes, and after its handover.
fn seize(servers: usize, files: usize) -> [Scores; 2] {
    World::run(1, async |world| {
        let slots = 200 + (WARM_UP + files) * 120 / servers;
        let plan = Plan { servers, slots, seed_stripes: 16, ..Plan::default() };
        let cluster = Cluster::start(&world, plan);
        let client = cluster.client(Lane::Desk).await;
        let (mut known, mut scores) = (cluster.seed_stripes.clone(), <[Scores; 2]>::default());
        for file in 0..WARM_UP + files {
            let key = client.publish_bytes("file", world.random_bytes(10_000)).await.unwrap();
            let stack = stripes(&key);
            let new: Vec<_> = (0..3).filter(|at| !known.contains(&stack[*at])).collect();
            let [new] = new[..] else { panic!("a stack has one new stripe") };
            known.push(stack[new]);
            let weight = f64::from(file >= WARM_UP) / files as f64;
            scores[0].add(&cluster, stack, new, weight);
            sleep(HANDED_OVER_AFTER).await;
            scores[1].add(&cluster, stack, new, weight);
        }
        println!("{servers} servers: at the key {:.3?}, later {:.3?}", scores[0], scores[1]);
        scores
    })
}

fn assert_only_a_guard_tells_and_only_until_the_handover(servers: usize, files: usize) {
    let [at_key, later] = seize(servers, files);
    // A file's score is a mean over disks, and so varies no more than one guess does.
    let limit = 1.0 / 3.0 + 3.3 * (2.0 / 9.0 / files as f64).sqrt();
    assert!(at_key.best(House::Middle).max(at_key.best(House::Courier)) < limit);
    // Disks that are just as the ring says give only ties.
    assert!(House::ALL.into_iter().all(|house| later.best(house) < 0.34));
    // A known leak, which also serves as the control.
    assert!(at_key.best(House::Guard) > limit);
}

#[test]
fn the_new_stripe_shows_only_at_a_guard_and_only_until_the_handover() {
    assert_only_a_guard_tells_and_only_until_the_handover(12, 30);
}

#[test]
#[ignore = "a full-size measurement"]
fn disks_seized_as_the_key_comes() {
    assert_only_a_guard_tells_and_only_until_the_handover(12, 200);
    assert_only_a_guard_tells_and_only_until_the_handover(120, 60);
}
