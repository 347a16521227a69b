//! Sources that can be read only once: standard input, a pipe or a command's output.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, Read},
    path::Path,
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::sleep,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use shelf_format::secrets::Search;

use super::{CHUNK_BYTES, SourceError, unreadable};

/// A file's size, the time of its last change, and whether it still has a name.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Stamp(u64, Option<SystemTime>, bool);

impl Stamp {
    /// `None` unless standard input is a regular file.
    pub(super) fn of_input() -> Option<Self> {
        let found =
            shelf_runtime::terminal::stdin_file().and_then(|input| input.metadata()).ok()?;
        #[cfg(unix)]
        let has_name = std::os::unix::fs::MetadataExt::nlink(&found) > 0;
        #[cfg(not(unix))]
        let has_name = true;
        found.is_file().then(|| Self(found.len(), found.modified().ok(), has_name))
    }
}

/// A second reading would take the rest of a pipe for all of it, so there is none.
#[derive(Default)]
pub(super) struct Pipe {
    was_opened: AtomicBool,
}

/// Every survey of standard input means the same bytes.
static INPUT_WAS_OPENED: AtomicBool = AtomicBool::new(false);

impl Pipe {
    /// Reads the pipe at `path`, where `-` is standard input.
    pub(super) fn read(
        &self,
        path: &Path,
        refuses_keys: bool,
        send: &mut impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<(), SourceError> {
        let is_input = ["-", "/dev/stdin", "/dev/fd/0"].iter().any(|it| path == *it);
        let was_opened = if is_input { &INPUT_WAS_OPENED } else { &self.was_opened };
        if was_opened.swap(true, Relaxed) {
            Err(SourceError::UsedPipe)
        } else if path == "-" {
            copy(io::stdin(), path, refuses_keys, send)
        } else {
            copy(File::open(path).map_err(unreadable(path))?, path, refuses_keys, send)
        }
    }
}

/// A command whose output is published.
pub(super) struct Program {
    arguments: Vec<OsString>,
    state: Mutex<State>,
}

enum State {
    New,
    /// The latest run. Each reader holds its own too, and ends and judges only that.
    Running(Arc<Mutex<Child>>),
    Ended,
}

impl Program {
    pub(super) fn new(arguments: Vec<OsString>) -> Self {
        Self { arguments, state: Mutex::new(State::New) }
    }

    /// Kills it if it runs, and keeps it from starting.
    pub(super) fn end(&self) {
        match &mut *self.state.lock() {
            State::Running(child) => drop(child.lock().kill()),
            state => *state = State::Ended,
        }
    }
}

/// Reads what `program` prints, and fails if the program does.
pub(super) fn read_output(
    program: &Path,
    command: &Program,
    refuses_keys: bool,
    send: &mut impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<(), SourceError> {
    let cannot_run = |cause| SourceError::CannotRun { program: program.into(), cause };
    let mut state = command.state.lock();
    if matches!(*state, State::Ended) {
        return Err(SourceError::Cancelled(io::ErrorKind::BrokenPipe.into()));
    }
    let started = Command::new(program).args(&command.arguments).stdout(Stdio::piped()).spawn();
    let mut child = started.map_err(cannot_run)?;
    let output = child.stdout.take().expect("its output is piped");
    let child = Arc::new(Mutex::new(child));
    *state = State::Running(child.clone());
    drop(state);
    let copied = copy(output, program, refuses_keys, send);
    let was_read_whole = matches!(copied, Ok(()) | Err(SourceError::EmptyPipe));
    if !was_read_whole {
        let _ = child.lock().kill();
    }
    // Waiting under the lock would keep it from being ended.
    let status = loop {
        if let Some(status) = child.lock().try_wait().map_err(cannot_run)? {
            break status;
        }
        sleep(Duration::from_millis(5));
    };
    if was_read_whole && !status.success() {
        return Err(SourceError::CommandFailed { program: program.into(), status });
    }
    copied
}

/// Whether `path` names one of this process's open descriptors, as a shell's redirections do.
pub(super) fn is_descriptor(path: &Path) -> bool {
    ["/dev/stdin", "/dev/fd", "/proc/self/fd"].iter().any(|place| path.starts_with(place))
}

fn copy(
    mut pipe: impl Read,
    name: &Path,
    refuses_keys: bool,
    send: &mut impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<(), SourceError> {
    let (mut chunk, mut search) = (Vec::new(), Search::default());
    let mut keys = refuses_keys.then(|| Search::new(true));
    for is_first in (0..).map(|number: u64| number == 0) {
        chunk.clear();
        let read = (&mut pipe).take(CHUNK_BYTES as u64).read_to_end(&mut chunk);
        match read.map_err(unreadable(name))? {
            // Most likely the program before us failed, and a key would say that all went well.
            0 if is_first => return Err(SourceError::EmptyPipe),
            0 => break,
            _ if search.push(&chunk) || keys.as_mut().is_some_and(|it| it.push(&chunk)) => break,
            count => {
                send(&chunk).map_err(SourceError::Cancelled)?;
                // A terminal would be asked for more after its end of input.
                if count < CHUNK_BYTES {
                    break;
                }
            }
        }
    }
    match (search.finish(), keys.is_some_and(Search::finish)) {
        (true, _) => Err(SourceError::Secret(name.into())),
        (_, true) => Err(SourceError::HoldsKey(name.into())),
        _ => Ok(()),
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::{io::Write, os::fd::AsRawFd};

    use super::*;
    use crate::source::Source;

    #[test]
    fn b5323_a_pipe_that_was_read_in_part_never_gives_its_tail() {
        let (reader, mut writer) = io::pipe().unwrap();
        let path = format!("/dev/fd/{}", reader.as_raw_fd());
        let source = Source::survey(path.as_ref(), false).unwrap();
        std::thread::spawn(move || writer.write_all(&[b'x'; 8 * CHUNK_BYTES]));
        let cancelled = source.read_chunks(|_| Err(io::ErrorKind::BrokenPipe.into()));
        assert!(matches!(cancelled, Err(SourceError::Cancelled(_))));
        assert!(source.read_chunks(|_| panic!("the tail was given")).is_err());
    }

    #[test]
    fn b5360_each_run_of_a_command_is_judged_by_its_own_exit_status() {
        let folder = tempfile::tempdir().unwrap();
        let fails_once = r#"echo text; ! mkdir "$0/ran" 2>/dev/null"#;
        let has_run = format!("{fails_once}; status=$?; head -c 1000000 /dev/zero; exit $status");
        let arguments = vec!["-c".into(), has_run.into(), folder.path().into()];
        let source = Source::output_of("sh".into(), arguments);
        let mut second = None;
        let first = source.read_chunks(|_| {
            second.get_or_insert_with(|| source.read_chunks(|_| Ok(())));
            Ok(())
        });
        assert!(matches!(second, Some(Ok(()))));
        assert!(matches!(first, Err(SourceError::CommandFailed { .. })));
    }
}
