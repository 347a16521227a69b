//! Notes that let an interrupted publish resume.
//!
//! Anyone with the content can read the notes as the transfer writes them, and a published file is
//! public. So they are encrypted again under the source's ticket, which is not kept.

mod stamp;

use std::{
    fs,
    io::{self, Read},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use shelf_client::{CHECKPOINT_HEADER_BYTES, Checkpoints, Ticket};
use shelf_crypto::{Gcm, NONCE_BYTES, TAG_BYTES};
use shelf_net::roster::Directory;
use shelf_runtime::{
    disk::{self, private_options},
    files, process,
};
use zeroize::Zeroizing;

use crate::{home::Home, service::derive};

const VERSION: u8 = 1;
/// A period of the allowance and a day, so that a publish can wait for a renewal.
const AGE_MAX: Duration = Duration::from_secs(31 * 24 * 3600);
/// An empty file with this ending says that its checkpoint's publish has given a key.
const FINISHED: &str = "finished";

/// The checkpoints that publishes and posts have left in a home.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeftPublishing {
    /// How many are of a finished publish, whose key was not passed on.
    pub keys: usize,
    /// Whether there are others. One from before 0.6 may be of a finished publish too.
    pub has_unfinished: bool,
    /// When the newest was written.
    pub written: SystemTime,
}

/// A home's checkpoints, one file for each ticket.
pub struct Journals {
    folder: PathBuf,
    secret: Zeroizing<[u8; 32]>,
    directory: Directory,
    /// With tokens at stake, a note must be on the disk before its stripe is paid for. Without,
    /// a publish goes ahead even if the home cannot be written.
    guards_tokens: bool,
    /// Keeps a load from cutting off a record that is half written.
    turn: Mutex<()>,
}

/// Records of a 4-byte length, a nonce and sealed bytes.
struct Journal {
    path: PathBuf,
    key: Gcm,
}

impl Home {
    /// Whether any publish or post has left something to resume from.
    pub fn has_checkpoints(&self) -> bool {
        self.checkpoints_path().exists()
    }
}

impl Journals {
    pub fn new(home: &Home, secret: &[u8; 32], directory: Directory, guards_tokens: bool) -> Self {
        let (folder, secret) = (home.checkpoints_path(), Zeroizing::new(*secret));
        Self { folder, secret, directory, guards_tokens, turn: Mutex::default() }
    }

    fn of(&self, ticket: &Ticket) -> Journal {
        Journal::of(&self.folder, &self.secret, ticket)
    }

    fn if_it_matters<T: Default>(&self, outcome: io::Result<T>) -> io::Result<T> {
        if self.guards_tokens { outcome } else { Ok(outcome.unwrap_or_default()) }
    }
}

impl Checkpoints for Journals {
    fn load(&self, ticket: &Ticket) -> io::Result<Vec<u8>> {
        let _turn = self.turn.lock();
        self.if_it_matters(self.of(ticket).load())
    }

    fn append(&self, ticket: &Ticket, bytes: &[u8]) -> io::Result<()> {
        let append = || {
            let (_turn, journal) = (self.turn.lock(), self.of(ticket));
            // An empty one may be from a try that failed before its name was flushed.
            if !journal.path.metadata().is_ok_and(|found| found.len() > 0) {
                process::ensure_claimed(&self.folder)?;
                files::create_private_dir(&self.folder).map_err(io::Error::other)?;
                private_options().create(true).append(true).open(&journal.path)?;
                journal.note_stamp(self.guards_tokens)?;
                disk::flush_folder(&self.folder)?;
            }
            journal.stamping(|| {
                journal.append(bytes, self.guards_tokens)?;
                let _ = date_no_earlier(&journal.path, self.directory.signed_at());
                Ok(())
            })
        };
        self.if_it_matters(append())
    }

    fn remove(&self, ticket: &Ticket) {
        let _turn = self.turn.lock();
        let _ = remove(&self.folder, [self.of(ticket).path]);
    }
}

impl Journal {
    fn of(folder: &Path, secret: &[u8; 32], ticket: &Ticket) -> Self {
        let key = derive(secret, "lanternshelf 1 checkpoint key", &[ticket]);
        Self::at(folder.join(name(secret, ticket)), key.as_bytes())
    }

    fn at(path: PathBuf, key: &[u8; 32]) -> Self {
        Self { path, key: Gcm::new(key) }
    }

