//! The runs that journal/spare-copies.md quotes. The `RAID_` variables change their shape.

use rand::seq::IteratorRandom;
use shelf_server::holder::calls::Get;
use shelf_sim::world::Conditions;

use super::*;

/// Disks as small as these fill unevenly, so a fuller fleet refuses to publish.
pub(super) const PUBLISHING_MAX: usize = 27;

pub(super) fn setting(name: &str, usual: usize) -> usize {
    std::env::var(name).map_or(usual, |it| it.parse().expect("a number"))
}

/// A holder that finds a gap in its first sweep tells all others that it has lost blocks. In a fleet
/// that was planted full at its start, nearly every holder would.
pub(super) async fn end_first_sweeps() {
    sleep(MOMENT).await;
}

/// A tenth of the fleet goes. Half of it is random holders, who count as having given no copies.
/// The rest is the public holders of a stripe of each file, and then whoever supplies their blocks.
#[test]
#[ignore = "a full-size measurement"]
fn a_tenth_of_the_fleet_is_taken_in_waves() {
    let full = setting("RAID_FULL", PUBLISH_FILL_PERCENT);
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
        fill(&cluster, full.min(PUBLISHING_MAX)).await;
        let files =
            join_all([10_000, 400_000, 2_000_000].map(|it| File::publish(&cluster, it))).await;
        let waits = async || join_all(files.iter().map(|it| it.wait(&cluster))).await;
        let copies = || {
            Vec::from_iter(files.iter().map(|it| it.root().map(|it| spare_copies(&cluster, it))))
        };
        flood_with_reads(&cluster, &fill(&cluster, full).await).await;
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
