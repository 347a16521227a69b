//! Learning a group's spent tokens from its other witnesses.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::Roster,
    token::{
        Period,
        witness::{GROUPS, TokenId, Witnesses},
    },
};
use tokio::time::sleep;

use super::{Recall, Witness};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A raid changes the roster many times, and ranking every group takes milliseconds.
const REST: Duration = Duration::from_secs(2);
/// What one witness may tell another. The target fleet has under 200,000 for each server.
const ENTRIES_PER_PEER_MAX: usize = 1 << 19;
const PAGES_MAX: usize = 128;

impl Witness {
    /// Follows the roster. It makes no call on a network that issues no tokens.
    pub(super) async fn keep_caught_up(self: Arc<Self>) {
        let directory = &self.node.directory;
        loop {
            let generation = directory.generation();
            let mut groups = self.own_groups(&directory.current());
            let has_groups = !groups.is_empty();
            self.ready.lock().retain(|group| groups.remove(group).is_some());
            let is_level = self.catch_up(groups).await;
            sleep(if has_groups { REST } else { REST / 20 }).await;
            if is_level {
                directory.changed(generation).await;
            }
        }
    }

    fn own_groups(&self, roster: &Roster) -> BTreeMap<u16, Witnesses> {
        let has_tokens = roster.issuers().iter().any(|(_, keys)| !keys.is_empty());
        let groups = (0..GROUPS).filter(|_| has_tokens).map(|it| (it, Witnesses::of(roster, it)));
        groups.filter(|(_, witnesses)| witnesses.include(&self.node.id)).collect()
    }

    /// Asks every other witness of `groups`, and says whether all the groups are now ready.
    async fn catch_up(&self, groups: BTreeMap<u16, Witnesses>) -> bool {
        let mut shared = BTreeMap::<ServerId, (Contact, Vec<u16>)>::new();
        for (group, witnesses) in &groups {
            for other in witnesses.members().iter().filter(|it| it.id() != self.node.id) {
                shared.entry(other.id()).or_insert((other.contact, Vec::new())).1.push(*group);
            }
        }
        let asking = shared.into_values().map(|(peer, groups)| async move {
            self.recall_from(&peer, groups).await.map(|()| peer.id)
        });
        let answers = join_all(asking).await;
        // With this server, those who answered make a quorum, which meets every earlier one.
        let is_known = |(_, witnesses): &(&u16, &Witnesses)| {
            let answered = answers.iter().flatten().filter(|id| witnesses.include(id)).count();
            answered + 1 >= witnesses.quorum()
        };
        let known: Vec<_> = groups.iter().filter(is_known).map(|(group, _)| *group).collect();
        self.ready.lock().extend(&known);
        known.len() == groups.len()
    }

    async fn recall_from(&self, peer: &Contact, groups: Vec<u16>) -> Option<()> {
        let newest = Period::at(self.node.host.unix_time()).next();
        let (mut recall, mut taken) = (Recall { groups, from: TokenId::first_in(0) }, 0);
        for _ in 0..PAGES_MAX {
            let (page, next) = self.node.peers.call(peer, &recall, CALL_TIMEOUT).await.ok()??;
            taken += page.len();
            (taken <= ENTRIES_PER_PEER_MAX).then_some(())?;
            let mut spent = self.spent.lock();
            for (id, entry) in page {
                if entry.period <= newest && recall.groups.binary_search(&id.group()).is_ok() {
                    spent.merge(id, entry);
                }
            }
            self.spent_count.set(spent.len() as i64);
            match next {
                Some(next) => recall.from = next,
                None => return Some(()),
            }
        }
        None
    }
}
