//! Small files: settings, keys and lists.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER_PERMISSIVE;
use serde::de::DeserializeOwned;
use shelf_format::printable::printable_path;
use shelf_net::{identity::Identity, roster::NetworkFile};
use zeroize::Zeroizing;

use crate::{disk, process};

/// Room for a network file of many thousand servers.
const TEXT_BYTES_MAX: u64 = 64 << 20;
const DRAFT_PREFIX: &str = ".tmp-lanternshelf-";
const IDENTITY_PREFIX: &str =
    shelf_format::secrets::prefix("lanternshelf-secret-key-1: is a prefix");

/// What is free on a disk.
pub struct FreeSpace {
    /// For this user.
    pub bytes: u64,
    /// Each file takes a multiple of this.
    pub unit_bytes: u64,
    /// How many more files it can hold, if that is limited.
    pub files: Option<u64>,
}

/// Creates a folder, and its parents, that only this user can enter.
pub fn create_private_dir(path: &Path) -> Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|it| *it != "" && !it.is_dir()).collect();
    let created = missing.iter().rev().try_for_each(|folder| {
        // Another process may have made it meanwhile.
        disk::create_private_folder(folder)
            .or_else(|error| folder.is_dir().then_some(()).ok_or(error))?;
        // Or a power cut could take the folder, with all that was flushed in it.
        disk::flush_folder(folder_of(folder))
    });
    created.with_context(|| format!("cannot create the folder {}", printable_path(path)))
}

/// Replaces `path` whole or not at all, durably, readable only by this user.
pub fn write_secret(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    replace(path, bytes.as_ref(), false)
}

/// As [`write_secret`], for a file that is meant to be handed out.
pub fn write_public(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    replace(path, bytes.as_ref(), true)
}

/// As [`write_secret`], but fails with `AlreadyExists` rather than replace a file.
pub fn create_secret(path: &Path, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    draft(path, bytes.as_ref(), false)?.persist_noclobber(path)?;
    disk::flush_folder(folder_of(path))
}

fn replace(path: &Path, bytes: &[u8], is_public: bool) -> Result<()> {
    let replace = || -> io::Result<()> {
        draft(path, bytes, is_public)?.persist(path)?;
        disk::flush_folder(folder_of(path))
    };
    replace().with_context(|| format!("cannot write {}", printable_path(path)))
}

/// A flushed and closed file beside `path`. Its name is random, so it cannot be renamed in another
/// folder that has taken this one's place.
fn draft(path: &Path, bytes: &[u8], is_public: bool) -> io::Result<tempfile::TempPath> {
    let folder = folder_of(path);
    let mut draft = tempfile::NamedTempFile::with_prefix_in(DRAFT_PREFIX, folder)?;
    if is_public {
        disk::make_public(draft.as_file())?;
    } else {
        disk::make_private(draft.path())?;
    }
    disk::give_to_owner(draft.as_file(), folder)?;
    draft.as_file_mut().write_all(bytes)?;
    let (file, draft) = draft.into_parts();
    file.sync_all()?;
    disk::close(file)?;
    process::ensure_claimed(path).map(|()| draft)
}

/// Adds `bytes` to the file at `path`, durably if `flushes`, or else leaves it as it was. Nothing
/// else may be writing to it.
pub fn append(path: &Path, bytes: &[u8], flushes: bool) -> io::Result<()> {
    let mut file = File::options().append(true).open(path)?;
    process::ensure_claimed(path)?;
    let length = file.metadata()?.len();
    let written = file.write_all(bytes);
    let flushed = written.and_then(|()| if flushes { file.sync_data() } else { Ok(()) });
    flushed.and(disk::close(file)).inspect_err(|_| {
        // The cache would show bytes that the disk lacks, and later ones would follow a hole.
        let _ = File::options().write(true).open(path).and_then(|file| file.set_len(length));
    })
}

