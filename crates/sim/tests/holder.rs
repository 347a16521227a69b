//! One holder, as the other servers of a cluster see it.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use shelf_format::{BlockAddress, COLUMNS, CheckedBlock, Pass, Stripe};
use shelf_net::{
    handover::Turn,
    identity::{Identity, ServerId},
    receipt::{Nonce, Receipt, Shortfall, Stage, StripeReceipts},
    ring::DEPTH,
    roster::{House, PassState},
    rpc::{Call, CallError, Peers},
};
use shelf_server::{
    Limits,
    control::{Inspect, Retire},
    holder::{
        DiskState,
        calls::{Claim, Claimed, Confirm, Get, Offer, Put, PutRefusal, Reason, Sealing},
    },
};
use shelf_sim::{Cluster, Plan, World, cluster::SimServer};
use tokio::time::{Instant, sleep};

const NONCE: Nonce = [7; 16];
const PATIENCE: Duration = Duration::from_secs(30);

/// Calls one holder in the name of the cluster's first middle.
struct Caller {
    cluster: Cluster,
    peers: Peers,
    holder: SimServer,
}

impl Caller {
    fn new(world: &World, plan: Plan) -> Self {
        let cluster = Cluster::start(world, Plan { seed_stripes: 0, ..plan });
        let peers = peers_as(world, cluster.servers[1].id());
        let holder = cluster.house(House::Courier).next().unwrap().clone();
        Self { cluster, peers, holder }
    }

    fn stripe(&self) -> Stripe {
        Stripe::padded(&[], &self.cluster.world.rng().random())
    }

    fn block(&self) -> CheckedBlock {
        column(&self.stripe(), 0, &self.cluster.pass)
    }

    async fn call<C: Call>(&self, call: C) -> C::Reply {
        self.peers.call(&self.holder.member.contact, &call, PATIENCE).await.unwrap()
    }

    async fn put(&self, block: &CheckedBlock, reason: Reason) -> Result<Receipt, PutRefusal> {
        self.call(Put { block: block.clone().into_inner(), reason, nonce: NONCE }).await
    }

    async fn confirm(&self, address: BlockAddress, sealing: Sealing) -> bool {
        let receipt = self.call(Confirm { address, nonce: NONCE, sealing }).await;
        receipt.is_some_and(|receipt| receipt.holds(&address, &NONCE))
    }
}

fn peers_as(world: &World, id: ServerId) -> Peers {
    let nobody = ServerId::of(&Identity::from_seed([0; 32]));
    Peers::new(world.machine(Some(id)).host(), nobody)
}

fn column(stripe: &Stripe, column: u8, pass: &Pass) -> CheckedBlock {
    stripe.block(column, pass.stamp(&stripe.name()))
}

#[test]
fn a_receipt_outlives_a_power_cut() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let caller = Caller::new(&world, Plan::default());
            caller.holder.lose_power_in_sync(2 + seed as usize % 4);
            let mut signed = Vec::new();
            loop {
                let block = caller.block().into_inner();
                let put = Put { block, reason: Reason::Stage, nonce: NONCE };
                match caller.peers.call(&caller.holder.member.contact, &put, PATIENCE / 10).await {
                    Ok(Ok(_)) => signed.push(put.block.address),
                    _ => break,
                }
            }
            caller.holder.restart();
            assert!(!signed.is_empty());
            assert!(
                signed.iter().all(|address| caller.holder.store().get(address).unwrap().is_some())
            );
        });
    }
}

#[test]
fn publishes_leave_room_for_repair_and_writes_share_flushes() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, Plan { slots: 50, ..Plan::default() });
        caller.holder.machine.set_job_time(Duration::from_millis(20));
        let seal = Reason::Seal(Turn::Odd);
        for (reason, room) in
            [(Reason::Stage, 40), (Reason::Place, 0), (seal, 0), (Reason::Repair, 10)]
        {
            let blocks: Vec<_> = (0..60).map(|_| caller.block()).collect();
            let outcomes = join_all(blocks.iter().map(|block| caller.put(block, reason))).await;
            assert_eq!(outcomes.iter().flatten().count(), room);
            assert!(
                outcomes.iter().all(|outcome| matches!(outcome, Ok(_) | Err(PutRefusal::Full)))
            );
        }
        assert_eq!(caller.holder.store().len(), 50);
        assert!(caller.holder.metric("holder_commits") < 10.0);
        assert_eq!(caller.call(Claim { address: caller.block().address }).await, Claimed::Full);
    });
}

