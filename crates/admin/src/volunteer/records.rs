//! The files in which a holder keeps the notices of feeds, and spent tokens.

use std::{
    fs,
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use prometheus_client::metrics::gauge::Gauge;
use shelf_net::identity::Identity;
use shelf_runtime::random;
use shelf_store::{Disk, FileDisk, Records, RecordsHealth, StoreError, StoreKey};
use tokio::time::sleep;

use super::{Folder, Settings};

pub(super) const NOTICES: &str = "notices";
pub(super) const SPENT: &str = "spent";
/// A file hangs if one call is still unanswered after this long.
const WATCH_PAUSE: Duration = Duration::from_secs(30);

/// For a server that has no such file. It still serves notices, but votes on nothing.
struct NoDisk(u64);

impl Folder {
    pub(super) fn open_notices(&self, settings: &Settings, identity: &Identity) -> Result<Records> {
        self.open_records(NOTICES, settings.capacity.map_or(0, notices_bytes), identity)
    }

    pub(super) fn open_spent(&self, settings: &Settings, identity: &Identity) -> Result<Records> {
        self.open_records(SPENT, settings.capacity.map_or(0, spent_bytes), identity)
    }

    /// A missing file is made empty, since other holders refill it.
    fn open_records(&self, name: &str, size: u64, identity: &Identity) -> Result<Records> {
        let key = StoreKey::derive(identity);
        let opened = match (size > 0).then(|| self.open_or_make(name, size, &key)) {
            Some(opened @ (Ok(_) | Err(StoreError::Version(_)))) => opened,
            failed => {
                if let Some(Err(error)) = failed {
                    log::warn!("cannot use the file `{name}`, and goes on without it: {error}");
                }
                Records::open(Arc::new(NoDisk(size)), &key, random())
            }
        };
        opened.with_context(|| format!("cannot open {}", self.file(name).display()))
    }

    fn open_or_make(&self, name: &str, size: u64, key: &StoreKey) -> Result<Records, StoreError> {
        let (path, draft) = (self.file(name), self.file(format!("{name}.new")));
        let old: Vec<_> = match FileDisk::open(&path) {
            Ok(disk) if disk.len() == size => return Records::open(Arc::new(disk), key, random()),
            // The capacity has changed.
            Ok(disk) => Records::open(Arc::new(disk), key, random())?.iter().cloned().collect(),
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            Err(error) => return Err(error.into()),
        };
        let make = || {
            let disk = FileDisk::create(&draft, size)?;
            Records::format(&disk, random())?;
            let mut records = Records::open(Arc::new(disk), key, random())?;
            // A part of the old file must not pass for the whole. Other holders refill this one.
            if old.iter().map(Bytes::len).sum::<usize>() <= records.capacity_bytes() {
                records.put(old)?;
            }
            fs::rename(&draft, &path)?;
            fs::File::open(self.path())?.sync_all()?;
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

/// It comes out of what the block store leaves of `capacity`. The largest holds 50,000 feeds.
pub(super) fn notices_bytes(capacity: u64) -> u64 {
    (capacity / 40).clamp(128 << 10, 52 << 20) / (64 << 10) * (64 << 10)
}

/// The largest holds 1.6 million tokens.
pub(super) fn spent_bytes(capacity: u64) -> u64 {
    (capacity / 128).clamp(192 << 10, 64 << 20) / (64 << 10) * (64 << 10)
}

impl Disk for NoDisk {
    fn read_at(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(ErrorKind::NotFound.into())
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(ErrorKind::NotFound.into())
    }

    fn len(&self) -> u64 {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use shelf_format::signing::SigningKey;
    use tokio::time::timeout;

    use super::*;

    /// Each write waits for its outcome from the channel.
    struct Scripted(FileDisk, std::sync::Mutex<mpsc::Receiver<io::Result<()>>>);

    impl Disk for Scripted {
        fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
            self.0.read_at(offset, bytes)
        }

        fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
            self.1.lock().unwrap().recv().unwrap()?;
            self.0.write_at(offset, bytes)
        }

        fn sync(&self) -> io::Result<()> {
            self.0.sync()
        }

        fn len(&self) -> u64 {
            self.0.len()
        }
    }

    fn open(disk: impl Disk + 'static) -> Records {
        let key = StoreKey::derive(&SigningKey::from_seed([1; 32]));
        Records::open(Arc::new(disk), &key, [2; 32]).unwrap()
    }

    async fn is_raised(file: RecordsHealth) -> bool {
        let (alarm, unused) = (Gauge::default(), open(NoDisk(0)).health());
        timeout(2 * WATCH_PAUSE, watch([unused, file], &alarm)).await.unwrap_err();
        alarm.get() == 1
    }

    #[tokio::test(start_paused = true)]
    async fn a_file_that_is_missing_fails_or_hangs_is_an_alarm_until_a_write_works() {
        assert!(is_raised(open(NoDisk(1 << 16)).health()).await);

        let (folder, (outcomes, script)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let disk = FileDisk::create(&folder.path().join(NOTICES), 1 << 16).unwrap();
        Records::format(&disk, [3; 32]).unwrap();
        let mut records = open(Scripted(disk, script.into()));
        assert!(!is_raised(records.health()).await);
        outcomes.send(Err(ErrorKind::Other.into())).unwrap();
        records.put(vec!["a".into()]).unwrap_err();
        assert!(is_raised(records.health()).await);
        outcomes.send(Ok(())).unwrap();
        records.put(vec!["a".into()]).unwrap();
        assert!(!is_raised(records.health()).await);

        let health = records.health();
        let writer = std::thread::spawn(move || records.put(vec!["b".into()]));
        while health.oldest_call().is_none() {
            std::thread::yield_now();
        }
        assert!(is_raised(health).await);
        outcomes.send(Ok(())).unwrap();
        writer.join().unwrap().unwrap();
    }
}
