//! One holder, as the other servers of a cluster see it.

use std::time::Duration;

use futures::future::{join, join_all};
use rand::Rng;
use shelf_format::{BlockAddress, COLUMNS, CheckedBlock, Pass, Stamp, Stripe};
use shelf_net::{
    errand::{Errand, Refusal},
    identity::{Identity, ServerId},
    permit::{Action, Permit},
    placement::{self, Placement},
    receipt::{Nonce, Receipt, Shortfall, Stage, StripeReceipts},
    ring::DEPTH,
    roster::{House, Member},
    rpc::{Call, CallError, Peers},
    token::witness::Voucher,
};
use shelf_server::{
    Limits,
    control::{Inspect, Retire},
    holder::{
        DiskState,
        calls::{
            Abandon, AskToWriteBack, Confirm, FreeRoom, Get, Has, Held, PickRandomizers, Put,
            Reason,
        },
        release_period,
    },
    repair::calls::Which,
};
use shelf_sim::{Cluster, ClusterSpec, World, cluster::SimServer};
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
    fn new(world: &World, plan: ClusterSpec) -> Self {
        let cluster = Cluster::start(world, ClusterSpec { seed_stripes: 0, ..plan });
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

    /// A block that belongs with the holder, so that repair does not move it away.
    fn own_block(&self) -> CheckedBlock {
        let (roster, id) = (self.holder.directory().current(), self.holder.id());
        let is_own =
            |it: &CheckedBlock| placement::is_holder(roster.ring(), it.address.position(), &id);
        std::iter::repeat_with(|| self.block()).find(is_own).unwrap()
    }

    async fn call<C: Call>(&self, call: C) -> C::Reply {
        self.peers.call(&self.holder.member.contact, &call, PATIENCE).await.unwrap()
    }

    async fn put(&self, block: &CheckedBlock, reason: Reason) -> Result<Receipt, Refusal> {
        self.call(Put { block: block.clone().into_inner(), reason, nonce: NONCE }).await
    }

    fn permit(&self, step: Action<'_>) -> Permit {
        Permit::new(&self.cluster.pass, step)
    }

    /// Pays with the block's own stamp.
    async fn upload(&self, block: &CheckedBlock) -> Result<Receipt, Refusal> {
        self.put(block, paid_by(block.stamp)).await
    }

    /// Writes a copy and saves it.
    async fn put_sealed(&self, block: &CheckedBlock) -> Result<Receipt, Refusal> {
        let receipt = self.upload(block).await?;
        assert!(self.seal(block.address).await);
        Ok(receipt)
    }

    async fn seal(&self, address: BlockAddress) -> bool {
        let seal = Some(self.permit(Action::Seal(&address.stripe, &NONCE)));
        let receipt = self.call(Confirm { address, nonce: NONCE, seal }).await;
        receipt.is_ok_and(|receipt| receipt.holds(&address, &NONCE, Stage::Sealed))
    }
}

fn peers_as(world: &World, id: ServerId) -> Peers {
    let nobody = ServerId::of(&Identity::from_seed([0; 32]));
    Peers::new(world.machine(Some(id)).host(), nobody)
}

fn paid_by(stamp: Stamp) -> Reason {
    Reason::Upload(Voucher::Unlimited(stamp))
}

fn column(stripe: &Stripe, column: u8, pass: &Pass) -> CheckedBlock {
    stripe.block(column, pass.stamp(&stripe.name()))
}

