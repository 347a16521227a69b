//! A holder's part in rationed passes: it signs for each token of its groups on one stripe only.
//!
//! Spent tokens are kept in memory alone, since on a disk they would date its stripes. So a witness
//! that starts, or joins a group, first asks the group's other witnesses (R5).

mod catch_up;
mod redeem;
mod spent;

use std::{collections::BTreeSet, future::ready, sync::Arc};

use parking_lot::Mutex;
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use serde::{Deserialize, Serialize};
use shelf_format::{StripeName, signing::Signature};
use shelf_net::{
    host::Pool,
    identity::ServerId,
    rpc::{Call, Router},
    token::{
        Period, Token,
        witness::{GROUPS, TokenId, Witnesses},
    },
};

pub use self::redeem::redeem;
use self::spent::{Entry, Page, SpentTokens};
use crate::Node;

/// Asks a witness to sign that a token pays for one stripe.
#[derive(Clone, Serialize, Deserialize)]
pub struct Spend {
    pub name: StripeName,
    pub token: Token,
}

impl Call for Spend {
    const KIND: u8 = 41;
    type Reply = Result<Signature, SpendRefusal>;
}

/// Why a witness did not sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpendRefusal {
    /// It has paid for another stripe.
    Spent,
    /// It is false, or of another period.
    BadToken,
    /// This server does not watch its group, or has not caught up on it.
    NotReady,
}

/// Asks a fellow witness for the spent tokens of some groups, in order, from the id `from`.
#[derive(Serialize, Deserialize)]
struct Recall {
    groups: Vec<u16>,
    from: TokenId,
}

impl Call for Recall {
    const KIND: u8 = 42;
    /// `None` if the caller is not a witness of them all.
    type Reply = Option<Page>;
}

struct Witness {
    node: Arc<Node>,
    spent: Mutex<SpentTokens>,
    /// The groups that this server watches and has caught up on.
    ready: Mutex<BTreeSet<u16>>,
    spent_count: Gauge,
}

/// Answers the calls to a witness, and keeps it caught up.
pub fn start(node: &Arc<Node>, router: &mut Router, registry: &mut Registry) {
    let witness = Arc::new(Witness {
        node: node.clone(),
        spent: Mutex::default(),
        ready: Mutex::default(),
        spent_count: Gauge::default(),
    });
    let help = "Spent tokens that this server remembers";
    registry.register("witness_spent_tokens", help, witness.spent_count.clone());
    let this = witness.clone();
    router.route::<Spend>(move |_, spend| ready(this.spend(&spend)));
    let this = witness.clone();
    router.route::<Recall>(move |peer, recall| ready(this.recall(&peer, &recall)));
    node.host.spawn(Pool::Work, witness.keep_caught_up());
}

impl Witness {
    fn spend(&self, Spend { name, token }: &Spend) -> Result<Signature, SpendRefusal> {
        let Node { directory, host, id, identity, .. } = &*self.node;
        let (roster, token_id) = (directory.current(), TokenId::of(&token.stamp.pass));
        let group = token_id.group();
        if !self.ready.lock().contains(&group) || !Witnesses::of(&roster, group).include(id) {
            return Err(SpendRefusal::NotReady);
        }
        let now = host.unix_time();
        if !token.period.is_spendable_at(now) || !token.is_genuine(&roster, name) {
            return Err(SpendRefusal::BadToken);
        }
        let mut spent = self.spent.lock();
        // Our own clock alone must not be able to make us forget a period that is in use.
        spent.forget_before(Period::oldest_at(now.min(directory.signed_at())));
        let is_only_use = spent.claim(token_id, Entry::new(token, name));
        self.spent_count.set(spent.len() as i64);
        drop(spent);
        is_only_use.then(|| token_id.sign(identity, name)).ok_or(SpendRefusal::Spent)
    }

    /// Tells only a group's own witnesses, so that no one server can time every publish.
    fn recall(&self, peer: &ServerId, Recall { groups, from }: &Recall) -> Option<Page> {
        let roster = self.node.directory.current();
        let is_allowed = groups.is_sorted_by(|a, b| a < b)
            && groups.iter().all(|it| *it < GROUPS && Witnesses::of(&roster, *it).include(peer));
        is_allowed.then(|| self.spent.lock().page(groups, *from))
    }
}
