//! The dead give up their seats, and no change of seats lets a token pay twice.

mod keepers;

use shelf_net::{
    errand::{Errand, Refusal},
    roster::{House, Member, Operator},
    seats::Group,
    token::{
        Payment, Period, Token,
        witness::{TokenId, Voucher},
    },
    wire,
};
use shelf_server::{
    steward::Order,
    witness::{Spend, SpendRefusal},
};
use shelf_sim::{ClusterSpec, World, cluster::SimServer, world::Snapshot};
use shelf_store::Records;

use super::{thieves::Thief, *};

const GRACE: Duration = Duration::from_secs(10);

fn plan(servers: usize) -> ClusterSpec {
    ClusterSpec { servers, grace: GRACE, slots: 32, seed_stripes: 0, ..ClusterSpec::default() }
}

/// Spends tokens from a guard's machine, which no test stops, and picks which witnesses hear.
struct Spender<'a>(Thief<'a>);

impl<'a> Spender<'a> {
    async fn new(cluster: &'a Cluster, tokens: u32) -> Self {
        let mut thief = Thief::at(cluster, &cluster.servers[0]);
        thief.draw_for(&new_pass(cluster, tokens).await, tokens, &[0, 1, 2], 3, |_| true).await;
        Self(thief)
    }

    fn witnesses(&self, key: &Pass) -> Vec<&'a SimServer> {
        let seats = TokenId::of(&key.key()).witnesses(&self.0.roster());
        seats.members().iter().map(|it| self.0.cluster.server(&it.id())).collect()
    }

    async fn ask(&self, (key, token): &(Pass, Token), stripe: u8, to: &Member) -> Option<Answer> {
        let name = StripeName([stripe; 32]);
        let seats = TokenId::of(&key.key()).witnesses(&self.0.roster()).id();
        let spend = Spend {
            name,
            salt: None,
            seats,
            token: Token { stamp: key.stamp(&name), ..token.clone() },
        };
        let reply = self.0.peers.call(&to.contact, &spend, SECOND / 2).await.ok()?;
        Some(reply.map(drop))
    }

    /// How many of `witnesses` give `answer`.
    async fn count(
        &self,
        token: &(Pass, Token),
        stripe: u8,
        to: &[&SimServer],
        answer: Answer,
    ) -> usize {
        let answers = join_all(to.iter().map(|it| self.ask(token, stripe, &it.member))).await;
        answers.into_iter().filter(|it| *it == Some(answer)).count()
    }

    /// Spends the first token with as few witnesses as will do, and returns those.
    async fn spend_quietly(&self) -> Vec<&'a SimServer> {
        let token = &self.0.tokens[0];
        let signers = self.witnesses(&token.0)[..7].to_vec();
        assert_eq!(self.count(token, 1, &signers, Ok(())).await, 7);
        signers
    }

    /// How many of its present witnesses give `answer` if the first token is offered for `stripe`.
    async fn offer(&self, stripe: u8, answer: Answer) -> usize {
        let token = &self.0.tokens[0];
        self.count(token, stripe, &self.witnesses(&token.0), answer).await
    }

    /// The groups in which some witness is not ready. A ready one says that a false token is bad.
    async fn unready_groups(&self) -> usize {
        let (mut left, mut rng) =
            (Group::all().collect::<BTreeSet<_>>(), self.0.cluster.world.rng());
        let keys = std::iter::repeat_with(|| Pass::from_seed(rng.random()));
        let mut keys = keys.filter(|key| left.remove(&TokenId::of(&key.key()).group()));
        let mut unready = 0;
        for key in keys.by_ref().take(Group::all().count()) {
            let witnesses = self.witnesses(&key);
            let token = (key, Token { period: Period(0), ..self.0.tokens[0].1.clone() });
            let ready = self.count(&token, 0, &witnesses, Err(SpendRefusal::BadToken)).await;
            unready += usize::from(ready < witnesses.len());
        }
        unready
    }
}

type Answer = Result<(), SpendRefusal>;

fn holders(cluster: &Cluster) -> Vec<&SimServer> {
    let running = cluster.pick(cluster.servers.len()).into_iter();
    running.filter(|it| it.member.house != House::Guard).collect()
}

