//! Cancelled work, outages and other machines' posts change no cost that was given.

use parking_lot::Mutex;
use shelf_net::token::{Payment, witness::Voucher};
use tokio::time::timeout;

use super::*;

/// Leaves a publish whose uploads all failed, before or after the witnesses signed for them.
async fn cancel(cluster: &Cluster, reporter: &Reporter, content: &[u8], is_witnessed: bool) {
    let lie: Lie = Arc::new(move |honest, errand| match errand {
        Errand::Store { name, payment, .. } => async move {
            if is_witnessed {
                honest.answer(Errand::Pay { name, payment }).await?;
            }
            Err(Refusal::Busy)
        }
        .boxed(),
        errand => async move { honest.answer(errand).await }.boxed(),
    });
    set_lie(cluster, Some(lie));
    assert!(timeout(20 * SECOND, reporter.publish(content)).await.is_err());
    set_lie(cluster, None);
}

fn file(world: &World, stripes: usize) -> Bytes {
    world.random_bytes((stripes - 1) * STRIPE + 1000)
}

#[test]
fn tokens_that_a_cancelled_publish_spent_are_not_left_for_another_but_pay_for_its_repeat() {
    for restarts in [false, true] {
        World::run(1, async move |world| {
            let cluster = patient(&world, 12);
            let (mut reporter, first) = (Reporter::new(&cluster, 6).await, file(&world, 2));
            cancel(&cluster, &reporter, &first, true).await;
            if restarts {
                reporter = reporter.restart(&cluster).await;
            }
            let too_large = file(&world, 5);
            let refused = reporter.publish(&too_large).await.unwrap_err().to_string();
            assert!(new_stripes(&cluster).is_empty(), "it spent first: {refused}");
            assert!(
                refused.contains("has 2.0 MiB") && refused.contains("did not end"),
                "{refused}"
            );
            assert_eq!(reporter.home.wallet().balance().left(), 4);

            reporter.publish(&file(&world, 4)).await.unwrap();
            let cost = reporter.home.client.cost(&draft(&first).plan()).await.unwrap().unwrap();
            assert_eq!((cost.due, cost.leaves_bytes()), (2, Some(0)));
            let key = reporter.publish(&first).await.unwrap();
            assert_eq!(cluster.fetch(&key).await.unwrap(), first);
        });
    }
}

#[test]
fn tokens_that_a_cancelled_publish_did_not_spend_pay_for_another() {
    World::run(2, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 4).await;
        cancel(&cluster, &reporter, &file(&world, 2), false).await;
        let second = file(&world, 4);
        let cost = reporter.home.client.cost(&draft(&second).plan()).await.unwrap().unwrap();
        assert_eq!((cost.due, cost.leaves_bytes(), cost.fits()), (4, Some(0), true));
        reporter.publish(&second).await.unwrap();
    });
}

#[test]
fn a_cost_allows_for_a_publish_that_is_running() {
    World::run(3, async |world| {
        let cluster = patient(&world, 12);
        let (reporter, running) = (Reporter::new(&cluster, 8).await, file(&world, 3));
        let cost = async |content: &[u8]| {
            reporter.home.client.cost(&draft(content).plan()).await.unwrap().unwrap()
        };
        let ask = async {
            sleep(5 * SECOND).await;
            assert_eq!(cost(&file(&world, 1)).await.leaves_bytes(), Some(4 * STRIPE as u64));
            assert!(cost(&running).await.to_string().contains("being published already"));
        };
        tokio::join!(cancel(&cluster, &reporter, &running, false), ask);
    });
}

#[test]
fn a_memo_that_is_tried_while_half_the_holders_are_down_costs_one_token() {
    World::run(4, async |world| {
        let cluster = patient(&world, 18);
        let (reporter, memo) = (Reporter::new(&cluster, 8).await, file(&world, 1));
        sleep(30 * SECOND).await;
        let paths = reporter.home.client.carrier().paths().concat();
        let down = Vec::from_iter(holders(&cluster).filter(|it| !paths.contains(&it.id())).take(6));
        down.iter().for_each(|it| it.kill());
        reporter.publish(&memo).await.unwrap_err();
        down.iter().for_each(|it| it.restart());
        sleep(60 * SECOND).await;
        reporter.publish(&memo).await.unwrap();
        assert_eq!(reporter.home.unspent(), 7);
    });
}

