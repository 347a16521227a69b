//! Background processes: starting them, knowing that they are still ours, and ending them.

use std::{
    fs::{self, File},
    io,
    path::Path,
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
pub use rustix::process::Signal;
use rustix::{
    fs::{FlockOperation, fcntl_lock},
    io::Errno,
    process::{self, FlockType, Pid, Resource, Rlimit},
};
use tokio::signal::unix::{SignalKind, signal as listen_for};

use super::files;

/// Tells a child to leave its parent's session.
const DETACH: &str = "LANTERNSHELF_DETACH";
/// Tells a child to end when the thread that started it does.
const TETHER: &str = "LANTERNSHELF_TETHER";
const DESCRIPTORS_MAX: u64 = 1 << 20;
const STOP_PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(10);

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
    if std::env::var_os(TETHER).is_some() {
        let _ = process::set_parent_process_death_signal(Some(Signal::KILL));
    }
}

/// Makes one of our commands end with the calling thread, however that ends.
pub fn tether(command: &mut Command) {
    command.env(TETHER, "1");
}

/// Ends quietly, as other tools do, when whoever reads our output has gone. `println!` panics then.
pub fn end_on_closed_output() {
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(text) if text.starts_with("failed printing") && text.contains("Broken pipe") => {
            std::process::exit(128 + Signal::PIPE.as_raw())
        }
        _ => usual(panic),
    }));
}

/// A command that runs this program again.
pub fn myself() -> Result<Command> {
    Ok(Command::new(std::env::current_exe().context("cannot find this program's own file")?))
}

/// Starts one of our commands in its own session, with its output added to `log` and none of the
/// caller's pipes. It runs in `/`, so give it absolute paths.
pub fn spawn_daemon(command: &mut Command, log: &Path) -> Result<Child> {
    let log = files::open_appending(log)?;
    close_fds::set_fds_cloexec_threadsafe(3, &[]);
    command.env(DETACH, "1").current_dir("/");
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    command.spawn().context("cannot start a background process")
}

/// The last error in a daemon's log: why it ended.
pub fn last_words(log: &Path) -> String {
    let text = files::read_text(log).unwrap_or_default();
    match text.rsplit_once("error: ") {
        Some((_, error)) => error.trim().to_owned(),
        None => format!("it ended without a reason; see {}", log.display()),
    }
}

/// This process's claim on a folder: a lock on `lock`, and its id in `pid` for scripts.
///
/// The kernel names a lock's owner and drops the lock with it, so a reused id is never mistaken
/// for ours. The owner must not open `lock` again, since closing it would end the claim.
pub struct PidFile {
    _lock: File,
}

impl PidFile {
    pub fn claim(folder: &Path) -> Result<Self> {
        let failed = || format!("cannot write in {}", folder.display());
        let lock = files::open_appending(&folder.join("lock"))?;
        match fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => {}
            Err(Errno::AGAIN | Errno::ACCESS) => {
                bail!("lanternshelf is already running in {}. Stop it first", folder.display())
            }
            Err(error) => return Err(error).with_context(failed),
        }
        fs::write(folder.join("pid"), format!("{}\n", std::process::id())).with_context(failed)?;
        Ok(Self { _lock: lock })
    }
}

/// The id of the other process that has claimed `folder`, frozen or not.
pub fn running(folder: &Path) -> Option<u32> {
    owner(folder).map(|pid| pid.as_raw_pid().unsigned_abs())
}

fn owner(folder: &Path) -> Option<Pid> {
    let lock = File::open(folder.join("lock")).ok()?;
    process::fcntl_getlk(&lock, &FlockType::WriteLock.into()).ok()??.pid
}

/// Signals the process that has claimed `folder`. Returns whether there was one.
pub fn signal(folder: &Path, signal: Signal) -> Result<bool> {
    match owner(folder).map(|pid| process::kill_process(pid, signal)) {
        Some(Ok(())) => Ok(true),
        None | Some(Err(Errno::SRCH)) => Ok(false),
        Some(Err(error)) => Err(io::Error::from(error))
            .with_context(|| format!("cannot signal the process in {}", folder.display())),
    }
}

/// Asks the processes that have claimed `folders` to end, then insists.
pub fn stop(folders: &[impl AsRef<Path>]) -> Result<()> {
    for folder in folders {
        signal(folder.as_ref(), Signal::TERM)?;
        signal(folder.as_ref(), Signal::CONT)?;
    }
    if ended(folders, STOP_PATIENCE) { Ok(()) } else { kill(folders) }
}

/// Ends the processes that have claimed `folders` at once, and waits until they are gone.
pub fn kill(folders: &[impl AsRef<Path>]) -> Result<()> {
    for folder in folders {
        signal(folder.as_ref(), Signal::KILL)?;
    }
    if !ended(folders, STOP_PATIENCE * 12) {
        bail!("a killed process has not ended, perhaps because its disk hangs. Try again");
    }
    Ok(())
}

/// Whether no process claims any of `folders`, now or within `patience`.
pub fn ended(folders: &[impl AsRef<Path>], patience: Duration) -> bool {
    let deadline = Instant::now() + patience;
    folders.iter().all(|folder| {
        while owner(folder.as_ref()).is_some() {
            if Instant::now() > deadline {
                return false;
            }
            sleep(POLL);
        }
        true
    })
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