fn restart_with_made_up_tokens(holder: &SimServer, count: u32) {
    restart_with_file(holder, count, 64 << 20);
}

fn restart_with_file(holder: &SimServer, count: u32, file_bytes: u64) {
    let period = Period::at(holder.machine.host().unix_time());
    let record = |n: u32| {
        let id: [u8; 16] = *blake3::hash(&n.to_le_bytes()).as_bytes().first_chunk().unwrap();
        wire::encode(&(0u8, id, period, Some(id))).into()
    };
    holder.kill();
    holder.spent_disk.restore(Snapshot::blank(file_bytes));
    let mut records = Records::open(holder.spent_disk.clone(), &holder.store_key(), [0; 32]);
    records.as_mut().unwrap().put((0..count).map(record).collect()).unwrap();
    holder.restart();
}

#[test]
fn one_witness_cannot_fill_the_others_disks_with_made_up_tokens() {
    World::run(8, async |world| {
        let cluster = Cluster::start(&world, plan(12));
        let (spender, holders) = (Spender::new(&cluster, 1).await, holders(&cluster));
        restart_with_made_up_tokens(holders[0], 6000);
        for holder in &holders[1..] {
            holder.restart();
            sleep(2 * SECOND).await;
        }
        assert_eq!(spender.offer(1, Ok(())).await, holders.len());
        assert!(holders[1..].iter().all(|it| it.metric("witness_spent_tokens") == 1.0));
    });
}

#[test]
fn two_witnesses_cannot_fill_the_others_disks_with_made_up_tokens() {
    World::run(8, async |world| {
        let cluster = Cluster::start(&world, plan(12));
        let (spender, holders) = (Spender::new(&cluster, 2).await, holders(&cluster));
        holders[..2].iter().for_each(|it| restart_with_made_up_tokens(it, 6000));
        for holder in &holders[2..] {
            holder.restart();
            sleep(2 * SECOND).await;
        }
        // Tables that differ in every group take longer to copy, but only the last to start waits.
        let earlier = &holders[..holders.len() - 1];
        assert_eq!(spender.count(&spender.0.tokens[1], 1, earlier, Ok(())).await, earlier.len());
        sleep(GRACE).await;
        assert_eq!(spender.offer(1, Ok(())).await, holders.len());
        assert!(holders[2..].iter().all(|it| it.metric("witness_spent_tokens") < 1100.0));
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, holders.len());
    });
}

#[test]
fn a_token_stays_spent_when_new_witnesses_have_no_room_to_copy_it() {
    World::run(8, async |world| {
        let cluster = Cluster::start(&world, plan(12));
        let (spender, holders) = (Spender::new(&cluster, 1).await, holders(&cluster));
        assert_eq!(spender.offer(1, Ok(())).await, holders.len());
        for holder in &holders[2..] {
            restart_with_file(holder, 1100, 192 << 10);
            sleep(2 * SECOND).await;
        }
        sleep(GRACE).await;
        assert!(holders[2..].iter().all(|it| it.metric("witness_spent_tokens") == 1100.0));
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, holders.len());
    });
}

/// Offers a token for two stripes, each to half of its honest witnesses, while `liars` sign for both.
async fn stripes_paid(world: &World, liars: usize, at_once: bool) -> usize {
    let cluster = Cluster::start(world, plan(24));
    let spender = Spender::new(&cluster, 1).await;
    let ((key, token), roster) = (&spender.0.tokens[0], spender.0.roster());
    let (id, witnesses) = (TokenId::of(&key.key()), spender.witnesses(key));
    let ((liars, honest), seats) = (witnesses.split_at(liars), id.witnesses(&roster).id());
    let pay = async |half: &[&SimServer], stripe: u8| {
        sleep(if at_once { Duration::ZERO } else { u32::from(stripe) * 5 * SECOND }).await;
        let name = StripeName([stripe; 32]);
        let token = Token { stamp: key.stamp(&name), ..token.clone() };
        let spend = Spend { name, salt: None, seats, token };
        let lie = |it: &&SimServer| (it.id(), spend.spending().sign(&it.identity));
        let mut signatures = Vec::from_iter(liars.iter().map(lie));
        let calls = half.iter().map(|it| spender.0.peers.call(&it.member.contact, &spend, SECOND));
        for (witness, reply) in half.iter().zip(join_all(calls).await) {
            signatures.extend(reply.unwrap().map(|it| (witness.id(), it)));
        }
        usize::from(Voucher::Witnessed(id, seats, signatures).covers(&roster, &name))
    };
    let (first, second) = honest.split_at(honest.len() / 2);
    let (first, second) = tokio::join!(pay(first, 1), pay(second, 2));
    first + second
}

