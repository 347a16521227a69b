//! What becomes of uploads that were not sealed.

use super::*;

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

/// A restart makes remains permanent, so the holders no longer count their room as usable.
#[test]
fn b3980_a_resumed_publish_needs_no_room_for_what_it_has_stored() {
    in_parallel([1, 2], |&one_in| {
        World::run(10, async |world| {
            let cluster = with_room(&world, 12, 12_500_000, 20);
            let (content, record) = (world.random_bytes(11 * MB), Arc::new(Record::default()));
            killed_publish(&cluster, &content, record.clone()).await;
            cluster.servers.iter().step_by(one_in).for_each(|it| it.restart());
            sleep(20 * SECOND).await;
            // On a real line, checking the remains takes longer than a look at the room.
            let delay = Duration::from_millis(100);
            world.set_conditions(Conditions { delay, ..Conditions::default() });
            let client = cluster.client(Lane::Field).await;
            let draft = Draft {
                checkpoint: Some(record),
                stored_bytes_min: content.len() as u64,
                ..Draft::new("file", Kind::File)
            };
            let key = client.publish(draft, &content[..], &Progress::default()).await.unwrap();
            assert!(cluster.fetch(&key).await.unwrap() == content);
        })
    });
}

#[test]
fn a_resumed_publish_whose_room_has_gone_to_others_is_refused_before_it_uploads_anything_new() {
    World::run(11, async |world| {
        let cluster = with_room(&world, 12, 20 * MB, 5);
        let (content, record) = (world.random_bytes(16 * MB), Arc::new(Record::default()));
        killed_publish(&cluster, &content[..8 * MB], record.clone()).await;
        let first_run = stripes_written(&cluster);
        sleep(60 * SECOND).await;
        cluster.publish(&world.random_bytes(10 * MB)).await.unwrap();
        cluster.publish(&world.random_bytes(4 * MB)).await.unwrap();

        let (client, before) = (cluster.client(Lane::Field).await, stripes_written(&cluster));
        let draft = Draft {
            checkpoint: Some(record),
            stored_bytes_min: content.len() as u64,
            ..Draft::new("file", Kind::File)
        };
        let outcome = client.publish(draft, &content[..], &Progress::default()).await;
        assert!(matches!(outcome, Err(PublishError::NetworkFull)), "{outcome:?}");
        assert!(stripes_written(&cluster) - before <= first_run);
    });
}
