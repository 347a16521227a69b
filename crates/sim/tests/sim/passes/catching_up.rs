//! What a steward or a home missed, or had before an upgrade, comes back to it.

use std::io;

use shelf_net::{
    identity::ServerId,
    records::{RecordFile, Saved},
    wire,
};
use shelf_server::{
    mint::{Ledger, Record},
    steward::Order,
};
use shelf_sim::{ClusterSpec, World};

use super::{
    bundles::{as_an_old_ledger, without_records},
    restores::{drawn_by_a_new_home, grant},
    stewards::{candidate, change},
    *,
};

const MINUTE: Duration = Duration::from_secs(60);

/// A wallet of 20 tokens from 0.5, which only the first two stewards have counted.
async fn drawn_on_0_5(cluster: &Cluster, pass: &Pass) -> Vec<u8> {
    cluster.stewards[2].machine.kill();
    let wallet = without_records(&Home::new(cluster, pass).await.stop(), 13..);
    cluster.stewards.iter().for_each(|it| it.machine.kill());
    for steward in &cluster.stewards[..2] {
        as_an_old_ledger(steward, pass, 20).await;
    }
    wallet
}

/// B1062. Cy misses the draw, and Ann is replaced while Bo is down.
#[test]
fn a_replacement_gives_out_no_allowance_again() {
    World::run(12, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let (pass, di) = (new_pass(&cluster, 4).await, candidate(&cluster).await);
        cy.machine.kill();
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 4);
        cy.restart();
        sleep(MINUTE).await;
        bo.machine.kill();
        let next = Vec::from([bo, cy, &di].map(|it| it.machine.contact()));
        for steward in [ann, cy] {
            steward.steward().order(Order::Stewards(next.clone())).await.unwrap();
        }
        sleep(MINUTE).await;
        join_all([cy, &di].map(|it| grant(it, &pass, Grant::Tokens(6)))).await;
        sleep(10 * SECOND).await;
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 2);
    });
}

/// B1063.
#[test]
fn tokens_from_0_5_outlive_a_stop_and_a_change_although_a_steward_missed_their_draw() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 20).await;
        let wallet = drawn_on_0_5(&cluster, &pass).await;
        as_an_old_ledger(cy, &pass, 0).await;
        set_grant(&cluster, &pass, Grant::Stopped).await;
        let di = candidate(&cluster).await;
        change([bo, cy, &di]).await;
        sleep(MINUTE).await;
        ann.machine.kill();
        let home = Home::launch(&cluster, &pass, Lane::Desk, wallet);
        sleep(3 * MINUTE).await;
        assert_eq!((home.unspent(), home.wallet().balance().standing_out), (20, 0));
    });
}

/// B1064.
#[test]
fn a_steward_that_had_no_token_keys_on_0_5_signs_the_tokens_of_that_time() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (pass, cy) = (new_pass(&cluster, 20).await, &cluster.stewards[2]);
        let wallet = drawn_on_0_5(&cluster, &pass).await;
        cy.restart();
        sleep(11 * MINUTE).await;
        let home = Home::launch(&cluster, &pass, Lane::Desk, wallet);
        sleep(3 * MINUTE).await;
        assert_eq!((home.unspent(), home.wallet().balance().standing_out), (20, 0));
    });
}

/// B573. Bo has Ann's signature, and Cy was down. Ann is lost before the upgrade.
#[test]
fn a_stop_from_0_5_outlives_a_steward_if_a_majority_had_signed_it() {
    for (signers, outcome) in [(0..2, Some(Grant::Stopped)), (1..2, None)] {
        World::run(3, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
            let pass = Pass::rationed([1; 32]).key();
            let message = wire::encode(&(cluster.network.network.id, pass));
            let stops = cluster.stewards[signers].iter().map(|it| {
                let signature = it.identity.sign("lanternshelf 5 stop", &message);
                Record::Stop(pass, ServerId::of(&it.identity), signature)
            });
            let stops = stops.chain([Record::Grant(pass, Grant::Stopped)]).collect();
            for (steward, records) in
                [(bo, stops), (cy, vec![Record::Grant(pass, Grant::Tokens(4))])]
            {
                let mut ledger = Saved::<Ledger>::open(steward.ledger.clone()).unwrap();
                ledger.add(&steward.machine.host(), records).await.unwrap();
                steward.machine.kill();
                steward.journal.lock().clear();
            }
            ann.restore(&cluster.network);
            [bo, cy].iter().for_each(|it| it.restart());
            sleep(2 * MINUTE).await;
            assert_eq!(cy.steward().desk().grant(&pass), outcome);
        });
    }
}

