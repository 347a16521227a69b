//! One direction of a connection: ordered, delayed and bounded.

use std::{
    collections::VecDeque,
    io,
    task::{Context, Poll, Waker},
};

use bytes::{Buf, Bytes};
use tokio::{io::ReadBuf, time::Instant};

use super::scheduler::Scheduler;

pub(super) enum Segment {
    Data(Bytes),
    Finish,
    Reset,
}

#[derive(Default)]
pub(super) struct Pipe {
    /// Each segment with its time of arrival, or none while a cut holds it.
    queue: VecDeque<(Option<Instant>, Segment)>,
    /// Bytes that count against the buffer: written, and not yet both read and acknowledged.
    charged: usize,
    /// Bytes read while acknowledgements could not get back.
    unacknowledged: usize,
    reader: Option<Waker>,
    writer: Option<Waker>,
    reset_at: Option<Instant>,
}

impl Pipe {
    pub fn push(&mut self, scheduler: &Scheduler, arrives: Option<Instant>, segment: Segment) {
        match &segment {
            Segment::Data(bytes) => self.charged += bytes.len(),
            Segment::Reset => self.reset_at = self.reset_at.or(arrives),
            Segment::Finish => {}
        }
        self.queue.push_back((arrives, segment));
        self.alert_reader(scheduler);
    }

    /// Lets segments that a cut held arrive at `when`.
    pub fn release(&mut self, scheduler: &Scheduler, when: Instant) {
        for (arrives, segment) in &mut self.queue {
            let arrives = *arrives.get_or_insert(when);
            if matches!(segment, Segment::Reset) {
                self.reset_at.get_or_insert(arrives);
            }
        }
        self.alert_reader(scheduler);
    }

    /// Loses what has not arrived yet, as when the sender loses power.
    pub fn lose_in_flight(&mut self) {
        let now = Instant::now();
        let arrived = self.queue.iter().take_while(|(at, _)| at.is_some_and(|at| at <= now));
        self.queue.truncate(arrived.count());
    }

    /// Whether any data has arrived, if only behind a segment that has not.
    pub fn has_arrivals(&self) -> bool {
        let now = Instant::now();
        let mut data = self.queue.iter().filter(|(_, it)| matches!(it, Segment::Data(_)));
        data.any(|(at, _)| at.is_some_and(|at| at <= now))
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// When the reader of this pipe learns that the connection is broken.
    pub fn reset_at(&self) -> Option<Instant> {
        self.reset_at
    }

    pub fn take_writer(&mut self) -> Option<Waker> {
        self.writer.take()
    }

    pub fn poll_room(&mut self, buffer_bytes: usize, context: &Context<'_>) -> Poll<usize> {
        if self.charged < buffer_bytes {
            return Poll::Ready(buffer_bytes - self.charged);
        }
        self.writer = Some(context.waker().clone());
        Poll::Pending
    }

    pub fn acknowledge(&mut self) {
        if self.unacknowledged > 0 {
            self.charged -= std::mem::take(&mut self.unacknowledged);
            self.writer.take().into_iter().for_each(Waker::wake);
        }
    }

    pub fn poll_read(
        &mut self,
        scheduler: &Scheduler,
        context: &Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (now, room) = (Instant::now(), buffer.remaining());
        while let Some((Some(arrives), segment)) = self.queue.front_mut()
            && *arrives <= now
        {
            match segment {
                Segment::Data(bytes) => {
                    let count = bytes.len().min(buffer.remaining());
                    buffer.put_slice(&bytes[..count]);
                    bytes.advance(count);
                    self.unacknowledged += count;
                    if !bytes.is_empty() {
                        return Poll::Ready(Ok(()));
                    }
                    self.queue.pop_front();
                }
                Segment::Reset if buffer.remaining() == room => {
                    return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
                }
                Segment::Reset | Segment::Finish => return Poll::Ready(Ok(())),
            }
        }
        if buffer.remaining() < room {
            return Poll::Ready(Ok(()));
        }
        self.reader = Some(context.waker().clone());
        self.alert_reader(scheduler);
        Poll::Pending
    }

    fn alert_reader(&mut self, scheduler: &Scheduler) {
        if let Some((Some(arrives), _)) = self.queue.front()
            && let Some(reader) = self.reader.take()
        {
            scheduler.wake_at(*arrives, reader);
        }
    }
}
