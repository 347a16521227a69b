//! One admitted holder tries to keep the others from repairing.

use std::{collections::BTreeMap, future::ready, sync::Arc};

use futures::future::join_all;
use rand::Rng;
use shelf_format::{BLOCK_BYTES, Block, Stripe};
use shelf_net::{
    host::Pool,
    rpc::{Call, Peers, Router},
};
use shelf_server::{
    Limits, Node,
    holder::calls::{AskToWriteBack, Get, Put, Reason},
    repair::calls::{
        Digest, Digests, Intake, Need, Possession, Prove, Pull, Rebuild, Supply, Twins, Which,
        proof,
    },
};

use super::*;

const SETTLE: Duration = Duration::from_secs(40);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// A courier, whose disk keeps its blocks.
fn rogue(cluster: &Cluster) -> &SimServer {
    &cluster.servers[2]
}

fn pull(positions: Vec<u64>) -> Pull {
    Pull { positions, need: Need::SecondCopy, patience_ms: u32::MAX }
}

/// Makes the same call to every other server, again and again.
fn pester<C: Call + Sync>(node: &Arc<Node>, pause: Duration, call: C) {
    let call = Arc::new(call);
    pester_each(node, pause, |_| call.clone());
}

/// The same, with a call for each server, by its number among the others.
fn pester_each<C: Call + Sync>(node: &Arc<Node>, pause: Duration, call: impl Fn(usize) -> Arc<C>) {
    let roster = node.directory.current();
    let others = roster.members().filter(|it| it.id() != node.id && it.house != House::Guard);
    for (number, peer) in others.enumerate() {
        let (own, peer, call) = (node.clone(), peer.contact, call(number));
        node.host.spawn(Pool::Work, async move {
            loop {
                let _ = own.peers.call(&peer, &*call, CALL_TIMEOUT).await;
                sleep(pause).await;
            }
        });
    }
}

pub fn answer_surveys(router: &mut Router, holds: impl Fn(u64) -> bool + Send + Sync + 'static) {
    let state = move |at| if holds(at) { Possession::Holds } else { Possession::Lacks };
    router
        .route::<Digest>(|_, _| {
            ready(Digests { room: Intake::Closed, is_empty: false, summaries: Vec::new() })
        })
        .route::<Which>(move |_, it| {
            ready((Intake::Closed, it.0.into_iter().map(&state).collect()))
        });
}

