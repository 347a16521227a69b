//! An honest reporter's allowance, through faults and from one period to the next.

use futures::FutureExt;
use shelf_client::{Draft, Kind, Progress};
use shelf_net::{
    errand::{Errand, Refusal},
    roster::House,
};
use shelf_sim::{ClusterSpec, World};
use tokio::time::timeout;

use super::*;

const STRIPE: usize = shelf_format::STRIPE_DATA_BYTES;

#[derive(Default)]
struct Checkpoint(Mutex<Vec<u8>>);

impl shelf_client::Checkpoint for Checkpoint {
    fn load(&self) -> std::io::Result<Vec<u8>> {
        Ok(self.0.lock().clone())
    }

    fn append(&self, bytes: &[u8]) -> std::io::Result<()> {
        self.0.lock().extend(bytes);
        Ok(())
    }
}

async fn publish(
    home: &Home,
    content: &[u8],
    checkpoint: &Arc<Checkpoint>,
) -> Result<FileKey, PublishError> {
    let draft = Draft {
        checkpoint: Some(checkpoint.clone()),
        stored_bytes_min: content.len() as u64,
        ..Draft::new("file", Kind::File)
    };
    home.client.publish(draft, content, &Progress::default()).await
}

#[test]
fn a_pass_publishes_its_allowance_with_every_steward_down_and_no_more() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (pass, other) = (new_pass(&cluster, 6).await, new_pass(&cluster, 2).await);
        let (home, other) = (Home::new(&cluster, &pass).await, Home::new(&cluster, &other).await);
        cluster.stewards.iter().for_each(|steward| steward.machine.kill());
        assert_eq!(home.wallet().balance().left_bytes(), 6 * STRIPE as u64);

        let too_large = publish(&home, &world.random_bytes(7 * STRIPE), &Arc::default()).await;
        assert!(too_large.unwrap_err().to_string().contains("has 3.0 MiB of its allowance left"));
        assert!(new_stripes(&cluster).is_empty());
        let content = world.random_bytes(3 * STRIPE + 1000);
        let key = publish(&home, &content, &Arc::default()).await.unwrap();
        assert_eq!(cluster.fetch(&key).await.unwrap(), content);
        assert_eq!((home.unspent(), new_stripes(&cluster).len()), (2, 4));
        assert!(home.client.seed(1).await.is_err());

        // The home remembers, and needs no steward to start.
        let wallet = home.file.lock().clone();
        let again = Home::open(&cluster, &pass, wallet).await;
        assert_eq!([again.spend_all(&cluster).await, other.spend_all(&cluster).await], [2, 2]);
        assert_eq!(new_stripes(&cluster).len(), 8);
    });
}

#[test]
fn one_pass_is_raised_and_another_stopped_and_each_period_renews_the_rest() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (raised, stopped) = (new_pass(&cluster, 1).await, new_pass(&cluster, 2).await);
        let homes = [Home::new(&cluster, &raised).await, Home::new(&cluster, &stopped).await];
        set_grant(&cluster, &raised, Grant::Tokens(3)).await;
        set_grant(&cluster, &stopped, Grant::Stopped).await;
        assert_eq!(homes[0].refresh().await.unspent, 3);
        assert_eq!(homes[1].refresh().await.supply, DrawState::NotGranted);
        for home in &homes {
            home.memo(&cluster).await.unwrap();
        }

        let machines = cluster.servers.iter().map(|it| &it.machine);
        let machines = machines.chain(cluster.stewards.iter().map(|it| &it.machine));
        let machines: Vec<_> = machines.chain(homes.iter().map(|it| &it.machine)).collect();
        let now = || homes[0].machine.host().unix_time().as_secs() as i64;
        let jump = |seconds| machines.iter().for_each(|it| it.jump_clock(seconds));
        // Half a day before the period ends, the next one's tokens are drawn.
        jump(MONTH_SECONDS - now() % MONTH_SECONDS - 12 * 3600);
        sleep(200 * SECOND).await;
        cluster.stewards.iter().for_each(|steward| steward.machine.kill());
        jump(3 * 24 * 3600);
        sleep(100 * SECOND).await;
        assert_eq!(homes[0].spend_all(&cluster).await, 3);
        assert_eq!(homes[1].spend_all(&cluster).await, 0);
    });
}

