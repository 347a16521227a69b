//! One round of drawing: ask each steward what is due, and have it sign that many tokens.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    time::Duration,
};

use bytes::Bytes;
use shelf_format::Pass;
use shelf_net::token::{
    Issuer,
    blind::Blinded,
    draw::{self, Claim, DRAW_TOKENS_MAX, Draw, READS_CLAIMS, Reply},
};
use tokio::time::{Instant, sleep};

use super::{
    DrawState, Wallet, batch_tokens,
    circuit::DrawCircuit,
    contents::{Account, Batch, Contents, Record, Slot, Usage},
    holdings::Issuers,
};

/// No honest majority grants more. It bounds the wallet's size.
const TOKENS_MAX: u32 = 1 << 16;
/// How long a home that was first has to get the other signatures. It may need a new circuit.
const HEAD_START: Duration = Duration::from_secs(60);
const HEAD_START_POLL: Duration = Duration::from_secs(2);

pub(super) struct Round<'a> {
    wallet: &'a Wallet,
    issuers: Issuers,
    circuit: &'a mut DrawCircuit,
    /// What each steward last said, in the order of `issuers`. `None` once it has failed.
    accounts: Vec<Option<draw::Account>>,
    /// Stewards that have declined a batch, as it would pass their allowance.
    exhausted: BTreeSet<usize>,
    /// Stewards that can be told what the pass has drawn. The others count only what they sign.
    reads_claims: BTreeSet<usize>,
    /// How many issued tokens each of those others leaves out of its count, since it is new or was
    /// restored.
    uncounted: Vec<u32>,
    /// The last batch that this round has made, which no steward can have counted before.
    newest: Option<u32>,
    /// Whether this round has added to what the pass has drawn.
    has_drawn: bool,
    /// Whether another home has let its head start pass, so that it gets no further one.
    has_waited: bool,
}

impl<'a> Round<'a> {
    pub(super) fn new(wallet: &'a Wallet, issuers: Issuers, circuit: &'a mut DrawCircuit) -> Self {
        let accounts = issuers.all.iter().map(|_| None).collect();
        let (exhausted, uncounted) = (BTreeSet::new(), vec![0; issuers.all.len()]);
        let (reads_claims, newest, has_drawn, has_waited) = Default::default();
        Self {
            wallet,
            issuers,
            circuit,
            accounts,
            exhausted,
            reads_claims,
            uncounted,
            newest,
            has_drawn,
            has_waited,
        }
    }

    /// Draws all that is due. It ends early, as [`DrawState::Drawing`], if the stewards change.
    pub(super) async fn draw(mut self) -> io::Result<DrawState> {
        let (stewards, majority) = (self.issuers.all.len(), self.issuers.majority);
        if stewards < majority || stewards - self.greet((0..stewards).collect()).await < majority {
            return Ok(DrawState::NotGranted);
        }
        self.save_accounts(false).await?;
        if self.has_majority() && self.issuers.period == self.wallet.period() {
            self.wallet.report(DrawState::Drawing).await;
        }
        let mut tokens = self.complete_all().await?;
        while self.is_current() {
            self.level(false).await;
            self.tell_the_sum().await;
            let size = self.left().min(batch_tokens(self.wallet.carrier.lane()) as u32);
            tokens += size;
            if size == 0 || tokens > TOKENS_MAX + DRAW_TOKENS_MAX as u32 {
                self.save_accounts(self.has_majority()).await?;
                return Ok(if self.has_majority() {
                    DrawState::Drawn
                } else {
                    DrawState::Unreachable
                });
            }
            let behind = Vec::from_iter(self.behind().await.into_iter().map(|it| it.0));
            let number = self.new_batch(size).await?;
            self.newest = Some(number);
            // If a steward fails now, those that are behind must catch up before they sign.
            if !behind.is_empty() && !self.complete(number, &behind).await? {
                self.level(true).await;
            }
            self.complete(number, &[]).await?;
        }
        Ok(DrawState::Drawing)
    }

    /// Has these stewards sign what the others have. No other steward hears of it.
    pub(super) async fn top_up(mut self, stewards: Vec<usize>) -> io::Result<()> {
        self.greet(stewards).await;
        self.save_accounts(false).await?;
        self.complete_all().await?;
        self.save_accounts(self.is_current()).await
    }

