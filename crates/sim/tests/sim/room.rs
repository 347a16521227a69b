//! Publishing on a network that is short of room (R17).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use rand::Rng;
use shelf_client::{Checkpoint, Draft, Kind, Progress, PublishError, carrier::Route};
use shelf_format::{BlockAddress, COLUMNS, FileKey, STRIPE_DATA_BYTES, Stripe};
use shelf_net::{
    errand::{Answer, Errand, Refusal, RoomRequest, upload_kept_for},
    lane::Lane,
    placement::Placement,
    receipt::{Stage, StripeReceipts},
    ring::DEPTH,
    room::{SignedSlots, Slots, Vacancy, sample},
    roster::{House, Member},
    token::Payment,
    wire,
};
use shelf_server::holder::calls::ReserveRoom;
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{Lie, SimClient, addresses},
    scenario::HolderLie,
};
use tokio::{
    io::AsyncReadExt,
    time::{Instant, sleep, timeout},
};

use crate::in_parallel;

const MB: usize = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);
const REFUSAL_MAX: Duration = Duration::from_secs(10);
const SEEDS: usize = 8;

#[derive(Default)]
struct Record(Mutex<Vec<u8>>);

impl Checkpoint for Record {
    fn load(&self) -> std::io::Result<Vec<u8>> {
        Ok(self.0.lock().clone())
    }

    fn append(&self, bytes: &[u8]) -> std::io::Result<()> {
        self.0.lock().extend(bytes);
        Ok(())
    }
}

/// A network with room for `bytes` of files beside its seeds and its repair reserve.
fn with_room(world: &World, servers: usize, bytes: usize, grace: u32) -> Cluster {
    let copies = (bytes.div_ceil(STRIPE_DATA_BYTES) + SEEDS) * COLUMNS * 3;
    let slots = copies * 5 / 4 / (servers * 2 / 3);
    let plan = ClusterSpec {
        servers,
        slots,
        seed_stripes: SEEDS,
        grace: grace * SECOND,
        ..ClusterSpec::default()
    };
    Cluster::start(world, plan)
}

fn stripes_written(cluster: &Cluster) -> usize {
    cluster.metric("holder_published_blocks") as usize / (3 * COLUMNS)
}

fn stacks(bytes: usize) -> usize {
    (bytes + bytes / 500 + 200).div_ceil(STRIPE_DATA_BYTES)
}

/// Publishes once, with no second run. Only a quick refusal for lack of room may keep it from giving a key.
async fn try_publish(client: &SimClient, content: &[u8]) -> Option<FileKey> {
    let (began, progress) = (Instant::now(), Progress::default());
    match client.publish(Draft::new("file", Kind::File), content, &progress).await {
        Ok(key) => Some(key),
        Err(PublishError::NetworkFull | PublishError::RoomTaken)
            if began.elapsed() <= REFUSAL_MAX =>
        {
            None
        }
        Err(error) => panic!("{error:?} after {:?}", began.elapsed()),
    }
}

/// A file that would not fit even alone must hear "full", since "busy" asks for another try.
async fn assert_cannot_fit(client: &SimClient, content: Bytes) {
    let outcome = timeout(REFUSAL_MAX, client.publish_bytes("file", content)).await;
    assert!(matches!(outcome, Ok(Err(PublishError::NetworkFull))), "{outcome:?}");
}

/// Uploads all but the end of `content`, and is then killed with its machine.
async fn killed_publish(cluster: &Cluster, content: &[u8], record: Arc<Record>) {
    let client = cluster.client(Lane::Newsroom).await;
    let (_open, stuck) = tokio::io::duplex(1);
    let (draft, progress) =
        (Draft { checkpoint: Some(record), ..Draft::new("file", Kind::File) }, Progress::default());
    let publish = client.publish(draft, content.chain(stuck), &progress);
    let kill = async {
        sleep(15 * SECOND).await;
        client.machine.kill();
    };
    tokio::select! {
        biased;
        outcome = publish => panic!("{outcome:?}"),
        () = kill => {}
    }
}

