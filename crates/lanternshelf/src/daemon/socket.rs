//! The running client's end of the control socket.

use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use shelf_client::{Draft, Kind, Plan, Progress, PublishError, Ticket};
use shelf_format::FileKey;
use shelf_net::{awake, host::Pool, roster::NetworkFile};
use shelf_runtime::{
    disk,
    local::{Accepted, Listener},
};
use shelf_sdk::{
    Error, FetchError,
    browse::BrowseError,
    browse::Link,
    home::{Claim, Home, SOCKET},
    saving::{Destination, SaveError},
};
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadHalf},
    sync::{Mutex, mpsc, watch},
    time::{sleep, timeout},
};
use tokio_util::io::StreamReader;

use super::places::Places;
use crate::control::{self, REQUEST_BYTES_MAX, Reply, Request, TransferProgress};
use shelf_format::printable::printable_path;
use shelf_sdk::Service;
use shelf_web::Page;

const REQUEST_PATIENCE: Duration = Duration::from_secs(60);
/// Also how soon a killed command is noticed.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

const FINISHED_MAX: usize = 256;
const JUST_PUBLISHED: &str = "another command has just published this, and has printed its key. \
    Run this again to pay for a second copy";

/// A disk that takes longer is no proof that the home has gone.
const HOME_PATIENCE: Duration = Duration::from_secs(1);

/// How the last save went, once it is over.
pub type LastSave = Option<Result<(), String>>;

/// What the answers to all commands share.
pub struct Daemon {
    pub service: Arc<Service>,
    pub claim: Claim,
    pub page: Page,
    /// A command that has asked for a stop listens until it has its answer.
    pub last_save: watch::Sender<LastSave>,
    /// The publishes whose keys were printed last, and when.
    pub finished: Mutex<VecDeque<(Ticket, Instant)>>,
    pub places: Places,
}

pub fn bind(home: &Home) -> Result<Listener> {
    Listener::bind(home.path(), SOCKET).with_context(|| {
        format!("cannot make a socket in {}. Use another --home", home.path().display())
    })
}

pub async fn serve(mut listener: Listener, daemon: Arc<Daemon>) {
    while let Ok(place) = daemon.places.commands.clone().acquire_owned().await {
        let Ok(socket) = listener.accept().await else {
            sleep(REPORT_INTERVAL).await;
            continue;
        };
        let answering = answer(socket, daemon.clone());
        daemon.service.host().spawn(Pool::Work, async move {
            let _ = answering.await;
            drop(place);
        });
    }
}

/// Fails, and so drops the work, as soon as the command is gone.
async fn answer(socket: Accepted, daemon: Arc<Daemon>) -> io::Result<()> {
    let (service, mut stopping) = (&daemon.service, None);
    let (reader, mut writer) = tokio::io::split(socket);
    let progress = Progress::default();
    let (reply, mut replies) = mpsc::channel(1);
    let work = async {
        let result = perform(reader, &daemon, &mut stopping, &progress, &reply).await;
        let failure = |error: anyhow::Error| {
            let reply = if is_outage(&error) { Reply::Outage } else { Reply::Failed };
            reply(service.explain(&*error))
        };
        let _ = reply.send(result.unwrap_or_else(failure)).await;
        Ok(())
    };
    let report = async {
        loop {
            if let Ok(Some(reply)) = timeout(REPORT_INTERVAL, replies.recv()).await {
                writer.write_all(&control::frame(&reply)).await?;
                if !matches!(
                    reply,
                    Reply::SendAgain
                        | Reply::Rows(_)
                        | Reply::Hit { .. }
                        | Reply::Feed(control::feeds::FeedReply::Surcharge(_))
                ) {
                    return io::Result::Ok(());
                }
            }
            let step = TransferProgress {
                done: progress.done(),
                total: progress.total(),
                sealing: progress.sealing(),
            };
            writer.write_all(&control::frame(&Reply::Progress(step))).await?;
        }
    };
    futures::future::try_join(work, report).await.map(drop)
}

