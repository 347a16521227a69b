//! A command's end of the control socket.

use std::{
    io,
    sync::{Arc, Once},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use shelf_net::awake::timeout;
use shelf_runtime::local;
use shelf_sdk::{
    Status,
    home::{Home, SOCKET},
};
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    runtime::{Builder, Runtime},
    sync::Mutex,
};
use tokio_util::sync::CancellationToken;

use super::{Reply, Request, TransferProgress, VERSION, decode, frame, receive};

const REPLY_BYTES_MAX: usize = 1 << 30;
/// A working client reports several times a second.
const SILENCE_MAX: Duration = Duration::from_secs(60);

/// What [`Reply::Outage`] says.
#[derive(Debug)]
pub struct Outage(String);

impl std::fmt::Display for Outage {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&self.0)
    }
}

/// A command's end of one request.
pub struct Connection {
    replies: ReadHalf<local::Connected>,
    uploader: Uploader,
}

/// The sending half of a [`Connection`], for a publish's chunks. Another thread may use it.
#[derive(Clone)]
pub struct Uploader {
    socket: Arc<Mutex<WriteHalf<local::Connected>>>,
    aborted: CancellationToken,
    /// A blocking pipe on Windows could not send while it waits for a reply.
    runtime: Arc<Runtime>,
}

impl Connection {
    /// Sends `request` to the client of `home`.
    pub fn open(home: &Home, request: &Request) -> Result<Self> {
        let runtime = Arc::new(Builder::new_current_thread().enable_all().build()?);
        let socket = runtime.block_on(local::connect(home.path(), SOCKET)).map_err(|error| {
            let home = home.path().display();
            match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => anyhow!(
                    "the client is not running. Start it with `lanternshelf client start --home {home}`"
                ),
                _ => anyhow!("cannot reach the client in {home}: {error}. Check --home"),
            }
        })?;
        if !matches!(request, Request::Status | Request::Stop) {
            warn_of_unused_proxy(home);
        }
        let (replies, socket) = tokio::io::split(socket);
        let (socket, aborted) = (Arc::new(Mutex::new(socket)), CancellationToken::new());
        let uploader = Uploader { socket, aborted, runtime };
        // If the client refuses and hangs up, its reply says why.
        let _ = uploader.write(&frame(&(VERSION, request)));
        Ok(Self { replies, uploader })
    }

    /// A handle that sends on this connection.
    pub fn uploader(&self) -> Uploader {
        self.uploader.clone()
    }

    /// Waits for the final reply.
    pub fn finish(mut self, progress: impl FnMut(TransferProgress)) -> Result<Reply> {
        self.next(progress)
    }

    /// Waits for a reply other than progress.
    pub fn next(&mut self, mut progress: impl FnMut(TransferProgress)) -> Result<Reply> {
        let Uploader { aborted, runtime, .. } = &self.uploader;
        loop {
            let next =
                async { timeout(SILENCE_MAX, receive(&mut self.replies, REPLY_BYTES_MAX)).await? };
            let body = runtime.block_on(aborted.run_until_cancelled(next));
            match body.and_then(|body| decode(&body.ok()?).ok()) {
                Some(Reply::Progress(step)) => progress(step),
                Some(Reply::Failed(reason)) => bail!(reason),
                Some(Reply::Outage(reason)) => bail!(Outage(reason)),
                Some(reply) => return Ok(reply),
                None => bail!(
                    "the client stopped or does not answer. Run `lanternshelf client stop`, then \
                     `lanternshelf client start`, and repeat this command to resume"
                ),
            }
        }
    }
}

impl Uploader {
    /// Sends one chunk of the source. An empty one ends it.
    pub fn send(&self, chunk: Vec<u8>) -> io::Result<()> {
        self.write(&frame(&Bytes::from(chunk)))
    }

    /// Makes [`Connection::finish`] and all sending fail at once.
    pub fn abort(&self) {
        self.aborted.cancel();
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        let write = async { self.socket.lock().await.write_all(bytes).await };
        let written = self.runtime.block_on(self.aborted.run_until_cancelled(write));
        written.unwrap_or(Err(io::ErrorKind::BrokenPipe.into()))
    }
}

/// A variable that is set for one command cannot move the running client's links.
fn warn_of_unused_proxy(home: &Home) {
    static WARNED: Once = Once::new();
    if let Some((variable, _)) = shelf_sdk::proxy::named()
        && home.settings().is_ok_and(|it| it.proxy().is_none())
    {
        WARNED.call_once(|| {
            eprintln!("warning: {variable} is set, but the running client uses no proxy")
        });
    }
}

/// Asks the client of `home` how it is doing.
pub fn status(home: &Home) -> Result<Status> {
    match Connection::open(home, &Request::Status)?.finish(drop)? {
        Reply::Status(status) => Some(status),
        _ => None,
    }
    .context(UNEXPECTED)
}

/// Asks the client of `home` to save what is kept and end. It does not wait for that.
pub fn stop(home: &Home) -> Result<()> {
    Connection::open(home, &Request::Stop)?.finish(drop).map(drop)
}

pub const UNEXPECTED: &str = "the client gave an unexpected reply. Stop it and start it again";
