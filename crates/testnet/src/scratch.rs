//! A test network that lasts for one command.

use anyhow::{Context, Result, bail};
use shelf_runtime::{Machine, process};
use tempfile::TempDir;

use super::{Options, Testnet};

/// A temporary folder whose network is taken down before the folder is deleted.
pub struct Scratch(pub TempDir);

impl Scratch {
    pub fn new() -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("lanternshelf-").tempdir();
        Ok(Self(folder.context("cannot create a temporary folder. Set TMPDIR")?))
    }

    pub async fn up(&self, machine: &Machine, options: &Options) -> Result<Testnet> {
        let options = Options { tethered: true, ..options.clone() };
        Testnet::up(machine, &self.0.path().join("net"), &options).await
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Ok(net) = Testnet::open(&self.0.path().join("net"))
            && let Err(error) = net.down()
        {
            eprintln!("warning: the test network did not stop: {error:#}");
        }
    }
}

/// Runs `work`, and drops it on Ctrl-C or when the terminal closes, so that what it started is cleaned up.
pub async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        _ = process::interrupted() => bail!("interrupted"),
        result = work => result,
    }
}
