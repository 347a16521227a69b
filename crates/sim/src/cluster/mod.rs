//! A whole network of the real servers, stewards and clients, with verbs for faults.

mod census;
mod client;
mod notices;
mod server;
mod steward;

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use rand::{Rng, seq::SliceRandom};
use shelf_format::{COLUMNS, Pass, Stripe, StripeName};
use shelf_net::{
    identity::{Identity, ServerId},
    placement,
    roster::{self, House, Member, Network, NetworkFile, Operator, POINTS_MAX, POINTS_USUAL, Zone},
};
use shelf_server::{Limits, Node, courier::Courier, steward::Order};

pub use self::{
    census::{Census, addresses},
    client::{SimClient, lasting_courier},
    server::{Backup, Lie, Onlooker, SimServer},
    steward::{SimSteward, StewardBackup},
};
use crate::{Machine, World};

/// The shape of a cluster.
#[derive(Clone, Copy, Debug)]
pub struct ClusterSpec {
    /// Server `i` is in house `i % 3`.
    pub servers: usize,
    /// Further servers, which run but are not in the roster until [`Cluster::order`] admits them.
    pub newcomers: usize,
    /// How many operators share the middles, and how many the couriers, if not one each.
    pub operators: Option<[usize; 2]>,
    /// The first so many middles have one operator, and so have as many couriers.
    pub large_operators: usize,
    /// With this many zones, server `i` is in zone `i / 3 % zones`. Otherwise each is its own.
    pub zones: Option<usize>,
    pub stewards: usize,
    /// Blocks that fit on each server.
    pub slots: usize,
    /// The first so many holders have so many times the `slots` and the points of the others.
    pub large: Option<(usize, u16)>,
    pub grace: Duration,
    pub limits: Limits,
    /// Stripes that are on the disks from the start, as the first randomizers.
    pub seed_stripes: usize,
}

pub struct Cluster {
    pub world: World,
    pub plan: ClusterSpec,
    pub servers: Vec<SimServer>,
    pub stewards: Vec<SimSteward>,
    /// The network as it was founded.
    pub network: NetworkFile,
    pub pass: Pass,
    pub seed_stripes: Vec<StripeName>,
}

impl Default for ClusterSpec {
    fn default() -> Self {
        Self {
            servers: 12,
            newcomers: 0,
            operators: None,
            large_operators: 0,
            zones: None,
            stewards: 3,
            slots: 582,
            large: None,
            grace: Duration::from_secs(20),
            limits: Limits::default(),
            seed_stripes: 4,
        }
    }
}

impl ClusterSpec {
    pub fn zone(&self, server: usize) -> Option<Zone> {
        format!("zone{}", server / 3 % self.zones?).parse().ok()
    }

    /// How many times `slots` the disk of `server` has, and its points.
    fn size(&self, server: usize) -> (usize, u16) {
        let Some((count, times)) = self.large else { return (1, POINTS_USUAL) };
        let is_large = !server.is_multiple_of(3) && server - server / 3 <= count;
        if is_large { (times.into(), POINTS_MAX) } else { (1, POINTS_MAX / times) }
    }

    fn operator(&self, server: usize) -> Option<Operator> {
        if !server.is_multiple_of(3) && server / 3 < self.large_operators {
            return Some(Operator::named(&House::ALL[server % 3].to_string()));
        }
        let count = self.operators?[(server % 3).checked_sub(1)?];
        Some(Operator::named(&format!("{} {}", House::ALL[server % 3], server / 3 % count)))
    }
}

impl Cluster {
    /// Founds a network and starts it. No simulated time passes.
    pub fn start(world: &World, plan: ClusterSpec) -> Self {
        Self::start_uneven(world, plan, |_| None)
    }

    /// As [`Self::start`]. Server `i` is admitted with, and limited to, `bandwidth(i)` if that is set.
    pub fn start_uneven(
        world: &World,
        plan: ClusterSpec,
        bandwidth: impl Fn(usize) -> Option<u64>,
    ) -> Self {
        Self::start_with_plans(world, plan, bandwidth, |_| None)
    }

