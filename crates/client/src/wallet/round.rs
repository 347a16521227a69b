//! One round of drawing: win bundles for the places that are free, and have their batches signed.

use std::{collections::BTreeSet, io, ops::Range, time::Duration};

use bytes::Bytes;
use shelf_format::Pass;
use shelf_net::{
    time::sleep,
    token::{
        Issuer,
        bundle::{Ballot, BundleName, Claim},
        draw::{self, Draw},
    },
};

use super::{
    DrawState, Wallet,
    batch::{self, BlindBatch, Seed},
    batch_tokens,
    circuit::DrawCircuit,
    contents::{Account, Batch, Record},
    holdings::Issuers,
};

/// No honest majority grants more. It bounds the wallet's size.
const TOKENS_MAX: u32 = 1 << 16;
/// How long a home that has one vote for a bundle is left to get the others.
const HEAD_START: Duration = Duration::from_secs(10);
/// After so many lost races, the places of a lost bundle are left for the next round.
const LOSSES_MAX: usize = 64;

pub(super) struct Round<'a> {
    wallet: &'a Wallet,
    issuers: Issuers,
    circuit: &'a mut DrawCircuit,
    /// In the order of `issuers`.
    heard: Vec<Heard>,
    /// The places that this home has, or has tried for in this round.
    passed: Vec<Range<u32>>,
    losses: usize,
}

/// What a steward last said.
enum Heard {
    /// It is asked nothing more in this round.
    Nothing,
    /// With the bundles that were drawn before the pass was stopped.
    NotGranted(Vec<BundleName>),
    Account(draw::Account),
}

/// What the stewards that answer say about one place.
#[derive(Clone, Copy, PartialEq)]
enum Prospect {
    Free,
    /// Another home has a vote for it, but a majority would still give it to us.
    Contested,
    Drawn,
    Unavailable,
}

impl<'a> Round<'a> {
    pub(super) fn new(wallet: &'a Wallet, issuers: Issuers, circuit: &'a mut DrawCircuit) -> Self {
        let heard = issuers.all.iter().map(|_| Heard::Nothing).collect();
        Self { wallet, issuers, circuit, heard, passed: Vec::new(), losses: 0 }
    }

    /// Draws all that is due. It ends early, as [`DrawState::Drawing`], if the stewards change.
    pub(super) async fn draw(mut self) -> io::Result<DrawState> {
        let (stewards, majority) = (self.issuers.all.len(), self.issuers.majority);
        if stewards < majority {
            return Ok(DrawState::NotGranted);
        }
        self.greet((0..stewards).collect()).await;
        let refusals = self.heard.iter().filter(|it| matches!(it, Heard::NotGranted(_))).count();
        if stewards - refusals < majority {
            self.complete_own().await?;
            return Ok(DrawState::NotGranted);
        }
        self.save(Vec::new(), false).await?;
        if self.has_majority() && self.issuers.period == self.wallet.period() {
            self.wallet.report(DrawState::Drawing).await;
        }
        self.complete_own().await?;
        let mut has_waited = false;
        while self.is_current() {
            let prospects = self.prospects();
            let is_wanted =
                |it: &Prospect| *it == Prospect::Free || has_waited && *it == Prospect::Contested;
            if let Some(start) = prospects.iter().position(is_wanted) {
                let most = batch_tokens(self.wallet.carrier.lane());
                let run = prospects[start..].iter().take(most).take_while(|it| is_wanted(it));
                self.take(start as u32..(start + run.count()) as u32, None).await?;
            } else if prospects.contains(&Prospect::Contested) {
                sleep(HEAD_START).await;
                self.greet(self.answering().collect()).await;
                has_waited = true;
            } else {
                let is_drawn = self.has_majority();
                self.save(Vec::new(), is_drawn).await?;
                return Ok(if is_drawn { DrawState::Drawn } else { DrawState::Unreachable });
            }
        }
        Ok(DrawState::Drawing)
    }