    /// Asks for the accounts, and counts the stewards that refuse the pass.
    async fn greet(&mut self, stewards: Vec<usize>) -> usize {
        let replies = self.ask(stewards.iter().map(|it| (*it, Vec::new())).collect(), None).await;
        let refusals = replies.iter().filter(|reply| matches!(reply, Some(None))).count();
        for (steward, reply) in stewards.into_iter().zip(replies) {
            self.accounts[steward] = reply.flatten();
            if self.accounts[steward].as_ref().is_some_and(|it| it.signatures == [READS_CLAIMS]) {
                self.reads_claims.insert(steward);
            }
            self.remind(steward).await;
        }
        refusals
    }

    /// Has a steward that has lost its count take back what it signed for this home. Whatever it
    /// says, its count is then taken to be no lower than it was.
    async fn remind(&mut self, steward: usize) {
        let (own, before) = {
            let saved = self.wallet.saved.lock().await;
            let before =
                saved.state().accounts.get(&(self.wallet.pass.key(), self.issuers.ids[steward]));
            (self.signed_by(saved.state(), steward), before.map_or(0, |it| it.issued))
        };
        while let Some(account) = &self.accounts[steward] {
            match own.min(account.allowance).saturating_sub(account.issued) {
                0 => break,
                forgotten => self.waste(steward, forgotten).await,
            }
        }
        if self.reads_claims.contains(&steward) {
            self.tell(steward, before).await;
        } else if let Some(account) = &mut self.accounts[steward] {
            self.uncounted[steward] = before.saturating_sub(account.issued);
            account.issued += self.uncounted[steward];
        }
    }

    /// Raises a steward's count to `drawn`, which takes none of its room to sign.
    async fn tell(&mut self, steward: usize, drawn: u32) {
        let is_due = |it: &draw::Account| it.issued >= drawn.min(it.allowance);
        if self.accounts[steward].as_ref().is_some_and(|it| !is_due(it)) {
            let claim = Claim { before: drawn, is_new: false };
            let reply = self.ask(vec![(steward, Vec::new())], Some(claim)).await.pop();
            self.accounts[steward] = reply.flatten().flatten().filter(is_due);
        }
    }

    /// A batch's claim leaves out what other homes have drawn since it was made.
    async fn tell_the_sum(&mut self) {
        if self.has_drawn && self.accounts.iter().any(Option::is_none) {
            let drawn = self.drawn();
            for steward in self.reads_claims.clone() {
                self.tell(steward, drawn).await;
            }
        }
    }

    /// How many tokens the pass has drawn, as a majority of the stewards would show.
    fn drawn(&self) -> u32 {
        self.shown_by_a_majority(self.accounts.iter().flatten().map(|it| it.issued))
    }

    /// Every majority has a steward that knows the sum, so the one with the lowest counts will do.
    fn shown_by_a_majority(&self, counts: impl Iterator<Item = u32>) -> u32 {
        let mut counts: Vec<_> = counts.collect();
        counts.sort_unstable();
        counts.get(self.issuers.majority - 1).map_or(0, |it| TOKENS_MAX.min(*it))
    }

    fn has_majority(&self) -> bool {
        self.accounts.iter().flatten().count() >= self.issuers.majority
    }

    fn is_current(&self) -> bool {
        self.wallet.issuers(self.issuers.period).ids == self.issuers.ids
    }

    /// How many more tokens a majority of the stewards would sign.
    fn left(&self) -> u32 {
        self.issuers.agreed(self.accounts.iter().flatten().map(unissued))
    }

    /// While a steward is missing, has the others all count what other homes drew before this one
    /// draws more. Or a later majority could lack every steward that knows the sum.
    async fn level(&mut self, has_batch: bool) {
        while (has_batch || self.left() > 0) && self.accounts.iter().any(Option::is_none) {
            let Some(&(steward, lack)) = self.behind().await.first() else { return };
            self.waste(steward, lack).await;
        }
    }

