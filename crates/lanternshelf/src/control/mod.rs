//! What commands and the running client say to each other, over a local socket.
//!
//! A connection carries one [`Request`], then [`Reply::Progress`] until a final reply. Closing it
//! cancels the request. Each message is a 4-byte length, then its encoding.

mod connection;
pub mod feeds;

use std::{ffi::OsString, io, time::Duration};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shelf_client::{Cost, Health, Reuse};
use shelf_format::StripeName;
use shelf_format::layout::Base;
use shelf_net::wire;
use shelf_sdk::{
    Status,
    browse::search::{Numbers, Snippet},
    source::CHUNK_BYTES,
};
use tokio::io::{AsyncRead, AsyncReadExt};
use zeroize::Zeroizing;

pub use self::connection::{Connection, Outage, UNEXPECTED, Uploader, status, stop};
use self::feeds::{FeedReply, FeedRequest};

/// Sent first, so that a client left running across an upgrade says so.
pub const VERSION: u8 = 9;
/// Room for a network file of many thousand servers.
pub const REQUEST_BYTES_MAX: usize = 256 * CHUNK_BYTES;
pub const OTHER_SETTINGS: &str =
    "the client is already running with other settings. Run `lanternshelf client stop` first";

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
    /// Fails unless the client connects by the way with this fingerprint. The reply is the status.
    Way([u8; 32]),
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
    /// Holds the `field` lane, or with `None` gives up a hold that waits. The reply is the status.
    Hold(Option<shelf_sdk::HoldSpan>),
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
    Hit {
        path: Vec<u8>,
        snippet: Option<Snippet>,
        is_guess: bool,
    },
    Searched(Searched),
    Stripes(Vec<StripeName>),
    /// As [`Self::Failed`], for a publish that a repeat may finish once the network answers.
    Outage(String),
    /// The client cannot keep a socket open for one more fetch. The command waits, and asks again.
    ComeAgain,
}

/// How a [`Search`](shelf_sdk::browse::search::Search) stood at its end.
#[derive(Serialize, Deserialize)]
pub struct Searched {
    pub at_most: usize,
    pub is_exact: bool,
    pub not_indexed: u64,
    pub not_indexed_at_least: u64,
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