#[test]
fn no_write_gets_in_without_a_pass() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, Plan::default());
        let stripe = caller.stripe();
        let own_pass = column(&stripe, 0, &Pass::from_seed([1; 32]));
        let borrowed_stamp = stripe.block(0, caller.block().stamp);
        for reason in [Reason::Stage, Reason::Place, Reason::Seal(Turn::Odd), Reason::Repair] {
            assert_eq!(caller.put(&own_pass, reason).await, Err(PutRefusal::BadPass));
            assert_eq!(caller.put(&borrowed_stamp, reason).await, Err(PutRefusal::BadPass));
            let block = shelf_format::Block {
                data: stripe.data().slice(..9),
                ..caller.block().into_inner()
            };
            assert_eq!(
                caller.call(Put { block, reason, nonce: NONCE }).await,
                Err(PutRefusal::BadBlock)
            );
        }
        assert!(caller.holder.store().is_empty());
    });
}

#[test]
fn a_retired_pass_repairs_only_what_two_houses_have() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, Plan::default());
        let Cluster { stewards, network, pass, .. } = &caller.cluster;
        for (list, steward) in network.lists.iter().zip(stewards) {
            steward.machine.kill();
            let mut draft = list.amend(list.signed_at() + Duration::from_secs(1));
            draft.set_pass(pass.key(), PassState::Retired).unwrap();
            let list = draft.sign(&network.network, &steward.identity).unwrap();
            for server in &caller.cluster.servers {
                server.directory().adopt(list.clone()).unwrap();
            }
        }
        let stripe = caller.stripe();
        let (wanted, sibling) = (column(&stripe, 0, pass), [column(&stripe, 1, pass)]);
        for house in [House::Middle, House::Guard] {
            assert_eq!(caller.put(&wanted, Reason::Repair).await, Err(PutRefusal::BadPass));
            caller.cluster.house(house).for_each(|server| server.store().put(&sibling).unwrap());
        }
        assert_eq!(caller.put(&wanted, Reason::Stage).await, Err(PutRefusal::BadPass));
        assert!(caller.put(&wanted, Reason::Repair).await.is_ok());
    });
}

#[test]
fn a_holder_takes_only_what_the_ring_puts_near_it() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, Plan { servers: 60, slots: 60, ..Plan::default() });
        let roster = caller.holder.directory().current();
        let mut outcomes = Vec::new();
        for _ in 0..40 {
            let block = caller.block();
            let mut ring = roster.ring().candidates(block.address.position(), House::Courier);
            let rank = ring.position(|member| member.id() == caller.holder.id()).unwrap();
            outcomes.push((rank, caller.put(&block, Reason::Stage).await.err()));
        }
        assert!(outcomes.iter().all(|(rank, refusal)| *rank >= DEPTH || refusal.is_none()));
        let far: Vec<_> = outcomes.iter().filter(|(rank, _)| *rank >= DEPTH + 5).collect();
        assert!(!far.is_empty() && far.iter().all(|far| far.1 == Some(PutRefusal::Misplaced)));
    });
}

#[test]
fn one_claimant_sends_and_another_takes_over_if_it_fails() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, Plan::default());
        let block = caller.block();
        for _ in 0..2 {
            let answers =
                join_all((0..50).map(|_| caller.call(Claim { address: block.address }))).await;
            assert_eq!(answers.iter().filter(|answer| **answer == Claimed::Go).count(), 1);
            sleep(Duration::from_secs(10)).await;
        }
        caller.put(&block, Reason::Repair).await.unwrap();
        assert_eq!(caller.call(Claim { address: block.address }).await, Claimed::Have);
    });
}

#[test]
fn a_stripe_is_offered_only_once_sealed_and_cannot_be_staged_again() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, Plan::default());
        let block = caller.block();
        let offer = || caller.call(Offer { count: 2, fresh: true });
        caller.put(&block, Reason::Stage).await.unwrap();
        assert!(offer().await.is_empty());
        assert!(caller.confirm(block.address, Sealing::Now).await);
        assert_eq!(offer().await, [(block.address.stripe, true)]);
        caller.put(&block, Reason::Stage).await.unwrap();
        assert_eq!(offer().await, [(block.address.stripe, false)]);
    });
}

#[test]
fn a_bad_disk_earns_no_receipt_and_raises_the_alarm() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, Plan { slots: 4, ..Plan::default() });
        let disk_state = || caller.holder.status().unwrap().disk;
        let (old, new) = (caller.block(), caller.block());
        caller.put(&old, Reason::Stage).await.unwrap();

        caller.holder.disk.set_read_only(true);
        assert_eq!(caller.put(&new, Reason::Stage).await, Err(PutRefusal::Full));
        assert!(caller.call(Get { address: old.address }).await.is_some());
        assert_eq!(disk_state(), DiskState::RefusingWrites);

        caller.holder.disk.set_read_only(false);
        sleep(Duration::from_secs(6)).await;
        caller.put(&new, Reason::Stage).await.unwrap();
        assert_eq!(disk_state(), DiskState::Good);

        caller.holder.disk.rot(200);
        assert!(!caller.confirm(old.address, Sealing::No).await);
        assert_eq!(disk_state(), DiskState::LosingBlocks);
    });
}

