//! Answering a reporter's draw.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use shelf_format::{PassKey, signing::Signature};
use shelf_net::{
    identity::ServerId,
    token::{
        KeyId,
        blind::SecretKey,
        bundle::{Ballot, Claim},
        draw::{Account, Draw, Question, Reply, Request},
    },
};
use tokio::sync::Semaphore;

use super::{Grant, Ledger, Mint, Record, Standing, bundles::Signing};

/// Passes whose draws are being signed or wait for it. A courier waits only 6 s for a reply.
const DRAWING_MAX: usize = 32;
/// Draws of one pass that are being signed or wait for it, since homes can share a pass.
const DRAWS_PER_PASS_MAX: usize = 4;

impl Mint {
    pub(super) async fn draw(self: Arc<Self>, draw: Draw) -> Option<Bytes> {
        let (question, channel) = self.draw_key.open(&draw)?;
        let Question::Tokens(request) = question else {
            return Some(channel.reply(&self.host.unix_time().as_secs(), self.host.random()));
        };
        let key = self.keys.lock().get(&request.period).cloned()?;
        let is_ours = request.key == KeyId::of(&ServerId::of(&self.identity), &key.public());
        (is_ours && request.period.is_drawable_at(self.host.unix_time())).then_some(())?;
        let line = self.join_line(request.pass())?;
        let _turn = line.acquire().await;
        self.becomes_level().await.then_some(())?;
        let reply = self.issue(key, *request).await?;
        Some(channel.reply(&reply, self.host.random()))
    }

    /// A place among the draws of `pass`, which lasts until it is dropped.
    fn join_line(&self, pass: PassKey) -> Option<Arc<Semaphore>> {
        let (mut drawing, draws) = (self.drawing.lock(), |it: &_| Arc::strong_count(it) - 1);
        drawing.retain(|_, line| draws(line) > 0);
        (drawing.len() < DRAWING_MAX || drawing.contains_key(&pass)).then_some(())?;
        let line = drawing.entry(pass).or_insert_with(|| Arc::new(Semaphore::new(1)));
        (draws(line) < DRAWS_PER_PASS_MAX).then(|| line.clone())
    }

    /// Saves what it votes for and signs before it does, so that no crash can raise an allowance.
    async fn issue(&self, key: Arc<SecretKey>, request: Request) -> Option<Reply> {
        let (pass, period) = (request.pass(), request.period);
        let granted = match self.desk.grant(&pass) {
            Some(Grant::Tokens(allowance)) => Some(allowance),
            Some(Grant::Stopped) | None => None,
        };
        let (allowance, mut ledger) = (granted.unwrap_or(0), self.ledger.lock().await);
        let (state, mut records) = (ledger.state(), Vec::new());
        self.is_level().then_some(())?;
        let bundles = state.bundles(period, pass);
        let (vote, signing) = match &request.claim {
            Some((claim, first)) => {
                let ballot = Ballot { period, pass, mark: claim.slot.name() };
                let mut votes = self.genuine_votes(state, claim, ballot);
                let is_won = |with_ours| self.is_won(state, &votes, ballot, with_ours);
                let standing = bundles.judge(ballot.mark, allowance, is_won);
                let risen = standing.filter(|it| Some(it) > bundles.names.get(&ballot.mark));
                records.extend(risen.map(|it| Record::Slot(period, pass, ballot.mark, it)));
                votes.retain(|it| it.0 != ServerId::of(&self.identity));
                let kept = bundles.votes.get(&ballot.mark).map_or(0, Vec::len);
                if standing == Some(Standing::Won) && votes.len() > kept {
                    records.push(Record::Votes(period, pass, ballot.mark, votes));
                }
                let sign = |_| bundles.sign(&claim.slot, request.key, *first, &request.blinded);
                let signing = standing.filter(|it| *it == Standing::Won).and_then(sign);
                (standing.map(|_| ballot.sign(&self.identity)), signing)
            }
            None if request.blinded.is_empty() || Some(period) > state.old_through => (None, None),
            None => (None, bundles.sign_old(&request.blinded, allowance)),
        };
        // What was drawn stays good, whatever has become of the pass.
        let is_greeting = request.claim.is_none() && request.blinded.is_empty();
        let has_drawn = is_greeting && !bundles.names.is_empty();
        if granted.is_none() && vote.is_none() && signing.is_none() && !has_drawn {
            return Some(None);
        }
        let Signing { signs, hashes: draws, old_tokens: tokens } = signing.unwrap_or_default();
        records.extend((!draws.is_empty()).then_some(Record::Drawn {
            period,
            pass,
            tokens,
            draws,
        }));
        self.save(&mut ledger, records).await?;
        let bundles = ledger.state().bundles(period, pass);
        let names = bundles.names.keys().copied().take_while(|_| is_greeting).collect();
        let (taken, permit_seed) = (bundles.taken(), self.permit_seed(period));
        drop(ledger);
        let mut signatures = Vec::new();
        if !signs.is_empty() {
            let _signer = self.signers.acquire().await;
            let sign = move |(it, signs): (Bytes, _)| {
                if signs { key.sign(&it) } else { Some(Bytes::new()) }
            };
            let all = request.blinded.into_iter().zip(signs);
            signatures = self.host.blocking(move || all.map(sign).collect::<Option<_>>()).await?;
        }
        Some(Some(Account { allowance, taken, marks: names, permit_seed, vote, signatures }))
    }

    /// A former steward's vote counts only for the periods in which we saw it serve. So a key that
    /// was seized and removed is soon worth nothing.
    fn genuine_votes(
        &self,
        ledger: &Ledger,
        claim: &Claim,
        ballot: Ballot,
    ) -> Vec<(ServerId, Signature)> {
        let network = self.directory.network();
        let served = ledger.served.iter().filter(|it| it.0 == ballot.period).map(|it| it.1);
        let stewards = BTreeSet::from_iter(served.chain(network.stewards.iter().map(|it| it.id)));
        let votes = stewards.into_iter().filter_map(|id| Some((id, *claim.vote_of(&id)?)));
        votes.filter(|(id, vote)| ballot.is_signed(id, vote)).collect()
    }

    /// Former stewards' votes count only beside a present one's, or for a bundle that we copied.
    fn is_won(
        &self,
        ledger: &Ledger,
        votes: &[(ServerId, Signature)],
        ballot: Ballot,
        with_ours: bool,
    ) -> bool {
        let (network, me) = (self.directory.network(), ServerId::of(&self.identity));
        let present = BTreeSet::from_iter(network.stewards.iter().map(|it| it.id));
        let voters =
            BTreeSet::from_iter(votes.iter().map(|it| it.0).chain(with_ours.then_some(me)));
        let standing = ledger.bundles(ballot.period, ballot.pass).names.get(&ballot.mark);
        voters.len() >= network.majority()
            && (standing == Some(&Standing::Copied) || !voters.is_disjoint(&present))
    }
}