fn is_outage(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(PublishError::is_outage)
        || error.downcast_ref().is_some_and(FetchError::is_outage)
        || matches!(error.downcast_ref(), Some(BrowseError::Fetch(cause)) if cause.is_outage())
}

async fn perform(
    mut reader: ReadHalf<Accepted>,
    daemon: &Daemon,
    stopping: &mut Option<watch::Receiver<LastSave>>,
    progress: &Progress,
    interim: &mpsc::Sender<Reply>,
) -> Result<Reply> {
    let Daemon { service, claim, page, last_save, finished, places } = daemon;
    let body = awake::timeout(REQUEST_PATIENCE, control::receive(&mut reader, REQUEST_BYTES_MAX))
        .await??;
    let Some((&control::VERSION, request)) = body.split_first() else {
        bail!("the running client is another version of Lanternshelf. Stop it and start it again");
    };
    Ok(match control::decode(request)? {
        Request::Status => {
            // The socket moves with the home, a moment before this client sees that and ends.
            let claim = claim.clone();
            let is_lost = timeout(HOME_PATIENCE, service.host().blocking(move || claim.is_lost()));
            ensure!(is_lost.await != Ok(true), super::HOME_LOST);
            Reply::Status(service.status())
        }
        Request::Stop => {
            let saved = stopping.insert(last_save.subscribe());
            service.request_stop();
            let saved = saved.wait_for(Option::is_some).await?.clone();
            saved.transpose().map_err(anyhow::Error::msg)?;
            Reply::Status(service.status())
        }
        Request::Network(text) => {
            let file = service.host().blocking(move || NetworkFile::parse(&text)).await?;
            service.learn_from(&file).await?;
            Reply::Status(service.status())
        }
        Request::Way(wanted) => {
            anyhow::ensure!(wanted == service.way(), crate::control::OTHER_SETTINGS);
            Reply::Status(service.status())
        }
        Request::Hold(span) => {
            match span {
                Some(span) => _ = service.hold_field(span).await?,
                None => service.cancel_hold().await?,
            }
            Reply::Status(service.status())
        }
        Request::Refresh => {
            service.refresh_allowance().await;
            Reply::Status(service.status())
        }
        Request::Fetch { key, output, only, replace, umask, folder } => {
            let Ok(_place) = places.fetches.try_acquire() else { return Ok(Reply::ComeAgain) };
            let to = Destination { path: output.into(), only, replace, umask };
            let above = to.path.parent().unwrap_or(&to.path).to_owned();
            let ours = service.host().blocking(move || above.metadata());
            let ours = awake::timeout(REQUEST_PATIENCE, ours).await;
            let ours = ours.map_err(|_| SaveError::Silent(to.path.clone()))?;
            ensure!(
                folder.is_none() || ours.ok().as_ref().and_then(disk::place_of) == folder,
                "the client does not see the folder of {} as this command does, since one of them \
                 runs in a container or sandbox. Save it in a folder that both share",
                printable_path(&to.path)
            );
            let key = FileKey::find(&key)?;
            let _saving = places.saves.acquire().await?;
            fetch(service, &key, to, progress).await?
        }
        Request::List { key, inside } => {
            let Link { key, path } = Link::find(&key)?;
            super::listing::answer(&service.browse(&key).await?, &path, inside, interim).await?
        }
        Request::Search { key, words, limit, with_snippets } => {
            let Link { key, path } = Link::find(&key)?;
            let browser = service.browse(&key).await?;
            super::search::answer(&browser, &path, &words, limit, with_snippets, interim).await?
        }
        Request::Base { key, with_pieces } => {
            let browser = service.browse(&FileKey::find(&key)?).await?;
            let publication = browser.publication();
            publication.ensure_base()?;
            let pieces = if with_pieces { publication.base().await? } else { Default::default() };
            Reply::Base(pieces, browser.index_numbers().await?)
        }
        Request::Stripes { key } => {
            Reply::Stripes(service.client().stripes(&FileKey::find(&key)?).await?)
        }
        Request::Check { key } => {
            Reply::Checked(service.client().check(&FileKey::find(&key)?).await?)
        }
        Request::Publish {
            name,
            folder,
            ticket,
            reuse,
            due_max,
            stored_bytes_min,
            stand_out,
            base,
        } => {
            let kind = if folder { Kind::Folder } else { Kind::File };
            let mut draft =
                Draft { stored_bytes_min, ticket, reuse, due_max, ..Draft::new(name, kind) };
            if let Some(key) = base {
                let publication = service.client().open(&FileKey::find(&key)?).await?;
                draft.base = Some(Arc::new(publication.base().await?));
            }
            let (reader, mut is_unread) = (&Mutex::new(reader), true);
            // Only a pipe has no ticket, and it cannot be sent twice.
            let open = || {
                let comes = std::mem::take(&mut is_unread)
                    || ticket.is_some() && interim.try_send(Reply::SendAgain).is_ok();
                comes.then(|| chunks(reader))
            };
            let client = service.client().standing_out(stand_out);
            let key = client.publish_from(draft, open, progress).await?;
            service.note_finished(ticket).await;
            Reply::Published(key.expose_text())
        }
        Request::Cost { stripes, ticket, reuse, age } => {
            let asked_at = Instant::now();
            let cost = service.client().cost(&Plan::reusing(stripes, ticket, reuse)).await?;
            let is_rival =
                |&(it, at): &(Ticket, Instant)| Some(it) == ticket && at + age > asked_at;
            ensure!(!finished.lock().await.iter().any(is_rival), JUST_PUBLISHED);
            Reply::Cost(cost)
        }
        Request::Replaced { from, to } => {
            service.client().hand_over_checkpoint(from, to).await?;
            Reply::Status(service.status())
        }
        Request::KeyPrinted { ticket } => {
            let mut finished = finished.lock().await;
            finished.truncate(FINISHED_MAX);
            finished.push_front((ticket, Instant::now()));
            drop(finished);
            service.remove_checkpoint(&ticket).await;
            Reply::Status(service.status())
        }
        Request::Feed(request) => {
            Reply::Feed(control::feeds::answer(service, request, interim).await?)
        }
        Request::Page { downloads } => Reply::Page(page.link(service, downloads.into()).await?),
    })
}