#[test]
fn a_receipt_outlives_a_power_cut() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let caller = Caller::new(&world, ClusterSpec::default());
            caller.holder.lose_power_in_sync(2 + seed as usize % 4);
            let mut signed = Vec::new();
            loop {
                let block = caller.block().into_inner();
                let put = Put { reason: paid_by(block.stamp), block, nonce: NONCE };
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
        let caller = Caller::new(&world, ClusterSpec { slots: 73, ..ClusterSpec::default() });
        caller.holder.machine.set_job_time(Duration::from_millis(20));
        let blocks: Vec<_> = (0..60).map(|_| caller.block()).collect();
        let outcomes = join_all(blocks.iter().map(|block| caller.upload(block))).await;
        assert_eq!(outcomes.iter().flatten().count(), 40);
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Ok(_) | Err(Refusal::Full))));
        assert_eq!(caller.put_sealed(&caller.block()).await, Err(Refusal::Full));
        assert_eq!(caller.holder.store().len(), 40);
        assert!(caller.holder.metric("holder_commits") < 10.0);
    });
}

#[test]
fn abandoned_then_old_uploads_give_way_and_sealed_or_restarted_ones_never_do() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, ClusterSpec { slots: 8, ..ClusterSpec::default() });
        let blocks: Vec<_> = (0..8).map(|_| caller.own_block()).collect();
        let upload = async |index: usize| {
            sleep(Duration::from_secs(1)).await;
            caller.upload(&blocks[index]).await.err()
        };
        let held = || -> Vec<_> {
            (0..8).filter(|at| caller.holder.store().contains(&blocks[*at].address)).collect()
        };
        let abandon = |index: usize| {
            let stripe = blocks[index].address.stripe;
            caller.call(Abandon { stripe, permit: caller.permit(Action::Abandon(&stripe)) })
        };
        for index in 0..4 {
            assert_eq!(upload(index).await, None);
        }
        assert!(caller.seal(blocks[0].address).await);
        // Neither a second upload nor an abandonment takes a seal back.
        assert_eq!(upload(0).await, None);
        abandon(0).await;
        assert_eq!(upload(4).await, Some(Refusal::Full));
        abandon(3).await;
        assert_eq!((upload(4).await, held()), (None, vec![0, 1, 2, 4]));

        sleep(caller.cluster.plan.grace).await;
        assert_eq!((upload(5).await, held()), (None, vec![0, 2, 4, 5]));
        assert!(!caller.seal(blocks[1].address).await);

        caller.holder.restart();
        sleep(2 * caller.cluster.plan.grace).await;
        assert_eq!((upload(6).await, held()), (Some(Refusal::Full), vec![0, 2, 4, 5]));
    });
}

#[test]
fn a_seal_that_races_with_a_reclaim_signs_only_for_a_copy_that_stays() {
    let race = |lead: u32| {
        World::run(1, async |world| {
            let caller = Caller::new(&world, ClusterSpec { slots: 2, ..ClusterSpec::default() });
            let (old, new) = (caller.block(), caller.block());
            caller.upload(&old).await.unwrap();
            sleep(caller.cluster.plan.grace).await;
            caller.holder.machine.set_job_time(Duration::from_millis(50));
            let late_upload = async {
                sleep(Duration::from_millis(5) * lead).await;
                caller.upload(&new).await
            };
            let (is_sealed, uploaded) = join(caller.seal(old.address), late_upload).await;
            assert_eq!(is_sealed, caller.holder.store().contains(&old.address));
            assert_eq!(is_sealed, uploaded.is_err());
            is_sealed
        })
    };
    let outcomes: Vec<_> = (0..24).map(race).collect();
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn no_write_gets_in_without_a_pass() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, ClusterSpec::default());
        let stripe = caller.stripe();
        let own_pass = column(&stripe, 0, &Pass::from_seed([1; 32]));
        let borrowed_stamp = stripe.block(0, caller.block().stamp);
        let uploads = [own_pass.stamp, borrowed_stamp.stamp].map(paid_by);
        // A true permit is free, so it must not bring in a stripe either.
        let seals = [Action::Pick, Action::Seal(&own_pass.address.stripe, &NONCE)]
            .map(|step| Reason::Seal(caller.permit(step)));
        for reason in uploads.into_iter().chain(seals).chain([Reason::WriteBack]) {
            assert_eq!(caller.put(&own_pass, reason.clone()).await, Err(Refusal::BadPass));
            assert_eq!(caller.put(&borrowed_stamp, reason.clone()).await, Err(Refusal::BadPass));
            let block = shelf_format::Block {
                data: stripe.data().slice(..9),
                ..caller.block().into_inner()
            };
            assert_eq!(
                caller.call(Put { block, reason, nonce: NONCE }).await,
                Err(Refusal::Malformed)
            );
        }
        assert!(caller.holder.store().is_empty());
    });
}

