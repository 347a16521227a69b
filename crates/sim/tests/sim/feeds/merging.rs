//! Branches of a feed, as reporters make them and followers see them (F2).

use std::collections::BTreeSet;

use shelf_client::feeds::{Post, PostError};
use shelf_format::feed::{Entry, Link, Page, Pointer, versions};
use shelf_net::errand::Refusal;
use shelf_sim::{cluster::SimServer, world::Snapshot};

use super::{
    by_hand::{ByHand, branches, give_pins, holders, look_up, on_disk},
    *,
};

/// Each entry's number and title, and whether it is marked as forked.
type Listed = BTreeSet<(u64, String, bool)>;

async fn listed_by_newcomer(cluster: &Cluster, feed: &FeedSecret, count: usize) -> Listed {
    sleep(cluster.plan.grace + SECOND).await;
    let reader = User::reader(cluster).await;
    reader.follow(feed);
    wait_for("every entry", 300 * SECOND, || reader.titles().len() >= count).await;
    reader.feeds.stories().into_iter().map(|it| (it.number, it.title, it.forked)).collect()
}

/// Restarts `holders` with these disks of notices, and returns those that they had. Their blocks stay.
pub fn swap_disks(holders: &[&SimServer], disks: Vec<Snapshot>) -> Vec<Snapshot> {
    holders.iter().for_each(|it| it.kill());
    let old = holders.iter().map(|it| it.notice_disk.snapshot()).collect();
    holders.iter().zip(disks).for_each(|(it, disk)| it.notice_disk.restore(disk));
    holders.iter().for_each(|it| it.restart());
    old
}

/// Every holder's notices are rolled back, and later half of the lost disks turn up again.
#[test]
fn two_branches_longer_than_a_page_are_both_listed_and_numbers_go_on_from_the_longer() {
    World::run(1, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (reporter, all) = (User::reporter(&cluster, Lane::Desk).await, holders(&cluster));
        let (key, mut expected) = (reporter.publish(&world, 1000).await, Listed::new());
        reporter.post(&feed, "Common", &key).await;
        let mut disks = Vec::from_iter(all.iter().map(|it| it.notice_disk.snapshot()));
        for (side, last) in [("Here", 46), ("There", 31)] {
            for first in (2..=last).step_by(15) {
                let titles = (first..first + 15).map(|number| (number, format!("{side} {number}")));
                expected
                    .extend(titles.clone().map(|(number, title)| (number, title, number <= 31)));
                let posts = titles.map(|(_, title)| post(&title, &key)).collect();
                assert_eq!(reporter.feeds.post_all(&feed, posts).await.unwrap().number, first);
            }
            if side == "There" {
                // It is of the entry that this branch has under that number.
                let correction = Post { replaces: Some(31.into()), ..post("Right", &key) };
                reporter.feeds.post(&feed, correction).await.unwrap();
                expected.retain(|it| it.0 != 32);
                expected.extend(["Right", "Here 32"].map(|title| (32, title.into(), true)));
            }
            disks = swap_disks(if side == "Here" { &all } else { &all[..4] }, disks);
        }
        expected.insert((1, "Common".into(), false));
        assert_eq!(listed_by_newcomer(&cluster, &feed, 77).await, expected);

        assert_eq!(reporter.post(&feed, "Joined", &key).await.number, 47);
        let later = (48..68).map(|number| post(&number.to_string(), &key));
        reporter.feeds.post_all(&feed, later.collect()).await.unwrap();
        assert!(listed_by_newcomer(&cluster, &feed, 98).await.is_superset(&expected));
        assert_eq!(look_up(all[0], &feed).await.unwrap().len(), 1);
        reporter.follow(&feed);
        wait_for("every entry", 300 * SECOND, || reporter.titles().len() == 98).await;
        let replaced = reporter.feeds.stories().into_iter().filter(|it| it.replaced_by.is_some());
        assert!(replaced.map(|it| it.title).eq(["There 31"]));
    });
}

