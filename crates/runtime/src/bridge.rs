//! A bridge: passes what arrives at one secret path to one guard, unread. It keeps no record.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use shelf_net::{
    bridge::Ticket,
    host::{Host, Purpose},
    identity::Contact,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split},
    net::TcpStream,
    time::timeout,
};

use super::{Machine, Reach, Traffic, door};

const BUFFER_BYTES: usize = 64 << 10;
/// Every link sends far more often than this.
const SILENCE_MAX: Duration = Duration::from_secs(120);

struct Bridge {
    host: Host,
    guard: Contact,
    ticket: Ticket,
    /// As a hash, which is compared in constant time.
    path: blake3::Hash,
    /// Turns readers' addresses into stand-ins, and dies with the process.
    mask: [u8; 32],
}

impl Machine {
    /// Starts to listen, and returns the work of a bridge, which never ends.
    pub fn bridge(
        &self,
        listen: SocketAddr,
        path: &str,
        guard: Contact,
        ticket: Ticket,
    ) -> Result<impl Future<Output = ()> + use<>> {
        let host = self.client_host(Reach::direct(true));
        let (path, mask) = (blake3::hash(path.as_bytes()), crate::random());
        let bridge = Arc::new(Bridge { host, guard, ticket, path, mask });
        Ok(door::run(door::bind(listen)?, move |tcp| bridge.clone().connect(tcp)))
    }
}

impl Bridge {
    async fn connect(self: Arc<Self>, tcp: TcpStream) -> io::Result<()> {
        let is_wanted = |path: &str| blake3::hash(path.as_bytes()) == self.path;
        let (reader, source) = door::upgrade(tcp, Traffic::default(), is_wanted).await?;
        let mut guard = self.host.dial(&self.guard, Purpose::Bridge).await?;
        self.ticket.introduce(source, &self.mask, &mut *guard).await?;
        // The guard limits how many of these there are, by closing them.
        tokio::spawn(async move {
            let ((from_reader, to_reader), (from_guard, to_guard)) = (split(reader), split(guard));
            tokio::select! {
                biased;
                _ = pass_on(from_guard, to_reader) => {}
                _ = pass_on(from_reader, to_guard) => {}
            }
        });
        Ok(())
    }
}

async fn pass_on(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut bytes = Vec::with_capacity(BUFFER_BYTES);
    while timeout(SILENCE_MAX, from.read_buf(&mut bytes)).await?? > 0 {
        timeout(SILENCE_MAX, async { to.write_all(&bytes).await.and(to.flush().await) }).await??;
        bytes.clear();
    }
    Ok(())
}