#[test]
fn a_stripe_of_a_retired_pass_is_written_back_only_if_two_operators_have_it() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, ClusterSpec::default());
        let Cluster { stewards, pass, .. } = &caller.cluster;
        stewards.iter().for_each(|it| it.machine.kill());
        for server in &caller.cluster.servers {
            let retired = shelf_net::roster::Fact::Retired(pass.key());
            server.directory().decide(stewards.iter().map(|it| &*it.identity), [retired]).unwrap();
        }
        // Each case has its own stripe, or repair could hear of one from two operators in turn.
        let fresh = || {
            let stripe = caller.stripe();
            let siblings: Vec<_> = (1..=23).map(|it| column(&stripe, it, pass)).collect();
            (column(&stripe, 0, pass), siblings)
        };
        // Neither the sender will do, nor one other operator, nor one column on every holder.
        let servers = &caller.cluster.servers;
        for alone in [&servers[1], &servers[4], &servers[5]] {
            let (wanted, siblings) = fresh();
            alone.store().put(&siblings).unwrap();
            assert_eq!(caller.put(&wanted, Reason::WriteBack).await, Err(Refusal::BadPass));
        }
        let (wanted, siblings) = fresh();
        let holders = servers.iter().filter(|it| it.member.house != House::Guard);
        holders.for_each(|server| server.store().put(&siblings[..1]).unwrap());
        assert_eq!(caller.put(&wanted, Reason::WriteBack).await, Err(Refusal::BadPass));
        caller.cluster.house(House::Middle).for_each(|it| it.store().put(&siblings).unwrap());
        assert_eq!(caller.upload(&wanted).await, Err(Refusal::BadPass));
        assert!(caller.put(&wanted, Reason::WriteBack).await.is_ok());
    });
}

#[test]
fn a_server_with_the_pass_cannot_send_a_new_stripe_as_a_write_back() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, ClusterSpec::default());
        let (stripe, pass) = (caller.stripe(), &caller.cluster.pass);
        let (name, filler, stamp) = (stripe.name(), [1; 32], pass.stamp(&stripe.name()));
        let block = column(&stripe, 0, pass);
        assert_eq!(caller.put(&block, Reason::WriteBack).await, Err(Refusal::BadPass));
        // Nor does it help to upload the stripe first.
        let payment = shelf_net::token::Payment::Unlimited(stamp);
        let store =
            Errand::Store { name, payment, filler, nonce: NONCE, used: stripe.data().clone() };
        caller.cluster.courier().answer(store).await.unwrap();
        assert_eq!(caller.put(&block, Reason::WriteBack).await, Err(Refusal::BadPass));
        caller.cluster.courier().answer(Errand::seal(name, NONCE, pass)).await.unwrap();
        assert!(caller.put(&block, Reason::WriteBack).await.is_ok());
    });
}

#[test]
fn a_holder_takes_only_what_the_ring_puts_near_it() {
    World::run(1, async |world| {
        let caller =
            Caller::new(&world, ClusterSpec { servers: 60, slots: 60, ..ClusterSpec::default() });
        let roster = caller.holder.directory().current();
        let mut outcomes = Vec::new();
        for _ in 0..40 {
            let block = caller.block();
            let mut ring = roster.ring().candidates(block.address.position(), House::Courier);
            let rank = ring.position(|member| member.id() == caller.holder.id()).unwrap();
            outcomes.push((rank, caller.upload(&block).await.err()));
        }
        assert!(outcomes.iter().all(|(rank, refusal)| *rank >= DEPTH || refusal.is_none()));
        let far: Vec<_> = outcomes.iter().filter(|(rank, _)| *rank >= DEPTH + 5).collect();
        assert!(!far.is_empty() && far.iter().all(|far| far.1 == Some(Refusal::Malformed)));
    });
}

