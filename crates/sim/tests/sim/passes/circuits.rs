//! Do the errands of a publish hold anything by which couriers could match their circuits (R20)?

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use shelf_net::{
    errand::Errand,
    identity::ServerId,
    permit::{Action, Permit},
    roster::House,
    wire,
};
use shelf_sim::{ClusterSpec, World};
use tokio::time::timeout;

use super::*;

/// So many equal bytes do not come about by chance.
const MATCH_BYTES: usize = 8;

/// Every errand of one reporter who draws tokens and publishes, with the courier that got it.
async fn errands_of_a_reporter(
    cluster: &Cluster,
    lane: Lane,
    bytes: usize,
) -> Vec<(ServerId, Errand)> {
    let seen = Arc::new(Mutex::new(Vec::new()));
    let home = Home::launch(cluster, &new_pass(cluster, 24).await, lane, Vec::new());
    for courier in cluster.house(House::Courier) {
        let (seen, id, carrier) = (seen.clone(), courier.id(), home.client.carrier().clone());
        courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
            if let Errand::PickVia { courier, .. } = &errand {
                assert!(!carrier.paths().concat().contains(courier));
            }
            seen.lock().push((id, errand.clone()));
            async move { honest.answer(errand).await }.boxed()
        })));
    }
    home.client.ready().await;
    home.drawn().await;
    // A link's first long-lived circuit would end during a slow publish, which has its own test.
    let first = home.client.carrier().long_lived().remove(0);
    while !lane.is_fast() && first.is_running() {
        sleep(SECOND).await;
    }
    home.client.publish_bytes("", cluster.world.random_bytes(bytes)).await.unwrap();
    sleep(5 * SECOND).await;
    home.machine.kill();
    std::mem::take(&mut seen.lock())
}

/// The bytes of an errand, less the stripe that an upload carries and the server that a pick or a
/// seal is passed on to. Two circuits may draw the same one. `transfer::publish` and
/// `gangs::seconds` check those draws.
fn fields(errand: &Errand) -> Vec<u8> {
    let mut errand = errand.clone();
    match &mut errand {
        Errand::Store { used, .. } => used.clear(),
        Errand::PickVia { count, nonce, permit, courier: _ } => {
            return wire::encode(&(count, nonce, permit));
        }
        Errand::Second { name, nonce, permit, server: _ } => {
            return wire::encode(&(name, nonce, permit));
        }
        _ => {}
    }
    wire::encode(&errand)
}

fn names(errand: &Errand) -> Vec<StripeName> {
    match errand {
        Errand::Read { stripes, .. } => stripes.clone(),
        Errand::Store { name, .. } | Errand::Seal { name, .. } | Errand::Check { name } => {
            vec![*name]
        }
        _ => Vec::new(),
    }
}

/// The kinds of errand with bytes that two couriers saw, and that are no part of `public`.
fn links(errands: &[(ServerId, Errand)], public: &[Vec<u8>]) -> BTreeSet<&'static str> {
    let public: BTreeSet<_> = public.iter().flat_map(|it| it.windows(MATCH_BYTES)).collect();
    let (mut first_seen, mut links) = (BTreeMap::new(), BTreeSet::new());
    for (courier, errand) in errands {
        let bytes = fields(errand);
        let mut is_own = vec![true; bytes.len()];
        for (at, _) in bytes.windows(MATCH_BYTES).enumerate().filter(|it| public.contains(it.1)) {
            is_own[at..at + MATCH_BYTES].fill(false);
        }
        for (part, is_own) in bytes.windows(MATCH_BYTES).zip(is_own.windows(MATCH_BYTES)) {
            if !is_own.contains(&false)
                && first_seen.entry(part.to_vec()).or_insert(courier) != &courier
            {
                links.insert(errand.kind());
            }
        }
    }
    links
}