/// B1840. The first post's page has four copies, so this one's has too, and it needs no more room.
#[test]
fn a_post_that_has_become_dearer_while_it_waited_says_so_before_it_pays_for_a_page_and_goes_on() {
    let expected = Behind { number: Some(3), due: 4, paid: 5, told: vec![(1, 1)] };
    assert_eq!(post_behind_one_with_twice_the_copies(2, 9), expected);
}

/// B62. The one token is for its story's copy, which a repeat uses.
#[test]
fn it_is_refused_before_it_pays_for_a_page_if_the_allowance_lacks_the_rest() {
    let expected = Behind { number: None, due: 4, paid: 1, told: vec![] };
    assert_eq!(post_behind_one_with_twice_the_copies(2, 4), expected);
}

/// A story's copies take minutes, so they are made before the post has the feed's turn.
#[test]
#[should_panic(expected = "B2522:")]
fn known_bug_b2522_it_is_then_refused_before_it_pays_at_all() {
    let Behind { number, paid, .. } = post_behind_one_with_twice_the_copies(2, 4);
    assert!(number.is_some() || paid == 0, "B2522: it paid {paid}, and was refused");
}

/// B1840.
#[test]
fn a_plain_post_costs_what_was_said_behind_another_machines_with_copies() {
    let expected = Behind { number: Some(3), due: 1, paid: 1, told: vec![] };
    assert_eq!(post_behind_one_with_twice_the_copies(1, 9), expected);
}

#[test]
#[should_panic(expected = "B2522:")]
fn known_bug_b2522_so_does_one_with_fewer_copies() {
    let Behind { due, paid, .. } = post_behind_one_with_twice_the_copies(2, 9);
    assert_eq!(paid, due, "B2522: it cost more");
}

/// What came of a post's first try. Amounts are in tokens.
#[derive(Debug, PartialEq)]
struct Behind {
    number: Option<u64>,
    due: u32,
    paid: u32,
    /// Each surcharge, and what had been paid by then.
    told: Vec<(u32, u32)>,
}

fn post_behind_one_with_twice_the_copies(copies: usize, allowance: u32) -> Behind {
    World::run(5, async |world| {
        let cluster = patient(&world, 12);
        let [ahead, behind] =
            [Reporter::new(&cluster, 12).await, Reporter::new(&cluster, allowance).await];
        let feed = FeedSecret::new([1; 32], "Lantern").unwrap();
        let key = ahead.home.memo(&cluster).await.unwrap();
        let titled =
            |title: &str, copies| feeds::Post { title: title.into(), ..post(&key, copies) };
        let (told, client) = (Arc::new(Mutex::new(Vec::new())), behind.home.client.clone());
        let heard = told.clone();
        let tell = move |it: feeds::Surcharge| {
            heard.lock().push((it.0, allowance - client.wallet().unwrap().balance().unspent))
        };
        let (first, second) = (ahead.feeds(), behind.feeds().on_surcharge(tell));
        first.post(&feed, titled("One", 1)).await.unwrap();

        // The second machine reads the feed once the first has the turn and has paid for a page.
        let late = async {
            ahead.home.wallet().wait_for(|it| it.unspent as usize <= 9 - 2 * copies).await;
            let preview = second.preview_post(&feed, &titled("Three", copies)).await.unwrap();
            (behind.due(&preview.plan).await, second.post(&feed, titled("Three", copies)).await)
        };
        let (mirrored, (due, posted)) =
            tokio::join!(first.post(&feed, titled("Two", 2 * copies)), late);
        assert_eq!(mirrored.unwrap().number, 2);
        let (paid, told) = (allowance - behind.home.unspent(), told.lock().clone());
        let again = second.post(&feed, titled("Three", copies)).await;
        for outcome in [&posted, &again] {
            let is_short = |it: &feeds::PostError| it.to_string().contains("allowance");
            assert!(outcome.as_ref().map_or_else(is_short, |it| it.number == 3), "{outcome:?}");
        }
        assert_eq!((again.is_ok(), allowance - behind.home.unspent()), (posted.is_ok(), paid));
        Behind { number: posted.ok().map(|it| it.number), due, paid, told }
    })
}

