//! `steward run`: starts a steward from its folder, and serves its metrics if asked to.

use std::{io, sync::Arc};

use anyhow::Result;
use shelf_net::identity::ServerId;
use shelf_runtime::{Reach, Threads, logging, process};
use shelf_server::steward::{Config, Steward};

use super::{Folder, gauges::Gauges};
use crate::metrics;

pub fn run(folder: Folder) -> Result<()> {
    let settings = folder.settings()?;
    metrics::check(settings.metrics)?;
    let _claim = process::PidFile::claim(folder.path())?;
    logging::use_file(&folder.log_path(), settings.log_level)?;
    let (identity, directory) = (Arc::new(folder.identity()?), folder.directory()?);
    let (id, network) = (ServerId::of(&identity), directory.network());
    let (ledger, journal) = (folder.ledger()?, folder.journal()?);
    let (mut queue, old_queue) = folder.queue()?;
    if network.steward(&id).is_none() {
        eprintln!("The network does not name {id} as a steward. It waits to be added.");
    }
    shelf_runtime::run(Threads::ONE, async |machine| {
        let host =
            machine.server_host(&identity, settings.listen, Reach::direct(network.private))?;
        let metrics_listener = metrics::listen(settings.metrics).await?;
        eprintln!("Listening on {}. The log is {}.", settings.listen, folder.log_path().display());
        if !old_queue.is_empty() {
            queue.add(&host, old_queue).await?;
        }
        let (for_roster, for_records) = (folder.clone(), folder.clone());
        let failed = |error| io::Error::other(format!("{error:#}"));
        let config = Config {
            identity,
            directory,
            is_blank: folder.is_blank(),
            save: Arc::new(move |it| for_roster.save(it).map_err(failed)),
            records: folder.records(),
            save_records: Arc::new(move |it| for_records.save_records(it).map_err(failed)),
            journal,
            unordered: folder.unordered(),
            queue,
            ledger,
            grows_in_steps: !settings.grow_at_once,
        };
        let _steward = Steward::start(host, config);

        let gauges = Gauges::new();
        if metrics_listener.is_some() {
            gauges.keep_fresh(folder, network.grace)?;
        }
        tokio::select! {
            stopped = process::service_stopped() => stopped,
            failed = metrics::serve(metrics_listener, move || gauges.text()) => failed,
        }
    })
}
