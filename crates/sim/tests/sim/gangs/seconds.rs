//! Who seconds a seal, and what that takes of the network.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
};

use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use shelf_client::PublishError;
use shelf_format::StripeName;
use shelf_net::{
    errand::{Errand, Refusal, SecondSeal},
    identity::ServerId,
    placement, wire,
};
use shelf_sim::cluster::Lie;

use super::*;

/// For each `Second`: its courier, the server that it is for, and its stripe.
type Asked = Arc<Mutex<Vec<(ServerId, ServerId, StripeName)>>>;

fn record_seconds(cluster: &Cluster) -> Asked {
    let asked = Asked::default();
    for courier in cluster.house(House::Courier) {
        let (asked, id) = (asked.clone(), courier.id());
        courier.set_onlooker(Arc::new(move |errand, answer| {
            if let (Errand::Second { server, name, .. }, None) = (errand, answer) {
                asked.lock().push((id, *server, *name));
            }
        }));
    }
    asked
}

/// Has every courier answer each `Second` with what `answer` makes of it.
fn answer_seconds(
    cluster: &Cluster,
    answer: impl Fn(ServerId, &StripeName, &[u8; 16]) -> Result<SecondSeal, Refusal>
    + Send
    + Sync
    + 'static,
) {
    let lie: Lie = Arc::new(move |honest, errand| match errand {
        Errand::Second { server, name, nonce, .. } => {
            ready(answer(server, &name, &nonce).map(|it| wire::encode(&it).into())).boxed()
        }
        errand => async move { honest.answer(errand).await }.boxed(),
    });
    cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(lie.clone())));
}

#[test]
fn another_operator_seals_every_stripe_once_and_each_courier_has_its_own_draw() {
    World::run(1, async |world| {
        let plan =
            ClusterSpec { servers: 60, large_operators: 6, seed_stripes: 24, ..Default::default() };
        let cluster = Cluster::start(&world, plan);
        let asked = record_seconds(&cluster);
        let client = cluster.client(Lane::Desk).await;
        let operator = |id| cluster.server(&id).member.operator;
        let mut draws = Vec::new();
        for _ in 0..4 {
            let key = client.publish_bytes("", world.random_bytes(1_200_000)).await.unwrap();
            let stacks: Vec<_> = client.open(&key).await.unwrap().stacks().collect().await;
            let stripes = stacks.into_iter().flat_map(|it| *it.unwrap().stripes());
            let asked = std::mem::take(&mut *asked.lock());
            let mut seconded = Vec::from_iter(asked.iter().map(|it| it.2));
            seconded.sort();
            assert_eq!(seconded, Vec::from_iter(BTreeSet::from_iter(stripes)));

            let mut by_courier = BTreeMap::new();
            for (courier, server, _) in asked {
                assert_ne!(operator(courier), operator(server));
                assert_eq!(*by_courier.entry(courier).or_insert(server), server);
            }
            draws.push(BTreeSet::from_iter(by_courier.into_values()));
        }
        assert!(
            draws.iter().filter(|it| it.len() > 1).count() >= 2,
            "two couriers share a draw: {draws:?}"
        );
        assert!(BTreeSet::from_iter(&draws).len() > 2, "publishes share a draw");
    });
}

#[test]
fn only_the_drawn_servers_signature_for_this_stripe_and_nonce_gives_a_key() {
    in_parallel(["server", "stripe", "nonce", "nothing"], |&wrong| {
        World::run(1, async |world| {
            let cluster = start(&world, 12);
            let servers = cluster.servers.clone();
            answer_seconds(&cluster, move |server, name, nonce| {
                let signer = servers.iter().find(|it| (it.id() == server) == (wrong != "server"));
                let name = if wrong == "stripe" { StripeName([0; 32]) } else { *name };
                let nonce = if wrong == "nonce" { [0; 16] } else { *nonce };
                Ok(SecondSeal::new(&signer.unwrap().identity, &name, &nonce))
            });
            let outcome = cluster.publish(&"memo".into()).await;
            match wrong {
                "nothing" => assert!(outcome.is_ok()),
                _ => assert!(matches!(outcome, Err(PublishError::TooFewReceipts)), "{wrong}"),
            }
        });
    });
}

