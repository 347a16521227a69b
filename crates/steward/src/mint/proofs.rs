//! A steward keeps a majority's votes for each bundle. So one ledger can prove that it was won.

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
    token::bundle::{Ballot, BundleName},
};

use super::{
    Mint, Record, Standing,
    copying::Ledgers,
    councils::{Councils, joined_at},
    pages::{Key, PATIENCE},
};

/// With the most stewards, their votes take about 700 KB.
const BUNDLES_MAX: usize = 500;

/// Who is known to vote for each bundle.
pub(super) type Voters = BTreeMap<(Key, BundleName), BTreeSet<ServerId>>;

type Votes = BTreeMap<ServerId, Signature>;

/// Asks a steward for its own and the others' votes for each bundle. It answers only stewards.
#[derive(Serialize, Deserialize)]
struct AskVotes(Vec<(Key, BundleName)>);

impl Call for AskVotes {
    const KIND: u8 = 167;
    type Reply = Option<Vec<Votes>>;
}

impl Mint {
    pub(super) fn proof_route(self: &Arc<Self>, router: &mut Router) {
        let answer = async |mint: Arc<Self>, peer, AskVotes(bundles)| {
            mint.directory.network().steward(&peer)?;
            let ledger = mint.ledger.lock().await;
            let kept = |((period, pass), name)| {
                let bundles = ledger.state().bundles(period, pass);
                let is_ours = bundles.names.get(&name) >= Some(&Standing::Voted);
                (bundles.votes_for(&name), is_ours.then_some(Ballot { period, pass, mark: name }))
            };
            let kept = Vec::from_iter(bundles.into_iter().take(BUNDLES_MAX).map(kept));
            drop(ledger);
            let identity = mint.identity.clone();
            let with_ours = move |(mut votes, ballot): (Votes, Option<Ballot>)| {
                votes.extend(ballot.map(|it| (ServerId::of(&identity), it.sign(&identity))));
                votes
            };
            Some(mint.host.blocking(move || kept.into_iter().map(with_ours).collect()).await)
        };
        let mint = self.clone();
        router.route::<AskVotes>(move |peer, ask| answer(mint.clone(), peer, ask));
    }

    /// Former stewards are a majority only until we have caught up with them, so that they can make
    /// up no bundle later.
    pub(super) async fn first_council_to_believe(&self, network: &Network) -> usize {
        let (ledger, me) = (self.ledger.lock().await, ServerId::of(&self.identity));
        let joined = joined_at(network, &me).filter(|_| ledger.state().lost_through().is_none());
        let forerunners = joined.map_or(network.amendments(), |it| it.saturating_sub(1));
        ledger.state().council.unwrap_or(forerunners)
    }

    /// Of the bundles that others vote for and we do not, those with a majority, and whether
    /// any has none.
    pub(super) async fn won_bundles(
        &self,
        councils: &Councils<'_>,
        since: usize,
        ledgers: &Ledgers,
    ) -> (Voters, bool) {
        let (mut voters, own) = (Voters::new(), &ledgers[&ServerId::of(&self.identity)]);
        for (id, page) in ledgers {
            for (key, (_, names)) in &page.slots.rows {
                for name in
                    names.iter().filter(|it| page.votes_for(key, it) && !own.votes_for(key, it))
                {
                    voters.entry((*key, *name)).or_default().insert(*id);
                }
            }
        }
        let is_won = |voters: &BTreeSet<_>| councils.any_majority(since, |it| voters.contains(it));
        let stewards = BTreeMap::from_iter(councils.since(since).flatten().map(|it| (it.id, *it)));
        let ids = stewards.keys().copied().collect();
        for (id, steward) in &stewards {
            let open = voters.iter().filter(|it| it.1.contains(id) && !is_won(it.1));
            let open = Vec::from_iter(open.map(|it| *it.0));
            for (bundle, votes) in self.fetch_votes(steward, &open, &ids).await {
                voters.entry(bundle).or_default().extend(votes.into_keys());
            }
        }
        let has_doubts = voters.extract_if(.., |_, it| !is_won(it)).count() > 0;
        (voters, has_doubts)
    }

    /// Saves the present stewards' votes for each bundle that we vote for, until those are a majority.
    /// A bundle that was copied, or won on version 0.6 or among former stewards, has too few.
    pub(super) async fn gather_votes(&self, network: &Network, ledgers: &Ledgers) -> Option<()> {
        let me = ServerId::of(&self.identity);
        let others = network.stewards.iter().filter(|it| it.id != me);
        let ids = BTreeSet::from_iter(others.clone().map(|it| it.id));
        for (steward, page) in others.filter_map(|it| Some((it, ledgers.get(&it.id)?))) {
            let mut wanted = Vec::new();
            for (key, bundles) in &self.ledger.lock().await.state().drawn {
                let is_short = |name: &BundleName| {
                    let votes = bundles.votes_for(name);
                    let present = votes.keys().filter(|it| ids.contains(it)).count();
                    present + 1 < network.majority() && !votes.contains_key(&steward.id)
                };
                let ours =
                    bundles.names.iter().filter(|it| *it.1 >= Standing::Voted).map(|it| it.0);
                let short = ours.filter(|it| is_short(it) && page.votes_for(key, it));
                wanted.extend(short.map(|it| (*key, *it)));
            }
            let found = self.fetch_votes(steward, &wanted, &ids).await;
            let mut ledger = self.ledger.lock().await;
            let record = |(((period, pass), name), mut votes): ((Key, BundleName), Votes)| {
                votes.extend(ledger.state().bundles(period, pass).votes_for(&name));
                Record::Votes(period, pass, name, votes.into_iter().collect())
            };
            let records = found.into_iter().filter(|it| !it.1.is_empty()).map(record).collect();
            self.save(&mut ledger, records).await?;
        }
        Some(())
    }

    /// The votes of `stewards` that it can show, for as many of the `bundles` as it answers for.
    async fn fetch_votes(
        &self,
        from: &Contact,
        bundles: &[(Key, BundleName)],
        stewards: &BTreeSet<ServerId>,
    ) -> Vec<((Key, BundleName), Votes)> {
        let mut found = Vec::new();
        for bundles in bundles.chunks(BUNDLES_MAX) {
            let ask = AskVotes(bundles.to_vec());
            let Ok(Some(mut votes)) = self.peers.call(from, &ask, PATIENCE).await else { break };
            let stewards = stewards.clone();
            let verify = move || {
                for (((period, pass), name), votes) in ask.0.into_iter().zip(&mut votes) {
                    let ballot = Ballot { period, pass, mark: name };
                    votes.retain(|id, vote| stewards.contains(id) && ballot.is_signed(id, vote));
                }
                votes
            };
            found.extend(bundles.iter().copied().zip(self.host.blocking(verify).await));
        }
        found
    }
}
