//! The limits that the worker puts on itself before it reads any of the file.

const MEMORY_BYTES_MAX: u64 = 1 << 30;
const PARENT: &str = "LANTERNSHELF_PARENT";

/// Windows gives an orphan no new parent, so a worker there must be told whom to watch.
pub(crate) fn name_parent(command: &mut std::process::Command) {
    if cfg!(windows) {
        command.env(PARENT, std::process::id().to_string());
    }
}

/// Caps memory, gives way to the client for CPU, and leaves no system call that could open a
/// file, make a connection or start a program. The process ends with the thread that started it,
/// since only its parent limits its time.
#[cfg(target_os = "linux")]
pub fn this_process() -> Option<()> {
    use rustix::process::{
        DumpableBehavior, Resource, Rlimit, Signal, getrlimit, nice, set_dumpable_behavior,
        set_parent_process_death_signal, setrlimit,
    };
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    const ALLOWED: [libc::c_long; 16] = [
        libc::SYS_read,
        libc::SYS_write,
        libc::SYS_brk,
        libc::SYS_mmap,
        libc::SYS_mremap,
        libc::SYS_munmap,
        libc::SYS_madvise,
        libc::SYS_futex,
        libc::SYS_getrandom,
        libc::SYS_clock_gettime,
        libc::SYS_sigaltstack,
        libc::SYS_rt_sigaction,
        libc::SYS_rt_sigprocmask,
        libc::SYS_rt_sigreturn,
        libc::SYS_exit,
        libc::SYS_exit_group,
    ];

    set_parent_process_death_signal(Some(Signal::KILL)).ok()?;
    // The limit on data leaves out shared mappings, stacks, and the tables for read-only pages.
    let pages: u64 =
        std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').next()?.parse().ok()?;
    let mapped = pages * rustix::param::page_size() as u64;
    for (resource, bytes) in
        [(Resource::Data, MEMORY_BYTES_MAX), (Resource::As, mapped + MEMORY_BYTES_MAX)]
    {
        let most = Some(getrlimit(resource).maximum.unwrap_or(u64::MAX).min(bytes));
        setrlimit(resource, Rlimit { current: most, maximum: most }).ok()?;
    }
    // A core dump would put the document on the disk.
    set_dumpable_behavior(DumpableBehavior::NotDumpable).ok()?;
    let _ = nice(5);
    let filter = SeccompFilter::new(
        ALLOWED.into_iter().map(|call| (call, Vec::new())).collect(),
        SeccompAction::Errno(libc::EPERM.cast_unsigned()),
        SeccompAction::Allow,
        std::env::consts::ARCH.try_into().ok()?,
    );
    seccompiler::apply_filter_all_threads(&BpfProgram::try_from(filter.ok()?).ok()?).ok()
}

/// Watches memory and the parent from a thread. The parsers have no code for scripts, files or
/// connections.
#[cfg(not(target_os = "linux"))]
pub fn this_process() -> Option<()> {
    let used = || memory_stats::memory_stats().map(|stats| stats.physical_mem as u64);
    used()?;
    let has_parent = parent_watch()?;
    let watch = move || {
        while has_parent() && used().is_some_and(|bytes| bytes < MEMORY_BYTES_MAX) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        std::process::exit(1)
    };
    std::thread::Builder::new().spawn(watch).ok().map(drop)
}

#[cfg(all(unix, not(target_os = "linux")))]
fn parent_watch() -> Option<impl Fn() -> bool + Send> {
    use std::os::unix::process::parent_id;
    let first = parent_id();
    Some(move || parent_id() == first)
}

