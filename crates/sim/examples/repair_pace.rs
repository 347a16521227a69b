//! Times repair under the bandwidth cap, on the simulated clock, and prints a line a minute.
//!
//! `cargo run --release -p shelf-sim --example repair_pace -- CASE SERVERS STRIPES SEED`
//!
//! A tenth of all servers is lost: `even` takes them at random, `holders` among the holders, and
//! `house` among the middles. `wipe` empties one holder's disk. `again` is `holders`, just after the
//! repair of one more. In a fleet that is half full, `zone` takes one zone of three and a steward,
//! and `third` as many servers at random.

use std::time::Duration;

use shelf_format::{BLOCK_BYTES, COLUMNS};
use shelf_net::{placement::COPIES, roster::House};
use shelf_server::Limits;
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{SimServer, addresses},
};
use tokio::time::sleep;

/// How long a full-size holder takes to send its 11 million blocks, with a quarter of 1 Gbit/s.
const SECONDS_FOR_ONE_DISK: usize = 11_500;
const STEP: Duration = Duration::from_secs(10);

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let numbers: Vec<usize> = arguments.iter().skip(1).filter_map(|it| it.parse().ok()).collect();
    let (
        Some(case @ ("even" | "holders" | "house" | "wipe" | "again" | "zone" | "third")),
        &[servers, seed_stripes, seed],
    ) = (arguments.first().map(String::as_str), &numbers[..])
    else {
        eprintln!(
            "usage: repair_pace even|holders|house|wipe|again|zone|third SERVERS STRIPES SEED"
        );
        std::process::exit(2);
    };
    let blocks_each = seed_stripes * COLUMNS * COPIES / (servers * 2 / 3);
    let repair_rate = Some((blocks_each * BLOCK_BYTES / SECONDS_FOR_ONE_DISK) as u64);
    let is_third = matches!(case, "zone" | "third");
    let plan = ClusterSpec {
        servers,
        seed_stripes,
        slots: if is_third { blocks_each * 2 } else { blocks_each * 3 / 2 },
        zones: (case == "zone").then_some(3),
        grace: Duration::from_secs(300),
        limits: Limits { repair_rate, ..Limits::default() },
        ..ClusterSpec::default()
    };
    World::run(seed as u64, async |world| {
        let cluster = Cluster::start(&world, plan);
        sleep(Duration::from_secs(60)).await;
        let mut victims = cluster.pick(servers);
        victims.retain(|it| match case {
            "even" | "third" => true,
            "zone" => it.member.zone == plan.zone(0),
            "house" => it.member.house == House::Middle,
            _ => it.member.house != House::Guard,
        });
        if case == "again" {
            victims.remove(0).kill();
            while copies_short(&cluster).0 > 0 {
                sleep(STEP).await;
            }
        }
        if case == "wipe" {
            victims[0].wipe();
            victims[0].restart();
        } else if is_third {
            let (killed, silent) = victims[..servers / 3].split_at(servers / 6);
            killed.iter().for_each(|it| it.kill());
            silent.iter().for_each(|it| it.lose_power());
            cluster.stewards[0].machine.power_off();
        } else {
            victims[..servers / 10].iter().for_each(|it| it.kill());
        }
        let (start, lost) = (world.elapsed(), copies_short(&cluster).0);
        for step in 0.. {
            let ((short, in_danger), seconds) =
                (copies_short(&cluster), (world.elapsed() - start).as_secs());
            if step % 6 == 0 || short == 0 {
                let [written, decoded, backlog, calls] = [
                    "holder_repaired_blocks",
                    "repair_stripes_decoded",
                    "repair_backlog_blocks",
                    "repair_calls",
                ]
                .map(|name| cluster.metric(name));
                println!(
                    "{seconds:5} s: {short} of {lost} copies short, {in_danger} blocks in danger, {written} written, {decoded} decoded, {backlog} promised, {calls} calls"
                );
            }
            if short == 0 || seconds > 3 * 3600 {
                break;
            }
            sleep(STEP).await;
        }
    });
}

/// The copies that are missing, and the blocks that have under two.
fn copies_short(cluster: &Cluster) -> (usize, usize) {
    let stores: Vec<_> = cluster.running().map(SimServer::store).collect();
    let blocks = cluster.seed_stripes.iter().copied().flat_map(addresses);
    let copies = |position| stores.iter().filter(|store| store.contains_at(position)).count();
    let short = blocks.map(|address| COPIES.saturating_sub(copies(address.position())));
    short.fold((0, 0), |(all, in_danger), it| (all + it, in_danger + usize::from(it > 1)))
}
