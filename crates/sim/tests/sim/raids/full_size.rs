//! The runs that journal/spare-copies.md quotes. The `RAID_` variables change their shape.

use rand::seq::IteratorRandom;
use shelf_server::holder::calls::Get;
use shelf_sim::world::Conditions;

use super::*;

/// Disks as small as these fill unevenly, so a fuller fleet refuses to publish.
const PUBLISHING_MAX: usize = 38;

pub(super) fn setting(name: &str, usual: usize) -> usize {
    std::env::var(name).map_or(usual, |it| it.parse().expect("a number"))
}

/// A holder that finds a gap in its first sweep tells all others that it has lost blocks. In a fleet
/// that was planted full at its start, nearly every holder would.
pub(super) async fn end_first_sweeps() {
    sleep(MOMENT).await;
}

/// Every stripe of a full fleet is read in turn. Prints the spare copies that are left, by age.
#[test]
#[ignore = "a measurement"]
fn a_full_fleet_keeps_spare_copies_of_the_stripes_that_were_read_last() {
    World::run(1, async |world| {
        let slots = setting("RAID_SLOTS", 1000);
        let plan = ClusterSpec { slots, seed_stripes: 0, ..spec(setting("RAID_SERVERS", 90)) };
        let cluster = Cluster::start(&world, plan);
        end_first_sweeps().await;
        let stripes = fill(&cluster, 80);
        let step = stripes.len().div_ceil(50);
        for read in stripes.rchunks(step) {
            want(&cluster, read).await;
        }
        let copies = Vec::from_iter(stripes.iter().map(|it| spare_copies(&cluster, *it)));
        for (part, copies) in copies.chunks(step).enumerate().take(20) {
            let (mean, least) = (copies.iter().sum::<usize>() / step, copies.iter().min().unwrap());
            let (last, all) = ((part + 1) * step, stripes.len());
            println!("to the last {last} of {all} stripes: mean {mean}, least {least}");
        }
        assert!(copies[..stripes.len() / 10].iter().all(|it| *it > 2 * COLUMNS));
    });
}

/// A tenth of the fleet goes. Half of it is random holders, who count as having given no copies.
/// The rest is the public holders of a stripe of each file, and then whoever supplies their blocks.
#[test]
#[ignore = "a full-size measurement"]
fn a_tenth_of_the_fleet_is_taken_in_waves() {
    take_a_tenth(setting("RAID_FULL", 40), true);
}

#[test]
#[ignore = "a full-size measurement"]
#[should_panic(expected = "a file did not come")]
fn known_bug_b1804_a_tenth_of_a_full_fleet_is_taken_just_after_a_flood_of_reads() {
    take_a_tenth(80, false);
}

/// Holders renew a copy once in a grace period, so it matters whether one passes before the readers.
fn take_a_tenth(full: usize, rests_after_the_flood: bool) {
    World::run(1, async |world| {
        let (servers, began) = (setting("RAID_SERVERS", 3000), std::time::Instant::now());
        let say =
            |text: String| println!("{:.0?} ({:.0?}): {text}", world.elapsed(), began.elapsed());
        world.set_conditions(Conditions {
            delay: Duration::from_millis(36),
            ..Conditions::default()
        });
        let cluster = Cluster::start(
            &world,
            ClusterSpec { slots: setting("RAID_SLOTS", 20), seed_stripes: 0, ..spec(servers) },
        );
        end_first_sweeps().await;
        let mut planted = fill(&cluster, full.min(PUBLISHING_MAX));
        if full <= PUBLISHING_MAX {
            want(&cluster, &planted).await;
        }
        let files =
            join_all([10_000, 400_000, 2_000_000].map(|it| File::publish(&cluster, it))).await;
        let waits = async || join_all(files.iter().map(|it| it.wait(&cluster))).await;
        let copies = || {
            Vec::from_iter(files.iter().map(|it| it.root().map(|it| spare_copies(&cluster, it))))
        };
        if full > PUBLISHING_MAX {
            // Other stripes push the files' copies out, and then a dozen people read them.
            planted.extend(fill(&cluster, full));
            sleep(cluster.plan.grace * u32::from(!rests_after_the_flood)).await;
            want(&cluster, &planted).await;
            sleep(cluster.plan.grace * u32::from(rests_after_the_flood)).await;
            say(format!("spare copies before the readers {:?}", copies()));
            join_all((0..12).map(|_| waits())).await;
            sleep(MOMENT).await;
        }
        let free: usize = working(&cluster).map(|it| it.store().room()).sum();
        say(format!("{} spare copies in {free} free slots", cluster.metric("spare_copies")));
        say(format!("spare copies {:?}, waits {:.1?}", copies(), waits().await));

        let spies =
            working(&cluster).map(SimServer::id).choose_multiple(&mut world.rng(), servers / 20);
        let (spy, mut next, mut taken) = (spies[0], BTreeSet::from_iter(spies), BTreeSet::new());
        let mut targets = BTreeMap::new();
        for (file, columns) in files.iter().zip([FATAL, FATAL, setting("RAID_COLUMNS", FATAL)]) {
            targets.insert(file.root()[0], Vec::from_iter(addresses(file.root()[0]).take(columns)));
        }
        for block in targets.values().flatten() {
            let known = public_holders(&cluster, &[*block]).intersection(&next).count();
            keepers(&cluster, *block)
                .iter()
                .take(known)
                .for_each(|it| it.store().remove_spare(block.position()));
        }
        taken.extend(targets.values().flat_map(|it| public_holders(&cluster, it)));
        while taken.len() < servers / 10 && !next.is_empty() {
            taken.extend(Vec::from_iter(next.into_iter().take(servers / 10 - taken.len())));
            freeze(&cluster, &taken);
            let (calls, waits) = (cluster.metric("calls"), waits().await);
            let (calls, searches) =
                (cluster.metric("calls") - calls, cluster.metric("courier_searches"));
            say(format!(
                "{} taken: waits {waits:.1?}, {calls} calls, {searches} searches so far",
                taken.len()
            ));
            assert!(searches > 0.0);
            assert!(waits.iter().all(Option::is_some), "a file did not come");
            next = BTreeSet::new();
            // Those who now serve the blocks in the open lose them, at no cost to the attacker.
            for &address in targets.values().flatten() {
                let roster = cluster.servers[0].directory().current();
                let near = working(&cluster)
                    .filter(|it| placement::allows(roster.ring(), address.position(), &it.id()));
                for (id, _) in ask(&world, spy, near, Get { address })
                    .await
                    .iter()
                    .filter(|it| it.1 != Ok(None))
                {
                    cluster.server(id).restart();
                }
            }
            for blocks in targets.values().filter(|_| taken.len() < servers / 10) {
                // Asking everyone gives the same answers, and takes gigabytes to simulate.
                let keepers = working(&cluster)
                    .filter(|it| blocks.iter().any(|at| it.store().has_spare(at.position())));
                let replies = ask(&world, spy, keepers, Seek(blocks.clone())).await.into_iter();
                next.extend(replies.filter(|it| it.1 != Ok(Vec::new())).map(|it| it.0));
            }
        }
        assert!(cluster.metric("courier_searches") > 0.0, "no raid ran");
    });
}
