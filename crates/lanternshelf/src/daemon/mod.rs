//! The background process: a [`Service`], with the control socket as its way in.
//!
//! A transfer never starts or stops the process, so nothing that a user does shows on its link.

mod socket;

use anyhow::{Context, Result};
use futures::future::join3;
use shelf_runtime::{Threads, disk, logging, process};
use shelf_sdk::{Service, home::Home};

/// What `client stop` looks for in the log.
pub const NOT_KEPT: &str = "the latest follows and stories were not kept";

/// Runs the client in this process until it is told to stop.
pub fn run(home: Home, offline: bool) -> Result<()> {
    home.network()?.context("this home has no network. Use `client start`")?;
    let _claim = process::PidFile::claim(home.path())?;
    disk::make_private(&home.path().join("pid"))?;
    logging::use_file(&home.log_path(), log::LevelFilter::Warn)?;
    // A second worker keeps a small fetch moving while a fast lane keeps the first one busy.
    let is_fast = home.settings()?.lane.down_rate() > 1 << 20;
    let work = if is_fast { Threads::cores().min(4) } else { 1 };
    shelf_runtime::run(Threads { paced: 1, work }, async |machine| {
        let listener = socket::bind(&home)?;
        let start = if offline { Service::start_offline } else { Service::start };
        let service = start(&machine, home)?;
        let commands = socket::serve(listener, service.clone());
        tokio::select! {
            biased;
            stopped = process::stop_requested() => stopped?,
            () = service.stop_requested() => {}
            _ = join3(service.ready(), commands, service.maintain()) => {}
        }
        let kept = service.save_follows().await;
        let saved = service.save_roster();
        kept.context(NOT_KEPT)?;
        Ok(saved?)
    })
}
