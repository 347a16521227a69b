//! Cuts, made with an nftables table of the network's own that matches only its nodes' addresses.

use std::{
    fs,
    io::Write,
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};

use super::{Node, Testnet};

const NEEDS: &str = "cutting needs root and nftables (the `nft` command)";

/// Which of a node's connections a cut silences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Direction {
    /// All of them
    Both,
    /// Those that others open to it
    In,
    /// Those that it opens
    Out,
}

impl Direction {
    fn sets(self) -> &'static [&'static str] {
        match self {
            Self::Both => &["listeners", "diallers"],
            Self::In => &["listeners"],
            Self::Out => &["diallers"],
        }
    }
}

impl Testnet {
    /// Silently drops the nodes' packets until [`Self::heal`].
    pub fn cut(&self, nodes: &[Node], direction: Direction) -> Result<()> {
        let first_cut = !self.cut_marker().exists();
        // Written first, so that a rule never exists without it.
        fs::write(self.cut_marker(), "").context("cannot write in the network's folder")?;
        let result = nft(&(self.rules() + &self.elements("add", nodes, direction)));
        if result.is_err() && first_cut {
            fs::remove_file(self.cut_marker())?;
        }
        result
    }

    pub fn heal(&self, nodes: &[Node]) -> Result<()> {
        if !self.cut_marker().exists() {
            return Ok(());
        }
        // Deleting what is absent is an error, so the same transaction adds it first.
        let [add, delete] =
            ["add", "delete"].map(|verb| self.elements(verb, nodes, Direction::Both));
        nft(&(self.rules() + &add + &delete))
    }

    pub(super) fn remove_firewall(&self) -> Result<()> {
        if self.cut_marker().exists() {
            nft(&format!("add table {0}\ndelete table {0}\n", self.table()))?;
            fs::remove_file(self.cut_marker())?;
        }
        Ok(())
    }

    fn cut_marker(&self) -> PathBuf {
        self.dir.join("firewall-in-use")
    }

    fn table(&self) -> String {
        format!("ip lanternshelf_{:x}_{}", self.plan.first.ip().to_bits(), self.plan.first.port())
    }

    /// Packets are dropped as they arrive, so that their sender learns nothing.
    fn rules(&self) -> String {
        let (table, ports) = (self.table(), self.plan.ports());
        let ports = format!("{}-{}", ports.start(), ports.end());
        format!(
            "add table {table}
            add set {table} listeners {{ type ipv4_addr; }}
            add set {table} diallers {{ type ipv4_addr; }}
            add chain {table} cuts {{ type filter hook input priority 0; }}
            flush chain {table} cuts
            add rule {table} cuts ip daddr @listeners tcp dport {ports} drop
            add rule {table} cuts ip saddr @listeners tcp sport {ports} drop
            add rule {table} cuts ip saddr @diallers tcp dport {ports} drop
            add rule {table} cuts ip daddr @diallers tcp sport {ports} drop\n"
        )
    }

    fn elements(&self, verb: &str, nodes: &[Node], direction: Direction) -> String {
        let ips: Vec<_> =
            nodes.iter().map(|node| self.plan.address(*node).ip().to_string()).collect();
        let line =
            |set| format!("{verb} element {} {set} {{ {} }}\n", self.table(), ips.join(", "));
        direction.sets().iter().map(line).collect()
    }
}

/// Runs `script` as one transaction.
fn nft(script: &str) -> Result<()> {
    let start = |program| {
        let mut command = Command::new(program);
        command
            .args(["-f", "-"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped());
        command.spawn()
    };
    let mut nft = start("nft").or_else(|_| start("/usr/sbin/nft")).context(NEEDS)?;
    let written = nft.stdin.take().context(NEEDS)?.write_all(script.as_bytes());
    let output = nft.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{NEEDS}: {}", complaint.lines().next().unwrap_or_default());
    Ok(written?)
}
