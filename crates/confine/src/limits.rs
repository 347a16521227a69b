//! The limits that the worker puts on itself before it reads any of the file.

const MEMORY_BYTES_MAX: u64 = 1 << 30;

/// Caps memory, gives way to the client for CPU, and leaves no system call that could open a
/// file, make a connection or start a program.
#[cfg(target_os = "linux")]
pub fn this_process() -> Option<()> {
    use rustix::process::{
        DumpableBehavior, Resource, Rlimit, getrlimit, nice, set_dumpable_behavior, setrlimit,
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

    let memory = Some(getrlimit(Resource::Data).maximum.unwrap_or(u64::MAX).min(MEMORY_BYTES_MAX));
    setrlimit(Resource::Data, Rlimit { current: memory, maximum: memory }).ok()?;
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

/// Watches memory from a thread. The parsers have no code for scripts, files or connections.
#[cfg(not(target_os = "linux"))]
pub fn this_process() -> Option<()> {
    let used = || memory_stats::memory_stats().map(|stats| stats.physical_mem as u64);
    used()?;
    let watch = move || {
        while used().is_some_and(|bytes| bytes < MEMORY_BYTES_MAX) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        std::process::exit(1)
    };
    std::thread::Builder::new().spawn(watch).ok().map(drop)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{fs::File, io::ErrorKind, net::UdpSocket, process::Command};

    const NAME: &str = "limits::tests::a_confined_process_opens_nothing_and_has_bounded_memory";

    /// Runs itself again as a child, since the limits cannot be lifted.
    #[test]
    fn a_confined_process_opens_nothing_and_has_bounded_memory() {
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
        let is_bounded = Vec::<u8>::new().try_reserve(2 << 30).is_err();
        let holds = is_bounded && refused == [Some(ErrorKind::PermissionDenied); 3];
        std::process::exit(if holds { 42 } else { 1 });
    }
}