/// Such couriers do not know the errand. The second try also shows that failing brings no new draw.
#[test]
fn a_publish_says_when_servers_are_too_old_and_resumes_with_the_same_draw() {
    World::run(1, async |world| {
        let cluster = start(&world, 30);
        let asked = record_seconds(&cluster);
        answer_seconds(&cluster, |_, _, _| Err(Refusal::Malformed));
        let client = cluster.client(Lane::Reader).await;
        let courier = lasting_courier(&client).await;
        let checkpoint = Arc::new(File::default());
        let draft = Draft { checkpoint: Some(checkpoint), ..Draft::new("memo", Kind::File) };
        let publish = async || {
            let outcome = client.publish(draft.clone(), &b"memo"[..], &Progress::default()).await;
            // Errands that were on their way still arrive.
            sleep(10 * SECOND).await;
            let asked = std::mem::take(&mut *asked.lock());
            (outcome, asked.iter().find(|it| it.0 == courier).unwrap().1)
        };
        let (outcome, first_asked) = publish().await;
        assert!(matches!(outcome, Err(PublishError::OldServers)), "{outcome:?}");
        cluster.servers.iter().for_each(|it| it.set_courier_lie(None));
        let (outcome, asked_again) = publish().await;
        outcome.unwrap();
        assert_eq!(asked_again, first_asked);
    });
}

/// PUB9. With the stewards down, nobody drops the dead from the roster.
#[test]
fn publishes_succeed_with_a_tenth_of_the_servers_or_a_zone_down() {
    let fleets = [(12, None), (60, None), (12, Some(3)), (30, Some(3)), (30, Some(2))];
    in_parallel(fleets, |&(servers, zones)| {
        World::run(1, async |world| {
            let plan = ClusterSpec {
                servers,
                zones,
                seed_stripes: 16,
                slots: 1000,
                ..ClusterSpec::default()
            };
            let cluster = Cluster::start(&world, plan);
            cluster.stewards.iter().for_each(|it| it.machine.kill());
            let tenth = cluster.house(House::Courier).take(servers / 10);
            let zone = cluster.servers.iter().filter(|it| it.member.zone == plan.zone(0));
            let down = if zones.is_some() { Vec::from_iter(zone) } else { Vec::from_iter(tenth) };
            down.iter().for_each(|it| it.lose_power());
            let client = cluster.client(Lane::Desk).await;
            for _ in 0..5 {
                let outcome = client.publish_bytes("", world.random_bytes(1000)).await;
                assert!(outcome.is_ok(), "{servers} servers in {zones:?} zones: {outcome:?}");
            }
        });
    });
}

/// The friends sign for the parked blocks, serve them, and tell the rightful holders that no such
/// blocks exist. Those then refuse them, and a seal that only moved on would end at the friends.
#[test]
fn an_honest_seal_puts_parked_blocks_on_their_rightful_holders() {
    World::run(1, async |world| {
        let cluster = start(&world, 12);
        let courier = &cluster.servers[5];
        let friends = [8, 10, 11].map(|it| &cluster.servers[it]);
        let gang = Gang::start(&cluster, Trick::OffersParkedStripes, courier, &friends);
        // Its own holder is honest, and would take blocks.
        courier.kill();
        let name = gang.parked()[0];
        let honest = cluster.servers[2].with(|it| it.courier().clone()).unwrap();
        let pass = cluster.pass.clone();
        let seal = async move { honest.answer(Errand::seal(name, [1; 16], &pass)).await };
        cluster.servers[2].machine.spawn(seal).await.unwrap().unwrap();
        gang.destroy_loot();
        let census = cluster.census();
        let roster = courier.directory().current();
        for address in addresses(name) {
            let rightful = placement::holders(roster.ring(), address.position());
            for holder in rightful.into_iter().map(|it| it.id()) {
                let is_honest = friends.iter().chain([&courier]).all(|it| it.id() != holder);
                assert!(!is_honest || census.holders(&address).any(|it| it == holder));
            }
        }
    });
}
