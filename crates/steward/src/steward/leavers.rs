//! Notes the holders that retire, and revokes those that have, once they are switched off.

use std::{future::ready, sync::Arc, time::Duration};

use shelf_net::{
    host::Pool,
    identity::ServerId,
    roster::Standing,
    rpc::{CallError, Router},
};
use shelf_node::calls::farewell::{Farewell, HasRetired, Retiring};
use tokio::time::{Instant, sleep};

use super::Shared;

const PATIENCE: Duration = Duration::from_secs(5);
/// A server that takes its retirement back is noticed before it can have stored much.
const CHECK: Duration = Duration::from_secs(1);

impl Shared {
    pub(super) fn farewell_route(self: &Arc<Self>, router: &mut Router) {
        let shared = self.clone();
        router.route::<Retiring>(move |peer, Retiring| {
            shared.detector.lock().note_retiring(peer);
            ready(())
        });
        let shared = self.clone();
        router.route::<Farewell>(move |peer, Farewell| {
            if shared.detector.lock().retired.insert(peer) {
                let this = shared.clone();
                shared.host.spawn(Pool::Work, async move {
                    this.see_off(peer).await;
                    this.leaving.lock().remove(&peer);
                    this.detector.lock().retired.remove(&peer);
                });
            }
            ready(())
        });
    }

    /// Returns once `server` is revoked, or is no longer retired.
    async fn see_off(&self, server: ServerId) {
        while let Some(member) = self.directory.current().admitted(&server).copied() {
            match self.peers.call(&member.contact, &HasRetired, PATIENCE).await {
                Ok(false) | Err(CallError::Unsupported | CallError::OtherVersion) => return,
                Err(_) if self.is_switched_off(&server) => _ = self.leaving.lock().insert(server),
                _ => _ = self.leaving.lock().remove(&server),
            }
            sleep(CHECK).await;
        }
    }

    /// Our own line may be at fault, so a majority must have dropped it too.
    fn is_switched_off(&self, server: &ServerId) -> bool {
        let is_dropped = self.directory.current().standing(server) == Standing::Silent;
        let (grace, detector) = (self.directory.network().grace, self.detector.lock());
        is_dropped
            && detector.distrust().is_none()
            && detector.unanswered_for(server, Instant::now()) >= grace
    }
}
