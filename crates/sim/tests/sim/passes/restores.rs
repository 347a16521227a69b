//! Restoring stewards brings back no stopped pass and no spent allowance, and destroys no token.

use shelf_net::{
    records::Saved,
    roster::NetworkFile,
    token::{Period, blind::SecretKey},
};
use shelf_net::{
    roster::{Fact, Row, Snapshot, Table, TokenKeys},
    token::draw::DrawKey,
    wire,
};
use shelf_server::mint::{Ledger, Record};
use shelf_sim::{ClusterSpec, World, cluster::SimSteward};

use super::*;

const MINUTE: Duration = Duration::from_secs(60);

pub(super) async fn grant(by: &SimSteward, pass: &Pass, grant: Grant) {
    let (steward, grants) = (by.steward(), vec![(pass.key(), grant)]);
    let outcome = by.machine.spawn(async move { steward.desk().set_grants(grants).await });
    assert!(matches!(outcome.await, Some(Ok(_))));
}

/// As the guide says, with a list in which `pass` has this many tokens.
pub(super) async fn restore(cluster: &Cluster, stewards: &[SimSteward], pass: &Pass, tokens: u32) {
    let backup = NetworkFile::bare(cluster.network.network.clone());
    stewards.iter().for_each(|it| it.restore(&backup));
    for steward in stewards {
        grant(steward, pass, Grant::Tokens(tokens)).await;
    }
    sleep(2 * MINUTE).await;
}

pub(super) async fn drawn_by_a_new_home(cluster: &Cluster, pass: &Pass) -> u32 {
    let home = Home::launch(cluster, pass, Lane::Desk, Vec::new());
    sleep(3 * MINUTE).await;
    let unspent = home.unspent();
    home.stop();
    unspent
}

#[test]
fn restored_stewards_keep_old_tokens_good_and_issue_only_what_is_left() {
    for at_once in [1, 2, 3] {
        World::run(1, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let pass = new_pass(&cluster, 4).await;
            let home = Home::new(&cluster, &pass).await;
            home.memo(&cluster).await.unwrap();
            let wallet = home.stop();
            for stewards in cluster.stewards.chunks(at_once) {
                restore(&cluster, stewards, &pass, 6).await;
            }
            if at_once == 3 {
                // Only the home still knows what was drawn, and its next check tells the stewards.
                let home = Home::open(&cluster, &pass, wallet.clone()).await;
                assert_eq!(home.refresh().await.unspent, 3 + 2);
                home.stop();
            }
            let left = if at_once == 3 { 0 } else { 2 };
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

/// With every count lost and the first home offline, nobody can tell what is left.
#[test]
#[should_panic(expected = "B39:")]
fn known_bug_b39_stewards_that_are_all_restored_at_once_issue_only_what_is_left() {
    let drawn = World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        Home::new(&cluster, &pass).await.stop();
        restore(&cluster, &cluster.stewards, &pass, 6).await;
        drawn_by_a_new_home(&cluster, &pass).await
    });
    assert_eq!(drawn, 2, "B39: a drawn allowance was issued again");
}

#[test]
fn restored_stewards_sign_no_second_allowance_for_an_altered_client() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        Home::new(&cluster, &pass).await.stop();
        for steward in cluster.stewards.chunks(1) {
            restore(&cluster, steward, &pass, 4).await;
        }
        let mut thief = super::thieves::Thief::at(&cluster, &cluster.servers[0]);
        thief.draw_for(&pass, 4, &[0, 1], 2, |_| true).await;
        let signed = thief.tokens.iter().filter(|(_, it)| it.signatures.len() == 2).count();
        assert_eq!(signed, 0, "a drawn allowance was signed again");
    });
}

#[test]
fn stewards_whose_ledgers_were_cut_short_issue_only_what_is_left() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        let lengths = Vec::from_iter(cluster.stewards.iter().map(|it| it.ledger.lock().len()));
        Home::new(&cluster, &pass).await.stop();
        for (steward, length) in cluster.stewards.iter().zip(lengths) {
            steward.machine.kill();
            assert!(steward.ledger.lock().len() > length + 3);
            steward.ledger.lock().truncate(length + 3);
            steward.restart();
            sleep(2 * MINUTE).await;
        }
        for steward in &cluster.stewards {
            grant(steward, &pass, Grant::Tokens(6)).await;
        }
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 2);
    });
}

#[test]
fn one_stewards_false_count_gives_a_restored_one_no_more_to_sign() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (pass, liar) = (new_pass(&cluster, 4).await, &cluster.stewards[1]);
        super::bundles::as_an_old_ledger(liar, &pass, 1000).await;
        let period = Period::at(liar.machine.host().unix_time());
        restore(&cluster, &cluster.stewards[..1], &pass, 4).await;
        let thief = super::thieves::Thief::at(&cluster, &cluster.servers[0]);
        let issuers = shelf_net::token::Issuer::all(&thief.roster(), period);
        let restored =
            issuers.iter().find(|it| it.contact == cluster.stewards[0].machine.contact());
        let mut signed = 0;
        for token in 1..=12 {
            let blinded = vec![vec![token; 256].into()];
            signed += thief.ask(restored.unwrap(), &pass, None, blinded).await.signatures.len();
        }
        assert_eq!(signed, 4);
    });
}

