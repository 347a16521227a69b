//! Bytes that are read by ranges, such as a file of a publication or its search index.

use std::{io, ops::Range};

use bytes::Bytes;

/// Bytes at an offset. A range that passes the end fails as `UnexpectedEof`.
pub trait Ranged: Send + Sync {
    fn size(&self) -> u64;

    fn read_at(&self, range: Range<u64>) -> impl Future<Output = io::Result<Bytes>> + Send;

    /// Reads several ranges. Over a network that takes no longer than one.
    fn read_many(
        &self,
        ranges: &[Range<u64>],
    ) -> impl Future<Output = io::Result<Vec<Bytes>>> + Send {
        async move {
            let mut parts = Vec::new();
            for range in ranges {
                parts.push(self.read_at(range.clone()).await?);
            }
            Ok(parts)
        }
    }

    /// The same, and meanwhile gets ready for a read that will lie somewhere in `next`.
    fn read_before(
        &self,
        ranges: &[Range<u64>],
        _next: &[Range<u64>],
    ) -> impl Future<Output = io::Result<Vec<Bytes>>> + Send {
        self.read_many(ranges)
    }
}

impl Ranged for Bytes {
    fn size(&self) -> u64 {
        self.len() as u64
    }

    async fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        let range = within(&(0..self.size()), &range)?;
        Ok(self.slice(range.start as usize..range.end as usize))
    }
}

/// Where `inner` lies, if it is counted from the start of `outer`.
pub fn within(outer: &Range<u64>, inner: &Range<u64>) -> io::Result<Range<u64>> {
    if inner.start > inner.end || inner.end > outer.end.saturating_sub(outer.start) {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(outer.start + inner.start..outer.start + inner.end)
}
