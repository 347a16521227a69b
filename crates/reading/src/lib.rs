//! What the page asks of a client in order to read: keys, folders, viewers, search and stories.
//!
//! The local page brings these calls over HTTP, and the site brings them to a worker in the
//! browser. Nothing here touches a socket or a disk.

// A stranger chooses the values here, and a panic would end the client.
#![cfg_attr(not(test), warn(clippy::indexing_slicing, clippy::string_slice))]
#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects, clippy::unwrap_used))]

mod article;
mod cursor;
mod documents;
mod download;
mod entries;
mod holding;
mod listing;
pub mod names;
pub mod overview;
mod pdf;
mod refusal;
mod search;
mod shelf;
#[allow(clippy::indexing_slicing, clippy::arithmetic_side_effects, reason = "of its own lists")]
mod stories;
#[allow(clippy::indexing_slicing, clippy::arithmetic_side_effects, reason = "of its own lists")]
mod timeline;
mod zip_names;

use std::sync::{Arc, Weak};

use data_encoding::HEXLOWER;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use shelf_client::{Client, Feeds, status::Status};
use shelf_format::feed::Address;
use shelf_net::host::Host;

pub use self::{
    article::{Draft, Preview},
    cursor::KEPT_PART_BYTES,
    download::{Download, Parts, Receiver, renaming_notices},
    refusal::{Cause, Refusal, notice_of},
    shelf::{Choice, Item, Pasted},
};
use self::{pdf::Drawing, shelf::Shelf, timeline::ReadMarks};

type Answer<T = Value> = Result<T, Refusal>;

/// Whoever runs the client. One that stores follows and stories has its own way to change them.
pub trait Owner: Send + Sync {
    fn client(&self) -> &Client;
    fn feeds(&self) -> &Feeds;
    fn status(&self) -> Status;

    fn follow_all(&self, addresses: Vec<Address>) -> BoxFuture<'_, anyhow::Result<()>> {
        async move { Ok(self.feeds().follow_all(&addresses)?) }.boxed()
    }

    /// Says whether it was followed.
    fn unfollow(&self, address: Address) -> BoxFuture<'_, anyhow::Result<bool>> {
        async move { Ok(self.feeds().unfollow(&address)) }.boxed()
    }

    fn is_kept(&self, _story: &shelf_client::feeds::Story) -> bool {
        false
    }
}

/// All that is remembered of a reader's use of the page. It is in memory only.
pub struct Room {
    owner: Box<dyn Owner>,
    shelf: Shelf,
    read: ReadMarks,
    drawing: Drawing,
    /// One article is parsed at a time, which bounds the memory.
    parsing: tokio::sync::Mutex<()>,
    preview: Mutex<Weak<Preview>>,
}

impl Room {
    pub fn new(owner: impl Owner + 'static) -> Arc<Self> {
        let (shelf, read, drawing, parsing, preview) = Default::default();
        Arc::new(Self { owner: Box::new(owner), shelf, read, drawing, parsing, preview })
    }

    /// Answers one of the page's calls. Both ways it is JSON. Dropping the future cancels it.
    pub fn call(self: Arc<Self>, name: &str, body: &str) -> BoxFuture<'static, Answer<String>> {
        match name {
            "find" => self.run(body, shelf::find),
            "open" => self.run(body, shelf::open),
            "arrived" => self.run(body, shelf::arrived),
            "close" => self.run(body, shelf::close),
            "link" => self.run(body, shelf::link),
            "files" => self.run(body, listing::files),
            "top" => self.run(body, listing::top),
            "locate" => self.run(body, listing::locate),
            "search" => self.run(body, search::results),
            "snippets" => self.run(body, search::snippets),
            "front" => self.run(body, article::front),
            "article" => self.run(body, article::article),
            "article-file" => self.run(body, article::used_file),
            "article-imports" => self.run(body, article::imports),
            "document" => self.run(body, documents::show),
            "pdf" => self.run(body, pdf::page),
            "pdf-texts" => self.run(body, pdf::texts),
            "hold" => self.run(body, holding::hold),
            "stories" => self.run(body, stories::list),
            "stories-seen" => self.run(body, stories::mark_seen),
            "item-stories" => self.run(body, stories::of_item),
            "mark-read" => self.run(body, stories::mark_read),
            "follow" => self.run(body, stories::follow),
            "unfollow" => self.run(body, stories::unfollow),
            _ => async { Err(Refusal::because(Cause::NotFound, NOT_UNDERSTOOD)) }.boxed(),
        }
    }

    fn run<Request, Reply, Work>(
        self: Arc<Self>,
        body: &str,
        handler: fn(Arc<Self>, Request) -> Work,
    ) -> BoxFuture<'static, Answer<String>>
    where
        Request: DeserializeOwned,
        Reply: Serialize,
        Work: Future<Output = Answer<Reply>> + Send + 'static,
    {
        let malformed = |_| Refusal::because(Cause::Malformed, NOT_UNDERSTOOD);
        let work = serde_json::from_str(body).map(|request| handler(self, request));
        async move { serde_json::to_string(&work.map_err(malformed)?.await?).map_err(malformed) }
            .boxed()
    }

    fn host(&self) -> &Host {
        self.owner.client().carrier().host()
    }
}

const NOT_UNDERSTOOD: &str = "error-not-understood";

/// 128 random bits, for anything that the page names in a URL or a request.
pub fn random_id() -> String {
    HEXLOWER.encode(&shelf_crypto::random::<16>())
}
