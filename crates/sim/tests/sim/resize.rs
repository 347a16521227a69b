//! A store changes its size in place, on a disk that may lose power at any step.

use std::sync::Arc;

use rand::{SeedableRng, rngs::StdRng};
use shelf_format::{COLUMNS, CheckedBlock, Pass, Stripe, signing::SigningKey};
use shelf_sim::world::{SimDisk, Snapshot};
use shelf_store::{Disk, Store, StoreError, StoreKey, disk_bytes_for, resize, resized_slots};

/// With one page of table, and with ten, which take the place of one slot more.
const SMALL: usize = 70;
const LARGE: usize = 4600;

fn key() -> StoreKey {
    StoreKey::derive(&SigningKey::from_seed([1; 32]))
}

fn blocks(count: usize) -> Vec<CheckedBlock> {
    let columns = |seed| {
        let stripe = Stripe::padded(&[], &[seed; 32]);
        let stamp = Pass::from_seed([2; 32]).stamp(&stripe.name());
        (0..COLUMNS as u8).map(move |column| stripe.block(column, stamp))
    };
    (0..).flat_map(columns).take(count).collect()
}

/// A store of `slots` with `blocks`, on a disk with room for `room` slots.
fn store_with(slots: usize, room: usize, blocks: &[CheckedBlock]) -> Snapshot {
    let blank =
        |slots| SimDisk::new(Snapshot::blank(disk_bytes_for(slots)), StdRng::seed_from_u64(0));
    let (made, disk) = (blank(slots), blank(room));
    Store::create(made.clone(), &key(), [1; 32]).unwrap().put(blocks).unwrap();
    disk.write_at(0, &made.snapshot().to_vec()).and_then(|()| disk.sync()).unwrap();
    disk.snapshot()
}

fn slots_if_whole(disk: &Arc<SimDisk>, blocks: &[CheckedBlock]) -> usize {
    let store = Store::open(disk.clone(), &key(), [9; 32]).unwrap();
    assert!(blocks.iter().all(|block| store.get(&block.address).unwrap().as_ref() == Some(block)));
    store.slots()
}

#[test]
fn a_resize_keeps_every_block_wherever_the_power_fails() {
    let blocks = blocks(SMALL - 2);
    for (from, to) in [(SMALL, LARGE), (LARGE, SMALL), (SMALL, SMALL + 9), (SMALL + 9, SMALL)] {
        let before = store_with(from, from.max(to), &blocks);
        for (syncs, seed) in (0..8).flat_map(|syncs| (0..3).map(move |seed| (syncs, seed))) {
            let disk = SimDisk::new(before.clone(), StdRng::seed_from_u64(10 * syncs + seed));
            disk.lose_power_in_sync(syncs as usize, || ());
            let outcome = resize(&*disk, &key(), to, [seed as u8; 32]);
            assert_eq!(outcome.is_ok(), syncs == 7, "a resize syncs seven times");
            disk.power_on();
            assert!([from, to].contains(&slots_if_whole(&disk, &blocks)));
            // A crash can leave a block in two slots, which a store this full cannot shrink with.
            if to > from || outcome.is_ok() {
                resize(&*disk, &key(), to, [7; 32]).unwrap();
                assert_eq!(slots_if_whole(&disk, &blocks), to);
            }
        }
    }
}

#[test]
fn a_size_that_the_blocks_do_not_fit_changes_nothing() {
    let before = store_with(SMALL, SMALL, &blocks(30));
    let disk = SimDisk::new(before, StdRng::seed_from_u64(0));
    assert!(matches!(resize(&*disk, &key(), 29, [1; 32]), Err(StoreError::Full)));
    assert_eq!(disk.bytes_written(), 0);
}

#[test]
fn a_full_size_store_gets_within_a_step_of_any_size() {
    for slots_max in (1_000_000..60_000_000).step_by(999_331) {
        let slots = resized_slots(7_300_000, slots_max).unwrap();
        assert!(disk_bytes_for(slots_max) - disk_bytes_for(slots) < 170_000_000);
    }
    assert_eq!(resized_slots(600, 500), None);
}
