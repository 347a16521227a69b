//! `server resize`: gives the block store the capacity in the settings, and keeps its blocks.

use std::{fs::OpenOptions, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use shelf_runtime::process;
use shelf_store::{
    FileDisk, StoreError, StoreKey, disk_bytes_for, resized_slots, slots_in, slots_on,
};

use super::{Folder, Settings, folder};

/// The slow part of growing is done beside the running server, so it is down only for a moment.
pub fn run(folder: &Folder) -> Result<()> {
    let (settings, key) = (folder.settings()?, StoreKey::derive(&folder.identity()?));
    let path = folder.file(&settings.blocks);
    let explain = |error| folder::explain(&path, error);
    let (old, slots) = plan(folder, &settings)?;
    let (old_size, size) = (disk_bytes_for(old), disk_bytes_for(slots));
    let failed = || format!("cannot resize {}", path.display());
    let is_running = process::running(folder.path()).is_some();
    if !is_running || path.metadata()?.len() < size {
        set_length(&path, size.max(old_size)).with_context(failed)?;
    }
    if slots == old {
        println!("The store has {}, and no size that it can take fits better.", ByteSize(size));
        return Ok(());
    }
    if is_running {
        bail!("one step is left. Stop the server, run this command again, and start the server");
    }
    let disk = FileDisk::open(&path).map_err(|error| explain(error.into()))?;
    match shelf_store::resize(&disk, &key, slots, shelf_runtime::random()) {
        Err(StoreError::Full) => bail!(
            "the blocks do not fit, so nothing changed. Put the old capacity back, ask for the new \
             one with `lanternshelf server apply --capacity`, and try again once the server has \
             handed enough blocks over"
        ),
        outcome => outcome.with_context(failed)?,
    }
    set_length(&path, size).with_context(failed)?;
    println!("The store now has {}, and all its blocks.", ByteSize(size));
    Ok(())
}

/// The slots that the store has, and those that it would have with `settings`.
pub(super) fn plan(folder: &Folder, settings: &Settings) -> Result<(usize, usize)> {
    let (path, key) = (folder.file(&settings.blocks), StoreKey::derive(&folder.identity()?));
    let inspect = || slots_on(&FileDisk::inspect(&path)?, &key);
    let old = inspect().map_err(|error| folder::explain(&path, error))?;
    let slots = resized_slots(old, slots_in(settings.store_bytes())).context(
        "the store shrinks in steps of 170 MB, and cannot get that small. Raise the capacity, or \
         use `lanternshelf server retire` and then `server reset`",
    )?;
    Ok((old, slots))
}

/// Cuts the file, or extends it with noise. An interrupted extension goes on where it stopped.
fn set_length(path: &Path, length: u64) -> Result<()> {
    let file = OpenOptions::new().write(true).open(path)?;
    let present = file.metadata()?.len();
    if present < length {
        folder::ensure_free_space(path, length - present)?;
        eprintln!("Filling {} with noise...", ByteSize(length - present));
        let write = |offset, noise: &[u8]| file.write_all_at(noise, offset);
        shelf_store::write_noise(present..length, shelf_runtime::random(), write)?;
    }
    file.set_len(length)?;
    Ok(file.sync_all()?)
}