    /// The first record's text, and what follows the record.
    fn open_record<'a>(&self, bytes: &'a [u8]) -> Option<(Vec<u8>, &'a [u8])> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (nonce, rest) = rest.split_first_chunk::<NONCE_BYTES>()?;
        let (sealed, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let mut sealed = sealed.to_vec();
        let text = self.key.open(*nonce, &[VERSION], &mut sealed);
        Some((text?.to_vec(), rest))
    }

    /// Cuts off a torn end, so that later records can be read.
    fn load(&self) -> io::Result<Vec<u8>> {
        let mut file = match private_options().read(true).write(true).open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            opened => opened?,
        };
        let mut stored = Vec::new();
        file.read_to_end(&mut stored)?;
        let (text, whole_bytes) = self.open(&stored);
        if whole_bytes < stored.len() {
            self.stamping(|| file.set_len(whole_bytes as u64))?;
        }
        Ok(text)
    }

    /// The text of the whole records, and how much of `stored` they take.
    fn open(&self, stored: &[u8]) -> (Vec<u8>, usize) {
        let (mut text, mut rest) = (Vec::new(), stored);
        while let Some((record, after)) = self.open_record(rest) {
            text.extend(record);
            rest = after;
        }
        (text, stored.len() - rest.len())
    }

    fn append(&self, text: &[u8], flushes: bool) -> io::Result<()> {
        files::append(&self.path, &self.seal_record(text), flushes)
    }

    fn seal_record(&self, text: &[u8]) -> Vec<u8> {
        let (nonce, mut sealed) = (shelf_runtime::random::<NONCE_BYTES>(), text.to_vec());
        self.key.seal(nonce, &[VERSION], &mut sealed);
        [&(sealed.len() as u32).to_le_bytes()[..], &nonce, &sealed].concat()
    }
}

pub(crate) fn name(secret: &[u8; 32], ticket: &Ticket) -> String {
    derive(secret, "lanternshelf 1 checkpoint name", &[ticket]).to_hex()[..32].into()
}

/// The checkpoint that `home` has under `ticket`. It writes nothing, since a client may be running.
pub(crate) fn peek(home: &Home, ticket: &Ticket) -> Option<Vec<u8>> {
    let folder = Some(home.checkpoints_path()).filter(|it| it.exists())?;
    let journal = Journal::of(&folder, &*home.secret().ok()?, ticket);
    Some(journal.open(&fs::read(&journal.path).ok()?).0)
}

/// What the disk says of a checkpoint's past. Its numbers count as [`disk::touched`] does.
#[derive(Clone, Copy, Default)]
pub(crate) struct Past {
    /// When it was begun and when it last changed, if the disk says.
    pub(crate) span: Option<(SystemTime, i64)>,
    /// If it is a copy, when its original last changed.
    pub(crate) copied_at: Option<i64>,
}

pub(crate) fn past(home: &Home, ticket: &Ticket) -> Past {
    let Ok(secret) = home.secret() else { return Past::default() };
    let journal = Journal::of(&home.checkpoints_path(), &secret, ticket);
    let span = journal.path.metadata().ok().and_then(|found| {
        // A copy that keeps its original's time seems to be written before it was made.
        let begun =
            found.created().ok().filter(|it| found.modified().is_ok_and(|last| *it <= last));
        Some((begun?, disk::touched(&journal.path, &found)))
    });
    Past { span, copied_at: journal.copied_at() }
}

/// Notes that the publish with this ticket has given its key.
pub(crate) fn note_finished(home: &Home, ticket: &Ticket) {
    let Ok(secret) = home.secret() else { return };
    let path = home.checkpoints_path().join(name(&secret, ticket));
    if path.exists() {
        let _ = private_options().create(true).append(true).open(path.with_extension(FINISHED));
    }
}

/// Every checkpoint of `home` but those under these tickets.
pub(crate) fn all_except(home: &Home, tickets: &[Ticket]) -> io::Result<Vec<PathBuf>> {
    let folder = home.checkpoints_path();
    let entries = match folder.read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let secret = home.secret().map_err(io::Error::other)?;
    let spared = Vec::from_iter(tickets.iter().map(|ticket| folder.join(name(&secret, ticket))));
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_none() && !spared.contains(path));
    Ok(paths)
}

/// What those of these checkpoints stand for that got beyond their header.
pub(crate) fn describe(paths: &[PathBuf]) -> Option<LeftPublishing> {
    let bare = (4 + NONCE_BYTES + CHECKPOINT_HEADER_BYTES + TAG_BYTES) as u64;
    let begun = Vec::from_iter(paths.iter().filter_map(|path| {
        let written = path.metadata().ok().filter(|file| file.len() != bare)?.modified().ok()?;
        Some((written, path.with_extension(FINISHED).exists()))
    }));
    let keys = begun.iter().filter(|(_, is_finished)| *is_finished).count();
    let written = begun.iter().map(|(written, _)| *written).max()?;
    Some(LeftPublishing { keys, has_unfinished: keys < begun.len(), written })
}

