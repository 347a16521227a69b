//! The confined process that parses documents, and its parent's side.

use std::{
    io::{self, Cursor, Read, Seek, SeekFrom},
    ops::ControlFlow,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_confine::files::{FileWorker, Served, TimeLimit, serve_tasks, serving};

use crate::{
    Doubt, Error, Extracted, FILE_BYTES_MAX, Kind, Result, Shown,
    extract::{Extraction, FILE_COST, allowance},
    mail::{Mail, message},
    read_whole, show,
};

const WORKER_COMMAND: &str = "read-lanternshelf-documents";
/// For one file, and a second more for each of these bytes.
const SHOW_TIME_MAX: Duration = Duration::from_secs(10);
const EXTRACT_TIME_MAX: Duration = Duration::from_secs(30);
const BYTES_PER_SECOND_MIN: u64 = 200_000;
const SHORT_BYTES_MAX: u64 = 256 << 10;

static CAN_BE_WORKER: AtomicBool = AtomicBool::new(false);

/// Lets this program parse documents, in confined copies of itself. Call it first in `main`.
///
/// In such a copy it never returns. A program that does not call it reads only text, HTML and CSV.
pub fn serve_if_worker() {
    if std::env::args_os().nth(1).is_some_and(|argument| argument == WORKER_COMMAND) {
        let served = serve_tasks(|task: Task, tell| {
            task.run(Served::new(task.size), false, &mut |told| tell(told));
            Ok(())
        });
        std::process::exit(served.is_err().into());
    }
    CAN_BE_WORKER.store(true, Relaxed);
}

/// The longest that any job may take for a file of `size` bytes.
pub fn time_to_read(size: u64) -> Duration {
    with_time_for(size, EXTRACT_TIME_MAX)
}

fn with_time_for(size: u64, time: Duration) -> Duration {
    time + Duration::from_secs(size / BYTES_PER_SECOND_MIN)
}

/// A file out of a mail or a mailbox.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Detached {
    /// Exactly those that were put in, unless there is a `doubt`. Then they must not be saved.
    pub bytes: Bytes,
    /// What the mail says of it, for [`readable`](crate::readable).
    pub charset: Option<String>,
    /// The line before a message, if that may be somebody's words. It is searched and shown too.
    pub envelope: Vec<u8>,
    /// Only a message has one.
    pub doubt: Option<Doubt>,
    /// Whether no doubt about its mail touches it: a boundary ends it, and no line begins `From `.
    pub is_self_contained: bool,
}

/// Parses one file after another. Its methods block.
pub struct Parser(Mode);

enum Mode {
    Confined(FileWorker),
    Here { is_cautious: bool },
}

impl Default for Parser {
    /// See [`serve_if_worker`].
    fn default() -> Self {
        Self(match CAN_BE_WORKER.load(Relaxed) {
            true => Mode::Confined(FileWorker::new(|| shelf_confine::worker(WORKER_COMMAND))),
            false => Mode::Here { is_cautious: true },
        })
    }
}

impl Parser {
    /// Parses in this process, with no limit on time or memory. It is not for strangers' files.
    pub fn unconfined() -> Self {
        Self(Mode::Here { is_cautious: false })
    }

    /// What to show of the file with this name and content.
    pub fn show(&mut self, name: &str, bytes: &[u8]) -> Result<Shown> {
        self.ask(name, bytes, Job::Show)?.0.ok_or(Error::TooMuch)
    }

    /// An attachment that [`show`](Self::show) lists for `mail`.
    pub fn attachment(&mut self, mail: &[u8], name: &str) -> Result<Detached> {
        Ok(self.ask(".eml", mail, Job::Attachment(name.into()))?.1)
    }

    /// The message with this name, from the stretch of a mailbox in which it is `written`.
    pub fn message(&mut self, written: &[u8], name: &str) -> Result<Detached> {
        Ok(self.ask(".mbox", written, Job::Message(name.into()))?.1)
    }

    /// Tells the text of `file` and of all that lies in it, until `take` breaks off. An error
    /// means that `file` itself could not be read.
    pub fn extract(
        &mut self,
        name: &str,
        file: impl Read + Seek,
        take: &mut dyn FnMut(Extracted) -> ControlFlow<()>,
    ) -> io::Result<()> {
        self.extract_with(name, file, true, take).map(drop)
    }

    /// Passes on the text of a file, but not of those inside it, until `take` breaks off. It says
    /// whether it came as far as any search does.
    pub fn own_text(
        &mut self,
        name: &str,
        bytes: &[u8],
        take: &mut dyn FnMut(&str) -> ControlFlow<()>,
    ) -> bool {
        let mut has_text = false;
        let read = self.extract_with(name, Cursor::new(bytes), false, &mut |told| match told {
            Extracted::Text(text) => {
                has_text = true;
                take(&text)
            }
            _ => ControlFlow::Continue(()),
        });
        read.unwrap_or(false) && has_text
    }