#[cfg(windows)]
#[allow(unsafe_code, reason = "no crate that we use wraps these calls")]
fn parent_watch() -> Option<impl Fn() -> bool + Send> {
    use std::os::windows::io::{AsRawHandle, HandleOrNull, OwnedHandle};

    use windows_sys::Win32::{
        Foundation::WAIT_TIMEOUT,
        System::Threading::{OpenProcess, PROCESS_SYNCHRONIZE, WaitForSingleObject},
    };

    let id = std::env::var(PARENT).ok()?.parse().ok()?;
    // SAFETY: the call takes no pointer, and gives a new handle or null.
    let parent = unsafe { HandleOrNull::from_raw_handle(OpenProcess(PROCESS_SYNCHRONIZE, 0, id)) };
    let parent = OwnedHandle::try_from(parent).ok()?;
    // SAFETY: the closure owns the handle.
    Some(move || unsafe { WaitForSingleObject(parent.as_raw_handle(), 0) } == WAIT_TIMEOUT)
}

#[cfg(test)]
mod tests {
    use std::{
        io::{self, BufRead, BufReader, Write},
        process::{Command, Stdio},
        time::{Duration, Instant},
    };

    /// Runs itself again as a child, since the limits cannot be lifted.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_confined_process_opens_nothing_and_has_bounded_memory() {
        use std::{fs::File, io::ErrorKind, net::UdpSocket};

        const NAME: &str = "limits::tests::a_confined_process_opens_nothing_and_has_bounded_memory";
        let program = std::env::current_exe().unwrap();
        if std::env::var_os("CONFINED").is_none() {
            let child = Command::new(program).args(["--exact", NAME]).env("CONFINED", "1").output();
            return assert_eq!(child.unwrap().status.code(), Some(42));
        }
        super::this_process().unwrap();
        let errors = [
            File::open(&program).err(),
            UdpSocket::bind("127.0.0.1:0").err(),
            Command::new(&program).arg("--list").spawn().err(),
        ];
        let refused = errors.map(|error| error.map(|error| error.kind()));
        let (open, private) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE);
        let kinds = [
            (open, private),
            (open, libc::MAP_SHARED),
            (open, private | libc::MAP_GROWSDOWN),
            (libc::PROT_READ, private),
        ];
        #[allow(unsafe_code, reason = "a flawed parser could make this call")]
        let maps = |bytes, (access, flags)| {
            let (anywhere, flags) = (std::ptr::null_mut(), flags | libc::MAP_ANONYMOUS);
            // SAFETY: the kernel picks a free place, and nothing uses the mapping.
            unsafe { libc::mmap(anywhere, bytes, access, flags, -1, 0) != libc::MAP_FAILED }
        };
        let is_bounded = kinds.iter().all(|kind| !maps(2 << 30, *kind))
            && maps(900 << 20, kinds[0])
            && !maps(900 << 20, kinds[1]);
        let holds = is_bounded && refused == [Some(ErrorKind::PermissionDenied); 3];
        std::process::exit(if holds { 42 } else { 1 });
    }

    /// Runs itself again as the parent, which runs it as the worker. Both write to one pipe.
    #[test]
    fn a_busy_worker_ends_when_its_parent_is_killed() {
        let again = |role: &str| {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.arg("a_busy_worker_ends_when_its_parent_is_killed").env("ROLE", role);
            super::name_parent(&mut command);
            command
        };
        match std::env::var("ROLE").as_deref() {
            Ok("parent") => drop(again("worker").status()),
            Ok("worker") => {
                super::this_process().unwrap();
                io::stdout().write_all(b"\nconfined\n").unwrap();
                let start = Instant::now();
                while start.elapsed() < Duration::from_secs(20) {}
                io::stdout().write_all(b"\nstill running\n").unwrap();
            }
            _ => {
                let mut parent = again("parent").stdout(Stdio::piped()).spawn().unwrap();
                let mut lines = BufReader::new(parent.stdout.take().unwrap()).lines();
                assert!(lines.any(|line| line.unwrap() == "confined"));
                parent.kill().and_then(|()| parent.wait()).unwrap();
                assert!(lines.all(|line| line.unwrap() != "still running"));
            }
        }
    }
}
