//! Holders whose conduct a test can change, and one courier that uses them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::{encoding::text, registry::Registry};
use rand::Rng;
use shelf_format::{BLOCK_BYTES, BlockAddress, COLUMNS, Pass, Stripe, StripeName};
use shelf_net::{
    errand::{Answer, Errand, Refusal},
    host::Pool,
    identity::{Identity, ServerId},
    placement::Placement,
    receipt::{Receipt, Stage, StripeReceipts},
    roster::{House, Member, Network, found},
    rpc::{Call, Router},
    token::Payment,
    wire,
};
use shelf_server::{
    Limits, Node,
    courier::Courier,
    holder::{
        Holder,
        calls::{
            AskToWriteBack, Confirm, Get, Has, Holdings, MimicGet, OpenWindow, PickRandomizers, Put,
        },
    },
};
use shelf_sim::{
    Conditions, Machine, World,
    world::{SimDisk, Snapshot},
};
use shelf_store::{Store, StoreKey, disk_bytes_for};
use tokio::time::{Instant, sleep};

pub const MS: Duration = Duration::from_millis(1);
pub const NONCE: [u8; 16] = [7; 16];

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Conduct {
    #[default]
    Honest,
    /// Sends wrong blocks and false receipts.
    Garbles,
    /// Sends right blocks under a false stamp.
    Restamps,
    /// Offers fresh stripes that do not exist.
    Invents,
    Full,
    /// Takes 2 s over each answer, as a distant holder behind a narrow link does.
    SlowlyFull,
    /// Takes 5 s over each answer, and none over a ping.
    Dawdles,
}

pub struct Seat {
    pub machine: Machine,
    pub member: Member,
    pub node: Arc<Node>,
    pub store: Arc<Store>,
    pub watch: Arc<Watch>,
}

#[derive(Default)]
pub struct Watch {
    pub conduct: Mutex<Conduct>,
    pub calls: AtomicUsize,
    pub gets: AtomicUsize,
    pub puts: AtomicUsize,
}

pub struct Fleet {
    pub world: World,
    pub seats: Vec<Seat>,
    pub pass: Pass,
    courier: Arc<Courier>,
    registry: Registry,
}

impl Fleet {
    /// The courier runs on the last seat.
    pub fn new(world: &World, servers: usize, round_trip: Duration) -> Self {
        let delay = round_trip / 2;
        world.set_conditions(Conditions { delay, spread: Duration::ZERO, ..Conditions::default() });
        let mut rng = world.rng();
        let (pass, steward) = (Pass::from_seed(rng.random()), Identity::from_seed(rng.random()));
        let stewards = vec![world.machine(Some(ServerId::of(&steward))).contact()];
        let founders: Vec<_> = (0..servers)
            .map(|index| {
                let identity = Arc::new(Identity::from_seed(rng.random()));
                let machine = world.machine(Some(ServerId::of(&identity)));
                let member = Member::new(machine.contact(), House::ALL[index % 3], rng.random());
                (identity, machine, member)
            })
            .collect();
        let members: Vec<_> = founders.iter().map(|(.., member)| *member).collect();
        let network = Network::new(stewards, Duration::from_secs(300), true);
        let file = found(network, [&steward], &members, pass.key(), Duration::ZERO).unwrap();
        let directory = file.directory();
        let seat = |(identity, machine, member): (Arc<Identity>, Machine, Member)| {
            let disk =
                SimDisk::new(Snapshot::blank(disk_bytes_for(24 + 9000 / servers)), world.rng());
            let store = Store::create(disk, &StoreKey::derive(&identity), rng.random()).unwrap();
            let node = Node::new(machine.host(), identity, directory.clone(), Limits::default());
            Seat { machine, member, node, store: Arc::new(store), watch: Arc::default() }
        };
        let seats: Vec<_> = founders.into_iter().map(seat).collect();
        seats.iter().for_each(Seat::serve);
        let mut registry = Registry::default();
        let courier = Courier::new(seats[servers - 1].node.clone(), &mut registry);
        Self { world: world.clone(), seats, pass, courier, registry }
    }

