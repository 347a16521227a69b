//! The `client` commands.

use std::{
    fs::File,
    io::{self, Write},
    sync::mpsc,
    thread,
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
/// A client that has not answered by then gets a signal too.
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);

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
    /// Switch to the faster field lane for one hour or four, for a large fetch or publish
    Hold(super::hold::Args),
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
            let state = if status.has_slow_line() { "cannot keep up" } else { "is ready" };
            eprintln!(
                "The client {state} on the {} lane. It uses over {} a month until you stop it.",
                status.lane,
                ByteSize(monthly_bytes(status.lane)).display().si()
            );
            Ok(())
        }
        Command::Status { home, json } => show(&control::status(&home.locate()?)?, json),
        Command::Allowance(args) => super::allowance::run(&args),
        Command::Hold(args) => super::hold::run(&args),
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
    match status.ready && status.has_slow_line() {
        true => writeln!(out, "Ready:       partly: the connection is too slow for this lane")?,
        false => writeln!(out, "Ready:       {}", yes_or_no(status.ready))?,
    }
    writeln!(out, "Lane:        {}", status.lane)?;
    if let Some(hold) = status.hold {
        writeln!(out, "Hold:        field, {}", super::hold::describe(hold))?;
    }
    writeln!(out, "Speed:       {}/s", ByteSize(status.down_bytes_per_second).display().si())?;
    match (status.fast_seconds_left, status.visit_seconds_left) {
        _ if status.steady => writeln!(out, "Fast visit:  off")?,
        (0, 0) => writeln!(out, "Fast visit:  not now")?,
        (0, seconds) => {
            writeln!(out, "Fast visit:  up to {seconds} s more, only as cover")?;
            writeln!(out, "             Fetches take the steady lane, which hides less")?;
        }
        (seconds, _) => writeln!(out, "Fast visit:  up to {seconds} s more")?,
    }
    writeln!(out, "Proxy:       {}", status.proxy().unwrap_or("none"))?;
    if let Some(guards) = status.bridged_guards {
        writeln!(out, "Bridges:     to {guards} of the guards")?;
    }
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
        let lock = File::open(home.path().join("lock"));
        if let Some(error) = lock.err().filter(|it| it.kind() == io::ErrorKind::PermissionDenied) {
            let path = home.path().display();
            bail!("cannot tell whether a client runs in {path}: {error}. Do this as its owner");
        }
        eprintln!("No client is running in {}.", home.path().display());
        return Ok(());
    }
    let folder = [home.path()];
    if home.running() == Some(0) {
        // It runs in another container, where it could not be made to end. This says so.
        process::ask_to_stop(&folder)?;
    }
    let old_words = process::last_words(&home.log_path());
    // The answer tells how the last save went, which a full disk would keep out of the log.
    let ((report, answer), asked) = (mpsc::channel(), home.clone());
    thread::spawn(move || report.send(control::stop(&asked).map_err(|error| error.to_string())));
    let early = answer.recv_timeout(ANSWER_PATIENCE).ok();
    let needs_signal = match &early {
        Some(answer) => answer.as_ref().is_err_and(|error| !daemon::tells_of_failed_save(error)),
        // Windows has no signal that leaves a process time to save.
        None => cfg!(unix),
    };
    if needs_signal {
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
    let answer = early.or_else(|| answer.recv_timeout(ANSWER_PATIENCE).ok());
    let last_words = match answer {
        Some(Err(error)) if daemon::tells_of_failed_save(&error) => error,
        // A client that had to be signalled, as one of another version is, has only its log.
        _ => Some(process::last_words(&home.log_path()))
            .filter(|it| *it != old_words)
            .unwrap_or_default(),
    };
    ensure!(!daemon::tells_of_failed_save(&last_words), "the client has stopped, but {last_words}");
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
    // A client that is killed while it waits for a dead share keeps its lock. One that stops does not.
    if home.running().is_some() {
        process::ask_to_stop(&[home.path()])?;
        process::ended(&[home.path()], ANSWER_PATIENCE);
    }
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
