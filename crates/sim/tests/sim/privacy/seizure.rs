//! Someone with a file's key, the roster and one disk asks which stripe of the stack was new.

use shelf_format::StripeName;
use shelf_net::{lane::Lane, placement, roster::House};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{SimServer, addresses},
};
use tokio::time::sleep;

use super::stripes;

/// Files that are not scored, so that the rest stack on other files and not on seeds.
const WARM_UP: usize = 20;

/// How often each guess was right, by house: most blocks lacking, most spare, fewest spare.
#[derive(Debug, Default)]
struct Scores([[f64; 3]; 3]);

/// The blocks of `stripe` that the ring puts on this disk and it lacks, and those it has to spare.
fn oddities(server: &SimServer, stripe: StripeName) -> [i32; 3] {
    let (roster, store) = (server.directory().current(), server.store());
    let (mut lacking, mut spare) = (0, 0);
    for address in addresses(stripe) {
        let is_due = placement::is_holder(roster.ring(), address.position(), &server.id());
        let is_here = store.contains(&address);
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

/// The scores as each key comes, and after the next release. In the `control`, the middles
/// lack each new stripe until then.
fn seize(servers: usize, files: usize, control: bool) -> [Scores; 2] {
    World::run(1, async |world| {
        let slots = 291 + (WARM_UP + files) * 262 / servers;
        let plan = ClusterSpec { servers, slots, seed_stripes: 16, ..ClusterSpec::default() };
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
            let mut withheld = Vec::new();
            for store in cluster.house(House::Middle).filter(|_| control).map(SimServer::store) {
                for block in addresses(stack[new]).filter_map(|at| store.get(&at).unwrap()) {
                    store.remove(&block.address).unwrap();
                    withheld.push((store.clone(), block));
                }
            }
            scores[0].add(&cluster, stack, new, weight);
            withheld.into_iter().for_each(|(store, block)| store.put(&[block]).unwrap());
            sleep(cluster.plan.grace / 2).await;
            scores[1].add(&cluster, stack, new, weight);
        }
        println!("{servers} servers: at the key {:.3?}, later {:.3?}", scores[0], scores[1]);
        scores
    })
}

fn assert_no_disk_tells(servers: usize, files: usize) {
    // Disks that are just as placement says give only ties.
    for scores in seize(servers, files, false) {
        assert!(House::ALL.into_iter().all(|house| scores.best(house) < 0.34));
    }
    // A file's score is a mean over disks, and so varies no more than one guess does.
    let limit = 1.0 / 3.0 + 3.3 * (2.0 / 9.0 / files as f64).sqrt();
    assert!(seize(servers, files, true)[0].best(House::Middle) > limit);
}

#[test]
fn no_disk_shows_which_stripe_of_a_stack_was_new() {
    assert_no_disk_tells(12, 30);
}

#[test]
#[ignore = "a full-size measurement"]
fn disks_seized_as_the_key_comes() {
    assert_no_disk_tells(12, 200);
    assert_no_disk_tells(120, 60);
}
