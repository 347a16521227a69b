//! The confined process that parses files, and its parent's hold on it.
//!
//! The worker can open nothing. Its parent tells it a file's size, and sends the bytes that it asks
//! for. One worker checks file after file, and a new one takes over if it dies.

use std::{
    io::{self, BufReader, Read, Seek, SeekFrom},
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_confine::{receive, send};
use shelf_format::printable::is_unprintable;
use shelf_unpack::{BareSecret, GAVE_UP};

use crate::{Detail, Reason, Report, Unread, formats, inspect_telling, scan::Finding, secrets};

/// The argument with which this program must run [`serve`].
pub const WORKER_COMMAND: &str = "check-files";

/// For one file, and a second more for each of these bytes.
const TIME_MAX: Duration = Duration::from_secs(60);
const BYTES_PER_SECOND_MIN: u64 = 1 << 20;
/// How many times as long the plain search may take. It is the last, and may unpack far more.
const PLAIN_TIME_FACTOR: u32 = 30;
/// Time is counted in steps, so that a pause of the whole job or a sleep costs just one.
const TIME_STEP: Duration = Duration::from_millis(100);
const READ_BYTES: std::ops::RangeInclusive<u64> = 16 << 10..=1 << 20;
const MESSAGE_BYTES_MAX: u32 = 16 << 20;
/// More than a sound worker sends for one file.
const DETAILS_BYTES_MAX: usize = 64 << 20;
const NO_WORKER: &str = "files cannot be checked safely on this computer";

/// What the parent asks for, with the file's size if that is known.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Task {
    Details(u64),
    Secrets(u64, BareSecret),
    SecretsInStream(BareSecret),
    /// Runs decompressors, but no parser of documents that could break off.
    SecretsPlainly(u64, BareSecret),
}

/// Gives the worker up to so many bytes from an offset on. `None` if it may not ask for them.
type Serve<'a> = &'a mut dyn FnMut(u64, u64) -> io::Result<Option<Vec<u8>>>;

#[derive(Serialize, Deserialize)]
enum Message {
    /// The limits are in place.
    Confined,
    /// An offset and a length. The parent answers with the bytes.
    Read(u64, u64),
    Found(Finding),
    Done(Vec<Unread>),
}

/// Checks files in a confined process.
pub struct Checker {
    command: Box<dyn Fn() -> io::Result<Command>>,
    time_max: Duration,
    worker: Option<Worker>,
}

impl Default for Checker {
    /// Runs this program with [`WORKER_COMMAND`].
    fn default() -> Self {
        let command = Box::new(|| shelf_confine::worker(WORKER_COMMAND));
        Self { command, time_max: TIME_MAX, worker: None }
    }
}

impl Checker {
    /// An error means that `file` could not be read, or that no worker could be confined. If the
    /// worker dies or hangs, the report says so, and has what was found until then.
    pub fn check(&mut self, file: impl Read + Seek) -> io::Result<Report> {
        Ok(self.run_on_file(Task::Details, file)?.unwrap_or_default())
    }

    /// Whether a pass, a feed's secret or an identity key is packed or encoded in `file`.
    /// It fails as [`check`](Self::check) does, with `Unsupported` if there is no worker, and
    /// with [`GAVE_UP`] if it could not search all of the file.
    pub fn packs_secret(
        &mut self,
        mut file: impl Read + Seek,
        bare: BareSecret,
    ) -> io::Result<bool> {
        let first = self.run_on_file(|size| Task::Secrets(size, bare), &mut file)?;
        verdict(first)
            .or_else(|_| verdict(self.run_on_file(|size| Task::SecretsPlainly(size, bare), file)?))
    }

    /// As [`packs_secret`](Self::packs_secret), for a pipe. It may leave some of that unread.
    pub fn stream_packs_secret(
        &mut self,
        mut stream: impl Read,
        bare: BareSecret,
    ) -> io::Result<bool> {
        let mut serve = |_, len| {
            let mut bytes = Vec::new();
            stream.by_ref().take(len).read_to_end(&mut bytes).map(|_| Some(bytes))
        };
        verdict(self.run(Task::SecretsInStream(bare), &mut serve)?)
    }

    fn run_on_file(
        &mut self,
        task: impl FnOnce(u64) -> Task,
        mut file: impl Read + Seek,
    ) -> io::Result<Option<Report>> {
        let size = file.seek(SeekFrom::End(0))?;
        self.run(task(size), &mut |offset, len| {
            let Some(left) = size.checked_sub(offset).filter(|left| *left > 0) else {
                return Ok(None);
            };
            let mut bytes = vec![0; len.min(left) as usize];
            file.seek(SeekFrom::Start(offset))?;
            file.read_exact(&mut bytes).map(|()| Some(bytes))
        })
    }

