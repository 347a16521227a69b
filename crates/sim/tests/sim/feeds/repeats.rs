//! A printed number means that followers get what was just posted, once.

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use futures::FutureExt;
use parking_lot::Mutex;
use shelf_client::feeds::{Post, PostError};
use shelf_format::feed::{Entry, FeedSecret, Label, Link, Notice, Page, Pointer};
use shelf_net::{
    errand::{Errand, Refusal},
    lane::Lane,
    notices::FeedErrand,
    proposals::PostErrand,
    roster::House,
};
use shelf_sim::{Cluster, World};
use tokio::time::{Instant, sleep};

use super::{
    SECOND, User,
    by_hand::{ByHand, holders, on_disk, tell},
    merging::swap_disks,
    new_feed, post, start, wait_for,
};

/// Has every courier answer the errands that `refuses` picks with "busy".
fn refuse(cluster: &Cluster, refuses: impl Fn(&Errand) -> bool + Clone + Send + Sync + 'static) {
    for courier in cluster.house(House::Courier) {
        let refuses = refuses.clone();
        courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
            let is_refused = refuses(&errand);
            async move { if is_refused { Err(Refusal::Busy) } else { honest.answer(errand).await } }
                .boxed()
        })));
    }
}

/// Has every courier say that the newest page of `pointer` is gone.
fn lose_page(cluster: &Cluster, pointer: &Pointer) {
    let page = *pointer.newest.as_ref().unwrap().keys[0].root_span().stack.stripes();
    for courier in cluster.house(House::Courier) {
        courier.set_courier_lie(Some(Arc::new(move |honest, errand| match errand {
            Errand::Read { stripes, .. } if stripes[..] == page => {
                async { Err(Refusal::NotFound) }.boxed()
            }
            errand => async move { honest.answer(errand).await }.boxed(),
        })));
    }
}

/// Publishes a branch that has only `entries`.
async fn branch(reporter: &User, entries: &[Entry]) -> Pointer {
    let page = Page::after("Lantern", &Pointer::default(), None, entries);
    let keys = reporter.client.publish_bytes("", page.encode().into()).await.unwrap().into();
    Pointer::default().advanced(Link { number: page.last(), edition: 1, keys })
}

#[test]
fn a_repeat_waits_or_fails_while_the_feeds_page_cannot_be_read() {
    for (outage_seconds, expected) in [(20, Some(1)), (75, None)] {
        World::run(1, async |world| {
            let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
            let reporter = User::reporter(&cluster, Lane::Desk).await;
            let key = reporter.publish(&world, 1000).await;
            reporter.post(&feed, "Story", &key).await;
            let until = Instant::now() + outage_seconds * SECOND;
            refuse(&cluster, move |it| matches!(it, Errand::Read { .. }) && Instant::now() < until);
            let repeated = reporter.feeds.post(&feed, post("Story", &key)).await;
            assert_eq!(repeated.ok().map(|it| it.number), expected);
            tokio::time::sleep_until(until).await;
            assert_eq!(reporter.post(&feed, "Story", &key).await.number, 1);
            assert_eq!(reporter.post(&feed, "Next", &key).await.number, 2);
        });
    }
}

/// B52, B1020 and B1146.
#[test]
fn only_a_storys_newest_version_can_be_corrected_or_repeated() {
    World::run(2, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let correct = async |title: &str, number: u64| {
            let correction = Post { replaces: Some(number.into()), ..post(title, &key) };
            match reporter.feeds.post(&feed, correction).await {
                Err(
                    PostError::Corrected { by: newest, .. } | PostError::Outdated { newest, .. },
                ) => Err(newest.number),
                posted => Ok(posted.unwrap().number),
            }
        };
        reporter.post(&feed, "5 million", &key).await;
        reporter.post(&feed, "Other news", &key).await;
        assert_eq!([correct("6 million", 1).await, correct("7 million", 1).await], [Ok(3), Err(3)]);
        assert_eq!([correct("7 million", 3).await, correct("6 million", 1).await], [Ok(4), Err(4)]);
        assert_eq!([correct("6 million", 4).await, correct("6 million", 4).await], [Ok(5), Ok(5)]);
        assert_eq!([correct("Better", 2).await, correct("6 million", 4).await], [Ok(6), Ok(5)]);

        // What joins two corrections may be pages back.
        for batch in 0..2 {
            let posts = (0..20).map(|at| post(&format!("Filler {batch}.{at}"), &key));
            reporter.feeds.post_all(&feed, posts.collect()).await.unwrap();
        }
        assert_eq!([correct("9 million", 5).await, correct("Best", 6).await], [Ok(47), Ok(48)]);
        assert_eq!(
            [correct("9 million", 5).await, correct("10 million", 3).await],
            [Ok(47), Err(47)]
        );
        assert_eq!(reporter.post(&feed, "Filler 0.0", &key).await.number, 7);
        for title in ["5 million", "7 million"] {
            let again = reporter.feeds.post(&feed, post(title, &key)).await;
            assert!(matches!(again, Err(PostError::Corrected { by, .. }) if by == 47.into()));
        }
    });
}

