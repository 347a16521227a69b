//! Homes share an allowance bundle by bundle, through races, lost homes and changes of stewards.

use std::collections::BTreeMap;

use futures::FutureExt;
use shelf_net::{
    errand::{Errand, Refusal},
    records::Saved,
    roster::House,
    rpc::Peers,
    token::{
        Issuer, Period,
        draw::{Draw, DrawKey, Question, Request},
    },
};
use shelf_server::mint::{Ledger, Record};
use shelf_sim::{
    ClusterSpec, World,
    cluster::{Lie, SimSteward},
};

use super::{
    restores::{restore, start_with_random_keys},
    stewards::{candidate, change},
    *,
};

/// Which requests a draw is broken off at.
type Step = fn(&Request) -> bool;
const VOTES: Step = |it| it.claim.is_some();
const SIGNATURES: Step = |it| !it.blinded.is_empty();

/// Has a new home draw while that step reaches only one steward, and returns its wallet.
async fn broken_draw(cluster: &Cluster, pass: &Pass, step: Step, only: &SimSteward) -> Vec<u8> {
    let others = cluster.stewards.iter().filter(|it| it.machine.id() != only.machine.id());
    let keys =
        BTreeMap::from_iter(others.map(|it| (it.machine.contact().id, DrawKey::of(&it.identity))));
    let lie: Lie = Arc::new(move |honest, errand| {
        if let Errand::Draw { steward, draw } = &errand
            && let Some((Question::Tokens(request), _)) =
                keys.get(steward).and_then(|it| it.open(draw))
            && step(&request)
        {
            return async { Err(Refusal::Busy) }.boxed();
        }
        async move { honest.answer(errand).await }.boxed()
    });
    cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(lie.clone())));
    let (none, wallet) = draw(cluster, pass, Vec::new()).await;
    assert_eq!(none, 0);
    cluster.house(House::Courier).for_each(|it| it.set_courier_lie(None));
    wallet
}

async fn draw(cluster: &Cluster, pass: &Pass, wallet: Vec<u8>) -> (u32, Vec<u8>) {
    let home = Home::open(cluster, pass, wallet).await;
    (home.unspent(), home.stop())
}

/// What three homes draw of 16 tokens. The second is killed when only Ann has signed its batch,
/// and completes it with Cy, who missed the first home's draw.
fn drawn_around_a_kill(step: Step) -> [u32; 3] {
    World::run(8, async move |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 8).await;
        cy.machine.kill();
        let (first, _) = draw(&cluster, &pass, Vec::new()).await;
        cy.restart();
        set_grant(&cluster, &pass, Grant::Tokens(16)).await;
        sleep(30 * SECOND).await;
        let wallet = broken_draw(&cluster, &pass, step, ann).await;
        bo.machine.kill();
        let (second, _) = draw(&cluster, &pass, wallet).await;
        bo.restart();
        sleep(30 * SECOND).await;
        ann.machine.kill();
        [first, second, draw(&cluster, &pass, Vec::new()).await.0]
    })
}

#[test]
fn homes_share_one_allowance_although_one_is_killed_as_a_steward_dies() {
    assert_eq!([VOTES, SIGNATURES].map(drawn_around_a_kill), [[8, 8, 0]; 2]);
}

#[test]
fn a_batch_that_one_steward_signed_is_counted_once_by_a_restored_one() {
    for (allowance, step) in [(4, VOTES), (8, VOTES), (4, SIGNATURES), (8, SIGNATURES)] {
        World::run(9, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let [ann, _, cy] = &cluster.stewards[..] else { unreachable!() };
            let pass = new_pass(&cluster, 4).await;
            let wallet = broken_draw(&cluster, &pass, step, ann).await;
            restore(&cluster, &cluster.stewards[1..2], &pass, 4).await;
            set_grant(&cluster, &pass, Grant::Tokens(allowance)).await;
            cy.machine.kill();
            assert_eq!(draw(&cluster, &pass, wallet).await.0, allowance);
        });
    }
}

