//! Starting, stopping and freezing a test network's processes.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{BufRead, BufReader},
    net::{Ipv4Addr, SocketAddrV4, TcpListener},
    path::PathBuf,
    process::Child,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use shelf_admin::{steward, volunteer};
use shelf_runtime::process::{self, Signal};

use super::{Node, Testnet, in_parallel};

/// A script may have killed a node itself, a moment ago.
const DYING: Duration = Duration::from_secs(2);
/// How long a launch may go without any further node coming up.
const LAUNCH_PATIENCE: Duration = Duration::from_secs(120);
const LAUNCH_POLL: Duration = Duration::from_millis(20);

impl Testnet {
    /// The node's process, if it is running or frozen.
    pub fn pid(&self, node: Node) -> Option<u32> {
        process::running(&self.folder(node))
    }

    pub fn kill(&self, nodes: &[Node]) -> Result<()> {
        process::kill(&self.folders(nodes))
    }

    pub fn pause(&self, nodes: &[Node]) -> Result<()> {
        if let Some(node) = nodes.iter().find(|node| self.pid(**node).is_none()) {
            bail!("{node} is not running. Start it with `restart`");
        }
        self.signal(nodes, Signal::STOP)
    }

    pub fn resume(&self, nodes: &[Node]) -> Result<()> {
        self.signal(nodes, Signal::CONT)
    }

    /// Starts those of `nodes` that are down, and waits until they listen.
    pub fn restart(&self, nodes: &[Node]) -> Result<()> {
        process::ended(&self.folders(nodes), DYING);
        self.launch(nodes.iter().copied())
    }

    /// Erases a server's blocks or a steward's lists. Both keep their identity.
    pub fn wipe(&self, nodes: &[Node]) -> Result<()> {
        process::ended(&self.folders(nodes), DYING);
        if let Some(node) = nodes.iter().find(|node| self.pid(**node).is_some()) {
            bail!("{node} is running. Stop it with `kill` first");
        }
        in_parallel(nodes, |node| match node {
            Node::Server(_) => volunteer::Folder::new(self.folder(*node)).wipe(),
            Node::Steward(_) => steward::Folder::new(self.folder(*node)).wipe(),
            Node::Bridge(_) => Ok(()),
        })
    }

    /// Ends every node and undoes every cut.
    pub fn down(&self) -> Result<()> {
        // Stewards first, or they would drop the servers that stop before them.
        process::stop(&self.folders(&self.plan.steward_nodes().collect::<Vec<_>>()))?;
        process::stop(&self.folders(&self.plan.server_nodes().collect::<Vec<_>>()))?;
        process::stop(&self.folders(&self.plan.bridge_nodes().collect::<Vec<_>>()))?;
        self.remove_firewall()
    }

    pub(super) fn launch(&self, nodes: impl Iterator<Item = Node>) -> Result<()> {
        let down = nodes.filter(|node| self.pid(*node).is_none());
        let mut starting: Vec<_> =
            down.map(|node| Ok((node, self.spawn(node)?))).collect::<Result<_>>()?;
        let mut progress = Instant::now();
        while !starting.is_empty() {
            sleep(LAUNCH_POLL);
            let (listening, before) = (listening()?, starting.len());
            starting.retain(|(node, _)| !listening.contains(&self.plan.address(*node)));
            if starting.len() < before {
                progress = Instant::now();
            }
            for (node, child) in &mut starting {
                let log = self.log(*node);
                if child.try_wait()?.is_some() {
                    bail!("{node} did not start: {}", process::last_words(&log));
                }
                let patient = progress.elapsed() < LAUNCH_PATIENCE;
                ensure!(patient, "{node} is still not listening. See {}", log.display());
            }
        }
        Ok(())
    }

    fn spawn(&self, node: Node) -> Result<Child> {
        let address = self.plan.address(node);
        let free = (0..DYING.div_duration_f32(LAUNCH_POLL) as u32)
            .any(|_| TcpListener::bind(address).inspect_err(|_| sleep(LAUNCH_POLL)).is_ok());
        ensure!(free, "{node} cannot listen on {address}: the port is in use. Stop what uses it");
        let mut command = process::myself()?;
        command.args([node.role(), "run", "--dir"]).arg(self.folder(node));
        // Each arena keeps freed memory of its own, and a thousand servers must fit.
        command.env("MALLOC_ARENA_MAX", "2");
        if self.tethered {
            process::tether(&mut command);
        }
        process::spawn_daemon(&mut command, &self.log(node))
    }

    fn signal(&self, nodes: &[Node], signal: Signal) -> Result<()> {
        self.folders(nodes).iter().try_for_each(|folder| process::signal(folder, signal).map(drop))
    }

    fn folders(&self, nodes: &[Node]) -> Vec<PathBuf> {
        nodes.iter().map(|node| self.folder(*node)).collect()
    }

    fn log(&self, node: Node) -> PathBuf {
        match node {
            Node::Server(_) => volunteer::Folder::new(self.folder(node)).log_path(),
            Node::Steward(_) => steward::Folder::new(self.folder(node)).log_path(),
            Node::Bridge(_) => self.folder(node).join("output.log"),
        }
    }
}

/// Asks the kernel, since a cut node would never answer a connection.
fn listening() -> Result<BTreeSet<SocketAddrV4>> {
    let table = File::open("/proc/net/tcp").context("a test network needs Linux's /proc")?;
    // Listeners come first, so the many connections after them are never read.
    let lines = BufReader::new(table).lines().map_while(Result::ok).skip(1);
    Ok(lines.map_while(|line| listener(&line)).collect())
}

fn listener(line: &str) -> Option<SocketAddrV4> {
    let fields: Vec<_> = line.split_whitespace().collect();
    let [_, local, _, "0A", ..] = fields[..] else { return None };
    let (ip, port) = local.split_once(':')?;
    let ip = Ipv4Addr::from(u32::from_str_radix(ip, 16).ok()?.to_ne_bytes());
    Some(SocketAddrV4::new(ip, u16::from_str_radix(port, 16).ok()?))
}
