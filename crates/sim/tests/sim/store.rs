//! The slot store on a disk that loses power, rots and is seized.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use shelf_format::{
    COLUMNS, CheckedBlock, Pass, STRIPE_DATA_BYTES, Stripe, looks_random, signing::SigningKey,
};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    world::{SimDisk, Snapshot},
};
use shelf_store::{Disk, Records, SLOT_BYTES, Store, StoreError, StoreKey, disk_bytes_for, scan};
use tokio::time::sleep;

const PAGE: u64 = 4096;

fn key() -> StoreKey {
    StoreKey::derive(&SigningKey::from_seed([1; 32]))
}

fn blank(len: u64, seed: u64) -> Arc<SimDisk> {
    SimDisk::new(Snapshot::blank(len), StdRng::seed_from_u64(seed))
}

fn new_store(slots: usize, seed: u8) -> (Arc<SimDisk>, Store) {
    let disk = blank(disk_bytes_for(slots), seed.into());
    (disk.clone(), Store::create(disk, &key(), [seed; 32]).unwrap())
}

fn reopen(disk: &Arc<SimDisk>) -> Store {
    Store::open(disk.clone(), &key(), [99; 32]).unwrap()
}

fn columns(stripe: &Stripe) -> Vec<CheckedBlock> {
    let stamp = Pass::from_seed([2; 32]).stamp(&stripe.name());
    (0..COLUMNS as u8).map(|column| stripe.block(column, stamp)).collect()
}

fn blocks(count: usize) -> Vec<CheckedBlock> {
    (0..).flat_map(|n| columns(&Stripe::padded(&[], &[n; 32]))).take(count).collect()
}

fn overwrite(disk: &SimDisk, offset: u64, bytes: &[u8]) {
    disk.write_at(offset, bytes).and_then(|()| disk.sync()).unwrap();
}

fn holds(store: &Store, block: &CheckedBlock) -> bool {
    store.get(&block.address).is_ok_and(|found| found.as_ref() == Some(block))
}

#[test]
fn it_fills_to_the_last_slot_and_evicts_nothing() {
    let (disk, store) = new_store(30, 1);
    let blocks = blocks(31);
    store.put(&blocks[..29]).unwrap();
    assert!(matches!(store.put(&blocks[29..]), Err(StoreError::Full)));
    assert_eq!(store.len(), 29, "a refused group leaves nothing");
    store.put(&[&blocks[..30], &blocks[29..30]].concat()).unwrap();

    let store = reopen(&disk);
    assert_eq!((store.len(), store.room()), (30, 0));
    assert!(blocks[..30].iter().all(|block| holds(&store, block)));
    let positions: BTreeSet<_> =
        blocks[..30].iter().map(|block| block.address.position()).collect();
    assert_eq!(store.positions(..), Vec::from_iter(positions));
    assert_eq!(store.address_at(blocks[7].address.position()).unwrap(), Some(blocks[7].address));
}

#[test]
fn power_cuts_lose_no_acknowledged_block_and_list_no_torn_one() {
    let pool = blocks(72);
    for seed in 0..6 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (disk, mut store) = new_store(80, seed as u8);
        let mut durable = BTreeMap::new();
        for _ in 0..40 {
            disk.lose_power_in_sync(rng.random_range(0..6), || {});
            let mut outcome = Ok(());
            while outcome.is_ok() {
                let group: Vec<_> = pool.choose_multiple(&mut rng, 4).cloned().collect();
                if rng.random_bool(0.7) {
                    durable.remove(&group[0].address);
                    outcome = store.remove(&group[0].address);
                } else {
                    outcome = store.put(&group).inspect(|()| {
                        durable.extend(group.into_iter().map(|block| (block.address, block)));
                    });
                }
            }
            disk.power_on();
            store = Store::open(disk.clone(), &key(), rng.random()).unwrap();
            assert!(durable.values().all(|block| holds(&store, block)), "seed {seed}");
            assert_eq!(scan(&*disk, &key(), |_, _| {}).unwrap().damaged, 0, "seed {seed}");
        }
    }
}

