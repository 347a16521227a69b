//! The user's console, and the standard streams as files.

use std::{
    fs::File,
    io::{self, IsTerminal},
    os::windows::io::{AsHandle, AsRawHandle},
};

use windows_sys::Win32::{
    Storage::FileSystem::{FILE_TYPE_CHAR, GetFileType},
    System::Console::{INPUT_RECORD, KEY_EVENT, PeekConsoleInputW, WriteConsoleW},
};

const EVENTS_MAX: usize = 64;

/// A scheduled task has a console that nobody sees, so one standard stream must lead to it.
pub fn open() -> Option<(File, File)> {
    let is_seen = io::stdin().is_terminal() || io::stderr().is_terminal();
    let console = |name| File::options().read(true).write(true).open(name).ok();
    console("CONIN$").zip(console("CONOUT$")).filter(|_| is_seen)
}

/// Only pressed keys count: the release of Enter is still waiting after every line.
pub fn has_input() -> bool {
    let (mut events, mut count) = ([INPUT_RECORD::default(); EVENTS_MAX], 0);
    let input = io::stdin().as_raw_handle();
    // SAFETY: `events` has the stated room, and a key's fields are read only from a key's event.
    unsafe {
        PeekConsoleInputW(input, events.as_mut_ptr(), EVENTS_MAX as u32, &raw mut count);
        let keys = events[..count as usize].iter().filter(|it| it.EventType == KEY_EVENT as u16);
        keys.map(|event| event.Event.KeyEvent).any(|key| key.bKeyDown != 0)
    }
}

pub fn stdin_file() -> io::Result<File> {
    io::stdin().as_handle().try_clone_to_owned().map(File::from)
}

pub fn stdout_file() -> io::Result<File> {
    io::stdout().as_handle().try_clone_to_owned().map(File::from)
}

pub fn stderr_file() -> io::Result<File> {
    io::stderr().as_handle().try_clone_to_owned().map(File::from)
}

/// `NUL` is a character device, as a console is.
pub fn is_discarded(output: &File) -> bool {
    // SAFETY: the handle is open.
    !output.is_terminal() && unsafe { GetFileType(output.as_raw_handle()) } == FILE_TYPE_CHAR
}

/// Written as bytes, the text would be read in the console's own code page.
pub fn show(output: &mut File, text: &str) -> io::Result<()> {
    text.split_inclusive('\n').try_for_each(|line| {
        let (units, mut written): (Vec<u16>, _) = (line.encode_utf16().collect(), 0);
        let (console, count) = (output.as_raw_handle(), units.len() as u32);
        // SAFETY: `units` has `count` units, and the last argument must be null.
        super::check(unsafe {
            WriteConsoleW(console, units.as_ptr(), count, &raw mut written, std::ptr::null())
        })
    })
}