    /// The stewards that have counted fewer of other homes' tokens than a majority would show, each
    /// with the difference. Those that read claims learn it from the next batch.
    async fn behind(&self) -> Vec<(usize, u32)> {
        let saved = self.wallet.saved.lock().await;
        let of_others = |(steward, account): (usize, &Option<draw::Account>)| {
            let issued = account.as_ref()?.issued;
            Some((steward, issued.saturating_sub(self.signed_by(saved.state(), steward))))
        };
        let others: Vec<_> = self.accounts.iter().enumerate().filter_map(of_others).collect();
        let level = self.shown_by_a_majority(others.iter().map(|(_, count)| *count));
        let behind = others.into_iter().filter(|it| !self.reads_claims.contains(&it.0));
        behind.filter(|it| it.1 < level).map(|it| (it.0, level - it.1)).collect()
    }

    /// How many of this home's tokens a steward has signed.
    fn signed_by(&self, contents: &Contents, steward: usize) -> u32 {
        let batches = contents.batches_of(self.wallet.pass.key(), self.issuers.period);
        let signed = batches.filter(|(_, it)| it.signers.contains(&self.issuers.ids[steward]));
        signed.map(|(_, it)| it.count(|_| true)).sum()
    }

    /// Has a steward count up to `most` throwaway tokens. If it does not, it has failed.
    async fn waste(&mut self, steward: usize, most: u32) {
        let size = most.min(batch_tokens(self.wallet.carrier.lane()) as u32);
        let (batch, issuer) = (self.random_batch(size), self.issuers.all[steward].clone());
        let waste = move || Request::new(&batch, &issuer).map(|it| it.messages());
        let waste = self.wallet.host().blocking(waste).await.unwrap_or_default();
        let before = self.accounts[steward].take().map_or(0, |it| it.issued);
        let claim = Claim { before, is_new: true };
        let account = self.ask(vec![(steward, waste)], Some(claim)).await.pop().flatten().flatten();
        self.accounts[steward] = account.filter(|it| it.issued.saturating_sub(before) >= size);
    }

    fn random_batch(&self, size: u32) -> Batch {
        let tokens = (0..size).map(|_| Slot::new(self.wallet.host().random(), Usage::Fresh));
        Batch::new(self.issuers.period, tokens.collect())
    }

    /// Saved before it is sent, so that a draw whose reply is lost can be repeated exactly.
    async fn new_batch(&self, size: u32) -> io::Result<u32> {
        let (wallet, batch) = (self.wallet, self.random_batch(size));
        let mut saved = wallet.saved.lock().await;
        let number = saved.state().next_number();
        let records = vec![
            Record::Batch(number, batch),
            Record::Owner(number, wallet.pass.key()),
            Record::Before(number, self.drawn()),
        ];
        wallet.record(&mut saved, records).await?;
        Ok(number)
    }

    /// Completes the batches of earlier rounds, and counts their tokens.
    async fn complete_all(&mut self) -> io::Result<u32> {
        let saved = self.wallet.saved.lock().await;
        let batches = saved.state().batches_of(self.wallet.pass.key(), self.issuers.period);
        let batches: Vec<_> =
            batches.map(|(number, it)| (number, it.tokens.len() as u32)).collect();
        drop(saved);
        for (number, _) in &batches {
            self.complete(*number, &[]).await?;
        }
        Ok(batches.iter().map(|(_, size)| size).sum())
    }

    /// Has every steward that has not signed a batch do so, other than those `left_out`. Says
    /// whether a majority have signed it.
    async fn complete(&mut self, number: u32, left_out: &[usize]) -> io::Result<bool> {
        let mut asked = BTreeSet::from_iter(left_out.iter().copied());
        loop {
            let saved = self.wallet.saved.lock().await;
            let Some(batch) = saved.state().batches.get(&number).cloned() else { return Ok(false) };
            drop(saved);
            let (signed, mut others): (Vec<_>, Vec<_>) = (0..self.accounts.len())
                .partition(|steward| batch.signers.contains(&self.issuers.ids[*steward]));
            others.retain(|it| self.may_sign(*it, &batch) && !asked.contains(it));
            let is_hopeless = signed.len() + others.len() < self.issuers.majority;
            if others.is_empty() || is_hopeless || !self.is_current() {
                return Ok(signed.len() >= self.issuers.majority);
            }
            // One steward goes first, or homes that share a pass could each win a minority.
            let (size, is_first) = (batch.tokens.len() as u32, signed.is_empty());
            if is_first && (!self.exhausted.is_empty() || self.left() < size) {
                // A refusal costs nothing, but a signature that makes no majority wastes room.
                others.sort_by_key(|it| self.has_room(*it, size));
            }
            others.truncate(if is_first { 1 } else { others.len() });
            asked.extend(others.iter().copied());
            let first = (is_first && batch.signers.is_empty()).then_some(others[0]);
            if let (Some(first), false) = (first, self.have_signed(number, batch, others).await?) {
                self.give_way(first, size).await;
            }
        }
    }

