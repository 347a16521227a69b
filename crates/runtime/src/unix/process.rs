//! Claiming a folder, detaching from the caller, and signals.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    process::Command,
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
pub use rustix::process::Signal;
use rustix::{
    fs::{FlockOperation, fcntl_lock, flock},
    io::Errno,
    process::{self, FlockType, Pid, Resource, Rlimit},
};
use tokio::signal::unix::{SignalKind, signal as listen_for};

use super::disk;
use crate::files;

/// Tells a child to leave its parent's session.
const DETACH: &str = "LANTERNSHELF_DETACH";
/// Tells a child to end when the thread that started it does.
#[cfg(target_os = "linux")]
const TETHER: &str = "LANTERNSHELF_TETHER";
/// macOS calls its limit infinite, and refuses more than this.
const DESCRIPTORS_MAX: u64 = if cfg!(target_os = "macos") { 10_240 } else { 1 << 20 };

/// A process that is ending loses its second lock a moment after its first.
const SECOND_LOCK_TRIES: u32 = 200;
const SECOND_LOCK_PAUSE: Duration = Duration::from_millis(10);

/// Sets up any of our processes. Each step is an improvement that the system may refuse.
pub fn prepare() {
    // A core dump would put keys and routes on the disk.
    let _ = process::setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    // Linux ignores that limit when it pipes the dump to a crash reporter, so leave no memory in it.
    let _ = fs::write("/proc/self/coredump_filter", "0");
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    let current = Some(maximum.unwrap_or(DESCRIPTORS_MAX).min(DESCRIPTORS_MAX));
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current, maximum });
    if std::env::var_os(DETACH).is_some() {
        let _ = process::setsid();
    }
    follow_tether();
}

/// How many files and sockets this process may have open.
pub fn descriptors_max() -> usize {
    process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(DESCRIPTORS_MAX) as usize
}

/// Makes one of our commands end with the calling thread, however that ends.
#[cfg(target_os = "linux")]
pub fn tether(command: &mut Command) {
    command.env(TETHER, "1");
}

fn follow_tether() {
    #[cfg(target_os = "linux")]
    if std::env::var_os(TETHER).is_some() {
        let _ = process::set_parent_process_death_signal(Some(Signal::KILL));
    }
}

/// Gives one of our commands its own session, and none of the caller's other descriptors.
pub(crate) fn detach(command: &mut Command) {
    close_fds::set_fds_cloexec_threadsafe(3, &[]);
    command.env(DETACH, "1");
}

/// The locks that this process holds, by device and inode. The kernel would grant one of them
/// again, and would drop it as soon as any other descriptor of its file is closed.
static HELD: Mutex<BTreeSet<(u64, u64)>> = Mutex::new(BTreeSet::new());

/// One of [`HELD`].
pub(crate) struct Claim {
    id: (u64, u64),
    lock: Option<File>,
    /// An app that copies its own home closes a descriptor of `lock`, and so loses that lock. This
    /// file has one of the other kind, which lasts, but does not name its owner.
    pid: Option<File>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut held = HELD.lock();
        unlock(self);
        // Closed later, it would end the claim that another thread makes next.
        self.lock = None;
        held.remove(&self.id);
    }
}

/// Frees the folder for other processes. If that fails, the end of this one does it.
pub(crate) fn unlock(claim: &Claim) {
    let _ = claim.pid.as_ref().map(|pid| flock(pid, FlockOperation::NonBlockingUnlock));
    let _ = claim.lock.as_ref().map(|lock| fcntl_lock(lock, FlockOperation::NonBlockingUnlock));
}

fn is_held(held: &BTreeSet<(u64, u64)>, lock: &Path) -> bool {
    lock.metadata().is_ok_and(|it| held.contains(&(it.dev(), it.ino())))
}

/// Locks `lock` and writes `pid`. `None` if the folder is claimed already.
///
/// The kernel names a lock's owner and drops the lock with it, so a reused id is never mistaken
/// for ours.
pub(crate) fn claim(folder: &Path) -> Result<Option<Claim>> {
    let (mut held, path) = (HELD.lock(), folder.join("lock"));
    if is_held(&held, &path) {
        return Ok(None);
    }
    let lock = files::open_appending(&path)?;
    match fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive) {
        Err(Errno::AGAIN | Errno::ACCESS) => return Ok(None),
        locked => locked?,
    }
    let own_id = format!("{}\n", std::process::id());
    // An app that runs as root must leave the folder's owner a file that they can write.
    if disk::other_owner(folder).is_some() {
        let _ = files::open_appending(&folder.join("pid"));
    }
    let pid = unless_full(File::options().append(true).create(true).open(folder.join("pid")))?;
    if let Some(mut pid) = pid.as_ref() {
        if stays_locked(pid) {
            return Ok(None);
        }
        unless_full(pid.set_len(0).and_then(|()| pid.write_all(own_id.as_bytes())))?;
    }
    let id = lock.metadata().map(|it| (it.dev(), it.ino()))?;
    held.insert(id);
    Ok(Some(Claim { id, lock: Some(lock), pid }))
}