#[test]
fn one_peer_writes_back_and_cannot_keep_the_leave_without_sending() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, ClusterSpec::default());
        let (block, other) = (caller.own_block(), peers_as(&world, caller.cluster.servers[4].id()));
        let ask = AskToWriteBack { address: block.address };
        let granted = async || {
            let answers = join_all((0..50).map(|_| caller.call(ask.clone()))).await;
            answers.into_iter().filter(|is_granted| *is_granted).count()
        };
        let other_asks = || other.call(&caller.holder.member.contact, &ask, PATIENCE);
        assert_eq!((granted().await, other_asks().await), (1, Ok(false)));
        sleep(Duration::from_secs(10)).await;
        assert_eq!((granted().await, other_asks().await), (0, Ok(true)));
        caller.put_sealed(&block).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(other_asks().await, Ok(false));
    });
}

#[test]
fn a_stripe_is_offered_only_with_a_pass_and_from_the_release_after_its_seal() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, ClusterSpec::default());
        let period = release_period(caller.cluster.plan.grace);
        let old: Vec<_> = (0..8).map(|_| caller.cluster.plant_random()).collect();
        let roster = caller.holder.directory().current();
        let is_tracked = |block: &CheckedBlock| {
            let first = roster.ring().candidates(block.address.position(), House::Courier).next();
            first.unwrap().id() == caller.holder.id()
        };
        let block = std::iter::repeat_with(|| caller.block()).find(is_tracked).unwrap();
        let news = async |pass: &Pass| {
            let offer = PickRandomizers { count: 16, permit: Permit::new(pass, Action::Pick) };
            let mut offered = caller.call(offer).await;
            offered.retain(|(name, _)| !old.contains(name));
            offered
        };
        let pass = &caller.cluster.pass;
        caller.upload(&block).await.unwrap();
        let past = caller.holder.machine.host().unix_time().as_millis() % period.as_millis();
        sleep(period * 11 / 10 - Duration::from_millis(past as u64)).await;
        assert_eq!(news(pass).await, []);
        assert!(caller.seal(block.address).await);
        sleep(period * 8 / 10).await;
        assert_eq!(news(pass).await, []);
        sleep(period * 2 / 10).await;
        assert_eq!(news(&Pass::from_seed([1; 32])).await, []);
        assert_eq!(news(pass).await, [(block.address.stripe, true)]);
    });
}

#[test]
fn a_guard_gets_no_answer_about_blocks_and_gives_none() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, ClusterSpec::default());
        let (block, guard) = (caller.block(), &caller.cluster.servers[0]);
        let address = block.address;
        caller.put_sealed(&block).await.unwrap();
        guard.store().put(std::slice::from_ref(&block)).unwrap();
        let answered = async |from: &Peers, to: &SimServer| {
            let (to, nonce) = (&to.member.contact, NONCE);
            let put =
                Put { block: block.clone().into_inner(), reason: paid_by(block.stamp), nonce };
            let offer = PickRandomizers { count: 1, permit: caller.permit(Action::Pick) };
            [
                from.call(to, &Get { address }, PATIENCE).await.is_ok(),
                from.call(to, &Has { address }, PATIENCE).await == Ok(Held::Saved),
                from.call(to, &AskToWriteBack { address }, PATIENCE).await.is_ok(),
                from.call(to, &Confirm { address, nonce, seal: None }, PATIENCE).await.is_ok(),
                from.call(to, &put, PATIENCE).await.is_ok(),
                from.call(to, &offer, PATIENCE).await.is_ok(),
                from.call(to, &FreeRoom, PATIENCE).await.is_ok(),
                from.call(to, &Which(vec![address.position()]), PATIENCE).await.is_ok(),
            ]
        };
        assert_eq!(answered(&caller.peers, &caller.holder).await, [true; 8]);
        assert_eq!(answered(&peers_as(&world, guard.id()), &caller.holder).await, [false; 8]);
        assert_eq!(answered(&caller.peers, guard).await, [false; 8]);
    });
}

