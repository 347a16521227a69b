//! What the servers of a test network use, as the kernel counts it.

use std::{collections::BTreeMap, fs, time::Duration};

use crate::Testnet;

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub cpu: Duration,
    /// To sockets and disks together, so never less than what was sent.
    pub written_bytes: u64,
    /// The most that one process ever held.
    pub peak_memory_bytes: u64,
}

/// Adds up the servers' usage across kills and restarts.
pub struct Meter<'a> {
    net: &'a Testnet,
    last: BTreeMap<(usize, u32), Usage>,
    total: Usage,
}

impl<'a> Meter<'a> {
    pub fn start(net: &'a Testnet) -> Self {
        let mut meter = Self { net, last: BTreeMap::new(), total: Usage::default() };
        meter.read();
        Self { total: Usage::default(), ..meter }
    }

    /// The usage since the start. Call it before a kill too, since counters die with a process.
    pub fn read(&mut self) -> Usage {
        for node in self.net.plan.server_nodes() {
            let Some(pid) = self.net.pid(node) else { continue };
            let Some(now) = Usage::of(pid) else { continue };
            let before = self.last.insert((node.index(), pid), now).unwrap_or_default();
            self.total.cpu += now.cpu.saturating_sub(before.cpu);
            self.total.written_bytes += now.written_bytes.saturating_sub(before.written_bytes);
            self.total.peak_memory_bytes = self.total.peak_memory_bytes.max(now.peak_memory_bytes);
        }
        self.total
    }
}

impl Usage {
    /// What was used after `earlier`.
    pub fn since(self, earlier: Self) -> Self {
        let written_bytes = self.written_bytes - earlier.written_bytes;
        Self { cpu: self.cpu - earlier.cpu, written_bytes, ..self }
    }

    pub fn of(pid: u32) -> Option<Self> {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
        let field = |file, name| -> Option<u64> {
            read(file)?.split_once(name)?.1.split_whitespace().next()?.parse().ok()
        };
        // After the name come the state and ten other fields, then user and system time.
        let stat = read("stat")?;
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
        Some(Self {
            cpu: Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()),
            written_bytes: field("io", "wchar:")?,
            peak_memory_bytes: field("status", "VmHWM:")? * 1024,
        })
    }
}
