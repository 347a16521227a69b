//! The check and the search for secrets, as tasks of a confined process.

use std::{
    io::{self, Read, Seek, SeekFrom},
    ops::ControlFlow,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shelf_confine::files::{FileWorker, Serve, Served, TimeLimit, serve_tasks, serving};
use shelf_format::printable::is_unprintable;
use shelf_unpack::{GAVE_UP, Sought, may_have_parts};

use crate::{
    Detail, Reason, Report, Unread,
    clean::{self, Medium, Piece, Plan, Refusal},
    formats, inspect_telling,
    scan::Finding,
    secrets,
};

/// The argument with which this program must run [`serve`].
pub const WORKER_COMMAND: &str = "check-files";

/// For one file, and a second more for each of these bytes.
const TIME_MAX: Duration = Duration::from_secs(60);
const BYTES_PER_SECOND_MIN: u64 = 1 << 20;
/// How many times as long a byte may take where pages are drawn. A scan in black and white is small.
const DRAWING_TIME_FACTOR: u64 = 10;
/// How many times as long the plain search may take. It is the last, and may unpack far more.
const PLAIN_TIME_FACTOR: u32 = 30;
/// More than a sound worker sends for one file.
const DETAILS_BYTES_MAX: usize = 64 << 20;
/// The same for a plan.
const PLAN_BYTES_MAX: usize = 512 << 20;
/// How many pieces of a plan go in one message.
const PIECES_PER_MESSAGE: usize = 128;
/// A shorter file with nothing to parse or unpack is spared the trip to the worker.
const PLAIN_BYTES_MAX: u64 = 256 << 10;

/// What the parent asks for, with the file's size if that is known.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Task {
    Details(u64),
    Secrets(u64, Sought),
    SecretsInStream(Sought),
    /// Runs decompressors, but no parser of documents that could break off.
    SecretsPlainly(u64, Sought),
}

/// A task, or the plan for a clean copy of a file of this size.
#[derive(Serialize, Deserialize)]
enum Job {
    Search(Task),
    Plan(u64),
}

#[derive(Serialize, Deserialize)]
enum Told {
    Found(Finding),
    Unread(Vec<Unread>),
    Pieces(Vec<Piece>),
    Planned(Result<(Medium, Vec<u64>), Refusal>),
}

/// Checks files in a confined process.
pub struct Checker {
    time_max: Duration,
    worker: FileWorker,
}

impl Default for Checker {
    /// Runs this program with [`WORKER_COMMAND`].
    fn default() -> Self {
        let worker = FileWorker::new(|| shelf_confine::worker(WORKER_COMMAND));
        Self { time_max: TIME_MAX, worker }
    }
}

impl Checker {
    /// An error means that `file` could not be read, or that no worker could be confined. If the
    /// worker dies or hangs, the report says so, and has what was found until then.
    pub fn check(&mut self, mut file: impl Read + Seek) -> io::Result<Report> {
        if formats::of_start(&start_of(&mut file, formats::START_BYTES)?).is_none() {
            return Ok(Report::default());
        }
        Ok(self.run_on_file(Task::Details, file)?.unwrap_or_default())
    }

    /// Whether a pass, a feed's secret or an identity key is packed or encoded in `file`.
    /// It fails as [`check`](Self::check) does, with `Unsupported` if there is no worker, and
    /// with [`GAVE_UP`] if it could not search all of the file.
    pub fn packs_secret(&mut self, mut file: impl Read + Seek, sought: Sought) -> io::Result<bool> {
        let start = start_of(&mut file, PLAIN_BYTES_MAX)?;
        let is_plain = formats::of_start(&start).is_none() && !may_have_parts(&start);
        if is_plain && (start.len() as u64) < PLAIN_BYTES_MAX {
            return shelf_unpack::packs_secret(&mut &start[..], sought);
        }
        let first = self.run_on_file(|size| Task::Secrets(size, sought), &mut file)?;
        verdict(first).or_else(|_| {
            verdict(self.run_on_file(|size| Task::SecretsPlainly(size, sought), file)?)
        })
    }

    /// As [`packs_secret`](Self::packs_secret), for a pipe. It may leave some of that unread.
    pub fn stream_packs_secret(
        &mut self,
        mut stream: impl Read,
        sought: Sought,
    ) -> io::Result<bool> {
        let mut serve = |_, len| {
            let mut bytes = Vec::new();
            stream.by_ref().take(len).read_to_end(&mut bytes).map(|_| Some(bytes))
        };
        verdict(self.run(Task::SecretsInStream(sought), &mut serve)?)
    }

