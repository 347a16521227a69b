//! A steward keeps the votes that won a slot. So one ledger can show the others that it was won.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::Network,
    rpc::{Call, Router},
    token::slot::{Ballot, Mark},
};

use super::{
    Mint,
    copying::Ledgers,
    councils::{Councils, joined_at},
    pages::{Key, PATIENCE},
};

/// With the most stewards, their votes take about 700 KB.
const SLOTS_MAX: usize = 500;

/// Who is known to vote for each slot.
pub(super) type Voters = BTreeMap<(Key, Mark), BTreeSet<ServerId>>;

/// Asks a steward for the others' votes for each slot. It answers only stewards.
#[derive(Serialize, Deserialize)]
struct AskVotes(Vec<(Key, Mark)>);

impl Call for AskVotes {
    const KIND: u8 = 167;
    type Reply = Option<Vec<BTreeMap<ServerId, Signature>>>;
}

impl Mint {
    pub(super) fn proof_route(self: &Arc<Self>, router: &mut Router) {
        let answer = async |mint: Arc<Self>, peer, AskVotes(slots)| {
            mint.directory.network().steward(&peer)?;
            let ledger = mint.ledger.lock().await;
            let votes = |((period, pass), mark)| {
                let votes = ledger.state().slots(period, pass).votes.get(&mark);
                votes.into_iter().flatten().copied().collect()
            };
            Some(slots.into_iter().take(SLOTS_MAX).map(votes).collect())
        };
        let mint = self.clone();
        router.route::<AskVotes>(move |peer, ask| answer(mint.clone(), peer, ask));
    }

    /// Former stewards are a majority only until we have caught up with them, so that they can make
    /// up no slot later.
    pub(super) async fn first_council_to_believe(&self, network: &Network) -> usize {
        let (ledger, me) = (self.ledger.lock().await, ServerId::of(&self.identity));
        let joined = joined_at(network, &me).filter(|_| ledger.state().lost_through().is_none());
        let forerunners = joined.map_or(network.amendments(), |it| it.saturating_sub(1));
        ledger.state().council.unwrap_or(forerunners)
    }

    /// Of the slots that others vote for and we do not, those with a majority, and whether any has none.
    pub(super) async fn won_slots(
        &self,
        councils: &Councils<'_>,
        since: usize,
        ledgers: &Ledgers,
    ) -> (Voters, bool) {
        let (mut voters, own) = (Voters::new(), &ledgers[&ServerId::of(&self.identity)]);
        for (id, page) in ledgers {
            for (key, (_, marks)) in &page.slots.rows {
                for mark in
                    marks.iter().filter(|it| page.votes_for(key, it) && !own.votes_for(key, it))
                {
                    voters.entry((*key, *mark)).or_default().insert(*id);
                }
            }
        }
        let is_won = |voters: &BTreeSet<_>| councils.any_majority(since, |it| voters.contains(it));
        let stewards = BTreeMap::from_iter(councils.since(since).flatten().map(|it| (it.id, *it)));
        let ids = stewards.keys().copied().collect();
        for (id, steward) in &stewards {
            let open = voters.iter().filter(|it| it.1.contains(id) && !is_won(it.1));
            let open = Vec::from_iter(open.map(|it| *it.0));
            self.fetch_votes(steward, &open, &ids, &mut voters).await;
        }
        let has_doubts = voters.extract_if(.., |_, it| !is_won(it)).count() > 0;
        (voters, has_doubts)
    }

    /// Adds those of the `stewards` whose votes for the `slots` it can show. `None` if it does not answer.
    async fn fetch_votes(
        &self,
        from: &Contact,
        slots: &[(Key, Mark)],
        stewards: &BTreeSet<ServerId>,
        voters: &mut Voters,
    ) -> Option<()> {
        for slots in slots.chunks(SLOTS_MAX) {
            let ask = AskVotes(slots.to_vec());
            let mut votes = self.peers.call(from, &ask, PATIENCE).await.ok()??;
            let stewards = stewards.clone();
            let verify = move || {
                for (((period, pass), mark), votes) in ask.0.into_iter().zip(&mut votes) {
                    let ballot = Ballot { period, pass, mark };
                    votes.retain(|id, vote| stewards.contains(id) && ballot.is_signed(id, vote));
                }
                votes
            };
            for (slot, votes) in slots.iter().zip(self.host.blocking(verify).await) {
                voters.entry(*slot).or_default().extend(votes.into_keys());
            }
        }
        Some(())
    }
}
