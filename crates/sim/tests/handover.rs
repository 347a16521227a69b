//! What becomes of a sealed block before and at its handover to the guards.

use std::{future::pending, time::Duration};

use shelf_client::{Draft, Kind, Progress};
use shelf_format::{BlockAddress, COLUMNS, FileKey, STRIPE_DATA_BYTES, Stripe, StripeName};
use shelf_net::{errand::Errand, handover::Turn, lane::Lane, roster::House, rpc::Peers};
use shelf_server::{
    holder::{
        Touch,
        calls::{Claim, Claimed, Confirm, Get, Has, Offer, Put, Reason, Sealing, Spare},
    },
    repair::calls::{Need, Possession, Prove, Pull, Supply, Which},
};
use shelf_sim::{
    Cluster, Plan, World,
    cluster::{SimClient, SimServer, addresses},
};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
/// How long after the grace period a small network may take to heal.
const PROMPT: Duration = Duration::from_secs(15);

/// The key, and whether guards had to take copies at once.
async fn publish(world: &World, client: &SimClient, bytes: usize) -> (FileKey, bool) {
    let (content, progress) = (world.random_bytes(bytes), Progress::default());
    let draft = Draft { name: "file".into(), kind: Kind::File, checkpoint: None };
    (client.publish(draft, &content[..], &progress).await.unwrap(), progress.shown_to_guards())
}

/// A cluster at the instant of a key, and the blocks of that file's new stripe.
async fn just_published(world: &World, plan: Plan) -> (Cluster, Vec<BlockAddress>) {
    let cluster = Cluster::start(world, plan);
    sleep(plan.grace.mul_f64(1.0 + rand::Rng::random::<f64>(&mut world.rng()))).await;
    let client = cluster.client(Lane::Desk).await;
    let (key, is_shown) = publish(world, &client, 1000).await;
    client.machine.kill();
    assert!(!is_shown && cluster.census().under_replicated() == 0);
    let stripes = *key.root_span().stack.stripes();
    let new = stripes.into_iter().find(|it| !cluster.seed_stripes.contains(it)).unwrap();
    (cluster, addresses(new).collect())
}

fn holders<'a>(cluster: &'a Cluster, address: &BlockAddress) -> Vec<&'a SimServer> {
    cluster.running().filter(|server| server.store().contains(address)).collect()
}

/// Every block has exactly one copy in each house.
fn assert_settled(cluster: &Cluster) {
    for address in cluster.census().stripes().into_iter().flat_map(addresses) {
        let mut houses: Vec<_> =
            holders(cluster, &address).iter().map(|it| it.member.house).collect();
        houses.sort_by_key(|house| house.index());
        assert_eq!(houses, House::ALL);
    }
}

#[test]
fn guards_get_each_new_block_once_and_the_loans_go() {
    World::run(1, async |world| {
        let (cluster, new) = just_published(&world, Plan::default()).await;
        let guards = || cluster.house(House::Guard);
        assert!(new.iter().all(|address| guards().all(|guard| !guard.store().contains(address))));
        let end = Instant::now() + cluster.plan.grace + PROMPT;
        while Instant::now() < end {
            assert!(new.iter().all(|address| holders(&cluster, address).len() >= 3));
            sleep(SECOND / 20).await;
        }
        assert_settled(&cluster);
        assert_eq!(cluster.metric("repair_blocks_sent") as usize, COLUMNS);
        assert_eq!(cluster.metric("holder_handed_over_stripes"), 1.0);
    });
}

#[test]
fn a_loss_right_after_a_publish_heals_as_promptly_as_any() {
    for seed in 0..16 {
        World::run(seed, async |world| {
            let grace = SECOND * [20, 60][seed as usize / 8];
            let plan = Plan { servers: 30, slots: 80, grace, ..Plan::default() };
            let (cluster, new) = just_published(&world, plan).await;
            let mut victims = holders(&cluster, &new[0]);
            victims.rotate_left(seed as usize % 3);
            victims.truncate(if seed & 1 == 0 { 3 } else { 1 });
            victims.iter().for_each(|victim| victim.wipe());
            victims.iter().filter(|_| seed & 2 == 0).for_each(|victim| victim.restart());
            sleep(grace + PROMPT).await;
            assert_eq!(cluster.census().under_replicated(), 0, "seed {seed}");
        });
    }
}