/// One home draws at random times among raises, outages and restores, one steward at a time.
#[test]
fn the_only_home_gets_exactly_its_allowance_through_any_history() {
    crate::in_parallel(0..4u64, |&seed| {
        World::run(seed, async |world| {
            let (cluster, mut rng) = (Cluster::start(&world, ClusterSpec::default()), world.rng());
            let (pass, mut allowance, mut wallet) = (new_pass(&cluster, 2).await, 2, Vec::new());
            for _ in 0..6 {
                let down = rng.random_range(0..3);
                allowance += rng.random_range(1..4);
                set_grant(&cluster, &pass, Grant::Tokens(allowance)).await;
                cluster.stewards[down].machine.kill();
                let home = Home::open(&cluster, &pass, wallet).await;
                let balance = home.refresh().await;
                assert_eq!((balance.unspent, balance.elsewhere), (allowance, 0), "seed {seed}");
                wallet = home.stop();
                if rng.random() {
                    restore(&cluster, &cluster.stewards[down..=down], &pass, allowance).await;
                } else {
                    cluster.stewards[down].restart();
                    sleep(30 * SECOND).await;
                }
            }
            assert_eq!(draw(&cluster, &pass, Vec::new()).await.0, 0, "seed {seed}");
        });
    });
}

/// Gives the steward at `index` a new key, by a successor or by the loss of one that 0.4 drew.
async fn renew(
    cluster: &Cluster,
    stewards: &mut [SimSteward],
    index: usize,
    pass: &Pass,
    tokens: u32,
    is_replaced: bool,
) {
    if !is_replaced {
        return restore(cluster, &stewards[index..=index], pass, tokens).await;
    }
    let new = candidate(cluster).await;
    change([&stewards[(index + 1) % 3], &stewards[(index + 2) % 3], &new]).await;
    sleep(30 * SECOND).await;
    std::mem::replace(&mut stewards[index], new).machine.kill();
}

/// Runs a home until it has had its tokens signed again.
async fn reopen(cluster: &Cluster, pass: &Pass, wallet: Vec<u8>) -> Home {
    let home = Home::launch(cluster, pass, Lane::Desk, wallet);
    sleep(180 * SECOND).await;
    home.refresh().await;
    home
}

#[test]
fn a_backup_keeps_its_tokens_although_the_home_had_them_signed_again() {
    crate::in_parallel([(1, true), (2, true), (2, false)], |&(changes, is_replaced)| {
        World::run(10, async move |world| {
            let cluster = start_with_random_keys(&world).await;
            let (pass, mut stewards) = (new_pass(&cluster, 20).await, cluster.stewards.clone());
            let (_, backup) = draw(&cluster, &pass, Vec::new()).await;
            let home = Home::open(&cluster, &pass, backup.clone()).await;
            home.file(&cluster, 3).await.unwrap();
            let mut wallet = home.stop();
            for index in 0..changes {
                renew(&cluster, &mut stewards, index, &pass, 20, is_replaced).await;
                wallet = reopen(&cluster, &pass, wallet).await.stop();
            }
            let home = reopen(&cluster, &pass, backup).await;
            let balance = home.wallet().balance();
            assert_eq!((balance.unspent - balance.standing_out, balance.elsewhere), (17, 0));
            home.file(&cluster, 17).await.unwrap();
            let home = home.client.standing_out(true);
            assert!(home.publish_bytes("memo", world.random_bytes(2000)).await.is_err());
        });
    });
}

#[test]
fn tokens_are_signed_again_although_their_pass_has_been_lowered_since() {
    for is_replaced in [true, false] {
        World::run(11, async move |world| {
            let cluster = start_with_random_keys(&world).await;
            let (pass, mut stewards) = (new_pass(&cluster, 12).await, cluster.stewards.clone());
            let (_, mut wallet) = draw(&cluster, &pass, Vec::new()).await;
            set_grant(&cluster, &pass, Grant::Tokens(4)).await;
            for index in 0..2 {
                renew(&cluster, &mut stewards, index, &pass, 4, is_replaced).await;
                let other = reopen(&cluster, &pass, Vec::new()).await;
                assert_eq!(other.unspent(), 0);
                other.stop();
                let home = reopen(&cluster, &pass, wallet).await;
                assert_eq!((home.unspent(), home.warnings()), (12, String::new()));
                wallet = home.stop();
            }
        });
    }
}

