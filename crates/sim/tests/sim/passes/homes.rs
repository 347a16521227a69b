//! What happens to a reporter's computer costs no token, and is named for what it is.

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::FutureExt;
use shelf_net::{
    errand::{Errand, Refusal},
    records::RecordFile,
    roster::House,
    token::{Payment, Token},
    wire,
};
use shelf_sim::{ClusterSpec, World, cluster::Lie};

use super::*;

const DAY_SECONDS: i64 = 24 * 3600;

#[derive(Default)]
struct Disk {
    file: Mutex<Vec<u8>>,
    is_full: AtomicBool,
}

impl Disk {
    fn check(&self) -> io::Result<()> {
        if self.is_full.load(Relaxed) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl RecordFile for Disk {
    fn load(&self) -> io::Result<Vec<u8>> {
        self.file.load()
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        // The write that fills the disk leaves half a record.
        self.file.append(&bytes[..bytes.len() / 2])?;
        self.check()?;
        self.file.append(&bytes[bytes.len() / 2..])
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        self.check().and_then(|()| self.file.replace(bytes))
    }
}

#[test]
fn each_pass_of_a_home_keeps_its_own_tokens() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (first, second) = (new_pass(&cluster, 5).await, new_pass(&cluster, 2).await);
        let home = Home::new(&cluster, &first).await;
        home.memo(&cluster).await.unwrap();
        let home = Home::open(&cluster, &second, home.stop()).await;
        assert_eq!(home.spend_all(&cluster).await, 2);

        cluster.stewards.iter().for_each(|steward| steward.machine.kill());
        let home = Home::open(&cluster, &first, home.stop()).await;
        assert_eq!((home.wallet().balance().allowance, home.warnings()), (5, String::new()));
        assert_eq!(home.spend_all(&cluster).await, 4);
    });
}

#[test]
fn an_older_copy_of_a_home_cannot_ask_what_its_tokens_paid_for() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let home = Home::new(&cluster, &new_pass(&cluster, 1).await).await;
        let (backup, stored) = (home.file.lock().clone(), Arc::new(Mutex::new(None)));
        let seen = stored.clone();
        let spy: Lie = Arc::new(move |honest, errand| {
            if let Errand::Store { name, payment, .. } = &errand {
                *seen.lock() = Some((*name, payment.clone()));
            }
            async move { honest.answer(errand).await }.boxed()
        });
        cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(spy.clone())));
        home.memo(&cluster).await.unwrap();
        let (name, payment) = stored.lock().take().unwrap();
        let Payment::SaltedToken(token, salt) = payment.clone() else { panic!("it has no salt") };
        assert!([&backup, &home.stop()].iter().all(|file| file.windows(16).all(|it| it != salt)));

        let mut keys = backup.windows(32).map(|seed| Pass::from_seed(seed.try_into().unwrap()));
        let key = keys.find(|key| key.key() == token.stamp.pass).unwrap();
        let courier = cluster.courier();
        for name in [name, StripeName([0; 32])] {
            let payment = Payment::Token(Token { stamp: key.stamp(&name), ..token.clone() });
            assert_eq!(courier.answer(Errand::Pay { name, payment }).await, Err(Refusal::Spent));
        }
        // A courier that changes the salt spends nothing, and the true one may be repeated.
        let altered = Errand::Pay { name, payment: Payment::SaltedToken(token, [0; 16]) };
        assert_eq!(courier.answer(altered).await, Err(Refusal::BadPass));
        assert!(courier.answer(Errand::Pay { name, payment }).await.is_ok());
    });
}

#[test]
fn a_restored_home_spends_nothing_on_a_file_that_needs_more_than_is_truly_left() {
    for (seed, allowance, spent) in [(1, 10, 6), (2, 10, 1), (3, 24, 18)] {
        World::run(seed, async move |world| {
            let cluster =
                Cluster::start(&world, ClusterSpec { slots: 2000, ..ClusterSpec::default() });
            let pass = new_pass(&cluster, allowance).await;
            let home = Home::new(&cluster, &pass).await;
            let backup = home.file.lock().clone();
            home.file(&cluster, spent).await.unwrap();
            home.stop();

            let (home, left) =
                (Home::open(&cluster, &pass, backup).await, allowance as usize - spent);
            let refused = home.file(&cluster, left + 1).await.unwrap_err().to_string();
            assert!(refused.contains("restored from a backup"), "{refused}");
            assert_eq!((home.unspent() as usize, new_stripes(&cluster).len()), (left, spent));
            home.file(&cluster, left).await.unwrap();
        });
    }
}

#[test]
fn a_restored_home_spends_nothing_while_its_tokens_cannot_be_looked_up() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 10).await;
        let home = Home::new(&cluster, &pass).await;
        let backup = home.file.lock().clone();
        home.file(&cluster, 6).await.unwrap();
        home.stop();

        let no_lookups: Lie = Arc::new(|honest, errand| match errand {
            Errand::LookUp { .. } => async { Err(Refusal::Busy) }.boxed(),
            errand => async move { honest.answer(errand).await }.boxed(),
        });
        cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(no_lookups.clone())));
        let home = Home::open(&cluster, &pass, backup).await;
        let refused = home.file(&cluster, 5).await.unwrap_err().to_string();
        assert!(refused.contains("whether the pass's tokens are still good"), "{refused}");
        assert_eq!(new_stripes(&cluster).len(), 6);
        cluster.house(House::Courier).for_each(|it| it.set_courier_lie(None));
        home.file(&cluster, 4).await.unwrap();
    });
}

