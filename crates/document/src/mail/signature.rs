//! A DKIM signature states the hash of the body that was sent (RFC 6376, 3.4 and 3.7). No key is
//! needed to compare that, and it tells which `>` before `From ` are the sender's.

use std::sync::LazyLock;

use data_encoding::BASE64;
use regex::bytes::Regex;
use sha2::{Digest, Sha256};

use super::pattern;

/// A mail has its sender's signature, and perhaps those of a list and a provider.
const SIGNATURES_MAX: usize = 4;

/// What one signature says of the body.
pub struct BodyHash {
    hash: Vec<u8>,
    is_relaxed: bool,
}

impl BodyHash {
    /// Those of a message's `head` that cover its whole body with SHA-256.
    pub fn all_in(head: &[u8]) -> Vec<Self> {
        static HEADER: LazyLock<Regex> =
            LazyLock::new(|| pattern(r"(?im)^dkim-signature:(.*(?:\n[ \t].*)*)"));
        let hashes = HEADER.captures_iter(head).filter_map(|header| Self::of(&header[1]));
        hashes.take(SIGNATURES_MAX).collect()
    }

    fn of(value: &[u8]) -> Option<Self> {
        let tags = String::from_iter(str::from_utf8(value).ok()?.split_whitespace());
        let tag = |name| tags.split(';').find_map(|it| it.strip_prefix(name));
        let is_usable = tag("a=")?.ends_with("-sha256") && tag("l=").is_none();
        let hash = BASE64.decode(tag("bh=")?.as_bytes()).ok().filter(|_| is_usable)?;
        Some(Self { hash, is_relaxed: tag("c=").is_some_and(|it| it.ends_with("/relaxed")) })
    }

    /// Whether these are the lines of the body that was signed.
    pub fn fits<'a>(&self, body: impl Iterator<Item = &'a [u8]>) -> bool {
        static SPACES: LazyLock<Regex> = LazyLock::new(|| pattern(r"[ \t]+"));
        let mut hasher = Sha256::new();
        // Empty lines count only if another follows.
        let mut empty_lines = 0;
        for line in body {
            let line = line.strip_suffix(b"\n").unwrap_or(line);
            let line = line.strip_suffix(b"\r").unwrap_or(line);
            let relaxed = self.is_relaxed.then(|| SPACES.replace_all(line, b" "));
            let line = relaxed.as_deref().map_or(line, |it| it.strip_suffix(b" ").unwrap_or(it));
            if line.is_empty() {
                empty_lines += 1;
                continue;
            }
            (0..std::mem::take(&mut empty_lines)).for_each(|_| hasher.update(b"\r\n"));
            hasher.update(line);
            hasher.update(b"\r\n");
        }
        hasher.finalize()[..] == self.hash
    }
}
