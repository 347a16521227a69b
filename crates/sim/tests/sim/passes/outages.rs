//! Reading, paying and posting while a third of the fleet is gone, and still on the roster.

use shelf_client::{Feeds, feeds};
use shelf_format::feed::FeedSecret;
use shelf_net::roster::House;
use shelf_sim::{ClusterSpec, World};
use tokio::time::timeout;

use super::*;

/// A third of the servers and a steward go, half of them silently. A reporter goes on publishing,
/// and newcomers read.
async fn lose_a_third(world: &World, zones: Option<usize>) -> (Cluster, Home, FileKey) {
    let plan = ClusterSpec { servers: 63, zones, grace: 300 * SECOND, ..Default::default() };
    let cluster = Cluster::start(world, ClusterSpec { slots: 200, ..plan });
    let home = Home::new(&cluster, &new_pass(&cluster, 60).await).await;
    let content = world.random_bytes(1_000_000);
    let key = home.client.publish_bytes("early", content.clone()).await.unwrap();
    let mut lost = cluster.pick(plan.servers);
    lost.retain(|it| it.member.zone == plan.zone(0));
    let (killed, silent) = lost[..plan.servers / 3].split_at(plan.servers / 6);
    killed.iter().for_each(|it| it.kill());
    silent.iter().for_each(|it| it.lose_power());
    cluster.stewards[0].machine.power_off();

    let began = world.elapsed();
    let read = async |_| {
        let fetched = timeout(60 * SECOND, cluster.fetch(&key)).await;
        assert_eq!(fetched.expect("it comes in time").unwrap(), content);
        world.elapsed() - began
    };
    let (waits, late) = futures::join!(join_all((0..6).map(read)), home.file(&cluster, 20));
    println!("read in {:?}, published in {:?}", waits.iter().max(), world.elapsed() - began);
    cluster.fetch(&late.unwrap()).await.unwrap();
    (cluster, home, key)
}

#[test]
fn a_publish_takes_other_tokens_when_a_random_third_is_gone() {
    World::run(1, async |world| {
        let (_, home, _) = lose_a_third(&world, None).await;
        assert!(home.wallet().balance().left() >= 60 - 22 - 12, "{}", home.unspent());
    });
}

#[test]
fn the_loss_of_a_zone_costs_no_token_and_stops_no_feed() {
    World::run(2, async |world| {
        let (_cluster, home, key) = lose_a_third(&world, Some(3)).await;
        assert_eq!(home.wallet().balance().left(), 60 - 22);
        let feeds = Feeds::start(&home.client, feeds::Settings::for_lane(Lane::Desk));
        let post = async |seed| {
            let feed = FeedSecret::new([seed; 32], "Lantern").unwrap();
            let post =
                feeds::Post { title: "Raid".into(), key: key.clone(), replaces: None, copies: 1 };
            assert_eq!(feeds.post(&feed, post).await.unwrap().number, 1);
        };
        join_all((0..10).map(post)).await;
        assert_eq!(home.client.carrier().directory().current().len(), 63);
    });
}

#[test]
fn b5052_a_publish_calls_it_an_outage_if_its_line_or_half_of_the_holders_are_down() {
    for houses in [&[House::Guard][..], &[House::Middle, House::Courier]] {
        World::run(3, async |world| {
            let spec = ClusterSpec { servers: 30, grace: 3600 * SECOND, ..Default::default() };
            let cluster = Cluster::start(&world, spec);
            let home = Home::new(&cluster, &new_pass(&cluster, 20).await).await;
            let down = houses.iter().flat_map(|it| cluster.house(*it)).step_by(houses.len());
            down.for_each(|it| it.machine.pause());
            let error = home.file(&cluster, 4).await.unwrap_err();
            assert!(error.is_outage(), "{error}");
        });
    }
}

#[test]
fn b5055_a_publish_that_begins_offline_fails_after_the_minute_that_it_names() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let client = cluster.client(Lane::Desk).await;
        // It gets its stock of randomizers.
        client.publish_bytes("first", world.random_bytes(1000)).await.unwrap();
        tokio::time::sleep(15 * SECOND).await;
        cluster.house(House::Guard).for_each(|it| it.machine.pause());
        let began = world.elapsed();
        let outcome = client.publish_bytes("memo", world.random_bytes(1000)).await;
        assert!(matches!(outcome, Err(shelf_client::PublishError::Offline)));
        assert!(world.elapsed() - began < 70 * SECOND, "{:?}", world.elapsed() - began);
    });
}
