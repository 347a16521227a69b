//! Random files of any size that are never held in memory, and the check of what comes back.

use std::{
    io,
    ops::Range,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use shelf_client::{About, Client, Draft, FetchError, Kind, Progress, Sink};
use shelf_format::FileKey;
use tokio::io::{AsyncRead, ReadBuf};

/// A published file whose bytes grow from a seed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Document {
    #[serde(serialize_with = "write_key", deserialize_with = "read_key")]
    key: FileKey,
    content: Content,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Content {
    seed: [u8; 32],
    size: u64,
}

impl Document {
    pub async fn publish(client: &Client, size: u64) -> Result<Self> {
        let content = Content { seed: shelf_runtime::random(), size };
        let draft = Draft::new("document", Kind::File);
        let key =
            client.publish(draft, Source { content, offset: 0 }, &Progress::default()).await?;
        Ok(Self { key, content })
    }

    /// The story that a feed lists under a [`Self::title`].
    pub fn titled(title: &str, key: FileKey, size: u64) -> Result<Self> {
        let seed = blake3::Hash::from_hex(title)?.into();
        Ok(Self { key, content: Content { seed, size } })
    }

    /// A title that tells a follower which bytes to expect.
    pub fn title(&self) -> String {
        blake3::Hash::from_bytes(self.content.seed).to_string()
    }

    pub fn key(&self) -> &FileKey {
        &self.key
    }

    pub fn size(&self) -> u64 {
        self.content.size
    }

    /// The outer error is for wrong or missing bytes, which no network fault excuses (P2).
    pub async fn fetch(&self, client: &Client) -> Result<Result<(), FetchError>> {
        Ok(self.fetch_with_head_time(client).await?.map(drop))
    }

    /// The same, and tells how long the file's head took.
    pub async fn fetch_with_head_time(
        &self,
        client: &Client,
    ) -> Result<Result<Duration, FetchError>> {
        let checker = Arc::new(Checker::new(self.content));
        let outcome = client.fetch(&self.key, checker.clone(), &Progress::default()).await;
        ensure!(!checker.seen.lock().wrong, "a fetch returned wrong bytes");
        ensure!(outcome.is_err() || checker.is_whole(), "a fetch succeeded with bytes missing");
        Ok(outcome.map(|_| checker.seen.lock().head_after))
    }
}

fn write_key<S: Serializer>(key: &FileKey, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&key.expose_text())
}

fn read_key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<FileKey, D::Error> {
    FileKey::find(&String::deserialize(deserializer)?).map_err(de::Error::custom)
}

impl Content {
    fn fill(&self, offset: u64, bytes: &mut [u8]) {
        let mut stream = blake3::Hasher::new_keyed(&self.seed).finalize_xof();
        stream.set_position(offset);
        stream.fill(bytes);
    }
}

struct Source {
    content: Content,
    offset: u64,
}

impl AsyncRead for Source {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let length = (self.content.size - self.offset).min(buf.remaining() as u64);
        self.content.fill(self.offset, buf.initialize_unfilled_to(length as usize));
        buf.advance(length as usize);
        self.offset += length;
        Poll::Ready(Ok(()))
    }
}

struct Checker {
    content: Content,
    began: Instant,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    pieces: Vec<Range<u64>>,
    wrong: bool,
    head_after: Duration,
}

impl Checker {
    fn new(content: Content) -> Self {
        Self { content, began: Instant::now(), seen: Mutex::default() }
    }

    fn is_whole(&self) -> bool {
        let pieces = &mut self.seen.lock().pieces;
        pieces.sort_unstable_by_key(|piece| piece.start);
        let join = |end: u64, piece: &Range<u64>| (piece.start <= end).then(|| end.max(piece.end));
        pieces.iter().try_fold(0, join) == Some(self.content.size)
    }
}

impl Sink for Checker {
    fn begin(&self, about: &About) -> io::Result<()> {
        let mut seen = self.seen.lock();
        seen.wrong |= about.size != self.content.size;
        seen.head_after = self.began.elapsed();
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut expected = vec![0; bytes.len()];
        self.content.fill(offset, &mut expected);
        let wrong = expected != bytes;
        let mut seen = self.seen.lock();
        seen.wrong |= wrong;
        seen.pieces.push(offset..offset + bytes.len() as u64);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_check_notices_a_gap_and_a_flipped_bit() {
        let content = Content { seed: [1; 32], size: 300 };
        let mut bytes = [0; 300];
        content.fill(0, &mut bytes);
        let checker = Checker::new(content);
        checker.write_at(101, &bytes[101..]).unwrap();
        checker.write_at(0, &bytes[..100]).unwrap();
        assert!(!checker.is_whole());
        checker.write_at(100, &bytes[100..101]).unwrap();
        assert!(checker.is_whole() && !checker.seen.lock().wrong);
        checker.write_at(7, &[bytes[7] ^ 1]).unwrap();
        assert!(checker.seen.lock().wrong);
    }
}
