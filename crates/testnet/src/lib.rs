//! A whole network on one machine: real server and steward processes on loopback.

#[macro_use(eprintln)]
extern crate shelf_runtime;

pub mod bench;
mod census;
pub mod command;
pub mod demo;
mod firewall;
mod holders;
mod nodes;
mod pass;
mod plan;
mod scratch;
mod up;

use std::{
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Result, ensure};
pub use plan::{Node, Topology};
pub use scratch::{Scratch, until_interrupted};
use shelf_runtime::{Threads, files};
use shelf_sdk::Entrance;
pub use up::Options;

const PLAN_FILE: &str = "testnet.toml";

pub struct Testnet {
    /// Absolute, because the nodes run elsewhere.
    dir: PathBuf,
    pub plan: Topology,
    /// Whether the nodes that this handle starts end with this process.
    tethered: bool,
}

impl Testnet {
    pub fn open(dir: &Path) -> Result<Self> {
        ensure!(
            dir.join(PLAN_FILE).exists(),
            "{} holds no test network. Check --dir, or make one with `lanternshelf testnet up`",
            dir.display()
        );
        let plan: Topology = files::read_toml(&dir.join(PLAN_FILE))?;
        ensure!(
            plan.version == plan::VERSION,
            "another version made this test network. Use that one"
        );
        Ok(Self { dir: dir.canonicalize()?, plan, tethered: false })
    }

    pub fn network_path(&self) -> PathBuf {
        self.dir.join("network.toml")
    }

    pub fn pass_path(&self) -> PathBuf {
        self.dir.join("publish.pass")
    }

    /// What a publishing client needs to join this network.
    pub fn entrance(&self) -> Result<Entrance> {
        Ok(Entrance::read(&self.network_path(), &self.pass_path())?)
    }

    pub fn folder(&self, node: Node) -> PathBuf {
        self.dir.join(format!("{}s/{}", node.role(), node.index()))
    }

    fn save_plan(&self) -> Result<()> {
        files::write_public(&self.dir.join(PLAN_FILE), toml::to_string(&self.plan)?)
    }
}

/// Does disk work for each item, on all cores.
fn in_parallel<T: Sync>(items: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(Threads::cores()).max(1));
        let workers: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().try_for_each(&work))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
    })
}
