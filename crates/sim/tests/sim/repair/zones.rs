//! A third of the fleet goes at once, or only seems to.

use futures::future::join_all;
use shelf_net::{
    errand::Errand,
    receipt::{Stage, StripeReceipts},
    ring::DEPTH,
    roster::Member,
    rpc::Peers,
    wire,
};
use shelf_server::{repair::calls::Refill, steward::Order};

use super::*;

const GRACE: Duration = Duration::from_secs(300);
const MINUTE: Duration = Duration::from_secs(60);

async fn fleet(world: &World, zones: Option<usize>) -> Cluster {
    let plan = ClusterSpec { servers: 27, zones, grace: GRACE, slots: 120, ..Default::default() };
    settled(world, ClusterSpec { seed_stripes: 8, ..plan }).await
}

/// Those of the first zone, if there are three, and the rest.
fn third(cluster: &Cluster) -> (Vec<&SimServer>, Vec<&SimServer>) {
    let mut index = 0..;
    cluster.servers.iter().partition(|_| index.next().unwrap() / 3 % 3 == 0)
}

/// How many blocks have no copy on `servers`, how many have one, and so on.
fn by_copies(cluster: &Cluster, servers: &[&SimServer]) -> [usize; 4] {
    let mut counts = [0; 4];
    for block in blocks(cluster) {
        counts[servers.iter().filter(|it| it.store().contains(&block)).count().min(3)] += 1;
    }
    counts
}

/// With zones, a new holder can share one with the first, and then the third copy moves too.
fn assert_wrote_about(cluster: &Cluster, copies: usize) {
    let most = copies + cluster.plan.zones.map_or(0, |_| copies / 5);
    assert!((copies..=most).contains(&written(cluster)), "{} for {copies}", written(cluster));
}

#[test]
fn blocks_in_danger_get_two_copies_after_the_grace_period_and_the_rest_wait_for_the_stewards() {
    for zones in [Some(3), None] {
        World::run(1, async |world| {
            let cluster = fleet(&world, zones).await;
            let (lost, rest) = third(&cluster);
            let [none, one, two, _] = by_copies(&cluster, &rest);
            assert_eq!(none == 0, zones.is_some());
            lost.iter().step_by(2).for_each(|it| it.kill());
            lost.iter().skip(1).step_by(2).for_each(|it| it.lose_power());
            cluster.stewards[0].machine.power_off();
            sleep(GRACE).await;
            assert_eq!(written(&cluster), 0);
            sleep(MINUTE).await;
            assert_eq!(by_copies(&cluster, &rest)[..2], [0, 0]);
            assert_wrote_about(&cluster, 2 * none + one);
            heals_within(&cluster, P4 - GRACE - MINUTE).await;
            sleep(GRACE).await;
            assert_in_place(&cluster);
            assert_wrote_about(&cluster, 3 * none + 2 * one + two);
        });
    }
}

#[test]
fn a_split_that_heals_costs_one_copy_of_the_blocks_in_danger_on_the_large_side_only() {
    World::run(2, async |world| {
        let cluster = fleet(&world, Some(3)).await;
        let (small, large) = third(&cluster);
        let in_danger = by_copies(&cluster, &large)[1];
        let near = small.iter().map(|it| &it.machine).chain([&cluster.stewards[0].machine]);
        let far = large.iter().map(|it| &it.machine);
        let far = far.chain(cluster.stewards[1..].iter().map(|it| &it.machine));
        near.for_each(|a| far.clone().for_each(|b| world.cut(a, b)));
        // So a holder on the small side surveys its blocks.
        let (peers, to) =
            (Peers::new(small[1].machine.host(), small[1].id()), small[2].member.contact);
        let call = async move { peers.call(&to, &Refill, PROMPT).await };
        small[1].machine.spawn(call).await.unwrap().unwrap();
        sleep(14 * MINUTE).await;
        assert_wrote_about(&cluster, in_danger);
        world.heal();
        sleep(2 * GRACE).await;
        assert_in_place(&cluster);
        assert_wrote_about(&cluster, in_danger);
    });
}

#[test]
fn stewards_that_all_lose_sight_of_a_third_start_no_repair() {
    World::run(3, async |world| {
        let cluster = fleet(&world, Some(3)).await;
        for server in third(&cluster).0 {
            cluster.stewards.iter().for_each(|it| world.cut(&it.machine, &server.machine));
        }
        sleep(14 * MINUTE).await;
        assert_eq!(written(&cluster), 0);
    });
}

/// B517.
#[test]
fn holders_that_only_the_stewards_reach_do_not_hold_up_repair() {
    World::run(4, async |world| {
        let cluster = settled(&world, ClusterSpec { newcomers: 3, ..Default::default() }).await;
        let (old, new) = cluster.servers.split_at(12);
        for server in new {
            old.iter().for_each(|it| world.cut(&it.machine, &server.machine));
            assert_eq!(cluster.order(Order::Admit(server.member)).await, 3);
        }
        sleep(3 * cluster.plan.grace).await;
        old[1].kill();
        heals_within(&cluster, cluster.plan.grace + PROMPT).await;
        assert_eq!(old[0].directory().current().len(), 14);
    });
}

#[test]
fn confirming_zones_moves_one_copy_of_the_blocks_that_had_all_in_one_and_leaves_none_short() {
    for count in 1..=3 {
        World::run(5, async |world| {
            let cluster = fleet(&world, None).await;
            let plan = ClusterSpec { zones: Some(count), ..cluster.plan };
            let zoned = || cluster.servers.iter().zip((0..).map(|it| plan.zone(it)));
            let of_zone = |zone| Vec::from_iter(zoned().filter(|it| it.1 == zone).map(|it| it.0));
            let in_one_zone = || -> usize {
                (0..count).map(|it| by_copies(&cluster, &of_zone(plan.zone(3 * it)))[3]).sum()
            };
            let before = in_one_zone();
            let order = |(it, zone): (&SimServer, _)| Order::Admit(Member { zone, ..it.member });
            join_all(zoned().map(order).map(|it| cluster.order(it))).await;
            for _ in 0..1200 {
                sleep(Duration::from_millis(50)).await;
                assert_eq!(short_of_copies(&cluster), 0);
            }
            assert_in_place(&cluster);
            let expected = if count == 1 { (before, 0) } else { (0, before) };
            assert_eq!((in_one_zone(), written(&cluster)), expected);
        });
    }
}

/// B630. With a third of a large fleet gone, that is so for one block in 30,000.
#[test]
fn a_stripe_is_sealed_although_all_of_a_blocks_candidates_in_one_house_are_down() {
    World::run(6, async |world| {
        let plan = ClusterSpec { servers: 45, grace: GRACE, slots: 60, ..Default::default() };
        let cluster = settled(&world, plan).await;
        let (name, roster) = (cluster.seed_stripes[0], cluster.servers[0].directory().current());
        let middles = roster.ring().candidates(first_block(name).position(), House::Middle);
        middles.take(DEPTH).for_each(|it| cluster.server(&it.id()).lose_power());
        let (courier, seal) = (cluster.courier(), Errand::seal(name, [1; 16], &cluster.pass));
        let answer = cluster.servers[2].machine.spawn(async move { courier.answer(seal).await });
        let receipts: StripeReceipts = wire::decode(&answer.await.unwrap().unwrap()).unwrap();
        assert_eq!(receipts.check(&name, &[1; 16], &roster, Stage::Sealed), Ok(()));
        assert!(holders(&cluster, &first_block(name)).len() >= 3);
        sleep(2 * GRACE).await;
        assert_in_place(&cluster);
    });
}
