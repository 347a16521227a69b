//! A reader's commands: `follow`, `unfollow`, `follows` and `stories`.

use std::{
    collections::BTreeSet,
    io::{self, Write},
};

use anyhow::{Result, bail};
use bytesize::ByteSize;
use serde::Serialize;
use shelf_format::{
    feed::{Address, AddressError},
    printable::{is_unprintable, printable},
};
use shelf_sdk::{Keeping, home::Home};

use super::{ask, date};
use crate::control::feeds::{FeedReply, FeedRequest, FollowRow, LOCKED, StoryRow};
use crate::{
    commands::{HomeArg, keys},
    control::{self, UNEXPECTED},
};

const UNCONFIRMED: &str = "it may have newer entries, which your couriers are not passing on";
const INCOMPLETE: &str = "some of its entries cannot be read just now, and may correct the others";
/// So many fit in one request.
const LISTED_AT_ONCE: usize = 10_000;

#[derive(clap::Args)]
pub struct ListArgs {
    #[command(flatten)]
    home: HomeArg,
    /// Print one JSON list
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct StoriesArgs {
    #[command(flatten)]
    list: ListArgs,
    /// Only those posted since their feed was followed, and not listed when the client last ran
    #[arg(long)]
    new: bool,
}

pub fn follow(home: &Home) -> Result<()> {
    control::status(home)?;
    let (addresses, has_damaged) = keys::read_pasted("feed's address", find_addresses)?;
    if has_damaged {
        eprintln!("warning: the text also has a damaged or shortened address, which is left out");
    }
    let what = match &addresses[..] {
        [only] => format!("the feed {}", only.fingerprint()),
        all => format!("{} feeds", all.len()),
    };
    ask(home, FeedRequest::Follow(addresses))?;
    eprintln!("Following {what}. `lanternshelf stories` lists what has come.");
    Ok(())
}

pub fn unfollow(home: &Home) -> Result<()> {
    control::status(home)?;
    let address = keys::read_pasted("feed's address", Address::find)?;
    ask(home, FeedRequest::Unfollow(address)).map(drop)
}

pub fn follows(args: ListArgs) -> Result<()> {
    let FeedReply::Follows(feeds, keeping) = ask(&args.home.locate()?, FeedRequest::Follows)?
    else {
        bail!(UNEXPECTED);
    };
    explain(keeping, (feeds.is_empty() && !args.json).then_some("No feed is followed."));
    if args.json {
        return write_json(&feeds);
    }
    for feed in &feeds {
        let notes = notes([
            feed.front_page.then_some("the network's front page"),
            (feed.checking && !feed.incomplete).then_some("newest entries not read yet"),
            feed.incomplete.then_some(INCOMPLETE),
            (!feed.found && !feed.checking && !feed.unconfirmed)
                .then_some("not found: no entry yet, or on another network"),
            feed.unconfirmed.then_some(UNCONFIRMED),
            feed.closed.then_some("CLOSED"),
            feed.forked.then_some("FORKED: it has shown two histories"),
        ]);
        let name = feed.name.as_ref().map_or("(name unknown)".to_owned(), printable);
        writeln!(io::stdout(), "{}  {notes}\n  {name}\n  {}", feed.fingerprint, *feed.address)?;
    }
    Ok(())
}

pub fn stories(StoriesArgs { list: args, new }: StoriesArgs) -> Result<()> {
    let request = FeedRequest::Stories { only_new: new };
    let home = args.home.locate()?;
    // First, or a feed could catch up in between, and its short list would pass for whole.
    let FeedReply::Follows(feeds, _) = ask(&home, FeedRequest::Follows)? else { bail!(UNEXPECTED) };
    let FeedReply::Stories(stories, listed, keeping) = ask(&home, request)? else {
        bail!(UNEXPECTED)
    };
    warn_of_missing(&feeds);
    const NONE: &str = "No stories yet. `lanternshelf follows` lists the feeds that are followed.";
    const NONE_KNOWN: &str = "No story has been posted since this client began to follow. Follows are \
        not kept, so older ones may be new to you: `lanternshelf stories` lists them.";
    let none = match keeping {
        _ if !new => NONE,
        Keeping::No => NONE_KNOWN,
        _ => "No new stories so far.",
    };
    explain(keeping, (stories.is_empty() && !args.json).then_some(none));
    if args.json {
        write_json(&stories)?;
    } else {
        stories.iter().try_for_each(|story| writeln!(io::stdout(), "{}", describe(story)))?;
    }
    io::stdout().flush()?;
    let mut parts = listed.chunks(LISTED_AT_ONCE);
    parts.try_for_each(|part| ask(&home, FeedRequest::Listed(part.to_vec())).map(drop))
}

fn warn_of_missing(feeds: &[FollowRow]) {
    for feed in feeds {
        let doubts =
            [feed.unconfirmed.then_some(UNCONFIRMED), feed.incomplete.then_some(INCOMPLETE)];
        doubts
            .iter()
            .flatten()
            .for_each(|it| eprintln!("warning: feed {}: {it}", feed.fingerprint));
    }
    if feeds.iter().any(|it| it.checking && !it.unconfirmed && !it.incomplete) {
        eprintln!("Some feeds are not yet read in full. `lanternshelf follows` says which.");
    }
}

/// Says why a list is short: the rest is locked, or else it is `empty`.
fn explain(keeping: Keeping, empty: Option<&str>) {
    match (keeping, empty) {
        (Keeping::Locked { .. }, _) => eprintln!("warning: {LOCKED}"),
        (_, Some(empty)) => eprintln!("{empty}"),
        (_, None) => {}
    }
}

/// What a feed wrote stands on lines of its own, so it cannot pass for our notes.
fn describe(story: &StoryRow) -> String {
    let corrects = story.replaces.map(|old| format!("corrects {old}"));
    let corrected = story.replaced_by.map(|new| format!("CORRECTED by {new}"));
    let notes = notes([
        Some(match story {
            StoryRow { ready: true, .. } => "ready",
            StoryRow { failing: true, .. } => "could not be fetched so far",
            _ => "not here yet",
        }),
        story.kept.then_some("kept"),
        corrects.as_deref(),
        corrected.as_deref(),
        story.disowned.then_some("DISOWNED by the feed's owner"),
        story.forked.then_some("FORKED: another entry has this number"),
    ]);
    let StoryRow { fingerprint, label, key, .. } = story;
    let (date, size) = (date(story.edition), ByteSize(story.size).display().si());
    let (feed, title) = (printable(&story.feed), printable(&story.title));
    format!(
        "{date}  {fingerprint} no. {label}  {size}, {notes}\n  Feed:  {feed}\n  Title: {title}\n  Key:   {}\n",
        **key
    )
}

fn notes<const N: usize>(notes: [Option<&str>; N]) -> String {
    notes.into_iter().flatten().collect::<Vec<_>>().join(", ")
}

/// JSON leaves some control codes as they are, and a terminal would obey them.
fn write_json(rows: &impl Serialize) -> Result<()> {
    let mut text = String::new();
    for character in serde_json::to_string(rows)?.chars() {
        match is_unprintable(character) {
            true => text += &format!("\\u{:04x}", u32::from(character)),
            false => text.push(character),
        }
    }
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// The addresses in a list or a message, each once. A list with a damaged one is refused whole.
/// Beside a single sound one it is only reported, since a message may quote the start of that.
fn find_addresses(text: &str) -> Result<(Vec<Address>, bool)> {
    let found: Vec<_> = Address::find_all(text).collect();
    let sound: BTreeSet<_> = found.iter().flatten().cloned().collect();
    let damaged = found.iter().enumerate().find_map(|(at, it)| Some((at + 1, *it.as_ref().err()?)));
    match damaged {
        _ if sound.is_empty() => bail!(damaged.map_or(AddressError::Missing, |(_, error)| error)),
        Some((place, error)) if sound.len() > 1 => {
            bail!("nothing was followed, because of address {place} of {}: {error}", found.len())
        }
        _ => Ok((sound.into_iter().collect(), damaged.is_some())),
    }
}
