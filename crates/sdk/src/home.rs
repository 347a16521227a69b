//! The client's own folder. Nothing in it tells what was fetched or published, though a
//! reporter's tokens show how much was published in this period.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use shelf_client::wallet::WalletFile;
use shelf_format::{Pass, PassError};
use shelf_net::roster::NetworkFile;
use shelf_runtime::{RecordsAt, disk, files, process};
use zeroize::Zeroizing;

pub use crate::settings::Settings;
use crate::token_file::TokenFile;

const SAVE_FOLDERS_VERSION: u32 = 1;
pub(crate) const SETTINGS: &str = "client.toml";
const NETWORK: &str = "saved-network.toml";
const SECRET: &str = "secret";
/// By this, a publish knows a copy of the secret. Earlier versions wrote the bare 32 bytes.
const SECRET_PREFIX: &str =
    shelf_format::secrets::prefix("lanternshelf-secret-home-1: is a prefix");
pub(crate) const GUARDS: &str = "saved-guards.toml";
pub(crate) const SCOUTING: &str = "saved-scouting.toml";
pub(crate) const VISITS: &str = "saved-visits.toml";
/// Version 0.6 kept these two beside the settings.
pub(crate) const BRIDGES: &str = "saved-bridges.txt";
pub(crate) const PROXY_LOGIN: &str = "saved-proxy-login";
const PASS: &str = "saved.pass";
const TOKENS: &str = "saved-tokens";
const TOKENS_ROOM: &str = "saved-room";
pub(crate) const FOLLOWS: &str = "kept-follows";
pub(crate) const CHANGES: &str = "kept-changes";
pub(crate) const STORIES: &str = "kept-stories";
const LOG: &str = "client.log";
const CHECKPOINTS: &str = "saved-progress";
/// The name of the control socket.
pub const SOCKET: &str = "control";
const SAVE_FOLDERS: &str = "save-folders.toml";
const SAVE_FOLDERS_MAX: usize = 8;
/// All that a client writes in its home. The settings come last, so that an interrupted erase can
/// be run again.
pub(crate) const OWN_FILES: &[&str] = &[
    PASS,
    TOKENS,
    TOKENS_ROOM,
    SECRET,
    GUARDS,
    SCOUTING,
    BRIDGES,
    PROXY_LOGIN,
    VISITS,
    FOLLOWS,
    CHANGES,
    STORIES,
    CHECKPOINTS,
    NETWORK,
    SAVE_FOLDERS,
    LOG,
    SOCKET,
    "pid",
    "lock",
    SETTINGS,
];

type Result<T> = std::result::Result<T, HomeError>;

/// Why a home, or a file meant for one, cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum HomeError {
    /// A file cannot be read, understood or written. The message names it and says why.
    #[error("{0}")]
    File(String),
    /// The folder holds somebody else's file under one of our names.
    #[error("cannot use {} as the client's home: it holds another {name}. Choose a new folder", path.display())]
    Taken { path: PathBuf, name: &'static str },
    /// A newer program made the home.
    #[error("another version of Lanternshelf made {}. Upgrade, or choose a new folder", .0.display())]
    Version(PathBuf),
    /// The secret or the list that pins the client's guards is damaged.
    #[error("{} is damaged. Delete it, and the client will choose new guards", .0.display())]
    DamagedSecret(PathBuf),
    /// A pass file holds no usable pass.
    #[error("cannot use {} as the pass: {cause}", path.display())]
    Pass { path: PathBuf, cause: PassError },
    /// Seeding and benchmarks keep no tokens.
    #[error("{} is a reporter's pass, with an allowance. This takes a steward's pass that has no limit", .0.display())]
    Rationed(PathBuf),
    /// Two clients in one home would overwrite each other's tokens and follows.
    #[error("a client is already running in {}. Stop it first", .0.display())]
    InUse(PathBuf),
    /// The environment names a proxy, and the client has none.
    #[error(
        "{variable} names a proxy, which the client does not use by itself, so it has not connected. \
         Start it with `{flags}` to use a proxy, or with `--no-proxy` or without that variable to \
         connect directly"
    )]
    Proxy { variable: String, flags: String },
    /// The home has never been given a network.
    #[error("this home knows no network yet. Give it the network's network.toml")]
    NoNetwork,
}