async fn fetch(
    service: &Service,
    key: &FileKey,
    to: Destination,
    progress: &Progress,
) -> Result<Reply> {
    let kept = service.partial_path(key, &to)?;
    let mut reason = match service.save_typed(key, to, progress).await {
        Ok(renamed) => {
            return Ok(Reply::Fetched(renamed.iter().map(ToString::to_string).collect()));
        }
        Err(error @ Error::Fetch(FetchError::NotFound | FetchError::Unreachable))
            if service.feeds().stories_with(key).iter().any(|story| story.keys.len() > 1) =>
        {
            let copies = "A followed feed lists other copies, in `lanternshelf stories --json`";
            format!("{}\n{copies}", service.explain(&error))
        }
        Err(error @ Error::Save(SaveError::Silent(_))) => {
            bail!(
                "{error}\nWhat arrived may be in {}. Repeat the command to resume, or delete that",
                printable_path(&kept)
            )
        }
        Err(error) => service.explain(&error),
    };
    let look = service.host().blocking(move || kept.exists().then_some(kept));
    if let Ok(Some(kept)) = awake::timeout(REQUEST_PATIENCE, look).await {
        let kept = printable_path(&kept);
        reason +=
            &format!("\nWhat arrived is in {kept}. Repeat the command to resume, or delete that");
    }
    Ok(Reply::Failed(reason))
}

/// The source of a publish. Only an empty chunk ends it, so a killed command publishes nothing.
fn chunks(reader: &Mutex<ReadHalf<Accepted>>) -> impl AsyncRead + Unpin + Send {
    let chunks = stream::try_unfold(reader, |reader| async move {
        let body = control::receive(&mut *reader.lock().await, REQUEST_BYTES_MAX).await?;
        let chunk: Bytes = control::decode(&body)?;
        io::Result::Ok((!chunk.is_empty()).then_some((chunk, reader)))
    });
    StreamReader::new(chunks.fuse().boxed())
}