#[test]
fn a_ruined_page_costs_at_most_the_block_that_it_is_in() {
    let (disk, store) = new_store(4, 1);
    let blocks = blocks(4);
    store.put(&blocks).unwrap();
    let whole = disk.snapshot();
    let slots = 2 * PAGE..2 * PAGE + 4 * SLOT_BYTES as u64;
    for offset in (0..disk.len()).step_by(PAGE as usize) {
        disk.restore(whole.clone());
        overwrite(&disk, offset + 100, &[0; 16]);
        let store = reopen(&disk);
        let lost: Vec<_> = blocks.iter().filter(|block| !holds(&store, block)).collect();
        assert_eq!(lost.len(), usize::from(slots.contains(&offset)), "at {offset}");
        let positions: Vec<_> = lost.iter().map(|block| block.address.position()).collect();
        assert_eq!(store.take_damaged(), positions);
        assert_eq!(reopen(&disk).len(), 4 - lost.len(), "the loss is remembered");
        store.put(&blocks).unwrap();
        assert!(blocks.iter().all(|block| holds(&store, block)));
    }
}

#[test]
fn putting_a_rotten_block_again_replaces_it() {
    let (disk, store) = new_store(1, 1);
    let blocks = blocks(1);
    store.put(&blocks).unwrap();
    overwrite(&disk, 5 * PAGE, &[0; 16]);
    store.put(&blocks).unwrap();
    assert!(holds(&reopen(&disk), &blocks[0]));
}

#[test]
fn a_removed_block_cannot_be_recovered_with_the_key() {
    let (disk, store) = new_store(4, 1);
    let blocks = blocks(2);
    store.put(&blocks).unwrap();
    store.remove(&blocks[0].address).unwrap();
    // With its table gone, the store tries every slot.
    overwrite(&disk, PAGE, &[0; 16]);
    assert_eq!(reopen(&disk).positions(..), [blocks[1].address.position()]);
}

#[test]
fn a_blank_foreign_or_cut_disk_is_an_error_and_stays_untouched() {
    let open = |disk: &Arc<SimDisk>, key: &StoreKey| {
        let written = disk.bytes_written();
        let error = Store::open(disk.clone(), key, [0; 32]).err();
        assert_eq!(disk.bytes_written(), written);
        error
    };
    for len in [0, 100, disk_bytes_for(4)] {
        assert!(matches!(open(&blank(len, 1), &key()), Some(StoreError::NotOurs)));
    }
    let (disk, _) = new_store(4, 1);
    let stranger = StoreKey::derive(&SigningKey::from_seed([9; 32]));
    assert!(matches!(open(&disk, &stranger), Some(StoreError::NotOurs)));
    let cut = blank(disk_bytes_for(3), 1);
    overwrite(&cut, 0, &disk.snapshot().to_vec()[..cut.len() as usize]);
    assert!(matches!(open(&cut, &key()), Some(StoreError::Truncated)));
}

#[test]
fn a_store_is_given_up_only_while_it_is_empty() {
    let ((_, store), block) = (new_store(4, 1), blocks(1));
    assert_eq!(store.give_up(|| Err("it stays")), Some(Err("it stays")));
    store.put(&block).unwrap();
    assert_eq!(store.give_up(|| Err("it must not be asked")), None);
    store.remove(&block[0].address).unwrap();
    assert_eq!(store.give_up(|| Ok::<_, ()>(())), Some(Ok(())));
    assert!(store.room() == 0 && matches!(store.put(&block), Err(StoreError::Full)));
}

#[test]
fn a_read_only_disk_serves_and_refuses_writes() {
    let (disk, store) = new_store(4, 1);
    let blocks = blocks(2);
    store.put(&blocks[..1]).unwrap();
    disk.set_read_only(true);
    let store = reopen(&disk);
    assert!(matches!(store.put(&blocks[1..]), Err(StoreError::Io(_))));
    assert!(holds(&store, &blocks[0]) && !store.contains(&blocks[1].address));
    assert_eq!(store.room(), 3);
}

