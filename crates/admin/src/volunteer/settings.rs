//! `server.toml`.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use log::LevelFilter;
use serde::Deserialize;
use shelf_net::roster::{BANDWIDTH_MAX, BANDWIDTH_USUAL, WebAddress};
use shelf_runtime::Threads;
use shelf_server::Limits;

use super::{
    Bandwidth,
    amounts::{self, exact_rate, exact_size},
    records::{STEP_BYTES, notices_bytes, spent_bytes},
};

const VERSION: u32 = 1;
const CAPACITY_MIN: u64 = 1 << 20;
/// Below this a server could not even answer the stewards and hand out blocks in time.
const BANDWIDTH_MIN: u64 = 125_000;
/// For the log, the roster and the settings.
const SMALL_FILES_MAX: u64 = 64 << 20;
/// How much of the file of spent tokens fits among those.
const SPENT_AMONG_SMALL_FILES: u64 = 4 << 20;
/// And of the notices.
const NOTICES_AMONG_SMALL_FILES: u64 = 52 << 20;
/// What the notices and the spent tokens leave of those.
const LOG_AND_ROSTER_BYTES: u64 = 8 << 20;
const CAPACITY_PER_CACHE_BYTE: u64 = 32;
const THREADS_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    version: u32,
    pub listen: SocketAddr,
    /// Where others reach the server, if not at `listen`.
    pub address: Option<SocketAddr>,
    /// Where readers reach a guard who have no route to that one.
    pub other_address: Option<SocketAddr>,
    web_address: Option<String>,
    /// Bytes for everything that the server writes. A guard, which holds no blocks, needs none.
    #[serde(default, deserialize_with = "amounts::some_size")]
    pub capacity: Option<u64>,
    // No cap by default, since only the volunteer knows the line. Set one on a shared or metered
    // line. What it gains was not measured (journal/uneven-fleet.md).
    pub bandwidth: Option<Bandwidth>,
    /// Bytes a second that the line can send, if `bandwidth` is less.
    #[serde(default, deserialize_with = "amounts::rate")]
    pub port_speed: Option<u64>,
    // No cap by default, since one slows repair: losing a tenth is 800 s of work at the target's.
    // Set one if repair crowds out other traffic (journal/repair.md).
    #[serde(default, deserialize_with = "amounts::rate")]
    pub repair_rate: Option<u64>,
    pub clients_max: usize,
    #[serde(default)]
    pub revoked_bridges: Vec<String>,
    #[serde(rename = "cache", deserialize_with = "amounts::size")]
    pub cache_bytes: usize,
    /// Relative to the server's folder, as is `blocks`.
    pub network: PathBuf,
    pub blocks: PathBuf,
    // Off, since metrics show when the server is busy. Turn them on to alert on alarms. The gain
    // was not measured (journal/privacy-measurements.md).
    pub metrics: Option<SocketAddr>,
    pub log_level: LevelFilter,
    pub paced_threads: Option<usize>,
    pub work_threads: Option<usize>,
}

impl Settings {
    pub fn new(listen: SocketAddr, capacity: impl Into<Option<u64>>) -> Self {
        let capacity = capacity.into();
        let Limits { repair_rate, clients_max, cache_bytes, .. } = Limits::default();
        Self {
            version: VERSION,
            listen,
            address: None,
            other_address: None,
            web_address: None,
            capacity,
            bandwidth: None,
            port_speed: None,
            repair_rate,
            clients_max,
            revoked_bridges: Vec::new(), // Memory is not returned once used, and small servers run by the hundred on one machine.
            cache_bytes: cache_bytes
                .min((capacity.unwrap_or(0) / CAPACITY_PER_CACHE_BYTE).next_multiple_of(1 << 20)
                    as usize),
            network: "network.toml".into(),
            blocks: "blocks".into(),
            metrics: None,
            log_level: LevelFilter::Info,
            paced_threads: None,
            work_threads: None,
        }
    }

