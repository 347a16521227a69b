//! Where public placement puts a file's blocks: what anyone with its key can work out.

use std::{collections::BTreeMap, fs, net::SocketAddr};

use anyhow::{Context, Result};
use shelf_format::{BlockAddress, COLUMNS, StripeName};
use shelf_net::{placement, roster::NetworkFile};

use super::Testnet;

impl Testnet {
    /// For each stripe and column, the indexes of its rightful holders while every server is up.
    pub fn holders(&self, stripes: &[StripeName]) -> Result<Vec<[Vec<usize>; COLUMNS]>> {
        let path = self.network_path();
        let text =
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let ring = NetworkFile::parse(&text)?.directory().current().ring().of_admitted();
        let servers = self.plan.server_nodes();
        let indexes: BTreeMap<SocketAddr, usize> =
            servers.map(|node| (self.plan.address(node).into(), node.index())).collect();
        let of_block = |address: BlockAddress| {
            let holders = placement::holders(&ring, address.position()).into_iter();
            holders.filter_map(|it| indexes.get(&it.contact.address).copied()).collect()
        };
        let of_stripe = |&stripe| {
            std::array::from_fn(|column| of_block(BlockAddress { stripe, column: column as u8 }))
        };
        Ok(stripes.iter().map(of_stripe).collect())
    }
}
