//! What commands and the running client say to each other, over a Unix socket in the home.
//!
//! A connection carries one [`Request`], then [`Reply::Progress`] until a final reply. Closing it
//! cancels the request. Each message is a 4-byte length, then its encoding.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, Read, Write},
    os::{fd::AsRawFd, unix::net::UnixStream},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shelf_client::Health;
use shelf_format::folder::MANIFEST_BYTES_MAX;
use shelf_net::wire;
use shelf_sdk::{
    Status,
    home::{Home, SOCKET},
    source::CHUNK_BYTES,
};
use zeroize::Zeroizing;

/// Sent first, so that a client left running across an upgrade says so.
pub const VERSION: u8 = 2;
pub const REQUEST_BYTES_MAX: usize = 2 * CHUNK_BYTES;
const REPLY_BYTES_MAX: usize = 32 * MANIFEST_BYTES_MAX;
/// The shortest limit on a socket's path among the systems we run on.
const SOCKET_PATH_BYTES_MAX: usize = 103;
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
    },
    List {
        key: KeyText,
    },
    Check {
        key: KeyText,
    },
    /// Chunks of [`Bytes`] follow. An empty one says that the source was read whole and unchanged.
    Publish {
        name: String,
        folder: bool,
        ticket: Option<[u8; 32]>,
    },
    /// Asks for a link to the local page.
    Page {
        downloads: OsString,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// First in the list, so that every version can read it.
    Failed(String),
    Progress(Step),
    Status(Status),
    /// With a line for each entry that had to be renamed.
    Fetched(Vec<String>),
    Listed {
        name: String,
        size: u64,
        manifest: Option<Bytes>,
    },
    Checked(Health),
    Published(KeyText),
    Page(Zeroizing<String>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Step {
    pub done: u64,
    pub total: Option<u64>,
    pub sealing: bool,
}

pub fn frame(message: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let body = Zeroizing::new(wire::encode(message));
    Zeroizing::new([&(body.len() as u32).to_le_bytes()[..], &body].concat())
}

/// A buffer for the message that `header` announces.
pub fn body_buffer(header: [u8; 4], bytes_max: usize) -> io::Result<Zeroizing<Vec<u8>>> {
    let length = u32::from_le_bytes(header) as usize;
    if length > bytes_max {
        return Err(io::ErrorKind::InvalidData.into());
    }
    Ok(Zeroizing::new(vec![0; length]))
}

pub fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    wire::decode(body).map_err(|_| io::ErrorKind::InvalidData.into())
}

/// Calls `open` with a path to the home's socket that is short enough to bind or connect to.
pub fn at_socket<T>(home: &Home, open: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let path = home.path().join(SOCKET);
    if path.as_os_str().len() <= SOCKET_PATH_BYTES_MAX {
        return open(&path);
    }
    if cfg!(target_os = "linux") {
        let folder = File::open(home.path())?;
        return open(Path::new(&format!("/proc/self/fd/{}/{SOCKET}", folder.as_raw_fd())));
    }
    let shortcut = tempfile::tempdir_in("/tmp")?;
    std::os::unix::fs::symlink(home.path(), shortcut.path().join("home"))?;
    open(&shortcut.path().join("home").join(SOCKET))
}

/// A command's end of one request.
pub struct Connection(UnixStream);

impl Connection {
    pub fn open(home: &Home, request: &Request) -> Result<Self> {
        let socket = at_socket(home, |path| UnixStream::connect(path)).map_err(|error| {
            let home = home.path().display();
            match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => anyhow!(
                    "the client is not running. Start it with `lanternshelf client start --home {home}`"
                ),
                _ => anyhow!("cannot reach the client in {home}: {error}. Check --home"),
            }
        })?;
        socket.set_read_timeout(Some(SILENCE_MAX))?;
        // If the client refuses and hangs up, its reply says why.
        let _ = (&socket).write_all(&frame(&(VERSION, request)));
        Ok(Self(socket))
    }

    /// A second handle, for a publish's chunks.
    pub fn uploader(&self) -> io::Result<UnixStream> {
        self.0.try_clone()
    }

    /// Waits for the final reply.
    pub fn finish(mut self, mut progress: impl FnMut(Step)) -> Result<Reply> {
        loop {
            match self.receive() {
                Ok(Reply::Progress(step)) => progress(step),
                Ok(Reply::Failed(reason)) => bail!(reason),
                Ok(reply) => return Ok(reply),
                Err(_) => bail!(
                    "the client stopped or does not answer. Run `lanternshelf client stop`, then \
                     `lanternshelf client start`, and repeat this command to resume"
                ),
            }
        }
    }

    fn receive(&mut self) -> io::Result<Reply> {
        let mut header = [0; 4];
        self.0.read_exact(&mut header)?;
        let mut body = body_buffer(header, REPLY_BYTES_MAX)?;
        self.0.read_exact(&mut body)?;
        decode(&body)
    }
}

pub fn status(home: &Home) -> Result<Status> {
    match Connection::open(home, &Request::Status)?.finish(drop)? {
        Reply::Status(status) => Some(status),
        _ => None,
    }
    .context(UNEXPECTED)
}

pub const UNEXPECTED: &str = "the client gave an unexpected reply. Stop it and start it again";
