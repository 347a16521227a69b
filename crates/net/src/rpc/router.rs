//! The answering end: hands each call to its handler, within bounds that no one peer can use up.

use std::{collections::BTreeMap, future::Future, io, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::{
    io::AsyncRead,
    sync::{OwnedSemaphorePermit, Semaphore},
};

use super::{
    BODY_BYTES_MAX, CALLS_PER_CONNECTION_MAX, Call, IDLE_MAX,
    frame::{self, Frame, Outbox},
};
use crate::{
    host::{Host, Pool, Stream},
    identity::ServerId,
    time::timeout,
    wire,
};

const LOAD_MAX: usize = 8192;
/// Both of a peer's connections, full.
const PEER_LOAD_MAX: usize = 2 * CALLS_PER_CONNECTION_MAX;
/// Past half of [`LOAD_MAX`] only peers under this load are served, so a few cannot starve the rest.
const MODEST_PEER_LOAD: usize = 8;
/// Leaves room for connections that a restarted peer left behind.
const PEER_CONNECTIONS_MAX: usize = 16;

/// What a router's callers may make it hold.
#[derive(Clone, Copy)]
struct Bounds {
    /// Load is counted in calls, and a large request or reply counts once for each of these.
    load_unit_bytes: usize,
    request_bytes: usize,
    /// Requests on one connection whose replies are not yet written, pings and refusals included.
    /// The next is not read until one is.
    open_requests: usize,
}

/// A member's ping is read even when its load is full.
const MEMBERS: Bounds = Bounds {
    load_unit_bytes: 64 << 10,
    request_bytes: BODY_BYTES_MAX,
    open_requests: 2 * PEER_LOAD_MAX,
};
/// [`LOAD_MAX`] comes to 32 MiB.
const STRANGERS: Bounds =
    Bounds { load_unit_bytes: 4 << 10, request_bytes: 2 << 10, open_requests: MODEST_PEER_LOAD };

impl Default for Bounds {
    fn default() -> Self {
        MEMBERS
    }
}

impl Bounds {
    fn weight(self, frame: &Frame) -> usize {
        1 + frame.body().len() / self.load_unit_bytes
    }
}

/// Any `|peer, call| async move { reply }`.
pub trait Handler<C: Call>:
    Fn(ServerId, C) -> <Self as Handler<C>>::Answer + Send + Sync + 'static
{
    type Answer: Future<Output = C::Reply> + Send + 'static;
}

impl<C: Call, F, A> Handler<C> for F
where
    F: Fn(ServerId, C) -> A + Send + Sync + 'static,
    A: Future<Output = C::Reply> + Send + 'static,
{
    type Answer = A;
}

/// A handler has no time for a call. Its caller gets [`super::CallError::Busy`].
pub struct Busy;

type Route = Box<dyn Fn(ServerId, &[u8]) -> Option<BoxFuture<'static, Frame>> + Send + Sync>;

type Filter = Box<dyn Fn(&ServerId, u8) -> bool + Send + Sync>;

/// The calls that a server answers. A handler always runs to its end, even if the caller leaves.
#[derive(Default)]
pub struct Router {
    routes: BTreeMap<u8, Route>,
    filter: Option<Filter>,
    bounds: Bounds,
    load: Arc<Tally>,
    connections: Arc<Tally>,
}

impl Router {
    pub fn new() -> Self {
        Self::default()
    }

    /// The same calls within bounds that suit callers who can make up any number of identities.
    pub fn for_strangers(self) -> Self {
        Self { bounds: STRANGERS, ..self }
    }

    pub fn route<C: Call>(&mut self, handler: impl Handler<C>) -> &mut Self {
        self.route_unless_busy(move |peer, call| handler(peer, call).map(Ok))
    }

    /// Like [`Self::route`], for a handler that may decline a call as the router does when full.
    pub fn route_unless_busy<C: Call, A>(
        &mut self,
        handler: impl Fn(ServerId, C) -> A + Send + Sync + 'static,
    ) -> &mut Self
    where
        A: Future<Output = Result<C::Reply, Busy>> + Send + 'static,
    {
        let route: Route = Box::new(move |peer, body| {
            let reply = handler(peer, wire::decode(body).ok()?).map(|reply| match reply {
                Ok(reply) => Frame::new(frame::DONE, &reply)
                    .unwrap_or_else(|| Frame::empty(frame::TOO_LARGE)),
                Err(Busy) => Frame::empty(frame::BUSY),
            });
            Some(reply.boxed())
        });
        let taken = self.routes.insert(C::KIND, route).is_some() || C::KIND == frame::PING;
        assert!(!taken, "two calls share kind {}", C::KIND);
        self
    }

    /// Treats a call as unknown unless `allows` accepts its peer and kind.
    pub fn filter(&mut self, allows: impl Fn(&ServerId, u8) -> bool + Send + Sync + 'static) {
        self.filter = Some(Box::new(allows));
    }

    /// Answers the calls on one connection until it ends. The caller has decided to serve `peer`.
    pub async fn serve(self: Arc<Self>, host: Host, stream: Box<dyn Stream>, peer: ServerId) {
        let Some(_place) = self.connections.add(peer, 1, |own, _| own < PEER_CONNECTIONS_MAX)
        else {
            return;
        };
        let (requests, replies) = tokio::io::split(stream);
        let outbox = Arc::new(Outbox::new());
        tokio::select! {
            biased;
            _ = self.take_requests(&host, requests, peer, &outbox) => {}
            _ = outbox.drain(replies) => {}
        }
    }

    async fn take_requests(
        &self,
        host: &Host,
        mut requests: impl AsyncRead + Unpin,
        peer: ServerId,
        outbox: &Arc<Outbox<(OwnedSemaphorePermit, Option<Share>)>>,
    ) -> io::Result<()> {
        let places = Arc::new(Semaphore::new(self.bounds.open_requests));
        while let Ok(place) = places.clone().acquire_owned().await {
            let request = Frame::read_within(&mut requests, self.bounds.request_bytes);
            let request = timeout(3 * IDLE_MAX, request).await??;
            let number = request.number();
            if (request.tag(), number) == (frame::PING, frame::UNANSWERED) {
                continue;
            }
            let outbox = outbox.clone();
            self.dispatch(host, peer, &request, move |reply, share| {
                outbox.push(reply.numbered(number), (place, share));
            });
        }
        Ok(())
    }

    /// Starts one call. Its load counts until `deliver` drops the share.
    pub(super) fn dispatch(
        &self,
        host: &Host,
        peer: ServerId,
        request: &Frame,
        deliver: impl FnOnce(Frame, Option<Share>) + Send + 'static,
    ) {
        if request.tag() == frame::PING {
            return deliver(Frame::empty(frame::DONE), None);
        }
        if request.is_cut() {
            return deliver(Frame::empty(frame::UNSUPPORTED), None);
        }
        let bounds = self.bounds;
        let admit = |own, all| match all {
            _ if all < LOAD_MAX / 2 => own < PEER_LOAD_MAX,
            _ => all < LOAD_MAX && own < MODEST_PEER_LOAD,
        };
        let Some(share) = self.load.add(peer, bounds.weight(request), admit) else {
            return deliver(Frame::empty(frame::BUSY), None);
        };
        let is_allowed = self.filter.as_ref().is_none_or(|allows| allows(&peer, request.tag()));
        let route = self.routes.get(&request.tag()).filter(|_| is_allowed);
        let Some(reply) = route.and_then(|route| route(peer, request.body())) else {
            return deliver(Frame::empty(frame::UNSUPPORTED), None);
        };
        host.spawn(Pool::Work, async move {
            let reply = reply.await;
            // A small request can have a large reply, which waits in memory until the peer reads.
            if bounds.weight(&reply) <= share.amount {
                return deliver(reply, Some(share));
            }
            match share.tally.add(peer, bounds.weight(&reply), admit) {
                Some(larger) => deliver(reply, Some(larger)),
                None => deliver(Frame::empty(frame::BUSY), None),
            }
        });
    }
}

/// How much of something each peer holds, and all of them together.
#[derive(Default)]
struct Tally(Mutex<(BTreeMap<ServerId, usize>, usize)>);

/// Part of a [`Tally`], given back on drop.
pub(super) struct Share {
    tally: Arc<Tally>,
    peer: ServerId,
    amount: usize,
}

impl Tally {
    fn add(
        self: &Arc<Self>,
        peer: ServerId,
        amount: usize,
        admit: impl Fn(usize, usize) -> bool,
    ) -> Option<Share> {
        let (each, all) = &mut *self.0.lock();
        admit(each.get(&peer).copied().unwrap_or(0), *all).then(|| {
            *each.entry(peer).or_default() += amount;
            *all += amount;
            Share { tally: self.clone(), peer, amount }
        })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let (each, all) = &mut *self.tally.0.lock();
        *all -= self.amount;
        let own = each.entry(self.peer).or_default();
        *own -= self.amount;
        if *own == 0 {
            each.remove(&self.peer);
        }
    }
}
