//! What a courier counts. Totals only (R15).

use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use shelf_net::errand::{Answer, Refusal};

#[derive(Clone, Default)]
pub struct Metrics {
    errands: Family<[(&'static str, &'static str); 2], Counter>,
    pub loads: Counter,
    pub hits: Counter,
    pub gets: Counter,
    pub hedges: Counter,
    pub rebuilds: Counter,
    pub searches: Counter,
    pub write_backs: Counter,
    pub writes_moved: Counter,
    pub cheats: Counter,
    pub cut_off: Gauge,
}

impl Metrics {
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("courier");
        registry.register("errands", "Errands answered", self.errands.clone());
        registry.register(
            "cut_off",
            "1 while it can call too few holders to take circuits",
            self.cut_off.clone(),
        );
        for (name, help, counter) in [
            ("loads", "Blocks that readers wanted and the cache lacked", &self.loads),
            ("hits", "Blocks that readers wanted and no holder had to send", &self.hits),
            ("gets", "Requests about a block sent to holders, hits included", &self.gets),
            ("hedges", "Searches widened because a holder was slow", &self.hedges),
            ("rebuilds", "Stripes rebuilt from parity", &self.rebuilds),
            ("searches", "Searches of the fleet for spare copies", &self.searches),
            ("write_backs", "Recovered blocks sent to their holders", &self.write_backs),
            (
                "writes_moved",
                "Receipts from a holder that was not a rightful one",
                &self.writes_moved,
            ),
            ("cheats", "Wrong blocks and false receipts", &self.cheats),
        ] {
            registry.register(name, help, counter.clone());
        }
    }

    pub fn count_errand(&self, kind: &'static str, answer: &Answer) {
        let outcome = match answer {
            Ok(_) => "done",
            Err(Refusal::NotFound) => "not_found",
            Err(Refusal::Busy) => "busy",
            Err(Refusal::Full) => "full",
            Err(Refusal::BadPass) => "bad_pass",
            Err(Refusal::Unreachable) => "unreachable",
            Err(Refusal::Malformed) => "malformed",
            Err(Refusal::Spent) => "spent",
            Err(Refusal::Unwitnessed) => "unwitnessed",
        };
        self.errands.get_or_create(&[("kind", kind), ("outcome", outcome)]).inc();
    }
}
