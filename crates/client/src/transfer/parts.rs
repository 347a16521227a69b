//! Reading a publication by its pieces: many ranges at once, a copy, or the base of an edition.

use std::{future::ready, io, ops::Range, slice, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::{join, try_join_all},
    stream::{self, BoxStream},
};
use shelf_format::{
    layout::{Base, Part, Piece, UNITS_MARK, Unit},
    ranged::{Ranged, within},
};
use shelf_net::time::timeout;
use tokio::io::AsyncReadExt;
use tokio_util::io::StreamReader;

use super::{FetchError, Publication};

/// Fewer than a publication keeps nodes for, at two nodes each.
const RANGES_AT_ONCE: usize = 24;
/// Nodes that may not be needed get so much of the link's time, and hold a read up for no longer
/// than their patience.
const NODES_AHEAD_TIME: Duration = Duration::from_millis(300);
const NODES_AHEAD_PATIENCE: Duration = Duration::from_secs(3);
const NODES_AHEAD_MAX: usize = 32;
/// Those of a terabyte or more, in about 3 GB of memory.
const BASE_PIECES_MAX: usize = 1 << 25;

/// Some bytes of a publication, counted from their own start. Clones are cheap.
#[derive(Clone)]
pub struct Slice {
    publication: Publication,
    range: Range<u64>,
}

impl Publication {
    pub fn slice(&self, range: Range<u64>) -> Slice {
        let end = range.end.min(self.about().size);
        Slice { publication: self.clone(), range: range.start.min(end)..end }
    }

    /// What a publish must read to make a copy of it.
    pub fn source(&self) -> BoxStream<'static, io::Result<Bytes>> {
        let content = self.read(0..self.about().size).map_err(io::Error::other);
        if self.head().part(Part::Files).is_none() {
            return content.boxed();
        }
        let pieces = self.pieces().try_filter(|piece| ready(piece.level == 0));
        let state = (self.clone(), pieces.boxed(), StreamReader::new(content));
        let units = stream::try_unfold(state, |(this, mut pieces, mut content)| async move {
            let Some(piece) = pieces.try_next().await.map_err(io::Error::other)? else {
                return Ok(None);
            };
            let part = this.head().part_of(&piece).expect("a tree is all parts");
            let mut plain = vec![0; piece.content_bytes() as usize];
            content.read_exact(&mut plain).await?;
            let header = Unit { part, bytes: plain.len(), label: piece.label }.encode();
            Ok(Some(([header, plain].concat().into(), (this, pieces, content))))
        });
        stream::once(ready(Ok(Bytes::from_static(&[UNITS_MARK])))).chain(units).boxed()
    }

    /// Whether a new edition can use its pieces.
    pub fn ensure_base(&self) -> Result<(), FetchError> {
        self.head().part(Part::Files).map(drop).ok_or(FetchError::NoBase)
    }

    /// Reads where all of its pieces lie, for a new edition. That is about a thousandth of it.
    pub async fn base(&self) -> Result<Base, FetchError> {
        self.ensure_base()?;
        let (mut base, mut pieces) = (Base::default(), self.pieces().take(BASE_PIECES_MAX));
        while let Some(piece) = pieces.try_next().await? {
            base.add(&piece);
        }
        Ok(base)
    }

    /// Reads the nodes above `ranges` once each, where separate reads would each ask for them.
    /// It gives the pieces that they lie in, but stops at a level whose nodes it cannot afford.
    async fn read_nodes_above(
        &self,
        ranges: &[Range<u64>],
        can_afford: impl Fn(&[Piece]) -> bool,
    ) -> Result<Vec<Piece>, FetchError> {
        let (mut pieces, mut lowest) = (self.head().top().pieces(&(0..u64::MAX)), Vec::new());
        while !pieces.is_empty() {
            pieces.retain(|it| ranges.iter().any(|range| it.overlaps(range)));
            lowest.extend(pieces.extract_if(.., |it| it.level == 0));
            if !can_afford(&pieces) {
                break;
            }
            let nodes = try_join_all(pieces.into_iter().map(|piece| self.node(piece))).await?;
            pieces = nodes.iter().flat_map(|node| node.pieces(&(0..u64::MAX))).collect();
        }
        Ok(lowest)
    }

    /// Reads `ranges` at once, and each piece only once.
    async fn read_together(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, FetchError> {
        let pieces = self.read_nodes_above(ranges, |_| true).await?;
        let mut runs = ranges.to_vec();
        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup_by(|next, run| {
            let is_shared = |it: &Piece| it.overlaps(run) && it.overlaps(next);
            let joins = next.start <= run.end || pieces.iter().any(is_shared);
            if joins {
                run.end = run.end.max(next.end);
            }
            joins
        });
        let read = try_join_all(runs.iter().map(|run| self.read_bytes(run.clone()))).await?;
        let part = |range: &Range<u64>| {
            let at = runs.partition_point(|run| run.start <= range.start) - 1;
            let [start, end] = [range.start, range.end].map(|it| (it - runs[at].start) as usize);
            Bytes::copy_from_slice(&read[at][start..end])
        };
        Ok(ranges.iter().map(part).collect())
    }
}

impl Slice {
    /// Where its ranges lie in the publication.
    fn places(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Range<u64>>> {
        ranges.iter().map(|it| within(&self.range, it)).collect()
    }
}

impl Ranged for Slice {
    fn size(&self) -> u64 {
        self.range.end - self.range.start
    }

    async fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.publication.read_bytes(within(&self.range, &range)?).await.map_err(io::Error::other)
    }

    async fn read_many(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        let mut parts = Vec::new();
        for ranges in ranges.chunks(RANGES_AT_ONCE) {
            let read = self.publication.read_together(&self.places(ranges)?).await;
            parts.extend(read.map_err(io::Error::other)?);
        }
        Ok(parts)
    }

    async fn read_before(
        &self,
        ranges: &[Range<u64>],
        next: &[Range<u64>],
    ) -> io::Result<Vec<Bytes>> {
        let (next, rate) = (self.places(next)?, self.publication.carrier().down_rate());
        let can_afford = |nodes: &[Piece]| {
            let bytes: usize = nodes.iter().map(|it| it.span.bytes.len()).sum();
            nodes.len() <= NODES_AHEAD_MAX
                && bytes as f64 <= rate as f64 * NODES_AHEAD_TIME.as_secs_f64()
        };
        // The higher nodes are few, and each later read would wait for one of them.
        let are_high = |nodes: &[Piece]| nodes.iter().all(|it| it.level > 1) && can_afford(nodes);
        let ahead = join(
            self.publication.read_nodes_above(&next, can_afford),
            self.publication.read_nodes_above(slice::from_ref(&self.range), are_high),
        );
        join(self.read_many(ranges), timeout(NODES_AHEAD_PATIENCE, ahead)).await.0
    }
}
