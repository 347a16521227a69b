//! Sends a source to the running client.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Result, bail};
use shelf_client::{Draft, Kind};
use shelf_format::FileKey;
use shelf_sdk::{
    Allowance,
    home::Home,
    source::{HeldPipe, Source, SourceError},
};
use shelf_summary as summary;
use zeroize::Zeroizing;

use super::cost::tokens_max;
use crate::{
    commands::bar::{Bar, StepsBar},
    control::{self, Connection, Outage, Reply, Request, UNEXPECTED, Uploader},
};

const READY_CHECK: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(16);

/// A source, and all that it gave if it is a pipe that must be paid for.
pub(super) struct Upload {
    pub(super) source: Source,
    pub(super) held: Option<HeldPipe>,
    pub(super) base: Option<FileKey>,
}

/// Reads a pipe to its end, so that nothing is spent on one that fails or does not fit.
pub(super) fn hold(
    home: &Home,
    source: &Source,
    allowance: &Allowance,
) -> Result<HeldPipe, SourceError> {
    let stripes_max = tokens_max(allowance).map_or(usize::MAX, |tokens| tokens as usize);
    HeldPipe::fill(home.path(), &source.name, stripes_max, |keep| {
        summary::read_refusing_packed_secrets(source, home, keep)
    })
}

/// Runs `step` again after each outage, once the client is ready.
pub(super) fn through_outages<T>(home: &Home, mut step: impl FnMut() -> Result<T>) -> Result<T> {
    let mut pause = READY_CHECK;
    loop {
        match step() {
            Err(error) if error.is::<Outage>() => eprintln!("warning: {error:#}\nStill trying."),
            outcome => return outcome,
        }
        // A step can fail at once while the client stays ready.
        thread::sleep(pause);
        pause = PAUSE_MAX.min(2 * pause);
        while !control::status(home)?.ready {
            thread::sleep(READY_CHECK);
        }
    }
}

/// After each outage it goes on as a repeated command would.
pub(super) fn publish_through_outages(
    home: &Home,
    upload: &Arc<Upload>,
    draft: Draft,
    stand_out: bool,
) -> Result<Zeroizing<String>> {
    let (due_max, is_rationed) = (draft.due_max, control::status(home)?.allowance.is_some());
    let redraft = || {
        upload.source.ensure_unchanged()?;
        anyhow::Ok(Draft { due_max, ..upload.source.draft(home, is_rationed)? })
    };
    let mut first = Some(draft);
    through_outages(home, || {
        publish(home, upload, first.take().map_or_else(redraft, Ok)?, stand_out)
    })
}

/// Sends the source to the running client, as often as it asks, and waits for the key.
pub(super) fn publish(
    home: &Home,
    upload: &Arc<Upload>,
    draft: Draft,
    stand_out: bool,
) -> Result<Zeroizing<String>> {
    let Draft { name, kind, ticket, reuse, due_max, stored_bytes_min, .. } = draft;
    let request = Request::Publish {
        name,
        folder: kind == Kind::Folder,
        ticket,
        reuse,
        due_max,
        stored_bytes_min,
        stand_out,
        base: upload.base.as_ref().map(FileKey::expose_text),
    };
    let mut connection = Connection::open(home, &request)?;
    let bar = Bar::new("Publishing", upload.source.size());
    let ((report, source_error), (_running, running)) = (mpsc::channel(), mpsc::channel());
    let uploader = connection.uploader();
    let fail = move |error| {
        let _ = report.send(error);
        uploader.abort();
    };
    let (watched, on_change) = (upload.clone(), fail.clone());
    thread::spawn(move || watched.source.wait_for_change(&running).map(on_change));
    loop {
        send(home.clone(), upload.clone(), connection.uploader(), fail.clone());
        let reply = connection.next(|step| bar.show(step));
        if let Ok(error) = source_error.try_recv() {
            return Err(error.into());
        }
        match reply? {
            Reply::Published(key) => {
                drop(bar);
                let _bar = StepsBar::start(upload.source.steps());
                upload.source.ensure_unchanged()?;
                return Ok(key);
            }
            Reply::SendAgain => {}
            _ => bail!(UNEXPECTED),
        }
    }
}

/// Sends the whole source on a thread that is never joined, since a pipe may stay silent after
/// the client has refused.
fn send(
    home: Home,
    upload: Arc<Upload>,
    uploader: Uploader,
    fail: impl FnOnce(SourceError) + Send + 'static,
) {
    thread::spawn(move || {
        let end = |()| uploader.send(Vec::new()).map_err(SourceError::Cancelled);
        // A failure to send is the client's to explain.
        let send = |chunk| uploader.send(chunk);
        let read = match &upload.held {
            Some(held) => held.read_chunks(send),
            None => summary::read_refusing_packed_secrets(&upload.source, &home, send),
        };
        if let Err(error) = read.and_then(end)
            && !matches!(error, SourceError::Cancelled(_))
        {
            fail(error);
        }
    });
}
