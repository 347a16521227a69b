//! Random outages, admissions and upgrades, aimed at the holders that have the last post.

use rand::seq::SliceRandom;
use shelf_format::feed::Notice;
use shelf_net::{notices::FeedErrand, proposals::Step, wire};

use super::{old_version::OldServers, *};

const ROUNDS: usize = 4;
/// Each has other acceptors, so that some find a quorum among a bare majority of the holders.
const FEEDS: usize = 4;

/// A feed, and its last confirmed post.
struct Watched {
    feed: FeedSecret,
    confirmed: Option<Ballot>,
}

impl Watched {
    /// Says whether the post was confirmed.
    async fn post(&mut self, cluster: &Cluster, courier: &SimServer) -> bool {
        let (hand, roster) = (through(cluster, &self.feed, courier), courier.directory().current());
        let ballot = Ballot { round: hand.now().as_secs() + 1000, draw: [0; 8] };
        let Ok(claimed) = hand.put_among(&roster, |_| claim(ballot.round)).await else {
            return false;
        };
        let after = claimed.newest.map(|it| it.ballot);
        assert!(after >= self.confirmed, "the acceptors would overrule a confirmed post");
        let notice = |edition| self.feed.notice(ballot, edition, None, &Pointer::default());
        let announce = |edition| Step::Announce { notice: notice(edition), after, poster: [0; 16] };
        let verdict = hand.put_among(&roster, announce).await;
        let is_confirmed = verdict.is_ok_and(|it| it.outcome == Outcome::Agreed);
        self.confirmed = self.confirmed.max(is_confirmed.then_some(ballot));
        is_confirmed
    }

    async fn check(&self, cluster: &Cluster, holder: &SimServer) {
        let lookup = Errand::Feed(FeedErrand::Lookup(self.feed.address().id()));
        if let Ok(answer) = through(cluster, &self.feed, holder).courier.answer(lookup).await {
            let shown = wire::decode::<Option<Notice>>(&answer).unwrap().map(|it| it.ballot);
            assert!(shown >= self.confirmed, "a holder answers without a confirmed post");
        }
    }
}

fn run(seed: u64) {
    World::run(seed, async |world| {
        let ((cluster, _), mut rng) = (found(&world, 36).await, world.rng());
        let (all, mut admitted) = (holders(&cluster), 8);
        let old_share = [0.0, 0.25, 0.5][seed as usize % 3];
        let old = all[..14].iter().copied().filter(|_| rng.random_bool(old_share));
        let old = OldServers::new(&world, old);
        let watch = |_| Watched { feed: new_feed(&world, "Lantern"), confirmed: None };
        let (mut feeds, mut knowing) = (Vec::from_iter((0..FEEDS).map(watch)), Vec::new());
        for _ in 0..ROUNDS {
            let before = admitted;
            let mut order = all[..before].to_vec();
            order.shuffle(&mut rng);
            order.sort_by_key(|it| knowing.contains(&it.id()));
            let ignorant = before - knowing.len();
            let (staying, spare) = match rng.random_range(0..4) {
                _ if (1..before).contains(&ignorant) => (ignorant + rng.random_range(0..2), 1),
                0 | 1 => (before, rng.random_range(1..7)),
                _ => (before / 2 + 1, rng.random_range(0..4)),
            };
            // Enough newcomers for a quorum, if the hand-over lets them vote.
            admitted = all.len().min(before + (before + 2).saturating_sub(2 * staying) + spare);
            order[staying..].iter().for_each(|it| it.kill());
            let upgraded = order.iter().filter(|it| old.has(it) && rng.random_bool(0.2));
            upgraded.for_each(|it| old.upgrade(it));
            admit(&cluster, all[before..admitted].iter().map(|it| it.member)).await;
            let mut running = [&order[..staying], &all[before..admitted]].concat();
            running.iter().filter(|it| !it.is_running()).for_each(|it| it.restart());
            sleep(3 * cluster.plan.grace).await;
            for holder in running.iter().filter(|it| !old.has(it)) {
                join_all(feeds.iter().map(|it| it.check(&cluster, holder))).await;
            }
            if staying == before {
                running.drain(..(admitted - 2) / 2).for_each(SimServer::kill);
                sleep(3 * cluster.plan.grace).await;
            }
            if let Some(courier) = running.iter().find(|it| it.member.house == House::Courier)
                && join_all(feeds.iter_mut().map(|it| it.post(&cluster, courier)))
                    .await
                    .contains(&true)
            {
                knowing = running.iter().map(|it| it.id()).collect();
            }
        }
        all[..admitted].iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        let confirmed = join_all(feeds.iter_mut().map(|it| it.post(&cluster, all[1]))).await;
        assert_eq!(confirmed, [true; FEEDS], "posts fail although every holder is back");
    });
}

/// `SEEDS` asks for more.
#[test]
fn no_confirmed_post_is_lost_through_outages_admissions_and_upgrades() {
    let seeds = std::env::var("SEEDS").map_or(20, |count| count.parse().unwrap());
    (0..seeds).for_each(run);
}
