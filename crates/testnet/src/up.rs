//! Founding a test network, and bringing it up.

use std::{
    fs::File,
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::builder::RangedU64ValueParser;
use shelf_admin::{bridge, steward, volunteer};
use shelf_format::Pass;
use shelf_net::{
    bridge::LINES_MAX,
    identity::{Contact, Identity, ServerId},
    lane::Lane,
    roster::{self, BANDWIDTH_USUAL, House, Member, Network, STEWARDS_MAX},
};
use shelf_runtime::{Machine, files};

use super::{Node, PLAN_FILE, Testnet, Topology, in_parallel};

const SERVERS_MIN: usize = 12;
pub(crate) const SERVERS_MAX: usize = 3000;
const STEWARDS_USUAL: usize = 3;
const CAPACITY_USUAL: ByteSize = ByteSize::mib(96);
const GRACE_USUAL: Duration = Duration::from_secs(20);
const SEED_STRIPES: usize = 16;
/// Seen from a node's folder. One copy serves them all, however small their disks are.
const SHARED_NETWORK_FILE: &str = "../../network.toml";

/// What is left out stays as it was, or takes its default in a new network.
#[derive(Clone, Default, clap::Args)]
pub struct Options {
    /// How many servers, from 12 to 3,000
    #[arg(long, value_name = "N")]
    pub servers: Option<usize>,
    /// Each holder's whole disk allowance [default: 96MiB]
    #[arg(long, value_name = "SIZE")]
    pub capacity: Option<ByteSize>,
    /// The most that each server sends each second [default: no limit]
    #[arg(long, value_name = "SIZE")]
    pub bandwidth: Option<ByteSize>,
    /// Make ports and disks differ up to this many times, around --bandwidth and --capacity
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100))]
    pub spread: Option<u32>,
    /// Put server I in zone (I div 3) mod Z [default: each is its own]
    #[arg(long, value_name = "Z", value_parser = RangedU64ValueParser::<usize>::new().range(1..=SERVERS_MAX as u64))]
    pub zones: Option<usize>,
    /// How many unlisted bridges, whose lines go to bridges.txt. They take the guards in turn
    #[arg(long, value_name = "B", value_parser = RangedU64ValueParser::<usize>::new().range(0..=LINES_MAX as u64))]
    pub bridges: Option<usize>,
    /// How long a server may be silent before repair starts [default: 20s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub grace: Option<Duration>,
    /// How many stewards [default: 3]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::new().range(1..=STEWARDS_MAX as u64))]
    pub stewards: Option<usize>,
    /// The most that a server sends for repair each second; 0 lifts the cap [default: no cap]
    #[arg(long, value_name = "SIZE")]
    pub repair_rate: Option<ByteSize>,
    /// The most clients that one guard admits
    #[arg(long, value_name = "N")]
    pub clients_max: Option<usize>,
    /// Threads in each of a server's two pools [default: 1]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::new().range(1..=64))]
    pub threads: Option<usize>,
    /// Each server's cache for blocks, if not the one that suits its capacity.
    #[arg(skip)]
    pub cache_bytes: Option<usize>,
    /// Whether the nodes end with this process, even if it is killed.
    #[arg(skip)]
    pub tethered: bool,
}

impl Options {
    /// A capacity with room for files of these sizes, and for repair.
    pub fn capacity_for(servers: usize, sizes: impl IntoIterator<Item = u64>) -> ByteSize {
        let stack = shelf_format::STRIPE_DATA_BYTES as u64;
        let stacks: u64 = sizes.into_iter().map(|size| size.div_ceil(stack) + 1).sum();
        // Parity and copies make 4.5 times the data. The rest is labels, spare copies and luck.
        let holders = (0..servers).filter(|index| Node::Server(*index).is_holder()).count();
        ByteSize::mib(16) + ByteSize(stacks * stack * 12 / holders.max(1) as u64)
    }
}

/// Takes a network down again if its start fails or is interrupted.
struct Starting<'a> {
    net: &'a mut Testnet,
    is_undone: bool,
}

impl Drop for Starting<'_> {
    fn drop(&mut self) {
        if self.is_undone
            && let Err(error) = self.net.down()
        {
            eprintln!("cannot stop the network: {error:#}");
        }
    }
}