#[test]
fn wrong_clocks_and_restarts_delay_no_handover_and_cost_no_copy() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let (cluster, new) = just_published(&world, Plan::default()).await;
            for (server, hours) in cluster.servers.iter().zip([-9000, 5, 0, -1, 700].iter().cycle())
            {
                server.machine.jump_clock(hours * 3607);
            }
            holders(&cluster, &new[0]).iter().take(seed as usize).for_each(|it| it.restart());
            sleep(cluster.plan.grace + 2 * PROMPT).await;
            assert_settled(&cluster);
        });
    }
}

/// The control is the same guard after the handover.
#[test]
fn no_call_shows_a_guard_a_block_before_its_handover() {
    World::run(2, async |world| {
        let plan = Plan { grace: 300 * SECOND, ..Plan::default() };
        let (cluster, new) = just_published(&world, plan).await;
        let (guard, address, position) = (&cluster.servers[0], new[0], new[0].position());
        let roster = guard.directory().current();
        let to = &roster.ring().candidates(position, House::Courier).next().unwrap().contact;
        let peers = Peers::new(guard.machine.host(), guard.id());
        let signs = async || {
            let pull = Pull { positions: vec![position], need: Need::ThirdCopy };
            let prove = Prove { addresses: vec![address], nonce: [0; 32] };
            let state = async || peers.call(to, &Which(vec![position]), SECOND).await.unwrap().1[0];
            let mut signs = vec![
                peers.call(to, &Has { address }, SECOND).await.unwrap(),
                peers.call(to, &Touch { address }, SECOND).await.unwrap(),
                peers.call(to, &Spare(vec![position]), SECOND).await.unwrap().held[0],
                peers.call(to, &Get { address }, SECOND).await.unwrap().is_some(),
                peers.call(to, &Claim { address }, SECOND).await.unwrap() == Claimed::Have,
                peers.call(to, &pull, SECOND).await.unwrap().blocks[0].is_some(),
                peers.call(to, &prove, SECOND).await.unwrap()[0].is_some(),
                state().await == Possession::Holds,
            ];
            // A holder that lacked the block would come for it.
            let pulls = world.record(|packet| packet.calls::<Pull>().next().is_some());
            peers.call(to, &Supply(vec![(position, Need::ThirdCopy)]), SECOND).await.unwrap();
            sleep(SECOND).await;
            signs.push(pulls.take().is_empty());
            signs
        };
        assert_eq!(signs().await, [false; 9]);
        sleep(plan.grace + PROMPT).await;
        assert_eq!(signs().await, [true; 9]);

        let confirm = Confirm { address, nonce: [0; 16], sealing: Sealing::No };
        assert!(peers.call(to, &confirm, SECOND).await.unwrap().is_none());
        assert!(peers.call(to, &Offer { count: 1, fresh: true }, SECOND).await.unwrap().is_empty());
        let stripe = Stripe::padded(&[], &[1; 32]);
        let block = stripe.block(0, cluster.pass.stamp(&stripe.name())).into_inner();
        let put = Put { block, reason: Reason::Stage, nonce: [0; 16] };
        assert!(peers.call(to, &put, SECOND).await.unwrap().is_err());
    });
}

#[test]
fn a_seal_does_not_wait_twice_for_holders_that_stall() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, Plan::default());
        let client = cluster.client(Lane::Desk).await;
        let paths = client.carrier().paths();
        let idle =
            cluster.house(House::Middle).filter(|it| !paths.as_flattened().contains(&it.id()));
        for middle in idle.take(2) {
            middle.restart_answering(|_, router| {
                router.route::<Put>(|_, _| pending()).route::<Confirm>(|_, _| pending());
            });
        }
        assert!(!publish(&world, &client, 1000).await.1);
    });
}

/// A cluster with one stripe that is uploaded and not sealed.
async fn with_upload(world: &World) -> (Cluster, StripeName) {
    let cluster = Cluster::start(world, Plan { servers: 30, slots: 80, ..Plan::default() });
    let (filler, nonce) = ([1; 32], [2; 16]);
    let name = Stripe::padded(&[], &filler).name();
    let stamp = cluster.pass.stamp(&name);
    let store = Errand::Store { name, stamp, filler, nonce, used: "".into() };
    cluster.courier().answer(store).await.unwrap();
    (cluster, name)
}

/// A new courier has no connection on which a call could arrive late.
async fn seal(cluster: &Cluster, name: StripeName) {
    let seal = Errand::seal(name, [2; 16], Turn::Even, &cluster.pass);
    cluster.courier().answer(seal).await.unwrap();
}

