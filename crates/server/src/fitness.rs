//! Takes a holder that cannot do its work out of the roster.
//!
//! With a dead disk it has no copies, and if it cannot dial it can neither offer nor fetch any. It
//! then answers no steward, so it is dropped after the grace period, and repaired, like any other.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use rand::seq::IteratorRandom;
use shelf_net::{
    host::{Pool, Purpose},
    identity::Contact,
    roster::House,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{Node, holder::Holder};

/// The name of the gauge that is 1 while a holder can dial nobody.
pub const CUT_OFF: &str = "dial_alarm";
const PERIOD_MAX: Duration = Duration::from_secs(60);
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// If one server cannot be dialled, the stewards and this many more are tried.
const SERVERS_TRIED: usize = 8;

pub(crate) struct Fitness {
    node: Arc<Node>,
    holder: Arc<Holder>,
    is_cut_off: watch::Sender<bool>,
    alarm: Gauge,
}

impl Fitness {
    pub fn start(node: Arc<Node>, holder: Arc<Holder>, registry: &mut Registry) -> Arc<Self> {
        let (is_cut_off, alarm) = (watch::Sender::new(false), Gauge::default());
        registry.register(CUT_OFF, "1 while a holder can connect to nobody", alarm.clone());
        let fitness = Arc::new(Self { node, holder, is_cut_off, alarm });
        fitness.node.host.spawn(Pool::Work, fitness.clone().keep_dialling());
        fitness
    }

    /// Runs `serve`, which answers `steward`, for as long as this server can do its work.
    pub async fn while_fit(&self, steward: Contact, serve: impl Future) {
        // After an outage in both directions, the server must be back as soon as its line is.
        if *self.is_cut_off.borrow() && self.reaches_any(vec![steward]).await {
            self.set_cut_off(false);
        }
        let mut is_cut_off = self.is_cut_off.subscribe();
        tokio::select! {
            biased;
            () = self.holder.disk_died() => {}
            _ = is_cut_off.wait_for(|is_cut_off| *is_cut_off) => {}
            _ = serve => {}
        }
    }

    async fn keep_dialling(self: Arc<Self>) {
        let Node { directory, host, id, .. } = &*self.node;
        loop {
            sleep(directory.network().grace.min(PERIOD_MAX)).await;
            let roster = directory.current();
            // A guard's clients judge it themselves, and each change of guard exposes them.
            if roster.admitted(id).is_none_or(|me| me.house == House::Guard) {
                self.set_cut_off(false);
                continue;
            }
            let mut rng = host.rng();
            let mut servers = |count| {
                let others = roster.members().map(|it| it.contact).filter(|it| it.id != *id);
                others.choose_multiple(&mut rng, count)
            };
            let is_connected = self.reaches_any(servers(1)).await || {
                let stewards = directory.network().stewards.clone();
                self.reaches_any([stewards, servers(SERVERS_TRIED)].concat()).await
            };
            self.set_cut_off(!is_connected);
        }
    }

    /// It dials afresh, since an old connection may outlive a new firewall rule.
    async fn reaches_any(&self, peers: Vec<Contact>) -> bool {
        let network = self.node.directory.network();
        let peers = peers.iter().filter(|peer| network.may_dial(peer.address));
        let dials: FuturesUnordered<_> =
            peers.map(|peer| self.node.host.dial(peer, Purpose::Calls)).collect();
        timeout(DIAL_TIMEOUT, dials.any(async |dialled| dialled.is_ok())).await.unwrap_or(false)
    }

    fn set_cut_off(&self, is_cut_off: bool) {
        self.alarm.set(is_cut_off.into());
        match (self.is_cut_off.send_replace(is_cut_off), is_cut_off) {
            (false, true) => log::error!("ALARM: this server can connect to no steward or server"),
            (true, false) => log::info!("this server can connect to others again"),
            _ => {}
        }
    }
}
