use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::join_all};
use parking_lot::Mutex;
use shelf_client::{FetchError, Progress};
use shelf_format::{BLOCK_BYTES, STRIPE_DATA_BYTES};
use shelf_net::{errand::Refusal, lane::Lane};
use shelf_sim::{World, cluster::addresses};
use tokio::time::{Instant, sleep};

use super::rig::{File, Rig, flip_a_bit, lasting_courier};

fn assert_about_a_minute(began: Instant) {
    assert!((60..70).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
}

#[test]
fn files_around_a_block_and_a_stripe_come_back_exact() {
    World::run(1, async |world| {
        let rig = Rig::new(&world, 4, 582);
        let (publisher, reader) =
            (rig.publisher(Lane::Newsroom).await, rig.client(Lane::Newsroom, None).await);
        let sizes = [1, BLOCK_BYTES, STRIPE_DATA_BYTES].into_iter().flat_map(|n| [n - 1, n, n + 1]);
        for size in sizes {
            let content = world.random_bytes(size);
            let key = publisher.publish_bytes("file", content.clone()).await.unwrap();
            assert_eq!(rig.cluster.census().under_replicated(), 0);
            assert!(reader.fetch_bytes(&key).await.unwrap() == content, "{size} bytes");
        }
    });
}

#[test]
fn the_lane_is_full_from_the_first_request() {
    World::run(2, async |world| {
        let rig = Rig::new(&world, 4, 582);
        let reader = rig.client(Lane::Reader, None).await;
        for size in [10_000, 530_000, 1_000_000] {
            let key = rig.published(&world.random_bytes(size)).await;
            let began = Instant::now();
            reader.fetch_bytes(&key).await.unwrap();
            let added =
                began.elapsed().as_secs_f64() - size as f64 / Lane::Reader.down_rate() as f64;
            println!("{size} bytes: {added:.2} s added");
            assert!(added < 0.6, "{size} bytes: {added}");
        }
    });
}

#[test]
fn a_range_costs_only_its_own_pieces() {
    World::run(3, async |world| {
        let rig = Rig::new(&world, 4, 582);
        // Long enough for an index of two levels, and of both compressed and plain pieces.
        let content =
            Bytes::from([vec![b'x'; 17_000_000], world.random_bytes(900_000).to_vec()].concat());
        let key = rig.published(&content).await;
        let publication = rig.client(Lane::Desk, None).await.open(&key).await.unwrap();
        let size = content.len();
        for range in
            [0..1, 16_777_000..16_778_000, 16_990_000..17_040_000, size - 5..size + 5, 9..9]
        {
            rig.heard();
            let bytes = publication.read_bytes(range.start as u64..range.end as u64).await.unwrap();
            assert!(bytes == content[range.start..range.end.min(size)], "{range:?}");
            assert!(rig.bytes_read() < 100_000);
        }
        assert!(publication.read_bytes(0..u64::MAX).await.unwrap() == content);
    });
}

#[test]
fn a_resumed_fetch_asks_only_for_what_is_missing_or_damaged() {
    World::run(4, async |world| {
        let rig = Rig::new(&world, 4, 582);
        let content = world.random_bytes(40 * BLOCK_BYTES);
        let key = rig.published(&content).await;
        let mut earlier = content[..38 * BLOCK_BYTES + 5].to_vec();
        earlier[70_000] ^= 1;
        let (file, progress) = (Arc::new(File(Mutex::new(earlier))), Progress::default());
        rig.heard();
        rig.client(Lane::Desk, None).await.fetch(&key, file.clone(), &progress).await.unwrap();
        assert!(*file.0.lock() == content);
        assert_eq!(rig.bytes_read(), key.head_span().bytes.end + 3 * BLOCK_BYTES as u32);
        assert_eq!((progress.done(), progress.total()), (40 << 15, Some(40 << 15)));
    });
}

#[test]
fn a_lying_or_refusing_courier_is_gone_round_and_only_a_liar_is_dropped() {
    for (seed, lies) in [(5, true), (6, false)] {
        World::run(seed, async |world| {
            let rig = Rig::new(&world, 4, 582);
            let content = world.random_bytes(700_000);
            let key = rig.published(&content).await;
            let reader = rig.client(Lane::Desk, None).await;
            let bad = lasting_courier(&reader).await;
            let path = *reader.carrier().paths().iter().find(|path| path[2] == bad).unwrap();
            rig.meddle(move |courier, _, answer| match (courier == bad, lies) {
                (true, true) => flip_a_bit(answer),
                (true, false) => Err(Refusal::NotFound),
                _ => answer,
            });
            let began = Instant::now();
            assert!(reader.fetch_bytes(&key).await.unwrap() == content);
            assert!(began.elapsed() < Duration::from_secs(15), "{:?}", began.elapsed());
            // In so small a network, the roving circuit may come to the liar again later.
            let (mut kept, mut dropped) = (true, false);
            for _ in 0..300 {
                kept &= reader.carrier().paths().contains(&path);
                let couriers = reader.carrier().couriers();
                dropped |= couriers.len() == 2 && !couriers.contains(&bad);
                sleep(Duration::from_millis(100)).await;
            }
            assert_eq!((kept, dropped), (!lies, lies));
        });
    }
}

#[test]
fn so_is_the_courier_of_a_links_first_long_lived_circuit() {
    for (seed, lies) in [(5, true), (6, false)] {
        World::run(seed, async |world| {
            let rig = Rig::new(&world, 4, 582);
            let content = world.random_bytes(700_000);
            let key = rig.published(&content).await;
            let reader = rig.client(Lane::Desk, None).await;
            let bad = reader.carrier().long_lived()[0].courier();
            let path = *reader.carrier().paths().iter().find(|path| path[2] == bad).unwrap();
            rig.meddle(move |courier, _, answer| match (courier == bad, lies) {
                (true, true) => flip_a_bit(answer),
                (true, false) => Err(Refusal::NotFound),
                _ => answer,
            });
            let began = Instant::now();
            assert!(reader.fetch_bytes(&key).await.unwrap() == content);
            assert!(began.elapsed() < Duration::from_secs(15), "{:?}", began.elapsed());
            let mut kept = true;
            for _ in 0..300 {
                kept &= reader.carrier().paths().contains(&path);
                sleep(Duration::from_millis(100)).await;
            }
            assert_eq!(kept, !lies);
        });
    }
}

#[test]
fn each_way_of_failing_has_its_own_error_and_blames_no_courier() {
    World::run(7, async |world| {
        let rig = Rig::new(&world, 4, 582);
        let key = rig.published(&world.random_bytes(1000)).await;
        let reader = rig.client(Lane::Reader, None).await;
        let failure = async || {
            let began = Instant::now();
            let error = reader.fetch_bytes(&key).await.unwrap_err();
            assert_about_a_minute(began);
            error
        };
        let lasting = lasting_courier(&reader).await;
        rig.meddle(|_, _, answer| flip_a_bit(answer));
        assert!(matches!(failure().await, FetchError::Malformed));
        rig.meddle(|_, _, answer| answer.map(|bytes| vec![0; bytes.len()].into()));
        assert!(matches!(failure().await, FetchError::DamagedKey));
        assert_eq!(lasting_courier(&reader).await, lasting);
        rig.meddle(|_, _, _| Err(Refusal::NotFound));
        assert!(matches!(failure().await, FetchError::NotFound));
        rig.meddle(|_, _, _| Err(Refusal::Busy));
        assert!(matches!(failure().await, FetchError::Busy));
        rig.cluster.servers.iter().for_each(|server| server.kill());
        assert!(matches!(failure().await, FetchError::Offline));
    });
}

#[test]
fn paused_streams_and_a_crowd_of_fetches_stop_nobody() {
    World::run(8, async |world| {
        let rig = Rig::new(&world, 4, 582);
        let (memo, video) = (world.random_bytes(3000), Bytes::from(vec![1; 40_000_000]));
        let keys = [rig.published(&memo).await, rig.published(&video).await];
        let reader = rig.client(Lane::Newsroom, None).await;
        let publication = reader.open(&keys[1]).await.unwrap();
        // Together these want more than all the shared memory.
        let mut paused: Vec<_> = (0..3).map(|_| publication.read(0..u64::MAX)).collect();
        for stream in &mut paused {
            stream.next().await.unwrap().unwrap();
        }
        for fetched in join_all((0..300).map(|_| reader.fetch_bytes(&keys[0]))).await {
            assert!(fetched.unwrap() == memo);
        }
        assert!(reader.fetch_bytes(&keys[1]).await.unwrap() == video);
    });
}

#[test]
fn paused_streams_do_not_slow_another_fetch_and_resume_where_they_stopped() {
    World::run(8, async |world| {
        let rig = Rig::new(&world, 4, 1746);
        let rows = (0..3_000_000u32)
            .flat_map(|row| [row.to_le_bytes(), *b"paid", *b"EUR\n", *b"\0\0\0\0"]);
        let (table, video) = (Bytes::from_iter(rows.flatten()), world.random_bytes(8 << 20));
        let keys = [rig.published(&table).await, rig.published(&video).await];
        let reader = rig.client(Lane::Newsroom, None).await;
        let time_of_video = async || {
            let began = Instant::now();
            assert!(reader.fetch_bytes(&keys[1]).await.unwrap() == video);
            began.elapsed()
        };
        let alone = time_of_video().await;
        let publication = reader.open(&keys[0]).await.unwrap();
        let mut paused = Vec::new();
        for _ in 0..8 {
            let (mut stream, mut got) = (publication.read(5..u64::MAX), Vec::new());
            while got.len() < 2 << 20 {
                got.extend(stream.next().await.unwrap().unwrap());
            }
            paused.push((stream, got));
        }
        sleep(Duration::from_secs(20)).await;
        let beside = time_of_video().await;
        assert!(beside < alone * 2, "{beside:?} against {alone:?}");
        let (mut stream, mut got) = paused.swap_remove(0);
        while let Some(part) = stream.next().await {
            got.extend(part.unwrap());
        }
        assert!(got == table[5..]);
    });
}

#[test]
fn slow_streams_fetch_little_twice() {
    World::run(8, async |world| {
        let rig = Rig::new(&world, 4, 1746);
        let video = world.random_bytes(24 << 20);
        let key = rig.published(&video).await;
        let publication = rig.client(Lane::Newsroom, None).await.open(&key).await.unwrap();
        rig.heard();
        let read_slowly = async |_| {
            let (mut stream, mut got) = (publication.read(0..u64::MAX), Vec::new());
            // Enough for a full window to arrive, and then as a slow socket takes it.
            for burst in [12 << 20].into_iter().chain([1 << 19; 16]) {
                let end = got.len() + burst;
                while got.len() < end {
                    got.extend(stream.next().await.unwrap().unwrap());
                }
                sleep(Duration::from_secs(3)).await;
            }
            assert!(got == video[..got.len()]);
        };
        join_all((0..6).map(read_slowly)).await;
        // The file, one window more, and half of what was taken slowly.
        let each = rig.bytes_read() / 6;
        assert!(each < (24 + 12 + 4) << 20, "{each}");
    });
}

#[test]
fn check_tells_whole_from_degraded_and_unreadable() {
    World::run(9, async |world| {
        let rig = Rig::new(&world, 8, 582);
        let key = rig.published(&world.random_bytes(600_000)).await;
        let reader = rig.client(Lane::Desk, None).await;
        let health = reader.check(&key).await.unwrap();
        assert_eq!(
            (health.degraded, health.unreadable, health.unchecked, health.columns_min),
            (0, 0, 0, 24)
        );

        let stacks =
            reader.open(&key).await.unwrap().stacks().map(Result::unwrap).collect::<Vec<_>>().await;
        let mut body =
            stacks[1].stripes().iter().filter(|name| !stacks[0].stripes().contains(name));
        for lost in [1, 9] {
            for address in addresses(*body.next().unwrap()).take(lost) {
                rig.cluster.servers.iter().for_each(|server| drop(server.store().remove(&address)));
            }
        }
        let health = reader.check(&key).await.unwrap();
        assert_eq!((health.degraded, health.unreadable, health.columns_min), (1, 1, 15));
    });
}
