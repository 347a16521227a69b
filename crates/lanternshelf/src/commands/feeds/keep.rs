//! `keep`: follows that outlast the client, under a passphrase.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result, ensure};
use zeroize::Zeroizing;

use super::ask;
use crate::control::feeds::FeedRequest;
use crate::{
    commands::{HomeArg, keys},
    control,
};

const PASSPHRASE_BYTES_MAX: usize = 4096;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    /// Delete the kept follows instead. It needs no passphrase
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
    ask(&home, FeedRequest::Keep { passphrase })?;
    eprintln!("Follows are kept. Run this again after each start, to bring them back.");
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
