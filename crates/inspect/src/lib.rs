//! Looks in a file for details that could identify its source, and copies pictures and videos
//! without them.
//!
//! A file is a tree of parts. Each part is searched, or is content (pixels, sound, a page's text),
//! or is listed as [`Unread`]. Leaked files are hostile input, so depth, work and memory are
//! limited, and a [`Checker`] does all parsing in a confined process.
//!
//! | Module | Job |
//! |---|---|
//! | `formats` | One file for each format, and the table that picks one. **Add a format here** |
//! | `metadata` | Exif, XMP and other blocks that several formats carry |
//! | `blacked` | Text of office files that is highlighted or shaded in its own colour |
//! | `boxes` | Black and white boxes that are drawn over their text |
//! | `names` | What a field holds, going by its name |
//! | `shapes` | What paths, mail addresses and accounts look like |
//! | `sweep` | Searches bytes of unknown layout for paths, addresses and embedded files |
//! | `secrets` | Opens the same parts, in search of a pass or another of our own secrets |
//! | [`clean`] | Says which parts of a picture or a video make up a copy with no details |
//! | `input`, `scan` | What a format reads from and reports to. They enforce the limits |
//! | `worker` | The confined process, and its parent's hold on it |

mod blacked;
mod boxes;
pub mod clean;
mod formats;
mod input;
mod metadata;
mod names;
mod report;
mod scan;
mod secrets;
mod shapes;
mod sweep;
mod worker;

use std::io::{self, Read, Seek};

pub use report::{Coverage, Detail, Kind, Reason, Report, Topic, Unread};
pub use worker::{Checker, WORKER_COMMAND, serve};

use crate::{
    input::{Disk, Input, WorkLimit},
    scan::{Finding, Scan},
};

/// Checks one file in this process. Use a [`Checker`] for a stranger's file.
///
/// An error means that `file` could not be read. Damage inside it is part of the report.
pub fn inspect(file: impl Read + Seek) -> io::Result<Report> {
    inspect_telling(file, &drop)
}

/// The file's first bytes decide its format, not its name.
fn inspect_telling(file: impl Read + Seek, tell: &dyn Fn(Finding)) -> io::Result<Report> {
    let disk = Disk::new(file)?;
    let work_limit = WorkLimit::for_file(disk.len());
    let report = Scan::run(Input::of_disk(&disk, &work_limit), &work_limit, tell);
    disk.into_error().map_or(Ok(report), Err)
}