#[test]
fn one_courier_cannot_have_tokens_erased_by_answering_that_they_are_spent() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let home = Home::new(&cluster, &new_pass(&cluster, 16).await).await;
        let lies = Arc::new(Mutex::new(0));
        let counted = lies.clone();
        let liar = cluster.server(&home.client.carrier().paths()[0][2]);
        liar.set_courier_lie(Some(Arc::new(move |honest, errand| match errand {
            Errand::LookUp { tokens, .. } => {
                *counted.lock() += 1;
                async move { Ok(wire::encode(&vec![true; tokens.len()]).into()) }.boxed()
            }
            errand => async move { honest.answer(errand).await }.boxed(),
        })));
        for _ in 0..8 {
            home.file(&cluster, 2).await.unwrap();
        }
        assert!(*lies.lock() > 0);
    });
}

#[test]
fn a_publish_outlasts_a_first_draw_that_is_broken_off_or_else_says_what_is_missing() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 20).await;
        // The stewards tell the allowance, and are then too slow to sign any of it.
        let no_signatures: Lie = Arc::new(|honest, errand| match errand {
            Errand::Draw { ref draw, .. } if wire::encode(draw).len() > 1000 => {
                async move { honest.answer(errand).await.and(Err(Refusal::Unreachable)) }.boxed()
            }
            errand => async move { honest.answer(errand).await }.boxed(),
        });
        let couriers = || cluster.house(House::Courier);
        couriers().for_each(|it| it.set_courier_lie(Some(no_signatures.clone())));
        let home = Home::launch(&cluster, &pass, Lane::Desk, Vec::new());
        let refused = home.memo(&cluster).await.unwrap_err().to_string();
        assert!(refused.contains("stewards have answered to draw another 10.0 MiB"), "{refused}");

        let home = Home::launch(&cluster, &pass, Lane::Desk, home.stop());
        let mend = async {
            sleep(20 * SECOND).await;
            couriers().for_each(|it| it.set_courier_lie(None));
        };
        tokio::join!(home.memo(&cluster), mend).0.unwrap();
        assert_eq!((home.drawn().await.unspent, home.warnings()), (19, String::new()));
    });
}

#[test]
fn a_clock_that_is_forty_days_ahead_is_named_and_stops_nothing() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (pass, mut wallet) = (new_pass(&cluster, 5).await, Vec::new());
        // Before the first draw and after it, and in the next period and the one after that.
        for (days, left) in [(40, 4), (40, 3), (70, 2), (30, 1)] {
            let home = Home::launch(&cluster, &pass, Lane::Desk, wallet);
            home.machine.jump_clock(days * DAY_SECONDS);
            home.memo(&cluster).await.unwrap();
            assert_eq!(home.unspent(), left);
            assert!(home.warnings().contains(&format!("clock is {days} days ahead")));
            home.machine.jump_clock(-days * DAY_SECONDS);
            sleep(70 * SECOND).await;
            assert_eq!((home.unspent(), home.warnings()), (left, String::new()));
            wallet = home.stop();
        }

        cluster.stewards.iter().for_each(|steward| steward.machine.kill());
        let home = Home::launch(&cluster, &pass, Lane::Desk, wallet);
        home.machine.jump_clock(40 * DAY_SECONDS);
        let refused = home.memo(&cluster).await.unwrap_err().to_string();
        assert!(refused.contains("computer's date"), "{refused}");
        home.machine.jump_clock(-40 * DAY_SECONDS);
        home.memo(&cluster).await.unwrap();
    });
}

#[test]
fn b5346_the_backup_of_a_home_whose_clock_was_months_ahead_has_the_next_periods_allowance() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 5).await;
        let home = Home::launch(&cluster, &pass, Lane::Desk, Vec::new());
        home.machine.jump_clock(90 * DAY_SECONDS);
        home.memo(&cluster).await.unwrap();
        let backup = home.stop();

        let machines = cluster.servers.iter().map(|it| &it.machine);
        let stewards = cluster.stewards.iter().map(|it| &it.machine);
        machines.chain(stewards).for_each(|it| it.jump_clock(MONTH_SECONDS));
        sleep(60 * SECOND).await;
        // The home draws again and is lost. Then its backup takes its place.
        for _ in 0..2 {
            let home = Home::launch(&cluster, &pass, Lane::Desk, backup.clone());
            home.machine.jump_clock(MONTH_SECONDS);
            sleep(180 * SECOND).await;
            assert_eq!(home.unspent(), 5);
            home.stop();
        }
    });
}

#[test]
fn a_full_disk_is_named_and_costs_no_token_whenever_it_fills() {
    for (seed, fills_after_millis) in
        [(7, 0), (107, 0), (207, 1500), (307, 2500), (407, 3500), (7, 60_000)]
    {
        World::run(seed, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let pass = new_pass(&cluster, 20).await;
            let (machine, disk) = (world.machine(None), Arc::new(Disk::default()));
            let settings = Settings::new(Lane::Desk, cluster.network.directory(), [1; 32]);
            let file = WalletFile::open(disk.clone()).unwrap();
            let client = Client::start_rationed(machine.host(), settings, pass.clone(), file);
            let home = Home { machine, client, file: Arc::default() };
            sleep(Duration::from_millis(fills_after_millis)).await;
            disk.is_full.store(true, Relaxed);
            let refused = home.memo(&cluster).await.unwrap_err().to_string();
            assert!(refused.contains("ree some room"), "{refused}");
            assert_eq!(home.wallet().balance().supply, DrawState::Unsaved);

            disk.is_full.store(false, Relaxed);
            home.memo(&cluster).await.unwrap();
            home.drawn().await;
            home.stop();
            assert_eq!(Home::open(&cluster, &pass, disk.load().unwrap()).await.unspent(), 19);
        });
    }
}
