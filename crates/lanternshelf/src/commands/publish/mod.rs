//! `publish`. This process reads the source, so pipes and the user's own permissions just work.

mod cost;
mod upload;

use std::{
    ffi::OsString,
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use shelf_client::{Cost, PublishError, Reuse};
use shelf_format::{
    FileKey, STRIPE_DATA_BYTES,
    layout::NAME_BYTES_MAX,
    printable::{printable, printable_path},
};
use shelf_runtime::{
    disk::place_of,
    terminal::{is_discarded, stderr_file, stdout_file},
};
use shelf_sdk::{
    Allowance,
    browse::Link,
    home::Home,
    source::{Choice, Excludes, Source, SourceError, Steps},
};
use shelf_summary::{self as summary, Length};
use zeroize::Zeroizing;

use self::{
    cost::{caution, cost_if_running, cost_of, tokens_max, write_cost},
    upload::{Upload, hold, publish, publish_through_outages, through_outages},
};
use super::{bar::StepsBar, home::check_site, keys, qr, terminal::Terminal};
use crate::{
    commands::HomeArg,
    control::{self, Connection, Reply, Request, UNEXPECTED},
};

const NO_TERMINAL: &str = "publishing cannot be undone, and there is no terminal to ask on. See \
    what would go with --dry-run, then add --yes";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    /// Publish without the summary and the question. Covered text, hidden footage and positions are still warned of
    #[arg(long, short)]
    yes: bool,
    // Off, since a server could link what such tokens pay for. It saves the wait for a missing
    // signature, up to ten minutes once its steward is back: turn it on only when that wait is
    // worse (journal/wallet-state.md).
    /// Spend allowance even if a server could tell it from other reporters'
    #[arg(long)]
    stand_out: bool,
    // Off, since a script must learn within a minute that a transfer has failed. It saves repeating
    // the command after a long dropout: turn it on for a long upload (journal/uploads-on-field.md).
    /// After an outage of over a minute, wait for the network and go on. Nothing is paid twice
    #[arg(long, conflicts_with = "exec")]
    keep_trying: bool,
    /// Print the whole summary, and publish nothing
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    /// With --dry-run, print the summary as JSON
    #[arg(long, requires = "dry_run", conflicts_with = "yes")]
    json: bool,
    /// The name that readers see [default: the last part of PATH]
    #[arg(long)]
    name: Option<String>,
    // Off, since hidden files often name their owner. Turn it on if they are part of the leak.
    // There is no gain to measure (journal/what-gets-published.md).
    /// Take in a folder's hidden files
    #[arg(long)]
    hidden: bool,
    /// Leave out a folder's entries whose name or path fits this pattern, as in '*.log' or drafts/old
    #[arg(long, value_name = "GLOB", conflicts_with = "exec")]
    exclude: Vec<String>,
    // Off, since readers come to search. It saves a tenth to a quarter of the text's size: turn it
    // on when the allowance is short (journal/search-index.md).
    /// Do not index a folder's text, so that it cannot be searched
    #[arg(long)]
    no_index: bool,
    /// Make a new edition of the folder whose key is in this file, and pay only for what differs
    #[arg(long, value_name = "KEY_FILE", conflicts_with = "exec")]
    base: Option<PathBuf>,
    // None by default, since an earlier edition's key opens what was removed. Name a file that
    // links to another story (journal/keys-in-editions.md).
    /// Let the files that fit this pattern hold other stories' keys. For a pipe, give '*'
    #[arg(long, value_name = "GLOB")]
    allow_keys_in: Vec<String>,
    // Off, since scripts expect a key, and whoever serves the site can learn what its visitors read.
    // Turn it on for a chat. There is no gain to measure (journal/links-for-chats.md).
    /// Give the key as a link to the network's site, which has this address
    #[arg(long, value_name = "URL")]
    link: Option<shelf_net::roster::WebAddress>,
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
    let (home, began) = (args.home.locate()?, Instant::now());
    let (base, steps) = (args.base.as_deref().map(read_base).transpose()?, Steps::default());
    let bar = StepsBar::start(&steps);
    if args.dry_run {
        let (source, mut out) = (
            survey(&args, base.as_ref(), None, &steps)?,
            io::BufWriter::new(bar.ended_by(io::stdout())),
        );
        let (status, cost) = (control::status(&home).ok(), cost_if_running(&home, &source)?);
        let pace = match &status {
            Some(status) => summary::Pace { lane: status.lane, hold: status.hold },
            None => home.settings()?.lane.into(),
        };
        if args.json {
            summary::write_json(&source, pace, cost.as_ref(), usize::MAX, &mut out)?;
        } else {
            summary::summarise(&source, pace, Length::Whole, &mut out)?;
            write_cost(cost.as_ref(), status.as_ref(), &mut out)?;
        }
        return Ok(out.flush()?);
    }
    let site = args.link.clone();
    site.iter().try_for_each(|site| check_site(&home, site))?;
    let terminal = (!args.yes).then(|| Terminal::open().context(NO_TERMINAL)).transpose()?;
    let status = control::status(&home)?;
    ensure!(status.has_pass, "publishing needs a pass. Start the client with --pass FILE");
    let source = survey(&args, base.as_ref(), status.allowance.as_ref(), &steps)?;
    let mut draft = source.draft(&home, status.allowance.is_some())?;
    ensure!(
        !args.keep_trying || draft.ticket.is_some(),
        "a pipe cannot be read again, so --keep-trying needs a file or a folder"
    );
    let cost = status.allowance.is_some().then(|| cost_of(&home, &source, draft.reuse, began));
    let cost = cost.transpose()?.flatten();
    ensure!(!cost.as_ref().is_some_and(Cost::is_under_way), PublishError::UnderWay);
    draft.due_max = cost.as_ref().map(|cost| cost.due);
    let mut stand_out = args.stand_out;
    if let Some(terminal) = terminal {
        stand_out |= caution(cost.as_ref(), &status).is_some();
        let mut text = Vec::new();
        // A hold may have begun while the files were read.
        let pace = summary::Pace { lane: status.lane, hold: control::status(&home)?.hold };
        summary::summarise(&source, pace, Length::Screen, &mut text)?;
        if source.folder().is_some_and(|survey| !survey.skipped.is_empty()) {
            writeln!(text, "--hidden takes in hidden files.")?;
        }
        write_cost(cost.as_ref(), Some(&status), &mut text)?;
        if let Some(why) = cost.and_then(|cost| cost.shortfall) {
            bail!(why);
        }
        drop(bar);
        let question = String::from_utf8(text)? + "Publish?";
        ensure!(terminal.confirm(&question)?, "nothing was published");
        // The summary may have been on the screen for a long time.
        let _bar = StepsBar::start(&steps);
        source.ensure_unchanged()?;
    } else {
        let mut warning = Vec::new();
        summary::warn(&source, &mut warning)?;
        drop(bar);
        io::stderr().write_all(&warning)?;
        summary::list_skipped(&source, &mut io::stderr())?;
        match (&cost, &status.allowance) {
            // The client may yet draw the rest, and otherwise says why it cannot.
            (Some(cost), Some(allowance)) if !cost.fits() => eprintln!("Allowance: {allowance}."),
            _ => drop(write_cost(cost.as_ref(), Some(&status), &mut io::stderr())),
        }
    }

    let ticket = draft.ticket;
    let held = status.allowance.as_ref().filter(|_| source.size().is_none());
    let held = held.map(|allowance| hold(&home, &source, allowance)).transpose()?;
    let draft = match &held {
        Some(held) => draft.of_stripes(held.stripes),
        None => draft,
    };
    let upload = Arc::new(Upload { source, held, base });
    let publish = if args.keep_trying { publish_through_outages } else { publish };
    let key = publish(&home, &upload, draft, stand_out).map_err(|error| {
        upload.source.end_program();
        match error.downcast() {
            Ok(cause) => stopped(&home, &upload.source, cause, status.allowance.is_some()).into(),
            Err(error) => error,
        }
    })?;
    let link = Link::find(&key)?;
    print_key(&link.expose_at(site.as_ref()))?;
    // Only now, or a command that is killed at the very end would pay for the file again.
    // If the client has just stopped, the checkpoint expires like any other.
    if let Some(ticket) = ticket {
        let told = Connection::open(&home, &Request::KeyPrinted { ticket });
        let _ = told.and_then(|connection| connection.finish(drop));
    }
    if args.qr { qr::draw(&link, site.as_ref(), &mut io::stderr()) } else { Ok(()) }
}