/// B1044 and B1049.
#[test]
fn a_lost_page_stops_posts_until_the_reporter_agrees_and_followers_say_that_they_lack_it() {
    World::run(5, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let posts = ["a", "b"].map(|it| post(&it.repeat(900), &key));
        reporter.feeds.post_all(&feed, posts.to_vec()).await.unwrap();
        let pointer = ByHand::new(&cluster, &feed).look().await.unwrap()[0].open(&feed.address());
        lose_page(&cluster, &pointer.unwrap());
        for post in [posts[0].clone(), post("New", &key)] {
            assert!(matches!(reporter.feeds.post(&feed, post).await, Err(PostError::Gap(1))));
        }
        assert_eq!(reporter.post(&feed, &posts[1].title, &key).await.number, 2);
        let posted = reporter.feeds.despite_gaps(true).post(&feed, post("New", &key)).await;
        assert_eq!(posted.unwrap().number, 3);
        reporter.follow(&feed);
        sleep(200 * SECOND).await;
        assert!(reporter.feeds.feeds().iter().all(|it| it.checking && it.incomplete));
    });
}

#[test]
fn a_notice_that_was_never_confirmed_comes_back_beside_later_posts_and_hides_none() {
    finish_a_stranded_post(Finish::SameCommand);
}

/// B1241. The number 2 would be a second confirmed one (F5).
#[test]
fn another_home_is_refused_the_shared_number_and_told_how_to_get_one_of_its_own() {
    finish_a_stranded_post(Finish::Elsewhere);
}

/// B2306. It cannot know whether another home has had the entry confirmed.
#[test]
fn so_is_the_home_where_the_post_failed() {
    finish_a_stranded_post(Finish::AtHome);
}

#[test]
fn a_confirmed_entry_that_comes_back_like_a_stranded_one_keeps_its_number() {
    assert!(repeat_elsewhere_after_a_rollback().is_none_or(|number| number == 2));
}

/// The holders end up as they do in the tests above, where no repeat may print 2.
#[test]
#[should_panic(expected = "B2521:")]
fn known_bug_b2521_another_home_is_given_that_number_too() {
    assert_eq!(repeat_elsewhere_after_a_rollback(), Some(2), "B2521: it was refused");
}

/// The number that another home is given for an entry that was confirmed as 2, like its rival.
fn repeat_elsewhere_after_a_rollback() -> Option<u64> {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (reporter, all) = (User::reporter(&cluster, Lane::Desk).await, holders(&cluster));
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "First", &key).await;
        let disks = all.iter().map(|it| it.notice_disk.snapshot()).collect();
        assert_eq!(reporter.post(&feed, "Confirmed", &key).await.number, 2);
        let notice = ByHand::new(&cluster, &feed).look().await.unwrap().remove(0);
        swap_disks(&all, disks);
        sleep(120 * SECOND).await;
        assert_eq!(reporter.post(&feed, "Second", &key).await.number, 2);
        bring_back(&cluster, &notice).await;
        let other = User::reporter(&cluster, Lane::Desk).await;
        let repeated = number_unless_contested(&other, &feed, post("Confirmed", &key), 2).await;
        assert_eq!(reporter.post(&feed, "Confirmed", &key).await.number, 2);
        assert_eq!(other.post(&feed, "Next", &key).await.number, 3);
        repeated
    })
}