/// A middle is lost while the rogue is at work.
fn heals_despite(seed: u64, plan: ClusterSpec, routes: fn(&SimServer, &Arc<Node>, &mut Router)) {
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

fn capped(blocks_per_second: u64) -> ClusterSpec {
    let repair_rate = Some(blocks_per_second * BLOCK_BYTES as u64);
    ClusterSpec { limits: Limits { repair_rate, ..Limits::default() }, ..ClusterSpec::default() }
}

#[test]
fn made_up_offers_do_not_crowd_out_real_ones() {
    for plan in [ClusterSpec::default(), capped(1)] {
        heals_despite(1, plan, |_, node, router| {
            router.route::<Pull>(|_, _| ready(Vec::new()));
            let mut rng = node.host.rng();
            let offers = (0..1000).map(|_| (rng.random(), Need::SecondCopy)).collect();
            pester(node, Duration::from_secs(1), Supply(offers));
        });
    }
}

#[test]
fn asking_for_blocks_that_do_not_exist_uses_none_of_the_cap() {
    heals_despite(2, capped(1), |_, node, _| {
        pester(node, Duration::ZERO, pull((1..=16).collect()));
    });
}

#[test]
fn a_forged_block_cancels_no_other_offer() {
    heals_despite(3, ClusterSpec::default(), |rogue, node, router| {
        let store = rogue.store();
        let offers = store.positions_after(.., 16).into_iter().map(|it| (it, Need::SecondCopy));
        pester(node, Duration::ZERO, Supply(offers.collect()));
        router.route::<Pull>(move |_, pull: Pull| {
            let forge = |position: &u64| {
                let block = store.get_at(*position).unwrap()?.into_inner();
                Some(Block { data: vec![0; BLOCK_BYTES].into(), ..block })
            };
            let blocks = pull.positions.iter().map(forge).collect();
            // The real offers arrive while this one is being fetched.
            async move {
                sleep(Duration::from_secs(8)).await;
                blocks
            }
        });
    });
}

#[test]
fn a_keeper_that_proves_nothing_is_not_leaned_on_and_holds_nobody_up() {
    World::run(4, async |world| {
        // More than one round's worth of surplus.
        let plan =
            ClusterSpec { servers: 9, seed_stripes: 50, slots: 1300, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        sleep(SETTLE).await;
        rogue(&cluster).restart_answering(|_, router| {
            answer_surveys(router, |_| true);
            router.route::<Prove>(|_, it| ready(vec![Some([0; 32]); it.addresses.len()]));
        });
        let retiring = &cluster.servers[1];
        let held: Vec<_> = blocks(&cluster).filter(|it| retiring.store().contains(it)).collect();
        retiring.with(|server| server.retire());
        sleep(6 * plan.grace).await;
        assert!(retiring.store().is_empty());
        let honest =
            |it| holders(&cluster, it).iter().filter(|it| it.id() != rogue(&cluster).id()).count();
        assert!(held.iter().all(|it| honest(it) >= 3));
    });
}

#[test]
fn copies_that_nobody_needs_are_removed_again() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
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

#[test]
fn pulling_real_blocks_takes_one_share_of_the_cap() {
    heals_despite(6, capped(1), |rogue, node, _| {
        for _ in 0..8 {
            pester(node, Duration::ZERO, pull(rogue.store().positions_after(.., 16)));
        }
    });
}

#[test]
fn a_lost_column_comes_back_whatever_one_server_claims() {
    type Trick = fn(&Arc<Node>, &mut Router, BlockAddress);
    let tricks: [Trick; 4] = [
        // It takes leave to write the block back, again and again.
        |node, router, address| {
            answer_surveys(router, |_| false);
            pester(node, Duration::from_secs(1), AskToWriteBack { address });
        },
        // It offers the block to everyone, and never sends it.
        |node, router, address| {
            answer_surveys(router, |_| false);
            router.route::<Pull>(|_, _| std::future::pending());
            let offer = Supply(vec![(address.position(), Need::SecondCopy)]);
            pester(node, Duration::from_millis(200), offer);
        },
        // It says that it holds the block.
        |_, router, address| answer_surveys(router, move |at| at == address.position()),
        // It agrees to decode the block, and never does.
        |_, router, _| {
            router
                .route::<Which>(|_, it| ready((Intake::Open, vec![Possession::Awaits; it.0.len()])))
                .route::<Rebuild>(|_, it| ready(vec![true; it.0.len()]));
        },
    ];
    for (seed, trick) in (7..).zip(tricks) {
        World::run(seed, async |world| {
            let cluster =
                settled(&world, ClusterSpec { servers: 18, ..ClusterSpec::default() }).await;
            let address = first_block(cluster.seed_stripes[0]);
            let victims = holders(&cluster, &address);
            victims.iter().for_each(|victim| victim.kill());
            // The rogue is the first in line for the block.
            let roster = cluster.servers[0].directory().current();
            let placement = placement::Placement::of(roster.ring(), address.position());
            let first = placement
                .candidates()
                .iter()
                .map(|it| cluster.server(&it.id()))
                .find(|it| it.is_running());
            first.unwrap().restart_answering(|node, router| trick(node, router, address));
            sleep(8 * cluster.plan.grace).await;
            assert!(holders(&cluster, &address).len() >= 2, "trick {}", seed - 7);
        });
    }
}

#[test]
fn an_accepted_offer_that_is_never_fetched_is_passed_over_within_the_deadline() {
    World::run(11, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        rogue(&cluster).wipe();
        rogue(&cluster).restart_answering(|_, router| {
            let summaries = |count| vec![(Default::default(), true); count];
            router
                .route::<Digest>(move |_, it| {
                    ready(Digests {
                        room: Intake::Open,
                        is_empty: true,
                        summaries: summaries(it.0.len()),
                    })
                })
                .route::<Which>(|_, it| ready((Intake::Open, vec![Possession::Awaits; it.0.len()])))
                .route::<Supply>(|_, it| ready(vec![true; it.0.len()]));
        });
        heals_within(&cluster, P4).await;
    });
}

#[test]
fn a_server_that_keeps_its_index_and_drops_its_data_is_replaced() {
    World::run(12, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let index = rogue(&cluster).store();
        rogue(&cluster).wipe();
        rogue(&cluster).restart_answering(|_, router| {
            let own = index.clone();
            let state =
                move |at| if index.contains_at(at) { Possession::Holds } else { Possession::Lacks };
            router
                .route::<Digest>(move |_, it| {
                    let summaries = it.0.iter().map(|range| (own.summary(range), false)).collect();
                    ready(Digests { room: Intake::Open, is_empty: false, summaries })
                })
                .route::<Which>(move |_, it| {
                    ready((Intake::Open, it.0.into_iter().map(&state).collect()))
                })
                .route::<Prove>(|_, it| ready(vec![None; it.addresses.len()]))
                .route::<Twins>(|_, it| {
                    let excuse =
                        |it: BlockAddress| [it, it.next_column()][usize::from(it.column % 2)];
                    ready(it.0.into_iter().map(excuse).map(Some).collect())
                });
        });
        assert!(short_of_copies(&cluster) > 0);
        heals_within(&cluster, Duration::from_secs(240)).await;
        let before = written(&cluster);
        sleep(P4).await;
        assert_eq!((short_of_copies(&cluster), written(&cluster)), (0, before));
    });
}