/// Everyone publishes at once. Returns the share of `room` that was saved, and checks each file.
async fn compete(cluster: &Cluster, lane: Lane, sizes: &[usize], room: usize) -> f64 {
    let clients = join_all(sizes.iter().map(|_| cluster.client(lane))).await;
    let publish = async |(client, size): (&SimClient, &usize)| {
        let content = cluster.world.random_bytes(*size);
        Some((try_publish(client, &content).await?, content))
    };
    let outcomes = join_all(clients.iter().zip(sizes).map(publish)).await;
    let refused = sizes.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_none());
    let smallest_refused = refused.map(|(size, _)| stacks(*size)).min().unwrap();
    let saved: Vec<(FileKey, Bytes)> = outcomes.into_iter().flatten().collect();
    clients.iter().for_each(|client| client.machine.kill());
    let reader = cluster.client(Lane::Newsroom).await;
    for (key, content) in &saved {
        assert!(reader.fetch_bytes(key).await.unwrap() == content);
    }
    let used: usize = saved.iter().map(|(_, content)| stacks(content.len())).sum();
    let share = used as f64 / room.div_ceil(STRIPE_DATA_BYTES) as f64;
    println!("{} of {} saved, in {share:.3} of the room", saved.len(), sizes.len());
    let left = room.div_ceil(STRIPE_DATA_BYTES) - used;
    if share < 0.9 && smallest_refused <= left {
        // Free slots may lie where placement cannot use them, so only storing shows what fits.
        sleep(upload_kept_for(cluster.plan.grace)).await;
        let stored = reader.seed(smallest_refused).await;
        assert!(
            matches!(stored, Err(PublishError::NetworkFull)),
            "{smallest_refused} stacks fitted in {left}: {stored:?}"
        );
    }
    reader.machine.kill();
    share
}

#[test]
fn a_file_that_cannot_fit_is_refused_before_it_uploads_and_leaves_the_room_free() {
    World::run(1, async |world| {
        let cluster = with_room(&world, 12, 61 * MB, 300);
        let client = cluster.client(Lane::Newsroom).await;
        assert_cannot_fit(&client, world.random_bytes(100 * MB)).await;
        assert_eq!(stripes_written(&cluster), 0);
        assert!(try_publish(&client, &world.random_bytes(10_000)).await.is_some());
        // Its compressed size is what counts.
        assert!(try_publish(&client, &vec![0; 100 * MB]).await.is_some());
    });
}

#[test]
fn a_slow_pipe_that_outgrows_the_room_gives_it_back_at_once() {
    World::run(2, async |world| {
        let cluster = with_room(&world, 12, 10 * MB, 300);
        let client = cluster.client(Lane::Newsroom).await;
        let (mut near, far) = tokio::io::duplex(MB);
        let feed = async {
            loop {
                tokio::io::copy(&mut &world.random_bytes(MB)[..], &mut near).await.unwrap();
                sleep(SECOND).await;
            }
        };
        let progress = Progress::default();
        tokio::select! {
            biased;
            outcome = client.publish(Draft::new("pipe", Kind::File), far, &progress) => {
                assert!(matches!(outcome, Err(PublishError::NetworkFull)));
            }
            _ = feed => {}
        }
        assert!(stripes_written(&cluster) > 12);
        sleep(SECOND).await;
        assert!(try_publish(&client, &world.random_bytes(9 * MB)).await.is_some());
    });
}

#[test]
fn twenty_reporters_at_once_fill_nine_tenths_of_the_room() {
    for grace in [5, 300] {
        World::run(3, async |world| {
            let cluster = with_room(&world, 12, 37 * MB, grace);
            assert!(compete(&cluster, Lane::Desk, &[2 * MB; 20], 37 * MB).await >= 0.9);
        });
    }
}

