//! Finds out whether a change of stewards can still win, after this steward has stopped backing it.
//!
//! The others may have acted on the backing already. So each is given the withdrawal, and asked.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::Contact,
    roster::{Poll, SignedList},
    rpc::{Call, Router},
};

use super::{OrderError, Shared, voting::ANSWER_PATIENCE};

/// What becomes of the changes that are backed, if nobody gives another order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outlook {
    NoneWins,
    /// It rests with stewards that do not answer.
    Unknown,
    /// A majority back one.
    OneWins,
}

/// The owner's call for the [`Outlook`].
#[derive(Serialize, Deserialize)]
pub struct AskOutlook;

impl Call for AskOutlook {
    const KIND: u8 = 168;
    type Reply = Result<Outlook, OrderError>;
}

/// Gives a steward the caller's list.
#[derive(Serialize, Deserialize)]
struct AskBacking(Option<SignedList>);

impl Call for AskBacking {
    const KIND: u8 = 169;
    /// How many amendments it then knows, and the change that it backs.
    type Reply = Option<(usize, Option<Vec<Contact>>)>;
}

impl Shared {
    pub(super) fn backing_route(self: &Arc<Self>, router: &mut Router) {
        let answer = async |shared: Arc<Self>, peer, AskBacking(list)| {
            shared.directory.network().steward(&peer)?;
            // A step that rests on the caller's old list ends first.
            let _drafting = shared.drafting.lock().await;
            list.map(|it| shared.directory.take_list(it)).transpose().ok()?;
            let known = shared.directory.known();
            let own = Poll::new(&known).proposals().find(|it| it.0 == shared.id);
            Some((known.network().amendments(), own.map(|it| it.1.to_vec())))
        };
        let shared = self.clone();
        router.route::<AskBacking>(move |peer, ask| answer(shared.clone(), peer, ask));
    }

    pub(super) async fn outlook(&self) -> Outlook {
        let known = self.directory.known();
        let network = known.network();
        let own = known.lists().find(|it| network.steward(&self.id) == Some(it.steward.into()));
        let ask = AskBacking(own.cloned());
        let others = network.stewards.iter().filter(|it| it.id != self.id);
        let replies = join_all(others.map(|it| self.peers.call(it, &ask, ANSWER_PATIENCE))).await;
        let (mut changes, mut unheard) = (Vec::new(), 0);
        for reply in replies {
            match reply.ok().flatten().filter(|it| it.0 >= network.amendments()) {
                Some((known, _)) if known > network.amendments() => return Outlook::OneWins,
                Some((_, change)) => changes.extend(change),
                None => unheard += 1,
            }
        }
        let backers = |change| changes.iter().filter(|it| *it == change).count();
        match changes.iter().map(backers).max().unwrap_or(0) {
            most if most >= network.majority() => Outlook::OneWins,
            most if most + unheard >= network.majority() => Outlook::Unknown,
            _ => Outlook::NoneWins,
        }
    }
}
