//! Guards and couriers that keep a feed's newest notice from a follower.

use std::collections::{BTreeMap, BTreeSet};

use shelf_format::feed::Notice;
use shelf_net::{
    broadcast::Item,
    host::Purpose,
    link::frame::{Deframer, Kind, NO_CIRCUIT, PIECE_IS_LAST, header},
    notices::FeedErrand,
    wire,
};
use shelf_sim::world::Tap;
use tokio::time::timeout;

use super::*;

/// Every guard spoils the `chosen` items of its broadcast, on steady links that are made from now on.
pub fn spoil(world: &World, chosen: impl Fn(&Item) -> bool + Send + 'static) -> Tap {
    let mut links = BTreeMap::new();
    world.tap(move |packet| {
        if packet.purpose != Some(Purpose::ClientLink) {
            return;
        }
        if packet.from_dialler {
            // The byte that names the lane.
            if packet.bytes.len() == 1 {
                links.insert(packet.connection, (Deframer::new(1 << 20), Vec::new()));
            }
            return;
        }
        let Some((frames, item)) = links.get_mut(&packet.connection) else { return };
        frames.extend(&packet.bytes);
        while let Some(frame) = frames.next_frame().unwrap() {
            let (Kind::Broadcast, [flags, piece @ ..]) = (frame.kind, &*frame.body) else {
                continue;
            };
            item.extend(piece);
            if flags & PIECE_IS_LAST != 0 && chosen(&wire::decode(&std::mem::take(item)).unwrap()) {
                let sent =
                    [&header(frame.kind, NO_CIRCUIT, frame.body.len())[..], frame.body].concat();
                let at = packet.bytes.windows(sent.len()).position(|it| it == sent).unwrap();
                packet.bytes[at + sent.len() - 1] ^= 1;
            }
        }
    })
}

pub fn is_latest(item: &Item) -> bool {
    matches!(item, Item::Head(_))
}

#[test]
fn three_lying_couriers_in_a_row_hide_an_entry_only_briefly() {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        reporter.post(&feed, "Hidden", &reporter.publish(&world, 1000).await).await;
        // Until it is no longer news.
        sleep(400 * SECOND).await;
        let lies = Arc::new(parking_lot::Mutex::new(0));
        for courier in cluster.house(House::Courier) {
            let lies = lies.clone();
            courier.set_courier_lie(Some(Arc::new(move |honest, errand: Errand| {
                if matches!(errand, Errand::Feed(FeedErrand::Lookup(_))) && *lies.lock() < 3 {
                    *lies.lock() += 1;
                    return async { Ok(wire::encode(&Vec::<Notice>::new()).into()) }.boxed();
                }
                async move { honest.answer(errand).await }.boxed()
            })));
        }
        let _guards_lie = spoil(&world, is_latest);
        let reader = User::reader(&cluster).await;
        reader.follow(&feed);
        sleep(900 * SECOND).await;
        assert_eq!(*lies.lock(), 3);
        assert_eq!(reader.titles(), ["Hidden"], "no fourth courier is asked for hours");
    });
}

/// Posts "Old" and lets it age. Returns its notice, and a story's key.
async fn post_old(cluster: &Cluster, reporter: &User, feed: &FeedSecret) -> (Notice, FileKey) {
    let key = reporter.publish(&cluster.world, 1000).await;
    reporter.wait_for_release(reporter.post(feed, "Old", &key).await).await;
    sleep(SECOND).await;
    let lookup = Errand::Feed(FeedErrand::Lookup(feed.address().id()));
    let answer = reporter.client.carrier().flow().call(lookup, Default::default()).await;
    (wire::decode::<Vec<Notice>>(&answer.unwrap().bytes).unwrap().remove(0), key)
}

