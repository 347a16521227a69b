//! `lanternshelf open`.

use std::{
    env,
    io::{self, Write},
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, bail, ensure};
use shelf_format::printable::printable_path;
use shelf_sdk::home::is_home;

use crate::{
    commands::start::{StartArgs, start_until},
    control::{Connection, Reply, Request, UNEXPECTED},
};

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

impl Args {
    /// What the program does with no arguments, if a `network.toml` lies beside it.
    pub fn for_double_click() -> Option<Self> {
        let beside = env::current_exe().ok()?.with_file_name("network.toml");
        let mut start = StartArgs::default();
        // Only the first time: a stray file must not move a client to another network.
        let is_new = !start.home.locate().is_ok_and(|home| is_home(home.path()));
        start.network = is_new.then(|| beside.clone());
        beside.is_file().then_some(Self { start, downloads: None, no_browser: false })
    }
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
    // A client that has since gone offline still has its stories and its transfers to show.
    // Kept stories need no guard at all, so their page does not wait for one.
    let has_kept = home.follows_path().exists();
    start_until(&args.start, if has_kept { |_| true } else { |status| status.settled })?;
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
    let home = env::home_dir();
    // The desktop knows the folder's name in the user's language, and gives the home if not.
    let asked = Command::new("xdg-user-dir").arg("DOWNLOAD").output().ok();
    let named = asked
        .map(|it| PathBuf::from(shelf_runtime::disk::name_from_bytes(it.stdout.trim_ascii_end())));
    let named = named.filter(|named| Some(named) != home.as_ref());
    let usual = [named, home.as_ref().map(|home| home.join("Downloads")), home];
    let found = usual.into_iter().flatten().find(|folder| folder.is_dir());
    found.context("this user has no home folder. Name a folder to save in with --downloads")
}

/// Does not wait, since some openers run for as long as the browser does.
fn launch_browser(link: &str) -> io::Result<()> {
    if !cfg!(target_os = "macos") {
        return open::that_detached(link);
    }
    // Other users can read a program's arguments, and here the page cannot tell who is calling.
    let mut script = Command::new("/usr/bin/osascript");
    let mut script = script.arg("-").stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?;
    let mut input = script.stdin.take().expect("its input is piped");
    writeln!(input, "open location \"{link}\"")
}
