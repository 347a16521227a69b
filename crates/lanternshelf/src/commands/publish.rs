//! `publish`. This process reads the source, so pipes and the user's own permissions just work.

use std::{
    io::{self, IsTerminal, Write},
    net::Shutdown,
    os::unix::net::UnixStream,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use shelf_client::{PUBLISH_BYTES_MAX, PublishError};
use shelf_inspect::summary;
use shelf_sdk::{IN_SIGHT, home::Home, source::Source};
use zeroize::Zeroizing;

use super::{bar::Bar, terminal};
use crate::{
    commands::HomeArg,
    control::{self, Connection, Reply, Request, UNEXPECTED},
};

const SUMMARY_LINES_MAX: usize = 20;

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
    /// The name that readers see [default: the last part of PATH]
    #[arg(long)]
    name: Option<String>,
    /// Take in a folder's hidden files
    #[arg(long)]
    hidden: bool,
    /// Also show the key as a QR code, on standard error
    #[arg(long)]
    qr: bool,
    /// A file, a folder, or - for standard input
    path: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let home = args.home.locate()?;
    let lane = if args.dry_run {
        home.settings()?.lane
    } else {
        let status = control::status(&home)?;
        ensure!(status.has_pass, PublishError::NoPass);
        status.lane
    };
    let mut source = Source::survey(&args.path, args.hidden)?;
    if let Some(name) = args.name {
        source.name = name;
    }
    ensure!(source.size() <= Some(PUBLISH_BYTES_MAX), PublishError::TooLarge);

    if args.dry_run {
        let mut out = io::BufWriter::new(io::stdout());
        summary::summarise(&source, lane, usize::MAX, &mut out)?;
        return Ok(out.flush()?);
    } else if args.yes {
        summary::list_skipped(&source, usize::MAX, &mut io::stderr())?;
    } else {
        summary::summarise(&source, lane, SUMMARY_LINES_MAX, &mut io::stderr())?;
        if source.folder().is_some() {
            eprintln!("--dry-run shows every list in full, and --hidden takes in hidden files.");
        }
        let piped_at_terminal = source.size().is_none() && io::stderr().is_terminal();
        if io::stdin().is_terminal() || piped_at_terminal {
            ensure!(terminal::confirm("Publish?")?, "nothing was published");
        }
    }

    let key = publish(&home, Arc::new(source))?;
    writeln!(io::stdout(), "{}", *key)?;
    if args.qr { terminal::write_qr(&key, &mut io::stderr()) } else { Ok(()) }
}

fn publish(home: &Home, source: Arc<Source>) -> Result<Zeroizing<String>> {
    let ticket = source.ticket();
    let request =
        Request::Publish { name: source.name.clone(), folder: source.folder().is_some(), ticket };
    let connection = Connection::open(home, &request)?;
    let (socket, reading) = (connection.uploader()?, source.clone());
    let (report, source_error) = mpsc::channel();
    // Never joined: a pipe may stay silent after the client has refused.
    thread::spawn(move || {
        // A failure to send is the client's to explain.
        if let Err(error) = upload(&reading, &socket)
            && !error.is::<io::Error>()
        {
            let _ = report.send(error);
            let _ = socket.shutdown(Shutdown::Both);
        }
    });
    let bar = Bar::new("Publishing", source.size());
    let reply = connection.finish(|step| bar.show(step));
    if let Ok(error) = source_error.try_recv() {
        return Err(error);
    }
    drop(bar);
    let key = match reply? {
        Reply::Published(key) => key,
        Reply::PublishedInSight(key) => {
            eprintln!("warning: {IN_SIGHT}");
            key
        }
        _ => bail!(UNEXPECTED),
    };
    source.ensure_unchanged()?;
    Ok(key)
}

fn upload(source: &Source, mut socket: &UnixStream) -> Result<()> {
    let mut send = |chunk: Vec<u8>| socket.write_all(&control::frame(&Bytes::from(chunk)));
    source.read_chunks(&mut send)?;
    Ok(send(Vec::new())?)
}
