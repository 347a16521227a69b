//! Publishes that compete for the last room.

use super::*;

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

/// So the room stays unused, although the file fitted beside all that was ever uploaded.
#[test]
#[should_panic(expected = "K1:")]
fn known_bug_k1_a_file_that_fits_is_not_told_busy_for_a_rival_that_then_fails() {
    World::run(17, async |world| {
        let cluster = with_room(&world, 12, 12_500_000, 300);
        let (rival, client) =
            (cluster.client(Lane::Newsroom).await, cluster.client(Lane::Newsroom).await);
        // A change of courier could cost the rival its reservation.
        shelf_sim::cluster::lasting_courier(&rival).await;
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
