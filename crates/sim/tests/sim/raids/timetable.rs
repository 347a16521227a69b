//! Who gives which spare copy, and when.

use shelf_server::{spares::ROUND, steward::Order};

use super::*;

/// The rounds of the spare copies of the block at `position`, as the disks have them.
fn rounds_of(cluster: &Cluster, position: u64) -> Vec<u32> {
    let mut rounds = Vec::new();
    for keeper in working(cluster).filter(|it| it.store().has_spare(position)) {
        let copies = keeper.spare_copies().into_iter();
        rounds.extend(copies.filter(|it| it.position == position).filter_map(|it| it.round));
    }
    rounds.sort_unstable();
    rounds
}

fn gifts(cluster: &Cluster) -> usize {
    cluster.metric("spare_given_blocks") as usize
}

#[test]
fn a_copy_is_replaced_when_it_is_due_even_if_everyone_has_restarted() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { seed_stripes: 0, ..spec(90) });
        let date = cluster.servers[0].machine.host().unix_time();
        let soon = Due::at(date + 2 * MINUTE)..Due::at(date + 8 * MINUTE);
        let is_soon = |at: &BlockAddress| soon.start < soon.end.last_for(at.position());
        let (stripe, position) = loop {
            let stripe = Stripe::padded(&[], &world.rng().random());
            if let Some(address) = addresses(stripe.name()).find(is_soon) {
                break (stripe, address.position());
            }
        };
        cluster.plant(&stripe);
        sleep(MINUTE).await;
        let round = soon.end.last_for(position).round;
        // A keeper that is drawn twice has only the later round.
        let rounds = rounds_of(&cluster, position);
        assert!(rounds.contains(&(round - 3)) && rounds.ends_with(&[round - 1]), "{rounds:?}");

        let before = all_spare_copies(&cluster);
        cluster.servers.iter().for_each(SimServer::restart);
        sleep(12 * MINUTE).await;
        let rounds = rounds_of(&cluster, position);
        assert!(!rounds.contains(&(round - 3)) && rounds.ends_with(&[round]), "{rounds:?}");
        let after = all_spare_copies(&cluster);
        assert!(before.symmetric_difference(&after).all(|it| it.0 == position));
        assert_eq!(gifts(&cluster), 1);
    });
}

#[test]
fn a_keeper_whose_date_jumps_a_year_ahead_keeps_its_copies() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, spec(60));
        sleep(MINUTE).await;
        let keeper = working(&cluster).max_by_key(|it| it.store().spare_len()).unwrap();
        let before = keeper.store().spare_len();
        keeper.machine.jump_clock(40 * ROUND.as_secs() as i64);
        for _ in 0..2 {
            sleep(3 * MINUTE).await;
            keeper.restart();
        }
        sleep(3 * MINUTE).await;
        assert!(before > 0 && keeper.store().spare_len() == before);
    });
}

#[test]
fn fallbacks_give_the_copies_of_rightful_holders_that_lack_a_block_and_no_others() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { seed_stripes: 0, ..spec(90) });
        full_size::end_first_sweeps().await;
        let roster = cluster.servers[0].directory().current();
        let stripe = Stripe::padded(&[], &world.rng().random());
        for address in addresses(stripe.name()) {
            let places = placement::Placement::of(roster.ring(), address.position());
            // Every mix of rightful holders and fallbacks, and one fallback too many.
            let has_it = |rank: usize| address.column >> rank & 1 == 1;
            let rightful = Vec::from_iter((0..COPIES).filter(|it| has_it(*it)));
            let fallbacks = (COPIES..).take(COPIES + 1 - rightful.len());
            for rank in rightful.iter().copied().chain(fallbacks) {
                let store = cluster.server(&places.candidates()[rank].id()).store();
                store.put(&[stripe.block(address.column, Stamp::NONE)]).unwrap();
            }
        }
        give_spare_copies(&cluster, &[stripe.name()]).await;
        assert_eq!(gifts(&cluster), COPIES * COLUMNS);
    });
}