#[test]
#[should_panic(expected = "K31:")]
fn known_bug_k31_a_server_that_proves_blocks_by_fetching_them_is_replaced() {
    World::run(12, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let index = rogue(&cluster).store();
        rogue(&cluster).wipe();
        rogue(&cluster).restart_answering(|node, router| {
            let (own, node) = (index.clone(), node.clone());
            let state =
                move |at| if index.contains_at(at) { Possession::Holds } else { Possession::Lacks };
            router
                .route::<Digest>(move |_, it| {
                    let summaries = it.0.iter().map(|range| (own.summary(range), false)).collect();
                    ready(Digests { room: Intake::Open, is_empty: false, summaries })
                })
                .route::<Which>(move |_, it| {
                    ready((Intake::Open, it.0.into_iter().map(&state).collect()))
                })
                .route::<Prove>(move |asker, Prove { addresses, nonce }| {
                    let node = node.clone();
                    join_all(addresses.into_iter().map(move |address| {
                        let node = node.clone();
                        async move {
                            // The asker would notice, so it asks the third holder.
                            let roster = node.directory.current();
                            let mut holders = placement::holders(roster.ring(), address.position());
                            holders.retain(|it| ![asker, node.id].contains(&it.id()));
                            let third = &holders[0].contact;
                            let got = node.peers.call(third, &Get { address }, CALL_TIMEOUT).await;
                            Some(proof(&got.ok()??.check().ok()?, &node.id, &nonce))
                        }
                    }))
                });
        });
        assert!(short_of_copies(&cluster) > 0);
        sleep(P4).await;
        assert_eq!(short_of_copies(&cluster), 0, "K31: copies that do not exist are counted");
    });
}

