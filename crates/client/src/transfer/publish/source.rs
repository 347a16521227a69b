//! Reads what is to be published, and lays it into loads away from the async threads.

use std::{collections::VecDeque, io, mem, pin::Pin, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use shelf_format::{
    Stack, StripeName,
    layout::{PIECE_BYTES, Root, v1},
};
use shelf_net::{
    host::Host,
    time::{Instant, timeout, timeout_at},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    sync::{OwnedSemaphorePermit, Semaphore},
};

use super::{
    Draft, LOADS_AHEAD_MAX, PublishError, Publisher,
    checkpoint::Log,
    layout::Layout,
    room::Room,
    sent::{Likeness, Place, Sent},
    work::Bill,
};
use crate::transfer::memory::acquire;

pub(super) const CHUNK_BYTES: usize = 16 * PIECE_BYTES;
/// A source that takes this long over one chunk lets another publish run.
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// A document is compressed whole before anything is sent, so that one request asks for its room.
const GLANCE: (usize, Duration) = (4, Duration::from_millis(100));
/// On a network that is short of room, or near the end of an allowance, as much is compressed as fits in memory.
const LONG_LOOK: (usize, Duration) = (usize::MAX, Duration::from_secs(2));

pub(in crate::transfer) type Reader<'a> = Pin<Box<dyn AsyncRead + Send + 'a>>;

pub(super) struct Source<'a> {
    host: Host,
    input: Input<'a>,
    /// Away while a blocking job has it.
    writer: Option<(Layout, Likeness)>,
    /// The stacks of the loads, in order, until the writer is told of them.
    pub(super) placed: Arc<Mutex<Vec<Stack>>>,
    ready: VecDeque<(Bytes, Sent)>,
    /// Whether every load of the current level has been made.
    level_ended: bool,
    chunks: super::share::Share,
    /// Bytes of content that no load has been credited with yet.
    uncredited: u64,
    /// The loads made so far, of all levels.
    loads: usize,
    /// The stacks that the draft's size calls for.
    stacks_expected: usize,
    /// This publish's share of the loads that may be read ahead.
    ahead: OwnedSemaphorePermit,
}

/// The content, and the publish's place among those that run.
struct Input<'a> {
    reader: Reader<'a>,
    /// The chunk so far.
    chunk: Vec<u8>,
    running: Arc<Semaphore>,
    place: Option<OwnedSemaphorePermit>,
}

/// The ciphertext for one stack.
pub(super) struct StackLoad {
    pub(super) bytes: Bytes,
    /// Roughly how much content it stands for. The credits add up to the exact size.
    pub(super) credit: u64,
    pub(super) sent: Sent,
}

impl<'a> Source<'a> {
    pub(super) async fn open(
        publisher: &Publisher,
        draft: Draft,
        reader: Reader<'a>,
    ) -> Result<(Self, Log), PublishError> {
        let (host, running) = (publisher.carrier.host(), publisher.running.clone());
        let place = Some(acquire(&running, 1).await);
        let mut input = Input { reader, chunk: Vec::new(), running, place };
        let stacks_expected = draft.stripes_min() as usize;
        let first = input.read_chunk().await?;
        let (log, salt) = Log::open(host, draft.checkpoint, &first).await?;
        let likeness = Likeness::to(&log.records, &draft.name, draft.kind);
        let writer = if log.records.has_v1_layout() {
            let writer = v1::Writer::new(salt, draft.name, draft.kind);
            Layout::v1(if log.has_short_root() { writer.with_short_root() } else { writer })
        } else {
            Layout::new(salt, draft.name, draft.kind, draft.base)
        };
        let mut source = Self {
            host: host.clone(),
            input,
            writer: Some((writer, likeness)),
            placed: Arc::default(),
            ready: VecDeque::new(),
            level_ended: false,
            chunks: publisher.chunks.share().await,
            uncredited: 0,
            loads: 0,
            stacks_expected,
            ahead: acquire(&publisher.loads_ahead, 0).await,
        };
        source.take_in(first).await?;
        Ok((source, log))
    }

    /// The publish has at least this many stacks, with its root.
    pub(super) fn stacks_min(&self) -> usize {
        self.stacks_expected.max(self.loads + 1)
    }

    /// Learns enough of the size to ask for room. For a large file that depends on how much is free.
    pub(super) async fn size_up(
        &mut self,
        room: &Room,
        bill: Option<&Bill<'_>>,
    ) -> Result<(), PublishError> {
        self.look_ahead(GLANCE).await?;
        if let Some(bill) = bill {
            bill.ensure(self.stacks_min()).await?;
            if bill.is_exceeded_by(LOADS_AHEAD_MAX) {
                self.look_ahead(LONG_LOOK).await?;
                bill.ensure(self.stacks_min()).await?;
            }
        }
        // Asking for a part first would keep that room from files that fit.
        if !self.level_ended && room.probe().await? {
            self.look_ahead(LONG_LOOK).await?;
        }
        room.need(self.stacks_min());
        Ok(())
    }

