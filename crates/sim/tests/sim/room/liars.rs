//! Couriers and holders that lie about the room.

use super::*;

#[test]
fn a_keeper_of_reservations_that_refuses_all_stops_no_publish() {
    for rank in 0..2 {
        World::run(10, async |world| {
            let cluster = with_room(&world, 12, 10 * MB, 20);
            let roster = cluster.servers[0].directory().current();
            let keeper = cluster.server(&Placement::of(roster.ring(), 0).holders()[rank].id());
            let refused = Arc::new(Mutex::new(0));
            keeper.restart_answering(|_, router| {
                let refused = refused.clone();
                router.route::<ReserveRoom>(move |_, it: ReserveRoom| {
                    *refused.lock() += u32::from(it.request.stripes > 0);
                    std::future::ready(Err(Refusal::Full))
                });
            });
            // Enough to make the room contested, so that the keepers are asked.
            cluster.publish(&world.random_bytes(3 * MB)).await.unwrap();
            assert!(*refused.lock() > 0);
        });
    }
}

#[test]
fn two_keepers_that_make_up_uploads_stop_no_publish() {
    World::run(10, async |world| {
        let cluster = with_room(&world, 30, 15 * MB, 20);
        let roster = cluster.servers[0].directory().current();
        for keeper in &Placement::of(roster.ring(), 0).holders()[..2] {
            HolderLie::SignsAndDrops.start(cluster.server(&keeper.id()));
        }
        cluster.publish(&world.random_bytes(MB)).await.unwrap();
    });
}

#[test]
fn couriers_that_all_say_full_are_not_believed_without_the_holders() {
    let lies: [fn(&Errand) -> bool; 4] = [
        |_| true,
        |it| matches!(it, Errand::Store { .. }),
        |it| matches!(it, Errand::Seal { .. }),
        |it| matches!(it, Errand::Room { .. }),
    ];
    for is_refused in lies {
        World::run(13, async |world| {
            let cluster = with_room(&world, 12, 4 * MB, 20);
            let until = Instant::now() + 30 * SECOND;
            let lie: Lie = Arc::new(move |honest, errand| {
                let is_lie = is_refused(&errand) && Instant::now() < until;
                async move { if is_lie { Err(Refusal::Full) } else { honest.answer(errand).await } }
                    .boxed()
            });
            cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(lie.clone())));
            cluster.publish(&world.random_bytes(MB)).await.unwrap();
        });
    }
}

#[test]
fn couriers_that_never_stop_saying_full_only_make_the_network_busy() {
    for kind in ["measure", "store", "seal"] {
        World::run(13, async |world| {
            let cluster = with_room(&world, 12, 4 * MB, 20);
            let lie: Lie = Arc::new(move |honest, errand| {
                let is_lie = errand.kind() == kind;
                async move { if is_lie { Err(Refusal::Full) } else { honest.answer(errand).await } }
                    .boxed()
            });
            cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(lie.clone())));
            let outcome = cluster.publish(&world.random_bytes(3 * MB)).await;
            assert!(matches!(outcome, Err(PublishError::Busy)), "{kind}: {outcome:?}");
        });
    }
}

#[test]
fn a_courier_cannot_forge_or_choose_the_holders_word() {
    World::run(14, async |world| {
        let cluster = with_room(&world, 12, 4 * MB, 20);
        let signed = cluster.courier().answer(Errand::measure([1; 16], &cluster.pass)).await;
        let signed: Vec<SignedSlots> = wire::decode(&signed.unwrap()).unwrap();
        let roster = cluster.servers[0].directory().current();
        let proves = |nonce, signed: &[_]| Vacancy::proved(&roster, &nonce, signed).is_some();
        let mut forged = signed.clone();
        forged.iter_mut().for_each(|it| it.slots.usable = 0);
        assert!(proves([1; 16], &signed) && !proves([2; 16], &signed) && !proves([1; 16], &forged));
        assert!(!proves([1; 16], &signed[..4].repeat(2)));
    });
}
