//! What one publish looks for, beside the secrets that have a prefix.

use std::io::{self, Read};

use memchr::memmem;
use serde::{Deserialize, Serialize};
use shelf_format::secrets::{Overlap, Search};

/// Knows a home's bare secret, as version 0.4 wrote it: random bytes, with no prefix.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Sought {
    /// The first bytes and the hash of the publisher's own. A parser is never given all of it.
    own: Option<([u8; 4], [u8; 32])>,
    /// Whether a file key counts as a secret too.
    pub file_keys: bool,
}

impl Sought {
    /// The size of such a file.
    pub const BARE_BYTES: usize = 32;

    /// Knows `secret` anywhere. The default knows a secret only by its file's name.
    pub fn of(secret: &[u8; Self::BARE_BYTES]) -> Self {
        let [a, b, c, d, ..] = *secret;
        Self { own: Some(([a, b, c, d], blake3::hash(secret).into())), file_keys: false }
    }

    /// A search for all that has a prefix.
    pub fn search(&self) -> Search {
        Search::new(self.file_keys)
    }

    /// Whether the file at `path`, which holds just `bytes`, is such a secret.
    pub fn is(&self, path: &[u8], bytes: &[u8]) -> bool {
        let name = path.rsplit(|byte| b"/\\".contains(byte)).next();
        bytes.len() == Self::BARE_BYTES
            && (self.own_is_in(bytes) || name == Some(b"secret") && str::from_utf8(bytes).is_err())
    }

    /// Passes on `stream`, and calls `found` if the publisher's own secret is in it.
    pub fn watch(self, mut stream: impl Read, mut found: impl FnMut()) -> impl Read {
        let mut before = Overlap::default();
        crate::ReadWith(move |buffer: &mut [u8]| -> io::Result<usize> {
            let count = stream.read(buffer)?;
            if self.own.is_some() && self.own_is_in(before.join(&buffer[..count], Self::BARE_BYTES))
            {
                found();
            }
            Ok(count)
        })
    }

    fn own_is_in(&self, bytes: &[u8]) -> bool {
        let Some((first, hash)) = self.own else { return false };
        // Matches may overlap, so each search starts one byte after the last.
        let next = |from: usize| Some(from + memmem::find(&bytes[from..], &first)?);
        let starts = std::iter::successors(next(0), |at| next(at + 1));
        starts
            .filter_map(|at| bytes.get(at..at + Self::BARE_BYTES))
            .any(|it| blake3::hash(it) == hash)
    }
}
