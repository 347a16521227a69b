//! Hints, in a store that is large enough to have them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_format::{BlockAddress, CheckedBlock, Pass, Stripe, signing::SigningKey};
use shelf_store::{Disk, SLOT_BYTES, Store, StoreKey, disk_bytes_for, resize, scan};

use crate::{SEED, open_page};

const PAGE: usize = 4096;
/// Nine pages of the table, which is the step of a resize.
const SLOTS: usize = 9 * 508;

type Pages = BTreeMap<u64, Arc<[u8]>>;

/// Keeps no long run of noise, and counts its reads.
#[derive(Default)]
struct Sparse(Mutex<State>);

#[derive(Clone, Default)]
struct State {
    pages: Pages,
    unsynced: Pages,
    reads: usize,
    /// The power fails in the flush after so many.
    syncs_left: Option<usize>,
    is_off: bool,
    /// No other slot can be written.
    only_good_slot_at: Option<u64>,
}

impl Disk for Sparse {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let mut state = self.0.lock();
        state.reads += 1;
        for (at, page) in (offset..).step_by(PAGE).zip(bytes.chunks_mut(PAGE)) {
            let kept = state.unsynced.get(&at).or(state.pages.get(&at));
            page.copy_from_slice(kept.map_or(&[0; PAGE], |it| it));
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.0.lock();
        if state.only_good_slot_at.is_some_and(|it| it != offset) && bytes.len() == SLOT_BYTES {
            return Err(io::Error::other("a bad sector"));
        }
        if !state.is_off && bytes.len() <= 2 * SLOT_BYTES {
            state.unsynced.extend((offset..).step_by(PAGE).zip(bytes.chunks(PAGE).map(Arc::from)));
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.is_off = state.syncs_left == Some(0);
        if state.is_off {
            return Err(io::Error::other("no power"));
        }
        state.syncs_left = state.syncs_left.map(|it| it - 1);
        state.pages.extend(std::mem::take(&mut state.unsynced));
        Ok(())
    }

    fn len(&self) -> u64 {
        disk_bytes_for(2 * SLOTS)
    }
}

fn key() -> StoreKey {
    StoreKey::derive(&SigningKey::from_seed(SEED))
}

fn blocks(stripes: std::ops::Range<u8>) -> Vec<CheckedBlock> {
    let columns = |stripe: Stripe| {
        let stamp = Pass::from_seed([3; 32]).stamp(&stripe.name());
        (0..24).map(move |column| stripe.block(column, stamp))
    };
    stripes.flat_map(|n| columns(Stripe::padded(&[], &[n; 32]))).collect()
}

fn open(disk: &Arc<Sparse>) -> Store {
    Store::open(disk.clone(), &key(), [5; 32]).unwrap()
}

fn mend(store: &Store) {
    (0..store.hint_pages()).for_each(|page| store.mend_hints(page));
}

/// A store as an older program leaves it: with no hints, and a block in their slot.
fn without_hints(blocks: &[CheckedBlock]) -> Arc<Sparse> {
    let disk = Arc::<Sparse>::default();
    drop(Store::create(disk.clone(), &key(), [1; 32]).unwrap());
    resize(&*disk, &key(), SLOTS, [2; 32]).unwrap();
    // The first block can only get slot 1, which a growth makes slot 0.
    let store = open(&disk);
    disk.0.lock().only_good_slot_at = Some((PAGE + SLOTS / 508 * PAGE + SLOT_BYTES) as u64);
    assert!((0..20 * SLOTS).any(|_| store.put(&blocks[..1]).is_ok()));
    disk.0.lock().only_good_slot_at = None;
    store.put(blocks).unwrap();
    resize(&*disk, &key(), 2 * SLOTS, [3; 32]).unwrap();
    assert!(by_slot(&disk).contains_key(&0));
    disk
}

fn by_slot(disk: &Sparse) -> BTreeMap<u32, BlockAddress> {
    let mut found = BTreeMap::new();
    let survey = scan(disk, &key(), |slot, block| _ = found.insert(slot, block.address));
    assert_eq!(survey.unwrap().damaged, 0);
    found
}

/// Checks a search just after a start. Gives the reads that it made, beside those of its matches.
fn wasted_reads(disk: &Arc<Sparse>, held: &[CheckedBlock]) -> usize {
    let (store, wanted) = (open(disk), |position: u64| position >> 62 == 1);
    let (mut found, mut from, before) = (BTreeSet::new(), Some(0), disk.0.lock().reads);
    while let Some(slot) = from {
        let step;
        (step, from) = store.search_next_columns(slot, wanted);
        found.extend(step);
    }
    let addresses = held.iter().map(|block| block.address);
    assert_eq!(found, addresses.filter(|it| wanted(it.next_column().position())).collect());
    disk.0.lock().reads - before - found.len()
}

/// Checks that each page of hints that opens follows from the labels alone, and counts them.
fn pages_that_open(disk: &Sparse) -> usize {
    let (store_key, held) = (blake3::derive_key("lanternshelf store key", &SEED), by_slot(disk));
    let read = |key: &[u8; 32], page: usize| {
        let mut bytes = [0; PAGE];
        disk.read_at((page * PAGE) as u64, &mut bytes).unwrap();
        open_page(key, page * PAGE, &bytes)
    };
    let opens = |page: &usize| {
        let entries = [1, 2].map(|half| read(&store_key, 2 * page + half).unwrap()).concat();
        let key = blake3::derive_key("lanternshelf 6 hint key", &[&store_key, &*entries].concat());
        let Some(content) = read(&key, 1 + 18 + page) else { return false };
        for (slot, hint) in (*page as u32 * 1016..).zip(content.as_chunks().0) {
            let next = held.get(&slot).map_or(0, |it| it.next_column().position());
            assert_eq!(u64::from(u32::from_le_bytes(*hint)), next >> 32);
        }
        true
    };
    (0..9).filter(opens).count()
}

/// B770.
#[test]
fn after_a_kill_a_search_reads_only_the_labels_that_match() {
    let (disk, blocks) = (Arc::<Sparse>::default(), blocks(0..8));
    Store::create(disk.clone(), &key(), [1; 32]).unwrap().put(&blocks[..100]).unwrap();
    open(&disk).put(&blocks[100..]).unwrap();
    open(&disk).remove_all(&Vec::from_iter(blocks[..20].iter().map(|it| it.address))).unwrap();
    assert_eq!((wasted_reads(&disk, &blocks[20..]), pages_that_open(&disk)), (1, 9));
    assert_eq!((open(&disk).room(), open(&disk).unlisted()), (2 * SLOTS - 1 - 172, 0));
}

#[test]
fn a_store_without_hints_gets_them_and_never_shows_which_blocks_are_newer() {
    let blocks = blocks(0..8);
    let disk = without_hints(&blocks[..100]);
    open(&disk).put(&blocks[100..130]).unwrap();
    assert!(wasted_reads(&disk, &blocks[..130]) > 80 && pages_that_open(&disk) == 0);
    open(&disk).mend_hints(0);
    open(&disk).put(&blocks[130..]).unwrap();
    assert_eq!(pages_that_open(&disk), 1);
    mend(&open(&disk));
    assert_eq!((wasted_reads(&disk, &blocks), pages_that_open(&disk)), (1, 9));
    assert_eq!(by_slot(&disk).len(), blocks.len());
}

/// B820. With the key, an old page would confirm a guess at which blocks came after the resize.
#[test]
fn a_resize_leaves_no_old_page_of_hints() {
    let (disk, blocks) = (Arc::<Sparse>::default(), blocks(0..4));
    Store::create(disk.clone(), &key(), [1; 32]).unwrap().put(&blocks).unwrap();
    assert_eq!(pages_that_open(&disk), 9);
    let old = Vec::from_iter((19..28).map(|it| disk.0.lock().pages[&(it * PAGE as u64)].clone()));
    resize(&*disk, &key(), SLOTS, [2; 32]).unwrap();
    mend(&open(&disk));
    assert_eq!(disk.0.lock().pages.values().filter(|it| old.contains(it)).count(), 0);
    assert_eq!(wasted_reads(&disk, &blocks), 1);
}

#[test]
fn a_power_cut_while_hints_are_made_or_changed_loses_no_block_and_misleads_no_search() {
    let (blocks, mut rng) = (blocks(0..1), StdRng::seed_from_u64(1));
    let before = without_hints(&blocks[..12]).0.lock().clone();
    for syncs in (0..8).cycle().take(40) {
        let disk = Arc::new(Sparse(State { syncs_left: Some(syncs), ..before.clone() }.into()));
        let store = open(&disk);
        mend(&store);
        let saved = if store.put(&blocks[12..]).is_ok() { 24 } else { 12 };
        let State { mut pages, unsynced, .. } = disk.0.lock().clone();
        pages.extend(unsynced.into_iter().filter(|_| rng.random()));
        let disk = Arc::new(Sparse(State { pages, ..State::default() }.into()));
        let store = open(&disk);
        let held = Vec::from_iter(blocks.iter().filter_map(|it| store.get(&it.address).unwrap()));
        assert!(held.starts_with(&blocks[..saved]));
        wasted_reads(&disk, &held);
        mend(&open(&disk));
        assert_eq!(pages_that_open(&disk), 9);
    }
}

#[test]
fn b5036_a_start_finds_the_blocks_that_were_arriving_in_a_few_reads_for_each_page() {
    let has_strays = |disk: &Arc<Sparse>| {
        let store = open(disk);
        (0..store.slots()).for_each(|slot| _ = store.recover_spare(slot as u32));
        store.has_strays()
    };
    for seed in 0..4 {
        let disk = Arc::<Sparse>::default();
        let store = Store::create(disk.clone(), &key(), [seed; 32]).unwrap();
        store.put(&blocks(0..4)).unwrap();
        blocks(4..24).iter().for_each(|it| store.put_spare(it, None).unwrap());
        // The slots are flushed, and the table is not.
        disk.0.lock().syncs_left = Some(1);
        assert!(store.put(&blocks(24..26)).is_err());
        let pages = disk.0.lock().pages.clone();
        *disk.0.lock() = State { pages, ..State::default() };
        assert!(has_strays(&disk));

        let store = open(&disk);
        disk.0.lock().reads = 0;
        while store.is_unsearched() {
            store.search_for_strays();
        }
        assert!(disk.0.lock().reads < store.slots() / 80, "seed {seed}");
        store.erase_strays().unwrap();
        assert!(!has_strays(&disk), "seed {seed}");
        assert_eq!(by_slot(&disk).len(), 4 * 24);
    }
}
