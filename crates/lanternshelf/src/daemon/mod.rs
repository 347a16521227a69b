//! The background process: a [`Service`], with the control socket as its way in.
//!
//! A transfer never starts or stops the process, so nothing that a user does shows on its link.

mod listing;
mod places;
mod search;
mod socket;

use std::{future::pending, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, bail};
use futures::future::join3;
use shelf_runtime::{Threads, logging, process};
use shelf_sdk::{
    Service,
    home::{Claim, Home},
};
use tokio::time::timeout;

pub const NOT_KEPT: &str = "the latest follows and stories were not kept";
const NOT_ERASED: &str =
    "its home shows what it has published until it is started with room on the disk";
const HOME_LOST: &str = "the client's home has been deleted or moved";
/// For the answers to commands that have asked for the stop.
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
const HOME_CHECK: Duration = Duration::from_secs(1);

/// Whether an answer, or a line of the log, says that the last save has failed.
pub fn tells_of_failed_save(text: &str) -> bool {
    [NOT_KEPT, NOT_ERASED].iter().any(|words| text.contains(words))
}

/// Runs the client in this process until it is told to stop.
pub fn run(home: Home, offline: bool) -> Result<()> {
    home.network()?.context("this home has no network. Use `client start`")?;
    process::run_as_owner(home.path())?;
    // It outlasts the service, so that `client stop` waits for the last write.
    let claim = home.claim()?;
    logging::use_file(&home.log_path(), log::LevelFilter::Warn)?;
    // A second worker keeps a small fetch moving while a fast lane keeps the first one busy.
    let is_fast = home.settings()?.lane.down_rate() > 1 << 20;
    let work = if is_fast { Threads::cores().min(4) } else { 1 };
    shelf_runtime::run(Threads { paced: 1, work }, async |machine| {
        machine.put_beat_first();
        let listener = socket::bind(&home)?;
        let service = Service::start_claimed(&machine, claim.clone(), offline)?;
        let (page, last_save, finished) = Default::default();
        let daemon = socket::Daemon {
            service: service.clone(),
            claim: claim.clone(),
            page,
            last_save,
            finished,
            places: places::Places::within(process::descriptors_max()),
        };
        let daemon = Arc::new(daemon);
        let mut commands = Box::pin(socket::serve(listener, daemon.clone()));
        tokio::select! {
            biased;
            // Nothing could find this client to stop it, and it has nowhere to save.
            () = until_lost(claim.clone()) => bail!(HOME_LOST),
            stopped = process::stop_requested() => stopped?,
            () = service.stop_requested() => {}
            _ = join3(service.ready(), &mut commands, service.maintain()) => {}
        }
        service.client().carrier().hang_up();
        let erased = match service.client().wallet() {
            Some(wallet) => wallet.finish_erasing().await.context(NOT_ERASED),
            None => Ok(()),
        };
        let kept = match (service.save_follows().await.context(NOT_KEPT), erased) {
            (Err(error), Err(_)) => Err(error.context(NOT_ERASED)),
            (kept, erased) => kept.and(erased),
        };
        let saved = service.save_roster();
        let told = kept.as_ref().copied().map_err(|error| format!("{error:#}"));
        daemon.last_save.send_replace(Some(told));
        if kept.is_err() {
            // A client that was frozen may have seen the signal before the request.
            let _ = timeout(ANSWER_PATIENCE, &mut commands).await;
        }
        let _ = timeout(ANSWER_PATIENCE, daemon.last_save.closed()).await;
        drop(commands);
        claim.release();
        kept?;
        Ok(saved?)
    })
}

/// It looks on a thread of its own, since the home's disk may hang.
fn until_lost(home: Claim) -> impl Future<Output = ()> {
    let (report, lost) = tokio::sync::oneshot::channel();
    let _ = thread::Builder::new().name("home".into()).spawn(move || {
        while !home.is_lost() {
            thread::sleep(HOME_CHECK);
        }
        report.send(())
    });
    async {
        if lost.await.is_err() {
            pending().await
        }
    }
}