/// The next `count` couriers that are asked for a feed's latest notices stand by `old` for good.
fn recruit(cluster: &Cluster, count: usize, old: &[&Notice]) {
    let liars = Arc::new(Mutex::new(BTreeSet::new()));
    for courier in cluster.house(House::Courier) {
        let (liars, lie, id) = (liars.clone(), wire::encode(&old), courier.id());
        courier.set_courier_lie(Some(Arc::new(move |honest, errand: Errand| {
            let mut liars = liars.lock();
            if matches!(errand, Errand::Feed(FeedErrand::Lookup(_)))
                && (liars.contains(&id) || liars.len() < count && liars.insert(id))
            {
                return std::future::ready(Ok(lie.clone().into())).boxed();
            }
            async move { honest.answer(errand).await }.boxed()
        })));
    }
}

#[test]
fn couriers_that_stand_by_an_old_notice_hide_nothing_from_a_reader_who_comes_back() {
    World::run(4, async |world| {
        let (cluster, feed) = (start(&world, 24), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let (old, key) = post_old(&cluster, &reporter, &feed).await;
        let first = User::reader(&cluster).await;
        first.follow(&feed);
        wait_for("the old entry", 60 * SECOND, || first.titles() == ["Old"]).await;
        first.client.machine.kill();
        reporter.post(&feed, "New", &key).await;
        reporter.client.machine.kill();
        sleep(200 * SECOND).await;
        for (liars, has_index, is_kept) in [(3, false, true), (1, true, true), (4, true, false)] {
            let _guards_lie = spoil(&world, move |it| !has_index || is_latest(it));
            recruit(&cluster, liars, &[&old]);
            let reader = User::reader(&cluster).await;
            match is_kept {
                true => reader.feeds.restore(first.feeds.snapshot(), BTreeMap::new()).unwrap(),
                false => reader.follow(&feed),
            }
            let what = format!("the new entry, past {liars} liars");
            wait_for(&what, 180 * SECOND, || reader.titles() == ["New", "Old"]).await;
            reader.client.machine.kill();
        }
    });
}

/// On this lane a circuit lasts longest.
#[test]
fn its_guards_and_four_couriers_in_a_row_hide_no_news_from_a_reader_who_is_online() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 24), new_feed(&world, "Lantern"));
        let _guards_lie = spoil(&world, is_latest);
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let (old, key) = post_old(&cluster, &reporter, &feed).await;
        reporter.follow(&feed);
        sleep(200 * SECOND).await;
        let posted = reporter.post(&feed, "New", &key).await;
        recruit(&cluster, 4, &[&old]);
        assert_eq!(reporter.titles(), ["Old"]);
        reporter.wait_for_release(posted).await;
        wait_for("the next index", 65 * SECOND, || reporter.feeds.feeds()[0].checking).await;
        wait_for("the new entry", 200 * SECOND, || reporter.titles() == ["New", "Old"]).await;
    });
}

#[test]
fn one_honest_guard_beats_any_number_of_lying_couriers() {
    World::run(6, async |world| {
        let (cluster, feed) = (start(&world, 24), new_feed(&world, "Lantern"));
        post_old(&cluster, &User::reporter(&cluster, Lane::Desk).await, &feed).await;
        recruit(&cluster, usize::MAX, &[]);
        let reader = User::reader(&cluster).await;
        reader.follow(&feed);
        assert_eq!(reader.titles(), ["Old"]);
    });
}

/// K51. The guards pass the index on, or drop its seals, or alter its rows.
#[test]
fn a_reader_is_told_while_its_guards_and_five_couriers_hide_an_entry_and_gets_it_once_one_stops() {
    let lies: [fn(&Item) -> bool; 3] =
        [is_latest, |it| !matches!(it, Item::Add(_)), |it| !matches!(it, Item::Seals { .. })];
    let cases = lies.into_iter().flat_map(|lie| [(lie, 0), (lie, 1)]);
    crate::in_parallel(cases, |&(lie, shown)| {
        World::run(6, async |world| {
            let (cluster, feed) = (start(&world, 24), new_feed(&world, "Lantern"));
            let reporter = User::reporter(&cluster, Lane::Desk).await;
            let (old, key) = post_old(&cluster, &reporter, &feed).await;
            reporter.post(&feed, "New", &key).await;
            reporter.client.machine.kill();
            sleep(200 * SECOND).await;
            let _guards_lie = spoil(&world, lie);
            recruit(&cluster, usize::MAX, &[&old][..shown]);
            let reader = User::reader(&cluster).await;
            reader.follow(&feed);
            let is_told = || {
                let feed = reader.feeds.feeds().remove(0);
                assert!(feed.checking || feed.unconfirmed, "it is shown as up to date");
                feed.unconfirmed
            };
            wait_for("the warning", 60 * SECOND, is_told).await;
            for _ in 0..200 {
                sleep(SECOND).await;
                assert!(is_told() && reader.titles() == ["Old"][..shown]);
            }
            recruit(&cluster, 4, &[&old][..shown]);
            wait_for("the entry", 1200 * SECOND, || reader.titles() == ["New", "Old"]).await;
            let has_index = !lie(&Item::Clear);
            assert_eq!(reader.feeds.feeds()[0].unconfirmed, !has_index);
        });
    });
}

