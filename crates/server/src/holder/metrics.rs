//! The holder's totals. None names a block or a peer (R15).

use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};

use super::calls::Reason;

#[derive(Default)]
pub struct Metrics {
    pub served: Counter,
    pub touched: Counter,
    pub handed_over: Counter,
    pub commits: Counter,
    pub refused: Counter,
    pub damaged: Counter,
    pub blocks: Gauge,
    pub hidden: Gauge,
    pub slots: Gauge,
    pub alarm: Gauge,
    published: Counter,
    repaired: Counter,
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let registry = registry.sub_registry_with_prefix("holder");
        for (name, help, counter) in [
            ("served_blocks", "Blocks read for other servers", &metrics.served),
            ("touched_blocks", "Blocks vouched for to a courier that has them", &metrics.touched),
            ("published_blocks", "Blocks newly written for a publish", &metrics.published),
            ("repaired_blocks", "Blocks newly written by repair or write-back", &metrics.repaired),
            (
                "handed_over_stripes",
                "New stripes, each counted by one holder",
                &metrics.handed_over,
            ),
            ("commits", "Groups of writes", &metrics.commits),
            ("refused_writes", "Writes refused for any reason", &metrics.refused),
            ("damaged_blocks", "Blocks found damaged or unreadable", &metrics.damaged),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("blocks", "Blocks held", &metrics.blocks),
            ("hidden_blocks", "Blocks that await a seal or a handover", &metrics.hidden),
            ("slots", "Blocks that fit", &metrics.slots),
            ("disk_alarm", "1 while the disk refuses writes or loses blocks", &metrics.alarm),
        ] {
            registry.register(name, help, gauge.clone());
        }
        metrics
    }

    pub fn written(&self, reason: Reason) -> &Counter {
        if reason == Reason::Repair { &self.repaired } else { &self.published }
    }
}
