//! Keeps a change that a volunteer has withdrawn, or replaced by another, from taking effect.
//!
//! Only a server's latest request stands. A steward may have missed it, so it asks the server.

use futures::future::join_all;
use shelf_net::{identity::Contact, roster::Listing, rpc::Peers};
use shelf_node::calls::request::AskRequest;

use super::{OrderError, Shared, desk::ORDER_PATIENCE};

impl Shared {
    /// Checks that the volunteer still asks for this change.
    pub(super) async fn confirm(
        &self,
        listed: &Listing,
        wanted: &Listing,
    ) -> Result<(), OrderError> {
        let (network, id) = (self.directory.network(), listed.member.id());
        let ask = async |address| {
            // Peers of its own, or a new address would end the probes' connection to the old.
            let peers = Peers::new(self.host.clone(), self.id);
            peers.call(&Contact { id, address }, &AskRequest, ORDER_PATIENCE).await.ok()
        };
        let addresses = [listed.member.contact.address].into_iter().chain(wanted.moving_to);
        let answers = join_all(addresses.filter(|it| network.may_dial(*it)).map(ask)).await;
        let heard = self.queue.lock().await.state().request_of(&id);
        match answers.iter().flatten().flatten().chain(&heard).max_by_key(|it| it.serial) {
            Some(latest) if latest.is_behind(&network, listed, wanted) => Ok(()),
            Some(_) => Err(OrderError::Withdrawn),
            None if answers.iter().any(Option::is_some) => Ok(()),
            None => Err(OrderError::Unconfirmed),
        }
    }
}
