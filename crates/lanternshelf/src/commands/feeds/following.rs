//! A reader's commands: `follow`, `unfollow`, `follows` and `stories`.

use std::io::{self, Write};

use anyhow::{Result, bail};
use bytesize::ByteSize;
use serde::Serialize;
use shelf_format::{
    feed::Address,
    printable::{is_unprintable, printable},
};
use shelf_sdk::home::Home;

use super::{ask, date};
use crate::control::feeds::{FeedReply, FeedRequest, StoryRow};
use crate::{
    commands::{HomeArg, keys},
    control::{self, UNEXPECTED},
};

#[derive(clap::Args)]
pub struct ListArgs {
    #[command(flatten)]
    home: HomeArg,
    /// Print one JSON list
    #[arg(long)]
    json: bool,
}

pub fn follow(home: &Home) -> Result<()> {
    let address = read_address(home)?;
    ask(home, FeedRequest::Follow(address.clone()))?;
    let fingerprint = address.fingerprint();
    eprintln!("Following the feed {fingerprint}. `lanternshelf stories` lists what has come.");
    Ok(())
}

pub fn unfollow(home: &Home) -> Result<()> {
    ask(home, FeedRequest::Unfollow(read_address(home)?)).map(drop)
}

pub fn follows(args: ListArgs) -> Result<()> {
    let FeedReply::Follows(feeds) = ask(&args.home.locate()?, FeedRequest::Follows)? else {
        bail!(UNEXPECTED);
    };
    if args.json {
        return write_json(&feeds);
    }
    for feed in &feeds {
        let notes = notes([
            feed.front_page.then_some("the network's front page"),
            feed.checking.then_some("checking for entries"),
            feed.closed.then_some("CLOSED"),
            feed.forked.then_some("FORKED: it has shown two histories"),
        ]);
        let name = feed.name.as_ref().map_or("(no entry yet)".to_owned(), printable);
        writeln!(io::stdout(), "{}  {notes}\n  {name}\n  {}", feed.fingerprint, *feed.address)?;
    }
    Ok(())
}

pub fn stories(args: ListArgs) -> Result<()> {
    let FeedReply::Stories(stories) = ask(&args.home.locate()?, FeedRequest::Stories)? else {
        bail!(UNEXPECTED);
    };
    if args.json {
        return write_json(&stories);
    }
    if stories.is_empty() {
        eprintln!("No stories yet. `lanternshelf follows` lists the feeds that are followed.");
    }
    stories.iter().try_for_each(|story| Ok(writeln!(io::stdout(), "{}", describe(story))?))
}

/// What a feed wrote stands on lines of its own, so it cannot pass for our notes.
fn describe(story: &StoryRow) -> String {
    let corrects = story.replaces.map(|old| format!("corrects {old}"));
    let corrected = story.replaced_by.map(|new| format!("CORRECTED by {new}"));
    let notes = notes([
        Some(if story.ready { "ready" } else { "not here yet" }),
        corrects.as_deref(),
        corrected.as_deref(),
        story.disowned.then_some("DISOWNED by the feed's owner"),
        story.forked.then_some("FORKED: another entry has this number"),
    ]);
    let StoryRow { fingerprint, number, key, .. } = story;
    let (date, size) = (date(story.edition), ByteSize(story.size).display().si());
    let (feed, title) = (printable(&story.feed), printable(&story.title));
    format!(
        "{date}  {fingerprint} no. {number}  {size}, {notes}\n  Feed:  {feed}\n  Title: {title}\n  Key:   {}\n",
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

fn read_address(home: &Home) -> Result<Address> {
    control::status(home)?;
    keys::read_pasted("feed's address", Address::find)
}