#[test]
fn a_restored_steward_signs_the_tokens_that_were_drawn_while_it_was_down() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        cluster.stewards[0].machine.kill();
        let home = Home::new(&cluster, &pass).await;
        restore(&cluster, &cluster.stewards[..1], &pass, 4).await;
        sleep(10 * MINUTE).await;
        assert_eq!((home.unspent(), home.wallet().balance().standing_out), (4, 0));
        home.file(&cluster, 4).await.unwrap();
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 0);
    });
}

/// The only home draws 4 tokens while a steward is lost. After the restore it draws each of
/// `raises`, and then a raise to 16 while another steward is down. Returns its tokens.
fn tokens_after_a_restore_and_raises(raises: &'static [u32]) -> u32 {
    World::run(8, async move |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        cluster.stewards[0].machine.kill();
        let mut wallet = Home::new(&cluster, &pass).await.stop();
        restore(&cluster, &cluster.stewards[..1], &pass, 4).await;
        let raise = async |tokens| {
            for steward in &cluster.stewards {
                grant(steward, &pass, Grant::Tokens(tokens)).await;
            }
        };
        for &tokens in raises {
            raise(tokens).await;
            let home = Home::open(&cluster, &pass, wallet).await;
            assert_eq!(home.refresh().await.unspent, tokens);
            wallet = home.stop();
        }
        raise(16).await;
        cluster.stewards[2].machine.kill();
        let home = Home::launch(&cluster, &pass, Lane::Desk, wallet);
        sleep(3 * MINUTE).await;
        home.refresh().await;
        cluster.stewards[2].restart();
        sleep(MINUTE).await;
        home.refresh().await.unspent
    })
}

#[test]
fn a_restore_costs_the_only_home_no_part_of_a_later_raise() {
    assert_eq!(tokens_after_a_restore_and_raises(&[8]), 16);
}

#[test]
fn a_restore_costs_nothing_although_a_steward_is_down_at_the_next_draw() {
    assert_eq!(tokens_after_a_restore_and_raises(&[]), 16, "tokens were counted twice");
}

#[test]
fn a_restored_steward_hands_on_its_counts_before_it_is_given_the_passes() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        cluster.stewards[2].machine.kill();
        Home::new(&cluster, &pass).await.stop();
        cluster.stewards[2].restart();
        cluster.stewards[0].restore(&NetworkFile::bare(cluster.network.network.clone()));
        sleep(2 * MINUTE).await;
        restore(&cluster, &cluster.stewards[1..2], &pass, 4).await;
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 0);
    });
}

/// As version 0.4 made them, so that a steward who loses its ledger loses its key.
pub(super) async fn start_with_random_keys(world: &World) -> Cluster {
    let cluster = Cluster::start(world, ClusterSpec::default());
    let mut table = Table::clone(&cluster.network.directory().table());
    for steward in &cluster.stewards {
        let (host, identity) = (steward.machine.host(), &steward.identity);
        let (key, period) = (SecretKey::generate_der(&host.random()), Period::at(host.unix_time()));
        let permit_seed = blake3::derive_key(
            "lanternshelf 2 permit key",
            &wire::encode(&(identity.expose_seed(), period)),
        );
        let keys = TokenKeys {
            steward: steward.machine.contact().id,
            period: period.0,
            draw_key: DrawKey::of(identity).public(),
            tokens: wire::decode(&wire::encode(&SecretKey::from_der(&key).unwrap().public()))
                .unwrap(),
            permits: Pass::from_seed(permit_seed).key(),
        };
        // As it is carried over from a list.
        table.extend([Row { version: 1, fact: Fact::Keys(Arc::new(keys)) }]);
        let mut ledger = Saved::<Ledger>::open(steward.ledger.clone()).unwrap();
        ledger.add(&host, vec![Record::Key(period, key)]).await.unwrap();
        steward.restart();
    }
    let snapshot = Snapshot::signed(
        table,
        &cluster.network.network,
        cluster.stewards.iter().map(|it| &*it.identity),
    );
    cluster.servers[0].directory().apply(snapshot.since(0).into()).unwrap();
    sleep(5 * SECOND).await;
    cluster
}

#[test]
fn a_new_pass_draws_after_stewards_have_lost_their_keys_and_counts() {
    for (restored, at_once) in [(1, 1), (2, 1), (2, 2), (3, 3)] {
        World::run(7, async move |world| {
            let cluster = start_with_random_keys(&world).await;
            let (old, new) = (new_pass(&cluster, 4).await, Pass::rationed([7; 32]));
            for stewards in cluster.stewards[..restored].chunks(at_once) {
                restore(&cluster, stewards, &old, 4).await;
            }
            for steward in &cluster.stewards {
                grant(steward, &new, Grant::Tokens(2)).await;
            }
            let home = Home::launch(&cluster, &new, Lane::Desk, Vec::new());
            sleep(3 * MINUTE).await;
            assert_eq!((home.unspent(), home.wallet().balance().standing_out), (2, 0));
            home.file(&cluster, 2).await.unwrap();
        });
    }
}

#[test]
fn tokens_outlive_the_loss_of_keys_that_version_0_4_drew_at_random() {
    World::run(2, async |world| {
        let cluster = start_with_random_keys(&world).await;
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
