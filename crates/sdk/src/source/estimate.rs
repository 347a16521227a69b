//! How much a source takes once compressed: exactly, or at least, from a sample of its pieces.

use std::{
    io::{self, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
};

use shelf_client::Meter;
use shelf_format::layout::{PIECE_BYTES, stored_bytes};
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
        // The publish refuses a name that is too long, in words of its own.
        let (Some(_), Ok(mut meter)) = (self.size(), Meter::new(&self.name, self.kind())) else {
            return Ok(None);
        };
        if let Some((_, stripes)) = self.metered.get().filter(|it| it.0 == self.name.len()) {
            return Ok(Some(*stripes));
        }
        self.read(&mut |part| {
            meter.push(part);
            Ok(())
        })?;
        let stripes = meter.finish();
        let _ = self.metered.set((self.name.len(), stripes));
        Ok(Some(stripes))
    }

    /// A lower bound on the stored size, so that a publish which cannot fit is refused at its start.
    /// It is 0 for a pipe, a small source, or one that cannot be read now.
    pub fn stored_bytes_min(&self) -> u64 {
        let (mut files, mut size) = (Vec::new(), 0);
        for (path, file) in self.snapshots() {
            files.push((size, path));
            size += file.size;
        }
        if size < SAMPLED_FROM {
            return 0;
        }
        let span = size / SAMPLES;
        let mut stored = 0;
        for sample in 0..SAMPLES {
            let offset = sample * span + u64::from_le_bytes(shelf_runtime::random()) % span;
            let Ok(piece) = read_piece(&files, offset - offset % PIECE_BYTES as u64) else {
                return 0;
            };
            stored += stored_bytes(&piece) as u64;
        }
        let percent = 100 * stored / (SAMPLES * PIECE_BYTES as u64);
        size / 100 * percent.saturating_sub(ERROR_PERCENT)
    }
}

/// The piece at `offset` of the files' joined contents. Each file comes with where it starts.
fn read_piece(files: &[(u64, PathBuf)], offset: u64) -> io::Result<Vec<u8>> {
    let first = files.partition_point(|(start, _)| *start <= offset) - 1;
    let mut piece = Vec::with_capacity(PIECE_BYTES);
    for (start, path) in &files[first..] {
        if piece.len() == PIECE_BYTES {
            break;
        }
        fill(&mut piece, path, offset.saturating_sub(*start))?;
    }
    Ok(piece)
}

fn fill(piece: &mut Vec<u8>, path: &Path, from: u64) -> io::Result<()> {
    let mut file = open_regular(path)?;
    file.seek(SeekFrom::Start(from))?;
    file.take((PIECE_BYTES - piece.len()) as u64).read_to_end(piece).map(drop)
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
