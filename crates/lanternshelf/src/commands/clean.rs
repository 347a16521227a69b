//! `clean`. It needs no client.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use shelf_clean::{CAUTION, Output, Saved};
use shelf_format::printable::{printable, printable_path};
use shelf_sdk::source::{Choice, Excludes, Listing};

#[derive(clap::Args)]
pub struct Args {
    /// The copy to create, or for a folder the new folder [default: a neutral name, such as photo.jpg]
    #[arg(long, short, value_name = "OUT")]
    output: Option<PathBuf>,
    // Off, as for `publish`: a deleted photo or an editor's original is a hidden file. Turn it on if
    // such files are part of the leak (journal/bugs/b5030-clean-brings-back-hidden-photos.md).
    /// Take in a folder's hidden files, as `publish --hidden` does
    #[arg(long)]
    hidden: bool,
    /// Leave out what `publish --exclude` would. The copies have new names, so it cannot later
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<String>,
    /// A JPEG, PNG, WebP, HEIC, MP4 or MOV file, or a folder of them. It is never changed
    path: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let output = args.output.as_deref().map_or(Output::Inside(".".as_ref()), Output::Named);
    let mut cleaned = 0;
    let mut left_out = 0;
    let files = files_to_clean(&args)?;
    let made = shelf_clean::clean(&args.path, files, output, &mut |original, outcome| {
        match outcome {
            Ok(copy) => {
                cleaned += 1;
                describe(&copy, original, &mut io::stdout())?;
            }
            Err(why) => {
                left_out += 1;
                eprintln!("Not cleaned, and left out: {}: {why}", printable_path(original));
            }
        }
        Ok(())
    })?;
    eprintln!("{CAUTION}");
    let total = cleaned + left_out;
    ensure!(left_out == 0, "{} has only {cleaned} of the {total} files", printable_path(&made));
    Ok(())
}

/// The files of a folder that `publish` would take. It names the others.
fn files_to_clean(args: &Args) -> Result<Vec<PathBuf>> {
    if !args.path.is_dir() {
        ensure!(args.exclude.is_empty(), "--exclude needs a folder");
        return Ok(Vec::new());
    }
    let excludes = Excludes::new(&args.exclude)?;
    let choice = Choice { hidden: args.hidden, excludes, ..Choice::default() };
    let listing = Listing::of(&args.path, choice)?;
    for pattern in listing.idle_excludes {
        eprintln!("warning: nothing in the folder fits --exclude {}", printable(pattern));
    }
    for entry in listing.skipped {
        eprintln!("Skipped: {} ({})", printable_path(&entry.path), entry.reason);
    }
    Ok(listing.files)
}

fn describe(copy: &Saved, original: &Path, out: &mut impl Write) -> io::Result<()> {
    writeln!(out, "{}, from {}", printable_path(&copy.path), printable_path(original))?;
    writeln!(out, "  SHA-256 of the original: {}", copy.original_hash)?;
    if !copy.removed.is_empty() {
        writeln!(out, "  Removed: {}", copy.removed.join(", "))?;
    }
    Ok(())
}