impl Testnet {
    /// Starts whatever is down, and returns once a client can publish.
    pub async fn up(machine: &Machine, dir: &Path, options: &Options) -> Result<Self> {
        files::create_private_dir(dir)?;
        let turn = File::open(dir)?;
        turn.lock().context("cannot lock the network's folder")?;
        let mut net = match dir.join(PLAN_FILE).exists() {
            true => Self::open(dir)?,
            false => Self::found(dir, options)?,
        };
        net.tethered = options.tethered;
        net.check_unchanged(options)?;
        net.tune(options)?;
        net.add_bridges(options.bridges.unwrap_or(0))?;
        let was_down = net.plan.nodes().all(|node| net.pid(node).is_none());
        let mut starting = Starting { net: &mut net, is_undone: was_down };
        starting.net.start(machine).await?;
        starting.is_undone = false;
        drop(starting);
        Ok(net)
    }

    async fn start(&mut self, machine: &Machine) -> Result<()> {
        // Stewards last, so that a slow start does not count against the grace period.
        self.launch(self.plan.server_nodes().chain(self.plan.bridge_nodes()))?;
        self.launch(self.plan.steward_nodes())?;
        let client = self.entrance()?.join(machine, Lane::Desk).await?;
        if !self.plan.seeded {
            client.seed(SEED_STRIPES).await.context("cannot seed the network")?;
            self.plan.seeded = true;
            self.save_plan()?;
        }
        Ok(())
    }

    fn found(dir: &Path, options: &Options) -> Result<Self> {
        let servers =
            options.servers.context("a new network needs --servers, such as --servers 12")?;
        ensure!(
            (SERVERS_MIN..=SERVERS_MAX).contains(&servers),
            "--servers must be from {SERVERS_MIN} to {SERVERS_MAX}"
        );
        let plan = Topology::new(
            servers,
            options.stewards.unwrap_or(STEWARDS_USUAL),
            options.capacity.unwrap_or(CAPACITY_USUAL).0,
            options.grace.unwrap_or(GRACE_USUAL).as_secs(),
        )?;
        let bandwidth = options.bandwidth.map(|rate| rate.0);
        let plan = Topology { bandwidth, spread: options.spread, zones: options.zones, ..plan };
        let net = Self { dir: dir.canonicalize()?, plan, tethered: false };
        net.check_room()?;
        let created = net.create_files().and_then(|()| net.save_plan());
        if created.is_err() {
            net.remove_files();
        }
        created.map(|()| net)
    }

    /// Everything that founding writes. None of it existed before, so a failure may delete it.
    fn own_paths(&self) -> [std::path::PathBuf; 4] {
        [self.dir.join("servers"), self.dir.join("stewards"), self.network_path(), self.pass_path()]
    }

    fn remove_files(&self) {
        for path in self.own_paths() {
            let _ = std::fs::remove_file(&path).or_else(|_| std::fs::remove_dir_all(&path));
        }
    }

    fn check_room(&self) -> Result<()> {
        if let Some(path) = self.own_paths().iter().find(|path| path.exists()) {
            bail!("{} is in the way. Delete it, or choose another --dir", path.display());
        }
        let disk = rustix::fs::statvfs(&self.dir)?;
        let free = ByteSize(disk.f_bavail * disk.f_frsize);
        let holders = self.plan.nodes().filter(|node| node.is_holder()).count() as u64;
        let needed = ByteSize(self.plan.capacity.saturating_mul(holders));
        ensure!(
            needed <= free,
            "the servers need {needed} of disk space, and {free} is free. Lower --capacity or --servers"
        );
        Ok(())
    }

    fn create_files(&self) -> Result<()> {
        let keyed = |node| (node, Identity::from_seed(shelf_runtime::random()));
        let servers: Vec<_> = self.plan.server_nodes().map(keyed).collect();
        let stewards: Vec<_> = self.plan.steward_nodes().map(keyed).collect();
        let contact = |(node, key): &(Node, Identity)| Contact {
            id: ServerId::of(key),
            address: self.plan.address(*node).into(),
        };
        let houses = servers.iter().zip(House::ALL.into_iter().cycle());
        let member = |(server, house): (&(Node, Identity), _)| Member {
            points: Member::points_for(self.plan.capacity_of(server.0.index()), self.plan.capacity),
            bandwidth: self.plan.bandwidth_of(server.0.index()).unwrap_or(BANDWIDTH_USUAL),
            zone: self.plan.zone_of(server.0.index()),
            ..Member::new(contact(server), house, shelf_runtime::random())
        };
        let members: Vec<_> = houses.map(member).collect();
        let grace = Duration::from_secs(self.plan.grace_seconds);
        let network = Network::new(stewards.iter().map(contact).collect(), grace, true);
        let network = Network { usual_capacity: self.plan.capacity, ..network };
        network.check()?;
        let pass = Pass::from_seed(shelf_runtime::random());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let keys = stewards.iter().map(|(_, key)| key);
        let file = roster::found(network, keys, &members, pass.key(), now)?;
        files::write_public(&self.network_path(), file.to_toml())?;
        files::write_secret(&self.pass_path(), format!("{}\n", *pass.expose_text()))?;
        [servers, stewards]
            .iter()
            .try_for_each(|nodes| in_parallel(nodes, |(node, key)| self.create_node(*node, key)))
    }