    /// How to make a clean copy of `file`. It fails as [`check`](Self::check) does.
    pub fn plan(&mut self, mut file: impl Read + Seek) -> io::Result<Result<Plan, Refusal>> {
        let size = file.seek(SeekFrom::End(0))?;
        let time = self.time_max + Duration::from_secs(size / BYTES_PER_SECOND_MIN);
        let (mut pieces, mut held, mut medium) = (Vec::new(), 0, Err(Refusal::BrokeOff));
        let mut take = |told| {
            match told {
                Told::Pieces(more) => {
                    held += more.iter().map(Piece::memory_bytes).sum::<usize>();
                    pieces.extend(more);
                }
                Told::Planned(outcome) => medium = outcome,
                Told::Found(_) | Told::Unread(_) => return ControlFlow::Break(()),
            }
            if held < PLAN_BYTES_MAX { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let serve = &mut serving(file, size);
        self.worker.run(&Job::Plan(size), TimeLimit::InAll(time), serve, &mut take)?;
        Ok(medium.and_then(|(medium, tracks)| Plan::new(medium, tracks, pieces, size)))
    }

    fn run_on_file(
        &mut self,
        task: impl FnOnce(u64) -> Task,
        mut file: impl Read + Seek,
    ) -> io::Result<Option<Report>> {
        let size = file.seek(SeekFrom::End(0))?;
        self.run(task(size), &mut serving(file, size))
    }

    /// `None` if the worker has found a secret. The worker is not trusted.
    fn run(&mut self, task: Task, serve: Serve) -> io::Result<Option<Report>> {
        let time_for = |size| self.time_max + Duration::from_secs(size / BYTES_PER_SECOND_MIN);
        let limit = match task {
            Task::Details(size) => {
                TimeLimit::InAll(time_for(size.saturating_mul(DRAWING_TIME_FACTOR)))
            }
            Task::Secrets(size, _) => TimeLimit::InAll(time_for(size)),
            Task::SecretsPlainly(size, _) => TimeLimit::InAll(time_for(size) * PLAIN_TIME_FACTOR),
            // One piece of a pipe may complete a whole archive, which is then searched from memory.
            Task::SecretsInStream(_) => TimeLimit::AfterEachRead(self.time_max * PLAIN_TIME_FACTOR),
        };
        let printable = |text: String| text.replace(is_unprintable, "");
        let (mut report, mut held, mut has_secret) = (Report::default(), 0, false);
        let is_done = self.worker.run(&Job::Search(task), limit, serve, &mut |told| {
            match told {
                Told::Found(Finding::Secret) => {
                    has_secret = !matches!(task, Task::Details(_));
                    return ControlFlow::Break(());
                }
                Told::Found(Finding::Format(name)) => report.format = formats::known_name(&name),
                Told::Found(Finding::VideoRate(rate)) => report.video_rate = Some(rate),
                Told::Found(Finding::Detail(kind, value, part)) => {
                    held += size_of::<Detail>() + value.len() + part.len();
                    let (value, part) = (printable(value), printable(part));
                    report.details.push(Detail { kind, value, part });
                }
                Told::Pieces(_) | Told::Planned(_) => return ControlFlow::Break(()),
                Told::Unread(unread) => {
                    let clean = |it: Unread| Unread { part: printable(it.part), ..it };
                    report.unread = unread.into_iter().map(clean).collect();
                }
            }
            if held < DETAILS_BYTES_MAX {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        report.details.sort_by(|a, b| (a.kind, &a.value).cmp(&(b.kind, &b.value)));
        if !is_done {
            report.unread = vec![Unread { part: String::new(), reason: Reason::BrokeOff }];
        }
        Ok((!has_secret).then_some(report))
    }
}

fn start_of(mut file: impl Read + Seek, bytes: u64) -> io::Result<Vec<u8>> {
    let mut start = Vec::with_capacity(formats::START_BYTES as usize);
    file.rewind()?;
    file.take(bytes).read_to_end(&mut start).map(|_| start)
}

/// Whether a search has found a secret. One that broke off has no answer.
fn verdict(report: Option<Report>) -> io::Result<bool> {
    match report {
        Some(report) if !report.unread.is_empty() => Err(GAVE_UP.into()),
        report => Ok(report.is_none()),
    }
}

/// The worker's whole life: confines the process, and checks files until its input closes.
pub fn serve() -> io::Result<()> {
    serve_tasks(|job, tell| {
        let task = match job {
            Job::Search(task) => task,
            Job::Plan(size) => {
                let medium = clean::plan(Served::new(size))?.map(|plan| {
                    let messages = plan.pieces.chunks(PIECES_PER_MESSAGE);
                    messages.for_each(|pieces| tell(Told::Pieces(pieces.to_vec())));
                    (plan.medium, plan.played_tracks)
                });
                tell(Told::Planned(medium));
                return Ok(());
            }
        };
        let found = |finding| tell(Told::Found(finding));
        match task {
            Task::Details(size) => {
                tell(Told::Unread(inspect_telling(Served::new(size), &found)?.unread));
            }
            Task::Secrets(size, sought) => secrets::in_file(Served::new(size), sought, &found)?,
            Task::SecretsPlainly(size, sought) => {
                if shelf_unpack::packs_secret(&mut Served::new(size), sought)? {
                    found(Finding::Secret);
                }
            }
            Task::SecretsInStream(sought) => {
                secrets::in_stream(Served::new(u64::MAX), sought, &found)?
            }
        }
        Ok(())
    })
}

#[cfg(all(test, unix))]
mod tests {
    use std::{io::Cursor, process::Command};

    use shelf_confine::files::{Message, NO_WORKER, TIME_STEP};

    use super::*;
    use crate::{Coverage, Kind};

    /// A checker whose worker says `messages`, and then runs the shell command `end`.
    fn scripted(messages: &[Message<Told>], end: &str) -> Checker {
        let bytes = messages.iter().flat_map(shelf_confine::frame);
        let bytes: String = bytes.map(|byte| format!("\\{byte:03o}")).collect();
        let script = format!("printf '{bytes}'; {end}");
        let worker = FileWorker::new(move || {
            let mut command = Command::new("sh");
            command.args(["-c", &script]);
            Ok(command)
        });
        Checker { time_max: Duration::from_millis(500), worker }
    }

    #[test]
    fn a_worker_that_dies_hangs_or_misbehaves_leaves_each_file_partly_checked() {
        let start = || {
            let author = Finding::Detail(Kind::Author, "Ann\x1b".into(), String::new());
            let found = [Finding::Format("PDF".into()), author].map(Told::Found).map(Message::Tell);
            [Message::Confined].into_iter().chain(found)
        };
        for (last, end) in [
            (None, "head -c 5 >/dev/null; kill -ABRT $$"),
            (None, "exec sleep 1000"),
            (Some(Message::Read(4, 1)), "exec sleep 1000"),
        ] {
            let mut checker = scripted(&start().chain(last).collect::<Vec<_>>(), end);
            for _ in 0..2 {
                let report = checker.check(Cursor::new(b"GIF8")).unwrap();
                assert_eq!(report.coverage(), Coverage::Partial);
                assert_eq!(report.unread[0].reason, Reason::BrokeOff);
                assert_eq!(report.details[0].value, "Ann");
            }
        }
    }

    #[test]
    fn a_search_that_breaks_off_does_not_say_that_there_is_no_secret() {
        let (mut checker, sought) = (scripted(&[Message::Confined], "exit 1"), Sought::default());
        assert_eq!(checker.packs_secret(Cursor::new(b"GIF8"), sought).unwrap_err().kind(), GAVE_UP);
        assert_eq!(checker.stream_packs_secret(&b"pipe"[..], sought).unwrap_err().kind(), GAVE_UP);
    }

    #[test]
    fn one_piece_of_a_pipe_may_take_longer_than_a_files_first_search() {
        let mut checker = scripted(&[Message::Confined], "exec sleep 1000");
        checker.time_max = TIME_STEP;
        let began = std::time::Instant::now();
        checker.stream_packs_secret(&b"pipe"[..], Sought::default()).unwrap_err();
        assert!(began.elapsed() >= 20 * TIME_STEP);
    }

    #[test]
    fn a_worker_that_is_not_confined_gets_no_file() {
        let error = scripted(&[], "exit 1").check(Cursor::new(b"GIF8")).unwrap_err();
        assert_eq!(error.to_string(), NO_WORKER);
    }
}
