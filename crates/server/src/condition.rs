//! Tells the stewards whether a holder's blocks, spare copies or room are short.

use std::sync::Arc;

use shelf_net::rpc::Router;
use shelf_node::{
    Node,
    calls::usage::{AskCondition, Condition, SpareDuty},
};
use shelf_storage::{holder::Holder, repair::Repair, spares::Spares};
use tokio::sync::Semaphore;

pub fn route(node: Arc<Node>, holder: Arc<Holder>, repair: Arc<Repair>, router: &mut Router) {
    // The other blocking threads are for reads.
    let thread = Arc::new(Semaphore::new(1));
    router.route::<AskCondition>(move |peer, AskCondition| {
        let (node, holder, repair) = (node.clone(), holder.clone(), repair.clone());
        let thread = thread.clone();
        async move {
            node.directory.network().steward(&peer)?;
            let _turn = thread.acquire().await;
            let copies = node.host.blocking(move || repair.counted()).await;
            let room = holder.free_room().without_uploads();
            Some(Condition { copies, spares: spare_duty(&holder), room })
        }
    });
}

pub fn spare_duty(holder: &Holder) -> SpareDuty {
    Spares::of(holder).map_or(SpareDuty::Unknown, |it| it.duty())
}
