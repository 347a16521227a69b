//! The log: our own crates' lines, on standard error or in a file of bounded size.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
    time::SystemTime,
};

use anyhow::Result;
use log::{LevelFilter, Log, Metadata, Record};
use parking_lot::Mutex;

use super::{disk, files};

/// A log file that would pass this size loses its older half.
pub const LOG_BYTES_MAX: u64 = 96 * 1024;

static LOGGER: Logger = Logger { file: Mutex::new(None) };

struct Logger {
    file: Mutex<Option<File>>,
}

/// Starts logging to standard error.
pub fn start() {
    if log::set_logger(&LOGGER).is_ok() {
        set_level(LevelFilter::Info);
    }
}

/// Sends the log to `path` from now on.
pub fn use_file(path: &Path, level: LevelFilter) -> Result<()> {
    *LOGGER.file.lock() = Some(files::open_appending(path)?);
    set_level(level);
    Ok(())
}

/// `LANTERNSHELF_LOG` overrides `level`.
fn set_level(level: LevelFilter) {
    let chosen = std::env::var("LANTERNSHELF_LOG").ok().and_then(|level| level.parse().ok());
    log::set_max_level(chosen.unwrap_or(level));
}

impl Log for Logger {
    /// Libraries log addresses and single requests, so they are never heard (R15).
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        ["shelf_", "lanternshelf"].iter().any(|ours| metadata.target().starts_with(ours))
    }

    fn log(&self, record: &Record<'_>) {
        if !self.enabled(record.metadata()) {
            return;
        }
        let time = humantime::format_rfc3339_seconds(SystemTime::now());
        let line = format!("{time} {} {}\n", record.level(), record.args());
        // A full disk must not stop a server.
        let _ = match &*self.file.lock() {
            Some(file) => append(file, line.as_bytes()),
            None => io::stderr().write_all(line.as_bytes()),
        };
    }

    fn flush(&self) {}
}

/// Trims in place, because a daemon's standard error may be the same file.
fn append(mut file: &File, line: &[u8]) -> io::Result<()> {
    let length = file.metadata()?.len();
    if length + line.len() as u64 > LOG_BYTES_MAX {
        let mut newer = vec![0; length.min(LOG_BYTES_MAX / 2) as usize];
        let start = length - newer.len() as u64;
        disk::read_at(file, &mut newer, start)?;
        file.set_len(0)?;
        file.write_all(newer.splitn(2, |byte| *byte == b'\n').nth(1).unwrap_or_default())?;
    }
    file.write_all(line)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_log_keeps_its_newest_whole_lines() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("log");
        let file = files::open_appending(&path).unwrap();
        for number in 0..50_000 {
            append(&file, format!("line {number}\n").as_bytes()).unwrap();
        }
        let text = files::read_text(&path).unwrap();
        assert!(text.len() as u64 <= LOG_BYTES_MAX && text.ends_with("line 49999\n"));
        assert!(text.lines().count() > 4000 && text.lines().all(|line| line.starts_with("line ")));
    }
}
