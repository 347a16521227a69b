//! Brings every notice to every holder: pushed once an acceptor has it, and compared now and then.

use std::{collections::BTreeSet, future::ready, sync::Arc, time::Duration};

use futures::future::join_all;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use serde::{Deserialize, Serialize};
use shelf_net::{
    host::Pool,
    identity::Contact,
    notices::holders,
    roster::House,
    rpc::{Call, CallError, Router},
};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::{
    Notices, Stamped,
    board::{BUCKETS, ShortDigest},
    keepers::{Answer, Past},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Lets notices travel together, and bounds the rate of calls.
const PUSH_INTERVAL: Duration = Duration::from_millis(100);
/// Calls that wait for a silent server. Past this, comparing makes up for what is not pushed.
const PUSHES_MAX: usize = 256;
/// The wall clock can jump, so it is read at least this often while something is due.
const CLOCK_CHECK: Duration = Duration::from_secs(5);
const COMPARE_INTERVAL_MAX: Duration = Duration::from_secs(60);
const PULLS_AT_ONCE: usize = 4;
/// Rival closings that one comparison looks into.
const DISPUTES_MAX: usize = 16;
/// In one call. A bucket of the fullest board has about 220.
const NOTICES_MAX: usize = 512;

/// Hands over new notices.
#[derive(Serialize, Deserialize)]
pub struct Tell(pub Vec<Stamped>);

/// Asks for a digest of each bucket. A server that started empty gives none until it has caught up.
#[derive(Serialize, Deserialize)]
pub struct Summary;

/// Asks what a server's disk has been through, and for a digest of each bucket.
#[derive(Serialize, Deserialize)]
pub(super) struct Recall;

/// Asks for the notices of one bucket, apart from those that the caller has.
#[derive(Serialize, Deserialize)]
pub struct Pull {
    pub bucket: u8,
    pub known: BTreeSet<ShortDigest>,
}

impl Call for Tell {
    const KIND: u8 = 61;
    type Reply = ();
}

impl Call for Summary {
    const KIND: u8 = 62;
    type Reply = Vec<ShortDigest>;
}

impl Call for Recall {
    const KIND: u8 = 100;
    type Reply = (Past, Vec<ShortDigest>);
}

impl Call for Pull {
    const KIND: u8 = 63;
    type Reply = Vec<Stamped>;
}

pub(super) fn routes(notices: &Arc<Notices>, router: &mut Router) {
    let this = notices.clone();
    router.route::<Tell>(move |peer, Tell(mut offered)| {
        let this = this.clone();
        offered.truncate(NOTICES_MAX);
        async move { this.take_in(offered, peer, true).await }
    });
    let (node, had_notices) = (notices.node.clone(), notices.node.board.lock().feeds() > 0);
    router.route::<Summary>(move |_, Summary| {
        let mut board = node.board.lock();
        ready(if board.is_caught_up || had_notices { board.summary() } else { Vec::new() })
    });
    let this = notices.clone();
    router.route::<Recall>(move |_, Recall| {
        let past = this.past.lock().clone();
        ready((past, this.node.board.lock().summary()))
    });
    let node = notices.node.clone();
    router.route::<Pull>(move |_, Pull { bucket, known }| {
        let board = node.board.lock();
        let lacking = board.bucket(bucket).filter(|it| !known.contains(&it.digest()));
        ready(lacking.take(NOTICES_MAX).cloned().collect::<Vec<_>>())
    });
}

impl Notices {
    /// Shows each notice at its edition, and passes on each new one at once.
    pub(super) async fn push(self: Arc<Self>) {
        let pushes = Arc::new(Semaphore::new(PUSHES_MAX));
        loop {
            let (unsent, next_due) = {
                let mut board = self.node.board.lock();
                board.advance(self.now());
                (board.take_unsent(), board.next_due())
            };
            for batch in unsent.chunks(NOTICES_MAX) {
                self.tell_neighbours(Arc::new(Tell(batch.to_vec())), &pushes);
            }
            if !unsent.is_empty() {
                sleep(PUSH_INTERVAL).await;
            }
            let wait = next_due.map_or(Duration::MAX, |due| {
                Duration::from_secs(due).saturating_sub(self.node.host.unix_time()).min(CLOCK_CHECK)
            });
            let _ = timeout(wait, self.changed.notified()).await;
        }
    }

    /// Compares with a random holder about once a period.
    pub(super) async fn reconcile(self: Arc<Self>) {
        let mut rng = self.node.host.rng();
        let interval = self.period().min(COMPARE_INTERVAL_MAX);
        loop {
            sleep(rng.random_range(interval / 2..interval * 3 / 2)).await;
            if let Some(peer) = self.others().choose(&mut rng) {
                // The next round makes up for a failure.
                let _ = self.pull_from(peer).await;
            }
        }
    }

    /// Says whether `peer` had a summary to compare with.
    async fn pull_from(self: &Arc<Self>, peer: &Contact) -> Result<bool, CallError> {
        let theirs = self.node.peers.call(peer, &Summary, CALL_TIMEOUT).await?;
        if theirs.is_empty() {
            return Ok(false);
        }
        self.copy_from(peer, theirs).await.map(|()| true)
    }

    /// Copies the notices of `peer`, and says what they are worth.
    pub(super) async fn recall_from(self: &Arc<Self>, peer: &Contact) -> Result<Answer, CallError> {
        match self.node.peers.call(peer, &Recall, CALL_TIMEOUT).await {
            Ok((past, theirs)) => self.copy_from(peer, theirs).await.map(|()| Answer::Said(past)),
            Err(CallError::Unsupported) => Ok(match self.pull_from(peer).await? {
                true => Answer::Old,
                false => Answer::Said(Past::default()),
            }),
            Err(error) => Err(error),
        }
    }

    /// Takes in the buckets in which the summary of `peer` differs.
    async fn copy_from(
        self: &Arc<Self>,
        peer: &Contact,
        theirs: Vec<ShortDigest>,
    ) -> Result<(), CallError> {
        let (peers, board) = (&self.node.peers, &self.node.board);
        if theirs.len() != BUCKETS {
            return Err(CallError::Malformed);
        }
        let ours = board.lock().summary();
        let differing: Vec<u8> =
            (0..=u8::MAX).filter(|at| ours[usize::from(*at)] != theirs[usize::from(*at)]).collect();
        let mut rivals = Vec::new();
        for buckets in differing.chunks(PULLS_AT_ONCE) {
            let pull = |bucket: &u8| {
                let known = board.lock().bucket(*bucket).map(Stamped::digest).collect();
                let pull = Pull { bucket: *bucket, known };
                async move { peers.call(peer, &pull, CALL_TIMEOUT).await }
            };
            let mut found = Vec::new();
            for reply in join_all(buckets.iter().map(pull)).await {
                found.extend(reply?.into_iter().take(NOTICES_MAX));
            }
            rivals.extend(found.iter().filter(|it| self.rival_of(&it.notice).is_some()).cloned());
            if rivals.len() > DISPUTES_MAX {
                rivals.shuffle(&mut self.node.host.rng());
                rivals.truncate(DISPUTES_MAX);
            }
            let is_news = board.lock().is_caught_up;
            self.take_in(found, peer.id, is_news).await;
        }
        join_all(rivals.into_iter().map(|rival| self.dispute(rival, peer.id))).await;
        Ok(())
    }

    /// The holders 1, 2, 4 and so on places further in the roster. So a notice reaches all in few
    /// steps and by many ways, over connections that stay open.
    fn tell_neighbours(self: &Arc<Self>, tell: Arc<Tell>, pushes: &Arc<Semaphore>) {
        let all = holders(&self.node.directory.current());
        let own = all.iter().position(|member| member.id() == self.node.id).unwrap_or(0);
        for step in (0..usize::BITS).map(|bit| 1 << bit).take_while(|step| *step < all.len()) {
            let Ok(turn) = pushes.clone().try_acquire_owned() else { return };
            let (this, tell, to) = (self.clone(), tell.clone(), all[(own + step) % all.len()]);
            self.node.host.spawn(Pool::Work, async move {
                let _ = this.node.peers.call(&to.contact, &*tell, CALL_TIMEOUT).await;
                drop(turn);
            });
        }
    }

    /// The other present holders. A guard calls none (R10).
    pub(super) fn others(&self) -> Vec<Contact> {
        let roster = self.node.directory.current();
        let is_holder = roster.admitted(&self.node.id).is_some_and(|me| me.house != House::Guard);
        let all = holders(&roster).into_iter().map(|member| member.contact);
        all.filter(|peer| is_holder && peer.id != self.node.id).collect()
    }
}
