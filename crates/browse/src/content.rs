//! Bytes that can be read by ranges.

use std::{future::ready, ops::Range};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use shelf_client::{FetchError, Likely, Publication};

#[derive(Clone)]
pub enum Content {
    Published(Publication, Range<u64>),
    Held(Bytes),
}

impl Content {
    pub fn size(&self) -> u64 {
        match self {
            Self::Published(_, range) => range.end.saturating_sub(range.start),
            Self::Held(bytes) => bytes.len() as u64,
        }
    }

    /// What lies past the end is left out.
    pub fn part(&self, range: Range<u64>) -> Self {
        let end = range.end.min(self.size());
        let start = range.start.min(end);
        match self {
            Self::Published(publication, whole) => {
                let [start, end] = [start, end].map(|it| whole.start.saturating_add(it));
                Self::Published(publication.clone(), start..end)
            }
            Self::Held(bytes) => Self::Held(bytes.slice(start as usize..end as usize)),
        }
    }

    pub fn stream(self) -> BoxStream<'static, Result<Bytes, FetchError>> {
        match self {
            Self::Published(publication, range) => publication.read(range),
            Self::Held(bytes) => stream::once(ready(Ok(bytes))).boxed(),
        }
    }

    /// The caller bounds the size. `progress` is told the share that has come.
    pub(crate) async fn read(self, progress: impl Fn(f64)) -> Result<Bytes, FetchError> {
        if let Self::Held(bytes) = self {
            return Ok(bytes);
        }
        let size = self.size();
        if size == 0 {
            return Ok(Bytes::new());
        }
        let (mut parts, mut bytes) = (self.stream(), Vec::with_capacity(size as usize));
        while let Some(part) = parts.try_next().await? {
            bytes.extend_from_slice(&part);
            progress(bytes.len() as f64 / size as f64);
        }
        Ok(bytes.into())
    }

    /// Has the client read ahead in it, where `likely` says.
    pub(crate) fn read_ahead(&self, likely: fn(Range<u64>) -> Likely) {
        if let Self::Published(publication, range) = self {
            publication.read_ahead(vec![likely(range.clone())]);
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        if let Self::Held(bytes) = self { bytes.len() } else { 0 }
    }
}
