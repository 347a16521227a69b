//! A steward that is away for a draw, and what the tokens are worth meanwhile and afterwards.

use futures::FutureExt;
use shelf_client::Plan;
use shelf_net::{
    errand::{Errand, Refusal},
    identity::ServerId,
    roster::House,
    rpc::Peers,
    token::draw::Draw,
    wire,
};
use shelf_server::steward::Order;
use shelf_sim::{ClusterSpec, World, cluster::Lie};
use tokio::time::timeout;

use super::*;

const TEN_MINUTES: Duration = Duration::from_secs(600);

/// A home that has drawn while the last steward was down, and has heard that it is.
async fn drawn_without_one(cluster: &Cluster, pass: &Pass) -> Home {
    cluster.stewards[2].machine.kill();
    let home = Home::new(cluster, pass).await;
    home.wallet().wait_for(|it| it.standing_out == 0).await;
    home
}

/// The steward counts and signs what is sent to it, but the signatures do not arrive.
fn lose_signatures_of(cluster: &Cluster, lost: Option<ServerId>) {
    let lie: Lie = Arc::new(move |honest, errand| {
        let is_lost = matches!(&errand, Errand::Draw { steward, draw }
            if Some(*steward) == lost && wire::encode(draw).len() > 1000);
        async move {
            let answer = honest.answer(errand).await;
            if is_lost { Err(Refusal::Unreachable) } else { answer }
        }
        .boxed()
    });
    cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(lie.clone())));
}

#[test]
fn tokens_stand_out_as_soon_as_other_reporters_show_the_signature_that_they_lack() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let home = drawn_without_one(&cluster, &new_pass(&cluster, 8).await).await;
        sleep(TEN_MINUTES).await;
        home.memo(&cluster).await.unwrap();

        lose_signatures_of(&cluster, Some(cluster.stewards[2].machine.contact().id));
        cluster.stewards[2].restart();
        let (directory, cy) =
            (home.client.carrier().directory(), cluster.stewards[2].machine.contact());
        while directory.current().is_absent(&cy.id) {
            assert_eq!(home.wallet().balance().standing_out, 0);
            sleep(SECOND).await;
        }
        sleep(SECOND).await;
        let cost = home.client.cost(&Plan::of(1, None)).await.unwrap().unwrap();
        assert!(cost.caution.is_some(), "{cost}");
        assert!(home.memo(&cluster).await.unwrap_err().to_string().contains("--stand-out"));

        lose_signatures_of(&cluster, None);
        sleep(TEN_MINUTES).await;
        home.memo(&cluster).await.unwrap();
        assert_eq!(home.unspent(), 6);
    });
}

#[test]
fn a_publish_that_has_begun_to_pay_waits_for_the_signature_of_a_steward_that_is_back() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { slots: 2000, ..ClusterSpec::default() });
        let home = drawn_without_one(&cluster, &new_pass(&cluster, 64).await).await;
        sleep(TEN_MINUTES).await;
        // Reporters show its signature again ten minutes after it is back.
        lose_signatures_of(&cluster, Some(cluster.stewards[2].machine.contact().id));
        cluster.stewards[2].restart();
        sleep(TEN_MINUTES - 20 * SECOND).await;
        let steward_returns = async {
            let begun = home.wallet().wait_for(|it| it.unspent < 64);
            timeout(TEN_MINUTES, begun).await.expect("the publish did not begin");
            let marked = home.wallet().wait_for(|it| it.standing_out > 0);
            timeout(TEN_MINUTES, marked).await.expect("the publish ended too soon");
            sleep(20 * SECOND).await;
            let unspent = home.unspent();
            sleep(100 * SECOND).await;
            assert!(unspent > 4 && home.unspent() == unspent, "it must pause: {unspent}");
            lose_signatures_of(&cluster, None);
        };
        let (published, ()) = tokio::join!(home.file(&cluster, 60), steward_returns);
        published.unwrap();
        assert_eq!(home.unspent(), 4);
    });
}

#[test]
fn a_restarted_client_remembers_that_a_steward_is_down_when_too_few_are_up_to_say_so() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 8).await;
        let wallet = drawn_without_one(&cluster, &pass).await.stop();
        cluster.stewards[1].machine.kill();
        Home::open(&cluster, &pass, wallet).await.memo(&cluster).await.unwrap();
    });
}

#[test]
fn a_steward_that_counted_a_draw_signs_it_later_although_some_of_it_is_spent() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 20).await;
        // The first steward would be asked alone, and the others after it.
        let roster = cluster.stewards[0].directory().current();
        let (last, _) = shelf_net::token::published(&roster).last().unwrap();
        lose_signatures_of(&cluster, Some(last.id));
        let mut home = Home::new(&cluster, &pass).await;
        home.client = home.client.standing_out(true);
        home.file(&cluster, 2).await.unwrap();
        let wallet = home.stop();

        lose_signatures_of(&cluster, None);
        let home = Home::open(&cluster, &pass, wallet).await;
        let signed = home.wallet().wait_for(|it| it.standing_out == 0);
        assert_eq!(timeout(TEN_MINUTES, signed).await.expect("it never signs").unspent, 18);
        home.file(&cluster, 2).await.unwrap();
    });
}

