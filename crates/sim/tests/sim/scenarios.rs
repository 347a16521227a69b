//! A quick fixed set of seeds, and a planted bug for each checker.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_net::{
    lane::{Direction, Lane},
    link::schedule::{Beat, Mode},
    visit::{LENGTH, MARK, WARM_FROM},
};
use shelf_server::Server;

use shelf_sim::{
    Cluster, ClusterSpec, Conditions, Packet, World,
    check::{Promise, kept, reclaimed, saved, steady},
    cluster::{SimServer, addresses},
    scenario::{
        Bug, FIRST_GROWN_SEED, FIRST_LASTING_SEED, FIRST_PARTIAL_SEED, FIRST_UNEVEN_SEED, Scenario,
        Story,
    },
};

use tokio::time::sleep;

use crate::in_parallel;

const QUICK_SEEDS: u64 = 12;

#[test]
fn the_first_seeds_keep_every_promise() {
    keep_every_promise(0..QUICK_SEEDS, &Story::MIX);
}

#[test]
fn the_first_seeds_with_partial_faults_keep_every_promise() {
    keep_every_promise(FIRST_PARTIAL_SEED..FIRST_PARTIAL_SEED + QUICK_SEEDS / 2, &Story::PARTIAL);
}

#[test]
fn the_first_seeds_with_posts_tokens_and_decisions_keep_every_promise() {
    in_parallel(BTreeSet::from(Story::LASTING), |story| {
        let tells_it = |seed: &u64| Scenario::from_seed(*seed).story == *story;
        let seed = (FIRST_LASTING_SEED..).find(tells_it).unwrap();
        let report = Scenario::from_seed(seed).run();
        assert_eq!(report.violations, [], "`seeds replay {seed}` shows more");
        assert!(report.posts > 0 && report.tokens > 0);
    });
}

#[test]
fn the_first_seeds_with_uneven_fleets_and_passing_read_errors_keep_every_promise() {
    in_parallel(Story::UNEVEN, |story| {
        let seed = (FIRST_UNEVEN_SEED..).find(|it| Scenario::from_seed(*it).story == *story);
        let report = Scenario::from_seed(seed.unwrap()).run();
        assert_eq!(report.violations, [], "{story:?}, seed {seed:?}");
        assert!(report.publishes > 3 && report.fetches > 3);
    });
}

#[test]
fn the_first_seeds_with_lost_founders_and_turnover_keep_every_promise() {
    in_parallel(BTreeSet::from(Story::GROWN), |story| {
        let seed = (FIRST_GROWN_SEED..).find(|it| Scenario::from_seed(*it).story == *story);
        let report = Scenario::from_seed(seed.unwrap()).run();
        assert_eq!(report.violations, [], "{story:?}, seed {seed:?}");
        assert!(report.faults >= 8 && report.publishes == 3 && report.fetches >= 2);
    });
}

#[test]
fn b2700_a_retiring_holder_erases_no_copy_on_old_proofs() {
    assert_eq!(Scenario::from_seed(100_601_260).run().violations, []);
}

#[test]
fn b4141_hung_disks_fail_no_publish() {
    in_parallel([309, 363, 569, 665, 976, 996, 1015, 1096], |seed| {
        let report = Scenario::from_seed(1_900_000_000 + seed).run();
        assert_eq!(report.violations, [], "seed {seed}");
    });
}

fn keep_every_promise(seeds: Range<u64>, all: &[Story]) {
    let runs = in_parallel(seeds.clone(), |&seed| {
        let scenario = Scenario::from_seed(seed);
        let report = scenario.run();
        assert_eq!(report.violations, [], "`cargo run -p shelf-sim -- replay {seed}` shows more");
        assert!(report.faults > 0 && report.publishes > 0 && report.fetches > 0);
        (scenario.story, report.fast_fetches as u64)
    });
    let (stories, fast_fetches): (BTreeSet<_>, Vec<_>) = runs.into_iter().unzip();
    assert_eq!(stories, all.iter().copied().collect());
    assert!(fast_fetches.iter().sum::<u64>() > seeds.end - seeds.start);
}

#[test]
fn a_seed_replays_exactly() {
    let scenario = Scenario::from_seed(8);
    assert_eq!(scenario.run(), scenario.run());
}

