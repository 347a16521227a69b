//! An alarm that lasts for as long as its cause keeps being seen.

use std::{sync::Arc, time::Duration};

use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use shelf_net::host::Pool;
use shelf_node::Node;
use tokio::{sync::Notify, time::timeout};

/// The name of a gauge, and what a volunteer is told while it is 1.
pub type Kind = (&'static str, &'static str);

/// At the server that turns copies down.
pub const REFUSING: Kind = (
    "repair_budget_refusing_alarm",
    "it turns down blocks that only one operator has, since that operator has used up its budget \
     for copies with no proof of payment. Tell the stewards. If they say that the blocks are real, \
     restart this server. If it is over 55% full, add room first",
);
/// At the server that offers them.
pub const REFUSED: Kind = (
    "repair_budget_refused_alarm",
    "other servers turn down blocks that only your servers have, since you have used up your \
     budget with them. Keep this server's disk, and tell the stewards",
);
pub const LONE_COPY: Kind = (
    "repair_lone_copy_alarm",
    "it has the only known copy of some blocks, and no other server has taken one in the time that \
     repair should need. Keep this server's disk, and tell the stewards",
);
pub const ALL: [Kind; 3] = [REFUSING, REFUSED, LONE_COPY];

pub(super) struct Alarm {
    seen: Arc<Notify>,
    gauge: Gauge,
}

impl Alarm {
    pub fn start(node: &Node, registry: &mut Registry, (name, text): Kind) -> Self {
        let (gauge, seen) = (Gauge::<i64>::default(), Arc::new(Notify::new()));
        registry.register(name, format!("1 while {text}"), gauge.clone());
        let (alarm, lasts) = (Self { seen: seen.clone(), gauge: gauge.clone() }, lasts_for(node));
        node.host.spawn(Pool::Work, async move {
            loop {
                seen.notified().await;
                gauge.set(1);
                log::error!("ALARM: {text}");
                while timeout(lasts, seen.notified()).await.is_ok() {}
                gauge.set(0);
                log::info!("the alarm {name} has ended");
            }
        });
        alarm
    }

    pub fn raise(&self) {
        self.seen.notify_one();
    }

    pub fn is_on(&self) -> bool {
        self.gauge.get() == 1
    }
}

/// A block that is short of copies is offered again well within this time.
pub(super) fn lasts_for(node: &Node) -> Duration {
    2 * node.directory.network().grace + Duration::from_secs(10)
}
