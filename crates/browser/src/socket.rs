//! A WebSocket as a [`Stream`]. The socket itself is the pacer's (`js/pacer.js`): a second worker,
//! which does nothing but let each batch out at its moment (R7).

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, Waker},
    time::Duration,
};

use shelf_net::{host::Stream, time::Instant, wander::Wander};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use wasm_bindgen::prelude::*;

/// From a tick until its batch may leave. This worker's other work must fit in it.
const HOLD: Duration = Duration::from_millis(25);
const SPREAD: Duration = Duration::from_millis(14);
/// A browser would queue without end. Twice `REPORT_BYTES` in the pacer must stay below this.
const UNSENT_BYTES_MAX: usize = 256 << 10;
/// Nor can it stop reading, so a sender that floods us is cut off. This is seconds of any lane.
const UNREAD_BYTES_MAX: usize = 16 << 20;

thread_local! {
    static ENDS: RefCell<BTreeMap<u32, End>> = RefCell::default();
    static LAST_ID: Cell<u32> = Cell::default();
}

#[wasm_bindgen(js_namespace = lantern)]
extern "C" {
    fn open(id: u32, url: &str);
    fn send(id: u32, bytes: Vec<u8>, after_milliseconds: f64);
    fn close(id: u32);
}

pub(crate) struct Socket {
    id: u32,
    bytes_read: u64,
    starts: Wander,
    leaves_at: Instant,
}

#[derive(Default)]
struct End {
    unread: VecDeque<u8>,
    unsent_bytes: usize,
    has_opened: bool,
    has_closed: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

#[wasm_bindgen(js_name = socketOpened)]
pub fn socket_opened(id: u32) {
    tell(id, |end| end.has_opened = true);
}

#[wasm_bindgen(js_name = socketGot)]
pub fn socket_got(id: u32, bytes: &[u8]) {
    tell(id, |end| {
        end.has_closed |= end.unread.len() + bytes.len() > UNREAD_BYTES_MAX;
        if end.has_closed { close(id) } else { end.unread.extend(bytes) }
    });
}

#[wasm_bindgen(js_name = socketSent)]
pub fn socket_sent(id: u32, count: usize) {
    tell(id, |end| end.unsent_bytes -= count);
}

#[wasm_bindgen(js_name = socketClosed)]
pub fn socket_closed(id: u32) {
    tell(id, |end| end.has_closed = true);
}

fn tell(id: u32, news: impl FnOnce(&mut End)) {
    let waiting = ENDS.with_borrow_mut(|ends| {
        let end = ends.get_mut(&id)?;
        news(end);
        Some([end.reader.take(), end.writer.take()])
    });
    waiting.into_iter().flatten().flatten().for_each(Waker::wake);
}

impl Socket {
    /// A browser never says why one could not be opened.
    pub(crate) async fn open(url: &str) -> Option<Self> {
        LAST_ID.set(LAST_ID.get() + 1);
        let (id, starts) = (LAST_ID.get(), Wander::new(shelf_crypto::random()));
        let socket = Self { id, bytes_read: 0, starts, leaves_at: Instant::now() };
        open(id, url);
        let has_opened = std::future::poll_fn(|cx| {
            socket.with_end(|end| match end.has_opened || end.has_closed {
                true => Poll::Ready(end.has_opened),
                false => wait(&mut end.reader, cx),
            })
        });
        has_opened.await.then_some(socket)
    }

    fn with_end<T>(&self, work: impl FnOnce(&mut End) -> T) -> T {
        ENDS.with_borrow_mut(|ends| work(ends.entry(self.id).or_default()))
    }
}

fn wait<T>(place: &mut Option<Waker>, cx: &Context<'_>) -> Poll<T> {
    *place = Some(cx.waker().clone());
    Poll::Pending
}

impl Drop for Socket {
    fn drop(&mut self) {
        ENDS.with_borrow_mut(|ends| ends.remove(&self.id));
        close(self.id);
    }
}

impl Stream for Socket {
    fn adopt(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn raw_bytes_read(&self) -> u64 {
        self.bytes_read
    }

    fn has_unread_bytes(&self) -> bool {
        self.with_end(|end| !end.unread.is_empty())
    }

    fn begin_batch(&mut self, tick: Instant, _: Duration, _: usize) -> io::Result<()> {
        self.leaves_at = tick + HOLD + self.starts.draw(tick, SPREAD);
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = self.with_end(|end| {
            if end.unread.is_empty() && !end.has_closed {
                return wait(&mut end.reader, cx);
            }
            let front = end.unread.as_slices().0;
            let count = front.len().min(buf.remaining());
            buf.put_slice(&front[..count]);
            end.unread.drain(..count);
            Poll::Ready(count)
        });
        self.bytes_read += std::task::ready!(read) as u64;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    shelf_net::writes_are_vectored!();

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.with_end(|end| {
            if end.has_closed {
                return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
            }
            if end.unsent_bytes >= UNSENT_BYTES_MAX {
                return wait(&mut end.writer, cx);
            }
            let bytes = Vec::from_iter(bufs.iter().map(|it| &**it)).concat();
            let count = bytes.len();
            end.unsent_bytes += count;
            send(self.id, bytes, (self.leaves_at - Instant::now()).as_secs_f64() * 1e3);
            Poll::Ready(Ok(count))
        })
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