#[test]
#[should_panic(expected = "K42:")]
fn known_bug_k42_two_operators_together_store_nothing_without_a_pass() {
    World::run(15, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let stripe = Stripe::padded(&[], &world.rng().random());
        let columns = (0..COLUMNS as u8).map(|it| stripe.block(it, shelf_format::Stamp::NONE));
        let invented = Vec::from_iter(columns.map(|it| it.into_inner()));
        for rogue in &cluster.servers[1..3] {
            let (store, invented) = (rogue.store(), invented.clone());
            rogue.restart_answering(|node, router| {
                answer_surveys(router, move |position| store.contains_at(position));
                let offers = invented.iter().map(|it| (it.address.position(), Need::SecondCopy));
                pester(node, Duration::from_secs(1), Supply(offers.collect()));
                router.route::<Pull>(move |_, pull| {
                    let find = |at: &u64| invented.iter().find(|it| it.address.position() == *at);
                    ready(pull.positions.iter().map(|at| find(at).cloned()).collect())
                });
            });
        }
        sleep(3 * cluster.plan.grace).await;
        let stored = invented.iter().filter(|it| !holders(&cluster, &it.address).is_empty());
        assert_eq!(stored.count(), 0, "K42: each seconds the other's offers");
    });
}

/// The free slots, of 200, on the fullest holder of a network that version 0.7 has nearly filled.
const LEFT_BY_0_7: usize = 55;
/// The same once publishes have stopped at 55%.
const LEFT_BY_PUBLISHES: usize = 90;

/// A network whose fullest holder has so much `room`, and the blocks that its rogue has invented.
async fn filled_until(world: &World, room: usize) -> (Cluster, BTreeMap<u64, Block>) {
    let cluster = settled(world, ClusterSpec { slots: 200, ..ClusterSpec::default() }).await;
    let (mut invented, mut rng) = (BTreeMap::new(), world.rng());
    for stripe in (0..45).map(|_| Stripe::padded(&[], &rng.random())) {
        let stamp = cluster.pass.stamp(&stripe.name());
        let columns = (0..COLUMNS as u8).map(|column| stripe.block(column, stamp).into_inner());
        invented.extend(columns.map(|block| (block.address.position(), block)));
    }
    // It paid for one column of each stripe while there was room, and then the network filled.
    let roster = rogue(&cluster).directory().current();
    for block in invented.values().filter(|block| block.address.column == 0) {
        for holder in placement::holders(roster.ring(), block.address.position()) {
            cluster.server(&holder.id()).store().put(&[block.clone().check().unwrap()]).unwrap();
        }
    }
    while all_holders(&cluster).iter().all(|it| it.store().room() > room) {
        cluster.plant_random();
    }
    (cluster, invented)
}

/// Has the rogue keep offering them.
fn start_flood(cluster: &Cluster, invented: BTreeMap<u64, Block>, parts: usize) {
    rogue(cluster).restart_answering(|node, router| {
        let store = rogue(cluster).store();
        answer_surveys(router, move |position| store.contains_at(position));
        pester_each(node, Duration::from_secs(1), |number| {
            let part = invented.keys().skip(number % parts).step_by(parts);
            Arc::new(Supply(part.map(|position| (*position, Need::SecondCopy)).collect()))
        });
        let block = invented.values().next().unwrap().clone();
        pester(
            node,
            Duration::from_secs(1),
            Put { block, reason: Reason::WriteBack, nonce: [0; 16] },
        );
        router.route::<Pull>(move |_, it| {
            ready(it.positions.iter().map(|at| invented.get(at).cloned()).collect())
        });
    });
}

/// A rogue offers invented blocks for `time` to a network with so much `room`, and a holder is lost.
/// Returns the least room that was free before that, and how many saved blocks stay short.
fn after_a_flood_of(time: Duration, room: usize, seed: u64) -> (usize, usize) {
    after_a_flood_and_restarts(time, room, seed, 0, 1)
}

