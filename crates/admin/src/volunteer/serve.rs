//! `server run`.

use std::{
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use shelf_net::{
    host::Host,
    identity::ServerId,
    roster::{Directory, House},
    rpc::Peers,
};
use shelf_runtime::{Reach, RecordsAt, files, logging, process};
use shelf_server::{
    Config, Server, gossip, plan::with_headers, savings::SavingsFile, spares::EarlierRoster,
};
use shelf_store::Store;
use tokio::time::sleep;

use super::{
    Folder, Settings,
    folder::{EARLIER_ROSTER, RETIRING, SAVINGS},
    records, resize, upgrade,
};
use crate::metrics;

/// The names of gauges, which `server status` reads.
pub const OVER_CAPACITY: &str = "capacity_alarm";
pub const ROSTER_UNSAVED: &str = "roster_alarm";
pub const RECORDS_FAILING: &str = "records_alarm";

/// The stewards' lists of one change arrive close together, and are saved together.
const ROSTER_SAVE_DELAY: Duration = Duration::from_secs(10);
const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Serves until told to stop.
pub fn run(folder: &Folder) -> Result<()> {
    let settings = folder.settings()?;
    let _claim = unless_unwritable(process::PidFile::claim(folder.path()))?;
    unless_unwritable(logging::use_file(&folder.log_path(), settings.log_level))?;
    files::remove_drafts(folder.path());
    if let Err(error) = super::ahead::Ahead::settle(folder, &settings) {
        log::warn!("a finished request to the stewards is still noted: {error:#}");
    }
    shelf_format::forgo_large_tables();
    let identity = Arc::new(folder.identity()?);
    let directory = folder.directory(&settings)?;
    let fitted = resize::fit_capacity(folder, &settings);
    let store = Arc::new(folder.open_store(&settings, &identity)?);
    if let Err(error) = fitted {
        log::warn!("the block store cannot make room for the other files: {error:#}");
    }
    let notices = folder.open_notices(&settings, &identity)?;
    let spent = folder.open_spent(&settings, &identity)?;
    let passes_capacity = resize::passes_capacity(folder, &settings);
    let savings = SavingsFile::open(Arc::new(RecordsAt(folder.file(SAVINGS))));
    let earlier_roster = EarlierRoster::open(Arc::new(RecordsAt(folder.file(EARLIER_ROSTER))));
    drop(folder.lock_port());

    shelf_runtime::run(settings.threads(), |machine| async move {
        let metrics_listener = metrics::listen(settings.metrics).await?;
        let reach = Reach::direct(directory.network().private);
        let limits = settings.limits();
        if let Some(quota) = settings.bandwidth.and_then(|it| it.quota(&limits)) {
            machine.traffic().limit(quota);
        }
        let host = machine.server_host(&identity, settings.listen, reach)?;
        let mut registry = Registry::with_prefix(metrics::PREFIX);
        machine.traffic().register(&mut registry);
        metrics::StartTime::now().register(&mut registry);
        let (over_capacity, roster_unsaved) = (Gauge::<i64>::default(), Gauge::default());
        over_capacity.set(passes_capacity.into());
        registry.register(
            OVER_CAPACITY,
            "1 while the files pass the capacity",
            over_capacity.clone(),
        );
        registry.register(
            ROSTER_UNSAVED,
            "1 while the roster cannot be saved",
            roster_unsaved.clone(),
        );
        let (files, records_failing) = ([notices.health(), spent.health()], Gauge::default());
        records::keep_probing(files.clone())?;
        registry.register(
            RECORDS_FAILING,
            "1 while `notices` or `spent` fails or hangs",
            records_failing.clone(),
        );
        let store_freed = Gauge::<i64>::default();
        registry.register(
            "store_freed",
            "1 once a guard has given its disk back",
            store_freed.clone(),
        );
        let peers = Peers::new(host.clone(), ServerId::of(&identity));
        let config = Config {
            identity,
            directory: directory.clone(),
            store: store.clone(),
            notices,
            spent,
            earlier_roster,
            limits,
        };
        let server = Arc::new(Server::start_with(host.clone(), config, registry));
        server.admit_bridges_except(settings.revoked_bridges()?);
        if let Some(quota) = machine.traffic().quota().cloned() {
            server.keep_savings(savings, move |bytes| quota.release(with_headers(bytes)));
        }
        let own = folder.clone();
        server.read_request_with(move || super::apply::last_request(&own));
        if folder.file(RETIRING).exists() {
            server.retire();
        }
        log::info!("started, version {}", env!("CARGO_PKG_VERSION"));
        if io::IsTerminal::is_terminal(&io::stderr()) {
            eprintln!("Serving on {}. The log is {}", settings.listen, folder.log_path().display());
        }
        let blocks = folder.file(&settings.blocks);
        let watch = async {
            let freed = loop {
                tokio::select! {
                    lost = watch_store(&host, &blocks) => return lost,
                    () = drained(&server, &store, &directory, &peers, &host) => {}
                }
                let (own, store) = (folder.clone(), store.clone());
                let free = move || store.give_up(|| upgrade::free_disk(&own));
                if let Some(outcome) = host.blocking(free).await {
                    break outcome;
                }
            };
            match freed {
                Ok(()) => {
                    store_freed.set(1);
                    log::info!("a guard stores no blocks, so the block store's space is free again")
                }
                Err(error) => log::warn!("the empty block store still takes its space: {error:#}"),
            }
            watch_store(&host, &blocks).await
        };
        let measured = server.clone();
        tokio::select! {
            biased;
            stopped = process::service_stopped() => stopped.inspect(|()| log::info!("stopped")),
            lost = watch => lost,
            failed = metrics::serve(metrics_listener, move || measured.metrics_text()) => failed,
            never = records::watch(files, &records_failing) => never,
            never = end_capacity_alarm(&host, folder, &settings, &over_capacity) => never,
            never = keep_roster_saved(&host, folder, &settings, &directory, &roster_unsaved) => never,
        }
    })
}

/// A file system that is full or has turned read-only still holds blocks that others need.
fn unless_unwritable<T>(outcome: Result<T>) -> Result<Option<T>> {
    use ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    const UNWRITABLE: [ErrorKind; 4] =
        [ReadOnlyFilesystem, PermissionDenied, StorageFull, QuotaExceeded];
    let kind = |error: &anyhow::Error| error.downcast_ref::<io::Error>().map(io::Error::kind);
    match outcome {
        Err(error) if kind(&error).is_some_and(|kind| UNWRITABLE.contains(&kind)) => {
            log::warn!("{error:#}. Carrying on");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

/// Returns once this is a guard whose store takes space and holds nothing.
async fn drained(
    server: &Server,
    store: &Store,
    directory: &Directory,
    peers: &Peers,
    host: &Host,
) {
    let is_drained =
        || store.slots() > 1 && store.is_unused() && server.status().house == Some(House::Guard);
    loop {
        while !is_drained() {
            sleep(STORE_CHECK_INTERVAL).await;
        }
        // The saved roster may be from before the stewards made this server a holder.
        let heard = gossip::catch_up(directory, peers, &mut host.rng()).await.len();
        if heard >= directory.network().majority() && is_drained() {
            return;
        }
        sleep(directory.network().grace).await;
    }
}

/// Fails once `path` is no longer the file that was opened, whose blocks would go with this process.
async fn watch_store(host: &Host, path: &Path) -> Result<()> {
    let look = || {
        let path = path.to_owned();
        host.blocking(move || path.metadata().map(|file| ((file.dev(), file.ino()), file.len())))
    };
    let (opened, length) = look().await?;
    loop {
        sleep(STORE_CHECK_INTERVAL).await;
        match look().await {
            // `server resize` extends it beside the running server.
            Ok((file, now)) if file == opened && now >= length => {}
            // A failing disk has an alarm of its own, and may still serve.
            Err(error) if error.kind() != ErrorKind::NotFound => {}
            _ => {
                log::error!("ALARM: the block store has gone. Stopping");
                bail!("{} was removed, replaced or unmounted. Check its disk", path.display());
            }
        }
    }
}

/// `notices` and `spent` shrink once the server has forgotten enough of what they hold.
async fn end_capacity_alarm(
    host: &Host,
    folder: &Folder,
    settings: &Settings,
    alarm: &Gauge,
) -> Result<()> {
    if alarm.get() == 1 {
        log::error!("ALARM: the files pass the capacity");
    }
    while alarm.get() == 1 {
        sleep(STORE_CHECK_INTERVAL).await;
        let (folder, settings) = (folder.clone(), settings.clone());
        alarm.set(host.blocking(move || resize::passes_capacity(&folder, &settings)).await.into());
    }
    std::future::pending().await
}

async fn keep_roster_saved(
    host: &Host,
    folder: &Folder,
    settings: &Settings,
    directory: &Directory,
    alarm: &Gauge,
) -> Result<()> {
    let (folder, settings, alarm) = (folder.clone(), settings.clone(), alarm.clone());
    directory.keep_on_disk(host, move |file| {
        let outcome = folder.save_roster(&settings, file);
        if let (0, Err(error)) = (alarm.set(outcome.is_err().into()), &outcome) {
            log::error!("ALARM: the roster cannot be saved: {error:#}");
        }
        outcome.map_err(io::Error::other)
    });
    let mut saved = 0;
    loop {
        directory.changed(saved).await;
        sleep(ROSTER_SAVE_DELAY).await;
        let generation = directory.generation();
        if directory.save().await.is_ok() {
            saved = generation;
        }
    }
}