/// Says what a publish whose source has failed has spent, and keeps that for a repeat.
fn stopped(
    home: &Home,
    source: &Source,
    cause: SourceError,
    is_rationed: bool,
) -> shelf_sdk::Error {
    let cost =
        is_rationed.then(|| cost_of(home, source, Reuse::ALL, Instant::now()).ok()?).flatten();
    if let Some((from, to)) = source.ticket().zip(source.successor_in(home)) {
        let _ =
            Connection::open(home, &Request::Replaced { from, to }).and_then(|it| it.finish(drop));
    }
    shelf_sdk::Error::of_source(cause, cost.map_or(0, |cost| cost.paid))
}

fn read_base(path: &Path) -> Result<FileKey> {
    keys::read_file(path).with_context(|| format!("cannot use --base {}", printable_path(path)))
}

fn survey(
    args: &Args,
    base: Option<&FileKey>,
    allowance: Option<&Allowance>,
    steps: &Steps,
) -> Result<Source> {
    let home = args.home.locate()?;
    // Only a price needs the pieces here. The client reads them for the publish itself.
    let ask = |key: &FileKey| {
        let with_pieces = args.dry_run || allowance.is_some();
        let request = Request::Base { key: key.expose_text(), with_pieces };
        match Connection::open(&home, &request)?.finish(drop).context("cannot use --base")? {
            Reply::Base(pieces, numbers) => Ok((pieces, numbers)),
            _ => bail!(UNEXPECTED),
        }
    };
    let ask = |key| if args.keep_trying { through_outages(&home, || ask(key)) } else { ask(key) };
    let pieces = base.map(ask).transpose()?;
    // A base or an earlier try may have paid for any part of it.
    let allowance = allowance.filter(|_| base.is_none() && !home.has_checkpoints());
    let stored_bytes_max =
        allowance.and_then(tokens_max).map(|it| u64::from(it) * STRIPE_DATA_BYTES as u64);
    // A dry run's output would be in the folder by the time of the publish, so it is listed.
    let outputs = [stdout_file(), stderr_file()].into_iter().flatten().filter(|_| !args.dry_run);
    let outputs = outputs.filter_map(|it| place_of(&it.metadata().ok()?)).collect();
    let (excludes, may_hold_keys) =
        (Excludes::new(&args.exclude)?, Excludes::new(&args.allow_keys_in)?);
    let choice = Choice { hidden: args.hidden, outputs, excludes, may_hold_keys, stored_bytes_max };
    let mut source = match &args.path {
        Some(path) => Source::survey_with(path, choice, steps)?,
        None => Source::output_of(args.exec[0].clone().into(), args.exec[1..].to_vec())
            .allowing_keys_in(choice.may_hold_keys),
    };
    if let Some(name) = &args.name {
        ensure!(name.len() <= NAME_BYTES_MAX, PublishError::NameTooLong);
        source.name.clone_from(name);
    }
    source.refuse_telling_name()?;
    for pattern in source.folder().iter().flat_map(|survey| survey.idle_excludes(source.path())) {
        eprintln!("warning: nothing in the folder fits --exclude {}", printable(pattern));
    }
    if let Some((key, (pieces, numbers))) = base.zip(pieces) {
        source.set_base(key, pieces, numbers)?;
    }
    summary::refuse_packed_secrets(&source, &home)?;
    if args.no_index {
        source.leave_unindexed();
    }
    source.build_index(&home)?;
    Ok(source)
}

/// The file is out, and this is its only key. So if standard output fails, the error carries it.
fn print_key(key: &str) -> Result<()> {
    let print = |mut out: File, text: &str| {
        out.write_all(text.as_bytes())?;
        // Some disks report that they are full only when flushed.
        if out.metadata().is_ok_and(|it| it.is_file()) { out.sync_data() } else { Ok(()) }
    };
    let printed = stdout_file().and_then(|out| {
        if !is_discarded(&out) {
            return print(out, &Zeroizing::new(format!("{key}\n")));
        }
        let errors = Some(stderr_file()?).filter(|errors| !is_discarded(errors));
        let text = Zeroizing::new(format!("Standard output leads nowhere. The key is\n{key}\n"));
        print(errors.ok_or(io::Error::other("both outputs lead nowhere"))?, &text)
    });
    printed.map_err(|error| {
        anyhow!(
            "the file is published, but its key could not be written: {error}. The key is\n{key}"
        )
    })
}
