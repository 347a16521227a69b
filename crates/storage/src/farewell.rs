//! A holder that has retired tells the stewards, who revoke it once it is switched off.
//!
//! Otherwise it would count as silent for a month. It also tells them while it retires, so that the
//! ring's bound follows the holders that get its blocks.

use std::{future::ready, sync::Arc, time::Duration};

use futures::future::{join, join_all};
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use shelf_net::{
    host::Pool,
    roster::House,
    rpc::{Call, Router},
};
use shelf_node::{
    Node,
    calls::farewell::{Farewell, HasRetired, Retiring},
    retirement::Wait,
};
use tokio::time::sleep;

use crate::holder::Holder;

/// `server retire` waits this long for a steward that is down.
const PATIENCE: Duration = Duration::from_secs(3);
const CHECK: Duration = Duration::from_millis(100);
/// A steward may have been down, or have restarted.
const REPEAT: Duration = Duration::from_secs(5);

pub struct Leaver {
    node: Arc<Node>,
    holder: Arc<Holder>,
    blocks: Wait,
    unreadable: Wait,
    retired: Gauge,
}

impl Leaver {
    pub fn start(
        node: Arc<Node>,
        holder: Arc<Holder>,
        router: &mut Router,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let retired = Gauge::default();
        let help = "1 once the server has retired, and has told the stewards that answer";
        registry.register("retired", help, retired.clone());
        let blocks = node.retirement.wait_for("blocks still wait for three other holders");
        let unreadable = node.retirement.wait_for("blocks cannot be read from the disk");
        let this = Arc::new(Self { node, holder, blocks, unreadable, retired });
        let asked = this.clone();
        router.route::<HasRetired>(move |_, HasRetired| ready(asked.has_retired()));
        let own = this.clone();
        this.node.host.spawn(Pool::Work, async move {
            own.node.retirement.begun().await;
            join(own.announce(), own.say_farewell()).await;
        });
        this
    }

    /// Counts afresh, so that nobody is told of a retirement on an old count.
    pub fn waits(&self) -> Vec<String> {
        let store = self.holder.store();
        if !self.node.retirement.has_begun() {
            return Vec::new();
        }
        self.blocks.set(store.len().saturating_sub(self.holder.unsaved_len()));
        self.unreadable.set(store.unlisted());
        self.node.retirement.waits()
    }

    fn has_retired(&self) -> bool {
        self.node.retirement.has_begun() && self.waits().is_empty()
    }

    async fn tell_stewards(&self, call: &impl Call) {
        // Nothing waits for a silent guard.
        if self.node.house() != Some(House::Guard) {
            let network = self.node.directory.network();
            let stewards = network.stewards.iter().filter(|it| network.may_dial(it.address));
            join_all(stewards.map(|it| self.node.peers.call(it, call, PATIENCE))).await;
        }
    }

    async fn announce(&self) {
        loop {
            self.tell_stewards(&Retiring).await;
            sleep(REPEAT).await;
        }
    }

    async fn say_farewell(&self) {
        loop {
            while !self.has_retired() {
                self.retired.set(0);
                sleep(CHECK).await;
            }
            self.tell_stewards(&Farewell).await;
            self.retired.set(1);
            sleep(REPEAT).await;
        }
    }
}