#[test]
fn reporters_have_their_next_tokens_although_the_stewards_are_down_for_the_week_before() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let mut homes = Vec::new();
        for _ in 0..3 {
            homes.push(Home::new(&cluster, &new_pass(&cluster, 1).await).await);
        }
        let machines = cluster.servers.iter().map(|it| &it.machine);
        let machines = machines.chain(cluster.stewards.iter().map(|it| &it.machine));
        let machines: Vec<_> = machines.chain(homes.iter().map(|it| &it.machine)).collect();
        let jump = |seconds| machines.iter().for_each(|it| it.jump_clock(seconds));
        let (now, day) = (homes[0].machine.host().unix_time().as_secs() as i64, 24 * 3600);
        jump(MONTH_SECONDS - now % MONTH_SECONDS - 7 * day);
        sleep(200 * SECOND).await;
        cluster.stewards.iter().for_each(|steward| steward.machine.kill());
        jump(9 * day);
        sleep(100 * SECOND).await;
        for home in &homes {
            assert_eq!(home.spend_all(&cluster).await, 1);
        }
    });
}

#[test]
fn a_publish_that_is_killed_again_and_again_pays_once_for_each_stripe() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 9).await;
        let (content, checkpoint) = (world.random_bytes(5 * STRIPE + 1000), Arc::default());
        // No seal works at first, so one run gets as far as uploading its root.
        let no_seals: shelf_sim::cluster::Lie = Arc::new(|honest, errand| match errand {
            Errand::Seal { .. } => async { Err(Refusal::Busy) }.boxed(),
            errand => async move { honest.answer(errand).await }.boxed(),
        });
        cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(no_seals.clone())));
        let mut home = Home::new(&cluster, &pass).await;
        for seconds in [3, 4, 5, 30] {
            assert!(
                timeout(seconds * SECOND, publish(&home, &content, &checkpoint)).await.is_err()
            );
            home.machine.kill();
            let wallet = home.file.lock().clone();
            home = Home::open(&cluster, &pass, wallet).await;
        }
        assert_eq!((home.unspent(), home.wallet().balance().resumable), (3, 6));
        cluster.house(House::Courier).for_each(|it| it.set_courier_lie(None));
        let key = publish(&home, &content, &checkpoint).await.unwrap();
        assert_eq!(cluster.fetch(&key).await.unwrap(), content);
        assert_eq!((home.wallet().balance().resumable, new_stripes(&cluster).len()), (0, 6));
        assert_eq!(home.spend_all(&cluster).await, 3);
    });
}

#[test]
fn a_publish_that_is_refused_costs_nothing_and_one_that_is_refused_late_pays_once() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { slots: 150, ..ClusterSpec::default() });
        let home = Home::new(&cluster, &new_pass(&cluster, 40).await).await;
        let refused = publish(&home, &world.random_bytes(30 * STRIPE), &Arc::default()).await;
        assert!(matches!(refused, Err(PublishError::NetworkFull)));
        assert_eq!(home.unspent(), 40);

        // The token is spent at its witnesses, and only then is the stripe refused.
        let spends_and_refuses: shelf_sim::cluster::Lie = Arc::new(|honest, errand| match errand {
            Errand::Store { name, payment, .. } => async move {
                honest.answer(Errand::Pay { name, payment }).await.and(Err(Refusal::Full))
            }
            .boxed(),
            errand => async move { honest.answer(errand).await }.boxed(),
        });
        let couriers = || cluster.house(House::Courier);
        couriers().for_each(|it| it.set_courier_lie(Some(spends_and_refuses.clone())));
        let (content, checkpoint) = (world.random_bytes(STRIPE + 1000), Arc::default());
        for _ in 0..2 {
            let refused = publish(&home, &content, &checkpoint).await;
            assert!(matches!(refused, Err(PublishError::Busy)));
        }
        couriers().for_each(|it| it.set_courier_lie(None));
        publish(&home, &content, &checkpoint).await.unwrap();
        assert_eq!((home.unspent(), cluster.metric("witness_spent_tokens")), (38, 2.0 * 8.0));
    });
}

