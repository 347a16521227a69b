//! One server cannot use up another's time for second seals.

use futures::future::join_all;
use parking_lot::Mutex;
use shelf_net::{
    errand::Refusal,
    identity::{Identity, ServerId},
    permit::{Action, Permit},
    rpc::Peers,
};
use shelf_server::{courier::SealFor, holder::calls::Confirm};

use super::*;

/// Asks the cluster's first courier for second seals of a seed stripe.
struct Asker<'a> {
    cluster: &'a Cluster,
    peers: Peers,
}

impl<'a> Asker<'a> {
    /// It calls in the name of the cluster's `nth` middle.
    fn new(cluster: &'a Cluster, nth: usize) -> Self {
        let id = cluster.house(House::Middle).nth(nth).unwrap().id();
        let nobody = ServerId::of(&Identity::from_seed([0; 32]));
        Self { cluster, peers: Peers::new(cluster.world.machine(Some(id)).host(), nobody) }
    }

    async fn ask(&self, number: u128) -> Result<(), Refusal> {
        let (name, nonce) = (self.cluster.seed_stripes[0], number.to_le_bytes());
        let permit = Permit::new(&self.cluster.pass, Action::Seal(&name, &nonce));
        let seconder = self.cluster.house(House::Courier).next().unwrap().member.contact;
        let reply = self.peers.call(&seconder, &SealFor { name, nonce, permit }, 20 * SECOND).await;
        reply.map_err(|_| Refusal::Unreachable)?.map(drop)
    }
}

#[test]
fn b5023_a_server_that_floods_the_line_for_second_seals_keeps_nobody_else_out() {
    World::run(1, async |world| {
        world.set_conditions(Conditions { delay: SECOND / 4, ..Conditions::default() });
        let cluster = start(&world, 12);
        let (greedy, honest) = (Asker::new(&cluster, 0), Asker::new(&cluster, 1));
        let flood = join_all((0..600).map(|number| greedy.ask(number)));
        let later = async {
            sleep(SECOND / 2).await;
            honest.ask(1000).await
        };
        let (flooded, answer) = tokio::join!(flood, later);
        assert!(flooded.contains(&Err(Refusal::Busy)), "the line was never full");
        assert_eq!(answer, Ok(()));
    });
}

#[test]
fn b5023_a_permit_that_is_replayed_is_worked_for_once() {
    World::run(2, async |world| {
        let cluster = start(&world, 12);
        let confirms = Arc::new(Mutex::new(0));
        let tapped = confirms.clone();
        let _tap = world.tap(move |packet| *tapped.lock() += packet.calls::<Confirm>().count());
        let replayer = Asker::new(&cluster, 0);
        for _ in 0..3 {
            assert_eq!(join_all([7; 10].map(|it| replayer.ask(it))).await, [Ok(()); 10]);
        }
        assert!((1..=72).contains(&*confirms.lock()), "{} confirms", confirms.lock());
    });
}
