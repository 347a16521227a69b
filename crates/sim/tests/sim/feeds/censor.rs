//! A censor with every key searches for the fewest servers whose loss hides a story.
//!
//! A copy is lost with any one of its stripes, and a stripe with all holders of 9 of its columns.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use futures::TryStreamExt;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use shelf_client::feeds::Post;
use shelf_format::{BlockAddress, COLUMNS, FileKey, PARITY_COLUMNS, Pass, StripeName};
use shelf_net::{
    errand::Errand,
    identity::{Contact, Identity, ServerId},
    lane::Lane,
    notices::FeedErrand,
    placement,
    proposals::seats,
    roster::{self, House, Member, Network, Roster},
    wire,
};
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::sleep;

use super::{SECOND, User, new_feed, post, wait_for};

/// The holders of each column, as places in the roster.
type Stripe = Vec<Vec<usize>>;

const ROUNDS: usize = 20_000;

fn holders(roster: &Roster, ids: &[ServerId], stripe: StripeName) -> Stripe {
    let place = |member: &&Member| ids.binary_search(&member.id()).unwrap();
    let column = |column| {
        let position = BlockAddress { stripe, column }.position();
        placement::holders(roster.ring(), position).iter().map(place).collect()
    };
    (0..COLUMNS as u8).map(column).collect()
}

/// The servers to add to those taken so as to lose one of `stripes`. `noise` varies the choice.
fn cheapest_loss(stripes: &[Stripe], taken: &[u32], noise: f64, rng: &mut StdRng) -> Vec<usize> {
    let loss = |stripe: &Stripe| {
        let mut columns: Vec<_> =
            stripe.iter().map(|it| (it, rng.random_range(0.0..=noise))).collect();
        let (mut servers, mut total) = (Vec::new(), 0.0);
        for _ in 0..=PARITY_COLUMNS {
            let cost = |(column, noise): &(&Vec<usize>, f64)| {
                column.iter().filter(|it| taken[**it] == 0 && !servers.contains(*it)).count() as f64
                    + noise
            };
            let best = (0..columns.len())
                .min_by(|a, b| cost(&columns[*a]).total_cmp(&cost(&columns[*b])))
                .unwrap();
            total += cost(&columns[best]);
            servers.extend(columns.swap_remove(best).0);
        }
        (total, servers)
    };
    stripes.iter().map(loss).min_by(|a, b| a.0.total_cmp(&b.0)).unwrap().1
}

/// The smallest set found that loses every copy. It chooses afresh for a few copies at a time,
/// and anneals.
fn search(copies: &[Vec<Stripe>], servers: usize, rng: &mut StdRng) -> BTreeSet<usize> {
    let (mut chosen, mut size) = (vec![Vec::new(); copies.len()], usize::MAX);
    let mut best: Option<BTreeSet<usize>> = None;
    for round in 0..ROUNDS {
        let (mut next, mut order) = (chosen.clone(), Vec::from_iter(0..copies.len()));
        order.shuffle(rng);
        order.truncate(if round == 0 { copies.len() } else { rng.random_range(1..=2) });
        order.iter().for_each(|copy| next[*copy].clear());
        let mut taken = vec![0; servers];
        next.iter().flatten().for_each(|server: &usize| taken[*server] += 1);
        for copy in order {
            next[copy] = cheapest_loss(&copies[copy], &taken, rng.random_range(0.1..1.5), rng);
            next[copy].iter().for_each(|server| taken[*server] += 1);
        }
        let next_size = taken.iter().filter(|count| **count > 0).count();
        let heat = 1.0 - round as f64 / ROUNDS as f64;
        if next_size as f64 <= size as f64 - heat * rng.random::<f64>().ln() {
            (chosen, size) = (next, next_size);
        }
        if best.as_ref().is_none_or(|best| size < best.len()) {
            best = Some(chosen.iter().flatten().copied().collect());
        }
    }
    best.unwrap()
}

fn sorted_ids(roster: &Roster) -> Vec<ServerId> {
    Vec::from_iter(roster.members().map(Member::id).collect::<BTreeSet<_>>())
}

/// The fewest servers found that hide a story of `stacks` stacks, on a roster alone.
fn cost(servers: u16, copies: usize, stacks: usize, seed: u64) -> usize {
    let mut rng = StdRng::seed_from_u64(seed);
    let steward = Identity::from_seed(rng.random());
    let contact = |identity: &Identity, port| Contact {
        id: ServerId::of(identity),
        address: SocketAddr::from(([127, 0, 0, 1], port)),
    };
    let member = |at: u16| {
        Member::new(
            contact(&Identity::from_seed(rng.random()), at + 2),
            House::ALL[usize::from(at % 3)],
            rng.random(),
        )
    };
    let members: Vec<_> = (0..servers).map(member).collect();
    let (network, pass) =
        (Network::new(vec![contact(&steward, 1)], 20 * SECOND, true), Pass::from_seed([0; 32]));
    let roster = roster::found(network, [&steward], &members, pass.key(), Duration::ZERO)
        .unwrap()
        .directory()
        .current();
    let ids = sorted_ids(&roster);
    let mut copy =
        || (0..3 * stacks).map(|_| holders(&roster, &ids, StripeName(rng.random()))).collect();
    let copies: Vec<_> = (0..copies).map(|_| copy()).collect();
    search(&copies, ids.len(), &mut rng).len()
}

