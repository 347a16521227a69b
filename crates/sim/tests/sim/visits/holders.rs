//! What a visit's reads wait for at holders.

use std::sync::{Arc, OnceLock};

use futures::{FutureExt, TryStreamExt, future::join_all};
use shelf_format::StripeName;
use shelf_net::{errand::Errand, roster::House};
use shelf_sim::ClusterSpec;
use tokio::time::{sleep, sleep_until};

use super::*;

/// About what a search for spare copies takes.
const STALL: Duration = Duration::from_secs(12);

/// The wait for 6 MB after the burst, if no courier can read these stacks until [`STALL`] after the first try.
fn wait_with_stalls(stalled: &[usize]) -> Duration {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
        let document = Document::publish(&cluster, 6_000_000).await;
        let publication = cluster.client(Lane::Desk).await.open(&document.key).await.unwrap();
        let stacks: Vec<_> = publication.stacks().try_collect().await.unwrap();
        let ends =
            Arc::new(Vec::from_iter(stalled.iter().map(|at| (stacks[*at], OnceLock::new()))));
        for courier in cluster.house(House::Courier) {
            let ends = ends.clone();
            courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                let stripes = match &errand {
                    Errand::Read { stripes, .. } => &stripes[..],
                    _ => &[],
                };
                let end = ends.iter().find(|(stack, _)| stack.stripes() == stripes);
                let end = end.map(|(_, end)| *end.get_or_init(|| Instant::now() + STALL));
                async move {
                    sleep_until(end.unwrap_or_else(Instant::now)).await;
                    honest.answer(errand).await
                }
                .boxed()
            })));
        }
        go_wide(&world);
        let client = visit(&cluster, Lane::Reader).await;
        sleep(seconds(45.0)).await;
        document.wait(&client).await
    })
}

#[test]
fn b3162_a_fetch_reads_on_past_stacks_that_have_stalled() {
    let waits = crate::in_parallel([&[][..], &[1, 4]], |stalled| wait_with_stalls(stalled));
    println!("{waits:?}");
    assert!(waits[1] < waits[0] + STALL, "{waits:?}");
}

#[test]
fn b3360_among_many_holders_a_block_that_was_just_read_comes_no_sooner() {
    World::run(3, async |world| {
        let spec = ClusterSpec { servers: 750, slots: 20, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, spec);
        let [read, unread] = [(); 2].map(|()| [(); 4].map(|()| cluster.plant_random()));
        go_wide(&world);
        let client = visit(&cluster, Lane::Reader).await;
        while client.carrier().visit_circuits().is_empty() {
            sleep(seconds(0.1)).await;
        }
        let used = cluster.server(&client.carrier().visit_circuits()[0].courier());
        let courier = used.with(|it| it.courier().clone()).unwrap();
        let quick_share = async |stripes: [StripeName; 4]| {
            let is_quick = async |(stripe, column)| {
                let began = Instant::now();
                let read = Errand::Read { stripes: vec![stripe], column, offset: 0, len: 9 };
                courier.answer(read).await.unwrap();
                began.elapsed() < seconds(0.15)
            };
            let blocks = stripes.into_iter().flat_map(|it| (0..24).map(move |column| (it, column)));
            let are_quick = join_all(blocks.map(is_quick)).await;
            are_quick.iter().filter(|it| **it).count() as f64 / are_quick.len() as f64
        };
        // Each read draws one of a block's three holders.
        join_all([read; 5].map(&quick_share)).await;
        sleep(seconds(2.5)).await;
        let shares = join_all([read, unread].map(&quick_share)).await;
        println!("{shares:?}");
        assert!(shares[1] < 0.8, "it had connected to all already: {shares:?}");
        assert!(shares[0] < shares[1] + 0.2, "{shares:?}");
    });
}