/// While its flag is set, only the first header can be read.
struct Flaky(Arc<SimDisk>, AtomicBool);

impl Disk for Flaky {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if self.1.load(Relaxed) && offset > 0 {
            Err(io::Error::other(""))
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
fn a_spell_of_read_errors_destroys_nothing() {
    let (disk, _) = new_store(2, 1);
    let flaky = Arc::new(Flaky(disk.clone(), false.into()));
    let store = Store::open(flaky.clone(), &key(), [3; 32]).unwrap();
    let blocks = blocks(3);
    store.put(&blocks[..1]).unwrap();
    flaky.1.store(true, Relaxed);
    assert!(store.get(&blocks[0].address).is_err());
    assert!(!store.contains(&blocks[0].address), "so that repair brings another copy");
    assert!(matches!(store.put(&blocks[1..2]), Err(StoreError::Io(_))), "it was not read back");
    flaky.1.store(false, Relaxed);
    store.put(&blocks[1..2]).unwrap();
    flaky.1.store(true, Relaxed);
    assert!(matches!(store.put(&blocks[2..]), Err(StoreError::Full)));
    assert!(holds(&reopen(&disk), &blocks[0]));
}

#[test]
fn zeros_from_a_hostile_publisher_leave_only_noise() {
    let (disk, store) = new_store(40, 1);
    let zeros = columns(&Stripe::encode(vec![0; STRIPE_DATA_BYTES].into()));
    assert!(!looks_random(&zeros[0].data));
    store.put(&zeros).unwrap();
    store.remove(&zeros[0].address).unwrap();
    let image = disk.snapshot().to_vec();
    assert!(image.chunks(PAGE as usize).all(looks_random));
    let pieces = image.as_chunks::<16>().0;
    assert_eq!(BTreeSet::from_iter(pieces).len(), pieces.len(), "nothing repeats");
    let name = &zeros[0].address.stripe.0[..8];
    assert!(image.windows(8).all(|window| window != name));
}

#[test]
fn slots_say_nothing_of_the_order_of_arrival() {
    /// How far the slots of neighbours in time are from being independent, in deviations.
    fn leak(slots: &[u32], range: u32) -> f64 {
        let centred = |value: f64, range: f64| (value / range - 0.5) * 12_f64.sqrt();
        let place = |n: usize| centred(slots[n].into(), range.into());
        let count = slots.len() as f64;
        let with_time: f64 = (0..slots.len()).map(|n| place(n) * centred(n as f64, count)).sum();
        let with_last: f64 = (1..slots.len()).map(|n| place(n) * place(n - 1)).sum();
        with_time.abs().max(with_last.abs()) / count.sqrt()
    }
    let (disk, store) = new_store(600, 1);
    let blocks = blocks(480);
    blocks.chunks(COLUMNS).for_each(|stripe| store.put(stripe).unwrap());
    let mut slot_of = BTreeMap::new();
    scan(&*disk, &key(), |slot, block| assert!(slot_of.insert(block.address, slot).is_none()))
        .unwrap();
    let slots: Vec<_> = blocks.iter().map(|block| slot_of[&block.address]).collect();
    assert!(leak(&slots, 600) < 4.0);
    assert!(leak(&Vec::from_iter(0..480), 600) > 10.0, "the test must catch a log");
}

#[test]
fn rot_in_both_headers_loses_nothing_and_is_mended() {
    let ((disk, store), blocks) = (new_store(10, 1), blocks(5));
    store.put(&blocks).unwrap();
    // In the second round the table is gone too, so only mended headers can open the store.
    for offsets in [&[0, disk.len() - PAGE][..], &[PAGE]] {
        offsets.iter().for_each(|offset| overwrite(&disk, *offset, &[0; 8]));
        let store = reopen(&disk);
        assert!(blocks.iter().all(|block| holds(&store, block)));
    }
}

#[test]
fn a_disk_that_drops_out_during_a_start_is_not_taken_for_empty() {
    let ((disk, store), blocks) = (new_store(30, 1), blocks(10));
    store.put(&blocks).unwrap();
    let opened = Store::open(Arc::new(Flaky(disk.clone(), true.into())), &key(), [2; 32]);
    let store = reopen(&disk);
    assert!(blocks.iter().all(|block| holds(&store, block)));
    assert!(matches!(opened, Err(StoreError::Io(_))));
}

#[test]
fn a_search_by_next_column_reads_each_label_once_and_then_only_those_that_match() {
    struct Counting(Arc<SimDisk>, AtomicUsize);
    impl Disk for Counting {
        fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
            self.1.fetch_add(1, Relaxed);
            self.0.read_at(offset, bytes)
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

    let ((disk, store), blocks) = (new_store(700, 1), blocks(600));
    store.put(&blocks[..590]).unwrap();
    let disk = Arc::new(Counting(disk, AtomicUsize::new(0)));
    let store = Store::open(disk.clone(), &key(), [2; 32]).unwrap();
    store.put(&blocks[590..]).unwrap();
    let removed: Vec<_> = blocks[..100].iter().map(|block| block.address).collect();
    store.remove_all(&removed).unwrap();

    let wanted = |position: u64| position >> 60 == 3;
    let addresses = blocks[100..].iter().map(|block| block.address);
    let expected = BTreeSet::from_iter(addresses.filter(|it| wanted(it.next_column().position())));
    let reads_of_a_search = || {
        let (mut found, mut from) = (BTreeSet::new(), Some(0));
        disk.1.store(0, Relaxed);
        while let Some(slot) = from {
            let step;
            (step, from) = store.search_next_columns(slot, wanted);
            found.extend(step);
        }
        assert_eq!(found, expected);
        disk.1.load(Relaxed)
    };
    assert_eq!(store.unread(), 490);
    assert!((490..500).contains(&reads_of_a_search()));
    assert_eq!(reads_of_a_search(), expected.len());
}

#[test]
fn a_write_that_the_disk_loses_is_an_error() {
    let ((disk, store), blocks) = (new_store(4, 1), blocks(1));
    disk.set_losing_writes(true);
    assert!(matches!(store.put(&blocks), Err(StoreError::Io(_))));
    assert_eq!((store.len(), store.room()), (0, 4));

    let mut records = Records::open(disk, &key(), [1; 32]).unwrap();
    assert!(matches!(records.put(vec!["a token".into()]), Err(StoreError::Io(_))));
}

#[test]
fn a_block_that_was_unreadable_for_a_while_ends_up_in_one_slot() {
    for fails_during_put in [false, true] {
        let ((disk, store), blocks) = (new_store(4, 1), blocks(2));
        store.put(&blocks).unwrap();
        disk.set_failing_reads(true);
        assert!(blocks.iter().all(|block| store.get(&block.address).is_err()));
        disk.set_failing_reads(fails_during_put);
        // Nothing is signed for that could not be read back.
        assert_eq!(store.put(&blocks).is_err(), fails_during_put);
        disk.set_failing_reads(false);
        if fails_during_put {
            store.put(&blocks).unwrap();
        }
        for store in [store, reopen(&disk)] {
            assert_eq!((store.len(), store.room()), (2, 2));
            assert!(blocks.iter().all(|block| holds(&store, block)));
        }
    }
}

/// The slots that the table calls free, and whose label the store's key opens all the same.
fn strays_under(disk: &SimDisk, key: &StoreKey) -> usize {
    let copy = SimDisk::new(disk.snapshot(), StdRng::seed_from_u64(0));
    let listed = || scan(&*copy, key, |_, _| {}).unwrap().intact;
    let before = listed();
    // A store whose table is ruined lists every slot that opens. One page has all of a small table.
    overwrite(&copy, PAGE, &[0; PAGE as usize]);
    listed() - before
}

fn strays(disk: &SimDisk) -> usize {
    strays_under(disk, &key())
}

#[test]
fn b5036_a_start_erases_the_labels_that_a_power_cut_left_in_free_slots() {
    let (blocks, mut cuts_with_strays) = (blocks(12), 0);
    for (seed, syncs) in (0..8).flat_map(|seed| (0..3).map(move |syncs| (seed, syncs))) {
        let (disk, store) = new_store(40, seed);
        store.put(&blocks[..8]).unwrap();
        disk.lose_power_in_sync(syncs, || {});
        let _ = store.put(&blocks[8..]).and_then(|()| store.remove(&blocks[0].address));
        disk.power_on();
        cuts_with_strays += usize::from(strays(&disk) > 0);

        let store = reopen(&disk);
        let held = store.positions(..);
        assert!((0..40).all(|slot| store.recover_spare(slot).is_none()));
        store.erase_strays().unwrap();
        assert_eq!((strays(&disk), store.has_strays()), (0, false), "seed {seed}, {syncs} syncs");
        assert!(held.iter().all(|it| reopen(&disk).get_at(*it).unwrap().is_some()));
    }
    assert!(cuts_with_strays >= 8, "only {cuts_with_strays} cuts left any");
}

#[test]
fn b5036_a_write_that_failed_leaves_no_label_and_a_slot_that_is_used_again_keeps_its_block() {
    let ((disk, store), blocks) = (new_store(8, 1), blocks(12));
    disk.set_failing_reads(true);
    assert!(store.put(&blocks[..8]).is_err());
    assert!(store.erase_strays().is_err() && store.has_strays());
    disk.set_failing_reads(false);
    store.put(&blocks[8..10]).unwrap();
    store.put_spare(&blocks[10], Some(1)).unwrap();
    assert!(strays(&disk) >= 5);
    store.erase_strays().unwrap();
    assert_eq!(strays(&disk), 0);
    assert!(blocks[8..10].iter().all(|block| holds(&store, block)));
    assert_eq!(store.get_spare(blocks[10].address.position()).as_ref(), Some(&blocks[10]));
}

#[test]
#[should_panic(expected = "B5036")]
fn known_bug_b5036_a_disk_that_loses_power_during_a_write_shows_no_block_that_was_arriving() {
    let (disk, store) = new_store(40, 1);
    disk.lose_power_in_sync(0, || {});
    assert!(store.put(&blocks(24)).is_err());
    disk.power_on();
    assert_eq!(strays(&disk), 0, "B5036");
}

#[test]
fn b5036_a_holder_erases_strays_by_itself() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { slots: 400, ..ClusterSpec::default() });
        let holder = &cluster.servers[1];
        let store = holder.store();
        holder.kill();
        // The slots are flushed, and the table is never written.
        holder.disk.set_failing_reads(true);
        assert!(store.put(&blocks(24)).is_err());
        holder.disk.set_failing_reads(false);
        let count = || strays_under(&holder.disk, &holder.store_key());
        assert!(count() > 0);
        holder.restart();
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count(), 0);
    });
}

#[test]
fn b5380_a_record_that_a_killed_process_left_in_the_cache_is_durable_once_it_is_put_again() {
    let (disk, record) = (blank(8 * PAGE, 1), bytes::Bytes::from("a token"));
    let open = |disk: &Arc<SimDisk>| Records::open(disk.clone(), &key(), [1; 32]).unwrap();
    open(&disk).put(vec![record.clone()]).unwrap();
    let killed = blank(8 * PAGE, 2);
    killed.write_at(0, &disk.snapshot().to_vec()).unwrap();

    open(&killed).put(vec![record]).unwrap();
    assert_eq!(open(&SimDisk::new(killed.snapshot(), StdRng::seed_from_u64(3))).iter().count(), 1);
}
