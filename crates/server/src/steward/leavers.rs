//! Revokes the holders that have retired, once they are switched off.

use std::{collections::BTreeSet, future::ready, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_net::{
    host::Pool,
    identity::ServerId,
    rpc::{CallError, Router},
};
use tokio::time::{Instant, sleep};

use super::{Order, Shared};
use crate::farewell::{Farewell, HasRetired};

const PATIENCE: Duration = Duration::from_secs(5);
/// A server that takes its retirement back is noticed before it can have stored much.
const CHECK: Duration = Duration::from_secs(1);

impl Shared {
    pub(super) fn farewell_route(self: &Arc<Self>, router: &mut Router) {
        let (shared, watched) = (self.clone(), Arc::new(Mutex::new(BTreeSet::new())));
        router.route::<Farewell>(move |peer, Farewell| {
            if watched.lock().insert(peer) {
                let (this, watched) = (shared.clone(), watched.clone());
                shared.host.spawn(Pool::Work, async move {
                    this.see_off(peer).await;
                    watched.lock().remove(&peer);
                });
            }
            ready(())
        });
    }

    /// Returns once `server` is revoked, or is no longer retired.
    async fn see_off(&self, server: ServerId) {
        let grace = self.directory.network().grace;
        while let Some(member) = self.directory.current().admitted(&server).copied() {
            match self.peers.call(&member.contact, &HasRetired, PATIENCE).await {
                Ok(true) => {}
                Ok(false) | Err(CallError::Unsupported) => return,
                Err(_) => {
                    let silence = self.detector.lock().unanswered_for(&server, Instant::now());
                    if silence >= grace && self.order(vec![Order::Revoke(server)]).await.is_ok() {
                        return log::info!(
                            "revoking a server that has retired and is switched off"
                        );
                    }
                }
            }
            sleep(CHECK).await;
        }
    }
}
