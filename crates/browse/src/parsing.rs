//! What is asked of a document's parser, which never runs in the client itself.
//!
//! In a browser every job runs in the parsers' module. So the client's, which a reader must wait
//! for, has no regular expressions and no tables of charsets.

use std::{borrow::Cow, ops::ControlFlow};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_document::{
    Detached, Document, Error, Kind, MailboxSplitter, MessageStart, Parser, Shown,
};
use shelf_format::printable::printable;
use shelf_index::{Matcher, Query, Snippet};

use crate::{BrowseError, File};

/// The name under which a web worker must run [`work`].
pub const WORKER_COMMAND: &str = "parse-document";
/// Of each header in a search's result.
const ABOUT_CHARS_MAX: usize = 100;

#[derive(Serialize, Deserialize)]
pub(crate) enum Job {
    /// Of a file's first bytes.
    Kind,
    Show,
    ShowSource,
    Attachment(String),
    Message(String),
    Match(Query),
    /// Gives the text as it would be parsed.
    Text,
    /// Of the next stretch of a mailbox.
    Split {
        splitter: MailboxSplitter,
        is_last: bool,
    },
}

/// The file that a job is on.
#[derive(Serialize, Deserialize)]
struct Input {
    name: String,
    /// What its mail says of it, if it is an attachment.
    charset: Option<String>,
    bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Parsed {
    Kind(Option<Kind>),
    Shown(Shown),
    Detached(Detached),
    Verdict(Verdict),
    Text(Bytes),
    Split(MailboxSplitter, Vec<MessageStart>),
}

/// What a file's text says of a query.
#[derive(Serialize, Deserialize)]
pub enum Verdict {
    Matches(Snippet),
    DoesNotMatch,
    Unknown,
}

impl File {
    /// Its `bytes` as a parser of text needs them. They differ for an attachment in another charset
    /// than UTF-8, and for some messages, and must never be saved.
    pub async fn readable(&self, bytes: Bytes) -> Result<Bytes, BrowseError> {
        let input = self.input(bytes);
        if input.charset.is_none() {
            return Ok(input.bytes);
        }
        let Parsed::Text(text) = self.run(Job::Text, input).await? else {
            return Err(Error::Damaged.into());
        };
        Ok(text)
    }

    pub(crate) async fn parse(&self, bytes: Bytes, job: Job) -> Result<Parsed, BrowseError> {
        self.run(job, self.input(bytes)).await
    }

    /// Gives the splitter after one more stretch of this mailbox, and the starts that this settles.
    pub(crate) async fn split(
        &self,
        splitter: MailboxSplitter,
        bytes: Bytes,
        is_last: bool,
    ) -> Result<(MailboxSplitter, Vec<MessageStart>), BrowseError> {
        // The starts are offsets into the exact bytes.
        let input = Input { name: String::new(), charset: None, bytes };
        match self.run(Job::Split { splitter, is_last }, input).await? {
            Parsed::Split(splitter, starts) => Ok((splitter, starts)),
            _ => Err(Error::Damaged.into()),
        }
    }

    fn input(&self, bytes: Bytes) -> Input {
        let name = String::from_utf8_lossy(self.name()).into_owned();
        if self.envelope.is_empty() {
            return Input { name, charset: self.charset.clone(), bytes };
        }
        Input { name, charset: None, bytes: [&self.envelope[..], &bytes].concat().into() }
    }

    /// One of a publication's files is parsed at a time, which bounds the memory.
    async fn run(&self, job: Job, input: Input) -> Result<Parsed, BrowseError> {
        let shared = &self.browser.0;
        let turn = shared.parsing.clone().lock_owned().await;
        #[cfg(target_family = "wasm")]
        let parsed = async { (job.run_in_web_worker(input).await, turn).0 };
        #[cfg(not(target_family = "wasm"))]
        let parsed = shared.host.blocking(move || (job.run(&mut Parser::default(), input), turn).0);
        Ok(parsed.await?)
    }
}

impl Job {
    fn run(self, parser: &mut Parser, input: Input) -> Result<Parsed, Error> {
        let name = &input.name;
        let bytes = match shelf_document::readable(name, input.charset.as_deref(), &input.bytes) {
            Cow::Owned(converted) => &Bytes::from(converted),
            Cow::Borrowed(_) => &input.bytes,
        };
        match self {
            Self::Kind => Ok(Parsed::Kind(Kind::of_start(bytes))),
            Self::Show => parser.show(name, bytes).map(Parsed::Shown),
            Self::ShowSource => parser.show(".txt", bytes).map(Parsed::Shown),
            Self::Attachment(it) => parser.attachment(bytes, &it).map(Parsed::Detached),
            Self::Message(it) => parser.message(bytes, &it).map(Parsed::Detached),
            Self::Text => Ok(Parsed::Text(bytes.clone())),
            Self::Split { mut splitter, is_last } => {
                let starts = splitter.push(bytes, is_last)?;
                Ok(Parsed::Split(splitter, starts))
            }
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
                let snippet = matcher
                    .finish()
                    .map(|it| Snippet { about: about_mail(parser, name, bytes), ..it });
                Ok(Parsed::Verdict(snippet.map_or(otherwise, Verdict::Matches)))
            }
        }
    }

    /// A [`Parser`] blocks while its worker runs, which nothing may do in a browser.
    #[cfg(target_family = "wasm")]
    async fn run_in_web_worker(self, input: Input) -> Result<Parsed, Error> {
        let time = shelf_document::time_to_read(input.bytes.len() as u64);
        let command = shelf_confine::worker(WORKER_COMMAND).map_err(|_| Error::NoWorker)?;
        let worker =
            shelf_confine::Worker::start(command, time, shelf_document::FILE_BYTES_MAX as u32);
        let worker = worker.await.map_err(|_| Error::NoWorker)?;
        worker.finish(&(self, input)).await.unwrap_or(Err(Error::TooMuch))
    }
}

/// For [`Snippet::about`]. It is empty for any other file.
fn about_mail(parser: &mut Parser, name: &str, bytes: &[u8]) -> Vec<String> {
    let shown = (Kind::of_file(name, bytes) == Ok(Kind::Mail)).then(|| parser.show(name, bytes));
    let Some(Ok(Shown { document: Document::Mail { headers, .. }, .. })) = shown else {
        return Vec::new();
    };
    let value_of = |wanted| headers.iter().find(|(name, _)| name == wanted);
    let values = ["Subject", "From", "Date"].into_iter().filter_map(value_of);
    values
        .map(|(_, value)| printable(String::from_iter(value.chars().take(ABOUT_CHARS_MAX))))
        .collect()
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
    let (job, input): (Job, Input) = shelf_confine::from_parent().await?;
    shelf_confine::to_parent(&job.run(&mut Parser::unconfined(), input))
}
