//! Holding the `field` lane for a chosen time.

use shelf_client::carrier::{HoldError, Outage};
use shelf_net::hold::{MARK, Span};
use shelf_server::Limits;
use shelf_sim::ClusterSpec;
use tokio::time::{sleep, timeout};

use super::*;

fn until_mark(cluster: &Cluster) -> Duration {
    let date = cluster.servers[0].machine.host().unix_time();
    MARK - Duration::from_millis((date.as_millis() % MARK.as_millis()) as u64)
}

async fn until_lane(client: &SimClient, lane: Lane) {
    while client.carrier().lane() != lane {
        sleep(seconds(0.05)).await;
    }
}

/// Every machine sleeps for `time`, which saves carrying that much cover.
fn skip(cluster: &Cluster, client: &SimClient, time: Duration) {
    client.machine.wake_after(time);
    let stewards = cluster.stewards.iter().map(|it| &it.machine);
    let others = cluster.servers.iter().map(|it| &it.machine).chain(stewards);
    others.chain([&client.machine]).for_each(|it| it.jump_clock(time.as_secs() as i64));
}

#[test]
fn a_fetch_speeds_up_on_the_networks_mark_whatever_the_clients_clock_says() {
    crate::in_parallel([(Lane::Reader, 211), (Lane::Pocket, -77)], |&(lane, skew)| {
        World::run(1, async |world| {
            let spec = ClusterSpec { slots: 1000, ..ClusterSpec::default() };
            let cluster = Cluster::start(&world, spec);
            let size = (lane.down_rate() * MARK.as_secs()) as usize + MIB;
            let document = Document::publish(&cluster, size).await;
            go_wide(&world);
            sleep(until_mark(&cluster) + MARK - seconds(30.0)).await;
            let machine = world.machine(None);
            machine.jump_clock(skew);
            let client = cluster.start_client(machine, lane, None);
            client.ready().await;

            let hold = async {
                sleep(seconds(5.0)).await;
                let hold = client.carrier().hold_field(Span::Hour).await.unwrap();
                assert_eq!(hold.ends_in - hold.begins_in, Span::Hour.length());
                let due = Instant::now() + until_mark(&cluster);
                until_lane(&client, Lane::Field).await;
                assert!((due..due + seconds(1.5)).contains(&Instant::now()), "{lane}");
                assert_eq!(client.carrier().cancel_hold().await, Err(HoldError::HasBegun));
                due
            };
            let (_, began) = tokio::join!(document.wait(&client), hold);
            let floor = size as f64 / Lane::Field.down_rate() as f64;
            assert!(began.elapsed() < seconds(floor * 1.05 + 6.0), "{lane}: {:?}", began.elapsed());
            assert_eq!(client.carrier().lane(), Lane::Field, "it ended with the fetch");
            assert_eq!(client.carrier().status().outage, None);
        })
    });
}

#[test]
fn a_publish_goes_on_across_both_ends_of_a_hold_which_a_sleep_does_not_lengthen() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { slots: 1000, ..ClusterSpec::default() });
        sleep(until_mark(&cluster) + MARK - seconds(40.0)).await;
        let client = cluster.client(Lane::Reader).await;
        let publish = async |bytes| {
            let content = world.random_bytes(bytes);
            let key = client.publish_bytes("film", content.clone()).await.unwrap();
            (key, content)
        };
        client.carrier().hold_field(Span::Hour).await.unwrap();
        let began = Instant::now() + until_mark(&cluster);
        let first = publish(3 * MIB).await;
        assert!(began.elapsed() < seconds(3.0 * 1024.0 / 64.0 + 30.0), "{:?}", began.elapsed());

        let left = client.carrier().hold().unwrap().ends_in;
        skip(&cluster, &client, Duration::from_secs(left.as_secs() - 20));
        sleep(seconds(15.0)).await;
        assert_eq!(client.carrier().lane(), Lane::Field);
        let end = async {
            until_lane(&client, Lane::Reader).await;
            assert!(MARK - until_mark(&cluster) < seconds(1.5), "{:?}", until_mark(&cluster));
        };
        let (second, ()) = tokio::join!(publish(600_000), end);
        assert_eq!(client.carrier().hold(), None);
        for (key, content) in [first, second] {
            assert!(cluster.fetch(&key).await.unwrap() == content);
        }
    });
}

/// Its whole upload is cut off, and it must not try that for a minute before it sends parcels.
#[test]
fn b3981_a_publish_that_meets_a_holds_end_is_as_quick_as_one_on_its_own_lane() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        sleep(until_mark(&cluster) + MARK - seconds(10.0)).await;
        let client = cluster.client(Lane::Reader).await;
        client.carrier().hold_field(Span::Hour).await.unwrap();
        until_lane(&client, Lane::Field).await;
        let left = client.carrier().hold().unwrap().ends_in;
        skip(&cluster, &client, Duration::from_secs(left.as_secs() - 30));
        sleep(until_mark(&cluster) - seconds(0.7)).await;

        let (content, began) = (world.random_bytes(100_000), Instant::now());
        let key = client.publish_bytes("memo", content.clone()).await.unwrap();
        let floor = content.len() as f64 / Lane::Reader.up_rate() as f64;
        assert!(
            (0.5..1.5).contains(&(began.elapsed().as_secs_f64() / floor)),
            "{:?}",
            began.elapsed()
        );
        assert!(cluster.fetch(&key).await.unwrap() == content);
    });
}

