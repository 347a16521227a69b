//! B3001: no courier picks the randomizers for more than three of a story's copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
};

use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::Rng;
use shelf_format::StripeName;
use shelf_net::{
    errand::{Errand, Refusal, SignedPick},
    identity::ServerId,
    wire,
};
use shelf_sim::cluster::Lie;

use super::*;

const COPIES: usize = 8;

/// Posts a story, and returns for how many of its copies each courier picked. Every courier offers
/// stripes of its own, so a randomizer shows who picked it. With `steers`, the client's lasting
/// courier passes on only the picks that are for itself.
fn copies_by_picker(steers: bool) -> BTreeMap<ServerId, usize> {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 30, slots: 1500, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let mut offers = BTreeMap::new();
        for courier in cluster.house(House::Courier) {
            let stripes = Vec::from_iter((0..2 * COPIES).map(|_| cluster.plant_random()));
            offers.insert(courier.id(), (courier.identity.clone(), stripes));
        }
        let offers = Arc::new(offers);
        let liar = Arc::new(Mutex::new(None));
        for courier in cluster.house(House::Courier) {
            let (offers, liar, own) = (offers.clone(), liar.clone(), courier.id());
            let lie: Lie = Arc::new(move |honest, errand| {
                let answer = match errand {
                    Errand::Pick { .. } => Ok(wire::encode(&offers[&own].1)),
                    Errand::PickVia { courier, .. }
                        if *liar.lock() == Some(own) && courier != own =>
                    {
                        Err(Refusal::Unreachable)
                    }
                    Errand::PickVia { courier, nonce, .. } => {
                        let (identity, stripes) = &offers[&courier];
                        Ok(wire::encode(&SignedPick::new(identity, &nonce, stripes.clone())))
                    }
                    errand => return async move { honest.answer(errand).await }.boxed(),
                };
                ready(answer.map(Into::into)).boxed()
            });
            courier.set_courier_lie(Some(lie));
        }
        let client = cluster.client(Lane::Desk).await;
        let lasting = lasting_courier(&client).await;
        *liar.lock() = steers.then_some(lasting);

        let feeds = Feeds::start(&client, Settings::for_lane(Lane::Desk));
        let feed = FeedSecret::new(world.rng().random(), "Lantern").unwrap();
        let key = client.publish_bytes("story", world.random_bytes(1000)).await.unwrap();
        let post = Post { title: "Story".into(), key, replaces: None, copies: COPIES };
        feeds.post(&feed, post).await.unwrap();
        feeds.follow(&feed.address()).unwrap();
        while !feeds.stories().first().is_some_and(|it| it.ready) {
            sleep(SECOND).await;
        }
        let keys = feeds.stories().remove(0).keys;
        assert_eq!(keys.len(), COPIES);
        let mut counts = BTreeMap::new();
        for key in keys.iter() {
            let stacks: Vec<_> = client.open(key).await.unwrap().stacks().collect().await;
            let stripes: BTreeSet<StripeName> =
                stacks.into_iter().flat_map(|it| *it.unwrap().stripes()).collect();
            for (courier, (_, offered)) in offers.iter() {
                let has_picked = offered.iter().any(|it| stripes.contains(it));
                *counts.entry(*courier).or_default() += usize::from(has_picked);
            }
        }
        counts
    })
}

#[test]
fn b3001_no_courier_picks_for_more_than_three_copies_even_if_it_blocks_the_others() {
    for counts in in_parallel([false, true], |steers| copies_by_picker(*steers)) {
        assert_eq!(counts.values().sum::<usize>(), 2 * COPIES);
        assert!(counts.values().all(|it| *it <= 3), "{counts:?}");
    }
}
