//! The search for our own secrets in all parts of a stream, and the parts of those.

use std::{
    cell::Cell,
    io::{self, Read},
};

use crate::{Sought, for_each_part};

/// The search gives up at a part that lies in so many others.
pub(crate) const DEPTH_MAX: usize = 10;
/// The bytes that may be unpacked at first, and for each byte of the stream. It stops a bomb.
pub const FIRST_BYTES: u64 = 64 << 30;
pub(crate) const BYTES_PER_BYTE: u64 = 4000;

/// How a search fails that could not go on to the end. That is not the same as "no secret".
pub const GAVE_UP: io::ErrorKind = io::ErrorKind::FileTooLarge;

/// Whether one of our secrets is packed in `stream`. Its own bytes are searched only for a bare secret.
///
/// It runs decompressors in this process, but parses no document.
pub fn packs_secret(stream: &mut dyn Read, sought: Sought) -> io::Result<bool> {
    search_within(FIRST_BYTES, stream, sought)
}

fn search_within(first_bytes: u64, stream: &mut dyn Read, sought: Sought) -> io::Result<bool> {
    let hunt = Hunt {
        sought,
        bytes_left: Cell::new(first_bytes),
        is_found: Cell::new(false),
        has_missed: Cell::new(false),
    };
    let mut error = None;
    let mut earning = ReadWith(|buffer: &mut [u8]| {
        if hunt.is_over() {
            return Ok(0);
        }
        let count = stream.read(buffer).map_err(|cause| error.insert(cause).kind())?;
        hunt.bytes_left.update(|left| left.saturating_add(count as u64 * BYTES_PER_BYTE));
        Ok(count)
    });
    hunt.in_parts(&mut earning, 0);
    if hunt.is_found.get() {
        return Ok(true);
    }
    if hunt.is_over() || hunt.has_missed.get() {
        return Err(GAVE_UP.into());
    }
    let is_interrupted = |error: &io::Error| error.kind() == io::ErrorKind::Interrupted;
    error.filter(|error| !is_interrupted(error)).map_or(Ok(false), Err)
}

struct Hunt {
    sought: Sought,
    bytes_left: Cell<u64>,
    is_found: Cell<bool>,
    has_missed: Cell<bool>,
}

impl Hunt {
    fn is_over(&self) -> bool {
        self.is_found.get() || self.bytes_left.get() == 0
    }

    fn in_parts(&self, stream: &mut dyn Read, depth: usize) {
        let stream = &mut self.sought.watch(stream, || self.is_found.set(true));
        let has_opened_all = for_each_part(stream, depth, &mut |name, part| {
            if depth == DEPTH_MAX {
                let could_hold_one = part.read_exact(&mut [0; Sought::BARE_BYTES]).is_ok();
                return self.has_missed.update(|had_missed| had_missed || could_hold_one);
            }
            let (mut search, mut start) = (self.sought.search(), Vec::new());
            let mut searched = ReadWith(|buffer: &mut [u8]| {
                if self.is_over() {
                    return Ok(0);
                }
                let count = part.read(buffer)?;
                self.bytes_left.update(|left| left.saturating_sub(count as u64));
                start.extend(buffer[..count].iter().take(Sought::BARE_BYTES + 1 - start.len()));
                let is_found = search.push(&buffer[..count]);
                self.is_found.update(|was_found| was_found || is_found);
                Ok(count)
            });
            self.in_parts(&mut searched, depth + 1);
            let is_found = search.finish() || self.sought.is(name, &start);
            self.is_found.update(|was_found| was_found || is_found);
        });
        self.has_missed.update(|had_missed| had_missed || !has_opened_all);
    }
}

pub(crate) struct ReadWith<F>(pub F);

impl<F: FnMut(&mut [u8]) -> io::Result<usize>> Read for ReadWith<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0(buffer)
    }
}

#[cfg(test)]
mod tests {
    use flate2::{Compression, read::GzEncoder};

    use super::*;

    #[test]
    fn a_part_that_needs_too_much_memory_is_not_called_free_of_secrets() {
        // The word "note", from `xz --lzma2=dict=192MiB` and from `zstd --long=31` in a pipe.
        let parts: [&[u8]; 2] =
            [include_bytes!("../tests/long.xz"), include_bytes!("../tests/long.zst")];
        for mut part in parts {
            assert_eq!(packs_secret(&mut part, Sought::default()).unwrap_err().kind(), GAVE_UP);
        }
        let mut chance: &[u8] = b"\x28\xb5\x2f\xfd\x04\xa8 and then other bytes";
        assert!(!packs_secret(&mut chance, Sought::default()).unwrap());
    }

    #[test]
    fn tokens_are_found_in_a_zip_that_gives_sizes_after_its_members() {
        let saved = |record: &[u8]| {
            let length = (record.len() as u32).to_le_bytes();
            [&length, record, &blake3::hash(record).as_bytes()[..8]].concat()
        };
        let tokens = [vec![1], saved(b"a batch of tokens"), saved(&[3; 78])].concat();
        let finds = |size: usize| {
            let mut header = [0; 30];
            header[..4].copy_from_slice(b"PK\x03\x04");
            (header[6], header[18]) = (if size == 0 { 8 } else { 0 }, size as u8);
            let zip = [&header[..], &tokens].concat();
            packs_secret(&mut GzEncoder::new(&zip[..], Compression::best()), Sought::default())
                .unwrap()
        };
        assert!(finds(tokens.len()) && finds(0));
    }

    #[test]
    fn a_match_beyond_the_longest_history_is_not_called_free_of_secrets() {
        // Each has a key behind a match that reaches 200 or 300 MiB back. A second layer shrinks it.
        let search = |mut part: &[u8]| packs_secret(&mut part, Sought::default());
        assert!(search(include_bytes!("../tests/far-200.7z.gz")).unwrap());
        assert_eq!(search(include_bytes!("../tests/far-300.7z.gz")).unwrap_err().kind(), GAVE_UP);
        assert_eq!(search(include_bytes!("../tests/far-300.zip.gz")).unwrap_err().kind(), GAVE_UP);
    }

    #[test]
    fn b2244_an_attachment_is_opened_however_its_lines_end() {
        for end in ["\n", "\r\n", "\r"] {
            let mail = ["Content-Transfer-Encoding: base64", "To: a", "", "MjUw", ""].join(end);
            let mut opened = Vec::new();
            for_each_part(&mut mail.as_bytes(), 0, &mut |_, it| drop(it.read_to_end(&mut opened)));
            assert_eq!(opened, b"250", "{end:?}");
        }
    }

    #[test]
    fn a_bomb_is_not_called_free_of_secrets() {
        let pack = |bytes| GzEncoder::new(bytes, Compression::best());
        let mut bomb = GzEncoder::new(pack(io::repeat(0).take(20 << 20)), Compression::best());
        let outcome = search_within(1 << 20, &mut bomb, Sought::default());
        assert_eq!(outcome.unwrap_err().kind(), GAVE_UP);
    }
}
