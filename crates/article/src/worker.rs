//! The confined process that parses one article, and its parent's side.

use std::{io, process::Stdio, time::Duration};

use bytes::Bytes;
use shelf_confine::{frame, receive, send};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::Command,
    time::timeout,
};

use crate::{Article, Error, Format, TARGETS_MAX, allowed, parse};

/// The argument with which this program must run [`serve`].
pub const WORKER_COMMAND: &str = "parse-article";

const WORK_TIME_MAX: Duration = Duration::from_secs(5);
const REPLY_BYTES_MAX: u32 = 16 << 20;

/// Runs `command`, which must call [`serve`]. Dropping the future kills the process.
pub async fn parse_confined(
    command: std::process::Command,
    format: Format,
    source: Bytes,
) -> Result<Article, Error> {
    let mut command = Command::from(command);
    command.kill_on_drop(true).stderr(Stdio::null()).stdout(Stdio::piped()).stdin(Stdio::piped());
    let mut child = command.spawn().map_err(|_| Error::NoWorker)?;
    let exchange = async {
        child.stdin.take()?.write_all(&frame(&(format, source))).await.ok()?;
        let (mut output, mut reply) = (child.stdout.take()?.take(REPLY_BYTES_MAX.into()), vec![]);
        output.read_to_end(&mut reply).await.ok()?;
        receive::<Result<Article, Error>>(reply.as_slice(), REPLY_BYTES_MAX)
            .ok()
            .filter(|reply| reply.iter().all(allowed::is_article))
    };
    let article =
        timeout(WORK_TIME_MAX, exchange).await.ok().flatten().ok_or(Error::TooComplex)??;
    // Each target costs the parent a search, and the worker is not trusted to have counted.
    if article.targets.len() > TARGETS_MAX { Err(Error::TooManyTargets) } else { Ok(article) }
}

/// The worker's whole life: confines the process, parses one article, and returns.
pub fn serve() -> io::Result<()> {
    let confined = shelf_confine::this_process().ok_or(Error::NoWorker);
    let (format, source): (Format, Bytes) = receive(io::stdin(), u32::MAX)?;
    send(io::stdout(), &confined.and_then(|()| parse(format, &source)))
}