#[test]
fn a_peer_that_floods_the_disk_waits_behind_itself() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, ClusterSpec::default());
        let (block, job) = (caller.block(), Duration::from_millis(100));
        caller.put_sealed(&block).await.unwrap();
        let (other, get) =
            (peers_as(&world, caller.cluster.servers[4].id()), Get { address: block.address });
        caller.holder.machine.set_job_time(job);
        let flood = join_all((0..256).map(|_| caller.call(get.clone())));
        let one = async {
            sleep(job).await;
            let start = Instant::now();
            other.call(&caller.holder.member.contact, &get, PATIENCE).await.unwrap().unwrap();
            start.elapsed()
        };
        let start = Instant::now();
        let (_, took) = join(flood, one).await;
        assert!(took < 3 * job && start.elapsed() > 6 * job, "{took:?}, {:?}", start.elapsed());
    });
}

#[test]
fn a_bad_disk_earns_no_receipt_and_raises_the_alarm() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, ClusterSpec { slots: 6, ..ClusterSpec::default() });
        let disk_state = || caller.holder.status().unwrap().disk;
        let (old, new) = (caller.block(), caller.block());
        caller.upload(&old).await.unwrap();

        caller.holder.disk.set_read_only(true);
        assert_eq!(caller.upload(&new).await, Err(Refusal::Full));
        assert!(caller.call(Get { address: old.address }).await.is_some());
        assert_eq!(disk_state(), DiskState::RefusingWrites);

        caller.holder.disk.set_read_only(false);
        sleep(Duration::from_secs(6)).await;
        caller.upload(&new).await.unwrap();
        assert_eq!(disk_state(), DiskState::Good);

        caller.holder.disk.rot(200);
        assert!(!caller.seal(old.address).await);
        assert_eq!(disk_state(), DiskState::LosingBlocks);
    });
}

#[test]
fn strangers_get_no_answer_and_peers_get_no_control() {
    World::run(1, async |world| {
        let caller = Caller::new(&world, ClusterSpec::default());
        let (block, holder) = (caller.block(), &caller.holder.member.contact);
        caller.upload(&block).await.unwrap();
        let stranger = peers_as(&world, ServerId::of(&Identity::from_seed([1; 32])));
        assert!(stranger.call(holder, &Get { address: block.address }, PATIENCE).await.is_err());
        assert_eq!(caller.peers.call(holder, &Retire, PATIENCE).await, Err(CallError::Unsupported));
        assert!(caller.seal(block.address).await);

        let owner = peers_as(&world, holder.id);
        owner.call(holder, &Retire, PATIENCE).await.unwrap();
        assert!(owner.call(holder, &Inspect, PATIENCE).await.unwrap().0.retiring);
        assert!(!caller.seal(block.address).await, "nobody may count on its copy");
        assert_eq!(caller.upload(&caller.block()).await, Err(Refusal::Full));
    });
}

#[test]
fn replies_stay_within_the_bandwidth_limit() {
    World::run(1, async |world| {
        let limits = Limits { bandwidth: Some(2_500_000), ..Limits::default() };
        let caller = Caller::new(&world, ClusterSpec { limits, ..ClusterSpec::default() });
        let block = caller.block();
        caller.put_sealed(&block).await.unwrap();
        let callers =
            caller.cluster.house(House::Middle).map(|server| peers_as(&world, server.id()));
        let callers: Vec<_> = callers.collect();
        let (holder, get) = (&caller.holder.member.contact, Get { address: block.address });
        let start = Instant::now();
        let insist = async |peers: &Peers| loop {
            let asked = Instant::now();
            let reply = peers.call(holder, &get, PATIENCE).await;
            assert!(asked.elapsed() < Duration::from_millis(1200), "{:?}", asked.elapsed());
            match reply {
                Err(CallError::Busy) => sleep(Duration::from_millis(300)).await,
                reply => return reply.unwrap().unwrap().data.len(),
            }
        };
        let bytes: usize =
            join_all(callers.iter().cycle().take(720).map(insist)).await.iter().sum();
        let share =
            bytes as f64 / start.elapsed().as_secs_f64() / limits.call_rate(0).unwrap() as f64;
        assert!((0.85..=1.01).contains(&share), "{share}");
    });
}

