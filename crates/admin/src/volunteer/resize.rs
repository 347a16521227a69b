//! `server resize`: gives the block store the capacity in the settings, and keeps its blocks.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use shelf_runtime::process;
use shelf_store::{
    Disk, FileDisk, Resized, Store, StoreError, StoreKey, disk_bytes_for, resized_slots, slots_in,
    slots_on,
};

use super::{
    Folder, Settings, folder,
    records::{NOTICES, SPENT},
};

/// The slow part of growing is done beside the running server, so it is down only for a moment.
pub fn run(folder: &Folder) -> Result<()> {
    const NEXT: &str = "Stop the server, run this command again, and start the server";
    let settings = folder.settings()?;
    let path = folder.file(&settings.blocks);
    let (old, slots) = plan(folder, &settings)?;
    let size = disk_bytes_for(slots);
    let is_running = process::running(folder.path()).is_some();
    if slots == old {
        if !is_running {
            cut_to_store(folder, &settings)?;
        }
        println!("The store has {}, and no size that it can take fits better.", ByteSize(size));
    } else if is_running {
        ensure!(slots > old, "a store cannot shrink while it is in use. {NEXT}");
        extend(&path, size).with_context(|| format!("cannot extend {}", path.display()))?;
        println!("The new part is ready, and one step is left. {NEXT}.");
    } else {
        let Resized { blocks, damaged } = resize(folder, &settings, slots)?;
        let size = ByteSize(size);
        match damaged {
            0 => println!("The store now has {size}, and all its blocks ({blocks})."),
            _ => println!(
                "The store now has {size} and {blocks} blocks. Another {damaged} were damaged, and \
                 repair replaces them."
            ),
        }
    }
    Ok(())
}

/// Whether the store, the notices and the spent tokens take more than the capacity.
pub(super) fn passes_capacity(folder: &Folder, settings: &Settings) -> bool {
    let length = |name: &Path| folder.file(name).metadata().map_or(0, |it| it.len());
    let used = length(&settings.blocks) + length(NOTICES.as_ref()) + length(SPENT.as_ref());
    settings.capacity.is_some_and(|capacity| used > capacity)
}

/// Resizes a store that is not in use. Whatever happens, the file ends where the store does.
pub(super) fn resize(folder: &Folder, settings: &Settings, slots: usize) -> Result<Resized> {
    let (path, key) = (folder.file(&settings.blocks), StoreKey::derive(&folder.identity()?));
    let failed = || format!("cannot resize {}", path.display());
    let open = || FileDisk::open(&path).map_err(|error| folder::explain(&path, error.into()));
    // Opening mends the headers while the file's length still agrees with them.
    let store = Store::open(Arc::new(open()?), &key, shelf_runtime::random());
    let store = store.map_err(|error| folder::explain(&path, error))?;
    store.remove_duplicates(&store.positions(..)).with_context(failed)?;
    let extended = extend(&path, disk_bytes_for(slots)).with_context(failed);
    drop(store);
    let resized = extended.and_then(|()| {
        match shelf_store::resize(&open()?, &key, slots, shelf_runtime::random()) {
            Err(StoreError::Full) => bail!(
                "the blocks do not fit, so nothing changed. Put the old capacity back, ask for the \
                 new one with `lanternshelf server apply --capacity`, and try again once the \
                 server has handed enough blocks over"
            ),
            outcome => outcome.with_context(failed),
        }
    });
    let cut = cut_to_store(folder, settings).with_context(failed);
    resized.and_then(|resized| cut.map(|()| resized))
}

/// Removes what a resize has left after the end of a store that is not in use.
pub(super) fn cut_to_store(folder: &Folder, settings: &Settings) -> Result<()> {
    let (path, key) = (folder.file(&settings.blocks), StoreKey::derive(&folder.identity()?));
    let disk = FileDisk::open(&path).map_err(|error| folder::explain(&path, error.into()))?;
    let size = disk_bytes_for(slots_on(&disk, &key).map_err(|it| folder::explain(&path, it))?);
    if disk.len() > size {
        let file = OpenOptions::new().write(true).open(&path)?;
        file.set_len(size).and_then(|()| file.sync_all())?;
    }
    Ok(())
}

/// The slots that the store has, and those that it would have with `settings`.
pub(super) fn plan(folder: &Folder, settings: &Settings) -> Result<(usize, usize)> {
    let (path, key) = (folder.file(&settings.blocks), StoreKey::derive(&folder.identity()?));
    let inspect = || slots_on(&FileDisk::inspect(&path)?, &key);
    let old = inspect().map_err(|error| folder::explain(&path, error))?;
    let fitting = |bytes: u64| resized_slots(old, slots_in(bytes));
    let beside_records =
        settings.store_bytes().saturating_sub(folder.records_excess(settings, &key));
    // Records that leave no room for a store may be outdated, which only a running server can tell.
    let slots = fitting(beside_records).or_else(|| fitting(settings.store_bytes())).context(
        "the store shrinks in steps of 170 MB, and cannot get that small. Raise the capacity, or \
         use `lanternshelf server retire` and then `server reset`",
    )?;
    Ok((old, slots))
}

/// Extends the file with noise. An interrupted extension goes on where it stopped.
fn extend(path: &Path, length: u64) -> Result<()> {
    let file = OpenOptions::new().append(true).open(path)?;
    let present = file.metadata()?.len();
    if present < length {
        folder::ensure_free_space(path, length - present)?;
        eprintln!("Filling {} with noise...", ByteSize(length - present));
        let write = |offset, noise: &[u8]| append(&file, offset, noise);
        shelf_store::write_noise(present..length, shelf_runtime::random(), write)?;
    }
    Ok(file.sync_all()?)
}

/// The server has the lock, and this process may sleep while another finishes the growth. So it
/// writes only at the file's end, where no block can be.
fn append(mut file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    if file.metadata()?.len() != offset {
        return Err(io::Error::other("another process has changed its size. Run this again"));
    }
    file.write_all(bytes)
}

/// Brings the store within the capacity before the server starts. Its file may be longer after a
/// growth that was given up, version 0.3 left no room beside it for spent tokens, and the records
/// of a larger capacity may need more than is planned.
pub(super) fn fit_capacity(folder: &Folder, settings: &Settings) -> Result<()> {
    let Ok(file) = folder.file(&settings.blocks).metadata() else { return Ok(()) };
    let excess = folder.records_excess(settings, &StoreKey::derive(&folder.identity()?));
    let allowed = settings.store_bytes_allowed().saturating_sub(excess);
    if file.len() <= allowed {
        return Ok(());
    }
    let (old, slots) = plan(folder, settings)?;
    let size = disk_bytes_for(old);
    if size <= allowed || slots >= old {
        cut_to_store(folder, settings)?;
    } else if size <= settings.store_bytes_max() {
        resize(folder, settings, slots)?;
        log::info!("the block store is a little smaller, so that all files fit the capacity");
    }
    Ok(())
}