#[test]
fn three_witnesses_cannot_make_a_token_pay_twice() {
    for liars in [2, 3] {
        assert_eq!(World::run(8, async move |world| stripes_paid(&world, liars, false).await), 1);
        assert!(World::run(8, async move |world| stripes_paid(&world, liars, true).await) < 2);
    }
}

#[test]
fn three_witnesses_who_object_stop_no_token() {
    World::run(8, async |world| {
        let cluster = Cluster::start(&world, plan(24));
        let spender = Spender::new(&cluster, 1).await;
        let token = &spender.0.tokens[0];
        let witnesses = spender.witnesses(&token.0);
        assert_eq!(spender.count(token, 2, &witnesses[..3], Ok(())).await, 3);
        assert_eq!(spender.offer(1, Ok(())).await, 9);
    });
}

#[test]
fn a_group_that_loses_half_its_seats_goes_on() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, plan(36));
        let spender = Spender::new(&cluster, 1).await;
        spender.spend_quietly().await[..6].iter().for_each(|it| it.lose_power());
        sleep(6 * GRACE).await;
        assert_eq!(spender.0.roster().len(), 30);
        assert_eq!(spender.offer(1, Ok(())).await, 12);
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
    });
}

#[test]
fn a_token_stays_spent_when_only_one_who_signed_for_it_keeps_its_disk() {
    World::run(9, async |world| {
        let cluster = Cluster::start(&world, plan(36));
        let spender = Spender::new(&cluster, 1).await;
        let wiped = &spender.spend_quietly().await[1..];
        wiped.iter().for_each(|it| it.wipe());
        wiped.iter().for_each(|it| it.restart());
        sleep(GRACE).await;
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
        assert_eq!(spender.offer(1, Ok(())).await, 12);
    });
}

#[test]
fn every_group_has_all_its_witnesses_after_three_waves_of_losses() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, plan(60));
        let spender = Spender::new(&cluster, 1).await;
        for _ in 0..3 {
            holders(&cluster)[..4].iter().for_each(|it| it.kill());
            sleep(GRACE + 5 * SECOND).await;
        }
        assert_eq!(spender.0.roster().len(), 48);
        assert_eq!(spender.unready_groups().await, 0);
    });
}

#[test]
fn a_token_stays_spent_when_all_who_signed_for_it_are_lost_in_two_waves() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, plan(36));
        let spender = Spender::new(&cluster, 1).await;
        for wave in spender.spend_quietly().await.chunks(5) {
            wave.iter().for_each(|it| it.kill());
            sleep(GRACE + 5 * SECOND).await;
        }
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
        assert_eq!(spender.offer(1, Ok(())).await, 12);
    });
}

#[test]
fn a_token_stays_spent_when_all_who_signed_are_lost_at_once_and_some_return_empty() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, plan(36));
        let spender = Spender::new(&cluster, 1).await;
        let signers = spender.spend_quietly().await;
        signers.iter().for_each(|it| it.lose_power());
        sleep(6 * GRACE).await;
        assert_eq!(spender.0.roster().len(), 29);
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
        signers[..2].iter().for_each(|it| it.wipe());
        signers[..2].iter().for_each(|it| it.restart());
        sleep(2 * GRACE).await;
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
        signers[2..4].iter().for_each(|it| it.restart());
        sleep(2 * GRACE).await;
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
    });
}