/// B1843.
#[test]
fn two_homes_that_repeat_a_stranded_post_are_not_given_two_numbers() {
    finish_a_stranded_post(Finish::ElsewhereFirst);
}

/// The label that the refusal of a repeat advises to correct. Its preview must say the same.
async fn refused_label(home: &User, feed: &FeedSecret, post: Post) -> Label {
    let previewed = home.feeds.preview_post(feed, &post).await.map(drop);
    let error = home.feeds.post(feed, post).await.unwrap_err().to_string();
    assert_eq!(previewed.unwrap_err().to_string(), error);
    error.rsplit_once("a correction of entry ").expect(&error).1.parse().unwrap()
}

/// The only refusal that it allows names `number`.
async fn number_unless_contested(
    home: &User,
    feed: &FeedSecret,
    post: Post,
    number: u64,
) -> Option<u64> {
    match home.feeds.post(feed, post.clone()).await {
        Ok(posted) => Some(posted.number),
        Err(_) => {
            assert_eq!(refused_label(home, feed, post).await.number, number);
            None
        }
    }
}

#[derive(PartialEq)]
enum Finish {
    /// The command that was stalled goes on.
    SameCommand,
    /// The same, after another home has repeated it.
    ElsewhereFirst,
    /// The command has failed, and is repeated.
    AtHome,
    Elsewhere,
}

/// Afterwards every holder has `notice` as a latest notice that it has not signed for.
async fn bring_back(cluster: &Cluster, notice: &Notice) {
    tell(&cluster.servers[1], &cluster.servers[2], &cluster.pass, notice).await;
    sleep(40 * SECOND).await;
    for holder in holders(cluster) {
        assert!(
            on_disk(holder).iter().any(|it| it.notice == *notice && it.is_latest && !it.is_pin)
        );
    }
}

/// Has couriers keep each announcement from the seats. Gives the latest.
fn cut_off(cluster: &Cluster) -> Arc<Mutex<Option<Notice>>> {
    let stranded = Arc::new(Mutex::new(None));
    let kept = stranded.clone();
    refuse(cluster, move |errand| {
        let Errand::Feed(FeedErrand::Propose(PostErrand::Submit(it))) = errand else {
            return false;
        };
        it.step.notice().inspect(|notice| *kept.lock() = Some((*notice).clone())).is_some()
    });
    stranded
}

/// A courier is cut off with the announcement of `post`, which fails.
async fn strand(cluster: &Cluster, reporter: &User, feed: &FeedSecret, post: Post) -> Notice {
    let stranded = cut_off(cluster);
    for _ in 0..3 {
        reporter.feeds.post(feed, post.clone()).await.unwrap_err();
    }
    refuse(cluster, |_| false);
    stranded.lock().take().unwrap()
}

/// The same, but `command` only stands still until it is awaited.
async fn stall(cluster: &Cluster, command: impl Future + Unpin) -> Notice {
    let stranded = cut_off(cluster);
    tokio::select! {
        biased;
        _ = wait_for("an announcement", 300 * SECOND, || stranded.lock().is_some()) => {}
        _ = command => panic!("it has ended"),
    }
    refuse(cluster, |_| false);
    stranded.lock().take().unwrap()
}

/// B2120.
#[test]
fn a_repeat_does_not_move_an_entry_that_another_home_had_confirmed() {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "First", &key).await;
        strand(&cluster, &reporter, &feed, post("One", &key)).await;
        let rival = strand(&cluster, &reporter, &feed, post("Rival", &key)).await;
        let given = User::reporter(&cluster, Lane::Desk).await.post(&feed, "One", &key).await;
        bring_back(&cluster, &rival).await;
        let again = number_unless_contested(&reporter, &feed, post("One", &key), 2).await;
        assert!(again.is_none_or(|number| number == given.number), "it moved");
        reporter.follow(&feed);
        wait_for("the entries", 90 * SECOND, || reporter.titles().len() == 3).await;
        assert!(reporter.feeds.stories().iter().all(|it| it.number <= 2));
    });
}

/// How another home comes to print a number for the post of a command that stands still.
#[derive(PartialEq)]
enum Finished {
    /// It has not heard of the command's announcement, and posts the entry itself.
    OnItsOwnPage,
    /// The announcement turns up, and it confirms that.
    ByARepeat,
    /// The same, and a later post has joined the branches before the command goes on.
    ByARepeatBeforeAMerge,
}

