//! Tells a checkpoint from a copy of it, as a backup of the home gives back.
//!
//! A copy lists only what had been sent when it was made. More may have gone up since, so it cannot
//! show that an edit spared all of that. A small file beside each checkpoint therefore says which
//! file it is, and when the disk last saw it change. No program can give a copy that time.

use std::{
    fs::{self, File},
    io::{self, Write},
};

use shelf_runtime::disk::{self, private_options};

use super::Journal;

pub(super) const ENDING: &str = "stamp";

/// What the disk says of a checkpoint's file.
#[derive(Clone, Copy, PartialEq)]
struct Stamp {
    /// Its number, and the time of its creation.
    identity: [u64; 2],
    bytes: u64,
    touched: i64,
}

impl Stamp {
    fn to_bytes(self) -> Vec<u8> {
        let [number, created] = self.identity;
        [number, created, self.bytes, self.touched.cast_unsigned()].map(u64::to_le_bytes).concat()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let numbers: [[u8; 8]; 4] = bytes.as_chunks().0.try_into().ok()?;
        let [number, created, bytes, touched] = numbers.map(u64::from_le_bytes);
        Some(Self { identity: [number, created], bytes, touched: touched.cast_signed() })
    }
}

impl Journal {
    /// If this is a copy, when the original was last written, as [`disk::touched`] counts.
    /// A checkpoint from before 0.9 has no stamp, and passes for the original.
    pub(super) fn copied_at(&self) -> Option<i64> {
        let (record, _) = self.open_record(&fs::read(self.path.with_extension(ENDING)).ok()?)?;
        let (noted, now) = (Stamp::from_bytes(&record)?, self.stamp().ok()?);
        // The stamp follows each record, so it may lag.
        let is_original = now == noted || now.identity == noted.identity && now.bytes > noted.bytes;
        (!is_original).then_some(noted.touched)
    }

    /// Runs `change` on the file. A copy stays one, whatever is added to it.
    pub(super) fn stamping(&self, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        if let Some(touched) = self.copied_at() {
            // No file fits this, not even by growing.
            self.write_stamp(Stamp { identity: [0; 2], bytes: u64::MAX, touched }, false)?;
            return change();
        }
        let outcome = change();
        let _ = self.note_stamp(false);
        outcome
    }

    pub(super) fn note_stamp(&self, flushes: bool) -> io::Result<()> {
        self.write_stamp(self.stamp()?, flushes)
    }

    /// Its length never changes, and it is written in place, so that no backup finds it empty.
    fn write_stamp(&self, stamp: Stamp, flushes: bool) -> io::Result<()> {
        let mut options = private_options();
        options.create(true).write(true).truncate(false);
        let mut file = options.open(self.path.with_extension(ENDING))?;
        file.write_all(&self.seal_record(&stamp.to_bytes()))?;
        if flushes { file.sync_data() } else { Ok(()) }
    }

    fn stamp(&self) -> io::Result<Stamp> {
        let file = File::open(&self.path)?;
        let found = file.metadata()?;
        let number = if disk::is_renumbered(&file) { 0 } else { disk::identity(&file)? };
        let created = crate::source::created(&found).map_or(0, u64::from);
        let touched = disk::touched(&self.path, &found);
        Ok(Stamp { identity: [number, created], bytes: found.len(), touched })
    }
}
