//! The confined process that parses one article, and its parent's side.

use std::{io, time::Duration};

use bytes::Bytes;
use shelf_confine::{Command, Worker, at_once, from_parent, to_parent};

use crate::{Article, Error, Format, TARGETS_MAX, allowed, parse};

/// The argument with which this program must run [`serve`].
pub const WORKER_COMMAND: &str = "parse-article";

const WORK_TIME_MAX: Duration = Duration::from_secs(5);
const REPLY_BYTES_MAX: u32 = 16 << 20;

/// Runs `command`, which must call [`serve`]. Dropping the future kills the process.
pub async fn parse_confined(
    command: Command,
    format: Format,
    source: Bytes,
) -> Result<Article, Error> {
    let worker = Worker::start(command, WORK_TIME_MAX, REPLY_BYTES_MAX).await;
    let reply: Option<Result<Article, Error>> =
        worker.map_err(|_| Error::NoWorker)?.finish(&(format, source)).await;
    let article =
        reply.filter(|reply| reply.iter().all(allowed::is_article)).ok_or(Error::TooComplex)??;
    // Each target costs the parent a search, and the worker is not trusted to have counted.
    if article.targets.len() > TARGETS_MAX { Err(Error::TooManyTargets) } else { Ok(article) }
}

/// The worker's whole life: confines the process, parses one article, and returns.
pub fn serve() -> io::Result<()> {
    at_once(work())
}

/// As [`serve`], for a web worker, which cannot block.
pub async fn work() -> io::Result<()> {
    let confined = shelf_confine::this_process().ok_or(Error::NoWorker);
    let (format, source): (Format, Bytes) = from_parent().await?;
    to_parent(&confined.and_then(|()| parse(format, &source)))
}