#[test]
fn b2601_a_post_that_waits_for_tokens_for_its_surcharge_holds_up_no_other_machine() {
    World::run(5, async |world| {
        let spec = ClusterSpec { seed_stripes: 24, slots: 1455, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, spec);
        let [ahead, behind] = [Reporter::new(&cluster, 22).await, Reporter::new(&cluster, 4).await];
        let feed = FeedSecret::new([1; 32], "Lantern").unwrap();
        let key = ahead.home.memo(&cluster).await.unwrap();
        let titled =
            |title: &str, copies| feeds::Post { title: title.into(), ..post(&key, copies) };
        // Only the tokens that the plan needs have every signature.
        set_grant(&cluster, &behind.pass, Grant::Tokens(30)).await;
        let refusing =
            crate::passes::stewards::refuse_draws_at(cluster.stewards[2].machine.contact().id);
        cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(refusing.clone())));
        assert_eq!(behind.home.refresh().await.standing_out, 26);
        let (first, second) = (ahead.feeds(), behind.feeds());
        first.post(&feed, titled("One", 1)).await.unwrap();

        let late = async {
            ahead.home.wallet().wait_for(|it| it.unspent <= 15).await;
            second.post(&feed, titled("Late", 2)).await
        };
        let others = async {
            first.post(&feed, titled("Two", 4)).await.unwrap();
            sleep(20 * SECOND).await;
            timeout(120 * SECOND, first.post(&feed, titled("Three", 1))).await
        };
        tokio::select! {
            biased;
            outcome = late => panic!("it did not wait: {outcome:?}"),
            posted = others => assert_eq!(posted.expect("it was held up").unwrap().number, 3),
        }
    });
}

/// B1440.
#[test]
fn posts_with_and_without_copies_buy_the_feeds_room_once() {
    World::run(5, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 16).await;
        let key = reporter.home.memo(&cluster).await.unwrap();
        let (feeds, feed) = (reporter.feeds(), FeedSecret::new([1; 32], "Lantern").unwrap());
        let mut paid = Vec::new();
        for (at, copies) in [1, 2, 1, 2, 1].into_iter().enumerate() {
            let (before, title) = (reporter.home.unspent(), at.to_string());
            feeds.post(&feed, feeds::Post { title, ..post(&key, copies) }).await.unwrap();
            paid.push(before - reporter.home.unspent());
        }
        assert_eq!(paid, [2, 4, 1, 3, 1]);
    });
}

#[test]
fn a_feeds_room_is_paid_for_once_although_a_witness_of_its_voucher_is_lost() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 18, ..ClusterSpec::default() });
        let reporter = Reporter::new(&cluster, 8).await;
        let key = reporter.home.memo(&cluster).await.unwrap();
        let (feeds, feed) = (reporter.feeds(), FeedSecret::new([1; 32], "Lantern").unwrap());
        let signer = Arc::new(Mutex::new(None));
        let noted = signer.clone();
        let spy: Lie = Arc::new(move |honest, errand| {
            let (noted, is_payment) = (noted.clone(), matches!(errand, Errand::Pay { .. }));
            async move {
                // The voucher comes, and goes no further.
                if noted.lock().is_some() {
                    return Err(Refusal::Busy);
                }
                let answer = honest.answer(errand).await?;
                if is_payment && let Ok(Voucher::Witnessed(_, _, by)) = wire::decode(&answer) {
                    *noted.lock() = Some(by[0].0);
                }
                Ok(answer)
            }
            .boxed()
        });
        set_lie(&cluster, Some(spy));
        let paid = reporter.home.wallet().wait_for(|it| it.unspent == 6).then(|_| sleep(SECOND));
        tokio::select! {
            biased;
            () = paid => {}
            outcome = feeds.post(&feed, post(&key, 1)) => panic!("{outcome:?}"),
        }
        set_lie(&cluster, None);
        cluster.server(&signer.lock().unwrap()).kill();
        sleep(200 * SECOND).await;
        feeds.post(&feed, post(&key, 1)).await.unwrap();
        let balance = reporter.home.wallet().balance();
        assert_eq!((balance.unspent, balance.resumable), (5, 0));
    });
}

#[test]
#[should_panic(expected = "B65:")]
fn known_bug_b65_a_backup_from_before_the_draw_gets_the_allowance_back() {
    World::run(7, async |world| {
        let cluster = patient(&world, 12);
        let pass = new_pass(&cluster, 4).await;
        let home = Home::launch(&cluster, &pass, Lane::Desk, Vec::new());
        let backup = home.file.lock().clone();
        assert_eq!(home.drawn().await.unspent, 4);
        home.stop();
        let restored = Home::open(&cluster, &pass, backup).await;
        assert_eq!(restored.unspent(), 4, "B65: the period's allowance is lost");
    });
}

