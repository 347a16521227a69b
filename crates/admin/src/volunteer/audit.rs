//! `server audit`: what someone who took this server's disk would learn.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use shelf_format::{BLOCK_BYTES, CheckedBlock, looks_random};
use shelf_runtime::files;

use super::{
    Folder, Settings,
    ahead::AHEAD,
    apply::REQUEST,
    folder::{EARLIER_ROSTER, IDENTITY, LOG, RETIRING, ROSTER, SAVINGS, SETTINGS},
};

const LOG_KINDS_SHOWN: usize = 20;

pub fn run(folder: &Folder, out: &mut impl Write) -> Result<()> {
    let settings = folder.settings()?;
    writeln!(out, "Someone who took this disk would find these files.\n")?;
    for path in folder.files(&settings)? {
        let size = ByteSize(path.metadata().map_or(0, |file| file.len()));
        let name = path.strip_prefix(folder.path()).unwrap_or(&path).to_string_lossy();
        let (name, size) = (name.escape_debug().to_string(), size.to_string());
        writeln!(out, "  {name:<14}{size:>11}  {}", describe(folder, &settings, &path))?;
    }
    blocks(folder, &settings, out)?;
    log(folder, out)?;
    Ok(write!(out, "\n{}", include_str!("audit.txt"))?)
}

fn describe(folder: &Folder, settings: &Settings, path: &Path) -> &'static str {
    let known = [
        (Path::new(IDENTITY), "Secret. Proves which server this is, and opens the block store."),
        (Path::new(SETTINGS), "Your address and limits."),
        (&settings.blocks, "The block store. See below."),
        (&settings.network, "Public. Names the network, its stewards and its servers."),
        (Path::new(ROSTER), "Public. A newer list of the servers."),
        (Path::new(EARLIER_ROSTER), "Public. That list before a recent revocation, or empty."),
        (
            Path::new(super::records::NOTICES),
            "Noise. Holds every feed's notice, as all holders do.",
        ),
        (Path::new(super::records::SPENT), "Noise. Holds hashes of some spent tokens."),
        (Path::new(LOG), "See below."),
        (Path::new(SAVINGS), "Roughly how much of the plan is saved. It does not follow reads."),
        (Path::new(RETIRING), "Says that the server is retiring."),
        (Path::new(REQUEST), "What you last asked the stewards to list."),
        (Path::new(AHEAD), "Which changes you have applied for, and are not made yet."),
        (Path::new("pid"), "The server's process number."),
        (Path::new("lock"), "Empty."),
    ];
    let found = known.into_iter().find(|(name, _)| folder.file(name) == path);
    found.map_or("NOT THE SERVER'S. Check what it holds.", |(_, meaning)| meaning)
}

fn blocks(folder: &Folder, settings: &Settings, out: &mut impl Write) -> Result<()> {
    let (mut stripes, mut stamped, mut patterned) = (Vec::new(), 0, 0);
    let mut note = |block: CheckedBlock| {
        // Enough of the name to count by, in a quarter of the memory.
        stripes.extend(block.address.stripe.0.first_chunk::<8>().copied());
        stamped += usize::from(block.stamp != shelf_format::Stamp::NONE);
        patterned += usize::from(!looks_random(&block.data));
    };
    let survey = folder.scan(|_, block| note(block))?;
    let mut spares = 0;
    folder.scan_spares(|block| {
        spares += 1;
        note(block);
    })?;
    stripes.sort_unstable();
    stripes.dedup();

    let path = folder.file(&settings.blocks);
    let (pieces, failed) =
        test_for_noise(&path).with_context(|| format!("cannot read {}", path.display()))?;
    writeln!(out, "\nThe block store, without {IDENTITY}:")?;
    if failed == 0 {
        writeln!(out, "  All {pieces} pieces look like noise. It does not show how full it is.")?;
    } else {
        writeln!(out, "  {failed} of {pieces} pieces do NOT look like noise. Check the disk.")?;
    }
    writeln!(out, "\nThe block store, with {IDENTITY}:")?;
    let (intact, damaged, slots) = (survey.intact, survey.damaged, survey.slots);
    writeln!(out, "  Blocks: {intact} intact and {damaged} damaged, in {slots} slots.")?;
    if survey.unreadable > 0 {
        writeln!(
            out,
            "  The disk would not read {} more, which may be intact.",
            survey.unreadable
        )?;
    }
    writeln!(out, "  Spare copies of other servers' blocks: {spares}. They count below too.")?;
    writeln!(out, "  Stripes that they belong to: {}, each named by a hash.", stripes.len())?;
    writeln!(out, "  Blocks from version 0.2, which name the coalition's shared pass: {stamped}.")?;
    if patterned == 0 {
        writeln!(out, "  Every block looks like noise.")?;
    } else {
        writeln!(
            out,
            "  {patterned} blocks do NOT look like noise. Someone with a pass sent them"
        )?;
        writeln!(
            out,
            "  from an altered client. Tell the stewards, who can retire a pass that has no limit."
        )?;
    }
    writeln!(out, "  There is no file name, sender or count of reads, and no time of publishing.")?;
    writeln!(out, "  A spare copy names the round in which it was last given. A header says when")?;
    Ok(writeln!(out, "  the server last ran, and the days of its upgrade and of large losses.")?)
}

/// How many block-sized pieces the file has, and how many are not like noise.
fn test_for_noise(path: &Path) -> io::Result<(u64, u64)> {
    let file = File::open(path)?;
    let last = file.metadata()?.len().saturating_sub(BLOCK_BYTES as u64);
    let mut piece = vec![0; BLOCK_BYTES];
    let (mut pieces, mut failed) = (0, 0);
    for offset in (0..last).step_by(BLOCK_BYTES).chain([last]) {
        file.read_exact_at(&mut piece, offset)?;
        pieces += 1;
        failed += u64::from(!looks_random(&piece));
    }
    Ok((pieces, failed))
}

fn log(folder: &Folder, out: &mut impl Write) -> Result<()> {
    let path = folder.log_path();
    let text = if path.exists() { files::read_text(&path)? } else { String::new().into() };
    let count = text.lines().count();
    writeln!(out, "\nLines in the log: {count}, each with its time. Numbers aside, they say:")?;
    let kinds: BTreeSet<_> = text.lines().map(without_numbers).collect();
    for kind in kinds.iter().take(LOG_KINDS_SHOWN) {
        writeln!(out, "  {kind}")?;
    }
    if kinds.len() > LOG_KINDS_SHOWN {
        writeln!(out, "  and {} more things. Read {LOG} for all.", kinds.len() - LOG_KINDS_SHOWN)?;
    }
    Ok(())
}

/// A log line less its time, with `N` for each word that starts with a digit.
fn without_numbers(line: &str) -> String {
    let numeric = |word: &&str| word.starts_with(|c: char| c.is_ascii_digit());
    let words = line.split(char::is_whitespace).skip_while(numeric);
    let words: Vec<_> = words.map(|word| if numeric(&word) { "N" } else { word }).collect();
    words.join(" ").replace(char::is_control, "")
}
