//! `keep`: follows and stories that outlast the client, under a passphrase.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use shelf_sdk::{Keeping, has_lost_letters};
use zeroize::Zeroizing;

use super::ask;
use crate::control::feeds::{FeedReply, FeedRequest};
use crate::{
    commands::{HomeArg, keys},
    control::{self, UNEXPECTED},
};

const PASSPHRASE_BYTES_MAX: usize = 4096;

// Keeping is off until asked for, since a seized home then shows that something is kept, and takes
// 128 MiB. It gains follows that outlast a stop, and offline reading: turn it on where the
// passphrase cannot be forced from the reader. The gain was not measured
// (journal/kept-stories.md).
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    /// The disk space for stories, all of which is taken at once. It is remembered [default: 128MiB]
    #[arg(long, value_name = "SIZE", conflicts_with = "forget")]
    size: Option<ByteSize>,
    /// Delete the kept follows and stories instead. It needs no passphrase
    #[arg(long)]
    forget: bool,
}

pub fn run(args: Args) -> Result<()> {
    let home = args.home.locate()?;
    control::status(&home)?;
    if args.forget {
        ask(&home, FeedRequest::Forget)?;
        eprintln!("Nothing is kept. The present follows last until the client stops.");
        return Ok(());
    }
    let passphrase = read_passphrase(!home.follows_path().exists())?;
    ensure!(passphrase.len() <= PASSPHRASE_BYTES_MAX, "the passphrase is over 4 KiB");
    let is_weak = has_lost_letters(&passphrase);
    let request = FeedRequest::Keep { passphrase, story_bytes: args.size.map(|size| size.0) };
    let FeedReply::Done(Keeping::Yes { story_bytes, story_bytes_on_disk }) = ask(&home, request)?
    else {
        bail!(UNEXPECTED);
    };
    let (wanted, taken) = (ByteSize(story_bytes), ByteSize(story_bytes_on_disk));
    eprintln!(
        "Follows are kept, with {taken} of disk for stories. `lanternshelf stories` marks those \
         that are kept. Run this again after each start, to bring them back."
    );
    if story_bytes.saturating_sub(story_bytes_on_disk) >= bytesize::MIB {
        eprintln!("warning: the disk has too little room for {wanted} of stories");
    }
    if is_weak {
        eprintln!(
            "warning: letters of this passphrase were lost to a wrong encoding, so others open the \
             follows too. To change it and lose nothing, run `keep --forget` and then `keep` at \
             once, and type the passphrase or give it in UTF-8"
        );
    }
    Ok(())
}

/// From the terminal, or else the first line of standard input.
fn read_passphrase(is_new: bool) -> Result<Zeroizing<String>> {
    if !io::stdin().is_terminal() {
        return Ok(Zeroizing::new(keys::read_all()?.lines().next().unwrap_or_default().into()));
    }
    let prompt = |text| {
        rpassword::prompt_password(text).map(Zeroizing::new).context("cannot read the passphrase")
    };
    let passphrase = prompt(if is_new { "Choose a passphrase: " } else { "Passphrase: " })?;
    ensure!(!is_new || prompt("The same again: ")? == passphrase, "the passphrases differ");
    Ok(passphrase)
}