    fn has_room(&self, steward: usize, size: u32) -> bool {
        self.accounts[steward].as_ref().is_some_and(|it| unissued(it) >= size)
    }

    /// Waits while the steward that refused `size` tokens has signed for another home, which still
    /// needs the other stewards' room.
    async fn give_way(&mut self, first: usize, size: u32) {
        let end = Instant::now() + HEAD_START;
        while !self.has_waited
            && self.left() >= size
            && self.accounts[first].as_ref().is_some_and(|it| it.issued > self.drawn())
        {
            sleep(HEAD_START_POLL).await;
            let others = (0..self.accounts.len()).filter(|it| self.has_room(*it, size));
            let others = Vec::from_iter(others);
            let replies = self.ask(others.iter().map(|it| (*it, Vec::new())).collect(), None).await;
            for (steward, reply) in others.into_iter().zip(replies) {
                if let Some(account) = reply.flatten() {
                    self.accounts[steward] = Some(account);
                }
            }
            self.has_waited = Instant::now() >= end;
        }
    }

    /// A batch that does not fit may still have been counted, if its reply was lost. That can
    /// only be the first such batch, since a steward is asked nothing more once it has failed.
    fn may_sign(&self, steward: usize, batch: &Batch) -> bool {
        self.accounts[steward].as_ref().is_some_and(|account| {
            !self.exhausted.contains(&steward) || unissued(account) as usize >= batch.tokens.len()
        })
    }

    /// Says whether any of them has signed.
    async fn have_signed(&mut self, number: u32, batch: Batch, by: Vec<usize>) -> io::Result<bool> {
        let (wallet, host) = (self.wallet, self.wallet.host());
        let keys = by.iter().map(|it| (*it, self.issuers.all[*it].clone()));
        let keys: Vec<_> = keys.collect();
        let is_new = !batch.is_issued && batch.signers.len() < self.issuers.majority;
        let votes = (!batch.is_issued).then(|| batch.votes(&self.issuers.ids));
        let before = batch.before.or((!is_new).then_some(0));
        let claim = before.map(|before| Claim { before, is_new });
        let blinding = host.blocking(move || {
            let blind =
                |(steward, issuer): &(_, _)| Some((*steward, Request::new(&batch, issuer)?));
            keys.iter().filter_map(blind).collect::<Vec<_>>()
        });
        let blinded = blinding.await;
        let requests = blinded.iter().map(|(to, it)| (*to, it.messages())).collect();
        let replies = self.ask(requests, claim).await;
        let mut records = Vec::new();
        let before = by.iter().filter_map(|it| Some((*it, self.accounts[*it].take()?.issued)));
        let before: BTreeMap<_, _> = before.collect();
        for ((steward, blinded), reply) in blinded.into_iter().zip(replies) {
            let Some(mut account) = reply.flatten() else { continue };
            let count = blinded.kept.len() as u32;
            let signatures = std::mem::take(&mut account.signatures);
            match host.blocking(move || blinded.unblind(signatures, is_new)).await {
                Some(signatures) => {
                    let signer = self.issuers.ids[steward];
                    records.push(Record::Signed { batch: number, signer, signatures });
                    self.has_drawn |= is_new;
                    // A new steward takes new tokens for earlier ones that it signs again.
                    // What a restored one signs beyond the allowance, it has counted already.
                    if self.newest == Some(number) && !self.reads_claims.contains(&steward) {
                        let due = before[&steward].saturating_add(count).min(account.allowance);
                        let missed = due.saturating_sub(account.issued);
                        self.uncounted[steward] = self.uncounted[steward].saturating_add(missed);
                        account.issued += missed;
                    }
                }
                // It has no excuse for not signing, and asking on would never end.
                None if unissued(&account) >= count => continue,
                None => _ = self.exhausted.insert(steward),
            }
            self.accounts[steward] = Some(account);
        }
        let signers = records.len();
        if votes.is_some_and(|it| it + signers >= self.issuers.majority) {
            records.push(Record::Issued(number));
        }
        records.extend(self.account_records(false));
        wallet.record(&mut *wallet.saved.lock().await, records).await?;
        Ok(signers > 0)
    }

