//! F1, F3, F4 and F6: the notices that would outlast a power cut on each holder.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use shelf_format::feed::{FeedId, Notice};
use shelf_net::identity::ServerId;
use shelf_server::notices::{Stamped, Stored};

use super::{Promise, Verdict};
use crate::cluster::SimServer;

/// Four latest notices and four pins.
const OPEN_MAX: usize = 8;
const CLOSINGS_MAX: usize = 8;
const OPERATORS_MIN: usize = 3;

type Digest = [u8; 32];

#[derive(Default)]
pub struct Watch {
    /// Every notice that has been on a disk.
    seen: BTreeMap<Digest, Stamped>,
    /// Each disk at the last look, unless it has been harmed since.
    disks: BTreeMap<ServerId, Vec<Stored>>,
    confirmed: Vec<(Vec<Notice>, Replicas)>,
}

/// The servers that have had a confirmed notice on disk, and have not been harmed since. That asks
/// more than F2, which counts only signers, and is fair while a feed has few enough branches.
#[derive(Clone, Default)]
pub struct Replicas(Rc<RefCell<BTreeSet<ServerId>>>);

impl Replicas {
    pub fn remain(&self) -> bool {
        !self.0.borrow().is_empty()
    }
}

impl Watch {
    /// Compares what is on a disk with what was there at the last look.
    pub fn look(&mut self, server: &SimServer, held: Vec<Stored>) -> [(Promise, Verdict); 3] {
        let stamped = held.iter().map(|it| Stamped { notice: it.notice.clone(), stamp: it.stamp });
        self.seen.extend(stamped.map(|it| (it.notice.digest(), it)));
        for (notices, replicas) in self.confirmed.iter().filter(|it| it.1.remain()) {
            if notices.iter().any(|notice| includes(&held, notice)) {
                replicas.0.borrow_mut().insert(server.id());
            }
        }
        let before = self.disks.insert(server.id(), held).unwrap_or_default();
        let held = self.held_by(&server.id());
        let lost = before.iter().filter(|it| it.is_pin).find(|it| !includes(held, &it.notice));
        let feeds = BTreeSet::from_iter(before.iter().chain(held).map(|it| it.notice.feed()));
        let is_too_large = |feed: &FeedId| {
            let closings = closings(held, *feed).count();
            closings > CLOSINGS_MAX || of(held, *feed).count() - closings > OPEN_MAX
        };
        let has_fallen = |feed: &FeedId| {
            let strictest = |held| closings(held, *feed).min().map_or(u128::MAX, u128::from);
            strictest(held) > strictest(&before)
        };
        let index = server.machine.id().0;
        let unless = |is_broken: bool, what: &str| match is_broken {
            true => Err(format!("server {index} {what}")),
            false => Ok(()),
        };
        [
            (Promise::F1, unless(lost.is_some(), "has neither a notice it signed nor a later one")),
            (Promise::F4, unless(feeds.iter().any(is_too_large), "has too many notices of a feed")),
            (Promise::F6, unless(feeds.iter().any(has_fallen), "has lost its strictest closing")),
        ]
    }

    /// The digests of all notices so far.
    pub fn digests(&self) -> BTreeSet<Digest> {
        self.seen.keys().copied().collect()
    }

    pub fn seen(&self) -> impl Iterator<Item = &Stamped> {
        self.seen.values()
    }

    /// Call after a look at every disk. F1 fails unless three operators have signed for a notice that `fits`.
    pub fn confirm(
        &mut self,
        servers: &[SimServer],
        fits: impl Fn(&Notice) -> bool,
    ) -> (Replicas, Verdict) {
        let is_signed = |it: &Stored| (it.is_pin || it.notice.closed.is_some()) && fits(&it.notice);
        let has = |it: &&SimServer| self.held_by(&it.id()).iter().any(is_signed);
        let (ids, operators): (BTreeSet<_>, BTreeSet<_>) =
            servers.iter().filter(has).map(|it| (it.id(), it.member.operator)).unzip();
        let notices = self.seen().map(|it| it.notice.clone()).filter(&fits).collect();
        let replicas = Replicas(Rc::new(ids.into()));
        self.confirmed.push((notices, replicas.clone()));
        match operators.len() {
            OPERATORS_MIN.. => (replicas, Ok(())),
            count => (replicas, Err(format!("confirmed with {count} operators' disks holding it"))),
        }
    }

    /// Call when a server's disk is wiped or rolled back.
    pub fn harm(&mut self, server: &ServerId) {
        self.disks.remove(server);
        self.confirmed.iter().for_each(|(_, replicas)| _ = replicas.0.borrow_mut().remove(server));
    }

    /// Call when a retired server is switched off. If nobody else has one of its notices, that
    /// stays owed, so that F2 shows the loss.
    pub fn retire(&mut self, leaver: &ServerId) {
        for (_, Replicas(replicas)) in self.confirmed.iter().filter(|it| it.1.0.borrow().len() > 1)
        {
            replicas.borrow_mut().remove(leaver);
        }
    }

    /// F3, for holders that have had time to compare.
    pub fn check_latest(&self, holders: &[&SimServer]) -> Verdict {
        let latest = |server: &SimServer| {
            let latest = self.held_by(&server.id()).iter().filter(|it| it.is_latest);
            BTreeSet::from_iter(latest.map(|it| it.notice.digest()))
        };
        match holders.windows(2).find(|pair| latest(pair[0]) != latest(pair[1])) {
            Some(pair) => {
                let [one, other] = [pair[0], pair[1]].map(|it| it.machine.id().0);
                Err(format!("servers {one} and {other} have different heads"))
            }
            None => Ok(()),
        }
    }

    fn held_by(&self, server: &ServerId) -> &[Stored] {
        self.disks.get(server).map_or(&[], Vec::as_slice)
    }
}

fn includes(held: &[Stored], notice: &Notice) -> bool {
    of(held, notice.feed()).any(|it| it.includes(notice))
}

fn of(held: &[Stored], feed: FeedId) -> impl Iterator<Item = &Notice> {
    held.iter().map(|it| &it.notice).filter(move |it| it.feed() == feed)
}

fn closings(held: &[Stored], feed: FeedId) -> impl Iterator<Item = u64> {
    of(held, feed).filter_map(|it| it.closed)
}
