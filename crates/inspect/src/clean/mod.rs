//! A copy of a picture or a video that has only the parts on a list. Nothing is recoded.
//!
//! The confined worker walks the file and makes a [`Plan`]: which ranges to copy, and which new
//! bytes go between them. Its parent follows the plan, so pixels and sound never cross the pipe.
//!
//! | Module | Job |
//! |---|---|
//! | `pictures` | JPEG, PNG and WebP |
//! | `mp4` | MP4, QuickTime, HEIC and AVIF |
//! | `profile` | Colour profiles |
//! | `frames` | What encoders write into the frames themselves |
//! | `plan` | The plan, and following it |

mod frames;
mod mp4;
mod pictures;
mod plan;
mod profile;

use std::{
    fmt,
    io::{self, Read, Seek},
};

pub(crate) use plan::Piece;
pub use plan::{Medium, Plan};
use serde::{Deserialize, Serialize};
use shelf_format::printable::printable;

use crate::{
    Reason, formats,
    input::{Disk, Input, WorkLimit},
};

type Result<T = ()> = std::result::Result<T, Refusal>;

/// Why a file gets no clean copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// It is not in a format that can be cleaned.
    OtherFormat,
    /// It does not follow its format.
    Damaged,
    /// It is past a limit on memory or work.
    TooLarge,
    /// Its picture or sound needs a codec or another part of this name, which is not on the list.
    Unlisted([u8; 4]),
    /// Its picture or sound is in another file, or laid out in a way that cannot be followed.
    Layout,
    /// The worker crashed on it, or ran out of time or memory.
    BrokeOff,
}

impl fmt::Display for Refusal {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::OtherFormat => out.write_str("it is not a JPEG, PNG, WebP, HEIC, MP4 or MOV"),
            Self::Damaged => out.write_str("it is damaged or cut short"),
            Self::TooLarge => out.write_str("a part of it is too large"),
            Self::Unlisted(name) => write!(
                out,
                "it is coded with \"{}\", which may hold details. Convert it, and clean the result",
                printable(name)
            ),
            Self::Layout => {
                out.write_str("it is laid out in an unusual way. Convert it, and clean the result")
            }
            Self::BrokeOff => out.write_str("reading it broke off"),
        }
    }
}

impl std::error::Error for Refusal {}

impl From<Reason> for Refusal {
    fn from(reason: Reason) -> Self {
        match reason {
            Reason::TooLarge | Reason::TooDeep | Reason::TooMany => Self::TooLarge,
            Reason::UnknownFormat => Self::Layout,
            _ => Self::Damaged,
        }
    }
}

/// Plans a clean copy in this process. Use a [`Checker`](crate::Checker) for a stranger's file.
///
/// The outer error means that `file` could not be read.
pub fn plan(file: impl Read + Seek) -> io::Result<Result<Plan>> {
    let disk = Disk::new(file)?;
    let work_limit = WorkLimit::for_file(disk.len());
    let plan = plan_of(Input::of_disk(&disk, &work_limit));
    // A parser may take a read that failed for a part that is absent.
    let plan = if work_limit.is_spent() { Err(Refusal::TooLarge) } else { plan };
    disk.into_error().map_or(Ok(plan), Err)
}

fn plan_of(file: Input) -> Result<Plan> {
    let mut pieces = plan::Pieces::default();
    let medium = match formats::identify(file)?.map(|format| format.name) {
        Some("JPEG") => pictures::jpeg(file, &mut pieces)?,
        Some("PNG") => pictures::png(file, &mut pieces)?,
        Some("WebP") => pictures::webp(file, &mut pieces)?,
        Some("HEIF" | "MP4") => mp4::plan(file, &mut pieces)?,
        _ => return Err(Refusal::OtherFormat),
    };
    Plan::new(medium, std::mem::take(&mut pieces.played_tracks), pieces.into_list(), file.len())
}
