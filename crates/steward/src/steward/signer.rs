//! Keeps the steward's list, and saves the roster.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::FutureExt;
use shelf_net::{
    identity::ServerId,
    roster::{List, Shelf, Standing, Tag},
};
use tokio::time::{Instant, sleep};

use super::{Memory, OrderError, Save, Shared, detector::TICK, standings::Sight};

/// An unchanged list is signed again this often, so that clients can tell a wrong clock.
const RENEWAL: Duration = Duration::from_secs(3600);
/// Lists can be fetched again, so they are saved lazily.
const SAVE_GAP: Duration = Duration::from_secs(2);
/// A reporter who has excused a steward's signature asks for it again within this time.
const ABSENCE_MEMORY: Duration = Duration::from_secs(600);

impl Shared {
    pub(super) fn require_caught_up(&self) -> Result<(), OrderError> {
        self.desk.signer().ok_or(OrderError::NotSteward)?;
        let is_seated = self.desk.book(Shelf::Roster, |book| book.is_seated());
        (is_seated && self.desk.caught_up.load(Ordering::Acquire) && self.may_save())
            .then_some(())
            .ok_or(OrderError::CatchingUp)
    }

    /// Our list. A steward that has none starts from whoever any other misses, since a change of
    /// stewards may have taken away half of those who did.
    pub(super) fn own_list(&self) -> Arc<List> {
        self.directory.list_of(&self.id).unwrap_or_else(|| {
            let (known, roster) = (self.directory.known(), self.directory.current());
            let ids = known.table().listings().map(|it| it.member.id());
            let dropped = ids.filter(|id| roster.member(id).is_none()).map(|id| Tag::of(&id));
            let named = known.lists().flat_map(|it| it.list.silent.iter().copied());
            Arc::new(List { silent: dropped.chain(named).collect(), ..List::default() })
        })
    }

    /// Lets `edit` change our list, which is saved before anyone else sees it. The caller holds
    /// `drafting`.
    pub(super) async fn amend(&self, edit: impl FnOnce(&mut List)) -> Result<(), OrderError> {
        let mut list = List::clone(&self.own_list());
        edit(&mut list);
        let signed = list
            .sign(&self.directory.network(), &self.identity, self.host.unix_time())
            .ok_or(OrderError::NotSteward)?;
        let taken = self.directory.only_if_saved(|it| it.take_list(signed.clone())).await;
        self.announce(taken.map_err(|_| OrderError::Disk)?.map_err(|_| OrderError::Full)?);
        Ok(())
    }

    /// Signs the detector's verdicts in batches, so that a raid makes a few lists and not hundreds.
    pub(super) async fn keep_list(self: Arc<Self>) {
        let grace = self.directory.network().grace;
        let (mut signed_at, mut saved_at) = (Instant::now(), Instant::now());
        let mut saved = (!self.started_blank).then(|| self.directory.revision());
        loop {
            sleep(TICK).await;
            let _drafting = self.drafting.lock().await;
            let batch = self.probes.lock().beat(grace) / 2;
            let is_due =
                signed_at.elapsed() >= RENEWAL || self.directory.list_of(&self.id).is_none();
            if self.desk.caught_up.load(Ordering::Acquire)
                && (is_due || signed_at.elapsed() >= batch)
                && self.sign_verdicts(is_due)
            {
                signed_at = Instant::now();
            }
            let revision = Some(self.directory.revision());
            if revision != saved && saved_at.elapsed() >= SAVE_GAP && self.may_save() {
                // A full disk must not hold up repair. After a restart we catch up in any case.
                let _ = self.directory.save().await;
                (saved, saved_at) = (revision, Instant::now());
            }
        }
    }

