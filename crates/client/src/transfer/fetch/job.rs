//! One running fetch: a walk down the index that feeds a window of reads.

use std::{future::ready, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use shelf_format::{
    Span,
    layout::{Head, Node, OpenError, PIECE_BYTES, Piece, UNIT_BYTES},
};
use tokio::sync::Semaphore;

use super::{FetchError, Publication, Sink, pausing};
use crate::transfer::{
    early::EarlyReads,
    memory::{FetchMemory, HeldMemory, RESERVE_BYTES, acquire},
    progress::Progress,
    session::Session,
};

/// Reads are queued this far ahead, so that the lane stays full across a slow answer.
const WINDOW_SECONDS: u64 = 4;
const WINDOW_BYTES_MAX: u64 = 48 << 20;
/// A stream's reader may be far slower than the lane.
const STREAM_WINDOW_BYTES_MAX: u64 = 12 << 20;
/// For a walk that reads only the nodes.
const WALK_WINDOW_BYTES_MAX: u64 = 1 << 20;
/// About the fewest pieces that a node lists.
const FANOUT_MIN: usize = 64;
/// With fewer batches in its queue, the carrier takes a fetch to be near its end. It then cuts each
/// block between two couriers, which doubles what holders send.
const WHOLE_BLOCKS_WINDOW: usize = 6;
const WRITE_BATCHES_MAX: usize = 128;

const _: () = assert!(UNIT_BYTES <= RESERVE_BYTES);

type Results<T> = BoxStream<'static, Result<T, FetchError>>;

pub(in crate::transfer) struct Job {
    publication: Publication,
    session: Session,
    memory: FetchMemory,
    early: Option<Arc<EarlyReads>>,
    /// Held while an earlier run's bytes are read, so that a dead disk takes only one thread.
    rereading: tokio::sync::Mutex<()>,
}

/// A piece, or several that are short and lie together, because each request costs uplink.
struct Batch {
    span: Span,
    content: Range<u64>,
    pieces: Vec<Piece>,
}

/// The wanted part of a batch.
struct Part {
    offset: u64,
    bytes: Bytes,
    /// The sink has these bytes from an earlier fetch.
    kept: bool,
    _room: [HeldMemory; 2],
}

impl Job {
    pub(super) fn new(
        publication: Publication,
        session: Session,
        memory: FetchMemory,
        early: Option<Arc<EarlyReads>>,
    ) -> Arc<Self> {
        Arc::new(Self { publication, session, memory, early, rereading: Default::default() })
    }

    pub(super) fn read_in_order(self: Arc<Self>, wanted: Range<u64>) -> Results<Bytes> {
        let window = self.window(STREAM_WINDOW_BYTES_MAX, self.length(&wanted));
        let (job, host) = (self.clone(), self.session.host().clone());
        let open = move |wanted, limit| {
            let parts = self.clone().parts(wanted, window, limit, None);
            parts.try_buffered(window).map_ok(|part| part.bytes).boxed()
        };
        let is_in_the_way = move |held_bytes| job.memory.is_in_the_way(held_bytes);
        pausing::stream(&host, wanted, STREAM_WINDOW_BYTES_MAX as usize, open, is_in_the_way)
    }

    /// Takes answers as they come, so that one slow block does not hold up the window.
    pub(super) async fn save(
        self: Arc<Self>,
        ranges: Vec<Range<u64>>,
        sink: Arc<dyn Sink>,
        progress: &Progress,
    ) -> Result<(), FetchError> {
        let (host, about) = (self.session.host(), self.head().about().clone());
        let total = ranges.iter().map(|range| self.length(range)).sum();
        progress.set_total(total);
        let starting = sink.clone();
        host.blocking(move || starting.begin(&about)).await.map_err(FetchError::Output)?;

        let window = self.window(WINDOW_BYTES_MAX, total);
        let limit = Arc::new(Semaphore::new(WINDOW_BYTES_MAX as usize));
        let earlier = sink.resumes().then(|| sink.clone());
        let parts: Vec<_> = ranges
            .into_iter()
            .map(|range| self.clone().parts(range, window, limit.clone(), earlier.clone()))
            .collect();
        let parts: Results<Part> =
            stream::iter(parts).flatten().try_buffer_unordered(window).boxed();
        let mut arrivals = parts.try_ready_chunks(WRITE_BATCHES_MAX);
        while let Some(parts) = arrivals.try_next().await.map_err(|error| error.1)? {
            let bytes = |kept| {
                parts.iter().filter(|it| it.kept == kept).map(|it| it.bytes.len() as u64).sum()
            };
            let (sink, kept, new) = (sink.clone(), bytes(true), bytes(false));
            // What was kept may be only in a cache, whose flush has failed.
            let write =
                move || parts.iter().try_for_each(|part| sink.write_at(part.offset, &part.bytes));
            host.blocking(write).await.map_err(FetchError::Output)?;
            progress.reuse(kept);
            progress.advance(new);
        }
        Ok(())
    }

    pub(super) fn pieces_under(self: &Arc<Self>, node: &Node) -> Results<Piece> {
        let job = self.clone();
        let with_those_below = move |piece: Piece| {
            let (job, own) = (job.clone(), stream::once(ready(Ok(piece.clone()))));
            async move {
                Ok::<_, FetchError>(match piece.level {
                    0 => own.boxed(),
                    _ => own.chain(job.pieces_under(&*job.clone().node(piece).await?)).boxed(),
                })
            }
        };
        let pieces = stream::iter(node.pieces(&(0..u64::MAX))).map(with_those_below);
        pieces.buffered(self.window(WALK_WINDOW_BYTES_MAX, 0)).try_flatten().boxed()
    }

    /// Where the pieces of `wanted` are stored, in order.
    pub(super) fn spans(self: &Arc<Self>, wanted: Range<u64>) -> Results<Span> {
        self.batches_under(self.head().top(), wanted, 2).map_ok(|batch| batch.span).boxed()
    }

    fn head(&self) -> &Head {
        &self.publication.opened.head
    }

    fn length(&self, range: &Range<u64>) -> u64 {
        range.end.min(self.head().about().size).saturating_sub(range.start)
    }

    /// How many batches to have on their way, in order to fetch `total` bytes.
    fn window(&self, bytes_max: u64, total: u64) -> usize {
        let rate = self.session.flow.peak_rate();
        // The user may hold a faster lane before so long a fetch is over.
        let is_long = total > rate * shelf_net::hold::MARK.as_secs();
        let rate = if is_long { rate.max(shelf_net::hold::LANE.down_rate()) } else { rate };
        let bytes = bytes_max.min(rate * WINDOW_SECONDS);
        match bytes as usize / PIECE_BYTES {
            few @ ..4 => few.max(2),
            batches => batches.max(WHOLE_BLOCKS_WINDOW),
        }
    }

    /// A future for each part of `wanted`, given out only when there is memory for it.
    /// `limit` counts content, of which a well-compressed batch has four times its stored bytes.
    fn parts(
        self: Arc<Self>,
        wanted: Range<u64>,
        window: usize,
        limit: Arc<Semaphore>,
        earlier: Option<Arc<dyn Sink>>,
    ) -> Results<BoxFuture<'static, Result<Part, FetchError>>> {
        // A node's read queues behind a whole window, so it has to be asked for that early.
        let nodes_ahead = 2 + 2 * window / FANOUT_MIN;
        let batches = self.batches_under(self.head().top(), wanted.clone(), nodes_ahead);
        let admit = move |batch: Batch| {
            let (job, wanted, earlier) = (self.clone(), wanted.clone(), earlier.clone());
            let (limit, bytes) = (limit.clone(), batch.memory_bytes());
            async move {
                let room = [acquire(&limit, bytes).await, job.memory.room(bytes).await];
                Ok(job.part(Arc::new(batch), wanted, earlier, room).boxed())
            }
        };
        batches.and_then(admit).boxed()
    }

    fn batches_under(
        self: &Arc<Self>,
        node: &Node,
        wanted: Range<u64>,
        ahead: usize,
    ) -> Results<Batch> {
        let (job, pieces) = (self.clone(), node.pieces(&wanted));
        let of_one_level = move |pieces: Vec<Piece>| {
            if pieces[0].level == 0 {
                return stream::iter(Batch::group(pieces)).map(Ok).boxed();
            }
            let (nodes, job, wanted) = (job.nodes(pieces, ahead), job.clone(), wanted.clone());
            let below = move |node: Arc<Node>| job.batches_under(&node, wanted.clone(), ahead);
            nodes.map_ok(below).try_flatten().boxed()
        };
        let levels = Vec::from_iter(pieces.chunk_by(|a, b| a.level == b.level).map(Vec::from));
        stream::iter(levels).flat_map(of_one_level).boxed()
    }

    fn nodes(self: &Arc<Self>, pieces: Vec<Piece>, ahead: usize) -> Results<Arc<Node>> {
        let job = self.clone();
        stream::iter(pieces).map(move |piece| job.clone().node(piece)).buffered(ahead).boxed()
    }

    pub(super) async fn node(self: Arc<Self>, piece: Piece) -> Result<Arc<Node>, FetchError> {
        let (nodes, id) = (&self.publication.opened.nodes, (piece.level, piece.number));
        if let Some(node) = nodes.lock().get(&id) {
            return Ok(node.clone());
        }
        let node =
            Arc::new(self.read(&piece.span, |bytes| self.head().open_node(&piece, bytes)).await?);
        nodes.lock().put(id, node.clone());
        Ok(node)
    }

    async fn part(
        self: Arc<Self>,
        batch: Arc<Batch>,
        wanted: Range<u64>,
        earlier: Option<Arc<dyn Sink>>,
        room: [HeldMemory; 2],
    ) -> Result<Part, FetchError> {
        let mut content = None;
        if let Some(sink) = earlier {
            let (job, batch, _turn) = (self.clone(), batch.clone(), self.rereading.lock().await);
            content = self.session.host().blocking(move || batch.kept_in(&*sink, job.head())).await;
        }
        let kept = content.is_some();
        let content = match content {
            Some(content) => content,
            // Opening a batch is quicker than handing it to another thread.
            None => self.read(&batch.span, |bytes| batch.open(self.head(), bytes)).await?,
        };
        let (offset, end) =
            (wanted.start.max(batch.content.start), wanted.end.min(batch.content.end));
        let within = |at: u64| (at - batch.content.start) as usize;
        let bytes = Bytes::from(content).slice(within(offset)..within(end));
        Ok(Part { offset, bytes, kept, _room: room })
    }

    async fn read<T>(
        &self,
        span: &Span,
        open: impl Fn(&[u8]) -> Result<T, OpenError>,
    ) -> Result<T, FetchError> {
        let origin = &self.publication.opened.origin;
        origin.read(&self.session, span, self.early.as_deref(), FetchError::Malformed, open).await
    }
}

