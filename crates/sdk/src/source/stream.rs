//! Sources that can be read only once: standard input, a pipe or a command's output.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, Read},
    path::Path,
    process::{Command, Stdio},
};

use shelf_format::secrets::Search;

use super::{CHUNK_BYTES, SourceError, unreadable};

/// Reads the pipe at `path`, where `-` is standard input.
pub(super) fn read_pipe(
    path: &Path,
    send: &mut impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<(), SourceError> {
    if path == "-" {
        copy(io::stdin(), path, send)
    } else {
        copy(File::open(path).map_err(unreadable(path))?, path, send)
    }
}

/// Reads what `program` prints, and fails if the program does.
pub(super) fn read_output(
    program: &Path,
    arguments: &[OsString],
    send: &mut impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<(), SourceError> {
    let cannot_run = |cause| SourceError::CannotRun { program: program.into(), cause };
    let started = Command::new(program).args(arguments).stdout(Stdio::piped()).spawn();
    let mut child = started.map_err(cannot_run)?;
    let copied = copy(child.stdout.take().expect("its output is piped"), program, send);
    let was_read_whole = matches!(copied, Ok(()) | Err(SourceError::EmptyPipe));
    if !was_read_whole {
        let _ = child.kill();
    }
    let status = child.wait().map_err(cannot_run)?;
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
    send: &mut impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<(), SourceError> {
    let (mut chunk, mut search) = (Vec::new(), Search::default());
    for is_first in (0..).map(|number: u64| number == 0) {
        chunk.clear();
        let read = (&mut pipe).take(CHUNK_BYTES as u64).read_to_end(&mut chunk);
        match read.map_err(unreadable(name))? {
            // Most likely the program before us failed, and a key would say that all went well.
            0 if is_first => return Err(SourceError::EmptyPipe),
            0 => break,
            _ if search.push(&chunk) => break,
            count => {
                send(&chunk).map_err(SourceError::Cancelled)?;
                // A terminal would be asked for more after its end of input.
                if count < CHUNK_BYTES {
                    break;
                }
            }
        }
    }
    if search.finish() { Err(SourceError::Secret(name.into())) } else { Ok(()) }
}
