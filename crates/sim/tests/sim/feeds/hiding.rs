//! Couriers that keep a feed's newest notice from a follower.

use std::collections::{BTreeMap, BTreeSet};

use shelf_format::feed::Notice;
use shelf_net::{
    checklist::{Checklist, SignedList},
    identity::Identity,
    notices::{FeedErrand, News},
    wire,
};

use super::*;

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
    reporter.wait_for_edition(reporter.post(feed, "Old", &key).await).await;
    sleep(SECOND).await;
    let lookup = Errand::Feed(FeedErrand::Lookup(feed.address().id()));
    let answer = reporter.client.carrier().flow().call(lookup, Default::default()).await;
    (wire::decode::<Vec<Notice>>(&answer.unwrap().bytes).unwrap().remove(0), key)
}

/// The next `count` couriers that are asked for news or a checklist stand by `old` for good. If
/// they `repeat` it, that is as news.
fn recruit(cluster: &Cluster, count: usize, old: &Notice, repeat: bool) {
    recruit_for(cluster, count, old, repeat, "pass");
}

fn recruit_for(cluster: &Cluster, count: usize, old: &Notice, repeat: bool, audits: &'static str) {
    let liars = Arc::new(Mutex::new(BTreeSet::new()));
    for courier in cluster.house(House::Courier) {
        let (liars, old, id) = (liars.clone(), old.clone(), courier.id());
        courier.set_courier_lie(Some(Arc::new(move |honest, errand: Errand| {
            let mut liars = liars.lock();
            let notices = Vec::from_iter(repeat.then(|| old.clone()));
            let lie = match errand {
                Errand::Feed(FeedErrand::Lookup(_)) => Some(wire::encode(&vec![&old])),
                Errand::Feed(FeedErrand::News(_)) => {
                    Some(wire::encode(&News { notices, next: 0, more: false }))
                }
                Errand::Feed(FeedErrand::Checklist(_)) => {
                    Some(wire::encode(&Checklist::new([0; 32], &[old.digest()])))
                }
                Errand::Feed(FeedErrand::Audit(..)) if audits == "refuse" => Some(Vec::new()),
                Errand::Feed(FeedErrand::Audit(audit, _)) if audits == "forge" => {
                    let list = wire::encode(&Checklist::new([0; 32], &[old.digest()])).into();
                    let signed = SignedList::new(audit, &Identity::from_seed([1; 32]), list);
                    Some(wire::encode(&vec![Some(signed); 5]))
                }
                _ => None,
            };
            match lie.filter(|_| liars.contains(&id) || liars.len() < count && liars.insert(id)) {
                Some(lie) => std::future::ready(Ok(lie.into())).boxed(),
                None => async move { honest.answer(errand).await }.boxed(),
            }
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
        for (liars, repeat, is_kept) in [(3, false, true), (1, true, true), (4, true, false)] {
            recruit(&cluster, liars, &old, repeat);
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

/// On this lane a circuit lasts longest, so news must be asked for from furthest back.
#[test]
fn four_couriers_in_a_row_hide_no_news_from_a_reader_who_is_online() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 24), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let (old, key) = post_old(&cluster, &reporter, &feed).await;
        reporter.follow(&feed);
        sleep(200 * SECOND).await;
        let posted = reporter.post(&feed, "New", &key).await;
        recruit(&cluster, 4, &old, false);
        assert_eq!(reporter.titles(), ["Old"]);
        reporter.wait_for_edition(posted).await;
        wait_for("the new entry", 200 * SECOND, || reporter.titles() == ["New", "Old"]).await;
    });
}

/// K51. They pass audits on, or refuse them, or answer them in the holders' place.
#[test]
fn a_reader_is_told_while_all_five_couriers_hide_an_entry_and_gets_it_once_one_stops() {
    for audits in ["pass", "refuse", "forge"] {
        World::run(6, async |world| {
            let (cluster, feed) = (start(&world, 24), new_feed(&world, "Lantern"));
            let reporter = User::reporter(&cluster, Lane::Desk).await;
            let (old, key) = post_old(&cluster, &reporter, &feed).await;
            reporter.post(&feed, "New", &key).await;
            reporter.client.machine.kill();
            sleep(200 * SECOND).await;
            recruit_for(&cluster, 5, &old, true, audits);
            let reader = User::reader(&cluster).await;
            reader.follow(&feed);
            wait_for("an entry", 60 * SECOND, || !reader.titles().is_empty()).await;
            // A refusal is tried again, at each of the sixteen parts.
            let limit = SECOND * if audits == "pass" { 900 } else { 2400 };
            let is_told = || reader.feeds.feeds()[0].unconfirmed;
            wait_for("the warning", limit, is_told).await;
            assert_eq!(reader.titles(), ["Old"]);
            recruit(&cluster, 4, &old, true);
            wait_for("the entry", 1200 * SECOND, || reader.titles() == ["New", "Old"]).await;
            assert!(!is_told());
        });
    }
}

#[test]
fn audits_of_an_honest_network_doubt_nothing_and_cause_no_lookup() {
    World::run(7, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        post_old(&cluster, &reporter, &feed).await;
        let reader = User::reader(&cluster).await;
        reporter.client.machine.kill();
        reader.follow(&feed);
        sleep(120 * SECOND).await;
        let errands = record_errands(&cluster);
        for _ in 0..110 {
            sleep(10 * SECOND).await;
            assert!(!reader.feeds.feeds()[0].unconfirmed);
        }
        let count = |is: fn(&Errand) -> bool| errands.lock().iter().filter(|it| is(&it.2)).count();
        assert!(count(|it| matches!(it, Errand::Feed(FeedErrand::Audit(..)))) >= 31);
        assert_eq!(count(|it| matches!(it, Errand::Feed(FeedErrand::Lookup(_)))), 0);
    });
}
