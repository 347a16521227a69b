//! The parts of a run that spans many machines. `scripts/scale.py` starts them, and adds up the
//! lines of JSON that they print.

mod catalog;
mod events;
mod readers;
mod reporters;
mod visitors;
mod waits;

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
};

use anyhow::Result;
use clap::Subcommand;
use shelf_admin::volunteer::Folder;
use shelf_runtime::Threads;

use crate::until_interrupted;

/// One process of such a run.
#[derive(Subcommand)]
pub enum Part {
    /// Publish the files of a run on many machines, and write their catalog
    Catalog(catalog::Args),
    /// Run one process of that run's readers
    Readers(readers::Args),
    /// Run one process of its visitors, who come in waves and start fast
    Visitors(visitors::Args),
    /// Run one process of visitors, and print the steps of each fetch
    Waits(waits::Args),
    /// Run its reporters, who keep publishing and posting
    Reporters(reporters::Args),
    /// List the intact copies on some servers' disks, as stripe and column
    Copies {
        /// The servers' folders
        dirs: Vec<PathBuf>,
    },
}

/// Runs a part to its end.
pub fn run(part: Part) -> Result<()> {
    let all_cores = Threads::server();
    match part {
        Part::Catalog(args) => {
            shelf_runtime::run(all_cores, |it| until_interrupted(catalog::publish(it, args)))
        }
        Part::Readers(args) => {
            shelf_runtime::run(Threads::ONE, |it| until_interrupted(readers::run(it, args)))
        }
        Part::Visitors(args) => {
            shelf_runtime::run(Threads::ONE, |it| until_interrupted(visitors::run(it, args)))
        }
        Part::Waits(args) => {
            shelf_runtime::run(Threads::ONE, |it| until_interrupted(waits::run(it, args)))
        }
        Part::Reporters(args) => {
            shelf_runtime::run(all_cores, |it| until_interrupted(reporters::run(it, args)))
        }
        Part::Copies { dirs } => list_copies(dirs),
    }
}

fn list_copies(dirs: Vec<PathBuf>) -> Result<()> {
    let mut out = BufWriter::new(io::stdout());
    for dir in dirs {
        let mut held = Vec::new();
        Folder::new(dir).scan(|_, block| held.push(block.address))?;
        held.sort_unstable();
        held.dedup();
        for address in held {
            let name = blake3::Hash::from_bytes(address.stripe.0).to_hex();
            writeln!(out, "{} {}", &name[..16], address.column)?;
        }
    }
    Ok(out.flush()?)
}
