//! How much a source takes once compressed: exactly, or at least, from a sample of its pieces.

use std::{
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    path::{Path, PathBuf},
};

use shelf_client::Meter;
use shelf_format::{
    cores,
    layout::{UNIT_BYTES, stored_bytes},
};
use shelf_runtime::disk::open_regular;

use super::{Source, SourceError};

/// A client compresses a smaller source whole before it asks for room.
const SAMPLED_FROM: u64 = 32 << 20;
const SAMPLES: u64 = 1024;
/// By Hoeffding's bound, the sample's mean is this far too high in 2 tries of a million.
const ERROR_PERCENT: u64 = 8;

impl Source {
    /// Exactly how many new stripes it takes, and so how many tokens. `None` for a pipe.
    /// The first call compresses all of it.
    pub fn stripes(&self) -> Result<Option<u32>, SourceError> {
        let meter = match self.earlier_ticket.get() {
            Some(_) => Meter::as_in_0_5(&self.name, self.kind()),
            None => Meter::with_base(&self.name, self.kind(), self.base()),
        };
        let terms =
            (self.name.len(), self.built_index().is_some(), self.earlier_ticket.get().is_some());
        // The publish refuses a name that is too long, in words of its own.
        let (Some(_), Ok(mut meter)) = (self.size(), meter) else {
            return Ok(None);
        };
        if let Some((_, stripes)) = self.metered.get().filter(|it| it.0 == terms) {
            return Ok(Some(*stripes));
        }
        self.steps.begin("Pricing", Some(self.folder().map_or(1, |it| it.files.len() as u64)));
        self.read(&mut |part| {
            meter.push(part);
            Ok(())
        })?;
        let stripes = meter.finish();
        let _ = self.metered.set((terms, stripes));
        Ok(Some(stripes))
    }

    /// A lower bound on the stored size, so that a publish which cannot fit is refused at its start.
    /// It is 0 for a pipe, a new edition, a small source, or one that cannot be read now.
    pub fn stored_bytes_min(&self) -> u64 {
        match self.folder() {
            _ if self.edition.is_some() => 0,
            Some(survey) => survey.stored_bytes_min(&self.path),
            None => stored_bytes_min(self.size().unwrap_or(0), |_| [(0, self.path.clone())]),
        }
    }
}

/// The bound for files of `size` bytes in all. `files_in` gives those that hold a range of their
/// joined contents, each with where it starts.
pub(super) fn stored_bytes_min<I: IntoIterator<Item = (u64, PathBuf)>>(
    size: u64,
    files_in: impl Fn(Range<u64>) -> I + Sync,
) -> u64 {
    if size < SAMPLED_FROM {
        return 0;
    }
    let (span, unit_bytes) = (size / SAMPLES, UNIT_BYTES as u64);
    let stored = cores::map(&Vec::from_iter(0..SAMPLES), |sample| {
        let offset = sample * span + u64::from_le_bytes(shelf_runtime::random()) % span;
        let (offset, mut unit) = (offset - offset % unit_bytes, Vec::new());
        for (start, path) in files_in(offset..offset + unit_bytes) {
            fill(&mut unit, &path, offset.saturating_sub(start)).ok()?;
        }
        Some(stored_bytes(&unit) as u64)
    });
    let percent =
        100 * stored.into_iter().sum::<Option<u64>>().unwrap_or(0) / (SAMPLES * unit_bytes);
    size / 100 * percent.saturating_sub(ERROR_PERCENT)
}

fn fill(piece: &mut Vec<u8>, path: &Path, from: u64) -> io::Result<()> {
    let mut file = open_regular(path)?;
    file.seek(SeekFrom::Start(from))?;
    file.take((UNIT_BYTES - piece.len()) as u64).read_to_end(piece).map(drop)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn the_bound_is_below_the_stored_size_and_near_it() {
        let folder = tempfile::tempdir().unwrap();
        let mut noise = vec![0; 20 << 20];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        fs::write(folder.path().join("a"), &noise).unwrap();
        fs::write(folder.path().join("b"), []).unwrap();
        fs::write(folder.path().join("c"), vec![0; 20 << 20]).unwrap();
        let bound = |path: &Path| Source::survey(path, false).unwrap().stored_bytes_min();
        assert!((16 << 20..20 << 20).contains(&bound(folder.path())));
        assert_eq!(bound(&folder.path().join("a")), 0);
    }
}