/// Thirteen of 20 holders go in waves, and the rest witness the tokens. Returns both parts.
async fn spend_among_the_last_seven<'a>(
    spender: &Spender<'a>,
    wave: usize,
) -> [Vec<&'a SimServer>; 2] {
    let mut away = holders(spender.0.cluster);
    let last = away.split_off(13);
    for wave in away.chunks(wave) {
        wave.iter().for_each(|it| it.kill());
        sleep(2 * GRACE).await;
    }
    for token in &spender.0.tokens {
        assert_eq!(spender.count(token, 1, &last, Ok(())).await, 7);
    }
    [away, last]
}

#[test]
fn tokens_count_as_spent_once_their_witnesses_rejoin_those_who_went_in_waves() {
    the_absent_return_as_the_witnesses_go(5);
}

#[test]
fn tokens_count_as_spent_once_their_witnesses_rejoin_those_who_went_one_by_one() {
    the_absent_return_as_the_witnesses_go(1);
}

fn the_absent_return_as_the_witnesses_go(wave: usize) {
    World::run(11, async move |world| {
        let cluster = Cluster::start(&world, plan(30));
        let spender = Spender::new(&cluster, 16).await;
        let [away, last] = spend_among_the_last_seven(&spender, wave).await;
        last.iter().for_each(|it| it.kill());
        away.iter().for_each(|it| it.restart());
        sleep(4 * GRACE).await;
        // A stated limit: nobody who runs knows the tokens.
        let (unknown, others) = spender.0.tokens.split_last().unwrap();
        assert_eq!(spender.count(unknown, 2, &away, Ok(())).await, 12);
        last.iter().for_each(|it| it.restart());
        sleep(3 * GRACE).await;
        for token in others {
            let witnesses = spender.witnesses(&token.0);
            assert_eq!(spender.count(token, 2, &witnesses, Err(SpendRefusal::Spent)).await, 12);
        }
        assert_eq!(spender.unready_groups().await, 0);
    });
}

#[test]
fn groups_go_on_when_most_holders_return_at_once_or_replace_revoked_ones() {
    for (wave, are_lost) in [(5, false), (5, true), (1, true)] {
        World::run(12, async move |world| {
            let cluster = Cluster::start(&world, plan(30));
            let spender = Spender::new(&cluster, 1).await;
            let [away, last] = spend_among_the_last_seven(&spender, wave).await;
            last.iter().filter(|_| are_lost).for_each(|it| it.kill());
            away.iter().for_each(|it| it.restart());
            sleep(3 * GRACE).await;
            if are_lost {
                join_all(last.iter().map(|it| cluster.order(Order::Revoke(it.id())))).await;
                sleep(3 * GRACE).await;
            } else {
                assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
            }
            assert_eq!(spender.unready_groups().await, 0);
        });
    }
}

#[test]
fn a_token_stays_spent_when_newcomers_take_most_seats_at_once() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { newcomers: 48, ..plan(12) });
        let spender = Spender::new(&cluster, 1).await;
        let token = &spender.0.tokens[0];
        assert_eq!(spender.count(token, 1, &spender.witnesses(&token.0)[3..], Ok(())).await, 5);
        join_all(cluster.servers[12..].iter().map(|it| cluster.order(Order::Admit(it.member))))
            .await;
        sleep(2 * GRACE).await;
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
        assert_eq!(spender.unready_groups().await, 0);
    });
}

#[test]
fn a_token_stays_spent_when_all_holders_are_made_guards_at_once() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { newcomers: 12, ..plan(12) });
        let spender = Spender::new(&cluster, 1).await;
        assert_eq!(spender.offer(1, Ok(())).await, 8);
        let (founders, newcomers) = cluster.servers.split_at(12);
        newcomers.iter().for_each(SimServer::kill);
        let as_guard = |it: &SimServer| Member { house: House::Guard, ..it.member };
        let members = newcomers.iter().map(|it| it.member).chain(founders.iter().map(as_guard));
        join_all(members.map(|it| cluster.order(Order::Admit(it)))).await;
        sleep(2 * SECOND).await;
        founders[1..6].iter().chain(newcomers).for_each(SimServer::restart);
        sleep(3 * GRACE).await;
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 8);
        assert_eq!(spender.unready_groups().await, 0);
    });
}

