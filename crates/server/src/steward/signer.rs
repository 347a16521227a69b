//! Turns orders and the lookout's verdicts into signed, saved lists.

use std::{
    io,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use shelf_net::roster::{Draft, NetworkFile, SignedList, Standing};
use tokio::time::{Instant, sleep};

use super::{Order, OrderError, Save, Shared, lookout::TICK};

/// An unchanged list is signed again this often, so that clients can tell a wrong clock.
const RENEWAL: Duration = Duration::from_secs(3600);
/// Other stewards' lists can be fetched again, so they are saved lazily.
const SAVE_GAP: Duration = Duration::from_secs(2);
/// A silent guard keeps its place in clients' lists, so those that never return must go in the end.
const REVOKE_AFTER: Duration = Duration::from_secs(30 * 24 * 3600);
/// The part of that which we must have timed ourselves, in case our date is wrong.
const REVOKE_WITNESSED: Duration = Duration::from_secs(3600);

impl Shared {
    pub(super) async fn order(&self, order: Order) -> Result<(), OrderError> {
        if !self.caught_up.load(Ordering::Acquire) {
            return Err(OrderError::CatchingUp);
        }
        let save = self.save.lock().await;
        let own = self.own_list();
        let mut draft = self.draft(own.as_ref());
        order.carry_out(&mut draft, own.as_ref(), &self.directory)?;
        if draft.is_amended() {
            let list = draft.sign(&self.directory.network(), &self.identity)?;
            let mut file = self.directory.to_file();
            file.lists.retain(|other| other.steward() != list.steward());
            file.lists.push(list.clone());
            self.store(&save, file).await.map_err(|_| OrderError::Disk)?;
            self.announce(list);
        }
        Ok(())
    }

    /// Signs the lookout's verdicts in batches, so that a raid makes a few lists and not hundreds.
    pub(super) async fn keep_list(self: Arc<Self>) {
        let grace = self.directory.network().grace;
        let (mut signed_at, mut saved_at) = (Instant::now(), Instant::now());
        let mut saved = self.directory.revision();
        loop {
            sleep(TICK).await;
            let save = self.save.lock().await;
            let batch = self.probes.lock().beat(grace) / 2;
            if self.caught_up.load(Ordering::Acquire)
                && signed_at.elapsed() >= batch
                && self.sign_verdicts(signed_at.elapsed() >= RENEWAL)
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
    fn sign_verdicts(&self, renew: bool) -> bool {
        let verdicts = self.lookout.lock().verdicts();
        let Some(own) = self.own_list().filter(|_| renew || !verdicts.is_empty()) else {
            return false;
        };
        let mut draft = self.draft(Some(&own));
        draft.judge(|id, old| verdicts.get(id).copied().unwrap_or(old));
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
        let (lookout, now) = (self.lookout.lock(), Instant::now());
        for id in own.silent_before(self.host.unix_time().saturating_sub(REVOKE_AFTER)) {
            if lookout.doubt().is_none() && lookout.unanswered_for(&id, now) >= REVOKE_WITNESSED {
                log::info!("revoking a server that has been silent for a month");
                draft.set_standing(&id, Standing::Stranger);
            }
        }
    }

    fn draft(&self, own: Option<&SignedList>) -> Draft {
        let now = self.host.unix_time();
        own.map_or_else(|| Draft::first(now), |own| own.amend(now))
    }

    fn announce(&self, list: SignedList) {
        if self.directory.adopt(list) != Ok(true) {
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
