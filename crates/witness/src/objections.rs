//! Asking the other seats whether a token pays for something else, before signing for it.
//!
//! Two quorums share only two seats, so two liars could sign for two stripes, each with half of the
//! honest seats. But a witness notes its intent before it asks, so the last of those to note it
//! hears from the whole other half.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_net::{
    rpc::{Call, CallError},
    seats::Seats,
    token::witness::TokenId,
};
use shelf_node::Node;

use super::spent::Entry;

/// Leaves most of a courier's patience. A seat that is silent for longer objects to nothing.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks a witness whether a token has paid, or is about to pay, for anything but this.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Objects(pub TokenId, pub Entry);

impl Call for Objects {
    const KIND: u8 = 99;
    type Reply = bool;
}

/// What this witness is asking the others about. A refused spending leaves no trace, so that it
/// cannot spoil the repeat of the one that stands.
#[derive(Default)]
pub(super) struct Intents(Mutex<BTreeMap<TokenId, Vec<Entry>>>);

/// Is among the intents until it is dropped.
pub(super) struct Intent<'a>(&'a Intents, Objects);

impl Intents {
    pub fn note(&self, token: TokenId, entry: Entry) -> Intent<'_> {
        self.0.lock().entry(token).or_default().push(entry);
        Intent(self, Objects(token, entry))
    }

    pub fn contradict(&self, token: TokenId, entry: Entry) -> bool {
        self.0.lock().get(&token).is_some_and(|all| all.iter().any(|it| *it != entry))
    }
}

impl Intent<'_> {
    /// Whether enough of the other `seats` object.
    pub async fn is_contested(&self, node: &Node, seats: &Seats) -> bool {
        let others = seats.members().iter().filter(|it| it.id() != node.id);
        let calls = others.map(|it| node.peers.call(&it.contact, &self.1, CALL_TIMEOUT));
        enough_say_yes(calls, enough_objections(seats)).await
    }
}

impl Drop for Intent<'_> {
    fn drop(&mut self) {
        let (mut intents, Objects(token, entry)) = (self.0.0.lock(), self.1);
        let all = intents.entry(token).or_default();
        all.iter().position(|it| *it == entry).map(|index| all.swap_remove(index));
        if all.is_empty() {
            intents.remove(&token);
        }
    }
}

/// How many seats can stop a token: most of a quorum. Fewer liars can neither stop a good token
/// nor make one pay twice.
pub(super) fn enough_objections(seats: &Seats) -> usize {
    seats.quorum() / 2 + 1
}

/// Waits only for as many replies as decide it.
pub(super) async fn enough_say_yes(
    calls: impl Iterator<Item = impl Future<Output = Result<bool, CallError>>>,
    enough: usize,
) -> bool {
    let (mut replies, mut lacking) = (FuturesUnordered::from_iter(calls), enough);
    while (1..=replies.len()).contains(&lacking) {
        lacking -= usize::from(matches!(replies.next().await, Some(Ok(true))));
    }
    lacking == 0
}
