//! A steward's steps in a vote on a change of stewards.
//!
//! It signs a change only once the votes for it would outlast its disk. A restored steward then
//! finds its vote among a majority's, and so backs no rival.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use shelf_net::{
    identity::Contact,
    roster::{Backing, House, Poll, Shelf},
};
use tokio::time::{Instant, sleep};

use super::{OrderError, Save, Shared};

/// Lets each step of a vote reach the other stewards before the next.
const VOTE_GAP: Duration = Duration::from_secs(1);

impl Shared {
    /// Carries out [`super::Order::Stewards`].
    pub(super) async fn back(
        &self,
        save: &Save,
        mut stewards: Vec<Contact>,
    ) -> Result<(), OrderError> {
        if stewards != self.directory.network().stewards {
            // Stewards who name the same set in another order must agree.
            stewards.sort_by_key(|steward| steward.id);
            self.check_successors(&stewards)?;
        }
        let backing = Poll::new(&self.directory.known()).back(&self.id, stewards)?;
        self.amend(save, |list| list.backing = Some(backing)).await
    }

    /// Takes the steps of a vote that follow from the others' lists.
    pub(super) async fn keep_voting(self: Arc<Self>) {
        let mut due: Option<(Backing, Instant)> = None;
        loop {
            sleep(VOTE_GAP).await;
            let (save, mut pen) = (self.save.lock().await, self.desk.pen.lock().await);
            let (known, Some(tables)) = (self.directory.known(), self.desk.hashes(&pen)) else {
                continue;
            };
            let poll = Poll::new(&known);
            if let Some(amendment) = poll.outcome(&self.id, tables) {
                let _ = self.directory.extend_chain(known.network().amendments(), vec![amendment]);
                self.desk.follow_directory(&mut pen);
                continue;
            }
            let next = poll.advance(&self.identity, tables, self.host.unix_time());
            let Some(next) = next.filter(|_| self.require_caught_up().is_ok()) else {
                due = None;
                continue;
            };
            if due.as_ref().is_none_or(|it| it.0 != next) {
                due = Some((next.clone(), Instant::now()));
                self.probes.lock().wake_all();
            }
            if !next.is_signed_in_its_round()
                || due.as_ref().is_some_and(|it| self.has_spread_since(it.1))
            {
                let _ = self.amend(&save, |list| list.backing = Some(next)).await;
            }
        }
    }

    /// Refuses a set of stewards among whom votes that wait would be a majority.
    fn check_successors(&self, stewards: &[Contact]) -> Result<(), OrderError> {
        let (network, table) = (self.directory.network(), self.desk.table());
        network
            .check_successors(stewards)
            .map_err(|error| OrderError::Stewards(error.to_string()))?;
        if stewards.iter().any(|steward| table.listing(&steward.id).is_some()) {
            return Err(OrderError::Server);
        }
        let decided = Shelf::ALL.map(|shelf| {
            self.desk.book(shelf, |book| {
                let (mut backers, slots) = (
                    BTreeMap::<_, usize>::new(),
                    stewards.iter().filter_map(|it| network.steward(&it.id)),
                );
                slots
                    .flat_map(|slot| book.votes_of(slot as u8))
                    .for_each(|it| *backers.entry(&it.row).or_default() += 1);
                backers.values().filter(|count| 2 * **count > stewards.len()).count()
            })
        });
        match decided.iter().sum() {
            0 => Ok(()),
            count => Err(OrderError::WouldDecide(count)),
        }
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
