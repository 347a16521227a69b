//! Writes that pass over so many holders that the rest could destroy the stripe.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::Rng;
use shelf_format::{DATA_COLUMNS, PARITY_COLUMNS, Stripe};
use shelf_net::{errand::Errand, roster::Member, token::Payment};

use super::*;

#[test]
fn b2400_a_stripe_that_three_quick_holders_could_destroy_waits_for_the_slow_ones() {
    World::run(1, async |world| {
        let spec = ClusterSpec { servers: 30, grace: P4, ..ClusterSpec::default() };
        let cluster = settled(&world, spec).await;
        let (all, roster) = (all_holders(&cluster), cluster.servers[0].directory().current());
        let (quick, slow) = all.split_at(4);
        let is_quick = |it: &Member| quick.iter().any(|server| server.id() == it.id());
        // A stripe with enough rightful holders among the quick, of whom three get nine blocks.
        let gathers = |filler: &[u8; 32]| {
            let (mut triples, mut well_placed) = (BTreeMap::<_, usize>::new(), 0);
            for address in addresses(Stripe::padded(&[], filler).name()) {
                let place = placement::Placement::of(roster.ring(), address.position());
                well_placed += usize::from(place.holders().iter().any(|it| is_quick(it)));
                let mut triple = Vec::from_iter(place.choose(is_quick).iter().map(|it| it.id()));
                triple.sort_unstable();
                *triples.entry(triple).or_default() += 1;
            }
            well_placed >= DATA_COLUMNS && triples.values().any(|it| *it > PARITY_COLUMNS)
        };
        let filler = std::iter::repeat_with(|| world.rng().random()).find(gathers).unwrap();
        let (name, courier) = (Stripe::padded(&[], &filler).name(), cluster.courier());
        let store = || {
            let payment = Payment::Unlimited(cluster.pass.stamp(&name));
            courier.answer(Errand::Store {
                name,
                payment,
                filler,
                nonce: [1; 16],
                used: Bytes::new(),
            })
        };

        slow.iter().for_each(|it| it.kill());
        // A courier's first tries run out of time, while it learns who does not answer.
        for _ in 0..4 {
            assert!(store().await.is_err(), "B2400: it was stored");
        }
        assert!(addresses(name).all(|it| holders(&cluster, &it).len() >= 3));
        slow.iter().for_each(|it| it.restart());
        sleep(4 * PROMPT).await;
        store().await.unwrap();
    });
}
