//! Keys come in on standard input, never as arguments, which the shell and other users can see.

use std::{
    fs::File,
    io::{self, IsTerminal, Read},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use shelf_format::FileKey;
use shelf_runtime::{files, terminal::has_input};
use shelf_sdk::browse::Link;
use zeroize::Zeroizing;

const INPUT_BYTES_MAX: u64 = 16 << 20;
/// A terminal drops the rest of a longer line.
const TERMINAL_LINE_BYTES: usize = if cfg!(target_os = "linux") { 4096 } else { 1024 };

pub fn read_link() -> Result<Link> {
    read_pasted("file key", Link::find)
}

/// For a command that takes only a whole publication.
pub fn read_one() -> Result<FileKey> {
    let Link { key, path } = read_link()?;
    ensure!(
        path.is_empty(),
        "that link leads to a part of a publication, and this command takes all of it. If you mean \
         all, paste the key without its ?path=(…)"
    );
    Ok(key)
}

/// The one key in a file.
pub fn read_file(path: &Path) -> Result<FileKey> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(4096));
    File::open(path)?.take(INPUT_BYTES_MAX).read_to_end(&mut bytes)?;
    Ok(Link::find(&files::decode_text(&bytes))?.key)
}

/// The one thing that `find` finds in standard input. A terminal is asked for `what`.
pub fn read_pasted<T, E>(what: &str, find: fn(&str) -> Result<T, E>) -> Result<T>
where
    anyhow::Error: From<E>,
{
    if !io::stdin().is_terminal() {
        return Ok(find(&read_all()?)?);
    }
    eprint!("Paste the {what}, and press Enter: ");
    let mut text = Zeroizing::new(String::with_capacity(4096));
    // Read every pasted line: what is left would go to the shell, and into its history.
    let mut is_cut = false;
    loop {
        let count = io::stdin().read_line(&mut text).context("cannot read the key")?;
        let (ended, more) = (count == 0, more_typed());
        is_cut |= cfg!(unix) && count >= TERMINAL_LINE_BYTES;
        let blank = text.lines().last().is_none_or(|last| last.trim().is_empty());
        if ended
            || text.len() as u64 > INPUT_BYTES_MAX
            || !more && (blank || is_cut || find(&text).is_ok())
        {
            break;
        }
        if !more {
            eprint!(
                "The {what} is damaged, not all here, or one of several. Paste the rest, or press Enter: "
            );
        }
    }
    ensure!(
        !is_cut,
        "the terminal cut a long line short. Paste only the {what}, or pipe the text in"
    );
    Ok(find(&text)?)
}

pub fn read_all() -> Result<Zeroizing<String>> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(4096));
    io::stdin().take(INPUT_BYTES_MAX + 1).read_to_end(&mut bytes).context("cannot read the key")?;
    ensure!(
        bytes.len() as u64 <= INPUT_BYTES_MAX,
        "standard input is over 16 MiB. Give only the key, or the message that holds it"
    );
    let is_cut = bytes.split(|byte| *byte == b'\n').any(|it| it.len() + 1 >= TERMINAL_LINE_BYTES);
    ensure!(
        !(cfg!(unix) && is_cut && io::stdin().is_terminal()),
        "the terminal cut a long line short. Paste shorter lines, or pipe the text in"
    );
    Ok(files::decode_text(&bytes))
}

fn more_typed() -> bool {
    has_input() || {
        std::thread::sleep(std::time::Duration::from_millis(50));
        has_input()
    }
}
