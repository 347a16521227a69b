//! What is fixed when a test network is founded, kept in `testnet.toml`.

use std::{
    fmt,
    net::{Ipv4Addr, SocketAddrV4, TcpListener},
    ops::RangeInclusive,
};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};

pub const VERSION: u32 = 1;
/// Below the ports that Linux hands to outgoing connections.
const FIRST_PORTS: RangeInclusive<u16> = 10_000..=31_000;
/// 127.2.0.0 to 127.254.0.0, clear of the loopback addresses that systems use.
const FIRST_ADDRESSES: RangeInclusive<u32> = 0x7f02_0000..=0x7ffe_0000;
const PLACEMENTS_MAX: usize = 100;

/// One process of a test network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Server(usize),
    Steward(usize),
}

/// Every node has its own loopback address. So a firewall can cut one off, and no other network
/// can take its port while it is down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub version: u32,
    pub servers: usize,
    pub stewards: usize,
    pub capacity: u64,
    pub grace_seconds: u64,
    /// Server 0's. The other servers follow, then the stewards.
    pub first: SocketAddrV4,
    pub seeded: bool,
}

impl Plan {
    /// A plan at addresses that are free now.
    pub fn new(servers: usize, stewards: usize, capacity: u64, grace_seconds: u64) -> Result<Self> {
        let mut rng = StdRng::from_seed(shelf_runtime::random());
        let place = |_| {
            let ip = Ipv4Addr::from_bits(rng.random_range(FIRST_ADDRESSES) & !0x7ff | 1);
            let first = SocketAddrV4::new(ip, rng.random_range(FIRST_PORTS));
            Self {
                version: VERSION,
                servers,
                stewards,
                capacity,
                grace_seconds,
                first,
                seeded: false,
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

    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        self.server_nodes().chain(self.steward_nodes())
    }

    pub fn address(&self, node: Node) -> SocketAddrV4 {
        let place = match node {
            Node::Server(index) => index,
            Node::Steward(index) => self.servers + index,
        };
        let ip = Ipv4Addr::from_bits(self.first.ip().to_bits() + place as u32);
        SocketAddrV4::new(ip, self.first.port() + place as u16)
    }

    pub fn ports(&self) -> RangeInclusive<u16> {
        self.first.port()..=self.address(Node::Steward(self.stewards - 1)).port()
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
        }
    }

    pub fn index(self) -> usize {
        let (Self::Server(index) | Self::Steward(index)) = self;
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
    fn the_largest_network_has_distinct_loopback_addresses_and_low_ports() {
        let plan = Plan::new(1000, 15, 0, 0).unwrap();
        let addresses: Vec<_> = plan.nodes().map(|node| plan.address(node)).collect();
        assert_eq!(addresses.iter().map(SocketAddrV4::ip).collect::<BTreeSet<_>>().len(), 1015);
        assert_eq!(plan.ports().len(), 1015);
        assert!(addresses.iter().all(|at| at.ip().is_loopback() && at.port() < 32_768));
    }
}
