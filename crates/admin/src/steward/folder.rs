//! A steward's folder: its key, its settings, the network file and the lists that it has seen.

use std::{
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use log::LevelFilter;
use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::Identity,
    records,
    roster::{Directory, NetworkFile},
};
use shelf_runtime::{RecordsAt, files};
use shelf_server::mint::Ledger;
use shelf_server::steward::Records;

const SETTINGS: &str = "steward.toml";
const IDENTITY: &str = "identity.key";
const LISTS: &str = "roster.toml";
const RECORDS: &str = "records.json";
const RECORDS_VERSION: u32 = 1;
const LEDGER: &str = "passes.ledger";
const LOG: &str = "steward.log";

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub listen: SocketAddr,
    /// Relative to the steward's folder.
    #[serde(default = "default_network")]
    pub network: PathBuf,
    #[serde(default = "default_log_level")]
    pub log_level: LevelFilter,
}

/// `records.json`.
#[derive(Serialize, Deserialize)]
struct Saved<T> {
    version: u32,
    records: T,
}

#[derive(Clone)]
pub struct Folder(PathBuf);

impl Settings {
    pub fn new(listen: SocketAddr) -> Self {
        Self { listen, network: default_network(), log_level: default_log_level() }
    }

    fn to_toml(&self) -> Result<String> {
        let network = self.network.to_str().context("the network file's path must be Unicode")?;
        Ok(format!(
            "# Where this steward listens. Others dial the address in the network file.\n\
             listen = \"{}\"\n\n\
             # The network file, relative to this folder.\n\
             network = {}\n\n\
             # error, warn, info or debug\n\
             log_level = \"{}\"\n",
            self.listen,
            toml::Value::from(network),
            self.log_level.as_str().to_lowercase(),
        ))
    }
}

fn default_network() -> PathBuf {
    "network.toml".into()
}

fn default_log_level() -> LevelFilter {
    LevelFilter::Info
}

impl Folder {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn log_path(&self) -> PathBuf {
        self.0.join(LOG)
    }

    /// Never replaces a key.
    pub fn create(&self, settings: &Settings, identity: &Identity) -> Result<()> {
        ensure!(
            !self.0.join(IDENTITY).exists(),
            "{} already holds a key. Choose another folder with --dir",
            self.0.display()
        );
        files::create_private_dir(&self.0)?;
        files::write_secret(&self.0.join(SETTINGS), settings.to_toml()?)?;
        files::write_identity(&self.0.join(IDENTITY), identity)
    }

    pub fn settings(&self) -> Result<Settings> {
        let path = self.0.join(SETTINGS);
        ensure!(
            path.exists(),
            "{} is not a steward's folder. Check --dir, or run `lanternshelf steward init`",
            self.0.display()
        );
        files::read_toml(&path)
    }

    pub fn identity(&self) -> Result<Identity> {
        files::read_identity(&self.0.join(IDENTITY))
    }

    pub fn network_path(&self) -> Result<PathBuf> {
        Ok(self.0.join(self.settings()?.network))
    }

    /// The network, with the newest lists on this disk.
    pub fn directory(&self) -> Result<Directory> {
        let path = self.network_path()?;
        ensure!(
            path.exists(),
            "{} is missing. Run `lanternshelf steward found`, or copy the network's file there",
            path.display()
        );
        crate::roster::load(&path, &self.0.join(LISTS))
    }

    /// Whether none of the lists that this steward saved are left, as after a restore.
    pub fn is_blank(&self) -> bool {
        files::read_network(&self.0.join(LISTS)).is_err()
    }

    pub fn save(&self, file: &NetworkFile) -> Result<()> {
        files::write_secret(&self.0.join(LISTS), file.to_toml())
    }

    /// The queue and the fleet's daily totals. Volunteers can apply again, so damage stops nothing.
    pub fn records(&self) -> Records {
        let Ok(bytes) = fs::read(self.0.join(RECORDS)) else { return Records::default() };
        match serde_json::from_slice(&bytes) {
            Ok(Saved { version: RECORDS_VERSION, records }) => records,
            _ => {
                log::warn!("{RECORDS} cannot be read, so the queue starts empty");
                Records::default()
            }
        }
    }

    pub fn save_records(&self, records: &Records) -> Result<()> {
        let saved = Saved { version: RECORDS_VERSION, records };
        files::write_secret(&self.0.join(RECORDS), serde_json::to_vec(&saved)?)
    }

    /// The allowances of reporters' passes, and the keys that sign their tokens.
    pub fn ledger(&self) -> Result<records::Saved<Ledger>> {
        let path = self.0.join(LEDGER);
        records::Saved::open(Arc::new(RecordsAt(path.clone()))).with_context(|| {
            format!(
                "cannot use {}. If you delete it, accept the passes again from another steward's \
                 `steward pass list`",
                path.display()
            )
        })
    }

    /// Forgets the saved lists, and keeps the key.
    pub fn wipe(&self) -> Result<()> {
        match fs::remove_file(self.0.join(LISTS)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error)
                .with_context(|| format!("cannot erase the lists in {}", self.0.display())),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_keeps_its_settings_and_never_loses_its_key() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::new(path.path());
        let network = "a \"shared\"\\file.toml".into();
        let settings = Settings { network, ..Settings::new("[::1]:7".parse().unwrap()) };
        folder.create(&settings, &Identity::from_seed([1; 32])).unwrap();
        assert!(folder.create(&settings, &Identity::from_seed([2; 32])).is_err());
        assert_eq!(folder.settings().unwrap(), settings);
        assert_eq!(folder.identity().unwrap().expose_seed(), &[1; 32]);
    }
}
