//! The commands for feeds, and what they say to the running client.

mod following;
mod keep;
mod posting;

use anyhow::{Result, bail};
use shelf_sdk::home::Home;

use super::HomeArg;
use crate::control::feeds::{FeedReply, FeedRequest};
use crate::control::{Connection, Reply, Request, UNEXPECTED};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a feed, post to it or close it
    #[command(subcommand)]
    Feed(posting::Command),
    /// Follow feeds, so that their stories arrive unasked. One address or a list is read from standard input
    Follow(HomeArg),
    /// Stop following a feed, and forget its stories. The address is read from standard input
    Unfollow(HomeArg),
    /// List the feeds that are followed
    Follows(following::ListArgs),
    /// List the stories of the followed feeds, newest first
    Stories(following::StoriesArgs),
    /// Keep follows and stories across restarts, under a passphrase, or bring kept ones back
    Keep(keep::Args),
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Feed(command) => posting::run(command),
        Command::Follow(home) => following::follow(&home.locate()?),
        Command::Unfollow(home) => following::unfollow(&home.locate()?),
        Command::Follows(args) => following::follows(args),
        Command::Stories(args) => following::stories(args),
        Command::Keep(args) => keep::run(args),
    }
}

fn ask(home: &Home, request: FeedRequest) -> Result<FeedReply> {
    let mut connection = Connection::open(home, &Request::Feed(request))?;
    loop {
        match connection.next(drop)? {
            Reply::Feed(FeedReply::Surcharge(surcharge)) => eprintln!("{surcharge}"),
            Reply::Feed(reply) => return Ok(reply),
            _ => bail!(UNEXPECTED),
        }
    }
}

/// A release time for people, in UTC.
fn date(release_time: u64) -> String {
    // The end of the year 9999, which is the last that can be written.
    let time =
        std::time::UNIX_EPOCH + std::time::Duration::from_secs(release_time.min(253_402_300_799));
    humantime::format_rfc3339_seconds(time).to_string()
}
