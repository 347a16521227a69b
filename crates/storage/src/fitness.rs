//! Takes a holder that cannot do its work out of the roster.
//!
//! With a dead disk it has no copies, and if it cannot dial it can neither offer nor fetch any. It
//! then answers no steward, so it is dropped after the grace period, and repaired, like any other.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use parking_lot::Mutex;
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use rand::seq::IteratorRandom;
use shelf_net::{
    host::{Pool, Purpose},
    identity::{Contact, ServerId},
    ring::DEPTH,
    roster::{House, Member},
};
use shelf_node::Node;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::holder::Holder;

/// The name of the gauge that is 1 while a holder can dial too few others, or a guard has lost
/// touch with the whole network.
pub const CUT_OFF: &str = "dial_alarm";
/// And of the one that is 1 while a guard can dial nobody.
pub const GUARD_CUT_OFF: &str = "guard_dial_alarm";
const PERIOD_MAX: Duration = Duration::from_secs(60);
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// If one holder cannot be dialled, this many more are tried, and then the stewards.
const SERVERS_TRIED: usize = 8;
/// With more holders than a block has candidates, one that reaches few may reach none of those.
const CANDIDATES: usize = 2 * DEPTH;
/// It then tries this many. It must reach a third, and after an alarm half, so that it does not
/// come and go.
const LARGE_FLEET_TRIED: usize = 32;

pub struct Fitness {
    node: Arc<Node>,
    holder: Arc<Holder>,
    is_cut_off: watch::Sender<bool>,
    alarm: Gauge,
    doubt: Mutex<Doubt>,
    /// Whether another server or a steward has called since the last look.
    was_called: AtomicBool,
}

/// Holders that cannot be dialled may all be down. That one of them calls shows that they are not.
#[derive(Clone, Copy)]
enum Doubt {
    None,
    /// The last dials failed. This holder has called since then.
    Open(Option<Contact>),
    /// The fault is here, until enough holders can be dialled.
    Proved,
}

impl Fitness {
    pub fn start(node: Arc<Node>, holder: Arc<Holder>, registry: &mut Registry) -> Arc<Self> {
        let (is_cut_off, alarm) = (watch::Sender::new(false), Gauge::default());
        registry.register(CUT_OFF, "1 while it can connect to too few others", alarm.clone());
        let (doubt, was_called) = (Mutex::new(Doubt::None), AtomicBool::new(false));
        let fitness = Arc::new(Self { node, holder, is_cut_off, alarm, doubt, was_called });
        fitness.node.host.spawn(Pool::Work, fitness.clone().keep_dialling());
        fitness
    }

    /// Notes that `peer` has made a call.
    pub fn heard_from(&self, peer: &ServerId) {
        self.was_called.fetch_or(*peer != self.node.id, Relaxed);
        if let Doubt::Open(caller @ None) = &mut *self.doubt.lock() {
            let roster = self.node.directory.current();
            let is_holder = |it: &&Member| it.house != House::Guard && *peer != self.node.id;
            *caller = roster.member(peer).filter(is_holder).map(|it| it.contact);
        }
    }

    /// Runs `serve`, which answers `steward`, for as long as this server can do its work.
    pub async fn while_fit(&self, steward: Contact, serve: impl Future) {
        // After an outage in both directions, the server must be back as soon as its line is.
        if *self.is_cut_off.borrow()
            && !matches!(*self.doubt.lock(), Doubt::Proved)
            && self.reaches_any(vec![steward]).await
        {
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
                *self.doubt.lock() = Doubt::None;
                self.is_cut_off.send_replace(false);
                self.set_alarm(roster.admitted(id).is_some() && self.is_out_of_touch().await);
                continue;
            }
            let mut rng = host.rng();
            let mut holders = |count| {
                let others =
                    roster.members().filter(|it| it.house != House::Guard && it.id() != *id);
                others.map(|it| it.contact).choose_multiple(&mut rng, count)
            };
            let (first, before) = (holders(1), *self.doubt.lock());
            let caller = if let Doubt::Open(caller) = before { caller } else { None };
            let is_alone = first.is_empty();
            let is_proved = matches!(before, Doubt::Proved);
            let fleet = roster.members().filter(|it| it.house != House::Guard).count();
            let reaches_holder = if fleet <= CANDIDATES {
                self.reaches_any(first).await
                    || self
                        .reaches_any(holders(SERVERS_TRIED).into_iter().chain(caller).collect())
                        .await
            } else {
                let tried = holders(LARGE_FLEET_TRIED);
                let needed = tried.len() / if is_proved { 2 } else { 3 };
                !is_proved && self.reaches_any(first).await
                    || reaches(&self.node, tried, needed).await
                    || self.reaches_any(caller.into_iter().collect()).await
            };
            let is_connected =
                reaches_holder || self.reaches_any(directory.network().stewards.clone()).await;
            let doubt = match () {
                () if reaches_holder || is_alone || !is_connected => Doubt::None,
                () if is_proved || caller.is_some() => Doubt::Proved,
                () => Doubt::Open(None),
            };
            // A call during these dials counts at the next ones.
            if !matches!((before, doubt), (Doubt::Open(_), Doubt::Open(_))) {
                *self.doubt.lock() = doubt;
            }
            self.set_cut_off(!is_connected || matches!(doubt, Doubt::Proved));
        }
    }

    /// Such a server cannot hear that it has been dropped, so its roster proves nothing.
    async fn is_out_of_touch(&self) -> bool {
        !self.was_called.swap(false, Relaxed) && !reaches_anyone(&self.node).await
    }

    async fn reaches_any(&self, peers: Vec<Contact>) -> bool {
        reaches(&self.node, peers, 1).await
    }

    fn set_cut_off(&self, is_cut_off: bool) {
        self.is_cut_off.send_replace(is_cut_off);
        self.set_alarm(is_cut_off);
    }

    fn set_alarm(&self, is_raised: bool) {
        match (self.alarm.set(is_raised.into()) == 1, is_raised) {
            (false, true) => log::error!("ALARM: this server cannot connect to the other servers"),
            (true, false) => log::info!("this server can connect to others again"),
            _ => {}
        }
    }
}

/// Tries the stewards and some servers. One answer is enough, so only a fault here fails them all (R9).
pub async fn reaches_anyone(node: &Node) -> bool {
    let roster = node.directory.current();
    let others = roster.members().filter(|it| it.id() != node.id).map(|it| it.contact);
    let mut peers = others.choose_multiple(&mut node.host.rng(), SERVERS_TRIED);
    peers.extend(node.directory.network().stewards.iter().copied());
    reaches(node, peers, 1).await
}

/// It dials afresh, since an old connection may outlive a new firewall rule.
async fn reaches(node: &Node, peers: Vec<Contact>, needed: usize) -> bool {
    let network = node.directory.network();
    let peers = peers.iter().filter(|peer| network.may_dial(peer.address));
    let dials: FuturesUnordered<_> =
        peers.map(|peer| node.host.dial(peer, Purpose::Calls)).collect();
    let reached = dials.filter(|dialled| ready(dialled.is_ok())).take(needed).count();
    timeout(DIAL_TIMEOUT, reached).await == Ok(needed)
}
