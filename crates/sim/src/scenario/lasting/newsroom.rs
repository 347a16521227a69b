//! Posts and closings from several machines, and the follower that comes last.

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::BTreeSet,
    time::Duration,
};

use futures::future::join_all;
use rand::{Rng, seq::SliceRandom};
use shelf_client::{
    Feeds,
    feeds::{Post, PostError, Posted, Settings},
};
use shelf_format::{
    FileKey,
    feed::{FeedSecret, Link, Notice, Pointer},
};
use shelf_net::{lane::Lane, notices::subject};
use shelf_server::notices::{Stamped, Stored};
use tokio::time::{sleep, timeout};

use super::{Bug, Must, Play, Promise, one_of, reporters::Session, within};
use crate::{
    Cluster,
    check::{entries::Ledger, notices::Replicas},
    scenario::stage::HANG,
};

/// A reporter then gives up, and switches the machine off.
const PATIENCE: Duration = Duration::from_secs(45);
/// FEED5's minute, after a release time and a start.
const FOLLOWING: Duration = Duration::from_secs(120);
/// Holders compare their notices at least this often.
const COMPARING: Duration = Duration::from_secs(180);

pub struct Newsroom {
    secret: FeedSecret,
    ledger: RefCell<Ledger>,
    story: OnceCell<FileKey>,
    titles: Cell<usize>,
}

impl Newsroom {
    pub fn new(cluster: &Cluster) -> Self {
        let secret = FeedSecret::new(cluster.world.rng().random(), "Lantern");
        let secret = secret.expect("the name is sound");
        Self { secret, ledger: Default::default(), story: OnceCell::new(), titles: 0.into() }
    }
}