impl Batch {
    fn group(pieces: Vec<Piece>) -> Vec<Self> {
        let mut batches: Vec<Self> = Vec::new();
        for piece in pieces {
            match batches.last_mut() {
                Some(batch) if batch.has_room_for(&piece) => {
                    (batch.span.bytes.end, batch.content.end) =
                        (piece.span.bytes.end, piece.content.end);
                    batch.pieces.push(piece);
                }
                _ => batches.push(Self {
                    span: piece.span.clone(),
                    content: piece.content.clone(),
                    pieces: vec![piece],
                }),
            }
        }
        batches
    }

    fn has_room_for(&self, Piece { span: next, content, .. }: &Piece) -> bool {
        content.end - self.content.start <= UNIT_BYTES as u64
            && (self.span.stack, self.span.bytes.end) == (next.stack, next.bytes.start)
            && self.span.bytes.len() + next.bytes.len() <= PIECE_BYTES
    }

    /// The stored bytes give way to the content, which is never shorter.
    fn memory_bytes(&self) -> u32 {
        (self.content.end - self.content.start) as u32
    }

    fn open(&self, head: &Head, mut stored: &[u8]) -> Result<Vec<u8>, OpenError> {
        let mut open = |piece: &Piece| {
            head.open_piece(
                piece,
                stored.split_off(..piece.span.bytes.len()).ok_or(OpenError::Wrong)?,
            )
        };
        match &self.pieces[..] {
            [only] => open(only),
            pieces => Ok(pieces.iter().map(open).collect::<Result<Vec<_>, _>>()?.concat()),
        }
    }

    fn kept_in(&self, sink: &dyn Sink, head: &Head) -> Option<Vec<u8>> {
        let mut content = vec![0; self.memory_bytes() as usize];
        sink.read_at(self.content.start, &mut content).ok()?;
        let plain = |piece: &Piece| {
            &content[(piece.content.start - self.content.start) as usize..]
                [..piece.content_bytes() as usize]
        };
        self.pieces.iter().all(|piece| head.matches(piece, plain(piece))).then_some(content)
    }
}
