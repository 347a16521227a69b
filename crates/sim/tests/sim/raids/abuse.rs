//! Spare copies cannot be turned against the network that keeps them.

use shelf_server::{holder::calls::Get, spares::calls::Shelter};

use super::*;

/// B681. Where most of a name's holders are silent, nobody can say at once that it is made up.
#[test]
fn a_made_up_key_that_was_chosen_for_its_silent_holders_reaches_few_servers() {
    World::run(1, async |world| {
        let cluster =
            Cluster::start(&world, ClusterSpec { slots: 2, seed_stripes: 0, ..spec(150) });
        let courier = cluster.servers[2].with(|it| it.courier().clone()).unwrap();
        let silent = BTreeSet::from_iter(working(&cluster).step_by(3).map(SimServer::id));
        freeze(&cluster, &silent);
        let names = (0..3000).map(|_| StripeName(world.rng().random()));
        let name = names.max_by_key(|name| {
            addresses(*name)
                .map(|it| (&public_holders(&cluster, &[it]) & &silent).len())
                .sum::<usize>()
        });
        let seeks = world.record(|it| it.call_kind() == Some(Seek::KIND));
        let read = Errand::Read { stripes: vec![name.unwrap()], column: 0, offset: 0, len: 9 };
        while cluster.servers[2].metric("courier_searches") == 0.0 {
            assert!(courier.answer(read.clone()).await.is_err() && world.elapsed() < MINUTE);
        }
        sleep(MOMENT * 3).await;
        let asked = seeks.take().len();
        assert!((1..=16).contains(&asked), "{asked} of {}", working(&cluster).count());
    });
}

/// Blocks that are not the one at `right`'s address, though they say so.
fn forgeries(right: &Block) -> [Block; 3] {
    let mut data = right.data.to_vec();
    data[7] ^= 1;
    let other = Stripe::padded(&[], &[9; 32]).block(right.address.column, Stamp::NONE);
    [
        Block { data: data.into(), ..right.clone() },
        Block { data: right.data.slice(1..), ..right.clone() },
        Block { address: right.address, ..other.into_inner() },
    ]
}

#[test]
fn a_wrong_block_is_not_kept_sheltered_or_handed_to_a_reader() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, spec(120));
        let file = File::publish(&cluster, 10_000).await;
        let raided = Vec::from_iter(addresses(file.root()[0]).take(FATAL));
        let read = |at| working(&cluster).find_map(|it| it.store().get(at).unwrap()).unwrap();
        let right = Vec::from_iter(raided.iter().map(|at| read(at).into_inner()));
        freeze(&cluster, &public_holders(&cluster, &raided));

        let (spy, address) = (working(&cluster).next().unwrap().id(), raided[0]);
        for block in forgeries(&right[0]) {
            let taken = ask_all(&cluster, spy, gift(&cluster, block.clone())).await;
            assert!(taken.iter().all(|it| it.1 != Ok(true)));
            ask_all(&cluster, spy, Shelter(block)).await;
            assert!(
                ask_all(&cluster, spy, Get { address }).await.iter().all(|it| it.1 == Ok(None))
            );
        }

        let rotten = keepers(&cluster, raided[0]);
        rotten.iter().for_each(|it| shelf_store::Disk::sync(&*it.disk).unwrap());
        rotten.iter().for_each(|it| it.disk.rot(2000));
        let shown = ask(&world, spy, rotten.into_iter(), Seek(vec![address])).await;
        assert!(!shown.is_empty() && shown.iter().all(|it| it.1 == Ok(Vec::new())));

        // Liars answer a search before any keeper can, with a true block of another stripe too.
        let mut lies = Vec::from_iter(right.iter().map(|it| forgeries(it)[0].clone()));
        lies.push(Stripe::padded(&[], &[9; 32]).block(0, Stamp::NONE).into_inner());
        for liar in working(&cluster).filter(|it| it.member.house == House::Middle).step_by(4) {
            let lies = lies.clone();
            liar.restart_answering(|_, router| {
                router.route::<Seek>(move |_, _| std::future::ready(lies.clone()));
            });
        }
        assert!(file.wait(&cluster).await.is_some());
    });
}

#[test]
fn repair_takes_no_longer_where_spare_copies_fill_the_free_slots() {
    let seconds = crate::in_parallel([false, true], |&has_spares| {
        World::run(3, async |world| {
            let mut plan = ClusterSpec { grace: MINUTE / 6, ..spec(60) };
            plan.limits.bandwidth = Some(2_000_000);
            plan.limits.repair_rate = Some(8192);
            let cluster = Cluster::start(&world, plan);
            full_size::end_first_sweeps().await;
            let stripes = plant(&cluster, 60);
            if has_spares {
                give_spare_copies(&cluster, &stripes).await;
            }
            // Both begin at the same time, since the stewards look on a beat.
            sleep(2 * MINUTE - world.elapsed()).await;
            let free: usize = working(&cluster).map(|it| it.store().room()).sum();
            assert_eq!(cluster.metric("spare_copies") > 0.9 * free as f64, has_spares);
            let began = world.elapsed();
            working(&cluster).step_by(10).for_each(SimServer::kill);
            while cluster.census().under_replicated() > 0 {
                assert!(world.elapsed() < 10 * MINUTE);
                sleep(MOMENT).await;
            }
            (world.elapsed() - began).as_secs()
        })
    });
    println!("{seconds:?}");
    assert!(seconds[1] <= seconds[0] + MOMENT.as_secs(), "{seconds:?}");
}

/// Searches that were started by honest refusals made every one of these fetches late.
#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn searches_do_not_feed_an_overload() {
    World::run(2, async |world| {
        let cluster =
            Cluster::start(&world, ClusterSpec { servers: 45, slots: 1193, ..Default::default() });
        let (reporter, mut keys) = (cluster.client(Lane::Newsroom).await, Vec::new());
        for _ in 0..30 {
            keys.push(reporter.publish_bytes("file", world.random_bytes(700_000)).await.unwrap());
        }
        reporter.machine.kill();
        for server in &cluster.servers {
            server.limits.lock().bandwidth = Some(330_000);
            server.limits.lock().cache_bytes = 1 << 20;
            server.restart();
        }
        let mut readers = Vec::new();
        for _ in 0..80 {
            readers.push(cluster.reader());
            sleep(MOMENT / 12).await;
        }
        sleep(MINUTE / 6).await;
        let fetches = readers.iter().zip(keys.iter().cycle());
        let fetches = fetches.map(|(it, key)| timeout(MINUTE * 13 / 6, it.fetch_bytes(key)));
        let came = join_all(fetches).await.into_iter().flatten().flatten().count();
        assert!(came >= 72, "{came} came, with {} searches", cluster.metric("courier_searches"));
    });
}