impl Play<'_> {
    /// Every entry names this file.
    pub(super) fn set_story(&self, key: FileKey) {
        self.newsroom.story.get_or_init(|| key);
    }

    /// Up to three machines post at once. One may pay with the reporter's tokens.
    pub(super) async fn post(&self, must: Must) {
        let post = async |machine| {
            sleep(Duration::from_millis(self.rng().random_range(0..2000))).await;
            match machine == 0 && self.has_tokens_to_spare() && self.rng().random() {
                true => self.post_from(self.owners_home(), must).await,
                false => self.post_from(self.unlimited_home(), must).await,
            }
        };
        join_all((0..one_of(&mut self.rng(), &[1, 1, 2, 3])).map(post)).await;
    }

    /// One machine closes the feed, or two at once, whether or not it is closed already.
    pub(super) async fn close(&self, must: Must) {
        let close = async |_| {
            let last = self.newsroom.ledger.borrow().last();
            let trusted = one_of(&mut self.rng(), &[None, None, None, Some(last / 2)]);
            let trusted = trusted.filter(|_| self.stage.bug.is_none());
            let (home, known) = (self.unlimited_home(), self.notices.borrow().digests());
            let closed = timeout(patience(must), self.close_from(&home, trusted)).await;
            self.stage.say(format!("closing after {trusted:?}: {closed:?}"));
            match closed {
                Ok(Ok(closed)) => {
                    let is_new = |it: &Notice| !known.contains(&it.digest());
                    let replicas = self.replicas_of(|it| {
                        it.closed.is_some_and(|it| it <= closed.number)
                            && (is_new(it) || it.edition <= closed.edition)
                    });
                    self.newsroom.ledger.borrow_mut().confirm_closing(closed.number, replicas);
                    self.stage.count(|it| it.closings += 1);
                }
                _ if must == Must::Try => {}
                _ => self.fail(Promise::Service, format!("a closing failed: {closed:?}")),
            }
        };
        join_all((0..one_of(&mut self.rng(), &[1, 1, 2])).map(close)).await;
    }

    pub(super) fn may_be_closed(&self) -> bool {
        self.newsroom.ledger.borrow().may_be_closed()
    }

    /// After one more post, a new follower must list everything, and all holders must agree.
    pub(super) async fn judge_feeds(&self) {
        // A second post puts a merge behind the newest page.
        for _ in 0..if self.is_calm.get() { 1 } else { self.rng().random_range(1..=2) } {
            self.post_from(self.unlimited_home(), Must::Succeed).await;
        }
        self.replay_notices().await;
        let home = self.reader();
        let feeds =
            Feeds::start(&home, Settings { front_page: false, ..Settings::for_lane(Lane::Reader) });
        feeds.follow(&self.newsroom.secret.address()).expect("it follows nothing else");
        let verdicts = || {
            let (ledger, feed) = (self.newsroom.ledger.borrow(), &feeds.feeds()[0]);
            let mut stories = feeds.stories();
            self.stage.bug.inspect(|bug| bug.after_following(&mut stories));
            let numbers = if self.is_calm.get() { ledger.check_numbers(&stories) } else { Ok(()) };
            [
                (Promise::F2, ledger.check_list(&stories, feed.closed)),
                (Promise::Closing, ledger.check_closing(&stories, feed.closed)),
                (Promise::F5, numbers),
            ]
        };
        let _ = within(FOLLOWING, || verdicts().into_iter().try_for_each(|it| it.1)).await;
        let listed = feeds.stories().into_iter().map(|it| (it.number, it.title, it.disowned));
        self.stage.say(format!("a new follower lists {:?}", Vec::from_iter(listed)));
        verdicts().into_iter().for_each(|(promise, verdict)| self.stage.judge(promise, verdict));
        self.stage.count(|it| it.forks = self.newsroom.ledger.borrow().shared_numbers());
        drop(home);

        let have_equal_notices = || {
            self.look_at_notices();
            // That look ends with the planted loss, which the holder may mend before the next.
            // Only F3 may gain from seeing it at once.
            if self.has_bug(Bug::ForgetsNotices) {
                let holder = self.holders()[0];
                let _not_judged = self.notices.borrow_mut().look(holder, holder.notices_on_disk());
            }
            self.notices.borrow().check_latest(&self.holders())
        };
        self.stage.judge(Promise::F3, within(COMPARING, have_equal_notices).await);
    }

    pub(super) fn look_at_notices(&self) {
        for holder in self.holders() {
            let mut held = holder.notices_on_disk();
            if self.has_bug(Bug::KeepsEveryNotice) {
                let kept = |Stamped { notice, stamp }| Stored {
                    notice,
                    stamp,
                    is_latest: false,
                    is_pin: false,
                };
                held.extend(self.notices.borrow().seen().cloned().map(kept));
            }
            let verdicts = self.notices.borrow_mut().look(holder, held);
            verdicts.into_iter().for_each(|(promise, it)| self.stage.judge(promise, it));
        }
        if self.has_bug(Bug::ForgetsNotices) {
            self.holders()[0].wipe_notices();
        }
    }

    async fn post_from(&self, home: Session, must: Must) {
        let Newsroom { secret, ledger, story, titles } = &self.newsroom;
        titles.update(|count| count + 1);
        let title = format!("Story {}", titles.get());
        let key = story.get().expect("it is published first").clone();
        ledger.borrow_mut().begin(&title, &key);
        let (known, was_closed) = (self.notices.borrow().digests(), ledger.borrow().closed_at());
        let post = Post { title: title.clone(), key, replaces: None, copies: 1 };
        let feeds = start_feeds(&home);
        let posted = timeout(patience(must), feeds.post_standing_out(secret, post, true)).await;
        self.stage.say(format!("post of {title:?}: {posted:?}"));
        match posted {
            Ok(Ok(Posted { number, edition: release_time, .. })) => {
                let replicas = self
                    .replicas_of(|it| it.edition >= release_time && !known.contains(&it.digest()));
                let number = if self.has_bug(Bug::RepeatsNumbers) { 1 } else { number };
                ledger.borrow_mut().confirm(&title, number, replicas);
                self.stage.count(|it| it.posts += 1);
                if was_closed.is_some() && must == Must::Succeed {
                    self.fail(Promise::Closing, "a closed feed took a post".to_owned());
                }
            }
            Ok(Err(PostError::Closed)) if self.may_be_closed() => {}
            _ if must == Must::Try => {}
            _ => self.fail(Promise::Service, format!("a post failed: {posted:?}")),
        }
    }

    async fn close_from(&self, home: &Session, trusted: Option<u64>) -> Result<Posted, PostError> {
        let (Newsroom { secret, ledger, .. }, feeds) = (&self.newsroom, start_feeds(home));
        let closing = feeds.prepare_closing(secret, trusted).await?;
        // Only amid worse faults may a closing stand by less than its owner meant.
        let endorsed: BTreeSet<_> = match self.is_calm.get() {
            true => ledger.borrow().titles_up_to(trusted.unwrap_or(u64::MAX)),
            false => {
                let entries = feeds.endorsed(secret, &closing).await.entries;
                entries.into_iter().map(|it| it.1.title).collect()
            }
        };
        self.stage.say(format!("a closing stands by {endorsed:?}"));
        ledger.borrow_mut().begin_closing(endorsed);
        feeds.close_as(secret, &closing).await
    }

    fn replicas_of(&self, fits: impl Fn(&Notice) -> bool) -> Replicas {
        self.look_at_notices();
        let (replicas, verdict) =
            self.notices.borrow_mut().confirm(&self.stage.cluster.servers, fits);
        self.stage.judge(Promise::F1, verdict);
        replicas
    }

    /// One holder tells two others of every notice that there has been, in any order.
    async fn replay_notices(&self) {
        let (mut holders, rng) = (self.holders(), &mut self.rng());
        let mut notices = Vec::from_iter(self.notices.borrow().seen().cloned());
        if rng.random_ratio(1, 4) || self.has_bug(Bug::KeepsEveryNotice) {
            notices.extend(self.thiefs_notices());
        }
        holders.shuffle(rng);
        for holder in &holders[1..3] {
            notices.shuffle(rng);
            for notice in &notices {
                holders[0].tell(holder, notice.clone()).await;
                let verdicts = self.notices.borrow_mut().look(holder, holder.notices_on_disk());
                verdicts.into_iter().for_each(|(promise, it)| self.stage.judge(promise, it));
            }
        }
        self.look_at_notices();
    }

    /// For another feed, more rival posts than a holder may keep, and perhaps as many closings.
    fn thiefs_notices(&self) -> Vec<Stamped> {
        let (cluster, rng) = (&self.stage.cluster, &mut self.rng());
        let secret = FeedSecret::new(rng.random(), "Stolen").expect("the name is sound");
        let past = cluster.servers[0].machine.host().unix_time().as_secs() - 100;
        let key = self.newsroom.story.get().expect("it is published first");
        let notice = |number| {
            let (release_time, keys) = (past + rng.random_range(0..50), key.clone().into());
            let pointer = Pointer::default().advanced(Link { number, edition: release_time, keys });
            match number {
                ..=12 => secret.notice(&[], release_time, &pointer, None),
                _ => secret.closing(release_time, number, &pointer),
            }
        };
        let count = one_of(&mut self.rng(), &[12, 24]);
        let stamped = |notice| Stamped { stamp: cluster.pass.stamp(&subject(&notice)), notice };
        (1..=count).map(notice).map(stamped).collect()
    }
}

fn start_feeds(home: &Session) -> Feeds {
    Feeds::start(home, Settings { front_page: false, ..Settings::for_lane(Lane::Desk) })
}

fn patience(must: Must) -> Duration {
    if must == Must::Succeed { HANG } else { PATIENCE }
}
