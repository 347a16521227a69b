//! A worker that reads one file after another, and its parent's hold on it.
//!
//! The worker can open nothing. Its parent sends the bytes that it asks for, and starts a new one
//! if it dies or takes too long.

use std::{
    io::{self, BufReader, Read, Seek, SeekFrom},
    ops::ControlFlow,
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{receive, send};

/// Time is counted in steps, so that a pause of the whole job or a sleep costs just one.
pub const TIME_STEP: Duration = Duration::from_millis(100);
/// The error, of the kind `Unsupported`, when no worker starts and confines itself.
pub const NO_WORKER: &str = "files cannot be checked safely on this computer";
const READ_BYTES: std::ops::RangeInclusive<u64> = 16 << 10..=1 << 20;
const MESSAGE_BYTES_MAX: u32 = 16 << 20;

/// Gives the worker up to so many bytes from an offset on. `None` if it may not ask for them.
pub type Serve<'a> = &'a mut dyn FnMut(u64, u64) -> io::Result<Option<Vec<u8>>>;

/// What a worker says.
#[derive(Serialize, Deserialize)]
pub enum Message<T> {
    /// The limits are in place.
    Confined,
    /// An offset and a length. The parent answers with the bytes.
    Read(u64, u64),
    Tell(T),
    Done,
}

/// How long a worker may work. Its waits for the parent do not count.
#[derive(Clone, Copy)]
pub enum TimeLimit {
    InAll(Duration),
    /// For a pipe, whose size is not known.
    AfterEachRead(Duration),
}

/// The parent's side. The process ends when this is dropped, or with the thread that started it.
pub struct FileWorker {
    command: Box<dyn Fn() -> io::Result<Command> + Send>,
    process: Option<Process>,
}

impl FileWorker {
    /// `command` must call [`serve_tasks`]. It runs when the first task comes.
    pub fn new(command: impl Fn() -> io::Result<Command> + Send + 'static) -> Self {
        Self { command: Box::new(command), process: None }
    }

    /// Passes what the worker tells to `take`, and says whether the task came to its end. An error
    /// is `serve`'s, or [`NO_WORKER`].
    pub fn run<T: DeserializeOwned>(
        &mut self,
        task: &impl Serialize,
        limit: TimeLimit,
        serve: Serve,
        take: &mut dyn FnMut(T) -> ControlFlow<()>,
    ) -> io::Result<bool> {
        let no_worker = |_| io::Error::new(io::ErrorKind::Unsupported, NO_WORKER);
        let mut process = match self.process.take_if(|it| matches!(it.child.try_wait(), Ok(None))) {
            Some(process) => process,
            None => (self.command)().and_then(Process::start).map_err(no_worker)?,
        };
        let (TimeLimit::InAll(time) | TimeLimit::AfterEachRead(time)) = limit;
        let is_our_turn = &AtomicBool::new(false);
        let Process { child, to, from } = &mut process;
        let is_done = thread::scope(|scope| -> io::Result<bool> {
            let (renew, renewals) = mpsc::channel();
            // Killing the worker ends whatever we are waiting for.
            scope.spawn(move || {
                let mut time_left = time;
                loop {
                    match renewals.recv_timeout(TIME_STEP) {
                        Ok(()) => time_left = time,
                        Err(mpsc::RecvTimeoutError::Disconnected) => break,
                        // A slow disk or a silent pipe is not the worker's fault.
                        Err(_) if is_our_turn.load(Relaxed) => {}
                        Err(_) if time_left > TIME_STEP => time_left -= TIME_STEP,
                        Err(_) => break drop(child.kill()),
                    }
                }
            });
            let mut goes_on = send(&mut *to, task).is_ok();
            while goes_on {
                let message = receive(&mut *from, MESSAGE_BYTES_MAX);
                is_our_turn.store(true, Relaxed);
                goes_on = match message {
                    Ok(Message::Read(offset, len)) => {
                        let bytes = serve(offset, len.min(*READ_BYTES.end()))?;
                        is_our_turn.store(false, Relaxed);
                        if matches!(limit, TimeLimit::AfterEachRead(_)) {
                            let _ = renew.send(());
                        }
                        bytes.is_some_and(|bytes| send(&mut *to, &Bytes::from(bytes)).is_ok())
                    }
                    Ok(Message::Tell(told)) => take(told).is_continue(),
                    Ok(Message::Done) => return Ok(true),
                    Ok(Message::Confined) | Err(_) => false,
                };
                is_our_turn.store(false, Relaxed);
            }
            Ok(false)
        })?;
        self.process = is_done.then_some(process);
        Ok(is_done)
    }
}

/// A [`Serve`] for a file of `size` bytes.
pub fn serving(
    mut file: impl Read + Seek,
    size: u64,
) -> impl FnMut(u64, u64) -> io::Result<Option<Vec<u8>>> {
    move |offset, len| {
        let Some(left) = size.checked_sub(offset).filter(|left| *left > 0) else {
            return Ok(None);
        };
        let mut bytes = vec![0; len.min(left) as usize];
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(&mut bytes).map(|()| Some(bytes))
    }
}

/// Dropping this kills the process.
struct Process {
    child: Child,
    to: ChildStdin,
    from: BufReader<ChildStdout>,
}

impl Process {
    fn start(mut command: Command) -> io::Result<Self> {
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let (to, from) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let mut process = Self { child, to, from: BufReader::new(from) };
        match receive(&mut process.from, MESSAGE_BYTES_MAX)? {
            Message::<()>::Confined => Ok(process),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The worker's whole life: confines the process, and does tasks until its input closes.
pub fn serve_tasks<Task: DeserializeOwned, T: Serialize>(
    mut work: impl FnMut(Task, &dyn Fn(T)) -> io::Result<()>,
) -> io::Result<()> {
    crate::this_process().ok_or(io::Error::other(NO_WORKER))?;
    send(io::stdout(), &Message::<T>::Confined)?;
    while let Ok(task) = receive(io::stdin(), u32::MAX) {
        // If the parent is gone, the next read fails too.
        work(task, &|told| drop(send(io::stdout(), &Message::Tell(told))))?;
        send(io::stdout(), &Message::<T>::Done)?;
    }
    Ok(())
}

/// The file as the worker sees it.
pub struct Served {
    size: u64,
    position: u64,
    /// The last bytes that the parent sent, and their offset.
    bytes: Bytes,
    start: u64,
}

impl Served {
    /// A pipe has the size `u64::MAX`, and the parent shows its end by sending no bytes.
    pub fn new(size: u64) -> Self {
        Self { size, position: 0, start: 0, bytes: Bytes::new() }
    }
}

impl Read for Served {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.position >= self.size {
            return Ok(0);
        }
        if !(self.start..self.start + self.bytes.len() as u64).contains(&self.position) {
            let len = (buffer.len() as u64).clamp(*READ_BYTES.start(), *READ_BYTES.end());
            send(io::stdout(), &Message::<()>::Read(self.position, len))?;
            (self.start, self.bytes) = (self.position, receive(io::stdin(), u32::MAX)?);
        }
        let count = (&self.bytes[(self.position - self.start) as usize..]).read(buffer)?;
        self.position += count as u64;
        Ok(count)
    }
}

impl Seek for Served {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.position = seek_target(to, self.position, self.size)?;
        Ok(self.position)
    }
}

/// Where a seek from `position` leads, in a file of `len` bytes.
pub fn seek_target(to: SeekFrom, position: u64, len: u64) -> io::Result<u64> {
    let target = match to {
        SeekFrom::Start(offset) => Some(offset),
        SeekFrom::End(offset) => len.checked_add_signed(offset),
        SeekFrom::Current(offset) => position.checked_add_signed(offset),
    };
    Ok(target.ok_or(io::ErrorKind::InvalidInput)?)
}
