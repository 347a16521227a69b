//! `check`: the health of many publications. It prints places in the list, never keys or names.

use std::{
    io::{self, IsTerminal, Write},
    thread,
};

use anyhow::{Result, bail, ensure};
use serde_json::json;
use shelf_client::Health;
use shelf_format::{COLUMNS, DATA_COLUMNS, FileKey, KeyError};
use shelf_sdk::home::Home;

use super::keys;
use crate::{
    commands::HomeArg,
    control::{self, Connection, Reply, Request, UNEXPECTED},
};

const AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    /// Print one JSON object for each key
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let home = args.home.locate()?;
    control::status(&home)?;
    if io::stdin().is_terminal() {
        eprintln!("Paste the keys, then press Enter and Ctrl-D.");
    }
    let keys = FileKey::find_all(&shelf_sdk::browse::Link::without_paths(&keys::read_all()?));
    ensure!(!keys.is_empty(), "standard input holds no file key. Give a list of keys");
    let (mut number, mut failures) = (0, 0);
    for batch in keys.chunks(AT_ONCE) {
        let results: Vec<_> = thread::scope(|scope| {
            let checks: Vec<_> =
                batch.iter().map(|key| scope.spawn(|| check(&home, key))).collect();
            checks.into_iter().map(|check| check.join().expect("a check does not panic")).collect()
        });
        for result in results {
            number += 1;
            let (state, detail) = describe(&result);
            failures += usize::from(!matches!(state, "healthy" | "degraded"));
            if args.json {
                let line = json!({"number": number, "state": state, "detail": detail, "health": result.ok()});
                writeln!(io::stdout(), "{line}")?;
            } else {
                writeln!(io::stdout(), "{number}\t{state}\t{detail}")?;
            }
        }
    }
    ensure!(failures == 0, "{failures} of {number} keys are not known to be readable");
    Ok(())
}

fn check(home: &Home, key: &Result<FileKey, KeyError>) -> Result<Health> {
    let key = key.as_ref().map_err(|error| *error)?.expose_text();
    match Connection::open(home, &Request::Check { key })?.finish(drop)? {
        Reply::Checked(health) => Ok(health),
        _ => bail!(UNEXPECTED),
    }
}

/// The stripes of the publication whose key is on standard input, for `testnet holders`.
#[cfg(target_os = "linux")]
pub fn stripes(home: Option<std::path::PathBuf>) -> Result<Vec<shelf_format::StripeName>> {
    let (home, key) = (HomeArg { home }.locate()?, keys::read_one()?.expose_text());
    match Connection::open(&home, &Request::Stripes { key })?.finish(drop)? {
        Reply::Stripes(stripes) => Ok(stripes),
        _ => bail!(UNEXPECTED),
    }
}

fn describe(result: &Result<Health>) -> (&'static str, String) {
    let Health { stripes, degraded, unreadable, unchecked, columns_min } = match result {
        Ok(health) => *health,
        Err(error) => return ("failed", format!("{error:#}").replace('\n', " ")),
    };
    let weakest =
        format!("the weakest has {columns_min} of {COLUMNS} blocks and needs {DATA_COLUMNS}");
    if unreadable > 0 {
        let advice = "Check again later; if it stays so, publish it again";
        ("unreadable", format!("{unreadable} of {stripes} stripes cannot be rebuilt now. {advice}"))
    } else if unchecked > 0 {
        ("unknown", format!("{unchecked} of {stripes} stripes gave no answer. Check again later"))
    } else if degraded > 0 {
        ("degraded", format!("{degraded} of {stripes} stripes have few copies in sight; {weakest}"))
    } else {
        ("healthy", format!("all {stripes} stripes are whole"))
    }
}
