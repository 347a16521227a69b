//! A line that all holders share, as the servers of one provider do, and that is briefly too narrow.

use futures::future::join_all;
use parking_lot::Mutex;
use shelf_net::host::Purpose;
use shelf_sim::{ClusterSpec, world::Tap};
use tokio::time::{sleep, timeout};

use super::*;

const VISITORS: usize = 12;
const FILE_BYTES: usize = 300_000;
const PAUSE: f64 = 4.0;
/// What their reads take from holders, in bytes a second.
const NEED: f64 = 3.0 * (VISITORS * FILE_BYTES) as f64 / (PAUSE + 1.5);

/// Makes all calls queue for one line, whose bytes a second follow the seconds from now.
fn share_a_line(world: &World, rate: impl Fn(u64) -> f64 + Send + 'static) -> Tap {
    let began = world.elapsed();
    let mut free_at = began;
    world.tap(move |packet| {
        if packet.purpose == Some(Purpose::Calls) {
            free_at = packet.at.max(free_at);
            free_at += seconds(packet.bytes.len() as f64 / rate((free_at - began).as_secs()));
            packet.delay += Duration::from_millis((free_at - packet.at).as_millis() as u64);
        }
    })
}

/// The longest wait of those that ended in each 10 s, on a line of `usual` times the [`NEED`].
/// From 10 to 20 s it has `in_dip` times that.
fn waits_around_a_dip(usual: f64, in_dip: f64) -> Vec<Option<Duration>> {
    World::run(1, async |world| {
        let spec = ClusterSpec {
            servers: 90,
            slots: 160,
            grace: seconds(300.0),
            ..ClusterSpec::default()
        };
        let cluster = Cluster::start(&world, spec);
        let mut documents = Vec::new();
        for _ in 0..VISITORS {
            documents.push(Document::publish(&cluster, FILE_BYTES).await);
        }
        go_wide(&world);
        let clients = join_all((0..VISITORS).map(|_| visit(&cluster, Lane::Reader))).await;
        sleep(seconds(20.0)).await;
        let rate = move |second| NEED * if (10..20).contains(&second) { in_dip } else { usual };
        let (_line, began) = (share_a_line(&world, rate), Instant::now());
        let longest = Mutex::new(vec![None; 8]);
        let read_on = async |client: &SimClient| {
            let mut rng = world.rng();
            loop {
                sleep(seconds(2.0 * PAUSE * rng.random::<f64>())).await;
                let (document, asked) =
                    (&documents[rng.random_range(0..documents.len())], Instant::now());
                if client.fetch_bytes(&document.key).await.is_ok() {
                    let slot = &mut longest.lock()[began.elapsed().as_secs() as usize / 10];
                    *slot = Some(asked.elapsed()).max(*slot);
                }
            }
        };
        let _ = timeout(seconds(79.0), join_all(clients.iter().map(read_on))).await;
        longest.into_inner()
    })
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
#[should_panic(expected = "B5602:")]
fn known_bug_b5602_reads_recover_soon_after_the_holders_line_has_been_too_narrow() {
    let runs = crate::in_parallel([12.0, 0.5], |&in_dip| waits_around_a_dip(12.0, in_dip));
    let is_quick = |wait: &Option<Duration>| wait.is_some_and(|it| it < seconds(5.0));
    assert!(runs[0].iter().all(is_quick), "with no dip: {:.1?}", runs[0]);
    assert!(runs[1][6..].iter().all(is_quick), "B5602: {:.1?}", runs[1]);
}
