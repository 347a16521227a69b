//! Takes a steward's incoming connections, and answers the calls on them.

use std::sync::Arc;

use shelf_net::{
    host::{Accepted, Pool, Purpose},
    identity::ServerId,
    roster::{Directory, Poll, Subject},
    rpc::{Call, Router},
};
use shelf_node::{
    gossip,
    greetings::{GREETING_TIMEOUT, greet_all},
    strangers::Strangers,
};
use tokio::time::timeout;

use super::{
    Application, AskOutlook, Correction, Inquiry, ListGrants, ListQueue, ListVotes, OrderError,
    Orders, Reject, SetGrants, Shared, StopPass, SurveyHolders,
};

/// What a steward sends to all outsiders together: volunteers who apply, and stewards to be.
const STRANGER_RATE: u64 = 2 << 20;

/// A revoked server must learn of that, and a proposed steward must catch up. Volunteers get the
/// roster once they are in it, or their downloads would hold up everyone's applications.
fn needs_roster(directory: &Directory, outsider: ServerId) -> bool {
    let known = directory.known();
    directory.table().get(&Subject::Server(outsider)).is_some()
        || directory.knows(&outsider)
        || Poll::new(&known).proposals().any(|(_, them)| them.iter().any(|it| it.id == outsider))
}

impl Shared {
    pub(super) async fn listen(self: Arc<Self>) {
        let mut public = self.public_router();
        gossip::stranger_route(&self.directory, &mut public, needs_roster);
        gossip::call_back_route(&self.directory, &self.host, self.id, &mut public);
        let strangers = Arc::new(Strangers::new(public, STRANGER_RATE));
        let router = Arc::new(self.router());
        let greet = |accepted| self.clone().serve(accepted, router.clone(), strangers.clone());
        greet_all(&self.host, greet).await;
    }

    async fn serve(
        self: Arc<Self>,
        mut accepted: Accepted,
        router: Arc<Router>,
        strangers: Arc<Strangers>,
    ) {
        let Some(peer) = accepted.peer else { return };
        let Ok(Ok(Purpose::Calls)) = timeout(GREETING_TIMEOUT, accepted.purpose()).await else {
            return;
        };
        if peer == self.id || self.directory.knows(&peer) {
            self.host.spawn(Pool::Work, router.serve(self.host.clone(), accepted.stream, peer));
        } else {
            // A steward or courier to be must call again once it is one, or it would stay a stranger.
            let directory = self.directory.clone();
            let joined = async move {
                let mut generation = directory.generation();
                while !directory.knows(&peer) {
                    generation = directory.changed(generation).await;
                }
            };
            strangers.serve_until(&self.host, accepted.stream, peer, joined);
        }
    }

    fn public_router(self: &Arc<Self>) -> Router {
        let (mut router, shared) = (Router::new(), self.clone());
        router.route::<Application>(move |peer, application| {
            let shared = shared.clone();
            async move { shared.take_application(peer, application, false).await }
        });
        let shared = self.clone();
        router.route::<Correction>(move |peer, Correction(application)| {
            let shared = shared.clone();
            async move { shared.take_application(peer, application, true).await }
        });
        self.memory_route(&mut router);
        self.desk.routes(&mut router);
        router
    }

    fn router(self: &Arc<Self>) -> Router {
        let mut router = self.public_router();
        self.mint.routes(&mut router);
        self.oversight_routes(&mut router);
        self.farewell_route(&mut router);
        self.backing_route(&mut router);
        self.recall_route(&mut router);
        self.loss_route(&mut router);
        let shared = self.clone();
        // A call proves nothing about the listed address, so we go and look there.
        gossip::routes(&self.directory, &mut router, move |peer, _| {
            let probes = shared.probes.lock();
            if !probes.is_level_with(&peer) {
                probes.wake(&peer);
            }
        });
        self.owner_route(&mut router, |it, Orders(orders)| async move { it.order(orders).await });
        self.owner_route(
            &mut router,
            |it, Reject(numbers)| async move { it.reject(numbers).await },
        );
        self.owner_route(&mut router, |it, Inquiry| async move { Ok(it.report().await) });
        self.owner_route(&mut router, |it, AskOutlook(after)| async move {
            Ok(it.outlook(after).await)
        });
        self.owner_route(
            &mut router,
            |it, SurveyHolders| async move { Ok(it.survey_holders().await) },
        );
        self.owner_route(&mut router, |it, ListQueue| async move {
            Ok(it.queue.lock().await.state().waiting().to_vec())
        });
        self.owner_route(&mut router, |it, ListVotes| async move { Ok(it.desk.votes().await) });
        self.owner_route(&mut router, |it, ListGrants { waiting }| async move {
            Ok(it.desk.grants(waiting))
        });
        self.owner_route(
            &mut router,
            |it, SetGrants(all)| async move { it.desk.set_grants(all).await },
        );
        self.owner_route(&mut router, |it, StopPass(pass)| async move { it.desk.stop(pass).await });
        router
    }

    /// Answers a call that only the steward's own key may make.
    fn owner_route<T, C, F>(self: &Arc<Self>, router: &mut Router, answer: fn(Arc<Self>, C) -> F)
    where
        C: Call<Reply = Result<T, OrderError>>,
        F: Future<Output = C::Reply> + Send + 'static,
    {
        let shared = self.clone();
        router.route::<C>(move |peer, call| {
            let answer = shared.require_owner(peer).map(|()| answer(shared.clone(), call));
            async move { answer?.await }
        });
    }

    pub(super) fn require_owner(&self, peer: ServerId) -> Result<(), OrderError> {
        (peer == self.id).then_some(()).ok_or(OrderError::NotOwner)
    }
}
