//! Turns orders and the detector's verdicts into signed, saved lists.

use std::{
    io,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use shelf_net::roster::{Draft, DraftError, NetworkFile, Poll, SignedList, Standing};
use tokio::time::{Instant, sleep};

use super::{Order, OrderError, Save, Shared, detector::TICK, switch::Readiness};

/// An unchanged list is signed again this often, so that clients can tell a wrong clock.
const RENEWAL: Duration = Duration::from_secs(3600);
/// Other stewards' lists can be fetched again, so they are saved lazily.
const SAVE_GAP: Duration = Duration::from_secs(2);
/// Lets each step of a vote reach the other stewards before the next.
const VOTE_GAP: Duration = Duration::from_secs(1);
/// A silent guard keeps its place in clients' lists, so those that never return must go in the end.
const REVOKE_AFTER: Duration = Duration::from_secs(30 * 24 * 3600);
/// The part of that which we must have timed ourselves, in case our date is wrong.
const REVOKE_TIMED_MIN: Duration = Duration::from_secs(3600);

impl Shared {
    pub(super) async fn order(
        &self,
        orders: Vec<Order>,
    ) -> Result<Vec<Result<(), OrderError>>, OrderError> {
        let carry_out = |draft: &mut Draft| {
            orders.into_iter().map(|it| it.carry_out(draft, &self.id, &self.directory)).collect()
        };
        let outcomes = self.amend(carry_out).await?;
        // This drops the applications that were granted.
        let _ = self.edit_records(|_| ()).await;
        Ok(outcomes)
    }

    /// Lets `edit` change our list. A changed list is saved before anyone else sees it.
    pub(super) async fn amend<T>(
        &self,
        edit: impl FnOnce(&mut Draft) -> T,
    ) -> Result<T, OrderError> {
        if self.directory.network().steward(&self.id).is_none() {
            return Err(DraftError::NotSteward.into());
        }
        if !self.caught_up.load(Ordering::Acquire) {
            return Err(OrderError::CatchingUp);
        }
        let save = self.save.lock().await;
        let mut draft = self.draft(self.own_list().as_ref());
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

    /// Takes the steps that follow from others' lists: a newcomer's first list, and our votes.
    pub(super) async fn keep_voting(self: Arc<Self>) {
        let next_vote = || {
            let NetworkFile { network, lists } = self.directory.to_file();
            Poll::new(&network, &lists).advance(&self.identity, self.host.unix_time())
        };
        loop {
            sleep(VOTE_GAP).await;
            if next_vote().is_some() || (self.own_list().is_none() && self.is_newcomer()) {
                let vote = |draft: &mut Draft| next_vote().map(|vote| draft.set_vote(vote));
                let _ = self.amend(vote).await;
            }
        }
    }

    /// Signs the detector's verdicts in batches, so that a raid makes a few lists and not hundreds.
    pub(super) async fn keep_list(self: Arc<Self>) {
        let grace = self.directory.network().grace;
        let (mut signed_at, mut saved_at) = (Instant::now(), Instant::now());
        let (mut saved, mut readiness) = (self.directory.revision(), Readiness::default());
        loop {
            sleep(TICK).await;
            let save = self.save.lock().await;
            let batch = self.probes.lock().beat(grace) / 2;
            if self.caught_up.load(Ordering::Acquire)
                && signed_at.elapsed() >= batch
                && self.sign_verdicts(signed_at.elapsed() >= RENEWAL, &mut readiness)
            {
                signed_at = Instant::now();
            }
            let revision = self.directory.revision();
            if revision != saved && saved_at.elapsed() >= SAVE_GAP {
                // A full disk must not hold up repair. After a restart we catch up in any case.
                let _ = self.store(&save, self.directory.to_file()).await;
                (saved, saved_at) = (revision, Instant::now());
            }
        }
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
        let mut draft = self.draft(Some(&own));
        match switches.then(|| draft.switch_over()) {
            Some(Ok(())) => log::info!("voting to switch the network over"),
            Some(Err(error)) => log::error!("cannot vote to switch the network over: {error}"),
            None => {}
        }
        draft.judge(|id, old| verdicts.get(id).copied().unwrap_or(old));
        moves.iter().for_each(|to| draft.complete_move(to));
        self.revoke_the_long_silent(&own, &mut draft);
        let Ok(list) = draft.sign(&self.directory.network(), &self.identity) else { return false };
        self.announce(list);
        if !verdicts.is_empty() {
            let silent = verdicts.values().filter(|verdict| **verdict == Standing::Silent).count();
            log::info!("{silent} servers went silent and {} returned", verdicts.len() - silent);
        }
        true
    }

    fn revoke_the_long_silent(&self, own: &SignedList, draft: &mut Draft) {
        let (detector, now) = (self.detector.lock(), Instant::now());
        for id in own.silent_before(self.host.unix_time().saturating_sub(REVOKE_AFTER)) {
            if detector.distrust().is_none()
                && detector.unanswered_for(&id, now) >= REVOKE_TIMED_MIN
            {
                log::info!("revoking a server that has been silent for a month");
                draft.set_standing(&id, Standing::Stranger);
            }
        }
    }

    fn draft(&self, own: Option<&SignedList>) -> Draft {
        let now = self.host.unix_time();
        match own {
            Some(own) => own.amend(now),
            None if self.is_newcomer() => Draft::copying(&self.directory.current(), now),
            None => {
                let mut draft = Draft::first(now);
                // A new network starts switched over. An empty list has room for the vote.
                let _ = self.directory.current().is_empty().then(|| draft.switch_over());
                draft
            }
        }
    }

    /// Whether we became a steward after the founding.
    fn is_newcomer(&self) -> bool {
        let network = self.directory.network();
        network.steward(&self.id).is_some_and(|slot| slot >= network.founders().len())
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
