//! One end of a simulated connection.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use shelf_net::host::{Purpose, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{Packet, World, network::End};

pub(super) struct SimStream {
    world: World,
    end: End,
    has_written: bool,
}

impl SimStream {
    pub fn boxed(world: World, end: End) -> Box<dyn Stream> {
        Box::new(Self { world, end, has_written: false })
    }
}

fn announced(bytes: &[u8]) -> Option<Purpose> {
    [Purpose::ClientLink, Purpose::RelayLink, Purpose::Calls]
        .into_iter()
        .find(|purpose| bytes == [purpose.version(), *purpose as u8])
}

impl Stream for SimStream {
    fn adopt(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn has_unread_bytes(&self) -> bool {
        self.world.0.network.lock().has_unread_bytes(self.end)
    }

    fn is_unacknowledged_for(&self, _: Duration) -> Option<bool> {
        Some(self.world.0.network.lock().is_unacknowledged(self.end))
    }
}

impl AsyncRead for SimStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.world.0.network.lock().poll_read(self.end, context, buffer)
    }
}

impl AsyncWrite for SimStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let (parts, end) = (&self.world.0, self.end);
        let room = ready!(parts.network.lock().poll_room(end, context))?;
        let bytes = &bytes[..bytes.len().min(room.bytes)];
        let mut packet = Packet {
            connection: end.connection,
            purpose: room.purpose,
            from: room.from,
            to: room.to,
            from_dialler: end.dialled,
            at: self.world.elapsed(),
            bytes: bytes.to_vec(),
            delay: Duration::ZERO,
            drip: Duration::ZERO,
            reset: false,
        };
        match announced(bytes).filter(|_| end.dialled && !self.has_written) {
            Some(purpose) => packet.purpose = Some(purpose),
            None => parts.taps.show(&mut packet),
        }
        parts.trace.note_packet(&packet);
        parts.network.lock().send(end, packet);
        self.has_written = true;
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.world.0.network.lock().finish(self.end);
        Poll::Ready(Ok(()))
    }
}

impl Drop for SimStream {
    fn drop(&mut self) {
        self.world.0.network.lock().close(self.end);
    }
}
