//! Takes incoming connections, and hands each to the part that it is for.

use std::{
    io,
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
};

use shelf_net::{
    bridge::Ticket,
    host::{Accepted, Pool, Purpose, Stream},
    identity::ServerId,
    roster::House,
    rpc::Router,
    source::BridgeId,
};
use shelf_node::{
    Node, gossip,
    greetings::{GREETING_TIMEOUT, greet_all},
    strangers::Strangers,
    throttle::Throttle,
};
use shelf_relay::relay::Relay;
use shelf_storage::fitness::Fitness;
use tokio::{sync::Semaphore, time::timeout};

/// Both connections of each server in the target fleet, with room to spare.
const CALL_CONNECTIONS_MAX: usize = 8192;

/// The kinds of the holder's calls, of repair's, and of those about notices, parcels and picks.
const BLOCK_CALLS: [RangeInclusive<u8>; 8] =
    [10..=19, 50..=59, 60..=69, 70..=79, 103..=103, 115..=116, 131..=131, 213..=221];
/// A guard hands in the blocks that it held before, and says whether it has any left.
const DRAIN: u8 = 57;
const DRAINED: u8 = 58;
/// Guards ask holders for the notices that they broadcast.
const BROADCAST_CALLS: RangeInclusive<u8> = 195..=197;

/// Whether this server answers a call of this kind from `peer`. Calls about blocks run between
/// holders only, because a guard could match them to its clients (R10).
pub fn allows(node: &Node, peer: &ServerId, kind: u8) -> bool {
    if BROADCAST_CALLS.contains(&kind) {
        return node.directory.current().admitted(peer).is_some_and(|it| it.house == House::Guard);
    }
    if !BLOCK_CALLS.iter().any(|kinds| kinds.contains(&kind)) {
        return true;
    }
    let roster = node.directory.current();
    match [&node.id, peer].map(|id| roster.admitted(id).map(|member| member.house)) {
        [_, None] => false,
        [Some(House::Guard), Some(house)] => kind == DRAINED && house != House::Guard,
        [_, Some(house)] => house != House::Guard || kind == DRAIN,
    }
}

pub struct Door {
    node: Arc<Node>,
    fitness: Arc<Fitness>,
    relay: Arc<Relay>,
    router: Arc<Router>,
    /// Answers only a caller that has this server's own key.
    control: Arc<Router>,
    call_places: Semaphore,
    /// Stewards skip the queue for bandwidth, but not the limit.
    steward_throttle: Throttle,
    strangers: Strangers,
    /// No bridge is let in until this is known.
    pub revoked_bridges: OnceLock<Vec<BridgeId>>,
}

impl Door {
    pub fn new(
        node: Arc<Node>,
        fitness: Arc<Fitness>,
        relay: Arc<Relay>,
        router: Arc<Router>,
        control: Router,
    ) -> Arc<Self> {
        let steward_throttle = Throttle::new(node.limits.call_budget());
        let call_places = Semaphore::new(CALL_CONNECTIONS_MAX);
        Arc::new(Self {
            strangers: gossip::strangers(&node.directory),
            node,
            fitness,
            relay,
            router,
            control: Arc::new(control),
            call_places,
            steward_throttle,
            revoked_bridges: OnceLock::new(),
        })
    }

    pub async fn run(self: Arc<Self>) {
        greet_all(&self.node.host, |accepted| self.clone().greet(accepted)).await;
    }

    async fn greet(self: Arc<Self>, mut accepted: Accepted) {
        let Ok(Ok(purpose)) = timeout(GREETING_TIMEOUT, accepted.purpose()).await else { return };
        let Accepted { stream, peer, source } = accepted;
        let host = self.node.host.clone();
        match (purpose, peer) {
            (Purpose::Calls, Some(peer)) if peer == self.node.id => {
                host.spawn(Pool::Work, self.control.clone().serve(host.clone(), stream, peer));
            }
            (Purpose::Calls, Some(peer)) => host.spawn(Pool::Work, self.serve_calls(stream, peer)),
            (Purpose::ClientLink, _) => {
                let _ = timeout(GREETING_TIMEOUT, self.relay.accept_client(stream, source)).await;
            }
            (Purpose::Bridge, _) => {
                let _ = timeout(2 * GREETING_TIMEOUT, self.accept_bridged(stream)).await;
            }
            (Purpose::RelayLink, Some(peer)) => self.relay.accept_relay(stream, peer),
            (Purpose::Calls | Purpose::RelayLink, None) => {}
        }
    }

    /// Takes the client that one of this guard's own bridges brings, and nothing else.
    async fn accept_bridged(&self, mut stream: Box<dyn Stream>) -> io::Result<()> {
        let source = Ticket::check(&self.node.identity, &mut *stream).await?;
        let known = self.revoked_bridges.get().zip(source.bridge());
        if known.is_none_or(|(revoked, bridge)| revoked.contains(&bridge.id)) {
            return Ok(());
        }
        let mut client = self.node.host.platform().accept_within(stream, source).await?;
        match client.purpose().await? {
            Purpose::ClientLink => self.relay.accept_client(client.stream, source).await,
            _ => Ok(()),
        }
    }

    /// Serves a steward or a server for as long as it is one, and anyone else as a stranger.
    async fn serve_calls(self: Arc<Self>, stream: Box<dyn Stream>, peer: ServerId) {
        let Node { host, directory, throttle, .. } = &*self.node;
        // A steward that could not get through would drop this server from the roster.
        let steward = directory.network().stewards.iter().find(|it| it.id == peer).copied();
        if let Some(steward) = steward {
            let stream = self.steward_throttle.stream(throttle.urgent_stream(stream));
            let serve = self.router.clone().serve(host.clone(), stream, peer);
            return self.node.while_admitted(&peer, self.fitness.while_fit(steward, serve)).await;
        }
        if !directory.knows(&peer) {
            // Once admitted, it dials afresh and gets every call.
            let directory = directory.clone();
            let admitted = async move {
                let mut generation = directory.generation();
                while !directory.knows(&peer) {
                    generation = directory.changed(generation).await;
                }
            };
            return self.strangers.serve_until(host, throttle.stream(stream), peer, admitted);
        }
        let Ok(_place) = self.call_places.try_acquire() else { return };
        let serve = self.router.clone().serve(host.clone(), throttle.stream(stream), peer);
        self.node.while_admitted(&peer, serve).await;
    }
}