#[test]
fn a_post_that_the_feed_has_left_far_behind_stays_with_its_signer_until_the_next_merges_it() {
    World::run(2, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (reporter, all) = (User::reporter(&cluster, Lane::Desk).await, holders(&cluster));
        let key = reporter.publish(&world, 1000).await;
        let empty = all.iter().map(|it| it.notice_disk.snapshot()).collect();
        reporter.post(&feed, "Lost", &key).await;
        let mut signed = swap_disks(&all, empty);
        sleep(cluster.plan.grace).await;
        assert_eq!(reporter.post(&feed, "Afresh", &key).await.number, 1);
        let hand = ByHand::new(&cluster, &feed);
        let pointer = hand.look().await.unwrap()[0].open(&feed.address()).unwrap();
        for _ in 0..40 {
            hand.overwrite(&pointer).await;
        }
        signed.truncate(1);
        swap_disks(&all[..1], signed);
        // Each start finds all that the disk ever held.
        for _ in 0..2 {
            sleep(2 * cluster.plan.grace).await;
            let held =
                |it| Vec::from_iter(on_disk(it).into_iter().map(|it| (it.is_latest, it.is_pin)));
            assert_eq!(
                (held(all[0]), held(all[1])),
                (vec![(false, true), (true, false)], vec![(true, true)])
            );
            all.iter().for_each(|it| it.restart());
        }
        assert_eq!(reporter.post(&feed, "Next", &key).await.number, 2);
        let listed = listed_by_newcomer(&cluster, &feed, 3).await;
        assert!(listed.into_iter().map(|it| it.1).eq(["Afresh", "Lost", "Next"]));
        assert_eq!(on_disk(all[0]).len(), 1);
    });
}

#[test]
fn a_follower_lists_the_newest_titles_before_it_has_read_any_page() {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "First", &key).await;
        let second = reporter.feeds.post(&feed, Post { copies: 2, ..post("Second", &key) }).await;
        reporter.wait_for_release(second.unwrap()).await;
        for courier in cluster.house(House::Courier) {
            courier.set_courier_lie(Some(Arc::new(|honest, errand| match errand {
                Errand::Read { .. } => async { Err(Refusal::Busy) }.boxed(),
                errand => async move { honest.answer(errand).await }.boxed(),
            })));
        }
        let reader = User::reader(&cluster).await;
        reader.follow(&feed);
        wait_for("the titles", 30 * SECOND, || reader.titles() == ["Second", "First"]).await;
        let story = reader.feeds.stories().remove(0);
        assert!(
            (story.feed == "Lantern") && story.keys == [key] && reader.feeds.feeds()[0].checking
        );
        record_errands(&cluster);
        wait_for("the page", 120 * SECOND, || {
            reader.ready().len() == 2 && !reader.feeds.feeds()[0].checking
        })
        .await;
        assert_eq!((reader.titles().len(), reader.feeds.stories()[0].keys.len()), (2, 2));
    });
}

/// Later pages repeat the entries of the page that merged a branch, so nobody needs to read that one.
#[test]
fn a_branch_is_still_found_after_further_posts() {
    for common in [1, 20] {
        World::run(4, async |world| {
            let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
            let (reporter, all) = (User::reporter(&cluster, Lane::Desk).await, holders(&cluster));
            let key = reporter.publish(&world, 1000).await;
            let first = (0..common).map(|at| post(&at.to_string(), &key));
            reporter.feeds.post_all(&feed, first.collect()).await.unwrap();
            let mut disks = Vec::from_iter(all.iter().map(|it| it.notice_disk.snapshot()));
            for (side, swapped) in [("Here", &all[..]), ("There", &all[..4])] {
                reporter.post(&feed, side, &key).await;
                disks = swap_disks(swapped, disks);
                sleep(cluster.plan.grace).await;
            }
            for title in ["Joined", "Later", "Last"] {
                reporter.post(&feed, title, &key).await;
            }
            let listed = listed_by_newcomer(&cluster, &feed, common + 5).await;
            assert_eq!(listed.iter().filter(|it| it.2).count(), 2);
            assert_eq!(reporter.feeds.own_entries(&feed).await.unwrap().len(), common + 5);
            for side in ["Here", "There"] {
                // B550. Both were confirmed under that number.
                assert_eq!(reporter.post(&feed, side, &key).await.number, common as u64 + 1);
            }
            assert_eq!(listed_by_newcomer(&cluster, &feed, common + 5).await, listed);
        });
    }
}

