//! A byte stream inside a WebSocket, for those who must come by way of a web server.

use std::{
    io::{self, IoSlice},
    net::IpAddr,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Bytes, BytesMut};
use futures::{SinkExt, StreamExt};
use shelf_net::host::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_tungstenite::{
    WebSocketStream, accept_hdr_async_with_config, client_async_with_config,
    tungstenite::{
        Error, Message,
        handshake::server::{ErrorResponse, Request, Response},
        http::{StatusCode, Uri},
        protocol::WebSocketConfig,
    },
};

/// The largest message that is sent or taken.
const MESSAGE_BYTES_MAX: usize = 64 << 10;
const READ_BYTES: usize = 16 << 10;

/// Each write becomes one binary message at once, so sizes and times follow from the writer's.
pub(super) struct WebSocket<S> {
    messages: WebSocketStream<S>,
    unread: Bytes,
}

impl<S: Stream> WebSocket<S> {
    pub(super) async fn open(url: &Uri, stream: S) -> io::Result<Self> {
        let (messages, _) =
            client_async_with_config(url, stream, Some(config())).await.map_err(as_io)?;
        Ok(Self { messages, unread: Bytes::new() })
    }

    /// Answers a request whose path `is_wanted`. Also returns whom the nearest web server says that
    /// it came from.
    pub(super) async fn accept(
        stream: S,
        is_wanted: impl Fn(&str) -> bool + Unpin,
    ) -> io::Result<(Self, Option<IpAddr>)> {
        let mut forwarded_for = None;
        let answer = |request: &Request, response: Response| {
            // Earlier entries are the caller's own claims.
            let header = request.headers().get_all("x-forwarded-for").into_iter().next_back();
            forwarded_for =
                header.and_then(|it| it.to_str().ok()?.rsplit(',').next()?.trim().parse().ok());
            let mut not_found = ErrorResponse::new(None);
            *not_found.status_mut() = StatusCode::NOT_FOUND;
            if is_wanted(request.uri().path()) { Ok(response) } else { Err(not_found) }
        };
        let messages =
            accept_hdr_async_with_config(stream, answer, Some(config())).await.map_err(as_io)?;
        Ok((Self { messages, unread: Bytes::new() }, forwarded_for))
    }
}

fn config() -> WebSocketConfig {
    WebSocketConfig::default()
        .read_buffer_size(READ_BYTES)
        .write_buffer_size(0)
        .max_frame_size(Some(MESSAGE_BYTES_MAX))
        .max_message_size(Some(MESSAGE_BYTES_MAX))
}

fn as_io(error: Error) -> io::Error {
    match error {
        Error::Io(error) => error,
        Error::Http(answer) => io::Error::other(format!("its site answers {}", answer.status())),
        other => io::Error::other(other),
    }
}

impl<S: Stream> Stream for WebSocket<S> {
    shelf_net::pass_down!(self, self.messages.get_ref(), self.messages.get_mut());

    fn hold_batches(&mut self, from_bytes: usize) {
        self.messages.get_mut().hold_batches(from_bytes);
    }
}

impl<S: Stream> AsyncRead for WebSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread.is_empty() {
            match ready!(self.messages.poll_next_unpin(cx)).transpose().map_err(as_io)? {
                Some(Message::Binary(bytes)) => self.unread = bytes,
                Some(Message::Ping(_) | Message::Pong(_)) => {}
                Some(Message::Close(_)) | None => return Poll::Ready(Ok(())),
                Some(_) => return Poll::Ready(Err(io::ErrorKind::InvalidData.into())),
            }
        }
        let count = self.unread.len().min(buf.remaining());
        buf.put_slice(&self.unread.split_to(count));
        Poll::Ready(Ok(()))
    }
}

impl<S: Stream> AsyncWrite for WebSocket<S> {
    shelf_net::writes_are_vectored!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.messages.poll_ready_unpin(cx)).map_err(as_io)?;
        let count = MESSAGE_BYTES_MAX.min(bufs.iter().map(|it| it.len()).sum());
        let mut message = BytesMut::with_capacity(count);
        for buf in bufs {
            message.extend_from_slice(&buf[..buf.len().min(count - message.len())]);
        }
        self.messages.start_send_unpin(Message::Binary(message.freeze())).map_err(as_io)?;
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.messages.poll_flush_unpin(cx).map_err(as_io)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.messages.poll_close_unpin(cx).map_err(as_io)
    }
}
