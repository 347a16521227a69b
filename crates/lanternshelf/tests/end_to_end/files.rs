//! Files come back exact.

use shelf_format::{BLOCK_BYTES, STRIPE_DATA_BYTES};

use crate::support::{Net, kill, program};

/// Empty, one byte, and one block and one stripe, each give or take a byte.
pub fn boundary_sizes() -> impl Iterator<Item = u64> {
    let around = |size: usize| size as u64 - 1..=size as u64 + 1;
    (0..=1).chain(around(BLOCK_BYTES)).chain(around(STRIPE_DATA_BYTES))
}

#[test]
fn boundary_sizes_outlive_their_publisher_and_a_restart_of_the_network() {
    let net = Net::up("--servers 12 --capacity 35MiB");
    let publisher = net.publisher("--lane newsroom");
    let pid = publisher.pid();
    let files = boundary_sizes().chain([3_000_000]).map(|size| net.file(size));
    let published: Vec<_> = files.map(|file| (publisher.publish(&file), file)).collect();
    kill(pid);
    assert!(net.is_whole(), "P1: {}", net.census());

    let reader = net.reader("--lane newsroom");
    let fetch_all =
        || published.iter().for_each(|(key, file)| _ = reader.assert_fetches(key, file));
    fetch_all();
    let before = net.census();
    net.testnet("down").ok();
    net.testnet("up").ok();
    assert_eq!(net.census()["blocks"], before["blocks"]);
    fetch_all();
}

#[test]
fn the_demo_passes() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../LICENSE");
    let story = program("demo --servers 12").arg(file).env("HTTPS_PROXY", "127.0.0.1:1").ok();
    for words in ["Killed server", "in a visit", "identical"] {
        assert!(story.contains(words), "{story}");
    }
}

/// The demo publishes the program unless it is given a file.
#[test]
fn no_layout_of_the_program_makes_it_look_like_a_secret() {
    let program = std::fs::read(env!("CARGO_BIN_EXE_lanternshelf")).unwrap();
    let program = String::from_utf8_lossy(&program);
    for prefix in ["lanternshelf-secret-key-1:", "lanternshelf-secret-home-1:", "shelfpass1q"] {
        let mut rests = program.split(prefix).skip(1).peekable();
        assert!(
            rests.peek().is_some() && rests.all(|it| it.starts_with(" is a prefix")),
            "{prefix}"
        );
    }
}

#[test]
fn the_benchmark_reports_waits_and_costs() {
    let flags = "--servers 12 --clients 3 --files 2 --size-max 20KB --mode steady --duration 2s --rest 10ms";
    let report = program(&format!("bench {flags}")).json();
    assert_eq!(report["failures"], 0);
    assert!(report["fetches"]["count"].as_u64().unwrap() >= 3, "{report}");
    assert!(report["fetches"]["plain_wait"]["p50"].as_f64().unwrap() > 0.0, "{report}");
    assert!(report["cost"]["bytes_per_reader_second"].as_u64().unwrap() > 0, "{report}");
}