    /// Completes the batches that it has, and those that a later copy of this home drew.
    async fn complete_own(&mut self) -> io::Result<()> {
        let own = self.own_bundles_elsewhere().await;
        self.complete_all().await?;
        for name in own {
            self.take(name.places(), Some(name)).await?;
        }
        Ok(())
    }

    /// Has these stewards sign what the others have. No other steward hears of it.
    pub(super) async fn top_up(mut self, stewards: Vec<usize>) -> io::Result<()> {
        self.greet(stewards).await;
        self.save(Vec::new(), false).await?;
        self.complete_all().await?;
        self.save(Vec::new(), self.is_current()).await
    }

    async fn greet(&mut self, stewards: Vec<usize>) {
        self.ask(stewards.into_iter().map(|it| (it, Vec::new())).collect(), None).await;
    }

    fn account(&self, steward: usize) -> Option<&draw::Account> {
        if let Heard::Account(account) = &self.heard[steward] { Some(account) } else { None }
    }

    fn accounts(&self) -> impl Iterator<Item = &draw::Account> + Clone {
        (0..self.heard.len()).filter_map(|it| self.account(it))
    }

    fn answering(&self) -> impl Iterator<Item = usize> {
        (0..self.heard.len()).filter(|it| !matches!(self.heard[*it], Heard::Nothing))
    }

    fn has_majority(&self) -> bool {
        self.accounts().count() >= self.issuers.majority
    }

    fn is_current(&self) -> bool {
        self.wallet.issuers(self.issuers.period).ids == self.issuers.ids
    }

    /// For each place that some steward grants or has given out.
    fn prospects(&self) -> Vec<Prospect> {
        let last = |it: &draw::Account| it.taken.last().map_or(0, |it| it.end).max(it.allowance);
        let len = self.accounts().map(last).max().unwrap_or(0).min(TOKENS_MAX) as usize;
        let (mut votes, mut is_taken) = (vec![0; len], vec![false; len]);
        for account in self.accounts() {
            let taken = cover(&account.taken, len);
            for (place, is_its) in taken.into_iter().enumerate() {
                votes[place] += usize::from(!is_its && place < account.allowance as usize);
                is_taken[place] |= is_its;
            }
        }
        let passed = cover(&self.passed, len);
        let prospect =
            |at: usize| match (votes[at] >= self.issuers.majority && !passed[at], is_taken[at]) {
                (true, false) => Prospect::Free,
                (true, true) => Prospect::Contested,
                (false, true) => Prospect::Drawn,
                (false, false) => Prospect::Unavailable,
            };
        (0..len).map(prospect).collect()
    }

    /// The bundles that this home's seed gives and that it lacks, as when it is an older backup.
    async fn own_bundles_elsewhere(&self) -> Vec<BundleName> {
        let (pass, period) = (self.wallet.pass.key(), self.issuers.period);
        let saved = self.wallet.saved.lock().await;
        let Some(seed) = saved.state().seeds.get(&(pass, period)) else { return Vec::new() };
        let claims = saved.state().batches_of(pass, period).filter_map(|it| it.1.claim.as_ref());
        let mut tags = BTreeSet::from_iter(claims.map(|it| it.slot.tag));
        let names = self.heard.iter().flat_map(|it| match it {
            Heard::Nothing => &[][..],
            Heard::NotGranted(names) | Heard::Account(draw::Account { marks: names, .. }) => names,
        });
        let is_own = |it: &BundleName| batch::seed_of(seed, &it.places(), it.tag).is_some();
        let own = names.filter(|it| is_own(it) && tags.insert(it.tag));
        own.copied().collect()
    }

