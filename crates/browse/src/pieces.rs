//! Scattered reads of one file, as a PDF's pages need. Those share an index and fonts, so what was
//! read is kept.

use std::{collections::BTreeSet, num::NonZeroUsize, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lru::LruCache;
use parking_lot::Mutex;
use shelf_client::Likely;
use shelf_format::layout::PIECE_BYTES;

use crate::{BrowseError, Content, File};

/// Pieces are counted from the start of the file, and only its last is shorter.
pub const PIECE: u64 = PIECE_BYTES as u64;
/// 32 MiB.
const PIECES_KEPT: NonZeroUsize = NonZeroUsize::new(1024).expect("not zero");
/// Separate reads that are on their way at once.
const READS_MAX: usize = 8;

/// By their numbers.
pub(crate) type KeptPieces = Arc<Mutex<LruCache<u64, Bytes>>>;
/// With its offset in the file.
type Piece = (u64, Bytes);

/// The bytes that have come from the network, of those known to be needed.
#[derive(Clone, Copy, Default)]
pub struct Fetched {
    pub done: u64,
    pub total: u64,
}

impl File {
    pub async fn pieces(
        &self,
        numbers: BTreeSet<u64>,
        count: &Mutex<Fetched>,
    ) -> Result<Vec<Piece>, BrowseError> {
        let (content, kept) = (self.content().await?, self.kept_pieces().await?);
        if kept.lock().is_empty() {
            content.read_ahead(Likely::Start);
        }
        let (mut pieces, mut runs) = (Vec::new(), Vec::<Range<u64>>::new());
        for number in numbers {
            let range = range_of(number);
            if let Some(piece) = at_hand(&content, &kept, number) {
                pieces.push(piece);
                continue;
            }
            add_piece(&mut count.lock().total);
            match runs.last_mut() {
                Some(run) if run.end == range.start => run.end = range.end,
                _ => runs.push(range),
            }
        }
        let reads = stream::iter(runs).map(|run| read_run(&content, run, &kept, count));
        pieces.extend(reads.buffered(READS_MAX).try_concat().await?);
        Ok(pieces)
    }

    /// As [`pieces`](Self::pieces), if that needs no network.
    pub async fn arrived_pieces(&self, numbers: BTreeSet<u64>) -> Option<Vec<Piece>> {
        if self.browser.publication().has_arrived() {
            return self.pieces(numbers, &Mutex::default()).await.ok();
        }
        let (content, kept) = (self.content().await.ok()?, self.kept_pieces().await.ok()?);
        numbers.into_iter().map(|number| at_hand(&content, &kept, number)).collect()
    }

    async fn kept_pieces(&self) -> Result<KeptPieces, BrowseError> {
        let none = async { Ok(Arc::new(Mutex::new(LruCache::new(PIECES_KEPT)))) };
        self.browser.0.pieces.get_or(self.path(), none).await
    }
}

fn range_of(number: u64) -> Range<u64> {
    let offset = number.saturating_mul(PIECE);
    offset..offset.saturating_add(PIECE)
}

fn add_piece(bytes: &mut u64) {
    *bytes = bytes.saturating_add(PIECE);
}

fn at_hand(content: &Content, kept: &KeptPieces, number: u64) -> Option<Piece> {
    let offset = range_of(number).start;
    match content.part(range_of(number)) {
        Content::Held(bytes) => Some((offset, bytes)),
        Content::Published(..) => Some((offset, kept.lock().get(&number)?.clone())),
    }
}

/// Keeps each piece as it comes, so that a reader who turns away and back loses nothing.
async fn read_run(
    content: &Content,
    run: Range<u64>,
    kept: &KeptPieces,
    count: &Mutex<Fetched>,
) -> Result<Vec<Piece>, BrowseError> {
    let (mut offset, end) = (run.start, run.end.min(content.size()));
    let (mut parts, mut pieces, mut rest) = (content.part(run).stream(), Vec::new(), Vec::new());
    // The publication's own pieces may begin anywhere.
    while let Some(part) = parts.try_next().await? {
        rest.extend_from_slice(&part);
        while let length @ 1.. = PIECE.min(end.saturating_sub(offset)) as usize
            && length <= rest.len()
        {
            let piece = Bytes::from_iter(rest.drain(..length));
            kept.lock().put(offset / PIECE, piece.clone());
            add_piece(&mut count.lock().done);
            pieces.push((offset, piece));
            offset = offset.saturating_add(length as u64);
        }
    }
    Ok(pieces)
}
