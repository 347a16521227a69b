//! A disk whose calls fail on demand, for code that runs unchanged in this process.
//!
//! The kernel hands each write, close, flush and rename of the watched threads to a supervisor
//! (`seccomp_unotify(2)`). That also keeps the books on which bytes a real disk would hold: a
//! failed flush or close loses what was written since the last flush, though it can still be read.

#![allow(unsafe_code, reason = "no crate that we use wraps these calls")]

use std::{
    collections::{HashMap, HashSet},
    fs,
    os::{
        fd::{AsRawFd, FromRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use parking_lot::Mutex;

/// How long a rename waits for a rival, on a disk that cannot refuse a taken name.
const RENAME_DELAY: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Call {
    Write,
    Close,
    Flush,
    Rename,
    /// Reading a folder's names.
    List,
    /// Making or removing a folder.
    Folder,
}

const CALLS: &[(libc::c_long, Call)] = &[
    (libc::SYS_pwrite64, Call::Write),
    (libc::SYS_write, Call::Write),
    (libc::SYS_getdents64, Call::List),
    (libc::SYS_close, Call::Close),
    (libc::SYS_fsync, Call::Flush),
    (libc::SYS_fdatasync, Call::Flush),
    (libc::SYS_syncfs, Call::Flush),
    (libc::SYS_renameat2, Call::Rename),
    (libc::SYS_renameat, Call::Rename),
    (libc::SYS_linkat, Call::Rename),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, Call::Rename),
    (libc::SYS_mkdirat, Call::Folder),
    (libc::SYS_unlinkat, Call::Folder),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mkdir, Call::Folder),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rmdir, Call::Folder),
];

/// What the disk does with the files below its folder.
#[derive(Default)]
pub struct Disk {
    /// The kind of call that fails once, and how many of them succeed first.
    pub fault: Option<(Call, usize)>,
    /// As on exFAT: it has no links, and every rename replaces. Renames are slow too.
    pub is_simple: bool,
    /// A file that another program makes just before a rename, and how many renames come first.
    pub rival: Option<(PathBuf, usize)>,
    /// While this is set, no file that was written to can be closed.
    pub is_slow_to_close: bool,
    /// A folder whose listings do not end while it is named here, as on a share that has stopped answering.
    pub dead_folder: Option<PathBuf>,
    /// While this is set, no folder can be made or removed, but all can be read, as after `fsfreeze`.
    pub is_frozen: bool,
    /// The writes that await a flush, by inode and offset, with the descriptors that were open then.
    /// `syncfs` tells only of errors that came after its descriptor was opened.
    unflushed: HashMap<(u64, u64), HashSet<i32>>,
    lost: HashSet<(u64, u64)>,
    written_through: HashSet<i32>,
}

impl Disk {
    /// Forgets the writes of earlier files, whose inodes may be used again.
    pub fn reset(&mut self) {
        *self = Self { is_simple: self.is_simple, ..Self::default() };
    }

    /// Whether all that was written to `file` is known to have reached the disk.
    pub fn holds(&self, file: &Path) -> bool {
        let inode = file.metadata().unwrap().ino();
        self.unflushed.keys().chain(&self.lost).all(|write| write.0 != inode)
    }

    /// The error that a call gets, if any.
    fn judge(&mut self, root: &Path, number: libc::c_long, arguments: [u64; 6]) -> Option<i32> {
        let call = CALLS.iter().find(|it| it.0 == number && it.1 != Call::Folder)?.1;
        if call == Call::Rename {
            let refuses_taken = number == libc::SYS_renameat2 && arguments[4] != 0;
            if self.is_simple && (refuses_taken || number == libc::SYS_linkat) {
                return Some(if refuses_taken { libc::EINVAL } else { libc::EPERM });
            }
            match self.rival.take() {
                Some((path, 0)) => drop(fs::File::create_new(path)),
                rival => self.rival = rival.map(|(path, left)| (path, left - 1)),
            }
            return self.is_due(call).then_some(libc::EIO);
        }
        let descriptor = arguments[0] as i32;
        if call == Call::Close {
            self.unflushed.values_mut().for_each(|open| _ = open.remove(&descriptor));
            if !self.written_through.remove(&descriptor) {
                return None;
            }
        }
        let inode = inode_below(root, descriptor)?;
        let fails = self.is_due(call);
        match call {
            Call::Write if !fails && number == libc::SYS_write => {
                self.written_through.insert(descriptor);
            }
            Call::Write if !fails => {
                self.written_through.insert(descriptor);
                self.lost.remove(&(inode, arguments[3]));
                self.unflushed.insert((inode, arguments[3]), descriptors_below(root));
            }
            Call::Flush if number == libc::SYS_syncfs => {
                let lost = self.unflushed.drain().filter(|it| fails || !it.1.contains(&descriptor));
                self.lost.extend(lost.map(|it| it.0));
            }
            Call::Flush => self.write_back(inode, fails),
            Call::Close if fails => {
                self.write_back(inode, true);
                // SAFETY: its owner has given it up, and Linux closes it even when `close` fails.
                drop(unsafe { OwnedFd::from_raw_fd(descriptor) });
            }
            _ => {}
        }
        fails.then_some(libc::EIO)
    }