#[test]
fn only_a_stripes_own_name_is_shown_to_two_couriers() {
    World::run(3, async |world| {
        let plan =
            ClusterSpec { servers: 30, slots: 340, seed_stripes: 8, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        // It outlasts a short-lived circuit, and takes enough of the room to need a turn.
        let reporter = || errands_of_a_reporter(&cluster, Lane::Desk, 10_000_000);
        let (other, own) = (reporter().await, reporter().await);
        let kinds: BTreeSet<_> = own.iter().map(|(_, errand)| errand.kind()).collect();
        assert!(kinds.is_superset(&["measure", "pick", "read", "room", "seal", "store"].into()));
        assert!(BTreeSet::from_iter(own.iter().map(|it| it.0)).len() > 2);

        // What another reporter sends too, such as the key that signs permits, marks nobody.
        let mut public: Vec<_> = other.iter().map(|(_, errand)| fields(errand)).collect();
        assert!(links(&own, &public).contains("seal"), "the control: names are found");
        public.extend(own.iter().flat_map(|(_, errand)| names(errand)).map(|it| it.0.to_vec()));
        public.extend(shared_look_up_permits(&own, &other));
        assert_eq!(links(&own, &public), [].into());
    });
}

/// A look-up's permit is the same from all who sign with one key, but a reporter makes too few
/// look-ups to show each. These are the permits of `own` under keys that `other` uses too.
fn shared_look_up_permits(
    own: &[(ServerId, Errand)],
    other: &[(ServerId, Errand)],
) -> Vec<Vec<u8>> {
    let key = |permit: &Permit| wire::encode(permit)[..32].to_vec();
    let keys = BTreeSet::from_iter(other.iter().filter_map(|it| Some(key(it.1.permit()?.0))));
    let mut by_key = BTreeMap::new();
    for (_, errand) in other.iter().chain(own) {
        if let Some((permit, Action::LookUp)) = errand.permit() {
            assert_eq!(by_key.entry(key(permit)).or_insert(permit), &permit);
        }
    }
    by_key.retain(|key, _| keys.contains(key));
    by_key.into_values().map(wire::encode).collect()
}

/// Each holder of a new stripe is shown its token's id, and couriers are holders.
#[test]
fn on_a_slow_lane_no_circuit_that_serves_feeds_is_shown_a_publishs_tokens() {
    World::run(3, async |world| {
        let plan = ClusterSpec { servers: 30, seed_stripes: 16, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let (pass, asked) = (new_pass(&cluster, 24).await, Arc::new(Mutex::new(Vec::new())));
        for courier in cluster.house(House::Courier) {
            let (asked, id) = (asked.clone(), courier.id());
            courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                asked.lock().extend((errand.kind() == "look_up").then_some(id));
                async move { honest.answer(errand).await }.boxed()
            })));
        }
        let home = Home::launch(&cluster, &pass, Lane::Reader, Vec::new());
        home.client.ready().await;
        home.drawn().await;
        sleep(300 * SECOND).await;
        let lasting = home.client.carrier().long_lived()[0].courier();
        assert!(timeout(60 * SECOND, home.file(&cluster, 20)).await.is_err());
        assert_eq!(*asked.lock(), [lasting; 2], "20 tokens take two look-ups");
    });
}

