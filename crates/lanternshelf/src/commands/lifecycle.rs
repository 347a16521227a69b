//! The `client` commands.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use shelf_runtime::process;
use shelf_sdk::{Status, home::Home, monthly_bytes};

use super::{
    start::{StartArgs, start, take_turn, warn},
    terminal::Terminal,
};
use crate::{commands::HomeArg, control, daemon};

/// Enough to write the largest file of kept stories to a slow memory card.
const SAVE_PATIENCE: Duration = Duration::from_secs(15 * 60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start the client in the background, and wait until it can fetch. Settings are remembered
    Start(StartArgs),
    /// Say whether the client is ready
    Status {
        #[command(flatten)]
        home: HomeArg,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Show how much the pass may still publish, or refresh that after a raise
    Allowance(super::allowance::Args),
    /// Stop the client, and save what is kept. Its transfers end, and can be resumed later
    Stop(HomeArg),
    /// Stop the client and erase its home: settings, pass, allowance, guards and unfinished publishes
    Erase {
        #[command(flatten)]
        home: HomeArg,
        /// Do not ask first
        #[arg(long, short)]
        yes: bool,
    },
    /// Run the client in the foreground with its remembered settings, for a service manager
    Run {
        #[command(flatten)]
        home: HomeArg,
        /// Open no connection
        #[arg(long)]
        offline: bool,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Start(args) => {
            let status = start(&args)?;
            if status.offline {
                return Ok(());
            }
            eprintln!(
                "The client is ready on the {} lane. It uses over {} a month until you stop it.",
                status.lane,
                ByteSize(monthly_bytes(status.lane)).display().si()
            );
            Ok(())
        }
        Command::Status { home, json } => show(&control::status(&home.locate()?)?, json),
        Command::Allowance(args) => super::allowance::run(&args),
        Command::Stop(home) => stop(&home.locate()?),
        Command::Erase { home, yes } => erase(&home.locate()?, yes),
        Command::Run { home, offline } => daemon::run(home.locate()?, offline),
    }
}

fn show(status: &Status, json: bool) -> Result<()> {
    let mut out = io::stdout();
    if json {
        return Ok(writeln!(out, "{}", serde_json::to_string(status)?)?);
    }
    let yes_or_no = |yes| if yes { "yes" } else { "no" };
    writeln!(out, "Ready:       {}", yes_or_no(status.ready))?;
    writeln!(out, "Lane:        {}", status.lane)?;
    writeln!(out, "Speed:       {}/s", ByteSize(status.down_bytes_per_second).display().si())?;
    match status.fast_seconds_left {
        0 if status.steady => writeln!(out, "Fast start:  off")?,
        0 => writeln!(out, "Fast start:  not now")?,
        seconds => writeln!(out, "Fast start:  up to {seconds} s more")?,
    }
    writeln!(out, "Proxy:       {}", status.socks5.as_deref().unwrap_or("none"))?;
    writeln!(out, "Servers:     {}", status.servers)?;
    writeln!(out, "Can publish: {}", yes_or_no(status.can_publish))?;
    if let Some(allowance) = &status.allowance {
        writeln!(out, "Allowance:   {allowance}")?;
    }
    writeln!(out, "Process:     {}", status.pid)?;
    warn(status);
    Ok(())
}

fn stop(home: &Home) -> Result<()> {
    if home.running().is_none() {
        eprintln!("No client is running in {}.", home.path().display());
        return Ok(());
    }
    let folder = [home.path()];
    // Windows has no signal that leaves a process time to save.
    if !(cfg!(windows) && control::stop(home).is_ok()) {
        process::ask_to_stop(&folder)?;
    }
    if !process::ended(&folder, process::STOP_PATIENCE) {
        if !home.follows_path().exists() {
            return process::kill(&folder);
        }
        eprintln!("Waiting for the client to save the follows and stories.");
        if !process::ended(&folder, SAVE_PATIENCE) {
            process::kill(&folder)?;
            bail!("the client did not end and was killed, so {}. Check the disk", daemon::NOT_KEPT);
        }
    }
    let last_words = process::last_words(&home.log_path());
    if last_words.contains(daemon::NOT_KEPT) {
        eprintln!("warning: {last_words}");
    }
    Ok(())
}

fn erase(home: &Home, yes: bool) -> Result<()> {
    let path = home.path().display();
    ensure!(home.exists(), "{path} is not a client's home, so nothing was erased. Check --home");
    if !yes {
        let terminal = Terminal::open();
        let terminal =
            terminal.context("there is no terminal to ask on, so nothing was erased. Add --yes")?;
        ensure!(terminal.confirm(&format!("Erase the client in {path}?"))?, "nothing was erased");
    }
    let turn = take_turn(home)?;
    // A disk that has no room for a lock has no client either.
    let has_run = ["lock", "pid"].iter().any(|name| home.path().join(name).exists());
    let claim = has_run.then(|| process::PidFile::seize(home.path())).transpose()?;
    home.forget_network()?;
    drop(claim);
    home.erase()?;
    drop(turn);
    // On Windows the turn is a file in the folder.
    let _ = std::fs::remove_dir(home.path());
    eprintln!("Erased. Fetched files stay, and only disk encryption hides deleted data for sure.");
    Ok(())
}
