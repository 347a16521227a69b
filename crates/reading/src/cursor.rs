//! Reads a download's content: from the network, however often that fails, or from what was kept of it.

use std::ops::Range;

use bytes::Bytes;
use futures::{TryStreamExt, stream::BoxStream};
use shelf_browse::Content;
use shelf_client::FetchError;

use crate::{Receiver, Refusal, Room};

/// Content is kept in parts of this size, which are numbered from its start.
pub const KEPT_PART_BYTES: u64 = 1 << 20;

/// Reads ranges of some content. While each follows the last, one fetch serves them all.
pub(crate) struct Cursor {
    content: Content,
    keeping: Keeping,
    position: u64,
    unread: Bytes,
    stream: Option<BoxStream<'static, Result<Bytes, FetchError>>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Keeping {
    Never,
    /// The receiver may begin to keep at any time.
    NotYet,
    /// It has been given all that was left, or all that it had room for.
    Done,
}

impl Cursor {
    pub(crate) fn new(content: Content) -> Self {
        Self { content, keeping: Keeping::Never, position: 0, unread: Bytes::new(), stream: None }
    }

    /// A receiver keeps the parts of one content, so a download has at most one such cursor.
    pub(crate) fn keeping(content: Content) -> Self {
        let is_worth_it =
            matches!(content, Content::Published(..)) && content.size() > KEPT_PART_BYTES;
        Self {
            keeping: if is_worth_it { Keeping::NotYet } else { Keeping::Never },
            ..Self::new(content)
        }
    }

    /// Takes some bytes off the start of `range`, until it is empty.
    pub(crate) async fn next(
        &mut self,
        range: &mut Range<u64>,
        room: &Room,
        receiver: &impl Receiver,
    ) -> Option<Bytes> {
        if range.is_empty() {
            return None;
        }
        self.move_to(range.start);
        if self.keeping == Keeping::NotYet && receiver.is_keeping() {
            self.keep_the_rest(room, receiver).await;
        }
        // From a part that is missing on, the rest comes from the network.
        if self.keeping == Keeping::Done && self.unread.is_empty() && self.stream.is_none() {
            let part = receiver.recall(self.position / KEPT_PART_BYTES).await.unwrap_or_default();
            self.unread =
                part.slice(((self.position % KEPT_PART_BYTES) as usize).min(part.len())..);
        }
        Some(self.take(range, room, receiver).await)
    }

    /// Gives `receiver` the `output` that was made of `content`, the bytes that were read last.
    pub(crate) async fn pass_on(&self, output: &[u8], content: &[u8], receiver: &impl Receiver) {
        if self.keeping == Keeping::NotYet && output.ends_with(content) {
            let start = self.position.saturating_sub(content.len() as u64);
            receiver.take_content(output, start..self.position).await;
        } else {
            receiver.take(output).await;
        }
    }

    /// If `receiver` has just begun to keep, gives it `read`: all of the content so far.
    pub(crate) async fn keep_earlier(&self, read: &[u8], receiver: &impl Receiver) {
        if self.keeping == Keeping::NotYet && receiver.is_keeping() {
            for (number, part) in (0..).zip(read.chunks_exact(KEPT_PART_BYTES as usize)) {
                receiver.keep(number, part).await;
            }
        }
    }

    /// Nothing is passed on meanwhile, so the only copy of a long download is the kept one.
    async fn keep_the_rest(&mut self, room: &Room, receiver: &impl Receiver) {
        let (position, size) = (self.position, self.content.size());
        for number in position / KEPT_PART_BYTES..size.div_ceil(KEPT_PART_BYTES) {
            if !receiver.is_keeping() {
                break;
            }
            if receiver.has(number).await {
                continue;
            }
            let start = number.saturating_mul(KEPT_PART_BYTES);
            let mut range = start..start.saturating_add(KEPT_PART_BYTES).min(size);
            let mut part = Vec::with_capacity(KEPT_PART_BYTES as usize);
            self.move_to(start);
            while !range.is_empty() {
                let bytes = self.take(&mut range, room, receiver).await;
                receiver.count_for_keeping(bytes.len()).await;
                part.extend_from_slice(&bytes);
            }
            receiver.keep(number, &part).await;
        }
        *self = Self { position, keeping: Keeping::Done, ..Self::new(self.content.clone()) };
    }

    fn move_to(&mut self, position: u64) {
        if position != self.position {
            self.position = position;
            self.unread = Bytes::new();
            self.stream = None;
        }
    }

    /// `range` starts at the cursor, and is not empty.
    async fn take(
        &mut self,
        range: &mut Range<u64>,
        room: &Room,
        receiver: &impl Receiver,
    ) -> Bytes {
        while self.unread.is_empty() {
            let rest = || self.content.part(range.start..u64::MAX).stream();
            let failure = match self.stream.get_or_insert_with(rest).try_next().await {
                Ok(Some(bytes)) => {
                    self.unread = bytes;
                    continue;
                }
                Ok(None) => Refusal::new("error-shorter-than-listed"),
                Err(error) => room.refusal(error),
            };
            self.stream = None;
            receiver.wait_after(&failure).await;
        }
        let count = range.end.saturating_sub(range.start).min(self.unread.len() as u64);
        range.start = range.start.saturating_add(count);
        self.position = range.start;
        self.unread.split_to(count as usize)
    }
}
