//! Turns orders and the detector's verdicts into signed, saved lists.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::{Ballots, Draft, DraftError, FrontPageProposal, NetworkFile, SignedList, Standing},
    rpc::{CallError, Peers},
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    AmISilent, Memory, Order, OrderError, Records, Save, Shared, detector::TICK, switch::Readiness,
};
use crate::{gossip, version::Version};

/// How long an order waits for another node's answer.
pub(super) const ORDER_PATIENCE: Duration = Duration::from_secs(2);
/// An unchanged list is signed again this often, so that clients can tell a wrong clock.
const RENEWAL: Duration = Duration::from_secs(3600);
/// Other stewards' lists can be fetched again, so they are saved lazily.
const SAVE_GAP: Duration = Duration::from_secs(2);
/// A reporter who has excused a steward's signature asks for it again within this time.
const ABSENCE_MEMORY: Duration = Duration::from_secs(600);
/// The part of a month of silence that we must have timed ourselves, in case the date is wrong.
const REVOKE_TIMED_MIN: Duration = Duration::from_secs(3600);

impl Shared {
    pub(super) async fn order(
        &self,
        orders: Vec<Order>,
    ) -> Result<Vec<Result<(), OrderError>>, OrderError> {
        self.require_caught_up()?;
        self.note_orders(&orders).await.map_err(|_| OrderError::Disk)?;
        let orders = join_all(orders.into_iter().map(|it| self.hold_back_if_old(it))).await;
        let orders = join_all(orders.into_iter().map(|it| self.wait_for_move(it))).await;
        let names_front_page = orders.iter().any(|it| matches!(it, Order::FrontPage(_)));
        let outdated = join_all(orders.iter().map(|it| self.admits_old_server(it))).await;
        let withdrawn = self.withdrawn_elsewhere(&orders).await;
        let revoked = BTreeSet::from_iter(orders.iter().filter_map(|order| match order {
            Order::Revoke(id) => Some(*id),
            _ => None,
        }));
        let may_propose = !revoked.is_empty() && !self.hears_older_steward().await;
        let admitted = orders.iter().filter_map(|order| match order {
            Order::Admit(member) | Order::Approve(member) => Some(member.id()),
            _ => None,
        });
        let admitted = (!orders.is_empty()).then(|| BTreeSet::from_iter(admitted));
        let carry_out = |draft: &mut Draft| {
            let ballots = Ballots::of(&self.directory);
            let changes = &self.records.lock().changes;
            let carry_out = |(order, is_outdated): (Order, bool)| match order {
                _ if is_outdated => Err(OrderError::Outdated),
                Order::Approve(it)
                    if withdrawn.contains(&it) || changes.is_withdrawn(&it, None, &ballots) =>
                {
                    Err(OrderError::Withdrawn)
                }
                _ => order.carry_out(draft, &self.id, &self.directory, &ballots, may_propose),
            };
            orders.into_iter().zip(outdated).map(carry_out).collect()
        };
        let outcomes = self.amend(carry_out).await?;
        if names_front_page {
            self.vote_for_proposed_page().await;
        }
        let dismiss = |it: &mut Records| {
            // One may have been noted while the order waited.
            it.unordered.retain(|it| !revoked.contains(&it.id()));
            it.queue.prune(&self.directory, self.own_list().as_ref(), self.host.unix_time());
            it.queue.dismiss_granted(|id| admitted.as_ref().is_none_or(|it| it.contains(id)));
        };
        let _ = self.edit_records(dismiss).await;
        Ok(outcomes)
    }

    /// A server that answers only at its old address stays listed there, as after an approval.
    /// Otherwise its next answer would count as a move back, and the new address would be forgotten.
    async fn wait_for_move(&self, order: Order) -> Order {
        let Order::Admit(member) = order else { return order };
        let listed = self.own_list().and_then(|it| Some(it.member(&member.id())?.contact));
        let moves = listed.is_some_and(|it| it != member.contact);
        let may_dial = self.directory.network().may_dial(member.contact.address);
        if !(moves && may_dial) || self.probes.lock().is_silent(&member.id()) {
            return order;
        }
        // Peers of its own, or this would end the probes' connection to the old address.
        let peers = Peers::new(self.host.clone(), self.id);
        match timeout(ORDER_PATIENCE, Version::of(&member.contact, &peers)).await {
            Ok(Some(_)) => order,
            _ => Order::Approve(member),
        }
    }

    /// A steward on 0.4 that was down at a proposal would second it as an admission.
    pub(super) async fn revoke_for_older_stewards(&self) {
        if self.own_list().is_some_and(|it| it.proposes_a_revocation())
            && self.hears_older_steward().await
        {
            // If it fails, it is tried again.
            let _ = self.amend(Draft::make_revocations).await;
        }
    }

