//! Looks in a file for details that could identify its source. It only reads.
//!
//! Leaked files are hostile input, so each one gets a fixed allowance of reading and unpacking.
//! No check finds everything: callers warn, and never say "clean".

mod jpeg;
mod mp4;
mod office;
mod pdf;
pub mod summary;
#[cfg(test)]
mod tests;
mod xml;

use std::{
    collections::BTreeSet,
    io::{self, Read, Seek, SeekFrom},
};

use serde::Serialize;
use shelf_format::printable::printable;

const FINDINGS_MAX: usize = 40;
const VALUE_CHARS_MAX: usize = 80;
const READ_BYTES_MAX: u64 = 96 << 20;
/// A read costs at least this much of the allowance, so that tiny ones cannot go on for long.
const READ_COST_MIN: u64 = 256;
const UNPACKED_BYTES_MAX: u64 = 64 << 20;
/// The most that one part of a file may unpack to.
const PART_BYTES_MAX: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Topic {
    Location,
    Author,
    Device,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Finding {
    pub topic: Topic,
    /// Short, and safe for a terminal.
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Coverage {
    Checked,
    /// A known format, but damaged, encrypted or past the allowance.
    Partial,
    /// Not JPEG, MP4, PDF or Office.
    NotChecked,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub coverage: Coverage,
    pub findings: BTreeSet<Finding>,
    #[serde(skip)]
    unpack_bytes_left: u64,
}

/// Goes by the file's first bytes, not by its name.
pub fn inspect(file: impl Read + Seek) -> Report {
    let mut report = Report {
        coverage: Coverage::Checked,
        findings: BTreeSet::new(),
        unpack_bytes_left: UNPACKED_BYTES_MAX,
    };
    if dispatch(&mut Rationed { file, bytes_left: READ_BYTES_MAX }, &mut report).is_err() {
        report.coverage = Coverage::Partial;
    }
    report
}

fn dispatch(file: &mut (impl Read + Seek), report: &mut Report) -> io::Result<()> {
    let start = read_up_to(file, 1024)?;
    file.rewind()?;
    if start.starts_with(jpeg::MAGIC) {
        jpeg::scan(file, report)
    } else if mp4::is_movie(&start) {
        mp4::scan(file, report)
    } else if start.starts_with(b"PK\x03\x04") {
        office::scan(file, report)
    } else if memchr::memmem::find(&start, b"%PDF-").is_some() {
        pdf::scan(file, report)
    } else {
        report.coverage = Coverage::NotChecked;
        Ok(())
    }
}

impl Report {
    fn add(&mut self, topic: Topic, label: &str, value: &str) {
        let value = value.trim_matches(|c: char| c.is_whitespace() || c == '\0');
        if value.is_empty() {
            return;
        }
        let value: String = value.chars().take(VALUE_CHARS_MAX).collect();
        self.findings.insert(Finding { topic, detail: printable(format!("{label}: {value}")) });
        if self.findings.len() > FINDINGS_MAX {
            // Locations sort first, so they are the last to go.
            self.findings.pop_last();
            self.coverage = Coverage::Partial;
        }
    }

    /// Reads as much of a compressed part as the allowance permits.
    fn unpack(&mut self, part: impl Read) -> Vec<u8> {
        let limit = self.unpack_bytes_left.min(PART_BYTES_MAX);
        let mut bytes = Vec::new();
        if part.take(limit).read_to_end(&mut bytes).is_err() || bytes.len() as u64 == limit {
            self.coverage = Coverage::Partial;
        }
        self.spend(bytes.len() as u64);
        bytes
    }

    /// Charges for work that costs more than its bytes suggest. False once nothing is left.
    fn spend(&mut self, bytes: u64) -> bool {
        self.unpack_bytes_left = self.unpack_bytes_left.saturating_sub(bytes);
        if self.unpack_bytes_left == 0 {
            self.coverage = Coverage::Partial;
        }
        self.unpack_bytes_left > 0
    }
}

fn read_up_to(file: &mut impl Read, limit: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(limit.min(1 << 16) as usize);
    file.take(limit).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn read_array<const N: usize>(file: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn damaged() -> io::Error {
    io::ErrorKind::InvalidData.into()
}

/// A file that fails once its allowance is spent.
struct Rationed<R> {
    file: R,
    bytes_left: u64,
}

impl<R: Read> Read for Rationed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(buffer)?;
        let cost = READ_COST_MIN.max(count as u64);
        self.bytes_left = self.bytes_left.checked_sub(cost).ok_or(io::ErrorKind::FileTooLarge)?;
        Ok(count)
    }
}

impl<R: Seek> Seek for Rationed<R> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.file.seek(to)
    }
}
