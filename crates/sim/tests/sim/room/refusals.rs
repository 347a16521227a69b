//! When a publish is refused, and when it must not be.

use super::*;

/// A file that would not fit even alone must hear "full", since "busy" asks for another try.
async fn assert_cannot_fit(client: &SimClient, content: Bytes) {
    let outcome = timeout(REFUSAL_MAX, client.publish_bytes("file", content)).await;
    assert!(matches!(outcome, Ok(Err(PublishError::NetworkFull))), "{outcome:?}");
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

#[test]
fn b3260_with_half_of_the_holders_down_and_the_rest_full_the_network_is_not_called_busy() {
    World::run(18, async |world| {
        let cluster = with_room(&world, 12, 2 * MB, 300);
        let client = cluster.client(Lane::Newsroom).await;
        while client.seed(1).await.is_ok() {}
        cluster.servers[6..].iter().for_each(|it| it.kill());
        let outcome = client.publish_bytes("file", world.random_bytes(10_000)).await;
        assert!(matches!(outcome, Err(PublishError::Unreachable)), "{outcome:?}");
    });
}
