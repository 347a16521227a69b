//! What is read back comes from the device, whatever the system has cached.
#![cfg(target_os = "linux")]

use std::{fs, path::Path, sync::Arc};

use shelf_format::{COLUMNS, Stamp, Stripe, signing::SigningKey};
use shelf_store::{Disk, FileDisk, Records, SLOT_BYTES, Store, StoreKey, disk_bytes_for};

/// The bytes that `work` has this thread read from a device, after a backup has read the file.
fn read_from_device(path: &Path, work: impl FnOnce()) -> usize {
    let count = || -> usize {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap();
        text.lines().find_map(|it| it.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
    };
    fs::read(path).unwrap();
    let before = count();
    work();
    count() - before
}

/// The folder is beside the build, since the system's own may be in memory.
fn file(len: u64) -> (tempfile::TempDir, Arc<dyn Disk>, StoreKey) {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = Arc::new(FileDisk::create(&folder.path().join("file"), len).unwrap());
    (folder, disk, StoreKey::derive(&SigningKey::from_seed([1; 32])))
}

#[test]
fn blocks_are_read_back_from_the_device() {
    let (folder, disk, key) = file(disk_bytes_for(300));
    let (store, path) = (Store::create(disk, &key, [2; 32]).unwrap(), folder.path().join("file"));
    let stripe = Stripe::padded(&[], &[3; 32]);
    for block in (0..COLUMNS as u8).map(|column| stripe.block(column, Stamp::NONE)) {
        let address = block.address;
        let reads = [
            read_from_device(&path, || store.put(&[block]).unwrap()),
            read_from_device(&path, || drop(store.read_back(address.position()).unwrap().unwrap())),
            read_from_device(&path, || drop(store.get_back(&address).unwrap().unwrap())),
        ];
        assert!(reads.iter().all(|it| *it >= SLOT_BYTES), "{reads:?}");
    }
    assert!(read_from_device(&path, || store.probe().unwrap()) >= 2 * 4096);
}

#[test]
fn records_are_read_back_from_the_device() {
    let (folder, disk, key) = file(1 << 20);
    Records::format(&*disk, [2; 32]).unwrap();
    let (mut records, path) =
        (Records::open(disk, &key, [3; 32]).unwrap(), folder.path().join("file"));
    for number in 0..20 {
        let put = || records.put(vec![vec![number; 100].into()]).unwrap();
        assert!(read_from_device(&path, put) >= 4096, "record {number}");
    }
    assert!(read_from_device(&path, || records.health().probe()) >= 4096);
}