    /// Whether a steward answers that runs 0.4 or older, where `second` shows no proposal to revoke.
    pub(super) async fn hears_older_steward(&self) -> bool {
        let network = self.directory.network();
        let is_up = |it: &&Contact| it.id != self.id && !self.probes.lock().is_silent(&it.id);
        let ask = |steward| self.peers.call(steward, &AmISilent, ORDER_PATIENCE);
        join_all(network.stewards.iter().filter(is_up).map(ask))
            .await
            .contains(&Err(CallError::Unsupported))
    }

    /// Turns our proposal into a vote, which version 0.4 can read, if the present page can spare
    /// ours. The others are asked after we have proposed, so two of us cannot count on each other.
    async fn vote_for_proposed_page(&self) {
        let network = self.directory.network();
        let ask = async |steward: &Contact| {
            let swap = gossip::swap(&self.directory, &self.peers, steward);
            let is_level = timeout(ORDER_PATIENCE, swap).await.ok()?.ok()?.level;
            network.steward(&steward.id).filter(|_| is_level)
        };
        let heard = join_all(network.stewards.iter().filter(|it| it.id != self.id).map(ask)).await;
        let heard = Vec::from_iter(heard.into_iter().flatten());
        // If it fails, the proposal stands.
        let _ = self
            .amend(|draft| self.follow_front_page(draft, &Ballots::of(&self.directory), &heard))
            .await;
    }

    fn follow_front_page(&self, draft: &mut Draft, ballots: &Ballots, heard: &[usize]) {
        let records = self.records.lock();
        let proposal = records.front_page_opposed.as_ref().zip(records.front_page_wanted.as_ref());
        let proposal =
            proposal.map(|(opposed, wanted)| FrontPageProposal { opposed, wanted, heard });
        // The order that made the proposal has reported any error.
        let _ = draft.follow_front_page(ballots, &self.id, proposal);
    }

    /// Saves what our later lists must know of these orders.
    async fn note_orders(&self, orders: &[Order]) -> io::Result<()> {
        let note = |records: &mut Records| {
            for order in orders {
                match order {
                    Order::Admit(member) => records.changes.overrule(&member.id()),
                    Order::Revoke(id) => records.unordered.retain(|it| it.id() != *id),
                    Order::FrontPage(wanted) => {
                        let in_force = self.directory.current().front_page().map(Vec::from);
                        records.front_page_opposed = Some(in_force.unwrap_or_default());
                        records.front_page_wanted = Some(wanted.clone().unwrap_or_default());
                    }
                    _ => {}
                }
            }
        };
        let mut noted = self.records.lock().clone();
        note(&mut noted);
        if noted != *self.records.lock() {
            self.edit_records(note).await?;
        }
        Ok(())
    }

    /// Lets `edit` change our list. A changed list is saved before anyone else sees it.
    pub(super) async fn amend<T>(
        &self,
        edit: impl FnOnce(&mut Draft) -> T,
    ) -> Result<T, OrderError> {
        self.require_caught_up()?;
        let save = self.save.lock().await;
        let mut draft = self.draft();
        let outcome = edit(&mut draft);
        if draft.is_amended() {
            let mut file = self.directory.to_file();
            let list = draft.sign(&file.network, &self.identity)?;
            file.lists.retain(|other| other.steward() != list.steward());
            file.lists.push(list.clone());
            self.store(&save, file).await.map_err(|_| OrderError::Disk)?;
            self.announce(list);
        }
        Ok(outcome)
    }

    fn require_caught_up(&self) -> Result<(), OrderError> {
        self.directory.network().steward(&self.id).ok_or(DraftError::NotSteward)?;
        self.caught_up.load(Ordering::Acquire).then_some(()).ok_or(OrderError::CatchingUp)
    }

    /// Signs the detector's verdicts in batches, so that a raid makes a few lists and not hundreds.
    pub(super) async fn keep_list(self: Arc<Self>) {
        let grace = self.directory.network().grace;
        let (mut signed_at, mut saved_at) = (Instant::now(), Instant::now());
        let mut saved = (!self.started_blank).then(|| self.directory.revision());
        let (mut followed, mut readiness) = (None, Readiness::default());
        loop {
            sleep(TICK).await;
            let save = self.save.lock().await;
            let batch = self.probes.lock().beat(grace) / 2;
            let mut has_news = false;
            if self.caught_up.load(Ordering::Acquire) && signed_at.elapsed() >= batch {
                let seen = (self.directory.revision(), self.absent_stewards(), self.returned());
                has_news = followed.replace(seen.clone()) != Some(seen);
                if self.sign_verdicts(signed_at.elapsed() >= RENEWAL, &mut readiness)
                    || (has_news && self.sign_what_follows())
                {
                    signed_at = Instant::now();
                }
            }
            let revision = Some(self.directory.revision());
            // A blank steward must still be blank after a restart.
            if revision != saved && saved_at.elapsed() >= SAVE_GAP && self.memory() != Memory::Blank
            {
                // A full disk must not hold up repair. After a restart we catch up in any case.
                let _ = self.store(&save, self.directory.to_file()).await;
                (saved, saved_at) = (revision, Instant::now());
            }
            drop(save);
            if has_news {
                let agreed = self.directory.agreed_front_page().map(Option::unwrap_or_default);
                let is_settled = |it: &mut Vec<u8>| agreed.is_some_and(|agreed| agreed != *it);
                let review = |it: &mut Records| {
                    it.front_page_opposed.take_if(is_settled);
                    self.review_unordered(it);
                };
                let _ = self.edit_records(review).await;
            }
        }
    }