#[test]
fn on_a_slow_lane_one_courier_sees_the_new_stripe_and_no_parcel_links_two() {
    World::run(3, async |world| {
        let plan = ClusterSpec { servers: 30, seed_stripes: 16, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let reporter = || errands_of_a_reporter(&cluster, Lane::Reader, 100_000);
        let (other, own) = (reporter().await, reporter().await);
        let couriers = |kinds: &[&str]| {
            let errands = own.iter().filter(|(_, errand)| kinds.contains(&errand.kind()));
            BTreeSet::from_iter(errands.map(|it| it.0)).len()
        };
        assert!(couriers(&["deposit"]) > 2);
        assert_eq!(couriers(&["store", "assemble", "seal", "second"]), 1);

        let mut public: Vec<_> = other.iter().map(|(_, errand)| fields(errand)).collect();
        // A pick is signed with one of the keys that all reporters share, and a few may miss one.
        let busy = errands_of_a_reporter(&cluster, Lane::Desk, 6_000_000).await;
        public.extend(busy.iter().filter(|it| it.1.kind() == "pick").map(|it| fields(&it.1)));
        let reads = own.iter().filter(|(_, errand)| errand.kind() == "read");
        public.extend(reads.flat_map(|(_, errand)| names(errand)).map(|it| it.0.to_vec()));
        assert_eq!(links(&own, &public), [].into(), "beside the names of randomizers");
    });
}

/// A link's first long-lived circuit ends just when such a publish does.
#[test]
fn only_long_lived_circuits_see_the_new_stripe_when_one_takes_over_from_another() {
    crate::in_parallel([21, 22, 1123, 1523], |&seed| {
        World::run(seed, async |world| {
            let plan = ClusterSpec { servers: 30, seed_stripes: 16, ..ClusterSpec::default() };
            let cluster = Cluster::start(&world, plan);
            let (pass, told) = (new_pass(&cluster, 24).await, Arc::new(Mutex::new(Vec::new())));
            let home = Home::launch(&cluster, &pass, Lane::Reader, Vec::new());
            for courier in cluster.house(House::Courier) {
                let (told, id) = (told.clone(), courier.id());
                courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                    if ["store", "assemble", "check", "seal", "second"].contains(&errand.kind()) {
                        told.lock().push((id, errand.kind()));
                    }
                    async move { honest.answer(errand).await }.boxed()
                })));
            }
            home.client.ready().await;
            home.drawn().await;
            let mut lasting = BTreeSet::new();
            let watch = async {
                loop {
                    lasting
                        .extend(home.client.carrier().long_lived().iter().map(|it| it.courier()));
                    sleep(SECOND / 10).await;
                }
            };
            tokio::select! {
                biased;
                _ = watch => {}
                key = home.client.publish_bytes("", world.random_bytes(100_000)) => assert!(key.is_ok()),
            }
            let told = told.lock();
            assert!(told.iter().all(|it| lasting.contains(&it.0)), "{told:?} beside {lasting:?}");
        });
    });
}

#[test]
fn a_draw_that_outlasts_its_circuit_is_not_repeated_word_for_word() {
    World::run(5, async |world| {
        let (cluster, seen) =
            (Cluster::start(&world, ClusterSpec::default()), Arc::new(Mutex::new(Vec::new())));
        for courier in cluster.house(House::Courier) {
            let (seen, id) = (seen.clone(), courier.id());
            courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                if errand.kind() == "draw" {
                    seen.lock().push((id, errand.clone()));
                    if seen.lock()[0].0 == id {
                        return std::future::pending().boxed();
                    }
                }
                async move { honest.answer(errand).await }.boxed()
            })));
        }
        let home = Home::new(&cluster, &new_pass(&cluster, 4).await).await;
        assert_eq!(home.unspent(), 4);
        let network = cluster.servers[0].directory().network();
        let public = Vec::from_iter(network.stewards.iter().map(|it| it.id.as_bytes().to_vec()));
        let seen = seen.lock();
        assert!(seen.iter().any(|it| it.0 != seen[0].0));
        assert_eq!(links(&seen, &public), [].into());
    });
}

/// The time of a publish that outruns the stock while a draw holds the short-lived circuit. With
/// `forges`, the courier that is left answers picks for the second one itself.
fn publish_during_a_draw(forges: bool) -> Duration {
    World::run(4, async |world| {
        let plan = ClusterSpec { servers: 18, seed_stripes: 24, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let home = Home::new(&cluster, &new_pass(&cluster, 24).await).await;
        for courier in cluster.house(House::Courier).filter(|_| forges) {
            let id = courier.id();
            courier.set_courier_lie(Some(Arc::new(move |honest, mut errand| {
                if let Errand::PickVia { courier, .. } = &mut errand {
                    *courier = id;
                }
                async move { honest.answer(errand).await }.boxed()
            })));
        }
        // Until its tails are long, the long-lived leg soon brings a second courier by itself.
        sleep(Lane::Desk.long_turn().end).await;
        home.wallet().refresh();
        while home.client.carrier().couriers().len() > 1 {
            sleep(SECOND / 10).await;
        }
        let began = tokio::time::Instant::now();
        home.file(&cluster, 5).await.unwrap();
        began.elapsed()
    })
}

#[test]
fn a_publish_goes_on_during_a_draw_but_one_courier_cannot_pick_both_randomizers() {
    let [honest, forged] = [false, true].map(publish_during_a_draw);
    // One circuit takes 8 s over the upload, and the draw keeps the other for at least 24 s.
    assert!(honest < 16 * SECOND && forged > 24 * SECOND, "{honest:?} and {forged:?}");
}
