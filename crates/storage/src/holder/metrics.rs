//! The holder's totals. None names a block or a peer (R15).

use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};

#[derive(Default)]
pub struct Metrics {
    pub served: Counter,
    pub touched: Counter,
    pub reclaimed: Counter,
    pub commits: Counter,
    pub refused: Counter,
    pub damaged: Counter,
    pub blocks: Gauge,
    pub unsaved: Gauge,
    pub unreadable: Gauge,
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
            ("touched_blocks", "Blocks said to be here, and not read", &metrics.touched),
            ("published_blocks", "Blocks newly written for a publish", &metrics.published),
            ("repaired_blocks", "Blocks newly written by repair or write-back", &metrics.repaired),
            ("reclaimed_blocks", "Unsaved copies that gave way", &metrics.reclaimed),
            ("commits", "Groups of writes", &metrics.commits),
            ("refused_writes", "Writes refused for any reason", &metrics.refused),
            ("damaged_blocks", "Blocks found damaged or unreadable", &metrics.damaged),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("blocks", "Blocks held", &metrics.blocks),
            ("unsaved_blocks", "Uploaded copies that no seal has vouched for", &metrics.unsaved),
            ("unreadable_blocks", "Copies that the disk would not read", &metrics.unreadable),
            ("slots", "Blocks that fit", &metrics.slots),
            (
                "disk_alarm",
                "1 while the disk hangs, refuses writes or loses blocks",
                &metrics.alarm,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        metrics
    }

    pub fn written(&self, is_publish: bool) -> &Counter {
        if is_publish { &self.published } else { &self.repaired }
    }
}