/// Locks `pid`, and says so if another process keeps it. A disk may lack this kind of lock.
fn stays_locked(pid: &File) -> bool {
    (0..SECOND_LOCK_TRIES).all(|tries| {
        if tries > 0 {
            sleep(SECOND_LOCK_PAUSE);
        }
        flock(pid, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK)
    })
}

/// A process can do without its `pid`, so a full disk need not stop it.
fn unless_full<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    match outcome {
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Whether `lock` is no longer the lock of `folder`. A disk that fails to say is no proof.
pub(crate) fn is_claim_lost(folder: &Path, claim: &Claim) -> bool {
    let Some(lock) = &claim.lock else { return true };
    match (folder.join("lock").metadata(), lock.metadata()) {
        (Ok(named), Ok(ours)) => (named.dev(), named.ino()) != (ours.dev(), ours.ino()),
        (Err(error), _) => {
            matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
        }
        _ => false,
    }
}

pub(crate) fn become_owner(folder: &Path) -> nix::Result<()> {
    let Some(owner) = disk::other_owner(folder) else { return Ok(()) };
    #[cfg(not(target_os = "macos"))]
    nix::unistd::setgroups(&[])?;
    nix::unistd::setgid(owner.gid().into())?;
    nix::unistd::setuid(owner.uid().into())?;
    // A change of user cuts the tether.
    follow_tether();
    Ok(())
}

/// The id of the other process that has claimed `folder`, frozen or not. It is 0 for one in another
/// process namespace, as across a container's border.
pub fn running(folder: &Path) -> Option<u32> {
    owner(folder).map(|pid| pid.map_or(0, |pid| pid.as_raw_pid().unsigned_abs()))
}

fn owner(folder: &Path) -> Option<Option<Pid>> {
    let (held, path) = (HELD.lock(), folder.join("lock"));
    if is_held(&held, &path) {
        return None;
    }
    let lock = File::open(path).ok()?;
    Some(process::fcntl_getlk(&lock, &FlockType::WriteLock.into()).ok()??.pid)
}

/// Signals the process that has claimed `folder`. Returns whether there was one.
pub fn signal(folder: &Path, signal: Signal) -> Result<bool> {
    send(folder, signal)
        .with_context(|| format!("cannot signal the process in {}", folder.display()))
}

fn send(folder: &Path, signal: Signal) -> io::Result<bool> {
    let unseen = || io::Error::other("it runs in another container or sandbox. Do this from there");
    let owner = owner(folder).map(|pid| pid.ok_or_else(unseen)).transpose()?;
    match owner.map(|pid| process::kill_process(pid, signal)) {
        Some(Ok(())) => Ok(true),
        None | Some(Err(Errno::SRCH)) => Ok(false),
        Some(Err(error)) => Err(error.into()),
    }
}

/// A frozen process is thawed, so that it hears the request.
pub(crate) fn ask_to_end(folder: &Path) -> io::Result<()> {
    send(folder, Signal::TERM)?;
    send(folder, Signal::CONT).map(drop)
}

pub(crate) fn end(folder: &Path) -> io::Result<()> {
    send(folder, Signal::KILL).map(drop)
}

/// Waits for Ctrl-C or SIGTERM.
pub async fn stop_requested() -> Result<()> {
    let mut terminate = listen_for(SignalKind::terminate())?;
    let mut interrupt = listen_for(SignalKind::interrupt())?;
    tokio::select! {
        biased;
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

/// [`stop_requested`], for a program that should stay up. SIGHUP is a failure, since systemd would
/// take death by it for a clean stop, and start nothing.
pub async fn service_stopped() -> Result<()> {
    tokio::select! {
        biased;
        stopped = stop_requested() => stopped,
        hung_up = unless_ignored(SignalKind::hangup()) => {
            hung_up?;
            log::error!("stopped by SIGHUP");
            anyhow::bail!("stopped by SIGHUP")
        }
    }
}

/// Waits for whatever ends a command in a terminal: [`stop_requested`], the terminal's closing or
/// SIGQUIT. The last two count only if the caller has not had them ignored, as `nohup` does.
pub async fn interrupted() -> Result<()> {
    tokio::select! {
        biased;
        stopped = stop_requested() => stopped,
        closed = unless_ignored(SignalKind::hangup()) => closed,
        quit = unless_ignored(SignalKind::quit()) => quit,
    }
}

async fn unless_ignored(signal: SignalKind) -> Result<()> {
    if is_ignored(signal) {
        return std::future::pending().await;
    }
    listen_for(signal)?.recv().await;
    Ok(())
}

#[allow(unsafe_code, reason = "no crate that we use reads an action without changing it")]
fn is_ignored(signal: SignalKind) -> bool {
    // SAFETY: zeros are a valid action, and with no new one the call only writes to `old`.
    unsafe {
        let mut old: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal.as_raw_value(), std::ptr::null(), &mut old) == 0
            && old.sa_sigaction == libc::SIG_IGN
    }
}