/// The entry that it corrects is on a page that has not come, or has moved to another number.
#[test]
fn a_correction_marks_no_other_entry_that_has_the_same_number() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let entry = |title: &str| Entry::new(title.into(), key.clone().into(), 1000);
        let replaced_mark = Some(entry("There").short_hash());
        let entries = [entry("Here"), Entry { replaces: Some(1), replaced_mark, ..entry("Right") }];
        let page = Page::after("Lantern", &Pointer::default(), None, &entries);
        let keys = reporter.client.publish_bytes("", page.encode().into()).await.unwrap().into();
        let pointer = Pointer::default().advanced(Link { number: 2, edition: 1, keys });
        ByHand::new(&cluster, &feed).overwrite(&pointer).await;
        reporter.follow(&feed);
        wait_for("both", 90 * SECOND, || reporter.titles().len() == 2).await;
        assert!(reporter.feeds.stories().iter().all(|it| it.replaced_by.is_none()));
    });
}

/// B557, and a second correction of one story.
#[test]
fn two_entries_with_one_number_are_each_marked_by_their_own_correction() {
    World::run(5, async |world| {
        let key = User::reporter(&start(&world, 12), Lane::Desk).await.publish(&world, 1).await;
        let entry = |title: &str| Entry::new(title.into(), key.clone().into(), 1);
        let of = |old, new| Entry {
            replaces: Some(1),
            replaced_mark: Some(entry(old).short_hash()),
            ..entry(new)
        };
        let entries =
            [entry("Here"), entry("There"), of("Here", "A"), of("There", "A"), of("There", "B")];
        let replacements = |all: &[(u64, &Entry)]| {
            Vec::from_iter(versions(all).iter().map(|it| it.replaced_by.map(|at| all[at].0)))
        };
        let numbered = Vec::from_iter([1, 1, 2, 3, 4].into_iter().zip(&entries));
        assert_eq!(replacements(&numbered), [Some(2), Some(4), None, Some(4), None]);
        // The same correction twice is one entry, which stands under both numbers.
        let twice = [&numbered[..4], &[(4, &entries[3])]].concat();
        assert_eq!(replacements(&twice), [Some(2), Some(4), None, None, None]);
        // B1544.
        let late = [&numbered[..], &[(5, &entries[3])]].concat();
        assert_eq!(replacements(&late), [Some(2), Some(4), None, Some(4), None, Some(4)]);
        let again = Entry { replaces: Some(2), ..entry("") };
        let chain = [(1, &entries[0]), (2, &entries[2]), (3, &again)];
        assert_eq!(replacements(&chain), [Some(2), Some(3), None]);
    });
}

/// B553.
#[test]
fn a_feed_is_not_read_yet_until_its_older_titles_have_come() {
    World::run(3, async |world| {
        let (cluster, feeds) = (start(&world, 12), [(); 3].map(|()| new_feed(&world, "Lantern")));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        for feed in &feeds {
            let posts = (0..20).map(|at| post(&at.to_string(), &key));
            reporter.feeds.post_all(feed, posts.collect()).await.unwrap();
        }
        sleep(90 * SECOND).await;
        let reader = User::reader(&cluster).await;
        feeds.iter().for_each(|feed| reader.follow(feed));
        wait_for("all", 120 * SECOND, || reader.feeds.feeds().iter().all(|it| !it.checking)).await;
        assert_eq!(reader.titles().len(), 60);
    });
}

/// The short form of a notice cannot say that a branch was merged, so it sends followers to the page.
#[test]
fn a_follower_who_was_away_during_a_fork_finds_the_other_branch() {
    World::run(4, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (reporter, all) = (User::reporter(&cluster, Lane::Desk).await, holders(&cluster));
        let key = reporter.publish(&world, 1000).await;
        let empty = all.iter().map(|it| it.notice_disk.snapshot()).collect();
        reporter.post(&feed, "Lost", &key).await;
        let signed = swap_disks(&all, empty);
        let posts = (0..20).map(|at| post(&at.to_string(), &key));
        reporter.feeds.post_all(&feed, posts.collect()).await.unwrap();
        cluster.house(House::Guard).for_each(|it| it.restart());
        sleep(2 * cluster.plan.grace).await;
        let reader = User::reader(&cluster).await;
        reader.follow(&feed);
        sleep(120 * SECOND).await;
        assert_eq!(reader.titles().len(), 20);
        reader.client.machine.kill();
        swap_disks(&all[..4], signed);
        for title in ["Joined", "Later"] {
            sleep(cluster.plan.grace).await;
            reporter.post(&feed, title, &key).await;
        }
        sleep(90 * SECOND).await;
        let back = User::reader(&cluster).await;
        back.feeds.restore(reader.feeds.snapshot(), Default::default()).unwrap();
        wait_for("every entry", 120 * SECOND, || back.titles().len() == 23).await;
    });
}