/// Removes these checkpoints from their `folder`.
pub(crate) fn remove(folder: &Path, paths: impl IntoIterator<Item = PathBuf>) -> io::Result<()> {
    for path in paths.into_iter().flat_map(with_companions) {
        match fs::remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    // Left empty, the folder would still show when the last publish ended.
    let _ = fs::remove_dir(folder);
    Ok(())
}

fn with_companions(path: PathBuf) -> [PathBuf; 3] {
    [path.with_extension(FINISHED), path.with_extension(stamp::ENDING), path]
}

/// Removes the checkpoints of publishes that nobody came back to. Their age goes by the stewards'
/// lists too, which were `signed_at`, so that a wrong clock alone removes none.
pub fn expire(home: &Home, signed_at: Duration) {
    expire_in(&home.checkpoints_path(), signed_at);
}

fn expire_in(folder: &Path, signed_at: Duration) {
    let Ok(entries) = folder.read_dir() else { return };
    let now = SystemTime::now().min(SystemTime::UNIX_EPOCH + signed_at);
    let age = |it: &fs::DirEntry| now.duration_since(it.metadata().ok()?.modified().ok()?).ok();
    // A stamp goes with its checkpoint, or a copy would pass for the original.
    let is_stamp = |path: &Path| path.extension().is_some_and(|it| it == stamp::ENDING);
    let is_needed = |path: PathBuf| is_stamp(&path) && path.with_extension("").exists();
    let entries = entries.flatten().filter(|it| !is_needed(it.path()));
    let old = entries.filter(|it| age(it).is_some_and(|age| age > AGE_MAX));
    let _ = remove(folder, old.map(|entry| entry.path()));
}

/// Dates a file that a slow clock has just written, or it would look old once the clock is set.
fn date_no_earlier(path: &Path, signed_at: Duration) -> io::Result<()> {
    let signed_at = SystemTime::UNIX_EPOCH + signed_at;
    if SystemTime::now() >= signed_at {
        return Ok(());
    }
    private_options().write(true).open(path)?.set_modified(signed_at)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(24 * 3600);

    fn now() -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap()
    }

    #[test]
    fn neither_a_wrong_clock_nor_other_checkpoints_remove_one_before_its_time() {
        let home = tempfile::tempdir().unwrap();
        let folder = home.path().join("checkpoints");
        fs::create_dir(&folder).unwrap();
        // By this clock it is 40 days old. By the stewards' it is new.
        let (paid, written) = (folder.join("paid"), now() - 40 * DAY);
        fs::File::create(&paid).unwrap().set_modified(SystemTime::UNIX_EPOCH + written).unwrap();
        (0..300).for_each(|name| fs::write(folder.join(name.to_string()), []).unwrap());
        expire_in(&folder, written + DAY);
        assert!(paid.exists());
        expire_in(&folder, now());
        assert_eq!((paid.exists(), folder.read_dir().unwrap().count()), (false, 300));
    }

    #[test]
    fn a_clock_that_is_behind_does_not_date_a_checkpoint() {
        let (file, signed_at) = (tempfile::NamedTempFile::new().unwrap(), now() + 40 * DAY);
        date_no_earlier(file.path(), signed_at).unwrap();
        let written = file.path().metadata().unwrap().modified().unwrap();
        assert!(written > SystemTime::now() + 39 * DAY);
    }

    #[test]
    fn a_publish_that_was_refused_at_its_start_is_not_unfinished() {
        let folder = tempfile::tempdir().unwrap();
        let journal = Journal::at(folder.path().join("journal"), &[1; 32]);
        fs::write(&journal.path, []).unwrap();
        for is_unfinished in [false, true] {
            journal.append(&[3; CHECKPOINT_HEADER_BYTES], false).unwrap();
            assert_eq!(describe(std::slice::from_ref(&journal.path)).is_some(), is_unfinished);
        }
    }

    #[test]
    fn a_torn_tail_is_cut_off_and_nothing_is_readable_without_the_ticket() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("journal");
        let journal = Journal::at(path.clone(), &[1; 32]);
        fs::write(&path, []).unwrap();
        journal.append(b"stripe one ", false).unwrap();
        journal.append(b"stripe two ", false).unwrap();
        fs::File::options()
            .write(true)
            .open(&path)
            .unwrap()
            .set_len(path.metadata().unwrap().len() - 1)
            .unwrap();
        assert_eq!(journal.load().unwrap(), b"stripe one ");
        journal.append(b"stripe three", false).unwrap();
        assert_eq!(journal.load().unwrap(), b"stripe one stripe three");
        assert!(fs::read(&path).unwrap().windows(6).all(|text| text != b"stripe"));
        assert!(Journal::at(path, &[2; 32]).load().unwrap().is_empty());
    }
}