    fn create_node(&self, node: Node, identity: &Identity) -> Result<()> {
        let (folder, listen) = (self.folder(node), self.plan.address(node).into());
        let network = SHARED_NETWORK_FILE.into();
        match node {
            Node::Server(index) => {
                let capacity = node.is_holder().then(|| self.plan.capacity_of(index));
                let mut settings = volunteer::Settings::new(listen, capacity);
                settings.network = network;
                settings.bandwidth = self.plan.bandwidth_of(index).map(volunteer::Bandwidth::Rate);
                (settings.paced_threads, settings.work_threads) = (Some(1), Some(1));
                volunteer::Folder::new(folder).create(&settings, identity)
            }
            Node::Steward(_) => {
                let mut settings = steward::Settings::new(listen);
                settings.network = network;
                steward::Folder::new(folder).create(&settings, identity)
            }
            Node::Bridge(_) => bail!("a bridge has no identity"),
        }
    }

    fn add_bridges(&mut self, count: usize) -> Result<()> {
        if count <= self.plan.bridges {
            return Ok(());
        }
        for node in (self.plan.bridges..count).map(Node::Bridge) {
            let guard = Node::Server(node.index() % self.plan.servers.div_ceil(3) * 3);
            let listen = self.plan.address(node).into();
            let plan =
                bridge::Plan { site: format!("http://{listen}").parse()?, listen, share: 100 };
            bridge::create(&self.folder(node), &volunteer::Folder::new(self.folder(guard)), plan)?;
            self.plan.bridges += 1;
            self.save_plan()?;
        }
        let line = |node| Ok(format!("{}\n", bridge::line(&self.folder(node))?));
        let lines = self.plan.bridge_nodes().map(line).collect::<Result<String>>()?;
        files::write_secret(&self.dir.join("bridges.txt"), lines)
    }

    fn check_unchanged(&self, options: &Options) -> Result<()> {
        let plan = &self.plan;
        for (flag, changed) in [
            ("--servers", options.servers.is_some_and(|count| count != plan.servers)),
            ("--stewards", options.stewards.is_some_and(|count| count != plan.stewards)),
            ("--capacity", options.capacity.is_some_and(|size| size.0 != plan.capacity)),
            ("--bandwidth", options.bandwidth.is_some_and(|rate| Some(rate.0) != plan.bandwidth)),
            ("--spread", options.spread.is_some_and(|times| Some(times) != plan.spread)),
            ("--bridges", options.bridges.is_some_and(|count| count < plan.bridges)),
            ("--zones", options.zones.is_some_and(|count| Some(count) != plan.zones)),
            ("--grace", options.grace.is_some_and(|time| time.as_secs() != plan.grace_seconds)),
        ] {
            ensure!(
                !changed,
                "the network in {} was made with another {flag}. Leave the flag out, or choose another --dir",
                self.dir.display()
            );
        }
        Ok(())
    }

    /// Saves the settings that may change between runs.
    fn tune(&self, options: &Options) -> Result<()> {
        let counts = [options.clients_max, options.threads, options.cache_bytes];
        if options.repair_rate.is_none() && counts == [None; 3] {
            return Ok(());
        }
        in_parallel(&self.plan.server_nodes().collect::<Vec<_>>(), |node| {
            let folder = volunteer::Folder::new(self.folder(*node));
            let mut settings = folder.settings()?;
            let before = settings.clone();
            if let Some(rate) = options.repair_rate {
                settings.repair_rate = Some(rate.0).filter(|rate| *rate > 0);
            }
            settings.clients_max = options.clients_max.unwrap_or(settings.clients_max);
            settings.cache_bytes = options.cache_bytes.unwrap_or(settings.cache_bytes);
            settings.paced_threads = options.threads.or(settings.paced_threads);
            settings.work_threads = options.threads.or(settings.work_threads);
            if before == settings {
                return Ok(());
            }
            ensure!(self.pid(*node).is_none(), "run `testnet down` before changing a setting");
            folder.save_settings(&settings)
        })
    }
}
