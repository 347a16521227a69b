//! `fetch`.

use std::{
    ffi::OsString,
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use shelf_format::{
    folder::names_in,
    printable::{printable, printable_path},
};
use shelf_sdk::{browse::Link, home::Home, saving::SaveError};

use super::{bar::Bar, keys};
use crate::{
    commands::HomeArg,
    control::{self, Connection, Reply, Request, UNEXPECTED},
};

/// How long a fetch waits when the client has no socket to spare for it.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    /// The file or folder to create, once all of it is verified
    #[arg(long, short, value_name = "PATH")]
    output: PathBuf,
    /// Fetch just this file or subfolder of a folder or zip, named as `list` shows it
    #[arg(long, value_name = "NAME", allow_hyphen_values = true)]
    only: Option<OsString>,
    /// Replace the file at PATH, if there is one
    #[arg(long)]
    force: bool,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(
        args.output != Path::new("-"),
        "a fetch cannot go to standard output, where nothing can be held back until all is \
         verified. Give --output a path; ./- names a file called -"
    );
    let home = args.home.locate()?;
    let Link { key, path: linked } = read_link(&home)?;
    // Without its trailing slash, which a file could not be renamed to.
    let output: PathBuf =
        std::path::absolute(&args.output).context("--output needs a path")?.components().collect();
    ensure!(
        args.force || !output.symlink_metadata().is_ok_and(|found| found.is_file()),
        "{} already exists. Choose another --output, or add --force to replace it",
        printable_path(&output)
    );
    // The client has the umask of whoever started it, so it is told this command's.
    let umask = shelf_runtime::disk::umask();
    let only = args.only.map(|typed| within(&linked, "--only", typed)).transpose()?;
    let (key, only) = (key.expose_text(), only.or((!linked.is_empty()).then_some(linked)));
    let above = output.parent().unwrap_or(&output);
    // Some disks keep a folder's number only while it is open.
    let _open = above.read_dir();
    let folder =
        above.metadata().map_err(|cause| SaveError::Disk { output: output.clone(), cause })?;
    let (output, folder) = (output.into(), shelf_runtime::disk::place_of(&folder));
    let request = Request::Fetch { key, output, only, replace: args.force, umask, folder };
    let bar = Bar::new("Fetching", None);
    let renamed = loop {
        match Connection::open(&home, &request)?.finish(|step| bar.show(step))? {
            Reply::Fetched(renamed) => break renamed,
            Reply::ComeAgain => std::thread::sleep(ASK_AGAIN_AFTER),
            _ => bail!(UNEXPECTED),
        }
    };
    drop(bar);
    if !renamed.is_empty() {
        eprintln!("This disk cannot hold every name as it was published. It has:");
        renamed.iter().for_each(|line| eprintln!("  {line}"));
    }
    Ok(())
}

/// A path that was `typed` after `option`. It starts at the top, and must stay in what is `linked`.
pub(super) fn within(linked: &[u8], option: &str, typed: OsString) -> Result<Vec<u8>> {
    let (typed, shown) = (typed.into_encoded_bytes(), printable(linked));
    let is_in =
        |folder| Vec::from_iter(names_in(&typed)).starts_with(&Vec::from_iter(names_in(folder)));
    ensure!(
        is_in(linked) || is_in(shown.as_bytes()),
        "the link leads to \"{shown}\", and {option} names a path outside it. Start the path with \
         \"{shown}/\", or paste the key without its ?path=(…)"
    );
    Ok(typed)
}

pub(super) fn read_link(home: &Home) -> Result<Link> {
    if io::stdin().is_terminal() {
        // Spare the user from pasting a key for nothing.
        control::status(home)?;
    }
    keys::read_link()
}
