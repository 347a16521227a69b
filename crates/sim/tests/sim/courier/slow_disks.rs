//! Writes past holders that answer pings while their disks are slow or hang.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use shelf_format::{COLUMNS, Stripe};
use shelf_net::{
    errand::{Errand, Refusal},
    roster::House,
    token::Payment,
};
use shelf_sim::World;
use tokio::time::{Instant, sleep};

use super::fleet::{Conduct, Fleet, MS, NONCE, Seat, addresses};

/// A little over the wait for one holder that stalls.
const ONE_WAIT: Duration = Duration::from_millis(2900);

/// A fleet in which the disks of a tenth of the servers have just begun to hang.
fn fleet_with_hung_disks(world: &World) -> Fleet {
    let fleet = Fleet::new(world, 30, 2 * MS);
    hung(&fleet).for_each(|seat| seat.machine.set_disk_hung(true));
    fleet
}

/// They are of one house, so each is often the fallback of another.
fn hung(fleet: &Fleet) -> impl Iterator<Item = &Seat> {
    fleet.house(House::Courier).take(3)
}

#[test]
fn b5050_a_courier_waits_for_a_stalled_holder_once() {
    World::run(1, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        fleet.publish(1).await;
        // Their disks keep up, so they do not say that they are slow.
        hung(&fleet).for_each(|seat| seat.behave(Conduct::Dawdles));
        let stripe = fleet.stage().await.unwrap();
        let began = Instant::now();
        fleet.seal(&stripe).await.unwrap();
        fleet.publish(1).await;
        assert!(began.elapsed() < 2000 * MS, "three writes took {:?}", began.elapsed());

        hung(&fleet).for_each(|seat| seat.behave(Conduct::Honest));
        let moved = fleet.metric("writes_moved");
        fleet.publish(2).await;
        assert_eq!(fleet.metric("writes_moved"), moved, "those that have recovered sign at once");
    });
}

#[test]
fn b5050_a_holder_whose_disk_is_behind_says_so_at_once_and_is_sent_no_block_for_a_seal() {
    World::run(2, async |world| {
        let fleet = fleet_with_hung_disks(&world);
        fleet.stage().await.unwrap();
        // The courier forgets who stalled.
        sleep(Duration::from_secs(120)).await;
        let began = Instant::now();
        let stripe = fleet.stage().await.unwrap();
        let puts = || hung(&fleet).map(|seat| seat.watch.puts.load(Relaxed)).sum::<usize>();
        let puts_before = puts();
        fleet.seal(&stripe).await.unwrap();
        assert!(began.elapsed() < 500 * MS, "{:?}", began.elapsed());
        assert_eq!(puts(), puts_before);
    });
}

#[test]
fn b4141_a_seal_waits_once_for_holders_that_lack_the_block() {
    World::run(3, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        let stripe = fleet.stage().await.unwrap();
        let slow = hung(&fleet).next().unwrap();
        addresses(&stripe).for_each(|address| slow.store.remove(&address).unwrap());
        slow.machine.set_disk_hung(true);
        let began = Instant::now();
        fleet.seal(&stripe).await.unwrap();
        assert!(began.elapsed() < ONE_WAIT, "{:?}", began.elapsed());
    });
}

#[test]
fn b2401_a_store_that_is_repeated_sends_only_what_holders_lack() {
    World::run(4, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        let (used, filler) = (world.random_bytes(1000), [1; 32]);
        let name = Stripe::padded(&used, &filler).name();
        let payment = Payment::Unlimited(fleet.pass.stamp(&name));
        let store = Errand::Store { name, payment, filler, nonce: NONCE, used };
        fleet.house(House::Middle).for_each(|seat| seat.machine.set_disk_hung(true));
        assert_eq!(fleet.ask(store.clone()).await, Err(Refusal::Unreachable));

        fleet.house(House::Middle).for_each(|seat| seat.machine.set_disk_hung(false));
        sleep(Duration::from_secs(1)).await;
        let puts = fleet.total(|it| &it.puts);
        assert!(puts > 2 * COLUMNS);
        fleet.ask(store).await.unwrap();
        assert_eq!(fleet.total(|it| &it.puts), puts);
    });
}