#[test]
fn b2520_nor_does_a_command_that_stood_still_while_another_home_posted_the_entry() {
    stand_still_until(Finished::OnItsOwnPage);
}

#[test]
fn b2520_nor_one_whose_entry_another_home_repeated() {
    stand_still_until(Finished::ByARepeat);
}

#[test]
#[should_panic(expected = "B2520:")]
fn known_bug_b2520_nor_if_a_later_post_has_joined_the_branches() {
    stand_still_until(Finished::ByARepeatBeforeAMerge);
}

fn stand_still_until(finished: Finished) {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let other = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "First", &key).await;
        let mut command = pin!(reporter.feeds.post(&feed, post("One", &key)));
        let announcement = stall(&cluster, &mut command).await;
        let rival = strand(&cluster, &other, &feed, post("Rival", &key)).await;
        if finished != Finished::OnItsOwnPage {
            tell(&cluster.servers[1], &cluster.servers[2], &cluster.pass, &announcement).await;
            sleep(40 * SECOND).await;
        }
        let given = other.post(&feed, "One", &key).await;
        assert_eq!(given.number, 2);
        bring_back(&cluster, &rival).await;
        if finished == Finished::ByARepeatBeforeAMerge {
            other.post(&feed, "Later", &key).await;
        }
        assert!(command.await.ok().is_none_or(|it| it.number == given.number), "B2520: it moved");
    });
}

fn finish_a_stranded_post(finish: Finish) {
    World::run(3, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "First", &key).await;

        let (author, stranded) =
            (User::reporter(&cluster, Lane::Desk).await, post("Never confirmed", &key));
        let has_failed = matches!(finish, Finish::AtHome | Finish::Elsewhere);
        let mut command = pin!(author.feeds.post(&feed, stranded.clone()));
        let notice = match has_failed {
            true => strand(&cluster, &author, &feed, stranded.clone()).await,
            false => stall(&cluster, &mut command).await,
        };
        let servers = cluster.servers.iter().map(|it| &it.machine);
        let stewards = cluster.stewards.iter().map(|it| &it.machine);
        servers.chain(stewards).for_each(|machine| machine.jump_clock(3 * 3600));
        sleep(120 * SECOND).await;
        assert_eq!(reporter.post(&feed, "Second", &key).await.number, 2);

        bring_back(&cluster, &notice).await;
        let reader = User::reader(&cluster).await;
        reader.follow(&feed);
        let listed = || {
            BTreeSet::from_iter(
                reader.feeds.stories().into_iter().map(|it| (it.number, it.title, it.forked)),
            )
        };
        wait_for("the entries", 90 * SECOND, || reader.titles().len() == 3).await;
        let entry = |number, title: &str, is_forked| (number, title.to_owned(), is_forked);
        assert_eq!(
            listed(),
            [entry(1, "First", false), entry(2, "Second", true), entry(2, "Never confirmed", true)]
                .into()
        );

        // B550. The confirmed one stays.
        assert_eq!(reporter.post(&feed, "Second", &key).await.number, 2);
        // The other's repeat must not print the number that another post was given.
        let home = match finish {
            Finish::AtHome | Finish::SameCommand => author.clone(),
            _ => User::reporter(&cluster, Lane::Desk).await,
        };
        if finish != Finish::SameCommand {
            let replaces = Some(refused_label(&home, &feed, stranded.clone()).await);
            if has_failed {
                let advised = Post { replaces, ..stranded };
                assert_eq!(home.feeds.post(&feed, advised).await.unwrap().number, 3);
                wait_for("the correction", 90 * SECOND, || reader.titles().len() == 4).await;
                let standing =
                    reader.feeds.stories().into_iter().filter(|it| it.replaced_by.is_none());
                let titles = Vec::from_iter(standing.map(|it| it.title));
                return assert_eq!(titles, ["Never confirmed", "Second", "First"]);
            }
        }
        assert_eq!(command.await.unwrap().number, 3, "it stayed");
        for home in [&author, &home] {
            assert_eq!(home.post(&feed, "Never confirmed", &key).await.number, 3, "it stayed");
        }
        assert_eq!(reporter.post(&feed, "Second", &key).await.number, 2);
        let mended = [
            entry(1, "First", false),
            entry(2, "Second", false),
            entry(3, "Never confirmed", false),
        ];
        wait_for("the move", 90 * SECOND, || listed() == mended.clone().into()).await;
        let newcomer = User::reader(&cluster).await;
        newcomer.follow(&feed);
        sleep(90 * SECOND).await;
        assert_eq!(newcomer.titles(), ["Never confirmed", "Second", "First"]);
        assert!([reader, newcomer].iter().all(|it| !it.feeds.feeds()[0].forked));
    });
}

