//! The files in which a holder keeps the notices of feeds, and spent tokens.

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
pub(super) const SPENT: &str = "spent";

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
