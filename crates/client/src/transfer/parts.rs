//! Reading a publication by its pieces: many ranges at once, a copy, or the base of an edition.

use std::{future::ready, io, ops::Range, time::Duration};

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
    /// It stops at a level whose nodes it cannot afford.
    async fn read_nodes_above(
        &self,
        ranges: &[Range<u64>],
        can_afford: impl Fn(&[Piece]) -> bool,
    ) -> Result<(), FetchError> {
        let mut pieces = self.head().top().pieces(&(0..u64::MAX));
        while !pieces.is_empty() {
            pieces.retain(|it| it.level > 0 && ranges.iter().any(|range| it.overlaps(range)));
            if !can_afford(&pieces) {
                break;
            }
            let nodes = try_join_all(pieces.into_iter().map(|piece| self.node(piece))).await?;
            pieces = nodes.iter().flat_map(|node| node.pieces(&(0..u64::MAX))).collect();
        }
        Ok(())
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
            self.publication
                .read_nodes_above(&self.places(ranges)?, |_| true)
                .await
                .map_err(io::Error::other)?;
            parts.extend(try_join_all(ranges.iter().map(|it| self.read_at(it.clone()))).await?);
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
        let ahead = self.publication.read_nodes_above(&next, can_afford);
        join(self.read_many(ranges), timeout(NODES_AHEAD_PATIENCE, ahead)).await.0
    }
}
