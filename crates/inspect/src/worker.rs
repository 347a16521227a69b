//! The confined process that parses files, and its parent's hold on it.
//!
//! The worker can open nothing. Its parent tells it a file's size, and sends the bytes that it asks
//! for. One worker checks file after file, and a new one takes over if it dies.

use std::{
    io::{self, BufReader, Read, Seek, SeekFrom},
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_confine::{receive, send};
use shelf_format::printable::is_unprintable;

use crate::{Detail, Reason, Report, Unread, formats, inspect_telling, scan::Finding};

/// The argument with which this program must run [`serve`].
pub const WORKER_COMMAND: &str = "check-files";

/// For one file, and a second more for each of these bytes, which a slow disk may need.
const TIME_MAX: Duration = Duration::from_secs(60);
const BYTES_PER_SECOND_MIN: u64 = 1 << 20;
const READ_BYTES: std::ops::RangeInclusive<u64> = 16 << 10..=1 << 20;
const MESSAGE_BYTES_MAX: u32 = 16 << 20;
/// More than a sound worker sends for one file.
const DETAILS_BYTES_MAX: usize = 64 << 20;
const NO_WORKER: &str = "files cannot be checked safely on this computer";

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
    pub fn check(&mut self, mut file: impl Read + Seek) -> io::Result<Report> {
        let size = file.seek(SeekFrom::End(0))?;
        let mut worker = match self.worker.take() {
            Some(worker) => worker,
            None => {
                (self.command)().and_then(Worker::start).map_err(|_| io::Error::other(NO_WORKER))?
            }
        };
        let time_max = self.time_max + Duration::from_secs(size / BYTES_PER_SECOND_MIN);
        let Worker { child, pipes } = &mut worker;
        let mut report = Report::default();
        let unread = thread::scope(|scope| {
            let (_running, ended) = mpsc::channel::<()>();
            // Killing the worker ends whatever we are waiting for.
            scope.spawn(move || {
                if ended.recv_timeout(time_max) == Err(mpsc::RecvTimeoutError::Timeout) {
                    let _ = child.kill();
                }
            });
            pipes.follow(&mut file, size, &mut report)
        })?;
        report.details.sort_by(|a, b| (a.kind, &a.value).cmp(&(b.kind, &b.value)));
        self.worker = unread.is_some().then_some(worker);
        let broke_off = || vec![Unread { part: String::new(), reason: Reason::BrokeOff }];
        report.unread = unread.unwrap_or_else(broke_off);
        Ok(report)
    }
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
    /// Serves one check, and gives its unread parts if it ends well. The worker is not trusted.
    fn follow(
        &mut self,
        file: &mut (impl Read + Seek),
        size: u64,
        report: &mut Report,
    ) -> io::Result<Option<Vec<Unread>>> {
        let printable = |text: String| text.replace(is_unprintable, "");
        let (mut is_alive, mut held) = (send(&mut self.to, &size).is_ok(), 0);
        while is_alive && held < DETAILS_BYTES_MAX {
            match receive(&mut self.from, MESSAGE_BYTES_MAX) {
                Ok(Message::Read(offset, len)) if offset < size => {
                    let mut bytes = vec![0; len.min(*READ_BYTES.end()).min(size - offset) as usize];
                    file.seek(SeekFrom::Start(offset))?;
                    file.read_exact(&mut bytes)?;
                    is_alive = send(&mut self.to, &Bytes::from(bytes)).is_ok();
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
                    return Ok(Some(unread.into_iter().map(clean).collect()));
                }
                _ => break,
            }
        }
        Ok(None)
    }
}

/// The worker's whole life: confines the process, and checks files until its input closes.
pub fn serve() -> io::Result<()> {
    shelf_confine::this_process().ok_or(io::Error::other(NO_WORKER))?;
    send(io::stdout(), &Message::Confined)?;
    while let Ok(size) = receive(io::stdin(), u32::MAX) {
        let file = Served { size, position: 0, start: 0, bytes: Bytes::new() };
        // If the parent is gone, the next read fails too.
        let tell = |finding| drop(send(io::stdout(), &Message::Found(finding)));
        send(io::stdout(), &Message::Done(inspect_telling(file, &tell)?.unread))?;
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
    fn a_worker_that_is_not_confined_gets_no_file() {
        let error = scripted(&[], "exit 1").check(Cursor::new(b"file")).unwrap_err();
        assert_eq!(error.to_string(), NO_WORKER);
    }
}
