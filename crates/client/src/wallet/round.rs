//! One round of drawing: ask each steward what is due, and have it sign that many tokens.
//!
//! It all goes over circuits that carry nothing else, since a steward knows whose draw it is and
//! which courier brought it.

use std::{collections::BTreeSet, io, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use shelf_format::Pass;
use shelf_net::{
    errand::Errand,
    lane::Lane,
    token::{
        Issuer,
        draw::{self, DRAW_TOKENS_MAX, Draw, Reply},
    },
};
use tokio::time::timeout;

use super::{
    Issuers, Supply, Wallet,
    contents::{Account, Batch, Record, Slot, Usage},
};
use crate::carrier::{Failure, Flow, Route};

/// 4 KB, which a slow lane carries in seconds.
const SLOW_BATCH_TOKENS: u32 = 16;
/// A circuit is replaced well before this, unless the client is offline.
const CALL_PATIENCE: Duration = Duration::from_secs(150);
/// Circuits in a row that may end with nothing gained.
const CIRCUITS_MAX: usize = 4;
/// No honest majority grants more. It bounds the wallet's size.
const TOKENS_MAX: u32 = 1 << 16;

pub(super) struct Round<'a> {
    wallet: &'a Wallet,
    issuers: Issuers,
    circuit: &'a mut Option<Flow>,
    /// What each steward last said, in the order of `issuers`. `None` once it has failed.
    accounts: Vec<Option<draw::Account>>,
}

impl<'a> Round<'a> {
    pub(super) fn new(wallet: &'a Wallet, issuers: Issuers, circuit: &'a mut Option<Flow>) -> Self {
        Self { wallet, issuers, circuit, accounts: Vec::new() }
    }

    pub(super) async fn run(mut self) -> io::Result<Supply> {
        let (stewards, majority) = (self.issuers.all.len(), self.issuers.majority);
        if stewards < majority {
            return Ok(Supply::NotGranted);
        }
        let replies = self.ask((0..stewards).map(|steward| (steward, Vec::new())).collect()).await;
        let refusals = replies.iter().filter(|reply| matches!(reply, Some(None))).count();
        self.accounts = replies.into_iter().map(Option::flatten).collect();
        if stewards - refusals < majority {
            return Ok(Supply::NotGranted);
        }
        if self.left(0..stewards) > 0 && self.wallet.balance().unspent == 0 {
            self.wallet.report(Supply::Drawing).await;
        }
        self.save_accounts(false).await?;
        let (period, saved) = (self.issuers.period, self.wallet.saved.lock().await);
        let old = saved.state().batches.iter().filter(|(_, batch)| batch.period == period);
        let old: Vec<_> = old.map(|(number, batch)| (*number, batch.tokens.len())).collect();
        drop(saved);
        let mut tokens = 0;
        for (number, size) in old {
            self.complete(number).await?;
            tokens += size as u32;
        }
        loop {
            let size = self.left(0..stewards).min(self.batch_tokens());
            tokens += size;
            if size == 0 || tokens > TOKENS_MAX + self.batch_tokens() {
                break;
            }
            let number = self.new_batch(size).await?;
            self.complete(number).await?;
        }
        self.save_accounts(true).await?;
        let answering = self.accounts.iter().flatten().count();
        Ok(if answering >= majority { Supply::Drawn } else { Supply::Unreachable })
    }

    /// How many more tokens a majority of the stewards would sign.
    fn left(&self, stewards: impl Iterator<Item = usize>) -> u32 {
        let accounts = stewards.filter_map(|steward| self.accounts[steward].as_ref());
        self.issuers.agreed(accounts.map(|it| it.allowance.saturating_sub(it.issued)))
    }

    fn batch_tokens(&self) -> u32 {
        let is_slow = self.wallet.carrier.lane().up_rate() < Lane::Desk.up_rate();
        if is_slow { SLOW_BATCH_TOKENS } else { DRAW_TOKENS_MAX as u32 }
    }

    /// Saved before it is sent, so that a draw whose reply is lost can be repeated exactly.
    async fn new_batch(&self, size: u32) -> io::Result<u32> {
        let (wallet, period) = (self.wallet, self.issuers.period);
        let tokens = (0..size).map(|_| Slot::new(wallet.host().random(), Usage::Fresh)).collect();
        let mut saved = wallet.saved.lock().await;
        let number = saved.state().batches.last_key_value().map_or(0, |(last, _)| last + 1);
        let batch = Batch { period, signers: Vec::new(), tokens };
        wallet.record(&mut saved, vec![Record::Batch(number, batch)]).await?;
        Ok(number)
    }