#[test]
fn a_token_stays_spent_through_a_restart_of_its_former_witnesses_among_many_guards() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { newcomers: 24, ..plan(12) });
        let as_guard = |it: &SimServer| Member { house: House::Guard, ..it.member };
        let (founders, newcomers) = cluster.servers.split_at(12);
        let (guards, newcomers) = newcomers.split_at(12);
        let spender = Spender::new(&cluster, 1).await;
        join_all(guards.iter().map(|it| cluster.order(Order::Admit(as_guard(it))))).await;
        guards.iter().for_each(SimServer::restart);
        sleep(5 * SECOND).await;
        assert_eq!(spender.offer(1, Ok(())).await, 8);
        let former = Vec::from_iter(founders.iter().filter(|it| it.member.house != House::Guard));
        newcomers.iter().for_each(SimServer::kill);
        former.iter().for_each(|it| it.kill());
        let members = newcomers.iter().map(|it| it.member).chain(founders.iter().map(as_guard));
        join_all(members.map(|it| cluster.order(Order::Admit(it)))).await;
        sleep(SECOND).await;
        newcomers.iter().for_each(SimServer::restart);
        sleep(GRACE * 3 / 4).await;
        former.iter().for_each(|it| it.restart());
        sleep(3 * GRACE).await;
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 8);
        assert_eq!(spender.unready_groups().await, 0);
    });
}

/// Each token is spent with a bare quorum, and offered to all for another stripe as seats change.
#[test]
fn no_token_pays_twice_while_witnesses_come_and_go() {
    World::run(5, async |world| {
        let (cluster, mut rng) = (Cluster::start(&world, plan(30)), world.rng());
        let spender = Spender::new(&cluster, 75).await;
        let faults = async {
            for round in 0..6 {
                let victims = holders(&cluster);
                let [cut, frozen, wiped, crashed] = [0, 1, 2, 3].map(|n| victims[n]);
                cut.machine.isolate();
                frozen.machine.pause();
                wiped.wipe();
                crashed.lose_power();
                sleep(GRACE * (1 + round % 2 * 2) / 2).await;
                [wiped, crashed].iter().for_each(|it| it.restart());
                frozen.machine.resume();
                cut.machine.heal();
                sleep(GRACE / 2).await;
            }
        };
        let spending = spender.0.tokens.iter().zip(0..).map(|(token, second)| {
            let (spender, skipped) = (&spender, rng.random_range(0..=5));
            async move {
                sleep(second * SECOND).await;
                let bare = &spender.witnesses(&token.0)[skipped..][..7];
                let is_paid = spender.count(token, 1, bare, Ok(())).await == 7;
                sleep(3 * GRACE).await;
                let again = spender.count(token, 2, &spender.witnesses(&token.0), Ok(())).await;
                assert!(!is_paid || again < 7, "the token of second {second} paid twice");
                is_paid
            }
        });
        let ((), paid) = tokio::join!(faults, join_all(spending));
        assert!(paid.iter().filter(|it| **it).count() >= 15, "{paid:?}");
        sleep(2 * GRACE).await;
        assert_eq!(spender.unready_groups().await, 0);
    });
}

#[test]
#[ignore = "takes half a minute"]
fn a_witness_with_an_empty_disk_catches_up_on_over_half_a_million_tokens() {
    const TOKENS: u32 = 530_000;
    World::run(6, async |world| {
        let cluster = Cluster::start(&world, plan(5));
        let holders = holders(&cluster);
        for (index, holder) in holders.iter().enumerate() {
            restart_with_made_up_tokens(holder, if index > 0 { TOKENS } else { 0 });
        }
        let spender = Spender::new(&cluster, 1).await;
        sleep(6 * GRACE).await;
        assert_eq!(holders[0].metric("witness_spent_tokens"), f64::from(TOKENS));
        assert_eq!(spender.offer(1, Ok(())).await, holders.len());
    });
}

#[test]
fn a_witness_signs_nothing_that_its_disk_does_not_take() {
    World::run(7, async |world| {
        let cluster = Cluster::start(&world, plan(12));
        let spender = Spender::new(&cluster, 1).await;
        cluster.servers[1].spent_disk.set_read_only(true);
        assert_eq!(spender.offer(1, Ok(())).await, 7);
        assert_eq!(spender.offer(1, Ok(())).await, 7);
        cluster.servers[1].spent_disk.set_read_only(false);
        assert_eq!(spender.offer(1, Ok(())).await, 8);
    });
}