#[test]
fn a_repeat_of_an_entry_that_stands_corrected_says_so() {
    World::run(4, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let correct =
            |title, number: u64| Post { replaces: Some(number.into()), ..post(title, &key) };
        reporter.post(&feed, "Noon", &key).await;
        reporter.feeds.post(&feed, correct("Midnight", 1)).await.unwrap();
        let previewed = reporter.feeds.preview_post(&feed, &post("Noon", &key)).await.map(drop);
        for answer in [previewed, reporter.feeds.post(&feed, post("Noon", &key)).await.map(drop)] {
            assert!(
                matches!(answer, Err(PostError::Corrected { number: 1, by }) if by == 2.into()),
                "{answer:?}"
            );
        }
        assert_eq!(reporter.feeds.post(&feed, correct("Noon", 2)).await.unwrap().number, 3);
    });
}

/// B1540 and B1543. Entry 2 of each branch has the same text, and entry 3 fits both.
#[test]
fn entries_that_differ_only_in_what_they_correct_are_corrected_one_at_a_time() {
    World::run(6, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "Bank", &key).await;
        let entry = |title: &str| Entry::new(title.into(), key.clone().into(), 1000);
        let of = |number, old, new| Entry {
            replaces: Some(number),
            replaced_mark: Some(entry(old).short_hash()),
            ..entry(new)
        };
        let mut branches = Vec::new();
        for first in ["Bank", "Army"] {
            let entries = [entry(first), of(1, first, "Fix"), of(2, "Fix", "Unclear")];
            branches.push(branch(&reporter, &entries).await);
        }
        ByHand::new(&cluster, &feed).overwrite(&Pointer::merging(branches)).await;
        sleep(2 * cluster.plan.grace).await;

        let correct = async |title: &str, label| {
            reporter.feeds.post(&feed, Post { replaces: Some(label), ..post(title, &key) }).await
        };
        // B1441.
        let untitled = |outcome: Result<_, PostError>| {
            outcome.inspect_err(|error| {
                let (text, titles) = (format!("{error} {error:?}"), ["Fix", "Unclear", "Back"]);
                assert!(!titles.iter().any(|it| text.contains(it)), "{text}");
            })
        };
        let shared = untitled(correct("Back", 2.into()).await);
        let Err(PostError::Shared(choices)) = shared else { panic!("{shared:?}") };
        let targets = ["Bank", "Army"].map(|first| of(1, first, "Fix").corrected());
        assert_eq!(BTreeSet::from_iter(choices.iter().map(|it| it.1)), targets.into());
        let again = untitled(reporter.feeds.post(&feed, post("Army", &key)).await);
        let Err(PostError::MaybeCorrected { own, .. }) = again else { panic!("{again:?}") };
        for _ in 0..2 {
            assert_eq!(correct("Back", own).await.unwrap().number, 4);
        }
        let stale = untitled(correct("Stale", own).await);
        assert!(matches!(stale, Err(PostError::Outdated { newest, .. }) if newest == 4.into()));

        reporter.follow(&feed);
        wait_for("the entries", 200 * SECOND, || reporter.titles().len() == 6).await;
        let stories = reporter.feeds.stories();
        let labels = stories.iter().filter(|it| it.number == 2).map(|it| it.label());
        assert!(BTreeSet::from_iter(labels).into_iter().eq(choices.iter().map(|it| it.0)));
        let standing = stories.iter().filter(|it| it.replaced_by.is_none());
        assert_eq!(Vec::from_iter(standing.map(|it| it.title.as_str())), ["Back", "Unclear"]);

        // B2040. Version 0.6 goes by these fields, and knows no full hashes.
        let (number, stored) = reporter.feeds.own_entries(&feed).await.unwrap().pop().unwrap();
        assert_eq!(
            (stored.replaces, stored.replaced_mark),
            (Some(2), Some(entry("Fix").short_hash()))
        );
        assert!(stored.moved_from.is_none_or(|from| from >= number));
    });
}

