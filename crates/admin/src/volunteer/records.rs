//! The files in which a holder keeps the notices of feeds, and spent tokens.

use std::{
    fs,
    io::{self, ErrorKind},
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use prometheus_client::metrics::gauge::Gauge;
use shelf_net::identity::Identity;
use shelf_runtime::random;
use shelf_store::{Disk, FileDisk, Records, RecordsHealth, StoreError, StoreKey};
use tokio::time::sleep;

use super::{Folder, Settings};

pub(super) const NOTICES: &str = "notices";
pub(super) const SPENT: &str = "spent";
/// The files' sizes are multiples of this.
pub(super) const STEP_BYTES: u64 = 64 << 10;
/// A file hangs if one call is still unanswered after this long.
const WATCH_PAUSE: Duration = Duration::from_secs(30);
const REOPEN_PAUSE: Duration = Duration::from_secs(5);

/// A file that is not open, or not yet. Meanwhile the server serves notices, but votes on nothing.
struct LateDisk(u64, OnceLock<FileDisk>);

impl Folder {
    pub(super) fn open_notices(&self, settings: &Settings, identity: &Identity) -> Result<Records> {
        let store = self.file(&settings.blocks).metadata().map_or(0, |it| it.len());
        self.open_records(NOTICES, settings.notices_bytes_beside(store), identity)
    }

    pub(super) fn open_spent(&self, settings: &Settings, identity: &Identity) -> Result<Records> {
        let store = self.file(&settings.blocks).metadata().map_or(0, |it| it.len());
        self.open_records(SPENT, settings.spent_bytes_beside(store), identity)
    }

    /// How much longer than planned the two files stay, as their records may not fit a smaller one.
    pub(super) fn records_excess(&self, settings: &Settings, key: &StoreKey) -> u64 {
        let Some(capacity) = settings.capacity else { return 0 };
        let excess = |name, size| {
            let disk = FileDisk::inspect(&self.file(name)).ok()?;
            let excess = disk.len().checked_sub(size).filter(|it| *it > 0)?;
            let records = Records::open(Arc::new(disk), key, random());
            (!records.is_ok_and(|it| it.would_fit(size))).then_some(excess)
        };
        let files = [(NOTICES, notices_bytes(capacity)), (SPENT, spent_bytes(capacity))];
        files.into_iter().filter_map(|(name, size)| excess(name, size)).sum()
    }

    /// A missing file is made empty, since other holders refill it. With no capacity, a file stays
    /// as it is, since a guard hands over what it kept as a holder.
    fn open_records(&self, name: &str, size: Option<u64>, identity: &Identity) -> Result<Records> {
        let key = StoreKey::derive(identity);
        let size = size.unwrap_or_else(|| self.file(name).metadata().map_or(0, |it| it.len()));
        let opened = match (size > 0).then(|| self.open_or_make(name, size, &key)) {
            Some(opened @ (Ok(_) | Err(StoreError::Version(_)))) => opened,
            Some(Err(error)) => {
                log::warn!("cannot use the file `{name}`, and goes on without it: {error}");
                Records::open(self.open_later(name, size, &key)?, &key, random())
            }
            None => Records::open(Arc::new(LateDisk(0, OnceLock::new())), &key, random()),
        };
        opened.with_context(|| format!("cannot open {}", self.file(name).display()))
    }

    /// Keeps trying to open the file, or to make it. It keeps its size until the next start.
    fn open_later(&self, name: &str, size: u64, key: &StoreKey) -> io::Result<Arc<LateDisk>> {
        let size = self.file(name).metadata().map_or(size, |it| it.len());
        let disk = Arc::new(LateDisk(size, OnceLock::new()));
        let (folder, name, key) = (self.clone(), name.to_owned(), key.clone());
        let waiting = Arc::downgrade(&disk);
        let retry = move || {
            loop {
                thread::sleep(REOPEN_PAUSE);
                let Some(disk) = waiting.upgrade() else { return };
                if folder.file(&name).try_exists().is_ok_and(|exists| !exists) {
                    let _ = folder.make_records(&name, size, &key);
                }
                match FileDisk::open(&folder.file(&name)) {
                    Ok(file) if file.len() == size => return drop(disk.1.set(file)),
                    _ => {}
                }
            }
        };
        thread::Builder::new().name("records-reopen".into()).spawn(retry)?;
        Ok(disk)
    }

    fn open_or_make(&self, name: &str, size: u64, key: &StoreKey) -> Result<Records, StoreError> {
        let disk = match FileDisk::open(&self.file(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return self.make_records(name, size, key);
            }
            disk => disk?,
        };
        let old_size = disk.len();
        let mut records = Records::open(Arc::new(disk), key, random())?;
        if old_size != size {
            let name = name.to_owned();
            records.resize(size, move |error| log::warn!("`{name}` keeps its old size: {error}"));
        }
        if records.is_resizing() {
            log::info!("`{name}` keeps its old size until what it must remember fits the new one");
        }
        Ok(records)
    }

    fn make_records(&self, name: &str, size: u64, key: &StoreKey) -> Result<Records, StoreError> {
        let draft = self.file(format!("{name}.new"));
        let make = || {
            let disk = FileDisk::create(&draft, size)?;
            Records::format(&disk, random())?;
            let records = Records::open(Arc::new(disk), key, random())?;
            let folder = fs::File::open(self.path())?;
            fs::rename(&draft, self.file(name))?;
            if let Err(error) = folder.sync_all() {
                log::error!("ALARM: a power cut may undo the making of `{name}`: {error}");
            }
            Ok(records)
        };
        let _ = fs::remove_file(&draft);
        make().inspect_err(|_| drop(fs::remove_file(&draft)))
    }
}

/// Keeps `alarm` at 1 while either file fails or hangs. They may be on another disk than the blocks.
pub(super) async fn watch(files: [RecordsHealth; 2], alarm: &Gauge) -> Result<()> {
    let mut before = [None; 2];
    loop {
        let calls = files.each_ref().map(RecordsHealth::oldest_call);
        let is_hung = calls.iter().zip(before).any(|(call, old)| call.is_some() && *call == old);
        let is_raised = is_hung || files.iter().any(RecordsHealth::is_failing);
        if alarm.set(is_raised.into()) == 0 && is_raised {
            log::error!("ALARM: `{NOTICES}` or `{SPENT}` cannot be written, or hangs");
        }
        before = calls;
        sleep(WATCH_PAUSE).await;
    }
}

/// Reads both files again and again, so that [`watch`] sees a hang while nothing is written. It has
/// a thread of its own, since the block store's must not hang with it.
pub(super) fn keep_probing(files: [RecordsHealth; 2]) -> io::Result<()> {
    let probe = move || {
        loop {
            files.iter().for_each(RecordsHealth::probe);
            thread::sleep(WATCH_PAUSE);
        }
    };
    thread::Builder::new().name("records-probe".into()).spawn(probe).map(drop)
}

/// It comes out of what the block store leaves of `capacity`. The largest holds 50,000 feeds.
pub(super) fn notices_bytes(capacity: u64) -> u64 {
    (capacity / 40).clamp(128 << 10, 128 << 20) / STEP_BYTES * STEP_BYTES
}

/// The largest holds 1.6 million tokens.
pub(super) fn spent_bytes(capacity: u64) -> u64 {
    (capacity / 128).clamp(192 << 10, 64 << 20) / STEP_BYTES * STEP_BYTES
}

impl LateDisk {
    fn file(&self) -> io::Result<&FileDisk> {
        self.1.get().ok_or(ErrorKind::NotFound.into())
    }
}

impl Disk for LateDisk {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file()?.read_at(offset, bytes)
    }

    fn read_device(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file()?.read_device(offset, bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file()?.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.file()?.sync()
    }

    fn len(&self) -> u64 {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use bytes::Bytes;
    use shelf_format::signing::SigningKey;
    use shelf_net::{
        identity::{Contact, ServerId},
        roster::{Network, NetworkFile},
    };
    use tokio::time::timeout;

    use super::*;

    /// Each write waits for its outcome from the channel, and works once that is closed.
    struct Scripted(FileDisk, Arc<std::sync::Mutex<mpsc::Receiver<io::Result<()>>>>);

    impl Disk for Scripted {
        fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
            self.0.read_at(offset, bytes)
        }

        fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
            self.1.lock().unwrap().recv().unwrap_or(Ok(()))?;
            self.0.write_at(offset, bytes)
        }

        fn sync(&self) -> io::Result<()> {
            self.0.sync()
        }

        fn len(&self) -> u64 {
            self.0.len()
        }
    }

    /// Its reads hang while the test holds the lock.
    struct Gated(Arc<std::sync::Mutex<()>>);

    impl Disk for Gated {
        fn read_at(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
            drop(self.0.lock());
            Ok(())
        }

        fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
            Ok(())
        }

        fn sync(&self) -> io::Result<()> {
            Ok(())
        }

        fn len(&self) -> u64 {
            1 << 16
        }
    }

    fn open(disk: impl Disk + 'static) -> Records {
        let key = StoreKey::derive(&SigningKey::from_seed([1; 32]));
        Records::open(Arc::new(disk), &key, [2; 32]).unwrap()
    }

    async fn is_raised(file: RecordsHealth) -> bool {
        let (alarm, unused) = (Gauge::default(), open(LateDisk(0, OnceLock::new())).health());
        timeout(2 * WATCH_PAUSE, watch([unused, file], &alarm)).await.unwrap_err();
        alarm.get() == 1
    }

    /// A `spent` of 64 pages, which 60 records of a page each nearly fill.
    fn filled() -> (tempfile::TempDir, Folder, Identity, Vec<Bytes>) {
        let (temp, identity) = (tempfile::tempdir().unwrap(), Identity::from_seed([1; 32]));
        let (folder, all) = (Folder::new(temp.path()), (0..60).map(|it| vec![it; 4000].into()));
        let mut records = folder.open_records(SPENT, Some(64 << 12), &identity).unwrap();
        records.put(all.clone().collect()).unwrap();
        (temp, folder, identity, all.collect())
    }

    /// A link to itself cannot be opened by any user.
    #[cfg(unix)]
    #[test]
    fn b1803_a_file_that_cannot_be_opened_at_the_start_is_used_once_it_can() {
        let (_temp, folder, identity, all) = filled();
        fs::rename(folder.file(SPENT), folder.file("away")).unwrap();
        std::os::unix::fs::symlink(SPENT, folder.file(SPENT)).unwrap();
        let mut records = folder.open_records(SPENT, Some(64 << 12), &identity).unwrap();
        assert!(records.health().is_failing());
        fs::rename(folder.file("away"), folder.file(SPENT)).unwrap();
        let read = |_| {
            thread::sleep(REOPEN_PAUSE / 10);
            Some(records.read_rest().unwrap().len()).filter(|it| *it > 0)
        };
        assert_eq!((0..120).find_map(read), Some(all.len()));
        records.put(vec![vec![99].into()]).unwrap();
        assert!(!records.health().is_failing());
    }

    #[test]
    fn no_change_of_capacity_loses_a_record() {
        for (pages, pages_after) in [(Some(80), 80), (Some(48), 64), (None, 64)] {
            let (_temp, folder, identity, all) = filled();
            for _ in 0..2 {
                let records = folder.open_records(SPENT, pages.map(|it| it << 12), &identity);
                assert_eq!(records.unwrap().iter().count(), all.len(), "{pages:?}");
                assert_eq!(folder.file(SPENT).metadata().unwrap().len(), pages_after << 12);
            }
        }
    }

    #[test]
    fn b312_a_file_is_resized_with_no_copy_beside_it() {
        let (_temp, folder, identity, _) = filled();
        let old = fs::File::open(folder.file(SPENT)).unwrap();
        folder.open_records(SPENT, Some(200 << 12), &identity).unwrap();
        assert_eq!(old.metadata().unwrap().len(), 200 << 12, "B312: it is another file");
    }

    /// No record may be dropped, so the file passes the room that `capacity` gives it.
    #[test]
    #[should_panic(expected = "B312:")]
    fn known_bug_b312_a_smaller_capacity_is_always_kept() {
        let (_temp, folder, identity, _) = filled();
        folder.open_records(SPENT, Some(48 << 12), &identity).unwrap();
        let len = folder.file(SPENT).metadata().unwrap().len();
        assert!(len <= 48 << 12, "B312: the file has {len} bytes");
    }

    #[test]
    fn files_that_are_left_of_a_larger_capacity_do_not_cost_the_roster() {
        let (_temp, folder, identity, _) = filled();
        fs::File::create(folder.file(NOTICES)).unwrap().set_len(70 << 20).unwrap();
        let address = ([127, 0, 0, 1], 1).into();
        let steward = Contact { id: ServerId::of(&identity), address };
        let network = Network::new(vec![steward], WATCH_PAUSE, true);
        let roster = NetworkFile::bare(network);
        folder.save_roster(&Settings::new(address, None), &roster).unwrap();
    }

    #[test]
    fn the_records_take_only_the_room_that_an_older_store_leaves() {
        let (temp, identity) = (tempfile::tempdir().unwrap(), Identity::from_seed([1; 32]));
        let folder = Folder::new(temp.path());
        let settings = Settings::new(([127, 0, 0, 1], 1).into(), 4 << 30);
        let spent_beside = |store_bytes| {
            fs::File::create(folder.file(&settings.blocks)).unwrap().set_len(store_bytes).unwrap();
            folder.open_spent(&settings, &identity).unwrap();
            folder.file(SPENT).metadata().unwrap().len()
        };
        let notices_beside = |store_bytes| settings.notices_bytes_beside(store_bytes).unwrap();
        // Version 0.5 made the largest store that is allowed, which need not shrink.
        for (store, notices) in
            [(settings.store_bytes(), 1638 << 16), (settings.store_bytes_allowed(), 52 << 20)]
        {
            assert_eq!(notices_beside(store), notices);
            assert!(store + notices + spent_beside(store) + (8 << 20) <= 4 << 30);
        }
        let others =
            settings.store_bytes_max() + notices_beside(settings.store_bytes_max()) + (8 << 20);
        assert!(others + spent_beside(settings.store_bytes_max()) <= 4 << 30);
        assert_eq!(spent_beside(settings.store_bytes()), spent_bytes(4 << 30));
    }

    #[test]
    fn a_file_shrinks_once_its_outdated_records_are_forgotten() {
        let (_temp, folder, identity, all) = filled();
        let open = || folder.open_records(SPENT, Some(48 << 12), &identity).unwrap();
        let mut records = open();
        all[10..].iter().for_each(|it| records.forget(&shelf_store::RecordId::of(it)));
        records.put(vec!["new".into()]).unwrap();
        assert_eq!(folder.file(SPENT).metadata().unwrap().len(), 48 << 12);
        drop(records);
        let found = Vec::from_iter(open().iter().cloned());
        assert!(all[..10].iter().chain([&"new".into()]).all(|it| found.contains(it)));
    }

    /// Earlier versions left such files.
    #[test]
    fn a_file_with_a_needed_record_on_every_page_takes_new_ones() {
        let (temp, identity) = (tempfile::tempdir().unwrap(), Identity::from_seed([1; 32]));
        let (folder, key) = (Folder::new(temp.path()), StoreKey::derive(&identity));
        let disk = FileDisk::create(&folder.file(SPENT), 64 << 12).unwrap();
        let pairs = (0..63).flat_map(|it| [vec![it; 100].into(), vec![it; 3900].into()]);
        Records::open(Arc::new(disk), &key, [2; 32]).unwrap().put(pairs.collect()).unwrap();
        fs::File::options().write(true).open(folder.file(SPENT)).unwrap().set_len(8 << 12).unwrap();

        let open = || folder.open_records(SPENT, Some(8 << 12), &identity).unwrap();
        let mut records = open();
        let (mut needed, outdated): (Vec<_>, Vec<_>) =
            records.iter().cloned().partition(|it| it.len() == 100);
        assert_eq!(needed.len(), 8);
        outdated.iter().for_each(|it| records.forget(&shelf_store::RecordId::of(it)));
        needed.push("new".into());
        records.put(needed.clone()).unwrap();
        drop(records);
        let found = Vec::from_iter(open().iter().cloned());
        assert!(needed.iter().all(|it| found.contains(it)));
    }

    #[test]
    fn a_file_that_hangs_is_an_alarm_although_nothing_is_written() {
        let gate = Arc::new(std::sync::Mutex::new(()));
        let (health, _closed) = (open(Gated(gate.clone())).health(), gate.lock().unwrap());
        keep_probing([open(LateDisk(0, OnceLock::new())).health(), health.clone()]).unwrap();
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        let is_seen = |_| {
            thread::sleep(Duration::from_millis(10));
            runtime.block_on(is_raised(health.clone()))
        };
        assert!((0..3000).any(is_seen));
    }

    #[tokio::test(start_paused = true)]
    async fn a_file_that_is_missing_fails_or_hangs_is_an_alarm_until_a_write_works() {
        assert!(is_raised(open(LateDisk(1 << 16, OnceLock::new())).health()).await);

        let (folder, (outcomes, script)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let disk = FileDisk::create(&folder.path().join(NOTICES), 1 << 16).unwrap();
        Records::format(&disk, [3; 32]).unwrap();
        let script = Arc::new(std::sync::Mutex::new(script));
        let mut records = open(Scripted(disk, script.clone()));
        assert!(!is_raised(records.health()).await);
        outcomes.send(Err(ErrorKind::Other.into())).unwrap();
        records.put(vec!["a".into()]).unwrap_err();
        assert!(is_raised(records.health()).await);
        // One record can take several writes.
        (0..100).for_each(|_| outcomes.send(Ok(())).unwrap());
        records.put(vec!["a".into()]).unwrap();
        script.lock().unwrap().try_iter().for_each(drop);
        assert!(!is_raised(records.health()).await);

        let health = records.health();
        let writer = std::thread::spawn(move || records.put(vec!["b".into()]));
        while health.oldest_call().is_none() {
            std::thread::yield_now();
        }
        assert!(is_raised(health).await);
        drop(outcomes);
        writer.join().unwrap().unwrap();
    }
}