    /// The batch is saved before it is sent, so that a draw whose reply is lost can be repeated.
    /// An `earlier` bundle is made again for the stewards of its time, whose keys it names.
    async fn take(&mut self, places: Range<u32>, earlier: Option<BundleName>) -> io::Result<()> {
        let (wallet, period, issuers) =
            (self.wallet, self.issuers.period, self.issuers.all.clone());
        let seed =
            wallet.saved.lock().await.state().seeds.get(&(wallet.pass.key(), period)).cloned();
        let seed = seed.unwrap_or_else(|| Seed::new(wallet.host().random()));
        let seed = earlier.and_then(|it| batch::seed_of(&seed, &places, it.tag)).unwrap_or(seed);
        self.passed.push(places.clone());
        let directory = wallet.carrier.directory();
        let (roster, network) = (directory.current(), directory.network());
        let make = move || {
            let make = |issuers: &[Issuer]| batch::make(&seed, period, places.clone(), issuers);
            let again = earlier.and_then(|name| {
                let sets = Issuer::all_ever(&roster, &network, period);
                sets.iter().find_map(|it| batch::fit(make(it).0, name))
            });
            again.map_or_else(|| make(&issuers), |it| (it, Vec::new()))
        };
        let (batch, mut blinded) = wallet.host().blocking(make).await;
        // A faster lane may have drawn this bundle first.
        let batch = Batch { owner: Some(wallet.pass.key()), ..batch };
        let parts = batch.parts(batch_tokens(wallet.carrier.lane()));
        if parts.len() > 1 {
            blinded.clear();
        }
        let mut saved = wallet.saved.lock().await;
        let numbers = (saved.state().next_number()..).take(parts.len());
        let records = numbers.clone().zip(&parts).flat_map(|(number, it)| it.records(number));
        let records = records.collect();
        wallet.record(&mut saved, records).await?;
        drop(saved);
        for number in numbers {
            self.complete(number, std::mem::take(&mut blinded)).await?;
        }
        Ok(())
    }

    async fn complete_all(&mut self) -> io::Result<()> {
        let (pass, period) = (self.wallet.pass.key(), self.issuers.period);
        let saved = self.wallet.saved.lock().await;
        let numbers = Vec::from_iter(saved.state().batches_of(pass, period).map(|it| it.0));
        drop(saved);
        for number in numbers {
            self.complete(number, Vec::new()).await?;
        }
        // The stewards may all have been restored.
        let saved = self.wallet.saved.lock().await;
        let own = saved.state().batches_of(pass, period).map(|it| it.1);
        let old = own.filter(|it| it.claim.is_none() && self.issuers.owe(it));
        self.passed.push(0..old.map(|it| it.tokens.len() as u32).sum());
        Ok(())
    }

    /// Wins a batch's bundle, and has every steward sign that has not. A new batch comes `blinded`.
    async fn complete(&mut self, number: u32, blinded: Vec<Option<BlindBatch>>) -> io::Result<()> {
        let batch = self.wallet.saved.lock().await.state().batches.get(&number).cloned();
        let Some(mut batch) = batch.filter(|_| self.is_current()) else { return Ok(()) };
        if batch.claim.is_some() {
            self.vote(number, &mut batch, !blinded.is_empty()).await?;
            if !self.issuers.have_voted_for(&batch) {
                return Ok(());
            }
            self.passed.push(batch.places());
        }
        let (mut blinded, mut requests) = (blinded.into_iter(), Vec::new());
        for (steward, issuer) in self.issuers.all.iter().enumerate() {
            let (made, account) = (blinded.next().flatten(), self.account(steward));
            if matches!(self.heard[steward], Heard::Nothing) {
                continue;
            }
            if !batch.signers.contains(&issuer.key_id()) {
                let (batch, issuer) = (batch.clone(), issuer.clone());
                let blind = move || made.or_else(|| BlindBatch::new(&batch, &issuer));
                requests.push((steward, self.wallet.host().blocking(blind).await));
            } else if batch.claim.is_some() && account.is_some_and(|it| !has_taken(it, &batch)) {
                // It has lost its ledger, and is only shown the bundle.
                requests.push((steward, None));
            }
        }
        self.sign(number, batch, requests).await
    }

