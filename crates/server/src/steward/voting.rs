//! A steward's steps in a vote on a change of stewards.
//!
//! It signs a change only once the votes for it would outlast its disk. A restored steward then
//! finds its vote among a majority's, and so backs no rival.

use std::{sync::Arc, time::Duration};

use shelf_net::roster::{Draft, House, NetworkFile, Poll, Vote};
use tokio::time::{Instant, sleep};

use super::Shared;

/// Lets each step of a vote reach the other stewards before the next.
const VOTE_GAP: Duration = Duration::from_secs(1);

impl Shared {
    /// Takes the steps of a vote that follow from the others' lists.
    pub(super) async fn keep_voting(self: Arc<Self>) {
        let mut due: Option<(Vote, Instant)> = None;
        loop {
            sleep(VOTE_GAP).await;
            let Some(vote) = self.next_vote() else {
                due = None;
                continue;
            };
            if due.as_ref().is_none_or(|it| it.0 != vote) {
                due = Some((vote.clone(), Instant::now()));
                self.probes.lock().wake_all();
            }
            if !vote.is_signed_in_its_round()
                || due.as_ref().is_some_and(|it| self.has_spread_since(it.1))
            {
                let cast = |draft: &mut Draft| {
                    self.next_vote().filter(|it| *it == vote).map(|it| draft.set_vote(it))
                };
                let _ = self.amend(cast).await;
            }
        }
    }

    fn next_vote(&self) -> Option<Vote> {
        let NetworkFile { network, lists } = self.directory.to_file();
        Poll::new(&network, &lists).advance(&self.identity, self.host.unix_time())
    }

    /// Whether the lists that we had at `then` have reached every steward, or any server, which passes
    /// them on. Asking for most servers would keep a stolen key in force throughout a raid.
    fn has_spread_since(&self, then: Instant) -> bool {
        let (network, roster) = (self.directory.network(), self.directory.current());
        let probes = self.probes.lock();
        let mut servers = House::ALL.iter().flat_map(|it| roster.admitted_in(*it)).peekable();
        let mut others = network.stewards.iter().filter(|it| it.id != self.id);
        servers.peek().is_none()
            || servers.any(|it| probes.has_told_since(&it.id(), then))
            || others.all(|it| probes.has_told_since(&it.id, then))
    }
}
