//! Stewards come and go, and every server and client follows the same chain.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{Rng, seq::IndexedRandom};
use shelf_net::{
    identity::{Contact, Identity, ServerId},
    lane::Lane,
    roster::{Directory, NetworkFile, Standing},
};
use shelf_server::{
    Config, Server,
    steward::{Order, OrderError},
};
use shelf_sim::{Cluster, ClusterSpec, World, cluster::SimSteward};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const GRACE: Duration = Duration::from_secs(20);
/// The kind of the call that hands over lists.
const TELL: u8 = 31;

async fn settled(world: &World, plan: ClusterSpec) -> Cluster {
    let cluster = Cluster::start(world, ClusterSpec { grace: GRACE, ..plan });
    sleep(2 * SECOND).await;
    cluster
}

/// A steward that starts from the file of the founding, and waits to be added.
fn candidate(cluster: &Cluster) -> SimSteward {
    start_as(cluster, Arc::new(Identity::from_seed(cluster.world.rng().random())))
}

fn start_as(cluster: &Cluster, identity: Arc<Identity>) -> SimSteward {
    let machine = cluster.world.machine(Some(ServerId::of(&identity)));
    SimSteward::new(machine, identity, &cluster.network)
}

fn cards(stewards: &[&SimSteward]) -> Vec<Contact> {
    let mut cards: Vec<_> = stewards.iter().map(|it| it.machine.contact()).collect();
    cards.sort_by_key(|card| card.id);
    cards
}

/// `None` if the steward is down.
async fn order(steward: &SimSteward, order: Order) -> Option<Result<(), OrderError>> {
    let running = steward.steward();
    steward.machine.spawn(async move { running.order(order).await }).await
}

async fn change(voters: [&SimSteward; 2], to: &[&SimSteward]) {
    for voter in voters {
        assert_eq!(order(voter, Order::Stewards(cards(to))).await, Some(Ok(())));
    }
    sleep(GRACE).await;
    assert_eq!(voters[0].directory().network().stewards, cards(to));
}

#[test]
fn the_network_outlives_all_its_founders_and_an_old_file_still_works() {
    World::run(1, async |world| {
        let cluster = settled(&world, ClusterSpec { newcomers: 1, ..ClusterSpec::default() }).await;
        let content = world.random_bytes(50_000);
        let key = cluster.publish(&content).await.unwrap();
        let (fleet, newcomer) = (&cluster.servers[..12], &cluster.servers[12]);
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let [dee, eli, fay] = &[(); 3].map(|()| candidate(&cluster));
        newcomer.kill();

        cy.machine.power_off();
        change([ann, bo], &[ann, bo, dee]).await;
        bo.machine.power_off();
        change([ann, dee], &[ann, dee, eli]).await;
        ann.machine.power_off();
        eli.machine.power_off();
        let eli = &start_as(&cluster, eli.identity.clone());
        sleep(2 * GRACE).await;
        change([dee, eli], &[dee, eli, fay]).await;
        for server in fleet {
            let directory = server.directory();
            assert_eq!((directory.network().amendments(), directory.current().len()), (3, 12));
        }

        // Only the newcomers' votes can drop one server and admit the other.
        dee.machine.power_off();
        fleet[1].kill();
        newcomer.restart();
        sleep(4 * GRACE).await;
        assert_eq!(newcomer.directory().network().stewards, cards(&[dee, eli, fay]));
        for steward in [eli, fay] {
            assert_eq!(order(steward, Order::Approve(newcomer.member.into())).await, Some(Ok(())));
            sleep(SECOND).await;
        }
        sleep(GRACE).await;
        let reader = cluster.client(Lane::Reader).await;
        assert_eq!(reader.fetch_bytes(&key).await.unwrap(), content);
        let roster = reader.carrier().directory().current();
        let standings = [&fleet[1], newcomer].map(|it| roster.standing(&it.id()));
        assert_eq!(standings, [Standing::Silent, Standing::Present]);
    });
}