/// Cy misses a raise of 4 tokens to 16, which is then set back. Returns the home's good tokens and
/// how many of them stand out, after Ann is replaced. She is lost before Cy returns if `is_lost`.
fn tokens_after_a_missed_raise(is_lost: bool) -> (u32, u32) {
    World::run(12, async move |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (pass, mut stewards) = (new_pass(&cluster, 4).await, cluster.stewards.clone());
        let (_, wallet) = draw(&cluster, &pass, Vec::new()).await;
        set_grant(&cluster, &pass, Grant::Tokens(16)).await;
        stewards[2].machine.kill();
        let home = reopen(&cluster, &pass, wallet).await;
        assert_eq!(home.unspent(), 16);
        let wallet = home.stop();
        if is_lost {
            stewards[0].machine.kill();
        }
        stewards[2].restart();
        for steward in &stewards[usize::from(is_lost)..] {
            super::stewards::grant(steward, &pass, 4).await;
        }
        sleep(120 * SECOND).await;
        renew(&cluster, &mut stewards, 0, &pass, 4, true).await;
        let other = reopen(&cluster, &pass, Vec::new()).await;
        assert_eq!(other.unspent(), 0);
        other.stop();
        let home = reopen(&cluster, &pass, wallet).await;
        // The new steward waits for Cy's signature, and a client asks again within ten minutes.
        sleep(600 * SECOND).await;
        let balance = home.wallet().balance();
        (balance.unspent, balance.standing_out)
    })
}

#[test]
fn a_steward_signs_a_draw_that_it_missed_although_the_pass_has_been_lowered_since() {
    assert_eq!(tokens_after_a_missed_raise(false), (16, 0));
}

#[test]
fn it_does_although_one_of_the_signers_was_lost_before_it_returned() {
    assert_eq!(tokens_after_a_missed_raise(true), (16, 0));
}

/// A home draws 8 tokens from the only steward, spends 3, and has an added steward sign the rest.
/// Returns how many good tokens its backup has then. With `is_old`, version 0.4 drew them.
fn backups_tokens_after_an_added_steward(is_old: bool) -> u32 {
    World::run(13, async move |world| {
        let cluster = Cluster::start(&world, ClusterSpec { stewards: 1, ..ClusterSpec::default() });
        let (pass, ann) = (new_pass(&cluster, 8).await, &cluster.stewards[0]);
        let mut backup = draw(&cluster, &pass, Vec::new()).await.1;
        if is_old {
            as_an_old_ledger(ann, &pass, 8).await;
            backup = without_records(&backup, 11..);
        }
        let home = Home::open(&cluster, &pass, backup.clone()).await;
        home.file(&cluster, 3).await.unwrap();
        let (wallet, bo) = (home.stop(), candidate(&cluster).await);
        let cards = vec![ann.machine.contact(), bo.machine.contact()];
        let (steward, order) = (ann.steward(), shelf_server::steward::Order::Stewards(cards));
        assert_eq!(
            ann.machine.spawn(async move { steward.order(order).await }).await,
            Some(Ok(()))
        );
        sleep(30 * SECOND).await;
        let home = reopen(&cluster, &pass, wallet).await;
        assert_eq!(home.unspent(), 5);
        home.stop();
        let home = reopen(&cluster, &pass, backup).await;
        let balance = home.wallet().balance();
        let good = balance.unspent - balance.standing_out;
        if good > 0 {
            home.file(&cluster, good as usize).await.unwrap();
        }
        good
    })
}

/// Leaves out the kinds of record that an earlier version did not write.
pub(super) fn without_records(file: &[u8], kinds: impl std::ops::RangeBounds<u8>) -> Vec<u8> {
    let old = records(file).filter(|it| !kinds.contains(&it[4]));
    [&file[..1]].into_iter().chain(old).flatten().copied().collect()
}

/// Each with its length, which its kind follows, and its checksum.
fn records(file: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = &file[1..];
    std::iter::from_fn(move || {
        rest.split_off(..12 + u32::from_le_bytes(*rest.first_chunk()?) as usize)
    })
}

/// Restarts a steward with a ledger of version 0.5, which has counted `tokens` and has no bundles.
pub(super) async fn as_an_old_ledger(steward: &SimSteward, pass: &Pass, tokens: u32) {
    let (old, host) = (without_records(&steward.ledger.lock(), 11..), steward.machine.restart());
    *steward.ledger.lock() = old;
    let period = Period::at(host.unix_time());
    let count = Record::Drawn { period, pass: pass.key(), tokens, draws: Vec::new() };
    Saved::<Ledger>::open(steward.ledger.clone()).unwrap().add(&host, vec![count]).await.unwrap();
    steward.restart();
    sleep(5 * SECOND).await;
}