    pub fn check(&self) -> Result<()> {
        ensure!(self.version == VERSION, "this program reads only version {VERSION}. Upgrade it");
        ensure!(self.allowance() >= CAPACITY_MIN, "the capacity must be at least 1 MiB");
        ensure!(self.listen.port() != 0, "the address to listen on needs a port");
        ensure!(
            self.bandwidth.is_none_or(|it| it.rate() >= BANDWIDTH_MIN),
            "the bandwidth must be at least 1 Mbit/s, which is 855 GB/month, or 428 GB/month out"
        );
        ensure!(
            self.offered_bandwidth() >= BANDWIDTH_MIN,
            "this plan is too small to save for bursts. That takes 1100 GB/month, or 550 GB/month \
             out. Leave out the port speed"
        );
        ensure!(
            self.port_speed.is_none_or(|it| it >= self.offered_bandwidth()),
            "the port speed must be at least the bandwidth, which is {}",
            exact_rate(self.offered_bandwidth())
        );
        ensure!(self.repair_rate != Some(0), "the repair rate must be more than 0");
        crate::metrics::check(self.metrics)?;
        ensure!(
            self.paced_threads.max(self.work_threads) <= Some(THREADS_MAX),
            "a pool may have at most {THREADS_MAX} threads"
        );
        ensure!(
            self.other_address.is_none_or(|it| it.is_ipv4() != self.public_address().is_ipv4()),
            "of address and other_address, one must be IPv4 and the other IPv6"
        );
        self.web_address()?;
        self.revoked_bridges().map(drop)
    }

    /// Where browsers reach a guard.
    pub fn web_address(&self) -> Result<Option<WebAddress>> {
        self.web_address.as_deref().map(str::parse).transpose().context("web_address is unusable")
    }

    pub fn revoked_bridges(&self) -> Result<Vec<shelf_net::source::BridgeId>> {
        self.revoked_bridges.iter().map(|id| crate::bridge::parse_id(id)).collect()
    }

    pub fn limits(&self) -> Limits {
        let Self { repair_rate, clients_max, cache_bytes, .. } = *self;
        let (bandwidth, port) = (self.steady_rate(), self.offered_port());
        let plan = self.bandwidth.and_then(Bandwidth::plan);
        Limits { bandwidth, plan, port, repair_rate, clients_max, cache_bytes }
    }

    fn steady_rate(&self) -> Option<u64> {
        let bandwidth = self.bandwidth?;
        self.offered_port().and(bandwidth.rate_beside_savings()).or(Some(bandwidth.rate()))
    }

    /// The port that it bursts to, and asks the stewards to list. Only a plan can be saved, and only
    /// a line that is faster than the plan can spend the savings.
    pub fn offered_port(&self) -> Option<u64> {
        let plan = self.bandwidth.filter(|it| it.rate_beside_savings().is_some())?;
        self.port_speed.map(|it| it.min(BANDWIDTH_MAX)).filter(|it| *it > plan.rate())
    }

    pub fn threads(&self) -> Threads {
        let Threads { paced, work } = Threads::server();
        Threads {
            paced: self.paced_threads.unwrap_or(paced),
            work: self.work_threads.unwrap_or(work),
        }
    }

    pub fn public_address(&self) -> SocketAddr {
        self.address.unwrap_or(self.listen)
    }

    /// The bandwidth to ask the stewards for.
    pub fn offered_bandwidth(&self) -> u64 {
        self.steady_rate().unwrap_or(BANDWIDTH_USUAL).min(BANDWIDTH_MAX)
    }

    /// All the bytes that the server may write.
    pub fn allowance(&self) -> u64 {
        self.capacity.unwrap_or(SMALL_FILES_MAX)
    }

    /// The size of the block store. The rest is for the log, the roster and the small files.
    pub fn store_bytes(&self) -> u64 {
        let spent = self.capacity.map_or(0, spent_bytes);
        let notices = self.capacity.map_or(0, notices_bytes);
        let notices = notices.saturating_sub(NOTICES_AMONG_SMALL_FILES);
        self.store_bytes_beside(spent.saturating_sub(SPENT_AMONG_SMALL_FILES) + notices)
    }

    /// The size that version 0.3 gave the block store, which left no room for spent tokens.
    pub fn store_bytes_max(&self) -> u64 {
        self.store_bytes_beside(0)
    }

    /// The largest block store beside which the other files fit.
    pub fn store_bytes_allowed(&self) -> u64 {
        let least = |it| notices_bytes(it).min(NOTICES_AMONG_SMALL_FILES) + spent_bytes(it);
        let records = self.capacity.map_or(0, least);
        let left = self.allowance().saturating_sub(records + LOG_AND_ROSTER_BYTES);
        left.clamp(self.store_bytes(), self.store_bytes_max())
    }