    /// One steward goes first, or homes that share a pass could each get a minority.
    async fn vote(&mut self, number: u32, batch: &mut Batch, is_new: bool) -> io::Result<()> {
        let votes = |batch: &Batch| batch.claim.as_ref().map_or(0, |it| it.votes.len());
        let looks_free = |round: &Self, batch: &Batch, steward| {
            round
                .account(steward)
                .is_some_and(|it| batch.places().end <= it.allowance && !has_taken(it, batch))
        };
        let mut order = Vec::from_iter(self.answering());
        order.sort_by_key(|it| !looks_free(self, batch, *it));
        let (mut may_have_votes, mut has_lost) = (!is_new && order.len() < self.heard.len(), false);
        for steward in order.into_iter().take(if votes(batch) == 0 { usize::MAX } else { 0 }) {
            let looked_free = looks_free(self, batch, steward);
            self.ask_votes(vec![steward], number, batch).await?;
            if looked_free && votes(batch) == 0 && looks_free(self, batch, steward) {
                // It has no excuse.
                self.heard[steward] = Heard::Nothing;
            }
            may_have_votes |= matches!(self.heard[steward], Heard::Nothing);
            has_lost = looked_free && self.account(steward).is_some_and(|it| has_taken(it, batch));
            if votes(batch) > 0 || has_lost {
                break;
            }
        }
        if votes(batch) == 0 && !may_have_votes {
            // Whoever was quicker may have taken only some of the places.
            if has_lost && self.losses < LOSSES_MAX {
                self.losses += 1;
                self.passed.retain(|it| *it != batch.places());
            }
            return self.save(vec![Record::Dropped(number)], false).await;
        }
        // A new steward may need the vote of one that knew its forerunner.
        let mut had = 0;
        while had < votes(batch) && !self.issuers.have_voted_for(batch) {
            had = votes(batch);
            let lacks = |it: &usize| !batch.has_vote_of(&self.issuers.all[*it]);
            self.ask_votes(self.answering().filter(lacks).collect(), number, batch).await?;
        }
        Ok(())
    }

    async fn ask_votes(
        &mut self,
        of: Vec<usize>,
        number: u32,
        batch: &mut Batch,
    ) -> io::Result<()> {
        let requests = of.into_iter().map(|it| (it, Vec::new())).collect();
        let records = Vec::from_iter(self.ask_about(number, batch, requests).await);
        if records.is_empty() { Ok(()) } else { self.save(records, false).await }
    }

    async fn sign(
        &mut self,
        number: u32,
        mut batch: Batch,
        requests: Vec<(usize, Option<BlindBatch>)>,
    ) -> io::Result<()> {
        if requests.is_empty() {
            return Ok(());
        }
        let messages = |(to, it): &(_, Option<BlindBatch>)| {
            (*to, it.as_ref().map_or_else(Vec::new, BlindBatch::messages))
        };
        let messages = requests.iter().map(messages).collect();
        let mut records = Vec::from_iter(self.ask_about(number, &mut batch, messages).await);
        for (steward, blinded) in requests {
            let (signer, account) = (self.issuers.ids[steward], self.account(steward));
            let signatures = account.map(|it| it.signatures.clone()).filter(|it| !it.is_empty());
            let Some((blinded, signatures)) = blinded.zip(signatures) else { continue };
            let may_lack =
                batch.claim.as_ref().is_none_or(|it| it.slot.pieces_for(signer).is_none());
            match self.wallet.host().blocking(move || blinded.unblind(signatures, may_lack)).await {
                Some(signatures) => {
                    records.push(Record::Signed { batch: number, signer, signatures })
                }
                None => self.heard[steward] = Heard::Nothing,
            }
        }
        records
            .extend((!batch.is_issued && batch.claim.is_some()).then_some(Record::Issued(number)));
        self.save(records, false).await
    }