#[test]
fn a_token_stays_spent_when_all_its_witnesses_retire_together() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, plan(60));
        let spender = Spender::new(&cluster, 1).await;
        assert_eq!(spender.offer(1, Ok(())).await, 12);
        let leaving = spender.witnesses(&spender.0.tokens[0].0);
        leaving.iter().for_each(|it| _ = it.with(|server| server.retire()));
        sleep(3 * GRACE).await;
        assert!(leaving.iter().all(|it| it.metric("retired") == 1.0));
        leaving.iter().for_each(|it| it.kill());
        sleep(6 * GRACE).await;
        assert_eq!(spender.0.roster().len(), 48);
        assert_eq!(spender.offer(2, Ok(())).await, 0);
    });
}

#[test]
fn a_token_stays_spent_when_all_24_who_keep_it_retire_together() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, plan(60));
        let spender = Spender::new(&cluster, 1).await;
        assert_eq!(spender.offer(1, Ok(())).await, 12);
        sleep(GRACE).await;
        let mut leaving = holders(&cluster);
        leaving.retain(|it| it.metric("witness_spent_tokens") == 1.0);
        assert_eq!(leaving.len(), 24);
        leaving.iter().for_each(|it| _ = it.with(|server| server.retire()));
        while leaving.iter().any(|it| it.metric("retired") == 0.0) {
            sleep(SECOND / 10).await;
        }
        leaving.iter().for_each(|it| it.kill());
        // The stewards would not take the silence of so many at its word.
        join_all(leaving.iter().map(|it| cluster.order(Order::Revoke(it.id())))).await;
        sleep(2 * GRACE).await;
        assert_eq!(spender.0.roster().len(), 36);
        assert_eq!(spender.offer(2, Err(SpendRefusal::Spent)).await, 12);
    });
}

#[test]
fn among_three_operators_a_holder_that_cannot_write_stops_no_token() {
    World::run(7, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { newcomers: 9, ..plan(3) });
        let spender = Spender::new(&cluster, 16).await;
        let member = |index: usize| cluster.servers[index].member;
        let [a, b, c] = [member(1).operator, member(2).operator, Operator::named("c")];
        for (index, operator) in [(4, a), (5, b), (8, c), (11, c)] {
            assert_eq!(cluster.order(Order::Admit(Member { operator, ..member(index) })).await, 3);
        }
        sleep(GRACE).await;
        cluster.servers[4].spent_disk.set_read_only(true);
        let courier = cluster.servers[2].with(|it| it.courier().clone()).unwrap();
        for (key, token) in &spender.0.tokens {
            let pay = |stripe| {
                let name = StripeName([stripe; 32]);
                let token = Token { stamp: key.stamp(&name), ..token.clone() };
                courier.answer(Errand::Pay { name, payment: Payment::Token(token) })
            };
            assert_eq!(spender.witnesses(key).len(), 6);
            pay(1).await.unwrap();
            assert_eq!(pay(2).await, Err(Refusal::Spent));
        }
    });
}

#[test]
#[should_panic(expected = "B235:")]
fn known_bug_b235_among_two_operators_a_holder_that_cannot_write_stops_no_token() {
    World::run(7, async |world| {
        let cluster = Cluster::start(&world, plan(3));
        let spender = Spender::new(&cluster, 2).await;
        let courier = cluster.servers[2].with(|it| it.courier().clone()).unwrap();
        let pay = |index: usize| {
            let ((key, token), name) = (&spender.0.tokens[index], StripeName([index as u8; 32]));
            let token = Token { stamp: key.stamp(&name), ..token.clone() };
            courier.answer(Errand::Pay { name, payment: Payment::Token(token) })
        };
        pay(0).await.unwrap();
        cluster.servers[1].spent_disk.set_read_only(true);
        assert!(pay(1).await.is_ok(), "B235: one disk stops the token");
    });
}
