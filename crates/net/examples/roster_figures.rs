//! Measures a roster's size and upkeep: `roster_figures [SERVERS] [STEWARDS]`.

use std::{
    hint::black_box,
    net::SocketAddr,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_format::Pass;
use shelf_net::{
    identity::{Contact, Identity, ServerId},
    roster::{Directory, Fact, House, Member, Network, NetworkFile, Recap, found},
    wire,
};

const HOUR: Duration = Duration::from_secs(3600);

struct Fleet {
    rng: StdRng,
    stewards: Vec<Identity>,
    members: Vec<Member>,
    directory: Directory,
    now: Duration,
}

fn main() {
    let argument = |index, default| {
        std::env::args().nth(index).map_or(default, |text| text.parse().expect("a number"))
    };
    let (servers, stewards) = (argument(1, 3000), argument(2, 5));
    let mut fleet = Fleet::new(servers, stewards);
    let text = fleet.directory.to_file().to_toml();
    println!("{servers} servers, {stewards} stewards; network.toml: {} bytes", text.len());
    let [reader, sleeper] = [(); 2].map(|()| {
        timed("read network.toml", || NetworkFile::parse(&text).expect("just written").directory())
    });
    println!("ring: {} bytes", timed("lay out the ring", || reader.current().ring().bytes()));
    fleet.report_lookups(&reader);

    fleet.silence(0, HOUR);
    fleet.report("hourly renewal", &reader);
    for (what, count) in [("one server silent", 1), ("10% silent", servers / 10)] {
        fleet.silence(count, HOUR);
        fleet.report(what, &reader);
    }
    fleet.replace_one();
    fleet.report("one server replaced", &reader);

    // Each hour 0.5% of the servers are away, and one in 3,000 is replaced.
    let mut upkeep = 0;
    for hour in 0..30 * 24 {
        for _ in 0..servers / 200 {
            fleet.silence(1, HOUR / (servers / 200) as u32);
            upkeep += if hour < 24 { fleet.update(&reader) } else { 0 };
        }
        if fleet.rng.random_ratio(servers.min(3000) as u32, 3000) {
            fleet.replace_one();
        }
    }
    println!("steady churn, always online: {:.1} bytes/s", upkeep as f64 / 86_400.0);
    fleet.report("steady churn, snapshot 30 days old", &sleeper);
    fleet.report("no snapshot", &NetworkFile::bare(reader.to_file().network).directory());
}

fn timed<T>(what: &str, job: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = job();
    println!("{what}: {:.2?}", start.elapsed());
    result
}

fn new_member(rng: &mut StdRng, house: House) -> Member {
    Member::new(contact(&Identity::from_seed(rng.random())), house, rng.random())
}

fn contact(identity: &Identity) -> Contact {
    Contact { id: ServerId::of(identity), address: SocketAddr::from(([127, 0, 0, 1], 40_000)) }
}

impl Fleet {
    fn new(servers: usize, stewards: usize) -> Self {
        let (mut rng, now) = (StdRng::seed_from_u64(1), 500_000 * HOUR);
        let stewards: Vec<_> = (0..stewards).map(|_| Identity::from_seed(rng.random())).collect();
        let members: Vec<_> =
            (0..servers).map(|i| new_member(&mut rng, House::ALL[i % 3])).collect();
        let network = Network::new(stewards.iter().map(contact).collect(), HOUR, true);
        let file = found(network, &stewards, &members, Pass::from_seed([0; 32]).key(), now);
        Self { directory: file.expect("the fleet fits").directory(), rng, stewards, members, now }
    }

    /// Makes `count` servers silent, and takes all others back.
    fn silence(&mut self, count: usize, after: Duration) {
        let chosen = rand::seq::index::sample(&mut self.rng, self.members.len(), count);
        let silent: Vec<_> = chosen.iter().map(|index| self.members[index].id()).collect();
        self.now += after;
        for steward in &self.stewards {
            self.directory.set_silent(steward, silent.clone(), self.now).expect("it is a steward");
        }
    }

    fn replace_one(&mut self) {
        let index = self.rng.random_range(0..self.members.len());
        let new = new_member(&mut self.rng, self.members[index].house);
        let old = std::mem::replace(&mut self.members[index], new);
        let facts = [Fact::Revoked(old.id()), Fact::server(new)];
        self.directory.decide(&self.stewards, facts).expect("they are the stewards");
    }

    fn update(&self, reader: &Directory) -> usize {
        let updates = self.directory.updates_since(&reader.versions());
        let bytes = wire::encode(&updates).len();
        updates.into_iter().for_each(|update| assert_eq!(reader.apply(update), Ok(true)));
        bytes
    }

    fn recap(&self, reader: &Directory) -> usize {
        let (mut recap, mut bytes) = (Recap::default(), 0);
        while reader.versions() != self.directory.versions() {
            let update = recap.next(&self.directory).expect("it ends with the whole table");
            let _ = reader.apply(wire::decode(&update).expect("just encoded"));
            bytes += update.len();
        }
        bytes
    }

    fn report(&self, what: &str, reader: &Directory) {
        let recap = self.recap(&reader.to_file().directory());
        let start = Instant::now();
        let bytes = self.update(reader);
        black_box(reader.current().ring().bytes());
        println!("{what}: {bytes} bytes; {:.2?} to apply, ring included", start.elapsed());
        println!("    {recap} bytes for a client that was offline meanwhile");
    }

    fn report_lookups(&mut self, reader: &Directory) {
        let roster = reader.current();
        let first = |position| roster.ring().candidates(position, House::Guard).next().copied();
        timed("1,000,000 lookups", || {
            (0..1_000_000).filter_map(|_| first(self.rng.random())).count()
        });
        let share = |member: &Member| {
            let arcs = roster.ring().arcs(&member.id(), 1);
            arcs.iter().map(|arc| (arc.end() - arc.start()) as f64 / u64::MAX as f64).sum::<f64>()
        };
        let guards = roster.house(House::Guard);
        let largest = guards.iter().map(share).fold(0.0, f64::max) * guards.len() as f64;
        println!("the fullest guard holds {largest:.2} times the mean");
    }
}
