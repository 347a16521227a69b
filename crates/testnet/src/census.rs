//! Counts the intact copies on the disks of the running holders. A guard's copy counts for nothing.

use std::{collections::BTreeMap, fmt};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;
use shelf_admin::volunteer::Folder;
use shelf_format::{BlockAddress, COLUMNS, DATA_COLUMNS, StripeName};
use shelf_net::placement::COPIES;

use super::{Testnet, in_parallel, plan::Node};

#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct Census {
    /// Distinct blocks found.
    pub blocks: u64,
    /// Blocks found with fewer than three intact copies.
    pub under_replicated: u64,
    /// Blocks with no copy, although their stripe can still be rebuilt.
    pub missing: u64,
    pub stripes: u64,
    /// Stripes with too few columns to rebuild: lost, or never finished.
    pub unreadable_stripes: u64,
    pub copies: u64,
    pub servers_running: usize,
}

#[derive(Default)]
struct Copies(BTreeMap<StripeName, [u16; COLUMNS]>);

impl Testnet {
    pub fn census(&self) -> Result<Census> {
        let running: Vec<_> =
            self.plan.server_nodes().filter(|node| self.pid(*node).is_some()).collect();
        let copies = Mutex::new(Copies::default());
        let scan = |node: &Node| {
            let mut held = Vec::new();
            Folder::new(self.folder(*node))
                .scan(|_, block| held.push(block.address))
                .with_context(|| format!("cannot read the disk of {node}"))?;
            copies.lock().add_server(held);
            Ok(())
        };
        let holders: Vec<_> = running.iter().copied().filter(|node| node.is_holder()).collect();
        in_parallel(&holders, scan)?;
        Ok(Census { servers_running: running.len(), ..copies.into_inner().census() })
    }
}

impl Copies {
    fn add_server(&mut self, mut held: Vec<BlockAddress>) {
        held.sort_unstable();
        held.dedup();
        for address in held {
            self.0.entry(address.stripe).or_insert([0; COLUMNS])[usize::from(address.column)] += 1;
        }
    }

    fn census(&self) -> Census {
        let mut census = Census { stripes: self.0.len() as u64, ..Census::default() };
        for columns in self.0.values() {
            let found = || columns.iter().map(|copies| usize::from(*copies)).filter(|n| *n > 0);
            census.blocks += found().count() as u64;
            census.copies += found().sum::<usize>() as u64;
            census.under_replicated += found().filter(|n| *n < COPIES).count() as u64;
            if found().count() >= DATA_COLUMNS {
                census.missing += (COLUMNS - found().count()) as u64;
            } else {
                census.unreadable_stripes += 1;
            }
        }
        census
    }
}

impl fmt::Display for Census {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "servers running     {}", self.servers_running)?;
        writeln!(f, "stripes             {}", self.stripes)?;
        writeln!(f, "blocks              {}", self.blocks)?;
        writeln!(f, "copies              {}", self.copies)?;
        writeln!(f, "under-replicated    {}", self.under_replicated)?;
        writeln!(f, "missing             {}", self.missing)?;
        write!(f, "unreadable stripes  {}", self.unreadable_stripes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn columns(stripe: u8, count: usize) -> Vec<BlockAddress> {
        let stripe = StripeName([stripe; 32]);
        (0..count as u8).map(|column| BlockAddress { stripe, column }).collect()
    }

    #[test]
    fn copies_count_once_a_server_and_only_rebuildable_stripes_miss_blocks() {
        let mut copies = Copies::default();
        copies.add_server([columns(1, DATA_COLUMNS), columns(1, DATA_COLUMNS)].concat());
        copies.add_server(columns(1, DATA_COLUMNS));
        copies.add_server([columns(1, 5), columns(2, DATA_COLUMNS - 1)].concat());
        let census = copies.census();
        let data = DATA_COLUMNS as u64;
        assert_eq!(census.blocks, 2 * data - 1);
        assert_eq!(census.under_replicated, (data - 5) + (data - 1));
        assert_eq!(census.missing, COLUMNS as u64 - data);
        assert_eq!(census.unreadable_stripes, 1);
    }
}