#[test]
fn what_version_0_5_drew_counts_as_used_and_gets_a_signature_that_it_lacked() {
    World::run(13, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 20).await;
        cluster.stewards[2].machine.kill();
        let wallet = without_records(&draw(&cluster, &pass, Vec::new()).await.1, 13..);
        // None may copy a bundle from another, since version 0.5 had none.
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        for (steward, tokens) in cluster.stewards.iter().zip([20, 20, 0]) {
            as_an_old_ledger(steward, &pass, tokens).await;
        }
        set_grant(&cluster, &pass, Grant::Tokens(23)).await;
        assert_eq!(draw(&cluster, &pass, Vec::new()).await.0, 3);
        let home = reopen(&cluster, &pass, wallet).await;
        let balance = home.wallet().balance();
        assert_eq!((balance.unspent, balance.standing_out, balance.elsewhere), (20, 0, 3));
        assert!(home.wallet().balance().caution(20).is_none() && home.memo(&cluster).await.is_ok());
    });
}

#[test]
fn a_backup_keeps_its_tokens_although_the_majority_has_grown() {
    assert_eq!(backups_tokens_after_an_added_steward(false), 5);
}

#[test]
fn so_does_one_whose_tokens_version_0_4_drew() {
    assert_eq!(backups_tokens_after_an_added_steward(true), 5);
}

/// One steward has signed a home's batch when a second home asks. The first starts again after
/// `delay`, and then waits over half a minute for a circuit. Returns each home's tokens, and how
/// many of them stand out.
fn tokens_after_a_race(delay: Duration, step: Step) -> [(u32, u32); 2] {
    World::run(14, async move |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 8).await;
        let wallet = broken_draw(&cluster, &pass, step, &cluster.stewards[0]).await;
        let loser = Home::launch(&cluster, &pass, Lane::Desk, Vec::new());
        loser.client.ready().await;
        sleep(delay).await;
        let winner = Home::open(&cluster, &pass, wallet).await;
        sleep(120 * SECOND).await;
        [winner, loser].map(|it| it.wallet().balance()).map(|it| (it.unspent, it.standing_out))
    })
}

#[test]
fn a_home_that_loses_the_race_for_a_batch_leaves_the_winner_every_signature() {
    assert_eq!(tokens_after_a_race(2 * SECOND, SIGNATURES), [(8, 0), (0, 0)]);
}

#[test]
fn it_does_although_the_winner_is_held_up_for_over_a_minute() {
    assert_eq!(tokens_after_a_race(35 * SECOND, SIGNATURES), [(8, 0), (0, 0)]);
    // With one vote it has won nothing, and the other home gets that steward's signature too.
    assert_eq!(tokens_after_a_race(35 * SECOND, VOTES), [(0, 0), (8, 0)]);
}

#[test]
fn a_steward_that_was_down_during_a_race_signs_for_the_winner_although_the_loser_asks_first() {
    World::run(14, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 8).await;
        cluster.stewards[0].machine.kill();
        sleep(120 * SECOND).await;
        // No steward gets the loser's batch.
        let loser = broken_draw(&cluster, &pass, VOTES, &cluster.stewards[0]).await;
        let (drawn, winner) = draw(&cluster, &pass, Vec::new()).await;
        assert_eq!(drawn, 8);
        cluster.stewards[0].restart();
        assert_eq!(reopen(&cluster, &pass, loser).await.unspent(), 0);
        let winner = reopen(&cluster, &pass, winner).await;
        sleep(900 * SECOND).await;
        let balance = winner.wallet().balance();
        assert_eq!((balance.unspent, balance.standing_out), (8, 0));
    });
}

#[test]
fn a_home_that_is_lost_with_one_vote_does_not_withhold_the_allowance() {
    World::run(15, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 8).await;
        broken_draw(&cluster, &pass, VOTES, &cluster.stewards[0]).await;
        let home = Home::launch(&cluster, &pass, Lane::Desk, Vec::new());
        sleep(120 * SECOND).await;
        assert_eq!(home.unspent(), 8);
    });
}

