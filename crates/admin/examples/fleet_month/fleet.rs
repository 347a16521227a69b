//! Draws the volunteers, admits them as stewards would, and says how clients draw among them.

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use rand::{
    Rng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::StdRng,
    seq::SliceRandom,
};
use shelf_admin::{
    steward::Houses,
    volunteer::{Bandwidth, Settings},
};
use shelf_format::Pass;
use shelf_net::{
    host::Host,
    identity::{Contact, Identity, ServerId},
    roster::{self, House, Member, Network, POINTS_USUAL, Roster},
    rush,
};
use shelf_server::{Node, holder::PUBLISH_FILL_PERCENT, repair::block_bytes_max, savings::Levels};

use crate::{Args, server::Server};

pub const GRACE: Duration = Duration::from_secs(300);
const GB: u64 = 1_000_000_000;
const TB: u64 = 1000 * GB;
pub const USUAL_CAPACITY: u64 = 275 * GB;
/// The ports of ten volunteers, in Mbit/s.
const PORTS: [u64; 10] = [100, 100, 100, 300, 300, 300, 300, 1000, 1000, 1000];

pub struct Fleet {
    pub roster: Arc<Roster>,
    pub servers: Vec<Server>,
    /// Each house's servers, as places in `servers`.
    houses: [Lottery; 3],
    /// The same for the neighbours of each guard and middle.
    neighbours: Vec<Option<Lottery>>,
    /// What publishes could put on the holders' whole disks.
    disk_bytes: u64,
}

/// Servers, with their chances to be a client's first choice and a later one.
struct Lottery {
    servers: Vec<usize>,
    first: WeightedIndex<u64>,
    later: WeightedIndex<u64>,
}

struct Volunteer {
    identity: Identity,
    settings: Settings,
    disk: u64,
}

impl Fleet {
    pub fn found(args: &Args, host: &Host, rng: &mut StdRng) -> Self {
        let mut volunteers =
            Vec::from_iter((0..args.servers).map(|it| Volunteer::new(it, args, rng)));
        volunteers.shuffle(rng);
        let mut houses = Houses::new(false);
        let members = Vec::from_iter(volunteers.iter().map(|it| {
            let member = it.listed_in(houses.neediest(true), rng);
            houses.add(&member, true);
            member
        }));

        let steward = Identity::from_seed(rng.random());
        let network = Network::new(vec![contact(&steward)], GRACE, true);
        let pass = Pass::from_seed(rng.random()).key();
        let file = roster::found(network, [&steward], &members, pass, Duration::ZERO);
        let directory = file.expect("each has its own operator").directory();
        let roster = directory.current();

        let (mut servers, mut disk_bytes) = (Vec::new(), 0);
        for (Volunteer { identity, settings, disk }, member) in volunteers.into_iter().zip(members)
        {
            let node =
                Node::new(host.clone(), identity.into(), directory.clone(), settings.limits());
            let bandwidth = settings.bandwidth.expect("all have one");
            let saved = Levels { repair: args.savings, links: args.savings };
            let mut server = Server::new(member, node, bandwidth, saved);
            if member.house != House::Guard {
                let points = u64::from(roster.ring().tenth().points_of(&member));
                server.block_bytes =
                    published_on(USUAL_CAPACITY / u64::from(POINTS_USUAL) * points);
                disk_bytes += published_on(disk);
            }
            servers.push(server);
        }

        let places = BTreeMap::from_iter(servers.iter().map(|it| it.member.id()).zip(0..));
        let lottery = |members: &[Member]| Lottery::new(members, &places);
        let houses = House::ALL.map(|it| lottery(roster.house(it)).expect("no house is empty"));
        let neighbours =
            servers.iter().map(|it| lottery(&roster.neighbours(&it.member.id()))).collect();
        Self { roster, servers, houses, neighbours, disk_bytes }
    }

    /// A client's first `count` choices in a house. Only the `usual` ones follow the steady rates.
    pub fn draw(&self, house: House, usual: usize, count: usize, rng: &mut StdRng) -> Vec<usize> {
        self.houses[house.index()].draw(usual, count, rng)
    }

    /// A visit's choices in a house. One that has left is never the first, unless most have.
    pub fn draw_for_visit(&self, house: House, count: usize, rng: &mut StdRng) -> Vec<usize> {
        let mut draws = std::iter::repeat_with(|| self.draw(house, 1, count, rng));
        let listed = draws.by_ref().take(8).find(|it| !self.servers[it[0]].has_left());
        listed.or_else(|| draws.next()).expect("the draws never end")
    }