    /// Has every steward that has not signed a batch do so.
    async fn complete(&mut self, number: u32) -> io::Result<()> {
        let mut asked = BTreeSet::new();
        loop {
            let saved = self.wallet.saved.lock().await;
            let Some(batch) = saved.state().batches.get(&number).cloned() else { return Ok(()) };
            drop(saved);
            let (signed, mut others): (Vec<_>, Vec<_>) = (0..self.accounts.len())
                .partition(|steward| batch.signers.contains(&self.issuers.ids[*steward]));
            others.retain(|it| self.accounts[*it].is_some() && !asked.contains(it));
            if others.is_empty() || signed.len() + others.len() < self.issuers.majority {
                return Ok(());
            }
            // One steward goes first, or homes that share a pass could each win a minority.
            others.truncate(if signed.is_empty() { 1 } else { others.len() });
            asked.extend(others.iter().copied());
            self.have_signed(number, batch, others).await?;
        }
    }

    async fn have_signed(&mut self, number: u32, batch: Batch, by: Vec<usize>) -> io::Result<()> {
        let (wallet, host) = (self.wallet, self.wallet.host());
        let keys = by.iter().map(|it| (*it, self.issuers.all[*it].keys.tokens.clone()));
        let keys: Vec<_> = keys.collect();
        let blinding = host.blocking(move || {
            let tokens =
                || batch.tokens.iter().map(|it| (Pass::from_seed(*it.seed).key(), &*it.seed));
            let blinded =
                keys.iter().filter_map(|(steward, key)| Some((*steward, key.blind(tokens())?)));
            blinded.collect::<Vec<_>>()
        });
        let blinded = blinding.await;
        let replies = self.ask(blinded.iter().map(|(to, it)| (*to, it.messages())).collect()).await;
        let mut records = Vec::new();
        by.iter().for_each(|steward| self.accounts[*steward] = None);
        for ((steward, blinded), reply) in blinded.into_iter().zip(replies) {
            let Some(mut account) = reply.flatten() else { continue };
            let (count, signatures) = (blinded.count(), std::mem::take(&mut account.signatures));
            match host.blocking(move || blinded.unblind(&signatures)).await {
                Some(signatures) => {
                    let signer = self.issuers.ids[steward];
                    records.push(Record::Signed { batch: number, signer, signatures });
                }
                // It has no excuse for not signing, and asking on would never end.
                None if account.allowance.saturating_sub(account.issued) >= count => continue,
                None => {}
            }
            self.accounts[steward] = Some(account);
        }
        records.extend(self.account_records(false));
        wallet.record(&mut *wallet.saved.lock().await, records).await
    }

    async fn save_accounts(&self, is_drawn: bool) -> io::Result<()> {
        let is_drawn = is_drawn && self.accounts.iter().flatten().count() >= self.issuers.majority;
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
    async fn ask(&mut self, requests: Vec<(usize, Vec<Bytes>)>) -> Vec<Option<Reply>> {
        let mut replies: Vec<_> = requests.iter().map(|_| Err(CircuitEnded)).collect();
        for _ in 0..CIRCUITS_MAX {
            if self.circuit.is_none() {
                *self.circuit = Some(self.wallet.carrier.private_flow().await);
            }
            let (wallet, flow) = (self.wallet, self.circuit.as_ref().expect("it was just set"));
            let open = requests.iter().zip(&mut replies).filter(|(_, reply)| reply.is_err());
            join_all(open.map(|((steward, blinded), reply)| {
                let asking = ask_one(wallet, flow, &self.issuers.all[*steward], blinded.clone());
                async move { *reply = asking.await }
            }))
            .await;
            if replies.iter().all(Result::is_ok) {
                break;
            }
            *self.circuit = None;
        }
        replies.into_iter().map(|reply| reply.ok().flatten()).collect()
    }
}

struct CircuitEnded;

async fn ask_one(
    wallet: &Wallet,
    flow: &Flow,
    issuer: &Issuer,
    blinded: Vec<Bytes>,
) -> Result<Option<Reply>, CircuitEnded> {
    let Some((draw, channel)) = Draw::new(issuer, &wallet.pass, blinded, &wallet.host().random())
    else {
        return Ok(None);
    };
    let errand = Errand::Draw { steward: issuer.contact.id, draw };
    match timeout(CALL_PATIENCE, flow.call(errand, Route::Any)).await {
        Ok(Ok(delivered)) => Ok(channel.read_reply(&delivered.bytes).filter(|reply| {
            // A permit key that was made for one reporter would mark that reporter's errands.
            reply
                .as_ref()
                .is_none_or(|it| Pass::from_seed(it.permit_seed).key() == issuer.keys.permits)
        })),
        Ok(Err(Failure::Refused { .. })) => Ok(None),
        Ok(Err(Failure::CourierGone)) | Err(_) => Err(CircuitEnded),
    }
}
