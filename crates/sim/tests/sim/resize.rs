//! A store changes its size in place, on a disk that may lose power at any step.

use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rand::{SeedableRng, rngs::StdRng};
use shelf_format::{COLUMNS, CheckedBlock, Pass, Stripe, signing::SigningKey};
use shelf_server::holder::DiskState;
use shelf_sim::world::{SimDisk, Snapshot};
use shelf_sim::{Cluster, ClusterSpec, World};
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

/// R14. Whatever lies in the new part afterwards has come since.
#[test]
#[should_panic(expected = "B823:")]
fn known_bug_b823_a_growth_spreads_the_old_blocks_over_the_new_part() {
    let disk = SimDisk::new(store_with(SMALL, LARGE, &blocks(60)), StdRng::seed_from_u64(0));
    resize(&*disk, &key(), LARGE, [1; 32]).unwrap();
    let new_part = disk.snapshot().to_vec().split_off(disk_bytes_for(2 * SMALL) as usize);
    let moved = new_part.iter().filter(|it| **it != 0).count() / shelf_format::BLOCK_BYTES;
    assert!(moved > 30, "B823: {moved} blocks are in the new part");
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

fn ruin_page(disk: &SimDisk, offset: u64) {
    disk.write_at(offset + 100, &[1; 16]).and_then(|()| disk.sync()).unwrap();
}

#[test]
fn a_store_with_bad_headers_is_found_on_a_longer_disk_and_grows_whole() {
    let spare = disk_bytes_for(SMALL) - 4096;
    for (count, bad) in [(30, &[0][..]), (30, &[0, spare]), (0, &[0])] {
        let blocks = blocks(count);
        let disk = SimDisk::new(store_with(SMALL, LARGE, &blocks), StdRng::seed_from_u64(0));
        bad.iter().for_each(|offset| ruin_page(&disk, *offset));
        let damaged = disk.snapshot();
        assert!((SMALL..=508).contains(&slots_if_whole(&disk, &blocks)));
        disk.restore(damaged);
        assert_eq!(resize(&*disk, &key(), LARGE, [1; 32]).unwrap().blocks, count);
        assert_eq!(slots_if_whole(&disk, &blocks), LARGE);
    }
}

#[test]
fn a_store_with_a_bad_header_opens_after_a_killed_growth_erased_its_table() {
    let blocks = blocks(30);
    let disk = SimDisk::new(store_with(SMALL, LARGE, &blocks), StdRng::seed_from_u64(0));
    [0, 4096].into_iter().for_each(|offset| ruin_page(&disk, offset));
    assert_eq!(slots_if_whole(&disk, &blocks), SMALL);
}

#[test]
fn a_killed_resize_keeps_every_block_although_the_first_header_then_goes_bad() {
    // The last has two pages of table, of which a kill may leave either.
    for (from, to, count) in
        [(SMALL, LARGE, 30), (SMALL, LARGE, 0), (LARGE, SMALL, 30), (600, 5100, 2)]
    {
        let blocks = blocks(count);
        let before = store_with(from, from.max(to), &blocks);
        for (syncs, seed) in (0..7).flat_map(|syncs| (0..3).map(move |seed| (syncs, seed))) {
            let disk = SimDisk::new(before.clone(), StdRng::seed_from_u64(10 * syncs + seed));
            disk.lose_power_in_sync(syncs as usize, || ());
            assert!(matches!(resize(&*disk, &key(), to, [seed as u8; 32]), Err(StoreError::Io(_))));
            disk.power_on();
            ruin_page(&disk, 0);
            slots_if_whole(&disk, &blocks);
        }
    }
}

#[test]
fn a_shrunk_store_opens_although_its_first_header_is_the_old_one() {
    let blocks = blocks(30);
    for from in [SMALL + 9, LARGE] {
        let disk = SimDisk::new(store_with(from, from, &blocks), StdRng::seed_from_u64(0));
        let old = disk.snapshot().to_vec();
        let cut = |bytes: &[u8]| {
            let length = disk_bytes_for(SMALL);
            let cut = SimDisk::new(Snapshot::blank(length), StdRng::seed_from_u64(0));
            cut.write_at(0, &bytes[..length as usize]).unwrap();
            cut.write_at(0, &old[..4096]).and_then(|()| cut.sync()).unwrap();
            cut
        };
        assert!(matches!(Store::open(cut(&old), &key(), [1; 32]), Err(StoreError::Truncated)));
        resize(&*disk, &key(), SMALL, [1; 32]).unwrap();
        assert_eq!(slots_if_whole(&cut(&disk.snapshot().to_vec()), &blocks), SMALL);
    }
}

#[test]
fn a_store_of_another_identity_is_left_as_it_was() {
    let disk = SimDisk::new(store_with(SMALL, LARGE, &blocks(30)), StdRng::seed_from_u64(0));
    let other = StoreKey::derive(&SigningKey::from_seed([3; 32]));
    assert!(matches!(Store::open(disk.clone(), &other, [1; 32]), Err(StoreError::NotOurs)));
    assert_eq!(disk.bytes_written(), 0);
}

#[test]
fn a_store_whose_size_is_in_doubt_is_left_as_it_was() {
    let disk = SimDisk::new(store_with(SMALL, LARGE, &[]), StdRng::seed_from_u64(0));
    [0, disk_bytes_for(SMALL) - 4096].into_iter().for_each(|offset| ruin_page(&disk, offset));
    let written = disk.bytes_written();
    assert!(matches!(resize(&*disk, &key(), LARGE, [1; 32]), Err(StoreError::SizeInDoubt)));
    assert!(matches!(Store::open(disk.clone(), &key(), [1; 32]), Err(StoreError::SizeInDoubt)));
    assert_eq!(disk.bytes_written(), written);
}

#[test]
fn a_full_store_grows_and_keeps_every_block_wherever_the_power_fails() {
    let blocks = blocks(SMALL);
    let before = store_with(SMALL, LARGE, &blocks);
    for (syncs, seed) in (0..8).flat_map(|syncs| (0..3).map(move |seed| (syncs, seed))) {
        let disk = SimDisk::new(before.clone(), StdRng::seed_from_u64(10 * syncs + seed));
        disk.lose_power_in_sync(syncs as usize, || ());
        assert_eq!(resize(&*disk, &key(), LARGE, [seed as u8; 32]).is_ok(), syncs == 7);
        disk.power_on();
        assert!([SMALL, LARGE].contains(&slots_if_whole(&disk, &blocks)));
        assert_eq!(resize(&*disk, &key(), LARGE, [7; 32]).unwrap().blocks, SMALL);
        assert_eq!(slots_if_whole(&disk, &blocks), LARGE);
    }
}

#[test]
fn a_resize_on_a_disk_that_loses_writes_fails_and_loses_nothing() {
    let blocks = blocks(SMALL);
    for to in [SMALL + 9, LARGE] {
        let disk = SimDisk::new(store_with(SMALL, to, &blocks), StdRng::seed_from_u64(0));
        disk.set_losing_writes(true);
        assert!(matches!(resize(&*disk, &key(), to, [1; 32]), Err(StoreError::Io(_))));
        assert_eq!(slots_if_whole(&disk, &blocks), SMALL);
    }
}

#[test]
fn the_second_copies_that_a_killed_shrink_leaves_are_removed() {
    let blocks = blocks(SMALL - 2);
    let disk = SimDisk::new(store_with(2 * SMALL, 2 * SMALL, &blocks), StdRng::seed_from_u64(0));
    disk.lose_power_in_sync(2, || ());
    assert!(resize(&*disk, &key(), SMALL, [1; 32]).is_err());
    disk.power_on();
    let store = Store::open(disk.clone(), &key(), [2; 32]).unwrap();
    assert!(store.len() > blocks.len());
    store.remove_duplicates(&store.positions(..)).unwrap();
    assert_eq!(resize(&*disk, &key(), SMALL, [3; 32]).unwrap().blocks, blocks.len());
    assert_eq!(slots_if_whole(&disk, &blocks), SMALL);
}

/// A disk that will not read from within these bytes.
struct Unreadable(Arc<SimDisk>, Range<u64>);

impl Disk for Unreadable {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if self.1.contains(&offset) {
            Err(io::ErrorKind::Other.into())
        } else {
            self.0.read_at(offset, bytes)
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn len(&self) -> u64 {
        self.0.len()
    }
}

#[test]
fn passing_read_errors_at_a_start_lose_no_block() {
    let disk = SimDisk::new(store_with(SMALL, SMALL, &blocks(SMALL)), StdRng::seed_from_u64(0));
    let failing = Unreadable(disk.clone(), 4096..disk_bytes_for(SMALL / 2));
    drop(Store::open(Arc::new(failing), &key(), [1; 32]));
    let store = Store::open(disk, &key(), [2; 32]).unwrap();
    assert_eq!(store.len(), SMALL, "the rebuilt table calls unread slots free");
}

#[test]
fn slots_that_a_start_could_not_read_are_kept_from_puts_and_resizes_until_they_can_be() {
    let blocks = blocks(SMALL + 1);
    let (extra, blocks) = blocks.split_last().unwrap();
    let disk = SimDisk::new(store_with(SMALL, 2 * SMALL, blocks), StdRng::seed_from_u64(0));
    let failing = |from| Arc::new(Unreadable(disk.clone(), from..disk_bytes_for(SMALL / 2)));
    let store = Store::open(failing(4096), &key(), [1; 32]).unwrap();
    assert!(store.unlisted() > 0 && store.len() + store.unlisted() == SMALL);
    assert!(matches!(store.put(std::slice::from_ref(extra)), Err(StoreError::Full)));
    assert!(store.relist_readable().is_empty());
    drop(store);
    resize(&*failing(2 * 4096), &key(), 2 * SMALL, [2; 32]).unwrap();
    assert_eq!(slots_if_whole(&disk, blocks), 2 * SMALL);
}

#[test]
fn slots_that_a_start_could_not_read_are_listed_again_without_a_restart() {
    let blocks = blocks(SMALL - 1);
    let disk = SimDisk::new(store_with(SMALL, SMALL, &blocks), StdRng::seed_from_u64(0));
    let failing =
        Arc::new(Recovering(Unreadable(disk, 4096..disk_bytes_for(SMALL / 2)), false.into()));
    let store = Store::open(failing.clone(), &key(), [1; 32]).unwrap();
    let missing = blocks.len() - store.len();
    failing.1.store(true, Relaxed);
    assert!(missing > 0 && store.relist_readable().len() == missing);
    assert_eq!((store.unlisted(), store.room()), (0, 1));
    assert!(blocks.iter().all(|block| store.get(&block.address).unwrap().is_some()));
}

/// A disk that reads everything again once the flag is set.
struct Recovering(Unreadable, AtomicBool);

impl Disk for Recovering {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if self.1.load(Relaxed) {
            self.0.0.read_at(offset, bytes)
        } else {
            self.0.read_at(offset, bytes)
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn len(&self) -> u64 {
        self.0.len()
    }
}

#[test]
fn slots_that_a_start_could_not_read_raise_the_disks_alarm() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let holder = &cluster.servers[1];
        holder.restart_on(Arc::new(Unreadable(holder.disk.clone(), 4096..disk_bytes_for(20))));
        assert!(holder.store().unlisted() > 0);
        assert_eq!(holder.status().unwrap().disk, DiskState::LosingBlocks);
    });
}
