//! Which servers hold an intact copy of each block.

use std::collections::{BTreeMap, BTreeSet};

use shelf_format::{BlockAddress, COLUMNS, StripeName};
use shelf_net::identity::ServerId;

use super::SimServer;

#[derive(Clone, Default)]
pub struct Census(BTreeMap<BlockAddress, BTreeSet<ServerId>>);

impl Census {
    pub fn of<'a>(servers: impl IntoIterator<Item = &'a SimServer>) -> Self {
        let mut census = Self::default();
        for server in servers {
            server.scan(|_, block| census.add(block.address, server.id()));
        }
        census
    }

    pub fn add(&mut self, address: BlockAddress, holder: ServerId) {
        self.0.entry(address).or_default().insert(holder);
    }

    pub fn holders(&self, address: &BlockAddress) -> impl Iterator<Item = ServerId> + use<'_> {
        self.0.get(address).into_iter().flatten().copied()
    }

    /// Distinct blocks found.
    pub fn blocks(&self) -> usize {
        self.0.len()
    }

    pub fn copies(&self) -> usize {
        self.0.values().map(BTreeSet::len).sum()
    }

    pub fn stripes(&self) -> BTreeSet<StripeName> {
        self.0.keys().map(|address| address.stripe).collect()
    }

    /// Blocks of the stripes found that have fewer than 3 copies, or none.
    pub fn under_replicated(&self) -> usize {
        let all = self.stripes().into_iter().flat_map(addresses);
        all.filter(|address| self.holders(address).count() < 3).count()
    }
}

/// Every block of a stripe.
pub fn addresses(stripe: StripeName) -> impl Iterator<Item = BlockAddress> {
    (0..COLUMNS as u8).map(move |column| BlockAddress { stripe, column })
}
