//! Small files: settings, keys and lists.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER_PERMISSIVE;
use serde::de::DeserializeOwned;
use shelf_net::{identity::Identity, roster::NetworkFile};
use zeroize::Zeroizing;

/// Room for a network file of many thousand servers.
const TEXT_BYTES_MAX: u64 = 64 << 20;
const DRAFT_PREFIX: &str = ".tmp-lanternshelf-";
const IDENTITY_PREFIX: &str = "lanternshelf-secret-key-1:";

/// Creates a folder, and its parents, that only this user can enter.
pub fn create_private_dir(path: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
    created.with_context(|| format!("cannot create the folder {}", path.display()))
}

/// Replaces `path` whole or not at all, durably, readable only by this user.
pub fn write_secret(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    write(path, bytes.as_ref(), 0o600)
}

/// As [`write_secret`], for a file that is meant to be handed out.
pub fn write_public(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    write(path, bytes.as_ref(), 0o644)
}

fn write(path: &Path, bytes: &[u8], mode: u32) -> Result<()> {
    let folder = path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."));
    let replace = || -> io::Result<()> {
        let mut draft = tempfile::NamedTempFile::with_prefix_in(DRAFT_PREFIX, folder)?;
        draft.as_file_mut().write_all(bytes)?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        File::open(folder)?.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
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
pub(super) fn open_appending(path: &Path) -> Result<File> {
    let file = File::options().create(true).read(true).append(true).mode(0o600).open(path);
    file.with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a text file as an editor may have saved it. The text is wiped on drop.
pub fn read_text(path: &Path) -> Result<Zeroizing<String>> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(4096));
    File::open(path)
        .and_then(|file| file.take(TEXT_BYTES_MAX + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        bytes.len() as u64 <= TEXT_BYTES_MAX,
        "{} is too large to be the right file",
        path.display()
    );
    Ok(decode_text(&bytes))
}

/// UTF-8, or the encoding that a byte order mark names.
pub fn decode_text(bytes: &[u8]) -> Zeroizing<String> {
    Zeroizing::new(encoding_rs::UTF_8.decode(bytes).0.into_owned())
}

/// Reads a settings file. Errors quote the bad line, so it must hold no secret.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("{} has a mistake", path.display()))
}

/// Reads and checks a network file.
pub fn read_network(path: &Path) -> Result<NetworkFile> {
    NetworkFile::parse(&read_text(path)?).with_context(|| format!("cannot use {}", path.display()))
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
        path.display()
    );
    Ok(Identity::from_seed(*seed))
}

#[cfg(test)]
mod tests {
    use super::*;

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
