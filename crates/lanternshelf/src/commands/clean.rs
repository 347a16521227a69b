//! `clean`. It needs no client.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use shelf_clean::{CAUTION, Output, Saved};
use shelf_format::printable::printable_path;

#[derive(clap::Args)]
pub struct Args {
    /// The copy to create, or for a folder the new folder [default: a neutral name, such as photo.jpg]
    #[arg(long, short, value_name = "OUT")]
    output: Option<PathBuf>,
    /// A JPEG, PNG, WebP, HEIC, MP4 or MOV file, or a folder of them. It is never changed
    path: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let output = args.output.as_deref().map_or(Output::Inside(".".as_ref()), Output::Named);
    let mut cleaned = 0;
    let mut left_out = 0;
    let made = shelf_clean::clean(&args.path, None, output, &mut |original, outcome| {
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

fn describe(copy: &Saved, original: &Path, out: &mut impl Write) -> io::Result<()> {
    writeln!(out, "{}, from {}", printable_path(&copy.path), printable_path(original))?;
    writeln!(out, "  SHA-256 of the original: {}", copy.original_hash)?;
    if !copy.removed.is_empty() {
        writeln!(out, "  Removed: {}", copy.removed.join(", "))?;
    }
    Ok(())
}