    /// `None` if the worker has found a secret.
    fn run(&mut self, task: Task, serve: Serve) -> io::Result<Option<Report>> {
        let no_worker = |_| io::Error::new(io::ErrorKind::Unsupported, NO_WORKER);
        let mut worker = match self.worker.take() {
            Some(worker) => worker,
            None => (self.command)().and_then(Worker::start).map_err(no_worker)?,
        };
        let time_for = |size| Duration::from_secs(size / BYTES_PER_SECOND_MIN);
        // One piece of a pipe may complete a whole archive, which is then searched from memory.
        let time_for_piece = self.time_max * PLAIN_TIME_FACTOR;
        let mut time_left = match task {
            Task::Details(size) | Task::Secrets(size, _) => self.time_max + time_for(size),
            Task::SecretsPlainly(size, _) => (self.time_max + time_for(size)) * PLAIN_TIME_FACTOR,
            Task::SecretsInStream(_) => time_for_piece,
        };
        let is_serving = &AtomicBool::new(false);
        let Worker { child, pipes } = &mut worker;
        let mut report = Report::default();
        let end = thread::scope(|scope| {
            let (set_time, times) = mpsc::channel();
            // Killing the worker ends whatever we are waiting for.
            scope.spawn(move || {
                loop {
                    match times.recv_timeout(TIME_STEP) {
                        Ok(time) => time_left = time,
                        Err(mpsc::RecvTimeoutError::Disconnected) => break,
                        // A slow disk or a silent pipe is not the worker's fault.
                        Err(_) if is_serving.load(Relaxed) => {}
                        Err(_) if time_left > TIME_STEP => time_left -= TIME_STEP,
                        Err(_) => break drop(child.kill()),
                    }
                }
            });
            pipes.follow(task, &mut report, &mut move |offset, len| {
                is_serving.store(true, Relaxed);
                let served = serve(offset, len);
                is_serving.store(false, Relaxed);
                // A pipe's size is not known, so the worker's time starts anew with each piece.
                if matches!(task, Task::SecretsInStream(_)) {
                    let _ = set_time.send(time_for_piece);
                }
                served
            })
        })?;
        let unread = match end {
            End::Done(unread) => Some(unread),
            End::BrokeOff => None,
            End::Secret => return Ok(None),
        };
        report.details.sort_by(|a, b| (a.kind, &a.value).cmp(&(b.kind, &b.value)));
        self.worker = unread.is_some().then_some(worker);
        let broke_off = || vec![Unread { part: String::new(), reason: Reason::BrokeOff }];
        report.unread = unread.unwrap_or_else(broke_off);
        Ok(Some(report))
    }
}

/// Whether a search has found a secret. One that broke off has no answer.
fn verdict(report: Option<Report>) -> io::Result<bool> {
    match report {
        Some(report) if !report.unread.is_empty() => Err(GAVE_UP.into()),
        report => Ok(report.is_none()),
    }
}

/// How a worker's task ended.
enum End {
    Done(Vec<Unread>),
    BrokeOff,
    Secret,
}

/// Dropping this kills the process.
struct Worker {
    child: Child,
    pipes: Pipes,
}

struct Pipes {
    to: ChildStdin,
    from: BufReader<ChildStdout>,
}