#[test]
fn a_refresh_that_reaches_nobody_says_so() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let home = Home::new(&cluster, &new_pass(&cluster, 4).await).await;
        home.machine.isolate();
        let balance = home.wallet().refresh_within(150 * SECOND).await;
        assert_eq!((balance.supply, balance.left()), (DrawState::Unreachable, 4));
        assert!(home.warnings().contains("too few stewards have answered"));
        world.heal();
        let drawn = home.wallet().wait_for(|it| it.supply == DrawState::Drawn);
        timeout(TEN_MINUTES, drawn).await.unwrap();
    });
}

#[test]
fn a_home_of_version_0_3_publishes_after_an_upgrade_while_two_stewards_are_down() {
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        let mut wallet =
            super::bundles::without_records(&Home::new(&cluster, &pass).await.stop(), 4..);
        cluster.stewards[1..].iter().for_each(|it| it.machine.kill());
        for _ in 0..2 {
            let home = Home::open(&cluster, &pass, wallet).await;
            home.memo(&cluster).await.unwrap();
            wallet = home.stop();
        }
    });
}

#[test]
fn homes_that_each_draw_while_another_steward_is_down_share_one_allowance() {
    World::run(7, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (pass, mut drawn) = (new_pass(&cluster, 8).await, Vec::new());
        for (steward, allowance) in cluster.stewards.iter().zip([8, 16, 16]) {
            set_grant(&cluster, &pass, Grant::Tokens(allowance)).await;
            steward.machine.kill();
            let home = Home::new(&cluster, &pass).await;
            drawn.push(home.unspent());
            home.stop();
            steward.restart();
            sleep(30 * SECOND).await;
        }
        assert_eq!(drawn, [8, 8, 0]);
    });
}

#[test]
fn homes_share_one_allowance_although_a_steward_dies_during_a_draw() {
    for (behind, dying) in [(0, 1), (1, 2), (2, 0)] {
        World::run(8, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let (pass, stewards) = (new_pass(&cluster, 8).await, &cluster.stewards);
            let draw = async || {
                let home = Home::new(&cluster, &pass).await;
                let unspent = home.unspent();
                home.stop();
                unspent
            };
            stewards[behind].machine.kill();
            let first = draw().await;
            stewards[behind].restart();
            set_grant(&cluster, &pass, Grant::Tokens(16)).await;
            sleep(30 * SECOND).await;

            // It tells the second home its count, and then hears no more.
            let dead = stewards[dying].machine.contact().id;
            let lie: Lie = Arc::new(move |honest, errand| match &errand {
                Errand::Draw { steward, draw }
                    if *steward == dead && wire::encode(draw).len() > 1000 =>
                {
                    async { Err(Refusal::Unreachable) }.boxed()
                }
                _ => async move { honest.answer(errand).await }.boxed(),
            });
            cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(lie.clone())));
            let second = draw().await;
            cluster.house(House::Courier).for_each(|it| it.set_courier_lie(None));

            stewards[3 - behind - dying].machine.kill();
            assert_eq!([first, second, draw().await], [8, 8, 0]);
        });
    }
}

/// How many of a home's tokens stand out after Cy, who missed its draw, has signed a second home's.
fn standing_out_after_a_second_home() -> u32 {
    World::run(9, async move |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 8).await;
        let wallet = drawn_without_one(&cluster, &pass).await.stop();
        cluster.stewards[2].restart();
        set_grant(&cluster, &pass, Grant::Tokens(16)).await;
        cluster.stewards[0].machine.kill();
        sleep(30 * SECOND).await;
        Home::new(&cluster, &pass).await.stop();
        cluster.stewards[0].restart();
        let first = Home::open(&cluster, &pass, wallet).await;
        sleep(2 * TEN_MINUTES).await;
        let balance = first.refresh().await;
        assert_eq!(balance.unspent, 8);
        balance.standing_out
    })
}

#[test]
fn a_second_home_leaves_the_first_homes_tokens_room_to_be_signed() {
    assert_eq!(standing_out_after_a_second_home(), 0, "its tokens stand out for good");
}

#[test]
fn a_courier_that_called_as_an_outsider_carries_draws_as_soon_as_it_is_admitted() {
    World::run(11, async |world| {
        let cluster =
            Cluster::start(&world, ClusterSpec { newcomers: 1, ..ClusterSpec::default() });
        new_pass(&cluster, 4).await;
        let (new, roster) =
            (cluster.servers.last().unwrap(), cluster.stewards[0].directory().current());
        let (steward, keys) = shelf_net::token::published(&roster).next().unwrap();
        let (draw, _) = Draw::for_time(&keys.draw_key, &[1; 32]).unwrap();
        let peers = Peers::new(new.machine.host(), new.id());
        assert!(peers.call(&steward, &draw, SECOND).await.is_err());
        assert_eq!(cluster.order(Order::Admit(new.member)).await, 3);
        sleep(3 * SECOND).await;
        assert!(peers.call(&steward, &draw, SECOND).await.is_ok_and(|it| it.is_some()));
    });
}