#[test]
fn former_stewards_with_their_old_disks_change_nothing() {
    World::run(2, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let [dee, eli, thief] = &[(); 3].map(|()| candidate(&cluster));
        change([ann, bo], &[cy, dee, eli]).await;

        // Cut off from all who know better, the two keys sign a chain and a roster of their own.
        let others = cluster.servers.iter().map(|it| &it.machine);
        for other in others.chain([cy, dee, eli, thief].map(|it| &it.machine)) {
            [ann, bo].iter().for_each(|it| world.cut(&it.machine, other));
        }
        for stolen in [ann, bo] {
            stolen.machine.kill();
            *stolen.saved.lock() = cluster.network.clone();
            stolen.journal.lock().clear();
        }
        [ann, bo].iter().for_each(|stolen| stolen.restart());
        sleep(GRACE).await;
        for stolen in [ann, bo] {
            for server in &cluster.servers {
                assert_eq!(order(stolen, Order::Revoke(server.id())).await, Some(Ok(())));
            }
        }
        sleep(SECOND).await;
        change([ann, bo], &[ann, bo, thief]).await;
        change([ann, bo], &[ann, bo]).await;
        world.heal();
        sleep(6 * GRACE).await;
        for server in &cluster.servers {
            let directory = server.directory();
            for update in ann.directory().updates_since(&Default::default()) {
                assert_ne!(directory.apply(update), Ok(true));
            }
            assert_eq!(directory.network().stewards, cards(&[cy, dee, eli]));
            assert_eq!(directory.current().len(), 12);
        }
    });
}

#[test]
fn one_stewards_revocation_does_not_drop_a_server_when_there_are_only_two() {
    World::run(3, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        order(bo, Order::Revoke(cluster.servers[0].id())).await;
        change([ann, bo], &[ann, bo]).await;
        assert!(cluster.servers.iter().all(|it| it.directory().current().len() == 12));
    });
}

/// Fails if two nodes ever had different stewards after the same number of amendments.
#[derive(Default)]
struct OneChain(BTreeMap<usize, Vec<Contact>>);

impl OneChain {
    fn check(&mut self, directory: &Directory) {
        let network = directory.network();
        let first = self.0.entry(network.amendments()).or_insert(network.stewards.clone());
        assert_eq!(*first, network.stewards, "the chain has split");
        let roster = directory.current();
        let admitted = shelf_net::roster::House::ALL.map(|house| roster.admitted_in(house).len());
        assert_eq!(admitted, [4; 3], "a change of stewards dropped a server");
    }
}

/// Stewards back rival changes while they are killed and cut off. Set `SEEDS` for a longer search.
#[test]
fn rival_changes_under_faults_end_in_one_chain() {
    let seeds = std::env::var("SEEDS").map_or(12, |count| count.parse().unwrap());
    for seed in 0..seeds {
        World::run(seed, async |world| {
            let plan = ClusterSpec {
                stewards: 3 + 2 * (seed as usize % 2),
                slots: 32,
                seed_stripes: 0,
                ..ClusterSpec::default()
            };
            let (cluster, mut rng) = (settled(&world, plan).await, world.rng());
            let candidates = [(); 2].map(|()| candidate(&cluster));
            let rivals = candidates
                .each_ref()
                .map(|new| cards(&cluster.stewards[1..].iter().chain([new]).collect::<Vec<_>>()));
            let is_open = |it: &SimSteward| it.directory().network().amendments() == 0;
            let mut checker = OneChain::default();
            let mut wait = async |time| {
                sleep(time).await;
                cluster.servers.iter().for_each(|it| checker.check(&it.directory()));
                let stewards = cluster.stewards.iter().chain(&candidates);
                stewards.for_each(|it| checker.check(&it.directory()));
            };
            for _ in 0..40 {
                let steward = cluster.stewards.choose(&mut rng).unwrap();
                match rng.random_range(0..8) {
                    0 => steward.machine.isolate(),
                    1 => steward.machine.heal(),
                    2 => steward.restart(),
                    _ if is_open(steward) => {
                        order(steward, Order::Stewards(rivals.choose(&mut rng).unwrap().clone()))
                            .await;
                    }
                    _ => {}
                }
                wait(SECOND * rng.random_range(0..1500) / 1000).await;
            }
            world.heal();
            cluster.stewards[0].machine.power_off();
            for wanted in rivals.iter().cycle().take(4) {
                wait(GRACE).await;
                for steward in cluster.stewards[1..].iter().filter(|it| is_open(it)) {
                    order(steward, Order::Stewards(wanted.clone())).await;
                }
            }
            wait(GRACE).await;
            let amendments = |it: Directory| it.network().amendments();
            assert!(
                cluster.servers.iter().all(|it| amendments(it.directory()) == 1),
                "seed {seed}"
            );
        });
    }
}