    /// Says whether the worker came to its end.
    fn extract_with(
        &mut self,
        name: &str,
        mut file: impl Read + Seek,
        with_inner: bool,
        take: &mut dyn FnMut(Extracted) -> ControlFlow<()>,
    ) -> io::Result<bool> {
        let size = file.seek(SeekFrom::End(0))?;
        let task = Task { name: name.into(), size, job: Job::Extract { with_inner } };
        let (mut told_bytes, mut flow) = (0, ControlFlow::Continue(()));
        let is_done = self.run(&task, EXTRACT_TIME_MAX, file, &mut |told| {
            let Told::Extracted(told) = told else { return ControlFlow::Break(()) };
            told_bytes += match &told {
                Extracted::Text(text) => text.len() as u64,
                Extracted::Inner(path) => FILE_COST.max(path.len() as u64),
                Extracted::Missing | Extracted::NoWorker => 0,
            };
            if told_bytes > allowance(size) {
                return ControlFlow::Break(());
            }
            flow = take(told);
            flow
        })?;
        if !is_done && flow.is_continue() {
            let _ = take(Extracted::Missing);
        }
        Ok(is_done)
    }

    fn ask(&mut self, name: &str, bytes: &[u8], job: Job) -> Result<(Option<Shown>, Detached)> {
        let task = Task { name: name.into(), size: bytes.len() as u64, job };
        let (mut shown, mut content, mut about) = (Ok(None), Vec::new(), Detached::default());
        let ran = self.run(&task, SHOW_TIME_MAX, Cursor::new(bytes), &mut |told| {
            match told {
                Told::Shown(it) => shown = Ok(Some(it)),
                Told::About(it) => about = it,
                Told::Failed(error) => shown = Err(error),
                Told::Bytes(it) if (content.len() as u64) < FILE_BYTES_MAX => content.extend(&*it),
                _ => return ControlFlow::Break(()),
            }
            ControlFlow::Continue(())
        });
        if ran? {
            Ok((shown?, Detached { bytes: content.into(), ..about }))
        } else {
            Err(Error::TooMuch)
        }
    }

    /// Says whether the task came to its end.
    fn run(
        &mut self,
        task: &Task,
        time: Duration,
        mut file: impl Read + Seek,
        take: &mut dyn FnMut(Told) -> ControlFlow<()>,
    ) -> io::Result<bool> {
        let time = TimeLimit::InAll(with_time_for(task.size, time));
        let is_cautious = match &mut self.0 {
            Mode::Here { is_cautious } => *is_cautious,
            // Decoding it needs no confining, and takes less time than the trip to the worker.
            Mode::Confined(_) if task.indexes_short_text() => true,
            Mode::Confined(worker) => {
                match worker.run(task, time, &mut serving(&mut file, task.size), take) {
                    Err(error) if error.kind() == io::ErrorKind::Unsupported => true,
                    ran => return ran,
                }
            }
        };
        file.rewind()?;
        let mut goes_on = true;
        task.run(file, is_cautious, &mut |told| goes_on = goes_on && take(told).is_continue());
        Ok(goes_on)
    }
}

#[derive(Serialize, Deserialize)]
struct Task {
    name: String,
    size: u64,
    job: Job,
}

#[derive(Serialize, Deserialize)]
enum Job {
    Show,
    Attachment(String),
    Message(String),
    Extract { with_inner: bool },
}

#[derive(Serialize, Deserialize)]
enum Told {
    Shown(Shown),
    Bytes(Bytes),
    /// Without its bytes.
    About(Detached),
    Extracted(Extracted),
    Failed(Error),
}

fn tell_bytes(bytes: &[u8], tell: &mut dyn FnMut(Told)) {
    bytes.chunks(1 << 20).for_each(|it| tell(Told::Bytes(Bytes::copy_from_slice(it))));
}

impl Task {
    fn indexes_short_text(&self) -> bool {
        matches!(self.job, Job::Extract { with_inner: true })
            && matches!(Kind::of(&self.name), Some(Kind::Text | Kind::Csv))
            && self.size <= SHORT_BYTES_MAX
    }

    fn run(&self, mut file: impl Read + Seek, is_cautious: bool, tell: &mut dyn FnMut(Told)) {
        let mut whole = || {
            let bytes = read_whole(&mut file)?;
            let kind = Kind::of_file(&self.name, &bytes)?;
            let is_plain = matches!(kind, Kind::Text | Kind::Html | Kind::Csv);
            if is_cautious && !is_plain { Err(Error::NoWorker) } else { Ok(bytes) }
        };
        let done = match &self.job {
            Job::Show => whole()
                .and_then(|bytes| show::show(&self.name, &bytes))
                .map(|shown| tell(Told::Shown(shown))),
            Job::Attachment(name) => whole().and_then(|bytes| {
                let found =
                    Mail::parse(&bytes)?.attachments.into_iter().find(|it| it.name.is(name));
                let found = found.ok_or(Error::NoSuchAttachment)?;
                let (charset, is_self_contained) = (found.charset.clone(), found.is_self_contained);
                tell(Told::About(Detached { charset, is_self_contained, ..Detached::default() }));
                found.exact().map(|it| tell_bytes(it, tell))
            }),
            Job::Message(name) => whole().and_then(|bytes| message(&bytes, name)).map(|mut it| {
                tell_bytes(&std::mem::take(&mut it.bytes), tell);
                tell(Told::About(it));
            }),
            &Job::Extract { with_inner } => {
                let bytes_left = allowance(self.size);
                let tell = &mut |told| tell(Told::Extracted(told));
                return Extraction { with_inner, is_cautious, bytes_left, tell }
                    .run(&self.name, file);
            }
        };
        if let Err(error) = done {
            tell(Told::Failed(error));
        }
    }
}
