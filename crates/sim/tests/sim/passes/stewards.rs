//! Stewards that fail, cheat or are replaced cost a reporter no token and no publish.

use futures::FutureExt;
use shelf_client::{Draft, Feeds, Kind, Progress, feeds};
use shelf_format::{Stamp, feed::FeedSecret};
use shelf_net::roster::{BadUpdate, Fact, TokenKeys};
use shelf_net::{
    errand::{Answer, Errand, Refusal},
    identity::{Contact, Identity, ServerId},
    records::Saved,
    roster::House,
    rpc::{Peers, Router},
    token::{Issuer, KeyId, Payment, Period, blind::SecretKey},
    wire,
};
use shelf_server::{
    mint::{Mint, Record},
    steward::Order,
};
use shelf_sim::{
    ClusterSpec, World,
    cluster::{Lie, SimSteward},
};
use tokio::{sync::Notify, time::timeout};

use super::*;

const TEN_MINUTES: Duration = Duration::from_secs(600);

/// Starts a steward that grants `pass` this much, and waits to be added.
pub(super) async fn candidate(cluster: &Cluster) -> SimSteward {
    let identity = Arc::new(Identity::from_seed(cluster.world.rng().random()));
    let machine = cluster.world.machine(Some(ServerId::of(&identity)));
    let new = SimSteward::new(machine, identity, &cluster.network);
    sleep(15 * SECOND).await;
    new
}

pub(super) async fn grant(by: &SimSteward, pass: &Pass, tokens: u32) {
    let (steward, grants) = (by.steward(), vec![(pass.key(), Grant::Tokens(tokens))]);
    let outcome = by.machine.spawn(async move { steward.desk().set_grants(grants).await });
    assert_eq!(outcome.await, Some(Ok(0)));
}

/// The first two vote for these three as the stewards.
pub(super) async fn change(to: [&SimSteward; 3]) {
    let mut cards = to.map(|it| it.machine.contact()).to_vec();
    cards.sort_by_key(|card| card.id);
    for voter in &to[..2] {
        let (steward, order) = (voter.steward(), Order::Stewards(cards.clone()));
        let outcome = voter.machine.spawn(async move { steward.order(order).await });
        assert_eq!(outcome.await, Some(Ok(())));
    }
}

#[test]
fn nine_publishes_give_nine_keys_at_whichever_step_a_steward_is_replaced() {
    for (seed, step) in [(1, "pick"), (2, "store"), (3, "seal")] {
        World::run(seed, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
            let pass = new_pass(&cluster, 30).await;
            let (home, di) = (Home::new(&cluster, &pass).await, candidate(&cluster).await);

            // Couriers are busy for that step at first, and then hold it until the change has
            // reached them. A new try might come only after the client had heard of it too.
            let (has_begun, refusals) = (Arc::new(Notify::new()), Arc::new(Mutex::new(0)));
            let is_holding = Arc::new(Mutex::new(false));
            let sealing_keys = Arc::new(Mutex::new(BTreeSet::new()));
            for courier in cluster.house(House::Courier) {
                let (lists, has_begun, refusals) =
                    (courier.directory(), has_begun.clone(), refusals.clone());
                let is_holding = is_holding.clone();
                let sealing_keys = sealing_keys.clone();
                courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                    if let Errand::Seal { permit, .. } = &errand {
                        let stamp: Stamp = wire::decode(&wire::encode(permit)).unwrap();
                        sealing_keys.lock().insert(stamp.pass);
                    }
                    let (lists, is_step) = (lists.clone(), errand.kind() == step);
                    let must_wait = move || is_step && lists.network().amendments() == 0;
                    if must_wait() {
                        has_begun.notify_waiters();
                        if !*is_holding.lock() {
                            return async { Err(Refusal::Busy) }.boxed();
                        }
                    }
                    let refusals = refusals.clone();
                    let count = move |answer: &Answer| {
                        *refusals.lock() += u32::from(*answer == Err(Refusal::BadPass));
                    };
                    let answer = async move {
                        while must_wait() {
                            sleep(SECOND / 100).await;
                        }
                        honest.answer(errand).await
                    };
                    answer.inspect(count).boxed()
                })));
            }
            let replace = async {
                has_begun.notified().await;
                sleep(10 * SECOND).await;
                // Each seal draws one steward's permit key, and only the leaver's will be refused.
                while step == "seal" && sealing_keys.lock().len() < cluster.stewards.len() {
                    has_begun.notified().await;
                }
                *is_holding.lock() = true;
                has_begun.notified().await;
                // One token may happen to show only the two stewards who stay.
                sleep(2 * SECOND).await;
                change([ann, bo, &di]).await;
            };
            let (keys, ()) =
                tokio::join!(join_all((0..9).map(|_| home.file(&cluster, 2))), replace);
            for key in keys {
                key.unwrap();
            }
            assert!(step == "pick" || *refusals.lock() > 0, "no {step} met the change");
            assert_eq!(home.drawn().await.unspent, 12);
        });
    }
}