#[test]
fn callers_that_hang_up_leave_no_debt_of_bandwidth() {
    World::run(1, async |world| {
        let limits = Limits { bandwidth: Some(250_000), ..Limits::default() };
        let caller = Caller::new(&world, ClusterSpec { limits, ..ClusterSpec::default() });
        let block = caller.block();
        caller.put_sealed(&block).await.unwrap();
        let (holder, get) = (&caller.holder.member.contact, Get { address: block.address });
        for _ in 0..100 {
            let impatient = peers_as(&world, caller.cluster.servers[4].id());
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
            ClusterSpec { servers: 48, slots: 4, seed_stripes: 0, ..ClusterSpec::default() },
        );
        let roster = cluster.network.directory().current();
        let stripe = Stripe::padded(&[], &[1; 32]).name();
        let check = |signers: &dyn Fn(u64) -> Vec<Member>, nonce: &Nonce, stage| {
            let mut receipts = StripeReceipts::default();
            for column in 0..COLUMNS as u8 {
                let address = BlockAddress { stripe, column };
                for member in signers(address.position()) {
                    let identity = &cluster.server(&member.id()).identity;
                    receipts.add(column, Receipt::sign(identity, &address, &NONCE, stage));
                }
            }
            receipts.check(&stripe, nonce, &roster, Stage::Sealed)
        };
        let ring = roster.ring();
        let ranked = |ranks: &'static [usize]| {
            move |at| ranks.iter().map(|it| *Placement::of(ring, at).candidates()[*it]).collect()
        };
        let two_and = |house, rank| {
            move |at| {
                let two = placement::holders(ring, at).into_iter().take(2);
                two.chain(ring.candidates(at, house).nth(rank)).copied().collect()
            }
        };
        let from_rank = |first: usize| {
            move |at| {
                let placement = Placement::of(ring, at);
                let chosen = placement.choose(|it| placement.candidates()[first..].contains(&it));
                chosen.into_iter().copied().collect()
            }
        };
        let middles = |at| ring.candidates(at, House::Middle).take(3).copied().collect();
        let (sealed, too_few) = (Stage::Sealed, |got| Err(Shortfall::TooFewCopies { got }));
        assert_eq!(check(&ranked(&[0, 1, 2]), &NONCE, sealed), Ok(()));
        assert_eq!(check(&from_rank(2), &NONCE, sealed), Ok(()));
        assert_eq!(check(&middles, &NONCE, sealed), too_few(2));
        assert_eq!(check(&ranked(&[0, 1, 2]), &NONCE, Stage::Staged), too_few(0));
        assert_eq!(check(&ranked(&[0, 1, 2]), &[8; 16], sealed), too_few(0));
        assert_eq!(check(&ranked(&[0, 1, 1]), &NONCE, sealed), too_few(2));
        assert_eq!(check(&two_and(House::Guard, 0), &NONCE, sealed), too_few(2));
        assert_eq!(
            check(&two_and(House::Middle, DEPTH + placement::DEPTH_SLACK), &NONCE, sealed),
            too_few(2)
        );
        assert_eq!(check(&from_rank(3), &NONCE, sealed), Err(Shortfall::Misplaced));
        assert_eq!(check(&ranked(&[0, 1, 2, 3]), &NONCE, sealed), Err(Shortfall::TooMany));
    });
}