    async fn save_accounts(&self, is_drawn: bool) -> io::Result<()> {
        let records = self.account_records(is_drawn).collect();
        self.wallet.record(&mut *self.wallet.saved.lock().await, records).await
    }

    fn account_records(&self, is_drawn: bool) -> impl Iterator<Item = Record> {
        let (pass, period) = (self.wallet.pass.key(), self.issuers.period);
        self.issuers.ids.iter().zip(&self.accounts).filter_map(move |(id, account)| {
            let &draw::Account { allowance, issued, permit_seed, .. } = account.as_ref()?;
            let permit_seed = permit_seed.into();
            let account = Account { pass, period, allowance, issued, permit_seed, is_drawn };
            Some(Record::Account(*id, account))
        })
    }

    /// Sends each steward its blinded tokens. A reply is `None` if that steward did not answer.
    async fn ask(
        &mut self,
        requests: Vec<(usize, Vec<Bytes>)>,
        claim: Option<Claim>,
    ) -> Vec<Option<Reply>> {
        let (wallet, issuers) = (self.wallet, &self.issuers.all);
        let make = |(steward, blinded): &(usize, Vec<Bytes>)| {
            let (issuer, seed) = (&issuers[*steward], wallet.host().random());
            let draw = match claim.filter(|_| self.reads_claims.contains(steward)) {
                Some(claim) => Draw::claiming(issuer, &wallet.pass, blinded.clone(), claim, &seed),
                None => Draw::new(issuer, &wallet.pass, blinded.clone(), &seed),
            };
            Some((issuer.contact.id, draw?))
        };
        let answers = self.circuit.ask(&requests, make).await;
        let read = |((steward, _), answer): (&(usize, _), Option<(draw::Channel, Bytes)>)| {
            let mut reply = answer.and_then(|(channel, bytes)| channel.read_reply(&bytes))?;
            if let Some(account) = &mut reply {
                account.issued = account.issued.saturating_add(self.uncounted[*steward]);
            }
            // A permit key that was made for one reporter would mark that reporter's errands.
            let is_listed = |it: &draw::Account| {
                Pass::from_seed(it.permit_seed).key() == issuers[*steward].keys.permits
            };
            reply.as_ref().is_none_or(is_listed).then_some(reply)
        };
        requests.iter().zip(answers).map(read).collect()
    }
}

/// A batch, as one steward is asked to sign it.
struct Request {
    /// For each token, the message that was kept when it was erased, if one was.
    kept: Vec<Option<Bytes>>,
    others: Blinded,
}

impl Request {
    fn new(batch: &Batch, issuer: &Issuer) -> Option<Self> {
        let (id, slots) = (issuer.key_id(), batch.tokens.iter());
        let others = slots.clone().filter(|it| !it.blinded.contains_key(&id));
        let others = others.map(|it| (Pass::from_seed(*it.seed).key(), &*it.seed));
        let kept = slots.map(|it| it.blinded.get(&id).cloned()).collect();
        Some(Self { kept, others: issuer.keys.tokens.blind(others)? })
    }

    fn messages(&self) -> Vec<Bytes> {
        self.merge(self.others.messages())
    }

    /// A signature for each token, or `None` unless all are right. An erased token's is of no use.
    /// Unless they are new, some may be empty: a copy of this home has spent those.
    fn unblind(&self, signatures: Vec<Bytes>, is_new: bool) -> Option<Vec<Bytes>> {
        let missing = signatures.iter().filter(|it| it.is_empty()).count();
        (signatures.len() == self.kept.len()
            && missing < if is_new { 1 } else { signatures.len() })
        .then_some(())?;
        let others = signatures.into_iter().zip(&self.kept).filter(|(_, kept)| kept.is_none());
        Some(self.merge(self.others.unblind_some(&Vec::from_iter(others.map(|it| it.0)))?))
    }

    fn merge(&self, others: Vec<Bytes>) -> Vec<Bytes> {
        let mut others = others.into_iter();
        self.kept.iter().filter_map(|kept| kept.clone().or_else(|| others.next())).collect()
    }
}

fn unissued(account: &draw::Account) -> u32 {
    account.allowance.saturating_sub(account.issued)
}
