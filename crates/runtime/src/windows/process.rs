//! Claiming a folder, detaching from the caller, and ending a process.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::windows::{
        fs::OpenOptionsExt,
        io::{AsRawHandle, FromRawHandle, OwnedHandle},
        process::CommandExt,
    },
    path::Path,
    process::Command,
    thread::sleep,
    time::Duration,
};

use windows_sys::Win32::{
    Foundation::{HANDLE_FLAG_INHERIT, SetHandleInformation},
    Media::timeBeginPeriod,
    Storage::FileSystem::FILE_SHARE_READ,
    System::{
        Diagnostics::Debug::{SEM_NOGPFAULTERRORBOX, SetErrorMode},
        Threading::{
            CREATE_NEW_PROCESS_GROUP, DETACHED_PROCESS, OpenProcess, PROCESS_TERMINATE,
            TerminateProcess,
        },
    },
};

use super::{check, disk::is_in_use};

/// Whoever asks whether a folder is claimed has its file open for a moment.
const CLAIM_TRIES: u32 = 20;
const CLAIM_PAUSE: Duration = Duration::from_millis(10);

/// How many files and sockets this process may have open. Windows allows millions.
pub fn descriptors_max() -> usize {
    1 << 20
}

pub fn prepare() {
    // SAFETY: neither call takes a pointer.
    unsafe {
        // An error report would put keys and routes on the disk, and send them away.
        SetErrorMode(SEM_NOGPFAULTERRORBOX);
        // Timers otherwise fire only every 16 ms, which is too coarse for a link's ticks.
        timeBeginPeriod(1);
    }
}

pub(crate) fn detach(command: &mut Command) {
    let streams =
        [io::stdin().as_raw_handle(), io::stdout().as_raw_handle(), io::stderr().as_raw_handle()];
    for stream in streams {
        // SAFETY: this only changes a flag, and fails if the handle is not open.
        unsafe { SetHandleInformation(stream, HANDLE_FLAG_INHERIT, 0) };
    }
    command.creation_flags(DETACHED_PROCESS | CREATE_NEW_PROCESS_GROUP);
}

pub(crate) type Claim = File;

pub(crate) fn become_owner(_folder: &Path) -> io::Result<()> {
    Ok(())
}

/// Keeps `pid` open, and lets others only read it. Windows closes it with the process.
pub(crate) fn claim(folder: &Path) -> anyhow::Result<Option<File>> {
    let mut options = File::options();
    options.create(true).truncate(true).write(true).share_mode(FILE_SHARE_READ);
    for _ in 0..CLAIM_TRIES {
        match options.open(folder.join("pid")) {
            Err(error) if is_in_use(&error) => sleep(CLAIM_PAUSE),
            opened => {
                let mut file = opened?;
                file.write_all(format!("{}\n", std::process::id()).as_bytes())?;
                return Ok(Some(file));
            }
        }
    }
    Ok(None)
}

/// The claim is an open file, which ends with the process.
pub(crate) fn unlock(_: &File) {}

/// Nobody can delete or move the open `pid`, nor so its folder.
pub(crate) fn is_claim_lost(_: &Path, _: &File) -> bool {
    false
}

pub fn running(folder: &Path) -> Option<u32> {
    let path = folder.join("pid");
    File::options().write(true).open(&path).err().filter(is_in_use)?;
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// Windows has no gentle way to end a process without a console.
pub(crate) fn ask_to_end(folder: &Path) -> io::Result<()> {
    end(folder)
}

pub(crate) fn end(folder: &Path) -> io::Result<()> {
    let Some(id) = running(folder) else { return Ok(()) };
    // SAFETY: the handle is checked, and then owned.
    let ended = unsafe {
        let process = OpenProcess(PROCESS_TERMINATE, 0, id);
        check(i32::from(!process.is_null())).and_then(|()| {
            let process = OwnedHandle::from_raw_handle(process);
            // The handle keeps the id from being reused, so this check cannot go stale.
            if running(folder) != Some(id) {
                return Ok(());
            }
            check(TerminateProcess(process.as_raw_handle(), 1))
        })
    };
    if running(folder) == Some(id) { ended } else { Ok(()) }
}

pub async fn stop_requested() -> anyhow::Result<()> {
    // A detached process has no console, and so is never asked.
    if tokio::signal::ctrl_c().await.is_err() {
        std::future::pending::<()>().await;
    }
    Ok(())
}

/// Waits for whatever ends a command in a console: Ctrl-C, Ctrl-Break or the console's closing.
pub async fn interrupted() -> anyhow::Result<()> {
    use tokio::signal::windows::{ctrl_break, ctrl_close};
    let (Ok(mut broken), Ok(mut closed)) = (ctrl_break(), ctrl_close()) else {
        return stop_requested().await;
    };
    tokio::select! {
        biased;
        stopped = stop_requested() => stopped,
        _ = broken.recv() => Ok(()),
        _ = closed.recv() => Ok(()),
    }
}
