//! The user's terminal, and the standard streams as files.

use std::{
    fs::File,
    io::{self, IsTerminal},
    os::{
        fd::AsFd,
        unix::fs::{FileTypeExt, MetadataExt},
    },
};

use rustix::termios;

/// The terminal's input and output, wherever the standard streams lead. `None` if there is none.
pub fn open() -> Option<(File, File)> {
    let own = File::options().read(true).write(true).open("/dev/tty");
    // A program that drives us may have connected a terminal without making it ours.
    let input = io::stdin().as_fd().try_clone_to_owned().map(File::from);
    let terminal = own.or(input).ok().filter(File::is_terminal)?;
    Some((terminal.try_clone().ok()?, terminal))
}

/// Whether typed or pasted text is waiting on standard input.
pub fn has_input() -> bool {
    let is_waiting = || rustix::io::ioctl_fionread(io::stdin()).is_ok_and(|bytes| bytes > 0);
    is_waiting() || {
        // A terminal that edits lines does not count one that is unfinished.
        let Ok(usual) = termios::tcgetattr(io::stdin()) else { return false };
        let mut raw = usual.clone();
        raw.local_modes.remove(termios::LocalModes::ICANON);
        let set = |modes| termios::tcsetattr(io::stdin(), termios::OptionalActions::Now, modes);
        let found = set(&raw).is_ok() && is_waiting();
        let _ = set(&usual);
        found
    }
}

/// Standard input, to see what kind of file it is.
pub fn stdin_file() -> io::Result<File> {
    io::stdin().as_fd().try_clone_to_owned().map(File::from)
}

/// Standard output without its buffer, so that every failure to write shows.
pub fn stdout_file() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

/// Standard error, likewise.
pub fn stderr_file() -> io::Result<File> {
    io::stderr().as_fd().try_clone_to_owned().map(File::from)
}

/// Whether `output` is the null device. Rust opens that for a standard stream that is closed.
pub fn is_discarded(output: &File) -> bool {
    let device = |found: io::Result<std::fs::Metadata>| {
        found.ok().filter(|it| it.file_type().is_char_device()).map(|it| it.rdev())
    };
    device(output.metadata()).is_some_and(|it| Some(it) == device(std::fs::metadata("/dev/null")))
}

/// Writes `text` to the output that [`open`] gave.
pub fn show(output: &mut File, text: &str) -> io::Result<()> {
    io::Write::write_all(output, text.as_bytes())
}
