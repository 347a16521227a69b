//! How soon a launch orders its first tail. What follows is the wait for the beat, which hides it.

use std::sync::{Arc, OnceLock};

use shelf_client::carrier::paths;
use shelf_net::{host::Purpose, link::frame::Kind};
use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

const SECRET: [u8; 32] = [3; 32];
const ROUND_TRIP: f64 = 0.08;
/// Round trips: three to the guard, three for its dial and the usher's answer, and two to the usher
/// and back. Then come the usher's hold, and under four ticks in all.
const CALM_MAX: f64 = 8.0 * ROUND_TRIP + 0.4 + 4.0 * 0.05;

enum Fault {
    None,
    GuardIsKilled,
    UsherIsFrozen,
}

fn far() -> Conditions {
    Conditions { delay: seconds(ROUND_TRIP / 2.0), spread: Duration::ZERO, ..Conditions::default() }
}

/// The seconds from a start until the client has a leg that it can run.
fn until_first_order(fault: Fault) -> f64 {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 30, seed_stripes: 0, slots: 4, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        world.set_conditions(far());
        let (machine, roster) = (world.machine(None), cluster.network.directory().current());
        let guard = paths::guards(&SECRET, &roster, Lane::Reader)[0];
        let day = paths::day(&SECRET, machine.host().unix_time());
        let usher = paths::of_visit(&SECRET, &roster, &guard, day)[0].usher.unwrap();
        match fault {
            Fault::None => {}
            Fault::GuardIsKilled => cluster.server(&guard.contact.id).kill(),
            Fault::UsherIsFrozen => cluster.server(&usher).machine.pause(),
        }
        let (me, started, ordered) = (machine.id(), world.elapsed(), Arc::new(OnceLock::new()));
        let (first_run, mut visits_link) = (ordered.clone(), None);
        let _watching = world.tap(move |packet| {
            if packet.from != me || packet.purpose != Some(Purpose::ClientLink) {
                return;
            }
            if packet.visit_asked().is_some() {
                visits_link = Some(packet.connection);
            } else if visits_link == Some(packet.connection) && packet.bytes[0] == Kind::Run as u8 {
                first_run.get_or_init(|| packet.at);
            }
        });
        let _client = cluster.visitor(machine, Lane::Reader, None, SECRET);
        sleep(seconds(3.0)).await;
        (*ordered.get().expect("a leg runs") - started).as_secs_f64()
    })
}

#[test]
fn the_guard_dials_the_usher_while_its_welcome_is_on_the_way() {
    let wait = until_first_order(Fault::None);
    assert!(wait <= CALM_MAX, "{wait}");
}

#[test]
fn a_leg_that_is_built_does_not_wait_for_one_whose_usher_is_silent() {
    let wait = until_first_order(Fault::UsherIsFrozen);
    // The second pair's handshakes leave two ticks after the first's.
    assert!(wait <= CALM_MAX + 0.1, "{wait}");
}

#[test]
fn after_a_dead_guard_the_visit_connects_to_the_next_together_with_the_steady_link() {
    let wait = until_first_order(Fault::GuardIsKilled);
    // The refusal, and the steady link's own welcome.
    assert!(wait <= CALM_MAX + 3.0 * ROUND_TRIP, "{wait}");
}