    /// The size of the file of notices. A store of version 0.5 or earlier leaves it less than planned.
    pub(super) fn notices_bytes_beside(&self, store_bytes: u64) -> Option<u64> {
        let planned = notices_bytes(self.capacity?);
        let excess = store_bytes.saturating_sub(self.store_bytes());
        let left = planned.saturating_sub(excess.next_multiple_of(STEP_BYTES));
        Some(left.max(planned.min(NOTICES_AMONG_SMALL_FILES)))
    }

    /// The size of the file of spent tokens. It makes up for a store of version 0.3 that is too full
    /// to shrink.
    pub(super) fn spent_bytes_beside(&self, store_bytes: u64) -> Option<u64> {
        let planned = spent_bytes(self.capacity?);
        let excess = store_bytes.saturating_sub(self.store_bytes_allowed());
        let left = planned.saturating_sub(excess.next_multiple_of(STEP_BYTES));
        Some(left.max(planned.min(SPENT_AMONG_SMALL_FILES)))
    }

    fn store_bytes_beside(&self, more: u64) -> u64 {
        let rest = |capacity: u64| (capacity / 20).clamp(512 << 10, SMALL_FILES_MAX) + more;
        let slots = self.capacity.map(|it| shelf_store::slots_in(it.saturating_sub(rest(it))));
        shelf_store::disk_bytes_for(slots.unwrap_or(1))
    }

    /// The file, with a comment on every setting.
    pub fn to_toml(&self) -> String {
        let quoted = |text: &dyn ToString| toml::Value::from(text.to_string()).to_string();
        let path = |path: &Path| quoted(&path.display());
        let optional = |name: &str, value: Option<String>, example: &str| match value {
            Some(value) => format!("{name} = {value}"),
            None => format!("# {name} = {example}"),
        };
        let address = |address: Option<SocketAddr>| address.map(|address| quoted(&address));
        let rate = |rate: Option<u64>| rate.map(|rate| quoted(&exact_rate(rate)));
        let count = |count: Option<usize>| count.map(|count| count.to_string());
        format!(
            include_str!("server.toml.in"),
            version = self.version,
            listen = quoted(&self.listen),
            address = optional("address", address(self.address), "\"203.0.113.7:7400\""),
            other_address =
                optional("other_address", address(self.other_address), "\"[2001:db8::7]:7400\""),
            web_address = optional(
                "web_address",
                self.web_address.as_ref().map(|it| quoted(it)),
                "\"https://example.org/lanternshelf\""
            ),
            capacity =
                optional("capacity", self.capacity.map(|it| quoted(&exact_size(it))), "\"500 GB\""),
            bandwidth =
                optional("bandwidth", self.bandwidth.map(|it| quoted(&it)), "\"500 Mbit/s\""),
            port_speed = optional("port_speed", rate(self.port_speed), "\"1 Gbit/s\""),
            repair_rate = optional("repair_rate", rate(self.repair_rate), "\"300 Mbit/s\""),
            clients_max = self.clients_max,
            revoked_bridges = toml::Value::from(self.revoked_bridges.clone()),
            cache = quoted(&exact_size(self.cache_bytes as u64)),
            network = path(&self.network),
            blocks = path(&self.blocks),
            metrics = optional("metrics", address(self.metrics), "\"127.0.0.1:9740\""),
            log_level = quoted(&self.log_level.as_str().to_lowercase()),
            paced_threads = optional("paced_threads", count(self.paced_threads), "4"),
            work_threads = optional("work_threads", count(self.work_threads), "4"),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_written_file_reads_back_the_same() {
        let plain = Settings::new("127.0.0.1:7400".parse().unwrap(), 64 << 20);
        let full = Settings {
            address: Some("[::1]:7401".parse().unwrap()),
            other_address: Some("127.0.0.1:7401".parse().unwrap()),
            web_address: Some("example.org/a".into()),
            bandwidth: Some(Bandwidth::Rate(12_500_000)),
            port_speed: Some(125_000_000),
            repair_rate: Some(9321),
            blocks: "/mnt/a \"disk\"/b\\locks".into(),
            metrics: Some("127.0.0.1:9740".parse().unwrap()),
            log_level: LevelFilter::Trace,
            paced_threads: Some(2),
            work_threads: Some(3),
            ..plain.clone()
        };
        let monthly = Settings { bandwidth: Some("855GB/month".parse().unwrap()), ..plain.clone() };
        for settings in [plain, full, monthly] {
            settings.check().unwrap();
            assert_eq!(toml::from_str::<Settings>(&settings.to_toml()).unwrap(), settings);
        }
    }
}