/// B704. A steady `pocket` link has too little padding for all the news.
#[test]
fn a_feed_whose_news_waits_for_a_narrow_link_soon_stops_showing_as_up_to_date() {
    World::run(8, async |world| {
        let (cluster, feed) = (start(&world, 24), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Newsroom).await;
        let (_, key) = post_old(&cluster, &reporter, &feed).await;
        let reader = cluster.start_client(world.machine(None), Lane::Pocket, None);
        let reader = User::of(reader, Settings::for_lane(Lane::Pocket));
        reader.follow(&feed);
        let others = futures::future::join_all((0..100).map(async |turn| {
            sleep(4 * SECOND * turn).await;
            reporter.post(&new_feed(&world, "Other"), &"x".repeat(70), &key).await
        }));
        let watching = async {
            for count in 2..5 {
                sleep(45 * SECOND).await;
                let posted =
                    reporter.post(&feed, "New", &reporter.publish(&world, 100).await).await;
                reporter.wait_for_release(posted).await;
                let has_it = || reader.titles().len() == count;
                let is_told =
                    || reader.feeds.feeds().iter().any(|it| it.checking || it.unconfirmed);
                let told =
                    wait_for("the post or a doubt", 91 * SECOND, || has_it() || is_told()).await;
                println!("told after {told:?}");
                wait_for("the post", 150 * SECOND, has_it).await;
            }
            // Nothing at all now comes through.
            wait_for("an index", 91 * SECOND, || !reader.feeds.feeds()[0].unconfirmed).await;
            reader.client.machine.isolate();
            wait_for("a doubt", 91 * SECOND, || reader.feeds.feeds()[0].unconfirmed).await;
            sleep(300 * SECOND).await;
            assert!(reader.feeds.feeds()[0].unconfirmed, "B1041: the doubt has ended");
        };
        tokio::join!(biased; others, watching);
    });
}

/// B620.
#[test]
fn a_reader_whose_clock_is_wrong_has_its_feeds_confirmed() {
    crate::in_parallel([-86_400, -400, 280, 7200], |&seconds| {
        World::run(9, async |world| {
            let (cluster, feed) = (start(&world, 24), new_feed(&world, "Lantern"));
            let reporter = User::reporter(&cluster, Lane::Desk).await;
            post_old(&cluster, &reporter, &feed).await;
            reporter.client.machine.kill();
            let machine = world.machine(None);
            machine.jump_clock(seconds);
            let reader = cluster.start_client(machine, Lane::Reader, None);
            let reader = User::of(reader, Settings::for_lane(Lane::Reader));
            reader.follow(&feed);
            // Later the reader sets it right.
            for jump in [0, -seconds] {
                reader.client.machine.jump_clock(jump);
                sleep(240 * SECOND).await;
                for _ in 0..70 {
                    sleep(SECOND).await;
                    assert!(!reader.feeds.feeds()[0].unconfirmed, "{seconds} s, {jump} s");
                }
            }
        });
    });
}

