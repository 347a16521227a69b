//! A small slice of `lanternshelf bench --mode rush`, on virtual time.
//!
//! `cargo run --release -p shelf-sim --example rush -- --visitors 400`

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use clap::Parser;
use futures::{StreamExt, stream::FuturesUnordered};
use rand::Rng;
use shelf_net::{
    lane::{CIRCUITS_PER_LINK, Lane},
    roster::House,
};
use shelf_sim::{Cluster, ClusterSpec, Conditions, World, cluster::SimClient};
use tokio::time::{Instant, sleep, sleep_until};

/// What a house sends each second for one visitor of the peak, at the target.
const BYTES_PER_VISITOR: f64 = 125_000.0;
/// A visitor who waits longer has its story printed.
const SLOW: Duration = Duration::from_secs(280);
/// How long the peak lasts, and how long each visitor stays.
const LENGTH: Duration = Duration::from_secs(600);
const CALM: Duration = Duration::from_secs(200);

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 30)]
    servers: usize,
    /// They come within ten minutes, and stay that long. A twentieth as many read steadily
    #[arg(long, default_value_t = 400)]
    visitors: usize,
    /// A house's widest port is this many times its narrowest
    #[arg(long, default_value_t = 4.0)]
    spread: f64,
    /// The guards' ports are this many times those of another house. The sum of all stays the same
    #[arg(long, default_value_t = 1.0)]
    guards: f64,
    /// The servers that fail at the peak [default: a tenth, of middling size]
    #[arg(long, value_delimiter = ',')]
    victims: Option<Vec<usize>>,
}

fn main() {
    let args = Args::parse();
    World::run(args.seed, async |world| {
        let delay = Duration::from_millis(36);
        world.set_conditions(Conditions { delay, ..Conditions::default() });
        let (servers, grace) = (args.servers, Duration::from_secs(300));
        let plan = ClusterSpec { servers, grace, slots: 15_000 / servers, ..Default::default() };
        let size = |place: usize| args.spread.powf(place as f64 / (servers / 3 - 1) as f64);
        let unit =
            BYTES_PER_VISITOR * args.visitors as f64 / (0..servers / 3).map(size).sum::<f64>();
        let share = |house: usize| [args.guards, 1.0, 1.0][house] * 3.0 / (args.guards + 2.0);
        let port = |index: usize| Some((unit * size(index / 3) * share(index % 3)) as u64);
        let cluster = Cluster::start_uneven(&world, plan, port);
        rush(&cluster, &args).await;
    });
}

