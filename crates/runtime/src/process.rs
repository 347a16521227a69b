//! Background processes: starting them, knowing that they are still ours, and ending them.

use std::{
    io,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::files;
pub use crate::system::process::*;

/// As a shell reports a program that SIGPIPE has ended.
const CLOSED_OUTPUT_STATUS: i32 = 141;
/// How long a process with nothing to save may take to end.
pub const STOP_PATIENCE: Duration = Duration::from_secs(5);
const NOT_ENDED: &str = "a killed process has not ended, perhaps because its disk hangs. Try again";
const POLL: Duration = Duration::from_millis(10);

/// Ends quietly, as other tools do, when whoever reads our output has gone. `println!` panics then.
pub fn end_on_closed_output() {
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(text) if text.starts_with("failed printing") && text.contains("pipe") => {
            std::process::exit(CLOSED_OUTPUT_STATUS)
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
    detach(command);
    command.current_dir("/");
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

/// This process's claim on a folder, with its id in `pid` for scripts. It ends with the process.
pub struct PidFile {
    claim: Claim,
}

impl PidFile {
    /// Fails if `folder` is claimed already. Root becomes the user who owns it.
    pub fn claim(folder: &Path) -> Result<Self> {
        run_as_owner(folder)?;
        Self::try_claim(folder)?.with_context(|| {
            format!("lanternshelf is already running in {}. Stop it first", folder.display())
        })
    }

    /// `None` if `folder` is claimed already, by this process or another. It changes no user.
    pub fn try_claim(folder: &Path) -> Result<Option<Self>> {
        let claimed = claim(folder).with_context(|| format!("cannot use {}", folder.display()))?;
        Ok(claimed.map(|claim| Self { claim }))
    }

    /// Kills whoever has claimed `folder` until this process has it, since a service manager may
    /// start another at once.
    pub fn seize(folder: &Path) -> Result<Self> {
        let deadline = Instant::now() + STOP_PATIENCE * 12;
        loop {
            for_each(&[folder], end)?;
            let claimed = claim(folder).with_context(|| format!("cannot use {}", folder.display()));
            if let Some(claim) = claimed? {
                return Ok(Self { claim });
            }
            ensure!(Instant::now() < deadline, NOT_ENDED);
            sleep(POLL / 10);
        }
    }

    /// From now on, [`files`] writes below `folder` only while the claim on it holds.
    pub fn guard(self, folder: &Path) -> Arc<GuardedFolder> {
        let is_released = AtomicBool::new(false);
        let guarded = Arc::new(GuardedFolder { folder: folder.into(), pid: self, is_released });
        let mut all = GUARDED.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&guarded));
        guarded
    }
}

static GUARDED: Mutex<Vec<Weak<GuardedFolder>>> = Mutex::new(Vec::new());

/// A claimed folder that somebody may delete, and whose path another process may then claim.
pub struct GuardedFolder {
    folder: PathBuf,
    pid: PidFile,
    is_released: AtomicBool,
}

impl GuardedFolder {
    /// Whether its path is known to lead elsewhere or nowhere now. It reads the disk.
    pub fn is_lost(&self) -> bool {
        self.is_released.load(SeqCst) || is_claim_lost(&self.folder, &self.pid.claim)
    }

    /// Ends the claim of a process that is about to end, and so its writes.
    pub fn release(&self) {
        self.is_released.store(true, SeqCst);
        unlock(&self.pid.claim);
    }
}

/// Fails if `path` lies where a [`GuardedFolder`] used to be. Call it after opening a file, and
/// before writing to it.
pub fn ensure_claimed(path: &Path) -> io::Result<()> {
    let guarded: Vec<_> = GUARDED.lock().iter().filter_map(Weak::upgrade).collect();
    if guarded.iter().any(|it| path.starts_with(&it.folder) && it.is_lost()) {
        return Err(io::Error::other("its folder has been deleted or moved"));
    }
    Ok(())
}

/// Root runs another user's client or server as that user, who can then stop it and start it again.
pub fn run_as_owner(folder: &Path) -> Result<()> {
    become_owner(folder)
        .with_context(|| format!("cannot run as the user who owns {}", folder.display()))
}

/// Asks the processes that have claimed `folders` to end, then insists.
pub fn stop(folders: &[impl AsRef<Path>]) -> Result<()> {
    ask_to_stop(folders)?;
    if ended(folders, STOP_PATIENCE) { Ok(()) } else { kill(folders) }
}

/// Asks the processes that have claimed `folders` to end, and does not wait. On Windows it kills.
pub fn ask_to_stop(folders: &[impl AsRef<Path>]) -> Result<()> {
    for_each(folders, ask_to_end)
}

/// Ends the processes that have claimed `folders` at once, and waits until they are gone.
pub fn kill(folders: &[impl AsRef<Path>]) -> Result<()> {
    for_each(folders, end)?;
    ensure!(ended(folders, STOP_PATIENCE * 12), NOT_ENDED);
    Ok(())
}

/// Whether no process claims any of `folders`, now or within `patience`.
pub fn ended(folders: &[impl AsRef<Path>], patience: Duration) -> bool {
    let deadline = Instant::now() + patience;
    folders.iter().all(|folder| {
        while running(folder.as_ref()).is_some() {
            if Instant::now() > deadline {
                return false;
            }
            sleep(POLL);
        }
        true
    })
}

fn for_each(folders: &[impl AsRef<Path>], action: fn(&Path) -> io::Result<()>) -> Result<()> {
    folders.iter().map(AsRef::as_ref).try_for_each(|folder| {
        action(folder).with_context(|| format!("cannot end the process in {}", folder.display()))
    })
}
