//! Finds out whether a guard can still dial anyone.
//!
//! A client must try every path twice before it blames its guard, which takes half a minute on
//! `pocket`. So a guard that reaches nobody turns its clients away, as if it had crashed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use shelf_node::Node;
use shelf_storage::fitness;
use tokio::time::{Instant, sleep};

const ROUND_MIN: Duration = Duration::from_secs(2);
/// While onward links run, an answer is trusted for this long. Or one dead relay would keep it dialling.
const TRUSTED_FOR: Duration = Duration::from_secs(10);
/// Clients that came this long before the fault was found may have paths on the links that are left.
const SETTLED_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Outreach {
    /// Each onward link holds a clone while it runs.
    links: Arc<()>,
    is_probing: AtomicBool,
    reached_at: Mutex<Option<Instant>>,
    cut_off_at: Mutex<Option<Instant>>,
    alarm: Gauge,
}

impl Outreach {
    pub fn new(registry: &mut Registry) -> Self {
        let this = Self::default();
        let help = "1 while a guard can connect to nobody";
        registry.register(fitness::GUARD_CUT_OFF, help, this.alarm.clone());
        this
    }

    /// Counts an onward link, until the result is dropped.
    pub fn count_link(&self) -> Arc<()> {
        self.links.clone()
    }

    pub fn is_cut_off(&self) -> bool {
        self.alarm.get() == 1
    }

    /// Whether to hang up on a client whose link was `made_at` that time.
    pub fn turns_away(&self, made_at: Instant) -> bool {
        self.is_cut_off()
            && (!self.has_link() || *self.cut_off_at.lock() < Some(made_at + SETTLED_AFTER))
    }

    /// Call it when an onward link or its dial has failed. It returns once someone is reached.
    /// Old links prove nothing, since a firewall may stop only new connections.
    pub async fn probe(&self, node: &Node) {
        let was_reached = self.reached_at.lock().is_some_and(|at| at.elapsed() < TRUSTED_FOR);
        if was_reached && self.has_link() || self.is_probing.swap(true, Relaxed) {
            return;
        }
        while !tokio::join!(fitness::reaches_anyone(node), sleep(ROUND_MIN)).0 {
            if !self.is_cut_off() {
                *self.cut_off_at.lock() = Some(Instant::now());
                self.alarm.set(1);
                log::warn!(
                    "this guard cannot connect to other servers, and takes no clients until it \
                     can. Check that its firewall allows outgoing connections"
                );
            }
        }
        if self.alarm.set(0) == 1 {
            log::info!("this guard takes clients again");
        }
        *self.reached_at.lock() = Some(Instant::now());
        self.is_probing.store(false, Relaxed);
    }

    fn has_link(&self) -> bool {
        Arc::strong_count(&self.links) > 1
    }
}