    /// Signs what the others' lists, or the passing of a month, call for. Says whether there was any.
    fn sign_what_follows(&self) -> bool {
        if self.own_list().is_none() && self.directory.current().is_empty() {
            return false;
        }
        let draft = self.draft();
        draft.is_amended() && self.sign(draft)
    }

    /// Says whether there was anything to sign.
    fn sign_verdicts(&self, renew: bool, readiness: &mut Readiness) -> bool {
        let mut verdicts = self.detector.lock().verdicts();
        let moves = self.probes.lock().take_moves();
        let Some(own) = self.own_list() else { return false };
        let switches = self.should_switch_over(&own, readiness);
        if switches || own.is_switched_over() {
            self.keep_old_servers_out(&own, &mut verdicts);
        }
        if !renew && !switches && verdicts.is_empty() && moves.is_empty() {
            return false;
        }
        let mut draft = self.draft();
        match switches.then(|| draft.switch_over()) {
            Some(Ok(())) => log::info!("voting to switch the network over"),
            Some(Err(error)) => log::error!("cannot vote to switch the network over: {error}"),
            None => {}
        }
        draft.judge(|id, old| verdicts.get(id).copied().unwrap_or(old));
        if !moves.is_empty() {
            let ballots = Ballots::of(&self.directory);
            for to in &moves {
                draft.complete_move(to);
                draft.forget_old_address(to, &ballots, &self.id);
            }
        }
        if !self.sign(draft) {
            return false;
        }
        if !verdicts.is_empty() {
            let silent = verdicts.values().filter(|verdict| **verdict == Standing::Silent).count();
            log::info!("{silent} servers went silent and {} returned", verdicts.len() - silent);
        }
        true
    }

    /// Our next list, with all that a majority has decided and without what has expired.
    fn draft(&self) -> Draft {
        let (ballots, now) = (Ballots::of(&self.directory), self.host.unix_time());
        let mut draft = Draft::next(&ballots, &self.id, now);
        self.follow_front_page(&mut draft, &ballots, &[]);
        draft.set_absent(&self.absent_stewards());
        self.take_back_unordered(&mut draft, &ballots);
        let records = self.records.lock();
        records.changes.take_back(&mut draft, &ballots);
        // Our own clock alone must not be able to end anything.
        let month_ago = records.calendar.month_ago(now.min(self.directory.signed_at()));
        drop(records);
        draft.expire_alternates(month_ago);
        draft.release_revocations(&ballots, month_ago);
        if let Some(own) = self.own_list() {
            self.revoke_the_long_silent(&own, month_ago, &mut draft);
        }
        draft
    }

    /// The stewards that have lately been down. It matters only where tokens are issued.
    fn absent_stewards(&self) -> Vec<ServerId> {
        let Some(own) = self.own_list().filter(|it| !it.issuer().is_empty()) else {
            return Vec::new();
        };
        let (network, probes) = (self.directory.network(), self.probes.lock());
        let is_absent = |id: &ServerId| {
            probes.was_silent(id, ABSENCE_MEMORY).unwrap_or_else(|| own.reports_absent(id))
        };
        network.stewards.iter().map(|it| it.id).filter(is_absent).collect()
    }

    /// A silent guard keeps its place in clients' lists, so those that never return must go in the end.
    fn revoke_the_long_silent(&self, own: &SignedList, month_ago: u64, draft: &mut Draft) {
        let (detector, now) = (self.detector.lock(), Instant::now());
        for id in own.silent_before(month_ago) {
            if detector.distrust().is_none()
                && detector.unanswered_for(&id, now) >= REVOKE_TIMED_MIN
            {
                log::info!("revoking a server that has been silent for a month");
                draft.set_standing(&id, Standing::Stranger);
            }
        }
    }

    /// Signs a list that could be made again, and so need not be saved first.
    fn sign(&self, draft: Draft) -> bool {
        let signed = draft.sign(&self.directory.network(), &self.identity);
        signed.map(|list| self.announce(list)).is_ok()
    }

    fn announce(&self, list: SignedList) {
        if self.directory.adopt(list) == Ok(false) {
            log::error!("a newer list of ours exists. Is this steward's key in use elsewhere?");
        }
        self.follow(self.own_list().as_ref());
        self.probes.lock().wake_all();
    }

    async fn store(&self, save: &Save, file: NetworkFile) -> io::Result<()> {
        let save = save.clone();
        let stored = self.host.blocking(move || save(&file)).await;
        stored.inspect_err(|error| log::error!("cannot save the lists: {error}"))
    }
}
