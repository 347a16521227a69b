//! `client allowance`.

use std::io::{self, Write};

use anyhow::{Result, bail, ensure};
use shelf_client::wallet::DrawState;

use crate::{
    commands::HomeArg,
    control::{self, Connection, Reply, Request, UNEXPECTED},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    /// Ask the stewards now, as after a raise. They learn that you are online
    #[arg(long)]
    refresh: bool,
    /// Print one JSON object, or null for a pass that has no limit
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let home = args.home.locate()?;
    let mut status = control::status(&home)?;
    ensure!(status.has_pass, "this client has no pass. Start it with --pass FILE");
    if args.refresh {
        eprintln!("Asking the stewards, on a circuit of its own. That can take half a minute.");
        let Reply::Status(fresh) = Connection::open(&home, &Request::Refresh)?.finish(drop)? else {
            bail!(UNEXPECTED)
        };
        status = fresh;
    }
    let mut out = io::stdout();
    match &status.allowance {
        allowance if args.json => writeln!(out, "{}", serde_json::to_string(allowance)?)?,
        Some(allowance) => {
            writeln!(out, "Allowance: {allowance}\nPass:      {}", allowance.pass_id)?
        }
        None => writeln!(out, "This pass has no limit.")?,
    }
    for warning in status.allowance_warnings() {
        eprintln!("warning: {warning}");
    }
    let is_unheard =
        status.allowance.as_ref().is_some_and(|it| it.supply == DrawState::Unreachable);
    if status.has_slow_line() {
        ensure!(!(args.refresh && is_unheard), "{}", status.trouble());
        eprintln!("warning: {}", status.trouble());
    }
    ensure!(!(args.refresh && is_unheard), "too few stewards answered, so that may be out of date");
    Ok(())
}
