//! One file that is fetched ahead, in slices that any of its feed's circuits may bring.
//!
//! A circuit may live for only seconds. So the state is kept here and not in a running fetch, and
//! the end of a circuit costs no more than the slice that was on its way.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use shelf_format::{
    BLOCK_BYTES, FileKey, Span,
    layout::{Head, OpenError, PIECE_BYTES, Piece},
};

use crate::transfer::Prefetched;

/// Refusals of one slice, or wrong versions of one piece, after which the download is given up.
const FAILURES_MAX: u8 = 2;
/// What it takes to keep track of one piece. A hostile file could be all tiny pieces, or all nodes.
const PIECE_UPKEEP_BYTES: u64 = 256;

pub(super) struct Download {
    key: FileKey,
    size_max: u64,
    /// The memory that the pieces so far take, besides their content.
    upkeep_bytes: u64,
    /// Takes each piece once it is verified.
    held: Arc<Prefetched>,
    head: Option<Head>,
    missing: Vec<Missing>,
    unasked: VecDeque<Slice>,
    /// The start of the root stack is asked for before the head says what is in it, so that a memo
    /// takes one round trip. This is how much, and what has come of it.
    early_bytes: u32,
    early: Vec<(Span, Bytes)>,
    verified_bytes: u64,
    /// How many of those were there from the start.
    reused_bytes: u64,
    /// The file's content, if the caller asked for it.
    content: Option<Vec<u8>>,
}

/// Bytes to read. One that [`Download::take`] gives lies within one column.
#[derive(Clone)]
pub(super) struct Slice {
    pub(super) span: Span,
    is_early: bool,
    failures: u8,
}

/// A piece that has not been verified yet.
struct Missing {
    /// `None` for the head.
    piece: Option<Piece>,
    span: Span,
    bytes: Vec<u8>,
    filled: usize,
    failures: u8,
}

/// The file is missing, malformed or longer than its feed says, or couriers keep lying.
pub(super) struct Failed;

impl Download {
    /// Starts from what `held` has already. With `keeps_content`, see [`Self::content`].
    pub(super) fn new(
        key: FileKey,
        size_max: u64,
        held: Arc<Prefetched>,
        keeps_content: bool,
    ) -> Result<Self, Failed> {
        let (mut root, head) = (key.root_span(), key.head_span());
        // The key is the poster's word too, and must not cost more memory than the size allows.
        root.bytes.end = u64::from(root.bytes.end).min(size_max + PIECE_BYTES as u64) as u32;
        let is_new = held.get(&head).is_none();
        let mut this = Self {
            key,
            size_max,
            upkeep_bytes: 0,
            held,
            head: None,
            missing: Vec::new(),
            unasked: VecDeque::new(),
            early_bytes: if is_new { root.bytes.end } else { 0 },
            early: Vec::new(),
            verified_bytes: 0,
            reused_bytes: 0,
            content: keeps_content.then(Vec::new),
        };
        this.unasked.extend(is_new.then_some(Slice { span: root, is_early: true, failures: 0 }));
        this.expect(None, head);
        this.verify().map(|()| Self { reused_bytes: this.verified_bytes, ..this })
    }

    pub(super) fn is_whole(&self) -> bool {
        self.missing.is_empty()
    }

    /// The content, once the file is whole.
    pub(super) fn content(&self) -> &[u8] {
        self.content.as_deref().unwrap_or_default()
    }

    /// Bytes of content that have arrived and are right.
    pub(super) fn verified_bytes(&self) -> u64 {
        self.verified_bytes
    }

    /// Whether couriers have brought any content that is right.
    pub(super) fn has_advanced(&self) -> bool {
        self.verified_bytes > self.reused_bytes
    }

    /// Bytes that are known to be needed, and that no circuit is bringing.
    pub(super) fn unasked_bytes(&self) -> u64 {
        self.unasked.iter().map(|slice| slice.span.bytes.len() as u64).sum()
    }

    /// The next bytes to ask for. They must be handed back through one of the methods below.
    pub(super) fn take(&mut self, bytes_max: u32) -> Option<Slice> {
        let rest = self.unasked.front_mut()?;
        let (mut slice, start) = (rest.clone(), rest.span.bytes.start);
        let column_end = (start + 1).next_multiple_of(BLOCK_BYTES as u32);
        let mut end = rest.span.bytes.end.min(column_end);
        // A sliver is not worth a request of its own.
        if end - start > bytes_max + bytes_max / 4 {
            end = start + bytes_max;
        }
        (slice.span.bytes.end, rest.span.bytes.start) = (end, end);
        if rest.span.bytes.is_empty() {
            self.unasked.pop_front();
        }
        Some(slice)
    }

    /// The circuit ended or stalled, which says nothing about the file.
    pub(super) fn give_back(&mut self, slice: Slice) {
        self.unasked.push_front(slice);
    }