#[test]
fn each_checker_catches_its_planted_bug() {
    let calm = |story: Story, bug| {
        // More than the story uses as randomizers, whose fourth copies would make up for a loss.
        let seed_stripes = if story == Story::Raids { 12 } else { 4 };
        let plan = ClusterSpec { slots: story.slots(12), seed_stripes, ..ClusterSpec::default() };
        Scenario { seed: 1, story, plan, weather: Conditions::default(), bug }.run().violations
    };
    assert_eq!([calm(Story::Raids, None), calm(Story::Flood, None)], [[], []]);
    in_parallel(Bug::ALL, |&(bug, promise)| {
        let found = calm(if bug.needs_flood() { Story::Flood } else { Story::Raids }, Some(bug));
        assert!(found.iter().any(|it| it.promise == promise), "{bug:?} gave only {found:?}");
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn each_invariant_of_feeds_repair_tokens_and_stewards_catches_its_planted_bug() {
    in_parallel(Bug::LASTING, |&(bug, story, promises)| {
        let plan = ClusterSpec {
            slots: story.slots(12),
            newcomers: 3,
            operators: Some([2, 2]),
            grace: Duration::from_secs(5),
            ..ClusterSpec::default()
        };
        let weather = Conditions::default();
        let found = Scenario { seed: 1, story, plan, weather, bug: Some(bug) }.run().violations;
        let is_found = |promise: &Promise| found.iter().any(|it| it.promise == *promise);
        assert!(promises.iter().all(is_found), "{bug:?} gave only {found:?}");
    });
}

#[test]
fn the_moment_for_warm_links_excuses_nothing_but_their_opening() {
    let lane = Lane::Pocket;
    let (me, packets) = World::run(1, async |world| {
        let (cluster, machine) =
            (Cluster::start(&world, ClusterSpec::default()), world.machine(None));
        let me = machine.id();
        let seen = world.record(move |it| it.from == me || it.to == me);
        let _visitor = cluster.visitor(machine, lane, None, [1; 32]);
        sleep(WARM_FROM + MARK).await;
        (me, seen.take())
    });
    let [warm, active] =
        [Mode::Warm, Mode::Active].map(|mode| Beat::steady(lane, mode, Direction::Up).bytes);
    let last = |size, before| {
        packets[..before].iter().rposition(|it| it.from == me && it.bytes.len() == size).unwrap()
    };
    let opened = packets
        .iter()
        .position(|it| it.at > LENGTH && it.from == me && it.bytes.len() == warm)
        .unwrap();
    // The record up to the first warm batch, and then one more write on the link of a packet.
    let verdict = |planted: Option<(usize, usize)>| {
        let mut watch = steady::Watch::default();
        watch.add(me, lane);
        watch.excuse(None, steady::Excuse::Fault, Duration::ZERO..MARK);
        packets[..=opened].iter().for_each(|it| watch.see(it));
        if let Some((link, size)) = planted {
            watch.see(&Packet {
                at: packets[opened].at,
                bytes: vec![0; size],
                ..packets[link].clone()
            });
        }
        watch.check()
    };
    assert_eq!(verdict(None), Ok(()));
    assert!(verdict(Some((last(active, opened), warm))).is_err(), "the active link went warm");
    assert!(verdict(Some((opened, active))).is_err(), "a warm link went active");
}

#[test]
fn harmed_servers_excuse_only_the_copies_that_they_signed_for() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let key = cluster.publish(&"memo".into()).await.unwrap();
        let mut receipts = reclaimed::Watch::default();
        receipts.look(&cluster, &BTreeSet::new(), &kept::Watch::default()).unwrap();
        let block = addresses(key.root_span().stack.stripes()[0]).last().unwrap();
        let (holders, others): (Vec<_>, Vec<_>) =
            cluster.servers.iter().partition(|it| it.store().contains(&block));
        holders[0].store().remove(&block).unwrap();
        let others = others.iter().map(|it| (it.id(), Duration::MAX)).collect();
        assert!(saved::check(&cluster, &key, &others, &receipts).is_err());
        assert!(
            saved::check(&cluster, &key, &[(holders[0].id(), Duration::MAX)].into(), &receipts)
                .is_ok()
        );
    });
}

#[test]
fn a_copy_that_a_signer_handed_on_is_excused_only_by_later_harm_to_its_new_holder() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let key = cluster.publish(&"memo".into()).await.unwrap();
        let (mut receipts, copies) =
            (reclaimed::Watch::default(), Arc::new(Mutex::new(kept::Watch::default())));
        let seen = copies.clone();
        let _tap = world.tap(move |packet| seen.lock().see(packet));
        let mut look = || {
            copies.lock().look(&cluster, &BTreeSet::new()).unwrap();
            receipts.look(&cluster, &BTreeSet::new(), &copies.lock()).unwrap();
        };
        look();
        let is_signed = |stripe: &&_| !cluster.seed_stripes.contains(stripe);
        let stripe = *key.root_span().stack.stripes().iter().find(is_signed).unwrap();
        let block = addresses(stripe).last().unwrap();
        let holds = |it: &&SimServer| it.store().contains(&block);
        let signers: Vec<_> = cluster.servers.iter().filter(holds).collect();
        let before_proof = world.elapsed();
        signers[0].with(Server::retire);
        while holds(&signers[0]) {
            sleep(Duration::from_secs(1)).await;
            look();
        }
        let is_new = |it: &&SimServer| signers.iter().all(|signer| signer.id() != it.id());
        let heir = cluster.servers.iter().filter(is_new).find(holds).unwrap();
        let other = cluster.servers.iter().filter(is_new).find(|it| !holds(it)).unwrap();
        heir.store().remove(&block).unwrap();
        let check = |harmed: &SimServer, until| {
            saved::check(&cluster, &key, &[(harmed.id(), until)].into(), &receipts).is_ok()
        };
        let now = world.elapsed();
        assert_eq!(
            [check(heir, now), check(heir, before_proof), check(other, now)],
            [true, false, false]
        );
    });
}

#[test]
fn a_randomizer_inside_many_files_does_no_harm() {
    let outcome = shelf_sim::hotspot::Hotspot { files: 120, servers: 15, readers: 10 }.run();
    assert!(outcome.is_harmless() && outcome.fetches == 240, "{outcome:?}");
}