/// Leaves an empty private file at `path`, even on a disk that has no room for another.
pub fn empty(path: &Path) -> Result<()> {
    write_secret(path, "").or_else(|error| {
        let is_file = path.symlink_metadata().is_ok_and(|found| found.is_file());
        is_file.then(|| File::create(path).map(drop).ok()).flatten().ok_or(error)
    })
}

/// Removes the drafts that a kill left in `folder`. Nothing may be writing there.
pub fn remove_drafts(folder: &Path) {
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(DRAFT_PREFIX.as_bytes()) {
            let _ = fs::remove_file(entry.path());
        }
    }
}

/// Opens a private file whose writes always go to its end.
pub fn open_appending(path: &Path) -> Result<File> {
    let mut options = disk::private_options();
    options.read(true).append(true);
    let file = match options.clone().create_new(true).open(path) {
        Ok(new) => disk::give_to_owner(&new, folder_of(path)).map(|()| new),
        Err(_) => options.create(true).open(path),
    };
    file.with_context(|| format!("cannot write {}", printable_path(path)))
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."))
}

/// Reads a text file as an editor may have saved it. The text is wiped on drop.
pub fn read_text(path: &Path) -> Result<Zeroizing<String>> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(4096));
    File::open(path)
        .and_then(|file| file.take(TEXT_BYTES_MAX + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", printable_path(path)))?;
    ensure!(
        bytes.len() as u64 <= TEXT_BYTES_MAX,
        "{} is too large to be the right file",
        printable_path(path)
    );
    Ok(decode_text(&bytes))
}

/// UTF-8, or the encoding that a byte order mark names.
pub fn decode_text(bytes: &[u8]) -> Zeroizing<String> {
    Zeroizing::new(encoding_rs::UTF_8.decode(bytes).0.into_owned())
}

/// Reads a settings file. Errors quote the bad line, so it must hold no secret.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?)
        .with_context(|| format!("{} has a mistake", printable_path(path)))
}

/// Reads and checks a network file.
pub fn read_network(path: &Path) -> Result<NetworkFile> {
    NetworkFile::parse(&read_text(path)?)
        .with_context(|| format!("cannot use {}", printable_path(path)))
}

/// Saves a server's or steward's secret key.
pub fn write_identity(path: &Path, identity: &Identity) -> Result<()> {
    let seed = Zeroizing::new(HEXLOWER_PERMISSIVE.encode(identity.expose_seed()));
    write_secret(path, Zeroizing::new([IDENTITY_PREFIX, &seed, "\n"].concat()).as_bytes())
}

pub fn read_identity(path: &Path) -> Result<Identity> {
    let text = read_text(path)?;
    let hex = text.trim().strip_prefix(IDENTITY_PREFIX).unwrap_or_default().as_bytes();
    let mut seed = Zeroizing::new([0; 32]);
    ensure!(
        hex.len() == 64 && HEXLOWER_PERMISSIVE.decode_mut(hex, &mut *seed).is_ok(),
        "{} is damaged or is not a key file. Restore it from your backup",
        printable_path(path)
    );
    Ok(Identity::from_seed(*seed))
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn an_error_shows_no_control_code_of_a_path() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("a\x1b[2Jb/key");
        for error in [read_text(&path).unwrap_err(), write_secret(&path, "").unwrap_err()] {
            assert!(error.to_string().contains(r"a\u{1b}[2Jb"), "{error:?}");
        }
    }

    #[test]
    fn a_secret_replaces_a_public_file_and_leaves_no_draft() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        write_public(&path, "old").unwrap();
        write_secret(&path, "new").unwrap();
        assert_eq!(*read_text(&path).unwrap(), "new");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }

    #[test]
    fn byte_order_marks_are_followed() {
        for bytes in [&b"hi"[..], b"\xef\xbb\xbfhi", b"\xff\xfeh\0i\0", b"\xfe\xff\0h\0i"] {
            assert_eq!(*decode_text(bytes), "hi");
        }
    }
}
