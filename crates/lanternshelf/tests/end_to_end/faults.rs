//! Fetches and publishes while servers fail.

use std::{
    fs::{self, File},
    net::SocketAddr,
    os::unix::fs::FileExt,
    thread::sleep,
    time::Duration,
};

use shelf_testnet::{Node, Testnet};

use shelf_format::BLOCK_BYTES;

use crate::support::{
    Net, eventually,
    proxy::{Proxy, busiest},
};

/// The index of the guard that the client behind `proxy` uses now.
pub fn guard_behind(net: &Net, proxy: &Proxy) -> usize {
    let address = busiest(&proxy.during(|| sleep(Duration::from_secs(2))));
    let plan = Testnet::open(&net.dir()).unwrap().plan;
    (0..plan.servers).find(|i| SocketAddr::from(plan.address(Node::Server(*i))) == address).unwrap()
}

/// Flips a bit in every block on a server's disk. The slot table, at the front, is spared.
pub fn rot(net: &Net, server: usize) {
    let path = net.server(server).join("blocks");
    let length = fs::metadata(&path).unwrap().len();
    let disk = File::options().read(true).write(true).open(path).unwrap();
    for offset in (length / 50..length).step_by(BLOCK_BYTES) {
        let mut byte = [0];
        disk.read_exact_at(&mut byte, offset).unwrap();
        disk.write_all_at(&[byte[0] ^ 4], offset).unwrap();
    }
}

#[test]
fn a_reader_outlives_its_frozen_guard_and_a_killed_middle_and_courier() {
    let net = Net::small();
    let file = net.file(300_000);
    let key = net.publisher("--lane desk").publish(&file);
    let proxy = Proxy::start();
    let reader = net.reader(&format!("--lane desk --socks5 {}", proxy.address));
    let guard = guard_behind(&net, &proxy);
    assert_eq!(guard % 3, 0, "R8: a client talks only to guards");
    net.fault("pause", [guard]);
    net.fault("kill", [1, 2]);
    reader.assert_fetches(&key, &file);
    assert_ne!(guard_behind(&net, &proxy), guard);
}

#[test]
fn a_publish_with_servers_down_still_makes_three_copies() {
    let net = Net::up("--servers 12 --capacity 24MiB --grace 10m");
    net.fault("pause", [4]);
    net.fault("kill", [5]);
    let (file, publisher) = (net.file(100_000), net.publisher("--lane desk"));
    let key = publisher.publish(&file);
    net.fault("restart", [5]);
    assert!(net.is_whole(), "P1: {}", net.census());
    publisher.assert_fetches(&key, &file);
}

#[test]
fn flipped_bits_never_reach_the_output() {
    let net = Net::small();
    let (file, client) = (net.file(400_000), net.publisher("--lane desk"));
    let key = client.publish(&file);
    let copies = || net.census()["copies"].as_u64().unwrap();
    let (before, victims) = (copies(), [1, 2, 4, 5]);
    // Frozen, so that the census sees the damage before repair does.
    net.fault("pause", victims);
    victims.into_iter().for_each(|server| rot(&net, server));
    assert!(copies() < before * 4 / 5);
    net.fault("resume", victims);
    client.assert_fetches(&key, &file);
}

#[test]
fn a_loss_and_a_wipe_heal() {
    let net = Net::up("--servers 12 --capacity 24MiB --grace 3s");
    let blocks = net.census()["blocks"].clone();
    net.fault("kill", [0, 1]);
    net.fault("wipe", [1]);
    net.fault("restart", [1]);
    eventually("repair", || net.is_whole());
    assert_eq!(net.census()["blocks"], blocks);
}
