//! What is fixed when a test network is founded, kept in `testnet.toml`.

use std::{
    fmt,
    net::{Ipv4Addr, SocketAddrV4, TcpListener},
    ops::RangeInclusive,
};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use shelf_net::roster::Zone;

pub const VERSION: u32 = 1;
/// Below the ports that Linux hands to outgoing connections.
const FIRST_PORTS: RangeInclusive<u16> = 10_000..=29_000;
/// 127.2.0.0 to 127.254.0.0, clear of the loopback addresses that systems use.
const FIRST_ADDRESSES: RangeInclusive<u32> = 0x7f02_0000..=0x7ffe_0000;
const PLACEMENTS_MAX: usize = 100;

/// One process of a test network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Server(usize),
    Steward(usize),
    Bridge(usize),
}

/// Every node has its own loopback address. So a firewall can cut one off, and no other network
/// can take its port while it is down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Topology {
    pub version: u32,
    pub servers: usize,
    pub stewards: usize,
    pub capacity: u64,
    pub grace_seconds: u64,
    /// Server 0's. The other servers follow, then the stewards.
    pub first: SocketAddrV4,
    pub seeded: bool,
    /// What the mean server may send each second, if there is a limit.
    pub bandwidth: Option<u64>,
    /// The largest port and disk of a house are this many times the smallest.
    pub spread: Option<u32>,
    /// How many zones there are, unless each server is its own.
    pub zones: Option<usize>,
    #[serde(default)]
    pub bridges: usize,
}

impl Topology {
    /// A plan at addresses that are free now.
    pub fn new(servers: usize, stewards: usize, capacity: u64, grace_seconds: u64) -> Result<Self> {
        let mut rng = StdRng::from_seed(shelf_runtime::random());
        let place = |_| {
            let ip = Ipv4Addr::from_bits(rng.random_range(FIRST_ADDRESSES) & !0xfff | 1);
            let first = SocketAddrV4::new(ip, rng.random_range(FIRST_PORTS));
            Self {
                version: VERSION,
                servers,
                stewards,
                capacity,
                grace_seconds,
                first,
                seeded: false,
                bandwidth: None,
                spread: None,
                zones: None,
                bridges: 0,
            }
        };
        (0..PLACEMENTS_MAX)
            .map(place)
            .find(|plan| plan.nodes().all(|node| TcpListener::bind(plan.address(node)).is_ok()))
            .context("cannot listen on 127.0.0.0/8. Check that the loopback interface is up")
    }

    pub fn server_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.servers).map(Node::Server)
    }

    pub fn steward_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.stewards).map(Node::Steward)
    }

    /// They are in no roster, and not among the [`nodes`](Self::nodes).
    pub fn bridge_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.bridges).map(Node::Bridge)
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        self.server_nodes().chain(self.steward_nodes())
    }

    pub fn address(&self, node: Node) -> SocketAddrV4 {
        let place = match node {
            Node::Server(index) => index,
            Node::Steward(index) => self.servers + index,
            Node::Bridge(index) => self.servers + self.stewards + index,
        };
        let ip = Ipv4Addr::from_bits(self.first.ip().to_bits() + place as u32);
        SocketAddrV4::new(ip, self.first.port() + place as u16)
    }

    /// Each house's servers take the zones in turn.
    pub fn zone_of(&self, server: usize) -> Option<Zone> {
        format!("zone{}", (server / 3).checked_rem(self.zones?)?).parse().ok()
    }

    /// What a server may send each second. The ports of a house grow with the index.
    pub fn bandwidth_of(&self, server: usize) -> Option<u64> {
        self.bandwidth.map(|mean| self.share(mean, server, |place, _| place))
    }

    /// A holder's disk allowance. Small and large disks take turns, so that they do not follow
    /// the ports: the second slowest holder of a house has its largest disk.
    pub fn capacity_of(&self, server: usize) -> u64 {
        self.share(self.capacity, server, |place, count| match place % 2 {
            0 => place / 2,
            _ => count - 1 - place / 2,
        })
    }

    /// One of the amounts that are even on a log scale and have this `mean`. `rank` picks it, from
    /// the server's place in its house and the size of that house.
    fn share(&self, mean: u64, server: usize, rank: fn(usize, usize) -> usize) -> u64 {
        let count = (server % 3..self.servers).step_by(3).count();
        let spread = f64::from(self.spread.unwrap_or(1));
        let size = |rank: usize| spread.powf(rank as f64 / (count - 1) as f64);
        let mean_size = (0..count).map(size).sum::<f64>() / count as f64;
        (mean as f64 * size(rank(server / 3, count)) / mean_size) as u64
    }

    pub fn ports(&self) -> RangeInclusive<u16> {
        self.first.port()..=self.address(Node::Bridge(self.bridges)).port() - 1
    }
}

impl Node {
    /// Whether it stores blocks. Servers are guard, middle and courier by turns.
    pub fn is_holder(self) -> bool {
        matches!(self, Self::Server(index) if index % 3 != 0)
    }

    /// Also the name of the command that runs it.
    pub fn role(self) -> &'static str {
        match self {
            Self::Server(_) => "server",
            Self::Steward(_) => "steward",
            Self::Bridge(_) => "bridge",
        }
    }

    pub fn index(self) -> usize {
        let (Self::Server(index) | Self::Steward(index) | Self::Bridge(index)) = self;
        index
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.role(), self.index())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_spread_keeps_the_means_and_gives_a_slow_holder_the_largest_disk() {
        let even =
            Topology { bandwidth: Some(1_000_000), ..Topology::new(31, 3, 1_000_000, 0).unwrap() };
        assert_eq!((even.bandwidth_of(4), even.capacity_of(4)), (Some(1_000_000), 1_000_000));
        let plan = Topology { spread: Some(20), ..even };
        let ports: Vec<_> = (1..31).step_by(3).filter_map(|it| plan.bandwidth_of(it)).collect();
        let mut disks: Vec<_> = (1..31).step_by(3).map(|it| plan.capacity_of(it)).collect();
        assert_eq!((ports[9] / (ports[0] - 1), disks[1]), (20, ports[9]));
        assert!(ports.iter().sum::<u64>().abs_diff(10_000_000) < 10);
        disks.sort_unstable();
        assert_eq!(disks, ports);
    }

    #[test]
    fn the_largest_network_has_distinct_loopback_addresses_and_low_ports() {
        let plan = Topology::new(crate::up::SERVERS_MAX, 15, 0, 0).unwrap();
        let addresses: Vec<_> = plan.nodes().map(|node| plan.address(node)).collect();
        assert_eq!(addresses.iter().map(SocketAddrV4::ip).collect::<BTreeSet<_>>().len(), 3015);
        assert_eq!(plan.ports().len(), 3015);
        assert!(addresses.iter().all(|at| at.ip().is_loopback() && at.port() < 32_768));
    }
}
