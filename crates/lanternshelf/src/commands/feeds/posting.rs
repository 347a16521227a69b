//! A reporter's commands: `feed create`, `address`, `post` and `close`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, Result, bail, ensure};
use shelf_client::feeds::{Closing, Endorsed};
use shelf_format::{
    feed::{FeedSecret, Label},
    printable::{printable, printable_path},
};
use shelf_net::lane::Lane;
use shelf_runtime::files;
use shelf_sdk::{Cost, home::Home};
use zeroize::Zeroizing;

use super::{ask, date};
use crate::control::feeds::{FeedReply, FeedRequest};
use crate::{
    commands::{HomeArg, keys, terminal::Terminal},
    control::{self, UNEXPECTED},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a new feed's secret to a file, and print its address. It needs no network
    Create {
        /// Where to keep the secret. Whoever has this file can post
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
        /// The name that followers see
        #[arg(long, allow_hyphen_values = true)]
        name: String,
    },
    /// Print a feed's address again
    Address(FeedArg),
    /// Add a story to a feed, and print its number. The file key is read from standard input
    Post {
        #[command(flatten)]
        home: HomeArg,
        #[command(flatten)]
        feed: FeedArg,
        /// The title that followers see
        #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
        title: String,
        /// The number of an earlier entry that this one corrects: its story's newest version. If
        /// two entries share the number, the error says how to name each
        #[arg(long, value_name = "N")]
        replaces: Option<Label>,
        // Off, since it can bring a withdrawn story back. It gains posts to a feed that has lost a
        // page for good (journal/one-identity-for-entries.md).
        /// Post although some of the feed's entries cannot be read, so that a repeat may go unnoticed
        #[arg(long)]
        despite_gaps: bool,
        // One by default, since each copy costs the story's size again. Eight outlast an aimed
        // tenth of 1,000 servers with no spare copies: raise it for a story that must stay safe
        // unread in a full fleet (journal/spare-copies.md).
        /// Publish the story again until it has this many independent copies, up to 24, so that
        /// taking some servers cannot hide it
        #[arg(long, value_name = "N", default_value_t = 1)]
        copies: usize,
        /// Say what would be posted and what it would cost, and post nothing
        #[arg(long)]
        dry_run: bool,
        // As for `publish`: it gains a post before a steward has signed, at the price of linking
        // it (journal/wallet-state.md).
        /// Spend allowance even if a server could tell it from other reporters'
        #[arg(long)]
        stand_out: bool,
    },
    /// End a feed for good, as when its secret was stolen. It lists the entries that stay yours,
    /// and needs no pass
    Close {
        #[command(flatten)]
        home: HomeArg,
        #[command(flatten)]
        feed: FeedArg,
        /// The last entry that is yours. Followers are told to distrust the later ones
        #[arg(long, value_name = "N")]
        after: Option<u64>,
        /// Do not ask first
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct FeedArg {
    /// The file that `feed create` wrote
    #[arg(long, value_name = "FILE")]
    feed: PathBuf,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { output, name } => {
            let secret = FeedSecret::new(shelf_runtime::random(), &name)?;
            shelf_sdk::write_feed_secret(&output, &secret)?;
            eprintln!("Give readers this address. Keep {} secret.", printable_path(&output));
            write_address(&secret)
        }
        Command::Address(feed) => write_address(&feed.read()?),
        Command::Post { home, feed, title, replaces, despite_gaps, copies, dry_run, stand_out } => {
            let (home, feed) = (home.locate()?, feed.read()?.expose_text());
            check_client(&home)?;
            let key = keys::read_one()?.expose_text();
            let mut stand_out = stand_out;
            if dry_run || control::status(&home)?.allowance.is_some() {
                let (feed, title, key) = (feed.clone(), title.clone(), key.clone());
                let preview =
                    FeedRequest::Preview { feed, title, key, replaces, copies, despite_gaps };
                let FeedReply::Preview { text, cost } = ask(&home, preview)? else {
                    bail!(UNEXPECTED)
                };
                if dry_run {
                    return Ok(write!(io::stdout(), "{text}")?);
                }
                stand_out = agree_to(&text, cost, stand_out)?;
            }
            let post =
                FeedRequest::Post { feed, title, key, replaces, copies, despite_gaps, stand_out };
            let (number, release_time) = posted(ask(&home, post)?)?;
            eprintln!(
                "Saved. Its release time, from which followers see it, is {}.",
                date(release_time)
            );
            Ok(writeln!(io::stdout(), "{number}")?)
        }
        Command::Close { home, feed, after, yes } => {
            close(&home.locate()?, &feed.read()?, after, yes)
        }
    }
}

fn close(home: &Home, secret: &FeedSecret, trusted: Option<u64>, yes: bool) -> Result<()> {
    let open = || Terminal::open().context("closing cannot be undone. Add --yes");
    let terminal = (!yes).then(open).transpose()?;
    eprintln!("Reading the feed. That can take a few minutes.");
    let prepare = FeedRequest::PrepareClosing { feed: secret.expose_text(), trusted };
    let FeedReply::Closing { closing, endorsed } = ask(home, prepare)? else { bail!(UNEXPECTED) };
    show_closing(&closing, &endorsed);
    if let Some(terminal) = terminal {
        let question = format!("Close \"{}\" for good?", printable(secret.name()));
        ensure!(terminal.confirm(&question)?, "the feed was not closed");
    }
    let close = FeedRequest::Close { feed: secret.expose_text(), closing };
    let (last, release_time) = posted(ask(home, close)?)?;
    eprintln!("Closed after entry {last}. Followers will see that at {}.", date(release_time));
    Ok(())
}

/// A thief can change an entry's story and keep its title, so each key is shown too.
fn show_closing(closing: &Closing, endorsed: &Endorsed) {
    let Closing { number, last, .. } = *closing;
    if number == 0 {
        return eprintln!("Closing withdraws every entry.");
    }
    eprintln!("Closing tells followers that these entries are yours:");
    for (number, entry) in &endorsed.entries {
        let corrects = entry.replaces.map(|old| format!(" (corrects {old})")).unwrap_or_default();
        eprintln!("{number:>5}  {}  {}{corrects}", date(entry.edition), printable(&entry.title));
        entry.keys.iter().for_each(|key| eprintln!("       {}", *key.expose_text()));
    }
    if let Some(gap) = endorsed.gap {
        eprintln!(
            "warning: more entries up to number {gap} could not be read, and count as yours too"
        );
    }
    if endorsed.branches_left_out > 0 {
        eprintln!(
            "warning: a closing has no room for {} of the feed's branches, and disowns their \
             entries. To keep them, post something new first",
            endorsed.branches_left_out
        );
    }
    if number > last {
        eprintln!(
            "warning: the newest entry is {last}. If followers have seen more, those up to number \
             {number} count as yours too"
        );
    }
    if number < last {
        eprintln!("Those after {number} are disowned. The newest is {last}.");
    }
    eprintln!(
        "If one above is not yours, use --after with a lower number. --after 0 withdraws all."
    );
}

impl FeedArg {
    fn read(&self) -> Result<FeedSecret> {
        let text: Zeroizing<String> = files::read_text(&self.feed)?;
        FeedSecret::parse(&text)
            .with_context(|| format!("cannot use {} as the feed", printable_path(&self.feed)))
    }
}

fn check_client(home: &Home) -> Result<()> {
    let status = control::status(home)?;
    ensure!(
        status.has_pass,
        "posting needs a pass. Stop the client, and start it with --pass FILE"
    );
    if status.lane != Lane::Reader {
        eprintln!(
            "warning: few clients use the {} lane, and a feed links its posts. The reader lane \
             hides you among more people",
            status.lane
        );
    }
    Ok(())
}

/// Shows a post's preview. It asks only about tokens that would stand out, and only at a terminal.
/// Says whether the user has agreed to spend those.
fn agree_to(text: &str, cost: Option<Cost>, has_agreed: bool) -> Result<bool> {
    let (shortfall, caution) = cost.map(|it| (it.shortfall, it.caution)).unwrap_or_default();
    // The client may yet draw the rest, and otherwise says why it cannot.
    if shortfall.is_some() {
        return Ok(has_agreed);
    }
    let Some(terminal) = caution.filter(|_| !has_agreed).and_then(|_| Terminal::open()) else {
        eprint!("{text}");
        return Ok(has_agreed);
    };
    ensure!(terminal.confirm(&format!("{text}Post?"))?, "nothing was posted");
    Ok(true)
}

fn write_address(secret: &FeedSecret) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", *secret.address().expose_text())?)
}

fn posted(reply: FeedReply) -> Result<(u64, u64)> {
    let FeedReply::Posted { number, edition: release_time } = reply else { bail!(UNEXPECTED) };
    Ok((number, release_time))
}
