//! Restoring stewards brings back no stopped pass and no spent allowance, and destroys no token.

use shelf_net::{
    records::Saved,
    roster::NetworkFile,
    token::{Period, blind::SecretKey},
};
use shelf_server::mint::{Ledger, Record};
use shelf_sim::{ClusterSpec, World, cluster::SimSteward};

use super::*;

const MINUTE: Duration = Duration::from_secs(60);

async fn grant(by: &SimSteward, pass: &Pass, grant: Grant) {
    let (steward, grants) = (by.steward(), vec![(pass.key(), grant)]);
    let outcome = by.machine.spawn(async move { steward.mint().set_grants(grants).await });
    assert!(matches!(outcome.await, Some(Ok(_))));
}

/// As the guide says, with a list in which `pass` has this many tokens.
async fn restore(cluster: &Cluster, stewards: &[SimSteward], pass: &Pass, tokens: u32) {
    let backup = NetworkFile { lists: Vec::new(), ..cluster.network.clone() };
    stewards.iter().for_each(|it| it.restore(&backup));
    for steward in stewards {
        grant(steward, pass, Grant::Tokens(tokens)).await;
    }
    sleep(2 * MINUTE).await;
}

async fn drawn_by_a_new_home(cluster: &Cluster, pass: &Pass) -> u32 {
    let home = Home::launch(cluster, pass, Lane::Desk, Vec::new());
    sleep(3 * MINUTE).await;
    let unspent = home.unspent();
    home.stop();
    unspent
}

#[test]
fn restored_stewards_keep_old_tokens_good_and_issue_only_what_is_left() {
    for at_once in [1, 3] {
        World::run(1, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let pass = new_pass(&cluster, 4).await;
            let home = Home::new(&cluster, &pass).await;
            home.memo(&cluster).await.unwrap();
            let wallet = home.stop();
            for stewards in cluster.stewards.chunks(at_once) {
                restore(&cluster, stewards, &pass, 6).await;
            }
            // With every count lost, nobody can tell what is left.
            let left = if at_once == 1 { 2 } else { 0 };
            assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, left);
            let home = Home::launch(&cluster, &pass, Lane::Desk, wallet);
            home.client.ready().await;
            home.file(&cluster, 3).await.unwrap();
            home.stop();

            let machines = cluster.servers.iter().map(|it| &it.machine);
            for machine in machines.chain(cluster.stewards.iter().map(|it| &it.machine)) {
                machine.jump_clock(2 * MONTH_SECONDS);
            }
            sleep(MINUTE).await;
            let home = Home::launch(&cluster, &pass, Lane::Desk, Vec::new());
            home.machine.jump_clock(2 * MONTH_SECONDS);
            sleep(3 * MINUTE).await;
            assert!(home.unspent() >= 6);
        });
    }
}

#[test]
fn tokens_outlive_the_loss_of_keys_that_version_0_4_drew_at_random() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        for steward in &cluster.stewards {
            let host = steward.machine.host();
            let key = SecretKey::generate_der(&host.random());
            let mut ledger = Saved::<Ledger>::open(steward.ledger.clone()).unwrap();
            ledger.add(&host, vec![Record::Key(Period::at(host.unix_time()), key)]).await.unwrap();
            steward.restart();
        }
        let pass = new_pass(&cluster, 4).await;
        let wallet = Home::new(&cluster, &pass).await.stop();
        for steward in cluster.stewards.chunks(1) {
            restore(&cluster, steward, &pass, 4).await;
        }
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 0);
        let home = Home::launch(&cluster, &pass, Lane::Desk, wallet);
        home.client.ready().await;
        home.file(&cluster, 4).await.unwrap();
    });
}

#[test]
fn a_stop_outlives_the_restore_of_the_stewards_who_made_it() {
    for restored in [1, 2] {
        World::run(3, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let pass = new_pass(&cluster, 4).await;
            for steward in &cluster.stewards[..2] {
                grant(steward, &pass, Grant::Stopped).await;
            }
            if restored == 2 {
                // The third steward takes the stop over meanwhile.
                sleep(MINUTE).await;
            }
            restore(&cluster, &cluster.stewards[..restored], &pass, 4).await;
            for steward in &cluster.stewards {
                assert_eq!(steward.steward().mint().grants().await, [(pass.key(), Grant::Stopped)]);
            }
            assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 0);
        });
    }
}

#[test]
fn one_steward_alone_stops_nothing() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        grant(&cluster.stewards[0], &pass, Grant::Stopped).await;
        sleep(2 * MINUTE).await;
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 4);
    });
}