    pub(super) fn refused(&mut self, mut slice: Slice) -> Result<(), Failed> {
        count_failure(&mut slice.failures)?;
        self.give_back(slice);
        Ok(())
    }

    /// Takes a courier's answer, which nobody has checked yet.
    pub(super) fn arrived(&mut self, slice: Slice, bytes: Bytes) -> Result<(), Failed> {
        if bytes.len() != slice.span.bytes.len() {
            return self.refused(slice);
        }
        self.missing.iter_mut().for_each(|missing| missing.fill(&slice.span, &bytes));
        self.early.extend(slice.is_early.then_some((slice.span, bytes)));
        self.verify()
    }

    /// Checks each piece that is complete, and asks again for those that are wrong.
    fn verify(&mut self) -> Result<(), Failed> {
        while let Some(at) = self.missing.iter().position(Missing::is_complete) {
            let mut missing = self.missing.swap_remove(at);
            match self.open(&missing) {
                Ok(below) => {
                    let nodes = below.iter().filter(|it| it.level > 0);
                    self.upkeep_bytes += nodes.map(|it| it.span.bytes.len() as u64).sum::<u64>()
                        + below.len() as u64 * PIECE_UPKEEP_BYTES;
                    if self.upkeep_bytes > self.size_max / 8 + PIECE_BYTES as u64 {
                        return Err(Failed);
                    }
                    self.held.insert(&missing.span, &missing.bytes);
                    below.into_iter().for_each(|it| self.expect(Some(it.clone()), it.span));
                }
                Err(OpenError::Wrong) => {
                    count_failure(&mut missing.failures)?;
                    self.give_back(Slice::of(missing.span.clone()));
                    self.missing.push(Missing { filled: 0, ..missing });
                }
                Err(OpenError::Malformed | OpenError::Newer) => return Err(Failed),
            }
        }
        if self.is_whole() {
            self.held.set_whole();
        }
        Ok(())
    }

    /// Checks a complete piece, and gives the pieces that it lists.
    fn open(&mut self, missing: &Missing) -> Result<Vec<Piece>, OpenError> {
        let (Some(head), Some(piece)) = (&self.head, &missing.piece) else {
            let head = self.head.insert(Head::open(&self.key, &missing.bytes)?);
            if head.about().size > self.size_max {
                return Err(OpenError::Malformed);
            }
            self.content.iter_mut().for_each(|it| it.resize(head.about().size as usize, 0));
            return Ok(head.top().pieces(&(0..u64::MAX)));
        };
        if piece.level > 0 {
            return Ok(head.open_node(piece, &missing.bytes)?.pieces(&(0..u64::MAX)));
        }
        let plain = head.open_piece(piece, &missing.bytes)?;
        self.verified_bytes += plain.len() as u64;
        if let Some(content) = &mut self.content {
            content[piece.content.start as usize..][..plain.len()].copy_from_slice(&plain);
        }
        Ok(Vec::new())
    }

    /// Adds a piece to those that are missing, and queues what nothing else will bring of it.
    fn expect(&mut self, piece: Option<Piece>, mut span: Span) {
        let mut missing =
            Missing { piece, span: span.clone(), bytes: Vec::new(), filled: 0, failures: 0 };
        if let Some(bytes) = self.held.get(&span) {
            missing.fill(&span, &bytes);
            return self.missing.push(missing);
        }
        self.early.iter().for_each(|(span, bytes)| missing.fill(span, bytes));
        self.missing.push(missing);
        if span.stack == self.key.root_span().stack {
            span.bytes.start = span.bytes.start.max(self.early_bytes);
        }
        let follows = |last: &Slice| {
            !last.is_early
                && (last.span.stack, last.span.bytes.end) == (span.stack, span.bytes.start)
        };
        match self.unasked.back_mut() {
            _ if span.bytes.is_empty() => {}
            Some(last) if follows(last) => last.span.bytes.end = span.bytes.end,
            _ => self.unasked.push_back(Slice::of(span)),
        }
    }
}

impl Slice {
    fn of(span: Span) -> Self {
        Self { span, is_early: false, failures: 0 }
    }
}

impl Missing {
    fn is_complete(&self) -> bool {
        self.filled >= self.span.bytes.len()
    }

    /// Copies those of `bytes`, which lie at `span`, that belong to this piece.
    fn fill(&mut self, span: &Span, bytes: &[u8]) {
        let own = &self.span.bytes;
        let (start, end) = (own.start.max(span.bytes.start), own.end.min(span.bytes.end));
        if span.stack == self.span.stack && start < end {
            let shared = &bytes[(start - span.bytes.start) as usize..][..(end - start) as usize];
            self.bytes.resize(own.len(), 0);
            self.bytes[(start - own.start) as usize..][..shared.len()].copy_from_slice(shared);
            self.filled += shared.len();
        }
    }
}

fn count_failure(failures: &mut u8) -> Result<(), Failed> {
    *failures += 1;
    if *failures < FAILURES_MAX { Ok(()) } else { Err(Failed) }
}