/// B1242.
#[test]
fn repeats_that_keep_meeting_new_branches_do_not_spoil_the_feed() {
    World::run(7, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "Story", &key).await;
        for (release_time, holder) in (1..=24).zip(holders(&cluster).into_iter().cycle()) {
            let entry = Entry::new(release_time.to_string(), key.clone().into(), 1000);
            let page = Page::after("Lantern", &Pointer::default(), None, &[entry]).encode();
            let keys = reporter.client.publish_bytes("", page.into()).await.unwrap().into();
            let pointer =
                Pointer::default().advanced(Link { number: 1, edition: release_time, keys });
            give_pins(&cluster, holder, &[feed.notice(&[], release_time, &pointer, None)]).await;
            if release_time % 3 == 0 {
                let again = reporter.feeds.post(&feed, post("Story", &key)).await;
                assert!(
                    matches!(again, Ok(Posted { number: 1, .. }) | Err(PostError::Tangled(1))),
                    "{again:?}"
                );
            }
        }
        for number in 2..5 {
            assert_eq!(reporter.post(&feed, &format!("New {number}"), &key).await.number, number);
        }
        assert_eq!(listed_by_newcomer(&cluster, &feed, 28).await.len(), 28);
    });
}

/// B552. With seven other branches, the closing also has as many notices as eight closings would be.
#[test]
fn a_closing_stands_by_a_branch_that_only_its_signer_keeps() {
    for others in [4, 7] {
        World::run(6, async |world| {
            let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
            let (reporter, all) = (User::reporter(&cluster, Lane::Desk).await, holders(&cluster));
            let key = reporter.publish(&world, 1000).await;
            let entry = Entry::new("Pinned".into(), key.into(), 1000);
            let page = Page::after("Lantern", &Pointer::default(), None, &[entry]);
            let page = reporter.client.publish_bytes("", page.encode().into()).await.unwrap();
            let link = Link { number: 1, edition: 1, keys: page.into() };
            let pinned = feed.notice(&[], 1, &Pointer::default().advanced(link), None);
            for (holder, pins) in all[1..].iter().zip(branches(&feed, others + 1)[1..].chunks(2)) {
                give_pins(&cluster, holder, pins).await;
            }
            give_pins(&cluster, all[0], std::slice::from_ref(&pinned)).await;
            sleep(2 * cluster.plan.grace).await;
            assert!(!look_up(all[0], &feed).await.unwrap().contains(&pinned));

            assert_eq!(reporter.feeds.close(&feed, None).await.unwrap().number, 1);
            let seen = super::closing::seen_by_newcomer(&cluster, &feed).await;
            assert_eq!(seen, [("Pinned".into(), false)]);
        });
    }
}

/// B552.
#[test]
fn a_closing_stands_by_as_many_branches_as_a_post_merges() {
    World::run(6, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        for (release_time, holder) in (1..).zip(holders(&cluster)) {
            let entry = Entry::new(release_time.to_string(), key.clone().into(), 1000);
            let page = Page::after("Lantern", &Pointer::default(), None, &[entry]);
            let keys =
                reporter.client.publish_bytes("", page.encode().into()).await.unwrap().into();
            let pointer =
                Pointer::default().advanced(Link { number: 1, edition: release_time, keys });
            give_pins(&cluster, holder, &[feed.notice(&[], release_time, &pointer, None)]).await;
        }
        assert_eq!(reporter.feeds.close(&feed, None).await.unwrap().number, 1);
        let seen = super::closing::seen_by_newcomer(&cluster, &feed).await;
        assert!(seen.len() == 8 && seen.iter().all(|(_, is_disowned)| !is_disowned), "{seen:?}");
    });
}