/// B620. Its steady link never gets the index whole, as among 50,000 feeds.
#[test]
fn feeds_stay_confirmed_after_a_visit_whose_link_alone_has_brought_the_rows() {
    World::run(11, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Reader).await;
        let (_, key) = post_old(&cluster, &reporter, &feed).await;
        sleep(90 * SECOND).await;
        let first_rows_until = Instant::now() + 700 * SECOND;
        let _lost = spoil(&world, move |it| {
            matches!(it, Item::Add(_)) && Instant::now() < first_rows_until
        });
        let reader = cluster.visitor(world.machine(None), Lane::Pocket, None, [1; 32]);
        let reader = User::of(reader, Settings::for_lane(Lane::Pocket));
        reader.follow(&feed);
        sleep(700 * SECOND).await;
        reporter.post(&feed, "New", &key).await;
        sleep(200 * SECOND).await;
        assert_eq!(reader.titles(), ["New", "Old"]);
        assert!(!reader.feeds.feeds()[0].unconfirmed);
    });
}

/// One of its middles is down at any time, and another every 35 s. Most seeds have a late title.
#[test]
#[should_panic(expected = "B890:")]
fn known_bug_b890_titles_come_in_time_on_pocket_while_servers_keep_failing() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
            let reporter = User::reporter(&cluster, Lane::Reader).await;
            let (_, key) = post_old(&cluster, &reporter, &feed).await;
            let reader = cluster.start_client(world.machine(None), Lane::Pocket, None);
            let reader = User::of(reader, Settings::for_lane(Lane::Pocket));
            reader.follow(&feed);
            wait_for("the feed", 300 * SECOND, || reader.titles().len() == 1).await;
            sleep(60 * SECOND).await;
            let raids = async {
                for round in 1.. {
                    let paths = reader.client.carrier().paths();
                    let path = paths.get(round % paths.len().max(1));
                    let middle = path.map(|path| cluster.server(&path[1]));
                    middle.inspect(|it| it.kill());
                    sleep(35 * SECOND).await;
                    middle.inspect(|it| it.restart());
                }
            };
            let news = async {
                sleep(60 * SECOND).await;
                for count in 2..5 {
                    let posted = reporter.post(&feed, &count.to_string(), &key).await;
                    reporter.wait_for_release(posted).await;
                    let (limit, mut has_doubted) = (60 * SECOND + Lane::Pocket.turn().end, false);
                    let has_title = || {
                        has_doubted |= reader.feeds.feeds()[0].unconfirmed;
                        reader.titles().len() == count
                    };
                    if timeout(limit, wait_for("the title", 2 * limit, has_title)).await.is_err() {
                        assert!(has_doubted, "the feed was shown as up to date");
                        panic!("B890: the feed is unconfirmed, and its title is late");
                    }
                }
            };
            tokio::select! {
                biased;
                () = raids => {}
                () = news => {}
            }
        });
    }
}

/// It runs past a full hour, when the panels change.
#[test]
fn an_honest_network_raises_no_doubt_and_causes_no_lookup() {
    World::run(7, async |world| {
        let (cluster, feed) = (start(&world, 24), new_feed(&world, "Lantern"));
        let now = cluster.servers[0].machine.host().unix_time().as_secs();
        sleep(Duration::from_secs((3600 + 3200 - now % 3600) % 3600)).await;
        let reporter = User::reporter(&cluster, Lane::Reader).await;
        let (_, key) = post_old(&cluster, &reporter, &feed).await;
        let (errands, reader) = (record_errands(&cluster), User::reader(&cluster).await);
        reader.follow(&feed);
        let posting = async {
            for _ in 0..3 {
                reporter.post(&feed, "More", &reporter.publish(&world, 100).await).await;
            }
            reporter.post(&feed, "Last", &key).await
        };
        let watching = async {
            for _ in 0..1100 {
                sleep(SECOND).await;
                assert!(!reader.feeds.feeds()[0].unconfirmed);
            }
        };
        tokio::join!(biased; posting, watching);
        assert_eq!(reader.titles().len(), 5);
        assert!(
            !errands.lock().iter().any(|it| matches!(it.2, Errand::Feed(FeedErrand::Lookup(_))))
        );
    });
}
