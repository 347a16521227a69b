//! Reading ahead: what it saves, and where it must stop.

use std::{collections::BTreeSet, mem::take, ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde_json::{Value, json};
use shelf_browse::Browser;
use shelf_client::{Feeds, Folder, Kind, feeds};
use shelf_format::{FileKey, feed::FeedSecret};
use shelf_net::{errand::Errand, identity::ServerId, lane::Lane, roster::House};
use shelf_sim::{World, scenario::CourierLie};
use tokio::time::{Instant, sleep};

use crate::{
    leak,
    waits::{Fleet, THINKING, Task, measure},
};

const SERVERS: usize = 30;
/// By then a visit has its tails.
const STARTED: Duration = Duration::from_secs(6);

async fn timed(work: impl Future) -> Duration {
    let began = Instant::now();
    work.await;
    began.elapsed()
}

#[test]
fn a_document_has_come_by_the_time_that_it_is_wanted_and_of_a_large_one_only_the_start() {
    World::run(1, async |world| {
        let fleet = Fleet::start(&world, SERVERS).await;
        let content = world.random_bytes(1_300_000);
        let small = fleet.publish("small", Kind::File, &content).await;
        let large = fleet.publish_noise(9_000_000).await;
        fleet.go_wide();
        let tab = fleet.tab(STARTED).await;

        let item = tab.open(&small).await;
        sleep(THINKING).await;
        fleet.take_asked_bytes();
        assert!(tab.download(&item, &Value::Null).await == content);
        assert_eq!(tab.client.fetch_bytes(&small).await.unwrap(), content);
        sleep(THINKING).await;
        assert_eq!(fleet.take_asked_bytes(), 0);

        // Closing it forgets it.
        tab.call("close", json!({ "item": item })).await;
        sleep(THINKING).await;
        tab.client.fetch_bytes(&small).await.unwrap();
        assert!(fleet.take_asked_bytes() >= content.len() as u64);

        tab.open(&large).await;
        sleep(10 * THINKING).await;
        let asked = fleet.take_asked_bytes();
        assert!((1_500_000..3_200_000).contains(&asked), "{asked}");
    });
}

#[test]
fn a_search_with_snippets_takes_under_five_round_trips_from_the_key_and_a_listing_one() {
    World::run(2, async |world| {
        let fleet = Fleet::start(&world, SERVERS).await;
        let key = fleet.publish_leak(1000).await;
        let memo = fleet.publish_noise(1000).await;
        fleet.go_wide();
        let median = async |key, task| {
            let waits = measure(&fleet, key, task, STARTED, 5).await;
            waits[waits.len() / 2]
        };
        let round_trip = median(&memo, Task::Fetch).await;
        let listing = median(&key, Task::ListSubfolder).await;
        assert!(listing < round_trip * 3 / 2, "{listing:?} of {round_trip:?}");
        let searches = measure(&fleet, &key, Task::Search { thinks: false }, STARTED, 5).await;
        assert!(searches[2] < round_trip * 5, "{searches:?} of {round_trip:?}");
        // With no reading ahead, a search takes eight.
        assert!(searches[4] < round_trip * 6, "the slowest of {searches:?}, of {round_trip:?}");
    });
}

/// DIR1, as `list --in` and `fetch --only` open a folder. Without reading ahead it takes 20 KB.
#[test]
fn listing_a_large_folder_reads_at_most_2_5_mb_ahead() {
    World::run(9, async |world| {
        let fleet = Fleet::start(&world, SERVERS).await;
        // Guesses take most of the first list, and pass over the second.
        let mut keys = Vec::new();
        for files in [60_000, 200_000] {
            let stream = leak::list_of_empty_files(files, &mut world.rng());
            keys.push(fleet.publish("list", Kind::Folder, &stream).await);
        }
        fleet.go_wide();
        for key in keys {
            let tab = fleet.tab(STARTED).await;
            fleet.take_asked_bytes();
            let publication = tab.client.open_to_read(&key, &tab.feeds).await.unwrap();
            assert!(publication.about().size > 2_500_000);
            let folder = Folder::open(&publication).await.unwrap();
            assert_eq!(folder.children(b"box 0041", 0, 100).await.unwrap().len(), 50);
            sleep(5 * THINKING).await;
            let asked = fleet.take_asked_bytes();
            assert!((20_000..2_520_000).contains(&asked), "{asked}");
            tab.client.machine.kill();
        }
    });
}

#[test]
fn b3522_all_open_publications_keep_16_mib_at_most_and_give_it_back() {
    const SIZE: usize = 3_000_000;
    const KEPT_MAX: u64 = 16 << 20;
    World::run(8, async |world| {
        let fleet = Fleet::start(&world, SERVERS).await;
        let mut files = Vec::new();
        for _ in 0..8 {
            let content = world.random_bytes(SIZE).to_vec();
            files.push((fleet.publish("file", Kind::File, &content).await, content));
        }
        fleet.go_wide();
        let client = fleet.cluster.client(Lane::Newsroom).await;
        let feeds = Feeds::start(&client, feeds::Settings::for_lane(Lane::Newsroom));
        let kept_bytes = async |files: &[(FileKey, Vec<u8>)]| {
            let mut open = Vec::new();
            for (key, content) in files {
                let publication = client.open_to_read(key, &feeds).await.unwrap();
                assert!(publication.read_bytes(0..SIZE as u64).await.unwrap() == content);
                open.push((publication, content));
            }
            sleep(3 * THINKING).await;
            fleet.take_asked_bytes();
            for (publication, content) in &open {
                assert!(publication.read_bytes(0..SIZE as u64).await.unwrap() == *content);
            }
            ((files.len() * SIZE) as u64).saturating_sub(fleet.take_asked_bytes())
        };
        let kept = kept_bytes(&files).await;
        assert!((KEPT_MAX * 3 / 4..=KEPT_MAX).contains(&kept), "{kept}");
        sleep(THINKING).await;
        assert_eq!(kept_bytes(&files[7..]).await, SIZE as u64, "closing frees the room");
    });
}

#[test]
fn it_gives_way_to_other_fetches() {
    World::run(3, async |world| {
        let fleet = Fleet::start(&world, SERVERS).await;
        let large = fleet.publish_noise(4_000_000).await;
        let other = fleet.publish_noise(1_500_000).await;
        fleet.go_wide();
        let tabs = futures::future::join(fleet.tab(STARTED), fleet.tab(STARTED)).await;
        tabs.0.open(&large).await;
        let fetches = [&tabs.0, &tabs.1].map(|tab| timed(tab.client.fetch_bytes(&other)));
        let waits = futures::future::join_all(fetches).await;
        // With an equal share of the lane it would take 1.7 s longer.
        assert!(waits[0] < waits[1] + Duration::from_millis(500), "{waits:?}");
    });
}

#[test]
fn what_a_liar_sent_ahead_is_read_again() {
    World::run(4, async |world| {
        let fleet = Fleet::start(&world, SERVERS).await;
        let content = world.random_bytes(1_300_000);
        let key = fleet.publish("small", Kind::File, &content).await;
        fleet.go_wide();
        let tab = fleet.tab(STARTED).await;
        let item = tab.open(&key).await;
        fleet.cluster.house(House::Courier).for_each(|it| CourierLie::WrongBytes.start(it));
        sleep(THINKING).await;
        fleet.cluster.house(House::Courier).for_each(|it| it.set_courier_lie(None));
        fleet.take_asked_bytes();
        assert!(tab.download(&item, &Value::Null).await == content);
        assert!(fleet.take_asked_bytes() > 100_000, "nothing was spoilt");
    });
}

#[test]
fn a_memo_comes_with_its_head_on_a_slow_lane_too() {
    World::run(7, async |world| {
        let fleet = Fleet::start(&world, SERVERS).await;
        let content = world.random_bytes(12_000);
        let key = fleet.publish("memo", Kind::File, &content).await;
        fleet.go_wide();
        for lane in [Lane::Pocket, Lane::Reader] {
            let client = fleet.cluster.start_client(world.machine(None), lane, None);
            let feeds = Feeds::start(&client, feeds::Settings::for_lane(lane));
            client.ready().await;
            let open = async |is_ahead| {
                let opened = match is_ahead {
                    true => client.open_to_read(&key, &feeds).await,
                    false => client.open(&key).await,
                };
                let asked_by_then = fleet.take_asked_bytes();
                assert_eq!(opened.unwrap().read_bytes(0..12_000).await.unwrap(), content);
                assert_eq!(asked_by_then > 12_000, is_ahead, "{lane}: {asked_by_then}");
                fleet.take_asked_bytes();
            };
            println!("{lane}: {:?}, then {:?}", timed(open(false)).await, timed(open(true)).await);
        }
    });
}

#[test]
fn nothing_is_read_ahead_in_a_story_or_in_a_large_file_on_a_slow_lane() {
    World::run(5, async |world| {
        let fleet = Fleet::start(&world, SERVERS).await;
        // It is too large to come with its feed.
        let size = feeds::Settings::for_lane(Lane::Reader).story_bytes_max as usize + 1;
        let key = fleet.publish_noise(size).await;
        let secret = FeedSecret::new([5; 32], "News").unwrap();
        let post = feeds::Post { title: "A".into(), key: key.clone(), replaces: None, copies: 1 };
        let poster = Feeds::start(&fleet.publisher, feeds::Settings::for_lane(Lane::Newsroom));
        let posted = poster.post(&secret, post).await.unwrap();
        let now = fleet.publisher.machine.host().unix_time();
        sleep(Duration::from_secs(posted.edition).saturating_sub(now)).await;
        fleet.go_wide();

        let (follower, stranger) = (fleet.tab(Duration::ZERO).await, fleet.tab(STARTED).await);
        follower.feeds.follow(&secret.address()).unwrap();
        while follower.feeds.stories().is_empty() {
            sleep(Duration::from_secs(1)).await;
        }
        sleep(3 * THINKING).await;
        let slow = fleet.cluster.reader();
        slow.ready().await;
        for (client, feeds, reads_ahead) in [
            (&follower.client, &follower.feeds, false),
            (&stranger.client, &stranger.feeds, true),
            (&slow, &stranger.feeds, false),
        ] {
            fleet.take_asked_bytes();
            let _open = client.open_to_read(&key, feeds).await.unwrap();
            sleep(3 * THINKING).await;
            let asked = fleet.take_asked_bytes();
            assert_eq!(asked > 2 * key.head_span().bytes.len() as u64, reads_ahead, "{asked}");
        }
    });
}

/// What couriers see of one reader who opens a key, thinks, and then maybe reads in it.
#[derive(Default)]
struct Seen {
    couriers: BTreeSet<ServerId>,
    first_and_last: Option<Range<Instant>>,
    bytes: u64,
    reads: u64,
}

/// For each way of reading: the couriers that see the publication, for how long, and their work. The
/// last column is the share of readers whose choice within the publication caused any read.
#[test]
#[ignore = "a measurement"]
fn what_couriers_see() {
    const READERS: usize = 8;
    World::run(6, async |world| {
        let fleet = Fleet::start(&world, 90).await;
        let cases = [
            ("200 KB, read", fleet.publish_noise(200_000).await, Some(String::new())),
            ("1.5 MB, read", fleet.publish_noise(1_500_000).await, Some(String::new())),
            ("5 MB, left", fleet.publish_noise(5_000_000).await, None),
            ("zip of 60", fleet.publish_zip(60).await, Some("scan 00007.jpg".into())),
            ("leak of 150", fleet.publish_leak(150).await, Some(leak::path(70))),
            ("leak of 1,000", fleet.publish_leak(1000).await, Some(leak::path(70))),
        ];
        fleet.go_wide();
        let seen = Arc::new(Mutex::new(Seen::default()));
        for server in fleet.cluster.house(House::Courier) {
            let (seen, id) = (seen.clone(), server.id());
            server.set_onlooker(Arc::new(move |errand, answer| {
                let (Errand::Read { len, .. }, None) = (errand, answer) else { return };
                let (mut seen, now) = (seen.lock(), Instant::now());
                seen.couriers.insert(id);
                seen.first_and_last.get_or_insert(now..now).end = now;
                seen.bytes += u64::from(*len);
                seen.reads += 1;
            }));
        }
        println!("{:<22}couriers seconds     KB  reads  choice", "");
        for ((name, key, path), is_ahead) in cases.iter().flat_map(|it| [(it, false), (it, true)]) {
            let tab = fleet.tab(STARTED).await;
            let mut sums = [0.0; 5];
            for _ in 0..READERS {
                let opened = match is_ahead {
                    true => tab.client.open_to_read(key, &tab.feeds).await,
                    false => tab.client.open(key).await,
                };
                let browser = Browser::new(tab.client.carrier().host(), opened.unwrap());
                if path.as_ref().is_some_and(|it| !it.is_empty()) {
                    browser.folder("").await.unwrap();
                }
                sleep(2 * THINKING).await;
                let before = seen.lock().reads;
                if let Some(path) = path {
                    browser.file(path).await.unwrap().read_all().await.unwrap();
                }
                drop(browser);
                sleep(THINKING / 4).await;
                let Seen { couriers, first_and_last, bytes, reads } = take(&mut *seen.lock());
                let seconds = first_and_last.map_or(0.0, |it| (it.end - it.start).as_secs_f64());
                let shows_choice = f64::from(reads > before);
                let scores = [
                    couriers.len() as f64,
                    seconds,
                    bytes as f64 / 1e3,
                    reads as f64,
                    shows_choice,
                ];
                sums.iter_mut().zip(scores).for_each(|(sum, it)| *sum += it / READERS as f64);
            }
            tab.client.machine.kill();
            let name = format!("{name}{}", if is_ahead { ", ahead" } else { "" });
            println!("{name:<22}{}", sums.map(|it| format!("{it:>8.1}")).concat());
        }
    });
}