    /// Makes up to `loads` loads before they are needed, for up to `time`.
    async fn look_ahead(&mut self, (loads, time): (usize, Duration)) -> Result<(), PublishError> {
        let deadline = Instant::now() + time;
        while !self.level_ended && self.ready.len() < loads && Instant::now() < deadline {
            if self.ahead.num_permits() < self.ready.len() {
                let Ok(more) = self.ahead.semaphore().clone().try_acquire_owned() else { break };
                self.ahead.merge(more);
            }
            let Ok(chunk) = timeout_at(deadline, self.input.read_chunk()).await else { break };
            self.take_in(chunk?).await?;
        }
        Ok(())
    }

    /// The next load of the current level.
    pub(super) async fn next(&mut self) -> Result<Option<StackLoad>, PublishError> {
        while self.ready.is_empty() && !self.level_ended {
            let chunk = self.input.read_chunk().await?;
            self.take_in(chunk).await?;
        }
        let Some((bytes, sent)) = self.ready.pop_front() else { return Ok(None) };
        drop(self.ahead.split(self.ahead.num_permits().saturating_sub(self.ready.len())));
        // One stack's worth is always held back for the root.
        let shares = self.ready.len() as u64 + 2;
        Ok(Some(StackLoad { bytes, credit: self.credit(shares), sent }))
    }

    /// Indexes the level, once all of it is placed. Gives the root and its load if that was the last.
    pub(super) async fn climb(&mut self) -> Option<(Root, StackLoad)> {
        let climb = move |writer: &mut Layout, likeness: &mut Likeness| {
            writer.climb().map(|root| (root, likeness.sent(Place::Root)))
        };
        if let Some((root, sent)) = self.write(climb).await {
            let load = StackLoad { bytes: root.load.clone(), credit: self.credit(1), sent };
            return Some((root, load));
        }
        self.ready = self.write(|writer, likeness| end_level(writer, likeness)).await.into();
        self.loads += self.ready.len();
        None
    }

    async fn take_in(&mut self, chunk: Vec<u8>) -> Result<(), PublishError> {
        if !chunk.is_empty() {
            // The publish that it waits for may need its place.
            self.chunks.grow(|| self.input.place = None).await?;
        }
        let last = chunk.len() < CHUNK_BYTES;
        self.level_ended = last;
        self.uncredited += chunk.len() as u64;
        let loads = self.write(move |writer, likeness| {
            likeness.push(&chunk);
            if likeness.is_ruled_out(last) {
                return Err(PublishError::OtherContent);
            }
            let sent = likeness.sent(Place::Body);
            let mut loads =
                Vec::from_iter(writer.push(&chunk, last).into_iter().map(|it| (it, sent)));
            if writer.is_bad() {
                return Err(PublishError::Source(io::Error::other("it is not a folder's stream")));
            }
            if last {
                loads.extend(end_level(writer, likeness));
            }
            Ok(loads)
        });
        let loads = loads.await?;
        self.loads += loads.len();
        self.ready.extend(loads);
        Ok(())
    }

    /// The stripes of the base that the publish needs.
    pub(super) fn reused(&self) -> Vec<StripeName> {
        self.writer.as_ref().expect("no job has the writer").0.reused()
    }

    fn credit(&mut self, shares: u64) -> u64 {
        let credit = self.uncredited / shares;
        self.uncredited -= credit;
        credit
    }

    async fn write<T: Send + 'static>(
        &mut self,
        job: impl FnOnce(&mut Layout, &mut Likeness) -> T + Send + 'static,
    ) -> T {
        let mut writer = self.writer.take().expect("a cancelled publish is not polled again");
        writer.0.placed(&mem::take(&mut *self.placed.lock()));
        let (result, writer) =
            self.host.blocking(move || (job(&mut writer.0, &mut writer.1), writer)).await;
        self.writer = Some(writer);
        result
    }
}

fn end_level(writer: &mut Layout, likeness: &Likeness) -> Vec<(Bytes, Sent)> {
    let sent = likeness.sent(Place::End);
    writer.end_level().into_iter().map(|load| (load, sent)).collect()
}

impl Input<'_> {
    /// A whole chunk, or less at the end of the content. Cancelling it loses nothing.
    async fn read_chunk(&mut self) -> Result<Vec<u8>, PublishError> {
        match timeout(STALLED_AFTER, self.fill()).await {
            Ok(filled) => filled?,
            Err(_) => {
                self.place = None;
                self.fill().await?;
            }
        }
        if self.place.is_none() {
            self.place = Some(acquire(&self.running, 1).await);
        }
        Ok(mem::take(&mut self.chunk))
    }

    async fn fill(&mut self) -> Result<(), PublishError> {
        self.chunk.reserve_exact(CHUNK_BYTES - self.chunk.len());
        while self.chunk.len() < CHUNK_BYTES {
            let mut rest = (&mut self.reader).take((CHUNK_BYTES - self.chunk.len()) as u64);
            if rest.read_buf(&mut self.chunk).await.map_err(PublishError::Source)? == 0 {
                break;
            }
        }
        Ok(())
    }
}
