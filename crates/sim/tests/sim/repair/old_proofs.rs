//! A surplus copy goes only on what its provers have just said (B2700).

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use shelf_server::repair::calls::{Prove, Which};

use super::*;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// What the simulator's check of R17 allows.
const PROOF_TIME: Duration = Duration::from_secs(2);

#[test]
fn b2700_one_slow_prover_does_not_age_the_word_of_the_others() {
    crate::in_parallel(1..4, |seed| {
        World::run(*seed, async |world| {
            let cluster = settled(&world, ClusterSpec::default()).await;
            let (leaver, slow) = (&cluster.servers[1], &cluster.servers[2]);
            slow.machine.set_job_time(Duration::from_secs(4));
            let asked_at = Arc::new(Mutex::new(BTreeMap::new()));
            let (seen, from) = (asked_at.clone(), leaver.machine.id());
            let _tap = world.tap(move |packet| {
                let proofs = packet.calls::<Prove>().flat_map(|call| call.addresses);
                let listings = packet.calls::<Which>().flat_map(|call| call.0);
                for position in proofs.map(|it| it.position()).chain(listings) {
                    if packet.from == from {
                        seen.lock().insert((position, packet.to), packet.at);
                    }
                }
            });
            let mut held =
                Vec::from_iter(blocks(&cluster).filter(|it| leaver.store().contains(it)));
            leaver.with(|server| server.retire());
            let deadline = world.elapsed() + P4;
            while !held.is_empty() {
                assert!(world.elapsed() < deadline, "{} blocks stay", held.len());
                sleep(LOOK_EVERY).await;
                for erased in held.extract_if(.., |it| !leaver.store().contains(it)) {
                    for prover in
                        holders(&cluster, &erased).iter().filter(|it| it.id() != slow.id())
                    {
                        let at =
                            asked_at.lock().get(&(erased.position(), prover.machine.id())).copied();
                        let age = at.map(|at| world.elapsed() - at);
                        assert!(
                            age.is_none_or(|age| age <= PROOF_TIME + 2 * LOOK_EVERY),
                            "{age:?}"
                        );
                    }
                }
            }
        });
    });
}