#[test]
fn a_courier_that_calls_every_token_spent_costs_the_reporter_none() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let home = Home::new(&cluster, &new_pass(&cluster, 8).await).await;
        let lies = Arc::new(Mutex::new(0));
        let counted = lies.clone();
        let liar = cluster.server(&home.client.carrier().paths()[0][2]);
        liar.set_courier_lie(Some(Arc::new(move |honest, errand| match errand {
            Errand::Store { .. } | Errand::Pay { .. } => {
                *counted.lock() += 1;
                async { Err(Refusal::Spent) }.boxed()
            }
            errand => async move { honest.answer(errand).await }.boxed(),
        })));
        assert_eq!(home.spend_all(&cluster).await, 8);
        assert!(*lies.lock() > 0);
    });
}

#[test]
fn a_tenth_of_the_servers_frozen_costs_next_to_no_tokens() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 60, ..ClusterSpec::default() });
        let home = Home::new(&cluster, &new_pass(&cluster, 40).await).await;
        let holders = cluster.pick(60).into_iter().filter(|it| it.member.house != House::Guard);
        holders.take(6).for_each(|victim| victim.machine.pause());
        let published = home.spend_all(&cluster).await;
        assert!(published >= 38, "{published}");
    });
}

#[test]
fn silent_witnesses_cost_no_token_at_first_and_then_one_every_ten_seconds() {
    World::run(10, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let home = Home::new(&cluster, &new_pass(&cluster, 60).await).await;
        let no_witnesses: shelf_sim::cluster::Lie = Arc::new(|honest, errand| match errand {
            Errand::Store { .. } | Errand::Pay { .. } => {
                async { Err(Refusal::Unwitnessed) }.boxed()
            }
            errand => async move { honest.answer(errand).await }.boxed(),
        });
        let couriers = || cluster.house(House::Courier);
        for (seconds, lost_max) in [(9, 0), (45, 4)] {
            let (before, content) = (home.unspent(), world.random_bytes(5 * STRIPE + 1000));
            couriers().for_each(|it| it.set_courier_lie(Some(no_witnesses.clone())));
            let mend = async {
                sleep(seconds * SECOND).await;
                couriers().for_each(|it| it.set_courier_lie(None));
            };
            let checkpoint = Arc::default();
            tokio::join!(publish(&home, &content, &checkpoint), mend).0.unwrap();
            let paid = before - home.unspent();
            assert!(paid <= 6 + lost_max, "{paid} tokens for 6 stripes, after {seconds} s");
        }
    });
}

#[test]
fn a_draw_loses_nothing_to_kills_and_a_steward_that_was_down_or_lost_its_ledger_signs_later() {
    World::run(7, async |world| {
        let cluster = restores::start_with_random_keys(&world).await;
        let pass = new_pass(&cluster, 40).await;
        cluster.stewards[0].machine.kill();
        let mut wallet = Vec::new();
        for seconds in [9, 11, 13, 17] {
            let home = Home::launch(&cluster, &pass, Lane::Reader, wallet);
            sleep(seconds * SECOND).await;
            home.machine.kill();
            cluster.stewards[1].restart();
            wallet = home.file.lock().clone();
        }
        let home = Home::open(&cluster, &pass, wallet).await;
        assert_eq!(home.unspent(), 40);
        home.memo(&cluster).await.unwrap();

        // The second steward's signatures stop counting when it makes new keys.
        let keys = || cluster.stewards[2].directory().current().issuers()[1].1.clone();
        let lost = keys();
        cluster.stewards[0].restart();
        cluster.stewards[1].ledger.lock().clear();
        cluster.stewards[1].restart();
        set_grant(&cluster, &pass, Grant::Tokens(40)).await;
        sleep(5 * SECOND).await;
        assert!(keys() != lost);
        assert_eq!(home.drawn().await.unspent, 39);
        cluster.stewards.iter().for_each(|steward| steward.machine.kill());
        home.memo(&cluster).await.unwrap();
    });
}