    /// Sends a batch's claim, and adds the votes in the replies. Returns their record, if any are new.
    async fn ask_about(
        &mut self,
        number: u32,
        batch: &mut Batch,
        requests: Vec<(usize, Vec<Bytes>)>,
    ) -> Option<Record> {
        let stewards = Vec::from_iter(requests.iter().map(|it| it.0));
        self.ask(requests, batch.claim.clone().map(|it| (it, batch.first))).await;
        let claim = batch.claim.as_mut()?;
        let ballot =
            Ballot { period: batch.period, pass: self.wallet.pass.key(), mark: claim.slot.name() };
        let had = claim.votes.len();
        for steward in stewards {
            let (id, vote) = (
                self.issuers.all[steward].contact.id,
                self.account(steward).and_then(|it| it.vote),
            );
            let is_new = claim.vote_of(&id).is_none();
            claim
                .votes
                .extend(vote.filter(|it| is_new && ballot.is_signed(&id, it)).map(|it| (id, it)));
        }
        (claim.votes.len() > had).then(|| Record::Claim(number, claim.clone()))
    }

    /// Saves `records`, and what the stewards last said.
    async fn save(&self, mut records: Vec<Record>, is_drawn: bool) -> io::Result<()> {
        let (pass, period) = (self.wallet.pass.key(), self.issuers.period);
        let prospects = self.prospects();
        for (steward, id) in self.issuers.ids.iter().enumerate() {
            let Some(account) = self.account(steward) else { continue };
            let taken = cover(&account.taken, prospects.len()).into_iter().zip(&prospects);
            let is_issued = |(is_its, prospect): &(bool, &Prospect)| {
                if self.has_majority() { **prospect == Prospect::Drawn } else { *is_its }
            };
            let (allowance, issued) = (account.allowance, taken.filter(is_issued).count() as u32);
            let permit_seed = account.permit_seed.into();
            let account = Account { pass, period, allowance, issued, permit_seed, is_drawn };
            records.push(Record::Account(*id, account));
        }
        self.wallet.record(&mut *self.wallet.saved.lock().await, records).await
    }

    /// Sends each steward its blinded tokens, and notes what it says.
    async fn ask(&mut self, requests: Vec<(usize, Vec<Bytes>)>, claim: Option<(Claim, u32)>) {
        if requests.is_empty() {
            return;
        }
        let (wallet, issuers) = (self.wallet, &self.issuers.all);
        let make = |(steward, blinded): &(usize, Vec<Bytes>)| {
            let (issuer, seed) = (&issuers[*steward], wallet.host().random());
            let draw = Draw::new(issuer, &wallet.pass, claim.clone(), blinded.clone(), &seed);
            Some((issuer.contact.id, draw?))
        };
        for ((steward, _), answer) in requests.iter().zip(self.circuit.ask(&requests, make).await) {
            // A permit key that was made for one reporter would mark that reporter's errands.
            let is_listed = |it: &draw::Account| {
                Pass::from_seed(it.permit_seed).key() == issuers[*steward].keys.permits
            };
            self.heard[*steward] = match answer.and_then(|(channel, it)| channel.read_reply(&it)) {
                Some(Some(it)) if it.allowance == 0 && !it.marks.is_empty() => {
                    Heard::NotGranted(it.marks)
                }
                Some(Some(account)) if is_listed(&account) => Heard::Account(account),
                Some(None) => Heard::NotGranted(Vec::new()),
                _ => Heard::Nothing,
            };
        }
    }
}

fn has_taken(account: &draw::Account, batch: &Batch) -> bool {
    let places = batch.places();
    account.taken.iter().any(|it| it.start < places.end && places.start < it.end && !it.is_empty())
}

/// For each of the first `len` places, whether one of `runs` has it.
fn cover(runs: &[Range<u32>], len: usize) -> Vec<bool> {
    let mut covered = vec![false; len];
    for run in runs {
        let run = run.start as usize..len.min(run.end as usize);
        covered.get_mut(run).unwrap_or_default().fill(true);
    }
    covered
}