/// B570.
#[test]
fn a_stop_outlives_every_stewards_disk() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (pass, pair) = (new_pass(&cluster, 4).await, &cluster.stewards[..2]);
        set_grant(&cluster, &pass, Grant::Stopped).await;
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        pair.iter().for_each(|it| it.restore(&cluster.network));
        sleep(2 * MINUTE).await;
        let cards = Vec::from_iter(pair.iter().map(|it| it.machine.contact()));
        for steward in pair {
            // From a list that was printed before the stop.
            grant(steward, &pass, Grant::Tokens(4)).await;
            steward.steward().order(Order::Stewards(cards.clone())).await.unwrap();
        }
        sleep(MINUTE).await;
        assert_eq!(pair[0].directory().network().amendments(), 1);
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 0);
    });
}

/// B1061. Ann's vote counts while she is down, but Bo alone can sign no snapshot.
#[test]
fn a_grant_that_no_snapshot_has_is_listed_as_waiting() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let pass = Pass::rationed([1; 32]);
        grant(ann, &pass, Grant::Tokens(4)).await;
        sleep(5 * SECOND).await;
        [ann, cy].iter().for_each(|it| it.machine.kill());
        grant(bo, &pass, Grant::Tokens(4)).await;
        let listed = [false, true].map(|waiting| bo.steward().desk().grants(waiting));
        assert_eq!(listed, [vec![], vec![(pass.key(), Grant::Tokens(4))]]);
    });
}

/// B1066.
#[test]
fn a_new_file_of_records_is_whole_or_absent_when_the_disk_fills() {
    struct SmallDisk(Mutex<Vec<u8>>);
    impl RecordFile for SmallDisk {
        fn load(&self) -> io::Result<Vec<u8>> {
            self.0.load()
        }

        fn append(&self, bytes: &[u8]) -> io::Result<()> {
            self.replace(&[&self.load()?, bytes].concat())
        }

        fn replace(&self, bytes: &[u8]) -> io::Result<()> {
            if bytes.len() > 8 {
                Err(io::ErrorKind::StorageFull.into())
            } else {
                self.0.replace(bytes)
            }
        }
    }
    World::run(1, async |world| {
        let disk = Arc::new(SmallDisk(Mutex::default()));
        let mut saved = Saved::<Ledger>::open(disk.clone()).unwrap();
        assert!(saved.add(&world.machine(None).host(), vec![Record::HasAllStops]).await.is_err());
        assert_eq!(disk.load().unwrap(), b"");
    });
}

/// B1093.
#[test]
fn a_backup_gets_back_on_a_slow_lane_what_its_home_drew_on_a_fast_one() {
    crate::in_parallel([Lane::Reader, Lane::Pocket], |&lane| {
        World::run(6, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let pass = new_pass(&cluster, 150).await;
            let backup = Home::new(&cluster, &pass).await.stop();
            let machines = cluster.servers.iter().map(|it| &it.machine);
            for machine in machines.chain(cluster.stewards.iter().map(|it| &it.machine)) {
                machine.jump_clock(MONTH_SECONDS);
            }
            sleep(MINUTE).await;
            for lane in [Lane::Desk, lane] {
                let home = Home::launch(&cluster, &pass, lane, backup.clone());
                home.machine.jump_clock(MONTH_SECONDS);
                sleep(10 * SECOND).await;
                let whole = home.wallet().wait_for(|it| {
                    assert_ne!(it.supply, DrawState::WrongDate);
                    (it.unspent, it.standing_out) == (150, 0)
                });
                tokio::time::timeout(45 * MINUTE, whole).await.unwrap();
                home.stop();
            }
        });
    });
}