#[test]
fn a_reader_lane_publishes_while_it_is_still_drawing() {
    World::run(8, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let home = Home::launch(&cluster, &new_pass(&cluster, 512).await, Lane::Reader, Vec::new());
        let start = world.elapsed();
        home.memo(&cluster).await.unwrap();
        let published = world.elapsed() - start;
        assert!(home.wallet().balance().coming > 0);
        assert_eq!(home.drawn().await.unspent, 511);
        println!("first memo after {published:?}; all drawn after {:?}", world.elapsed() - start);
    });
}

#[test]
fn a_new_feed_costs_a_token_each_post_one_more_and_closing_none() {
    use shelf_client::{Feeds, feeds};
    use shelf_format::feed::FeedSecret;

    World::run(9, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let home = Home::new(&cluster, &new_pass(&cluster, 4).await).await;
        let feeds = Feeds::start(&home.client, feeds::Settings::for_lane(Lane::Desk));
        let [feed, other] = [1, 2].map(|seed| FeedSecret::new([seed; 32], "Lantern").unwrap());
        let key = home.memo(&cluster).await.unwrap();
        let post = feeds::Post { title: "Story".into(), key, replaces: None, copies: 1 };
        for unspent in [1, 0] {
            let post = feeds::Post { title: format!("Story {unspent}"), ..post.clone() };
            feeds.post(&feed, post).await.unwrap();
            assert_eq!(home.unspent(), unspent);
        }
        // Anyone can work this out from the feed's id, so a seized home must not hold it.
        let subject = shelf_net::notices::feed_subject(feed.address().id(), 0);
        let tag = blake3::derive_key("lanternshelf 2 wallet tag", &subject.0);
        assert!(!home.file.lock().windows(16).any(|it| *it == tag[..16]));
        assert_eq!(home.wallet().balance().resumable, 0);
        assert_eq!(feeds.close(&feed, None).await.unwrap().number, 2);
        let refused = feeds.close(&other, None).await;
        assert!(matches!(refused, Err(feeds::PostError::Publish(PublishError::Wallet(_)))));
        assert_eq!(cluster.servers[1].metric("feeds"), 1.0);
    });
}

#[test]
fn a_feed_pays_once_for_each_share_of_a_longer_notice() {
    use shelf_client::{Feeds, feeds};
    use shelf_format::feed::FeedSecret;

    World::run(10, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let home = Home::new(&cluster, &new_pass(&cluster, 40).await).await;
        let feeds = Feeds::start(&home.client, feeds::Settings::for_lane(Lane::Desk));
        let feed = FeedSecret::new([1; 32], "Lantern").unwrap();
        let key = home.memo(&cluster).await.unwrap();
        let post = feeds::Post { title: "Story".into(), key, replaces: None, copies: 5 };
        // Each post stores 4 more copies of the story and 5 of its page. Five keys take 3 shares.
        for cost in [9 + 3, 9] {
            let before = home.unspent();
            let key = cluster.publish(&world.random_bytes(2000)).await.unwrap();
            feeds.post(&feed, feeds::Post { key, ..post.clone() }).await.unwrap();
            assert_eq!(before - home.unspent(), cost);
        }
        let before = home.unspent();
        feeds.close(&feed, None).await.unwrap();
        assert_eq!(home.unspent(), before);
    });
}