#[test]
fn homes_that_draw_at_the_same_moment_share_the_allowance_and_no_token_stands_out() {
    crate::in_parallel(0..6u64, |&seed| {
        World::run(seed, async |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let pass = new_pass(&cluster, 40).await;
            let homes = [(); 3].map(|()| Home::launch(&cluster, &pass, Lane::Desk, Vec::new()));
            sleep(180 * SECOND).await;
            let balances = homes.map(|it| it.wallet().balance());
            assert_eq!(balances.iter().map(|it| it.unspent).sum::<u32>(), 40, "seed {seed}");
            assert_eq!(balances.map(|it| it.standing_out), [0; 3], "seed {seed}");
        });
    });
}

#[test]
fn a_steward_answers_two_homes_of_one_pass_at_once() {
    World::run(16, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (pass, server) = (new_pass(&cluster, 8).await, &cluster.servers[0]);
        let host = server.machine.host();
        let issuers = Issuer::all(&server.directory().current(), Period::at(host.unix_time()));
        let (issuer, peers) = (&issuers[0], Peers::new(host.clone(), server.id()));
        let ask = async |seed| {
            let blinded = issuer.keys.tokens.blind([(pass.key(), &[seed; 32])]);
            let messages = blinded.unwrap().messages();
            let (draw, _) = Draw::new(issuer, &pass, None, messages, &[seed; 32]).unwrap();
            peers.call(&issuer.contact, &draw, 6 * SECOND).await.unwrap().is_some()
        };
        assert_eq!(join_all([1, 2].map(ask)).await, [true; 2]);
    });
}

#[test]
fn homes_that_draw_a_raise_at_the_same_moment_lose_none_of_it_while_a_steward_is_down() {
    crate::in_parallel(0..3usize, |&down| {
        World::run(down as u64, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let pass = new_pass(&cluster, 4).await;
            draw(&cluster, &pass, Vec::new()).await;
            set_grant(&cluster, &pass, Grant::Tokens(12)).await;
            cluster.stewards[down].machine.kill();
            sleep(60 * SECOND).await;
            // So that the two stewards hear the homes in different orders.
            let rng = Mutex::new(world.rng());
            let lie: Lie = Arc::new(move |honest, errand| {
                let delay = rng.lock().random_range(Duration::ZERO..2 * SECOND);
                sleep(delay).then(async move |()| honest.answer(errand).await).boxed()
            });
            cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(lie.clone())));
            let homes = join_all([(); 4].map(|()| Home::new(&cluster, &pass))).await;
            assert_eq!(homes.iter().map(Home::unspent).sum::<u32>(), 8);
        });
    });
}

#[test]
fn a_backup_from_the_period_before_gets_what_is_left_and_a_seized_home_shows_no_spent_token() {
    World::run(17, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 20).await;
        let (_, backup) = draw(&cluster, &pass, Vec::new()).await;
        let machines = cluster.servers.iter().map(|it| &it.machine);
        machines
            .chain(cluster.stewards.iter().map(|it| &it.machine))
            .for_each(|it| it.jump_clock(MONTH_SECONDS));
        sleep(60 * SECOND).await;
        let open = async || {
            let home = Home::launch(&cluster, &pass, Lane::Desk, backup.clone());
            home.machine.jump_clock(MONTH_SECONDS);
            sleep(180 * SECOND).await;
            assert_eq!((home.unspent(), home.warnings()), (20, String::new()));
            home
        };
        let home = open().await;
        home.file(&cluster, 3).await.unwrap();
        let seized = home.stop();
        // The first is for the period before, of which nothing was spent.
        let seeds = BTreeSet::from_iter(seed_records(&backup).into_iter().skip(1));
        assert!(seeds.len() == 1 && seed_records(&seized).is_disjoint(&seeds));
        let restored = open().await;
        assert!(restored.file(&cluster, 18).await.is_err());
        assert_eq!(restored.unspent(), 17);
        restored.memo(&cluster).await.unwrap();
    });
}

fn seed_records(file: &[u8]) -> BTreeSet<Vec<u8>> {
    records(file).filter(|it| it[4] == 15).map(<[u8]>::to_vec).collect()
}
