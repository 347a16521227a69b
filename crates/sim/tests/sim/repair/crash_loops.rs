//! A holder that crashes again and again is never silent for a whole grace period (B1702).

use super::*;

#[test]
fn it_is_dropped_and_repaired_and_comes_back_only_once_it_stays_up() {
    crate::in_parallel([(4, 45), (1, 10)], |&(up, down)| {
        World::run(1, async |world| {
            let grace = Duration::from_secs(60);
            let cluster = settled(&world, ClusterSpec { grace, ..ClusterSpec::default() }).await;
            let (holder, began) = (&cluster.servers[1], world.elapsed());
            let is_present =
                || cluster.servers[0].directory().current().member(&holder.id()).is_some();
            while world.elapsed() < began + 8 * grace {
                let is_due = world.elapsed() > began + 4 * grace;
                holder.kill();
                sleep(Duration::from_secs(down)).await;
                assert!(!is_due || !is_present() && short_of_copies(&cluster) == 0, "{down} s");
                holder.restart();
                sleep(Duration::from_secs(up)).await;
                assert!(!is_due || !is_present(), "back after {up} s");
            }
            sleep(grace).await;
            assert!(is_present());
        });
    });
}
