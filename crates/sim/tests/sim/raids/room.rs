//! Spare copies take only room that nothing else wants, and no operator takes much of it.

use rand::Rng;
use shelf_format::{Stamp, Stripe};
use shelf_server::spares::calls::{Give, Terms};

use super::*;

#[test]
fn spare_copies_cost_saved_blocks_no_room_and_count_for_nothing() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { grace: MINUTE / 12, ..spec(60) });
        fill(&cluster, 35);
        let counts = || {
            let room = working(&cluster).map(|it| it.status().unwrap().publish_room);
            (room.sum::<usize>(), cluster.census().copies())
        };
        let before = counts();
        sleep(MINUTE * 2 / 3).await;
        assert!(cluster.metric("spare_copies") > 0.8 * before.1 as f64);
        assert_eq!(counts(), before);

        let file = File::publish(&cluster, 1_200_000).await;
        assert!(file.wait(&cluster).await.is_some() && cluster.census().under_replicated() == 0);
        let store = working(&cluster).max_by_key(|it| it.store().spare_len()).unwrap().store();
        let block = || Stripe::padded(&[], &world.rng().random()).block(0, Stamp::NONE);
        let blocks = Vec::from_iter(std::iter::repeat_with(block).take(store.room()));
        store.put(&blocks).unwrap();
        assert_eq!((store.len(), store.spare_len()), (store.slots(), 0));
        assert!(store.put_spare(&block()).is_err());
        assert!(blocks.iter().all(|it| store.get(&it.address).unwrap().as_ref() == Some(it)));
    });
}

#[test]
fn an_operator_that_gives_invented_blocks_gets_only_its_share() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, spec(60));
        let file = File::publish(&cluster, 10_000).await;
        let (rogue, stripe) = (cluster.servers[1].id(), Stripe::padded(&[], &[7; 32]));
        let before = file.root().map(|it| spare_copies(&cluster, it));
        for column in 0..COLUMNS as u8 {
            let terms = Terms { ticket: column.into(), is_wanted: true, seconds: u32::MAX };
            ask_all(
                &cluster,
                rogue,
                Give { terms, block: stripe.block(column, Stamp::NONE).into_inner() },
            )
            .await;
        }
        for keeper in working(&cluster).filter(|it| it.id() != rogue) {
            let kept =
                addresses(stripe.name()).filter(|it| keeper.store().has_spare(it.position()));
            assert!((1..=10).contains(&kept.count()));
        }
        assert_eq!(file.root().map(|it| spare_copies(&cluster, it)), before);
        let give = Give {
            terms: Terms { ticket: 0, is_wanted: true, seconds: 9 },
            block: stripe.block(0, Stamp::NONE).into_inner(),
        };
        let replies = ask_all(&cluster, cluster.servers[0].id(), give).await;
        assert!(replies.iter().all(|it| it.1 == Err(CallError::Unsupported)), "R10");
    });
}

#[test]
fn a_file_gets_spare_copies_back_when_several_read_it_and_not_when_one_does() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, spec(60));
        let file = File::publish(&cluster, 10_000).await;
        for store in working(&cluster).map(SimServer::store) {
            store.spare_positions(.., usize::MAX).into_iter().for_each(|it| store.remove_spare(it));
        }
        fill(&cluster, 75);
        for store in working(&cluster).map(SimServer::store) {
            let stripe = Stripe::padded(&[], &world.rng().random());
            (0..COLUMNS as u8)
                .for_each(|it| store.put_spare(&stripe.block(it, Stamp::NONE)).unwrap());
        }
        cluster.servers.iter().for_each(SimServer::restart);
        file.wait(&cluster).await.unwrap();
        sleep(MOMENT).await;
        assert_eq!(cluster.metric("spare_given_blocks"), 0.0, "R14");
        join_all((0..12).map(|_| file.wait(&cluster))).await;
        sleep(MOMENT).await;
        let copies = file.root().map(|it| spare_copies(&cluster, it));
        assert!(copies.iter().all(|it| *it > 2 * COLUMNS), "{copies:?}");
    });
}

#[test]
fn a_publish_that_fills_the_fleet_takes_the_oldest_spare_copies() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { slots: 120, ..spec(60) });
        want(&cluster, &fill(&cluster, 41)).await;
        let file = File::publish(&cluster, 10_000).await;
        let copies = || file.root().map(|it| spare_copies(&cluster, it)).iter().sum::<usize>();
        let before = copies();
        File::publish(&cluster, 2_000_000).await;
        // The fullest keepers have no room for both files.
        assert!(before > 190 && 10 * copies() >= 9 * before, "{} of {before}", copies());
    });
}
