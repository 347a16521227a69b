//! `lanternshelf open`.

use std::{
    ffi::OsStr,
    io::{self, Write},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, bail, ensure};
use shelf_format::printable::printable_path;

use crate::{
    commands::start::{StartArgs, start},
    control::{Connection, Reply, Request, UNEXPECTED},
};

const OPENER: &str = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    start: StartArgs,
    /// Where the page saves files [default: the last choice, or your Downloads folder]
    #[arg(long, value_name = "FOLDER")]
    downloads: Option<PathBuf>,
    /// Only print the link
    #[arg(long)]
    no_browser: bool,
}

pub fn run(args: Args) -> Result<()> {
    let home = args.start.home.locate()?;
    let last_choice = home.save_folders().into_iter().next().filter(|folder| folder.is_dir());
    let downloads = args.downloads.or(last_choice).map_or_else(usual_downloads, Ok)?;
    let downloads = std::path::absolute(downloads)?;
    ensure!(
        downloads.is_dir(),
        "{} is not a folder. Check --downloads",
        printable_path(&downloads)
    );
    start(&args.start)?;
    let request = Request::Page { downloads: downloads.into() };
    let reply = Connection::open(&home, &request)?.finish(drop)?;
    let Reply::Page(link) = reply else { bail!(UNEXPECTED) };
    if args.no_browser || launch_browser(&link).is_err() {
        eprintln!("Open this link in a browser on this computer. It works once, for 10 minutes:");
    } else {
        eprintln!("If no page opens, paste this link into your browser. It works once:");
    }
    Ok(writeln!(io::stdout(), "{}", *link)?)
}

fn usual_downloads() -> Result<PathBuf> {
    let home = std::env::home_dir();
    // The desktop knows the folder's name in the user's language, and gives the home if not.
    let asked = Command::new("xdg-user-dir").arg("DOWNLOAD").output().ok();
    let named = asked.map(|it| PathBuf::from(OsStr::from_bytes(it.stdout.trim_ascii_end())));
    let named = named.filter(|named| Some(named) != home.as_ref());
    let usual = [named, home.as_ref().map(|home| home.join("Downloads")), home];
    let found = usual.into_iter().flatten().find(|folder| folder.is_dir());
    found.context("this user has no home folder. Name a folder to save in with --downloads")
}

/// Does not wait, since some openers run for as long as the browser does.
fn launch_browser(link: &str) -> io::Result<()> {
    let mut opener = Command::new(OPENER);
    opener.arg(link).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    opener.spawn().map(drop)
}
