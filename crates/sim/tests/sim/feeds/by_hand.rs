//! Proposals, calls and disks that no client or holder of this version would make.

use std::{sync::Arc, time::Duration};

use rand::Rng;
use shelf_format::{
    Pass,
    feed::{FeedSecret, Notice, Pointer, v1},
};
use shelf_net::{
    errand::{Errand, Refusal},
    identity::ServerId,
    notices::{FeedErrand, ReleaseTimes, subject},
    proposals::{Outcome, Place, PostErrand, Proposal, Step, Tally},
    roster::{Directory, House},
    rpc::Peers,
    wire,
};
use shelf_server::{
    courier::Courier,
    notices::{Notices, Stamped, Stored, stored},
    spread::{Arrival, Tell},
};
use shelf_sim::{Cluster, cluster::SimServer};
use shelf_store::Records;
use tokio::time::sleep;

use super::SECOND;

#[derive(Clone)]
pub struct ByHand<'a> {
    pub cluster: &'a Cluster,
    pub feed: &'a FeedSecret,
    pub pass: &'a Pass,
    pub release_times: ReleaseTimes,
    pub courier: Arc<Courier>,
    /// The id of that courier, and the roster by which votes are counted.
    via: (ServerId, Directory),
}

pub fn claim(_release_time: u64) -> Step {
    Step::Claim(Place { since: 0, poster: [0; 16] })
}

pub fn announce(notice: Notice) -> Step {
    Step::Announce { notice, poster: [0; 16] }
}

pub fn holders(cluster: &Cluster) -> Vec<&SimServer> {
    cluster.servers.iter().filter(|it| it.member.house != House::Guard).collect()
}

/// Has `from` push `notice` to `to`, with the stamp of `pass`.
pub async fn tell(from: &SimServer, to: &SimServer, pass: &Pass, notice: &Notice) {
    tell_as(Arrival::Pushed, from, to, pass, notice).await;
}

/// Has `holder` pin `notices`, as if a guard had signed for them.
pub async fn give_pins(cluster: &Cluster, holder: &SimServer, notices: &[Notice]) {
    let guard = cluster.servers.iter().find(|it| it.member.house == House::Guard).unwrap();
    for notice in notices {
        tell_as(Arrival::HandedOver, guard, holder, &cluster.pass, notice).await;
    }
}

/// Notices that know nothing of each other, lowest first.
pub fn branches(feed: &FeedSecret, count: u64) -> Vec<Notice> {
    (1..=count)
        .map(|release_time| feed.notice(&[], release_time, &Pointer::default(), None))
        .collect()
}

async fn tell_as(how: Arrival, from: &SimServer, to: &SimServer, pass: &Pass, notice: &Notice) {
    let stamped = Stamped { stamp: pass.stamp(&subject(notice)), notice: notice.clone() };
    let (peers, tell) =
        (Peers::new(from.machine.host(), from.id()), Tell::<Notices>(vec![stamped], how));
    peers.call(&to.member.contact, &tell, 5 * SECOND).await.unwrap();
}

/// What `holder` tells followers.
pub async fn look_up(holder: &SimServer, feed: &FeedSecret) -> Result<Vec<Notice>, Refusal> {
    let courier = holder.with(|it| it.courier().clone()).unwrap();
    let answer = courier.answer(Errand::Feed(FeedErrand::Lookup(feed.address().id()))).await?;
    Ok(wire::decode(&answer).unwrap())
}

pub fn on_disk(holder: &SimServer) -> Vec<Stored> {
    stored(&open(holder))
}

/// Stops `holder`, and adds a record as version 0.5 wrote it: of kind 0 for a notice, or 2 for a pledge.
pub fn give_old_record(holder: &SimServer, kind: u8, pass: &Pass, notice: &v1::Notice) {
    holder.kill();
    let stamp = pass.stamp(&subject(&notice.clone().into()));
    open(holder).put(vec![wire::encode(&(kind, notice, stamp)).into()]).unwrap();
}

fn open(holder: &SimServer) -> Records {
    Records::open(holder.notice_disk.clone(), &holder.store_key(), [1; 32]).unwrap()
}

impl<'a> ByHand<'a> {
    /// Goes through a courier that keeps no notices.
    pub fn new(cluster: &'a Cluster, feed: &'a FeedSecret) -> Self {
        Self::with(cluster, feed, cluster.courier(), &cluster.servers[2])
    }

    pub fn through(cluster: &'a Cluster, feed: &'a FeedSecret, server: &SimServer) -> Self {
        Self::with(cluster, feed, server.with(|it| it.courier().clone()).unwrap(), server)
    }

    fn with(
        cluster: &'a Cluster,
        feed: &'a FeedSecret,
        courier: Arc<Courier>,
        via: &SimServer,
    ) -> Self {
        let release_times = ReleaseTimes::of(&cluster.network.network, feed.address().id());
        Self {
            cluster,
            feed,
            pass: &cluster.pass,
            release_times,
            courier,
            via: (via.id(), via.directory()),
        }
    }

    pub fn now(&self) -> Duration {
        self.cluster.servers[2].machine.host().unix_time()
    }

    pub fn next_moment(&self) -> u64 {
        self.release_times.next_moment(self.now().as_secs() + 2)
    }

    /// Puts the step that `make` gives for the coming release time.
    pub async fn put(&self, make: impl Fn(u64) -> Step) -> Result<Outcome, Refusal> {
        Ok(self.vote(make(self.release_times.next(self.next_moment()))).await?.0)
    }

    /// What a post would have to merge.
    pub async fn look(&self) -> Result<Vec<Notice>, Refusal> {
        Ok(self.vote(Step::Look).await?.1)
    }

    /// Announces `pointer` after whatever the feed has. Returns its notice if that is confirmed.
    pub async fn try_overwrite(&self, pointer: &Pointer) -> Result<Notice, Refusal> {
        let parents = self.look().await?;
        let notice =
            self.feed.notice(&parents, self.release_times.next(self.next_moment()), pointer, None);
        let (outcome, _) = self.vote(announce(notice.clone())).await?;
        if outcome == Outcome::Agreed { Ok(notice) } else { Err(Refusal::Busy) }
    }

    pub async fn overwrite(&self, pointer: &Pointer) -> Notice {
        self.try_overwrite(pointer).await.unwrap()
    }

    async fn vote(&self, step: Step) -> Result<(Outcome, Vec<Notice>), Refusal> {
        let (moment, nonce) = (self.next_moment(), self.cluster.world.rng().random());
        let proposal = Proposal::new(self.feed, self.pass, step, moment, nonce);
        let ask = |errand| self.courier.answer(Errand::Feed(FeedErrand::Propose(errand)));
        ask(PostErrand::Submit(proposal.clone().into())).await?;
        sleep(Duration::from_secs(moment).saturating_sub(self.now())).await;
        let tally: Tally =
            wire::decode(&ask(PostErrand::Collect { courier: self.via.0, nonce }).await?).unwrap();
        let outcome = tally.count(&proposal, &self.via.1.current()).ok_or(Refusal::Unreachable)?;
        Ok((outcome, tally.notices))
    }
}