impl Worker {
    fn start(mut command: Command) -> io::Result<Self> {
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let (to, from) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let mut worker = Self { child, pipes: Pipes { to, from: BufReader::new(from) } };
        match receive(&mut worker.pipes.from, MESSAGE_BYTES_MAX)? {
            Message::Confined => Ok(worker),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl Pipes {
    /// Serves one task. The worker is not trusted.
    fn follow(&mut self, task: Task, report: &mut Report, serve: Serve) -> io::Result<End> {
        let printable = |text: String| text.replace(is_unprintable, "");
        let (mut is_alive, mut held) = (send(&mut self.to, &task).is_ok(), 0);
        while is_alive && held < DETAILS_BYTES_MAX {
            match receive(&mut self.from, MESSAGE_BYTES_MAX) {
                Ok(Message::Read(offset, len)) => {
                    let Some(bytes) = serve(offset, len.min(*READ_BYTES.end()))? else { break };
                    is_alive = send(&mut self.to, &Bytes::from(bytes)).is_ok();
                }
                Ok(Message::Found(Finding::Secret)) if !matches!(task, Task::Details(_)) => {
                    return Ok(End::Secret);
                }
                Ok(Message::Found(Finding::Format(name))) => {
                    report.format = formats::known_name(&name)
                }
                Ok(Message::Found(Finding::Detail(kind, value, part))) => {
                    held += size_of::<Detail>() + value.len() + part.len();
                    report.details.push(Detail {
                        kind,
                        value: printable(value),
                        part: printable(part),
                    });
                }
                Ok(Message::Done(unread)) => {
                    let clean = |it: Unread| Unread { part: printable(it.part), ..it };
                    return Ok(End::Done(unread.into_iter().map(clean).collect()));
                }
                _ => break,
            }
        }
        Ok(End::BrokeOff)
    }
}

/// The worker's whole life: confines the process, and checks files until its input closes.
pub fn serve() -> io::Result<()> {
    shelf_confine::this_process().ok_or(io::Error::other(NO_WORKER))?;
    send(io::stdout(), &Message::Confined)?;
    while let Ok(task) = receive(io::stdin(), u32::MAX) {
        let file = |size| Served { size, position: 0, start: 0, bytes: Bytes::new() };
        // If the parent is gone, the next read fails too.
        let tell = |finding| drop(send(io::stdout(), &Message::Found(finding)));
        let unread = match task {
            Task::Details(size) => inspect_telling(file(size), &tell)?.unread,
            Task::Secrets(size, bare) => {
                secrets::in_file(file(size), bare, &tell).map(|()| Vec::new())?
            }
            Task::SecretsPlainly(size, bare) => {
                if shelf_unpack::packs_secret(&mut file(size), bare)? {
                    tell(Finding::Secret);
                }
                Vec::new()
            }
            // The parent shows its end by sending no bytes.
            Task::SecretsInStream(bare) => {
                secrets::in_stream(file(u64::MAX), bare, &tell).map(|()| Vec::new())?
            }
        };
        send(io::stdout(), &Message::Done(unread))?;
    }
    Ok(())
}

/// The file as the worker sees it.
struct Served {
    size: u64,
    position: u64,
    /// The last bytes that the parent sent, and their offset.
    bytes: Bytes,
    start: u64,
}

impl Read for Served {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.position >= self.size {
            return Ok(0);
        }
        if !(self.start..self.start + self.bytes.len() as u64).contains(&self.position) {
            let len = (buffer.len() as u64).clamp(*READ_BYTES.start(), *READ_BYTES.end());
            send(io::stdout(), &Message::Read(self.position, len))?;
            (self.start, self.bytes) = (self.position, receive(io::stdin(), u32::MAX)?);
        }
        let count = (&self.bytes[(self.position - self.start) as usize..]).read(buffer)?;
        self.position += count as u64;
        Ok(count)
    }
}

impl Seek for Served {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.position = crate::input::seek_target(to, self.position, self.size)?;
        Ok(self.position)
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::io::Cursor;

    use super::*;
    use crate::{Coverage, Kind};

    /// A checker whose worker says `messages`, and then runs the shell command `end`.
    fn scripted(messages: &[Message], end: &str) -> Checker {
        let bytes = messages.iter().flat_map(shelf_confine::frame);
        let bytes: String = bytes.map(|byte| format!("\\{byte:03o}")).collect();
        let script = format!("printf '{bytes}'; {end}");
        let command = Box::new(move || {
            let mut command = Command::new("sh");
            command.args(["-c", &script]);
            Ok(command)
        });
        Checker { command, time_max: Duration::from_millis(500), worker: None }
    }

    #[test]
    fn a_worker_that_dies_hangs_or_misbehaves_leaves_each_file_partly_checked() {
        let start = || {
            let author = Finding::Detail(Kind::Author, "Ann\x1b".into(), String::new());
            let found = [Finding::Format("PDF".into()), author].map(Message::Found);
            [Message::Confined].into_iter().chain(found)
        };
        for (last, end) in [
            (None, "head -c 5 >/dev/null; kill -ABRT $$"),
            (None, "exec sleep 1000"),
            (Some(Message::Read(4, 1)), "exec sleep 1000"),
        ] {
            let mut checker = scripted(&start().chain(last).collect::<Vec<_>>(), end);
            for _ in 0..2 {
                let report = checker.check(Cursor::new(b"file")).unwrap();
                assert_eq!(report.coverage(), Coverage::Partial);
                assert_eq!(report.unread[0].reason, Reason::BrokeOff);
                assert_eq!(report.details[0].value, "Ann");
            }
        }
    }

    #[test]
    fn a_search_that_breaks_off_does_not_say_that_there_is_no_secret() {
        let (mut checker, bare) = (scripted(&[Message::Confined], "exit 1"), BareSecret::default());
        assert_eq!(checker.packs_secret(Cursor::new(b"file"), bare).unwrap_err().kind(), GAVE_UP);
        assert_eq!(checker.stream_packs_secret(&b"pipe"[..], bare).unwrap_err().kind(), GAVE_UP);
    }

    #[test]
    fn one_piece_of_a_pipe_may_take_longer_than_a_files_first_search() {
        let mut checker = scripted(&[Message::Confined], "exec sleep 1000");
        checker.time_max = TIME_STEP;
        let began = std::time::Instant::now();
        checker.stream_packs_secret(&b"pipe"[..], BareSecret::default()).unwrap_err();
        assert!(began.elapsed() >= 20 * TIME_STEP);
    }

    #[test]
    fn a_worker_that_is_not_confined_gets_no_file() {
        let error = scripted(&[], "exit 1").check(Cursor::new(b"file")).unwrap_err();
        assert_eq!(error.to_string(), NO_WORKER);
    }
}