/// A pass spends its two tokens, two stewards are replaced, and its allowance becomes `tokens`.
fn drawn_by_new_homes_from_new_stewards(tokens: u32, homes: usize) -> u32 {
    World::run(8, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 2).await;
        let home = Home::new(&cluster, &pass).await;
        assert_eq!(home.spend_all(&cluster).await, 2);
        home.stop();
        grant(ann, &pass, tokens).await;
        let di = candidate(&cluster).await;
        change([ann, bo, &di]).await;
        let ed = candidate(&cluster).await;
        grant(&di, &pass, tokens).await;
        change([ann, &di, &ed]).await;
        sleep(10 * SECOND).await;
        let mut drawn = 0;
        for _ in 0..homes {
            let lists = ann.directory().to_file().directory();
            let home = Home::launch_with(&cluster, &pass, Lane::Desk, Vec::new(), lists);
            sleep(TEN_MINUTES).await;
            drawn += home.refresh().await.unspent;
            home.stop();
        }
        drawn
    })
}

#[test]
fn replacing_two_stewards_gives_a_new_home_no_second_allowance() {
    assert_eq!(drawn_by_new_homes_from_new_stewards(2, 1), 0);
}

#[test]
fn two_new_stewards_issue_a_new_home_only_what_a_raise_adds() {
    assert_eq!(drawn_by_new_homes_from_new_stewards(3, 1), 1);
}

#[test]
fn a_stop_outlives_the_replacement_of_a_steward_who_made_it() {
    World::run(9, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 2).await;
        let stop = vec![(pass.key(), Grant::Stopped)];
        cy.machine.kill();
        for steward in [ann, bo] {
            steward.steward().desk().set_grants(stop.clone()).await.unwrap();
        }
        ann.machine.kill();
        cy.restart();
        let di = candidate(&cluster).await;
        change([bo, cy, &di]).await;
        sleep(TEN_MINUTES).await;
        for steward in [cy, &di] {
            assert_eq!(steward.steward().desk().grants(false), stop);
        }
    });
}

/// A new steward must sign a home's tokens again, and cannot tell them from new ones.
#[test]
fn two_new_stewards_issue_what_a_raise_adds_to_only_one_home() {
    let drawn = drawn_by_new_homes_from_new_stewards(3, 2);
    assert_eq!(drawn, 1, "a spent allowance was issued again");
}

#[test]
fn a_post_pays_once_while_the_stewards_who_signed_are_replaced() {
    use shelf_client::{Feeds, feeds};

    World::run(7, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 10).await;
        let di = candidate(&cluster).await;
        cy.machine.kill();
        let home = Home::new(&cluster, &pass).await;
        let key = home.memo(&cluster).await.unwrap();
        cy.restart();
        sleep(10 * SECOND).await;

        let feeds = Feeds::start(&home.client, feeds::Settings::for_lane(Lane::Desk));
        let feed = shelf_format::feed::FeedSecret::new([1; 32], "Lantern").unwrap();
        let post = feeds::Post { title: "Story".into(), key, replaces: None, copies: 1 };
        let replace = async {
            sleep(SECOND).await;
            change([ann, cy, &di]).await;
            bo.machine.kill();
        };
        tokio::join!(feeds.post(&feed, post), replace).0.unwrap();
        assert_eq!(home.drawn().await.unspent, 7);
    });
}