impl From<anyhow::Error> for HomeError {
    fn from(error: anyhow::Error) -> Self {
        Self::File(format!("{error:#}"))
    }
}

/// The folders that the user has chosen to save in, newest first.
#[derive(Default, Serialize, Deserialize)]
struct SaveFolders {
    version: u32,
    folders: Vec<PathBuf>,
}

/// A client's own folder.
#[derive(Clone, Debug)]
pub struct Home {
    path: PathBuf,
}

/// The right to run a client in a home. It lasts until the last clone is dropped.
#[derive(Clone)]
pub struct Claim {
    pub(crate) home: Home,
    folder: Arc<process::GuardedFolder>,
}

impl Claim {
    /// Whether the home has been deleted or moved, so that nothing is saved. It reads the disk.
    pub fn is_lost(&self) -> bool {
        self.folder.is_lost()
    }

    /// Frees the home after the last save, just before this process ends. A thread that waits for
    /// a dead disk would otherwise keep the process, and its claim.
    pub fn release(&self) {
        self.folder.release();
    }
}

impl Home {
    /// The home in `path`, which need not exist yet.
    pub fn at(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        // A way through `..` lasts only as long as the folder that it leaves.
        let detour = path.ancestors().find(|it| it.ends_with(".."));
        let direct =
            detour.and_then(|it| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?)));
        Ok(Self { path: direct.map_or(path, |it| it.components().collect()) })
    }

    /// Where this user's home is unless they name another.
    pub fn usual_path() -> Option<PathBuf> {
        use etcetera::{BaseStrategy, base_strategy::choose_native_strategy};
        let folders = choose_native_strategy().ok()?;
        // On Windows the data folder roams to the employer's server, and this one stays local.
        let data = if cfg!(windows) { folders.cache_dir() } else { folders.data_dir() };
        Some(data.join("lanternshelf"))
    }

    /// The folder, as an absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where a background client logs its warnings.
    pub fn log_path(&self) -> PathBuf {
        self.path.join(LOG)
    }

    /// Where follows are kept, encrypted, if the reader has asked for that.
    pub fn follows_path(&self) -> PathBuf {
        self.path.join(FOLLOWS)
    }

    pub(crate) fn checkpoints_path(&self) -> PathBuf {
        self.path.join(CHECKPOINTS)
    }

    /// Another program's `client.toml` does not make a folder ours to write in or erase.
    pub fn exists(&self) -> bool {
        let settings = self.path.join(SETTINGS);
        is_home(&self.path) || files::read_toml::<Settings>(&settings).is_ok()
    }

    /// The client's process id. A server's folder has a lock too, but is no home.
    pub fn running(&self) -> Option<u32> {
        process::running(&self.path).filter(|_| self.exists())
    }

    /// Keeps other clients out. `client stop` and `client erase` end the process that has the claim.
    pub fn claim(&self) -> Result<Claim> {
        self.network()?.ok_or(HomeError::NoNetwork)?;
        let lock = process::PidFile::try_claim(&self.path)?;
        let lock = lock.ok_or_else(|| HomeError::InUse(self.path.clone()))?;
        if !is_home(&self.path) {
            // An erase has come between, and may have missed the files of the claim.
            drop(lock);
            ["pid", "lock"].iter().for_each(|name| drop(fs::remove_file(self.path.join(name))));
            let _ = fs::remove_dir(&self.path);
            return Err(HomeError::NoNetwork);
        }
        disk::make_private(&self.path.join("pid")).context("cannot protect the home's pid")?;
        self.close_to_others();
        Ok(Claim { home: self.clone(), folder: lock.guard(&self.path) })
    }

    /// A copy through another kind of disk opens every file. Such a disk itself refuses the change.
    fn close_to_others(&self) {
        // Root follows no path that a lesser user could turn into a link.
        if disk::belongs_to_lesser_user(&self.path) {
            return;
        }
        let own = OWN_FILES.iter().map(|name| self.path.join(name));
        let is_plain =
            |path: &PathBuf| path.symlink_metadata().is_ok_and(|it| it.is_file() || it.is_dir());
        own.filter(is_plain).for_each(|path| drop(disk::make_private(&path)));
    }

    /// Makes a new or empty folder into a home, and mends one that a kill left half made.
    pub fn create(&self) -> Result<()> {
        files::create_private_dir(&self.path)?;
        let failed = || format!("cannot use {} as the client's home", self.path.display());
        if !self.exists() {
            if let Some(name) = OWN_FILES.iter().find(|name| self.path.join(name).exists()) {
                return Err(HomeError::Taken { path: self.path.clone(), name });
            }
            // A folder that the user keeps other things in is not ours to close.
            let mut entries = self.path.read_dir().with_context(failed)?.flatten();
            if entries.all(|it| disk::FolderLock::ENTRY.is_some_and(|lock| it.file_name() == lock))
            {
                disk::make_private(&self.path).with_context(failed)?;
            }
            self.save_settings(&Settings::default())?;
        }
        if !self.path.join(SECRET).exists() {
            self.save_secret(&Zeroizing::new(shelf_runtime::random()))?;
        }
        // The client will run as the folder's user. The lock marks the folder as a daemon's.
        if disk::belongs_to_lesser_user(&self.path) {
            files::open_appending(&self.path.join("lock"))?;
            for name in OWN_FILES {
                disk::return_to_owner(&self.path.join(name), &self.path).with_context(failed)?;
            }
        }
        Ok(())
    }

    /// Version 0.4 had visits unasked, and recorded them. A home that has never
    /// chosen them needs no such record.
    pub(crate) fn forget_unchosen_visits(&self) {
        #[derive(Deserialize)]
        struct Chosen {
            steady: Option<bool>,
        }
        let chosen = files::read_toml::<Chosen>(&self.path.join(SETTINGS));
        if chosen.is_ok_and(|it| it.steady.is_none()) {
            let _ = fs::remove_file(self.path.join(VISITS));
        }
    }

    /// Pins the client's guards and paths, so a damaged one is never quietly replaced (R9).
    pub fn secret(&self) -> Result<Zeroizing<[u8; 32]>> {
        let path = self.path.join(SECRET);
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let (bytes, mut secret) = (Zeroizing::new(bytes), Zeroizing::new([0; 32]));
        match bytes.trim_ascii_end().strip_prefix(SECRET_PREFIX.as_bytes()) {
            Some(hex) if hex.len() == 64 && HEXLOWER.decode_mut(hex, &mut *secret).is_ok() => {}
            None if bytes.len() == secret.len() => secret.copy_from_slice(&bytes),
            _ => return Err(HomeError::DamagedSecret(path)),
        }
        Ok(secret)
    }

    /// Writes an earlier version's bare secret as text. If that fails, the next start tries again.
    pub(crate) fn mark_secret(&self, secret: &[u8; 32]) {
        if self.path.join(SECRET).metadata().is_ok_and(|found| found.len() == 32) {
            let _ = self.save_secret(secret);
        }
    }

    fn save_secret(&self, secret: &[u8; 32]) -> Result<()> {
        let hex = Zeroizing::new(HEXLOWER.encode(secret));
        let text = Zeroizing::new([SECRET_PREFIX, &hex, "\n"].concat());
        Ok(files::write_secret(&self.path.join(SECRET), text.as_bytes())?)
    }

    /// The remembered network, with its newest saved lists.
    pub fn network(&self) -> Result<Option<NetworkFile>> {
        let path = self.path.join(NETWORK);
        Ok(path.exists().then(|| files::read_network(&path)).transpose()?)
    }

    /// Remembers `network` for the next start.
    pub fn save_network(&self, network: &NetworkFile) -> Result<()> {
        Ok(files::write_secret(&self.path.join(NETWORK), network.to_toml())?)
    }

    /// Whether it keeps a pass, tokens, follows or paid work, which belong to its network.
    pub fn is_tied_to_network(&self) -> bool {
        [PASS, TOKENS, FOLLOWS, CHECKPOINTS].iter().any(|name| self.path.join(name).exists())
    }

    /// Keeps any client from starting here, as the first step of an erase.
    pub fn forget_network(&self) -> Result<()> {
        self.remove(NETWORK)
    }

    /// The remembered pass.
    pub fn pass(&self) -> Result<Option<Pass>> {
        let path = self.path.join(PASS);
        path.exists().then(|| read_pass(&path)).transpose()
    }

    /// Remembers a pass, or forgets the one that is there. Its tokens stay until the home is erased.
    pub fn save_pass(&self, pass: Option<&Pass>) -> Result<()> {
        match pass {
            Some(pass) if matches!(self.pass(), Ok(Some(old)) if old.key() == pass.key()) => Ok(()),
            Some(pass) => Ok(files::write_secret(&self.path.join(PASS), pass.expose_text())?),
            None => self.remove(PASS),
        }
    }

    /// Whether a reporter's pass has ever drawn tokens here.
    pub fn has_tokens(&self) -> bool {
        self.path.join(TOKENS).exists()
    }

    /// The tokens that reporters' passes have drawn.
    pub(crate) fn tokens(&self) -> Result<WalletFile> {
        let path = self.path.join(TOKENS);
        let file =
            TokenFile { records: RecordsAt(path.clone()), room: self.path.join(TOKENS_ROOM) };
        WalletFile::open(Arc::new(file)).map_err(|error| {
            HomeError::File(format!(
                "cannot use {}: {error}. If you delete it, the pass has nothing left until it renews",
                path.display()
            ))
        })
    }

    /// The folders that the user has chosen to save in, newest first. Saves resume from all of them.
    pub fn save_folders(&self) -> Vec<PathBuf> {
        files::read_toml::<SaveFolders>(&self.path.join(SAVE_FOLDERS)).unwrap_or_default().folders
    }

    /// Puts `folder` first among the [`save_folders`](Self::save_folders).
    pub fn choose_save_folder(&self, folder: &Path) -> Result<()> {
        let mut folders = self.save_folders();
        // A name that is not text cannot be written down, and is only forgotten at the next start.
        if folder.to_str().is_none() || folders.first().is_some_and(|first| first == folder) {
            return Ok(());
        }
        folders.retain(|other| other != folder);
        folders.insert(0, folder.into());
        folders.truncate(SAVE_FOLDERS_MAX);
        self.write_toml(SAVE_FOLDERS, &SaveFolders { version: SAVE_FOLDERS_VERSION, folders })
    }

    /// Removes all that a client writes, and the folder if nothing else is in it.
    pub fn erase(&self) -> Result<()> {
        files::remove_drafts(&self.path);
        OWN_FILES.iter().try_for_each(|name| self.remove(name))?;
        let _ = fs::remove_dir(&self.path);
        Ok(())
    }

    pub(crate) fn write_toml(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let text = toml::to_string(value).with_context(|| format!("cannot write {name}"))?;
        Ok(files::write_secret(&self.path.join(name), text)?)
    }

    pub(crate) fn remove(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        process::ensure_claimed(&path)
            .with_context(|| format!("cannot remove {}", path.display()))?;
        match if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) } {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => Ok(result.with_context(|| format!("cannot remove {}", path.display()))?),
        }
    }
}

/// Whether a client has been started in `folder`.
pub fn is_home(folder: &Path) -> bool {
    [SETTINGS, NETWORK].iter().all(|name| folder.join(name).exists())
}

/// Reads a pass file as people really save it.
pub fn read_pass(path: &Path) -> Result<Pass> {
    Pass::parse(&files::read_text(path)?)
        .map_err(|cause| HomeError::Pass { path: path.into(), cause })
}
