//! A whole visit: its steps, its cost, and the waits in it.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use shelf_net::fast_start::{LENGTH, MARK, bytes_in, since_mark, steps};
use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

#[test]
fn a_visit_steps_down_on_the_marks_within_its_cost_and_is_quick_for_most_of_its_time() {
    for (lane, bytes) in [(Lane::Reader, MIB), (Lane::Pocket, 50_000)] {
        World::run(1, async |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let document = Document::publish(&cluster, bytes).await;
            go_wide(&world);
            let (machine, sent) = (world.machine(None), Arc::new(AtomicU64::new(0)));
            machine.jump_clock(7);
            let (id, count) = (machine.id(), sent.clone());
            let _meter = world.tap(move |it| {
                count.fetch_add(
                    it.bytes.len() as u64 * u64::from([it.from, it.to].contains(&id)),
                    Relaxed,
                );
            });
            let (client, began) = (cluster.visitor(machine, lane, None, [1; 32]), Instant::now());
            let (mut waits, mut seen) = (Vec::new(), Vec::new());
            let fetch = async {
                while began.elapsed() < LENGTH - seconds(20.0) {
                    let (wait, ()) = tokio::join!(document.wait(&client), sleep(seconds(17.3)));
                    waits.push(wait);
                }
            };
            let watch = async {
                while began.elapsed() < LENGTH {
                    if let Some(now) = step(&client).filter(|it| seen.last() != Some(it)) {
                        let late = since_mark(cluster.servers[0].machine.host().unix_time());
                        assert!(seen.is_empty() || late < MARK / 20, "{now} began {late:?} late");
                        seen.push(now);
                    }
                    sleep(seconds(0.1)).await;
                }
            };
            tokio::join!(fetch, watch);
            assert!(steps(lane).map(|it| it.lane).eq(seen) && step(&client).is_none());
            let steady = lane.monthly_bytes() / (30 * 24 * 3600) * began.elapsed().as_secs();
            let share = (sent.load(Relaxed) - steady) as f64 / bytes_in(lane, LENGTH) as f64;
            assert!((0.8..1.0).contains(&share), "{lane}: {share}");
            println!("{lane}: {} bytes, {waits:.2?}", sent.load(Relaxed));
            waits.sort();
            assert!(waits[waits.len() / 2] < seconds(5.0));
        });
    }
}

#[test]
fn a_fetch_at_launch_waits_for_the_visits_tails_even_if_the_steady_ones_come_first() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let document = Document::publish(&cluster, 1000).await;
        let _late = world.tap(|packet| {
            if packet.fast_start_asked().is_some() {
                packet.delay = seconds(3.5);
            }
        });
        let client = cluster.visitor(world.machine(None), Lane::Reader, None, [2; 32]);
        assert!(document.wait(&client).await > seconds(4.0));
        assert!(!client.carrier().fast_circuits().is_empty());
    });
}