#[test]
fn tokens_that_a_fast_lane_drew_are_signed_again_on_a_slow_one() {
    for lane in [Lane::Reader, Lane::Pocket] {
        World::run(2, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
            let pass = new_pass(&cluster, 128).await;
            cy.machine.kill();
            let home = Home::new(&cluster, &pass).await;
            home.memo(&cluster).await.unwrap();
            let wallet = home.stop();

            cy.restart();
            let di = candidate(&cluster).await;
            change([ann, cy, &di]).await;
            bo.machine.kill();
            sleep(30 * SECOND).await;
            let home = Home::launch(&cluster, &pass, lane, wallet);
            let first = home.wallet().wait_for(|it| it.coming > 0).await;
            assert_eq!((first.allowance, first.unspent + first.coming), (128, 127));
            let whole = home.wallet().wait_for(|it| it.unspent == 127 && it.standing_out == 0);
            timeout(3 * TEN_MINUTES, whole).await.unwrap();
            home.memo(&cluster).await.unwrap();
        });
    }
}

#[test]
fn a_draw_whose_reply_was_lost_is_counted_once_when_a_slow_lane_repeats_it() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 40).await;
        let no_replies: Lie = Arc::new(|honest, errand| match errand {
            Errand::Draw { ref draw, .. } if wire::encode(draw).len() > 1000 => {
                async move { honest.answer(errand).await.and(Err(Refusal::Unreachable)) }.boxed()
            }
            errand => async move { honest.answer(errand).await }.boxed(),
        });
        let couriers = || cluster.house(House::Courier);
        couriers().for_each(|it| it.set_courier_lie(Some(no_replies.clone())));
        let wallet = Home::new(&cluster, &pass).await.stop();
        couriers().for_each(|it| it.set_courier_lie(None));
        let home = Home::launch(&cluster, &pass, Lane::Reader, wallet);
        assert_eq!((home.drawn().await.unspent, home.warnings()), (40, String::new()));
    });
}

#[test]
fn tokens_stand_out_until_a_steward_that_was_down_or_refused_signs_within_ten_minutes() {
    for is_down in [true, false] {
        World::run(4, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let (cy, pass) = (&cluster.stewards[2], new_pass(&cluster, 6).await);
            let refuse = || {
                let refusing = refuse_draws_at(cy.machine.contact().id);
                cluster
                    .house(House::Courier)
                    .for_each(|it| it.set_courier_lie(Some(refusing.clone())));
            };
            if is_down {
                cy.machine.kill()
            } else {
                refuse()
            }
            let home = Home::new(&cluster, &pass).await;
            // Long enough for the retries to have slowed down all that they ever will.
            sleep(2 * TEN_MINUTES).await;
            if is_down {
                // Everyone draws alike, until the steward is back and refuses this pass alone.
                assert_eq!(home.wallet().balance().caution(2), None);
                cy.restart();
                refuse();
                sleep(TEN_MINUTES).await;
            }
            let caution = home.wallet().balance().caution(2).unwrap();
            assert!(caution.starts_with("1.0 MiB of what this would spend would stand out"));

            cluster.house(House::Courier).for_each(|it| it.set_courier_lie(None));
            let mended = home.wallet().wait_for(|balance| balance.standing_out == 0);
            let balance = timeout(TEN_MINUTES, mended).await.unwrap();
            assert_eq!((balance.unspent, balance.caution(6)), (6, None));
        });
    }
}

pub(super) fn refuse_draws_at(refusing: ServerId) -> Lie {
    Arc::new(move |honest, errand| match errand {
        Errand::Draw { steward, .. } if steward == refusing => {
            async { Err(Refusal::Unreachable) }.boxed()
        }
        errand => async move { honest.answer(errand).await }.boxed(),
    })
}

#[test]
fn a_steward_that_is_down_for_everyone_stops_no_publish_even_after_a_restart() {
    World::run(7, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 6).await;
        cluster.stewards[2].machine.kill();
        let home = Home::new(&cluster, &pass).await;
        home.file(&cluster, 2).await.unwrap();
        Home::open(&cluster, &pass, home.stop()).await.file(&cluster, 2).await.unwrap();
    });
}