    fn write_back(&mut self, inode: u64, is_lost: bool) {
        let writes = self.unflushed.extract_if(|write, _| write.0 == inode);
        self.lost.extend(writes.filter(|_| is_lost).map(|it| it.0));
    }

    fn is_due(&mut self, call: Call) -> bool {
        let Some((_, left)) = self.fault.filter(|fault| fault.0 == call) else { return false };
        self.fault = left.checked_sub(1).map(|left| (call, left));
        left == 0
    }
}

/// Runs `test` on a thread whose files below `root` are on the given disk, as are those of the
/// threads that it starts. It must start no process.
pub fn with_failing_disk(root: &Path, test: impl FnOnce(&Mutex<Disk>) + Send) {
    let (disk, root) = (Arc::new(Mutex::default()), root.canonicalize().unwrap());
    let ((send, listener), supervised) = (mpsc::channel(), disk.clone());
    thread::spawn(move || supervise(listener.recv().unwrap(), root, &supervised));
    let watched = || {
        send.send(watch_this_thread()).unwrap();
        test(&disk);
    };
    if let Err(panic) = thread::scope(|scope| scope.spawn(watched).join()) {
        std::panic::resume_unwind(panic);
    }
}

fn watch_this_thread() -> OwnedFd {
    let step = |code: u32, jt: usize, k: u32| libc::sock_filter {
        code: code as u16,
        jt: jt as u8,
        jf: 0,
        k,
    };
    let mut steps = vec![step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0)];
    for (index, (number, _)) in CALLS.iter().enumerate() {
        steps.push(step(libc::BPF_JMP | libc::BPF_JEQ, CALLS.len() - index, *number as u32));
    }
    steps.push(step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW));
    steps.push(step(libc::BPF_RET, 0, libc::SECCOMP_RET_USER_NOTIF));
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true).unwrap();
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
    // SAFETY: the program outlives the call, which returns a new descriptor.
    unsafe {
        let listener = libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program);
        assert!(listener >= 0, "cannot watch calls: {}", std::io::Error::last_os_error());
        OwnedFd::from_raw_fd(listener as i32)
    }
}

/// Answers until the last watched thread has ended.
fn supervise(listener: OwnedFd, root: PathBuf, shared: &Arc<Mutex<Disk>>) {
    let listener = Arc::new(listener);
    loop {
        let mut waiting =
            libc::pollfd { fd: listener.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: both calls get the structure that they expect, and all zeros is a valid one.
        let notice = unsafe {
            libc::poll(&raw mut waiting, 1, -1);
            if waiting.revents & libc::POLLHUP != 0 {
                return;
            }
            let mut notice: libc::seccomp_notif = std::mem::zeroed();
            if libc::ioctl(waiting.fd, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut notice) != 0 {
                continue;
            }
            notice
        };
        let (number, mut disk) = (notice.data.nr.into(), shared.lock());
        let listed = || fs::read_link(format!("/proc/self/fd/{}", notice.data.args[0] as i32)).ok();
        let is_dead = number == libc::SYS_getdents64
            && listed().is_some_and(|it| Some(it) == disk.dead_folder)
            || disk.is_frozen && CALLS.contains(&(number, Call::Folder));
        let is_written = disk.written_through.contains(&(notice.data.args[0] as i32));
        if is_dead || number == libc::SYS_close && disk.is_slow_to_close && is_written {
            if !is_dead {
                disk.judge(&root, number, notice.data.args);
            }
            let (listener, shared) = (listener.clone(), shared.clone());
            thread::spawn(move || {
                let holds = |disk: &Disk| {
                    disk.dead_folder.is_some() || disk.is_slow_to_close || disk.is_frozen
                };
                while holds(&shared.lock()) {
                    thread::sleep(Duration::from_millis(50));
                }
                answer(&listener, notice.id, None);
            });
            continue;
        }
        let error = disk.judge(&root, number, notice.data.args);
        if disk.is_simple && error.is_none() && CALLS.contains(&(number, Call::Rename)) {
            let listener = listener.clone();
            thread::spawn(move || {
                thread::sleep(RENAME_DELAY);
                answer(&listener, notice.id, None);
            });
        } else {
            answer(&listener, notice.id, error);
        }
    }
}

fn answer(listener: &OwnedFd, id: u64, error: Option<i32>) {
    let flags = if error.is_none() { libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32 } else { 0 };
    let mut answer = libc::seccomp_notif_resp { id, val: 0, error: -error.unwrap_or(0), flags };
    // SAFETY: the call gets the structure that it expects.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut answer) };
}

fn inode_below(root: &Path, descriptor: i32) -> Option<u64> {
    let link = format!("/proc/self/fd/{descriptor}");
    fs::read_link(&link).ok().filter(|path| path.starts_with(root))?;
    Some(fs::metadata(link).ok()?.ino())
}

fn descriptors_below(root: &Path) -> HashSet<i32> {
    let open = fs::read_dir("/proc/self/fd").unwrap().flatten();
    let open = open.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    open.filter(|&descriptor| inode_below(root, descriptor).is_some()).collect()
}
