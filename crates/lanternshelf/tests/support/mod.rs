//! Drives the real program as a script would. Everything that it starts is stopped on drop.

pub mod failing_disk;
mod home;
pub mod proxy;

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicUsize, Ordering},
    },
    thread::sleep,
    time::{Duration, Instant},
};

pub use home::Home;
use rand::{RngCore, SeedableRng, rngs::StdRng};
use serde_json::Value;
use tempfile::TempDir;

/// One run of the program.
pub struct Run {
    command: Command,
    input: Vec<u8>,
}

/// `words` are split at spaces. Add paths with [`Run::flag`] or [`Run::arg`].
pub fn program(words: &str) -> Run {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lanternshelf"));
    command.args(words.split_whitespace());
    shelf_sdk::proxy::variables().for_each(|name| _ = command.env_remove(name));
    Run { command, input: Vec::new() }
}

impl Run {
    pub fn arg(mut self, value: impl AsRef<OsStr>) -> Self {
        self.command.arg(value);
        self
    }

    pub fn flag(self, name: &str, value: impl AsRef<OsStr>) -> Self {
        self.arg(name).arg(value)
    }

    pub fn env(mut self, name: &str, value: impl AsRef<OsStr>) -> Self {
        self.command.env(name, value);
        self
    }

    pub fn input(self, text: impl AsRef<[u8]>) -> Self {
        Self { input: text.as_ref().into(), ..self }
    }

    /// Starts the command and leaves it running.
    pub fn begin(mut self) -> Child {
        self.command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = self.command.spawn().unwrap();
        // A command that fails early never reads its input.
        let _ = child.stdin.take().unwrap().write_all(&self.input);
        child
    }

    pub fn output(self) -> Output {
        self.begin().wait_with_output().unwrap()
    }

    /// Must succeed. Returns standard output.
    #[track_caller]
    pub fn ok(self) -> String {
        let name = format!("{:?}", self.command);
        let output = self.output();
        assert!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.arg("--json").ok()).unwrap()
    }

    /// Must fail cleanly, with no result and a reason that holds all of `words`.
    #[track_caller]
    pub fn fails_with(self, words: &[&str]) -> String {
        let output = self.output();
        let reason = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "{reason}");
        assert_eq!(output.stdout, b"");
        assert!(words.iter().all(|word| reason.contains(word)), "expected {words:?} in: {reason}");
        reason
    }
}

/// A test network in a temporary folder.
pub struct Net {
    root: TempDir,
    names: AtomicUsize,
}

impl Net {
    /// What each server of [`Self::small`] may put on its disk.
    pub const SMALL_CAPACITY_BYTES: u64 = 24 << 20;

    /// Has no files yet.
    pub fn unmade() -> Self {
        Self { root: tempfile::tempdir().unwrap(), names: AtomicUsize::new(0) }
    }

    pub fn up(flags: &str) -> Self {
        Self::up_with(flags, |up| up)
    }

    pub fn up_with(flags: &str, more: impl FnOnce(Run) -> Run) -> Self {
        let net = Self::unmade();
        more(net.testnet(&format!("up {flags}"))).ok();
        net
    }

    pub fn small() -> Self {
        Self::up(&format!("--servers 12 --capacity {}", Self::SMALL_CAPACITY_BYTES))
    }

    /// One network for the tests that run at the same time and do it no harm. It must hold all
    /// that they publish, since with many cores it lasts for the whole run.
    pub fn shared() -> Arc<Self> {
        static SHARED: Mutex<Weak<Net>> = Mutex::new(Weak::new());
        let mut shared = SHARED.lock().unwrap();
        let net =
            shared.upgrade().unwrap_or_else(|| Self::up("--servers 12 --capacity 233MiB").into());
        *shared = Arc::downgrade(&net);
        net
    }

    pub fn dir(&self) -> PathBuf {
        self.root.path().join("net")
    }

    pub fn server(&self, index: usize) -> PathBuf {
        self.dir().join(format!("servers/{index}"))
    }

