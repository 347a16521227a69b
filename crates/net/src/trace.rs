//! A record of every cell at every hop, which `scripts/hops.py` joins into where a fetch's time went.
//!
//! It links a reader to its reads, so only a build with the `trace` feature has it (R15). Each
//! process of such a build adds its lines to the file that `LANTERNSHELF_TRACE` names.

use std::fmt;

use shelf_circuit::onion::TAG_BYTES;

use crate::link::frame::{Deframer, Kind};

/// Whether this build can trace. If not, all that depends on this is compiled out.
pub const IS_BUILT: bool = cfg!(feature = "trace");

/// Adds a line to the trace, with the arguments of `format!`.
#[macro_export]
macro_rules! trace {
    ($($words:tt)*) => {
        if $crate::trace::IS_BUILT {
            $crate::trace::write(format_args!($($words)*));
        }
    };
}

/// Use [`trace!`](crate::trace!). A line begins with the Unix time and the process's id.
#[cfg(feature = "trace")]
pub fn write(words: fmt::Arguments<'_>) {
    use std::{
        fs::File,
        io::Write,
        sync::LazyLock,
        time::{SystemTime, UNIX_EPOCH},
    };

    static FILE: LazyLock<Option<File>> = LazyLock::new(|| {
        let path = std::env::var_os("LANTERNSHELF_TRACE")?;
        File::options().append(true).create(true).open(path).ok()
    });
    if let Some(mut file) = FILE.as_ref() {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        // One write for each line, so that processes do not mix theirs.
        let _ = file.write_all(format!("{time:.4} {} {words}\n", std::process::id()).as_bytes());
    }
}

/// Other builds have no file and no clock here, as a browser has neither.
#[cfg(not(feature = "trace"))]
pub fn write(_: fmt::Arguments<'_>) {}

/// Names a cell by the end of its tag, which stays the same until a layer is added or taken off.
pub fn name(cell: &[u8]) -> u64 {
    cell.last_chunk().copied().map_or(0, u64::from_le_bytes)
}

/// The name of the tail's cell within a leg's `cell`, once that has been opened in place.
pub(crate) fn inner_name(cell: &[u8]) -> u64 {
    name(&cell[..cell.len().saturating_sub(TAG_BYTES)])
}

/// Reads a link's own batches, to note each cell as its last byte leaves.
pub(crate) struct Departures(Option<Box<Deframer>>);

impl Departures {
    pub fn new() -> Self {
        Self(IS_BUILT.then(|| Deframer::new(usize::MAX).into()))
    }

    pub fn note(&mut self, batch: &[u8]) {
        let Some(frames) = self.0.as_mut().filter(|_| IS_BUILT) else { return };
        frames.extend(batch);
        while let Ok(Some(frame)) = frames.next_frame() {
            if frame.kind == Kind::Cell {
                trace!("left {}", name(frame.body));
            }
        }
    }
}