    /// Says whether there was anything to sign. Such a list could be made again, so it need not be
    /// saved first.
    fn sign_verdicts(&self, is_due: bool) -> bool {
        let (own, network) = (self.own_list(), self.directory.network());
        self.follow_detector(&own);
        let mut silent = self.server_tags(&own);
        silent.extend(self.waiting_tags(&[], &BTreeSet::new()));
        // Stewards matter only where tokens are issued.
        if self.desk.has_grants() {
            let probes = self.probes.lock();
            let absent = network.stewards.iter().filter(|it| {
                probes
                    .was_silent(&it.id, ABSENCE_MEMORY)
                    .unwrap_or_else(|| it.id != self.id && own.is_silent(&it.id))
            });
            silent.extend(absent.map(|it| Tag::of(&it.id)));
        }
        if !is_due && silent == own.silent {
            return false;
        }
        let list = List { silent, backing: own.backing.clone(), ..*own };
        self.log_changes(&own, &list);
        list.sign(&network, &self.identity, self.host.unix_time())
            .map(|it| self.announce(self.directory.take_list(it) != Ok(false)))
            .is_some()
    }

    /// All that our next list should say of the servers, after `own`.
    fn server_tags(&self, own: &List) -> BTreeSet<Tag> {
        let mut detector = self.detector.lock();
        let sight = Sight {
            roster: &self.directory.current(),
            own,
            watched: detector.watched().collect(),
            silent: detector.silent().map(|id| (id, detector.silence_of(&id))).collect(),
            overdue: detector.overdue().collect(),
        };
        let mut tags = self.standings.lock().tags(&sight, Instant::now());
        tags.extend(sight.silent.keys().map(Tag::of));
        let was_named = |id: &_| own.silent.contains(&Tag::of_retiring(id));
        tags.extend(detector.retiring(was_named).iter().map(Tag::of_retiring));
        tags
    }

    fn log_changes(&self, old: &List, new: &List) {
        let watched = Vec::from_iter(self.detector.lock().watched());
        let log = |tag: fn(&ServerId) -> Tag, state: &str| {
            let names = |list: &List, id| list.silent.contains(&tag(id)) && !list.is_waiting(id);
            let named = |by, not_by| {
                watched.iter().filter(|id| names(by, id) && !names(not_by, id)).count()
            };
            let more = named(new, old);
            let fewer = named(old, new);
            if more + fewer > 0 {
                log::info!("{more} more servers are {state}, and {fewer} no longer");
            }
        };
        log(Tag::of, "silent");
        log(Tag::of_retiring, "retiring");
        log(Tag::of_new, "new");
        log(Tag::of_away, "away");
    }

    /// Has the detector watch every server that is admitted, or that we have voted for.
    pub(super) fn follow_detector(&self, own: &List) {
        let news = Some((self.directory.revision(), *self.desk.revision.borrow()));
        if std::mem::replace(&mut *self.followed.lock(), news) != news {
            let standing =
                |id| (id, if own.is_silent(&id) { Standing::Silent } else { Standing::Present });
            self.detector.lock().follow(self.watched().into_keys().map(standing));
        }
    }

    fn announce(&self, was_news: bool) {
        if !was_news {
            log::error!("a newer list of ours exists. Is this steward's key in use elsewhere?");
        }
        self.has_news.notify_one();
    }

    /// A blank steward must still be blank after a restart, and the lists from before 0.6 must
    /// stay until their votes are in the journal.
    fn may_save(&self) -> bool {
        self.memory() != Memory::Blank && !self.needs_old_files.load(Ordering::Acquire)
    }

    /// Has the directory saved with `save`.
    pub(super) fn keep_directory(self: &Arc<Self>, save: Save) {
        let shared = Arc::downgrade(self);
        self.directory.keep_with(Box::new(move |file| {
            let (shared, save) = (shared.upgrade().filter(|it| it.may_save()), save.clone());
            let store = async move {
                let Some(shared) = shared else { return Ok(()) };
                let stored = shared.host.blocking(move || save(&file)).await;
                stored.inspect_err(|error| log::error!("cannot save the roster: {error}"))
            };
            store.boxed()
        }));
    }
}
