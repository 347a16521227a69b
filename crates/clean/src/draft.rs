//! One file's copy, from its plan to its second check.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read},
    path::Path,
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

use aws_lc_rs::digest::{Context, SHA256};
use data_encoding::HEXLOWER;
use shelf_inspect::{
    Checker, Coverage, Kind, Reason, Report,
    clean::{Medium, Refusal},
};
use shelf_runtime::disk;
use tempfile::{NamedTempFile, TempPath};

const DRAFT_PREFIX: &str = ".tmp-lanternshelf-";
const HASH_STEP_BYTES: usize = 1 << 20;
const HASH_BUFFERS: usize = 8;

/// Why a file has no clean copy.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file itself is the reason.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The second check found this in the copy.
    #[error("its copy would still hold: {0}")]
    StillHolds(String),
    /// Frames that shown ones are decoded from cannot go, nor can a fragmented film's.
    #[error(
        "it has picture or sound that only recoding removes: {hidden}. Run `{command}` with the \
         length that should play, and clean the result"
    )]
    NeedsRecoding {
        /// What the second check found.
        hidden: String,
        /// It takes only the tracks that are played.
        command: String,
    },
    /// The hash might not be that of the bytes that were copied.
    #[error("it changed while it was read")]
    Changed,
    /// A link may lead out of the folder, and a pipe may never end.
    #[error("it is a link or a special file")]
    NotAFile,
    /// It could not be read, or its copy could not be written.
    #[error(transparent)]
    Disk(#[from] io::Error),
}

/// A copy that has passed its check. Dropping it removes it.
pub struct Draft {
    pub medium: Medium,
    pub original_hash: String,
    pub removed: Vec<&'static str>,
    pub path: TempPath,
}

/// Makes a clean copy of the file at `path`, as a hidden file in `folder`.
pub fn clean(checker: &mut Checker, path: &Path, folder: &Path) -> Result<Draft, Error> {
    let original = File::open(path)?;
    let state = |file: &File| file.metadata().map(|it| (it.len(), it.modified().ok()));
    let before = state(&original)?;
    // A handle of its own, since clones would share their position.
    let to_hash = File::open(path)?;
    let has_failed = AtomicBool::new(false);
    thread::scope(|scope| {
        // Hashing takes longer than all the rest, so it runs beside it.
        let hash = scope.spawn(|| sha256(&to_hash, &has_failed));
        let copy = checked_copy(checker, &original, folder);
        has_failed.store(copy.is_err(), Relaxed);
        let mut copy = copy?;
        copy.original_hash = hash.join().expect("hashing does not panic")?;
        let is_unchanged = state(&original)? == before && state(&to_hash)? == before;
        if is_unchanged { Ok(copy) } else { Err(Error::Changed) }
    })
}

/// All but the hash.
fn checked_copy(checker: &mut Checker, original: &File, folder: &Path) -> Result<Draft, Error> {
    let plan = checker.plan(original)??;
    let (copy, path) = NamedTempFile::with_prefix_in(DRAFT_PREFIX, folder)?.into_parts();
    plan.follow(original, &copy)??;
    let (report, before) = (checker.check(&copy)?, checker.check(original)?);
    ensure_nothing_hidden(&report, &plan.played_tracks)?;
    ensure_clean(&report)?;
    disk::close(copy)?;
    Ok(Draft { medium: plan.medium, original_hash: String::new(), removed: kinds(&before), path })
}

fn ensure_nothing_hidden(report: &Report, played_tracks: &[u64]) -> Result<(), Error> {
    let hidden = report.details.iter().filter(|it| it.kind == Kind::HiddenMedia);
    let hidden = Vec::from_iter(hidden.map(|it| &*it.value).take(3));
    if hidden.is_empty() {
        return Ok(());
    }
    let tracks = String::from_iter(played_tracks.iter().map(|it| format!("-map 0:i:{it} ")));
    let command = format!("ffmpeg -i FILE {tracks}-t SECONDS recoded.mp4");
    Err(Error::NeedsRecoding { hidden: hidden.join("; "), command })
}

/// A copy passes only if every part of it was searched, and nothing was found.
fn ensure_clean(report: &Report) -> Result<(), Error> {
    if report.details.is_empty() && report.coverage() == Coverage::Checked {
        return Ok(());
    }
    let details = report.details.iter().map(|it| format!("{} {}", it.kind.label(), it.value));
    let unread = report.unread.iter().map(|it| format!("{} ({})", it.part, it.reason));
    let left = Vec::from_iter(details.chain(unread).take(3));
    Err(Error::StillHolds(if left.is_empty() { "unknown data".into() } else { left.join("; ") }))
}

fn kinds(report: &Report) -> Vec<&'static str> {
    let kinds = BTreeSet::from_iter(report.details.iter().map(|detail| detail.kind));
    let mut labels = Vec::from_iter(kinds.into_iter().map(|kind| kind.label()));
    if report.unread.iter().any(|part| part.reason == Reason::DataTrack) {
        labels.push("data or subtitle tracks");
    }
    labels
}

/// It stops early, with a hash that means nothing, once `is_unwanted` is set.
///
/// SHA-256 can use only one core, so another does the reading (journal/cleaning.md).
fn sha256(file: &File, is_unwanted: &AtomicBool) -> io::Result<String> {
    let (to_hash, filled) = mpsc::channel::<Vec<u8>>();
    let (to_fill, empty) = mpsc::channel();
    for _ in 0..HASH_BUFFERS {
        let _ = to_fill.send(Vec::with_capacity(HASH_STEP_BYTES));
    }
    let read = move || -> io::Result<()> {
        for mut buffer in empty {
            buffer.clear();
            let count = file.take(HASH_STEP_BYTES as u64).read_to_end(&mut buffer)?;
            if count == 0 || is_unwanted.load(Relaxed) {
                break;
            }
            let _ = to_hash.send(buffer);
        }
        Ok(())
    };
    thread::scope(|scope| {
        let reading = scope.spawn(read);
        let mut hash = Context::new(&SHA256);
        for buffer in filled {
            hash.update(&buffer);
            let _ = to_fill.send(buffer);
        }
        reading.join().expect("reading does not panic")?;
        Ok(HEXLOWER.encode(hash.finish().as_ref()))
    })
}