/// B1281. The bundle names the keys of the stewards who served when it was drawn.
#[test]
fn a_backup_gets_back_what_its_home_drew_before_a_change_of_stewards() {
    World::run(7, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let (pass, di) = (new_pass(&cluster, 4).await, candidate(&cluster).await);
        let backup = Home::new(&cluster, &pass).await.stop();
        let machines = cluster.servers.iter().map(|it| &it.machine);
        for machine in machines.chain([ann, bo, cy, &di].map(|it| &it.machine)) {
            machine.jump_clock(MONTH_SECONDS);
        }
        for is_restored in [false, true] {
            if is_restored {
                change([bo, cy, &di]).await;
            }
            sleep(MINUTE).await;
            let home = Home::launch(&cluster, &pass, Lane::Desk, backup.clone());
            home.machine.jump_clock(MONTH_SECONDS);
            sleep(3 * MINUTE).await;
            assert_eq!((home.unspent(), home.warnings()), (4, String::new()));
            home.stop();
        }
    });
}

/// B1561 and B1564. Cy misses the draw, and Ann forgets it once Cy is back.
#[test]
fn a_backup_gets_back_what_its_home_drew_before_its_pass_was_lowered_or_stopped() {
    crate::in_parallel([Grant::Tokens(3), Grant::Stopped], |&less| {
        World::run(8, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let (pass, stewards) = (new_pass(&cluster, 4).await, &cluster.stewards);
            let backup = Home::new(&cluster, &pass).await.stop();
            cluster.servers.iter().for_each(|it| it.machine.jump_clock(MONTH_SECONDS));
            stewards.iter().for_each(|it| it.machine.jump_clock(MONTH_SECONDS));
            let restored = async || {
                let home = Home::launch(&cluster, &pass, Lane::Desk, backup.clone());
                home.machine.jump_clock(MONTH_SECONDS);
                sleep(3 * MINUTE).await;
                assert_eq!(home.unspent(), 4, "{less:?}");
                home
            };
            sleep(MINUTE).await;
            stewards[2].machine.kill();
            restored().await.stop();
            stewards[2].restart();
            sleep(MINUTE).await;
            set_grant(&cluster, &pass, less).await;
            stewards[0].restore(&cluster.network);
            sleep(MINUTE).await;
            restored().await.file(&cluster, 4).await.unwrap();
        });
    });
}

/// B1562.
#[test]
fn a_former_steward_that_is_started_again_lets_the_others_catch_up() {
    World::run(9, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (pass, di) = (new_pass(&cluster, 4).await, candidate(&cluster).await);
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        bo.machine.kill();
        let next = Vec::from([bo, cy, &di].map(|it| it.machine.contact()));
        for steward in [ann, cy] {
            steward.steward().order(Order::Stewards(next.clone())).await.unwrap();
        }
        while cy.directory().network().amendments() == 0 {
            sleep(SECOND / 1000).await;
        }
        ann.machine.kill();
        sleep(MINUTE).await;
        ann.restart();
        sleep(MINUTE).await;
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 4);
    });
}

/// B1860. Version 0.6 replaced Ann while Cy knew nothing of the draw, and Bo is down at the upgrade.
#[test]
fn ledgers_from_0_6_are_not_taken_to_know_what_former_stewards_issued() {
    World::run(10, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (pass, old) = (new_pass(&cluster, 4).await, &cluster.stewards);
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 4);
        let (bo, cy, di) = (&old[1], &old[2], &candidate(&cluster).await);
        change([bo, cy, di]).await;
        sleep(MINUTE).await;
        old.iter().chain([di]).for_each(|it| it.machine.kill());
        for steward in [cy, di] {
            // No `Slot`, and no `Council`.
            let ledger = without_records(&steward.ledger.lock(), 11..12);
            *steward.ledger.lock() = without_records(&ledger, 14..);
            steward.restart();
        }
        let home = Home::launch(&cluster, &pass, Lane::Desk, Vec::new());
        sleep(3 * MINUTE).await;
        assert_eq!(home.unspent(), 0);
        home.stop();
        bo.restart();
        sleep(MINUTE).await;
        join_all([bo, cy].map(|it| grant(it, &pass, Grant::Tokens(6)))).await;
        sleep(10 * SECOND).await;
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 2);
    });
}

/// B1861.
#[test]
fn a_backup_from_a_homes_first_period_gets_back_what_a_raise_drew() {
    World::run(11, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        let backup = Home::new(&cluster, &pass).await.stop();
        set_grant(&cluster, &pass, Grant::Tokens(9)).await;
        for _ in 0..2 {
            let home = Home::launch(&cluster, &pass, Lane::Desk, backup.clone());
            home.wallet().refresh();
            sleep(2 * MINUTE).await;
            assert_eq!(home.unspent(), 9);
            home.stop();
        }
    });
}