    pub fn server_pid(&self, index: usize) -> u32 {
        fs::read_to_string(self.server(index).join("pid")).unwrap().trim().parse().unwrap()
    }

    /// A path that nothing uses yet.
    pub fn fresh_path(&self) -> PathBuf {
        self.root.path().join(self.names.fetch_add(1, Ordering::Relaxed).to_string())
    }

    pub fn testnet(&self, words: &str) -> Run {
        program(&format!("testnet {words}")).flag("--dir", self.dir())
    }

    #[track_caller]
    pub fn fault(&self, verb: &str, indexes: impl IntoIterator<Item = usize>) {
        let run = self.testnet(&format!("fault {verb}"));
        indexes.into_iter().fold(run, |run, index| run.arg(index.to_string())).ok();
    }

    pub fn census(&self) -> Value {
        self.testnet("census").json()
    }

    pub fn await_status(&self) {
        status_passes_after_start(&self.dir().join("stewards/0"));
    }

    pub fn is_whole(&self) -> bool {
        let census = self.census();
        ["under_replicated", "missing", "unreadable_stripes"].iter().all(|field| census[field] == 0)
    }

    /// A new file of bytes that do not compress.
    pub fn file(&self, size: u64) -> PathBuf {
        let path = self.fresh_path();
        let name = path.file_name().unwrap().as_encoded_bytes();
        let noise = blake3::Hasher::new().update(name).finalize_xof();
        let mut noise = io::BufReader::with_capacity(1 << 20, noise.take(size));
        io::copy(&mut noise, &mut File::create(&path).unwrap()).unwrap();
        path
    }
}

impl Drop for Net {
    fn drop(&mut self) {
        self.testnet("down").output();
    }
}

/// Runs the client of `home` in this process, as an app would, until `work` ends.
pub fn embedded(home: shelf_sdk::home::Home, work: impl AsyncFnOnce(Arc<shelf_sdk::Service>)) {
    let run = async |machine| {
        let service = shelf_sdk::Service::start(&machine, home)?;
        service.ready().await;
        work(service).await;
        Ok(())
    };
    shelf_runtime::run(shelf_runtime::Threads::ONE, run).unwrap();
}

pub fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

/// The limit only ends a hung test. It is not a speed limit.
#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(120), "never happened: {what}");
        sleep(Duration::from_millis(20));
    }
}

/// `steward status` fails until the holders have read their disks, which gets a test network's usual
/// grace period. Only a run that began after that counts against it, however long a run takes.
pub fn status_passes_after_start(steward: &Path) {
    let (start, grace) = (Instant::now(), Duration::from_secs(20));
    eventually("the status passes", || {
        let is_due = start.elapsed() >= grace;
        let output = program("steward status").flag("--dir", steward).output();
        assert!(output.status.success() || !is_due, "it fails after {grace:?}: {output:?}");
        output.status.success()
    });
}

/// The first word of a field in `/proc/PID/status`, if the process exists.
pub fn process_status(pid: u32, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.split_once(&format!("{field}:"))?.1.split_whitespace().next()?.into())
}

pub fn is_alive(pid: u32) -> bool {
    process_status(pid, "State").is_some_and(|state| state != "Z")
}

/// Sends SIGKILL, as an outside script might.
pub fn kill(pid: u32) {
    let id = rustix::process::Pid::from_raw(pid as i32).unwrap();
    rustix::process::kill_process(id, rustix::process::Signal::KILL).unwrap();
}

pub fn noise(bytes: usize, seed: u64) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    StdRng::seed_from_u64(seed).fill_bytes(&mut noise);
    noise
}

/// Everything below `root`, with the bytes of each file.
pub fn contents(root: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let (mut found, mut folders) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            let bytes = path.is_file().then(|| fs::read(&path).unwrap());
            found.insert(path.strip_prefix(root).unwrap().to_owned(), bytes);
            folders.extend(path.is_dir().then_some(path));
        }
    }
    found
}