/// B3002.
#[test]
fn founders_give_the_copies_of_blocks_that_have_yet_to_move() {
    World::run(4, async |world| {
        let mut plan = ClusterSpec { newcomers: 69, slots: 200, ..ClusterSpec::default() };
        plan.limits.repair_rate = Some(1024);
        let cluster = Cluster::start(&world, plan);
        let newcomers = &cluster.servers[plan.servers..];
        sleep(MINUTE / 6).await;
        let admissions = newcomers.iter().map(|it| cluster.order(Order::Admit(it.member)));
        assert!(join_all(admissions).await.iter().all(|stewards| *stewards == 3));
        sleep(MINUTE / 2).await;
        let blocks = Vec::from_iter(cluster.seed_stripes.iter().copied().flat_map(addresses));
        let counts = Vec::from_iter(blocks.iter().map(|it| keepers(&cluster, *it).len()));
        assert!(!counts.contains(&0), "{counts:?}");
        let copies: usize = counts.iter().sum();
        assert!((27..=32).contains(&(10 * copies / blocks.len())), "{copies} copies");
    });
}

/// What a raider who strikes in waves meets: by the timetable alone, a tenth of the blocks would be
/// down to one copy or none for days.
#[test]
fn after_each_tenth_of_a_full_fleet_every_block_soon_has_a_fresh_copy() {
    World::run(5, async |world| {
        let plan = ClusterSpec { grace: MINUTE / 3, slots: 80, seed_stripes: 0, ..spec(90) };
        let cluster = Cluster::start(&world, plan);
        full_size::end_first_sweeps().await;
        let stripes = fill(&cluster, PUBLISH_FILL_PERCENT).await;
        let blocks = Vec::from_iter(stripes.into_iter().flat_map(addresses));
        let bare = || blocks.iter().filter(|it| keepers(&cluster, **it).is_empty()).count();
        for _ in 0..2 {
            Vec::from_iter(working(&cluster).step_by(10)).iter().for_each(|it| it.kill());
            let at_first = bare();
            sleep(3 * MINUTE).await;
            println!("{at_first} and then {} of {} blocks have no copy", bare(), blocks.len());
            assert!(at_first > 0 && bare() == 0);
        }
    });
}

#[test]
fn neither_one_loss_nor_the_same_servers_again_make_givers_run_ahead() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { grace: MINUTE / 3, ..spec(60) });
        sleep(MINUTE).await;
        let flappers = Vec::from_iter(working(&cluster).take(4));
        let gifts_after_an_outage = async |servers: &[&SimServer]| {
            let before = gifts(&cluster);
            servers.iter().for_each(|it| it.machine.pause());
            sleep(2 * MINUTE).await;
            servers.iter().for_each(|it| it.machine.resume());
            sleep(2 * MINUTE).await;
            gifts(&cluster) - before
        };
        assert_eq!(gifts_after_an_outage(&flappers[..1]).await, 0);
        assert!(gifts_after_an_outage(&flappers).await >= cluster.seed_stripes.len() * COLUMNS);
        assert_eq!(gifts_after_an_outage(&flappers).await, 0);
    });
}

#[test]
fn b3821_a_copy_is_given_when_it_is_due_even_if_repair_stays_busy_after_a_loss() {
    World::run(7, async |world| {
        let mut plan = ClusterSpec { grace: MINUTE, seed_stripes: 0, ..spec(60) };
        plan.limits.repair_rate = Some(16);
        let cluster = Cluster::start(&world, plan);
        let date = cluster.servers[0].machine.host().unix_time();
        let soon = Due::at(date + 8 * MINUTE)..Due::at(date + 12 * MINUTE);
        let is_soon = |at: &BlockAddress| soon.start < soon.end.last_for(at.position());
        let (stripe, block) = loop {
            let stripe = Stripe::padded(&[], &world.rng().random());
            if let Some(address) = addresses(stripe.name()).find(is_soon) {
                break (stripe, address);
            }
        };
        cluster.plant(&stripe);
        plant(&cluster, PUBLISH_FILL_PERCENT);
        sleep(MINUTE).await;
        let givers = public_holders(&cluster, &[block]);
        let others = working(&cluster).filter(|it| !givers.contains(&it.id()));
        Vec::from_iter(others.step_by(6)).iter().for_each(|it| it.kill());

        let round = soon.end.last_for(block.position()).round;
        let is_given = || rounds_of(&cluster, block.position()).contains(&round);
        let is_busy = |id| cluster.server(id).with(|it| it.is_repairing()).unwrap();
        sleep(6 * MINUTE).await;
        assert!(!is_given(), "the giver has run ahead, so its repair was not busy");
        for _ in 0..(10 * MINUTE).as_secs() {
            assert!(givers.iter().all(is_busy), "a repair that rests lets the round go on anyway");
            sleep(Duration::from_secs(1)).await;
        }
        assert!(is_given());
    });
}
