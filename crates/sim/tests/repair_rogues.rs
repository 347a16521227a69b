//! One admitted server, with no pass, tries to keep the others from repairing.

use std::{future::ready, sync::Arc, time::Duration};

use rand::Rng;
use shelf_format::{BLOCK_BYTES, Block, BlockAddress, COLUMNS, Pass};
use shelf_net::{
    host::Pool,
    roster::House,
    rpc::{Call, Router},
};
use shelf_server::{
    Limits, Node,
    holder::calls::{Put, Reason},
    repair::calls::{Digest, Digests, Need, Possession, Prove, Pull, Pulled, Room, Supply, Which},
};
use shelf_sim::{
    Cluster, Plan, World,
    cluster::{SimServer, addresses},
};
use tokio::time::sleep;

const SETTLE: Duration = Duration::from_secs(40);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// A guard, whose disk keeps its blocks.
fn rogue(cluster: &Cluster) -> &SimServer {
    &cluster.servers[0]
}

fn blocks(cluster: &Cluster) -> impl Iterator<Item = BlockAddress> {
    cluster.seed_stripes.iter().copied().flat_map(addresses)
}

/// Makes the same call to every other server, again and again.
fn pester<C: Call + Sync>(node: &Arc<Node>, pause: Duration, call: C) {
    let call = Arc::new(call);
    for peer in node.directory.current().members().filter(|it| it.id() != node.id) {
        let (own, peer, call) = (node.clone(), peer.contact, call.clone());
        node.host.spawn(Pool::Work, async move {
            loop {
                let _ = own.peers.call(&peer, &*call, CALL_TIMEOUT).await;
                sleep(pause).await;
            }
        });
    }
}

fn answer_surveys(router: &mut Router, holds: impl Fn(u64) -> bool + Send + Sync + 'static) {
    let state = move |at| if holds(at) { Possession::Holds } else { Possession::Lacks };
    router
        .route::<Digest>(|_, _| {
            ready(Digests { room: Room::Closed, is_empty: false, summaries: Vec::new() })
        })
        .route::<Which>(move |_, it| ready((Room::Closed, it.0.into_iter().map(&state).collect())));
}

/// A middle is lost while the rogue is at work.
fn heals_despite(seed: u64, plan: Plan, routes: fn(&SimServer, &Arc<Node>, &mut Router)) {
    World::run(seed, async |world| {
        let cluster = Cluster::start(&world, plan);
        sleep(SETTLE).await;
        rogue(&cluster).restart_answering(|node, router| {
            let store = rogue(&cluster).store();
            answer_surveys(router, move |position| store.contains_at(position));
            routes(rogue(&cluster), node, router);
        });
        cluster.servers[1].kill();
        sleep(4 * plan.grace).await;
        assert_eq!(cluster.census().under_replicated(), 0);
    });
}

fn capped(blocks_per_second: u64) -> Plan {
    let repair_rate = Some(blocks_per_second * BLOCK_BYTES as u64);
    Plan { limits: Limits { repair_rate, ..Limits::default() }, ..Plan::default() }
}

#[test]
fn made_up_offers_do_not_crowd_out_real_ones() {
    for plan in [Plan::default(), capped(1)] {
        heals_despite(1, plan, |_, node, router| {
            router.route::<Pull>(|_, _| ready(Pulled { blocks: Vec::new(), rest_ms: 1000 }));
            let mut rng = node.host.rng();
            let offers = (0..1000).map(|_| (rng.random(), Need::SecondCopy)).collect();
            pester(node, Duration::from_secs(1), Supply(offers));
        });
    }
}

#[test]
fn asking_for_blocks_that_do_not_exist_uses_none_of_the_cap() {
    heals_despite(2, capped(1), |_, node, _| {
        let pull = Pull { positions: (1..=16).collect(), need: Need::SecondCopy };
        pester(node, Duration::ZERO, pull);
    });
}

#[test]
fn a_block_with_a_forged_stamp_cancels_no_other_offer() {
    heals_despite(3, Plan::default(), |rogue, node, router| {
        let store = rogue.store();
        let offers = store.positions_after(.., 16).into_iter().map(|it| (it, Need::SecondCopy));
        pester(node, Duration::ZERO, Supply(offers.collect()));
        router.route::<Pull>(move |_, pull: Pull| {
            let forge = |position: &u64| {
                let block = store.get_at(*position).unwrap()?.into_inner();
                Some(Block {
                    stamp: Pass::from_seed([9; 32]).stamp(&block.address.stripe),
                    ..block
                })
            };
            let blocks = pull.positions.iter().map(forge).collect();
            // The real offers arrive while this one is being fetched.
            async move {
                sleep(Duration::from_secs(8)).await;
                Pulled { blocks, rest_ms: 0 }
            }
        });
    });
}

#[test]
fn a_keeper_that_proves_nothing_holds_up_only_its_own_blocks() {
    World::run(4, async |world| {
        // More than one round's worth of surplus.
        let plan = Plan { servers: 6, seed_stripes: 50, slots: 1300, ..Plan::default() };
        let cluster = Cluster::start(&world, plan);
        sleep(SETTLE).await;
        rogue(&cluster).restart_answering(|_, router| {
            answer_surveys(router, |_| true);
            router.route::<Prove>(|_, it| ready(vec![Some([0; 32]); it.addresses.len()]));
        });
        let retiring = &cluster.servers[1];
        let held = || blocks(&cluster).filter(|it| retiring.store().contains(it));
        let shared = held().filter(|it| rogue(&cluster).store().contains(it)).count();
        retiring.with(|server| server.retire());
        sleep(6 * plan.grace).await;
        assert_eq!(held().count(), shared);
    });
}

#[test]
fn copies_that_nobody_needs_are_removed_again() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, Plan::default());
        sleep(SETTLE).await;
        let (mut node, mut own) = (None, Vec::new());
        rogue(&cluster).scan(|_, block| own.push(block.into_inner()));
        rogue(&cluster).restart_answering(|it, _| node = Some(it.clone()));
        let node = node.unwrap();
        let stuff = async move {
            for peer in node.directory.current().house(House::Middle) {
                for block in own.iter().cloned() {
                    let put = Put { block, reason: Reason::WriteBack, nonce: [0; 16] };
                    node.peers.call(&peer.contact, &put, CALL_TIMEOUT).await.unwrap().unwrap();
                }
            }
        };
        rogue(&cluster).machine.spawn(stuff).await.unwrap();
        let needed = cluster.seed_stripes.len() * COLUMNS * 3;
        assert!(cluster.census().copies() > needed);
        rogue(&cluster).restart();
        sleep(2 * cluster.plan.grace).await;
        let census = cluster.census();
        assert_eq!((census.copies(), census.under_replicated()), (needed, 0));
    });
}
