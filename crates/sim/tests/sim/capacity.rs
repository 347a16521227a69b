//! A fleet with uneven ports, filled with readers: who steps down, and who keeps their service.

use std::time::Duration;

use futures::future::join_all;
use shelf_client::carrier::{Outage, State};
use shelf_net::{
    host::Purpose,
    lane::{Direction, Lane},
    roster::House,
};
use shelf_server::Limits;
use shelf_sim::{Cluster, ClusterSpec, World, cluster::SimClient};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

/// What a guard or a middle sends for one client of `lane`.
fn cost(lane: Lane) -> u64 {
    2 * (lane.relay_rate(Direction::Down) + lane.relay_rate(Direction::Up))
}

/// Every house has ports from `smallest` to `spread` times that, in even steps on a log scale.
fn fleet(world: &World, servers: usize, smallest: u64, spread: f64) -> Cluster {
    let plan = ClusterSpec {
        servers,
        seed_stripes: 0,
        slots: 40,
        grace: 300 * SECOND,
        ..ClusterSpec::default()
    };
    let place = |index: usize| (index / 3) as f64 / (servers / 3 - 1) as f64;
    Cluster::start_uneven(world, plan, |i| Some((smallest as f64 * spread.powf(place(i))) as u64))
}

/// How many clients of `lane` the middles could carry, if they were spread perfectly.
fn usable(cluster: &Cluster, lane: Lane) -> usize {
    let budget = |limits: Limits| limits.lane_budget(House::Middle).unwrap();
    (cluster.house(House::Middle).map(|it| budget(*it.limits.lock())).sum::<u64>() / cost(lane))
        as usize
}

/// Starts `count` clients over ten seconds, and gives them as long again to settle.
async fn join(cluster: &Cluster, lane: Lane, count: usize) -> Vec<SimClient> {
    let start = async |index| {
        sleep(10 * SECOND * index as u32 / count as u32).await;
        cluster.start_client(cluster.world.machine(None), lane, None)
    };
    let clients = join_all((0..count).map(start)).await;
    sleep(10 * SECOND).await;
    clients
}

fn with_circuits(clients: &[SimClient], circuits: usize) -> usize {
    clients.iter().filter(|client| client.carrier().status().circuits >= circuits).count()
}

fn has_stepped_down(reader: &SimClient) -> bool {
    reader.carrier().lane() == Lane::Pocket
}

/// Kills or freezes `victims`, and checks that everyone in `clients` is served from 10 s after.
async fn assert_served_without(cluster: &Cluster, victims: &[usize], clients: &[SimClient]) {
    for (count, victim) in victims.iter().map(|index| &cluster.servers[*index]).enumerate() {
        if count % 2 == 0 { victim.kill() } else { victim.machine.pause() }
    }
    for _ in 0..4 {
        sleep(10 * SECOND).await;
        println!("{} of {} at the full rate", with_circuits(clients, 2), clients.len());
        assert_eq!(with_circuits(clients, 1), clients.len());
        assert!(!clients.iter().any(has_stepped_down));
    }
    assert!(with_circuits(clients, 2) * 100 >= clients.len() * 98);
}

#[test]
fn an_uneven_fleet_refuses_nobody_up_to_four_fifths_and_keeps_them_with_a_tenth_down() {
    World::run(1, async |world| {
        let cluster = fleet(&world, 30, 250_000, 20.0);
        let count = usable(&cluster, Lane::Reader) * 8 / 10;
        let readers = join(&cluster, Lane::Reader, count).await;
        assert_eq!(with_circuits(&readers, 2), count);
        // In each house, the server whose port is nearest to the mean.
        assert_served_without(&cluster, &[18, 19, 20], &readers).await;
    });
}

#[test]
fn a_reader_who_meets_a_full_guard_is_not_told_busy_while_the_next_takes_it_in() {
    World::run(5, async |world| {
        let cluster = fleet(&world, 12, 1_000_000, 1.0);
        let mut readers = Vec::new();
        while readers.len() < usable(&cluster, Lane::Reader) * 7 / 10 {
            readers.push(cluster.reader());
            for _ in 0..10 {
                sleep(SECOND / 50).await;
                assert!(readers.iter().all(|it| it.carrier().status().state != State::Busy));
            }
        }
        sleep(5 * SECOND).await;
        assert!(cluster.metric("relay_refusals") > 0.0);
        assert_eq!(with_circuits(&readers, 1), readers.len());
    });
}

#[test]
fn when_one_of_four_full_guards_fails_its_readers_get_in_ahead_of_newcomers() {
    World::run(2, async |world| {
        let cluster = fleet(&world, 12, 2_000_000, 1.0);
        let crowd = join(&cluster, Lane::Reader, usable(&cluster, Lane::Reader)).await;
        let (admitted, refused): (Vec<_>, Vec<_>) =
            crowd.into_iter().partition(|it| it.carrier().status().ready && !has_stepped_down(it));
        println!("{} admitted, {} refused", admitted.len(), refused.len());
        assert!(admitted.len() > 2 * refused.len() && !refused.is_empty());
        assert!(refused.iter().all(has_stepped_down));
        assert_served_without(&cluster, &[0], &admitted).await;
        assert_eq!(with_circuits(&refused, 1), refused.len());
    });
}