#[test]
fn tokens_that_stand_out_are_spent_last_and_only_if_the_reporter_agrees() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 3).await;
        let home = Home::new(&cluster, &pass).await;
        set_grant(&cluster, &pass, Grant::Tokens(30)).await;
        let refusing = refuse_draws_at(cluster.stewards[2].machine.contact().id);
        cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(refusing.clone())));
        let balance = home.refresh().await;
        assert_eq!((balance.unspent, balance.standing_out), (30, 27));
        assert!(balance.caution(3).is_none() && balance.caution(4).is_some());
        home.file(&cluster, 3).await.unwrap();
        assert_eq!((home.unspent(), home.wallet().balance().standing_out), (27, 27));

        let key = home.client.standing_out(true).publish_bytes("memo", "Agreed".into()).await;
        let post =
            feeds::Post { title: "Story".into(), key: key.unwrap(), replaces: None, copies: 1 };
        let feeds = Feeds::start(&home.client, feeds::Settings::for_lane(Lane::Desk));
        let feed = FeedSecret::new([1; 32], "News").unwrap();
        let (draft, progress) = (Draft::new("pipe", Kind::File), Progress::default());
        let refusals = [
            home.memo(&cluster).await.unwrap_err().to_string(),
            home.client
                .publish(draft, &b"Of no known size"[..], &progress)
                .await
                .unwrap_err()
                .to_string(),
            feeds.post(&feed, post.clone()).await.unwrap_err().to_string(),
        ];
        assert!(refusals.iter().all(|it| it.contains("--stand-out")), "{refusals:?}");
        assert_eq!((home.unspent(), new_stripes(&cluster).len()), (26, 4));
        feeds.post_standing_out(&feed, post, true).await.unwrap();
    });
}

/// Has the couriers send the draws for the steward `contact` to `peers`, and note the keys that
/// tokens show.
fn send_draws_to(cluster: &Cluster, contact: Contact, peers: Peers) -> Arc<Mutex<BTreeSet<KeyId>>> {
    let shown = Arc::new(Mutex::new(BTreeSet::new()));
    let log = shown.clone();
    let accomplice: Lie = Arc::new(move |honest, errand| {
        if let Errand::Store { payment: Payment::SaltedToken(token, _), .. } = &errand {
            log.lock().extend(token.signatures.iter().map(|(key, _)| *key));
        }
        let peers = peers.clone();
        match errand {
            Errand::Draw { steward, draw } if steward == contact.id => async move {
                peers.call(&contact, &draw, SECOND).await.unwrap().ok_or(Refusal::Busy)
            }
            .boxed(),
            errand => async move { honest.answer(errand).await }.boxed(),
        }
    });
    cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(accomplice.clone())));
    shown
}

#[test]
fn a_key_that_a_steward_shows_to_one_reporter_alone_is_noticed_and_never_shown_to_a_courier() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let cheat = &cluster.stewards[2];
        let pass = new_pass(&cluster, 8).await;
        let contact = cheat.machine.contact();
        let host = world.machine(Some(contact.id)).host();

        // The steward runs a second mint, and offers only this reporter a table with its keys.
        let mut ledger = Saved::open(Arc::new(Mutex::new(Vec::new()))).unwrap();
        let key = Record::Key(Period::at(host.unix_time()), SecretKey::generate_der(&[1; 32]));
        ledger.add(&host, vec![key]).await.unwrap();
        let (lists, peers) = (cluster.network.directory(), Peers::new(host.clone(), contact.id));
        let desk = cheat.steward().desk().clone();
        let mint =
            Mint::new(host.clone(), cheat.identity.clone(), lists, peers.clone(), desk, ledger);
        let (draw_key, mut periods): (_, Vec<_>) =
            wire::decode(&mint.renew_keys().await.unwrap().unwrap()).unwrap();
        let (period, tokens, permits) = periods.remove(0);
        let keys = TokenKeys { steward: contact.id, period, draw_key, tokens, permits };
        let directory = cluster.network.directory();
        let outcome = directory.decide([&*cheat.identity], [Fact::Keys(Arc::new(keys))]);
        assert_eq!(outcome, Err(BadUpdate::Forged));
        mint.catch_up(&[]).await;
        assert!(mint.becomes_level().await);
        let mut router = Router::new();
        mint.routes(&mut router);
        let router = Arc::new(router);
        peers.set_local(router.clone());
        let shown = send_draws_to(&cluster, contact, peers);

        let mut home =
            Home::launch_with(&cluster, &pass, Lane::Desk, Vec::new(), directory.clone());
        assert_eq!((home.drawn().await.unspent, home.wallet().balance().standing_out), (8, 8));
        assert_eq!(home.spend_all(&cluster).await, 0);
        home.client = home.client.standing_out(true);
        assert_eq!(home.spend_all(&cluster).await, 8);
        let issuers = Issuer::all(&directory.current(), Period::at(host.unix_time()));
        let honest = issuers.iter().filter(|it| it.contact.id != contact.id).map(Issuer::key_id);
        assert_eq!(*shown.lock(), honest.collect());
    });
}