async fn rush(cluster: &Cluster, args: &Args) {
    let (world, publisher) = (&cluster.world, cluster.client(Lane::Desk).await);
    let mut files = Vec::new();
    for content in [200_000, 20_000_000, 20_000, 60_000].map(|size| world.random_bytes(size)) {
        let key = publisher.publish_bytes("file", content.clone()).await;
        files.push((key.expect("it is saved"), content));
    }
    publisher.machine.kill();
    let (waits, online) =
        (RefCell::new(BTreeMap::<_, Vec<_>>::new()), RefCell::new(BTreeMap::new()));
    let fetch = async |client: &SimClient, file: usize, rate: f64, names: &[&'static str]| {
        let ((key, content), asked) = (&files[file], Instant::now());
        let is_whole = client.fetch_bytes(key).await.map(|it| assert!(it == content)).is_ok();
        let wait = if is_whole { asked.elapsed().as_secs_f64() } else { f64::INFINITY };
        let wait = wait - content.len() as f64 / rate;
        names.iter().for_each(|it| waits.borrow_mut().entry(*it).or_default().push(wait));
    };
    let began = Instant::now() + CALM;
    let read = async |_| {
        let (client, mut rng) = (cluster.reader(), world.rng());
        client.ready().await;
        for file in [2, 3].into_iter().cycle() {
            sleep(Duration::from_millis(rng.random_range(0..2000))).await;
            let name = if Instant::now() < began { "steady, calm" } else { "steady, rush" };
            fetch(&client, file, Lane::Reader.down_rate() as f64, &[name]).await;
        }
    };
    let visit = async |index| {
        let mut rng = world.rng();
        let (start, is_pasted) = (began + LENGTH.mul_f64(rng.random()), rng.random_bool(0.6));
        sleep_until(start).await;
        let client = cluster.visitor(world.machine(None), Lane::Reader, None, rng.random());
        online.borrow_mut().insert(index, client.clone());
        let pause = Duration::from_secs_f64(-20.0 * (1.0 - rng.random::<f64>()).log2());
        let pause = pause * is_pasted.into();
        let names =
            [["summary, at launch", "report, at launch"], ["summary, pasted", "report, pasted"]];
        let read = async {
            sleep(pause).await;
            for (file, name) in ["summary", "report"].into_iter().enumerate() {
                fetch(&client, file, f64::INFINITY, &[name, names[usize::from(is_pasted)][file]])
                    .await;
            }
        };
        let mut story = Vec::new();
        tokio::select! {
            biased;
            () = read => {}
            () = follow(cluster, &client, &mut story) => {}
        }
        if start.elapsed() - pause > SLOW {
            let [came, asked, waited] =
                [start - began, pause, start.elapsed() - pause].map(|it| it.as_secs());
            println!("slow: {waited} s, came at {came}, asked after {asked}: {story:?}");
        }
        tokio::spawn(async move {
            sleep_until(start + LENGTH).await;
            client.machine.kill();
        });
    };
    let raid = async {
        sleep_until(began + LENGTH * 3 / 4).await;
        let usual = Vec::from_iter((args.servers / 2..).take(args.servers / 10));
        for (count, index) in args.victims.as_ref().unwrap_or(&usual).iter().enumerate() {
            let victim = &cluster.servers[*index];
            if count % 2 == 0 { victim.machine.power_off() } else { victim.kill() }
        }
    };
    let visits = FuturesUnordered::from_iter((0..args.visitors).map(visit)).count();
    tokio::select! {
        biased;
        _ = async { tokio::join!(visits, raid, watch(cluster, began, &online)) } => {}
        _ = FuturesUnordered::from_iter((0..args.visitors.div_ceil(20)).map(read)).count() => {}
    }
    println!("seconds              count     p50     p90     p99   worst");
    for (name, waits) in waits.borrow_mut().iter_mut() {
        waits.sort_by(f64::total_cmp);
        let [p50, p90, p99, worst] =
            [50, 90, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
        println!("{name:<20}{:>6}{p50:>8.2}{p90:>8.2}{p99:>8.2}{worst:>8.2}", waits.len());
    }
}

/// A visitor's guard and step, for how many seconds it had them, and for how many it lacked a tail.
type Chapter = ((Option<usize>, Option<Lane>), u32, u32);

async fn follow(cluster: &Cluster, client: &SimClient, story: &mut Vec<Chapter>) {
    loop {
        sleep(Duration::from_secs(1)).await;
        let carrier = client.carrier();
        let guard = carrier.paths().first().map(|path| path[0]);
        let guard = cluster.servers.iter().position(|it| Some(it.member.id()) == guard);
        let state = (guard, carrier.visit().map(|it| it.lane));
        let (_, seconds, lacking) = story.pop_if(|it| it.0 == state).unwrap_or_default();
        let lacks = state.1.is_some() && carrier.visit_circuits().len() < CIRCUITS_PER_LINK;
        story.push((state, seconds + 1, lacking + u32::from(lacks)));
    }
}

/// Prints what is lent through the peak, and the visits and their tails on each step.
async fn watch(cluster: &Cluster, began: Instant, online: &RefCell<BTreeMap<usize, SimClient>>) {
    let mut sums = [[0.0; 2]; 3];
    for second in (0..LENGTH.as_secs()).step_by(3) {
        sleep_until(began + Duration::from_secs(second)).await;
        let servers = |house| cluster.running().filter(move |it| it.member.house == house);
        let sum = |house, name| servers(house).map(|it| it.metric(name)).sum::<f64>();
        let now = House::ALL.map(|house| {
            let spare = sum(house, "lane_budget_bytes") - sum(house, "lane_rate_bytes");
            [sum(house, "fast_start_rate_bytes"), spare]
        });
        if sum(House::Guard, "fast_starts_shortened") > 0.0 {
            sums.as_flattened_mut().iter_mut().zip(now.as_flattened()).for_each(|(a, b)| *a += b);
        }
        if second % 33 == 0 {
            let mut steps = BTreeMap::<_, [usize; 2]>::new();
            for client in online.borrow().values() {
                if let Some(visit) = client.carrier().visit() {
                    let [links, tails] = steps.entry(visit.lane).or_default();
                    (*links, *tails) =
                        (*links + 1, *tails + client.carrier().visit_circuits().len());
                }
            }
            let refusals = House::ALL.map(|house| sum(house, "relay_refusals"));
            println!("{second:>4} s: {:.2?} {refusals:?} {steps:?}", now.map(|[a, b]| a / b));
        }
    }
    println!("lent of the spare bandwidth, by house: {:.3?}", sums.map(|[a, b]| a / b));
}