#[test]
fn with_lanes_72_percent_full_and_a_third_gone_every_reader_is_served_and_later_has_its_rate_again()
{
    World::run(6, async |world| {
        let cluster = fleet(&world, 27, 600_000, 1.0);
        let readers = join(&cluster, Lane::Reader, usable(&cluster, Lane::Reader) * 72 / 100).await;
        assert_eq!(with_circuits(&readers, 2), readers.len());
        let (killed, frozen) = (&cluster.servers[..4], &cluster.servers[4..9]);
        killed.iter().for_each(|server| server.kill());
        frozen.iter().for_each(|server| server.machine.pause());
        let newcomers = join(&cluster, Lane::Reader, 6).await;
        let all = Vec::from_iter(readers.into_iter().chain(newcomers));
        let (mut outages, mut longest) = (vec![0; all.len()], 0);
        for second in 20..120 {
            for (outage, status) in
                outages.iter_mut().zip(all.iter().map(|it| it.carrier().status()))
            {
                assert_ne!(status.state, State::Busy);
                *outage = if status.ready {
                    0
                } else if second == 20 {
                    20
                } else {
                    *outage + 1
                };
                longest = longest.max(*outage);
            }
            sleep(SECOND).await;
        }
        let lowered = all.iter().filter(|it| has_stepped_down(it)).count();
        println!("{lowered} of {} stepped down; the longest outage was {longest} s", all.len());
        assert!(longest < 50 && (1..all.len() / 3).contains(&lowered));

        frozen.iter().for_each(|server| server.machine.resume());
        let (lowered, others): (Vec<_>, Vec<_>) = all.into_iter().partition(has_stepped_down);
        others.iter().for_each(|reader| reader.machine.kill());
        sleep(620 * SECOND).await;
        assert!(
            !lowered.iter().any(has_stepped_down) && with_circuits(&lowered, 2) == lowered.len()
        );
    });
}

#[test]
fn a_fast_lane_gives_way_to_readers_whose_guards_failed_and_is_told_so() {
    World::run(3, async |world| {
        let cluster = fleet(&world, 12, 4_000_000, 1.0);
        let desks = join(&cluster, Lane::Desk, 4).await;
        let readers = join(&cluster, Lane::Reader, 80).await;
        assert_eq!((with_circuits(&desks, 2), with_circuits(&readers, 2)), (4, 80));
        assert_served_without(&cluster, &[0, 3, 6], &readers).await;
        assert!(cluster.metric("relay_revocations") > 0.0);
        assert!(desks.iter().all(|desk| desk.carrier().status().outage == Some(Outage::Full)));
    });
}

#[test]
fn a_crowd_that_arrives_at_once_sends_its_guards_no_more_than_their_ports_take() {
    World::run(4, async |world| {
        let (guards, port) = (4, 400_000);
        let cluster = fleet(&world, 3 * guards, port, 1.0);
        let upward = world.record(|it| it.purpose == Some(Purpose::ClientLink) && it.from_dialler);
        let start = |_| cluster.start_client(world.machine(None), Lane::Pocket, None);
        let crowd: Vec<_> = (0..usable(&cluster, Lane::Pocket) / 2).map(start).collect();
        for second in 0..40 {
            sleep(SECOND).await;
            let sent: usize = upward.take().iter().map(|packet| packet.bytes.len()).sum();
            assert!(sent < guards * port as usize, "{sent} bytes in second {second}");
        }
        assert_eq!(with_circuits(&crowd, 2), crowd.len());
    });
}

/// Each middle has room for one `desk` circuit, and those that are left could give everyone one.
#[test]
fn b159_every_admitted_reporter_keeps_a_circuit_when_a_tenth_of_a_full_network_fails() {
    World::run(1, async |world| {
        let cluster = fleet(&world, 30, 1_500_000, 1.0);
        let mut desks = Vec::new();
        for _ in 0..9 {
            let desk = join(&cluster, Lane::Desk, 1).await.remove(0);
            match desk.carrier().status().circuits {
                2 => desks.push(desk),
                _ => desk.machine.kill(),
            }
        }
        assert!((4..=5).contains(&desks.len()) && with_circuits(&desks, 2) == desks.len());
        desks[0].carrier().paths().iter().for_each(|path| cluster.server(&path[1]).machine.pause());
        sleep(60 * SECOND).await;
        assert_eq!(with_circuits(&desks, 1), desks.len(), "B159: a reporter has no circuit");
    });
}
