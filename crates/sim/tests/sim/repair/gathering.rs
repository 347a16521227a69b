//! Writes that pass over so many holders that the rest could destroy the stripe.

use std::{collections::BTreeMap, future::ready};

use bytes::Bytes;
use rand::Rng;
use shelf_format::{DATA_COLUMNS, PARITY_COLUMNS, Stripe};
use shelf_net::{
    errand::{Errand, Refusal},
    roster::Member,
    token::Payment,
};
use shelf_server::holder::calls::Put;

use super::*;

#[test]
fn b2400_a_stripe_that_three_quick_holders_could_destroy_waits_for_the_slow_ones() {
    World::run(1, async |world| {
        let spec = ClusterSpec { servers: 30, grace: P4, ..ClusterSpec::default() };
        let cluster = settled(&world, spec).await;
        let (all, roster) = (all_holders(&cluster), cluster.servers[0].directory().current());
        // The test's courier has the key of one of the first, and cannot call that.
        let (slow, quick) = all.split_at(16);
        let is_quick = |it: &Member| quick.iter().any(|server| server.id() == it.id());
        // Whether the quick are rightful holders of enough blocks, and whether three get nine.
        let judge = |filler: &[u8; 32]| {
            let (mut triples, mut well_placed) = (BTreeMap::<_, usize>::new(), 0);
            for address in addresses(Stripe::padded(&[], filler).name()) {
                let place = placement::Placement::of(roster.ring(), address.position());
                well_placed += usize::from(place.holders().iter().any(|it| is_quick(it)));
                let mut triple = Vec::from_iter(place.choose(is_quick).iter().map(|it| it.id()));
                triple.sort_unstable();
                *triples.entry(triple).or_default() += 1;
            }
            (well_placed >= DATA_COLUMNS, triples.values().any(|it| *it > PARITY_COLUMNS))
        };
        let [spread, gathered] = [false, true].map(|gathers| {
            let mut fillers = std::iter::repeat_with(|| world.rng().random());
            fillers.find(|it| judge(it) == (true, gathers)).unwrap()
        });
        let store = async |filler| {
            let (name, nonce, used) = (Stripe::padded(&[], &filler).name(), [1; 16], Bytes::new());
            let payment = Payment::Unlimited(cluster.pass.stamp(&name));
            let errand = Errand::Store { name, payment, filler, nonce, used };
            cluster.courier().answer(errand).await.map(drop)
        };

        for holder in slow {
            holder.restart_answering(|_, router| {
                router.route::<Put>(|_, _| ready(Err(Refusal::Unreachable)));
            });
        }
        sleep(PROMPT).await;
        assert_eq!(store(spread).await, Ok(()));
        assert_eq!(store(gathered).await, Err(Refusal::Unreachable), "B2400");
        slow.iter().for_each(|it| it.restart());
        sleep(PROMPT).await;
        assert_eq!(store(gathered).await, Ok(()));
    });
}