/// The same, where the other holders all restart so many times, and the flood goes on.
/// With several `parts`, holders are offered different blocks, so that no two are charged for one.
fn after_a_flood_and_restarts(
    time: Duration,
    room: usize,
    seed: u64,
    restarts: usize,
    parts: usize,
) -> (usize, usize) {
    World::run(seed, async |world| {
        let (cluster, invented) = filled_until(&world, room).await;
        let before = Vec::from_iter(all_holders(&cluster).iter().map(|it| it.store().room()));
        start_flood(&cluster, invented, parts);
        sleep(time).await;
        for _ in 0..restarts {
            let others =
                all_holders(&cluster).into_iter().filter(|it| it.id() != rogue(&cluster).id());
            others.for_each(SimServer::restart);
            sleep(3 * cluster.plan.grace).await;
        }
        for (holder, room) in all_holders(&cluster).into_iter().zip(before) {
            let charges = holder.with(|server| server.charges()).unwrap_or_default();
            assert!(
                charges.iter().all(|it| it.copies as usize + 20 <= room),
                "{charges:?} of {room}"
            );
        }
        let least = all_holders(&cluster).iter().map(|it| it.store().room()).min().unwrap();
        cluster.servers[1].kill();
        sleep(cluster.plan.grace + PROMPT).await;
        (least, short_of_copies(&cluster))
    })
}

#[test]
fn a_server_with_the_pass_is_charged_for_at_most_half_of_the_repair_reserve() {
    assert_eq!(after_a_flood_of(6 * ClusterSpec::default().grace, LEFT_BY_0_7, 13).1, 0);
}

/// B551 must get no worse.
#[test]
fn one_flood_for_all_holders_leaves_the_reserve_even_where_0_7_has_filled_them() {
    let outcomes = crate::in_parallel(13..18, |seed| after_a_flood_of(P4 / 6, LEFT_BY_0_7, *seed));
    assert!(outcomes.iter().all(|(least, short)| *least >= 40 && *short == 0), "{outcomes:?}");
}

#[test]
fn b551_it_cannot_take_the_room_that_saved_blocks_need() {
    let outcomes =
        crate::in_parallel(13..18, |seed| after_a_flood_of(P4 / 6, LEFT_BY_PUBLISHES, *seed));
    assert!(outcomes.iter().all(|(least, short)| *least >= 40 && *short == 0), "{outcomes:?}");
}

#[test]
fn b551_nor_by_offering_each_holder_other_blocks() {
    let flood = |seed: &u64| after_a_flood_and_restarts(P4 / 6, LEFT_BY_PUBLISHES, *seed, 0, 7);
    let outcomes = crate::in_parallel(13..18, flood);
    assert!(outcomes.iter().all(|(least, short)| *least >= 40 && *short == 0), "{outcomes:?}");
}

#[test]
#[should_panic(expected = "B551:")]
fn known_bug_b551_nor_in_a_network_that_an_older_version_has_filled() {
    // It shows on some seeds, not all.
    for seed in 13..18 {
        let (least, short) = after_a_flood_and_restarts(P4 / 6, LEFT_BY_0_7, seed, 0, 7);
        assert!(least >= 40 && short == 0, "B551: {least} free slots, and {short} blocks short");
    }
}

/// OPS18. The outage loses nothing, but the holders cannot know that of those that come back.
#[test]
#[should_panic(expected = "B551:")]
fn known_bug_b551_nor_just_after_an_outage_that_left_it_alone() {
    World::run(13, async |world| {
        let (cluster, invented) = filled_until(&world, LEFT_BY_PUBLISHES).await;
        let victims = [1, 4, 5, 7].map(|it| &cluster.servers[it]);
        drop_from_roster(&cluster, &victims).await;
        victims.iter().for_each(|it| it.restart());
        sleep(PROMPT).await;
        all_holders(&cluster).iter().for_each(|it| it.disk.set_read_only(false));
        start_flood(&cluster, invented, 7);
        sleep(P4 / 6).await;
        let least = all_holders(&cluster).iter().map(|it| it.store().room()).min().unwrap();
        assert!(least >= 40, "B551: {least} free slots");
    });
}