/// A sealed stripe, and a block of it whose first middle was cut off between the upload and the seal.
async fn with_missed_seal(world: &World) -> (Cluster, BlockAddress) {
    let (cluster, name) = with_upload(world).await;
    let address = BlockAddress { stripe: name, column: 0 };
    let staged = holders(&cluster, &address);
    let absent = staged.iter().find(|it| it.member.house == House::Middle).unwrap();
    absent.machine.isolate();
    seal(&cluster, name).await;
    absent.machine.heal();
    assert_eq!(holders(&cluster, &address).len(), 4);
    (cluster, address)
}

#[test]
fn a_copy_that_missed_its_seal_joins_the_others_at_their_handover() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let (cluster, _) = with_missed_seal(&world).await;
            sleep(cluster.plan.grace + 2 * PROMPT).await;
            assert_settled(&cluster);
        });
    }
}

#[test]
fn a_copy_that_missed_its_seal_is_repaired_from_when_it_is_the_last() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let (cluster, address) = with_missed_seal(&world).await;
            let roster = cluster.servers[0].directory().current();
            let absent = roster.ring().candidates(address.position(), House::Middle).next();
            let others = holders(&cluster, &address).into_iter();
            others.filter(|it| it.id() != absent.unwrap().id()).for_each(SimServer::wipe);
            sleep(cluster.plan.grace + 2 * PROMPT).await;
            assert_eq!(cluster.census().under_replicated(), 0, "seed {seed}");
        });
    }
}

#[test]
fn an_offer_shows_one_staged_block_and_only_if_no_guard_made_it() {
    World::run(1, async |world| {
        let (cluster, name) = with_upload(&world).await;
        let held = |server: &SimServer| -> Vec<_> {
            addresses(name)
                .filter(|it| server.store().contains(it))
                .map(|it| it.position())
                .collect()
        };
        let holder = cluster.house(House::Middle).max_by_key(|it| held(it).len()).unwrap();
        let (to, positions) = (&holder.member.contact, held(holder));
        assert!(positions.len() >= 2);
        let peers = |house| {
            let server = cluster.house(house).next().unwrap();
            Peers::new(server.machine.host(), server.id())
        };
        let shown_after_offer = async |house, position| {
            let offer = Supply(vec![(position, Need::ThirdCopy)]);
            peers(house).call(to, &offer, SECOND).await.unwrap();
            let which = Which(positions.clone());
            let (_, states) = peers(House::Guard).call(to, &which, SECOND).await.unwrap();
            states.into_iter().filter(|it| *it == Possession::Holds).count()
        };
        assert_eq!(shown_after_offer(House::Guard, positions[0]).await, 0);
        assert_eq!(shown_after_offer(House::Courier, positions[0]).await, 1);
        seal(&cluster, name).await;
        assert_eq!(shown_after_offer(House::Courier, positions[1]).await, 1);
    });
}

/// Each house has room for 40 stripes, 4 of them seeds.
const TIGHT: usize = 40 * COLUMNS / 4 * 5 / 4;

#[test]
fn a_file_that_needs_nearly_all_the_room_fits_and_its_publisher_is_told() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, Plan { slots: TIGHT, ..Plan::default() });
        let client = cluster.client(Lane::Newsroom).await;
        assert!(publish(&world, &client, 34 * STRIPE_DATA_BYTES).await.1);
        assert_eq!(cluster.census().under_replicated(), 0);
    });
}

#[test]
fn a_publish_waits_for_room_that_another_has_borrowed() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, Plan { slots: TIGHT, ..Plan::default() });
        let client = cluster.client(Lane::Newsroom).await;
        assert!(!publish(&world, &client, 19 * STRIPE_DATA_BYTES).await.1);
        publish(&world, &client, 14 * STRIPE_DATA_BYTES).await;
        assert_eq!(cluster.census().under_replicated(), 0);
    });
}

#[test]
fn a_wiped_disk_brings_the_handover_forward_unless_it_is_a_guards() {
    for house in House::ALL {
        World::run(5, async |world| {
            let plan = Plan { grace: 300 * SECOND, ..Plan::default() };
            let (cluster, new) = just_published(&world, plan).await;
            let victim = cluster.house(house).next().unwrap();
            victim.wipe();
            victim.restart();
            sleep(PROMPT).await;
            let is_shown = |at| cluster.house(House::Guard).any(|it| it.store().contains(at));
            assert_eq!(new.iter().any(is_shown), house != House::Guard);
            assert_eq!(cluster.census().under_replicated(), 0);
        });
    }
}