    /// Every seat but the courier's own.
    pub fn others(&self) -> &[Seat] {
        &self.seats[..self.seats.len() - 1]
    }

    pub fn house(&self, house: House) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(move |seat| seat.member.house == house)
    }

    /// The block's candidate of this rank. The first three are its rightful holders.
    pub fn holder(&self, address: BlockAddress, rank: usize) -> &Seat {
        let roster = self.seats[0].node.directory.current();
        let member = *Placement::of(roster.ring(), address.position()).candidates()[rank];
        self.seats.iter().find(|seat| seat.member == member).unwrap()
    }

    /// Whether the courier's own server is a rightful holder of the block.
    pub fn is_own(&self, address: BlockAddress) -> bool {
        (0..3).any(|rank| self.holder(address, rank).member == self.seats.last().unwrap().member)
    }

    /// Whether the courier keeps a connection to the seat.
    pub fn is_warm(&self, seat: &Seat) -> bool {
        self.seats.last().unwrap().node.peers.is_warm(&seat.node.id)
    }

    pub fn copies(&self, address: BlockAddress) -> usize {
        self.seats.iter().filter(|seat| seat.store.contains(&address)).count()
    }

    pub fn total(&self, counter: impl Fn(&Watch) -> &AtomicUsize) -> usize {
        self.seats.iter().map(|seat| counter(&seat.watch).load(Relaxed)).sum()
    }

    pub fn guard_calls(&self) -> usize {
        self.house(House::Guard).map(|seat| seat.watch.calls.load(Relaxed)).sum()
    }

    pub fn metric(&self, name: &str) -> u64 {
        let mut metrics = String::new();
        text::encode(&mut metrics, &self.registry).unwrap();
        let prefix = format!("courier_{name}_total ");
        metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    pub async fn ask(&self, errand: Errand) -> Answer {
        self.courier.answer(errand).await
    }

    /// Stores a new random stripe and checks the receipts, as a client does.
    pub async fn stage(&self) -> Result<Stripe, Refusal> {
        let (used, filler) = (self.world.random_bytes(1000), [1; 32]);
        let stripe = Stripe::padded(&used, &filler);
        let (name, payment) = (stripe.name(), Payment::Unlimited(self.pass.stamp(&stripe.name())));
        let receipts =
            self.ask(Errand::Store { name, payment, filler, nonce: NONCE, used }).await?;
        self.check_receipts(&stripe, &receipts, Stage::Staged);
        Ok(stripe)
    }

    pub async fn seal(&self, stripe: &Stripe) -> Result<(), Refusal> {
        let receipts = self.ask(Errand::seal(stripe.name(), NONCE, &self.pass)).await?;
        self.check_receipts(stripe, &receipts, Stage::Sealed);
        Ok(())
    }

    /// Stores and seals `count` random stripes.
    pub async fn publish(&self, count: usize) -> Vec<Stripe> {
        let mut stripes = Vec::new();
        for _ in 0..count {
            stripes.push(self.stage().await.unwrap());
            self.seal(stripes.last().unwrap()).await.unwrap();
        }
        stripes
    }

    /// Reads a whole block, checks its bytes, and says how long it took.
    pub async fn read(&self, stripe: &Stripe, column: u8) -> Result<Duration, Refusal> {
        let started = Instant::now();
        let stripes = vec![stripe.name()];
        let read = Errand::Read { stripes, column, offset: 0, len: BLOCK_BYTES as u32 };
        let bytes = self.ask(read).await?;
        assert!(bytes == stripe.block(column, self.pass.stamp(&stripe.name())).data);
        Ok(started.elapsed())
    }

    fn check_receipts(&self, stripe: &Stripe, receipts: &Bytes, stage: Stage) {
        let receipts: StripeReceipts = wire::decode(receipts).unwrap();
        let roster = self.seats[0].node.directory.current();
        receipts.check(&stripe.name(), &NONCE, &roster, stage).unwrap();
    }
}

pub fn addresses(stripe: &Stripe) -> impl Iterator<Item = BlockAddress> + use<> {
    let stripe = stripe.name();
    (0..COLUMNS as u8).map(move |column| BlockAddress { stripe, column })
}

