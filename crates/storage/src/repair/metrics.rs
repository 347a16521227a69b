//! What repair counts. Totals only (R15).

use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};

/// The counters and gauges whose names start with `repair_`.
#[derive(Default)]
pub struct Metrics {
    pub received: Counter,
    pub charged: Counter,
    pub decodable: Counter,
    pub sent: Counter,
    pub decoded: Counter,
    pub beyond_repair: Counter,
    pub surplus_removed: Counter,
    pub failed_audits: Counter,
    pub scrubbed: Counter,
    pub rounds: Counter,
    pub calls: Counter,
    pub backlog: Gauge,
    pub unsettled: Gauge,
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Self {
        let (metrics, registry) = (Self::default(), registry.sub_registry_with_prefix("repair"));
        for (name, help, counter) in [
            ("blocks_received", "Blocks copied from other servers", &metrics.received),
            ("charged_blocks", "Copies taken on one operator's word", &metrics.charged),
            ("decodable_blocks", "Last copies that others could decode", &metrics.decodable),
            ("blocks_sent", "Blocks copied to other servers", &metrics.sent),
            ("stripes_decoded", "Stripes decoded because a block had no copy", &metrics.decoded),
            ("stripes_beyond_repair", "Times a stripe had too few columns", &metrics.beyond_repair),
            ("surplus_removed", "Copies removed after three proofs", &metrics.surplus_removed),
            (
                "failed_audits",
                "Times a server listed blocks that it could not prove",
                &metrics.failed_audits,
            ),
            ("blocks_scrubbed", "Blocks read to look for rot", &metrics.scrubbed),
            ("rounds", "Surveys of the copies of some blocks", &metrics.rounds),
            ("calls", "Calls made to find and offer blocks", &metrics.calls),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("backlog_blocks", "Blocks that this server has promised to fetch", &metrics.backlog),
            ("unsettled_segments", "Ring segments that wait for a survey", &metrics.unsettled),
        ] {
            registry.register(name, help, gauge.clone());
        }
        metrics
    }
}