    /// As [`Self::start_uneven`]. Server `i` saves, and bursts to `port(i)`, if that is set.
    pub fn start_with_plans(
        world: &World,
        plan: ClusterSpec,
        bandwidth: impl Fn(usize) -> Option<u64>,
        port: impl Fn(usize) -> Option<u64>,
    ) -> Self {
        let mut rng = world.rng();
        let pass = Pass::from_seed(rng.random());
        let servers: Vec<_> =
            (0..plan.servers + plan.newcomers).map(|_| named_machine(world)).collect();
        let stewards: Vec<_> = (0..plan.stewards).map(|_| named_machine(world)).collect();
        let members: Vec<_> = (servers.iter().zip(House::ALL.into_iter().cycle()))
            .map(|((machine, _), house)| Member::new(machine.contact(), house, rng.random()))
            .enumerate()
            .map(|(i, it)| Member { bandwidth: bandwidth(i).unwrap_or(it.bandwidth), ..it })
            .enumerate()
            .map(|(i, it)| Member {
                operator: plan.operator(i).unwrap_or(it.operator),
                zone: plan.zone(i),
                port: port(i),
                points: plan.size(i).1,
                ..it
            })
            .collect();
        let contacts = stewards.iter().map(|(machine, _)| machine.contact()).collect();
        let network = roster::found(
            Network::new(contacts, plan.grace, true),
            stewards.iter().map(|(_, identity)| &**identity),
            &members[..plan.servers],
            pass.key(),
            servers[0].0.host().unix_time(),
        )
        .expect("no operator is in two houses");

        let founding = network.directory();
        let servers = servers.into_iter().zip(members).enumerate().map(
            |(i, ((machine, identity), member))| {
                let limits = Limits {
                    bandwidth: bandwidth(i).or(plan.limits.bandwidth),
                    port: member.port,
                    ..plan.limits
                };
                SimServer::new(
                    world,
                    machine,
                    identity,
                    member,
                    &founding,
                    &ClusterSpec { limits, slots: plan.slots * plan.size(i).0, ..plan },
                )
            },
        );
        let servers = servers.collect();
        let stewards = stewards.into_iter();
        let stewards =
            stewards.map(|(machine, key)| SimSteward::new(machine, key, &network)).collect();
        let mut cluster = Self {
            world: world.clone(),
            plan,
            servers,
            stewards,
            network,
            pass,
            seed_stripes: Vec::new(),
        };
        cluster.seed_stripes = (0..plan.seed_stripes).map(|_| cluster.plant_random()).collect();
        cluster
    }

    /// Puts a stripe straight on its rightful holders, as a finished publish leaves it.
    pub fn plant(&self, stripe: &Stripe) {
        let running = self.running().next().expect("some server runs");
        let roster = running.directory().current();
        let stamp = self.pass.stamp(&stripe.name());
        for column in 0..COLUMNS as u8 {
            let block = stripe.block(column, stamp);
            for holder in placement::holders(roster.ring(), block.address.position()) {
                let holder = self.server(&holder.id());
                holder.store().put(std::slice::from_ref(&block)).expect("the holder has room");
            }
        }
    }

    pub fn plant_random(&self) -> StripeName {
        let stripe = Stripe::padded(&[], &self.world.rng().random());
        self.plant(&stripe);
        stripe.name()
    }

    pub fn server(&self, id: &ServerId) -> &SimServer {
        self.servers
            .iter()
            .find(|server| server.id() == *id)
            .expect("the server is of this cluster")
    }

    /// Starts `server` anew, with an empty disk, on a machine with another address.
    pub fn start_elsewhere(&self, server: &SimServer) -> SimServer {
        let machine = self.world.machine(Some(server.id()));
        let (member, key) =
            (Member { contact: machine.contact(), ..server.member }, server.identity.clone());
        SimServer::new(&self.world, machine, key, member, &self.network.directory(), &self.plan)
    }

    pub fn house(&self, house: House) -> impl Iterator<Item = &SimServer> {
        self.servers.iter().filter(move |server| server.member.house == house)
    }

    /// A new courier beside the first one, for errands that come through no circuit.
    pub fn courier(&self) -> Arc<Courier> {
        let server = self.house(House::Courier).next().expect("every house has a server");
        let (host, identity) = (server.machine.host(), server.identity.clone());
        let node = Node::new(host, identity, server.directory(), self.plan.limits);
        Courier::new(node, &mut Default::default())
    }

    /// The servers whose program is running, even if paused or cut off.
    pub fn running(&self) -> impl Iterator<Item = &SimServer> {
        self.servers.iter().filter(|server| server.is_running())
    }

    /// `count` running servers, chosen at random.
    pub fn pick(&self, count: usize) -> Vec<&SimServer> {
        let mut running: Vec<_> = self.running().collect();
        running.shuffle(&mut self.world.rng());
        running.truncate(count);
        running
    }

    /// Kills this share of all servers, rounded down, and returns them.
    pub fn crash_fraction(&self, fraction: f64) -> Vec<&SimServer> {
        let victims = self.pick((self.servers.len() as f64 * fraction) as usize);
        victims.iter().for_each(|victim| victim.kill());
        victims
    }

    /// Gives every steward the same order, and says how many carried it out.
    pub async fn order(&self, order: Order) -> usize {
        let orders = self.stewards.iter().map(|it| {
            let (steward, order) = (it.steward(), order.clone());
            it.machine.spawn(async move { steward.order(order).await })
        });
        join_all(orders).await.into_iter().filter(|outcome| *outcome == Some(Ok(()))).count()
    }

    /// Reads and checks every block on the disks of the running servers.
    pub fn census(&self) -> Census {
        Census::of(self.running())
    }

    /// The sum of one metric over the running servers, since each last started.
    pub fn metric(&self, name: &str) -> f64 {
        self.running().map(|server| server.metric(name)).sum()
    }
}

fn named_machine(world: &World) -> (Machine, Arc<Identity>) {
    let identity = Identity::from_seed(world.rng().random());
    (world.machine(Some(ServerId::of(&identity))), Arc::new(identity))
}