impl Seat {
    pub fn behave(&self, conduct: Conduct) {
        *self.watch.conduct.lock() = conduct;
    }

    /// Peers reach the real holder through a front that counts their calls and may alter replies.
    fn serve(&self) {
        let mut real = Router::new();
        Holder::new(self.node.clone(), self.store.clone(), &mut Registry::default())
            .routes(&mut real);
        let real = Arc::new(real);
        self.node.peers.set_local(real.clone());
        let (front, host) = (Arc::new(self.front()), self.machine.host());
        self.machine.host().spawn(Pool::Work, async move {
            let _real = real;
            while let Ok(mut accepted) = host.accept().await {
                let (front, inner) = (front.clone(), host.clone());
                host.spawn(Pool::Work, async move {
                    if accepted.purpose().await.is_ok() {
                        front.serve(inner, accepted.stream, accepted.peer.unwrap()).await;
                    }
                });
            }
        });
    }

    fn front(&self) -> Router {
        let mut front = Router::new();
        self.pass_on::<PickRandomizers>(
            &mut front,
            |_, _| None,
            |conduct, reply| {
                if conduct == Conduct::Invents {
                    *reply = (0..16).map(|byte| (StripeName([byte; 32]), true)).collect();
                }
            },
        );
        self.pass_on::<AskToWriteBack>(&mut front, |_, _| None, |_, _| ());
        self.pass_on::<OpenWindow>(&mut front, |_, _| None, |_, _| ());
        self.pass_on::<Holdings>(&mut front, |_, _| None, |_, _| ());
        self.pass_on::<Confirm>(&mut front, |_, _| None, |_, _| ());
        fn count_get<C: Call>(watch: &Watch, _: &C) -> Option<C::Reply> {
            watch.gets.fetch_add(1, Relaxed);
            None
        }
        self.pass_on::<Has>(&mut front, count_get, |_, _| ());
        self.pass_on::<MimicGet>(&mut front, count_get, |_, _| ());
        self.pass_on::<Get>(&mut front, count_get, |conduct, reply| match (conduct, reply) {
            (Conduct::Garbles, Some(block)) => block.data = vec![0; BLOCK_BYTES].into(),
            (Conduct::Restamps, Some(block)) => block.stamp.pass = Pass::from_seed([0; 32]).key(),
            _ => {}
        });
        let identity = self.node.identity.clone();
        let answer_put = move |watch: &Watch, put: &Put| {
            watch.puts.fetch_add(1, Relaxed);
            match *watch.conduct.lock() {
                Conduct::Garbles => Some(Ok(Receipt::sign(
                    &identity,
                    &put.block.address,
                    &[0; 16],
                    put.reason.stage(),
                ))),
                Conduct::Full | Conduct::SlowlyFull => Some(Err(Refusal::Full)),
                Conduct::Honest | Conduct::Restamps | Conduct::Invents | Conduct::Dawdles => None,
            }
        };
        self.pass_on::<Put>(&mut front, answer_put, |_, _| ());
        front
    }

    fn pass_on<C: Call>(
        &self,
        front: &mut Router,
        intercept: impl Fn(&Watch, &C) -> Option<C::Reply> + Send + Sync + 'static,
        alter: fn(Conduct, &mut C::Reply),
    ) {
        let (node, watch, me) = (self.node.clone(), self.watch.clone(), self.member.contact);
        front.route::<C>(move |_, call| {
            watch.calls.fetch_add(1, Relaxed);
            let (node, conduct) = (node.clone(), *watch.conduct.lock());
            let early = intercept(&watch, &call);
            async move {
                let mut reply = match early {
                    Some(reply) => reply,
                    None => node.peers.call(&me, &call, Duration::from_secs(3600)).await.unwrap(),
                };
                alter(conduct, &mut reply);
                match conduct {
                    Conduct::SlowlyFull => sleep(2000 * MS).await,
                    Conduct::Dawdles => sleep(5000 * MS).await,
                    _ => {}
                }
                reply
            }
        });
    }
}
