//! The promises at full size, with their figures printed. See `docs/reference/testing.md` for the command.

use std::{
    thread::{self, sleep},
    time::Duration,
};

use crate::{
    faults::{guard_behind, rot},
    files::boundary_sizes,
    support::{Net, kill, process_status, proxy::Proxy, timed},
};

const GIGABYTE: u64 = 1_000_000_000;

fn mebibytes(pid: u32, field: &str) -> f64 {
    process_status(pid, field).unwrap().parse::<f64>().unwrap() / 1024.0
}

fn assert_client_is_small(role: &str, pid: u32) {
    let peak = mebibytes(pid, "VmHWM");
    println!("the {role}'s peak memory: {peak:.0} MiB");
    assert!(peak < 256.0);
}

#[test]
#[ignore = "takes minutes and 10 GB of disk"]
fn every_size_comes_back_before_and_after_a_restart() {
    let net = Net::up("--servers 60 --capacity 187MiB");
    let publisher = net.publisher("--lane newsroom");
    let pid = publisher.pid();
    let publish = |size| {
        let file = net.file(size);
        let (key, wait) = timed(|| publisher.publish(&file));
        println!("published {size} bytes in {wait:.2?}");
        (size, key, file)
    };
    let published: Vec<_> = boundary_sizes().chain([10_000_000, GIGABYTE]).map(publish).collect();
    assert_client_is_small("publisher", pid);
    kill(pid);
    println!("census after the key: {}", net.census());
    assert!(net.is_whole());
    for round in ["before", "after"] {
        let reader = net.reader("--lane archive");
        for (size, key, file) in &published {
            println!(
                "{round} the restart: {size} bytes in {:.2?}",
                reader.assert_fetches(key, file)
            );
        }
        assert_client_is_small("reader", reader.pid());
        net.testnet("down").ok();
        net.testnet("up").ok();
    }
}

#[test]
#[ignore = "takes minutes and 10 GB of disk"]
fn a_gigabyte_is_published_with_a_tenth_of_300_servers_down() {
    let net = Net::up("--servers 300 --capacity 47MiB --grace 1h");
    // Every tenth index reaches all three houses alike.
    net.fault("kill", (0..300).step_by(20));
    net.fault("pause", (10..300).step_by(20));
    let (file, publisher) = (net.file(GIGABYTE), net.publisher("--lane newsroom"));
    let (key, wait) = timed(|| publisher.publish(&file));
    println!("published in {wait:.1?}");
    assert_client_is_small("publisher", publisher.pid());
    drop(publisher);
    println!("fetched in {:.1?}", net.reader("--lane archive").assert_fetches(&key, &file));
}

#[test]
#[ignore = "takes minutes"]
fn every_fetch_finishes_with_a_tenth_of_60_servers_down() {
    let net = Net::up("--servers 60 --capacity 24MiB --grace 1h");
    let file = net.file(100_000);
    let key = net.publisher("--lane desk").publish(&file);
    let proxy = Proxy::start();
    let reader = net.reader(&format!("--socks5 {}", proxy.address));
    // In turn every middle and courier fails, so the reader's own do too; its guard always does.
    let relays: Vec<_> = (0..60).filter(|index| index % 3 != 0).collect();
    for (fault, cure) in [("kill", "restart"), ("pause", "resume"), ("cut", "heal")] {
        let fetch_during = |victims: &[usize]| {
            net.fault(fault, victims.iter().copied());
            let wait = reader.assert_fetches(&key, &file);
            net.fault(cure, victims.iter().copied());
            assert!(wait < Duration::from_secs(60));
            wait
        };
        let mut waits: Vec<_> = relays.chunks(6).map(fetch_during).collect();
        waits.push(fetch_during(&[guard_behind(&net, &proxy), 1, 2, 4, 5, 7]));
        println!("{fault}, the last time with the reader's guard: {waits:.1?}");
    }
}

#[test]
#[ignore = "waits out the 60 s limit"]
fn a_publish_that_keeps_trying_outlasts_an_outage_and_pays_once() {
    let net = Net::up("--servers 12 --capacity 48MiB --grace 1h");
    let (home, pass) = (net.newcomer("home"), net.fresh_path());
    net.testnet("pass --allowance 20MiB").flag("--output", &pass).ok();
    home.start("--lane desk --steady").flag("--pass", &pass).ok();
    home.run("publish --yes --keep-trying -").input("memo").fails_with(&["a pipe"]);
    let left = || home.status()["allowance"]["left_bytes"].as_u64().unwrap();
    let file = net.file(6_000_000);
    let publish = home.run("publish --yes --keep-trying").arg(&file).begin();
    crate::support::eventually("a part is paid for", || left() < 19 << 20);
    net.fault("pause", (0..12).step_by(3));
    thread::sleep(Duration::from_secs(70));
    net.fault("resume", (0..12).step_by(3));

    let output = publish.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("Still trying"), "{said}");
    home.assert_fetches(&String::from_utf8_lossy(&output.stdout), &file);
    assert_eq!(left(), 14 << 20);
}

#[test]
#[ignore = "waits out the 60 s limit"]
fn hopeless_transfers_fail_with_a_reason_and_leave_nothing() {
    thread::scope(|scope| {
        scope.spawn(|| {
            let net = Net::up("--servers 12 --capacity 24MiB --grace 1h");
            let client = net.publisher("--lane desk");
            let (key, output) = (client.publish(net.file(400_000)), net.fresh_path());
            net.testnet("down").ok();
            (0..12).for_each(|server| rot(&net, server));
            net.testnet("up").ok();
            println!(
                "all copies rotten: {:?}",
                timed(|| client.fetch(&key, &output).fails_with(&["error"]))
            );
            assert!(!output.exists());
        });
        scope.spawn(|| {
            let net = Net::up("--servers 12 --capacity 24MiB --grace 1h");
            let client = net.publisher("--lane desk");
            net.fault("kill", (0..12).filter(|index| index % 3 == 1));
            let publish = client.run("publish --yes").arg(net.file(1000));
            println!("no middles: {:?}", timed(|| publish.fails_with(&["error"])));
        });
        let net = Net::small();
        let client = net.publisher("--lane newsroom");
        let kept = net.file(100_000);
        let key = client.publish(&kept);
        let publish = client.run("publish --yes").arg(net.file(60_000_000));
        println!("network full: {:?}", timed(|| publish.fails_with(&["full"])));
        client.assert_fetches(&key, &kept);
    });
}

#[test]
#[ignore = "measures memory, so it needs a release build"]
fn an_idle_server_stays_under_20_mib() {
    let net = Net::up("--servers 300 --capacity 24MiB");
    sleep(Duration::from_secs(30));
    let mut sizes: Vec<_> =
        (0..300).map(|index| mebibytes(net.server_pid(index), "VmRSS")).collect();
    sizes.sort_by(f64::total_cmp);
    println!("resident MiB: median {:.1}, most {:.1}", sizes[150], sizes[299]);
    assert!(sizes[299] < 20.0);
}
