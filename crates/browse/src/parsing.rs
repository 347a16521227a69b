//! What is asked of a document's parser, which never runs in the client itself.

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_document::{Detached, Error, Kind, Parser, Shown};
use shelf_index::{Matcher, Query, Snippet};

use crate::{BrowseError, File};

/// The name under which a web worker must run [`work`].
pub const WORKER_COMMAND: &str = "parse-document";

#[derive(Serialize, Deserialize)]
pub(crate) enum Job {
    /// Of a file's first bytes.
    Kind,
    Show,
    ShowSource,
    Attachment(String),
    Message(String),
    Match(Query),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Parsed {
    Kind(Option<Kind>),
    Shown(Shown),
    Detached(Detached),
    Verdict(Verdict),
}

/// What a file's text says of a query.
#[derive(Serialize, Deserialize)]
pub enum Verdict {
    Matches(Snippet),
    DoesNotMatch,
    Unknown,
}

impl File {
    /// One of a publication's files is parsed at a time, which bounds the memory.
    pub(crate) async fn parse(&self, bytes: Bytes, job: Job) -> Result<Parsed, BrowseError> {
        let (shared, name) = (&self.browser.0, String::from_utf8_lossy(self.name()).into_owned());
        let turn = shared.parsing.clone().lock_owned().await;
        let bytes = self.readable(bytes);
        #[cfg(target_family = "wasm")]
        let parsed = async { (job.run_in_web_worker(name, bytes).await, turn).0 };
        #[cfg(not(target_family = "wasm"))]
        let parsed =
            shared.host.blocking(move || (job.run(&mut Parser::default(), &name, &bytes), turn).0);
        Ok(parsed.await?)
    }
}

impl Job {
    fn run(self, parser: &mut Parser, name: &str, bytes: &[u8]) -> Result<Parsed, Error> {
        match self {
            Self::Kind => Ok(Parsed::Kind(Kind::of_start(bytes))),
            Self::Show => parser.show(name, bytes).map(Parsed::Shown),
            Self::ShowSource => parser.show(".txt", bytes).map(Parsed::Shown),
            Self::Attachment(it) => parser.attachment(bytes, &it).map(Parsed::Detached),
            Self::Message(it) => parser.message(bytes, &it).map(Parsed::Detached),
            Self::Match(query) => {
                let mut matcher = Matcher::new(&query);
                let has_ended = parser.own_text(name, bytes, &mut |text| {
                    matcher.push(text);
                    if matcher.has_enough() {
                        ControlFlow::Break(())
                    } else {
                        ControlFlow::Continue(())
                    }
                });
                let otherwise = if has_ended { Verdict::DoesNotMatch } else { Verdict::Unknown };
                Ok(Parsed::Verdict(matcher.finish().map_or(otherwise, Verdict::Matches)))
            }
        }
    }

    /// A [`Parser`] blocks while its worker runs, which nothing may do in a browser.
    #[cfg(target_family = "wasm")]
    async fn run_in_web_worker(self, name: String, bytes: Bytes) -> Result<Parsed, Error> {
        let time = shelf_document::time_to_read(bytes.len() as u64);
        let command = shelf_confine::worker(WORKER_COMMAND).map_err(|_| Error::NoWorker)?;
        let worker =
            shelf_confine::Worker::start(command, time, shelf_document::FILE_BYTES_MAX as u32);
        let worker = worker.await.map_err(|_| Error::NoWorker)?;
        worker.finish(&(self, name, bytes)).await.unwrap_or(Err(Error::TooMuch))
    }
}

impl Parsed {
    pub(crate) fn kind(self) -> Option<Kind> {
        if let Self::Kind(kind) = self { kind } else { None }
    }

    pub(crate) fn shown(self) -> Result<Shown, Error> {
        if let Self::Shown(shown) = self { Ok(shown) } else { Err(Error::Damaged) }
    }

    pub(crate) fn detached(self) -> Result<Detached, Error> {
        if let Self::Detached(file) = self { Ok(file) } else { Err(Error::Damaged) }
    }

    pub(crate) fn verdict(self) -> Verdict {
        if let Self::Verdict(verdict) = self { verdict } else { Verdict::Unknown }
    }
}

/// A web worker's whole life: it does one job.
pub async fn work() -> std::io::Result<()> {
    let (job, name, bytes): (Job, String, Bytes) = shelf_confine::from_parent().await?;
    shelf_confine::to_parent(&job.run(&mut Parser::unconfined(), &name, &bytes))
}