#[test]
fn the_search_needs_at_most_27_servers_for_one_copy_and_more_for_two() {
    let (one, two) = (cost(1000, 1, 1, 1), cost(1000, 2, 1, 1));
    assert!(one <= 27 && two > one + 10, "{one} and {two}");
}

#[test]
#[ignore = "takes minutes"]
fn servers_needed_by_the_number_of_copies() {
    for (servers, counts) in [(1000, &[1, 6, 8, 10, 12, 16][..]), (3000, &[1, 6, 8, 16, 20, 24])] {
        for stacks in [1, 2, 16] {
            let fewest = |copies: &usize| {
                (*copies, (0..3).map(|seed| cost(servers, *copies, stacks, seed)).min().unwrap())
            };
            println!(
                "{servers} servers, {stacks} stacks: {:?}",
                Vec::from_iter(counts.iter().map(fewest))
            );
        }
    }
}

/// Posts a story with `copies` and then a plain one, takes a tenth of the fleet, and says whether
/// a new follower reads the first. The censor goes for its copies, or else for its page's.
async fn survives(world: World, servers: usize, copies: usize, goes_for_page: bool) -> bool {
    let plan = ClusterSpec {
        servers,
        slots: 300,
        seed_stripes: 8 * copies,
        grace: 300 * SECOND,
        ..ClusterSpec::default()
    };
    let (cluster, feed, mut rng) =
        (Cluster::start(&world, plan), new_feed(&world, "Lantern"), world.rng());
    let (reporter, content) =
        (User::reporter(&cluster, Lane::Desk).await, world.random_bytes(100_000));
    let key = reporter.client.publish_bytes("story", content.clone()).await.unwrap();
    reporter.feeds.post(&feed, Post { copies, ..post("Story", &key) }).await.unwrap();
    reporter.wait_for_release(reporter.post(&feed, "Later", &key).await).await;
    reporter.follow(&feed);
    wait_for("the keys", 60 * SECOND, || reporter.titles().len() == 2).await;

    let (carrier, address) = (reporter.client.carrier(), feed.address());
    let lookup = carrier
        .flow()
        .call(Errand::Feed(FeedErrand::Lookup(address.id())), Default::default())
        .await;
    let latest: Vec<shelf_format::feed::Notice> = wire::decode(&lookup.unwrap().bytes).unwrap();
    let pointer = latest[0].open(&address).unwrap();
    let pages = pointer.newest.iter().chain(&pointer.mirrored).flat_map(|link| link.keys.to_vec());
    let keys: Vec<FileKey> =
        if goes_for_page { pages.collect() } else { reporter.feeds.stories()[1].keys.clone() };

    let roster = carrier.directory().current();
    let (ids, mut targets) = (sorted_ids(&roster), Vec::new());
    for key in &keys {
        let stacks: Vec<_> =
            reporter.client.open(key).await.unwrap().stacks().try_collect().await.unwrap();
        let stripes = stacks.iter().flat_map(|stack| *stack.stripes());
        targets.push(stripes.map(|stripe| holders(&roster, &ids, stripe)).collect());
    }
    // It loses as many copies as it can, from the first on, and then takes the feed's seats.
    let affordable = (1..=targets.len())
        .rev()
        .map(|count| search(&targets[..count], ids.len(), &mut rng))
        .find(|set| set.len() <= servers / 10);
    let mut victims: BTreeSet<_> = affordable.unwrap().into_iter().map(|at| ids[at]).collect();
    for id in seats(&roster, address.id()).0.iter().map(Member::id).chain(ids.clone()) {
        if victims.len() < servers / 10 {
            victims.insert(id);
        }
    }
    drop(reporter);
    victims.iter().for_each(|id| cluster.server(id).kill());

    let reader = User::reader(&cluster).await;
    reader.follow(&feed);
    for second in 0..120 {
        if let Some(story) = reader.ready().into_iter().find(|story| story.number == 1) {
            println!("{copies} copies, page: {goes_for_page}: read after {second} s");
            return reader.client.fetch_bytes(&story.key).await.unwrap() == content;
        }
        sleep(SECOND).await;
    }
    false
}

#[test]
#[ignore = "takes minutes"]
fn ten_copies_outlast_the_best_hundred_of_a_thousand_servers_and_three_do_not() {
    for (copies, goes_for_page, is_read) in [(10, false, true), (10, true, true), (3, false, false)]
    {
        assert_eq!(
            World::run(1, async |world| survives(world, 1000, copies, goes_for_page).await),
            is_read
        );
    }
}
