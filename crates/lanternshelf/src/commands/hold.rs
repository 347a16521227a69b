//! `client hold`.

use std::time::Duration;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use shelf_net::hold::{cost_bytes, file_bytes};
use shelf_sdk::{Hold, HoldSpan};

use crate::{
    commands::HomeArg,
    control::{Connection, Reply, Request, UNEXPECTED},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    /// For how long: 1 or 4
    #[arg(long, value_name = "N", value_parser = span, required_unless_present = "cancel")]
    hours: Option<HoldSpan>,
    /// Give up a hold that has not begun
    #[arg(long, conflicts_with = "hours")]
    cancel: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let connection = Connection::open(&args.home.locate()?, &Request::Hold(args.hours))?;
    let Reply::Status(status) = connection.finish(drop)? else { bail!(UNEXPECTED) };
    let Some(hold) = args.hours.and(status.hold) else {
        eprintln!("No hold is waiting.");
        return Ok(());
    };
    // A hold that was on already may last longer than the one that was asked for.
    let length = hold.ends_in - hold.begins_in;
    let [cost, most] =
        [cost_bytes(length), file_bytes(length)].map(|it| ByteSize(it).display().si());
    eprintln!(
        "The client holds the field lane {}. That uses {cost}, whether or not you fetch anything, \
         and can bring {most}.\nSomeone who watches your line sees that you hold it, but not what \
         for, or when you are done. Transfers that are under way go on.",
        describe(hold)
    );
    Ok(())
}

/// When it begins and ends, in words.
pub fn describe(Hold { begins_in, ends_in }: Hold) -> String {
    let minutes = |time: Duration| time.as_secs().div_ceil(60);
    let length = minutes(ends_in - begins_in);
    match begins_in.is_zero() {
        true => format!("for {length} min more"),
        false => format!("for {length} min, beginning within {} min", minutes(begins_in).max(1)),
    }
}

fn span(hours: &str) -> Result<HoldSpan, &'static str> {
    hours.parse().ok().and_then(HoldSpan::of_hours).ok_or("a hold lasts 1 hour or 4")
}
