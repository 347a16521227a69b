//! Couriers that take circuits and cannot call the holders cost time, and never a true answer.

use std::{future::ready, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use shelf_client::{FetchError, PublishError};
use shelf_net::{
    errand::{Errand, Refusal},
    lane::Lane,
    roster::House,
};
use shelf_sim::{Cluster, ClusterSpec, World, cluster::Lie};
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

fn start(world: &World) -> Cluster {
    Cluster::start(world, ClusterSpec { servers: 30, seed_stripes: 8, ..ClusterSpec::default() })
}

fn set_lie(cluster: &Cluster, lie: Lie) {
    cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(lie.clone())));
}

#[test]
fn a_client_whose_couriers_both_cannot_dial_out_still_fetches_and_publishes() {
    crate::in_parallel([Lane::Pocket, Lane::Reader, Lane::Desk], |&lane| {
        World::run(1, async |world| {
            let cluster = start(&world);
            let content = world.random_bytes(10_000);
            let key = cluster.publish(&content).await.unwrap();
            let client = cluster.client(lane).await;
            let guard = client.carrier().paths()[0][0];
            for courier in client.carrier().couriers() {
                cluster.server(&courier).machine.cut_dials();
            }
            let fetched = timeout(60 * SECOND, client.fetch_bytes(&key)).await;
            assert_eq!(fetched.expect("P3").unwrap(), content, "{lane}");
            if lane != Lane::Pocket {
                let key = client.publish_bytes("memo", content.clone()).await.unwrap();
                assert_eq!(cluster.fetch(&key).await.unwrap(), content);
            }
            assert_eq!(client.carrier().paths()[0][0], guard);
        });
    });
}

#[test]
fn a_courier_that_cannot_dial_out_is_left_at_the_same_time_busy_or_idle_and_later_used_again() {
    let left_after = |is_busy: &bool| {
        World::run(2, async |world| {
            let cluster = start(&world);
            let key = cluster.publish(&world.random_bytes(1_000_000)).await.unwrap();
            let client = cluster.reader();
            sleep(10 * SECOND).await;
            let courier = cluster.server(&client.carrier().long_lived()[0].courier());
            let is_used = || client.carrier().couriers().contains(&courier.id());
            let wait_until = async |wanted| {
                let mut tenths = 0u32;
                while is_used() != wanted {
                    assert!(tenths < 3000, "in use: {}", !wanted);
                    sleep(SECOND / 10).await;
                    tenths += 1;
                }
                tenths
            };
            courier.machine.cut_dials();
            let fetches = join_all(is_busy.then(|| client.fetch_bytes(&key)));
            let (tenths, fetched) = tokio::join!(wait_until(false), fetches);
            assert!(fetched.iter().all(Result::is_ok));
            for _ in 0..60 {
                sleep(SECOND).await;
                assert!(!is_used());
            }
            courier.machine.heal();
            sleep(30 * SECOND).await;
            assert_eq!(courier.metric("courier_cut_off"), 0.0);
            tenths
        })
    };
    let times = crate::in_parallel([false, true], left_after);
    assert!(times[0] < 100 && times[0].abs_diff(times[1]) <= 2, "{times:?}");
}

#[test]
fn holders_that_were_not_reached_do_not_make_a_file_unreadable() {
    World::run(3, async |world| {
        let cluster = start(&world);
        let key = cluster.publish(&world.random_bytes(10_000)).await.unwrap();
        let cut_off = cluster.courier();
        cluster.house(House::Courier).next().unwrap().machine.cut_dials();
        set_lie(
            &cluster,
            Arc::new(move |honest, errand| {
                let is_check = matches!(errand, Errand::Check { .. });
                let courier = if is_check { cut_off.clone() } else { honest };
                async move { courier.answer(errand).await }.boxed()
            }),
        );
        let health = cluster.client(Lane::Desk).await.check(&key).await.unwrap();
        assert_eq!((health.unreadable, health.unchecked), (0, 3), "{health:?}");
    });
}

#[test]
fn one_couriers_word_does_not_make_a_file_unreadable() {
    World::run(4, async |world| {
        let cluster = start(&world);
        let key = cluster.publish(&world.random_bytes(10_000)).await.unwrap();
        let client = cluster.client(Lane::Desk).await;
        // It claims that every holder has answered, and that none has a copy.
        let nothing = || ready(Ok(shelf_net::wire::encode(&vec![0u8; 24]).into())).boxed();
        let courier = cluster.server(&client.carrier().long_lived()[0].courier());
        courier.set_courier_lie(Some(Arc::new(move |honest, errand| match errand {
            Errand::Check { .. } => nothing(),
            errand => async move { honest.answer(errand).await }.boxed(),
        })));
        let health = client.check(&key).await.unwrap();
        assert_eq!((health.unreadable, health.degraded, health.unchecked), (0, 0, 0));
    });
}

#[test]
fn when_holders_do_not_answer_nobody_is_told_that_data_is_missing() {
    World::run(5, async |world| {
        let cluster = start(&world);
        let key = cluster.publish(&"memo".into()).await.unwrap();
        set_lie(
            &cluster,
            Arc::new(|honest, errand| match errand {
                Errand::Read { .. } => ready(Err(Refusal::Unreachable)).boxed(),
                errand => async move { honest.answer(errand).await }.boxed(),
            }),
        );
        let error = cluster.fetch(&key).await.unwrap_err();
        assert!(matches!(error, FetchError::Unreachable), "{error}");
        let error = cluster.publish(&"another".into()).await.unwrap_err();
        assert!(matches!(error, PublishError::Unreachable), "{error}");
    });
}

#[test]
fn a_courier_that_hears_only_from_itself_does_not_say_that_there_are_no_randomizers() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { seed_stripes: 0, ..Default::default() });
        let courier = cluster.house(House::Courier).next().unwrap();
        let pick = async || {
            let (courier_part, errand) =
                (courier.with(|it| it.courier().clone()).unwrap(), Errand::pick(1, &cluster.pass));
            courier.machine.spawn(async move { courier_part.answer(errand).await }).await.unwrap()
        };
        assert_eq!(pick().await, Err(Refusal::NotFound));
        courier.machine.cut_dials();
        assert_eq!(pick().await, Err(Refusal::Unreachable));
    });
}
