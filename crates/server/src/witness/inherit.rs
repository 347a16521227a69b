//! Copies spent tokens from witnesses of version 0.3, which have them in memory only.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::ServerId,
    roster::Member,
    rpc::Call,
    seats::{Group, Seats},
    token::witness::TokenId,
};
use tokio::time::sleep;

use super::{registry::SpendRegistry, spent::Entry};
use crate::{Node, seats::Table};

/// Version 0.3 ranked holders as now, took the best eight, and kept the seats of silent ones.
const OLD_WITNESSES: usize = 8;
const PATIENCE: Duration = Duration::from_secs(10);
/// Version 0.3 takes no more from one server itself.
const PAGES_MAX: usize = 128;

/// Asks for the spent tokens of some ascending groups, from the id `from`. Only 0.3 answers it.
#[derive(Serialize, Deserialize)]
struct Recall {
    groups: Vec<Group>,
    from: TokenId,
}

impl Call for Recall {
    const KIND: u8 = 42;
    /// Some entries, and the id of the next.
    type Reply = Option<(Vec<(TokenId, Entry)>, Option<TokenId>)>;
}

/// Old witnesses go on signing while five of a group are left, so this asks again and again.
pub(super) async fn until_switched_over(node: Arc<Node>, spent: Arc<SpendRegistry>) {
    loop {
        let roster = node.directory.current();
        if roster.is_switched_over() {
            return;
        }
        let mut shared = BTreeMap::<ServerId, (Member, Vec<Group>)>::new();
        for group in Group::all().filter(|_| spent.is_in_use(&roster)) {
            let seats = Seats::of_admitted(&roster, group, OLD_WITNESSES);
            let others = seats.members().iter().filter(|it| it.id() != node.id);
            for other in others.filter(|_| seats.include(&node.id)) {
                shared.entry(other.id()).or_insert((*other, Vec::new())).1.push(group);
            }
        }
        join_all(shared.into_values().map(|(from, groups)| recall(&node, &spent, from, groups)))
            .await;
        sleep(node.directory.network().grace).await;
    }
}

async fn recall(
    node: &Node,
    spent: &SpendRegistry,
    from: Member,
    groups: Vec<Group>,
) -> Option<()> {
    let mut recall = Recall { groups, from: TokenId([0; 16]) };
    for _ in 0..PAGES_MAX {
        let (mut page, next) = node.peers.call(&from.contact, &recall, PATIENCE).await.ok()??;
        page.retain(|(id, _)| recall.groups.binary_search(&id.group()).is_ok());
        spent.take_in(from.operator, page).await.then_some(())?;
        recall.from = next?;
    }
    None
}
