//! A device that confirms a write, gives it back for a while, and then has lost it.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;
use shelf_server::holder::DiskState;
use shelf_store::Disk;

use super::*;

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn a_write_that_is_lost_minutes_or_hours_later_is_found_without_the_scrub() {
    World::run(1, async |world| {
        // The scrub rests for two grace periods, so here it is as slow as on a large disk.
        let plan = ClusterSpec { seed_stripes: 100, slots: 1200, ..ClusterSpec::default() };
        let cluster = settled(&world, ClusterSpec { grace: 600 * MINUTE, ..plan }).await;
        for (holder, minutes) in all_holders(&cluster).into_iter().zip([1, 2, 7, 25, 90]) {
            let store = holder.store();
            let block = store.get_at(store.positions(..)[0]).unwrap().unwrap();
            store.remove(&block.address).unwrap();
            let without = holder.disk.snapshot();
            store.put(std::slice::from_ref(&block)).unwrap();
            sleep(minutes * MINUTE).await;
            holder.disk.restore(without);
            sleep(6 * MINUTE).await;
            assert!(matches!(store.get(&block.address), Ok(Some(_))), "after {minutes} min");
            // One loss does not close a disk.
            assert_eq!(holder.status().unwrap().disk, DiskState::LosingBlocks);
        }
    });
}

#[test]
fn the_scrub_reads_the_device_and_not_the_systems_cache() {
    World::run(2, async |world| {
        let plan = ClusterSpec { seed_stripes: 20, ..ClusterSpec::default() };
        let cluster = settled(&world, plan).await;
        let holder = &cluster.servers[1];
        holder.restart_on(Arc::new(Cached(holder.disk.clone(), Mutex::default())));
        sleep(MINUTE).await;
        holder.disk.rot(10);
        assert!(cluster.census().under_replicated() > 0);
        sleep(MINUTE).await;
        assert_eq!(cluster.census().under_replicated(), 0);
    });
}

/// A disk behind a cache that has room for all of it. It keeps each read by its offset.
struct Cached(Arc<SimDisk>, Mutex<BTreeMap<u64, Vec<u8>>>);

impl Disk for Cached {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let mut cache = self.1.lock();
        match cache.get(&offset).and_then(|it| it.get(..bytes.len())) {
            Some(kept) => bytes.copy_from_slice(kept),
            None => {
                self.0.read_at(offset, bytes)?;
                cache.insert(offset, bytes.to_vec());
            }
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.lock().retain(|at, _| !(offset..offset + bytes.len() as u64).contains(at));
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn len(&self) -> u64 {
        self.0.len()
    }

    fn read_device(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, bytes)
    }
}
