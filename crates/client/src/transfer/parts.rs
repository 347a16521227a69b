//! Reading a publication by its pieces: many ranges at once, a copy, or the base of an edition.

use std::{future::ready, io, ops::Range};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use shelf_format::{
    layout::{Base, Part, Piece, UNITS_MARK, Unit},
    ranged::{Ranged, within},
};
use tokio::io::AsyncReadExt;
use tokio_util::io::StreamReader;

use super::{FetchError, Publication};

/// Fewer than a publication keeps nodes for, at two nodes each.
const RANGES_AT_ONCE: usize = 24;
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
    async fn read_nodes_above(&self, ranges: &[Range<u64>]) -> Result<(), FetchError> {
        let mut pieces = self.head().top().pieces(&(0..u64::MAX));
        while !pieces.is_empty() {
            let leads_there =
                |it: &Piece| it.level > 0 && ranges.iter().any(|range| it.overlaps(range));
            let nodes = pieces.into_iter().filter(leads_there).map(|piece| self.node(piece));
            let nodes = try_join_all(nodes).await?;
            pieces = nodes.iter().flat_map(|node| node.pieces(&(0..u64::MAX))).collect();
        }
        Ok(())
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
            let whole: io::Result<Vec<_>> =
                ranges.iter().map(|it| within(&self.range, it)).collect();
            self.publication.read_nodes_above(&whole?).await.map_err(io::Error::other)?;
            parts.extend(try_join_all(ranges.iter().map(|it| self.read_at(it.clone()))).await?);
        }
        Ok(parts)
    }
}
