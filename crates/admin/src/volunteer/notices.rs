//! The file in which a holder keeps the notices of feeds.

use std::{
    fs,
    io::{self, ErrorKind},
    sync::Arc,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use shelf_net::identity::Identity;
use shelf_runtime::random;
use shelf_store::{Disk, FileDisk, Records, StoreError, StoreKey};

use super::{Folder, Settings};

pub(super) const NOTICES: &str = "notices";
const DRAFT: &str = "notices.new";

/// For a server that has no such file. It still serves notices, but votes on no post.
struct NoDisk(u64);

impl Folder {
    /// Opens the file. A missing one is made empty, since other holders refill it.
    pub(super) fn open_notices(&self, settings: &Settings, identity: &Identity) -> Result<Records> {
        let (size, key) = (settings.capacity.map_or(0, notices_bytes), StoreKey::derive(identity));
        let opened = match (size > 0).then(|| self.open_or_make_notices(size, &key)) {
            Some(opened @ (Ok(_) | Err(StoreError::Version(_)))) => opened,
            failed => {
                if let Some(Err(error)) = failed {
                    log::warn!("the notices of feeds are kept in memory only: {error}");
                }
                Records::open(Arc::new(NoDisk(size)), &key, random())
            }
        };
        opened.with_context(|| format!("cannot open {}", self.file(NOTICES).display()))
    }

    fn open_or_make_notices(&self, size: u64, key: &StoreKey) -> Result<Records, StoreError> {
        let (path, draft) = (self.file(NOTICES), self.file(DRAFT));
        let old = match FileDisk::open(&path) {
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
            // A smaller file keeps what fits. Other holders have the rest.
            let mut room = records.capacity_bytes();
            let fitting = old.into_iter().map_while(|record: Bytes| {
                room = room.checked_sub(record.len())?;
                Some(record)
            });
            records.put(fitting.collect())?;
            fs::rename(&draft, &path)?;
            fs::File::open(self.path())?.sync_all()?;
            Ok(records)
        };
        let _ = fs::remove_file(&draft);
        make().inspect_err(|_| drop(fs::remove_file(&draft)))
    }
}

/// It comes out of what the block store leaves of `capacity`. The largest holds 50,000 feeds.
fn notices_bytes(capacity: u64) -> u64 {
    (capacity / 40).clamp(128 << 10, 52 << 20) / (64 << 10) * (64 << 10)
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
