//! A quick fixed set of seeds, and a planted bug for each checker.

use std::collections::BTreeSet;

use shelf_sim::{
    Cluster, ClusterSpec, Conditions, World,
    check::{reclaimed, saved},
    cluster::addresses,
    scenario::{Bug, Scenario, Story},
};

use crate::in_parallel;

const QUICK_SEEDS: u64 = 12;

#[test]
fn the_first_seeds_keep_every_promise() {
    let runs = in_parallel(0..QUICK_SEEDS, |&seed| {
        let scenario = Scenario::from_seed(seed);
        let report = scenario.run();
        assert_eq!(report.violations, [], "`cargo run -p shelf-sim -- replay {seed}` shows more");
        assert!(report.faults > 0 && report.publishes > 0 && report.fetches > 0);
        (scenario.story, report.fast_fetches as u64)
    });
    let (stories, fast_fetches): (BTreeSet<_>, Vec<_>) = runs.into_iter().unzip();
    assert_eq!(stories, Story::MIX.into());
    assert!(fast_fetches.iter().sum::<u64>() > QUICK_SEEDS);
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
fn harmed_servers_excuse_only_the_copies_that_they_signed_for() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let key = cluster.publish(&"memo".into()).await.unwrap();
        let mut receipts = reclaimed::Watch::default();
        receipts.look(&cluster, &BTreeSet::new()).unwrap();
        let block = addresses(key.root_span().stack.stripes()[0]).last().unwrap();
        let (holders, others): (Vec<_>, Vec<_>) =
            cluster.servers.iter().partition(|it| it.store().contains(&block));
        holders[0].store().remove(&block).unwrap();
        let others = others.iter().map(|it| it.id()).collect();
        assert!(saved::check(&cluster, &key, &others, &receipts).is_err());
        assert!(saved::check(&cluster, &key, &[holders[0].id()].into(), &receipts).is_ok());
    });
}

#[test]
fn a_randomizer_inside_many_files_does_no_harm() {
    let outcome = shelf_sim::hotspot::Hotspot { files: 120, servers: 15, readers: 10 }.run();
    assert!(outcome.is_harmless() && outcome.fetches == 240, "{outcome:?}");
}