#[test]
fn strangers_get_no_answer_and_peers_get_no_control() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, Plan::default());
        let (block, holder) = (caller.block(), &caller.holder.member.contact);
        caller.put(&block, Reason::Stage).await.unwrap();
        let stranger = peers_as(&world, ServerId::of(&Identity::from_seed([1; 32])));
        assert!(stranger.call(holder, &Get { address: block.address }, PATIENCE).await.is_err());
        assert_eq!(caller.peers.call(holder, &Retire, PATIENCE).await, Err(CallError::Unsupported));
        assert!(caller.confirm(block.address, Sealing::No).await);

        let owner = peers_as(&world, holder.id);
        owner.call(holder, &Retire, PATIENCE).await.unwrap();
        assert!(owner.call(holder, &Inspect, PATIENCE).await.unwrap().0.retiring);
        assert!(!caller.confirm(block.address, Sealing::No).await, "nobody may count on its copy");
        assert_eq!(caller.put(&caller.block(), Reason::Repair).await, Err(PutRefusal::Full));
    });
}

#[test]
fn replies_stay_within_the_bandwidth_limit() {
    World::run(1, async |world| {
        let limits = Limits { bandwidth: Some(2_500_000), ..Limits::default() };
        let caller = Caller::new(&world, Plan { limits, ..Plan::default() });
        let block = caller.block();
        caller.put(&block, Reason::Place).await.unwrap();
        let callers =
            caller.cluster.servers[3..7].iter().map(|server| peers_as(&world, server.id()));
        let callers: Vec<_> = callers.collect();
        let (holder, get) = (&caller.holder.member.contact, Get { address: block.address });
        let start = Instant::now();
        let replies =
            callers.iter().cycle().take(240).map(|peers| peers.call(holder, &get, PATIENCE));
        let replies = join_all(replies).await.into_iter();
        let bytes: usize = replies.map(|reply| reply.unwrap().unwrap().data.len()).sum();
        let share =
            bytes as f64 / start.elapsed().as_secs_f64() / limits.call_budget().unwrap() as f64;
        assert!((0.85..=1.01).contains(&share), "{share}");
    });
}

#[test]
fn callers_that_hang_up_leave_no_debt_of_bandwidth() {
    World::run(1, async |world| {
        let limits = Limits { bandwidth: Some(250_000), ..Limits::default() };
        let caller = Caller::new(&world, Plan { limits, ..Plan::default() });
        let block = caller.block();
        caller.put(&block, Reason::Place).await.unwrap();
        let (holder, get) = (&caller.holder.member.contact, Get { address: block.address });
        for _ in 0..100 {
            let impatient = peers_as(&world, caller.cluster.servers[3].id());
            let _ = impatient.call(holder, &get, Duration::from_millis(20)).await;
        }
        let start = Instant::now();
        assert!(caller.call(get).await.is_some());
        assert!(start.elapsed() < Duration::from_secs(2), "{:?}", start.elapsed());
    });
}

#[test]
fn a_publisher_accepts_only_receipts_from_where_the_ring_says() {
    World::run(1, async |world| {
        let cluster = Cluster::start(
            &world,
            Plan { servers: 36, slots: 4, seed_stripes: 0, ..Plan::default() },
        );
        let roster = cluster.network.directory().current();
        let stripe = Stripe::padded(&[], &[1; 32]).name();
        let check = |signers: &[(House, usize)], nonce: &Nonce, stage| {
            let mut receipts = StripeReceipts::default();
            for column in 0..COLUMNS as u8 {
                let address = BlockAddress { stripe, column };
                for (house, rank) in signers {
                    let member = roster.ring().candidates(address.position(), *house).nth(*rank);
                    let identity = &cluster.server(&member.unwrap().id()).identity;
                    receipts.add(column, Receipt::sign(identity, &address, &NONCE));
                }
            }
            receipts.check(&stripe, nonce, &roster, stage)
        };
        let too_few = |got| Err(Shortfall::TooFewCopies { got, needed: 3 });
        let [guard, middle, courier] = House::ALL.map(|house| (house, 0));
        assert_eq!(check(&[guard, middle, courier], &NONCE, Stage::Sealed), Ok(()));
        assert_eq!(check(&[middle, courier], &NONCE, Stage::Staged), Ok(()));
        assert_eq!(check(&[middle, courier, courier], &NONCE, Stage::Sealed), too_few(2));
        assert_eq!(check(&[guard, middle, courier], &[8; 16], Stage::Sealed), too_few(0));
        assert_eq!(
            check(&[(House::Guard, DEPTH), middle, courier], &NONCE, Stage::Sealed),
            too_few(2)
        );
        let friends = House::ALL.map(|house| (house, 1));
        assert_eq!(check(&friends, &NONCE, Stage::Sealed), Err(Shortfall::TooFewFirstChoices));
        assert_eq!(check(&[guard; 7], &NONCE, Stage::Sealed), Err(Shortfall::TooMany));
    });
}
