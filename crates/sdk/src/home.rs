//! The client's own folder. Nothing in it tells what was fetched or published.

use std::{
    env,
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use shelf_format::Pass;
use shelf_net::{lane::Lane, roster::NetworkFile};
use shelf_runtime::{files, process};
use zeroize::Zeroizing;

const VERSION: u32 = 1;
const SETTINGS: &str = "client.toml";
const NETWORK: &str = "saved-network.toml";
const SECRET: &str = "secret";
const PASS: &str = "saved.pass";
const LOG: &str = "client.log";
const CHECKPOINTS: &str = "saved-progress";
/// The name of the control socket.
pub const SOCKET: &str = "control";

/// What `client start` remembers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    version: u32,
    pub lane: Lane,
    pub socks5: Option<String>,
}

impl Default for Settings {
    fn default() -> Self {
        Self { version: VERSION, lane: Lane::Reader, socks5: None }
    }
}

#[derive(Clone, Debug)]
pub struct Home {
    path: PathBuf,
}

impl Home {
    /// The home in `path`, which need not exist yet.
    pub fn at(path: &Path) -> io::Result<Self> {
        Ok(Self { path: std::path::absolute(path)? })
    }

    /// Where this user's home is unless they name another.
    pub fn usual_path() -> Option<PathBuf> {
        let data =
            env::var_os("XDG_DATA_HOME").map(PathBuf::from).filter(|data| data.is_absolute());
        Some(data.or_else(|| Some(env::home_dir()?.join(".local/share")))?.join("lanternshelf"))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn log_path(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub fn checkpoints_path(&self) -> PathBuf {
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

    /// Makes a new or empty folder into a home, and mends one that a kill left half made.
    pub fn create(&self) -> Result<()> {
        files::create_private_dir(&self.path)?;
        let failed = || format!("cannot use {} as the client's home", self.path.display());
        if !self.exists() {
            let ours = [SETTINGS, NETWORK, SECRET, PASS, LOG, CHECKPOINTS, SOCKET, "lock", "pid"];
            if let Some(taken) = ours.iter().find(|name| self.path.join(name).exists()) {
                bail!("{}: it holds another {taken}. Name a new folder with --home", failed());
            }
            // A folder that the user keeps other things in is not ours to close.
            if self.path.read_dir().with_context(failed)?.next().is_none() {
                fs::set_permissions(&self.path, Permissions::from_mode(0o700))
                    .with_context(failed)?;
            }
            self.save_settings(&Settings::default())?;
        }
        if !self.path.join(SECRET).exists() {
            files::write_secret(
                &self.path.join(SECRET),
                Zeroizing::new(shelf_runtime::random::<32>()),
            )?;
        }
        Ok(())
    }

    pub fn settings(&self) -> Result<Settings> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        if !self.exists() {
            return Ok(Settings::default());
        }
        let path = self.path.join(SETTINGS);
        ensure!(
            files::read_toml::<Versioned>(&path)?.version == VERSION,
            "another version of Lanternshelf made {}. Upgrade, or name a new folder with --home",
            self.path.display()
        );
        files::read_toml(&path)
    }

    pub fn save_settings(&self, settings: &Settings) -> Result<()> {
        files::write_secret(&self.path.join(SETTINGS), toml::to_string(settings)?)
    }

    /// Pins the client's guards and paths, so a damaged one is never quietly replaced (R9).
    pub fn secret(&self) -> Result<Zeroizing<[u8; 32]>> {
        let path = self.path.join(SECRET);
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Zeroizing::new(bytes).as_slice().try_into().map(Zeroizing::new).map_err(|_| {
            anyhow!(
                "{} is damaged. Delete it, and the client will choose new guards",
                path.display()
            )
        })
    }

    pub fn network(&self) -> Result<Option<NetworkFile>> {
        let path = self.path.join(NETWORK);
        path.exists().then(|| files::read_network(&path)).transpose()
    }

    pub fn save_network(&self, network: &NetworkFile) -> Result<()> {
        files::write_secret(&self.path.join(NETWORK), network.to_toml())
    }

    pub fn pass(&self) -> Result<Option<Pass>> {
        let path = self.path.join(PASS);
        path.exists().then(|| read_pass(&path)).transpose()
    }

    pub fn save_pass(&self, pass: Option<&Pass>) -> Result<()> {
        match pass {
            Some(pass) => files::write_secret(&self.path.join(PASS), pass.expose_text()),
            None => self.remove(PASS),
        }
    }

    /// Removes all that a client writes, and the folder if nothing else is in it.
    pub fn erase(&self) -> Result<()> {
        // The settings go last, so that an interrupted erase can be run again.
        for name in [PASS, SECRET, CHECKPOINTS, NETWORK, LOG, SOCKET, "pid", "lock"] {
            self.remove(name)?;
        }
        files::remove_drafts(&self.path);
        self.remove(SETTINGS)?;
        let _ = fs::remove_dir(&self.path);
        Ok(())
    }

    fn remove(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        match if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) } {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot remove {}", path.display())),
        }
    }
}

/// Whether a client has been started in `folder`.
pub fn is_home(folder: &Path) -> bool {
    [SETTINGS, NETWORK].iter().all(|name| folder.join(name).exists())
}

pub fn read_pass(path: &Path) -> Result<Pass> {
    Pass::parse(&files::read_text(path)?)
        .with_context(|| format!("cannot use {} as the pass", path.display()))
}
