//! `lanternshelf server`: everything that a volunteer does.

mod ahead;
mod amounts;
mod apply;
mod audit;
mod bandwidth;
mod check;
mod folder;
mod init;
mod records;
mod resize;
mod serve;
mod settings;
mod status;
mod upgrade;

use std::{
    env, fs,
    io::{self, ErrorKind},
    net::{Ipv4Addr, Ipv6Addr},
    path::{self, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use shelf_runtime::{Threads, process};

pub use self::{
    amounts::{exact_rate, parse_rate, parse_size, rough_rate},
    bandwidth::Bandwidth,
    folder::Folder,
    settings::Settings,
    status::Report,
};
use crate::bridge::WebServer;

#[derive(clap::Args)]
pub struct Args {
    /// The server's folder [default: ~/lanternshelf-server]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a new server. With --operator, also apply to the stewards
    Init(init::Args),
    /// Ask the stewards to admit this server, or to list its new address, capacity, bandwidth or zone
    Apply(apply::Args),
    /// Run the server in the foreground
    Run,
    /// Show how the running server is doing. Fails if it is down, unlisted or has an alarm
    Status {
        /// Print JSON, with every counter. It then fails only if the server is down
        #[arg(long)]
        json: bool,
    },
    /// Check that the network can reach the server, and that it is admitted
    Check,
    /// Show everything that the server's disk and log would give up
    Audit,
    /// Hand every block to other servers, and say when it is safe to switch off
    Retire {
        /// Take blocks again from the next start
        #[arg(long)]
        cancel: bool,
    },
    /// Give the block store the capacity in server.toml, and keep its blocks
    Resize,
    /// Make a new, empty block store and keep the identity, as for a new disk
    Reset {
        /// Do it even if that destroys blocks
        #[arg(long)]
        yes: bool,
    },
    /// Say whether a version 0.2 network has room for the upgrade, and how much to add if not
    UpgradeCheck,
    /// Print what a web server needs to bring browsers to this guard, and to log none of them
    WebServer { server: WebServer },
    /// Print a systemd user unit that keeps the server running
    Unit,
}

pub fn run(args: Args) -> Result<()> {
    let dir = args.dir.or_else(|| Some(env::home_dir()?.join("lanternshelf-server")));
    let folder = &Folder::new(path::absolute(dir.context("give the server's folder with --dir")?)?);
    match args.command {
        Command::Init(args) => init::run(folder, args),
        Command::Apply(args) => shelf_runtime::run(Threads::ONE, async |machine| {
            apply::run(folder, &machine, args).await
        }),
        Command::Run => serve::run(folder),
        Command::Status { json } => status(folder, json),
        Command::Check => {
            shelf_runtime::run(Threads::ONE, async |machine| check::run(folder, &machine).await)
        }
        Command::Audit => audit::run(folder, &mut io::stdout()),
        Command::Retire { cancel: false } => {
            shelf_runtime::run(Threads::ONE, async |machine| folder.retire(&machine).await)
        }
        Command::Retire { cancel: true } => cancel_retirement(folder),
        Command::Resize => resize::run(folder),
        Command::Reset { yes } => reset(folder, yes),
        Command::UpgradeCheck => upgrade::check(folder),
        Command::WebServer { server } => print_web_settings(folder, server),
        Command::Unit => folder
            .settings()
            .and_then(|_| crate::unit::text("server", folder.path()))
            .map(|text| print!("{text}")),
    }
}

fn status(folder: &Folder, json: bool) -> Result<()> {
    let report = shelf_runtime::run(Threads::ONE, async |machine| folder.status(&machine).await)?;
    if json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
        ensure!(
            report.status.disk == shelf_server::holder::DiskState::Good,
            "the disk needs attention"
        );
        ensure!(report.alarms().is_empty(), "the server needs attention");
        ensure!(report.status.house.is_some(), "the stewards do not list this server");
    }
    Ok(())
}

fn print_web_settings(folder: &Folder, server: WebServer) -> Result<()> {
    let settings = folder.settings()?;
    let address = settings.web_address()?.with_context(|| {
        format!("first set web_address in {}", folder.file(folder::SETTINGS).display())
    })?;
    let mut listen = settings.listen;
    if listen.ip().is_unspecified() {
        listen.set_ip(if listen.is_ipv4() {
            Ipv4Addr::LOCALHOST.into()
        } else {
            Ipv6Addr::LOCALHOST.into()
        });
    }
    print!("{}", server.settings(&address, listen));
    Ok(())
}

fn cancel_retirement(folder: &Folder) -> Result<()> {
    folder.settings()?;
    match fs::remove_file(folder.file(folder::RETIRING)) {
        Ok(()) => println!("The server will take blocks again once you restart it."),
        Err(error) if error.kind() == ErrorKind::NotFound => println!("It was not retiring."),
        Err(error) => bail!("cannot write in {}: {error}", folder.path().display()),
    }
    Ok(())
}

fn reset(folder: &Folder, confirmed: bool) -> Result<()> {
    let settings = folder.settings()?;
    let _claim = process::PidFile::claim(folder.path())?;
    if !confirmed && folder.file(&settings.blocks).exists() {
        let survey = folder.scan(|_, _| {}).context("add --yes to destroy what the file holds")?;
        ensure!(
            survey.intact + survey.unreadable == 0,
            "this would destroy {} blocks. Hand them over with `lanternshelf server retire`, or \
             add --yes",
            survey.intact + survey.unreadable
        );
    }
    folder.wipe()?;
    let _ = fs::remove_file(folder.file(folder::RETIRING));
    println!("The block store is empty. Once the server runs, the network refills it.");
    Ok(())
}