fn a_mix_of_sizes_competes(&(seed, servers, largest): &(u64, usize, f64)) {
    World::run(seed, async |world| {
        let (cluster, mut rng) = (with_room(&world, servers, 24 * MB, 20), world.rng());
        let size = |_| rng.random_range(5e4f64.ln()..f64::ln(largest)).exp() as usize;
        let sizes: Vec<_> = (0..36).map(size).collect();
        let share = compete(&cluster, Lane::Newsroom, &sizes, 24 * MB).await;
        // First come, first served may leave a gap that is too small for any refused file.
        assert!(share >= 0.9 || largest > 3e6);
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_mix_of_sizes_fills_nine_tenths_of_the_room_or_leaves_too_little_for_the_refused() {
    in_parallel([(4, 12, 2e7), (6, 12, 3e6), (7, 60, 3e6)], a_mix_of_sizes_competes);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_crowd_leaves_no_room_that_a_refused_file_fits_in() {
    a_mix_of_sizes_competes(&(5, 60, 2e7));
}

#[test]
fn a_file_that_fits_is_not_refused_for_a_rival_that_never_finishes() {
    World::run(15, async |world| {
        let cluster = with_room(&world, 12, 12_500_000, 20);
        let client = cluster.client(Lane::Newsroom).await;
        killed_publish(&cluster, &world.random_bytes(11 * MB), Arc::default()).await;
        let content = world.random_bytes(5 * MB);
        let key = try_publish(&client, &content).await.unwrap();
        assert!(client.fetch_bytes(&key).await.unwrap() == content);
    });
}

/// The estimate keeps a margin for disks that fill unevenly, which these seldom need.
#[test]
#[should_panic(expected = "K1:")]
fn known_bug_k1_a_file_that_fits_in_the_last_room_is_not_refused() {
    for seed in 20..25 {
        World::run(seed, async |world| {
            let cluster = with_room(&world, 12, 60 * MB, 20);
            let client = cluster.client(Lane::Newsroom).await;
            let stripes = measure(&cluster).await.usable as usize + 1;
            let outcome = client.require_room(stripes).await;
            let fits = client.seed(stripes).await.is_ok();
            assert!(outcome.is_ok() || !fits, "K1: stripes that fitted were told {outcome:?}");
        });
    }
}

/// So the room stays unused, although the file fitted beside all that was ever uploaded.
#[test]
#[should_panic(expected = "K1:")]
fn known_bug_k1_a_file_that_fits_is_not_told_busy_for_a_rival_that_then_fails() {
    World::run(17, async |world| {
        let cluster = with_room(&world, 12, 12_500_000, 300);
        let (rival, client) =
            (cluster.client(Lane::Newsroom).await, cluster.client(Lane::Newsroom).await);
        let (_open, stuck) = tokio::io::duplex(1);
        let draft = Draft::new("file", Kind::File).of_stripes(21);
        let (start, progress) = (world.random_bytes(5 * MB), Progress::default());
        let doomed = timeout(50 * SECOND, rival.publish(draft, start[..].chain(stuck), &progress));
        let content = world.random_bytes(3 * MB);
        let small = sleep(20 * SECOND).then(|()| client.publish_bytes("file", content));
        let (doomed, small) = futures::join!(doomed, small);
        assert!(doomed.is_err());
        assert!(!matches!(small, Err(PublishError::RoomTaken)), "K1: a file that fits is refused");
    });
}

#[test]
fn room_that_a_running_publish_has_taken_is_not_called_full() {
    for head_start in [10, 30] {
        World::run(17, async |world| {
            let cluster = with_room(&world, 12, 12_500_000, 300);
            let (rival, client) =
                (cluster.client(Lane::Desk).await, cluster.client(Lane::Desk).await);
            // It uploads all but its end, and then stands still.
            let (_open, stuck) = tokio::io::duplex(1);
            let draft = Draft::new("file", Kind::File).of_stripes(21);
            let (start, progress) = (world.random_bytes(10 * MB), Progress::default());
            let content = world.random_bytes(5 * MB);
            let refusal = tokio::select! {
                biased;
                outcome = rival.publish(draft, start[..].chain(stuck), &progress) => panic!("{outcome:?}"),
                outcome = sleep(head_start * SECOND).then(|()| client.publish_bytes("file", content.clone())) => outcome,
            };
            assert!(matches!(refusal, Err(PublishError::RoomTaken)), "{refusal:?}");
            assert!(try_publish(&client, &content).await.is_some());
        });
    }
}

/// Fills so many middles, chosen so that they are all the candidates of much of the ring.
fn fill_middles(cluster: &Cluster, count: usize) {
    let (roster, mut rng) = (cluster.servers[0].directory().current(), cluster.world.rng());
    let firsts = |count, position| {
        let candidates = roster.ring().candidates(position, House::Middle).take(count);
        BTreeSet::from_iter(candidates.map(Member::id))
    };
    let probes = Vec::from_iter((0..5000).map(|_| firsts(DEPTH, rng.random())));
    let shut_out = |full: &BTreeSet<_>| probes.iter().filter(|it| it.is_subset(full)).count();
    for full in (0..300).map(|_| firsts(count, rng.random())).max_by_key(shut_out).unwrap() {
        let full = cluster.server(&full);
        crate::repair::move_to_a_disk_of(full.store().len(), full, cluster);
    }
}

#[test]
fn a_publish_makes_no_stripe_of_which_a_block_would_find_all_its_candidates_full() {
    World::run(19, async |world| {
        let plan = ClusterSpec { servers: 60, slots: 2000, seed_stripes: 40, ..Default::default() };
        let cluster = Cluster::start(&world, plan);
        fill_middles(&cluster, 12);
        let (client, content) = (cluster.client(Lane::Newsroom).await, world.random_bytes(20 * MB));
        let key = client.publish_bytes("file", content.clone()).await.unwrap();
        assert_eq!(stripes_written(&cluster), stacks(content.len()));
        assert!(client.fetch_bytes(&key).await.unwrap() == content);
    });
}

/// B840. Holders that take no writes say nothing about the others' room.
#[test]
fn a_network_with_room_is_not_called_full_while_many_holders_retire() {
    World::run(19, async |world| {
        let cluster = with_room(&world, 21, 40 * MB, 20);
        let holders = cluster.servers.iter().filter(|it| it.member.house != House::Guard);
        holders.take(9).for_each(|it| _ = it.with(|server| server.retire()));
        let client = cluster.client(Lane::Desk).await;
        client.publish_bytes("file", world.random_bytes(10_000)).await.unwrap();
    });
}

/// B1582. Or a publish would pay, and only then hear "full".
#[test]
fn retiring_holders_are_not_credited_with_room() {
    World::run(19, async |world| {
        let cluster = with_room(&world, 12, 40 * MB, 20);
        let before = measure(&cluster).await.usable;
        let holders = cluster.servers.iter().filter(|it| it.member.house != House::Guard);
        holders.take(2).for_each(|it| _ = it.with(|server| server.retire()));
        let after = measure(&cluster).await.usable;
        // A courier does not wait for the last answers, so it may hear only one of the two.
        assert!(after > before / 2 && after <= before * 7 / 8, "{after} of {before}");
    });
}

/// B580. A courier may leave out the holders that are slow, or that it chooses to.
#[test]
fn an_operator_that_is_not_heard_is_not_taken_for_full() {
    World::run(19, async |world| {
        let plan = ClusterSpec { operators: Some([1, 2]), ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let roster = cluster.servers[0].directory().current();
        let [silent, other] = [2, 5].map(|it| cluster.servers[it].member.operator);
        let room = |slots: &dyn Fn(&Member) -> Option<u64>| {
            let answer = |it| slots(&it).map(|free| (it, Slots { free, usable: free }));
            let answers = sample(&roster, &[1; 16]).into_iter().filter_map(answer);
            Vacancy::of(&roster, &Vec::from_iter(answers)).usable
        };
        let whole = room(&|_| Some(1000));
        assert!(whole > 50, "{whole}");
        assert_eq!(room(&|it| (it.operator != silent).then_some(1000)), whole);
        let boast = |it: &Member| if it.operator == other { 1 << 40 } else { 1000 };
        assert_eq!(room(&|it| (it.operator != silent).then_some(boast(it))), whole);
        assert_eq!(room(&|it| Some(if it.operator == silent { 0 } else { 1000 })), 0);
    });
}

/// B142. With over 48 holders, a client hears from only some, and cannot avoid such stripes.
#[test]
fn a_block_whose_candidates_in_a_house_are_full_finds_a_place_further_on() {
    World::run(18, async |world| {
        let plan = ClusterSpec { servers: 120, slots: 600, seed_stripes: 40, ..Default::default() };
        let cluster = Cluster::start(&world, plan);
        fill_middles(&cluster, 17);
        let roster = cluster.servers[0].directory().current();
        let is_shut_out = |address: BlockAddress| {
            let near = roster.ring().candidates(address.position(), House::Middle);
            near.take(DEPTH).all(|it| cluster.server(&it.id()).store().slots() < plan.slots)
        };
        let mut fillers = std::iter::repeat_with(|| world.rng().random());
        let name_of = |filler: &_| Stripe::padded(&[], filler).name();
        let filler = fillers.find(|it| addresses(name_of(it)).any(is_shut_out)).unwrap();
        let (name, nonce, courier) = (name_of(&filler), [1; 16], cluster.client(Lane::Desk).await);
        assert!(measure(&cluster).await.usable > 0);
        let payment = Payment::Unlimited(cluster.pass.stamp(&name));
        let store = Errand::Store { name, payment, filler, nonce, used: Bytes::new() };
        let seal = Errand::seal(name, nonce, &cluster.pass);
        for (errand, stage) in [(store, Stage::Staged), (seal, Stage::Sealed)] {
            let answer = courier.carrier().flow().call(errand, Route::Any).await.unwrap();
            let receipts: StripeReceipts = wire::decode(&answer.bytes).unwrap();
            assert_eq!(receipts.check(&name, &nonce, &roster, stage), Ok(()));
        }
        sleep(3 * plan.grace).await;
        let copies = |it| cluster.running().filter(|server| server.store().contains(&it)).count();
        assert!(addresses(name).all(|it| copies(it) >= 3));
    });
}

/// Four holders have two thirds of the disk.
#[test]
fn b1583_publishes_go_on_while_holders_with_most_of_the_room_retire() {
    World::run(19, async |world| {
        let plan = ClusterSpec { servers: 28, large: Some((4, 8)), ..Default::default() };
        let cluster = Cluster::start(&world, plan);
        // So that they stay in the roster, as they do for as long as they have blocks.
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        let holders = cluster.servers.iter().filter(|it| it.member.house != House::Guard);
        holders.take(4).for_each(|it| _ = it.with(|server| server.retire()));
        let content = world.random_bytes(6 * MB);
        let key = cluster.publish(&content).await.expect("B1583");
        assert!(cluster.fetch(&key).await.unwrap() == content);
    });
}

/// B462. R2 takes two couriers for each pair of randomizers.
#[test]
fn with_one_courier_a_publish_soon_says_why_it_fails() {
    World::run(19, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let gone = Vec::from_iter(cluster.house(House::Courier).skip(1));
        gone.iter().for_each(|it| it.kill());
        sleep(2 * cluster.plan.grace).await;
        let client = cluster.client(Lane::Desk).await;
        let outcome = timeout(REFUSAL_MAX, client.publish_bytes("file", "memo".into())).await;
        assert!(matches!(outcome, Ok(Err(PublishError::OneCourier))), "{outcome:?}");
        gone[0].restart();
        sleep(2 * cluster.plan.grace).await;
        client.publish_bytes("file", "memo".into()).await.unwrap();
    });
}

#[test]
fn a_burst_of_publishes_hears_full_only_when_the_network_is() {
    World::run(6, async |world| {
        let cluster = with_room(&world, 30, 40 * MB, 300);
        let publish_until_full = async |_| {
            let (client, mut saved) = (cluster.client(Lane::Newsroom).await, 0);
            while try_publish(&client, &world.random_bytes(MB)).await.is_some() {
                saved += 1;
            }
            saved
        };
        let saved: usize = join_all((0..4).map(publish_until_full)).await.into_iter().sum();
        println!("{saved} files of 1 MB");
        assert!(saved * stacks(MB) * STRIPE_DATA_BYTES >= 36 * MB);
    });
}

#[test]
fn remains_are_kept_for_resuming_until_their_room_is_needed() {
    for grace in [5, 20] {
        World::run(7, async |world| {
            let cluster = with_room(&world, 12, 12_500_000, grace);
            let (content, record) = (world.random_bytes(11 * MB), Arc::new(Record::default()));
            killed_publish(&cluster, &content, record.clone()).await;
            sleep(100 * SECOND).await;
            assert_eq!(cluster.metric("holder_reclaimed_blocks"), 0.0);
            let (client, first_run) =
                (cluster.client(Lane::Newsroom).await, stripes_written(&cluster));
            let draft = Draft { checkpoint: Some(record), ..Draft::new("file", Kind::File) };
            let key = client.publish(draft, &content[..], &Progress::default()).await.unwrap();
            assert!(first_run >= 18 && stripes_written(&cluster) <= stacks(content.len()) + 2);
            assert!(client.fetch_bytes(&key).await.unwrap() == content);
        });
    }
}

#[test]
fn remains_give_way_within_two_grace_periods_and_a_resumed_publish_uploads_them_again() {
    World::run(8, async |world| {
        let cluster = with_room(&world, 12, 20 * MB, 5);
        let (content, record) = (world.random_bytes(8 * MB), Arc::new(Record::default()));
        killed_publish(&cluster, &content, record.clone()).await;
        killed_publish(&cluster, &world.random_bytes(12 * MB), Arc::default()).await;
        sleep(2 * cluster.plan.grace).await;
        let client = cluster.client(Lane::Newsroom).await;
        assert!(try_publish(&client, &world.random_bytes(8 * MB)).await.is_some());
        assert!(cluster.metric("holder_reclaimed_blocks") > 0.0);

        let draft = Draft { checkpoint: Some(record), ..Draft::new("file", Kind::File) };
        let key = client.publish(draft, &content[..], &Progress::default()).await.unwrap();
        assert!(client.fetch_bytes(&key).await.unwrap() == content);
    });
}

#[test]
fn a_publish_whose_uploads_gave_way_while_it_slept_uploads_them_again() {
    World::run(9, async |world| {
        let cluster = with_room(&world, 12, 16 * MB, 5);
        let (sleeper, content) = (cluster.client(Lane::Desk).await, world.random_bytes(5 * MB));
        let (publisher, copy) = (sleeper.clone(), content.clone());
        let publish =
            sleeper.machine.spawn(async move { publisher.publish_bytes("file", copy).await });
        sleep(16 * SECOND).await;
        sleeper.machine.pause();
        sleep(10 * SECOND).await;
        killed_publish(&cluster, &world.random_bytes(15 * MB), Arc::default()).await;
        assert!(cluster.metric("holder_reclaimed_blocks") > 0.0);
        sleep(10 * SECOND).await;
        sleeper.machine.resume();
        let key = timeout(120 * SECOND, publish).await.unwrap().unwrap().unwrap();
        assert!(sleeper.fetch_bytes(&key).await.unwrap() == content);
    });
}

#[test]
fn a_keeper_of_reservations_that_refuses_all_stops_no_publish() {
    for rank in 0..2 {
        World::run(10, async |world| {
            let cluster = with_room(&world, 12, 10 * MB, 20);
            let roster = cluster.servers[0].directory().current();
            let keeper = cluster.server(&Placement::of(roster.ring(), 0).holders()[rank].id());
            let refused = Arc::new(Mutex::new(0));
            keeper.restart_answering(|_, router| {
                let refused = refused.clone();
                router.route::<ReserveRoom>(move |_, it: ReserveRoom| {
                    *refused.lock() += u32::from(it.request.stripes > 0);
                    std::future::ready(Err(Refusal::Full))
                });
            });
            // Enough to make the room contested, so that the keepers are asked.
            cluster.publish(&world.random_bytes(3 * MB)).await.unwrap();
            assert!(*refused.lock() > 0);
        });
    }
}

#[test]
fn two_keepers_that_make_up_uploads_stop_no_publish() {
    World::run(10, async |world| {
        let cluster = with_room(&world, 30, 15 * MB, 20);
        let roster = cluster.servers[0].directory().current();
        for keeper in &Placement::of(roster.ring(), 0).holders()[..2] {
            HolderLie::SignsAndDrops.start(cluster.server(&keeper.id()));
        }
        cluster.publish(&world.random_bytes(MB)).await.unwrap();
    });
}

#[test]
fn a_size_that_is_known_ahead_spares_the_upload_of_a_slow_source() {
    World::run(11, async |world| {
        let cluster = with_room(&world, 12, 10 * MB, 20);
        let (client, (_open, stuck)) = (cluster.client(Lane::Desk).await, tokio::io::duplex(1));
        let draft = Draft { stored_bytes_min: 11 * MB as u64, ..Draft::new("file", Kind::File) };
        let (start, progress) = (world.random_bytes(3 * MB), Progress::default());
        let outcome =
            timeout(REFUSAL_MAX, client.publish(draft, start[..].chain(stuck), &progress));
        assert!(matches!(outcome.await, Ok(Err(PublishError::NetworkFull))));
        assert_eq!(stripes_written(&cluster), 0);
    });
}

async fn measure(cluster: &Cluster) -> Vacancy {
    let (courier, nonce) = (cluster.courier(), cluster.world.rng().random());
    let signed = courier.answer(Errand::measure(nonce, &cluster.pass)).await.unwrap();
    let signed: Vec<SignedSlots> = wire::decode(&signed).unwrap();
    Vacancy::proved(&cluster.servers[0].directory().current(), &nonce, &signed).unwrap()
}

/// What someone with a pass hears who asks for the room, and for a reservation of `stripes`.
async fn ask_for_free(cluster: &Cluster, serial: u32, stripes: u32) -> (Vacancy, Answer) {
    let request = RoomRequest { ticket: [1; 16], serial, stripes };
    (measure(cluster).await, cluster.courier().answer(Errand::room(request, &cluster.pass)).await)
}

#[test]
fn asking_for_the_last_room_neither_shows_a_publish_starting_nor_stops_it() {
    // The second publish takes most of the room, which is the control: that much does show.
    for (bytes, shows) in [(2 * MB, false), (20 * MB, true)] {
        World::run(12, async |world| {
            let cluster = with_room(&world, 12, 30 * MB, 20);
            let client = cluster.client(Lane::Desk).await;
            let all = ask_for_free(&cluster, 1, 1).await.0.usable;
            let (idle, mut has_shown) = (ask_for_free(&cluster, 2, all).await, false);
            let watch = async {
                for serial in 3.. {
                    let heard = ask_for_free(&cluster, serial, all).await;
                    // A seal takes room for good, and so must show. It may come between the two questions.
                    has_shown |= heard != idle && measure(&cluster).await.usable == all;
                    sleep(SECOND / 4).await;
                }
            };
            let content = world.random_bytes(bytes);
            tokio::select! {
                biased;
                key = try_publish(&client, &content) => assert!(key.is_some()),
                () = watch => {}
            }
            assert_eq!(has_shown, shows);
        });
    }
}

#[test]
fn couriers_that_all_say_full_are_not_believed_without_the_holders() {
    let lies: [fn(&Errand) -> bool; 4] = [
        |_| true,
        |it| matches!(it, Errand::Store { .. }),
        |it| matches!(it, Errand::Seal { .. }),
        |it| matches!(it, Errand::Room { .. }),
    ];
    for is_refused in lies {
        World::run(13, async |world| {
            let cluster = with_room(&world, 12, 4 * MB, 20);
            let until = Instant::now() + 30 * SECOND;
            let lie: Lie = Arc::new(move |honest, errand| {
                let is_lie = is_refused(&errand) && Instant::now() < until;
                async move { if is_lie { Err(Refusal::Full) } else { honest.answer(errand).await } }
                    .boxed()
            });
            cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(lie.clone())));
            cluster.publish(&world.random_bytes(MB)).await.unwrap();
        });
    }
}

#[test]
fn couriers_that_never_stop_saying_full_only_make_the_network_busy() {
    for kind in ["measure", "store", "seal"] {
        World::run(13, async |world| {
            let cluster = with_room(&world, 12, 4 * MB, 20);
            let lie: Lie = Arc::new(move |honest, errand| {
                let is_lie = errand.kind() == kind;
                async move { if is_lie { Err(Refusal::Full) } else { honest.answer(errand).await } }
                    .boxed()
            });
            cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(lie.clone())));
            let outcome = cluster.publish(&world.random_bytes(3 * MB)).await;
            assert!(matches!(outcome, Err(PublishError::Busy)), "{kind}: {outcome:?}");
        });
    }
}

#[test]
fn a_courier_cannot_forge_or_choose_the_holders_word() {
    World::run(14, async |world| {
        let cluster = with_room(&world, 12, 4 * MB, 20);
        let signed = cluster.courier().answer(Errand::measure([1; 16], &cluster.pass)).await;
        let signed: Vec<SignedSlots> = wire::decode(&signed.unwrap()).unwrap();
        let roster = cluster.servers[0].directory().current();
        let proves = |nonce, signed: &[_]| Vacancy::proved(&roster, &nonce, signed).is_some();
        let mut forged = signed.clone();
        forged.iter_mut().for_each(|it| it.slots.usable = 0);
        assert!(proves([1; 16], &signed) && !proves([2; 16], &signed) && !proves([1; 16], &forged));
        assert!(!proves([1; 16], &signed[..4].repeat(2)));
    });
}
