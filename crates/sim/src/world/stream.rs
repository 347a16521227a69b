//! One end of a simulated connection.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use shelf_net::host::{Purpose, Stream};
use shelf_runtime::Quota;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::Instant,
};

use super::{Packet, World, billing::Account, network::End};

pub(super) struct SimStream {
    world: World,
    end: End,
    has_written: bool,
    /// Only on a monthly plan.
    account: Option<Account>,
}

impl SimStream {
    pub fn boxed(world: World, end: End, quota: Option<Arc<Quota>>) -> Box<dyn Stream> {
        Box::new(Self { world, end, has_written: false, account: quota.map(Account::open) })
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

    fn begin_batch(&mut self, _: Instant, _: Duration, _: usize) -> io::Result<()> {
        self.account.iter_mut().for_each(|Account(tab)| tab.is_link = true);
        Ok(())
    }
}

impl AsyncRead for SimStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(Account(tab)) = &mut self.account {
            ready!(tab.poll_read(context));
        }
        let before = buffer.filled().len();
        ready!(self.world.0.network.lock().poll_read(self.end, context, buffer))?;
        let count = buffer.filled().len() - before;
        Poll::Ready(self.account.as_mut().map_or(Ok(()), |it| it.read(count)))
    }
}

impl AsyncWrite for SimStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if let Some(Account(tab)) = &mut self.account {
            ready!(tab.poll_write(context, bytes.len()))?;
        }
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
        self.account.iter_mut().for_each(|it| it.wrote(bytes.len()));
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
