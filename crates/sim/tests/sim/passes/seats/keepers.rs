//! A group waits while those who know its spent tokens are away.

use super::*;

async fn keepers_of_a_spent_token<'a>(
    cluster: &'a Cluster,
    spender: &Spender<'_>,
) -> Vec<&'a SimServer> {
    assert_eq!(spender.offer(1, Ok(())).await, 12);
    sleep(2 * SECOND).await;
    let mut keepers = holders(cluster);
    keepers.retain(|it| it.metric("witness_spent_tokens") == 1.0);
    assert_eq!(keepers.len(), 24);
    keepers
}

/// Spends a token, and stops all who keep it. They are a tenth, but a chosen one: a random tenth
/// has all 24 less than once in 10^24.
async fn without_its_keepers<'a>(
    cluster: &'a Cluster,
    spender: &Spender<'_>,
) -> Vec<&'a SimServer> {
    let keepers = keepers_of_a_spent_token(cluster, spender).await;
    keepers.iter().for_each(|it| it.kill());
    sleep(3 * GRACE).await;
    keepers
}

/// B1284.
#[test]
fn a_token_stays_spent_while_the_tenth_that_keeps_it_is_away() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, plan(240));
        let spender = Spender::new(&cluster, 1).await;
        let keepers = without_its_keepers(&cluster, &spender).await;
        assert_eq!(spender.offer(2, Ok(())).await, 0, "it pays again");
        keepers.iter().for_each(|it| it.restart());
        sleep(2 * GRACE).await;
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
        assert_eq!(spender.offer(1, Ok(())).await, 12);
    });
}

/// How many sign for a second stripe once `meanwhile` has been done to the keepers that are away.
fn second_signatures(meanwhile: impl AsyncFnOnce(&Cluster, &[&SimServer]) + 'static) -> usize {
    World::run(3, async move |world| {
        let cluster = Cluster::start(&world, plan(240));
        let spender = Spender::new(&cluster, 1).await;
        meanwhile(&cluster, &without_its_keepers(&cluster, &spender).await).await;
        sleep(8 * GRACE).await;
        spender.offer(2, Ok(())).await
    })
}

fn return_empty(keepers: &[&SimServer]) {
    keepers.iter().for_each(|it| it.wipe());
    keepers.iter().for_each(|it| it.restart());
}

/// B1862, B2140.
#[test]
fn a_token_stays_spent_when_the_only_keepers_to_return_have_lost_their_disks() {
    crate::in_parallel([1, 5, 6, 17], |&count| {
        let signatures = second_signatures(async move |_, away| return_empty(&away[..count]));
        assert_eq!(signatures, 0, "with {count} empty");
    });
}

/// B1862.
#[test]
fn a_token_stays_spent_when_one_of_its_absent_keepers_is_revoked() {
    let revoke = async |cluster: &Cluster, away: &[&SimServer]| {
        cluster.order(Order::Revoke(away[0].id())).await;
    };
    assert_eq!(second_signatures(revoke), 0);
}

/// B2140. They are back before the stewards have dropped the others.
#[test]
fn a_token_stays_spent_when_its_witnesses_lose_their_disks_as_the_other_keepers_fall_silent() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, plan(240));
        let spender = Spender::new(&cluster, 1).await;
        let (witnesses, keepers) = (
            spender.witnesses(&spender.0.tokens[0].0),
            keepers_of_a_spent_token(&cluster, &spender).await,
        );
        keepers.iter().for_each(|it| it.lose_power());
        return_empty(&witnesses);
        for _ in 0..8 {
            sleep(GRACE / 3).await;
            assert_eq!(spender.offer(2, Ok(())).await, 0, "it pays again");
        }
    });
}

/// B2026.
#[test]
fn a_token_stays_spent_when_the_only_keeper_to_return_was_away_at_the_payment() {
    crate::in_parallel([true, false], |&is_off| {
        World::run(3, async move |world| {
            let cluster = Cluster::start(&world, plan(240));
            let spender = Spender::new(&cluster, 1).await;
            let late = spender.witnesses(&spender.0.tokens[0].0)[0];
            if is_off {
                late.kill()
            } else {
                late.machine.isolate()
            }
            sleep(3 * GRACE).await;
            let keepers = without_its_keepers(&cluster, &spender).await;
            if is_off {
                late.restart()
            } else {
                late.machine.heal()
            }
            sleep(8 * GRACE).await;
            assert_eq!(spender.offer(2, Ok(())).await, 0, "it pays again");
            keepers[..20].iter().for_each(|it| it.restart());
            sleep(2 * GRACE).await;
            assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
            assert_eq!(spender.offer(1, Ok(())).await, 12);
        });
    });
}

#[test]
fn a_group_goes_on_once_its_lost_keepers_are_revoked() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, plan(240));
        let spender = Spender::new(&cluster, 1).await;
        let lost = without_its_keepers(&cluster, &spender).await;
        join_all(lost.iter().map(|it| cluster.order(Order::Revoke(it.id())))).await;
        sleep(GRACE).await;
        assert_eq!(spender.offer(1, Ok(())).await, 12);
    });
}

/// B2320.
#[test]
fn every_group_goes_on_when_the_whole_fleet_restarts_without_a_third() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, plan(60));
        let (spender, holders) = (Spender::new(&cluster, 1).await, holders(&cluster));
        holders.iter().for_each(|it| it.kill());
        holders[14..].iter().for_each(|it| it.restart());
        sleep(3 * GRACE).await;
        assert_eq!(spender.unready_groups().await, 0);
    });
}

/// B2320.
#[test]
fn every_group_signs_for_a_first_pass_that_is_granted_while_a_zone_is_down() {
    World::run(3, async |world| {
        let plan = ClusterSpec { zones: Some(3), ..plan(63) };
        let cluster = Cluster::start(&world, plan);
        // With its guards it would be over a quarter, and the stewards would leave it its seats.
        let lost = holders(&cluster).into_iter().filter(|it| it.member.zone == plan.zone(0));
        assert_eq!(lost.inspect(|it| it.kill()).count(), 14);
        sleep(3 * GRACE).await;
        let spender = Spender::new(&cluster, 1).await;
        sleep(GRACE).await;
        assert_eq!(spender.unready_groups().await, 0);
    });
}

/// Those who come last find most groups going on, and so do not take it for a start of the fleet.
#[test]
fn every_group_goes_on_when_the_fleet_returns_one_by_one_without_a_third() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, plan(120));
        let (spender, holders) = (Spender::new(&cluster, 1).await, holders(&cluster));
        holders.iter().for_each(|it| it.kill());
        for holder in &holders[27..] {
            holder.restart();
            sleep(SECOND).await;
        }
        sleep(3 * GRACE).await;
        assert_eq!(spender.unready_groups().await, 0);
    });
}

#[test]
#[should_panic(expected = "B2140:")]
fn known_bug_b2140_a_token_stays_spent_when_18_keepers_lose_their_disks_and_the_rest_are_away() {
    let signatures = second_signatures(async |_, away| return_empty(&away[..18]));
    assert_eq!(signatures, 0, "B2140: it pays again");
}