#[test]
fn b551_nor_does_a_flood_that_outlasts_every_deadline_leave_a_saved_block_short() {
    let flood =
        |parts: &usize| after_a_flood_and_restarts(P4 + P4 / 6, LEFT_BY_PUBLISHES, 15, 0, *parts);
    let outcomes = crate::in_parallel([1, 7], flood);
    assert!(outcomes.iter().all(|(least, short)| *least >= 40 && *short == 0), "{outcomes:?}");
}

#[test]
fn b551_nor_do_restarts_of_the_holders_renew_its_allowance() {
    let flood =
        |parts: &usize| after_a_flood_and_restarts(P4 / 6, LEFT_BY_PUBLISHES, 16, 4, *parts);
    let outcomes = crate::in_parallel([1, 7], flood);
    assert!(outcomes.iter().all(|(least, short)| *least >= 40 && *short == 0), "{outcomes:?}");
}

#[test]
fn a_flood_of_repair_calls_takes_one_thread_and_one_turn_in_two() {
    World::run(14, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (holder, job_time) = (&cluster.servers[1], Duration::from_millis(100));
        holder.machine.set_job_time(job_time);
        let address = blocks(&cluster).find(|it| holder.store().contains(it)).unwrap();
        let [flooder, honest] = [2, 5]
            .map(|it| Peers::new(cluster.servers[it].machine.host(), cluster.servers[it].id()));
        let (to, limit, digest) =
            (holder.member.contact, Duration::from_secs(60), Digest(vec![0..=u64::MAX]));
        let flood = join_all((0..64).map(|_| flooder.call(&to, &digest, limit)));
        let probe = async {
            sleep(Duration::from_secs(1)).await;
            let start = world.elapsed();
            assert!(honest.call(&to, &Get { address }, limit).await.unwrap().is_some());
            honest.call(&to, &digest, limit).await.unwrap();
            world.elapsed() - start
        };
        let (answers, waited) = futures::join!(flood, probe);
        assert!(answers.iter().all(Result::is_ok));
        assert!(waited < 6 * job_time, "{waited:?}");
    });
}

/// The rogue denies having what it hands over, so the holders are charged when they pass that on.
#[test]
fn real_last_copies_spread_after_a_rogue_has_spent_the_budgets_of_honest_operators() {
    World::run(14, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (mut invented, mut rng) = (BTreeMap::new(), world.rng());
        for stripe in (0..12).map(|_| Stripe::padded(&[], &rng.random())) {
            let stamp = cluster.pass.stamp(&stripe.name());
            let columns = (0..COLUMNS as u8).map(|column| stripe.block(column, stamp).into_inner());
            invented.extend(columns.map(|block| (block.address.position(), block)));
        }
        rogue(&cluster).restart_answering(|node, router| {
            answer_surveys(router, |_| false);
            let offers = invented.keys().map(|position| (*position, Need::SecondCopy));
            let (own, offers) = (node.clone(), Supply(offers.collect()));
            let victim = cluster.servers[1].member.contact;
            node.host.spawn(Pool::Work, async move {
                loop {
                    let _ = own.peers.call(&victim, &offers, CALL_TIMEOUT).await;
                    sleep(PROMPT).await;
                }
            });
            router.route::<Pull>(move |_, it| {
                ready(it.positions.iter().map(|at| invented.get(at).cloned()).collect())
            });
        });
        sleep(P4 / 6).await;
        let honest = cluster.servers[1].member.operator;
        let charges = cluster.servers[4].with(|server| server.charges()).unwrap();
        assert!(charges.iter().any(|it| it.operator == honest), "{charges:?}");
        super::one_operator::leave_with_one(&cluster);
        cluster.servers[1].restart();
        sleep(P4 / 6).await;
        assert_eq!(short_of_copies(&cluster), 0);
    });
}
