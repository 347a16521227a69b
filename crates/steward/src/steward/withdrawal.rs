//! Finds out whether a change of stewards can still win, after this steward has stopped backing it.
//!
//! The others may have acted on the backing already. So each is given the withdrawal, and asked.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::{Contact, ServerId},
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

/// The owner's call for the [`Outlook`] on the change that follows so many amendments.
#[derive(Serialize, Deserialize)]
pub struct AskOutlook(pub usize);

impl Call for AskOutlook {
    const KIND: u8 = 168;
    type Reply = Result<Outlook, OrderError>;
}

/// Gives a steward the caller's list.
#[derive(Serialize, Deserialize)]
struct AskBacking(Option<SignedList>);

impl Call for AskBacking {
    const KIND: u8 = 169;
    type Reply = Option<Backed>;
}

/// How many amendments a steward knows, and the change that it backs.
type Backed = (usize, Option<Vec<Contact>>);

impl Shared {
    pub(super) fn backing_route(self: &Arc<Self>, router: &mut Router) {
        let answer = async |shared: Arc<Self>, peer, AskBacking(list)| {
            shared.directory.network().steward(&peer)?;
            // A step that rests on the caller's old list ends first.
            let _drafting = shared.drafting.lock().await;
            list.map(|it| shared.directory.take_list(it)).transpose().ok()?;
            Some(shared.backing_of(&shared.id))
        };
        let shared = self.clone();
        router.route::<AskBacking>(move |peer, ask| answer(shared.clone(), peer, ask));
    }

    fn backing_of(&self, steward: &ServerId) -> Backed {
        let known = self.directory.known();
        let change = Poll::new(&known).proposals().find(|it| it.0 == *steward);
        (known.network().amendments(), change.map(|it| it.1.to_vec()))
    }

    async fn ask_backing(&self, steward: &Contact, ask: &AskBacking) -> Option<Backed> {
        self.peers.call(steward, ask, ANSWER_PATIENCE).await.ok()?
    }

    pub(super) async fn outlook(&self, after: usize) -> Outlook {
        let known = self.directory.known();
        let network = known.network();
        let own = known.lists().find(|it| network.steward(&self.id) == Some(it.steward.into()));
        let ask = AskBacking(own.cloned());
        let others = network.stewards.iter().filter(|it| it.id != self.id);
        let replies = join_all(others.map(|it| self.ask_backing(it, &ask))).await;
        let (mut changes, mut unheard) = (Vec::new(), 0);
        for reply in replies.into_iter().chain([Some(self.backing_of(&self.id))]) {
            match reply.filter(|it| it.0 >= after) {
                Some((known, _)) if known > after => return Outlook::OneWins,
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