    /// A client's choices among the servers that `from` relays to, all by their steady rates.
    pub fn draw_behind(&self, from: usize, count: usize, rng: &mut StdRng) -> Vec<usize> {
        self.neighbours[from].as_ref().map_or(Vec::new(), |it| it.draw(count, count, rng))
    }

    pub fn any_server(&self, rng: &mut StdRng) -> usize {
        rng.random_range(0..self.servers.len())
    }

    pub fn booked_share(&self, house: House, time: Duration) -> f64 {
        let servers = || self.servers.iter().filter(|it| it.member.house == house);
        let budget: u64 = servers().filter_map(|it| it.node.limits.lane_budget(house)).sum();
        servers().map(|it| it.lane_bytes).sum::<u64>() as f64 / (budget * time.as_secs()) as f64
    }
}

impl fmt::Display for Fleet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [guards, middles, couriers] = House::ALL.map(|it| self.roster.house(it).len());
        writeln!(f, "fleet     {guards} guards, {middles} middles, {couriers} couriers")?;
        let held: u64 = self.servers.iter().map(|it| it.block_bytes).sum();
        let (held, disks) = (held / TB, self.disk_bytes / TB);
        write!(f, "blocks    {held} TB with P4 kept. The disks alone would take {disks} TB")
    }
}

impl Lottery {
    /// No operator has two servers, so the cap on an operator's weight would not bind at full size.
    fn new(members: &[Member], places: &BTreeMap<ServerId, usize>) -> Option<Self> {
        Some(Self {
            servers: members.iter().map(|it| places[&it.id()]).collect(),
            first: WeightedIndex::new(members.iter().map(|it| it.bandwidth)).ok()?,
            later: WeightedIndex::new(members.iter().map(rush::weight)).ok()?,
        })
    }

    fn draw(&self, usual: usize, count: usize, rng: &mut StdRng) -> Vec<usize> {
        let mut drawn = Vec::new();
        self.fill(&mut drawn, usual, &self.first, rng);
        self.fill(&mut drawn, count, &self.later, rng);
        drawn
    }

    /// Adds to `drawn` until it has `count` servers, or all.
    fn fill(
        &self,
        drawn: &mut Vec<usize>,
        count: usize,
        all: &WeightedIndex<u64>,
        rng: &mut StdRng,
    ) {
        let mut weights = None;
        while drawn.len() < count.min(self.servers.len()) {
            let at = weights.as_ref().unwrap_or(all).sample(rng);
            if !drawn.contains(&self.servers[at]) {
                drawn.push(self.servers[at]);
            } else if self.servers.len() <= roster::NEIGHBOURS {
                // Among a few, the same large one would come up again and again.
                let weights = weights.get_or_insert_with(|| all.clone());
                weights.update_weights(&[(at, &0)]).expect("some are not drawn yet");
            }
        }
    }
}

impl Volunteer {
    /// Each hundred have exactly the shares of ports and plans.
    fn new(index: usize, args: &Args, rng: &mut StdRng) -> Self {
        let port = PORTS[index % PORTS.len()] * 125_000;
        let percent = index / PORTS.len() % 10 * 10;
        let mut settings = Settings::new(([127, 0, 0, 1], 1).into(), None);
        settings.port_speed = Some(port);
        settings.bandwidth = Some(match percent {
            // As the guide says, a tenth is left for headers.
            _ if percent < args.unmetered_percent => Bandwidth::Rate(port / 10 * 9),
            ..70 => Bandwidth::Monthly(20 * TB),
            _ => Bandwidth::Monthly(2 * TB),
        });
        let disk = rng.random_range(TB / 10..=2 * TB);
        Self { identity: Identity::from_seed(rng.random()), settings, disk }
    }

    /// It heeds the warning of `server init`, and offers no more disk than it can repair in time.
    fn listed_in(&self, house: House, rng: &mut StdRng) -> Member {
        let repairable = block_bytes_max(&self.settings.limits(), GRACE).expect("all have a rate");
        let capacity = self.disk.min(repairable / PUBLISH_FILL_PERCENT as u64 * 100);
        Member {
            points: Member::points_for(capacity, USUAL_CAPACITY),
            bandwidth: self.settings.offered_bandwidth(),
            port: self.settings.offered_port(),
            ..Member::new(contact(&self.identity), house, rng.random())
        }
    }
}

/// The bytes of blocks that publishes put on a full holder.
pub fn published_on(capacity: u64) -> u64 {
    capacity / 100 * PUBLISH_FILL_PERCENT as u64
}

fn contact(identity: &Identity) -> Contact {
    Contact { id: ServerId::of(identity), address: ([127, 0, 0, 1], 1).into() }
}
