//! `publish`. This process reads the source, so pipes and the user's own permissions just work.

use std::{
    ffi::OsString,
    io::{self, Write},
    path::PathBuf,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use shelf_client::PublishError;
use shelf_format::layout::NAME_BYTES_MAX;
use shelf_sdk::{
    home::Home,
    source::{Source, SourceError},
};
use shelf_summary as summary;
use zeroize::Zeroizing;

use super::{
    bar::Bar,
    terminal::{self, Terminal},
};
use crate::{
    commands::HomeArg,
    control::{self, Connection, Reply, Request, UNEXPECTED},
};

const SUMMARY_LINES_MAX: usize = 20;
const NO_TERMINAL: &str = "publishing cannot be undone, and there is no terminal to ask on. See \
    what would go with --dry-run, then add --yes";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    /// Publish without the summary and the question
    #[arg(long, short)]
    yes: bool,
    /// Print the whole summary, and publish nothing
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    /// With --dry-run, print the summary as JSON
    #[arg(long, requires = "dry_run", conflicts_with = "yes")]
    json: bool,
    /// The name that readers see [default: the last part of PATH]
    #[arg(long)]
    name: Option<String>,
    /// Take in a folder's hidden files
    #[arg(long)]
    hidden: bool,
    /// Also show the key as a QR code, on standard error
    #[arg(long)]
    qr: bool,
    /// Publish what this command prints, unless it fails. Put it last
    #[arg(long, value_name = "COMMAND", num_args = 1.., allow_hyphen_values = true)]
    exec: Vec<OsString>,
    /// A file, a folder, or - for standard input
    #[arg(required_unless_present = "exec", conflicts_with = "exec")]
    path: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let home = args.home.locate()?;
    if args.dry_run {
        let (source, mut out) = (survey(&args)?, io::BufWriter::new(io::stdout()));
        let lane = home.settings()?.lane;
        if args.json {
            summary::write_json(&source, lane, &mut out)?;
        } else {
            summary::summarise(&source, lane, usize::MAX, &mut out)?;
            control::status(&home).map_or(Ok(()), |status| write_allowance(&status, &mut out))?;
        }
        return Ok(out.flush()?);
    }
    let terminal = (!args.yes).then(|| Terminal::open().context(NO_TERMINAL)).transpose()?;
    let status = control::status(&home)?;
    ensure!(status.has_pass, "publishing needs a pass. Start the client with --pass FILE");
    let source = survey(&args)?;
    if let Some(terminal) = terminal {
        let mut text = Vec::new();
        summary::summarise(&source, status.lane, SUMMARY_LINES_MAX, &mut text)?;
        if source.folder().is_some() {
            writeln!(
                text,
                "--dry-run shows every list in full, and --hidden takes in hidden files."
            )?;
        }
        write_allowance(&status, &mut text)?;
        let question = String::from_utf8(text)? + "Publish?";
        ensure!(terminal.confirm(&question)?, "nothing was published");
        // The summary may have been on the screen for a long time.
        source.ensure_unchanged()?;
    } else {
        summary::list_skipped(&source, usize::MAX, &mut io::stderr())?;
        write_allowance(&status, &mut io::stderr())?;
    }

    let ticket = source.ticket();
    let key = publish(&home, Arc::new(source))?;
    print_key(&key)?;
    // Only now, or a command that is killed at the very end would pay for the file again.
    // If the client has just stopped, the checkpoint expires like any other.
    if let Some(ticket) = ticket {
        let told = Connection::open(&home, &Request::KeyPrinted { ticket });
        let _ = told.and_then(|connection| connection.finish(drop));
    }
    if args.qr { terminal::write_qr(&key, &mut io::stderr()) } else { Ok(()) }
}

fn write_allowance(status: &shelf_sdk::Status, out: &mut impl Write) -> io::Result<()> {
    let Some(allowance) = &status.allowance else { return Ok(()) };
    writeln!(out, "Allowance: {allowance}. After a raise, run `client allowance --refresh`.")
}

fn survey(args: &Args) -> Result<Source> {
    let mut source = match &args.path {
        Some(path) => Source::survey(path, args.hidden)?,
        None => Source::output_of(args.exec[0].clone().into(), args.exec[1..].to_vec()),
    };
    if let Some(name) = &args.name {
        ensure!(name.len() <= NAME_BYTES_MAX, PublishError::NameTooLong);
        source.name.clone_from(name);
    }
    Ok(source)
}

/// The file is out, and this is its only key. So if standard output fails, the error carries it.
fn print_key(key: &str) -> Result<()> {
    let print = || {
        let mut out = shelf_runtime::terminal::stdout_file()?;
        out.write_all(Zeroizing::new(format!("{key}\n")).as_bytes())?;
        // Some disks report that they are full only when flushed.
        if out.metadata().is_ok_and(|it| it.is_file()) { out.sync_data() } else { Ok(()) }
    };
    print().map_err(|error: io::Error| {
        anyhow!(
            "the file is published, but its key could not be written: {error}. The key is\n{key}"
        )
    })
}

fn publish(home: &Home, source: Arc<Source>) -> Result<Zeroizing<String>> {
    let (stored_bytes_min, mut runs) = (source.stored_bytes_min(), 0);
    loop {
        runs += 1;
        match send(home, &source, stored_bytes_min)? {
            Reply::Published(key) => {
                source.ensure_unchanged()?;
                return Ok(key);
            }
            Reply::Reclaimed if source.may_run_again(runs) => {}
            Reply::Reclaimed => bail!(PublishError::Reclaimed),
            _ => bail!(UNEXPECTED),
        }
    }
}

/// Sends the whole source to the running client, and waits for its last word.
fn send(home: &Home, source: &Arc<Source>, stored_bytes_min: u64) -> Result<Reply> {
    let (name, folder, ticket) = (source.name.clone(), source.folder().is_some(), source.ticket());
    let request = Request::Publish { name, folder, ticket, stored_bytes_min };
    let connection = Connection::open(home, &request)?;
    let (uploader, reading) = (connection.uploader(), source.clone());
    let (report, source_error) = mpsc::channel();
    // Never joined: a pipe may stay silent after the client has refused.
    thread::spawn(move || {
        let end = |()| uploader.send(Vec::new()).map_err(SourceError::Cancelled);
        // A failure to send is the client's to explain.
        if let Err(error) = reading.read_chunks(|chunk| uploader.send(chunk)).and_then(end)
            && !matches!(error, SourceError::Cancelled(_))
        {
            let _ = report.send(error);
            uploader.abort();
        }
    });
    let bar = Bar::new("Publishing", source.size());
    let reply = connection.finish(|step| bar.show(step));
    if let Ok(error) = source_error.try_recv() {
        return Err(error.into());
    }
    reply
}