/// What a stripe costs after ten others, if its token's witnesses are silent for a while.
fn tokens_taken_through(silence: Duration) -> u32 {
    World::run(8, async move |world| {
        let cluster = patient(&world, 12);
        let (reporter, first) = (Reporter::new(&cluster, 14).await, Mutex::new(None));
        reporter.publish(&file(&world, 10)).await.unwrap();
        let lie: Lie = Arc::new(move |honest, errand| {
            if let Errand::Store { payment, .. } | Errand::Pay { payment, .. } = &errand
                && let Payment::SaltedToken(_, salt) = payment
                && let (unlucky, since) =
                    *first.lock().get_or_insert((*salt, tokio::time::Instant::now()))
                && unlucky == *salt
                && since.elapsed() < silence
            {
                return async { Err(Refusal::Unwitnessed) }.boxed();
            }
            async move { honest.answer(errand).await }.boxed()
        });
        set_lie(&cluster, Some(lie));
        let before = reporter.home.unspent();
        reporter.publish(&file(&world, 1)).await.unwrap();
        before - reporter.home.unspent()
    })
}

/// K18.
#[test]
fn a_token_outlasts_a_restart_of_its_witnesses() {
    assert_eq!(tokens_taken_through(8 * SECOND), 1);
}

#[test]
#[should_panic(expected = "K18:")]
fn known_bug_k18_a_token_whose_witnesses_were_silent_is_not_lost() {
    assert_eq!(tokens_taken_through(Duration::MAX), 1, "K18: one stripe took two tokens");
}

#[test]
#[should_panic(expected = "K41:")]
fn known_bug_k41_a_stripe_is_paid_for_once_although_its_randomizer_is_lost() {
    World::run(4, async |world| {
        let cluster = patient(&world, 12);
        let (reporter, content) = (Reporter::new(&cluster, 8).await, file(&world, 2));
        reporter.upload_only(&cluster, &content).await;
        let asked = Mutex::new(BTreeSet::new());
        let lie = denying(move |name| {
            let mut asked = asked.lock();
            asked.contains(name) || asked.len() < 3 && asked.insert(*name)
        });
        set_lie(&cluster, Some(lie));
        reporter.publish(&content).await.unwrap();
        assert_eq!(reporter.home.unspent(), 6, "K41: the repeat paid again");
    });
}

#[test]
#[should_panic(expected = "K62:")]
fn known_bug_k62_a_post_that_loses_its_turn_pays_for_one_page() {
    World::run(9, async |world| {
        let cluster = patient(&world, 12);
        let [loser, winner] = [Reporter::new(&cluster, 4).await, Reporter::new(&cluster, 9).await];
        let feed = FeedSecret::new([1; 32], "Lantern").unwrap();
        let key = winner.home.memo(&cluster).await.unwrap();
        let titled = |title: &str| feeds::Post { title: title.into(), ..post(&key, 1) };
        let (slow, quick) = (loser.feeds(), winner.feeds());
        quick.post(&feed, titled("One")).await.unwrap();
        tokio::select! {
            biased;
            _ = loser.home.wallet().wait_for(|it| it.resumable == 1) => {}
            outcome = slow.post(&feed, titled("Three")) => panic!("{outcome:?}"),
        }
        assert_eq!(quick.post(&feed, titled("Two")).await.unwrap().number, 2);
        assert_eq!(slow.post(&feed, titled("Three")).await.unwrap().number, 3);
        assert_eq!(loser.home.unspent(), 3, "K62: it paid for a second page");
    });
}

#[test]
#[should_panic(expected = "K47:")]
fn known_bug_k47_a_copy_of_a_home_cannot_tell_that_its_owner_has_published() {
    World::run(10, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 3).await;
        let copy = reporter.home.file.lock().clone();
        reporter.publish(&file(&world, 1)).await.unwrap();
        let copy = Home::open(&cluster, &reporter.pass, copy).await;
        // It asks about its tokens, and spends none.
        let _ = copy.client.begin(&shelf_client::Plan::of(3, None)).await;
        assert_eq!(copy.wallet().balance().copied, 0, "K47: the witnesses told the copy");
    });
}

#[test]
#[should_panic(expected = "K48:")]
fn known_bug_k48_a_home_and_the_source_do_not_confirm_an_unfinished_publish() {
    World::run(11, async |world| {
        let cluster = patient(&world, 12);
        let (reporter, source) = (Reporter::new(&cluster, 3).await, file(&world, 1));
        reporter.upload_only(&cluster, &source).await;
        let seized = reporter.restart(&cluster).await;
        let cost = seized.home.client.cost(&draft(&source).plan()).await.unwrap().unwrap();
        assert_eq!(cost.paid, 0, "K48: the home knows the file");
    });
}