/// B1841. A shorter branch has the same entry, and its correction.
#[test]
fn a_repeat_is_not_called_current_while_a_page_with_lower_numbers_is_lost() {
    World::run(7, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let entry = |title: &str| Entry::new(title.into(), key.clone().into(), 1000);
        let replaced_mark = Some(entry("Wrong").short_hash());
        let corrected =
            [entry("Wrong"), Entry { replaces: Some(1), replaced_mark, ..entry("Right") }];
        let short = branch(&reporter, &corrected).await;
        let long = branch(&reporter, &["One", "Two", "Wrong"].map(entry)).await;
        ByHand::new(&cluster, &feed).overwrite(&Pointer::merging(vec![long, short.clone()])).await;
        let again = reporter.feeds.post(&feed, post("Wrong", &key)).await;
        assert!(matches!(again, Err(PostError::Corrected { .. })), "{again:?}");
        lose_page(&cluster, &short);
        let again = reporter.feeds.post(&feed, post("Wrong", &key)).await;
        assert!(matches!(again, Err(PostError::Gap(2))), "{again:?}");
    });
}

/// B1842. Version 0.6 stored one correction with and without its target's short hash, and a third branch
/// has its text as a new story. The reporter corrects it while only one of the two can be seen.
#[test]
fn a_correction_finds_its_entry_whichever_stored_form_of_that_is_read_first() {
    crate::in_parallel([(0, 0), (0, 1), (1, 0), (1, 1)], |&(seen, read_first)| {
        World::run(8, async |world| {
            let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
            let (reporter, hand) =
                (User::reporter(&cluster, Lane::Desk).await, ByHand::new(&cluster, &feed));
            let key = reporter.publish(&world, 1000).await;
            let entry = |title: &str| Entry::new(title.into(), key.clone().into(), 1000);
            let forms = [None, Some(entry("Bank").short_hash())].map(|replaced_mark| Entry {
                replaces: Some(1),
                replaced_mark,
                ..entry("Fix")
            });
            let replaced_mark = Label::among(2, &forms[seen], [entry("Fix")].iter()).mark;
            let last = Entry { replaces: Some(2), replaced_mark, ..entry("Last") };
            let branches = vec![
                branch(&reporter, &[entry("Bank"), forms[read_first].clone(), last]).await,
                branch(&reporter, &[entry("Bank"), forms[1 - read_first].clone()]).await,
                branch(&reporter, &[entry("Bank"), entry("Fix")]).await,
            ];
            hand.overwrite(&Pointer::merging(branches)).await;
            sleep(2 * cluster.plan.grace).await;
            reporter.follow(&feed);
            wait_for("every page", 300 * SECOND, || !reporter.feeds.feeds()[0].checking).await;
            let standing =
                reporter.feeds.stories().into_iter().filter(|it| it.replaced_by.is_none());
            assert_eq!(Vec::from_iter(standing.map(|it| it.title)), ["Last", "Fix"]);
            let again = reporter.feeds.post(&feed, post("Bank", &key)).await;
            assert!(matches!(again, Err(PostError::Corrected { by, .. }) if by == 3.into()));
        });
    });
}

/// B1847.
#[test]
fn a_correction_of_an_entry_that_the_running_holders_lack_is_told_to_try_later() {
    World::run(9, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let (reporter, all) = (User::reporter(&cluster, Lane::Desk).await, holders(&cluster));
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "First", &key).await;
        let earlier = all.iter().map(|it| it.notice_disk.snapshot()).collect();
        reporter.post(&feed, "Wrong", &key).await;
        let later = swap_disks(&all, earlier);
        sleep(120 * SECOND).await;
        let correction = Post { replaces: Some(2.into()), ..post("Right", &key) };
        let error = reporter.feeds.post(&feed, correction.clone()).await.unwrap_err().to_string();
        assert!(error.contains("servers that answer") && error.contains("try later"), "{error}");
        swap_disks(&all, later);
        sleep(120 * SECOND).await;
        assert_eq!(reporter.feeds.post(&feed, correction).await.unwrap().number, 3);
    });
}