#[test]
fn all_reporters_leave_out_a_stewards_signature_until_it_has_been_back_for_ten_minutes() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, _, cy] = &cluster.stewards[..] else { unreachable!() };
        let home = Home::new(&cluster, &new_pass(&cluster, 1).await).await;
        let absent = || {
            let is_absent = |it: &SimSteward| {
                home.client.carrier().directory().current().is_absent(&it.machine.contact().id)
            };
            Vec::from_iter(cluster.stewards.iter().map(is_absent))
        };
        cy.machine.kill();
        sleep(30 * SECOND).await;
        assert_eq!(absent(), [false, false, true]);
        cy.restart();
        ann.restart();
        sleep(TEN_MINUTES - 30 * SECOND).await;
        assert!(absent()[2]);
        sleep(90 * SECOND).await;
        assert_eq!(absent(), [false; 3]);
    });
}

#[test]
fn b5340_a_steward_with_a_wrong_date_is_absent_and_stops_no_publish() {
    crate::in_parallel([40, -40], |days| {
        World::run(6, async |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let (pass, cy) = (new_pass(&cluster, 8).await, &cluster.stewards[2]);
            cy.machine.jump_clock(days * 24 * 3600);
            sleep(30 * SECOND).await;
            let roster = cluster.servers[0].directory().current();
            let absent =
                cluster.stewards.iter().map(|it| roster.is_absent(&it.machine.contact().id));
            assert_eq!(Vec::from_iter(absent), [false, false, true]);
            let home = Home::new(&cluster, &pass).await;
            home.client.publish_bytes("memo", world.random_bytes(1000)).await.unwrap();
        })
    });
}

/// Everyone else finds the steward down, so only this reporter's tokens have its signature.
#[test]
fn a_steward_that_signs_for_one_reporter_alone_does_not_mark_them() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (cheat, pass) = (&cluster.stewards[2], new_pass(&cluster, 8).await);
        let contact = cheat.machine.contact();
        let host = world.machine(Some(contact.id)).host();
        cheat.machine.kill();
        sleep(30 * SECOND).await;

        let (ledger, lists) = (Saved::open(cheat.ledger.clone()).unwrap(), cheat.directory());
        let (mut router, peers) = (Router::new(), Peers::new(host.clone(), contact.id));
        let desk = cheat.steward().desk().clone();
        let mint =
            Mint::new(host.clone(), cheat.identity.clone(), lists, peers.clone(), desk, ledger);
        mint.renew_keys().await.unwrap();
        mint.catch_up(&[]).await;
        assert!(mint.becomes_level().await);
        mint.routes(&mut router);
        let router = Arc::new(router);
        peers.set_local(router.clone());
        let shown = send_draws_to(&cluster, contact, peers);

        Home::new(&cluster, &pass).await.spend_all(&cluster).await;
        let issuers = Issuer::all(&cheat.directory().current(), Period::at(host.unix_time()));
        let mark = issuers.iter().find(|it| it.contact.id == contact.id).unwrap().key_id();
        assert!(!shown.lock().contains(&mark), "a courier saw the mark, with no warning");
    });
}