/// The next stripe goes up while the last is being stored (journal/uploads-on-field.md).
#[test]
fn a_publish_on_field_keeps_both_circuits_busy() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { slots: 2000, ..ClusterSpec::default() });
        go_wide(&world);
        let client = cluster.client(Lane::Field).await;
        let content = world.random_bytes(16 * MIB);
        let began = Instant::now();
        let key = client.publish_bytes("film", content.clone()).await.unwrap();
        let floor = content.len() as f64 / Lane::Field.up_rate() as f64;
        let share = floor / began.elapsed().as_secs_f64();
        assert!(share > 0.73, "{share}");
        assert!(cluster.fetch(&key).await.unwrap() == content);
    });
}

#[test]
fn a_hold_ends_the_visit_and_one_that_is_given_up_in_time_changes_nothing() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        sleep(until_mark(&cluster) + MARK - seconds(20.0)).await;
        let [holder, other] = [(); 2].map(|()| visit(&cluster, Lane::Pocket));
        let (holder, other) = tokio::join!(holder, other);
        for client in [&holder, &other] {
            client.carrier().hold_field(Span::FourHours).await.unwrap();
        }
        other.carrier().cancel_hold().await.unwrap();
        sleep(until_mark(&cluster) + seconds(10.0)).await;
        assert_eq!((holder.carrier().lane(), step(&holder)), (Lane::Field, None));
        assert_eq!((other.carrier().lane(), step(&other)), (Lane::Pocket, Some(Lane::Stroll)));

        let desk = cluster.client(Lane::Desk).await;
        assert_eq!(desk.carrier().hold_field(Span::Hour).await, Err(HoldError::NoFaster));
        desk.carrier().hang_up();
        assert_eq!(desk.carrier().cancel_hold().await, Err(HoldError::NotConnected));
    });
}

#[test]
fn a_hold_that_servers_have_no_room_for_leaves_the_client_its_own_lane_and_says_so() {
    World::run(4, async |world| {
        let limits = Limits { bandwidth: Some(500_000), ..Limits::default() };
        let spec = ClusterSpec { limits, ..ClusterSpec::default() };
        let cluster = Cluster::start_uneven(&world, spec, |_| limits.bandwidth);
        sleep(until_mark(&cluster) + MARK - seconds(20.0)).await;
        let client = cluster.client(Lane::Reader).await;
        client.carrier().hold_field(Span::Hour).await.unwrap();
        for _ in 0..2 {
            until_lane(&client, Lane::Field).await;
            assert!(MARK - until_mark(&cluster) < seconds(1.5), "it tried off the mark");
            sleep(seconds(45.0)).await;
            let status = client.carrier().status();
            assert_eq!(client.carrier().lane(), Lane::Reader);
            assert_eq!((status.ready, status.outage), (true, Some(Outage::Full)));
        }
    });
}

#[test]
fn b5053_a_publish_goes_on_when_a_hold_falls_back() {
    // The hold begins amid the parcels, and as the last of them arrives.
    crate::in_parallel([30.0, 85.0], |&ahead| {
        World::run(4, async |world| {
            let limits = Limits { bandwidth: Some(500_000), ..Limits::default() };
            let spec = ClusterSpec { limits, ..ClusterSpec::default() };
            let cluster = Cluster::start_uneven(&world, spec, |_| limits.bandwidth);
            sleep(until_mark(&cluster) + MARK - seconds(100.0)).await;
            let client = cluster.client(Lane::Reader).await;
            client.carrier().hold_field(Span::Hour).await.unwrap();
            sleep(until_mark(&cluster) - seconds(ahead)).await;
            let content = world.random_bytes(150_000);
            let publish = timeout(seconds(300.0), client.publish_bytes("memo", content.clone()));
            let key = publish.await.expect("it stands still").unwrap();
            assert_eq!(client.carrier().status().outage, Some(Outage::Full), "no hold fell back");
            assert!(client.fetch_bytes(&key).await.unwrap() == content);
        });
    });
}

#[test]
#[should_panic(expected = "B5063:")]
fn known_bug_b5063_no_visit_begins_during_a_hold() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        sleep(until_mark(&cluster) + MARK - seconds(20.0)).await;
        let client = visit(&cluster, Lane::Reader).await;
        client.carrier().hold_field(Span::Hour).await.unwrap();
        until_lane(&client, Lane::Field).await;
        skip(&cluster, &client, 3 * cluster.plan.grace);
        sleep(seconds(20.0)).await;
        assert!(step(&client).is_none(), "B5063: {:?}", step(&client));
    });
}