#[test]
fn a_new_steward_keeps_a_server_that_has_not_heard_of_it_yet() {
    World::run(7, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let (dee, behind) = (&candidate(&cluster), &cluster.servers[4]);
        let others = cluster.servers.iter().map(|it| &it.machine);
        for other in others.chain([ann, bo, cy].map(|it| &it.machine)) {
            world.cut(&behind.machine, other);
        }
        let watch = async {
            for _ in 0..200 {
                sleep(GRACE / 200).await;
                let own = dee.directory().list_of(&dee.machine.contact().id);
                assert!(own.is_none_or(|it| it.silent.is_empty()));
            }
        };
        let stewards = [ann, bo, dee];
        tokio::join!(change([ann, bo], &stewards), watch);
        assert!(dee.directory().list_of(&dee.machine.contact().id).is_some());
    });
}

/// Bo backs one change where only Ann and the first `in_reach` servers can hear it, loses its disk,
/// and is told to back another. With `is_lost` those servers are down by then.
fn stewards_after_bo_backs_a_rival(in_reach: usize, is_lost: bool) -> [Vec<Contact>; 2] {
    World::run(9, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let [dee, eli] = &[(); 2].map(|()| candidate(&cluster));
        let (near, far) = cluster.servers.split_at(in_reach);
        let others = far.iter().map(|it| &it.machine).chain([cy, dee, eli].map(|it| &it.machine));
        for other in others.filter(|_| !far.is_empty()) {
            let inside = near.iter().map(|it| &it.machine).chain([&ann.machine, &bo.machine]);
            inside.for_each(|it| world.cut(it, other));
        }
        for voter in [ann, bo] {
            assert_eq!(order(voter, Order::Stewards(cards(&[ann, bo, dee]))).await, Some(Ok(())));
        }
        sleep(GRACE).await;
        assert_eq!(ann.directory().network().amendments(), usize::from(in_reach > 1));
        ann.machine.kill();
        near.iter().filter(|_| is_lost).for_each(|it| it.kill());
        bo.restore(&cluster.network);
        world.heal();
        sleep(3 * GRACE).await;
        for voter in [bo, cy] {
            order(voter, Order::Stewards(cards(&[bo, cy, eli]))).await;
        }
        sleep(GRACE).await;
        ann.restart();
        sleep(3 * GRACE).await;
        [ann, bo].map(|it| it.directory().network().stewards.clone())
    })
}

#[test]
fn a_restored_steward_signs_no_rival_of_a_change_that_the_servers_have_seen() {
    for in_reach in [1, 2, 12] {
        let [one, other] = stewards_after_bo_backs_a_rival(in_reach, false);
        assert_eq!(one, other);
    }
}

#[test]
fn a_restored_steward_signs_no_rival_of_a_change_that_it_backed_while_cut_off() {
    let [one, other] = stewards_after_bo_backs_a_rival(0, false);
    assert_eq!(one, other, "the chain has split");
}

/// K45.
#[test]
fn a_restored_steward_splits_no_chain_while_a_tenth_of_the_servers_are_down() {
    let [one, other] = stewards_after_bo_backs_a_rival(1, true);
    assert_eq!(one, other, "the chain has split");
}

#[test]
#[should_panic(expected = "K45:")]
fn known_bug_k45_a_restored_steward_signs_no_rival_although_all_who_saw_its_change_are_down() {
    let [one, other] = stewards_after_bo_backs_a_rival(2, true);
    assert_eq!(one, other, "K45: the chain has split");
}

#[test]
fn a_server_that_knows_no_present_steward_learns_of_them_or_is_dropped() {
    for takes_amendments in [true, false] {
        World::run(10, async move |world| {
            let cluster = settled(&world, ClusterSpec::default()).await;
            let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
            let [dee, eli, fay] = &[(); 3].map(|()| candidate(&cluster));
            change([ann, bo], &[ann, bo, dee]).await;
            change([ann, dee], &[ann, dee, eli]).await;
            change([dee, eli], &[dee, eli, fay]).await;
            [ann, bo, cy].iter().for_each(|it| it.machine.kill());

            let server = &cluster.servers[1];
            let lists = NetworkFile::bare(cluster.network.network.clone()).directory();
            if takes_amendments {
                server.restart_as(server.disk.clone(), |host, config| {
                    Some(Server::start(host, Config { directory: lists.clone(), ..config }))
                });
            } else {
                // It refuses the lists, and can ask nobody for them.
                server.machine.cut_dials();
                server.restart_answering(|_, router| router.filter(|_, kind| kind != TELL));
            }
            // The stewards have news for it.
            cluster.servers[2].kill();
            sleep(4 * GRACE).await;
            let is_present = |it: &Directory| it.current().member(&server.id()).is_some();
            assert_eq!([&lists, &dee.directory()].map(is_present), [takes_amendments; 2]);
        });
    }
}
