//! What commands and the running client say to each other, over a local socket.
//!
//! A connection carries one [`Request`], then [`Reply::Progress`] until a final reply. Closing it
//! cancels the request. Each message is a 4-byte length, then its encoding.

pub mod feeds;

use std::{
    ffi::OsString,
    io,
    sync::{Arc, Once},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shelf_client::{Cost, Health, Reuse};
use shelf_format::StripeName;
use shelf_format::layout::Base;
use shelf_net::{awake::timeout, wire};
use shelf_runtime::local;
use shelf_sdk::{
    Status,
    browse::search::{Numbers, Snippet},
    home::{Home, SOCKET},
    source::CHUNK_BYTES,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    runtime::{Builder, Runtime},
    sync::Mutex,
};
use tokio_util::sync::CancellationToken;
use zeroize::Zeroizing;

use self::feeds::{FeedReply, FeedRequest};

/// Sent first, so that a client left running across an upgrade says so.
pub const VERSION: u8 = 6;
/// Room for a network file of many thousand servers.
pub const REQUEST_BYTES_MAX: usize = 256 * CHUNK_BYTES;
const REPLY_BYTES_MAX: usize = 1 << 30;
/// A working client reports several times a second.
const SILENCE_MAX: Duration = Duration::from_secs(60);

type KeyText = Zeroizing<String>;

#[derive(Serialize, Deserialize)]
pub enum Request {
    Status,
    Fetch {
        key: KeyText,
        output: OsString,
        only: Option<Vec<u8>>,
        replace: bool,
        umask: u32,
        /// What the output's folder is to the command, which may see other disks than the client.
        folder: Option<(u64, u64)>,
    },
    /// Asks for the pieces of an earlier edition, or only whether it can be a base.
    Base {
        key: KeyText,
        with_pieces: bool,
    },
    List {
        key: KeyText,
        inside: Option<Vec<u8>>,
    },
    Check {
        key: KeyText,
    },
    /// Chunks of [`Bytes`] follow. An empty one says that the source was read whole and unchanged.
    Publish {
        name: String,
        folder: bool,
        ticket: Option<[u8; 32]>,
        reuse: Reuse,
        due_max: Option<u32>,
        stored_bytes_min: u64,
        stand_out: bool,
        base: Option<KeyText>,
    },
    /// Asks for a link to the local page.
    Page {
        downloads: OsString,
    },
    Feed(FeedRequest),
    /// Asks the stewards about the allowance, and replies with the status.
    Refresh,
    /// Says that a publish's key is out, so its checkpoint can go. The reply is the status.
    KeyPrinted {
        ticket: [u8; 32],
    },
    /// Asks what a publish of this many stripes would cost and leave.
    Cost {
        stripes: u32,
        ticket: Option<[u8; 32]>,
        reuse: Reuse,
        /// How long the command has run. It fails if another has published the source meanwhile.
        age: Duration,
    },
    /// Says that another source has taken the place of a stopped publish's. The reply is the status.
    Replaced {
        from: [u8; 32],
        to: [u8; 32],
    },
    /// Asks the client to save and end. The reply is the status.
    Stop,
    /// Gives the text of a network file that may be newer. The reply is the status.
    Network(String),
    Search {
        key: KeyText,
        words: String,
        limit: usize,
        with_snippets: bool,
    },
    /// Asks for the names of a publication's stripes.
    Stripes {
        key: KeyText,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// First in the list, so that every version can read it.
    Failed(String),
    Progress(TransferProgress),
    Status(Status),
    /// With a line for each entry that had to be renamed.
    Fetched(Vec<String>),
    /// The next entries of a folder. Not final.
    Rows(Vec<Row>),
    /// With the file, if the key is for one.
    Listed(Option<Row>),
    Base(Base, Numbers),
    Checked(Health),
    Published(KeyText),
    /// Part of an upload gave way to others, so the source must be sent again. Not final.
    SendAgain,
    Cost(Option<Cost>),
    Page(Zeroizing<String>),
    Feed(FeedReply),
    /// The path of a file that matches. Not final.
    Hit(Vec<u8>, Option<Snippet>),
    Searched(Searched),
    Stripes(Vec<StripeName>),
}

/// How a [`Search`](shelf_sdk::browse::search::Search) stood at its end.
#[derive(Serialize, Deserialize)]
pub struct Searched {
    pub at_most: usize,
    pub is_exact: bool,
    pub not_indexed: u64,
    pub unchecked: Vec<Vec<u8>>,
}

/// One entry of a folder.
#[derive(Serialize, Deserialize)]
pub struct Row {
    pub path: Vec<u8>,
    /// `None` for a subfolder.
    pub size: Option<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TransferProgress {
    pub done: u64,
    pub total: Option<u64>,
    pub sealing: bool,
}

pub fn frame(message: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let body = Zeroizing::new(wire::encode(message));
    Zeroizing::new([&(body.len() as u32).to_le_bytes()[..], &body].concat())
}

/// Reads one message's bytes.
pub async fn receive(
    socket: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
) -> io::Result<Zeroizing<Vec<u8>>> {
    let length = socket.read_u32_le().await? as usize;
    if length > bytes_max {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut body = Zeroizing::new(vec![0; length]);
    socket.read_exact(&mut body).await?;
    Ok(body)
}

pub fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    wire::decode(body).map_err(|_| io::ErrorKind::InvalidData.into())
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
