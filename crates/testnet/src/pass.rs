//! `testnet pass`: a reporter's pass that every running steward accepts.

use std::{
    path::Path,
    thread::sleep,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use shelf_admin::steward::{Folder, Remote, write_pass};
use shelf_format::Pass;
use shelf_net::{
    roster::Directory,
    token::{Issuer, Period},
};
use shelf_server::steward::{SetGrants, grant_of_bytes};

use super::Testnet;

const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);

impl Testnet {
    /// Writes a pass that may publish about `allowance` in each period, and returns once it works.
    pub fn issue_pass(&self, allowance: ByteSize, output: &Path) -> Result<()> {
        ensure!(!output.exists(), "{} exists. Choose another --output", output.display());
        let (pass, grant) = (Pass::rationed(shelf_runtime::random()), grant_of_bytes(allowance.0)?);
        let running = self.plan.steward_nodes().filter(|node| self.pid(*node).is_some());
        let remotes = running.map(|node| Remote::of(&Folder::new(self.folder(node))));
        let remotes = remotes.collect::<Result<Vec<_>>>()?;
        ensure!(
            remotes.len() > self.plan.stewards / 2,
            "a pass takes a majority of the stewards, and too few are running. Run `testnet up`"
        );
        for remote in &remotes {
            remote.call(&SetGrants(vec![(pass.key(), grant)]))??;
        }
        // A steward makes its keys with the first grant, and they are then put in the roster.
        let deadline = Instant::now() + PATIENCE;
        for remote in &remotes {
            let period = Period::at(SystemTime::UNIX_EPOCH.elapsed()?);
            // Then all holders take their seats, which fills the machine of a large network.
            let has_keys =
                |it: Directory| Issuer::all(&it.current(), period).len() >= remotes.len();
            while !remote.directory().is_ok_and(has_keys) {
                ensure!(Instant::now() < deadline, "the stewards made no keys. Check their logs");
                sleep(POLL);
            }
        }
        write_pass(output, &pass)
    }
}
